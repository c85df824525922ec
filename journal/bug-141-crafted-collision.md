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
Such a transaction can still be matched by a collision, since its record has nothing else (`known_issue_141_no_collision_matches_a_record_of_format_6`).

## Test

`a_batch_with_other_ids_is_no_retry` and `a_transaction_with_another_value_is_no_retry`.

## Cost

A new format, 7, for disks. This release refuses the data directories of the one before, but restores its backups.

## Tried and failed

Only reasoned about: a second digest after the first, which older nodes would skip. They would refuse a newer Rust client's commits, and their `restore --at` would miss writes to users' keys.

## Attempts to break it

Only by reading. No way was found for a new record to match by its old digest, or for a retry to miss its record of format 6. The runbook did not say that data directories of format 6
are refused, and now does. `tests/upgrade/test.sh` cannot pass from a release of format 6 to this one.
