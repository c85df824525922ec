# Showing half an import to no client

## The problem

The [gate of bug 496](bugs/bug-496-retry-during-import.md) kept out writes and look-ups, and let every scan through, so that a part of an export could be audited, followed and backed up.
That went by the kind of request, and a kind says nothing of who asks. SQL's look-ups are scans (bug 1015), while a trial balance by date also reads a row (bug 996). Reads also went by what the node last knew (bug 1016).

## Who passes

| Option | |
|---|---|
| Go by the kind of request, with more cases | Each new feature would have to be placed again |
| Let salvaging requests through | Any reader may send one, and `feed --salvage` does. A backup that used them would also read behind a seal |
| **A session asks for a pass** | Chosen. The import had one already. Backups, restores, verifications and `export` now ask for one that only reads, and get it if their token is an auditor's or an admin's, and not confined |

Checksums pass anyway, since they show nothing. So do the notes about the books, such as the action log.

## Reads of books that have no row yet

A write settles the matter, by giving the books to clients. A read must not, or a health check would spoil a cluster for its import. So some check must bound what the read can see.

| Option | |
|---|---|
| Look at the row before the read | This was the first proposal. But the read can be of a moment that is still ahead, the feed waits for new commits, and a node can be paused between the two |
| Read at the look's timestamp | It is exact, but turns a read of the present into one of a named moment, which a restore then puts in a gap |
| **Look after the read** | Chosen. If there is still no row, no import had begun. A routing client's answer does not pass the gateway, so the gateway makes such reads for it |

Books of earlier releases have accounts and no row until their next write. No import can begin in them, so a node that has found that out stops looking.

## Moments that outlive the import

It is not enough to refuse reads while the gate is shut. An audit, `feed --once` and a block of SQL each pick a moment first, and can read at it after the gate has opened. A stale read just after the import also reads a moment within it.

To refuse every read of such a moment for good was rejected. The import's changes have timestamps, statements show them, and the feed must give them. A caller who names such a moment gets what was true then.
A pause before the import's last write was rejected as a guess at how long readers take.

So a node refuses to tell the books' clock during an import, and shortens the bound of a stale read to the time since the import's end. `status` asks for that clock too, so it needs no new report, and no further permission.
The clock is told if the row cannot be read, since a restore needs it while ranges are shut.

## What remains

- A moment from a node that cannot read the row can lie within an import. A read at it is refused unless the import has ended by then.
- A node that restarts, or takes a peer's word, does not shorten stale reads. That matters only while some replica is still behind the import's end.
- Until books have their row, every read costs a look at it, and needs its range. Concurrent reads share one. This was not measured.
