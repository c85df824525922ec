# Bug 280: a look-up by name in a restore's gap said that the account did not exist

Found by: a tester of backups (a model).

## How it showed

`GET /v1/accounts?name=customer/bob&at=T` gave the account in the old cluster, and 404 in the restored one, in place of 410.

## Cause

The name was looked up at the present, and `at` was checked only by the read of the account that followed.

## Fix

`Client::account_named_at` reads a missing name at that moment, and checks the moment. HTTP, gRPC, streams and `account show` use it. A moment before the books began, or far ahead, is now `invalid` for a missing name too.

## Test

`a_read_in_the_gap_must_name_its_history`, in `crates/tallydb/tests/ports/backup/gaps.rs`, now also asks for each kind of thing that is missing.

## Cost

One more read, for a name that is not found.
