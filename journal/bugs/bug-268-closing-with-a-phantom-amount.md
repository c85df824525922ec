# Bug 268: a closing showed as a declined transfer of 2^63 − 1

Found by: a tester who followed the guides as a user (a model).

## How it showed

A closing with `sweep_to` was declined, and its look-up and SQL had an amount of 9,223,372,036,854,775,807. So had the closing of a closed account, which had been answered `committed`.

## Cause

A closing is a sweep of at most that amount, and a declined sweep shows the legs that were asked for. Only the closing's own answer knew that to find the account closed is a success.

## Fix

A declined closing shows legs of zero. One that found the account closed is no transfer. To show it as a committed transfer of zero would have disagreed with the feed, which has no change that did nothing.
Both are decided where a record is read (`ledger/src/transfer.rs`), so what is stored is unchanged.

## Test

`every_interface_tells_the_same_of_random_writes`, in `crates/tallydb/tests/ports/agreement.rs`. It sends random writes of every kind, and compares every field in HTTP, gRPC, SQL, the feed and the archive's files.

## Cost

In the archive, the record of such a needless closing now has the `kind` `other`. Files that were written before keep their row, since files never change. If one of those is damaged before its history
has left the nodes, they cannot make the same bytes again. They then keep that history, and the file must be put back from the store's own versions.
