# Bug 995: `LIKE` failed through `postgres_fdw`

Found by: a tester who played a wallet company's month end (a model).

## How it showed

`name LIKE 'shop/%'` on a foreign table failed with "the operator ~~ is not supported".

## Cause

PostgreSQL sends a query in its own spelling, and only the keywords were taken. Sending the manual's functions through a foreign table showed the same of `substring` and `position`.

## Fix

`dialect/spelling.rs` turns `~~`, `!~~`, `~~*`, `!~~*`, `"substring"(…)` and `"position"(…)` into the keywords' forms.

## Cost

None.

## Tests

`postgres_fdw_gives_what_local_copies_of_the_tables_give`, the corpus, and `tests/faults/sql/fdw_like_is_refused.py`.
