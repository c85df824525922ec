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
The basis now keeps the proofs of each replica that was not proven, and the next plan puts them back.

It also killed a second `apply` as that began. The first plan's basis had been overwritten by then, so a sound third plan was refused. A disk now keeps the basis of the plan that its store has too (`basis_overwritten.py`).

By reading, the same could mislead a later recovery of the *new* cluster, if that lost every adopted replica of a range before snapshots had replaced the others. That plan would say that commits may be lost.

## What is left

The last tester (a model) deleted a damaged `basis`, as `inspect` advises, on the node with such a split. The next plan was accepted by another disk's basis, but proofs are put back only from a disk's own, so 20 payments were lost again.
That advice, "To delete it loses no data", is therefore wrong. It was found after the code had been closed, and no fix was built. Proofs could be taken from any disk with the same plan.
`tests/faults/recoveries/basis_deleted.py` is expected to fail.

## Test

`tests/faults/recoveries/abandoned_plan.py`, `two_plans.py` and `unproven_split.py`, which failed before. The first follows the refusal's advice, and must find all 20 payments. `plan/tests/earlier_plans.rs` has the rule.

## Cost

If each group has commits that the other lacks, the operator must choose one. The plan then says from when commits may be lost.
A plan that 05fafd51 applied has no basis. Finish it on every disk before making another, or leave those disks out.
