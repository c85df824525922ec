# Bug 388: a decline of 0.1.0 left its id free under its other debited accounts

Found by: a tester of the admitted limits (a model).

## How it showed

Release 0.1.0 declined a transfer with two debits. After the upgrade and its scan, a look-up under the second account was 404, and another transfer with that id committed there. Nobody was charged twice.

## Cause

The scan gave [pointers](one-id-for-each-account.md) only to commits, since a pointer to a decline could hide a commit with the same id.

## Fix

Once every commit has its pointers, the scan goes over the records again for the declines. An id that has a record keeps it. Books whose scan ended under 05fafd51 get that second pass too.

## Test

`an_old_decline_takes_its_id_under_its_second_debited_account`, in `crates/tallydb/tests/fixtures/backfill.rs`, which failed without the fix.
`a_decline_gets_its_pointer_unless_a_commit_has_that_id` has the order of the passes, and the books of 05fafd51.
`tests/faults/upgrades/old_decline_frees_its_id.py` is broken without the fix, and holds with it.

## Cost

One more read of all records in the background, archived ones too, after an upgrade from either release. No request waits for it. The stored row of progress has two more variants.

## What is left

Until the second pass has come to a decline, its id is still free under its other accounts, and a transfer that takes it there keeps it.
A decline is in no account's history, and its record lies under a payer that may be any lower account. So nothing tells which writes are affected, short of reading all those records.

**Built and withdrawn:** each write waited until the second pass had come to its highest debited account. With 3 million transfers of 0.1.0 on one node, the first payment after the upgrade then took 8.3 s, where it takes 0.01 s
(one run each, of a debug build on a busy machine). That wait grows with the books. And while one file of the archive was away, payments stopped altogether, so `an_old_id_charges_nobody_again_while_the_scan_is_stuck` failed.
That outage is worse than the bug, which charges nobody twice.

`known_issue_388_no_transfer_takes_an_old_declines_id_before_the_second_pass`, in `crates/io/client/tests/client/backfill.rs`, is expected to fail.
