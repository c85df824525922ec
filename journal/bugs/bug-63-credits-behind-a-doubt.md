# Credits behind one in doubt shut their range to all writes

Found by: the audit of 4ba760e.

## How it showed

Two busy accounts each had a credit in doubt. After 200,000 more credits, a payment between two other accounts of the range was
`unavailable`.

## Cause

No intent settles behind one that is undecided. One row could not use up the range's limit on intents, but two could.

## Fix

The last 20,000 intents are kept for rows that have no intent in doubt, and fewer than 64 intents. The second condition covers the
1.5 s before an intent counts as in doubt.

## Test

`credits_behind_intents_in_doubt_leave_room_for_other_rows`.

## Cost

While a range has 180,000 intents, or 28 MiB of locks, a healthy account in it can have only 64 under way.

## Attempts to break it

Atomic batches broke it. A batch's 1,000 credits to one account are one intent, which lists their ids. On real nodes, 238 such batches behind a credit
in doubt filled the range's 32 MiB of locks, far below 180,000 intents. A payment between two other accounts was then `overloaded`.

The last 4 MiB are now kept for the same rows as the last 20,000 intents. The test is
`batches_of_credits_behind_an_intent_in_doubt_stay_below_the_limit_on_locks`.

On real nodes, 224,000 credits were spread over 40 accounts that shared the transfers in doubt. 179,800 committed, the rest were `overloaded`, and the range's other accounts still paid.
