# Bug 997: `DEFERRABLE` was a syntax error

Found by: a tester who played a wallet company's month end (a model).

## How it showed

`BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY DEFERRABLE` failed, and a psql script went on with another snapshot for each query.

## Cause

The parser does not know the word.

## Fix

Among the modes of `BEGIN`, `START TRANSACTION`, `SET TRANSACTION` and `SET SESSION CHARACTERISTICS`, `DEFERRABLE` and `NOT DEFERRABLE` are taken and ignored.

## Cost

None.

## Tests

`a_block_may_be_deferrable`, `deferrable_is_replaced_only_among_a_transactions_modes`, and `tests/faults/sql/deferrable_block.py`.
