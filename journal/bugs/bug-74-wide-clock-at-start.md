# Bug 74: a node that starts with a wide ε stays out for that long

Found by: the audit of 4ba760e.

## How it showed

Five nodes started while their honest clocks had an ε of ten minutes. Two seconds later ε was 4 ms, and 40 s after that the cluster still refused reads.

## Cause

A node assumes that its earlier incarnation made promises, and gave out timestamps, up to a little beyond the `latest` of its first reading.
Only the end of a quarantine corrected that assumption.

## Fix

If the first reading was over the limit, the node takes its first usable reading as its start time (`Node::review_clock`). It has served
nothing by then, so this is what a restart at that moment would do.

## Test

`nodes_that_start_on_very_uncertain_clocks_serve_as_soon_as_those_recover`

## Cost

If that first usable reading lies, the node is like one that has restarted on a lying clock.

## Tried and failed

Only reasoned about: waiting for a usable reading before the node starts. Such a node could not vote or replicate meanwhile, as it can now.

## Attempts to break it

In 40 simulated runs, one to five nodes lost power amid payments, and started once or twice with an ε from 501 ms to a day, which then narrowed at once or in steps. No
two leases overlapped, every history was right, and the next payment took 1.9 s at most.
