# 14. A resumed restore skipped layers

Found by: the audit of 4ba760e.

## How it showed

A restore with `--at` was interrupted, old backups were pruned, and the same command was run again. It reported success
with none of the users' keys. Interrupted sooner, it failed, but left the cluster open with half a ledger.

## Cause

A range remembered only the moment and the number of the layer that it had reached. In a shorter chain of backups every
layer seemed done. The ranges were opened before the checksum was compared, and that checksum left users' keys out.

## Fix

A shut range also remembers a hash of the chain's manifests, and takes no layer of another chain. The command says so
before it changes anything. A shut range's leaseholder now answers requests for its checksum, so the comparison comes
before any range opens. It covers users' keys, and is taken at the present, so that an item which is too new counts too.

## Test

`an_interrupted_restore_goes_on_only_with_the_same_backups`,
`a_cluster_that_differs_from_the_backup_in_a_key_or_an_account_is_never_opened`, and the scenario
`a_range_takes_no_layer_of_another_chain_of_backups`.

## Cost

`Contents::Loading` has a new field, in messages and on disk. The ranges open later, by the time of the comparison, and the
parts with users' keys are read once more. A restore whose backups were deleted meanwhile must begin again, on a new cluster.

## Tried and failed

Letting the request through at the leaseholder was not enough: scans wait for the safe time, which a shut range never
vouches for. Letting every replica answer would have made `range verify` report replicas that are still loading as diverged.

## Attempts to break it

On real nodes, three restores with `--at` and users' keys went into clusters of 40 ranges with a retention of 1 s, which kept splitting, merging and moving their leases. Each was killed
once its first range had opened, and run again after a write there. Keys and statements came out right. So did a restore of three layers, from the archive, between two secure clusters.
