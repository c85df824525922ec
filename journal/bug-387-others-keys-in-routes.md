# Bug 387: a tenant was given other tenants' names

Found by: a tester of the admitted limits (a model).

## How it showed

One tenant opened named accounts in bulk, and the range of names split. Another tenant's ordinary look-up of routes then had four of those names, whole.

## Cause

A range begins at a whole key, and a tenant got routes as they were. By reading, the same went for references, tags, ids and users' keys. They were also in redirections, in the cursor of `/v1/ranges`,
and in the console's overview. A range's status even names its busiest key, with no split at all.

## Fix

To a tenant, each span of keys with others' text seems to lie whole in the range that holds its start (`crates/core/ledger/src/tenant/routes.rs`). The routing port and the gateway both redact their answers so,
and turn a question about such a position to that range. The console's overview numbers those ranges instead, for a `monitor` too.

| Other option | Why not |
|---|---|
| Split at the shortest key that separates the halves | Names that differ only at their ends would still show, and old bounds would stay |
| Hash the keys of names | Lists by prefix need their order |
| Give a tenant no routes | Its Rust client could not route its payments |

## Test

`no_bound_of_a_range_shows_a_tenant_anothers_key`, in `crates/tallydb/tests/ports/tenants/routes.rs`, which failed without the fix.

## Cost

A tenant's Rust client sends all its look-ups of names to one node, which passes them on. So it does for references, for tags, and for transactions with no transfer.
If the first range of such a span has no leader, they wait for it. A tenant's list of ranges leaves out those that lie wholly inside such a span. No format changes.

## What is left

By reading, a `monitor` that pages through `/v1/ranges` still gets a range's bound in each cursor. It must see every range, so this remedy does not fit it.
