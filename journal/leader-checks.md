# One leader check for each pair of nodes

**Decision.** A strong read waits for a quorum's answers to a check that names no range. An answer bears its node's count of *defections* from the asker, and counts for each range
whose last promise of a lease bore a count as high. `range/src/leader_checks.rs` has the protocol.

**Status.** In use. The read ceiling stays in each range's log, and the queues of things that wait were not merged.

**Prior art.** Raft's ReadIndex, in section 6.4 of Ongaro's thesis.

## The problem

The fix of [bug 29](bugs/bug-29-suspended-leader.md) gave each range its own checks. With 13 leases on a node, a turn with reads sent 52 messages and got 52 back. Each woke a replica, and each answer
had a quorum counted. An unsafe prototype had put that at 2 µs of a transfer's 75.

## The options

| | |
|---|---|
| One message that lists ranges and terms | Fewer bytes, and the same work for each range. Not built |
| A count of all the node's changes of term | The failover of one node would hold up the reads of every other. And a replica that is removed changes no term. Not built |
| **A count for each leader's node, of the promises that have ceased to hold** | Chosen. A new term, another trust and the closing of the replica all count |
| Heartbeats as the checks | They renew every lease and move every election timer, which is work for each range again |

A count says nothing of which range defected, so it voids the peer's promises in all of them. The leader sends heartbeats as soon as it sees a count rise. Moving one lease thus
costs the node's other reads one more round trip, and not up to 100 ms.

The quorum is still counted for each range, by the rule for admitted stores. A voter is worth what its promise said, or less if the range's store table objects to the store that answered.
A voter that has made no promise in this term counts for nothing, where a check of its own range would have counted it.

## What it gained

Five nodes and the generator on 16 cores of a shared machine (load average 85 to 100), 200,000 accounts, the standard mix at 60,000 a second for 4 s. The builds had no LTO, and alternated. Every run was verified.

| | CPU for a transfer, µs | Commit p50, ms | Read p50, ms |
|---|---|---|---|
| A check for each range | 112, 111 | 15.2, 13.0 | 8.1, 6.9 |
| One for each pair | 105, 111 | 13.1, 13.6 | 6.9, 7.3 |

That is within the noise, as 2 µs would be. What is certain is the count of messages: 8 a round, whatever the number of ranges.

## What failed, or was not built

- **Answering on the thread that reads frames.** [An unsafe prototype](patches/leader-checks.patch) bounds the gain, since it reports no defection and no clock. At 200,000 a second on 29 shared cores, in one run each, the median read took
  9.7 ms with it and 9.2 without, and those threads took 2.2 cores against 1.8. I had expected to save 1 ms. Under [heavy load](one-rule-for-batching.md) an answer waits for no slot anyway, and the quickest two of four peers
  are seldom both in a long turn. Under a light load it would double the packets.
- **Logging the ceiling as soon as a read is held,** so that the two waits overlap. It saves a round trip for the first read of an idle range. `an_abort_that_rests_on_the_lease_is_caught` then
  stopped catching its planted bug, on all 17 world seeds: the deposed leader no longer answered at all. A leader that may be deposed should log nothing for a read, since such an entry can
  [spoil an election](bugs/bug-97-deaf-leader-spoils-election.md).
- **One ceiling for each pair of nodes.** A range that is being read logs a ceiling at most every 0.6 s, and no read but the first waits for it. Under load that is one entry in 200. A ceiling for a pair would have to
  outlive wiped disks and follow replicas as they move, and a recovery reads it from the range's log. That would be a second replicated log.
- **Reading first, and holding the reply until the check ends.** A row's load and its intents would then overlap with the check, for about 3 ms at the tail, by estimate. But the answer also checks the leader's clock, and the
  timestamp would have been picked before that. Not built.
- **One queue for all that waits.** Each queue is released by one counter that only rises: a round, a log index, a log batch or the clock. So each takes a look at its head, and a common queue would need all four
  orders inside it. A read also waits *before* it has a result. The table in `node/src/lib.rs` lists them all.

## Tests

- `model-check/src/leader_checks.rs` has 105,677 states, and four flaws that each break it. Its first version bounded neither the count nor the messages, and ran until it was killed.
- `voters_that_have_moved_on_confirm_no_suspended_leader` fails if counts are ignored, and `voters_that_count_from_zero_again_confirm_no_suspended_leader` if a restarted voter's promise is kept.
  The older tests of suspended leaders keep the leader cut off, so they get no answers at all.
