# Twelve statements contradicted each other, or the code

## How it showed

By reading the documents side by side.

## Cause

Some pages were not changed when a feature was. The others promised what a bug broke.

## Fix

| Statement | Now |
|---|---|
| No two commits share a timestamp; only real-time order and freshness depend on clocks; what the simulator checks while clocks lie (four statements) | See bugs 27 and 29, and [if a clock lies](../docs/promises.md#if-a-clock-lies) |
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
