# Bug 261: a hold whose expiry was in seconds was imported as expired

Found by: a tester of backups and imports (a model). 05fafd51 had it.

## How it showed

Its money was free, and its id used up. An expiry 700 days ahead was cut to 366.

## Cause

The life was clamped to what a hold can have.

## Fix

`expires_at` and `timestamp` are checked as dates are, in the first pass. An expiry beyond the longest hold is refused, unless a later line replaces it or ends the hold. `expires_at` takes RFC 3339.

## Test

`an_expiry_that_cannot_be_kept_refuses_the_file`.

## Cost

A file that gives a far date for "never" must be changed.
