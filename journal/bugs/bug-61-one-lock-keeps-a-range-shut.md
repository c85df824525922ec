# One intent in doubt kept a healthy range shut

Found by: the audit of 4ba760e.

## How it showed

A range had a few credits in doubt, and a burst of large transfers to the range that was down. Long after those had failed, it
refused all reads and writes, until the other range was back.

## Cause

The limit counted the segments that followers keep, and not the current locks. One lock keeps its whole checkpoint, the next
checkpoint needs more to be logged, and a range over the limit logs nothing.

## Fix

The tenure counts the bytes of its current locks, and the limit applies to those. It refuses only writes and prepares, since a
read adds no lock.

## Test

`one_lock_in_doubt_does_not_keep_its_range_shut` and `a_range_whose_locks_are_over_the_limit_still_serves_reads`.

## Cost

Followers may keep about twice the limit before a checkpoint is due. Each lock takes 8 more bytes in its leaseholder's memory. A
range that really has 32 MiB of locks in doubt still takes no writes.

## Attempts to break it

In the simulator, the range's node lost power during the burst. With 14 or 44 locks left in doubt, the range served reads and writes:
`one_lock_in_doubt_does_not_keep_its_range_shut_after_a_restart`. A cut at the burst's end left 47, about as many as the limit lets in. The range then served reads,
but no writes until the other range was back. That is the cost above: a restart can turn a burst that would have failed into locks in doubt.
