# The ledger's time zone

**Decision.** The books have one row with their zone's offsets up to 2262, which `init` writes and nothing changes. A client places each date in that calendar, and the memo keeps the day if it is not UTC's.

**Status.** In use.

## The problem

Days were UTC's. With December closed, 08:00 on 1 January in Tokyo was declined, and 20:00 on 31 December in New York committed.

## Who knows the day

A dated transfer's operations name its day, and validation, receipts and the cross-check rebuild those operations from the memo alone.

| Option | Why not |
|---|---|
| Pass the calendar to whatever builds a transaction | That is nearly every function of the ledger, and the readers of a backup or an archive have no cluster to ask |
| Store the date as local time, as if that were UTC | `effective_at` would no longer be the moment that was sent |
| **Store the day in the memo, unless it is UTC's** | Books in UTC keep their bytes. The day is then a premise, which a node checks against its cached calendar |

## Where the calendar lies

| Option | Why not |
|---|---|
| The zone's name in each node's settings | Nodes could differ, and a new table of zones could move a closed day |
| In each range's state, beside when the books began | Some kilobytes in every range, and a new format for restores |
| A row that the first node writes once it serves | `init` runs before any node does. A client's dated write could come first |
| In the directory, copied to the books at their first write | A restore of books in UTC must not get it, and a backup of blank books would lose it |
| **A row of the books, in the data that `init` founds** | Backups, recoveries and the archive carry it as any other row. The cost is that such a cluster is never blank, so it cannot be restored into |

An import must be able to give empty books the export's calendar, so a missing row cannot simply mean UTC for good. The first idea was to cache that once the books had an account. But an import may write
the row between one client's look and its write. So whoever first dates a write stores UTC's calendar, by compare-and-swap, and only a row that exists is cached. Until then, each read by date asks once more.

## What is given up

The offsets of days that are yet to come are fixed too. If a country ends its daylight saving, its ledger's midnight is an hour off for part of each year. Replacing only the future's offsets would be safe for closed
days, but transfers that are dated ahead have their tallies already, and every cache would need a lease.
