# Bug 460: `range verify` failed on a healthy cluster of small nodes with an archive

Found by: `power_loss.py --archive --seconds 60`, in whose closing `range verify` two nodes answered `overloaded`. A tester then showed it with no power cut, in five runs of five on idle nodes of 256 MiB.

## Cause

A comparison sent eight steps at once to every voter, and since [bug 428](bug-428-comparison-waits-in-turn.md) up to 15. A small node has two threads for archived scans, and refuses one that has waited a second.
So the comparison overloaded a voter, and then took the refusal for that voter's last word. Audits and feeds already backed off.

## Fix

Comparisons use the same `ScanLimit`. A step that a voter had no room for is sent again, and from then on half as many are sent at once. Only the refusal of a step that was alone is reported.

A longer wait in the node's queue was not built. That wait keeps callers from sending second copies, and any fixed one is too short for some machine.

## Test

`a_comparison_slows_down_for_a_voter_with_few_threads` fails without the fix. `a_voter_that_refuses_even_a_lone_step_is_reported` shows that the tries end.

## Cost

The limit does not rise again within a comparison, so one early refusal slows the rest of it.
