# The testers' reports, and their leads

All testers are language models.

## Since 7d3d3572

| Part | Build | Finds | What was sound |
|---|---|---|---|
| Clients' records against the promises | 7d3d3572 | Bugs 1200 to 1202 | 164,372 calls in 12 runs on 5 to 7 nodes, through 185 faults. The checker caught a payment that was lost on purpose |
| Clients, SQL and imports | 7d3d3572 | Bugs 1220 to 1224 | Six random books read through every interface, three exports imported and compared, and about 290 queries against PostgreSQL |
| The operator's tools | 7d3d3572 | Bugs 1240 to 1242 | |
| The fixes of backups, promotions and restores | a39abe81 | Bugs 1260 to 1265. The fixes had brought in 1263 and 1264 | |
| The fixes of storms, decoders, boot tokens and the log's replacement; clients' records again | a39abe81, 2bd625e3 | Bugs 1280 to 1282. The fixes had brought in 1280 and 1282 | 60,080 calls through 110 faults, 261 restarts and reboots, and 139 power cuts during salvages |
| The fixes of trust, imports and events | 2bd625e3 | Bugs 1300 to 1302. A fix had brought in 1300 | 1,236 random files, 4,208 payments through renewals of certificates, and 11,078 events to Kafka through an upgrade and faults |
| The fixes of tenants, connectors and places | 2bd625e3 and later | Bugs 1320 to 1323. The fixes had brought in 1321 and 1323 | The libraries of each release against the other's nodes, 1,200 random steps of tenants, and a follower through 18 unmounts |

Their leads:

- After faults at a round trip of 300 ms, the feed once gave no first page of 5,000 in 90 s. The logs were not kept. Bug 850 may be the cause.
- By reading, a tenant's list by prefix passes over other tenants' names with no bound on time.
- An export fails to import, at `insufficient_funds`, if the new cluster's clock is 48 hours behind the old one's: a hold that had expired is in force again.
- SQL refuses `amount>-100` with no space, `FETCH FIRST` and `SELECT id, id`. An empty text as a boolean parameter is `false`, where PostgreSQL fails.
- An import refuses `null` for `tags` or `legs`, and an offset such as `+0100`.
- A forced debit of a tenant's account is missing from its action log if a lower account is debited too.
- By reading, Go and Java send a credit limit of 0 in every opening, and Python and TypeScript send none.
- After a cut healed, the last answer came up to 2.4 s later, against 0.2 s on 7d3d3572. A hold of 4 s and then a freeze once failed 15 requests. Both were before the fix of bug 1282.
- Python and TypeScript piled up about 50 descriptors while all nodes were frozen. By reading, stuck searches can use up a pool's budget for probes.
- By reading, a salvage moves a volume's `reserve` aside with the old log.
- By reading, a node that is paused between its look at the import's row and at its clock, just as an import begins, tells a moment within it.
- By reading, any auditor can still take a cursor's name of 7d3d3572 that was idle at the finalization. A Kafka sink that moves to a new name forgets its count of partitions.
- Through `postgres_fdw`, an id with a NUL is misordered, and missed by `=`. psql's `\dO` gave an empty list, and is now an error.
- 7d3d3572's `feed` drops `up_to` from a tenant's shared sweep on new nodes.
- Not tried: gRPC, streams and users' keys with tenants, lying clocks, midnights, proxies and poolers.

## From 05fafd51 to 2fc6029d

Most found new bugs, so the list above is not complete.

