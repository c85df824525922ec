# Security

**Decision.** Tokens' hashes live in one replicated row that every node reads each second. Time is authenticated with a key from TLS and an HMAC. One release learns to read a format, and the next writes it.

**Status.** In use.

**Prior art.** Network Time Security (RFC 8915); bearer tokens (RFC 6750); two-phase deployment of format changes.

Every port was open to whoever reached it. The constraint on closing them was the main job: a transfer has
a few tens of microseconds, and ε is paid twice by every commit. Only the chosen options were built, so the
others have reasons and no numbers.

## Where tokens live

| Option | Verdict |
|---|---|
| Signed tokens, checked without a store | They cannot be revoked without a list, which is the same problem again |
| A row for each token, read on use and cached | A stranger's guesses become reads, and an open stream must poll for itself |
| In the directory's briefings | Puts secrets and a clock of their own into the protocol code |
| One row, which every node reads each second | Chosen. It is an ordinary read and compare-and-swap, with no new message |

A check is then a SHA-256 and a look-up for each HTTP or gRPC request. A routing session is checked when it
opens and when the copy changes, so a call on it costs one `match`. Over 20 revocations on five nodes, the last
request let in by another node came 0.05 to 0.96 s after the answer.

A node that cannot read the row must choose between a revoked token and an outage. Stopping at once would turn
every election of the directory into one. Never stopping would let a partition keep a token alive, since any
replica serves the past. So it stops after a minute. The first tokens need a way in that is not the row, and so does a lab
that has to heal a partition: that is the root token. A client certificate would have done, but then clients
would hold something signed by the nodes' authority.

Since that lets three machines stop a large cluster, it was looked at again. None of these was built:

| Option | Verdict |
|---|---|
| Go on while the directory is down, since it can revoke nothing then | From one node, down and cut off look the same |
| Trust the copy for good, and acknowledge a revocation only once every node has it | One dead node then keeps a stolen token alive, and nobody can revoke while the directory is down |
| A copy of the row in every cell | A revocation must reach them all, so any cell's loss blocks it |
| Stop, and say so sooner | Kept, with a metric and an alert. `tallydb_ready` had stayed at 1 on a node that refused every token |

## Time

TLS over TCP would put retransmissions into the round trip that bounds ε. Signing each answer with the
server's key would put a signature into it. So the design is that of NTS: TLS once, for a key, and then an HMAC.
A lab's ε was 4.06 to 4.07 ms with it and without.

All time servers have one subject. As first sketched, a node checked only that, and one stolen key could have
answered for all five. It now checks the host's name too.

## What it costs

Runs taken one after another on a busy machine were useless: 242, 265 and 302 µs a transfer in the clear, and
305, 293 and 179 with TLS, the last while overloaded. Running the two labs at the same time gave 0 to 4.5% more,
1.8% on average, and a profile gave 2.4%. [docs/operators/security.md](#the-cost-side-by-side) has the runs.
Calls and frames were batched already, so there are few records to seal.

## Formats

| Option | Verdict |
|---|---|
| Refuse any other version, as before | No upgrade without stopping the cluster |
| Agree on a version for each connection | Log entries and snapshots are passed on as bytes, so two nodes cannot agree for the rest |
| A cluster version that an operator raises | Works, but needs a replicated switch that every encoder consults |
| One release reads a format, and the next writes it | Chosen. Each side checks one number |

## Wrong guesses

- That ending a revoked client's stream was enough. The client took the node for dead, and reported `unavailable`
  at its deadline. It now waits for a session to be accepted before it sends, and answers its own calls if not.
- That a release which can read a disk may open it. One that skipped a release marked the disk as its own, was
  refused by its peers, and left a disk that the old release refused. The disk now remembers what its last release read.
- That three empty disks would be filled from the other two once all five nodes were up. They are not, by design, until
  one of them restarts. The runbook says so.
- That a library's `rustls` feature was harmless. `ureq`'s brought in a second provider of cryptography.

## The cost, side by side

About 2% of the nodes' processor time. A secure and a plain lab ran the standard mix side by side,
so that both met the same noise: five nodes each, 15,000 transfers and 70,000 reads a second, for
20 s, on a 32-core machine with a load average of 60 to 120. Commit b47c3f8.

| µs of the nodes' time for each transfer, its reads included | Run 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Plain | 181.5 | 297.9 | 243.2 | 227.3 |
| Secure | 180.7 | 311.4 | 248.0 | 227.3 |

In a profile, TLS and hashing were 2.4% of the samples. ε was 4.06 or 4.07 ms either way. These are
low rates with small batches, and say nothing of latency. To time it on a quiet machine, run
`benchmarks/run.sh` with and without `SECURE=1`.
