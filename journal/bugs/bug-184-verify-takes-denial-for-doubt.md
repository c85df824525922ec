# Bug 184: `range verify` called a cluster unwell when its token was not allowed

Found by: a tester, on real processes.

## How it showed

On a sound cluster, a token that was not an admin's got "not every replica was shown to agree", and exit code 3 in place of 6.

## Cause

A denial was kept as one replica's missing checksum.

## Fix

It ends the whole comparison (`client/src/admin.rs`).

## Test

A line among the command line's exit codes, in `crates/tallydb/tests/ports/security.rs`.

## Cost

None.

## Attempts to break it

The app's, the auditor's and the treasurer's tokens now exit with 6, and the admin's with 0. With the lowest-numbered voter down, an auditor still gets 3, since only the first error is looked at. Now all are.
