# The fixes since 05fafd51

What was fixed up to the work on speed, which tests that changed, and what it cost. [The index](bugs/README.md) has every bug, and [the status](status.md) what is open.

## Fixed

Each entry has the cause, the fix and its test. A bug that is also in the status is fixed in part.

| Bug | What happened |
|---|---|
| [250](bugs/bug-250-unreadable-backup-passed-over.md) | `restore` takes an older backup in silence if it cannot `stat` the newest: 1 of 100 transfers came back |
| [340](bugs/bug-340-moved-files-unsynced.md) | A cluster that was moved by copying its files commits on files that were never synced. A power cut soon afterwards leaves no node able to start |
| [251](bugs/bug-251-recover-misses-boot-tokens.md) | Under the shipped unit, `recover` never finds the boot tokens. The cluster stays shut, and the way out keeps 0 of 100 transfers of a sound range |
| [253](bugs/bug-253-planned-move-stays-shut.md) | A planned move with every disk stays shut if keys were being read, and the way out drops acknowledged transfers |
| [254](bugs/bug-254-old-revival-sets-the-cut.md) | After one `--trust-disk` under 0.1.0, a later `recover` cuts the books back to that day |
| [255](bugs/bug-255-opens-on-an-estimate.md) | A recovery from disks of 0.1.0 opens with a torn transfer: the books do not balance, and a retry pays twice |
| [256](bugs/bug-256-recovery-loses-the-backfill.md) | A recovery loses what the upgrade's scan wrote: a dated balance becomes 0, and an old id debits again |
| [351](bugs/bug-351-stale-boot-token.md) | If volumes are rolled back to before a change of `runtime_dir`, `recover` believes a stale boot token, and says that no commit is lost when some are |
| [257](bugs/bug-257-send-again-by-time-of-sending.md) | "Send again all that they sent from" a recovery's moment leaves out an acknowledged payment |
| [258](bugs/bug-258-import-dropped-fields.md) | `import` drops fields in silence: euros are paid as dollars, and a sale is paid back twice |
| [259](bugs/bug-259-import-repeated-id.md) | `import` drops payments and freezes that repeat an id, and counts them as imported |
| [260](bugs/bug-260-import-later-export.md) | Importing a later export drops a hold's extension |
| [261](bugs/bug-261-import-expiry-unit.md) | A hold whose `expires_at` is in seconds or milliseconds is imported as expired |
| [350](bugs/bug-350-import-leftovers.md) | `import` pays all that is left of a hold for a capture with no legs. It also reports success for a mended opening or expiry that it did not apply |
| [262](bugs/bug-262-one-reference-two-namespaces.md) | A tenant and an unconfined token both get one reference, so the order is paid twice. One name gets two accounts |
| [263](bugs/bug-263-tenants-second-debit.md) | A tenant is not shown payments and holds on its own account if a lower account is debited too, and can pay again |
| [241](bugs/bug-241-expired-though-extended.md) | A void or capture that races an extension is `hold_expired` for good, and the hold can never be voided |
| [264](bugs/bug-264-a-reason-that-changed.md) | A stored decline's reason changes later, to one that was false at its timestamp |
| [354](bugs/bug-354-short-page-is-stale.md) | A page of the feed can be shorter than its `limit` though acknowledged changes follow, so a consumer takes itself for caught up |
| [265](bugs/bug-265-ordered-item-in-doubt.md) | All four libraries call an ordered batch's item `invalid`, and it then moves the money |
| [266](bugs/bug-266-late-ordered-copy.md) | A late copy of an ordered batch commits an item that was `invalid` after those that follow it |
| [341](bugs/bug-341-import-declined-then-paid.md) | `import` calls a line declined, and a late copy of that line then moves the money |
| [267](bugs/bug-267-sql-amount-of-one-leg.md) | SQL's `transfers.amount` leaves out all but the largest of the payer's debits |
| [268](bugs/bug-268-closing-with-a-phantom-amount.md) | A closing with `sweep_to` shows as a declined transfer of 2^63 − 1, even one that was answered `committed` |
| [269](bugs/bug-269-sql-tags-reordered.md) | `tagged_transfers.tags` differs between one transfer's rows, so `DISTINCT` counts it three times |
| [270](bugs/bug-270-tenants-audit-by-date.md) | A tenant's audit by business date has wrong totals on books that 0.1.0 began |
| [271](bugs/bug-271-empty-parameter.md) | An empty `effective_through` gives today's balance |
| [272](bugs/bug-272-python-none.md) | Python sends an amount of `None` as zero: a payment commits with no money, and an adjustment empties a hold |
| [273](bugs/bug-273-retry-after-import.md) | After `import`, a client's retry unfreezes a frozen account, moves money that had been declined, or is an `id_conflict` |
| [355](bugs/bug-355-import-batch-overtakes.md) | `import` declines for good an atomic batch of a cluster's own `feed --for-import`, if the batch spends a payment just before it |
| [274](bugs/bug-274-sweep-declined-too-early.md) | A sweep is declined as `exceeds_original` or `overflow` at a timestamp at which it fitted |
| [343](bugs/bug-343-archive-mounted-late.md) | If the archive is mounted late after a blackout, its first slice is published twice, so that readers of its files count it twice, or archiving stops |
| [275](bugs/bug-275-large-named-capture.md) | A named capture above its hold is `invalid` and not declined, so its retry can take the money |
| [276](bugs/bug-276-unfit-retry-of-a-capture.md) | The retry of a committed capture is `invalid` if its metadata is unfit |
| [277](bugs/bug-277-stream-across-restore.md) | A stream that was open before a restore reads and writes the restored books, though it names another history |
| [278](bugs/bug-278-history-at-start.md) | A node that has just started commits writes that name another history |
| [342](bugs/bug-342-rust-writes-to-another-history.md) | A Rust client that names the old history writes to restored books |
| [279](bugs/bug-279-full-page-cursor.md) | After a restore, the feed accepts a full page's cursor from beyond the restored moment |
| [280](bugs/bug-280-name-in-gap.md) | A look-up by name in a restore's gap says that the account did not exist |
| [281](bugs/bug-281-old-restores-gap.md) | A recovery forgets the gap of a restore that 0.1.0 made, so one timestamp has two balances |
| [282](bugs/bug-282-taken-reference-hidden.md) | A payment whose reference is taken is declined as `insufficient_funds` |
| [283](bugs/bug-283-batch-blames-later-transfer.md) | An atomic batch blames a later `period_closed` ahead of the first transfer at fault |
| [284](bugs/bug-284-rest-gets-two-answers.md) | A capture of the rest is an `id_conflict`, and its unchanged retry is `hold_expired` |
| [285](bugs/bug-285-freeze-hides-ending.md) | A capture of a voided hold says `account_frozen` |
| [286](bugs/bug-286-forced-batch-of-one.md) | An atomic batch of one transfer takes `force` |
| [287](bugs/bug-287-frozen-capture-of-nothing.md) | A capture of nothing commits on a frozen account |
| [347](bugs/bug-347-bare-transfer-is-no-duplicate.md) | A `Commit` with only a transfer is `committed`, and not `duplicate`, though that transfer had committed with other writes |
| [288](bugs/bug-288-credit-limit-of-zero.md) | Go and Java drop a credit limit of zero, and report success |
| [289](bugs/bug-289-import-prose.md) | `import` changes metadata that is prose |
| [290](bugs/bug-290-account-list-cut.md) | `account list` stops at 50 accounts, and does not say so |
| [291](bugs/bug-291-tenants-audit-unbalanced.md) | `audit` and the console tell a tenant's auditor that sound books do not balance |
| [293](bugs/bug-293-query-not-utf8.md) | A query that is not UTF-8 finds another name, reference or tag |
| [294](bugs/bug-294-declined-hold-expires.md) | A declined hold has an expiry in SQL |
| [295](bugs/bug-295-padded-memo.md) | Any token that may write can store 4 MiB in a memo. Backups then do not restore, and one read takes three times a node's memory |
| [298](bugs/bug-298-inspect-upgrades-a-disk.md) | `recover inspect` changes a disk of 0.1.0, and neither release then serves it |
| [299](bugs/bug-299-step-six-again.md) | Running step 6 of "A lost majority" again takes the recovered cluster's majority away |
| [301](bugs/bug-301-late-endings-on-a-large-pool.md) | Endings of expired holds on a large pool stay `outcome_unknown`, and its lists fail |
| [353](bugs/bug-353-reference-after-lost-copy.md) | On a secure cluster, a payment whose reference exists in another namespace ends as `outcome_unknown` after a failover, though it was answered |
| [302](bugs/bug-302-sweep-starved-by-expiries.md) | A sweep gets no outcome for as long as its payer's holds keep expiring |
| [303](bugs/bug-303-details-of-a-payroll.md) | After one payroll, its account's statements with details never come, and take twice a node's memory |
| [304](bugs/bug-304-long-ordered-batch.md) | A long ordered batch never gets its receipts from a library |
| [356](bugs/bug-356-reversal-of-a-void.md) | An ordered batch stops, on every try, at the reversal of a voided or declined hold |
| [344](bugs/bug-344-tag-cursor-in-gap.md) | After a recovery or a planned move, a listing by tag is refused its own cursor |
| [240](bugs/bug-240-doubt-at-first-overload.md) | A write gives up as `outcome_unknown` at its first overload, long before its deadline |
| [308](bugs/bug-308-store-errors-not-retried.md) | One broken listing, or one `RequestTimeout`, of S3 ends a backup or a restore |
| [309](bugs/bug-309-follower-ends.md) | `backup --follow` ends if a directory archive is away for some seconds |
| [310](bugs/bug-310-restore-newer-layer.md) | An interrupted restore does not go on if a follower has added a layer |
| [352](bugs/bug-352-restore-across-upgrade.md) | A restore that 05fafd51 began cannot be finished after the upgrade |
| [311](bugs/bug-311-verify-loops-on-damage.md) | With a bad page on the only survivor, `recover verify` asks to be run again for ever |
| [345](bugs/bug-345-long-keys-in-the-past.md) | A new Rust client cannot read a key of 147 to 256 bytes at a timestamp |
| [348](bugs/bug-348-one-bad-request.md) | One request that does not decode ends its whole stream |
| [313](bugs/bug-313-text-redraws-the-terminal.md) | A payer's reference can redraw the statement in an operator's terminal |
| [315](bugs/bug-315-tenant-of-account-zero.md) | The tenant whose span has account 0 reads who closed each period |
| [318](bugs/bug-318-status-while-shut.md) | `status` succeeds on a recovered cluster that is shut |
| [325](bugs/bug-325-missed-verification.md) | A disk that missed an earlier `recover verify` takes the next recovery back to the earlier one |
| [326](bugs/bug-326-gap-between-old-moves.md) | After two moves under 0.1.0, the upgrade refuses reads between them |
| [327](bugs/bug-327-keys-after-restore.md) | A restored cluster's backup lacks users' keys for moments well within the retention |
| [328](bugs/bug-328-import-own-feed.md) | `import` declines a cluster's own feed, in two ways |
| [329](bugs/bug-329-import-declined-id.md) | A declined line with an account in two legs uses up its id, so the mended file cannot be imported |
| [330](bugs/bug-330-import-late-check.md) | Some malformed lines are noticed only after part of the file is in |
| [331](bugs/bug-331-stream-message-too-large.md) | A stream's message of answers exceeds 4 MiB |
| [333](bugs/bug-333-statement-through-9999.md) | Python and TypeScript refuse a statement through 9999-12-31 |
| [335](bugs/bug-335-exit-codes.md) | A damaged feed in `digest`, and a missing token, exit with 1 in place of their documented codes |
| [242](bugs/bug-242-misleading-texts.md) | Three messages mislead: of a capture above its hold, of a statement from before an account's opening, and of a void after a capture |
| [252](bugs/bug-252-one-region-commits-alone.md) | One region committed alone |
| [442](bugs/bug-442-blank-cluster-holds-its-write.md) | A blank cluster held its first write while two nodes were down |
| [459](bugs/bug-459-settings-differ.md) | Settings that must agree could differ, and `status` passed |
| [372](bugs/bug-372-empty-backup-hides-the-books.md) | An empty cluster's backup hid the books, and `restore` reported success |
| [373](bugs/bug-373-shut-clusters-backup-preferred.md) | `restore --at` preferred a shut cluster's backup to a complete one |
| [362](bugs/bug-362-farewell-of-another-log.md) | A plan applied one replica's farewell to a log that lacked its last entries |
| [363](bugs/bug-363-earlier-recoverys-backup.md) | The runbook restored an earlier recovery's backup |
| [360](bugs/bug-360-go-nameless-leg.md) | In Go, a leg with an empty name paid account 0 |
| [361](bugs/bug-361-empty-legs-capture-all.md) | An empty list of legs captured the whole hold |
| [364](bugs/bug-364-old-tenants-spans.md) | Books of 05fafd51 lost their tenants' spans in a restore or a move |
| [375](bugs/bug-375-import-holds-on-shut-accounts.md) | An import mishandled holds whose accounts were frozen or closed |
| [377](bugs/bug-377-tenants-export.md) | A tenant's `feed --for-import` passed for a whole export |
| [370](bugs/bug-370-imported-sweep-on-credit.md) | An imported sweep drew on credit |
| [369](bugs/bug-369-import-rounds-numbers.md) | `import` took metadata that differed in a long number's last digit for the same |
| [368](bugs/bug-368-import-declines-captures.md) | `import` had captures declined that it used to refuse early, or to take |
| [379](bugs/bug-379-second-restore-cursor.md) | After a second restore, `history_changed` named a wrong cursor |
| [371](bugs/bug-371-batch-blames-on-a-stale-word.md) | An atomic batch blamed a later transfer on a row's stale word |
| [366](bugs/bug-366-doubt-on-a-blank-cluster.md) | On a blank cluster, the Rust client forgot a try that was in doubt |
| [367](bugs/bug-367-stream-with-no-history.md) | A stream that opened while its node could not learn the history was held to none |
| [292](bugs/bug-292-console-statement.md) | The console showed a funded account as having no entries, and a frozen one as open |
| [296](bugs/bug-296-stale-denylist.md) | Nodes that missed a recommission refused a voter for good |
| [297](bugs/bug-297-damaged-directory-leader.md) | One bad bit in the directory's leader stopped the cluster after a blackout |
| [382](bugs/bug-382-unopenable-store-in-blackout.md) | After a blackout, one store that could not be opened stopped the cluster |
| [384](bugs/bug-384-recovery-forgets-leavers.md) | A recovery forgot which nodes were decommissioned |
| [300](bugs/bug-300-scan-never-ends.md) | The scan after the upgrade never ended |
| [383](bugs/bug-383-snapshot-on-a-slow-link.md) | Over a slow link a snapshot never ended |
| [358](bugs/bug-358-copy-with-a-dangling-link.md) | A dangling link keeps a copied node from starting |
| [305](bugs/bug-305-log-never-purged.md) | A node that restarted often never purged its log |
| [306](bugs/bug-306-archive-memory.md) | With an archive, a node grew far beyond its memory |
| [307](bugs/bug-307-write-memory.md) | Transfers with a few KB of metadata took small nodes beyond their memory |
| [385](bugs/bug-385-indexes-of-holds.md) | Holds in force took a node beyond its memory |
| [386](bugs/bug-386-memory-at-a-start.md) | A start took a small node beyond its memory |
| [389](bugs/bug-389-first-ranges-clock.md) | Feeds and SQL on sound ranges waited for the ledger's first range |
| [381](bugs/bug-381-blank-directory-with-a-history.md) | On a blank cluster, a request that named its history could not reach the directory |
| [380](bugs/bug-380-java-tenants-feed.md) | In Java, a tenant could not follow its own feed |
| [359](bugs/bug-359-python-hangs-at-exit.md) | A Python program can hang for ever as it exits |
| [312](bugs/bug-312-largest-routed-batch.md) | An atomic batch within every limit was too large for the routing port |
| [346](bugs/bug-346-tenants-scan-never-commits.md) | A tenant's transaction that scanned beyond its prefix could never commit |
| [365](bugs/bug-365-commit-escapes-the-quota.md) | A commit whose transfer had two debits was not charged to the quota |
| [374](bugs/bug-374-backup-follows-a-late-link.md) | A node wrote a backup's part outside its `backup_places` |
| [314](bugs/bug-314-console-keeps-answers.md) | The console kept one token's answers on screen for the next |
| [316](bugs/bug-316-revoked-watch.md) | A revoked token's `Health/Watch` stayed open |
| [317](bugs/bug-317-status-while-empty.md) | `status` said that all was well while a replaced node had 1 of its 43 replicas |
| [319](bugs/bug-319-console-green.md) | The console was green while `status` failed |
| [320](bugs/bug-320-console-wrong-clock.md) | A wrong clock on the console's node blamed the others, and then froze the charts |
| [321](bugs/bug-321-ready-on-clocks-set-back.md) | After a restart on clocks that were set back, every node was ready and nothing was served |
| [322](bugs/bug-322-ready-while-cut-off.md) | A node with no replica stayed ready while it was cut off |
| [323](bugs/bug-323-failures-not-counted.md) | Failed items of batches, and requests whose clients hung up, never counted towards `RequestsFailing` |
| [324](bugs/bug-324-zone-forgotten.md) | `TwoZonesImpaired` forgot a zone that had been down for a day |
| [357](bugs/bug-357-page-over-its-limit.md) | A page of the feed exceeded its limit |
| [332](bugs/bug-332-batch-past-its-deadline.md) | A large batch was answered after its gRPC deadline |
| [349](bugs/bug-349-long-head.md) | An HTTP/1.1 head beyond 64 KiB was served |
| [334](bugs/bug-334-token-commands-one-node.md) | `token` commands went to the lowest node, whatever `--address` said |
| [336](bugs/bug-336-examples-that-fail.md) | Three things that the developers' pages say to do cannot be done |
| [337](bugs/bug-337-console-smaller-faults.md) | Smaller faults of the console |
| [338](bugs/bug-338-documents-disagree.md) | The documents contradict each other in 20 places |
| [339](bugs/bug-339-cases-that-fail-by-themselves.md) | Three cases of `make faults` fail for reasons of their own |
| [397](bugs/bug-397-store-given-up-for-a-damaged-replica.md) | A node set aside the only whole log |
| [396](bugs/bug-396-late-part-of-a-backup.md) | A part could land in a backup's folder after the backup had failed |
| [410](bugs/bug-410-late-expiry-declines-a-hold.md) | An imported hold's late expiry had a later export's hold declined |
| [376](bugs/bug-376-import-retry-false-expiry.md) | After an import, a hold's retry said that it lasted 30 days |
| [388](bugs/bug-388-old-decline-frees-its-id.md) | A decline of 0.1.0 left its id free under its other debited accounts |
| [387](bugs/bug-387-others-keys-in-routes.md) | A tenant was given other tenants' names |
| [391](bugs/bug-391-damaged-small-files.md) | After a blackout, one damaged small file stopped the cluster |
| [401](bugs/bug-401-opposite-sweeps.md) | Sweeps in opposite directions aborted each other |
| [398](bugs/bug-398-barred-sweep-loses-its-place.md) | An attempt that was barred went to the back of its queue |
| [399](bugs/bug-399-merge-tried-for-ever.md) | Placement kept stopping a range that could not merge |
| [407](bugs/bug-407-credits-behind-a-doubt-memory.md) | Credits behind a transfer in doubt took small nodes beyond their memory |
| [406](bugs/bug-406-pool-without-checkpoint.md) | A pool with no room for its index became unreadable |
| [408](bugs/bug-408-crowded-payloads.md) | A crowded account with metadata held up other accounts |
| [403](bugs/bug-403-paging-through-a-pool.md) | Paging through a pool's holds took time by the square of their number |
| [404](bugs/bug-404-sum-of-metadata.md) | A sum of accounts' metadata had no bound in bytes |
| [405](bugs/bug-405-feed-on-a-terminal.md) | `tallydb feed` sent a payer's control characters to the terminal |
| [390](bugs/bug-390-cross-check-waits-in-turn.md) | A cross-check waited for each range of users' keys in turn |
| [393](bugs/bug-393-wrong-authority-exit-code.md) | A command with the wrong `--ca` was told to try again |
| [395](bugs/bug-395-negative-amount-held.md) | A refused capture spoke of "the -60 that was held" |
| [411](bugs/bug-411-name-said-to-differ.md) | A copy of a tenant's opening was told that the name differs |
| [402](bugs/bug-402-one-node-two-zones.md) | One dead node paged as two zones |
| [400](bugs/bug-400-closing-scan-in-turn.md) | The simulator's closing scan read each range in turn |
| [409](bugs/bug-409-pools-wait-too-long.md) | Voids ran out of time if many pools' indexes did not fit |
| [416](bugs/bug-416-voids-behind-turns.md) | Other pools' plain payments made one pool's voids time out |
| [413](bugs/bug-413-import-frees-an-old-declines-id.md) | An import freed the id of a decline of 0.1.0 |
| [417](bugs/bug-417-lab-recover-waits-for-a-leaver.md) | `lab recover` waited for a decommissioned node |
| [420](bugs/bug-420-history-only-from-the-stream.md) | The libraries learned their history only from the stream |
| [485](bugs/bug-485-first-batch-in-two-clusters.md) | A library's first large batch could be paid in two clusters |
| [494](bugs/bug-494-parents-cursor-skips-actions.md) | A parent's cursor skipped what a restored cluster had logged while it was blank |
| [495](bugs/bug-495-nodes-count-dead-leases.md) | The lists of nodes counted the lease and the load of a range with no leader |
| [497](bugs/bug-497-half-of-the-votes.md) | `status` passed although one region had half of a range's votes |
| [423](bugs/bug-423-short-timeout-on-an-idle-feed.md) | A library with a short timeout got `unavailable` from an idle feed |
| [438](bugs/bug-438-second-plan.md) | A second recovery plan preferred a disk with an abandoned plan, and opened without payments that kept disks held |
| [493](bugs/bug-493-recovery-knows-no-regions.md) | After the loss of a region with a majority, a recovery doubted commits that it had, and stayed shut |
| [436](bugs/bug-436-root-leaves-the-owners-token.md) | After a start as root, a rollback went unnoticed |
| [437](bugs/bug-437-image-from-before-an-emptied-disk.md) | After disks had been emptied twice, a rollback went unnoticed |
| [424](bugs/bug-424-commit-under-two-tokens.md) | A `Commit` took effect twice under two kinds of token |
| [425](bugs/bug-425-revoked-at-the-deadline.md) | A revoked token still paid on the node that was asked |
| [426](bugs/bug-426-action-page-ahead.md) | The action log gave a `through` in the future |
| [427](bugs/bug-427-dated-statement-wraps.md) | A statement by business date showed a wrapped balance |
| [419](bugs/bug-419-tenants-scans-lack-a-capture.md) | A tenant's feed and scans lacked a capture that its look-ups showed |
| [431](bugs/bug-431-tenant-finds-another-hold.md) | A tenant's look-up by reference gave another hold |
| [432](bugs/bug-432-imported-capture-of-nothing.md) | The retry of an imported capture of nothing was an `id_conflict` |
| [433](bugs/bug-433-stopped-batch-hides-a-commit.md) | A stopped ordered batch said that a committed payment was not sent |
| [434](bugs/bug-434-tenants-and-outsiders-payments.md) | A tenant got four answers about outsiders' payments that the manual does not give |
| [439](bugs/bug-439-pointer-before-its-decline.md) | An import stopped for good at a pointer whose decline had not been sent |
| [415](bugs/bug-415-chain-of-sweeps.md) | A sweep in the middle of a chain stayed `overloaded` |
| [418](bugs/bug-418-declines-wait-for-indexes.md) | Declines and sweeps on many large pools ran out of time |
| [412](bugs/bug-412-stored-padded-captures.md) | A padded hold's look-up took a node beyond its memory |
| [392](bugs/bug-392-snapshot-on-a-slow-detour.md) | A snapshot on a slow detour never ended |
| [421](bugs/bug-421-libraries-keep-a-cut-off-node.md) | The libraries stayed on a cut-off node |
| [422](bugs/bug-422-libraries-refuse-large-batches.md) | The libraries refused large batches |
| [428](bugs/bug-428-comparison-waits-in-turn.md) | `range verify` hashed a merged range once for each range that it had absorbed |
| [429](bugs/bug-429-place-lost-with-the-coordinator.md) | A queued write lost its place whenever its coordinator's lease moved |
| [440](bugs/bug-440-queue-is-unavailable.md) | A write that found no turn on a busy account was `unavailable` |
| [443](bugs/bug-443-current-disk-on-an-old-machine.md) | A current disk counted as forgotten on its node's earlier machine |
| [430](bugs/bug-430-go-passes-on-headers.md) | Go passed on the gRPC headers of its caller's context |
| [435](bugs/bug-435-outage-behind-a-cache.md) | A test of the archive's outage could fail by chance |
| [441](bugs/bug-441-apply-meets-its-own-lock.md) | `recover apply` could fail to lock a log that it had just closed |
| [444](bugs/bug-444-bench-on-real-books.md) | `bench` moved customers' money |
| [445, 486](bugs/bug-445-mistyped-place.md) | A backup to a mistyped place was saved under the current folder |
| [446](bugs/bug-446-read-committed.md) | Under `READ COMMITTED`, a later query missed an acknowledged transfer |
| [447](bugs/bug-447-business-date-in-sql.md) | The manual's SQL for a business date gave another total than the API |
| [448](bugs/bug-448-conversions-in-sql.md) | Like conversions showed in SQL as dollars or euros at random |
| [449](bugs/bug-449-console-hot-accounts.md) | The console showed a tenant other tenants' hot accounts |
| [450](bugs/bug-450-console-dead-range.md) | The console showed a range with no majority as led and busy |
| [451](bugs/bug-451-log-reader-stalls.md) | A node hangs if nothing reads its standard error |
| [452](bugs/bug-452-idle-connections-take-all-files.md) | Idle connections end a node as if its disk had failed |
| [453](bugs/bug-453-restore-unarchives.md) | A restore put all archived history back on every node |
| [454](bugs/bug-454-silent-name-server.md) | One silent name server keeps a restarted node out |
| [455](bugs/bug-455-cancelled-calls.md) | A burst of time-outs closes a gRPC connection |
| [456](bugs/bug-456-small-messages.md) | A slow reader of a stream lost its connection |
| [457](bugs/bug-457-vanished-sql-clients.md) | 100 vanished SQL clients locked everyone out |
| [458, 463](bugs/bug-458-expired-certificate.md) | Certificates were read only at a start |
| [460](bugs/bug-460-verify-takes-overload-for-an-answer.md) | `range verify` failed on a healthy cluster of small nodes with an archive |
| [461](bugs/bug-461-addresses-with-spaces.md) | Spaces in a list of addresses turn failover off |
| [462, 464, 465](bugs/bug-462-pem-files.md) | Certificates that are taken now, and fail later |
| [466](bugs/bug-466-encoded-prefix.md) | An S3 prefix with `ü` or `~` was stored under another name |
| [467](bugs/bug-467-leap-second-and-manifest.md) | A leap second's announcement, and RocksDB's manifest |
| [470](bugs/bug-470-jdbc-metadata.md) | Some of JDBC's metadata calls failed |
| [471](bugs/bug-471-fdw-and-sequelize.md) | `postgres_fdw` and Sequelize could not connect |
| [472](bugs/bug-472-console-lesser-faults.md) | The console's lesser faults |

