# Bug 329: a declined line used up its id

Found by: a tester of backups and imports (a model). 05fafd51 had it.

## How it showed

A sale with a fee lacked the opening of the fee's account. The mended file was declined again, for good. A forced transfer did the same.

## Cause

Only a sequence can fail and leave no record, and none takes a transfer that is forced, or has an account in two legs.

## Fix

Before such a transfer is sent, the import reads its accounts, its reference and the closed period, and stops if it would be declined (`tallydb/src/import/transfers.rs`).
New kinds of turn would be exact, but would change the commit path and a stored type for the sake of one command.

## Test

`a_transfer_that_no_sequence_takes_leaves_its_id_free_too`.

## Cost

Up to four more rounds of reads for each such transfer. Another client that writes to its accounts between the read and the write can still have it declined.
