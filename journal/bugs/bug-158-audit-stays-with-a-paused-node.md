# Bug 158: the libraries' `audit` did not leave a paused node

Found by: a tester, on real processes.

## How it showed

With one of three nodes paused, a read of an account took 3.3 s in all four libraries. The audit after it took 24 to 27 s, and in Python failed as `unavailable` after 30.

## Cause

An audit may rightly take long, so a try had no limit but the call's timeout and gRPC's keepalive. And unary calls did not follow the stream when it left a node.

## Fix

While an audit runs, the client probes its node with a read of one balance, four times in each silence timeout. It cancels the try once the node has given no useful answer for that
timeout, which is the stream's rule. Each try is allowed more silence than the last, as a poll of the feed is. Unary calls also leave a node when the stream does.

## Test

`clients/tests/long_audit.py`, through every driver. One stand-in for a node is silent or says "not now". The other answers only a try that has lasted for twice the silence allowed.
On real nodes, the first case's audits now take under a second.

## Cost

One small read for each 0.75 s of an audit, which the node's metrics count, and in Python a thread. An audit starts again on another node if those reads
fail for 3 s, whatever the reason.

## Not chosen

A fixed limit on a try would restart every slow audit. A shorter keepalive would not notice a node that is cut off, since it still answers pings. The health service follows `/readyz`,
which fails on a node that is catching up and can run an audit.

## Attempts to break it

All five drivers audited a million accounts on three secure nodes: as each role, with a silence timeout of 40 ms, and 125 at once. Each audit that was allowed gave the right count and balanced.
With their node paused, cut off or killed, audits took at most 4 s. 600 audits whose client was closed ended with `closed` within 40 ms, and no probe followed a close or a timeout.

`long_audit.py` passed 145 runs of 145, most of them on one shared core or with its processes paused at random. With the stand-ins paused for up to 4 s at a time, all 246 checks passed,
and the slowest took 113 s for its two audits, each of which is allowed 300. The earlier TypeScript library was still waiting after 100 s.
