# Bug 333: Python and TypeScript refused a statement through 9999-12-31

Found by: a tester of the client libraries (a model).

## How it showed

They said `invalid`. HTTP, Go and Java gave the statement.

## Cause

The time became a number of over 64 bits.

## Fix

In a read, a native time that no timestamp can hold becomes the first or the last, as in Go and Java. A business date must still be exact.

## Test

The first scenario in `clients/tests/scenarios.yaml`.

## Cost

None.
