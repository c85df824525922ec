# Bug 12: a merge or a snapshot took history from the replicas that had the only good copies

Found by: the audit of 4ba760e.

## How it showed

Node 1's `archive` was a directory on its own disk, and it led a range when the first file was written. It evicted, and the other four kept the history.
After a merge, or after their replicas had been moved, none had it. The loss of node 1 alone then lost an acknowledged transfer.

## Cause

The log named a file on the leaseholder's word, and each engine decided alone whether to trust it. But merges and snapshots copy one engine's state to the
others, with its evictions.

## Fix

The log names a file only once a majority of the voters, of both sets in joint consensus, have each read it whole from their own store (`FilePoll`). No engine
hears of it before that, so none can evict for it. Withdrawing a staged file needs a majority too: a leaseholder that looked in the wrong place could otherwise have
a slice published twice.

## Test

`a_merge_takes_no_history_whose_only_file_is_in_a_private_archive` and `a_snapshot_lacks_no_history_whose_only_file_is_in_a_private_archive`.
`publishing_on_the_leaseholders_word_is_caught` runs the first with the old rule planted. Random runs with an archive have the fault `PrivateArchive`.

## Cost

Each file is read once more by every other voter. Nothing is archived while a majority of a range's voters cannot read the archive, as when it has been turned on
in only a few. Nodes have a new request.

A node reads a range's files once more when it gives up their history, and frees that space only then, so not while the archive is down. If some of that history is
still in the write buffer, the engine's writer stores it first. The manifest has a new field.

## Attempts to break it

The first fix left a hole. One replica verified a file and evicted, and then the file was damaged. A merge, a move, a snapshot for a node that had been down, and the
repair of a damaged replica each still destroyed the only good copies. Verifying before a snapshot or a merge would stop both whenever the archive is down, so now
the engine *retains* the runs that it clears, until it has verified their files or uploaded them again (`crates/core/storage/src/paged/retained.rs`).

The four `..._destroys_no_history_whose_file_was_damaged...` scenarios and `history_that_has_moved_away_leaves_the_disk_only_once_its_files_are_verified` fail without that.
On real nodes, a file that was emptied before a merge was made again after the merge and a `kill -9`.

That left two more holes:

- **A replica that was removed, rather than replaced, before it had heard of a file dropped that history.** So did one that missed a split, for the half that had
  moved away. It cannot tell history that has been archived since from history that has not, and to retain all of it would free no space after a move.
  Now the engine retains it (`Write::Retain`) until the node has asked the span's present ranges for their files, and has verified those. The tests are
  `a_replica_that_is_removed_keeps_history_whose_file_it_has_not_heard_of` and the two scenarios after it. It costs each removal a scan that reads no data, and about
  a second before its space is free. Nothing changes on a node without an archive.
- **Rows that had lain dormant were not retained,** if they lay in a partition of their own, as after a merge. A file that ends with a checkpoint could then not be made again:
  `retained_history_keeps_the_dormant_rows_that_a_files_checkpoint_has`.

A node that has only a part of a damaged file's history cannot make the file again. It keeps that part on its disk until the file is put back.

On six real nodes, one was killed just after 600 transfers. Its replica was moved, the others archived and evicted, and the file was emptied. When that node came back it made the file again.
In 300 random runs with an archive, a check that was added for the purpose found no inquiry left open once the cluster had settled.