## Existing tests that were changed

Each such change is to be checked by somebody who did not write it.

| Bug | Change | Checked |
|---|---|---|
| 271 | `ports/http.rs` no longer expects an empty `at` to work, and `ports/backup/gaps.rs` sends no empty `after` to the action log | Right, by a tester's reading |
| 279 | `ports/backup/gaps.rs`, the ledger's `tests/feed.rs`, the simulator's `recoveries/readers.rs` and the black-box check of the feed let a full page run on to a marked cursor | A tester found them weaker on `limit`, by as much as the fix's stated cost, and stricter on marks. The lead read it too |
| 266 | The simulator's workload also requires that reversals keep their order | A tester found it stricter on order, but blind to bug 356 |
| 251 | `ports/leavers.rs` looks for the id within the file, which now ends with a checksum | As strict, by a tester's reading |
| 299 | `tests/runbook/test.sh` runs each step twice, and expects a repeated restore to be refused | As strict, by a tester's reading. The lead read it too |
| 295 | `ports/metadata.rs` stored unfit metadata through this very hole. It now asserts the refusal, and loads the same records by a restore | As strict, by a tester's reading. The lead read it too |
| 253 | The black-box `torn-recovery` restores `--at` the cut, the simulator's `torn.rs` asserts on `doubt`, and the runbook's test wants a whole transfer from after the cut restored | A tester found the last two as strict, and the lead read those too. The tester found that `torn-recovery` no longer checked the backup beyond the cut. It now restores all of it too, and another tester found that this only adds checks. It requires a 404 for a torn transfer |
| 266 | `late_ordered_copy.py` compares the stored timestamps of both items, since the second may now be `unavailable` | Read by the keeper of the cases, who did not write it |
| 330 | `import_late_check.py` gives its holds a week, since an expiry in 2116 is now refused | Read by the keeper of the cases, who did not write it |
| 262 | `tenant_name_race.py` accepts a 409 for the unconfined opening, if the tenant has opened another account under that name | Proposed by the fixer, and narrowed by the keeper of the cases |
| 271 | `empty_business_date.py` no longer passes if a document concedes the fault | Not yet |
| 240 | The mock in the simulator's `captures.rs` now says that a copy was lost, as the router does | As strict, by a tester's reading |
| 279 | The checks of the feed in the simulator and the black-box suite counted a page as full if it was cut back to a mark | A tester found them loosened: they excused bug 354. Undone |
| 331 | `stream_answer_too_large.py` tries 100 times, since 10 missed the bug once | Not yet |
| 343 | The archive's `tests/memory.rs` published one slice four times, which is now refused. All four now upload before any publishes, under the same limit | As strict, by a tester's reading |
| 273 | `retry_after_import.py` exports with `--for-import` | The keeper of the cases found that less strict, and kept the old form too, as cases that are expected to fail |
| 285 | The simulator's `captures.rs` plants this bug to get an old record. The checkers require the documented order of reasons | A tester found a draft of the Rust changes as strict or stricter. Another found the black-box suite's stricter |
| 335 | `tests/lab.rs` expects exit code 2, and not 1, from a `status` that names no lab | As strict or stricter, by a tester's reading |
| None | The test of an export in an outage, in `ports/outages.rs`, asks for a moment within the outage. On a busy machine, the lone survivor could answer for the earlier one | As strict or stricter, by a tester's reading |
| 271 | SQL's test of `tallydb.as_of` goes back to the present with `RESET`, and expects `''` to be refused | As strict or stricter, by a tester's reading |
| 352 | `ports/backup/stores.rs` was changed with the fix | As strict or stricter, by a tester's reading |
| 339 | `power_loss.py` waits for `status` before `range verify`, and the flood of `crowded_revocation.py` has a process of its own | Read by a tester |
| 357 | The checks of the feed are again as strict about `limit` as in 05fafd51 | A tester found that two checks had been lost with that. They are back |
| 252 | `one_region_commit.py` has nine nodes, since with ten it often passed in spite of the bug | As strict or stricter, by a tester, who saw it fail on 05fafd51 |
| None | The simulator's `torn.rs` warms up, so that its race is staged on every world seed | As strict, by a tester's reading |
| 297, 312 | The finders' scripts could no longer stage their faults, so the fault cases are adapted copies. That of bug 312 holds with the fix of bug 295 alone | Not yet |
| 376 | `moving_in/retries.rs` compares `expires_at`, and the control of `import_retry_has_false_expiry.py` has 60 days | As strict or stricter, by a tester's reading |
| 378 | `import_last_export_after_expiry.py` was changed to require the refusal | A tester refused that. The case is back, as an expected failure |
| 388 | `old_decline_frees_its_id.py` waits for the scan | A tester found it less strict, so the window has an expected failure of its own |
| 273 | The simulator's `--cards` also sends an import's writes, so older seeds give other runs | Its checks are as strict, by a tester's reading |
| 400 | The simulator's closing scan reads eight ranges at a time, with the same limit | Its checks are as strict, by a tester's reading, but that limit now allows slower pages |
| 387 | `tenants/routes.rs` requires that nobody's cursor has a key | Stricter, by a tester's reading |
| 305, 331, 386 | One test of each passed without its fix. They were replaced, and then seen to fail | At least as strict, by a tester's reading. But they no longer cover a clean start (386), or many small answers (331) |
| 252 | The plan's tests expect six voters, where a lone holder used to replace one | As strict, by a tester's reading |
| 252 | The new generated test of regions failed at seed 290, where a running zone jumped to another region. Its zones are now silent for 5 s before they move | Not yet |
| 391 | `every_flipped_bit_in_a_note_is_noticed` first deletes each note's copy | As strict, by a tester's reading |
| 391 | `kept.rs` no longer damages `decommissioned`, and `damaged_store_in_blackout.py` leaves a sound copy | A tester found both weaker. A node without either copy stays down on purpose, and `kept.rs` now damages that file again |
| 397 | Its scenario asks at every millisecond of the start | Not yet |
| 54 | `large_reads.py get mixed --smallest` took the place of `sustained_reads.py 128` | A tester refused that. Both are now listed |
| 357 | The ledger's tests of the feed excuse the open part of bug 279, and allow a page that is full by size an eighth more. In the tests of gaps, the helper that follows the feed takes a page of two changes for its end | A later reader found both weaker. The size and the helper are strict again, by the lead's reading |
| 409 | The scenario of pools that take turns also sends declines, since voids no longer rebuild indexes | As strict, by a tester's reading |
| 364 | The simulator's validator lets a gateway use the census's row | Looser by that one key, by a tester's reading |
| 351 | The test of a copy's token writes unvouched tokens, and a new one requires that a copy which served deletes its original's. Tests of one fixture take turns | A tester found that it no longer checks that a move deletes a vouched token. That is not mended |
| 252 | `slow_zones_in_one_place_do_not_become_regions` now demands a repair only once most zones are quick. It had demanded one on the very reports on which the test of a hub forbids it | Weaker on liveness, by another fixer's reading. That is a cost of the fix |
| 240 | `doubt_at_first_overload.py` is overloaded by sweeps and round trips, since its flood no longer did that. It is broken on 05fafd51 | The same verdicts and limits, by another fixer's reading. It no longer covers a flood |
| 435 | Two tests of the archive restart the nodes if their caches hide the outage | As strict, by another fixer's reading |
| 418 | The scenario of pools that take turns has nine short holds in a round, and not one | As strict, by another fixer's reading |
| 421, 422 | The libraries' stand-in node answers the new probe, and ordered tries are also played with large batches | As strict, by another fixer's reading |
| 351, 331, 386 | The tests of a moved token, of small answers on a stream and of a clean start's memory have their lost strength back | As strict or stricter, by another fixer's reading |
| 417 | A lab no longer waits for a node that says that it is decommissioned | Rightly looser by that case, by another fixer's reading |
| 424 | The simulator's validator lets a gateway look up and claim a commit's id | Looser, and needed, by another fixer's reading |
| 438 | The testers' new cases must now keep the payments, or be refused with advice that does | Not by a second reader |

