# The tail, and overload

**Decision.** One admission queue stands before the node's thread, and refuses new calls once it has had a backlog for 300 ms. Work that was already taken goes first.

**Status.** The queues described here have given way to [one admission control](admission.md). [counting-refusals.md](counting-refusals.md) and [sizes.md](sizes.md) build on it.

**Prior art.** CoDel, from Nichols and Jacobson, "Controlling Queue Delay" (2012); Bronson et al., "Metastable Failures in Distributed Systems" (2021).

## The problem

The first whole version committed well over 100,000 transfers a second, but missed a p99 of 50 ms at a
third of that, and when offered too much it fell to a ninth of the offer. The mean was never the
trouble. [docs/measurements/benchmarks.md](../docs/measurements/benchmarks.md) has the figures from a quiet machine. Those below
are single runs on a shared one, at load averages of 40 to 85, and show causes rather than speeds.

## Collapse

Offered 60,000 a second on that machine, it committed 6,700, and 553,000 ended with their outcome
unknown. Three things fed each other:

- Calls queued without limit in front of the node, so everything timed out and was sent again.
- A hot row's timeline was a deque. With a backlog, 43% of the node's thread went on shifting it.
- Each engine batch encoded every lock of every range again, up to 250 times a second.

The timeline is now a B-tree. Followers keep locks encoded, and the leader restates them now and then.
And there is one door: a turn takes all the frames but only 1,024 calls, none while the engine is behind,
and a queue that has stood for 300 ms refuses. The same run then committed 59,100 a second.

A limit on open commits, which was there from the start, is the wrong tool. It must be large enough to
ride out a dead participant, and by then it is far too large to keep latency down.

## Stalls

`TALLYDB_LOG=tally_server::driver=debug` logs each step over 4 ms. Measured in the thread's own CPU time,
so that waiting for a core did not count, the node still had steps of up to 89 ms, on all five nodes at once.

| 20 s at 40,000 a second | Steps over 4 ms, all nodes | Their sum | Longest |
|---|---|---|---|
| Row cache in shards; the allocator as it comes | 48; 119 | 1,010; 968 ms | 89; 34 ms |
| The same, and freed memory is never given back | 9 | 61 ms | 9 ms |

My guess had been the row cache doubling in one go, and I sharded it first. I did not measure that alone,
and the stalls survived it. They were page faults: this virtual machine returns free pages to its host, so
touching one again is very slow. The price of keeping them was 1,067 MiB resident against 725.

## Splits

A split held its right half up for 66 ms in the simulator. The new range's first campaign arrived in the
same frame as the commit of the split, found no replica yet, and was tried again 40 ms later. Applying
first makes it 22 ms. It matters because placement splits a range just when it is hottest.

## Stalls of seconds

A 90 s run on a quiet machine stalled for three seconds. Starved of CPU, at 70,000 transfers a second with
no reads, the same build's p99 climbed steadily to the 5 s deadline, again and again. Single runs:

| | Failed | p99 |
|---|---|---|
| As it was | 32% | 3.5 s |
| Engine batches every 100 ms again; a node that stays busy refuses prepares | 14% | 2.7 s |
| And a follower is "far behind" only when it is behind what is *committed* | none | 90 ms |

A follower that is far behind gets two appends at a time (now more, if it is distant), so that catching up does not flood the leader. I
measured "behind" from the end of the log. After one long stall every follower was, so the quorum itself was
throttled, and the log grew faster than it could commit. My first guess, a slow participant, was at most part
of it. The load on the machine differed between these runs.

That was a real bug, but it was not the cause: ten minutes on a quiet machine stalled just as before.
[stalls.md](stalls.md) has what was.

Batches every 50 ms had been meant to shorten the wait of a new tenure. They took the engine's writer from
about 65% to 80% of a core at 110,000 a second, so they went back. [one-thread.md](one-thread.md) has what did work.

## Collapse, again

Once the node's thread was quicker, overload collapsed again: offered 450,000 a second, 9f6264f committed 90,000, at a p99 of
4.6 s. The door knew only its own node, and now the bottleneck was another one. The metrics put 96% of a commit's time in
replication, which includes waiting for other ranges' votes.

