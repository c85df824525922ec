# Bug 421: the libraries stay on a cut-off node that still answers something

Found by: a tester of the libraries and SQL (a model).

## How it showed

A client knew three nodes, and its own was cut off. One thread read a past balance each second, which that node could answer. Another's payment was `outcome_unknown` after its whole 30 s. Without those reads it got a receipt.

A tenant's audit on a cut-off node took 25 s to be answered elsewhere. Both showed in all five drivers. No answer was wrong.

## Cause

Any answer that is not transient restarts the stream's one watchdog, however long other requests have had only refusals.

The probe of [bug 158](bug-158-audit-stays-with-a-paused-node.md) reads account 0. A tenant gets `forbidden` at once, which counts as a useful answer.

## Fix

The watchdog now waits for one request: the last that was refused, or else the oldest. Only these restart it:

- a useful answer to that request;
- a heartbeat, as before;
- an answer that no node can give while it is cut off: a write's outcome, or an account or balances as of the present.

The probe is now `GetPeriods`. It needs a leaseholder, and every token that may audit or write may call it.

| Rejected on paper | Why |
|---|---|
| A timer for each request, which only heartbeats restart | A healthy node that refuses one hot account would be left every 3 s, and all other writes under way would be put in doubt |
| Count no read of the past as useful | A client that reads only the past would leave a healthy node. And a cut-off node also answers `invalid` and `forbidden` |
| The node ends the stream once it cannot reach the cluster | It would break its promise to answer what it has started, or else leave only after its `request_timeout` |
| Probe with an empty list of accounts | That is `invalid` at once, even on a node that is cut off |

## Test

`clients/tests/cut_off.py` has a stand-in that holds or refuses a payment, and answers reads of the past and invalid transfers. All five drivers failed it without the fix.
It also checks that a node is kept while it gives receipts, or reads the present.

`tests/faults/clients/cut_off_node_is_kept.py`, with `payment` and with `audit`, now has its answers in 3 to 5 s.

## Cost

A client now leaves a healthy node too, if that refuses one request for 3 s and is otherwise asked only for the past, look-ups or lists. Those reads are sent again.
So does a client of 05fafd51's nodes, which send no heartbeats, if one request takes over 3 s beside only such reads. The probes count as `get_periods` in the node's metrics, and no longer as `get_balances`.
