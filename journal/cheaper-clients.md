# Cheaper clients, and what a gateway costs

**Decision.** A client prefetches a request before it handles the reply, and the generator uses fewer threads. The server keeps one pool of threads for all its clients.

**Status.** The aims were to halve the generator's 20 µs for a transfer with its reads, and to serve an HTTP read for 45 µs. Both were missed.

Unless it says otherwise, each figure is one run of 3 or 4 s, of five nodes and the generator on 16 cores, built without LTO, with every answer checked. The machine's other cores were busy with builds.
One binary cost from 19.1 to 22.2 µs at different times, so compare only within a row.

## The generator

It shares the machine with the nodes, so at 350,000 transfers a second each of its microseconds is a third of a core. A transfer with its reads is 5.7 requests.

| µs at 100,000/s | Before | A paged table in the router | And prefetching |
|---|---|---|---|
| Four threads | 22.2 | 21.5 | 19.2 |
| Two threads | 16.6 | 17.0 | 15.0, 14.5 |

- **Prefetching** gained a tenth. A request waits 10 to 30 ms for its reply, and has left the cache by then. Finding it was 9% of the profile, and calling its callback 3 to 5%.
- **The table** gained nothing that showed by itself, though filling a cold slot, which was 4 to 5%, left the profile. The wrong guess was that the 9% was hashing.
- **Fewer threads** gained a fifth here, since each wakes for fewer, larger batches. A thread now carries 230,000 requests a second, and not 150,000.
  With the 16 cores nearly full, at 130,000/s, it made no difference: five, three and two threads took 11.9, 11.7 and 12.1 µs.
- **A squeeze in the Zipf sampler** saves two of three powers, which were 3% of the profile. That is too little to time by itself.
- **Sending every 2 ms** took 18.3 µs against 19.5, and added 2 ms to the median. It was not kept.

What is left is flat: copying 8%, the allocator 7%, the router's index 7%, and waking threads 9%. Queues of submissions and completions, as io_uring has, would save a box, two locks and a reading
of the clock for each request. By the profile that is about 7%, for a second way to do what `Client::submit` does, so it was not built.

## The gateway

| Server CPU, in µs | Three threads for clients | One | Three, paced | One, paced |
|---|---|---|---|---|
| A transfer with its reads, by the Rust client at 100,000/s | 96 | 92 | 95 | 92 |
| The same by the stream, at 80,000/s | 129 | 123 | 134 | 116 |
| An HTTP read, at 80,000/s | 100 | 88 | 102 | 84 |

*Paced* means that a busy gateway takes one turn a millisecond. It gained nothing with three threads. One thread is cheaper, but it is a cap: the median HTTP read went from 40 to 234 ms. Neither was kept.

A thread of their own for routing sessions would have the gain without the cap, but a connection would have to move to it after its first request. At 130,000/s the clients' threads take 9 µs, of which
waking is 2, and that share falls with the rate. It was not built.

The stream adds about 23 µs to those threads: 35 against 12 at 100,000/s. Its answers are now kept small until they are sent. Copying fell from 13% of those threads to 4%, in profiles at different rates that
also differ by the router's table.

An HTTP read at 80,000/s took 67 µs on those threads, 20 on the thread for frames and 15 on the node's. Of the 67, half is the kernel's, and about a quarter, kernel included, is the hop to the leaseholder. None of our functions
has 3%. So no change to the HTTP code reaches 45 at such a rate. Untried: a runtime and a gateway for each thread, whose gain the second column bounds; and io_uring.

## Where it stands

One lab on 29 cores, with 500,000 accounts, at afaac6d8. Nothing was refused. CPU is µs for a transfer with its reads.

| Way | Offered/s | Generator's threads | Commit p50, p99 | Servers' CPU | Generator's CPU |
|---|---|---|---|---|---|
| Rust | 200,000 | 5 | 14, 21 ms | 68 | 17.2 |
| | 300,000 | 8 | 20, 37 | 51 | 16.0 |
| | 300,000 | 5 | 20, 81 | 51 | 14.0 |
| | 380,000 | 10 | 34, 102 | 43 | 15.4 |
| Stream | 200,000 | 5 | 20, 43 | 86 | 13.6 |
| | 260,000 | 10 | 37, 186 | 69 | 14.9 |
| | 320,000 | 10 | 41, 99 | 57 | 12.7 |

Within a p99 of 50 ms the stream held 67% of the Rust client's rate, in these coarse steps. At a p99 of 100 ms it held 85%. An HTTP read at 150,000/s took 90 µs, of which 61 were on the clients' threads.
Still fewer threads save the generator another 2 µs, but that run had a worse tail, so the default stays.

## A second round

The router's index now has one line for fourteen consecutive requests. A submission and an action are small enough to move without a call, the Zipf sampler takes a whole power, and a latency goes into one histogram and not two.
Together with [magazines](magazines.md), those took the generator from 6.5, 6.6 and 6.5 cores to 6.0 and 6.0, at 350,000 a second on 32 quiet cores. They were not timed apart. I had expected a third, from adding up the profile.

The number of threads matters more, since each sends every node a message each millisecond, and gets one back from each turn. In one lab, one run each:

| Threads | The generator's cores | The servers' threads for calls, µs a transfer | Commit p50, ms |
|---|---|---|---|
| 9 | 6.0 | 10.7 | 28 |
| 5 | 4.8, 4.7 | 8.7, 8.2 | 27, 27 |
| 4, which could not keep up | 3.9 | 7.0 | 55 |
| With no reads: 5 | 2.9 | 9.0 | 18 |
| With no reads: 2, in another lab | 1.7 | 5.3 | 18 |

So a thread costs the machine over half a core, and can send about 490,000 requests a second. It is now given 340,000, which makes six at this rate. That does not halve the generator: a saturated thread still takes 2 µs for a request, or 11 for a transfer with its reads.
Reads in lists would be cheaper, but a list is answered when its slowest row is, so they would be another workload.
