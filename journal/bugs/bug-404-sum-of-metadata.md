# Bug 404: a sum of accounts' metadata had no bound in bytes

Found by: a tester of roles and tenants (a model), as a lead.

## How it showed

An auditor's routing client can ask for a sum over any index. A sum groups rows by their values, and one step passed 65,536 rows, so that of metadata could gather 1 GiB.
In the engine's test, 200 values of 16 KiB came in one answer of 3,276,800 bytes. The tester had seen nodes lose their leases under such scans, which was not staged again.

## Cause

Only scans that list rows ended at a size.

## Fix

A sum's step also ends once it has passed 1 MiB of values (`crates/core/storage/src/summary.rs`). The first 32 bytes of each are not counted, so the steps of an audit are as long as they were.

## Test

`a_sum_of_many_large_values_comes_in_pages`, which failed without the fix.

## Cost

One addition for each row of an audit, which was not timed.

**Changelog:** A routing client's sum over large values comes in pages, and can no longer take a node's memory.
