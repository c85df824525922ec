# Packed calls

**Decision.** A relay sends calls in parcels, which the sessions' threads encode. The leaseholder puts their strong reads on the lists that its own clients' reads go on.
Rows and the records of commits are encoded once, where they are made, and every later thread copies bytes. What a client sends and gets is byte for byte what it was.

**Status.** In use. The sessions' threads take a sixth less. **The generator was to halve, and fell by a sixteenth.** Plain transfers still reach the tenure as objects. None of this has run on separate machines.

**Prior art.** Label switching, in which a router swaps a label and leaves the payload unread. Late materialisation in column stores.

## The problem

On forty machines a transfer took 185 µs, against 123 on ten with the same load on each node. Above 25 nodes, four calls in five are relayed. Each was an object on two nodes' threads in each direction,
and was measured, encoded and decoded by the frames' threads on both. A relayed read also missed the lists, and a decision its way past the router's table.

A profile of ten nodes with relays forced on agreed. Copying was 18% of the node's thread, and the largest items after it that were not the tenures' were `Node::receive` and finding a relayed call's sender.

## What was built

| Change | Why |
|---|---|
| **Parcels.** A session's thread finds each call's range and leader, by a plan that the node publishes, and appends its encoding to that leader's parcel | The relay's thread numbers a parcel, and sees no call. A parcel mixes ranges and clients, so it is as full as a frame |
| **The leaseholder sorts.** It decodes a turn's parcels into one list for each range | By arithmetic, a list for each parcel and range would hold two reads on ten nodes, and one for each turn and range holds ten |
| **Admission at the leaseholder.** Relayed calls wait in its queue, and light ones skip the relay's | The relay's engine and prepares said nothing about the node that would do the work |
| **Replies as bytes.** A tenure's thread encodes rows, and the node's thread records. A relay swaps the id | A `Reply` fills two lines of the cache, and passed three threads, or seven with a relay |
| **A hand-written codec** for strong reads, plain transfers and their answers | Derived code copied a call out of each of its layers, and was a quarter of the sessions' threads |
| **Numbered permits** at the bulkheads, in place of a hash map by caller | Removing a permit was the largest item on the node's thread, at 3% |
| **Less for each request in a client** | A read's callback held a copy of its whole session. The Zipf sampler computed the power that its squeeze was meant to spare, since the compiler had hoisted it |

A relayed call's id is its parcel's number, its place, and the bits of its sender's id that say which copy it is. So the window against repeats counts parcels, and a leaseholder now knows a relayed call that is in doubt.
The node still decides everything. A parcel for a peer that it no longer reaches is taken apart, and one for a peer that has lost the lease earns redirects.

## What it gained

*Quiet* is 32 cores that ran nothing else, with five nodes at 200,000 transfers a second and 5 million accounts. The builds had no LTO, and alternated three times. CPU is in µs for a transfer with its reads.

| Quiet | Sessions | The node's thread; frames | All of the servers | The generator, cores |
|---|---|---|---|---|
| e2c73d36 | 11.2 | 19.6 to 20.4; 9.6 | 76.5, 74.7, 75.1 | 3.6 |
| With all seven changes | 9.1, 9.7, 9.5 | Unchanged | 75.5, 75.4, 74.9 | 3.3, 3.4, 3.4 |

The total did not move, since the look-ups of cold rows, which follow the moves of leases, happened to be dearer in the second row. **The changes were not timed apart.** These shares of a thread's samples say where each one acted.
They are from one profile of each build on a crowded machine, the first with LTO and the second without.

| Change | Thread | Before | After |
|---|---|---|---|
| Replies as bytes | Sessions | Sorting by client 5.5%, and encoding 5.6% | Copying into the message 1.7% |
| | The node's | | Dealing bytes out, and encoding records: at most 2.3% |
| The codec | Sessions | Decoding and checking in place 22% | 9% |
| Permits | The node's | 5.5% | Under 1.6%: no part has 0.4% |
| The client | The generator | Callbacks, their memory and their queue 10%; powers 1.7% | 4.4%; not among the first 45 items |

