# Trusting a restarted node, with no clock

**Decision.** Whatever must be newer than a node's restart is shown to be so by a nonce and a quorum's answer, never by a clock.

**Status.** Built. Each hole below has a scenario in `crates/testing/sim/tests/rejoin.rs` that failed before. Since [store identities](store-identities.md), the roll call gates only readiness.

**Prior art.** The recovery nonce of Liskov and Cowling, "Viewstamped Replication Revisited"; the crash-consistent quorums of Michael, Ports, Sharma and Szekeres, "Recovering Shared Objects Without Stable Storage"; Raft's ReadIndex.

## The problem

The defence against [old and empty disks](lost-disks.md) keeps asking one question: is this news later than that restart?
It answered with timestamps, timeouts and leases. Then durability was promised whatever the clocks say, and a virtual machine
may be suspended with its monotonic clock. Reading for each use of time gave this list.

| What was decided | By | What a wrong clock did | Now |
|---|---|---|---|
| A restarted follower may take entries | The leader's clock reading, against the follower's start plus 1.3 s | A deposed leader committed over an acknowledged entry | A quorum has granted a round that began after the leader met this run |
| A vote still counts | 1.2 s of the candidate's uptime | A suspended candidate won without an acknowledged commit | The vote check |
| The directory's list of a node's ranges is complete | Reports less than 2 s old | An emptied node was sealed without a range that it votes in | A roll call |
| A node is outside the directory's range | The keeper's lease | A voter was told that it was outside | The keeper has led since it heard the report's nonce |
| A stray may offer itself to a voter | The keeper's lease | A node that had left took a stale copy for its own past | The same, and the nonce changes with each new run that the stray meets |
| A leader may offer a snapshot | Not having timed out | The same | It has led since it met the receiver's run |
| A keeper has read all its predecessors' rows | Its own clock's `latest` | It would read at a time before their last writes (shown only by a test of the keeper alone) | It reads no earlier than the range's last write |
| Which renewal is the newest | The clock reading in it | A clock that stepped back cost its leases | The round's number |

## Rounds

A node numbers the rounds in which it asks for its leases to be renewed (`node/src/rejoin/rounds.rs`). On first hearing a nonce it notes its next
round. Once a quorum grants that one, it has led since the nonce was made. Frames already carry a nonce, `life`, which names the sender's run.
So this takes no new message. A pulse gains a round number and loses a timestamp, since a beat now says only whether it vouches.

A *roll call* is the same thing in two steps. The keeper begins one when it hears of an emptied node, and names it in every briefing.
A leaseholder repeats it in a report once all of its ranges have granted a round since.

## Votes

| Option | Verdict |
|---|---|
| Votes expire | A suspended candidate does not see the time pass |
| Crash vectors on every message, as in the paper | Not built. They need an ordered number for each run, which a rolled-back disk cannot keep without a quorum round of its own |
| **Ask the voters again, once there is a quorum** | One round trip more for each election, hand-over and split. No sync |

The order matters. An answer shows only that a vote stood together with those that had arrived before the question left. So each further vote starts
another check, and a quorum must come from one check.

## Read, and left as it was

- **Dropping a stray** needs a committed descriptor that is newer than its own. The two seconds only delay it.
- **Range ids** come from a compare-and-swap in the directory's log.
- **The seal** compares an inode and a birth time for equality.
- **`BLANK_FOR`** decides whether a stale replica may answer a read with "empty". It changes nothing stored. Each step of a restore is in a log.
- **Half a second without a missed beat** delays a seal, but the roll call is what makes that safe.
- **"Decommissioned"** still rests on reports being recent by the keeper's uptime. If it is wrong, an operator removes a voter, which is a lost node.

## Wrong guesses

I took a restart for the only moment that a leader or a stray had to be later than. But a node can be emptied, leave a range, and be sealed, all in one
run, and an offer that was right when it was made then arrives at a node that counts in full. So a node takes a new `life` when it is sealed, and
is not sealed while a copy is arriving.

I also expected only the keeper's lease to need a fence. A plain snapshot from a suspended leader does the same harm, and asks no directory.
