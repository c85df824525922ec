# Bug 141: a crafted request passes for the retry of another

## How it showed

Two atomic batches had the same first transfer, and other ids in their second and third. The second batch got a receipt for each of its transfers, though two were never made, on a real node over HTTP.
Two general transactions had one id, and wrote other values. The second was told that it had committed. In both cases the requests were crafted to have one hash.

## Cause

A record keeps a 128-bit XXH3 digest of its batch or transaction, by which a retry is told from another request under the same id. XXH3 is no cryptographic hash:
sixteen chosen bytes of text make a collision. No money is lost or moved, but whoever chooses the ids or the values of both requests can get a false acknowledgement.

## Still open

`known_issue_141_a_batch_with_other_ids_is_no_retry` and `known_issue_141_a_transaction_with_another_value_is_no_retry` show it.

## Tried and failed

SHA-256 in the digest's place made both tests pass, and a real node answered the second batch with `id_conflict`. But it is a new stored format, and that node refused
the data directory of the release before, as it must: only a restore brought the books across. So it has to come in two releases, of which the first only reads it.

Only reasoned about: a second digest after the first, which older nodes would skip. They would refuse a newer Rust client's commits, and their `restore --at` would miss writes to users' keys.
