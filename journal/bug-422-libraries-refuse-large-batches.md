# Bug 422: the libraries refuse batches that are within every documented limit

Found by: a tester of the libraries and SQL (a model).

## How it showed

An atomic batch of 1,000 transfers with 500 bytes of metadata and four tags of 64 bytes each committed over HTTP. So did an ordered one with 800 bytes of metadata each. All five drivers said `too_large`. The refusal is safe, but an atomic batch cannot be split.

## Cause

Each library caps a request at 768 KiB, so that it fits in a message of the stream, and has no other way to send it. This is a sibling of bug 312.

## Fix

Open. No fix has been tried, for lack of time. A larger batch could go as a unary call.

## Test

`tests/faults/clients/small_refusals.py`, with `atomic` and with `ordered`, expected to fail.
