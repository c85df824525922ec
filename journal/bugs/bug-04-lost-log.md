# Bug 4: a node that had lost only its log did not notice

Found by: the audit of 4ba760e.

## How it showed

`store/log` was deleted on two nodes of five, or on a lone node. They kept their store ids and their votes, and up to a
minute of commits was gone.

## Cause

The store's id was in the engine alone, and a missing log was made afresh in silence.

## Fix

The log keeps a record of the store too, with a count that keeps rising. The engine and the copy guard each hold a
recent count, and the log holds the count of the engine's last flush. A store with a part that is missing or behind gets
a wholly new id.

## Test

`two_stores_that_have_lost_their_logs_make_no_majority`, `a_lone_node_whose_log_or_engine_is_missing_or_old_refuses`,
`a_log_that_is_behind_the_copy_guard_is_an_old_one`,
`a_lone_node_whose_log_and_engine_are_moved_back_refuses_and_says_why` on a real node, and the simulator's fault `LostPart`.

## Cost

See [bug 8](bug-08-rolled-back-volumes.md). A part that is less than about a second old does not show.

## Attempts to break it

Looking for false alarms, clusters of one, three and five real nodes under load went through 65 rounds of kills, stops, power cuts with torn
writes, and loops of them during a start. No node doubted its disk, and no balance was wrong.
