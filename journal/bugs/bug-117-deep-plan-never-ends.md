# Bug 117: a query of more than 128 steps never ended

Found by: not recorded.

## How it showed

Twenty queries in a `WITH` that each grouped the last, 25 correlated subqueries or 40 of `EXCEPT` ran until they were stopped. A few less took no time.

## Cause

[Bug 39](bug-39-constant-after-outer-join.md)'s fix wraps every operator's input, and the wrapper used DataFusion's `make_cooperative`. That spends one of a task's
128 units of work before it asks for a batch, and yields if none is left. Under 128 wrappers a table was never reached.

## Fix

The wrapper spends its unit after it has a batch, and keeps the batch while it yields (`optimizer/physical.rs`). Joins of the books no longer get a second wrapper.

## Test

`a_plan_of_hundreds_of_steps_comes_to_an_end`.

## Cost

None is known.

## Attempts to break it

Chains of 90 queries, each a sort with a limit, a window, a join on either side or a `DISTINCT` of the last, all ended with the right answer within a second.