## Costs

The standard mix ran at 200,000 transfers a second, alternately on 05fafd51 and on 8bd56e6c, in release builds without SQL. Five nodes and the generator shared 32 EPYC cores and one disk.
The command was `SEED=1 DURATION=20 PATIENCE=130 DETAIL=timeline benchmarks/run.sh standard:200000`. Every run was verified, and no request failed.

| Runs 1, 2 and 3 | 05fafd51 | 8bd56e6c |
|---|---|---|
| Commit p50, ms | 20.0, 16.4, 19.7 | 18.5, 20.2, 21.3 |
| Commit p99, ms | 75.6, 436.7, 263.2 | 77.6, 420.9, 434.2 |
| Read p50, ms | 8.1, 8.6, 10.3 | 8.7, 11.0, 11.2 |
| Nodes' CPU for a transfer, µs | 62.4, 66.5, 73.2 | 66.3, 74.9, 71.3 |
| The cores' wait for their host, s | 0.6, 0.7, 6.8 | 1.2, 16.7, 11.1 |

The median CPU is 7% higher. But the ranges overlap, and the host was busier in the new build's runs, so these neither show a cost nor rule one out.

The same was done with 1b48af1c. Again every run was verified, and no request failed.

| Runs 1, 2 and 3 | 05fafd51 | 1b48af1c |
|---|---|---|
| Commit p50, ms | 16.7, 17.4, 17.1 | 16.4, 17.0, 15.7 |
| Commit p99, ms | 168.1, 116.4, 167.4 | 55.1, 132.4, 37.9 |
| Read p50, ms | 8.7, 9.3, 9.0 | 8.5, 9.0, 8.1 |
| Nodes' CPU for a transfer, µs | 68.6, 68.0, 67.8 | 67.1, 68.7, 64.0 |
| Bytes written for a transfer | 656, 646, 645 | 686, 681, 688 |
| The cores' wait for their host, s | 1.5, 13.2, 2.4 | 1.2, 6.8, 0.5 |

