# Bug 640: a restarted node took no payment while the ledger's last range was down

Found by: the black-box scenarios `blackout-of-two-cells` and `stamps-after-unseen-rollback`. No release had it.

## How it showed

Ten nodes lost power, and one cell came back a machine short. The other cell had the directory and four ranges of accounts, and answered reads. It refused every transfer as `unavailable` for the 90 s that the scenario waits.
The promise is that other ranges go on.

## Cause

A process let no transfer through until it had read two rows: the migration's, and the import's of [bug 496](bug-496-retry-during-import.md). Both lie behind all accounts, in a range of the cell that was down.
A stale read was meant to spare that range's majority. But a replica that has just started has no safe time, and so serves none.

## Options

| | |
|---|---|
| Let a replica answer for those rows with no safe time | It does not help if all of that range's nodes are down, as in the second scenario |
| Keep the fact in the directory | A backup does not carry the directory, so the rows would stay, with a second copy to keep in step. A node whose process restarts also pays without the directory today |
| **Note on each node's disk that both gates were open** | Chosen |

## Fix

Neither gate ever shuts again in one cluster, and a recovery gives the cluster another name. So a node writes its cluster's name to `books-open` once it has seen both open, and its next process believes that file (`server/src/api/gates.rs`).
A file that is missing or damaged, or has another name, only makes the node read the rows again.

## What is left

A node with an empty disk, or at its first start after an upgrade or a recovery, still needs those rows once.

## Tests

Both scenarios, which failed without the fix, and `books_are_known_to_be_open_only_in_the_cluster_that_a_sound_note_names`.
