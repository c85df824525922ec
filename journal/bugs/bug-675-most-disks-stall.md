# Bug 675: a stall of most disks cost every lease

Found by: one failure of `a_flood_is_refused_as_overloaded_and_what_is_refused_never_takes_effect` in the gate.

## How it showed

That test delays every sync of three nodes by 200 ms, on a disk that all the gate's tests share. Once, two nodes stopped being fit, the payer's range had no leader for over 3 s, and 724 of 40,000 transfers ended in doubt.

The simulator shows the same when slow disks also stall. Three nodes get 6,000 transfers in 0.1 s, and half a second later two or all three disks stop for a while. Each row is six runs.

| A sync takes | The stall | Longest time with no leaseholder, before | Runs that left doubt | After: both |
|---|---|---|---|---|
| 130 to 260 ms | None, or 0.6 s | None | 0 | None |
| | 1.2 s | 1.6 to 2.2 s | 0 | None |
| 200 to 400 ms | None | None | 0 | None |
| | 0.6 s | 3.1 and 4.9 s in two runs | 2 | None |
| | 1.2 s | 2.6 to 3.4 s | 3 | None |

The gate's logs were not kept, so that its disk stalled is inferred.

## Cause

Three judgements of a disk ignored that the other disks were no better.

- **A log batch that was a second old meant a hung disk.** A batch waits for the sync before it too, so on slow disks a brief stall was enough. Such a node neither promises a lease nor campaigns. Every leader stepped down,
  and the elections then took four or five syncs one after another, on the same disks.
- **A disk was slow if half of the peers were faster.** Of three nodes, one fast peer was enough. Leases went to it, though its commits would need one of the slow disks all the same.
- **A node compared its slowest sync with its peers' averages.** Between two slow syncs, a peer whose disk had just turned slow looked fast, and was given leases.

The hysteresis between fit and unfit was suspected first. With no stall, no lease moved in any run.

## Fix

A disk counts as slower only if most peers are much faster, so that they make a quorum without it. Only then does a second mean that it hangs. Otherwise that takes 3 s, when a leader that commits nothing steps down in any case.
A node shows its peers the slowest of its recent syncs, if that took over 100 ms.

## Test

`crates/testing/sim/tests/slow_disks.rs`. The gate's test is unchanged.

## Cost

If most disks hang for good, their ranges take writes for 3 s and not for one, and those writes end in doubt. The nodes also stay ready for that long. A stall of over 3 s still costs an election on slow disks.
