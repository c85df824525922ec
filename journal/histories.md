# Histories: a read that two clusters could answer differently must name one

**Decision.** A restore or a recovery leaves a *gap* in every range's descriptor. A moment in a gap is refused unless the request names the history. Libraries and SQL sessions keep to the first history
that they saw. A feed's cursor carries its cluster's mark in its last six digits.

**Status.** Built, but the marks have since given way to [opaque cursors](cursors.md). It closes [bug 191](bugs/bug-191-one-timestamp-two-histories.md) and [bug 200](bugs/bug-200-cursor-beyond-a-restore.md). The options below were reasoned about, and only the chosen ones were built.

**Prior art.** PostgreSQL's timelines, and their history files. Kafka's leader epochs, with which a consumer learns that the log was truncated under it. etcd's revision bump after a restore, and the 410 that Kubernetes gives a watch.

## The problem

A timestamp was all that named a state of the books. After a restore, the same timestamp named another state, and nothing told the reader. We had patched three readers one by one: the feed compared revivals
every second, a backup compared them at its end, and SQL asked a leaseholder after each page. None could help a reader that came back with a stored timestamp.

## Where the check is made

| Option | |
|---|---|
| Each replica refuses a timestamp in its gap, unless the call names the history | Exact, with no cache. But every call and relay carries a field, and the feed's scans, backups and a statement's inner reads all read in gaps on purpose |
| A row that holds the gaps | It would be backed up for free. But it lies in one range, so every read of the past would need that range, and it cannot be written before the ranges open |
| **The client checks, against a history that any replica can tell** | Once a range has been written to, its cluster's history never changes. So the answer is cached for good, needs no lease, and costs a read of the past one comparison |

The cache is sound only because a pool cannot reach another cluster: each routing session states its cluster's name. A node of another cluster counts as down, and calls fail only when no node of our own answers.
Failing at the first stranger would have let one reused address stop a client.

The one history that does change under a name is that of a blank cluster, when it is restored. That answer is never cached, only a leaseholder gives it, and readers ask again *after* they have read.
A backup can be newer than the blank cluster, so such a reader's timestamp need lie in no gap. That is why the id is the name together with the beginning of the books, which a restore moves.

## Two headers, not one

The first design had one: a library sends the first history that it saw, and a request that names the history may read in the gap. That fails for the very consumer that we meant to protect. It restarts, sees the new history,
and then sends its stored cursor under that name. So having *seen* a history only guards against another, and only the program can *name* one.

## Getting a consumer through the gap

A consumer that follows `through` from the beginning sends no header, and must not be refused its own cursors.

| Option | |
|---|---|
| Never end a page in a gap | Enough for a restore, whose gap is empty. A recovery's gap has all that the sound cells committed meanwhile, which no page can hold |
| An opaque cursor | Breaks every program, and `after` would no longer take a time |
| Accept a cursor if a change has exactly that timestamp | The old cluster's consumer passes too, if its last change survived and an earlier one did not |
| **Mark the cursor** | `through` may be any timestamp between two changes, so its last digits are free. In a gap a page runs on to the next marked timestamp, at most 1 ms further |

The mark also answers a question that a gap cannot. The usual order is to restore first and stop the old cluster afterwards, so the old consumer's cursor lies *beyond* the opening. It has the parent's mark, and is refused.
We did not refuse every unmarked timestamp after a fork, which would be airtight: a restored cluster could then never again take `at` from a plain program.

We first marked full pages too, wherever there was room. Two tests of the archive then found that a restored cluster gave another page than its original, and a restore to a page's last change would have refused that page's cursor.
So outside a gap a full page still ended with its last change, until [bug 279](bugs/bug-279-full-page-cursor.md) solved both. [Bug 357](bugs/bug-357-page-over-its-limit.md) then gave full pages a denser mark.

Six digits: a chance of one in a million that a stranger's timestamp passes, against 1 ms of rounding. Marks are not checked on `at`, where a busy reader would meet that chance daily.
A statement's or the action log's cursor is an entry's own timestamp, and has no digits to spare. It passes in a gap if that entry exists, since an account's history survives as a prefix.

## A wrong turn

A stale read must not pick a moment in a gap. The first guard for that also covered the test by which a replica may say that a blank range is empty. A recovered cluster's directory is blank, and its gap has no end until it is verified,
so it could not be read, and no recovery ever finished. The simulator's 41 recoveries all said so.

## What is left

A caller that names no history, and takes a timestamp other than a marked cursor from a parent that ran on past the opening. And two clusters that were restored from one backup know nothing of each other's marks.

A cluster that 0.1.0 restored recorded no gap. Each range takes it to end when its own first tenure opened, which differs between ranges by as long as the restore took to open them.

## Cost

A transfer or a strong read pays for two look-ups among its request's headers, and one more header in its reply. A stream pays once. That was not measured.
SQL no longer asks a leaseholder after each page, nor a feed every range each second.
