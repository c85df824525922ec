# Bug 157: the runbook's checks pass a recovered cluster with torn transactions

Found by: a tester, on real processes.

## How it showed

Three disks were lost, and one range went on from survivors that were behind. The other ranges were on other nodes, and lost nothing. `range verify`, `audit` and
`status` all passed. The runbook then has applications send their recent transfers again:

| The range that went back had | What followed |
|---|---|
| A busy payer's records | The transfer's money had survived. It was paid again |
| References and allowances | A payment was refunded in full twice, and its reference got a second owner |
| The accounts | The transfer was declined for good, because its own reference was taken |

## Cause

A revived range has a prefix of its log, and other ranges keep the rest of the same transactions. `audit` sums only balances, and `range verify` compared only
the replicas of one range. So a torn transaction showed only if the legs that were left did not sum to zero.

## Fix

If any range has ever been revived, which its generation shows, `range verify` also cross-checks records against rows (`crates/core/ledger/src/cross_check.rs`).
A memo says which rows its transaction wrote: legs, reservations, references, allowances and metadata. For each timestamp, the hashes of those must cancel the hashes of
the versions. The transfers of an atomic batch must add up to its digest. A user's key, or a change's row in the action log, must have a record.

The command fails, names the earliest torn transactions, and gives the moment before the first. A backup of the recovered cluster, restored to that moment, has no torn transaction.
Nothing is repaired in place: a half cannot be undone once later transfers have spent it, and a row does not say what its lost record was.

## Still open

A transaction that has kept its record and its ledger rows, and has lost only users' keys, is not found. Its memo has a digest of its reads and writes, and no list of keys. A list
would not be enough: a key that is absent may have been deleted later, and then collected. For that reason a deletion or an overwritten value that lost its record is not found either,
if nothing else is left of its transaction. Nor is a change to an account that lost only its row in the action log, since the server adds that row, and the memo does not say so.

`range verify` says so if a range with users' keys was revived, and the runbook has such clusters go back to before the survivors fell behind. To find these too, a revived range
would have to keep the span of time that it may have lost. That is a change to the protocol, and has not been tried.

## Test

`crates/testing/sim/tests/survivors/torn.rs` tears each kind of transaction, in books that still balance. `known_issue_157_a_transfer_that_lost_its_users_keys_is_found` is expected to fail.
`tests/faults/torn_survivors.py` runs the three cases above on real nodes, and follows the way out. Against false alarms, every seed of the simulator now ends with a cross-check.

## Cost

No format changes. On a cluster that has ever had a range revived, every `range verify` reads all history through the command, as a full backup does, in about 256 MiB. It reads users' keys again for each
half a million transactions. On any other cluster it asks each range for its descriptor once more.

## Considered and rejected

Failing whenever a transaction with users' keys is newer than every key of a revived range. One that only deleted, or only read, looks the same, and sound books would be refused.
