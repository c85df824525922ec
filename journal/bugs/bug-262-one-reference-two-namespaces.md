# Bug 262: a tenant and an unconfined token both got one reference, or one name

Found by: a tester of the known limits, and one who followed up leads (both models).

## How it showed

Both tokens paid from one of the tenant's accounts with one reference, within about 2 ms. In 19 of 190 tries the tenant's payment committed too, at the later timestamp.
With names, 125 of 160 got a second account.

## Cause

Each has a namespace of its own. The gateway read the common row before the tenant's commit, and the commit had no condition on that row.
[tenants.md](../tenants.md) had left it so, for fear that a refusal would show another's account.

## Fix

The tenant's transaction checks that the common row has never been written (`client/src/confinement/unique.rs`). If it has, that is a conflict, which is not recorded and shows nothing.
The gateway then reads the row. A stranger's row loses its check. One that leads into the span takes the place of the tenant's own, so that the commit is refused in the ordinary way.
A tenant's opening with a name now passes the gateway too, so a Rust client cannot leave the check out.

The read before the commit is gone: the check makes it needless.

### An unconfined token that comes second

That needed no race: it never looked in a tenant's namespace. Its commit must check the namespace of each tenant whose account it debits or opens, and nothing in the books said where the spans are.

| Option | Why not |
|---|---|
| Take the spans from the list of tokens | A node's copy is a second old, a revocation forgets the span, and backups have no tokens |
| Scan all namespaces for the text | Two scans for each reference, and a row does not say where its span ends |
| A counter beside each reference, which tenants add to | A second row for each, and none for those that are stored already |
| **One row of the books lists the spans** | Chosen |

A tenant is put on that list before its first name or reference (`ledger/src/tenant/namespaces.rs`). A gateway keeps a copy. An unconfined commit checks that the list is unchanged, so a stale copy is a conflict
(`client/src/confinement/namespaces.rs`). Tenants from before the list are added from the tokens, ahead of the first unconfined commit that gives a name or a reference.

## Test

`crates/testing/sim/tests/tenants.rs` commits the rival just ahead of a transfer, a sweep, a hold, an atomic batch, a sequence and an opening, in both orders.
`crates/tallydb/tests/ports/tenants.rs` sends the unconfined token second on each port, after the tenant's token is revoked.
The checker had allowed a second name as long as no client knew of the first. It now goes by their timestamps.

## Cost

One more operation for each name or reference of a tenant's, and one read fewer. Text that a stranger has in the common namespace takes a second attempt.

On a secure cluster, each unconfined commit that gives a name or a reference checks one shared row, as each dated transfer checks the period's. So it needs that row's range, and a Rust client's passes a gateway.
A cluster without tokens pays nothing. None of this was measured.
