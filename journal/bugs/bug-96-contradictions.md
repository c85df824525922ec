# Twelve statements contradicted each other, or the code

Found by: the audit of 4ba760e.

## How it showed

By reading the documents side by side.

## Cause

Some pages were not changed when a feature was. The others promised what a bug broke.

## Fix

| Statement | Now |
|---|---|
| No two commits share a timestamp | The promise names its assumption, as [if a clock lies](../../docs/promises.md#if-a-clock-lies) always did. The exception has [since been removed](bug-27-forgotten-reads.md#fix) |
| Only real-time order and freshness depend on clocks | The code was fixed, so that no past balance changes: bugs 27 and 29. The sentence, and the README, now also name holds, waiting and shared timestamps |
| While clocks lie, the simulator checks everything but real-time order | The simulator was fixed, and drops no read. The page lists the checks against true time that are left out |
| The simulator checks every reply against true time | The page says when it does not: from a run's first lie until its faults end |
| A node notices an emptied data dir | The code was fixed: bug 1 |
| A leader that is cut off costs about 0.4 s | The code was fixed: bug 95 |
| Every request on a stream is answered within `request_timeout` | The page says what time an ordered batch has |
| A page of the feed that is not full has everything | The page says that one can be full by size |
| An `app` may not go over all the books, though it may follow the feed | The table's row is now about queries, and the feed has its own |
| Which roles write keys, and which read the feed | Both pages follow the table of roles |
| An auditor's token can change nothing | It cannot change the books or the cluster. Its backups are noted in the action log |
| Fragments are named by a counter | The journal says that they are named by a hash, and why |

## Test

None can compare prose. `documents.rs` checks the links, and the names of files and tests.

## Cost

None.

## Attempts to break it

The statements on roles and on pages of the feed were tried on three real, secure nodes, and held. Every role read the feed and users' keys, and all but `auditor` wrote keys. An auditor could not pay, open or change an account, or split a range, and its three backups made one entry in the action log.
720 large transfers came in pages of 139, under a `limit` of 1,000, and reading on until a page was empty gave each once. The other statements were not tried.