These show no cost in time, though the host was busier in the old build's runs. About 6% more bytes are written, for a reason that has not been looked for.

And with 54d457ca, the last change to the code. Every run was verified, and no request failed.

| Runs 1, 2 and 3 | 05fafd51 | 54d457ca |
|---|---|---|
| Commit p50, ms | 17.2, 21.2, 42.3 | 17.5, 32.6, 39.1 |
| Commit p99, ms | 107.5, 73.6, 124.5 | 62.7, 87.9, 383.0 |
| Read p50, ms | 8.9, 11.9, 26.8 | 8.4, 20.1, 21.4 |
| Nodes' CPU for a transfer, µs | 68.3, 66.4, 64.5 | 65.0, 68.4, 65.4 |
| Bytes written for a transfer | 677, 640, 615 | 651, 594, 580 |
| The cores' wait for their host, s | 3.5, 57.7, 220.4 | 2.2, 145.9, 162.5 |

CPU and bytes show no cost. The host was so busy after the first pair that latency neither shows one nor rules one out.
In the new build's last run the p99 climbed to 545 ms over the last six seconds, for no known reason.

Each bug's entry has its own cost. These matter most:

- Disks are of format 11 and messages of format 12, so the upgrade stops every node.
- Bug 262, in one run of a debug build on a busy machine: a batch of 10,000 unconfined transfers on a secure cluster took 0.31 s without references and 0.64 s with them. There is no figure from before. An ordered batch of 200 whose references were all taken in the other namespace took 12 s.
- A node stays down if both copies of its `decommissioned` or `drains` file are damaged (251), and `backup` fails while the newest folder cannot be read (250).
- One misspelt name holds up the rest of its ordered batch (266).
- An archive's file of 05fafd51 that has a needless closing cannot be made again byte for byte. If it is damaged before eviction, its history stays on the nodes (268).
- A restored cluster refuses about one plain `after` in a thousand, unless it is a whole microsecond (357).
- While a region is away, a range has three or four live voters (252).
- A node with no directory for 10 s believes a refused peer's newer denylist (296).
- A Go program that uses account 0 must say so (360).
- A small node takes fewer credits behind a doubt (407). That is open, as bug 414.
- Every node needs `regions`, and of three regions or more, a range whose voters are all in one takes no writes (252).
- Five scripted loads of contended sweeps commit up to 28% fewer requests (415).
- A snapshot takes about eight round trips to reach its full chunks (383).
- In one run, 18 impatient consumers of the feed on 600 ranges cost the nodes 26% more CPU, for 12% more changes (71).
- Putting back a majority of old disks, after empty ones have served in their place, needs `recover` (437).
- Until the census of namespaces has ended, 5,000 transfers with references took 1.6 to 1.9 s, against 0.3 s, on a debug build and a busy machine (364).
- Two clusters of one name on one machine delete each other's boot tokens (351). So the tests of a fixture take turns.
- Books that 0.1.0 began take no payment until their [migration](one-migration.md) has ended (388, 419).
- A node whose token's path has changed walks the machine's memory file systems once (351).
- Verifying a recovery from disks of 0.1.0 reads as much as a full backup (255), and a recovery can repeat the upgrade's scan (256).
- Beyond 3 MiB on a statement's page, a transfer's further entries do not repeat its metadata (303).
- The first use of a copied store waits until it is on the disk (340).
- The decline of a transfer with a reference or an original can take one more round trip (282).
- A sweep that keeps meeting expiries is stamped up to a second ahead, and the next commits on its accounts wait for that (302).

