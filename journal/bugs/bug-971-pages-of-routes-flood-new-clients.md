# Bug 971: five thousand new clients flood themselves with pages of routes

Found by: a tester of the cluster's limits (a model).

## How it showed

On thirty nodes, 5,000 new clients sent 30,000 requests a second over a link with room for five times that. The nodes sent them 41 to 56 times the usual bytes, and [bug 970](bug-970-storm-after-a-silence.md) followed.

## Cause

A request with no route is relayed, and needs none. But it also asked for a page of 64 routes, at up to four a second for each client, however few requests that client had.

## Fix

A pool fetches one such page for a hundred requests (`routing/src/budget.rs`). The page that follows a relay's redirect is paid for as a probe.

## Cost

A cold cache fills more slowly, and its requests take one more hop meanwhile.

## Test

`cold_routers_fetch_one_page_for_a_hundred_requests_between_them`. In `tests/faults/storms/cold_start.py` the nodes now send 3.2 times the usual bytes, and nothing fails.
