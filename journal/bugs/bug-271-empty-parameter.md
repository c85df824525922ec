# Bug 271: an empty `effective_through` gave today's balance

Found by: a tester of everyday use (a model).

## How it showed

`GET /v1/accounts/100?effective_through=`, as from a script with an unset variable, gave 200 and the present balance. So did an empty `at`, and SQL's `SET tallydb.as_of = ''`.

## Cause

Every empty query parameter counted as absent, for the sake of loops that start with an empty cursor.

## Fix

The one guard of all routes, in `crates/io/server/src/http/query.rs`, refuses an empty parameter unless it is on a short list: those that only page a list. SQL refuses an empty `tallydb.as_of` or `tallydb.history`, and Go's `BalancesThrough` an empty day. gRPC, JSON bodies and the command line already did.

## Test

`an_empty_or_unreadable_query_parameter_is_never_taken_for_another`, in `crates/tallydb/tests/ports/moments.rs`, tries every parameter in the OpenAPI document.

## Cost

A program that sends an empty parameter must leave it out. That includes a loop over the action log that starts with `after=`.
