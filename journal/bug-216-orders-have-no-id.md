# Bug 216: an order that is sent again after its opposite takes effect again

Found by: an attempt to break the fix of [bug 206](bug-206-change-made-twice.md). **Open.**

## How it shows

| Sent | Then | The first, sent again |
|---|---|---|
| Revoke the token `till` | Make a new `till` | Revokes the new one, whose holder is locked out |
| Make `till` | Revoke it | Makes another, with a new secret. The revoked secret stays dead |
| Decommission a node | Recommission it | Decommissions it again |

By reading, a move, a lease or a split does the same. None changes the books, and the action log has each. A gateway's own retries of a token's change are safe ([bug 176](bug-176-revoked-token-comes-back.md)).

## Cause

These requests name a token or a node, and not themselves. A retry is the same bytes as a new order, so no node can tell them apart.

## Options

None was built.

| Option | Why not yet |
|---|---|
| Require an id, as bug 206 did | Every script that follows the guide of 0.1.0 would be refused, and that includes the one that revokes a stolen token. A refused revocation is worse than a repeated one |
| An optional id, or a revocation that may name the token's hash | It breaks nothing, and is the likely next step. But it protects only those who send it. An id also needs a stored list of past orders, and a rule for forgetting them |
| Never give a token's name out twice | It needs no new field. But the remedy for a lost answer is to revoke the name and ask again, and the row that every node reads each second would grow for ever |

## Test

`tests/faults/repeated_orders.py`, which is expected to fail in each of the three ways.