A lower limit on open commits is still the wrong tool, since a dead participant fills it. But the router knows which
prepares are with nodes that are *answering*. The door now shuts while there are 2,048 of those, which a dead node does
not cause and a slow one does. On the shared machine, offered 350,000 a second, one run each:

| | Committed/s | p99 | Memory |
|---|---|---|---|
| The door watches its own node | 92,000 | 4.4 s | 2.7 GiB |
| And its unanswered prepares | 162,000 | 0.36 s | 2.0 GiB |

I tried no other size of window. It caps a node at 2,048 prepares a round trip, which would matter between continents.

That window counted every unanswered prepare, so one row in doubt, or one range changing hands, could shut a node's door on all its
other work. Now a call stops counting once a later one to the same node has been answered: it is then waiting for something of
its own, and not in that node's queue. The door itself moved from the server into the node, so that one file decides about overload,
and the simulator runs it (`sim/tests/overload.rs`).

I had reported that 150,000 a second got worse with the window, 282 ms against 105. Two runs of that same code on one machine, minutes apart, later gave
51 and 229 ms, the second partly under a profiler. That rate is at the edge, and single runs there show the host's mood rather than a change.

## Collapse, through the gateways

The door refused routing clients and let gateways wait, since a gateway bounds its own requests. That bound is 131,072, which
is seconds of work. The outside check noticed that floods over HTTP ended in doubt, and it needed no fault to repeat that.
The calls waited at the door, half a second on average, and before that in sockets. After two seconds the router sent each again, and
from then on no refusal was certain. Nodes spent their time on second copies, and on calls whose senders had given up.

Now a gateway's calls stand in a line outside the node while its queue is long, and are refused after a second.
 Five nodes, no kills or cuts, and clients that send batches of 5,000 transfers for 8 s, resting for a second after
a refusal. Thousands of transfers, one figure for each run, at c25f81b → with the line. The machine was shared, at load averages
of 55 to 75 before and 20 to 45 after, which flatters the line:

| | Got an outcome | `overloaded` | `outcome_unknown` |
|---|---|---|---|
| 160 clients, one payer | 55, 201 → 311, 707, 946, 923 | 78, 123 → 583, 1,032, 1,704, 1,697 | 1,215, 1,072 → 606, 303, 0, 0 |
| 48 clients, one payer, syncs of 100 ms | 187, 283 → 230 | 131, 85 → 540 | 155, 121 → 0 |
| 160 clients, 200 accounts that are short of money | 192, 479 → 577 | 294, 489 → 876 | 941, 557 → 146 |

4,000 clients with one transfer each at a time were never refused, before or after. Nor were eight with batches.

My first line treated all calls alike. It did as well as this without faults, and made the outside check's `overload` worse. After a failover
the calls are repeats of requests that are in doubt, which a refusal cannot settle, and they went to the back again and again.
Repeats now go first. That scenario with three faults, seed 7:

| | `overloaded` | Unknown |
|---|---|---|
| No line | 6,469; 8,085; 16,631 | 29,190; 26,997; 92,384 |
| One line, which calls leave 1,024 at a time | 46,014; 55,471 | 128,168; 59,173 |
| One line, and as many leave as there is room for | 163,825 | 63,389 |
| And repeats go first | 32,869; 35,411 | 9; 7 |

I expected that scenario's flood, 48 batches at once, to show the collapse without its faults. The cluster simply carried it, and it took
fewer cores, slower disks or more clients. I did not try a lower bound in the gateway, since a dead range would fill it, nor refusing
gateways as promptly as routing clients, since a few batches at once make a queue that stands.

The line helps only where the wait is at the door. Transfers that queue for a scarce account, or for a node that has just been cut off,
have been taken already, and a flood of them can still end in doubt. So did two of the four floods in the first row, and I did not find out why.
The outside check's full run of `overload`, on a much busier machine, had 294,334 refused and 62,637 in doubt.

At syncs of 200 ms a flood can end in doubt with nothing refused. I blamed the door, but in the one run that I traced it held. After 2.5 s the
commits went to the other node, which interrupted 12,000, and from then on that node took them all at once.
