# Auditors' own tools

**Decision.** Keep the library's `pg_catalog`, and correct it. Tell from a tool's query that it has no rows, rather than plan it.
Add what the tools need to the dialect under its [rule](sql-dialect.md): PostgreSQL's answer, or an error.

**Status.** In use. [docs/developers/sql.md](../docs/developers/sql.md#tools) lists the tools.

**Prior art.** CockroachDB and Materialize imitate `pg_catalog` too. External merge sort (Knuth, volume 3, 5.4).

**The problem.** Tried with their default settings, SQLAlchemy could not connect, asyncpg's pools failed, pgcli crashed as it
started, and DuckDB, polars and `\copy` had no `COPY`. A sort of 6.5 million entries ran out of memory.

To see what the tools need, the test was written first, and run against a real PostgreSQL that logged every statement.

## The catalog

| Option | Why not |
|---|---|
| Write our own `pg_catalog` | Some seventy tables to keep up. The failures were in the queries, not in the tables. |
| Keep a canned answer for each query, as the library does for psql | SQLAlchemy builds its queries, so their text changes with its version, its driver and the number of tables. |
| **Prune: a `SELECT` that joins a table of indexes, constraints and the like has no rows** | Chosen. It is true of any query, and it removes most of what DataFusion cannot plan. |

Four queries are still replaced whole: one of asyncpg's, one of ADBC's and two of pgcli's. A new release of those can break them,
with an error. The test pins the versions, so it will not notice by itself.

The library gives a `numeric` no precision, which DuckDB reads as a double. The catalog and the results now say `numeric(20)`.

## Arrays

An array could have been a value, with DataFusion's `array_has`. But that does not narrow a scan, and would have needed its
own treatment of NULL and of mixed types. Instead `= ANY` becomes `IN`, which the corpus covers already, and a statement is planned
again for each array that it is given. In a debug build that took 0.3 s for 1,000 elements, and 4.7 s for 60,000.

## JSON

`metadata` stays `text`, because over gRPC it need not be JSON. So `metadata ->> 'x'` is an error, as it is in PostgreSQL, and
`metadata::jsonb ->> 'x'` works. The operators walk `serde_json`'s raw values, so that a 20-digit id in metadata keeps its digits.

## Spilling

Turning on DataFusion's spilling was not enough. These were debug builds, with eight threads:

| Pool and batches | Sort | Result |
|---|---|---|
| DataFusion's fair pool, 8192 rows to a batch | 150 MB in 64 MiB | Out of memory. By default each thread also sets 10 MiB aside. |
| Ours, which has operators spill at half full; 8192 rows, 4 runs to a merge | A million rows of 70 bytes in 64 MiB | Out of memory. The threads' merges took all of it. |
| Ours; 1024 rows, 8 runs | 110 MB in 64 MiB | Sorted. This is the test. |
| The same | 1,027,737 entries in 128 MiB, by `COPY` | 7 s, with 106 MB on disk. Four at once took 14 s. |

What the smaller batches cost other queries was not measured. By arithmetic, a merge on eight threads holds about 260,000 rows,
so rows of several KiB can still run out of the default 1 GiB.

## Wrong guesses

- **That pgcli needed only `Etc/UTC` to be accepted.** It sets the machine's zone, and crashes if that is refused, so it would have
  worked only in UTC. Accepting the zone and ignoring it would have put entries in the wrong day. So sessions now have zones.
- **That a subquery's `ORDER BY` does not matter.** DataFusion drops it, as the standard allows. DuckDB wraps a user's query in
  another, and so got its rows out of order. It is now kept.
- **That `arrow-pg` reads parameters exactly.** In binary it rounded a `numeric` to 28 digits, so that
  0.1 equalled 0.10000000000000000000000000000001. It also failed on 0.05. We now read numerics ourselves.
