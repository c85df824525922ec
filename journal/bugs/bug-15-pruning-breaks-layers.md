# 15. Pruning as documented made newer incremental backups worthless

Found by: the audit of 4ba760e.

## How it showed

An incremental backup ran while a full one was under way. After the folders older than the full backup were deleted,
neither it nor any later incremental could be restored.

## Cause

That layer rested on the old chain, but was newer than the full backup. Every later layer rested on the newest complete
backup, and so never on the full one.

## Fix

A new layer rests on the newest full backup, or on the newest layer above it. That alone would still lose the layer that
overlapped. But layers are intervals of time, so if a layer's base is gone, a full backup from between the two stands in for
it, and the items that both have are taken once. The checksums show that the result is whole.

A backup also checks that each of its own files is there, with its size, before it writes its manifest.

## Test

`layers_taken_during_and_after_a_full_backup_outlive_the_backups_before_it`.

## Cost

One look at each new file. After pruning, the layer that overlapped needs whatever the full backup needs, such as the archive.

## Attempts to break it

A layer whose base was deleted while it was being taken still reported success, and could not be restored. A backup now looks for the layers below it again just before it writes its
manifest: `a_layer_whose_base_is_deleted_while_it_is_taken_fails`. Overlapping full backups were only reasoned through, and showed nothing.

Later, 48 full and incremental backups were run on a real node, with and without an archive. They were paused, killed and overlapped at random, and pruned in between. The five newest that were left of each of three series
were restored, and all had the right balance.
