# Bug 107: a damaged sole copy of an uncommitted entry can stall a range

## How it showed

In the simulator, a leader logged an entry that reached nobody else, and all nodes lost power. The entry was then damaged. With that node's
vote needed, the range took no payment for two minutes.

## Cause

The replica gives its vote to no shorter log, and cannot send the end of its own. It cannot tell by itself that the entry was never committed.

## Still open

A start now repairs such an entry from the log's mirror ([bug 102](bug-102-damaged-framing-costs-a-store.md)), so it takes damage to both copies, or
to an entry that a power cut has kept from the mirror. The range then waits until an operator empties that node. A fix would drop the entry once
a majority has said that it lacks it, as protocol-aware recovery does. It has not been tried.

## Test

`known_issue_107_a_range_outlives_damage_to_the_only_copy_of_an_uncommitted_entry`. The simulator's log has no mirror.

## Cost

None.
