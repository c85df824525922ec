# Bug 195: overload fed itself, and outlasted the load

Found by: a review of 0.1.0 that offered twice what a cluster could commit.

## How it showed

Five nodes shared three cores. They were offered 88,000 transfers a second of the standard mix for 10 s, and then 11,000. Commits fell from 74,000 a second to as few as 8,000.
After the overload the p99 stayed above 3 s for five seconds, and routers had sent 585,000 calls again.

## Cause

A node that had no processor time left still called itself fit, so placement went on splitting its ranges and trading leases. Each change closes a tenure. The next must wait for the engine,
recover every commit that was under way, and load every row again. With queues of a second at each step, that took longer than the 2 s after which routers send a call again.
Repeated calls go first, and so displaced new work.

## Fix

- A node reports that it is *overloaded* for 2 s after a call has waited 200 ms for its own thread or engine. Waiting for other nodes does not count, or one slow node would make them all look overloaded, and nothing could relieve it.
- Such a node is given no lease. Its ranges split for load only if some fit node has less than half of its load.
- A standing queue is held to 20 ms, and not to 4,096 calls. [admission-by-delay.md](../admission-by-delay.md) has that, and the measurements.

## The other reactions to load

| Reaction | Verdict |
|---|---|
| Sending a call again after 2 s | Left. With the fix that was 19,000 to 80,000 of about five million calls, on those three cores |
| Declining to relay, or to take a draining node's leases, as a node that is catching up does | An overloaded node does neither. Callers would go directly, which takes more packets, and a busy cluster could not be restarted |
| A standing queue forgetting that it stands, after 200 ms | A starved node's turn can take longer, and a second of calls then piled up again. Only a turn that refuses nothing ends it now |
| A lane that fills in under a second | It never counted as standing, and so stayed full. It does now |
| Spacing the engine's batches out, to save at most 24 MB of locks a second | The limit is 480 MB now. It was meant for a stuck row, and saving a lock has since become a copy. Under overload the engine sat idle for up to a second, and then got 10 to 25 MB at once, which passed for a backlog. One run of two at 640,000 a second committed almost nothing for two seconds. That the spacing caused this is inferred: in one later pair of runs, neither limit stalled |

## Test

`an_overloaded_nodes_ranges_split_only_if_another_node_has_far_less_to_do`, `a_node_is_overloaded_only_if_calls_wait_for_the_node_itself` and
`a_queue_that_fills_before_anything_times_out_stands_and_a_stall_does_not_end_that`. The simulator's nodes take no time to compute, so the collapse itself shows only on real ones:
`tallydb bench --surge 8 --warmup 10`, with the lab confined to three cores.