| Part | Build | Finds | What was sound |
|---|---|---|---|
| The last fixes of boot tokens, plans and commits | 54d457ca | Bug 443, and more of bugs 424 and 438 | 12 replacements of a disk on its own machine, and 16 rounds of broken links and detours |
| The fixes of tenants, statements and imports | 0fd4b683 | More of bug 424 | 7,485 commits, most raced under both tokens, and 6,144 retries after archiving, a restore and a recovery |
| The fixes of regions, snapshots and plans | 0fd4b683 | Bug 442, and more of bugs 252 and 438 (twice) | 40 random sequences of plans, and four catch-ups on links from 512 kbit/s |
| The fixes of holds, contention, the feed and the libraries | 0fd4b683 | None | About 174,000 outcomes replayed against a model, and 65,000 receipts of large batches. Its checkers had no planted errors |
| Upgrades from both releases | b379bda6 | Bugs 431 to 433 and 439, and more of bug 296 | About 100,000 compared reads and retries, and 116 power cuts in a first start |
| Membership, regions and blackouts | b379bda6 | Bugs 436 to 438 | 221,617 commits through 135 rounds of faults, 55 recoveries and 26 blackouts |
| Clients' records against every promise | b379bda6 | None. Bugs 424 to 426 were still open | 108,446 calls. It reached all promises but one, most of them in part |
| Clients' records against every promise | c8883fb3 | Bugs 424 to 426 | 64,377 calls through 25 faults, and the other staged checks |
| The four libraries and SQL | c8883fb3 | Bugs 419 to 423 | 10,500 random writes through five drivers, and 350 snapshots of SQL under faults |
| Declines, holds and batches with other features | c8883fb3 | Bug 427 | 203,933 events against a model, over HTTP only, in about ten minutes. Which pairs they covered was not measured |
| Clients' records against every promise | acf2d3b4 | Bug 411 | 376,276 calls through about 250 rounds of faults, 10 restores and 11 recoveries. Of 224 promises 45 held, 104 held in part, and 75 were not checked. The checker caught 32 of 32 planted errors. Three of its checks were loosened after they objected, and nobody has reviewed that |
| Backup, recovery, regions and blackouts | acf2d3b4 | Bug 397, and more of bugs 252 (twice) and 384 | 6,525 requests through 12 blackouts, 9 moves, 12 recoveries and 10 restores |
| Health, limits and memory | acf2d3b4 | Bugs 402 and 406 to 409 | 568,000 items under short deadlines, and no false alarm in 784 runs of `status` |
| The fixes of imports, cursors and the upgrade's scan | 7b3ed7a5 | Bugs 410 and 413, and more of bugs 375 and 376 | 4,218 requests through random imports, 1,748 waiting pages, and four ways to upgrade |
| The fixes of regions, blackouts and boot tokens | 1b48af1c | Bug 417, and more of bugs 252 (three times), 351 and 397 | 21 blackouts with damaged small files, 14 real power cuts, and 108 tries to use a tenant's reference again |
| The fixes of contention and memory | 1b48af1c | Bugs 415 and 416 | 22,320 outcomes on large pools under faults, and 203 walks of the list of ranges |

No tester has tried the last changes for bugs 54, 375, 376, 397 and 407, or the fix of bug 402. Those of bugs 396, 399 and 404 were only read.

A tester tried the fixes of bugs 364, 409 and 413 on single nodes of 951b1332, and found nothing that repeated. The fixes of bugs 410 and 416 were tried only in small cases, and those of bugs 430, 435 and 441 by no tester.

Their leads, not yet tried:

- Unreleased builds with messages of format 12 cannot all talk to each other, though they do not say so.
- In one of 50 rounds with two processes under one id, both exited with 7. The id stayed down until `replaced` was deleted.
- By reading, a tenant may be listed with too short a span, if only a narrower token of its survives the upgrade.
- After two restores under 0.1.0, reads in the first gap are answered. That release seems to have stored nothing of it.
- A `backup --follow` of 05fafd51 that ran through the upgrade had printed no error 8 s later.
- A tenant's hand-made void on the routing port was not tried, though a void may now release an outsider's allowance (434).
- After three slow catch-ups, `range verify` said that not every range is safe. Its table prints `\u000a` between checksums that differ.
- `abandoned_polls.py` and `cached_metadata.py` once failed on a debug build and a busy machine.
- `holds.captured` is null for a hold with no capture, which the manual does not say. Go's test driver panics on an early `outcome_unknown`.
- Seen once: with the archive away, a new transfer that repeats a revoked tenant's reference is `unavailable` (364).
- An atomic batch that gives one account two currencies is `invalid`, which no document says.
- Accounts with credits behind a doubt once stayed unreadable for 62 s after the dead nodes had returned.
- After a partition, `status` passed while a node's safe time was up to 47 s behind. That lasted under a second, but a slow link may stretch it.
- `recover inspect` says to stop the node for any failure to open `lock`.
- A secure node's HTTP port as `--address` exits with 4.
- If `recovery` is damaged between `recover apply` and the first start, the new cluster waits for an operator.
- An import's wait of ten seconds lets more holds run out between two imports (378 and 410).
- In `large_deletes.py`, one of three commits is not answered as committed.

