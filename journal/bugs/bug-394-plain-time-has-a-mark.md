# Bug 394: a restored cluster refuses one plain time in a thousand as the feed's `after`

Found by: the author of [bug 357](bug-357-page-over-its-limit.md)'s fix (a model), as its cost. In 05fafd51 it was one in a million.

## How it showed

Outside a gap, a plain time should be taken. One in nanoseconds from a program's own clock is `history_changed` if its ten low bits are an ancestor's dense mark. Whole microseconds and the cluster's clock never are.

## Cause

A cursor is a timestamp and nothing more, so the cluster can only refuse a fixed set of values. The transfers of an ordered batch are 1,024 ns apart, and a page's limit can fall between any two.
The restored cluster knows nothing of its parent's later commits. So to refuse each such cursor, it must refuse one value in every 1,024 ns. No choice of mark does better.

## What was tried

These were weighed, and none was built:

| Option | Why not |
|---|---|
| Take a time in RFC 3339 whatever its mark | The Go and Java libraries give `through` as a time, so a stored cursor can come back in that form |
| Refuse the mark only for some time after the opening | The parent may run on for longer, and its cursors would then be answered wrongly |
| End a waiting page at the six digits | A page of 1,000 can lie within one millisecond. Polls that do not wait need the dense mark anyway, so it must still be refused |
| Put cursors outside the range of plausible times | `through` is documented as the resolved timestamp, which programs compare with expiries |
| Take the mark out | It brings back bug 279 or 357. A refusal is the lesser harm |

For a while the error said to round a time of one's own to a microsecond. That was advice, and no fix.

## Fix

Each of those options kept the cursor a timestamp. Now [it is opaque](../cursors.md), and a time goes in `since`, which only a gap refuses.

## Test

`outside_a_gap_the_feed_starts_at_any_nanosecond`, in `crates/tallydb/tests/ports/backup/gaps.rs`.
