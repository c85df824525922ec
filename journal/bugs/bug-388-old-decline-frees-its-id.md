# Bug 388: a decline of 0.1.0 left its id free under its other debited accounts

Found by: a tester of the admitted limits (a model).

## How it showed

Release 0.1.0 declined a transfer with two debits. After the upgrade and its scan, a look-up under the second account was 404, and another transfer with that id committed there. Nobody was charged twice.

## Cause

The scan gave [pointers](../one-id-for-each-account.md) only to commits, since a pointer to a decline could hide a commit with the same id.

## The first fix, and its window

Once every commit had its pointers, a second pass gave declines theirs, in the background. Until it came to a decline, that id was still free, and a transfer that took it kept it.
A decline is in no account's history, and its record lies under a payer that may be any lower account. So nothing tells which writes are affected, short of reading all those records.

Having writes wait was built then, and withdrawn: with 3 million transfers of 0.1.0 on one node, the first payment took 8.3 s (one run of a debug build on a busy machine), and an archive that was away stopped payments.

## Fix

Writes wait after all, for [one migration](../one-migration.md), which has the costs. An answer that depends on how far a scan has got is a wrong answer, and a wait is not.

## Test

`no_transfer_takes_an_old_declines_id_before_the_second_pass`, in `crates/io/client/tests/client/backfill/gate.rs`, was an expected failure before.
`a_decline_gets_its_pointer_unless_a_commit_has_that_id` has the order of the passes.
`an_old_decline_takes_its_id_under_its_second_debited_account`, in `crates/tallydb/tests/fixtures/backfill.rs`, now sends the rival first.
The cases are `old_decline_frees_its_id.py` and `migration_gate.py`, in `tests/faults/upgrades`.
