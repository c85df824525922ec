# Runs of the checks, commit by commit

**Decision.** The log of test runs is kept here, failures included. [The promises](../docs/contributors/proofs.md#evidence) show only the newest.

**Status.** A record. Each result is of the commit that it names, and says nothing of later ones.

**Prior art.** Jepsen's fault injection and history checking; the linearizability checker Porcupine; FoundationDB's seeded simulation.

## The black-box suite

[tests/conformance/PROMISES.md](../tests/conformance/PROMISES.md) lists every promise, with its check or as not checked. To repeat it all,
in about ten minutes on 32 cores: `make build && LABS=7 tests/conformance/parallel.sh target/release/tallydb SEED`.

The suite was written from the documents alone. All 45 scenarios ran once on each commit, seven clusters
at a time on a very busy machine. **All passed.**

| Commit | Seed | Faults | Operations | Transfers answered `committed` | Given to Porcupine | Violations |
|---|---|---|---|---|---|---|
| 3b8425e | 1799090428 | 214 | 16,731,528 | 4,614,835 | 1,572,490 | none |
| 5293004 | 1799091813 | 217 | 16,632,271 | 4,824,146 | 1,519,271 | none |

The faults were kills, pauses, partitions, lost zones, old, empty, damaged, slow, hung and full disks, rolling restarts,
skewed and uncertain clocks, splits, merges, moves, a directory that moves, nodes that join and leave, crowds on poor accounts,
and floods. A storm of them counts as one. Both controls failed each time, as they should: `lying-clock` with 1,307 and 1,144 violations, and
`not-restored` with 28 and 33, of which 26 and 31 were of durability.

An earlier run of `damage`, on 1d29a4f, found that **a manifest cut short made a node stop at every start.** 171fe54 fixed that.
[journal/bugs/early.md](bugs/early.md) has what other checks found.

What else the run on 3b8425e saw, none of which breaks a promise:

- **Nobody starved.** With no fault, each of 98,293 transfers in crowds on six nearly empty accounts had its outcome at the first
  attempt, the slowest in about a second. So had 111 freezes, unfreezes and new limits on a busy account.
- **With one zone of 30 nodes lost,** no transfer of `bench` failed, at 300 a second.
- **A flood over HTTP can still end in doubt.** In `flood`, 211,666 attempts were refused as `overloaded`, and 56 had an unknown outcome.
  In `overload`, which also kills, pauses and cuts, it was 294,334 and 62,637 (on 5293004, 81,610 and 267,546).
  Apart from the suite, 40,000 transfers were sent at once to three
  nodes whose syncs took 200 ms. In two of three tries none was refused, and 7,920 and 11,631 ended in doubt.

The runs do not cover power loss, `--trust-disk`, or a cluster's name used twice. The directory scenarios do not reproduce the exact schedules
of `crates/testing/sim/tests/old_directory.rs`, and passed before the fix that those test. Only `bench`'s own checker judges the
Rust client's routing. [Real power loss](../docs/measurements/power-loss.md) was last tried on 5ed27a7.

### With 53 scenarios, on separate machines

Both runs had the seed 90210, and neither saw money lost, doubled or overdrawn, or an outcome change.

| Commit | Faults | Operations | Failed |
|---|---|---|---|
| 867613f | 249 | 20,889,449 | Three. In two a node could not listen again, because the lab's ports were ephemeral ones there. `crowd` expected its transfers' legs in the wrong order |
| ed1e234 | 260 | 21,212,796 | `crowd`, which still expected one transfer's legs in the wrong order. With that corrected, it passed on the same binary |

On 867613f, nine more runs combined lying clocks with kills. In one, all nodes restarted 9 s slow: a commit was stamped below an earlier read, and 33 strong reads found no
account where there was one. The promises allow both while clocks lie. The other eight were clean. Chaos for 300 s passed on both commits, with 45 faults.

### With 63 scenarios, on 5ed27a7

Ten scenarios are new, for composed payments, the change feed, the action log and the archive. At first they failed on
[two bugs in captures](bugs/early.md#found-from-outside-in-captures), which 2ffa1c2 fixed. On f532258, three scenarios were tried with seed 5, and `composed-secure`
failed: a capture of all that was left, of a hold that another capture had just ended, was declined as `exceeds_hold` and not `hold_captured`. That matches the
bug which 42d4cc9 had just fixed, and which was found by reading.

Then all ran once, two at a time on machines of eight cores. The two scenarios of 30 nodes had a machine each.

| Commit | Seed | Faults | Operations | Given to Porcupine | Failed |
|---|---|---|---|---|---|
| 5ed27a7 | 1799136573 | 319 | 20,933,527 | 2,063,060 | **`archive-reshape`** |

In `archive-reshape`, Porcupine gave up on two of twelve groups, after 90 s each and with about 20 GB in use. The suite counts that as a failure, and the scenario was not run again. Every other
check of that run passed. Afterwards a separate script put each group's operations, 3,724 and 3,686, in the order of their timestamps. That order respects real time and explains
every answer, so the history is linearizable. Each group had up to 30 to 35 operations under way at once, at moments when the archive could not be reached. That probably
made the search too large.

Two of the simulator's seeds failed on the same commit:

- **240348 gave a wrong reason for a decline,** while one clock was 844 ms fast. That clock stamped a hold's final capture, and then the decline of another capture. To say why the hold was gone,
  the client counted its captures as of the present, on a node with an honest clock. That was before both timestamps, so it found none, and answered `hold_expired` where `hold_captured` was true.
- **203103 is a mistake in the check.** An account's opening, whose client had given up, committed 78 ms after the closing scan and before the feed was read. The check wanted both to have the same openings.

### Again, on 482815e

Both of those were mended, and everything was run again with new seeds. All of 100,100 seeds passed, and 4,400 with the archive. Of the 63 scenarios, with seed 8830417, two failed:

- **`archive-reshape`,** as before: Porcupine gave up on two groups, of 3,234 and 3,137 operations. The same script found a valid order for all twelve. That is two runs of two, so the
  scenario needs a check that can finish, such as verifying the order of timestamps as a witness before any search.
- **`archive-restore`** found nothing wrong, but fails a run in which no request needed the archive while it was down, and none did. I did not look into why.

### From 4ba760e to eb0a907a

The list of promises had the results of **commit eb0a907a,** with seed 20270117. Each of the 110 scenarios ran once, and 109 passed.
They were run seven at a time, with their data in tmpfs, on 32 cores at a load average of up to 290.
The bugs that the rows name are the [known issues](../README.md#known-issues), but for 181, whose fix is what breaks P122. All of them are in that commit.

These cases of tests/faults also held on it, without their controls: `power_loss.py`, `sql_under_faults.py`, `absent_founder.py`, `exit_codes.py`, `torn_survivors.py key later`, `block_across_recovery.py`.
The others that the rows name were last run for this list on f7ef9afc, and `libraries.py` on e5496256. A promise that has no other check counts as not checked.
P107, P108, P109 and P124 were checked by hand, on real processes, with scripts that are not in the project.
After the counts below were made, every case of tests/faults was run on it, with the controls. All held, `libraries.py` too, but for `abandoned_polls.py` (bug 71). The counts leave out that bug and bug 194.
A separate load and checker, also not in the project, found no violation in 98,757 requests through 67 faults.

| | 4ba760e, before the fixes | bc50d0c | ed3e34b | e8bf4211 and 5698ff31 | a6c6265f | 7b710af5 | c3a6ff71 | e5496256 | f7ef9afc | eb0a907a |
|---|---|---|---|---|---|---|---|---|---|---|
| Scenarios run | 54 | 89 | 106 | 106 | 106 | 106 | 110 | 110 | 110 | 110 |
| Passed | 23 | 89 | 105 | 103 | 106, four in a weaker form | 102 | 110 | 110 | 110 | 109 |
| Failed | 31 | 0 | 1: *silent-node*, by [bug 123](bugs/bug-123-unlisted-voter.md) | 3: see below | 0 | 4, by bug 129 | 0 | 0 | 0 | 1, by a race in the suite |
| Faults | 193 | 352 | 370 | 359 | 368 | 354 | 377 | 377 | 375 | 372 |
| Requests | 14.7 million | 23.7 million | 31.5 million | 28.5 million | 26.8 million | 25.9 million | 24.7 million | 29.4 million | 24.6 million | 27.5 million |

On eb0a907a, ***directory-moved-back* failed `interface`,** and passed every other check. It was not run again. Its step `move` ordered the range of an account moved, and then looked that account up again.
Placement split the range in between. The recorded lists of ranges show that the range which was named did move, and that its new right half stayed.
The step did not record the account, so that it was in that half is inferred. The step has since been changed to judge the range that was ordered.

On 7b710af5, *rollback*, *rewind*, *moved-back* and *features-disk* failed `recovers`, and lost nothing.
Four scenarios were then added, and passed on it: *composed-lying-clock*, *currencies*, *spoiled-backups* and *listed-as-gone*.
Two of them first failed for asking more than is promised: for an ordered batch's timestamps to rise while clocks lie, and for a restore to check a file that it has no use for.

On e8bf4211 and 5698ff31:

- ***rollback* and *rewind* failed `recovers`.** They wanted service from four nodes, of which one was on an old copy and one had restarted. The cluster refused until
  the fifth was back, and lost nothing. That is [bug 129](bugs/bug-129-put-back-is-no-fourth.md): the four cannot tell this from two
  rollbacks, after which serving loses a commit. For the run on a6c6265f, the step brought the fifth node back empty first.
  *moved-back* and *features-disk* have that step too, and ran only in that form. The step is now as it was, and the four have passed with it since that bug was narrowed.
- ***other-formats* failed,** because a node started on a `FORMAT` of another release whose copy was still its own. That broke P75, and 6c87f1b4 fixed it.

| Counting the known issues | Held, in whole or in part | Broken | Not checked |
|---|---|---|---|
| P1 to P85 | 67 | 16: P4, P5, P6, P8, P15, P16, P24, P31, P50, P57, P69, P72, P76, P77, P78 and P85 | 2: P13 and P61 |
| All 133 | 93 | 28: those, P89, P90, P102, P105, P110, P112, P113, P115, P117, P119, P122 and P132 | 12: P13, P61, P120, P123, P125, P126, P127, P128, P129, P130, P131 and P133 |

Those are broken in cases that no scenario here makes. A lost commit also shows in every read and retry that should have found it, but those promises are not counted again.
Nor are the other promises about reads at one timestamp, such as P30, P66 and P104, for bug 191.

On 4ba760e the suite broke P1, P4, P8, P14 to P16, P21, P30, P31, P35, P43, P46, P66, P69, P72, P74, P78, P82, P85, P86, P88, P89, P93 to P95, P98 and P102.

Nine later scenarios were run on it too, and all fail there:

| Scenario | Bug | How it fails on 4ba760e |
|---|---|---|
| *failed-read*, *failed-sync* | 9, 10 | `durable`: all five stores are set aside |
| *second-copies* | 102 | `durable`: three stores are set aside |
| *resumed-restore* | 14 | `backups`, `snapshots`: the cluster serves half a ledger |
| *survivors-missed-move* | 17 | `decisions`: the same money is paid twice |
| *survivors-directory* | 18 | `recovers`: a node that lost nothing dies |
| *survivors-missed-split* | 19 | `recovers`: a replaced node is never ready |
| *blackout-on-fast-clocks* | 27 | `snapshots`: a past balance changes |
| *suspended-leader* | 29 | `real-time-order`: strong reads are stale |

On bc50d0c, seventeen scenarios, nearly all of lost or damaged data, were also run on a real disk, and passed. The control *trusted-old-disks* failed with `durable`, as it must.

### After the new recovery

The suite grew to 139 scenarios, [written from the design](checking-the-new-recovery.md). The first three runs were made while the last fixes were landing, and none of them was of every scenario.
Each lab had a network namespace of its own and its data in tmpfs, on 32 cores at a load average of up to 257.

| Commit | Seed | Scenarios | Faults | Requests | Failed |
|---|---|---|---|---|---|
| 9a25bc82, a debug build | 20270201 | 18 | 48 | 4.6 million | *directory*, by a reused process id in the suite; *archive-restore*, by bug 218 |
| 9a8abf85 | 20270202 | 58 | 186 | 15.4 million | *thirty-nodes*, by [bug 218](bugs/bug-218-confirmed-decline-stale-scan.md) |
| 0b9dfa58 | 20270203 | 18 | 41 | 5.5 million | *thirty-nodes* and *declined-readers*, by bug 218; *composed-recover* and *archive-recover*, by a check that asked too much |
| c3dd6f2b | 20270204 | All 139 | 426 | 32.0 million | The control *forged-tokens*, by bug 219 |

Bug 219: a new lab wrote the paths of its boot tokens into `lab.json` before `init` had drawn the name that they depend on. Only the control reads that field, and it had last run before `init` changed.
With the path taken from the node's open files it lost its commit, as it must. The lab was mended in 7085dfd7.

The check that asked too much wanted a rival for every conflict. The five conflicts that had none were of transactions that had read before a recovery, which the documents say must conflict. It now excuses only those.

Bug 218 first showed in *archive-restore*, and that failure was overlooked until *thirty-nodes* had shown it again.

### After the redesign of the hot path

Seven scenarios were added: *deposed-leader*, *stranded-credits*, *many-holds*, *hot-payer*, *unfit*, *regions* and *short-deadlines*. Unlike the rest, they were written by a reader of the code.

| Commit | Seed | Scenarios | Faults | Requests | Failed |
|---|---|---|---|---|---|
| 60496bfc for 41 scenarios, and then c94ab552, both debug builds | 20270311 | All 146 | 445 | 33.0 million | None |

The scenarios that damage a log were among the first 41, so they ran without the fix of bug 222. Before the redesign, the 42 cases of `tests/faults` that are not about disks ran on c3dd6f2b,
and [eight turned out to test nothing](replaced-tests.md#tests-that-were-emptied-without-being-touched).

The suite found none of the redesign's bugs. Bug 220 came from comparing a diff with the documents, and was then shown on real nodes. The same reading missed bugs 221 and 222, which a second reader found,
and *many-holds* passed on a build that had 221. No scenario yet has many holds and stranded credits on one account.

### With cards, names and the pushed feed

All 160 scenarios passed at their one try, with seed 20270412, 488 faults and 35.8 million requests. That took 33 minutes, eight at a time, while fixes were still being merged.

| Optimised build | Scenarios |
|---|---|
| c4e2c9e8 | issuer-disk, issuer-restore, composed-reboot, quiet-feed, issuer-archive, issuer-export, zone-away, issuer-storm, issuer-reshape, backup-follows, issuer-crash, issuer-midnight, issuer-recover, tenants, interface, issuer-lying-clock, composed-disk, composed-crash, restore-at, composed-lying-clock, backup, resumed-restore, composed-reshape, spoiled-backups, archive-restore |
| dbf458df | reboot, restart, rebooted, recover, join, decommission, moved-back, short-deadlines, hot-payer, storm, unfit, clock-step-all, mixed, regions, crowd, clock-step-partition, clock-step-kill, flood, clock-step-pause, clock-step-zone, two-rewound-disks, two-old-disks, clock-step, old-and-empty-disk, three-nodes, two-empty-disks, rewind, rollback |
| 2cd6dda9 | The other 107 |

[Earlier runs of the new scenarios](checking-an-issuer.md) found bugs 225 and 226. *interface* failed once before this run, on a leg of zero, which had become valid.
No scenario writes enough to make a level of ids.

## The long runs

| | Commit | Result |
|---|---|---|
| Simulator, seeds 0 to 99,999 | a817e94 | All pass. Earlier sweeps failed 1, 2 and 2 seeds, none with a wrong answer; each cause was fixed |
| Simulator, seeds 0 to 99,999 | ffb6799 | **Seven failed, with wrong answers or replicas that differed:** a replica that applied two merges at once lost data. All seven pass with the fix, 6b90f8f |
| Simulator, 150,000 of the seeds below 200,000 | 6b90f8f | All pass. The rest were stopped unfinished, on slower machines, with no failure so far |
| Simulator, seeds 100,000 to 189,999 | 3b8425e | One failed, with no wrong answer: placement never came to rest. It passes with the fix |
| Simulator, seeds 200,000 to 224,999 | 2ef2cef | All pass |
| Simulator, seeds 0 to 49,999, from here on a quarter with lying clocks | 5e5149a | 36 failed, none with wrong money; [three causes](bugs/early.md), all fixed |
| Simulator, seeds 0 to 49,999, excusing less while clocks lie | 379021f | Two failed, with no wrong answer: a range waited for a voter that it had just promoted. Fixed |
| Simulator, seeds 0 to 49,999 | 867613f | All pass, with 174.8 million requests checked |
| Simulator, seeds 0 to 328,079 | 668d76c, an unpublished step towards dccec42 | 12 failed, none with wrong money: six in the workload's closing scan, three with a wrong error, and three that recovered slowly or never. [The causes](bugs/early.md) |
| Simulator, seeds 0 to 149,999 | b799102 | Four failed: two in that closing scan, one in the check itself, and one that was still catching up along a chain of splits. The last may recur |
| Simulator, seeds 0 to 40,799, and 9,600 with the archive from 100,000 | 21e73ea | One failed, with no wrong answer: in 13856 a consumer of the feed went two minutes without a page. Fixed in ce411d9 |
| Simulator, seeds 200,000 to 249,999, and to 257,999 with the archive | 5ed27a7 | **Two failed, one with a wrong reason for a decline;** [see above](#with-63-scenarios-on-5ed27a7). The rest checked 198.3 million requests |
| Chaos for 90 s, 150,000 transfers a second, 11 faults | f532258 | Passed, with 13.5 million commits and 76 million events checked. No transfer failed, and 51,924 reads were refused |
| The black-box suite, and chaos for 240 s with 34 faults | 70edbcc | All 53 scenarios passed, with 20 million operations; so did chaos |
| Chaos for an hour, 600 transfers a second, 511 faults | 9e2fd42 | Passed, with 12 million events checked |
| Chaos for ten minutes, 2,000 a second, 90 faults | dfa6401 | Passed |
| Chaos for 200 s on a secure cluster, with holds, general transactions and SQL | 663640f | Passed, with 2.2 million events checked |

## Others

- `make demo`, the README's commands and `make test` passed on a bare Debian 12, run by an ordinary user with `sudo`, on 3b8425e.
- With holds and changes to accounts, on 3e9eea6: seeds 4,000 to 6,999 passed, and so did three minutes of chaos with 25 faults and 22,025 such steps.

## Release 2fc6029d

The code was last changed in 54d457ca. These ran side by side, at a load average of up to 290 on 32 cores.

| Check | Result |
|---|---|
| `.ci/run`, with the fixtures of both released formats | Passed, in 39 minutes, with the dependencies built already |
| `make demo` | Passed |
| `make faults` | **Failed.** 320 cases passed, 14 failed as expected, and 3 did not do what they should |
| The black-box suite, with seed 20270110 | **158 of 160 scenarios passed,** with 489 faults and 35.0 million operations |
| 6,100 new seeds, from 65010000, in all 128 mixes of flags | All passed. There was no time for 50,000 |
| Clients' records against the promises, 84,550 calls through 31 faults | No promise was broken, and 41 of 41 planted errors were caught. But its rolling upgrade lacked a binary, so it exited with "could not tell", and counts 219 promises as held only in part. Three more held in the project's own cases, and two were not checked |

None of those failures showed a loss or a wrong answer, and none was run again to make it pass. [Their causes](build-and-gate.md#five-failures-of-the-longer-suites) are known.

## After release 05fafd51

The machine was busy for all of these.

`.ci/run` passed on 5085c377. On 0fd4b683 one test failed, by [bug 441](bugs/bug-441-apply-meets-its-own-lock.md), and 3,220 new seeds passed. Before those:

| Check | Commit | Result |
|---|---|---|
| `.ci/run` | be088621 | Every stage passed but the last, the black-box slice of reboots, rollbacks and recovery. A clean-up stopped that too soon, so it has not run with the fix of bug 351 |
| The whole black-box suite, with seed 20270109 | c8883fb3 | All 160 scenarios passed at their first run, with 502 faults and 44.8 million operations |
| 18,630 new seeds, from 64000000, in all 128 mixes of flags | c8883fb3 | Seven failed, all with `--cold-starts`. In 64000335 (with `--archive --indexes`), 64012550 (with `--archive --stores --dates`), and 64000990, 64001171, 64010899 and 64018004 (all seven flags), a client's task never ended. In 64007845 (with `--cards`), a healed cluster gave `outcome_unknown` |
| Clients' records against the promises, 79,433 calls | 951b1332 | 28 held, 141 held in part, and 52 were not checked. Three are broken, by bugs 424 to 426. The checker caught 27 of 27 planted errors. Five of its checks were loosened after they objected |

Before those:

| Check | Commit | Result |
|---|---|---|
| `.ci/run`, and the demo | 8b3cc3dd | Passed. CI took 36 minutes, with part of its lints built already |
| All fault cases | 1b48af1c | 276 passed, 8 failed as expected, and 3 failed: see below |
| 6,425 new seeds, from 63000000, in 126 mixes of flags | 8b3cc3dd | One failed, by bug 390: 63005764 with all seven flags, where "a client's task never ended", as with 62011350 below |
| Clients' records against the promises, 76,024 calls | 8b3cc3dd | 39 held, 101 held in part, and 78 were not checked. Six are marked broken by one check: see below |
| The whole black-box suite | | Not run |

- `doubt_at_first_overload.py` could not stage its overload.
- `snapshot_on_slow_link.py` (383) was broken. It held in one more run on that build, so it fails now and then. The cause is not known.
- `abandoned_polls.py` (71) was broken, and is on 05fafd51 too. The cause is not known.
- The check of records objected to `period_closed` for captures of two holds. In both, another capture with no id, of the same money and dated on a closed day, had just been declined, and the second got that stored outcome.
  One gave an amount and the other none, so the checker took them for different requests. The checker was wrong: a retry with another date is promised the first outcome, and 05fafd51 answers alike.

## The evidence that 2fc6029d cited

| Check | Command | Commit | Result |
|---|---|---|---|
| Scenarios, planted bugs, a slice of seeds, models, fuzzing, real processes | `make test` | 54d457ca | Passed |
| The simulator | `scripts/cargo run --release -p tally-sim -- --seeds A..B`, with every mix of its flags | 54d457ca | All 6,100 seeds passed |
| Staged faults, real power cuts among them | `make faults` | 54d457ca | 320 cases passed, and 14 of open bugs failed as expected. [Three more](test-runs.md#release-2fc6029d) did not do what they should, with no loss or wrong answer |
| Random faults on real processes | `tallydb lab chaos --dir D --seconds 90 --rate 150000 --accounts 1000000 --workload standard` | f532258 | Passed, with 11 faults and 76 million events checked |
| The black-box suite, with the linearizability checker Porcupine | `make conformance` | 54d457ca | 158 of 160 scenarios passed, with seed 20270110, 489 faults and 35.0 million requests. [The other two](test-runs.md#release-2fc6029d) could not be carried out |
| [Real power loss](../docs/measurements/power-loss.md) | See that page | 5ed27a7 | Both runs kept every commit, 4.2 million in all, through eight cuts on all five nodes |
| The larger models | `scripts/cargo test --release -p tally-model-check -- --ignored` | ed1e234 | Passed |

## After the log of our own

The product's code was last changed in b5580a37.

| Check | Result |
|---|---|
| `.ci/run`, on a clean clone of 792f73e0 | Passed, in 1,127 s with the dependencies built, on a machine that testers shared. Only documents changed afterwards |
| The gate's stages, on three earlier commits | They found three links in rustdoc, two examples of one name, a stale specimen, a count of routes, the log's bound on space, and a scenario that no longer staged its race |
| Clients' records against the promises, on a debug build of e361f482 | Nothing was broken in 18 runs on 5, 10 and 26 nodes, with 2.09 million transfers and over 240 faults, at up to 5,000 a second. The checker caught nine planted errors. It did not cover gRPC, SQL, users' keys, clocks or damaged disks |
| 2,000 new seeds, in four mixes of flags | All passed |
| The log's fault cases, and the power-loss test on ext4 and XFS | Passed, mostly on builds from before the last merges |
| All of `make faults`, the whole black-box suite, and 50,000 seeds | **Not run** |

`every_way_in_gives_right_answers` stalled in two runs of the gate before the work on speed, at load averages of 250 and 365, for no confirmed cause. It has passed in each run since.

[The earlier runs](#release-2fc6029d) include failures.


## A rehearsal of the long suites

None of these had run whole since the log, the engine and the wire were replaced. They ran on release builds of 4bfc0079, at load averages of 50 to 400 on 32 cores, and most on a build without SQL or LTO.
A case that failed was run again only to find its cause, or after a change. No failure showed a loss or a wrong answer.

| Check | First verdict | CPU |
|---|---|---|
| All 362 fault cases, the power-loss test among them | 354 passed, 3 failed as expected, and **5 did not do what they should** | 7,700 s |
| 120 of the 162 black-box scenarios, with seed 20270111 | 115 passed, and **5 failed.** There was no time for the rest | 30,000 s |
| The eight upgrades from 2fc6029d, and the runbook's test | Passed. The three upgrades from 0.1.0 and the rolling one were not run | 680 s |
| The standard mix on 100,000 accounts, for 20 s on 2fc6029d and then for 30 s on the same disks | Verified, with 100,000 and 150,000 commits and no failure. The replicas agreed | |
| 822 new seeds, from 70000000, in 122 mixes of flags | All passed, but [many moved no money](bugs/bug-641-seeds-without-money.md) | |
| After that fix, 678 new seeds from 70200000, in 113 mixes without `--cold-starts` | All passed | |

A plain seed takes about 1 s of one core, one with flags about 2 s, and one with `--cold-starts` about 9 s. So 50,000 plain seeds need all 32 cores for 26 minutes.

| Failure | Cause | Now |
|---|---|---|
| *blackout-of-two-cells*, *stamps-after-unseen-rollback* | [Bug 640](bugs/bug-640-gates-after-a-restart.md) | Fixed, and both pass |
| *revoked-token*, *slow-session* | The suite's routing client lacked a call's new field | Both pass with it |
| *torn-recovery* | It froze the cluster for 35 s, past its clients' deadlines, to copy ten disks in turn | It copies them at once, and has not run since |
| `torn_survivors.py record` | The range that it rolled back was empty, so nothing was torn. The books were right | It rolls back the first two ranges, and passes |
| `lost_zone_decommissioned.py recover` | A move within a zone is listed with both its ends, which it took for a third vote. That showed in two of five more runs | It asks for over half of the listed voters, and has not run since |
| `padded_memo.py memory --stored` | It sent 05fafd51 that same new field. The node ended the session, and the case's look-up raced with the commit | It passes without the field |
| `cached_metadata.py` | Under 800 MB of metadata, its node answered `overloaded` for over 2 s at a time. The case gave up, twice | It waits those refusals out, and passes. Nobody has looked whether the engine keeps up on a quiet machine |
| `sustained_reads.py 128` | It held, though it was listed as open | [It must now hold](bugs/bug-54-unread-answers.md#still-open) |
