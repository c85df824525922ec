# Bug 289: an import changed metadata that was prose

Found by: a tester of backups and imports (a model). 05fafd51 had it.

## How it showed

`Rent for "Rose Cottage"` came back by gRPC in quotes, and escaped. Long prose grew beyond the limit, and was refused.

## Cause

The feed shows prose as a JSON string, and the import kept that string's JSON.

## Fix

A string becomes its prose if the feed would show that prose as the same string (`tallydb/src/import/metadata.rs`). The line cannot say which it was, since the digest hashes it.

## Test

`prose_is_imported_as_it_was_sent`.

## Cost

Metadata that was sent as one JSON string loses its quotes, as gRPC and SQL show it. HTTP and the feed show no difference.
