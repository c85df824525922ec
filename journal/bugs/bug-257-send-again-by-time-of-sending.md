# Bug 257: "send again all that they sent from" a moment left out an acknowledged payment

Found by: a tester of operators' procedures (a model).

## How it showed

A payment waited 2 s at a paused node, and was then acknowledged by three nodes whose disks were lost. It had been sent before the moment that `recover verify` named, so an application that obeyed never sent it again.

## Cause

That moment bounds commit timestamps, and a request is sent before it is stamped.

## Fix

`verify` and the runbook go by the answer: every write with a later timestamp, in the order of timestamps, and every one with no outcome. The order matters, since a payment that comes before its funding is declined for good.
`verify` prints the exact timestamp. An application that keeps none can go by when the answer arrived, which commit wait puts after the timestamp.

## Test

`each_step_says_what_is_wrong_and_can_be_run_again`, in `crates/tallydb/tests/lab/recover.rs`, checks the instruction. The simulator's recoveries already check that nothing up to the moment is lost.

## Cost

None.
