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
A `monitor` must be able to page through every range, so a cursor of `/v1/ranges` inside such a span names ranges by their ids, for everybody.

| Other option | Why not |
|---|---|
| Split at the shortest key that separates the halves | Names that differ only at their ends would still show, and old bounds would stay |
| Hash the keys of names | Lists by prefix need their order |
| Give a tenant no routes | Its Rust client could not route its payments |

## Test

`no_bound_of_a_range_shows_a_tenant_anothers_key`, in `crates/tallydb/tests/ports/tenants/routes.rs`, which failed without the fix.
`a_monitor_pages_through_every_range_and_sees_no_key` is beside it. `tests/faults/access/tenant_sees_names_in_routes.py` was given four names before, and none after.

## Cost

A tenant's Rust client sends all its look-ups of names to one node, which passes them on. So it does for references, for tags, and for transactions with no transfer.
If the first range of such a span has no leader, they wait for it. A tenant's list of ranges leaves out those that lie wholly inside such a span. No format changes.
A page of ranges that begins inside such a span first looks through that span's earlier ranges. An older release's cursor into one is `invalid`, so a list that spans the upgrade must begin again.
