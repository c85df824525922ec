# Bug 349: an HTTP/1.1 head beyond 64 KiB was served

Found by: a tester of settings and limits (a model).

## How it showed

A request with a head of 100,000 bytes was answered with 200, though the limit is 64 KiB.

## Cause

The limit was hyper's `max_buf_size`. Hyper looks at that only when a head is still incomplete after a read, and one read can fill a buffer that has grown beyond it.

## Fix

The port adds up the head that hyper has parsed, and answers 431 if it is too long. Hyper has an exact limit, `max_header_size`, but hyper-util's builder for both versions of HTTP does not pass it on.
Spaces that the parser strips are not counted, and only hyper's buffer bounds them.

## Test

`a_head_may_have_64_kib_and_not_a_byte_more` and `tests/faults/ports/long_head.py`.

## Cost

One pass over each HTTP/1 request's headers, which was not timed.
