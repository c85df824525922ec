# Bug 1262: a second restore forgot a loss that had not been sent again

Found by: a tester of backups (a model), on real processes.

## How it showed

A recovery lost a payment, and the cluster was backed up before anything was sent again. A restore or a promotion from that named a moment after the payment, or said that nothing was lost.

## Cause

Any write after a gap was taken to show that its loss had been sent again. But every cluster rewrites its census as it opens, and one resent write would have hidden the rest too.

## Fix

A manifest of format 14 lists the moments at which the row `SentAgain` was written, so that it can answer for any `--at`. The moment goes back to the first gap that was not over, for a final backup too.
The field is left out when it is empty, so earlier manifests keep their digests.

## Cost

One short scan for each backup of books that have a gap. Where `recover finish` was never run, the moment stays at that old gap. Backups of format 13 cannot tell, and count a gap as over once anything has been written after it.

## Test

`a_gap_is_to_be_sent_again_until_the_books_say_that_it_has_been`, `a_restore_names_an_earlier_loss_until_that_has_been_sent_again`, and `tests/faults/backups/unmended_loss_is_forgotten.py`.
