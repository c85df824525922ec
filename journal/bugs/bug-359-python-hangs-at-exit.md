# Bug 359: a Python program can hang for ever as it exits

Found by: the lead engineer (a model), after a run of CI that never ended. Release 05fafd51 has the same code.

## How it showed

CI was stopped after 90 minutes. Its last lines showed one test still running, that of the tutorial, which takes under a minute. The test had no deadline, and printed nothing.

Wrong guesses were a stalled download in its `pip install`, a feed that stops after the tutorial kills a node, and a lab's process that keeps the test's pipe open. 225 runs of the tutorial all ended.
A program of only its first and last steps was quicker to repeat: open a client beside one dead node, make two calls, close it and exit. It hung in 4 of 2,261 runs.
That CI hung for this reason is an inference, since its process could not be looked at.

## Cause

At exit, Python stops daemon threads wherever they are, and then collects garbage. gRPC's threads are daemons, and were still winding the stream down, so one could be stopped while it held the call's lock.
The call's finalizer takes that lock.

The call was garbage only because gRPC raises the call itself as the error that ends a stream. Its traceback then refers to the frames that refer to it.

## Fix

The thread that receives drops that traceback, so the call is finalized as soon as the library's threads let go of it. A thread that is stopped earlier never lets go.

Waiting for the threads in `close` was not chosen. It cannot reach gRPC's own, and does nothing for a program that never closes its client.

The tests of the tutorial and of the tour of HTTP now have a deadline, at which they name the command and print Python's stacks. Each line of `.ci/run` has its second.

## Test

`clients/python/tests/test_exit.py` fails without the fix. The short program was also run with threads that switch every microsecond, and without `close` in a quarter of the runs.
It hung in 33 of 772 runs before, and in none of 1,678 afterwards.

## Cost

None.
