# The simulator

**Decision.** Run the production node under a seeded, deterministic simulator, with a random few kinds of fault in each seed. Planted bugs show that the checks can fail.

**Status.** In use.

**Prior art.** FoundationDB (Zhou et al., SIGMOD 2021); TigerBeetle's VOPR; Groce et al., "Swarm Testing" (2012); mutation testing.

**Problem.** The protocol's bugs lie in orders of events that no scripted test thinks of, and a
failure on real processes cannot be replayed. The first 100 seeds, run as soon as there was a
node, gave 34 failures. `bugs.md` has the causes.

**Few faults at a time.** Each seed switches on a random few kinds of fault, and shrinks each limit
or not by itself. Victims are often leaseholders, and some strikes wait for a range
that is closed or moving. Half the seeds also split and merge busy ranges directly, which the
directory would only do to cold ones.

**Planted bugs showed what the first workload missed.** With one bug on, and only the clients'
history checked, this many of the same 150 seeds gave a wrong history:

| Bug | Seeds |
|---|---|
| `DebitCountsPendingCredits` | 119 |
| `NoCommitWait` | 52 |
| `ReadSkipsGate` | 17 |
| `ForgottenFloor` | 5 |
| `NoBoundsCheck` | 4 |
| `OldDiskVotes` | 2 |
| `AckBeforeSync`, `ServePastLease` | 1 each |
| `UnfencedRecovery` | 0 |

Busy clients soon suspect a paused node and stop sending to it, so hardly anything reached an old
leader. Sixteen clients that are seldom used now keep stale routes, and a node that wakes may read
its clients before its peers. With pauses alone, `ServePastLease` then showed at the 14th seed
rather than the 153rd. `UnfencedRecovery` did not show in 200 seeds chosen for it, and has a
scenario instead.

**The jam.** Its cure has since been replaced; see [convoys.md](convoys.md). Closing the books sent about a thousand transfers again at once, on four nearly empty
accounts, and some never got an outcome. Here are 512 transfers with two debits each, in five runs:

| Attempts before the client backs off | Patience | Time until all had an outcome |
|---|---|---|
| 8 | 20 ms | 2.2 to 4.4 s; in two runs only 51 and 192 did, in 5 s |
| 1 | 20 ms | 0.3 to 2.3 s |
| 8 | none | 1.2 to 1.8 s |
| 1 | none | 0.2 to 0.6 s |
| **1** | **5 ms** | 0.2 to 0.8 s |

Some patience stays, so that most waits for a transfer that is about to commit end by themselves.
The first guess was to send the losers back 4 or 10 ms apart. That was worse: at 4 ms only 85 or
300 had an outcome in 5 s, with two attempts or one. Transfers that depend on each other for funds
still go one by one, about 25 a second at 10 ms a hop, so closing the books sends them all once, for the
checker, and demands an outcome only when it sends them again 16 at a time.

**Wrong checks.** Three failures were the simulator's own. A paused step can open a tenure after
its successor has been seen, which is not an overlap. A replica gives no checksum if a snapshot
replaces it under the scan. And 60 s was not enough for a node to take 180 ranges, or one range at
12 kB a second, so time with a snapshot under way, and a second for each one installed, now count
only against a second, longer limit. Excusing all time with a learner would have hidden one that is stuck.

**Cost.** At first about 0.2 s of one core per seed, for some 3,000 requests. [It is now about 1 s](test-runs.md#a-rehearsal-of-the-long-suites), and the profile is still flat.
