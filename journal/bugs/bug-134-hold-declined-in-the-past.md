# Bug 134: a hold that was not there at some moment was later declined before that moment

Found by: a run of the simulator.

## How it showed

In the simulator, a look-up of a hold at a timestamp found none. The clocks then became more certain, and the hold was sent, and declined. The same look-up now found it,
though a read at a timestamp is promised to give the same answer for good. No clock lied, and no money was involved.

## Cause

The look-up read the payer's row, to keep later steps of the hold above its timestamp. But a decline takes its timestamp from the row that refused,
which can be a reference's or a payee's.

## Fix

A look-up that finds nothing at a moment scans the hold's id there, and looks again. A scan waits for the safe time, below which no record can come.
Over HTTP, gRPC and the command line, a look-up with no `at` names no moment when it finds nothing, and so does without the scan (`Client::find_hold_now`).

## Test

`a_hold_is_never_declined_at_a_moment_at_which_it_was_not_found`.

## Cost

A look-up that finds no hold at a given moment takes twice the reads, and a scan. For a recent moment that waits for the safe time, which trails by up to 0.16 s.
It is `unavailable` if the range has a transfer in doubt from before that moment. `Client::find_hold` pays this for the present too, since it returns the moment.

## Tried and failed

Only reasoned about: stamping a hold above the floor of its payer's row. That row can lie in another range than the hold's id.

## Attempts to break it

On real nodes, look-ups that found no hold at a moment gave the same answer once that moment was archived, after every node was killed, and after a restore. By reading, the other
answers that name a moment (no account, no owner of a reference, `unknown_hold`) each read the row that a later write must pass.
