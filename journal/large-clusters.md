# Placement in a large cluster

**Decision.** Placement plans on a thread of its own, with its own copy of the range table, and plans further than nodes can go at once. The directory leader starts each queued move when its two nodes have room.
Nothing that it does often reads every range.

**Status.** In use. [scale.md](scale-history.md#placement-at-60000-ranges) has today's figures.

**Prior art.** The waiting operators and store limits of TiKV's Placement Driver.

**The problem.** Placement ran on the node's one thread, so it ran only once in 50 µs for each range, and each round gave a node two moves. A repair was therefore quadratic in the data. In the toy, on 1053b3a:

| Nodes, ranges | 400, 8,000 | 400, 60,000 | 1,000, 200,000 |
|---|---|---|---|
| A hot key gets its own range | 1.8 s | 7 s | 30 s |
| A dead node is rebuilt | 5 s | 290 s | |
| Five new nodes have 80% of their share | 20 s | over 900 s | |
| Longest stall of the node's thread | 13 ms | 325 ms | 419 ms |
| The list of ranges, of the largest reply | 7% | 40% | 135% |

All times in real milliseconds, here and below, are from a machine that was shared.

## Off the thread

Only the last was built.

| Option | Verdict |
|---|---|
| Copy the view for each round | The copy reads every range. One such pass, to list the nodes, took 20 ms |
| Plan a slice in each tick | Every rule would have to be resumable, over a table that changes under it |
| Move the whole directory leader to another thread | Look-ups would wait out each plan, and roll calls, on which safety rests, would gain a queue |
| **A second range table, which travels with the round** | The leader only appends what it hears to a list. It costs the table's memory twice |

A round is a value with a method `run`, so the simulator runs it at once and delivers the result up to 100 ms later. A plan is then always a little old. Each change carries its range's generation, and is dropped if that has changed,
if an operator has placed the range since, or if its target has stopped taking replicas.

I had guessed a microsecond of planning for each range. It is three or four, so rounds are now 10 µs apart for each range, and take up to a third of a core at a low priority.

That left three stalls in the model. I guessed their causes from the code, without a profile, and was right about one.

| At 60,000 ranges | Took | The change | Now |
|---|---|---|---|
| Listing the nodes, which the console does every second | 20 ms | Each node's totals are kept as ranges change | 0.3 ms |
| A new leader's first seconds | 69 ms | It compares 1,024 routes with their rows in a step, and not all | 58 ms, so that was not the main cause |
| A node leaves | 15 ms | A count of unmatched bounds replaces one pass over the ranges | 16 ms, so nor was that |

A node that has lost its disk still costs two passes for each report that can be answered, and a deposed leader frees its tables on the node's thread. Neither was timed.

## A queue of moves

The first idea was to raise the two moves for each node in the plan, and hold the rest back. But a range takes one change at a time, and repair comes first. So a hot key in a range that was thirtieth in line could not have been split for a minute.
The rules therefore run as before, and those that move replicas then run again, with room for 32 more. Each round replaces the whole queue.

Queueing everything at every size was wrong in two ways.

- **Moves for load.** Fifteen new toy nodes took 64 s to come to rest when those were queued, and 12 s when only moves for bytes were. Load just after a split is a guess.
- **Small clusters.** Their rounds are 200 ms apart, and a real move takes longer than that, so a queue buys them little. Repairs are always queued, and other moves only one for each hundred ranges.

The second choice had another motive, which should be on record. Two scenarios on 15 nodes failed with the queue. Over 25 seeds of the toy's noise, `a_hot_key_finds_the_one_large_node` failed 12 times with it and **7 times without**,
and `a_hot_key_gets_a_range_and_a_leaseholder_of_its_own` 13 and **14**. So their limits, of 20% from even and of three further splits, hold for the toy's one seed and not in general. They are unchanged.

What limited a real cluster of small ranges was something else. 25 real nodes spread 500 ranges in 134 and 138 s with the queue, and in 90 to 159 s without. Each move was waiting for [a timer](snapshot-speed.md#what-each-step-gained).

## Idle connections

Connections between nodes were never closed, so they tended to all pairs: a node of 400 had 111 after a little load, and more with time. One that has sent nothing for a minute or two is now closed.
The difficulty is that a killed process closes its sockets just as cleanly, and routers rely on that hint to fail over at once. A message of farewell would tell the two apart, but so does the silence before: an end
after half a minute without a frame raises no alarm. A frame that crosses the closing is lost, as any frame may be. The test of this found [a bug](bugs/bug-227-claim-outlives-connection.md).

## The audit

One client drives an audit, and it kept 64 scans under way, in order of key. That is too few for 400 nodes, and neighbouring ranges often share a node. It now keeps four under way for each leaseholder, up to 1,024, and the nodes take turns.
Against a stand-in for 200 nodes, each with four threads and a run of 40 ranges that take 100 ms each, that went from 53.9 s of simulated time to within 1.2, where the floor is 1.0. That layout is the worst case for the old order.
No real cluster of that size was tried. A tree of drivers was not needed: the client handles one small reply for each range.
