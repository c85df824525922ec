# Bug 291: a tenant's auditor was told that sound books do not balance

Found by: a tester of the console (a model).

## How it showed

After a deposit of 700 into a span, the console said in red that the books do not balance, and `tallydb audit` exited with 3.

## Cause

Both took `balanced`, which says whether the totals are zero, for a verdict. A tenant's totals are what came in from outside.

## Fix

To a confined token both now say that, and give no verdict. The console asks its node whether the token is confined. `balanced` keeps its meaning.

## Test

`a_tenants_auditor_sees_its_span_and_a_monitor_sees_no_money`, in `crates/tallydb/tests/ports/tenants.rs`.

## Cost

One more request for each audit in the console.
