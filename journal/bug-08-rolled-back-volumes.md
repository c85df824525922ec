# Bug 8: two volumes that were rolled back lost commits, though their peers had heard from them since

## How it showed

By argument, and then in the simulator: two nodes came back on snapshots while a third was down, and elected a leader
with two nodes that lagged.

## Cause

A snapshot of a volume keeps the store's id and its copy guard, and peers remembered nothing of a store but its id.

## Fix

Each store makes *marks* in its log, and its peers keep the last one in theirs. Every frame brings its receiver that
mark, and a store that never made it restarts with a new id before it reads any further. See [store
identities](../docs/contributors/lost-disks.md#store-identities).

## Test

`two_volumes_that_are_rolled_back_make_no_majority_if_their_peers_have_heard_from_them_since`,
`a_rolled_back_volume_is_found_out_though_it_has_since_run_and_restarted_alone`. Random runs also check that no node
halts on the only disk that it ever had.

## Cost

Two small syncs of the log a second on an idle node, and up to ten on a busy one, where they are mostly shared. A whole
cluster that is put back from snapshots of different moments now needs `--trust-disk`. A rollback that no reachable peer
has seen past cannot be told from a restart, and is still tolerated on one node only.

## Tried and failed

At first a store gave up its id whenever it was shown a lost mark. In one random run the witness came back seconds after
the store had caught up, and after two other disks had been lost, so the range stopped for good. A store now ignores
proof of a rollback that it has made good: `a_rolled_back_volume_that_has_caught_up_keeps_its_id_when_a_witness_comes_back`.

Peers also kept the marks of every run. So a node that had been tried on an old copy, in a range that then refused, was
taken for replaced when its latest disk came back, and the range never recovered. The black-box scenario `three-old-disks`
found that. Peers now keep a run's marks only once a leader has vouched for it.
