# The tail, and overload

## The problem

The first whole version committed well over 100,000 transfers a second, but missed a p99 of 50 ms at a
third of that, and when offered too much it fell to a ninth of the offer. The mean was never the
trouble. [docs/benchmarks.md](../docs/benchmarks.md) has the figures from a quiet machine. Those below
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

A follower that is far behind gets two appends at a time, so that catching up does not flood the leader. I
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

Now a gateway's calls stand in a line outside the node while its queue is long, and are refused after a second
(`server/src/sessions/line.rs`). Five nodes, no kills or cuts, and clients that send batches of 5,000 transfers for 8 s, resting for a second after
a refusal. Thousands of transfers, at c25f81b and then with the line; single runs at load averages of 40 to 75:

| | Got an outcome | `overloaded` | `outcome_unknown` | `unavailable` |
|---|---|---|---|---|
| 160 clients, one payer | 201 → 1,101 | 123 → 1,035 | 1,072 → 39 | 203 → 0 |
| 48 clients, one payer, syncs of 100 ms | 283 → 237 | 85 → 548 | 121 → 0 | 36 → 0 |
| 160 clients, 200 accounts that are short of money | 479 → 478 | 489 → 878 | 557 → 243 | 75 → 1 |

4,000 clients with one transfer each at a time were never refused, before or after. Nor were eight with batches.

I expected the outside check's own flood, 48 batches at once, to show it. With no fault the cluster simply carried that, and it took
fewer cores, slower disks or more clients. I did not try a lower bound in the gateway, since a dead range would fill it, nor refusing
gateways as promptly as routing clients, since a few batches at once make a queue that stands.

The line helps only where the wait is at the door. Transfers that queue for a scarce account, or for a node that has just been cut off,
have been taken already, and a flood of them still ends in doubt. With slow disks and a cut in mid-flood, two runs each had 73,000 and 93,000
in doubt before, and 114,000 and 134,000 with the line. I did not find out why that was worse. At syncs of 200 ms the door itself lets too much
in, probably because it counts only prepares at nodes that were heard in the last 150 ms.
