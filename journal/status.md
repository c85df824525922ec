# Status: what is open

All testers, fixers and reviewers named here are language models. [The known issues](../README.md#known-issues) list the open bugs, and [tests/faults](../tests/faults/README.md) has the cases.
[The fixes](fixes.md) and [the testers' reports](testers.md) have what came before, and the reports have leads that nobody has tried.

## Since 7d3d3572

[The changelog](../CHANGELOG.md#unreleased) has what is mended. 7d3d3572 is released, and its format 13 is frozen, with fixtures. Format 14 is not released, so its types may still change.

**The 28 losses, wrong answers and holes that were known of 7d3d3572 have fixes,** and so has the storm of 5,000 clients on one machine. [Seven testers](testers.md#since-7d3d3572) then found 27 more bugs, of which the fixes had brought in seven.
Every tester found some, so the list is not complete.

**What the fixes leave,** each of which can still lose data or answer wrongly:

| Bug | What remains |
|---|---|
| [1010](picked-ids.md) | An id that 7d3d3572 or an earlier release picked is not picked again after a disaster. Nor does a standby that is promoted at format 13 refuse anything |
| 1019, 1020 | Nothing shows a rollback whose boot token is hidden, so a plan only states that condition. A volume that never served under a later release can still hide one |
| 1202 | A rotation whose answer was lost can end a later one's token, unless its caller repeats its id first |
| [1260](bugs/bug-1260-final-behind-a-successor.md) | A standby that cannot read its place goes by what it noted, and may call its books final behind a successor |
| [1261](bugs/bug-1261-kept-claim-revives-a-token.md) | A revoked token comes back if a store kept only its last claim, and then lost that very manifest |
| [1263](bugs/bug-1263-rehearsal-takes-the-place.md) | A rehearsal that is backed up to the real cluster's place is restored, and loaded by a standby, until that cluster's next backup |
| [1324](bugs/bug-1320-follower-takes-the-covered-copy.md) | A newly started `backup` saves on an older copy of its place. It is open, with a case, and no fix has been tried |
| [1301](import-gate.md#what-remains) | A node that cannot read the import's row can tell a moment within the import |
| 802, 896, 901, 932, 934, 1130 | Some or all of each fix needs format 14 to be finalized |

**No independent tester has tried** the fixes of bugs 1260 to 1265, 1280, 1282, 1300 to 1302, or 1320 to 1323. Nor has one read the last change to `events/tenants_ids.py`.

**400 nodes were not run again.** On 7d3d3572 they failed a third of 60,000 transfers a second from 5,000 clients, and they have never carried the 150,000 that are asked of them.
[On one machine](storms.md#measured) the storms' scripts now fail no request. Extra calls still pass 0.2 for each request while caches are cold. 1,000 new clients that shared nothing collapsed on a tight link, and that was not run again after pings came under the budget.

**Not timed:** what any fix costs, but for the storms'. That includes the new Kafka library, the redaction of tenants' replies, and the import of a file with many captures into one payee.

**Next,** in this order: 400 nodes; work for callers that have gone (974, 975); faults at the top rate (976 to 979); then [the other known issues](../README.md#known-issues).

## Where 0.2.0 stands

[The changelog](../CHANGELOG.md#020) has what is built. This section is as of that release.

**The number.** 68362ba6 held 500,000 transfers a second at a commit p99 of 38 to 43 ms, over 100 million transfers too ([the third table](the-third-table.md)). Nothing since has made the standard mix faster.
bc9959f7, the present code, was not run at that rate. At 600,000 it refused nothing, with a p99 of 46, 53 and 48 ms in three minutes, and 77 ms over 100 million transfers ([the fourth table](the-fourth-table.md)).

**Separate machines.** Forty carried 600,000 a second of the standard mix for five minutes with no failure, after a warm-up that failed 988,000 transfers. 400 separate machines were not tried.

**Missed.** [The benchmarks](../docs/measurements/benchmarks.md) and [the page on scale](../docs/measurements/scale.md) have the figures, most from single runs.

| Target | What is known of the cause |
|---|---|
| The hostile mix's p99 | A debit of a nearly empty account takes three or four rounds. [Twelve variants](hostile-mix.md) did not mend that |
| The cores at 5,000 a second | Wake-ups of threads, for the most part |
| Cold rows; ε = 250 ms, by 1 ms | Not worked on again |
| Daily limits; statements by business date; events to Kafka | Not profiled |
| On forty machines: the p99, the CPU, and faults at the full rate | Busy hosts, and nine hops for a commit ([forty-again.md](forty-again.md)) |
| Forty machines at three times ten | Met once, and then missed with older books and more steal. A regression is not ruled out |
| 6,000 ranges | The node's one thread fills |
| 400 nodes on forty machines | Their packets fill the tunnels, and retries add more |
| A manual of half the words | It has about 68,000, which is more than before the new features |

**Not measured:** forced relays on ten nodes, moves on forty calm or stalling nodes, the standard mix with limits against before, recovery after an outage on few cores, and 2fc6029d beside the last trial. Most changes to speed were never timed singly three times.

**Not built:** who paid; SQL's slow reads; fewer hand-overs between threads; replicas on workers; combined credits. On two cores, 2 of 24 overloads [went on for 4 to 5 s](overload-ends.md) after their cause, and no remedy showed a gain.

**The three changes that should gain the most,** by our reading of the profiles:

1. Take the work for each replica off the node's one thread. It limits 6,000 ranges, and so the 3 TB.
2. Make a lease's move or a split cheap for its range. At 600,000 a second, the only seconds over 50 ms in a traced run were those with one.
3. Send fewer packets and fewer retries in large clusters, which is what stopped 400 nodes.

**Built, and not shown to work:**

- The times of `make build`, `make demo` and the gate on a new machine. `make build` [may miss its ten minutes](build-and-gate.md#keeping-sql-out-of-lto), and its new linker's effect on transfers is not measured.
- The nightly workflow has never run. Nor have Docker, a real kubelet, systemd, Grafana, the Dockerfile's stage that compiles, or an optimised `cargo install`. [The packages' entry](packages-and-pods.md) says what stood in for them.
- `make upgrade` has not run as a whole. Its rolling case passed once, on debug builds that are now old.
- The standby was tried only on small books. The simulator's random seeds raise no fence and deliver no events. No tester has met a fence through SQL, S3 or three of the libraries.
- That a frozen coordinator gets no credits refused is shown only in the simulator. On 25 real nodes the old build refused none either, at the rates that one machine bears.
- The trial balance was timed up to a million accounts. The engine was run to 150 million transfers, and its changes' effect on snapshots, repair, the archive and small nodes' memory is not measured.
- Several new Rust tests were never seen to fail without their fixes, among them those of bugs 451 to 465, 493 and the rest of 364. Scripts on real processes showed those bugs, and no longer do.

**What the speed has cost:**

- [Long turns](long-turns.md) add about 8 ms to the median commit of a node whose thread stays full.
- After most nodes have stalled briefly, a failover takes up to half a second longer, for a minute or two.
- In the engine's benchmark, a statement, a past balance and an old id each take nearly twice as long ([written-once.md](written-once.md)).
- The log no longer sees one kind of rollback that the fault model allows, and a failed write to its second copy stops the node ([own-log.md](own-log.md#what-it-costs)).
- Audits get few cores on a busy machine, and so take longer.

**Leads from the work on speed and on failures:**

- In one of 14 runs with injected full disks, three reads were `overloaded`, for no known cause. While another program keeps taking freed space, a rebooted node does not serve. Full disks were not tried on XFS or ZFS, with quotas, or for hours.
- `presume-lost` was timed only on tiny books. The model of five voters with an order and a lost disk did not finish. The order's entry in the action log is lost if every holder dies before the directory serves.
- Separate orders that presume three of five nodes lost each succeed, and nothing serves.
- A standby passes `/readyz`, and its clients get a bare `unavailable`. A promotion lists expired tokens as taken over.
- Once in 53 foundings on a busy machine, five nodes were not ready within 60 s. One deliverer of events died of a SIGHUP whose sender was not found.
- `benchmarks/events.py` takes a permitted repeat for an error, unless it has [this patch](patches/benchmark-rows.patch).
- A daily limit counts only the debits since it was set.
- A leaver now drops its replicas before it is refused. The 121 world seeds, of which two showed that fault, were not run again.
- Few seeds reach long turns, and the simulator's check of formats does not see what is encoded by hand.
- One run at 400,000 a second refused 26,000 requests in its first 2 s. The cause is not known.
- A merchant's lease has never moved with over 180,000 intents waiting. No unit test has a slow reader with a backlog of packed replies.
- Three ported tests of the log are [weaker than they were](own-log.md#a-second-readers-check).
- The test of a damaged level of ids now covers only merged epochs, and the test of disks' marks has lost its case of one that is too old. The rolling upgrade runs the standard load, and no longer the hostile one.
- `range verify` once exited with 3 after a recovery, while replicas were moving, and its verdict was not kept. The same disks then agreed.
- The active format, tokens' expiry and the time zone have had no independent attempt to break them. The engine, parcels and the codec were only read for that.

**Earlier leads,** all from reading:

- A candidate counts no votes while it has committed entries to apply (493). That could slow a lease transfer, and no test stages it.
- A range in the middle of a split, a merge or a move has no proof for a recovery, nor has a rebooted survivor. [The regions' page](../docs/operators/regions.md#lose-the-large-region) says so.
- A census after a restore may wait for an archive that is away. A narrow token that is made after the restore is taken at the operator's word (364).
- A read of the archive waits only 2 s, which is too short while the first name server is silent (454).
- Boot tokens that 2fc6029d left can still bring back bug 443, until the machine reboots.
- A cursor knows an ancestor's history only by a hash of six digits.
- A leaseholder whose `regions` is `"one"` takes the rule of two regions from its ranges. `status` fails meanwhile.
- A client of the routing port can claim to have waited, and so move up a queue (429). The mark on `bench`'s own books can be forged (444).
- `node list` now asks each range (495), which may be too slow for the black-box suite's time-out of a second.
- A rollout of the chart does not wait for a pod that was already down, and every pod mounts all five keys.
- Where all seeds share a region, the simulator's nemesis decommissions no other node. It should spare only the last one outside, and the cause of the run that led to this is not confirmed.
- Two checkouts that run the fixtures' tests at once delete each other's boot tokens, since their lock is a file of the checkout. That is the likely cause of one failure of the test of damaged small files.

## The latest checks

These ran on debug builds, on a busy machine. None but the gate has the fixes of bugs 1320 to 1322.

| Check | Verdict |
|---|---|
| `.ci/run`, on edd270f9 | Passed in 32 minutes, beside other builds. Two earlier runs failed in the lints |
| The 152 fault cases of bugs 660 to 1319 | 115 passed, and 35 failed as expected. That of open bug 975 held, as it sometimes does, which fails `make faults`. That of bug 1032 lacked the next release's binary, with which it had held earlier |
| 24 older cases of recoveries, backups and tenants | 17 passed. Seven lacked a binary of 05fafd51 |
| `tallydb demo`; the standard mix, at 5,000 a second for 20 s | Passed; verified |
| Clients' records, by a tester's checker | Nothing was wrong in 11,888 calls through 15 faults. It first objected to 11 look-ups, since it expected the leak of bug 1220, and that rule was tightened |
| Upgrades, on builds from before the later fixes | Passed: node by node from 7d3d3572 with a step back, eight from 2fc6029d, four from 0.1.0, and one to a later format |
| Simulator seeds | 3,000 with the storms' first fix, and 200 with their last. None failed |

**Not run:** the other fault cases as a whole, the whole black-box suite, the runbook's test, the `make` targets `demo` and `upgrade` themselves, and the gate on a new machine.
The manual has grown by about 1,300 words.

### Those of 0.2.0

Its code was last changed in bc9959f7. **The long suites did not all pass at their first run.** They were run beside each other and beside the gate, which was a mistake: the load average reached 700, and hundreds of threads waited for the one disk.

| Check, on bc9959f7 | First verdict |
|---|---|
| `make demo`; the power-loss test; the fixtures of formats 9, 10 and 11 | Passed |
| Eight upgrades from 2fc6029d and three from 0.1.0; the runbook's test; the standard mix on books of 2fc6029d | Passed |
| Clients' records against the promises, by a tester's own checker | Nothing was broken in 85,444 calls, on 5, 10 and 26 nodes. It caught 19 planted errors. It does not cover backups, standbys, SQL, tenants or damaged disks |
| `make faults` | 378 passed, one failed as expected, and **six failed.** The two cases of 666 and 703 came later |
| The black-box suite, with seed 1799597621 | **Only half was run,** for lack of time. Of 80 scenarios, 79 passed |
| New seeds, from 862100000, most with no flags | **34,216 of the 50,000 were run, and three failed** |
| `.ci/run` | **Failed,** first on a type in a fault case, which is mended. Then the console's test, two scenarios and two drills ran out of time, while the disk was overloaded. The drills and the console's test passed on a calmer machine |

Each of the six fault cases held in one more run, which was made to tell its cause and does not count as a pass.

| Failure | What it showed |
|---|---|
| `torn_survivors.py key control` | Its first transfer was declined as `unknown_account`, before any fault. The case does not check each opening in its batch, so those probably timed out. Its logs are gone, so a loss is not ruled out |
| `recovery_recommissions.py` | A decommissioned node served again after a recovery. The survivor may have missed the decommissioning, which is a known limit (384). That is not confirmed |
| `block_across_recovery.py` | The block saw both sides of the transfer, which is right, where the case expects an error |
| `serving_when_full.py gradual` | One read was `unavailable` |
| `slow_and_far.py very-lossy` | The lossy node kept three leases |
| `write_memory.py --memory-mib 128` | A node took 157 MiB, where 153 are allowed |
| *revoked-token*, and the gate's two scenarios | In the set-up, an order to move a lease did not finish in 90 s |
| Seeds 862106093, 862118552 and 862121310 | "A client's task never ended". The first is [bug 642](bugs/bug-642-oldest-first-at-a-split.md), and the others are not diagnosed |

[Over a third of earlier seeds moved no money](bugs/bug-641-seeds-without-money.md), so older counts of seeds overstate what was checked. [The rehearsal](test-runs.md#a-rehearsal-of-the-long-suites) and [the replaced tests](replaced-tests.md#fences-standbys-and-events) have entries of their own.

`every_way_in_gives_right_answers` stalled in two much earlier runs of the gate, at load averages of 250 and 365, for no confirmed cause. [The earlier runs](test-runs.md#release-2fc6029d) include more failures.

## Open bugs

[The known issues](../README.md#known-issues) say what each does. Nothing has been tried for those that are not named here.

| Bug | What was tried |
|---|---|
| [642](bugs/bug-642-oldest-first-at-a-split.md) | Nothing yet |
| [54](bugs/bug-54-unread-answers.md) | Smaller limits took the peak under sustained reads from 192 MiB to between 141 and 151, where 153 are allowed. Floods of the largest `Get` still exceed it. A fix that encodes values as they arrive was built, but came too late for any check |

These are known too, and have no test that is expected to fail. Most are from reading.

- A boot token on a memory file system that the node cannot see, such as its last container's, is not deleted (351). The service's user cannot delete one that root left (436).
- Two later stores of an image's own lineage can still hide a rollback (437).
- A cluster without tokens cannot record a tenant's span, so its refusal of that tenant's names and references lasts (364).
- A plan from survivors that missed a decommissioning makes that node a voter again (384).
- A planned move can stay shut if a node was started during the stop (253). Archiving waits if every node's first start was on a bare mount point (343).
- A node that dies just after its late write leaves that part (396).

## Admitted faults and limits

A tester gathered these 50 from the journal and the documents of 05fafd51. One that is "not yet tried" is a bug if it can be staged and breaks a promise.
One that "stays a limit" is a matter of speed, a fault beyond the model, a safe wait or a missing feature. It is a bug after all if it loses what could have been kept.
A tester has since tried many of the rows. Its finds have numbers, but its notes on the other rows were lost with its machine, so those still count as not tried.

| Row | What happens | State |
|---|---|---|
| K1 | A void or capture that races a hold's extension is declined for good as `hold_expired` | Bug 241 is fixed |
| K2 | Seeds 41024454, 41027643, 41042089 and 41053277 ended in "the history is wrong". 11 of 61,000 failed in all | Bug 241 is fixed, and bug 274 is fixed |
| K3 | A range whose replicas are all damaged is never repaired if the damage of every two overlaps. A lost table file overlaps everything | Bug 106 is fixed for lost tables |
| K4 | A write in doubt gives up at its first `overloaded` | Bug 240 is fixed |
| K5 | A flood ends in `outcome_unknown` and not `overloaded`, if a failover, split or lease transfer uses up the deadline. Reads have no bulkhead | Stays a limit (94): a retry settles each such write |
| K6 | Reads of the largest values take a node of under 256 MiB beyond its memory (209 MiB for 128) | Bug 54 is open |
| K7 | Seven minutes at 350,000/s stalled for seconds, and 2.5% of transfers failed. Blamed on the disk. No rate is shown to be sustained | Stays a limit |
| K8 | Under overload on three cores, commits fell by two thirds for seconds, in two runs of three. Cause not found | Not yet tried |
| K9 | One run with a consumer of the feed had a long lag and committed only 95% of its load. Cause not found | Not yet tried |
| K10 | A wrong error message | Bug 242 is fixed |
| K11 | A transaction that read before a restore or recovery conflicts with no rival | Stays a limit |
| K12 | The hostile mix misses the p99 of 50 ms at 37,500/s. 400 machines, 3 TB and a real S3 were never tried | Stays a limit |
| K13 | A majority of volumes rolled back together (or one beside two empty nodes, or two of three voters) looks like a blackout, and loses commits. So does a restored image of memory. Put outside the fault model | Stays a limit |
| K14 | Volumes cloned block by block, at the same addresses, can take over real ranges. If every volume goes back to before a recovery, a later disk does not stop them | Stays a limit |
| K15 | An image of a lone node of 0.1.0 serves its old books until a peer calls | Not yet tried |
| K16 | The founder's image from before its first start, beside empty disks on all other voters, founds the cluster again | Not yet tried |
| K17 | A boot token remembers one earlier store. An older image, or one of an earlier boot, passes as rebooted | For an older image, bug 437 is fixed |
| K18 | A replaced machine that starts while its replacement is down takes the id back, and the replacement is refused | Not yet tried |
| K19 | If the old cluster ran on past a restore or recovery (as nodes named lost but only cut off do), or its clock lied, one timestamp has two answers. A full page's cursor, one of 0.1.0, or one of a sibling restore is accepted | Bugs 279 and 379 are fixed |
| K20 | A recovery loses commits and action log entries that only lost disks held. The log does not mark the place. A torn cluster goes back to its cut, which can be 225 s earlier | Stays a limit |
| K21 | A recovery or a plain move that lost nothing stays shut, if transactions read users' keys shortly before (4 runs of 8) | Bug 253 is fixed |
| K22 | With a damaged page on the best survivor, `recover verify` exits 4 for ever, and blames the directory | Bug 311 is fixed |
| K23 | A backup that 0.1.0 took of a torn cluster is still torn, and no check finds a lost key | Not yet tried |
| K24 | A clock beyond its bound misorders commits, makes strong reads stale, ends holds early or late, changes a closed day, and stalls ranges. Fast clocks under a followed feed hold up writes after a restart | Stays a limit |
| K25 | A replaced process that still runs could share a timestamp with its lane's next holder | Not yet tried |
| K26 | `audit --at`, `statement` and `Client::audit` may span a recovery. A feed's check needs a replacement to take over a second. A connected command follows its address to another `dev` | Not yet tried |
| K27 | `import` voids an expired hold on a frozen account; stops if a hold expires while it runs; frees the ids of declines and of empty sweeps; uses up the id of a declined hold, capture or reversal; splits atomic batches; drops tenants' namespaces | Bugs 273, 375, 376 and 378 |
| K28 | A decline of 0.1.0 keeps its id only under its payer. .NET ticks as `effective_at` are booked in 1990. Legs with no `currency` are declined for good on a euro account | For the decline, bug 388 is fixed |
| K29 | An order takes effect twice: with no id after ten minutes, or on ranges and drains at any time; after 256 or 1,024 later orders; after a restore; or if the directory's leader dies before it records the id | Not yet tried |
| K30 | Once nodes have dropped history, the archive's file is the only copy. Missing and inherited files are never uploaded again | Stays a limit |
| K31 | A node's backup task follows a symbolic link that is made between its check and its use | Bug 374 is fixed |
| K32 | Every node is trusted entirely, a "leaving" one too. A decommissioned one keeps replicas and passes for a node to clients. No certificate is revoked. A recovery puts it back in service | For a recovery, bug 384 is fixed. The rest stays a limit |
| K33 | An unconfined token and a tenant that give one name or reference at once both succeed | Bug 262 is fixed |
| K34 | A tenant sees the load, and the keys at which ranges begin (others' names and tags). A tag's cursor can be another's timestamp. A confined treasurer creates money. Overlapping spans are left to the operator | For the keys, bug 387 is fixed |
| K35 | A hand-made routing client can store unreadable metadata | Bug 295 is fixed |
| K36 | The published digest passes 65,536 copies of a line (only `tallydb digest` checks). It leaves out declines, users' keys, the action log and a batch's order | Not yet tried |
| K37 | All feed calls and scans through one gateway or relay have one owner, so one client can shut out the others there | Not yet tried |
| K38 | A token expires only if it was made to. A revocation takes a second, or a minute with no directory. Nothing is encrypted at rest. A backup may go unlogged. An `app` can pay from any account | Stays a limit |
| K39 | After a blackout, or an upgrade, a range needs all five nodes, or an order that presumes up to two lost. Most voters on copied files or at new addresses never serve | Stays a limit |
| K40 | A merge closes its range while the neighbour has no majority | Stays a limit |
| K41 | A secure cluster stops after a minute with no directory. A rebooted node writes only once the directory grants it a lane, and lanes can run out | Stays a limit |
| K42 | A blackout just as a leaver's last move ends leaves a range waiting for a node that its peers refuse | Not yet tried |
| K43 | A store that cannot be opened in a blackout waits for the others, which wait for it, until an operator acts. A page that passes its checksum and does not decode stops its node, even after an upgrade has marked the directory. So does a damaged `FORMAT` | Bugs 382 and 391 are fixed. A page that does not decode is outside the fault model |
| K44 | Wide transfers on a few poor accounts starve in a healthy cluster (3 to 12 of 100 batches get an outcome). Only the error's name was mended | Reproduced. Five changes of policy did not cure it, and the promises allow `overloaded` there |
| K45 | A transfer in doubt blocks reads of its accounts in other ranges. A range with no majority answers past reads only as far as its log reaches | Stays a limit |
| K46 | Indexes of holds count against no memory budget. Each split makes captures on a busy pool wait for a rebuild | Bug 385 is fixed |
| K47 | One slow or lossy link is not avoided. A scan of over 2.5 s cannot take a detour. Syncs of 800 ms count as a hung disk. Snapshots on links under 25 Mbit/s were not tried | Bugs 78, 383 and 392 are fixed |
| K48 | After an upgrade, first debits of long accounts, and all reads by date, are `unavailable` until a scan has passed | Stays a limit |
| K49 | A decline whose reason is in a failed archive is `outcome_unknown`. A merge through a large payer's archived ids fails again and again, and stops its range for 2 s each time. A file that no log names stops archiving | For the merge, bug 399 is fixed |
| K50 | Disks grow for good. No archive has held over half an hour of load. Small files and partitions are never joined. A zone away for over 2 GiB of log is copied whole | Stays a limit |
