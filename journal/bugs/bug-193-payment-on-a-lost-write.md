# Bug 193: `range verify` passed a payment that rested on a lost write

Found by: a tester, on real processes, attacking the fix of [bug 157](bug-157-torn-by-survivors.md).

## How it showed

One transaction raised a price, and another read it and paid it. The range with the price went on from survivors that lacked the first. The payment stayed, and `range verify` passed.

## Cause

That fix counts the keys that a transaction wrote, and this one wrote none. The cruder rule that it replaced had refused the case.

## Fix

A memo says whether its transaction scanned, or read a key without writing it. A range's ancestry has the time at which it resumed. Such a transaction is in doubt if it is
from between the end of the survivors' log and that time, in a range with users' keys. The command fails, and names a moment from before the loss.

## Test

`a_transfer_that_read_a_lost_write_is_in_doubt_and_no_earlier_or_later_one_is`, in `crates/testing/sim/tests/survivors/torn.rs`.

## Cost

A recovery that lost nothing is refused too, if such a transaction committed within a second of the last timestamp in the survivors' log. After two recoveries, so is any from between them.
The way out is a restore. The flag and the time are part of formats 10 and 9.

## Attempts to break it

The first case now exits with 3, and names a moment before the lost write. Its control, a recovery that lost nothing, is refused too, even after 25 s of quiet, since such a transaction was the last that its range had logged.

## With closed timestamps

The check is now [the gate of a recovery](../recovery.md), and the cluster is shut until it has run. So only transactions after the closed timestamp of a range with users' keys are in doubt, and only if that range may have lost something.
A range goes on logging its closed timestamp after its last write, so the control above opens: `a_reader_that_the_survivors_saw_pass_is_not_in_doubt`, in `crates/testing/sim/tests/recoveries/torn.rs`. The first case is
`a_transfer_that_read_a_lost_write_is_in_doubt_and_no_earlier_one_is`. Under a steady load of such transactions, a recovery that lost nothing is still refused.
