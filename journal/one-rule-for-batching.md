# One rule for batching

**Decision.** A busy node's next turn comes when a batch's worth of work has gathered, or when the time slot ends. The time to fill a batch follows from how fast the log grows. Latency has no say.

**Status.** In use, in `node/src/cadence.rs`. Five nodes at 5,000 transfers a second took about 3 cores, which missed the goal of 2. [light-load.md](light-load.md) goes on from there.

**Prior art.** A size or a timeout, whichever comes first, as in group commit. The slots are from [cadence.md](cadence.md).

## The problem

A node had five modes, chosen by four flags, and its driver had one more timer that the simulator never ran.

- **One flag fed back on latency.** Slots were used while commits were durable within 11 ms. A slower sync ended them, and the smaller batches made the syncs slower still. One build took 4.3 cores in one run at 5,000 a second and 6.3 in
  another, with its thread woken 1,311 and 2,147 times a second. In slots that is 667.
- **Another put a heavy load into slots.** There a turn takes most of a slot, so its frames miss the next, and each hop takes 3 ms. The median commit went from 12 ms at 100,000 a second to 20 at 200,000.

Unless they say otherwise, the figures are from five nodes and the generator on a machine that was shared with builds (load average 70 to 150), without LTO, in single runs of 4 to 8 s of the standard mix. Every run was verified. They are rough, and the tails say nothing.

## The rule

All the nodes of a cell log the same entries, so they measure the same load, even if one of them coordinates everything. A batch is 4 KiB of entries. Slots are thus for light loads only, where a turn is short enough for its frames to make the next.

Three things qualify it:

- Turns wait for no slot if ε is under 3 ms, since commit wait would hide too little.
- Nor while a link is routed round. Without that, `a_star_in_which_only_the_hub_has_a_majority` took 50.2 ms against its limit of 50. My first fix asked whether the node's *own* frames took a detour, which the hub's do not, and took 53.7.
- While a node takes over 4,000 calls a second, its turns are 250 µs apart. That is the driver's old timer, for loads that log nothing.

Two timers remain. A leader holds its own entries back from the log for up to a slot, so that one sync serves its peers' entries too. And `net/pacing.rs` rations each link's packets in a large cluster, which this machine cannot measure.

## Under heavy load

At 200,000 a second, on 29 cores, with a million accounts:

| | Commit p50, ms | Read p50, ms | Cores |
|---|---|---|---|
| One turn in each slot, as before | 21.7 | 11.6 | 13.5 |
| **The rule** | 17.6 | 9.2 | 16.0 |
| The rule, on a later build with a lighter node's thread | 15.7, 15.2 | 8.6, 8.5 | 13.8, 14.6 |
| That build, proposing in every slot | 14.7, 16.3 | 8.9, 9.8 | 13.5, 13.5 |

So it is a trade: 4 ms for a sixth more CPU, at a rate where half of the machine is idle. Near the top rate, turns outlast a slot, so the two should be the same. That was not measured. To get the first row back, keep `fill_time` from falling below `TIME_SLOT`.

The goals at this rate were 14 ms and 5 ms, and both are missed. What is left is the length of a turn. The node's thread is over 80% busy, and an input waits for the rest of one turn and the whole of the next, at each of a commit's six steps.

At 100,000 a second nothing changed, since that was below the old threshold: 13.9 ms and 9.5 cores before, against 13.9 and 18.1 ms, and 9.7 and 10.0 cores.

At ε = 250 ms and 100,000 a second for 30 s, 98.3% of the offered rate committed and nothing was refused. The rest is the last half second of commit wait. An earlier run refused 0.1% of its transfers and 3% of its reads. The load average was 150 then, and
the nodes got 5 cores in place of 9.5.

## Under a light load

At 5,000 a second, with 200,000 accounts:

| Slot; between proposals, ms | Commit p50, ms | Read p50, ms | Cores |
|---|---|---|---|
| The old modes | 11.2, 11.5 | 5.4, 5.6 | 3.6, 3.8 |
| **1.5; 3** | 11.1, 11.6 | 5.2, 5.5 | 3.0, 3.8 |
| 1.5; 4.5 | 11.8 | 5.6 | 3.2 |
| 1.8; 3.6 | 12.4 | 6.3 | 3.0 |
| 2; 6 | 14.3 | 6.6 | 2.3 |
| 1; 4 | 13.6 | 6.4 | 4.4 |
| 0.75; 4.5 | 11.5 | 5.0 | 4.5 |

With a million accounts, and under `perf`, the chosen row took 13.3 ms and 4.6 cores. The fall from 6.5 cores is due to [one round of syncs](one-round-of-syncs.md), which gave the old modes their slack back. The rule only keeps a slow disk from taking it away again.

No timetable gives both 2 cores and 12 ms. The cost is in waking threads, at 25 to 75 µs each on these virtual machines. The 3.0 cores were:

| Threads | Cores | Wake-ups a second, on each node |
|---|---|---|
| The node's | 0.78 | 669 |
| Frames | 0.75 | 2,042, of which about a third are the lab's delay between zones |
| Calls | 0.66 | 2,409 |
| The log and its mirror | 0.64 | 3,134 |

Two cores need some 3,000 fewer. These were not built: the node's thread reading and writing the sockets itself while it is in slots, and only three of the five nodes syncing in each round.

## Across regions

Nothing in the rule waits for an answer, so distance adds nothing to its cost. With regions of 2, 2 and 1 nodes, 12 and 60 ms apart, at 5,000 a second, the median commit took 23.3 ms and the median read 18.1, on 3.5 cores.
With no slots they took 21.2 and 16.2, on 4.6 cores.

The change gave `without_its_home_region_a_cluster_commits_in_one_trip_to_the_far_one` another run, in which it failed. It did so on 6 of 24 world seeds, and on 3 before the change. An append had overtaken another, and its rejection cost a second
round trip of 60 ms. A follower with far peers now holds such an append for a tick (`range/src/group/reorder.rs`), and all 24 pass. My first guess was that only empty appends overtook, but holding those alone left 5 failures.
