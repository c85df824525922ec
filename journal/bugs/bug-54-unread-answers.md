# Bug 54: unread answers took memory without bound

Found by: the audit of 4ba760e.

## How it showed

Twelve connections of health checks, with no token and no HTTP/2 window, took 2 GB of a node that was to aim for 512 MiB. So did
an auditor's unread reads of keys, look-ups in a stream, or routing sessions. None of them was ever dropped.

## Cause

Requests were counted, and the bytes of their answers were not. The only timeout was TCP's, which a client that answers pings never meets.

## Fix

`crates/io/server/src/unsent.rs` charges each answer to its connection wherever it waits, until the transport drops the bytes.
A connection has a share of one budget, beyond which it is refused and the answers to its reads are shed. Slow readers are
evicted when the budget runs short, and so is a connection on which any answer stands still. Strangers have a small budget of their own.
[security.md](../../docs/reference/limits.md) has the numbers. And a process reads only 16 long lists of a hold's captures at once, since
a look-up cannot be weighed before it starts.

## Test

In `crates/tallydb/tests/ports/slow_clients.rs`: `a_stranger_cannot_leave_many_answers_unread`,
`unread_answers_are_held_to_the_budget_and_others_are_served`, `the_sessions_of_one_connection_share_its_budget` and
`a_client_that_answers_pings_and_reads_nothing_is_dropped`. The unit tests of `unsent.rs` check the shares and the eviction,
and `tests/faults/unread_answers.py` the memory of a real node.

## Cost

Each response takes two more allocations and two locks of its connection, and a stream's answers are copied once more. That was not timed.
A client that stops reading one HTTP/2 stream for two minutes loses the whole connection. On a small node, a client that asks for many
large answers at once is `overloaded` sooner.

## Attempts to break it

**Sessions' own messages were not counted.** An auditor sent 250 sessions one message of 4 MB each, and a node that was to aim for 256 MiB took 1.2 GB,
for as long as the sessions lasted. That was so whether the messages were finished or not, since tonic keeps its buffer, and for streams of reflection too.
A session's messages are now read by `crates/io/server/src/grpc/session_body.rs`, which charges each to the same budget and keeps no buffer.
Reflection takes 16 KiB. `tests/faults/session_messages.py` has the three cases. It costs two or more locks for each message over 4 KiB, which was not timed.

The fix also broke gRPC's errors: see [bug 99](bug-99-grpc-errors-lost-their-trailers.md).

Honest clients were not cut off, on nodes of 256 MiB that drop a stalled client after 12 s. For 30 s, 40 streams of the feed took 128 KiB a second each, and
a session and a stream stood idle. Before that, routing clients sent 60,000 transfers and 280,000 reads a second, and none was refused.

Sessions took messages a byte at a time, and ended on compressed, oversized, empty, cut and malformed ones. But a message's buffer was made when its length was announced, so a thousand
sessions that each sent six bytes added 150 MiB or more before their connection was closed. It now grows with what has come.

**Idle sessions were not counted.** An auditor opened 64,000 on four connections, and a node that was to aim for 256 MiB took 1,336 MiB. Other things that stay open
did the same: 63 KiB for each idle connection, with no token, 36 for a stream of reflection, and 44 for a request with a large head whose body never came.
`crates/io/server/src/connections.rs` now charges every connection and open request to its token's share of a budget. A limit for the node alone would have let one token crowd out
all others. Strangers' connections are limited in number, and the oldest makes room for a new one. HTTP/2's window follows `memory_mib` too.
The tests are `a_token_cannot_open_any_number_of_sessions_and_leaves_room_for_others` in `crates/tallydb/tests/ports/costly_calls.rs`, the unit tests of
`connections.rs`, and `tests/faults/idle_sessions.py`.

That costs an allocation for each request, and three locks if its connection has another open, which was not timed. One token can have 24,000 requests open on a node of 4 GiB, and 1,500 on one of 256 MiB.
A connection's window is 8 MiB by default, where it was 16.

**A stranger could not be closed before its TLS handshake had ended.** So 530 sockets that sent nothing kept every new client, and `/healthz`, waiting for 27 s on a node of 256 MiB.
An eviction now ends the handshake too: `a_stranger_that_never_begins_its_handshake_makes_room_for_new_connections` in `costly_calls.rs`.

