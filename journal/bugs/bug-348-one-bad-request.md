# Bug 348: one request that did not decode ended its whole stream

Found by: a tester of the Rust client and streams (a model).

## How it showed

Of three transfers in a message, the second had an id in Latin-1. The stream ended as `INTERNAL`, and the third got no answer.

## Cause

Any error in decoding was taken for that of the whole message.

## Fix

If the request's bounds and tag can be read, it is answered as `invalid`, and the stream goes on.

## Test

`tests/faults/ports/one_bad_request_ends_a_stream.py`.

## Cost

None.
