# Bug 423: a client whose timeout was 1 s could not follow an idle feed

Found by: a tester of the libraries and SQL (a model).

## How it showed

On a healthy node where nothing changed, the feed ended with `unavailable` in Java, both Python clients and TypeScript. Go's driver could not show it, since it has one deadline for the whole feed.

## Cause

A poll always asked the node to wait for a second, whatever time the call had.

## Fix

In all four libraries, a poll waits for at most half of the call's timeout. In Go, that is half of what the context has left, if it has a deadline.

## Test

`tests/faults/clients/small_refusals.py feed`. For Go, `TestAPollWaitsForAtMostHalfOfItsTime` in `clients/go/client_test.go` fails if a poll always waits for a second.

## Cost

On an idle feed, a client whose timeout is under 2 s polls more often: twice in each timeout, where it asked once a second.
