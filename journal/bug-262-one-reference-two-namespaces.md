# Bug 262: a tenant and an unconfined token both got one reference, or one name

Found by: a tester of the known limits, and one who followed up leads (both models).

## How it showed

Both tokens paid from one of the tenant's accounts with one reference, within about 2 ms. In 19 of 190 tries the tenant's payment committed too, at the later timestamp.
With names, 125 of 160 got a second account.

## Cause

Each has a namespace of its own. The gateway read the common row before the tenant's commit, and the commit had no condition on that row.
[tenants.md](tenants.md) had left it so, for fear that a refusal would show another's account.

## Fix

The tenant's transaction checks that the common row has never been written (`client/src/confinement/unique.rs`). If it has, that is a conflict, which is not recorded and shows nothing.
The gateway then reads the row. A stranger's row loses its check. One that leads into the span takes the place of the tenant's own, so that the commit is refused in the ordinary way.
A tenant's opening with a name now passes the gateway too, so a Rust client cannot leave the check out.

The read before the commit is gone: the check makes it needless.

## Test

`crates/testing/sim/tests/tenants.rs` commits the rival just ahead of a transfer, a sweep, a hold, an atomic batch, a sequence and an opening.
The checker had allowed a second name as long as no client knew of the first. It now goes by their timestamps.

## Cost

One more operation for each name or reference of a tenant's, and one read fewer. Text that a stranger has in the common namespace takes a second attempt. Neither was measured.
