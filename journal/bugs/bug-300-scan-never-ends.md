# Bug 300: the scan after the upgrade never ended

Found by: a tester of operations (a model).

## How it showed

Five nodes were upgraded from 0.1.0 with 300 dated payrolls, or with 20,000 dated transfers at an ε of 250 ms. Two minutes later every read by business date was still `unavailable`. One node alone finished in under a minute.

## Cause

The node at work stored its heartbeat only between pages. If a page's writes took over 3 s, another node took the scan over. The stored progress was only the start of the range, so that node began the same page again, and lost the scan in its turn.

An error began the range again too, and one refused write failed its whole page.

## Fix

- The heartbeat runs beside the work, so a slow step is not taken for a dead node (`client/src/backfill/scan.rs`).
- It stores the key of the first commit that is unfinished, so a takeover goes on within the page.
- Each node keeps its own place between tries, down to the writes that failed (`client/src/backfill/cursor.rs`). So the scan ends however often it changes hands.
- A node stores its first heartbeat only after a step has succeeded. One that cannot reach a range, or the archive, leaves the scan to the others.

Letting `Done` overwrite a rival's heartbeat was weighed, and is not needed: the rival goes on from nearly the same key.

## The same mistake elsewhere

| Long work | After an error or a takeover |
|---|---|
| Filling in one account's pointers for a request | Began again at the newest version. It now goes on at the page that failed |
| A backup or a restore | Only the task that failed is run again |
| An audit, a digest, or a table of SQL | Only the page that failed is read again |
| A snapshot, or a slice for the archive | Begins again. It is at most one range, as one node sees it |

## Test

`crates/io/client/tests/client/backfill.rs` runs three nodes' scans on paused time, with slow pages, a death and failing writes. It also checks that the stored progress never claims too much.
Its three tests each failed without the fix. Also `backfill_never_ends.py`, among the fault cases.

## Cost

Archived keys are read once for each period, and the stored position cannot say which periods are done. So another node that takes over there reads those keys from their first period. That costs time only.
