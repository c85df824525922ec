# Bug 430: Go's audit and feed sent the gRPC headers of the caller's context

Found by: a tester of the libraries and SQL (a model), as a lead.

## How it showed

A stand-in for a node was polled with a context that had `authorization` and `tallydb-history` for some other service. It got both, ahead of the client's own.
So a program that reuses one context gave that service's credential to TallyDB, even without TLS. It could also have been taken for another caller.

## Cause

The library appended its headers to those of the context. The stream has a context of its own, so only unary calls did this. The other three libraries have no such context.

## Fix

A call's headers are only the client's.

## Test

`TestTheHeadersOfACallersContextAreNotSent`, in `clients/go/client_test.go`, failed without the fix.

## Cost

A program can no longer add a header to an audit or a poll, which no document had offered.
