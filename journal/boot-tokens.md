# Boot tokens, and a quorum of every voter

**Decision.** A store keeps its id only while a token in memory proves that it has forgotten nothing, which is at most for one boot. A quorum is a majority of admitted stores,
or else every voter with a majority not blank.

**Status.** In use. It replaces the extra voter of [lost-disks.md](lost-disks.md) and `--restored`, and closes bugs [8](bugs/bug-08-rolled-back-volumes.md) and [129](bugs/bug-129-put-back-is-no-fourth.md).
[docs/contributors/lost-disks.md](../docs/contributors/lost-disks.md) has the rules.

## The problem

Every restart was taken for a possible rollback, and one extra voter covered one such disk. Two lost a commit, on real nodes too. Patches taught the extra voter ever more about what
kind of disk it was, and each patch cost a wait somewhere else. Bug 8's entry proves that no rule can serve with four of five after a loss of power, and refuse after two rollbacks.

But the old rule also threw information away. Most restarts are of the process alone, and then the machine's memory can say how far the disk had got.

## Options

| Option | Verdict |
|---|---|
| Keep the extra voter | Loses a commit in six steps of the model: `one_extra_voter_does_not_cover_two_forgetful_disks` |
| Commit on four of five | Not built. Two nodes that are down would stop all commits |
| A witness outside the machine, such as the archive or peers' memory | Not built. It is exact only if it is told before each acknowledgement, which is one more round trip |
| Every voter after any restart | Safe, but two nodes down and one crash would stop a range |
| A token that a timer renews | An image from since the last renewal passes. The model loses a commit in four steps |
| **A token before each acknowledgement, and every voter after reboots** | Restarts need three where they needed four. A blackout needs five, of which two may be empty |

## Who counts the syncs

The first plan took the count from the log on disk, which numbers its batches anyway. But opening that log writes a batch. A volume that was rolled back by a few batches would
catch up with its token by failing to start a few times, so the token had to be compared, and deleted, before anything was opened. And the simulator would have had a flag in its place.

The node counts instead, in a write at the end of each synced batch. It does so only once it has started, and by then a store that was not proved has another id. So there is no order of
steps to get wrong, and the simulator runs the real comparison. The token also names the run, since two copies of a log can reach one count by different batches.

Only the same store's token condemns a log. Another store's proves nothing either way: it may be that of an empty stand-in, tried for a moment before the good disk came back.

The token speaks for the log, and the engine is checked against the log. That check had a gap of one mark, which the extra voter had covered. A start now also looks for a range whose
log begins after its state ends.

The file is overwritten with `pwrite`. A mapped page would save that one call beside two rounds of syncs, and need unsafe code.

## Replaced machines

A machine that was replaced, and never rebooted, has a true token and a table that names it. The old rule made it wait for a fourth voter, and the new one counts it at once.
With E cut off, replace A and then B, and commit. The old A and B can then elect E. Only the old B knows of A's successor.

- *Tried on paper:* have restarted stores meet each other first, as rebooted ones do. That does nothing for two processes that were only frozen, which never meet anyone anew,
  and a broken link would stop three sound nodes.
- *Chosen:* each vote tells the candidate the newest generation of every member, and a node drops the frames of older stores. `VotersKeepQuiet` is the model without it.

That knowledge can be lost with a disk. Of three, replace A, and then empty B. The new B has never heard of A's successor, and votes with the old A, though only one node has forgotten at any time.
The model finds it in eleven steps (`NewStoresHearNothing`). So a leader that has any store to admit names every member's generation, and not only the newcomer's.

Followers used to withhold their promises until their logs had a successor. That was rare, and now came with every reboot. With syncs of 150 ms, six reboots of followers cost a lease in 14 of 16 worlds,
and with 100 ms in none. They now promise at once, and say whether they have it: `a_follower_that_reboots_costs_no_lease`.

Generations were seconds, and rose only with a new lineage. They now rise with every id, so they are milliseconds: a few quick reboots would otherwise run ahead of the clock, and the next empty disk
would take its predecessor for its successor.

## A voter that leaves at a blackout

The leader commits the end of a joint configuration, and the power fails before the others hear of that. They still need every old voter, and the one that left has dropped its replica.
If it applied the commit itself, its answer to a candidate already says so. The range stopped for good in two other cases: the leaver dropped its replica on the directory's word, or was replaced by an empty node,
to which nobody sends a range that it has left.

