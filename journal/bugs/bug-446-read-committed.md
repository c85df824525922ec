# Bug 446: under `READ COMMITTED`, a later query missed an acknowledged transfer

Found by: a tester of operations (a model), with psql.

## How it showed

`BEGIN ISOLATION LEVEL READ COMMITTED` was accepted. A transfer was acknowledged between two queries, and the second showed the old balance.
A program that polls inside such a block, as is usual on PostgreSQL, would wait for ever.

## Cause

Every level was taken for a snapshot, because a stronger level may stand in for a weaker. That is true of anomalies, but not of freshness.
`default_transaction_isolation` was kept as text and ignored.

## Options

| | |
|---|---|
| Refuse the level | Pools and drivers ask for it unasked, so they could not connect |
| Make it the default, as in PostgreSQL | A plain `BEGIN` is documented as one snapshot, and reconciliations rest on that |
| **Obey it where it is asked for** | Chosen |

## Fix

A transaction has a level (`crates/io/sql/src/isolation.rs`), and keeps its snapshot only if the level says so. Every way of asking sets it: `BEGIN`, `START TRANSACTION`,
`SET TRANSACTION`, `SET transaction_isolation`, `SET SESSION CHARACTERISTICS`, `default_transaction_isolation`, and either setting at login. `SHOW` and `current_setting` tell it, where they used to say `serializable` always.

These were of the same kind:

- Statements that were sent together, outside a block, each had their own snapshot under `REPEATABLE READ`. They now share one, if the level was asked for.
- A portal took its snapshot when it was first executed. In a block it now does when it is bound, as in PostgreSQL, since asyncpg's cursors are portals.
- `SET TRANSACTION` outside a block does nothing, as in PostgreSQL. Our default differs, so it matters that it now warns.

## Tests

`every_way_of_asking_for_an_isolation_level_is_obeyed`, and a conversation in `crates/tallydb/tests/ports/sql/protocol.py`, which is compared with PostgreSQL's.

## Cost

Under `READ COMMITTED` each query waits for its own safe time, as one outside a block does.