## Earlier testers

Five tested the builds from f5884408 to 895adfa7, and each found new bugs. Two more were stopped early. Their notes were lost with their machine, so only the finds that had become bugs remain.

| Part | Finds |
|---|---|
| Backup, restore, import and recovery, with tenants | 8, among them bugs 364, 372, 373 and 375 to 378 |
| The admitted limits | 11, among them bugs 374, 379 and 382 to 385 |
| Clients' records against every promise. 201 of 224 held | Bugs 380 and 389 |
| The fixes that nobody had tried | 3, among them bug 381 and more of bug 351 |
| The fixes of the ledger and of imports | 4, among them a loss that the first fix of bug 376 had brought |
| The fixes of recovery and regions, stopped early | A loss that the first fix of bug 252 had left |

Three tested 05fafd51 while the fixes were being made. Each found new bugs, so the list above is not complete.

Two more then read the fixes, and tried to break them on real nodes. They found bugs 350 to 356. All of those but 350 came with the changes since 05fafd51.

### Storage under real power cuts

It found bug 343. Otherwise 94 cuts on ext4, about half of them torn, gave no loss and no wrong answer. Those five runs had sealed epochs, levels of ids,
an archive that lost power too, bad pages, lost table files, wiped nodes and snapshots in parts. Only one cut surely met a wiped node before it had caught up.
Three more runs were not counted: a mistake in the checker spoiled two, and one filled its volumes.

Leads, not yet tried:

- Two polls of the feed over archived history got 503 or 429 twelve times running, on a very busy machine. The polls went to changing nodes.
- `range verify` took up to two minutes on 2 million transfers that were mostly archived.
- Not reached: a damaged level, cuts during a merge of levels or with several sealed epochs, XFS and S3.

### The Rust client, general transactions and streams

It found bugs 341, 342 and 345 to 348. Four runs recorded 152,103 transactions and reads through about 80 faults. A replay in timestamp order found only bug 282.
Real-time order was not checked in the run with lying clocks. Also sound: streams through a SIGTERM, retries across a restore, progress among 120 rivals, and the largest transactions.

Leads, not yet tried:

- Rivals that scan and insert slow each other badly: with zones 30 ms apart, 4 made 28 commits in 10 s, and 40 made 7. The machine was overloaded.
- Seen once each: a sweep that `find_transfer` returned is `invalid` if it is sent again. `Transaction::finish` with a bad id throws the writes away.
- By reading: a tenant's `commit_in_order` that meets a taken reference gives `Unintelligible`.
- Not reached: a tenant's Rust client under faults, transactions across a recovery or real power cuts, retries of commits that were archived, and relays.

### Clients' records against every promise

It found bugs 340, 344 and 349. Its last run had 90,000 writes, 32,000 reads and 5,400 transactions on keys, through 63 faults and four recoveries.
No run of that load paid twice, gave a wrong balance, statement or page of the feed, or lost an acknowledged commit from before a recovery's cut. With one payment dropped on purpose, 15 checks failed.

| Of 224 promises | |
|---|---|
| 181 | Held, in checks that often cover only a part of the promise. Bug 340 breaks two of these outside that run |
| 15 | Broken, by bugs 241, 262, 263, 267 to 269, 275, 283, 285, 286, 344 and 349 |
| 6 | Marked broken by six refused reads after a recovery. The three that were logged are bug 344 |
| 11 | Their faults lost nothing, but their own terms were not judged |
| 11 | Not checked |

Leads, not yet tried:

- A move that keeps every disk still leaves a gap. It covered 1 to 3 s of acknowledged commits, whose timestamps are then `history_changed`.
- Not reached: the Rust client's own transactions, levels of ids, S3 and lost packets.