So the node's thread gained from the permits about what it now spends on replies.

## Relays against direct sending

Relayed calls were to cost at most 1.15 times as much as direct ones, on ten nodes of one machine at 150,000 a second. **That run was made only before these changes,** and relays met it already.
They were forced on by setting `RELAY_ABOVE` to zero, which also turns on a large cluster's pacing. Each row is one run. *Calls' threads* are the node's, the frames' and the sessions'.

| Ten nodes, µs | Build | All | Calls' threads | Bytes sent | Commit p50, ms |
|---|---|---|---|---|---|
| Quiet, 150,000/s: direct | b775d714 | 133 | 70 | | 30 |
| Relayed | b775d714 | 120 | 69 | | 33 |
| Crowded, 100,000/s: direct | b775d714 | 104 | 59 | 1,259 | 904 |
| Relayed, and 264,000 transfers failed | b775d714 | 131 | 80 | 1,700 | 5,059 |
| Direct | With parcels | 96 | 60 | 1,296 | 36 |
| Direct, with the relays' pacing | With parcels | 88 | 53 | 1,186 | 408 |
| Relayed | With parcels | 80 | 47 | 1,675 | 140 |

*Crowded* is 300,000 accounts in memory, while builds kept 70 to 90 threads runnable on the 32 cores. Runs that queue have larger batches, which flatters their CPU, so those rows show no ratio that can be relied on. Every answer in them was right.
Eight more at 40,000 a second were starved, and measured nothing.

**The threshold stays at 25 nodes.** No run shows relays to cost more than direct sending now, and with parcels they sent 0.31 packets for a transfer against 0.74, or 0.35 with the same pacing. Below the threshold direct sending has two hops fewer.
Whether forty machines do better directly is a question that only they can answer.

## The libraries' stream

The stream was to cost at most 1.3 times as much as the Rust client. On a crowded machine at 60,000 a second, four runs took 89 to 90 µs, against 66.5 in one run of the Rust client. **That is 1.35 times, and a miss.**
The threads for clients take 31 µs where the sessions' take 8. Three tenths of that is the kernel's, and no other item has 3%.

| Tried | Result |
|---|---|
| Counting a message's answers together, and not each in the shared histogram | Kept. Its two items were 1.1% of those threads, which is too little to time |
| Serving other nodes' gateways on the sessions' threads, as [a patch](patches/gateways-on-session-threads.patch) | 30.6 and 31.9 µs, against 30.9 and 31.9, alternately. I had expected the 2.5 µs that routing clients gained there |

Untried: the hand-written codec for a gateway's calls, which the profile puts at 1 µs, and a gateway for each thread.

## What was not built

| Option | Why not |
|---|---|
| Sorting a parcel on the frames' thread | Only the node can say whether a frame is to be believed, and a parcel is new. Lists would have to stay apart by parcel until then. Packed, a read is 15 bytes for the node's thread to fetch |
| A plain transfer without its operations, which the server would make from the memo | It needs a second kind of commit in every check that a client or a gateway makes. By the profiles it would save about 0.4 µs in the sessions, and as much in the generator |
| Commits in lists, as far as the tenure | Each needs a permit, and a list for one range would hold a few |
| A compact ring for first copies, ahead of the router's table | By the profile, about 6% of the generator, for a second place where a request can be |
| A queue of completions in place of callbacks | At most a sixth of the generator, which would then not measure the client that programs use |

## Wrong guesses

- **That the generator's cost was in a few misses of the cache.** Its first 70 items each took from 0.3 to 4%. The ones that I removed came to about a fifth of a profile, and a quiet machine saw a sixteenth. That profile was of a generator that had fallen behind, and so had far more under way.
- **That relays were dear on one machine.** They come with pacing, and with clients that talk to two nodes and not ten, which paid for them even before this.

## What is left

A third of the sessions' threads is the kernel's, for messages and waking. Each thread of the generator sends every node a message in each millisecond, and gets one from each turn, so longer turns and fewer threads are the next gain.
