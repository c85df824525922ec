# Bug 263: a tenant was not shown payments and holds whose payer is an outsider

Found by: a tester of roles and tenants (a model).

## How it showed

An unconfined token debited the tenant's account 1001 and the house's account 3. The tenant's lists of holds and of tags were empty, its feed had nothing, and it paid again under the same reference.
With the house at 3000, all was right.

## Cause

Everything judged by the payer, which is only the lowest debited account. The one record lies under it, outside the tenant's keys.

## Fix

The gateway reads the outsider's record, and gives the tenant an *excerpt*: a memo of the same kind with only the tenant's legs (`ledger/src/excerpt.rs`, `client/src/confinement/excerpts.rs`).

| Option | Why not |
|---|---|
| Refuse a list that would be incomplete | One subsidy would end a tenant's lists and its feed |
| Hide the legs in the HTTP and gRPC handlers | A Rust client and SQL read records for themselves |
| Find them in scans by their pointers | A void, an adjustment and a capture with no id leave none, and those of format 9 have later timestamps |
| Put one balancing leg in place of the outsiders' | It would be a false leg of a real account, and one account cannot balance two currencies |

So a tenant's scan of records or commits also scans its accounts' versions, each of which names its cause. An unconfined consumer's feed is unchanged.
A decline has no excerpt. It debited nobody, and its reason may be about an outsider's account.

## Test

`crates/tallydb/tests/ports/tenants/excerpts.rs`. With `--indexes`, the simulator now makes such payments, and the checker expects them in a tenant's lists by tag.

## Cost

None of this was measured.

- A tenant's feed scans twice for each range and push, where the push used to bring the commits. Its SQL scans of `transfers` and `holds` read its entries too, and pass a gateway.
- A tenant's list by tag looks up each posting that has a lower payer, and a page ends after about 1,000 of those. Its statement with details looks up each deposit from a lower account.
- A message has a new variant, `CommittedBody::Outside`. Nothing that is stored changes.
