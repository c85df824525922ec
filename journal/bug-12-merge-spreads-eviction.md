# Bug 12: a merge or a snapshot took history from the replicas that had the only good copies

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

After the first replica has verified a file and evicted, the file is the copy that counts. A snapshot or a merge does not verify it again, since they would then
stop whenever the archive is down.
