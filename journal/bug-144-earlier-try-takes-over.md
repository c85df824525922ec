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

That order rests on the clocks, and the later try need not be the one that serves. So a replica also takes another branch only from that branch's leader, and no longer
from a replica that has none (`node/install.rs`). A leader needs a majority of the range's disks on its own branch.

## Test

`a_disk_from_an_earlier_try_at_a_recovery_never_replaces_the_history_that_serves`, in `crates/testing/sim/tests/survivors.rs`. With the fix, the second try's history stayed in all of 40 random runs.
`a_disk_from_a_rehearsed_recovery_never_replaces_the_real_history` fails without the second rule.

## Still open

No test has shown lost data in these cases. Each has an expected failure in `crates/testing/sim/tests/survivors/rehearsals.rs`.

- A leftover disk remembers the other nodes as newer than they are. They take themselves for rolled back, and its ranges stop until the operator follows the runbook:
  `known_issue_144_a_disk_from_a_rehearsed_recovery_stops_no_range`.
- An empty disk takes the first snapshot that it is offered, which may be the leftover's. The range can then stay down until that disk is emptied again:
  `known_issue_144_an_empty_disk_takes_no_range_from_a_rehearsed_recovery`.
- If the rehearsal moved the directory's range, the leftover is copied to the nodes that it moved to, since no directory can speak for that range:
  `known_issue_144_a_directory_that_a_rehearsal_moved_is_copied_to_no_node`. The leftover was then emptied, in 9 runs for each of two ways out, and the real balance came back in all.
  With `--trust-disk` on only the real directory's nodes, the run that was looked into dropped the copies. With it on every node, they began a branch of their own, which is a second directory.

No fix was tried. To the other nodes, all this looks just like a real recovery after which their own volumes were rolled back, and then the rescues are needed.

## Cost

The generation of a range that has been revived is above 2^53. A program that reads JSON numbers as doubles cannot tell two such generations apart.

A replica that missed a recovery's election counts towards no quorum until a leader has sent it a snapshot. Without a leader, the range waits for its other replicas, or for
`--trust-disk`. Each of 100 random recoveries ended as it did before.

## Attempts to break it

- **Two holes, now closed by the second rule.** A recovery was rehearsed on copies, and one of its disks was put into the real cluster. Every replica took the rehearsal's history, and
  an acknowledged transfer was gone. And with clocks an hour fast during a first try, a disk from that try replaced the second try's directory, and the other ranges stayed closed.
- In 48 more runs, one or two disks came from a rehearsal that had split, merged or done neither, with and without a blackout. Every other replica of the range kept its history.
  The range stopped serving in each, since such a disk remembers the other nodes as newer than they are. The runbook has the way out, which the test follows.
- **A third hole, now closed.** The rehearsal had moved a range to other nodes. Its leftover replica rescued those, they elected a leader, and the real replicas were dropped.
  If the directory knows nothing of a replica's revival, that replica now rescues only the voters that the directory lists:
  `a_disk_from_a_rehearsed_recovery_raises_no_group_on_other_nodes`.
- Nobody can check that for the directory's own range. In 20 runs whose rehearsal had moved it, the leftover was copied to the nodes that it had moved to. Those elected no leader, and
  every real replica stayed, but the cluster served nothing.
- **A fourth hole, now closed.** The rehearsal and the real cluster had split at the same account, so their right halves had other ids. The real one passed for a range that the rehearsal's
  had absorbed, and a rescue replaced it on every node. An acknowledged transfer was gone, and reads showed the old balance. A merge and a new split in the real cluster did the same.
  A rescue now replaces no replica with a range that was revived later: `a_range_that_a_rehearsal_split_off_never_replaces_the_real_one`.
  With that, 16 mixes of splits, merges, moves and empty disks gave no wrong balance, on 9 seeds each. Each of 120 random recoveries ended as it did before.
- A node that had missed a recovery came back while two of the other four were down. The range waited, as "Cost" says, and served once they were back.
- By reading, a fast clock blocks no later recovery, which takes a generation above the last whatever the time. Splits and merges have 2^32 generations to use, as before.
- Neither the console nor a library reads a generation. The black-box suite and SQL read it as a signed 64-bit integer, which holds it until 2093. The API's description now warns of doubles.
