# The way in: a stream for any language, and cheaper reads over HTTP

**Decision.** One bidirectional gRPC call carries tagged requests in batches, and answers each as it finishes. A strong read
over HTTP skips the router. A read of many accounts wakes its task once.

**Status.** In use. A single HTTP read costs 46 to 49 µs, which misses the target of 45. [cheaper-clients.md](cheaper-clients.md) has later figures.

**Prior art.** Tagged pipelining in IMAP and 9P; TigerBeetle's clients, which batch without a timer.

Only the Rust client reached the headline figure, because only it put many requests in a message. A read cost about 4 µs
that way and 55 to 60 over HTTP, and the standard mix has almost five reads for each transfer.

All figures here are of five nodes and the load on 12 cores. The machine's other 20 cores, its memory and its disk were busy
with builds, so CPU per request can be trusted, and latency cannot.

## The stream

Only the last of these was built. The others were reasoned about.

| Option | Against it |
|---|---|
| Publish the routing protocol | Every language would need the router, which is 1,700 lines and decides whether a failed write may have happened |
| Batch calls, which exist | A batch is answered when its slowest item is, so one range in failover holds up the rest. Reads in one call share a snapshot, which costs a second round trip |
| A stream with answers in order | The same blocking |
| A stream with tags | A client needs a map from tags to callers |

The standard mix on 500,000 accounts, in one lab, in this order, for 6 s each:

| Offered/s | Way | Committed/s | Refused | CPU per transfer | Of that, serving clients |
|---|---|---|---|---|---|
| 60,000 | Rust | 59,829 | none | 141 µs | 22 µs |
| | Stream | 59,794 | none | 143 µs | 44 µs |
| 100,000 | Rust | 97,255 | none | 87 µs | 12 µs |
| | Stream | 99,265 | none | 91 µs | 30 µs |
| 200,000 | Rust | 123,111 | a sixth of transfers, and most reads | 70 µs | 6 µs |
| | Stream | 101,611 | none | 94 µs | 25 µs |

The totals flatter the stream, since flushes happened to fall in the Rust client's runs. The last column is the fair one: the
gateway adds about 20 µs to a transfer with its reads. None of these runs had a p99 under 50 ms, by either way. The last row shows
what backpressure does to an open loop: nothing is refused, and requests wait for seconds in the client's own queue.

A second lab put the stream first, on cold caches. Of 120,000 offered it committed 83,625 a second, and the Rust client then
118,774. So at saturation the stream reached 70% and 83% of the Rust client's rate, in one pair of runs each. In that lab, unary
calls could not keep up with 10,000 a second: gRPC committed 9,309 and HTTP 6,574. The generator took 2.4 and 2.9 of the cores
in those runs, and may have been the limit.

Three choices inside the stream:

- **One window bounds two things.** A request counts from its start until its answer is taken for sending. So the limit on
  work under way is also the limit on answers that a client leaves unread.
- **A stream has no task.** It reads requests only when it is polled for answers. [server.md](server.md) rejected that for
  routing sessions, which could be left holding part of the inbox's allowance. A stream waits for nothing that is shared.
- **The status that ends a stream has no `tallydb-code`.** Elsewhere `unavailable` promises that nothing happened, and a client
  library could take that for a promise about the requests that got no answer.

## Reads over HTTP

`wrk` in a closed loop on 200,000 accounts, with 256 connections to each node for single reads and 32 for batches. Old and new
alternated, in runs of 5 s. The new binaries have other changes too; in one run without the two below, they cost 63 and 7.4 µs.

| CPU for each account read | 71188b4 | Now |
|---|---|---|
| One to a request | 54.6, 55.6, 56.9 µs | 46.8, 48.8, 46.1 µs |
| 100 to a request | 6.7, 7.1, 6.8 µs | 5.5, 5.5, 5.4 µs |

Half of a single read is the kernel's. Of the rest, allocation and axum's layers were the largest parts: each layer boxes a
future and clones a service. The shortcut (`server/src/http/shortcut.rs`) takes only requests that every layer would have
let through, so it adds no second place where a request can be refused. What is left is mostly system calls, for the client's
socket and for the gateway's small messages to other nodes.

## Wrong guesses

- **One call for each range, in a read of many.** A hundred accounts lie in 40 to 70 ranges, so that would save few calls, and
  a gateway already sends one message to each node. The profile showed a future, a channel and a wake for each account
  instead. No new request was needed.
- **That a batched read cost 14 µs.** It did, at 400,000 accounts a second, where 40% of the time went on waking threads. The
  same code cost 7 when saturated. A single read likewise cost 100 µs at 60,000 a second. A figure for CPU per request means
  little without its rate.
- **That `tallydb dev` was slow to start because of the election timeout.** Campaigning at once changed nothing by itself. A node
  first waits out twice the limit on clock uncertainty, and both waits had to go. It now serves in 0.6 s, and in 1.5 s when
  it resumes from a directory.
