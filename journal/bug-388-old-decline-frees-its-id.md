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
A decline is in no account's history, so the only way to close that window is to have every write wait for the whole scan. That would stop all payments for an id that charged nobody.
`known_issue_388_no_transfer_takes_an_old_declines_id_before_the_second_pass`, in `crates/io/client/tests/client/backfill.rs`, is expected to fail.
