# Bug 99: Go's gRPC could not read the error of a read

Found by: the black-box suite.

## How it showed

The black-box suite got `Internal: server closed the stream without sending trailers`, with no `tallydb-code`, where a unary read should
have been `not_found` or `unavailable`. Rust's gRPC takes either ending, so no test in Rust noticed. The fix of
[bug 54](bug-54-unread-answers.md) brought it in, and no release had it.

## Cause

A gRPC error is a head alone, which must end its stream. The port looks at the first frame of a read's answer, to see whether there is
room for it. Having found that there was none, it still told the transport that more might come. So the head went out without
`END_STREAM`, and an empty frame of data followed it.

## Fix

A body whose end has been seen says that it has ended.

## Test

`an_empty_body_is_known_to_have_ended_before_it_is_polled` in `crates/io/server/src/unsent.rs`. The scenarios of `make test-clients`
put reads that fail through Go's gRPC.

## Cost

None.

## Attempts to break it

The Go library's scenarios stop at their first failing read without the fix. With it they pass, as do those in Python and TypeScript.

The unit test fails with the fix taken out.
