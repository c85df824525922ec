# Bug 132: a capture of the rest was answered `exceeds_hold`

Found by: a model of the ledger, against real nodes.

## How it showed

Part of a hold was captured, and a capture of its full amount was then declined as `exceeds_hold`. A capture of the rest, with the same id or with none,
got that decline as its own answer. A model of the ledger saw it 13 times in 53,000 random writes to real nodes.

## Cause

A capture of the rest first names the hold's full amounts, and learns better from a conflict. Those amounts made it pass for a retry of the declined capture.

## Fix

When a capture of the rest meets the decline of a capture that named those amounts, the client works out what the rest was at that decline. If the two differ,
the answer is `id_conflict`, as for any other capture under a used id.

## Test

`a_capture_of_the_rest_is_no_retry_of_a_capture_that_asked_for_too_much` and `a_capture_of_the_rest_is_the_retry_of_a_declined_capture_only_if_that_named_the_rest`.

## Cost

In that case alone, a read of the hold's captures.

## Attempts to break it

The first fix looked only for the reason `exceeds_hold`. But a capture of too much can be declined for another reason. In the simulator, a capture of the rest was told
`account_frozen` of an account that had nothing left in the hold. The second test has that case. The second fix was only read, and nothing was found.

The same model judged 52,000 more writes with the first fix, on three real nodes under kills, pauses, cuts, splits and merges, once with an archive and once with lying clocks.
They mixed two currencies, amounts near 64 bits, reused ids, holds, captures, reversals, atomic batches and changes to accounts. It agreed with every outcome and
reason, with the reads of accounts, holds and statements, and with the feed.

The second fix was later tried on three real nodes, with no faults. A model judged 8,970 captures of holds with two to four legs in several ranges, among freezes and reused ids. No first outcome and no balance was wrong.
Ten times a capture of the rest got an earlier `account_frozen` of its id, where the model expected `id_conflict`. In the one that was examined, a capture with no id had already ended the hold, and the rest did not count that capture.

So the client now also looks for a void or a final capture before the decline, and answers `id_conflict` if there was one. That takes a few more reads, in the same case.
`a_capture_of_the_rest_is_no_retry_of_a_capture_that_named_amounts_once_the_hold_was_over` fails without this. The model was not run again, so the other nine remain unexamined.

With that change, the model later judged 7,511 more captures on three real nodes, with no faults, and agreed with all of them.