- *Tried on paper:* the leaver keeps its replica until the new voters have synced the commit. That does nothing for a leaver that is emptied, and the directory learns of a move by several paths.
- *Tried on paper:* a candidate that has the entry in its log counts the new voters alone, as in Ongaro's thesis. But raft-rs changes members on commit, so an old majority could elect another leader meanwhile.
- *Chosen:* both cases need the directory to list the later configuration, and that listing proves the commit. A replica that is shown it needs a safe quorum only of the new voters.

## Readiness

A new id used to mean a roll call of every range before `/readyz`. After a blackout, one cell that lacked a machine would then have had every other cell's nodes dropped by their load balancers.
A store that has only rebooted keeps its readiness: `a_rebooted_node_is_ready_though_another_cell_has_no_leader`. As before, `/readyz` therefore cannot say when a rollback that nobody noticed has been made good.

## What stays outside

Two empty stand-ins beside one rollback that nobody can show are a majority that has forgotten, and look like a sound blackout. No rule that lets two stand in can tell.
`two_empty_nodes_and_a_rollback_that_nobody_can_show_are_outside_the_fault_model` shows the loss, and the runbook says to keep the old disks.

## What was checked

The model is `crates/testing/model-check/src/disks.rs`. It leaves out messages, marks and changes of members: a joint configuration would break the symmetry that keeps it small, so only the simulator has those.

| Voters | Terms | Further writes | Reboots | Lost disks | Replaced machines | States | In `make test` |
|---|---|---|---|---|---|---|---|
| 3 | 3 | 0 | Any | 1 | 0 | 52,670 | Yes |
| 3 | 2 | 1 | Any | 2 in turn | 0 | 326,515 | Yes |
| 3 | 2 | 1 | None | 1 | 1 | 120,435 | Yes |
| 5 | 2 | 0 | None | 2 | 0 | 51,705 | Yes |
| 3 | 3 | 1 | Any | 2 in turn | 0 | 3,902,370 | No |
| 3 | 2 | 1 | Any | 1 | 1 | 5,212,867 | No |
| 5 | 2 | 0 | Any | 2 | 0 | 3,799,652 | No |
| 5 | 2 | 0 | None | 0 | 2 | 2,836,812 | No |

On commit e08bd61d no seed failed of 900 plain ones, 500 with `--stores`, and 500 with only faults of stores, crashes, partitions and reshaping. The power-loss test held through 20 cuts, and 12 more with snapshots.

Each of these changes fails a scenario in `crates/testing/sim/tests/boots.rs`: a token that always matches, one whose count is ignored, votes that pass on no generations, a generation that does not rise at a reboot,
an address that is not compared, and a reboot that loses its readiness.

One mistake reached main. `status` names the missing node of any range that has no leaseholder, and the console shares that code. But the console asks no leaseholder, so with one node down it said that no range could serve.

## Attempts to break it

A reader who had not written it found two bugs: [212](bugs/bug-212-failed-starts-condemn-a-store.md) and [217](bugs/bug-217-second-rollback.md). The rest of this held. Real processes ran in a debug build, on plain directories, and a reboot was a kill and the loss of the token.

| On real processes | What happened |
|---|---|
| 22 rounds on six nodes and 20 on three, amid transfers, splits and merges, and on six also moves. In each, a minority was emptied, copied or rolled back: as a whole, or only the log or the engine, to images of that boot or earlier ones. Further blackouts followed within seconds, and some starts had clocks 30 s or a year off | No balance was wrong, and no two commits shared a timestamp, of 58,711. All nodes were ready again each time |
| A blackout with four up | They refused, and `/readyz` and `status` named the fifth. With a fifth whose clock was a year off they still refused, and only that node's `/readyz` blamed a clock |
| Five blackouts, each with one or two empty nodes at new addresses, seeds among them | Each served within six seconds |
| Two machines were replaced in turn, and came back frozen or with their tokens, beside a node that had missed it all | They did not serve |
| An upgrade from 0.1.0 with two volumes rolled back. Then four more rollbacks to images of format 9, with and without a reboot | Four refused each time, and five had every commit |
| A `runtime_dir` that was full, read-only, on a disk, or a file | The start was refused, with the reason. With a full default the node warned, and each start counted as a reboot |
| The runtime directory was removed under a running node, which was then rolled back | It made no majority |
| Two labs that swapped directories | Both resumed |

In the simulator, 3,400 blackouts struck in two waves at a random step of a split, a merge, or a move of a range or of the directory, and up to two nodes came back empty. Every range served again.
So did the directory when its leader's disk was lost just as a voter left, whether that voter had heard, was cut off, or was emptied. Neither script was kept.
