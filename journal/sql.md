# Where SQL runs, and how much of it is borrowed

**Decision.** SQL runs on DataFusion in a child process, which is an ordinary client of the cluster with its user's token.

**Status.** In use. [sql-dialect.md](sql-dialect.md) narrows what is left to DataFusion.

**Prior art.** Lamb et al., "Apache Arrow DataFusion" (SIGMOD 2024); a stateless SQL layer above the store, as in F1 and TiDB.

**The problem.** Auditors want SQL, and DataFusion gives it. But a node ends its process on any panic, never
gives memory back, and holds leases. A query engine runs whatever someone types.

## In the node, or beside it

The first plan was a runtime of low priority inside the node, with DataFusion's memory pool as the limit. It
was dropped before it was written. The pool counts sorts, joins and groups, but not values:
`SELECT array_resize([1], 1000000000, 1)` asks for 8 GB outside it, and a failed allocation cannot be caught.
That query is now a test. It ends the SQL process, and the node goes on.

So the node starts a child when someone connects, and passes it each connection. The child is an ordinary
client that presents the user's token. That needed no code for roles or revocation, and pages go straight
from a replica to the child without passing through its node.

| Debug build, three nodes on a busy machine, 100,002 accounts | |
|---|---|
| The node's sleeping thread, after a 5 s benchmark | switched out once, at its start |
| First connection and `SELECT 1`, with starting the child | 0.21 s |
| The child's resident memory then, and after 36 lines of queries | 150 MiB, 291 MiB |
| One account, as of now | 0.11 s, nearly all of it waiting for the safe time |
| The sum of all balances | 0.23 s |

At first the child was given the listening socket itself. A killed node takes its child with it, but a child of the
lowest priority on a busy machine dies slowly, and the restarted node found its port in use.

## What was borrowed

| | Used | Why |
|---|---|---|
| `datafusion-postgres` | No | One context for all sessions, and built on the loop below. |
| `pgwire`'s messages, and its TLS negotiation | Yes | |
| `pgwire`'s loop over them | No | `Execute` gathers the whole result before it sends a row, and a cancel is heard only until the stream of rows is made, not while it is read. |
| `arrow-pg` | Yes | Values, as text and in binary. |
| `datafusion-pg-catalog`'s tables | Yes | `\d` and JDBC's metadata worked at once. It turns on all of DataFusion's default features, Parquet included. |
| Its parser | Only for statements that name none of our tables | It replaces a correlated subquery with `NULL`, and gives other scalar subqueries a `LIMIT 1`. On the books, those are wrong answers. |

## Types

DataFusion's integers wrap: `9223372036854775807 + 1` is negative, with no error. So ids and amounts are
`numeric(20)`, whose sums get ten more digits. Timestamps are `bigint`, since nobody adds them up.

## Random queries

On a8832014, 103,000 new random queries were compared with PostgreSQL 15, and none had a wrong answer.

| Generator | Queries | Agreed | Refused | Failed in PostgreSQL | Differed |
|---|---|---|---|---|---|
| `grammar_generator.py`, written without sight of the fixes | 81,200 | 65,616 | 14,188 | 1,395 | 1 |
| `generator.py` | 18,800 | 17,674 | 671 | 455 | 0 |
| `typed_generator.py` | 3,000 | 2,910 | 79 | 11 | 0 |

The one that differed is PostgreSQL 15's own fault, in sorting after grouping sets. On 4ba760e, 3,000 queries of the first generator gave 5 wrong answers,
and ended 32 sessions.

A generator finds only what it can write. Queries that were written by hand after that run still found [bug 127](bugs/bug-127-operands-of-mixed-types.md),
and more of [bug 124](bugs/bug-124-scopes-and-syntax.md). The long run has not been repeated since their fixes.

## The build

DataFusion brings about 160 packages. `.cargo/config.toml` lowers their optimisation, and the feature `sql`
keeps them out of builds that do not need them. What the lower level costs a query was not measured.
