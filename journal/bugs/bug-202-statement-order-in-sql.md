# Bug 202: the SQL guide's statement ran backwards inside an atomic batch

Found by: using TallyDB as a wallet's ledger, with the guide's own query.

## How it showed

A sale, its fee and a payout in one atomic batch gave the balances 70, 970 and 1000, and the account had 70. After an import in atomic batches, 1,664 of 20,000 accounts had
running balances out of order, and 103 ended on a balance that was not theirs. HTTP was right.

## Cause

A batch's transfers share a timestamp, and their entries on one account are one version, which is read newest first. `ORDER BY timestamp` left that order as it was, and no column could have done better.

## Fix

`entries.position` counts an account's entries within a version. That also covers commits that tie by chance. The same fault was in four more places:

| Where | Now |
|---|---|
| `transfers`, where nothing gave a batch's order | `position`, the place in the batch |
| The guide's `\copy` of the ledger, and the tutorial's query | They order by `position` too |
| The guide's `string_agg(id, ',' ORDER BY time)`. `time` has only microseconds, so it ties more often still | `ORDER BY timestamp, position` |
| The archive guide's view for DuckDB | It has a `position`, from the files' column `tie`, which was not explained |

Holds, accounts and actions need none: they are in no batch, and no value of theirs depends on the order of a tie.

## Considered and rejected

- **A position that counts all of an account's entries.** One column would then do, but a scan that is narrowed by time could not know it, so it would have to be stored.
- **The transfer's place in its batch, for entries too.** A version does not have it, and it would leave chance ties unordered.
- **Only giving the rows oldest first.** They come so now, but a sort need not be stable, and one that spills is not.

## Tests

`the_guides_statement_and_export_follow_an_atomic_batch_in_order` takes its queries from the guide. The archive's test compares the two orders.

## Attempts to break it

The guide's order was right for the sale, its fee and its payout, on a release build.
