# Presuming a node lost

**Decision.** `tallydb node presume-lost` gives an order to the *processes* that are running. A quorum may leave out the nodes that it names only if every voter in that quorum holds the order.
Nothing is written to any disk, and no vote is cast in anybody's name.

**Status.** In use. It adds one case to the rule of [boot-tokens.md](boot-tokens.md). [docs/contributors/lost-disks.md](../docs/contributors/lost-disks.md) has the rules.

## The problem

After a blackout a range waits for every voter, and an empty stand-in votes only once it has copied the range. So one machine that does not come back stops the books for as long as a copy takes,
and a spare machine must be found first. The stand-in's vote says nothing: it is blank, and granted to anyone. All that it adds is the operator's word that this disk is gone.

## The safety argument

Let P be the voters that the order names, and F those whose disks have forgotten something at the moment T at which the order is given. The operator's word is that P and F together are a minority.
That is what stand-ins for P would need, since they would be in F. A *quorum by presumption* is every voter outside P, of which a majority of all the voters are not blank, and of which each holds the order.

1. **It is a real majority.** So Raft's own rule holds whatever the operator says. If no disk has forgotten, no order, and no set of orders, can lose a commit or elect two leaders in a term.
2. **It knows all from before T.** Any earlier commit, vote, promise of a lease, ceiling or news of a successor is on a majority. That has a voter outside P and F, and every such voter is in the quorum.
3. **It knows all from after T.** Each of its voters holds the order, so its process has run since T, and has forgotten nothing since. A later majority shares one with it that is not blank.

So the word is needed for one moment only. The hard cases follow from these three.

| Case | Why it is safe |
|---|---|
| The order reaches only some nodes | Their ranges go on waiting. Giving it again is harmless |
| The node was only cut off, and still runs | It is a voter that lags. It needs a majority to do anything, and the lease that it holds was promised by a voter of the quorum |
| Two orders, on two sides of a partition | Each side needs a real majority, so at most one serves. Quorums of two orders share a voter that remembers, by 2 |
| The node returns, and a holder of the order never hears of it | Its later commits are covered by 3. A voter that is rolled back has a new process, which lacks the order |
| More than five nodes, and changes of members | Each set of voters is judged alone. A range with three voters in P has no real majority, and waits. A voter that joins later lacks the order, or has run since T |
| Regions | The order counts for elections, leases and leader checks. It acknowledges no entry, so a commit still needs disks in two regions. Survivors that share one region commit nothing |

A voter's word that it holds the order is at the head of its frames. A frame from another process of that node voids its votes' checks, its promises and its answers to leader checks, so the word and the vote are always of one process.

## Options

| Option | Verdict |
|---|---|
| Only the candidate holds the order, until it sees the store admitted | Unsafe. The candidate is cut off, the node returns and commits with two others, and those two are rolled back. Only two disks have forgotten, and the commit is lost. `OneHolderIsEnough` is the model of it |
| The order is kept on the disk, or beside the boot token | An image brings it back, or it outlasts a rollback with no reboot. `OrderOutlivesProcess` is the model of it |
| A survivor runs a stand-in with no data, which grants every vote | It must vote once a term, so it needs a disk and one owner. Two on the sides of a partition are two processes with one id |
| The new leader logs that the store is gone | It would make a sound store blank on its return, and so one more disk that has forgotten. It does nothing for a holder that misses the entry |
| **Every voter of the quorum holds the order, in memory** | A restart of any of them needs the order again, but only until the range has admitted three stores |

My first guess was that safety would rest on ending the order in time. No rule for that can reach a node that is cut off, which is why the argument has its third step. The order still ends in each range once the node's store is admitted, but nothing rests on that, and the model leaves it out.

Orders add up, so P is all that a process presumes once it has taken the last. A new order first ends those about nodes that have returned, since its giver does not count them ([bug 632](bugs/bug-632-order-about-a-node-that-is-back.md)).

The order only adds quorums. A store that returns after a reboot, or empty, counts as any other such store: not towards a majority until it has caught up and been admitted.
One that never rebooted has forgotten nothing, and nothing was done in its name, so it is admitted already.

## What it costs

A byte in each frame, and one or two more for each node that is presumed. It gives up what stand-ins give up: a rollback that only the lost node could have shown goes unnoticed, and is outside the fault model beside two presumed nodes.

## What was checked

The model is `crates/testing/model-check/src/disks.rs`, with any number of reboots. Each of its three wrong rules for orders loses a commit within five steps.

| Voters | Terms | Further writes | Lost disks | Replaced machines | Orders | States | In `make test` |
|---|---|---|---|---|---|---|---|
| 3 | 2 | 1 | 1 | 0 | 1 | 416,682 | Yes |
| 3 | 3 | 0 | 0 | 0 | 2 | 213,051 | Yes |
| 3 | 3 | 0 | 0 | 1 | 1 | 3,212,689 | No |
| 5 | 2 | 0 | 0 | 0 | 1 | 1,144,240 | No |

The model of five voters with an order and a lost disk gave no result: its test was stopped after 15 minutes. So only the simulator covers that.

With a rule by which the candidate alone need hold the order, `an_order_that_its_holders_could_not_end_loses_no_later_commit` loses a committed entry.
None of 60 seeds failed with `--stores --faults PresumedLoss,PresumedLoss,Betrayal,Crash,Partition,Split,Move,Merge,OldDisk`, and 31 of them counted a quorum by presumption.

`tests/faults/recoveries/presumed_lost.py` ran on five processes of a debug build, on a busy machine, with books of about 100 transfers. The first commit came 0.3, 0.4 and 0.5 s after the command began, in one run of each of its three cases.
With a lost node that was frozen, so that the census had to wait for it, it came after 1.3 s. Large books were not tried. No step copies or reads them, but a node must still have opened its store.
