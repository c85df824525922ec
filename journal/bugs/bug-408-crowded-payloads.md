# Bug 408: a crowded account with metadata held up other accounts

Found by: a tester of the fixes (a model), as a lead. No release had it.

## How it showed

One account was flooded with transfers that had 4 KB of metadata. In four runs of eight, up to 17% of other accounts' payments were refused.

## Cause

Since the fix of [bug 307](bug-307-write-memory.md), all commits with large metadata waited in one line, which one account could fill.

## Fix

Each row's part of those bytes is counted too. It may be three times what is free, and always an eighth of the limit. Beyond that its commits wait in a line of their own (`crates/core/node/src/admission/bulkheads.rs`).
So it takes eight crowded accounts to fill the limit.

## Test

`a_crowded_accounts_large_payloads_leave_room_for_those_of_others`, which failed without the fix.

## Cost

One account gets three quarters of the limit, where it got all.

**Changelog:** none, since no release had it.
