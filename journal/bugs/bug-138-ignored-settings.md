# Bug 138: settings that change answers were accepted and ignored

Found by: not recorded.

## How it showed

After `SET transform_null_equals = on`, `WHERE reference = NULL` found no rows, where PostgreSQL finds those without a reference. So it went with
`standard_conforming_strings`, `array_nulls`, `IntervalStyle`, `extra_float_digits` and `client_encoding`. In the zone `GMT`, the template `TZ` gave `UTC`.

Also, `SET timezone = ...; SELECT 1 / 0` in one message kept its setting. PostgreSQL undoes it.

## Cause

Drivers set much that means nothing here, so any unknown setting was accepted. And only a block was a transaction.

## Fix

Those settings are refused at any value but the one that is implemented. An encoding that a driver names as it logs in is still overruled, and the driver is told so.
`GMT` is a zone like any other. Statements that are sent together are one transaction, as in PostgreSQL.

## Test

`parameters_and_settings_agree_with_postgres_or_are_errors`.

## Cost

A tool that insists on another `IntervalStyle` now fails to set it, where it would have misread intervals. In `GMT`, `age` of a `timestamptz` and the templates `TZ` and `OF` are refused.

## Tried and failed

An allow-list of settings was considered and not built. PostgreSQL has hundreds that do no harm here, and drivers fail to connect if one of theirs is refused.

## Attempts to break it

6,000 random sessions set and reset `tallydb.as_of` among blocks, savepoints and errors, in simple messages and in pipelines, here and on PostgreSQL 15. They differed where `SET LOCAL`
is refused, and over `DISCARD ALL`. That was accepted in a block, and a later error in its pipeline brought the old settings back. It is now refused in a block, and nothing undoes it.
The settings given at login had [bug 146](bug-146-options-at-login.md).
