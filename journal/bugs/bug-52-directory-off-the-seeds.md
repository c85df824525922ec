# Bug 52: restarted seeds never found a directory that had left them

Found by: the audit of 4ba760e.

## How it showed

In a cluster of ten, repair had moved the directory's range off all five founders, which were the
seeds. After a restart the seeds stayed unready for good, and most transfers through them failed.

## Cause

A node that starts asks only its seeds for the directory. None of them had a replica of it or a
route to it, and the directory only ever answered.

## Fix

Once a second, the directory's leader sends an empty frame to each member that does not report,
unless it is decommissioned. A node whose last report went unanswered adds the sender of any frame to
its seeds.

## Test

`seeds_that_restart_find_a_directory_that_has_left_them`, in `crates/testing/sim/tests/placement.rs`.

## Cost

One attempt to connect each second, for each node that is down and not decommissioned.

## Attempts to break it

On ten real nodes with every range off the seeds, all were restarted: the seeds first, the seeds last, and with only one seed. Each time all that ran became
ready. With no seed up they did not, which is [bug 109](bug-109-every-seed-down.md).
