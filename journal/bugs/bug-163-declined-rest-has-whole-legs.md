# Bug 163: a declined capture of the rest was recorded with the whole hold's legs

Found by: a reading of the coordinator.

## How it showed

A hold had 10 of a card and 90 of a wallet, and 5 were captured from the wallet. The card was frozen. A capture of the rest was rightly declined, but a look-up showed it
with 90 from the wallet, and not 85.

## Cause

A capture of the rest names the whole hold at first, and each debited row checks its own amount. The card's amount was right, so its refusal was recorded at once,
before the wallet's row could report a conflict.

## Fix

If several rows take a rest, a refusal by one of them waits for the other votes, as it does in any transaction that has read.

A refusal because the hold is over is still recorded at once, since such a hold has no rest. That capture's record has the amounts that it last named.

## Test

`a_capture_of_the_rest_that_one_debit_declines_records_the_rest_of_the_others`.

## Cost

Such a decline needs the ranges of all the capture's rows, and one more attempt if the amounts were stale.

## Attempts to break it

On three real nodes, three clients raced for each of 919 holds with two or three debits, among freezes, and sent up to three copies of each request. There were 34 kills, pauses, cuts, moves of leases and merges.
A model replayed 10,405 captures and voids in the order of their timestamps, 4,803 of them captures of the rest. It agreed with every outcome and balance, and with the recorded legs
of all but the declines of holds that were over, which it did not judge. Without the fix, and with no faults, it found wrong legs in 68 declines on 66 holds.
