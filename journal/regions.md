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
A strong read needs one too, since a leader must ask a quorum, [whatever its clock says](bug-29-suspended-leader.md).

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

## Wrong guesses

- When a near region was killed, the far node was called *slow*: its links had once been quick, in the lab, and most of the survivors' links had not changed. A slow link now counts only on a node that is also far.
- When the region came back, the home's nodes were far for 0.6 s, because one report showed 12 ms while the others still showed 60. A difference in distance must now outlast the reports' ages.
