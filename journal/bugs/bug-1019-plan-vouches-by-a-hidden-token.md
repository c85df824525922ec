# Bug 1019: `recover plan` vouched for a rolled-back volume, by a token that the node could not see

Found by: a tester of suspected faults (a model). It is what [bug 351](bug-351-stale-boot-token.md) left.

## How it showed

Stopped nodes were imaged, and then took 20 payments in containers with another tmpfs. The volumes and the first tmpfs came back. The plan said "Every range has all its commits", and none of the 20 was left.

## Cause

A token shows only that no later store ran where it lies. The plan said more than that.

## Fix

No program can find those payments missing. The disks and the memory are, byte for byte, those of a cluster that stopped when the images were made and never ran again. Only the operator knows that it did.

So the plan no longer states the claim without its condition. It says that the disks have every commit unless their nodes have since run elsewhere, and gives the moment of their newest write, to be compared with the last payment that an application saw.

| Weighed | Why not |
|---|---|
| Believe no token that is older than some limit | A real stop may last as long, and a rollback may be quick |
| Never claim every commit | A recovery that lost nothing would have its applications send again, and could stay shut |

## Test

`tests/faults/recoveries/token_misses_a_rollback.py hidden`, and the plan's text in `crates/tallydb/tests/lab/recover.rs`.

## What is left

Nodes that are started on such disks serve the old books. That is a majority that has forgotten unseen, which the promises do not cover.
