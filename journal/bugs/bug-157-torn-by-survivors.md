# Bug 157: the runbook's checks pass a recovered cluster with torn transactions

Found by: a tester, on real processes. The first fix left a case open, and [the second](#the-second-fix-a-torn-cluster-never-opens) closed it.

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

## The first fix

If any range has ever been revived, which its generation shows, `range verify` also cross-checks records against rows (`crates/core/ledger/src/cross_check.rs`).
A memo says which rows its transaction wrote: legs, reservations, references, allowances and metadata. For each timestamp, the hashes of those must cancel the hashes of
the versions. The transfers of an atomic batch must add up to its digest. A user's key, or a change's row in the action log, must have a record.

The command fails, names the earliest torn transactions, and gives the moment before the first. A backup of the recovered cluster, restored to that moment, has no torn transaction.
Nothing is repaired in place: a half cannot be undone once later transfers have spent it, and a row does not say what its lost record was.

### Writes that no memo lists

A memo had only a digest of its users' keys, and does not mention the action log. `crates/core/ledger/src/cross_check/unlisted.rs` judges those.

- A general transaction's memo now says how many keys it put or deleted. Exactly as many versions must have its timestamp, and every version, even a deletion or an overwritten value, must have a record.
- Those versions last only for `--retention`. So a revived range keeps the moment at which its survivors' log ended, as `ancestry.intact_through`, for good, through splits, merges and moves.
  If the versions no longer reach to a second before that, and the books have any trace of users' keys, the command fails: transactions "may be torn". The second is there because a log is not in the order
  of timestamps. A leaseholder's floor lags its clock by 50 ms. The command also fails for a record that is as late and has no count.
- An idle range would look as if its survivors had been behind since its last write. So it logs a ceiling sixteen times in each retention window.
- If a range with the action log was revived, every change to an account needs its row there, unless it was restored from a backup.

On the way out, `restore --at` now refuses a backup in which a key was written between that moment and the backup's first, even if no record says so. It used to leave that key out.

## What that did not check

A cluster that was restored from a torn one, to a later moment than the command named, has no revived range and no old versions. `--transactions` finds its torn transfers, but not its lost keys.
No fix was tried: a backup would have to carry its ranges' ancestry. `known_issue_157_a_lost_key_is_found_where_no_range_tells_of_the_recovery` is expected to fail. It runs the same check, but restores nothing.
A backup that is taken too late to have the keys of the moment cannot tell that one was deleted since, if the deletion lost its record and no other general transaction is as late. The runbook asks for an older backup then.
An account's opening is no transaction, and nor is the row that the action log gets before it. Either can be lost alone, like any commit that only the lost disks held. A transfer that survived its account's opening is found.

## Test

`crates/testing/sim/tests/survivors/torn.rs` tears each kind of transaction, in books that still balance. It loses keys before a later write, a split, a merge and a move, beside another range's later key, and below the survivors' last timestamp.
`tests/faults/torn_survivors.py` runs the first three cases, a lost key and a lost action on real nodes, and follows both ways out. Against false alarms, every seed of the simulator now ends with a cross-check, which counts keys too.

## Cost

Disks and backups are of format 9, and messages of format 10. A general transaction's record is 3 bytes longer, and a descriptor 1 to 10. An idle range logs an entry every 225 s, by default.

On a cluster that has ever had a range revived, every `range verify` reads all history through the command, as a full backup does, in about 256 MiB. It reads users' keys again for each
half a million transactions. On any other cluster it asks each range for its descriptor once more.

Some sound clusters are refused. One that has users' keys, and has had a range revived, fails the command for good once `--retention` has passed since its survivors' log ended, even if it passed before.
Nothing stores that verdict. Only a restore makes it pass again.

## Considered and rejected

The first fix changed no format. It doubted the general transactions above `ancestry.high` until a later key showed that the range had got that far. That passed a lost key after any later write to keys, in any range,
after a split, merge or move, and if it was stamped below `high`. It never found a lone deletion. It also refused some clusters whose last transaction was a deletion.

Checking the versions against the memo's digest. That covers the transaction's snapshot and the keys that it only read, which leave no trace.

Failing for every general transaction in the span of time that may be lost. That would refuse every recovery under load, even one that lost nothing.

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
That was the first fix's false alarm, and the next write to a key ended it both times.

A real backup of format 8 had 95 general transactions of every shape, with up to 4,096 keys, 64 legs and 16 KiB of metadata. After its restore, and again after a recovery, each got its first answer, and each altered copy was a duplicate.
Four recoveries under load passed, and sending everything again took effect once; in another, exactly the predicted 86 transactions were found torn, two declined batches among them.
One thing was found: a transaction that only *read* a write which was lost, and had committed in another range, passed. That is [bug 193](bug-193-payment-on-a-lost-write.md), now fixed.

## The second fix: a torn cluster never opens

The check was advice. The cluster served before it had run, could be backed up at any moment, and collected the versions that the check needed. A restored copy then had torn transactions and no sign of a recovery.

The check is now a gate, [`tallydb recover verify`](../recovery.md). Until it passes, the cluster takes no write, collects nothing and merges no range, and a backup of it is as of the cut, before anything is torn.
A second recovery inherits what the first may have lost, so it does not open the cluster either. Once the gate has passed, the verdict is stored, and nothing is checked again.

The check begins at the cut, and not with all history. A closed timestamp in each log takes the place of the second that was allowed for disorder. Logs of format 9 have none, and keep that second.

**Test.** `a_torn_cluster_never_opens`, in `crates/testing/sim/tests/recoveries/torn.rs`, has the faults of the expected failure. It then splits, moves, waits out the retention twice, and recovers again. The rest of that file, and
`tests/faults/torn_survivors.py`, go through the gate. `tests/runbook/test.sh` follows the way out.

**What is left.** A backup that release 0.1.0 took of a torn cluster is still torn. `range verify --transactions` finds its transfers, but not a lost key.

## Attempts to break the gate

On real processes, old snapshots of a majority got a torn cluster past it: [bug 214](bug-214-snapshots-pass-for-a-majority.md). These held:

| Tried | What happened |
|---|---|
| Ten nodes under `bench`. Two fell behind, and three others were lost | 615 transactions were torn, and it stayed shut. Its backup was restored, and of 5,540 transfers that were sent again each paid once. So too after that cluster's backup was restored in turn |
| The same on five nodes, three times over | It opened each time. 605 to 710 acknowledged transfers were lost, all after the moment that it named, and each paid once when sent again |
| Transactions that read users' keys up to the loss, with a `--retention` of 4 s | It stayed shut. The restored cluster had the key's value as of the cut |
| Copies of all five disks, as in a move, stopped 0.2 s after a transaction that read a user's key | It stayed shut in 4 runs of 8, though nothing was lost: a copy cannot show that it is the latest. After waiting out a sixteenth of the retention, as the runbook says, 3 of 3 opened |
| A second plan, after one disk had taken the first and the other's machine had rebooted | It opened, and every balance was right |
| A damaged page on one of two survivors | It opened, and every balance was right |
| A damaged page on the only survivor, or on the only one that was not behind | `verify` kept exiting with 4, and blamed the directory. In the first case `status` was asked, and named the damage. In the second, a plan without that node gave a shut cluster, with a cut |

Not tried on real processes: a merge that never committed, and a backup that has lost its users' keys.
