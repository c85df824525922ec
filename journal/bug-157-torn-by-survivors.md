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

### Writes that no memo lists

A memo has only a digest of its users' keys, and does not mention the action log. At first a transaction that had lost only those passed, with a note.
`crates/core/ledger/src/cross_check/unlisted.rs` now judges them from the revived ranges' descriptors.

- If a range with the action log was revived, a change to an account that has no row there is torn. Books can be older than that log, so this holds for the changes
  after its first row, or above the range's `ancestry.high`.
- A general transaction is *in doubt* if it is above `ancestry.high` of every revived range with users' keys, and no user's key, or other write in such a range, is as new. The command fails.
  If all the ranges with users' keys were revived, the doubt outlasts later writes, for the transactions that are older than the time in those ranges' generations.
- The moment to go back to is before the first general transaction that is not a second older than the lowest `high`. A lost write can be stamped below `high`, since
  a log is not in the order of timestamps. A leaseholder's floor lags its clock by 50 ms.

## Still open

The attempt was to fail for every general transaction in the span of time that a range may have lost, with no change to the protocol. The descriptor does not give that span.

| `range verify` still passes lost keys | Because |
|---|---|
| Once a key has been written after the recovery | The span has no known end. A generation has the time at which the directory's leader took over, which can be before the loss. So a lost write looks like a later one that was overwritten |
| Once the range has split or merged, or has moved after a write | That overwrites `ancestry.high`. Falling back on the oldest possible time would refuse every recovered cluster after its first split |
| If another range has kept a later user's key | A range that was idle looks like one that was behind. Judging each range alone would refuse clusters whose survivors missed nothing |
| If every lost write is stamped below `high` | Doubting those too would refuse a cluster whose last transaction before a clean stop was a deletion |

The command then exits 0 with a note, and the runbook has such clusters go back to before the survivors fell behind. A deletion or an overwritten value that lost its record is not found either,
if nothing else is left of its transaction. Nor is a lost row of the action log, if it was the first, and its range has since split.

The first two would be closed if a range kept both ends of the span for good, through splits and merges. The others need memos that say where their keys lie. Neither has been tried.

## Test

`crates/testing/sim/tests/survivors/torn.rs` tears each kind of transaction, in books that still balance. Its three `known_issue_157_` tests, for the first three rows above, are expected to fail.
`tests/faults/torn_survivors.py` runs the first three cases, a lost key and a lost action on real nodes, and follows the way out. Against false alarms, every seed of the simulator now ends with a cross-check.

## Cost

No format changes. On a cluster that has ever had a range revived, every `range verify` reads all history through the command, as a full backup does, in about 256 MiB. It reads users' keys again for each
half a million transactions. On any other cluster it asks each range for its descriptor once more.

Some sound clusters are refused. That takes a general transaction which is newer than every user's key, and whose record lies in another range: one that only read or deleted, either after the recovery or in a range
that did not go back. The next write to a key ends that. But a transaction that was under way at the failure can be stamped above `high` and still be whole. If no key
as new as it is left from before the recovery, it can stay in doubt for good, and the only way out is the restore.

## Considered and rejected

Judging by the keys alone, without `ancestry.high`. A range whose last transaction was a deletion would be refused, though it had lost nothing.

## Attempts to break it

On real nodes, as of 9f2b495d and a little before, so without the refusal of transactions that "may be torn". Twelve recoveries revived one to six data ranges at once, five of them under load, with references,
refunds, atomic batches, holds, captures and metadata. Where the missed requests were known, exactly the predicted number were found torn. After a pass, or after the way out, sending everything again paid it once.
No false alarm came under faults, with an archive, on 1.8 million transactions, after a restore, or from a real backup of format 6. Two things were found:

- The way out needs a backup that has users' keys as of its moment. Once `--retention` has passed since the survivors fell behind, a new backup does not, and `restore` refuses.
  With `--allow-no-keys` the older keys are gone, and sending their transactions again does not bring them back. The runbook now sends the operator to an older backup.
- A *declined* atomic batch that has lost some of its records was not found. Sent again, it got `id_conflict`. No money moved. Its records must now add up to the digest too:
  `a_declined_batch_that_lost_a_record_is_found`.

Later, with the refusal, five nodes went through four recoveries in a row that lost nothing. They took 3,931 general transactions and 377 changes to an account, and twice the disks were lost under that load.
`range verify` passed straight after each recovery, and never called a transaction torn. It said "may be torn" in 2 of 14 checks: after a deletion, and after a load of which a fifth was deletions.
That is the false alarm under "Cost", and the next write to a key ended it both times.
