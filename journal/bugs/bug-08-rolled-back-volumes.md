# Bug 8: two volumes that were rolled back lost commits, though their peers had heard from them since

Found by: the audit of 4ba760e.

**Closed** by [boot tokens](../boot-tokens.md): see [the end](#closed-by-giving-up-four-of-five). The sections before that tell of the rule that they replaced, and name some tests that went with it.

## How it showed

By argument, and then in the simulator: two nodes came back on snapshots while a third was down, and elected a leader
with two nodes that lagged.

## Cause

A snapshot of a volume keeps the store's id and its copy guard, and peers remembered nothing of a store but its id.

## Fix

Each store makes *marks* in its log, and its peers keep the last one in theirs. Every frame brings its receiver that
mark, and a store that never made it restarts with a new id before it reads any further. See [store
identities](../../docs/contributors/lost-disks.md#store-identities).

Two snapshots are seldom of one moment, and then the later gives the earlier away, but nothing gives the later away. The node that was found out
used to be the extra voter that covers for the other, and the commit was lost. A volume that is known to have been put back is now no extra voter.

A vote passes only the candidate, which may not be the voter that holds the proof. So a doubted replica counts as blank until its node has met the rest of the quorum.

## Test

`two_volumes_that_are_rolled_back_make_no_majority_if_their_peers_have_heard_from_them_since`,
`a_rolled_back_volume_is_found_out_though_it_has_since_run_and_restarted_alone`,
`two_volumes_that_are_rolled_back_make_no_majority_if_only_one_is_found_out`, and the model of the time. Random runs also check that no node
halts on the only disk that it ever had.

## Cost

Two small syncs of the log a second on an idle node, and up to ten on a busy one, where they are mostly shared. A whole
cluster that is put back from snapshots of different moments now needs `--trust-disk`. A rollback that no reachable peer
has seen past cannot be told from a restart, and is still tolerated on one node only. With one node of five down, and another put back and not yet
caught up, a third that restarts waits for the fifth, which may come back empty. A store's id is one byte longer.
So is a frame, and it lists the node's neighbours, in about six bytes each, while a replica is doubted. That made messages format 8.

## Tried and failed

At first a store gave up its id whenever it was shown a lost mark. In one random run the witness came back seconds after
the store had caught up, and after two other disks had been lost, so the range stopped for good. A store now ignores
proof of a rollback that it has made good: `a_rolled_back_volume_that_has_caught_up_keeps_its_id_when_a_witness_comes_back`.

Peers also kept the marks of every run. So a node that had been tried on an old copy, in a range that then refused, was
taken for replaced when its latest disk came back, and the range never recovered. That is [bug 101](bug-101-latest-disk-comes-back.md).

## What marks left open

Two volumes can lose a commit if both are rolled back to a moment since which no reachable node has heard from them. So can one such volume
and a disk that is emptied. `--restored` makes the first case safe, and so the two volumes wait for all five voters.

No fix is possible that goes on serving with one node of five down. Take two executions that are the same up to a moment s, at which D and E have just been cut off from A, B and C.

| | Harmless | Harmful |
|---|---|---|
| At s | A, B and C lose power | Snapshots of the volumes of A and B are made |
| From s to t | Nothing | A, B and C commit a transfer. Then they lose power |
| At t | A and B start, and the cut heals. C is gone for good | The same, but A and B start on the snapshots |

D and E get no message from s to t in either. From t on, A and B have the same bytes and inodes in both. So the four have the same states,
configurations and clocks, and get the same messages, and they do the same in both. In the first, one node of five has failed and no disk has forgotten anything. The
runbook's "four of its five" obliges them to serve, and no wait would bring C back. So they serve in the second, without the transfer. If B is emptied at t in both, the same argument holds, with
two failed nodes of five.

The argument leaves two ways out, and each gives up a promise:

- Refuse in the first execution, and so wait for all five voters after any two restarts. A blackout that destroys one machine would then stop the cluster.
- Make the second impossible, by having four of five store each commit, so that D or E has it. Then two nodes that are down would stop all commits.

### A copy of files beside a volume

The same holds if A comes back on a copy of its files, or on a disk that had been replaced, and only B on a snapshot. For a while that refused, at the price of [bug 129](bug-129-put-back-is-no-fourth.md).
Take two executions that are the same up to a moment s. A's copy was made, and D and E were cut off, before s.

| | Harmless | Harmful |
|---|---|---|
| At s | A, B and C lose power | A snapshot of B's volume is made |
| From s to t | Nothing | A, B and C commit a transfer. Then they lose power |
| At t | A starts on its copy, B starts, and the cut heals. C is gone | The same, but B starts on the snapshot |

A's copy is from before s, B has its bytes and inodes of s, and D and E have heard nothing since s. So the four do the same in both. The first is the step `loneWitness`
of the black-box suite, in which they must serve. So they serve in the second. No node that is up remembers hearing from B since its snapshot. As everywhere, peers remember only marks, so a snapshot
from less than a second before the cut may pass too.

### A damaged entry beside a volume

Of three voters, A and B commit an entry, and lose power before B learns that. B's copy is then damaged, and A is rolled back to a moment since which B has no mark of it. B yields its vote, and the range goes on
without the entry. No copy of it is left, but the range should refuse. It cannot: in a harmless execution the entry reached only the disk of B before the power failed. The three then have the same disks, the entry was never committed,
and one node's damage must not stop the range. If B has a later mark of A, the range does refuse:
`a_yielded_vote_drops_no_entry_beside_a_rollback_that_its_caster_can_prove`.

## Attempts to break it

Five attempts got a rollback past peers that could prove it, and those holes are closed.

- A volume that restarted more than 32 times while cut off had forgotten the run that its peers knew. The log now first forgets the runs whose
  marks nobody holds, and peers keep a run's marks only once its log has synced that they may.
  Tests: `a_rolled_back_volume_is_found_out_after_a_long_crash_loop`, `a_long_crash_loop_makes_no_node_doubt_its_own_disk`.
- Two volumes ran on while cut off, were replaced by their own snapshots, and were later put back. They had counted past the snapshots'
  marks, and took that for having made good. Only a later run shows that now. So a store whose rollback spanned a restart, and that
  restarts again before a witness returns, may get a new id needlessly.
  Test: `two_volumes_that_come_back_after_their_snapshots_have_served_make_no_majority`.
- Only E had heard from A and B since their snapshots, and neither reached E. D had been away for longer, reached them all, and was elected with their votes and E's.
  Tests: `a_rolled_back_volume_makes_no_majority_with_a_witness_that_it_has_not_met`, and the model of the time.
- The first mend of that counted the voters that A had met, and did not name them. A passed by meeting a copy of files, or a former member that still campaigned, in place of E.
  Frames now name them, and whoever counts the quorum compares. Tests: `a_rolled_back_volume_does_not_meet_a_copy_in_place_of_its_witness` and
  `a_rolled_back_volume_does_not_meet_a_former_member_in_place_of_its_witness`.
- A met E while E ran on an old copy of its files, and E then came back on its own disk, with the proof. The lists now name processes, not nodes.
  Test: `a_rolled_back_volume_does_not_meet_its_witness_on_another_disk`.

Meeting was feared to stop a range when the link between two restarted voters is broken. It does not, since heartbeats go round:
`a_range_serves_after_a_blackout_though_the_link_between_two_voters_is_broken`. Only the simulator's `cut`, which loses their frames on every path, keeps them apart.
But a node with no time source finds no way round. Its vote made those that had not met it blank, and five nodes then served nothing where four would have. A quorum may now
leave such a voter out: `a_fifth_voter_that_some_cannot_meet_does_not_keep_four_from_serving`. Of 2,400 simulated restarts with broken links, lost nodes and missed changes of members, three had stalled
for that reason. None does now, and the times until a range serves are as they were before frames had lists.

By reading, leaving a voter out makes no new quorum: the rest must pass the whole rule by themselves, as they would have if its answer had been lost.

A long list could also make a fragment too large, and a node that passed it on would have panicked. The splitter now leaves room: `every_part_fits_beside_a_long_list_of_meetings`.

On three and five real nodes under load, images of a minority's volumes were put back while the commit's other holder was down, one of them on a
full disk at first. Each node restarted itself once, nothing was served until the holder returned, and no balance was wrong.
Two images of one moment were also put back on five real nodes, once with both lagging nodes as witnesses and once with only one. Both were found out, and the four refused until the holder returned.

Lists of processes, and quorums that leave a voter out, were tried in ten runs on five real nodes, with no load. A copy of the files with a hard link to the copy guard stood for a snapshot.
In five, two volumes were put back, and their links to the only witness were broken. In three of those they had first run beside an old copy of the witness's files. Nothing was served until the commit's holder returned.
In three more the holder was the only witness, and was up, with its links to the two broken. No balance was wrong. In the last two, four nodes served after a blackout with two broken links.
With no witness, the same script lost the commit, as described above.

## Closed by giving up four of five

The proofs above hold, and each rests on one promise: that four of five serve after they have lost power. That promise is withdrawn, for reboots. A process that only restarts
has a token that tells the harmless execution from the harmful one, and needs just three.

The first two expected failures are now `two_volumes_that_no_peer_can_contradict_make_no_majority` and `a_copy_of_files_and_a_volume_that_no_peer_can_contradict_make_no_majority`.
`tests/faults/rolled_back_volumes.py` does the same on real nodes, and its control, with forged tokens, loses the commits.

The third case has two of *three* voters forget, and leaves no copy of the entry. It is outside the fault model, and stays as that sentence's test:
`a_damaged_entry_beside_a_rollback_that_nobody_can_show_is_outside_the_fault_model`. With no reboot the token shows it, and the range refuses.

## Attempts to break it

Rollbacks of every kind were tried on real processes: see [boot-tokens.md](../boot-tokens.md#attempts-to-break-it).
