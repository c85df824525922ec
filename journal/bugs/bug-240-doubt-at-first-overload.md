# Bug 240: a write gave up as `outcome_unknown` at its first overload

Found by: the simulator, and on real nodes a tester of the admitted limits (a model).

## How it showed

Under a flood, a capture of the rest of a hold ended as `outcome_unknown` after 2.4 to 5 s of a timeout of 20 s, with no fault. The hold was still in force.

## Cause

Such a capture always meets a conflict first. The client could not tell whether the router had lost another copy, and so assumed that it had. It then turned the next `overloaded` into `outcome_unknown` at once, since the router knew nothing of that doubt. Adjustments, ordered batches and openings each kept such a flag of their own.

## Fix

The router reports a conflict behind a lost copy as `Response::Stopped`, which says so already, and so no message changes. One type, in `crates/io/client/src/doubt.rs`, sees every request of a call, and keeps the doubt. It tells the router, which then outlasts overloads until the deadline, for reads too. The same type makes the call's error.

The flag could not live in the `Session`, as was first suggested: the simulator has none, and a program's session serves many calls at once.

## Test

`a_conflict_alone_leaves_a_capture_of_the_rest_in_no_doubt`, in `crates/testing/sim/tests/captures.rs`. The router's part has `a_request_of_a_call_that_is_in_doubt_outlasts_overloads` and `a_conflict_says_whether_another_copy_was_lost`.

The cause of seeds 52002193 and 52008426 is `a_transfer_that_follows_a_lost_copy_of_its_sequence_outlasts_an_overload`, in `crates/testing/sim/tests/batches/sequences.rs`.

On real nodes it is `tests/faults/ledger/doubt_at_first_overload.py`. That first flooded the payer with batches, which in time overloaded nothing on a fast machine. A flood of large sweeps overloaded 05fafd51 in only one run of four.
The case now keeps sweeping both of each hold's accounts, so the round trips between zones make the refusal. Of its 240 captures, 198 gave up early on 05fafd51. With the fix none did, and 127 were `overloaded`.

## Cost

A call that is in doubt keeps trying under overload, where it used to give up.

## Attempts to break it

A tester (a model) found [bug 353](bug-353-reference-after-lost-copy.md).
