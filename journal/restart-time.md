# How soon a restarted node serves

**Decision.** A leader never asks for a lease that reaches more than 1.4 s beyond its clock's `earliest`, so a restarted node need assume no more.

**Status.** In use, and measured below. The other options were only reasoned about.

**Prior art.** Gray and Cheriton, "Leases" (1989), where a server that restarts waits out the longest lease that it may have granted.

## The problem

Promises of leases are [never written down](leases.md). After a blackout every node assumed that it had promised 3.2 s ahead, and
nothing was served for that long. The bound was a lease plus *four* times the limit on ε, because it was the follower that enforced
it, against its own clock, and both clocks could be at the limit.

| Option | Wait | Verdict |
|---|---|---|
| Keep on disk the widest ε of late | About a lease | A disk that is rolled back understates it, and leases overlap |
| Log the leader's ε in each range | About a lease | A jump in ε needs a commit in every range before the next renewal |
| The old leaseholder's node says that it has restarted | 1.1 s | Needs the holder in the log, and is wrong if a clone says it |
| **The leader measures its request from `earliest`** | 1.4 s | No state. A clock at the limit of 500 ms gets a lease of 400 ms, and one under 100 ms loses nothing |

`earliest` is never after true time, so the bound holds for any honest leader, whatever the follower's ε. The follower still checks,
against its `latest`, which an honest leader always passes. So a leader whose clock is fast by more than about 0.2 s now gets no lease,
where before it could be 2 s fast.

## Measured

Five real nodes on one machine, idle, with ε at 4 ms; three runs each, from the start of the process. The new column also has
[store identities](store-identities.md) and the shorter election timers.

| | 71188b4 | Now |
|---|---|---|
| First commit after all five are killed and started | 3.32 to 3.34 s | 1.49 to 1.50 s |
| One killed node is ready again | 1.61 to 1.65 s | 1.15 to 1.16 s |
| A node killed and started every half second, for 8 s (one run) | No commit | 151 commits from one client, at most 0.99 s apart |

What is left is 1.1 s in which a restarted node stamps nothing, because its last run may have given out timestamps that far ahead.
That is twice the limit on ε, and it falls with `--epsilon-limit`. The node votes and takes entries meanwhile.

## Refusals as a node comes back

At 50,000 transfers a second, a node that came back after five seconds could get a thousand transfers refused. I expected the cause at the
leaders, which read their logs for it, or in leases that came back too soon. But the node held no lease. Catching up had put its
engine behind, and admission control refused writes that the node would only have redirected. The engine's backlog now counts
only on a node that leads some range. At 55,000 a second, with five nodes on 12 cores of a busy machine, three returns then refused nothing,
one of them on an emptied disk. Before, two of four had refused some.