## What each release mended

These lists were in the changelog.

### 2fc6029d

- A restore no longer falls back to an older backup if it cannot read the newest one's folder, or if S3's listing is cut short (bug 250).
- A copied store is synced before it is used, so a power cut soon after a move loses nothing. Empty `FORMAT` files count as damage (bug 340).
- No region is given a majority by a repair, so none acknowledges commits alone (bug 252).
- `recover` finds boot tokens under the shipped unit, and `recover plan` names the stores that have none (bug 251).
- A node deletes its earlier boot tokens, so that `recover` trusts no disk that was rolled back across a change of `runtime_dir` or `data_dir` (bug 351).
- Copies from one clean stop open, though users' keys were being read (bug 253).
- An empty cluster's backup no longer hides the books from `restore` (bug 372).
- A part that is written after its backup has failed is taken out again (bug 396).
- In Go, a leg with an empty name no longer pays account 0. In no library does an empty list of legs capture the whole hold (bugs 360 and 361).
- A `--trust-disk` under 0.1.0 no longer sets a later recovery's cut, or has reads refused. Reads around it answer as 0.1.0 did (bugs 254 and 326).
- A recovery from disks of 0.1.0 checks all history for torn transactions, and inspecting those disks changes nothing (bugs 255 and 298).
- The upgrade's scan runs again if a recovery may have lost its writes, also on a cluster that was recovered earlier (bug 256).
- `recover plan` refuses to mix a disk that has an abandoned plan with disks that hold more than that plan saw (bug 438).
- What to send again after a recovery goes by the answer's timestamp, and not by the time of sending (bug 257).
- `import` keeps what a line says, or refuses the file before it writes (bugs 258, 259, 261 and 330).
- Importing a later export brings a hold's new expiry (bug 260).
- `import` no longer pays a hold's rest for a capture with no legs, or takes an opening with a credit limit for one without (bug 350).
- `import` compares long numbers in metadata exactly, lets no sweep draw on credit, and keeps the holds of frozen and closed accounts (bugs 369, 370 and 375).
- After an import, the retry of a hold or an adjustment gives its first `expires_at` (bug 376).
- The import of a later export waits for earlier holds to expire as they did in the old books. If one that it needs has run out, it refuses the file before it writes (bugs 378 and 410).
- Tenants' names and references stay taken after a restore or a move, also in a cluster without tokens (bug 364).
- A tenant can no longer pay under a reference, or open a name, that an unconfined token has just taken (bug 262).
- A `Commit` of a tenant's keys takes effect once, also if one copy has a confined token and another an unconfined one (bug 424).
- A tenant's feed and SQL have the captures of its holds that take nothing from it (bug 419).
- A tenant gets `not_found` for an outsider's decline, and `forbidden` for a reversal with a leg outside. It can void its hold that reverses an outsider's payment, and SQL gives it a capture's own `amount` (bug 434).
- A tenant sees every payment and hold that debits its accounts, without outsiders' legs (bug 263).
- A void or a capture that races an extension is no longer declined for good as `hold_expired` (bug 241).
- A decline that 0.1.0 stored takes its id under every account that it debits (bug 388).
- A stored decline keeps its reason, and a capture of the rest gets one answer (bugs 264 and 284).
- No library calls an ordered batch's item `invalid` while a lost try may still commit it (bug 265).
- A late copy of an ordered batch cannot commit an item after those that follow it (bug 266).
- `import` calls no line declined while a lost copy may yet commit it, and exits with 5 instead (bug 341).
- In SQL, `transfers.amount` is the sum of the payer's debits, `tagged_transfers.tags` keeps its order, and `holds.expires` is null for a decline (bugs 267, 269 and 294).
- A declined closing with `sweep_to` shows legs of zero. The closing of a closed account is no transfer, so its look-up is a 404 (bug 268).
- A tenant's audit by business date counts the dates of 0.1.0 (bug 270).
- A statement by business date is `invalid` if any of its balances does not fit in 64 bits (bug 427).
- A query parameter that is empty, or not UTF-8, is never taken for another (bugs 271 and 293).
- Python no longer sends an amount of `None` as zero (bug 272).
- A retry keeps its first outcome after an import of what `feed --for-import` exported (bug 273).
- A decline gives the first reason that is true at its timestamp: for sweeps, taken references, atomic batches with dates, and ended holds on frozen accounts (bugs 274, 282, 283, 285 and 371).
- No slice is published twice if the archive is mounted late (bug 343).
- The retry of a named capture above its hold cannot take the money (bug 275).
- The retry of a capture or an opening gets its first outcome, whatever its metadata (bug 276).
- Neither a stream from before a restore, nor a node that has just started, serves a request that names another history (bugs 277 and 278).
- A Rust client that names a history neither reads nor writes the books of another (bug 342).
- After a restore, the feed refuses a full page's cursor from beyond the restored moment (bug 279).
- After a second restore, `history_changed` no longer names a cursor that skips changes (bug 379).
- A look-up by name in a restore's gap is `history_changed` (bug 280).
- A recovery keeps the gap of a restore that 0.1.0 made (bug 281).
- An atomic batch of one transfer keeps the rules of larger ones (bug 286).
- A capture of nothing passes a freeze only by force (bug 287).
- A `Commit` with only a transfer is `duplicate` if that transfer committed with writes (bug 347).
- Go and Java no longer drop a credit limit of zero (bug 288).
- `import` keeps metadata that is prose (bug 289).
- `account list` says when it is cut, and its `--json` has `next`. Five misleading messages are mended (bugs 242, 290, 395 and 411).
- A tenant's audit has no verdict, and exits with 0 (bug 291).
- A hand-made transaction cannot store what no request can give (bug 295). A padded hold that is stored already is looked up within a node's memory (bug 412).
- After a blackout the cluster comes back though nodes missed a recommission, the directory's leader is damaged, or a store cannot be opened (bugs 296, 297 and 382).
- One damaged small file in a data directory no longer keeps its node down (bug 391).
- The scan after an upgrade from 0.1.0 keeps its progress, and so ends (bug 300).
- Replicas that have each lost another table file repair each other (bug 106).
- A snapshot gets across a slow link, also on its way round a broken one (bugs 383 and 392).
- A node that restarts often still purges its log (bug 305).
- The archive, writes with metadata, indexes of holds, sums of large values, credits behind a doubt and a node's start all keep within `memory_mib` (bugs 306, 307, 385, 386, 404 and 407).
- Feeds and SQL on sound ranges do not wait for the ledger's first range (bug 389).
- Each step of the runbook's "A lost majority" can be repeated (bug 299).
- Endings of expired holds on a large pool get their answers (bug 301).
- A sweep commits while its payer's holds keep expiring (bug 302).
- Sweeps in opposite directions no longer abort each other, and a queued write keeps its place when a lease moves (bugs 398 and 401).
- A revoked token stops at once on the node that was asked, also if the call's deadline was near (bug 425).
- No sweep or payment starves among accounts that are always being swept, as in a chain or a ring (bug 415).
- `range verify --transactions` and a recovery's check read the archive's periods side by side (bug 390).
- So does `range verify` itself, and it hashes ranges that merge meanwhile only once (bug 428).
- Paging through an account's holds no longer reads all of them for each page (bug 403).
- Placement does not keep stopping a range that is too large to merge (bug 399).
- `recover verify` no longer waits for each range of users' keys in turn (bug 390).
- Statements with details come, within a node's memory, after a transfer with many legs on the account (bug 303).
- A long ordered batch gets its receipts through every library (bug 304).
- A listing by tag gets through a recovery's gap on its own cursors (bug 344).
- A write that is in doubt keeps trying through overloads until its deadline (bug 240).
- Backups, restores and the archive retry a reply of S3 that breaks off, and `RequestTimeout` (bug 308).
- `backup --follow` outlasts a lost mount, and an interrupted restore goes on though a newer layer has come (bugs 309 and 310).
- `recover verify` names a damaged replica, and exits with 1 (bug 311).
- A Rust client reads a key of any allowed length at a timestamp (bug 345).
- A request that does not decode fails alone on its stream (bug 348).
- The largest atomic batch fits through the routing port, and `Keys` takes requests of 16 MiB (bug 312).
- A tenant's transaction that scans beyond its prefix can commit (bug 346).
- In Java, a tenant can follow its own feed (bug 380).
- A rollback with no reboot is noticed after a start as root, and however often the disk was emptied since the image (bugs 436 and 437).
- A consumer of the feed that hangs up early keeps all the scans that its poll began, and so catches up sooner (bug 71).
- A library follows an idle feed with a timeout of a second or less (bug 423).
- The libraries leave a cut-off node that still answers their reads of the past, and so does a tenant's audit (bug 421).
- The libraries send batches of up to 16 MiB, as HTTP does (bug 422).
- In Go, an audit and the feed no longer send the gRPC headers of the caller's context (bug 430).
- The libraries learn their history from an audit or a page of the feed too (bug 420).
- Neither a tenant nor a `monitor` is shown others' keys in the bounds of ranges (bug 387).
- A revoked token's streams of health and reflection end (bug 316).
- A commit whose transfer has two debits is charged to the quota for users' keys (bug 365).
- A node looks for symbolic links again just before it writes a backup's part (bug 374).
- Commands escape the control characters of stored text, and so does `feed` on a terminal (bugs 313 and 405).
- The tenant of account 0 no longer sees who closed a period (bug 315).
- `status` fails on a recovered cluster until it is verified (bug 318).
- `status`, `/readyz`, the console and the metrics agree on missing replicas, crowded zones, wrong clocks and nodes that are cut off (bugs 317 and 319 to 322).
- `RequestsFailing` counts the items of batches and the calls of clients that hung up. `TwoZonesImpaired` remembers a zone for as long as it is down (bugs 323 and 324).
- The console shows the entries behind many holds, and an account's state. It forgets a refused token's answers, and takes every moment that the API does (bugs 292, 314 and 337).
- A large batch is answered by its gRPC deadline, and an HTTP/1 head of over 64 KiB is refused (bugs 332 and 349).
- A Python program no longer hangs now and then as it exits (bug 359).
- The documents agree with each other, and their examples run (bugs 336 and 338).
- A disk that missed a `recover verify` no longer takes the next recovery back to the earlier one (bug 325).
- A restored cluster's backup has users' keys from the restored moment on (bug 327).
- `import` takes a cluster's own disputes and captures. A declined transfer with a fee, or a forced one, leaves its id free (bugs 328 and 329).
- A stream's message of answers stays under 4 MiB (bug 331).
- Python and TypeScript give a statement through 9999-12-31 (bug 333).
- A damaged feed, a missing file or lab, and a missing token have their documented exit codes (bug 335).
- The SQL port answers as PostgreSQL does when a prepared statement or a portal takes a name in use, to copy data out of turn, to a function call and to `_pq_.` options. A simple query ends the unnamed statement.

