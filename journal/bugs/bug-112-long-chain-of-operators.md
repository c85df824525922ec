# Bug 112: a very long chain of operators ended the SQL process

Found by: an attempt to break the fix of bug 60.

## How it showed

While trying to break [bug 60](bug-60-endless-planning.md)'s fix: a statement with 50,000 chained `AND` ended the SQL process, and so that node's other SQL sessions. The
next connection started another process. The node itself went on, and no answer was wrong.

So did 30,000 of `IS NULL`, 10,000 of `UNION`, 1,000 of `EXCEPT`, 330 queries in a `WITH` that each read the last, and a `CUBE` of 100 keys.
A few hundred of `+`, of casts or of steps in a JSON path took time that grew with their cube.

## Cause

The parser builds a chain in a loop, so its limit on nesting does not see it. What then walks the tree recurses, and overflows its stack.
The planner also makes deep plans of flat lists. The `CUBE` ran out of memory.

## Fix

`crates/io/sql/src/size.rs` bounds each stage before the next can recurse: operators among the tokens, before there is a tree to walk or to drop;
queries, tables and windows in the tree; and the depth of the plan. The parser itself says which tokens are operators. An expression is at most 150 deep, apart from
`AND` and `OR`. As in PostgreSQL, there are at most 4,096 grouping sets. Stacks have 64 MiB, not 32.

## Test

`a_statement_too_deep_for_the_stack_is_refused_and_ends_no_session`. Some forty kinds of chain were also tried by hand, at sizes up to the bounds and beyond.

## Cost

Some large statements that had an answer are refused, such as a `UNION ALL` of 1,000 queries. [The limits](../../docs/developers/sql.md#limits) give the numbers.
Lists in `IN` and `VALUES` may be as long as before.

A statement within the bounds can still take too long to plan, as twenty scalar subqueries within each other do. Bug 60's fix deals with that.

## Tried and failed

A bound on the tokens and the tree alone: running 330 queries of eight steps each still overflowed the stack.

## Attempts to break it

Large ordinary statements agreed with PostgreSQL: `IN` of 20,000 values, `VALUES` of 6,000 rows with casts, `CASE` of 2,000 branches, an `OR` of 1,000 pairs
of equalities, a `UNION ALL` of 250 queries, and 800 sums of a `CASE`. An `OR` of 1,500 such pairs and a `UNION ALL` of 700 were refused. None ended a session.
