# Bug 29: a leader whose machine was suspended served stale reads

Found by: the audit of 4ba760e.

## How it showed

A leaseholder was frozen together with its clocks, as when a hypervisor pauses a guest. Its successor acknowledged a transfer.
On waking, the old leaseholder answered strong reads that had been sent after that, with the old balance.

## Cause

A strong read rested on the lease alone, and no lease is safe against a clock that stops.

## Fix

Raft's ReadIndex (`range/src/leader/read_index.rs`). A read of the present, whether of a row, of its history or of the clock, waits
until a quorum has answered a round of leader checks that began after the read arrived. A round is sent in the same turn, serves all
of that turn's reads, and shares one frame for each peer among all ranges. There is no setting to turn it off.

An answer also carries the voter's clock, and does not count if that proves the leader's clock slow. That covers a suspension
which was too short for an election. Reads at a given timestamp need no round, and a look-up that finds nothing already waited for a log entry.

The checks are messages of their own. Heartbeats would also have renewed every lease, and moved every election timer, at each read.
They were made for each range at first, and are now [one for each pair of nodes](../leader-checks.md).

## Test

`a_suspended_leader_gives_no_balance` and its neighbours in `crates/testing/sim/tests/reads_and_clocks.rs`.
The planted bug `ServePastLease` now skips the check and the ceiling too, since it does no harm to a read otherwise.

## Cost

Each strong read takes one more round trip, to the nearest majority. In the simulator, with 1 ms between machines, a balance took
2.1 ms and now takes 4.3 ms. Each turn with reads costs a range a small message to and
from each voter. [Measured together with the other fixes](../earlier-benchmarks.md#what-the-fixes-of-bugs-cost) at commit 63b4100, the median read went from
2.1 to 4.6 ms at 5,000 transfers a second, and from 3.9 to 11.8 ms at 200,000, with nothing refused.
A leaseholder that is cut off stops answering strong reads at once, and not when its lease ends.

## Attempts to break it

- Five real nodes took the standard mix at 400 transfers and 1,865 reads a second, while one was killed, one was paused and a link was broken. No request
  failed, and the history was right. The same went for the `history` mix with a node killed. That was an unoptimised build on a busy machine, so it measures nothing.
- 300 seeds whose faults were lying clocks, suspensions, crashes, blackouts, splits and moves passed.
- Since the planted bug now removes three guards, the lease check alone was taken out. Three scenarios then failed with "leases overlap",
  `a_paused_leader_serves_nothing_from_its_old_lease` among them.
