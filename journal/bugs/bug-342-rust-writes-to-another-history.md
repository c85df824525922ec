# Bug 342: a Rust client that named the old history wrote to restored books

Found by: a tester of the Rust client and streams (a model).

## How it showed

After `expecting` the old history, transfers and strong reads succeeded.

## Cause

Only reads of the past and feeds compared the history.

## Fix

That of [bug 277](bug-277-stream-across-restore.md), which has the same cause.

## Test

That of bug 277 has such a client pay.

## Cost

As there.
