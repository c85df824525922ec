# Bug 132: a capture of the rest was answered `exceeds_hold`

## How it showed

Part of a hold was captured, and a capture of its full amount was then declined as `exceeds_hold`. A capture of the rest, with the same id or with none,
got that decline as its own answer. A model of the ledger saw it 13 times in 53,000 random writes to real nodes.

## Cause

A capture of the rest first names the hold's full amounts, and learns better from a conflict. Those amounts made it pass for a retry of the declined capture.

## Fix

Amounts that exceeded the hold were not its rest. So the answer is `id_conflict`, as for any other capture under a used id.

## Test

`a_capture_of_the_rest_is_no_retry_of_a_capture_that_asked_for_too_much`.

## Cost

None.
