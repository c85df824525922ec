# Bug 1220: a tenant read other tenants' legs, and why their accounts were declined

Found by: a tester of clients, SQL and tenants (a model).

## How it showed

An unconfined token debited 100 and 300, which were two tenants'. The first tenant's look-ups, holds, feed and SQL had all the legs, and the second's only its own. If 300 was short of money or frozen, the first was told so.

## Cause

Confinement judged a request by its keys, and the record lies under the payer. So only an outsider's record got an [excerpt](bug-263-tenants-second-debit.md).

A routing client could read more: the stored record as the answer to any write under the same id, a hold's terms, the allowances of outsiders' legs, and the refusal in a decline.
That has the refusing row's value, also in a pointer, in each record of a batch, and for a reference, whose value is a stranger's payer and id.

## Fix

Every record in an answer to a tenant is redacted (`ledger/src/excerpt/redaction.rs`), by a gateway's session and at the end of a routing session. A hold's terms are read by a gateway, and no other allowance is read at all.

| Weighed | Why not |
|---|---|
| Have a gateway make each commit and look-up of a tenant | A further hop for every payment. A memo has its legs, so the answer alone is enough |
| Hide every decline that has a leg outside | A tenant would lose the declines for its own account's funds, which it could see |
| A new reason, for a decline that is an outsider's | A new value in four libraries, and it would still tell that the outsider cannot pay |
| Make an excerpt of every capture of such a hold | One that moves only the tenant's legs is whole, and its reversal must know that it has two legs |

## Test

`crates/tallydb/tests/ports/tenants/own_payer.rs`, and `tests/faults/access/tenant_sees_outsiders.py`.

## Cost

None of this was measured.

- The replies of a tenant's routing session are decoded and encoded once more, and its reads of a hold's terms and captures pass a gateway.
- A Rust client of format 13 takes an excerpt with two legs for a whole transfer, so its reversal of one is refused as `invalid`. Its reuse of such a payment's id may fail as unintelligible, and not as a conflict.
- A tenant still learns the number of the account that a closing swept to, as it does a depositor's. Its own transfer in an unconfined token's batch keeps the batch's digest, which a retry needs.
