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
