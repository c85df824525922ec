# Bug 2: a process that was replaced came back with a full vote

Found by: the audit of 4ba760e.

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

Each frame is 35 to 85 bytes longer. Each start of a node costs one more sync of its log. A replacement that runs on a
*snapshot* of the old volume is the same store, so that is a [rollback](bug-08-rolled-back-volumes.md).

## Attempts to break it

**A commit was still lost** if the two nodes that lagged were cut off the moment that the replacement was vouched for.
They had heard nothing from it, and its acknowledgements count before its admission. Now a leader's heartbeats name the
new store, so the quorum that lets the leader vouch has heard of it, and that quorum meets any which the old process could join.
The news stops only a process that was vouched for, or
[bug 101](bug-101-latest-disk-comes-back.md) would be back. The test is
`a_replaced_process_elects_nobody_though_its_side_never_heard_from_its_replacement`.

**It was lost again** with two replaced processes, if the two nodes that lagged also restarted. They had kept the news only in memory, and two old
processes and two doubted nodes are a quorum. The news is now in the log, and a follower answers no heartbeat that names a new store until it has
synced that. So a new store delays one renewal of leases, by a heartbeat or a sync. The test is
`two_replaced_processes_elect_nobody_though_their_side_has_restarted`.

On three real nodes under load, a frozen process was replaced, woken, and started again and again, as a supervisor would. It
exited each time, and its replacement served on. Once the replacement was killed, the old machine rejoined. No balance was wrong.