The limit on strangers can meet honest clients too. A program that opened 1,000 TLS connections at once, and took 3 s to send its first request, lost about 490 of them on a node of 256 MiB,
and none on one of 512. They were closed before any request. A longer wait than 2 s would let strangers delay new clients for as much longer, so it stays.

**Reads gathered rows without limit.** 360 reads at once, of 256 keys with 60 KB each, took a node of 256 MiB to 1,207 MiB. `crates/io/server/src/api/metered.rs` now charges
each row to a budget as it arrives, and `large_reads_are_held_to_the_budget_and_small_ones_pass` checks the count. Reads of many rows take the size of each, and wake their task more often,
which was not timed.

## Answers on their way

Floods of reads of the largest values still took a node of 256 MiB to two or three times that. A read of one key weighs one, though its answer may have 64 KiB, and an answer was
charged only once it reached its session or its request. Weighing every read as its largest answer would let a default node take only 2,048 reads of small keys at once.
So each place that holds answers now counts their real bytes:

| Where | What happens at the limit | Test |
|---|---|---|
| From the engine to the sessions | The engine's threads wait (`crates/io/server/src/transit.rs`). Half the room is kept for look-ups, and the cluster's own queries never wait | `the_answers_on_their_way_from_the_engine_fit_the_budget_and_look_ups_pass_them` |
| Replies with a cached row | Nothing: copies of a value share its bytes | `the_copies_of_a_long_string_share_its_bytes` |
| Commit wait | Large rows and pages are shed, and records never | `large_values_in_commit_wait_are_held_to_a_budget` |
| Peers' frames | The connection waits | `peers_replies_wait_for_the_node_by_their_bytes` |
| Gateways' sessions, which had 32 MiB each | They share a budget. Large replies are shed, except for a gateway that keeps up | `all_gateways_share_one_budget_and_one_that_keeps_up_is_served` |
| From a connection to the gateway | The connection waits | `a_transport_waits_while_the_pool_is_behind_with_large_replies` |
| From the gateway to a request's task | Large reads are `overloaded`, and writes never | `large_answers_that_nobody_takes_are_held_to_a_budget` |

Every wait is for a thread or a task that itself waits for no client and no disk. Tonic also kept a buffer for each session, as large as its largest batch of replies, so those now go past it.

That left under 100 MiB in use, by a sampling profile, in a process of up to 338. The rest was the allocator's, and about 50 MiB of it went with huge pages,
so a small node does without them. `tests/faults/large_reads.py` gives the highest peak of three nodes of 256 MiB, on a debug build:

| Flood | Before | After |
|---|---|---|
| Reads of 256 keys | 532 | 263 |
| The same, with a first key that is absent | 774 | 279 |
| Routing clients' reads | 445 | 266 |
| Scans of keys | 328 | 184 |
| Pages of an account's history | 299 | 262 |
| Look-ups of large transfers | 317 | 233 |
| 960 sessions that each read 1 MiB and stay | 407 | 140 |

