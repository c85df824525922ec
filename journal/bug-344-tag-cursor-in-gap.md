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

## What is left

By reading: a tenant's page that ends among many postings of others has a cursor beside one that the tenant cannot see. In a gap it is still refused, unless the history is named.