### The fixes of imports, backups and recovery

It found bugs 350 to 352 and 355, on debug builds. Sound: 39 random histories that were imported in three ways, 24 more whose every request was retried, 12 planned moves under load, and one torn recovery.
It only read the fixes of bugs 250, 254 to 256, 298, 308, 309 and 343, and did not read that of 340. It neither killed nor paused a node under load.

### The fixes of wrong answers

It found bugs 353, 354 and 356, on debug builds. Sound: the declines among 4,084 racing writes, tenants' views over 700 random requests, cursors across two restores, and empty or unreadable parameters.
It ran the check of records again on e27f8d05, which had only the first fixes: 186 promises held, and known bugs broke 16. That check has not been run on the later fixes.
It only read the changes to the libraries and to SQL, and the fixes of bugs 277 and 278.

Leads, not yet tried:

- [Deciding a decline](deciding-a-decline.md#what-is-left) has leads of its own.
- A tenant's feed leaves out a partial capture that moves none of its accounts. That may be meant.

### The last fixes

A sixth tester found bug 358, on a debug build of 8bd56e6c. Sound: declines together with tenants' names and references, in 1,006 payments under nine kills and pauses and 1,070 racing writes, and the fixes of bugs 290, 302, 313, 340, 347, 353 and 355.
For bugs 301, 318 and 331 it only ran their cases. No tester has tried the fixes of bugs 242, 350 to 352, 354 and 356.

Leads, not yet tried:

- A bare transfer after a commit that only read keys is `committed`, and in the other order it is `duplicate`.
- Eight sweeps at once of one pool whose holds kept expiring took up to 3.4 s. More may pass the deadline. Stale reads beside such a sweep were not tried.

## The fixers' leads

All are from reading, and none has a test.

- A cluster that 05fafd51 has already recovered under bug 254 keeps its long gap. A revival by 0.1.0 leaves no gap, even if it lost commits.
- Another writer can still make an import use up the id of a forced transfer (329).
- Some of the new tests of these bugs were never run without their fixes: 54, 251, 252, 269, 273, 278, 294, 340, 342, 350 and 387. The fault cases are what failed on the old code.

## Earlier testers' leads

These were suspected on 05fafd51, and not reproduced. None has been tried since, unless it says so. Those that became bugs are left out.

**Access and tenants**

- One `SetCreditLimit` of 27,864 requests was `unavailable` with no fault.
- Not reached: malformed tasks for `Backups/Work`, a revocation during a batch or a backup, and `token_grace`.

**Backups**

- After an outage longer than `--retention`, a follower's layer fails with an error that does not count as passing. Two in a row may end it.
- For some seconds after a restore during which nodes restarted, `range verify` exits with 3 and calls a node slow.
- Not reached: importing a later export in which a hold was shortened.

**Libraries and SQL**

- A library stays with a node whose ordered items are all `unavailable`. The fix of bug 265 changed those retries.
- Go's audit with an empty `Prefix` sums the whole ledger, where HTTP sums the named accounts. Seen once.
- One run had a committed capture that the checker had not counted. Two more runs suggest that it was rightly `outcome_unknown`.
- `force = 'true'` fails with `42000`, and some `SELECT DISTINCT ... IS NOT TRUE` over a `RIGHT JOIN` with `XX000`.

**The ledger and transactions**

- Six of eleven failing seeds of the simulator were not named, and so were not run again.
- Long ordered batches over poor accounts ended half of their writes in doubt or late, under faults on four cores. That was not told apart from overload.
- Ordered batches that pass money through empty accounts committed 4,200 transfers in 4 s, and atomic ones 15,040. A sequence's escrow counts none of its credits.
- On 30 nodes sharing four cores, `range verify` once found one replica `unavailable` after the faults had ended.
- Not reached: the unbounded retry of `Vote::Barred`, `overflow` at a day's tally, a payer whose records and row lie in different ranges, and a routing session's writes across a restore.

**Settings and limits**

- A `Commit` whose `snapshot` is far in the future is `clock_uncertain`, which invites retries. Two testers saw it.
- A `Get` of 256 of the largest keys and values answers with over 16 MiB.
- SIGHUP ends `tallydb dev`, and leaves its boot tokens. The `lab` commands call its `lab.json` damaged. On a stalling disk it twice took over 15 s to start.
- A node starts with `request_timeout = "0s"`, with `lease_zones` that name no zone, and with addresses that have no port.
- By reading: two equal orders are matched without their ids. Lowering `epsilon_limit` may shorten a restarted node's promises. One time server under two names has two votes.
- By reading: if all nodes keep the default `zone`, a lost majority fires neither `TwoZonesImpaired` nor `RangeWithoutLeader`.

**Membership and recovery**

- By reading: while one node is away, each rolling restart of the others allows nearly 2 GiB more of log, and as much in the mirror. With no restart the peak may be near 8 GiB.
- A stream of the feed lagged by 10 s, probably on a decommissioned node that still ran.
- With syncs of 0.4 s, three clusters were not ready after a minute. That is probably K47.
- With an archive, one repair of a damaged log and engine took a minute, where others took ten seconds.
- A copy of a running node's files could not be opened, and kept the cluster waiting after a blackout. That is K43.
- Not reached: a second recovery that stays shut.

**Load**

- An empty node got three small replicas a second, on short cores. That made `lab chaos` fail with seed 7101.
- Open files rose from 120 to over 700 in 20 minutes, and 176 files were left in the archive's `staging/`.
- With all nodes paused, `backup` once said that the port does not speak gRPC in the clear. The cluster had no TLS.
- 5,000 new clients got ten redirects each, over some 65 ranges. Nothing failed.
- `Cells.arrange` in tests/faults does not pin a range that is in place already, so a case can kill the wrong nodes.

**From reading the code**

- Under systemd, the SQL process's death for lack of memory would stop the node. The unit now has `OOMPolicy=continue`, which was not tried under a running systemd.
- Any XML passed for a listing of S3. That was fixed with bug 250.
- A retry to S3 keeps its first signature, though temporary credentials may expire. A prefix with `~` or a letter beyond ASCII is percent-encoded.
- With no birth times, the copy guard is only an inode number, and nothing warns.
- The head of a connection's later request gets 120 s, and not 30 s.
- Not reached: a running systemd, cgroup limits, a real suspend and a real S3.

**Everyday use,** each seen once

- `import` refuses a leg with a `name` unclearly, takes a final capture above its hold, and lets `up_to` draw on credit. Its checks have been rewritten since.
- An adjustment of a euro hold whose legs have no currency says nothing of currencies.
- An `effective_at` of 2262-12-31 is refused with "must be from 1971 to 2262".
- `/openapi.json` allows only strings for accounts and amounts, so the README's own requests do not fit it.

## A newcomer's walk

One model followed the manual before it had read any source, on debug builds of 0.2.0 from shortly before the last fixes. It ran the README's first transfer, the tutorial's 89 Python steps, the set-up of five zones with certificates,
a webhook of its own with a takeover and a skipped event, and a standby of three nodes through a planned switch and through a disaster. Every command worked, and every answer was right.

- Loopback addresses stood in for machines, plain processes for systemd, and `--source reference` and `follow` for chrony. The nodes had 512 MiB and no SQL port. The Python steps ran as a doctest. Kafka, S3 and the package were not tried.
- The set-up used "time server", "seeds", "voter", "directory" and "root token" before defining them. The standby's page said to wait for the backup's first line, which was a warning. Both are mended.
- A standby passes `/readyz`, and its clients get a plain `unavailable` that does not name the cause. A name's refusal of another URL path shows the same address as was given. The manual now says so.
- `status` speaks of "lanes of timestamps", and `backup` of "versions and records", which mean nothing to a new operator. Those are unchanged.

The manual was to be halved, and went only from about 70,400 words to 68,000. What was said twice is gone, and so are finer rules that the modules' comments or [the journal](lost-disks.md#the-finer-rules) have. Nearly every sentence that is left states a rule, a limit or a step.
