# PostgreSQL's answer, or an error

**Decision.** DataFusion only moves rows. Operators, casts and functions come from our own table, and all else is refused.

**Status.** In use. [docs/developers/sql.md](../docs/developers/sql.md#what-is-supported) lists the differences that remain.
[sql-tools.md](sql-tools.md) adds arrays, JSON, `COPY` and time zones under the same rule.

**Prior art.** Differential testing (McKeeman, 1998), as in SQLite's sqllogictest. Overloads as in PostgreSQL's `pg_proc`.

**The problem.** The port says that it is PostgreSQL, and DataFusion reads PostgreSQL's syntax, so auditors write what they
know. `to_char(time, 'YYYY-MM')` returned the string `YYYY-MM`, which merged all months into one group. It was found by trying
the port as an auditor would.

## Options

Only the last was built. The others were judged by reading DataFusion's source.

| Option | Why not |
|---|---|
| Replace the functions known to differ | The next difference, or the next upgrade, is silent again. |
| Allow those of DataFusion's functions that agree | Little that auditors need would be left. Integer `+` wraps, casts truncate where PostgreSQL rounds, and `AT TIME ZONE` is planned as a cast. |
| Run a real PostgreSQL with foreign tables | Exact, but every node would need a second server. |
| **Our own table of overloads, and an allow-list for the plan** | Chosen. The table is also the list that the test must cover. |

The cost is that expressions are computed a row at a time, with `bigdecimal`. That was not measured. Comparisons, joins, sorts
and the adding up in `sum` are still DataFusion's, so a filter still narrows a scan.

## Numerics

PostgreSQL keeps a scale with each value, and Arrow one for a column. Sums, products and `round(x, 2)` have a scale that is known
when the query is planned. A quotient does not: it is rounded where PostgreSQL would round it, and stored with 38 places. That keeps
its value and loses its trailing zeros.

## Wrong guesses

The first guess was that only functions differ, and that the relational part could be trusted. The corpus showed otherwise:

| Query | DataFusion 55 | Now |
|---|---|---|
| `k NOT IN (SELECT n ...) OR k = 1`, with a NULL among the `n` | 12 rows, for PostgreSQL's 1 | Refused |
| `n IN (1, 50) AND n IN (0, 250)`, where `n` is NULL | False, and its negation true | Hidden from the optimizer |
| `SELECT x ... FULL JOIN ... USING (x)` | NULL for rows only on the right | Refused |
| `SELECT * ... LEFT JOIN ... USING (x)` | Columns in another order | Refused |
| A NULL interval, in binary (`arrow-pg`) | Zero | Encoded by us |

An allow-list bounds the functions, but not their combinations in DataFusion's optimizer. Random queries showed that those
were often wrong, so [the optimizer has an allow-list too](bugs/bug-38-false-unique-key.md).
