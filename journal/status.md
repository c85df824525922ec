# Status: what is open

All testers, fixers and reviewers named here are language models. [The known issues](../README.md#known-issues) list the open bugs, and [tests/faults](../tests/faults/README.md) has the cases.
[The fixes](fixes.md) and [the testers' reports](testers.md) have what came before, and the reports have leads that nobody has tried.

## Where 0.2.0 stands

[The changelog](../CHANGELOG.md#020) has what is built. Format 13 is not released, so its types may still change.

**The number.** [The third table](the-third-table.md) has it, for five nodes on one machine. 68362ba6 held 500,000 transfers a second in three minutes that alternated with 2fc6029d, and then for 100 million transfers, at a commit p99 of 38 to 43 ms.
The targets of 500,000 a second, 34 µs and 240 bytes are met. No higher rate of that build was run.

**Separate machines.** [Ten and then forty](../docs/measurements/scale.md) ran 6fed48ff. Uniform transfers grew 3.3 times, to 3.1 million a second. The standard mix failed 10 to 42% of 600,000 a second, and no run had a p99 within 50 ms, on hosts that took a core from the median machine.
The merchant's lease moved with its pile of intents, and each new holder lost all its leases. Changes to [the pile](merchants-pile.md), [placement](holding-still.md) and relays followed, and none has run on separate machines.
Direct sending failed far less than relays at that rate, and relays are still the default above 25 nodes. 400 nodes on forty machines failed 71% of 150,000 a second. 400 separate machines were not tried.

**Missed, or not measured,** in single runs:

| Target | Result |
|---|---|
| The hostile mix within 50 ms | 124 and 137 ms, which is worse than the 102 before. Its bursts wait for locks ([hostile-mix.md](hostile-mix.md)) |
| 1.5 cores at 5,000 a second | 2.2 to 2.7 |
| The stream at 1.3 times the Rust client's CPU | 1.48. No run shows that its new threads gain anything |
| Back within 50 ms two seconds after an overload | About 4 s |
| Cold rows at a quarter of the cost | 0.43 with preloading, as before |
| One payer at 300,000 a second, which is the aim | 170,000, with no thread over half busy |
| Relays against direct sending; moves on forty real nodes, calm or stalling; 6,000 ranges; statements; daily limits | Not timed. A statement by business date took 33 ms on a debug build, where 20 are allowed |

Most of the changes to speed were not timed singly on a quiet machine. Their entries have counts and profiles instead.

**Not built yet,** in the order planned:

1. Speed and scale: the rows above. No hand-over between threads has been removed, replicas still share the node's thread, and credits are not combined. The generator takes 6.2 cores, and was not halved.
2. Trouble that ends with its cause, a restore that fits, the standby, and events.
3. Who paid, and SQL's slow reads.
4. The manual has its new shape, but is far from half its words.

**Built, and not shown to work:**

- The times of `make build`, `make demo` and the gate on a new machine. `make build` [may miss its ten minutes](build-and-gate.md#keeping-sql-out-of-lto), and its new linker's effect on transfers is not measured.
- The nightly workflow has never run. Nor have Docker, a real kubelet, systemd, Grafana, the Dockerfile's stage that compiles, or an optimised `cargo install`. [The packages' entry](packages-and-pods.md) says what stood in for them.
- `make upgrade` has not run as a whole. Its rolling case passed once, on debug builds from before the last merges. Its three cases that start from 0.1.0 have not run on the new log.
- The check of a billion answers in two minutes is extrapolated from [a smaller one](shared-check.md).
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
- From reading: a recovery that loses the first row of an unfinished import would leave clients unblocked. One attempt to stage it stayed shut.
- A daily limit counts only the debits since it was set.
- A leaver now drops its replicas before it is refused. The 121 world seeds, of which two showed that fault, were not run again.
- Few seeds reach long turns, and the simulator's check of formats does not see what is encoded by hand.
- One run at 400,000 a second refused 26,000 requests in its first 2 s. The cause is not known.
- A merchant's lease has never moved with over 180,000 intents waiting. No unit test has a slow reader with a backlog of packed replies.
- Three ported tests of the log are [weaker than they were](own-log.md#a-second-readers-check).
- The test of a damaged level of ids now covers only merged epochs, and the test of disks' marks has lost its case of one that is too old. The rolling upgrade runs the standard load, and no longer the hostile one.
- `range verify` once exited with 3 after a recovery, while replicas were moving, and its verdict was not kept. The same disks then agreed. Its table still prints `\u000a` between checksums.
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

The product's code was last changed in 68362ba6.

| Check | Result |
|---|---|
| `.ci/run`, on a clean clone of d7fcb3bd, with no dependency built but RocksDB | **Failed after 1,042 s, in one test of 2,422.** See below |
| The gate's stages, on two earlier commits | They found a file that was too long, freezes refused on full disks, and two tests that did not know the new statements. All are mended |
| Clients' records against the promises, last in seven runs on a debug build of 68362ba6 | Nothing was broken, on 5, 10 and 26 nodes at up to 10,000 a second. The checker caught 20 kinds of forged record and two planted bugs. It did not cover full or damaged disks, `presume-lost` or regions |
| Independent attempts on replication, the engine, full disks, `presume-lost` and the import's gate | They found two losses in the new code, [bugs](bugs/README.md) 620 and 632. Both are fixed, and their fixes were read but not tried by anyone else |
| 39 fault cases of the log, the engine and disks; the power-loss test; the fixtures; the runbook's test | Passed, on builds from shortly before the last |
| All of `make faults`, the whole black-box suite, `make upgrade`, and 50,000 seeds | **Not run** |

**`a_flood_is_refused_as_overloaded_and_what_is_refused_never_takes_effect` failed once,** with 724 of 40,000 transfers in doubt, where fewer than 40 are allowed. With every sync delayed by 200 ms, two of three nodes became unfit, and the payer's range had no leader for over 3 s.
Why they became unfit, and why the election took so long, is not known. The test is unchanged. It passed in two earlier runs of its stage, and in 80 runs afterwards, 20 of them beside a busy disk. c17164ff passed 68 of 68, so nothing shows whether the fault is new.

`every_way_in_gives_right_answers` stalled in two much earlier runs of the gate, at load averages of 250 and 365, for no confirmed cause. [The earlier runs](test-runs.md#release-2fc6029d) include more failures.

## Open bugs

[The known issues](../README.md#known-issues) say what each does.

| Bug | What was tried |
|---|---|
| 453, 469 | Nothing yet |
| [54](bugs/bug-54-unread-answers.md) | Smaller limits took the peak under sustained reads from 192 MiB to about 150, where 153 are allowed, so that case goes either way. Floods of the largest `Get` still exceed it. A fix that encodes values as they arrive was built, but came too late for any check |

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
