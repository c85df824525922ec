# Bug 438: a second plan preferred a disk with an abandoned plan to disks with later commits

Found by: a tester of membership and recovery (a model). 05fafd51 has it.

## How it showed

A plan was applied on one stale disk, and given up. Then the other disks turned up, or the old cluster ran on. A second recovery kept all five disks, and opened with 0 of 20 acknowledged payments.

With disks of two different plans, the new cluster's replicas differed. Strong reads showed 20 or 0, by where the lease was.

## Cause

`inspect` lets a disk that has only a plan stand for a disk of the old cluster, so that an interrupted recovery can begin again.
But a plan raises generations and terms, so that disk outranked every other. Two plans could also give different contents the same end of log.

## Fix

`apply` keeps the plan's *basis* on each disk: the end of each best log that it saw, apart for each earlier plan. `plan` refuses disks with an earlier plan unless one of those plans saw all that the other disks hold. The refusal names the groups.

| Weighed | Why not |
|---|---|
| Require the other disks' digests to be unchanged | A node that only started, with no quorum, changes its digest. The runbook lets that recovery begin again, and the disk with the plan may have the only best log |
| Rank an adopted replica by its source | Its span may have been trimmed, and its range renumbered. Mixing those with later splits would be a guess |
| Let a plan inherit the basis of the one before | It may have been made without the earlier plan's holders, and so lack what that one saw |

## Attempts to break it

A tester of that fix (a model) lost 20 payments in another way, which 05fafd51 has too. A leader died with a split in its log that never committed, and the first plan rightly passed it over.
But `apply` stores such a replica as of the end of its log, so the second plan took the split for proven, and preferred its empty right half.
A first patch kept the proofs of each such replica in the basis, and the next plan put them back.

It also killed a second `apply` as that began. The first plan's basis had been overwritten by then, so a sound third plan was refused. A disk now keeps the basis of the plan that its store has too (`basis_overwritten.py`).

That patch failed twice more, with 0 of 20 payments each time:

- A tester (a model) deleted a damaged `basis`, as `inspect` advised. The next plan was accepted by another disk's basis, but proofs were put back only from a disk's own.
- The one disk with the best log was lost just after a recovery. Nodes had run since, so the basis was not read at all. That deletes no file.

## A replica keeps its own proofs

The store said something false, and only a side file corrected it. Now `apply` saves an outdated replica's *provenance* with its state, in the same write: its proofs, and the ends of its terms.
The second matters too. Without it the replica seems to have committed an entry of its last term, and so to supersede another's farewell, and a plan would name too late a moment of loss. That was found by reading.

The provenance follows the state's encoding, as a redo's body follows its command. A field would have changed `Command::Absorb` too, and needed a second copy of both types for formats 10 and 11, though no log ever carries an outdated replica.

The basis keeps only the ends of logs, so its loss can only cause a refusal. It has a checksum, a damaged one counts as absent, and the advice to delete it is gone.

Earlier releases kept no provenance. Their basis is ignored, so such disks go only with their own plan. If one of their outdated replicas would be chosen over one of another range, the plan is refused, and names both nodes.
It advises keeping the replica that was written last: whoever has commits that the other lacks has served a later tenure. That rests on timestamps, so the plan does not act on it by itself.

| Weighed | Why not |
|---|---|
| Make a missing basis an error | It misses the case that deletes no file |
| Take proofs from any disk with the same plan | The same |
| Rank outdated replicas last, with no new field | It drops commits that only they hold |

## Test

`tests/faults/recoveries/abandoned_plan.py`, `two_plans.py` and `unproven_split.py`, which failed before. The first follows the refusal's advice, and must find all 20 payments. `plan/tests/earlier_plans.rs` has the rules.
`basis_deleted.py` and `lost_after_recovery.py` are the two later cases. The second also follows the refusal's advice after a plan by 05fafd51, and is `a_split_that_never_committed_does_not_win_a_second_recovery` in the simulator.

## Cost

If each group has commits that the other lacks, the operator must choose one. The plan then says from when commits may be lost.
A plan that an earlier release applied has no basis. Finish it with that release, or leave those disks out. The refusal for lost proofs costs a whole disk, though only one replica on it is in doubt.
