# Bug 344: after a recovery, a listing by tag was refused its own cursor

Found by: a tester who checked a record of requests (a model).

## How it showed

A page ended on a posting that had survived in the gap, and its `next` was `history_changed`.

## Cause

A cursor passed in a gap only if it was a posting's timestamp. A node's cursor is one less than the last that it listed.

## Fix

A cursor just before a posting passes too, as for a statement.

## Test

`tests/faults/recoveries/tag_cursor_in_gap.py`.

## Cost

One more read for a page that begins in a gap.

## A tenant's listing

That was first left open. A tenant's page that ends among many postings of others had a cursor beside one that the tenant cannot see, so nothing vouched for it.
In a gap such a page now ends a little sooner, at a timestamp with the cluster's six digits or just after its own last item. If that would make no progress, it reads on through the millisecond.
Letting the tenant see that another's posting is there would have been simpler, and a leak.

`tests/faults/recoveries/tenants_tag_cursor_in_gap.py` failed without this. The next page reads up to a millisecond's postings again, and one foreign cursor in a million passes by chance.
