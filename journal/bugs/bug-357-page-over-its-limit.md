# Bug 357: a page of the feed exceeded its limit

Found by: a check of the fix of [bug 279](bug-279-full-page-cursor.md) (by a model). No release had it.

## How it showed

With a `limit` of 1, a page amid an ordered batch had 729 changes. The documents and two tests had been loosened to allow it.

## Cause

Each full page ran on to a cursor with its cluster's six digits, and there is one of those in a millisecond.

## Fix

Three things were wanted: a page has at most `limit` changes, a short page has caught up, and a restored cluster knows its parent's cursors. Plain times must still be taken.

A full page now ends at its limit, and has a *dense mark* (`DenseMark` in `crates/core/types/src/history.rs`): its ten low bits. Those bits are a timestamp's [lane](../timestamp-lanes.md), so the mark fits between any two changes
that one node stamped. Ten bits drawn from the name would collide too often, so the mark counts the cluster's ancestors: 1020, then 1012, and so on. No stored type changes. In a gap, pages still run on to the six digits, as 05fafd51 said.
A page that is full by size goes on for up to 256 KiB to a mark. It used to go back, which could leave it short.

Such a mark is on one timestamp in 1,024. It is never on a multiple of 8, and so never on a whole microsecond. A node's clock now widens its readings to multiples of 8, so that a read's timestamp is not taken for a cursor. A commit has it only once a
thousand lanes have been granted.

| Also weighed, and not built | Why not |
|---|---|
| Six digits wherever they fit | Above 1,000 changes a second they seldom do |
| High bits of the cursor, or a count within it | `through` would no longer be the timestamp up to which the page reaches |
| A second field | Programs store only `through`. Those that can store more can name the history |
| Refuse each unmarked cursor after a fork, unless a change has that timestamp | It refuses nearly every plain time in nanoseconds |
| Refuse timestamps in the parent's lanes | A backup does not know the lanes that were granted after it, and the child uses the same ones |
| Run on to the end of the 1,024 ns | It breaks the limit in plain use, for the sake of a case that needs a restore beside a running parent |

## Test

`tests/faults/ports/page_over_its_limit.py`, which failed without the fix. `crates/core/ledger/tests/feed.rs` tries every lane. Its properties, the black-box suite's check of a page, and the tests of gaps are again as strict about the limit as in 05fafd51.

## Cost

On a restored or recovered cluster, a plain `after` in nanoseconds from a program's own clock is refused about once in a thousand for each ancestor. It was once in a million. A clock's interval is up to 14 ns wider.

## What is left

Two nodes can stamp adjacent nanoseconds. A page that must end between those can only have the first as its cursor, and the restored cluster cannot tell that from a plain time. So no cursor that is a timestamp can give all
that was wanted. Such a cursor passes if the parent ran on past the opening and the consumer names no history, as all full pages' did in 05fafd51. `known_issue_279_a_page_that_ends_between_adjacent_nanoseconds_has_a_mark` shows it.
