# Bug 5: a majority that knew it had forgotten went on in silence

Found by: the audit of 4ba760e.

## How it showed

Three nodes of five were put back from copies. Each logged that, and the range served without the commits that only they
had held.

## Cause

A known copy kept its lineage, as did a store that only *might* be a copy, and such stores made a majority when every
voter was present.

## Fix

A store that is known to have forgotten gets a wholly new id, and so counts like an empty one. `/readyz` and the log say
why the range waits. `--restored` says only "may be", and keeps the lineage, so it can still be left on. If such a store
really was rolled back, its peers [show that](bug-08-rolled-back-volumes.md).

## Test

`three_copies_make_no_majority_until_one_node_has_its_latest_disk_back`,
`a_cluster_whose_every_disk_is_a_copy_serves_once_a_majority_of_them_is_trusted`, and the model's
`replaced_processes_and_any_number_of_known_losses_lose_no_commit`. An older test wanted a cluster of known copies to
serve, which is this bug. It now makes the same demands of stores that may be copies.

## Cost

A cluster whose files were all copied, even exactly, needs `--trust-disk` on a majority once. So does each blackout on a file system
whose inode numbers change from one mount to the next.

## Attempts to break it

On three and five real nodes, a majority on copies that were 0.2 s old refused, and served again on its own files. Clusters of one, three and
five nodes served after every data dir was renamed. After every one was copied they refused, until a majority had `--trust-disk`.
