# One name, one history

**Decision.** `init` and `recover` draw a cluster's name, and no command accepts one for a new cluster. Each writes the first ranges to a few disks while no node runs. The other voters copy them under a *licence*, which every disk gives up before the range serves. Nothing goes on in place after a lost majority, and a cluster of one never grows.

**Status.** In use. It replaces enrolment, revivals, branches, version vectors, ancestry and joins, and closes bugs [1](bugs/bug-01-lone-founder-copy.md), [7](bugs/bug-07-second-init.md), [17](bugs/bug-17-two-ranges-serve-one-account.md), [139](bugs/bug-139-second-cluster-on-slow-clocks.md) and [144](bugs/bug-144-earlier-try-takes-over.md).

**Prior art.** etcd's `snapshot restore`, which makes a new cluster with a new id; CockroachDB's `debug recover`, which rewrites descriptors offline; its closed timestamps.

## The problem

Five bugs had one cause: two histories could have one name. A second `init`, an old volume of a lone founder, a rehearsal on copies and `--trust-disk` each made one. The nodes then had to tell
the histories apart by what was on their disks. Each entry ends in a proof that they cannot always do so, and each proof assumes that both histories must serve under the one name. We gave that assumption up.

## How a range gets its voters

After `init`, one voter of five has the range. After a recovery it may be two. A blank majority must elect nobody, since that is what a lost majority looks like. We weighed four ways round that, all on paper.

| Way | Why not |
|---|---|
| `init` on every founder, reading one id from the file | A second `init` founds a second history under that id |
| Elect among the old voters, and log the new span and voters in an `Adopt` entry | Each survivor goes by its own old descriptor until then. One that missed a move can gather its old voters, which are empty, and win. A replayed split also brings back a half that the plan has dropped. And an empty node cannot take an untrimmed range and its newer right half at once |
| Make the best replica the only voter, and the rest learners, as CockroachDB does | It needs no new quorum rule. But a lone voter commits by itself, so an old image of it can give an empty node entries that the real log never had. That is bug 1 again |
| **Rewrite the descriptors offline, and let every voter together elect a leader** | Chosen. Nothing commits without all of the voters, so an old image has only a prefix of the real log |

So nodes never see a plan, and `Adopt` carries nothing. It only ends the licence.

### Replicas that are behind

| Way | Cost |
|---|---|
| Drop them | A cluster that is stopped under load has one longest log in most ranges. Those would be down to one copy while the others were sent |
| Give them the new descriptor, and let Raft catch them up | They have applied entries that were never committed, so the rewrite would have to commute with every later command |
| **Mark them outdated, and replace each by a snapshot** | Chosen. They are copied again, as the empty nodes are in any case. Until then a second recovery can use them |

### Two waits, not one

The first sketch ended the licence with the last voter's admission. But a follower may have that entry and not have flushed it. After a blackout it then takes itself for blank, while the leader has no licence and the longest log, and nobody can win.
The second sketch kept the licence until the first tenure. Then a voter that lags still has it once clients have been answered, and with four empty disks it brings the range back empty.
So the leader waits twice: for every admission to be flushed before it logs `Adopt`, and for `Adopt` to be flushed before it opens. `crates/testing/model-check/src/licence.rs` has each sketch as a flaw.

A copy of a founder must not use the licence. We meant to keep a flag for that in the store's record. None is needed: a copy takes a new lineage, and so is blank, and the licence needs one voter that is not.

## The directory

A recovery founds it anew. Its routes would be wrong, its tokens are those of the old cluster, and its grants of lanes may have gone back. Ranges report themselves, as they do to any new directory leader.
So a recovery needs no survivor of the directory, and 459 lines that reasoned about a directory that went back are gone. Orders to decommission are lost with it.

## The closed timestamp

A survivor must say up to when it has every commit. The safe time says that, but was only in memory, and rests on clocks. The least of it and of what the applied log covers does not.
Putting it in every `Redo` would cost nine bytes an entry. It is an entry of its own, once a second while it moves, so an idle range logs none. A recovery's gap begins up to a second earlier for that.

## What was checked

- The model has 4,469 states for three voters, and 434,000 for five. Each of its three flaws is caught.
- Every simulated cluster is founded in this way, under faults. 1,200 new seeds with `--stores` passed, in which the founder's volume is also put back as `init` left it.
- `crates/testing/sim/tests/founding.rs` fails if the leader does not wait for `Adopt` to be flushed, if a copy keeps its lineage, or if a cluster of one takes frames. It passes without the wait for admissions, which only the model shows to be needed.
- The simulator checks that no tenure starts below its range's closed timestamp, with lying clocks too.

One mistake got as far as a real node. `--trust-disk` was hidden from the settings' file, and flags are merged through that, so the flag was dropped and not refused.

## What it costs

A founding takes longer, since the directory is adopted first, and then the other ranges. At first each wait also met the limit of one flush a second, which is now lifted while ranges wait.
These are three runs each, on a busy machine, and compare a debug build with 0.1.0's release build:

| Seconds until it serves | 0.1.0 | With the limit | Without it |
|---|---|---|---|
| `lab up`, five nodes | 1.9 to 2.0 | 8.0 to 8.2 | 2.9 to 3.3 |
| `dev` | 0.9 to 1.0 | 1.9 to 3.1 | 1.1 to 1.3 |

- A cluster of two nodes cannot be founded with `init`, and a cluster of one grows only by a recovery, which stops it.
- Until a new cluster has served, its founder's disk is its only one. If that is lost, `init` is run again.
- A cluster whose files are copied to other machines, all at once, needs `recover`. So does a cluster of one, but not `tallydb dev`.

## What is left

An image of the founder from before its first start, beside empty disks on *all* the other voters, founds the cluster again under its name. No disk is left that could tell. That is a majority of volumes rolled back, which the [fault model](../docs/promises.md) leaves out.
