# Recovery from a lost majority

**Decision.** Nothing goes on in place. With every node stopped, `tallydb recover` relabels the surviving disks as a new cluster, under a new name. All reshaping is done offline, from one plan.
The new cluster is shut until a cross-check shows that no transaction is torn. If one is, it never opens, and gives a backup as of one cut.

**Status.** In use. It closes bugs [17](bugs/bug-17-two-ranges-serve-one-account.md), [144](bugs/bug-144-earlier-try-takes-over.md) and [157](bugs/bug-157-torn-by-survivors.md). It has been run only on small clusters.

**Prior art.** CockroachDB's loss-of-quorum recovery has the same three steps, in place and with no check of transactions. etcd's `snapshot restore` makes a new cluster id.

## The problem

`--trust-disk` let a range elect a leader that might lack commits, inside the running cluster. Every other mechanism then had to cope with two histories under one name: branches of logs,
revivals that the directory judged by a roll call, limits on the votes of late nodes, ancestries and version vectors. That came to about 4,000 lines. The runbook's page had three tables of what `status` might say next,
and 159 of 1,200 random recoveries ended with a range closed. Three bugs stayed open, two of them with a proof that no rule in the nodes could close them.

Both proofs assume that the recovered cluster keeps its name. This design gives that up.

## Offline or online

The first sketch had each range log its new span and generation once it had elected a leader. It was dropped on paper, for two reasons:

- An empty node must be sent both a range that missed a split, with its old bounds, and that split's newer right half. It can hold only one of them, and each waits for every voter.
- A replica that replays its log at the first start creates the right halves of old splits again, with their old voters and a licence to elect.

So `apply` replays each log to its end itself, and cuts the result to the plan. Nodes never see a plan, and a recovered disk looks like a founder's. Replicas and the replay share one `RangeState::apply`.

## Which replica is the newest

The highest generation names the range that held a key last, and Raft's order names that range's best log. The first guess was to stop there. But the end of a log need not have committed:

| A survivor's last entry | What really happened | By generation alone |
|---|---|---|
| A split | A later leader split elsewhere, and only that right half survives | A tie, between a range that never existed and one that has commits |
| The absorption of a neighbour | It was refused, and the neighbour went on | The merged range wins, since it has the left range's generation too |

Leaving such entries out is no better: if the merge did commit, that entry may be the only copy of the neighbour's data. So a replica also lists its last descriptors that are *known* to have committed,
and is ranked by those, key by key. A second wrong guess was to rank two logs of one range like that. The longer may not know of a commit that the shorter does, and may have acknowledged entries beyond it. Within a range, Raft's order decides.

Keys whose newest range has no replica left come from any older replica that has them, under a new id if need be. The old design refused that, and the operator needed a backup.

A range has lost nothing if most of its voters were inspected, on stores that it had admitted and that their boot tokens prove ([bug 214](bugs/bug-214-snapshots-pass-for-a-majority.md)). That fails for a range that is subsumed, whose neighbour may have served its keys since. Any other range may lack what came after its closed timestamp.

## Replicas that were not chosen

| Option | Gain | Cost |
|---|---|---|
| Drop them | Simple | One copy of the data until the others have been sent it |
| Keep those that are behind, and let Raft catch them up | No copying in sound cells | The rewritten state must commute with every later entry, and none may be elected |
| **Keep them, inert, until a snapshot replaces them** | A second plan can still use them | A replica that is one entry behind is copied whole |

These were only reasoned about. `lab recover` kills all nodes together to keep that copying small. A cluster that is stopped node by node under load will copy most replicas again.

## The directory begins empty

It may have gone back in time with its routes, grants of lanes and tokens, and it may be gone altogether. Founding it anew handles all of that in one way, and it refills from the nodes' reports.
The price is that every token must be made again, and that orders to decommission are forgotten. Its rows of the action log [are kept](bugs/bug-213-recovery-drops-actions.md).

## A log without its engine

Three nodes that lose only their engines still have every commit, in their logs. The first version refused such a plan, and told the operator to start the cluster for a minute, so that those nodes would be sent data to apply their logs to.
The simulator showed that advice to be false: with the directory's majority gone too, they were sent nothing. Such a log now travels in the inspection and the plan, and the survivors replay it. Those files are then as large as the log.

## One name, one history

A plan that is applied to copies, as a rehearsal, and then to the originals would give two clusters one name. `inspect` leaves a nonce in the runtime directory, under the inode of the store, and `apply` uses it up.

That nearly made a trap. If one machine reboots, or one node runs, when others have the plan already, the disks are of two clusters, and no plan takes both. So a disk that has not run since its plan counts as its parent's, and a new plan simply goes over it.

## The cut

A torn cluster could be restored to the moment before its first torn transaction, as release 0.1.0 advised. That keeps more. But whole transactions may have been lost before that moment, so the restored books would differ from the old ones below the
restored timestamp, and the operator would have two moments to keep apart. The cut is therefore the least closed timestamp of the ranges that may have lost something. Up to it the books are exactly as they were.

A cluster with nothing torn is not cut at all. A sound cell keeps what it committed while another had no majority.

One idle range sets the cut for all, and it logs a timestamp only every sixteenth of `--retention`, which is 225 s by default. In the runbook's test the cut came 9 and 24 s before the loss, behind transfers that were whole.
Logging one every 5 s was tried, and taken out: with many idle ranges the largest message grew from 371 to 1,090 bytes, and `idle_ranges_add_nothing_to_the_traffic` failed.
So a backup is now as of just before the first transaction that is torn, or that read keys which may be lost. If keys' versions were collected, it stays at the moment of doubt.
The gap, the feed's rewind and "send again" still begin at the cut. The backup runs the cross-check itself, since a shut cluster stores no verdict.

A sound range may have collected the users' keys of that moment. The backup then has no keys, and says so, and `restore` refuses it if any had been written.

## What was checked

| Check | Result |
|---|---|
| `RECOVERIES`, in `crates/testing/sim/tests/recoveries.rs`: 2,400 seeds over three builds | No failure. 132 ended torn, 3 had keys with no replica, and the rest opened |
| What 900 of those reached | 43 had a descriptor that was not known to have committed, 30 a subsumed range, 24 joint voters, 18 a range to trim, and 8 a range under a new id. Only one had an uncommitted merge, so unit tests carry that |
| `LEFTOVERS`: 300 seeds, with one to nine disks from a rehearsal | One failure, now fixed: an empty node took the id of a leftover store that ran under the real cluster's name, and never joined |
| `tests/faults/recovery_under_load.py`, three runs of three recoveries, at about 2,500 transfers a second | All nine opened, and every balance was right |
| `lab recover --lost 1,2,3` on ten nodes with 30 to 37 small ranges, in a debug build on a busy machine | 11.8, 9.3 and 9.5 s |
| The runbook's page, by `tests/runbook/test.sh` | Its commands are run as they are written |

The first runs of the sweep also found that a server refused the gate's scans of users' keys.

## What is left

- Nodes that were named as lost, and are only cut off, go on as the old cluster. The new one takes nothing from them. An application that reaches both, and names no history, gets answers from both.
- A torn cluster needs a full restore. Truncating the engine at the cut would be much quicker.
- A transaction that only read users' keys, within a range's last unclosed moments, keeps a sound cluster shut ([bug 193](bugs/bug-193-payment-on-a-lost-write.md)).
- A range that lost nothing is checked as if it had, once most of its machines have rebooted. So it too can set the cut, or cast doubt on readers of users' keys.
