# Tags, and look-ups from SQL

**Decision.** A tag is one row, which each of its transfers adds one to. The row's history is the list.

**Status.** Current.

**Prior art.** The posting lists of an inverted index; TigerBeetle's `user_data` indexes, which are also in order of time.

## The problem

A transfer could be found only by its id or its reference. With a million stored, a search of metadata in SQL took 8.8 s, and even one for a reference took 4.1 s.

## The options

Neither of the first two was built.

| Option | For | Against |
|---|---|---|
| A row for each use, keyed by tag, payer and id | A hot tag spreads over ranges. A tenant's part is one span | Not in order of time. Every row stays on the nodes for good, and is copied into every epoch's checkpoint |
| A row for each use, keyed by tag and time | In order | The key is fixed before the commit's timestamp is known. The same cost in rows |
| **A row for each tag** | In order of commit, with a timestamp as the cursor. Old postings split off and are archived with no new code | One range takes all of a tag's writes. A tenant's part has to be filtered out |

The core needed one change: a credit to an absent row makes the row, if the operation's condition allows that. So a tag goes through atomic batches, ordered batches and a capture's deadline as any credit does.
The first plan was to spend from an allowance, as a hold counts its captures. But a batch makes a single write of all its uses of an allowance, which names only its first transfer, and an ordered batch would have sent each tagged transfer alone.

The count is not only for show. A reader who asks for more versions than a row has makes the engine search all history, the archive included. So a page first reads one version, which says how many there are.

## SQL

An index may serve a query only if it has every row that a scan would find. `transfers` has declined transfers with their references, and the index of references has only owners, since a decline writes no row. So the index is used only when the
query also has `status = 'committed'`. Showing a decline's reference as null would have lifted that, but would have silently changed the answers to existing queries. Indexing declines takes a claim and a record for every transfer with a reference,
and a backfill.
