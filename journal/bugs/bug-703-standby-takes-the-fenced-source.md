# Bug 703: a standby takes a fenced source's backup over its successor's

Found by: a tester (a model), on real processes, in an attempt to break the fix of [bug 702](bug-702-fenced-source-hides-its-successor.md). It is open.

## How it shows

After a planned switch, the successor takes its first full backup in a new place. The fenced source takes one there while that is under way, and both are saved. A plain restore refuses to choose, as it should.
But a new standby of that place loads the source's backup with no warning. Its promotion says that nothing is lost, and opens without the successor's saved payment.

That happened once with the successor's backup paused, and in all three runs of the test. With no backup of the source, the payment was there in both runs.

## Cause

The follower's first way, `Catalog::last_complete`, fails with `HiddenSuccessor`. But `catch_up` goes on to its next way after any error, and `Catalog::newest_chain` does not make that check.
The promotion makes it, but lists only the backups from the moment that the standby has checked. The successor's is older than that.

## Until it is fixed

Never back a fenced cluster up to a place that its successor uses.

## The best fix

It has not been built. The follower should try another way only after a damaged or missing file, and end on `HiddenSuccessor`.
The check should also list the backups below a final one for itself, whatever the catalog's floor. A standby may have loaded the source's backup before the successor's was finished, and only the promotion can then notice.

## Test

`tests/faults/backups/follower_takes_the_fenced_source.py`, which is expected to fail.
