# The fence of a final backup

**Decision.** `backup --final` stops writes through each range's own log, copies what is left, and only then makes that permanent. The fence is a variant of `Contents`, and the refusal of writes is that of a full disk.

**Status.** In use. Only the chosen design was built, and the others were reasoned about.

**Prior art.** A switchover in PostgreSQL or Oracle Data Guard, where the primary stops first and the standby then takes its last log. CockroachDB's cutover, which leaves stopping the old cluster's writers to the operator.

## The problem

A restore made a second cluster with the same money, and nothing stopped the first. An operator who tried a failover had both pay it out. Even a planned switch lost whatever committed after the last layer, unless every application could be trusted to have stopped.

## Where the fence lives

| Option | Verdict |
|---|---|
| Stop the nodes | There is then nobody to back up, and a supervisor starts them again |
| A row that gateways read, as the gate of an import does | That gate only ever opens, so a node that has not heard is safe. A fence closes, so such a node would pay. A backup would also carry the row to the new cluster |
| A flag in the directory, which reports hand out | The same, and a recovery keeps nothing of the directory |
| A new field of a range's state | Right, but the state has no room for one without a conversion, and neither have merge data and inspections |
| **A variant of `Contents`** | A node that has not heard is no leaseholder. Splits, moves, snapshots and restarts copy it, a merge takes the greater, and no backup has it |

A recovery needed two lines: all ranges get the furthest fence that any survivor has.

## What it refuses

We first meant to refuse writes where a restore does, before the tenure sees them. But then the retry of a transfer that had committed, and whose answer the fence had interrupted, would be told that nothing happened.
Full disks had solved that: they refuse only where a new attempt would begin. So a retry gets its outcome, and `fenced` means that the id has no record. A look-up goes the same way.

Refusing only strong reads would not have been enough. An audit, a query and the feed read at a timestamp that they take from the clock, so they would have gone on telling yesterday's balances as today's.
So the seal has a timestamp, and any replica refuses what is later. Three kinds of reader pass it:

- Backups, as a salvage. The final layer could have been at the seal's own timestamp, but a killed command would then own the only folder for it, and users' keys outlive no retention window.
- The nodes' notes and the action log, by their keys. Without the calendar and the tenants' spans, a restarted node could not answer for the past.
- Checksums, so that replicas can still be compared.

The feed is refused any window beyond the seal, learns the seal from that error, and asks again up to it. Capping each node's pushes instead would have failed the consumer as soon as its fastest node had finished.

## Undecided transactions

A step closes the range's tenure, which ends every attempt that has no staging record. One that has may already have been answered, and commits at the highest timestamp of its intents. Those are in logs, so each range answers with the highest timestamp in its own.
A scan above them all waits for the safe time, and that waits for the recoveries. So the fence needs no phase that drains, and trusts no clock.

## Two steps, and three layers

With one step, a store that failed just after the fence would leave a ledger down until it had been backed up and restored elsewhere, which takes most of a day at 3 TB. So a fence is first only *raised*, and can be called off.
The first range decides between a seal and a call-off. Each call-off begins a new round, or a slow command could seal a later fence with a layer from before the payments in between.

The first layer is the proof that the place works. A probe file would have shown only that it can be written, and not that the chain is whole and of these books. It also keeps a full backup out of the downtime.
The last layer is empty, and comes after the seal. So no follower's layer is newer, and every cursor and timestamp that the source gave out is one that the successor accepts.

A sealed cluster that went on backing up would hide its successor's layers in the same place, since a restore takes the newest. So a follower ends at the final layer, and such a cluster [adds nothing](bugs/bug-702-fenced-source-hides-its-successor.md) to a place that has its final backup.

## Cost

A list of strong reads, and a call that comes alone, each pay one comparison of a tag that was already read. Writes pay nothing new. That was not timed. A range's report is a byte longer.

## What is left

- If every disk that survives a disaster had missed the fence, the recovered cluster has none. If they all missed the seal, its fence can be called off.
- A sealed fence is never lifted, even if nothing was ever restored. The cluster cannot know that.
- Holds expire during the switch, as they do in any outage.
