# Bug 141: a crafted request passes for the retry of another

Found by: not recorded.

## How it showed

Two atomic batches had the same first transfer, and other ids in their second and third. The second batch got a receipt for each of its transfers, though two were never made, on a real node over HTTP.
Two general transactions had one id, and wrote other values. The second was told that it had committed. In both cases the requests were crafted to have one hash.

## Cause

A record keeps a 128-bit XXH3 digest of its batch or transaction, by which a retry is told from another request under the same id. XXH3 is no cryptographic hash:
sixteen chosen bytes of text make a collision. No money is lost or moved, but whoever chooses the ids or the values of both requests can get a false acknowledgement.

## Fix

The digest is the first 128 bits of a SHA-256. Records of format 6 are still understood. Each transfer of such a batch is looked up, so its digest is not trusted.

A general transaction's record of format 6 has nothing but its digest, and a match no longer counts as proof. The client, or the gateway, reads the transaction's keys:

| What it finds | Answer |
|---|---|
| The transaction only writes, and each key has its write at the record's timestamp | `committed` |
| A key has some other write at that timestamp | `duplicate` |
| Anything else | `outcome_unknown`, with the timestamp, and a message that a retry will not tell (`Error::Unverifiable`) |

The third answer cannot be avoided. Let A and B collide, and differ only in values that were overwritten before the backup, or in what they read. A restore keeps each key's last version,
so the restored cluster is the same whichever of them committed. Any answer to A but "unknown" is false in one of the two cases.

## Test

`a_batch_with_other_ids_is_no_retry` and `a_transaction_with_another_value_is_no_retry`. For format 6, `no_collision_matches_a_record_of_format_6` and its neighbours,
and `a_commit_with_the_digest_of_a_record_of_format_6_is_compared_with_its_keys`.

## Cost

A new format, 7, for disks. This release refuses the data directories of the one before, but restores its backups.

An honest retry of a general transaction from such a backup often gets `outcome_unknown` where it got `committed`: always if it read or deleted a key, and otherwise once one of its keys
has been written again or deleted. It still takes effect only once. The runbook says to settle such transactions before the backup. The Rust client's `Error` has one more variant.

## Tried and failed

Only reasoned about: a second digest after the first, which older nodes would skip. They would refuse a newer Rust client's commits, and their `restore --at` would miss writes to users' keys.

Also only reasoned about: acknowledging a retry whose writes are all there, whatever it read. Most honest retries would keep their answer, but a crafted one could be told
that reads were still true which nobody had checked. And `id_conflict` in place of `outcome_unknown` says that nothing happened, so an honest client would do its work twice.

## Attempts to break it

Only by reading. No way was found for a new record to match by its old digest, or for a retry to miss its record of format 6. The runbook did not say that data directories of format 6
are refused, and now does. `tests/upgrade/test.sh` cannot pass from a release of format 6 to this one.

On real nodes, eleven kinds of general transaction kept their first answers through two restores in a row, and five others with their ids were refused, two of them crafted.
That backup was of format 7.

Later, 85ad1f2f, the last build that writes format 6, took full and incremental backups under load, with and without an archive. They were restored to their ends, to earlier moments,
and once more through a backup of format 7. In about 9,400 comparisons, reads and the retries of transfers, holds and batches got the same answers. No retry of a general transaction was called
a duplicate or took effect twice, and none with another value was acknowledged. Most honest retries got `outcome_unknown`, as expected. So did those that delete a key themselves,
even if nothing had touched their keys since, because a restore keeps no deletions. Data directories of formats 5 and 6 were refused unchanged, and their own builds then started on them.
