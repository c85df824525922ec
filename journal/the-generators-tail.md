# The generator's own tail

**Decision.** A sending thread of `tallydb bench` is given 240,000 requests a second, where [it had 340,000](cheaper-clients.md). The mix and its set-up are unchanged. Comparisons with older commits give both the same `--threads`.

## The problem

Once the log no longer stalled, clients saw a commit p99 of 38 to 50 ms at 300,000 transfers a second, while the leaseholders' own p99 was 20 ms in every run. The bad seconds matched neither audits nor flushes. The busiest sender used 92% of a core.

A request's latency counts from when it was due, so a sender that falls behind adds its own delay. A probe in the sending loop counted the requests that left late.

| 300,000 a second, 20 s | Commit p50, p99, ms | Left 10 ms late, in the worst sender | Servers' µs | The generator's cores |
|---|---|---|---|---|
| 5 senders | 16.6, 38.0 | 1.3% | 45.8 | 4.5 |
| 5 senders, and no huge pages in any process | 17.0, 42.1 | 1.6% | 46.6 | 4.5 |
| **9 senders** | 16.6, 23.6 | Under 0.1% | 48.6 | 5.9 |

Each row is one run on a quiet machine of 32 cores, of d4b7d399 with the changes to placement, built without LTO. At 450,000 a second, eight senders sent up to 5.6% of their requests 10 ms late. At 400,000, nine sent under 0.1% late.

## What it costs

Smaller batches cost the servers about 3 µs a transfer, and the generator a third more cores. So the lower p99 is a better measurement, and no gain of the database's.

## Wrong guesses

- I expected the first touch of huge pages, which [had stalled nodes before](stalls.md). Turning them off changed nothing, and a sender's loop seldom paused for 12 ms. It falls behind little by little.
- Earlier entries put slow seconds down to audits and flushes. Some were, but an audit also takes cores from a sender that has none to spare.
