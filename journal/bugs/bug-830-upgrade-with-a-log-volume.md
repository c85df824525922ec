# Bug 830: an upgrade with the log on its own volume left no release that starts

Found by: a tester of one node's disk (a model).

## How it showed

Three nodes of 2fc6029d had a volume at `store/log`, or at `store/log/mirror`. Every start of 7d3d3572 ended with `Device or resource busy`, and named no file.
The data directory was marked by then, so the old release refused it too.

## Cause

The conversion made its copy in `store/log.new`, renamed `store/log` away, and deleted that with its mirror. A mount point can be neither renamed nor deleted.
Reading the code showed three more of the kind:

- The salvage of a damaged log made the same renames.
- A link at either place was renamed or deleted, so the log silently moved to the data directory's volume.
- `recover inspect` of an older store made hard links to the engine's tables, which fails if the engine has its own volume.

## Fix

The copy is made inside the two folders, and takes the original's place file by file (`crates/io/server/src/store/replacement.rs`). Folders beside the files say how far that has got, so a start after a power cut goes on.
A damaged original that cannot move to the data directory stays on its volume. An inspection copies the tables that it cannot link. Errors name their file.

A node that 7d3d3572 left stuck starts. If that release took the mirror's volume away with the old log, the node runs on a new mirror, and logs where to mount the volume.

| Weighed | Why not |
|---|---|
| Write the new format's files beside the old, since their names differ | It does nothing for a salvage, whose names are the same |
| Rename whole folders, unless one is a volume | Two mechanisms, and the rare one would go untested |
| Refuse before the directory is marked | The manual allows these layouts |

## Test

`a_log_and_a_mirror_that_lie_elsewhere_stay_there`, in `crates/io/server/src/store/repair.rs`, and `tests/faults/upgrades/upgrade_with_log_volume.py`. `conversion_power_cut.py` cuts the power at each step.

## Cost

A conversion or a salvage makes one rename for each file, and about ten more syncs of folders. It needs its room on the log's own volumes. An inspection of an older store whose engine has its own volume needs room for a copy of that.
