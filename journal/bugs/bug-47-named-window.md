# A window that built on a named one lost its partition

Found by: the audit of 4ba760e.

## How it showed

`sum(amount) OVER (w ORDER BY timestamp)` ran over all accounts.

## Cause

DataFusion never reads the name in a window's specification.

## Fix

`dialect/clauses.rs` spells every window out. It also refuses other clauses that the parser accepts and nothing reads, such as
`WITHIN GROUP`, `SETTINGS`, table hints, and `OVER` or `FILTER` on a plain function.

## Test

`crates/io/sql/tests/queries.sql`, under "Named windows", which `whole_queries_agree_with_postgres_or_are_errors` runs.

## Cost

None.

## Attempts to break it

Ten more queries agreed with PostgreSQL: chains of names, a name in `ORDER BY`, in `DISTINCT ON` and after parentheses, names that differ in
case, and one name in two queries. A chain of tens of thousands of names is now refused ([bug 112](bug-112-long-chain-of-operators.md)).
