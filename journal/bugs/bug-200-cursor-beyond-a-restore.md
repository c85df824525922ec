# Bug 200: a feed's cursor from beyond a restored moment was accepted

Found by: running the product from the runbook.

## How it showed

A consumer had been given a transfer that the restored cluster lacks. It came back with its cursor, and got 200 and a newer one. Its copy of the books then differed for good, and nothing told it.

## Cause

A cursor is a timestamp, and a restored cluster has an answer for every timestamp. The guide warned of this, but a consumer cannot know that there was a restore.

## Fix

A restore records its gap in every range, and a cursor that is in it, or that has the old cluster's mark, is `history_changed`. See [histories.md](../histories.md). Three relatives came to light on the way:

- The old cluster usually runs until the new one is ready, so the cursor lies after the gap. Hence the marks.
- A gateway keeps feeds between polls, and one that had read past the gap would go on from any cursor that it had passed. So the check comes before the search for such a feed.
- A consumer that had read the *blank* cluster was never refused, if the backup was newer than its cursor. It missed the whole of the restored books.

## Tests

`crates/tallydb/tests/ports/backup/gaps.rs`, through HTTP, gRPC, Rust and the command line, and `clients/tests/histories.py` through the four libraries.

## Attempts to break it

After 12 recoveries of real labs that opened, and after restores of their backups, the feed was followed from its beginning in pages of 97 or 500, and statements in pages of 7 both ways.
The feed had every transfer once, and the statements summed to the balances. The old cluster's last three cursors were refused if they lay beyond the cut, and taken otherwise.
