# Bug 423: a client whose timeout was 1 s could not follow an idle feed

Found by: a tester of the libraries and SQL (a model).

## How it showed

On a healthy node where nothing changed, the feed ended with `unavailable` in Java, both Python clients and TypeScript. Go's driver could not show it, since it has one deadline for the whole feed.

## Cause

A poll always asked the node to wait for a second, whatever time the call had.

## Fix

In all four libraries, a poll waits for at most half of the call's timeout. So a client whose timeout is under 2 s polls more often. No case shows the change in Go.

## Test

`tests/faults/clients/small_refusals.py feed`.
