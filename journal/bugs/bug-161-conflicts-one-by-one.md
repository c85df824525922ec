# Bug 161: a commit that had to conflict got no answer for minutes

Found by: a tester, on real processes.

## How it showed

At ε = 250 ms, a transaction that had scanned, and whose scan was stale, was sent 119 times in 30 s with a deadline of 0.25 s. Sent after that with a deadline of 9 s,
it was `outcome_unknown` for over 151 s, on a healthy cluster. Its attempts kept their intents meanwhile, so another transaction on the same accounts was `unavailable`.

## Cause

After a conflict, the coordinator answered only the first copy that waited, and gave each other copy an attempt of its own. A conflict that is found in a scanned span
takes a commit wait. Abandoned copies came faster than that, and the one whose caller still listened was always last.

## Fix

A conflict is told to every waiting copy that equals the transaction. A stale read stays stale, so none of them could have committed, and each answer is fenced as before.
Another transaction with the same id still gets its own attempt.

## Test

`a_conflict_is_told_to_every_copy_that_waits_and_to_no_other_transaction`.

The first case was run again on real nodes. The impatient client was told `conflict` after 21 s, since its deadline is still below a commit wait. With a deadline of 9 s it then took 0.5 s.

## Cost

At a conflict, each waiting copy is compared with the transaction. That was not measured.

## Attempts to break it

On three real nodes, while leases moved, each of 166 ids was sent at once as eight copies of a stale transaction and three of a fresh one. Every fresh copy was told `committed`,
every stale one `conflict` or `duplicate`, and each id took effect once. In the first case, the impatient client was told `conflict` after 1.5 s in this run.
