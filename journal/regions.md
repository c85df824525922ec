# Regions: all leases in one, chosen by measurement

**Decision.** The directory keeps leases off nodes that are far from a quorum. If every quorum spans regions, it keeps them all in one *home* region, and spreads them only when that is overloaded.
`lease_zones` overrides the choice. The measurements are those that find [slow nodes](slow-nodes.md).

**Prior art.** Spanner's default leader region and CockroachDB's lease preferences, both of which an operator sets.

## The problem

Leases were balanced by load alone. With five zones as 2 + 2 + 1, at 12 and 60 ms, the far node led a fifth of the ranges, and over a third of all transfers touched one of those.

## The floor

A transfer across ranges is a prepare to the payee's leaseholder, a round to its quorum, and a vote back. The staging record's round and commit wait run beside those.

| Leases | Between the leaseholders | To a quorum | Slowest commit | Without a near region |
|---|---|---|---|---|
| On all five nodes | 60 ms | 60 | 120 | 120 |
| On the four near nodes | 12 | 12 | 24 | 120, since the three survivors are equally far from a quorum |
| In one region | 2 | 12 | 14 | 62 |

So the time to a quorum is not enough: it cannot tell the last two rows apart, and after a region is lost it tells nothing. One round trip is the least for a commit that must outlive a region.
A strong read needs one too, since a leader must ask a quorum, [whatever its clock says](bugs/bug-29-suspended-leader.md).

## Options

| Option | |
|---|---|
| Only a setting | Wrong by default, and wrong again when the named region is down |
| Each leaseholder hands its lease to a nearer voter | No directory is needed. But cells would pick different regions, and it would undo an operator's order |
| Minimise each range's expected latency, from the traffic between ranges | Payers and payees are random, so the answer is always "together" |
| **A home region, with a spill** | Two nodes of five do all the leaseholders' work, so it must give way under load |

Leases come back from a spill by the load, and not after a time. A timer would overload the home again at each try.

## Timeouts

A campaign was given 105 to 150 ms, and three syncs. Its votes and their check take 120 ms at this distance, so it now gets two round trips more. Candidates were 25 ms apart, which is less than a request
takes to arrive, so they are now half a round trip further apart.

## Measured

`tests/faults/slow_and_far.py`, with the standard mix on 100,000 accounts, through the Rust client, whose own links a lab does not delay. Each row is one run on a shared machine, and gives the median second from 10 s after the fault.
Every answer was checked, and no request failed. At 2,000/s the machine was so busy that one region had a p99 of 30 to 60 ms. **All of these have the lab's extra delay that is described below.** They were not taken again without it.

| | Offered/s | Commit p50, ms | Commit p99 | Read p99 |
|---|---|---|---|---|
| All three regions | 2,000 | 26 | 50 | 88 |
| The same, in the 7 s before the fault of the last row | 40,000 | | 28 | |
| The home cut off | 2,000 | 114 | 183 | 414 |
| The home killed | 2,000 | 105 | 163 | 408 |
| The home killed, on 16 cores set aside | 40,000 | 109 | 158 | 420 |

In the simulator, the slowest commit takes under 24 ms with all three regions. Without the home it takes 67 ms, after a failover of 0.7 s. Leases on all four near nodes were not measured against the home.

## Reads of a busy account: not done

A strong read of the merchant takes four rounds to a quorum, one after another: the leader check; the prepare of an intent that came just then; that transfer's record; and the entry that settles it.
So its p99 cannot be under 48 ms at this distance, and the aim was 50. [regions-reads.patch](patches/regions-reads.patch), which applies to 7afb07b3, tries to take two rounds away.

| In the simulator, at 1,000 credits a second | Slowest read, ms |
|---|---|
| As it is | 60 |
| A read does not wait for the settling entry, if the intent and its decision are durable | 46 |
| And it reads as of its arrival, so that the check overlaps the rest. The rule for batching also changed in between | 46 |

With both, reads took 31 ms at first, and crept up to 42 within 130 ms, in steps of 3 ms. That looks like the nodes' time slots beginning, but we did not confirm it. The patch's own test, which asks for 40, fails. The other scenarios and 500 seeds pass.
It changes what a read may show, and has had no review, so it is not in. To answer reads from implicit commits would take away a third round.

## Wrong guesses

- Without a near region, real commits took 105 to 160 ms where the simulator's took 67. We suspected flow control. By reading, it is the lab: a heartbeat passed the frames that were waiting out their delay, and they then waited out
  its delay as well. So each way took up to twice what was set. A heartbeat now passes only once it is due itself: `a_heartbeat_that_a_lab_still_delays_holds_up_no_older_frame`.
- When a near region was killed, the far node was called *slow*: its links had once been quick, in the lab, and most of the survivors' links had not changed. A slow link now counts only on a node that is also far.
- When the region came back, the home's nodes were far for 0.6 s, because one report showed 12 ms while the others still showed 60. A difference in distance must now outlast the reports' ages.
- At 40,000/s the next home took 5 s to be chosen, and the far node was given leases meanwhile. The failover's backlog had the survivors overloaded, and we trusted no distance that such a node measured.
  But its queues cannot make one peer seem close and the others distant, so that much is now believed. A far node also stays so for 3.6 s, by when there is a new home.