### 05fafd51

- Three seconds of errors from S3 ended a backup. Object Lock, a store without deletions, and uploads of over 30 s stopped backups or the archive (bug 224).
- Nodes that could not decode or open their stores set them aside, even all five at once (bug 199). Now bytes of another format stop a node, and a damaged store is given up only while every range is served without it.
- A cluster with torn transactions could serve, and be restored so that no check found them (bug 157).
- A second `init`, a lone founder's old volume, or a disk from a rehearsal or from before a recovery could serve other books under the cluster's name, or stop its nodes (bugs 1, 7, 17, 139, 144).
- Two volumes that were rolled back could lose a commit (bug 8), and one could make two commits share a timestamp (bug 27).
- Four nodes refused if one was rolled back and another's process had restarted (bug 129).
- A chronyd that had lost its sources, or never had any, gave too small an ε, and a node tried only the first address of a time server (bug 208).
- After a crash, a node that had just installed two snapshots could take its own sound engine for an older copy (bug 194).
- Under overload, placement split ranges whose nodes had no time left, so that throughput collapsed and stayed down (bug 195). On slow disks it left floods in doubt (bug 94).
- One account could pay only about 100,000 times a second, and fewer with ids that are ordered by time.
- SIGHUP ended a node or a time server, and systemd did not restart the node (bug 210).
- Statements of archived history failed under load, and a busy archive was called unreachable (bug 186).
- The budgets for connections, bodies and answers could together outgrow a node's memory (bug 54).
- A transfer that met contention until its deadline was `unavailable`, and is now `overloaded` (bug 223).
- A consumer of the change feed kept every range busy, and one that abandoned its polls might never get a page (bug 71). Nodes now push the feed.
- A new random id became a hundred times dearer once a node's filters had outgrown their memory.
