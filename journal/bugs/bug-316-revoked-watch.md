# Bug 316: a revoked token's `Health/Watch` stayed open

Found by: a tester of access (a model). 05fafd51 had it.

## How it showed

The stream was open 10 s after the revocation.

## Cause

Each of our streams waits for its token to lapse. Health and reflection are tonic's services, and nothing did so for them.

## Fix

A layer around those services ends their answers with the lapse's status (`crates/io/server/src/grpc/lapse.rs`). It is not put around all services, since ours first send the answers that they owe.

## Test

`the_streams_of_health_and_reflection_end_when_their_token_is_revoked`, which failed without the fix.

## Cost

None was measured.
