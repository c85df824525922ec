# Bug 216: an order that was sent again after its opposite took effect again

Found by: an attempt to break the fix of [bug 206](bug-206-change-made-twice.md).

## How it showed

| Sent | Then | The first, sent again |
|---|---|---|
| Revoke the token `till` | Make a new `till` | Revoked the new one, whose holder was locked out |
| Make `till` | Revoke it | Made another, with a new secret |
| Decommission a node | Recommission it | Decommissioned it again |

## Cause

These requests named a token or a node, and not themselves. A retry was the same bytes as a new order.

## Fix

Each of the four may have an `id`. Each token's name and each node has a history of its latest orders and their outcomes (`types/src/order_history.rs`), which is written
atomically with its state. A node's history is in the row of its duty. A name's has a row of its own, which one transaction swaps together with the table of tokens
(`server/src/access/token_orders.rs`). Orders that changed nothing are kept too, or a late copy of a revocation that found no token would end the next one.
Each kind has its own limit of 256. With one limit for both, a full history forgot such an order at the very next one.

An order with no id is known by the directory's clock as it was sent, so the copies that a router makes are one order. It is refused if it would change something, and an equal
order with no id changed something in the last ten minutes. The commands draw an id, as they do for a change to an account. The Rust client's `decommission` and `recommission` do not,
since their caller could not repeat it. Its `assign` takes one.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Require an id, as bug 206 did | Every script that follows the guide of 0.1.0 would be refused, even the one that revokes a stolen token |
| An optional id, and nothing else | Protects only those who send it |
| Never give a token's name out twice | The remedy for a lost answer is to revoke the name and ask again |
| Trust an order with no id from whoever gave the opposite one | Breaks no script. But it misses a proxy's late copy, and two operators who share a token |
| The histories in the table of tokens | Needs no transaction. But every node reads that row each second, so it could keep only a few orders, and those on other names would push them out |
| **An optional id, and refusing an order with none while it is ambiguous** | Safe with no id, for a retry within ten minutes |

## Orders on ranges, and drains

A split, a merge, a move, a lease and a drain only say where data lies, so at first they got no id. But a late copy of a move copies a whole replica back, and a late drain leaves a node
that has restarted with no leases until its next restart. They now take an optional id too.

A range may have merged away by the time the copy comes, so it cannot keep its own history. The directory keeps one ring of 1,024 rows for all (`directory/src/done_orders.rs`), and answers an order only once its row is stored.
One row for the whole history would have been rewritten by each of a benchmark's thousands of splits. An id is recorded when its order is done, and not when it arrives, since a retry must finish an order that a dead leader left half done.
So if a leader dies between the two, the retry is carried out again, but its caller has then had no answer. A node keeps its drains' ids in a file.

These are never refused for lacking an id, since tests and drills send a lease back and forth on purpose. Over HTTP and gRPC, the copies that a router makes of such an order are still one order.
In Rust that takes `order`. Having `split` and the like read the directory's clock too was tried. The extra round trip shifted two scenarios of the simulator off their races, which each missed on three world seeds of nine:
`a_lost_key_is_found_though_its_own_range_has_kept_a_later_timestamp` and `nothing_is_stamped_below_a_read_on_a_lease_that_its_voters_have_forgotten`.

## Test

`tests/faults/repeated_orders.py`, `crates/core/directory/tests/scenarios/late_orders.rs`, `crates/tallydb/tests/ports/orders.rs`, and `a_duty_that_is_sent_again_after_its_opposite_changes_nothing_under_any_directory_leader`.

No server could have passed the first of those as it was written. Its `revoke` case needed "make, revoke, make" to make a token, and its `create` case needed the same three requests not to.
The third request of the `revoke` case now has an id. The copy that it checks still has none.

## Cost

For the same reason, one recipe of 0.1.0 could not be kept: "if the answer is lost, revoke the name and ask again" needs an id, or else ten minutes. The refusal says so.
An order with no id takes one more round trip, for the clock. Each order on a token leaves a record in the directory's range for good, beside its entry in the action log.
