# Bug 421: the libraries stay on a cut-off node that still answers something

Found by: a tester of the libraries and SQL (a model).

## How it showed

A client knew three nodes, and its own was cut off. One thread read a past balance each second, which that node could answer. Another's payment was `outcome_unknown` after its whole 30 s. Without those reads it got a receipt.

A tenant's audit on a cut-off node took 25 s to be answered elsewhere. Both showed in all five drivers. No answer was wrong.

## Cause

Any answer that is not transient restarts the stream's one watchdog, however long other requests have had only refusals.

The probe of [bug 158](bug-158-audit-stays-with-a-paused-node.md) reads account 0. A tenant gets `forbidden` at once, which counts as a useful answer.

## Fix

Open. No fix has been tried, for lack of time.

## Test

`tests/faults/clients/cut_off_node_is_kept.py`, with `payment` and with `audit`, expected to fail.
