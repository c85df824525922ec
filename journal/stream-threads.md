# A stream's thread lets its work gather

**Decision.** The threads for streams stay. A busy one looks at its sockets only every so often: 2 µs for each request that is under way on it, and at most 1.5 ms. With fewer than 50 requests it waits for nothing.

**Status.** In use. It follows [packed-requests.md](packed-requests.md). The stream took 1.20 times the Rust client's CPU in one run, where the must is 1.3. **It costs a busy stream about 2 ms at the median.**

**Prior art.** Interrupt coalescing in network cards; [the node's own cadence](cadence.md).

## The problem

The standard mix took 1.48 times as much server CPU through streams as through the Rust client, and no run had shown that the streams' own threads gained anything.
On a quiet machine 42% of those threads' time was the kernel's, and no function of ours had over 3%.

A crowded machine gave the clue. With the same load on each thread, they took 16 µs for a transfer there, against 26 on the quiet one. A thread that must wait for a core finds more work each time that it runs.
Left alone, it is woken by each message of requests and by each node's replies, and writes a message for each.

## Options

Five nodes and the generator on 32 quiet cores, with a million accounts, at 150,000 transfers a second for 10 s. The builds had no LTO. **Each row is one run,** on a new lab, and was verified. CPU is in µs for a transfer with its reads.

| | All | Streams' threads; sessions' | Against the Rust client | Commit p50, p99, ms | Steal, cores |
|---|---|---|---|---|---|
| *The first host:* the Rust client | 51.7 | 11.1 in sessions | | 12.6, 16 | 0.0 |
| Streams on the pool, each with a router and links of its own | 97.3 | 39.5; 10.8 | 1.88 | 16.0, 20 | 0.2 |
| Streams on their own threads, as before | 80.9 | 26.8; 10.6 | 1.56 | 15.4, 19 | 0.0 |
| Gathering for up to 0.5 ms, on tokio's scheduler for several threads | 71.2 | 19.8; 8.6 | 1.38 | 17.2, 22 | 0.0 |
| For 1 ms | 60.8 | 13.6; 7.0 | 1.18 | 22.4, 39 | 0.0 |
| For 1.5 ms | 54.1 | 11.0; 5.9 | 1.05 | 30.4, 58 | 0.0 |
| *The second host:* the Rust client | 55.8 | 11.6 in sessions | | 13.0, 16 | 0.0 |
| No gathering, on the scheduler for one thread | 84.2 | 26.3; 10.8 | 1.51 | 16.0, 21 | 0.8 |
| Gathering for up to 0.75 ms | 75.8 | 20.8; 9.3 | 1.36 | 17.9, 31 | 1.9 |
| For 1 ms | 74.4 | 19.5; 8.9 | 1.33 | 18.0, 31 | 1.2 |
| **For 1.5 ms** | 66.7 | 15.4; 8.2 | **1.20** | 18.0, 26 | 0.7 |

The rows of 1.5 ms waited 2 µs for each request, and the others 1 µs. So the threads themselves gain a sixth, and gathering a further fifth. The aim of 1.1 was reached only at twice the latency.

The wait goes by the requests under way, and not by their rate. A client that sends one request at a time can have a high rate, and would lose most of it to a fixed wait.

A turn's replies are dealt out to their sessions on the thread that last brought calls. A thread that gathers declines that job, or routing clients would wait for it too.

## What failed

**The first version's latency grew far faster than its wait.** The sleep was in the hook that runs before a worker parks. If another thread had woken one of its tasks meanwhile, that worker went back to work without asking for its sockets' events,
and then slept again. The node's own replies do that in nearly every turn. I found this in tokio's source, whose scheduler for one thread always asks.

## What it costs

- Requests that are stuck, or answers that a client leaves unread, count as under way. Other streams on the same thread then wait up to 1.5 ms in each direction, and gain nothing by it.
- Clients that keep a fixed number of requests under way were not timed.