**Cost.** A long key or value has 16 more bytes, and its copies count references. The node's thread takes a lock a few times each turn, and a small node has more page faults. None of that was timed alone.
[Measured together with the other fixes](../earlier-benchmarks.md#what-the-fixes-of-bugs-cost) at commit 63b4100, the budgets refused nothing at 200,000 transfers and 930,000 small reads a second.
There the threads that serve clients took 15.6 µs for a transfer with its reads, against 16.4 before any fix, and at 100,000 a second 28.7 against 28.3.
At 5,000 they took 224 against 131, but the other busy threads took more too, probably because of [the log's syncs](bug-102-damaged-framing-costs-a-store.md#cost).
Large reads are `overloaded` sooner.

**Tried and failed.** With shedding alone, a flood of reads of 256 keys got no answer at all, since one shed value fails its whole request. So a request's keys are weighed in advance,
each as large as the first, and most refusals come before any work. A flood whose first keys are small gets round that. It stays within the memory, but few of its requests succeed.

## Attempts to break the budgets

**The advance refused ordinary reads.** A read of one large value and 255 small ones, 66 KB in all, was charged 16 MiB. So an idle node of 256 MiB refused about half of four at once,
and now and then one of two of the largest reads, where it had served them all. The estimate now only makes a request wait its turn, for up to a second, and is apart from the count of real bytes:
`small_reads_whose_first_value_is_large_are_all_served`. All of 24 at once are served. It costs a wait: such a node runs one of those reads at a time, and a default node sixteen.

**Refusals were not counted:** see [bug 147](bug-147-refusals-pile-up.md).

The largest scans, reads of balances, statements with details, look-ups of holds, pages of the feed, audits and backups were all served, four at once, on idle nodes of 256 and 4,096 MiB.
So was SQL on the smaller. Floods of look-ups and statements over streams, gRPC and HTTP left nodes of 256 MiB under 280.

Floods of reads of one cached value of 64 KiB, with and without send pacing, held the engine's threads no longer than to delay a transfer by a second, as before.
Only the log's thread can be taken for a hung disk, and it never waits for room. Each test in the table above fails when its limit is taken out, but for that of shared bytes, which was not tried.

Reads that wait their turn were tried again on idle nodes of 256 MiB. Four of the largest reads at once were all served, and so were 24 with one large first value.
But two of the largest at once were both `overloaded` when their first value was small, so that neither took a turn. Before the budgets both were served, and one alone still is. That cost remains.

## Small nodes

Each place was bounded, but floods of reads of the largest values still took small nodes beyond their fifth. There were two causes.

- The allocator kept what was freed, and a flood frees more between two looks at the process's size than a small node has to spare. A node of less than 1,024 MiB now gives freed memory back at once (`crates/tallydb/src/memory.rs`).
- The budgets for reads have floors, which did not fit beside the caches. Such a node's caches now take only what those budgets leave: 69 MiB of 256, where they had 160, and 240 of 512, where they had 320.

These are the highest peaks of three nodes, on a debug build and a crowded machine:

| Flood | `memory_mib` | May take | Before | After |
|---|---|---|---|---|
| `tests/faults/large_reads.py mixed` | 256 | 307 | 301 to 307 | 219 |
| `tests/faults/large_reads.py relay` | 256 | 307 | 302 to 349 | 209 |
| `tests/faults/sustained_reads.py` | 256 | 307 | 436 | 256, 267 and 293 |
| The same | 512 | 614 | 613 and 642 | 320 |
| The same | 1,024 | 1,228 | | 1,079, with neither change |

`a_small_nodes_budgets_fit_beside_its_caches` checks the sum.

**Cost.** A small node caches less, and takes more page faults: half as many again at 5,000 transfers and 23,000 reads a second on nodes of 256 MiB. The processor time for a transfer was 446 to 886 µs in three runs,
against 426 to 628 before, on a machine too crowded to tell them apart. The sustained flood read a quarter less on nodes of 256 MiB, and half as much on nodes of 512.

**Tried and failed.** With a lighter sustained flood, smaller caches alone left the peak at 346 MiB. Giving memory back at every look left it at 320, and giving it back after 10 ms at 300.

A release build was later tried on nodes of 256 MiB, on a crowded machine. In five runs of `tests/faults/sustained_reads.py` the highest peaks were 263 to 308 MiB, so one passed the 307 that are allowed.
With such a flood for 25 s beside 3,000 transfers a second, they were 304, 308 and 311. The transfers alone took 156.

Caches of 40 MiB, in place of 69, gave no margin either: beside those transfers, the highest peaks of four runs were 297 to 324 MiB.

## Where the rest was

A sampling profile of the heap, during `tests/faults/sustained_reads.py`, found two causes that no budget covered. The values themselves were only about 20 MiB.

**The allocator's pages.** Nodes that peaked at 224 to 250 MiB never had more than 116 in use by Rust code, beside 45 of program text and 10 of RocksDB's cache. Mimalloc gives each thread its own pages, of up to 4 MiB,
for each size of block, and gives back only a page that is wholly free. On a node of less than 1,024 MiB, a block of more than 80 KiB now has a page to itself (`crates/tallydb/src/memory.rs`).

**The reads that waited.** Their limits were numbers that suit a large node, and did not follow `memory_mib`:

| Where | The most in the profile | Now |
|---|---|---|
| The admission queue | 24 MiB | 128 reads for each MiB of `memory_mib`, where it had 131,072 on any node |
| Waiting for the engine | 22 MiB | 64 for each MiB, where it had 65,536 |
| Batches of replies, with their spare room | 28 MiB | A turn takes a weight of 32 for each MiB, where it took 65,536. A batch that waits gives up its spare room, for which it was not charged |
| Waiting for a lease, or for a leader check | 16 MiB | A range's queues give their room back once they are empty. Their limits are the same |

These are the highest peaks of three nodes, in MiB, on a crowded machine. "After" is a debug build, and "before" is from the sections above and from the same day.

| Flood | `memory_mib` | May take | Before | After |
|---|---|---|---|---|
| `tests/faults/sustained_reads.py` | 256 | 307 | 250 to 308 | 199 to 208, in five runs |
| The same for 25 s, beside 3,000 transfers a second | 256 | 307 | 302 to 329 | 210 and 221 |
| `tests/faults/large_reads.py`, the worst of its eight | 256 | 307 | 209 or more | 200 |
| `tests/faults/sustained_reads.py` | 512 | 614 | 320 | 314 |
| The same | 128 | 153 | 274 and 300 | 183 |

**Test.** `a_small_node_gives_back_a_large_block_though_its_neighbours_are_in_use`, `the_reads_that_wait_follow_the_memory`, `a_small_node_queues_few_reads_and_goes_by_their_number`
and `a_batch_that_waits_keeps_no_more_than_it_is_charged_for`.

**Cost.** On a node of less than 1,024 MiB, a burst of reads is `overloaded` sooner, and each large block takes page faults, a system call and at least 576 KiB of addresses.
At 3,000 transfers a second on nodes of 256 MiB, a transfer took 681 µs of processor time in one run, against 548 and 669 before, on a machine too crowded to tell them apart.
On a larger node each allocation has one more comparison, which was not timed.

**Tried and failed.** Mimalloc's own settings for keeping and collecting pages left the peak at 238 to 247 MiB.
Pages of their own for all blocks of 32 KiB or more, and so for each large value, brought it down to 174, and to 156 on a node of 128 MiB. But loading many such values then took three times as long,
and the commits of `tests/faults/large_deletes.py` failed.

## Still open

The budgets for reads had floors of 123 MiB together, and floods took a node of 128 MiB to 183, where 153 are allowed, and one of 64 MiB to 176.
They now have [one parent](../memory-budget.md), and fit in 128 MiB beside the caches. But an idle node takes 53 more. In two runs of `tests/faults/sustained_reads.py 128`,
the highest peaks were 170 and 209 MiB, on a crowded machine. Nodes of 256 MiB peaked at 182, where they had at about 200.

The fixes of [bug 306](bug-306-archive-memory.md) and [bug 307](bug-307-write-memory.md) were tried on it too. The highest peak was 182 MiB on a debug build, where it had been 217. Of that, 48 are the program's own file,
so what the node allocates is now within its fifth, but the whole process is not. A profile had 37 MiB of values on their way from the engine, and 12 in unsent answers. Their budgets are at the floors that the largest `Get` needs,
so the next thing to try is to send that answer in pieces.

A count of live blocks by size then showed that a node with 136 MiB of anonymous memory had 71 in use. So the limits that such a flood fills now fall faster than the memory, from 256 MiB down to 128.
These are the highest peaks of three nodes in `tests/faults/sustained_reads.py 128`, on a debug build whose own file takes 44 MiB:

| Limits | MiB |
|---|---|
| As they were | 178 |
| Half the room in transit, in commit wait, for gateways and for unsent answers | 164 |
| As they are now: 2 MiB in transit, 3 in commit wait, 8 unsent and 4 for cached rows, half the waiting reads, and two threads for look-ups in place of eight | 141, 144 and 152 |

That is within the 153, but with no margin. A release build with SQL peaked at 154 in one run, and at 192 before. So that case was still expected to fail.
On 4bfc0079 it held in all four runs of a release build with SQL, at 141 to 151 MiB, and it is now required to hold. The margin is still thin.
Floods of the largest `Get` still took such nodes to 185, and `tests/faults/large_reads.py get mixed --smallest` is expected to fail. Sending that answer in pieces is still untried.

It costs nodes of under 256 MiB a smaller cache, fewer look-ups at once, and earlier refusals. A read of many keys that is `overloaded` goes on with 32 at a time, so that the largest still fits:
`the_smallest_node_answers_a_routing_clients_read_of_many_of_the_largest_values`.

A node could refuse to start with so little. It does not, since tests and labs run many nodes of 64 and 128 MiB on one machine.

## Attempts to break the limits on small nodes

Three nodes of 64 MiB gave back every byte in 5,490 reads of up to 12 large values, through two kills, and their replicas agreed.
Under 48 clients that each read 1,000 balances at a time, none was refused, and anonymous memory peaked at 53 MiB (49 before). Reading the allocator wrapper found nothing unsound: mimalloc frees by address, and growth in place is bounded by `mi_usable_size`. The floods of the largest values were not measured again.
