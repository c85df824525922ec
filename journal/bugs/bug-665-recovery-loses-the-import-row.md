# Bug 665: a recovery that lost an import's first row let clients in

Found by: reading (a model), and then staged.

## How it showed

An import had opened some accounts when the range with [its row](bug-496-retry-during-import.md) lost its majority. The two survivors had been down since before the import. The recovery found nothing torn, and opened.
A client's retry of a transfer that the old cluster had declined was then paid.

Once transfers have arrived, the same recovery stays shut, since each writes a tally into the range that was lost. That is why the first attempt to stage it failed. But the backup that such a cluster gives has the accounts, and no row either.

## Cause

Books with no row were taken for ones that nobody had written to, or for those of an earlier release.

## Options

| | |
|---|---|
| Mark every range, as a restore does | Any survivor would know. But it takes a step in each range's log for every import, and a backup would not carry the mark |
| Write the row in several places | Any of them can be lost with the others |
| **Tell from the books that the row is lost** | Chosen. It needs no new state, and holds through a backup |

## Fix

Nothing is written for a client or an import before the row. So books that have accounts and no row have lost it, unless an earlier release began them. The gate takes it as lost if the books had no account when a gap began,
and every account was last written in a gap. It then stays shut, and the node logs why.

## Cost

The gate cannot tell whether the lost row was an import's or the clients'. So books whose whole life lies after a recovery's cut stay shut too, and must be moved with an export.
A node whose books have a gap and no row scans one page of accounts, once.

If the survivors died in the cluster's first second, the cut is an estimate from before the books began, and the gate still opens. That is [bug 666](bug-666-recovery-from-the-first-second.md).
Books of format 9 can have such a cut too, with every account in the gap and no row. Nothing that survives says which release began the books, so shutting the one would shut the other.

## Test

`tests/faults/imports/recovery_loses_the_import_row.py`.
