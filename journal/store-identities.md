# An identity for each store

**Decision.** Each store has a random id, and each range's log says which store holds each member's replica. Any other store is a newcomer to that range until the log admits it.

**Status.** In use. It replaces the node-wide recovery of [lost-disks.md](lost-disks.md). The roll call now gates only `/readyz`, and not for new nodes. An id now lasts [one boot](boot-tokens.md), which also changed the quorum rule. Since [bug 5](bugs/bug-05-forgetful-majority.md), a known copy loses its lineage, and since [bug 2](bugs/bug-02-replaced-process.md), receivers judge stores too.

**Prior art.** CockroachDB's and TiKV's store ids; Kafka's directory ids for KRaft voters (KIP-853), where a voter is a node id and the id of its disk.

## The problem

Whether a node had made good a lost disk was one fact for the whole node, kept in two marker files. To set it, the node had to know
that it had got back *every* range that counted on it, and any range could have moved to it unheard. So every leaseholder in the
cluster had to answer a roll call, and one range without a leader kept every new node from being ready. Until then the node's votes
counted for little even in the ranges that it had long caught up in, so a second lost disk could stop a range of three for good. The
simulator hid that, by writing the marker for the node.

## Options

| Option | Verdict |
|---|---|
| A new Raft id for each store, swapped in by joint consensus | Not built. One node would be two members of a range, so routes, heartbeats, leases and placement would all need a second name for it. It also needs the present rule anyway: after a blackout in which two of five disks were lost, the three survivors are all doubted, and only the word of the other two *nodes* says that nobody else is coming |
| The same, for restored copies too | A cluster whose every disk is a copy would have no member left |
| **Keep Raft's ids, and log which store holds each** | One entry for each range of a replaced disk. What a replica's disk is worth becomes a function of its own applied state |

## The design

A store id has two random halves. An empty store draws both. A store that was put back from a copy, or that has an id but no range, keeps the first, its *lineage*,
and draws the second. The id is flushed to the engine before the node sends anything. Founders all start with one fixed id, since
each is initialised alone.

A range's state has a *store table*: the store of each member. A split copies it. A replica compares its node's store with the store table:

| The store table names | The replica's disk is |
|---|---|
| This store | `Own` |
| Another store of this lineage | `Restored` |
| Any other store, or none | `Blank` |

A replica that is not `Own`, and that a leader has vouched for, applies for admission in its heartbeat responses. The leader logs
`Admit`, which is a compare-and-swap on the store table, so a late application from a dead store cannot displace its successor. The
replica is confirmed once it has flushed that entry's effect. A learner is promoted only then.

## Why it is safe

The quorum rule needs one thing of `Own`: unless the volume was rolled back unnoticed, the replica remembers all that its *node* ever
acknowledged in this range and that could still matter.

1. `Admit` names a random id, so it was proposed after that store was made, and so after every earlier store of the node had stopped.
2. A replica is `Own` only if its applied state includes that entry. So the entry is committed, and the replica has all before it.
3. An entry that an earlier store acknowledged, and that is ever committed, comes before `Admit`. If it is from an earlier term or the
   same, that is the order of the log. It cannot be from a later term, since then a quorum had left the admitting leader before the
   new store existed, and no quorum would have let that leader vouch for it.
4. From then on the store remembers for itself. If it leaves the range it keeps the end of its log, as before.
5. A range that splits off later is younger than the store, so no earlier store had any part in it. A range that split off earlier has
   the old store table, and admits the store for itself. This is the question that a node-wide mark could not answer.

None of this asks the directory, or a clock. A stale snapshot has a stale store table, so it can never pass for a new store's own past.

Forgotten *votes* are still covered by the vote check, and a volume that is rolled back brings its id back with it, so replicas are still
doubted after each restart, and a restarted node still records whether it is in the directory's range.

## Checks

