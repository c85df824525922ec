# Bug 365: a commit whose transfer had two debits was not charged to the quota

Found by: a tester of general transactions (a model), by reading.

## How it showed

Only in a unit test: the quota for users' keys took any number of such commits.

## Cause

It counted users' rows from the end of the operations. A second debit's claim of the id comes after them, and so does a gateway's check of a reference.

## Fix

It counts them wherever they are.

## Test

`a_value_is_charged_for_though_other_operations_follow_it`, which failed without the fix.

## Cost

One comparison for each operation of a commit. That was not measured.
