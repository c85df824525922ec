# Bug 144: one disk from an earlier try at a recovery replaced the history that served

## How it showed

In the simulator, a cluster went on from its survivors. The recovery was then done again, from copies of the survivors' disks. Later, one node was put back
on its disk from the first try. In 4 of 14 runs every replica took that disk's history, and the second try's acknowledged transfers were gone. No flag was needed.

## Cause

Both tries gave the range the same generation, since both counted on from the same disks. A replica takes a snapshot from a branch with a higher number, unless its
own descriptor is newer. [Branch numbers](bug-119-two-histories-mix.md) tell two tries apart, but do not say which came first.

## Fix

The high half of a resumed range's generation is at least the time, in seconds, at which the directory leader began. So the later try has the newer descriptor.
Its replicas refuse the other's snapshot, and the replica that was left over gives way.

That rests on the clocks not having been set back between the tries. And the later try always wins: a disk from a rehearsal on copies must never join the real cluster.

## Test

`a_disk_from_an_earlier_try_at_a_recovery_never_replaces_the_history_that_serves`, in `crates/testing/sim/tests/survivors.rs`. With the fix, the second try's history stayed in all of 40 random runs.

## Cost

The generation of a range that has been revived is above 2^53. A program that reads JSON numbers as doubles cannot tell two such generations apart.
