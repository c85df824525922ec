# Packed requests, and lists of commits

**Decision.** A plain transfer or a strong read is encoded by the thread that submits it, and its router keeps only those bytes. At the node, plain commits go to the tenure in lists, as reads did, and their records come back
as bytes. Each of the libraries' streams is served on one thread, where the gateway has a router and links of its own. What a client sends and gets is byte for byte what it was.

**Status.** In use. **The generator was to halve. On a quiet machine it fell by a fifth,** from 7.7 to 8.0 cores to 6.2 at 500,000 transfers a second. The sessions' threads took 6.7 to 7.1 µs there, where they had 7.3 at 400,000.
The stream missed its target too, until [its threads let their work gather](stream-threads.md): it cost 1.48 times as much as the Rust client, and was to cost 1.3. Relays were not timed against direct sending again.

**Prior art.** Late materialisation in column stores. Header prediction in TCP, where the usual case has a short path and all else goes the general way. A reactor for each thread, as in Seastar.

## The problem

At 400,000 a second, sessions took 7.3 µs for a transfer with its reads, and the generator 6.1 of the machine's 32 cores. [The last round](packed-calls.md) had packed replies and relays. But the node's thread still fetched each
transaction, weighed and hashed it, and encoded its record. A client still moved each request as a value through four lists and a table.

## How it was measured

*Quiet* is five nodes and the generator on 32 cores that ran nothing else, with 5 million accounts. *Crowded* is 200,000 accounts in memory, while builds kept 50 to 300 threads runnable. The builds that are compared there ran
at the same time, so that they met the same crowd. **Every figure is of one run, built without LTO.** The crowded ones are CPU samples, in µs for a transfer with its reads, and they show direction only. Every answer was verified.

## What was built

| Change | How | What it gained by itself |
|---|---|---|
| **Commits in lists** | A session's thread finds each plain commit's range and its compartments at the bulkheads. The node takes a permit for each, by the same rules as for a single one, and asks once whether the range may serve | Not timed alone. On one crowded node, with later changes to that thread, it took 8.0 µs against 8.9 |
| **Records as bytes** | The tenure's thread encodes them into the list that rows go in. A list in commit wait is sorted, and gives up each answer at its own time | With the row above |
| **Requests as bytes** | The client's queue holds encodings. The router reads the key, and keeps a note in the pages that it has for [prepares](../crates/core/routing/src/router/first_copies.rs). A rejection, a silence or old age decodes the request into the ordinary table | Quiet, with 11 senders: 6.2 cores, against 7.7 to 8.0 in another lab. Crowded, with one sender: 9.6 µs against 12.2, where the nodes' unchanged threads ran a third slower beside the first |
| **Threads for streams** | A stream's connection, a router and its links share one thread. Reads of accounts have a hand-written codec | Crowded, at 25,000 a second: 41 µs on the threads for clients, against 43. That is no gain |
| **And other nodes' gateways on the sessions' threads** | [By itself this had gained nothing](packed-calls.md#the-libraries-stream) | 36 µs in the same trial |
| **Decoding in place** | The list's room is found before the call is built | A hot loop over 128 reads: 26 to 29 ns for each, against 54 to 64. Replies stayed near 50 |
| **A search by 64 bits** | Finding a key's range compared 128 bits, for which the compiler uses branches | A hot loop over 68 ranges: 12 ns against 37 |

The lists are safe for the reasons that [lists of reads](sessions-and-lists.md#lists-of-reads) are. A commit that must wait at a bulkhead or for a turn leaves its list, and waits as any other does.
One test offers the same commits both ways, and requires the same ones to be taken and refused in each turn. Another holds packed requests to the same copies and results as others, under eleven kinds of leader.

## What failed

**A short path for values gained at most a fifth, and was dropped.** It made one look-up in the router's table in place of five, and encoded each call straight from the submitted request. The two functions that were left took 400 ns a request.
Their hottest instructions were loads from the stack, just after a request had been written there in pieces of other sizes. Such a load must wait for all earlier stores, and some of those had missed the cache. So the cost was in moving values at all, and the request became bytes.

**Fewer senders did not follow.** A cheaper client was to need half the threads, and so send half the messages. Seven in place of eleven took 5.7 cores, and sessions 5.9 µs in place of 7.1. But the busiest sender was at 85%, and the
p99 was 349 ms, in a run that also lost 2.6 cores to its host. The number of senders stays.

**The stream stayed dear.** Quiet, at 150,000 a second, the servers took 84.7 µs for the mix through streams, and 57 through the Rust client. The streams' threads had 28.5 of that, and the sessions' 10.6.
The earlier ratio of 1.35 was from a crowded machine at 60,000 a second. [Later runs](stream-threads.md) showed that these threads gain a sixth there, and how to make them cheaper.

**Pages were at first decoded after 100 ms, however full.** A crowded generator that had fallen that far behind then spent a sixth of its time on decoding, and so fell further behind. Only nearly empty pages go that early now. The change was not timed.

## What it costs

- A gateway's call to its own node is now encoded and decoded, so a large transaction is in memory twice.
- A node that serves streams has up to eight more connections to each node that it calls.
- A connection that opens a stream takes its single calls to that thread too, where they have one core and not the pool.
- Other nodes' gateways share the sessions' threads with routing clients.

## Refusals through a relay

On forty machines at 600,000 a second, relays failed 10 to 42% of transfers, and direct sending 0.1 to 3.2%. The cause was the merchant's range, but the router made it worse. It put every refusal that came through a relay down to the relay,
so it sent a second copy, which goes first in the leaseholder's queue, and avoided that relay for a second. A reason that only a leaseholder gives is final now. I found this by reading the code, and it has not run on separate machines.

## The client's methods

`Client` had 270 methods, and was exempt from the limit of 185. 94 were helpers that only one or two modules call, and those are functions of their modules now. No public name changed.
Types for an operator's steps, such as those of a restore, would take another 25 or so out of what a programmer sees, but would change every caller.

## Wrong guesses

- **That the router's look-ups were the client's cost.** They were about a tenth.
- **That a crowded machine could show a halving.** Scaled by the nodes' unchanged threads, its profile suggested one. The quiet machine did not.

## What is left

| Next | Why |
|---|---|
| Fewer messages | Each sender still sends every node a message in each millisecond. From the runs with eleven and seven, a sender costs the sessions about 0.15 cores |
| Replies that are never values | Decoding a reply, moving it and handing it over are the largest items left in the generator |
| Reads that stay bytes in a session | Each is still built as a call, checked, and then copied into its list |