- Random runs no longer write the marker for a node, and lose the next disk the moment that the last is confirmed. They now also lose
  up to a minority of disks at once, and restore known copies. 3,200 seeds passed, and 1,700 more with mostly faults of disks and ranges.
- The model (`model-check/src/disks.rs`) holds in 127,410 states for three voters, three terms and two lost disks, and in 10,985,842 for
  five voters, two terms and two lost disks. Leaving out any one of four rules loses a commit.

## Wrong guesses

I expected `Blank` to go altogether, and a new store to be a plain learner. But its *presence* is information that the survivors need. I also
expected the record of the directory's membership to go. It stays, since it guards volumes that are rolled back, which keep their ids.

## The roll call had to come back

I first deleted the roll call, let `/readyz` go by whatever ranges the directory listed, and wrote the gap down as a limit. Review turned it
into a lost commit. A range moves to a node unreported, and loses its leader. The node is emptied, and says that it is ready. The operator then
rolls another volume back, as the promise allows, and the blank replica is the fourth vote that should have shown the old disk up.

| Option | Verdict |
|---|---|
| A blank replica is never the fourth vote | Does nothing for three voters, and stops four live nodes if one was emptied and another restarted |
| A node that has been ready lends no presence to a range that has not admitted it | Safe, but one lost disk and a blackout could then stop a range of three for good |
| **A roll call before an emptied or restored node is first ready** | The old guarantee. Votes do not wait for it, and nor does a node with a new id |

So identities removed less than was hoped. What they did remove is any dependence of a *vote* on the directory or on other ranges.

### Can an emptied node wait only for its own ranges?

Not with what the directory knows today. The node must hear from every range that *could* count on it. The directory learns of a move
from the range's own report, afterwards. So a range that is silent could have moved anywhere, and its last known members prove nothing.
A majority of those members does not help either, since the range can have moved twice.

One design looks safe on paper, and has not been built or tested. The directory would store "range R may gain node N" *before* it asks for
a move, as a write-ahead intent, and the roll call would cover only the spans whose stored members or intents name the node. That needs three things
which are not so today. A range must refuse any move that has no intent behind it. A request to move must name the generation that it is
for, or a delayed one could outlive its intent. And intents must follow splits and merges that the directory has not heard of. The gain
is small: `/readyz` of an emptied node, during an outage of a range that the node is not in. An operator can have that today by giving the
replacement a new id, and ids [can be used again](../docs/operators/replace-a-node.md).

## Stale snapshots, the third time

Twice, a stale snapshot reached a node after it had been ready, and each time the fix was one more check before the offer. But an
offer is only a message, and any check made before it can be arbitrarily old when it arrives. What kept the last hole shut was the
receiver's timeout of 3 s, and a *duplicate* of the offer and its chunks is a new snapshot to the receiver, with a new timeout. Replaying one
rescue 30 s late overwrote a committed entry.

| Option | Verdict |
|---|---|
| Remember the ids of finished snapshots | Unbounded, and no help against an original that is merely late |
| Take a new incarnation on becoming ready, as before store identities | Safe, but every peer takes it for a restart, and forgets the node's progress and promises |
| Keep a node unready while any snapshot arrives | A stream of moves could keep it so for good |
| **The receiver draws the snapshot's id, the sender checks membership after hearing it, and becoming ready drops all ids** | A challenge and response. It costs each snapshot one round of heartbeats, and replaces the second offer that only rescues had |

The test of a suspended leader's snapshot had been loosened to allow a stale replica if it was `Blank`. That was the wrong guess: a blank replica is still
the extra voter. The test has its first assertion back.

## Two processes with one id

Step 1 of the argument assumes that a node runs once at a time. A cloned machine broke that, and its address then stayed in what nodes told
clients, long after it had been killed. The directory could arbitrate, but it may be down, and frames do not pass through it. So each node
decides for itself, at the handshake (`server/src/peer/claim.rs`): the first process keeps the id while its connections live. This guards
against a mistake, and is no proof. Two processes on opposite sides of a partition are each accepted by their own side.
