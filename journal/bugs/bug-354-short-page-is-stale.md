# Bug 354: a short page of the feed was stale

Found by: a tester of the fixes to answers (a model). No release had it.

## How it showed

After an acknowledged ordered batch of 50, `limit=10` gave a page of 2 changes. A page that is not full promises all that was acknowledged, so a consumer took itself to have caught up.

## Cause

The fix of [bug 279](bug-279-full-page-cursor.md) lets a page run past its `limit` to a marked cursor. To keep the limit, a second version went back to the last marked cursor instead.
A consumer cannot tell such a page from one that has everything. The simulator's check and the black-box suite's had been loosened to allow it.

## Fix

That version is undone, and both checks are as they were. A page that is too long loses nothing, and one that is too short misleads. The long page became [bug 357](bug-357-page-over-its-limit.md).

## Test

`tests/faults/ports/short_page_is_stale.py`, and the check of freshness in `crates/testing/sim/src/feed.rs`.

## Cost

Most full pages of a busy cluster exceed their `limit`, by the changes of under a millisecond.
