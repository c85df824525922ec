# Bug 205: SQL misread Latin-1, and ignored the time zone of a login

Found by: running the product from the runbook, with `PGCLIENTENCODING` and `PGTZ` set.

## How it showed

For a Latin-1 client, `WHERE id = 'café'` counted no row of one, and `'café' = 'cafè'` was true. With `PGTZ`, a day's total fell on another date than after `SET timezone`.

## Cause

A login's `client_encoding` and `timezone` were dropped on purpose, because drivers send them unasked. We thought that a client would heed what it was told in return. libpq does, but the person who types does not.
And pgwire reads every string with `from_utf8_lossy`.

## The whole kind

A new test speaks the protocol to us and to PostgreSQL 15, with each setting at login and by `SET`. It found 193 differences in 0.1.0. Besides the two above:

- Bytes that are not UTF-8 were accepted in a statement's name, and in parameters and arrays of either format, also from a UTF-8 client.
- `options` overrode a login's other parameters. In PostgreSQL it is the other way round.
- `search_path` and `role` were ignored. An empty value was taken for `RESET`.
- `SQL_ASCII` was reported as `UTF8`, `ISO, DMY` as `ISO, MDY`, and `ISO, German` was accepted.

## Options

| For other encodings | |
|---|---|
| Convert | PostgreSQL has about forty, with tables of its own. A table that differs in one character is a wrong answer again |
| Accept them while all text is ASCII | Every client would connect. But results would have to be checked by type in the binary format, and a report would fail on the day of the first `é` |
| **Refuse at login** | The error comes at once, and says what to set. The guide already said that they were refused |

| For a zone that is not supported | |
|---|---|
| Refuse at login | JDBC sends the JVM's zone, so a machine's setting would lock its tools out |
| **Fail the queries that depend on it** | Counts and sums still work, and `SET timezone` gets out of it |

JVMs have zones like `CET`, `Japan` and `GMT+01:00`, which were all refused. A session's `CET` has summer time, unlike the `CET` of `AT TIME ZONE`, so the two are looked up differently.

## Cost

One pass over each query's text. A JDBC program that relied on UTC changes its days, as the changelog says.

## Test

`encodings_and_the_settings_of_a_login_agree_with_postgres_or_are_errors`. The tests of eight tools, and of JDBC, pass unchanged.

## Attempts to break it

About forty sessions of psql, psycopg and an asyncpg pool gave no wrong answer. A login's zone came back after `RESET`, `RESET ALL`, `DISCARD ALL`, `SET ... TO DEFAULT`, `SET LOCAL`, a rollback and a pool's reset,
and a prepared statement followed a later `SET`. With a zone that is not supported, `COPY` failed too, and so did a query after `RESET ALL`.
Latin-1 was an error by `SET NAMES`, by psql's `\encoding`, under `SQL_ASCII`, and as a byte escape such as `E'caf\xe9'`. `SET TIME ZONE LOCAL`, and byte escapes that do spell UTF-8, are refused as well.
