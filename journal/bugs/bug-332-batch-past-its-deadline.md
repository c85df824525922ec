# Bug 332: a large batch was answered after its gRPC deadline

Found by: a reviewer of the code (a model).

## How it showed

A batch of 65,536 transfers, with a deadline of 1 s and no majority, was answered after 1.3 to 2.0 s. So its caller was in doubt of them all.

## Cause

The loop over a batch's items knew only `request_timeout`. After the client's deadline, each item that was left still went to the router, to be refused there. The answer then had to be made, and all that had 50 ms.

## Fix

No item starts in the last third of the client's time. Those that are left are answered as `unavailable` while the others finish. The node also gives up 4 µs sooner for each item, to have time for the answer.
`OpenAccounts` has the same loop. A read of many keys no longer waits for its turn beyond the deadline either.

The documents also disagreed. One said that every request of a stream is answered within `request_timeout`, and another that a batch of large transfers may outlast it, which was true: each heavy item had a timeout of its own, and
added to the batch's. The deadline is now kept, and that mechanism is gone. All items share one deadline, and one rule of the last third.

## Test

`items_that_cannot_start_by_the_clients_deadline_are_answered_meanwhile_and_never_sent` and `tests/faults/ports/batch_past_its_deadline.py`.

## Cost

A batch that would only just have finished by its gRPC deadline now has its last items refused.
So does a batch of large transfers that takes longer than `request_timeout`. Its client must send those again, as the libraries do.
