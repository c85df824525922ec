# How soon a restarted node serves

**Decision.** A leader never asks for a lease that reaches more than 1.4 s beyond its clock's `earliest`, so a restarted node need assume no more.

**Status.** In use. The other options were only reasoned about.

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
