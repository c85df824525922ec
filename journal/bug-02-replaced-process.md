# Bug 2: a process that was replaced came back with a full vote

## How it showed

A frozen node was replaced under its id. The replacement helped to commit, and crashed. The old process woke, and
elected a leader with two nodes that lagged.

## Cause

The old process had never restarted, so it called its own vote trusted, and candidates believed it, though their store
tables named another store.

## Fix

Every frame names its sender's store, and the receiver judges votes, promises and acknowledgements by its own store
table. The process exits as soon as any peer shows it a later store of its node, a leader dismisses it, or it applies
its own replacement. It also exits, at any age, if every peer refuses its connections.

## Test

`a_replaced_process_that_comes_back_elects_nobody_and_halts`,
`a_process_of_any_age_gives_up_once_every_node_refuses_it`, the simulator's fault `ReplacedProcess`, and the model's
`a_replaced_process_that_is_taken_at_its_word_loses_a_commit`.

## Cost

Each frame is 35 to 85 bytes longer. A newcomer's acknowledgements still count before its admission, so this rests on
some node on the old process's side having heard one frame from the replacement, or applied its admission. By argument,
and not staged, two *live* processes with one id can get past that only if the cut falls in the moment between a
leader's vouching for the new one and its first heartbeat.
