# Bug 367: a stream that opened while its node could not learn the history was held to none

Found by: a tester of the fixes to answers (a model), by reading.

## How it showed

On a blank cluster with no majority, a stream opened with only the cluster's name as its history. By reading, it would have gone on into restored books, as in [bug 277](bug-277-stream-across-restore.md).

## Cause

A failure to learn the history was taken for nothing to expect.

## Fix

The stream is refused as `unavailable`, unless it names a whole history itself. Libraries then try again. Holding it to the first history that it meets would have needed a third kind of expectation.

## Test

`no_stream_opens_on_a_node_that_cannot_learn_its_history`, which failed without the fix.

## Cost

No stream that names no history opens during a restore, or on a node that has no replica and has never reached the first range.
