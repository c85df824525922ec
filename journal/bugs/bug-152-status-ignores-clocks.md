# Bug 152: `status` succeeded while nodes were out for their clocks

Found by: a tester, on real processes.

## How it showed

Two of five nodes had clocks in quarantine. `status` exited with 0, so the runbook's upgrade went on to stop a third, and every range stopped. Nothing was lost.

## Cause

A node reported only whether it was fit to hold leases, and a node that is draining or has just started is not. So `status` did not count that as a fault.

## Fix

A node also reports whether its clock has failed. `status` then fails, and names the node.

## Test

`status_fails_while_a_nodes_clock_keeps_it_from_serving`.

## Cost

A node's report has one more field, in message format 9.

## Attempts to break it

On five real nodes, `status` failed and named the node for a clock in quarantine, for an ε of 900 ms, and for a node that started on a bad clock. It succeeded within 0.4 s of a good ε.
It blamed no clock in some 270 runs under load, across splits, merges, restarts, a pause and an ε of 50 ms.
