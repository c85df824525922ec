# Bugs

Each entry says how a bug showed, its cause, its fix and its test. The open ones are [the known issues](../../README.md#known-issues), and those up to commit 4ba760e are in [one list](early.md).
The subjects are model-labelled, from the titles alone, and a bug stands under only one.

## SQL

- [38](bug-38-false-unique-key.md): A false unique key dropped rows and merged groups in SQL
- [39](bug-39-constant-after-outer-join.md): After a `LEFT JOIN` with a constant, `ORDER BY` was ignored and groups repeated
- [40](bug-40-condition-on-the-other-table.md): After a `RIGHT` or `FULL JOIN`, a condition moved to the other table
- [41](bug-41-condition-on-a-total.md): A condition on a label left a false total
- [42](bug-42-limit-below-window.md): `count(*) OVER ()` was too low under a `LIMIT`
- [43](bug-43-null-safe-join.md): `IS NOT DISTINCT FROM` in a join was lost, or spread
- [44](bug-44-offset-without-limit.md): A subquery's `OFFSET` skipped the wrong rows
- [45](bug-45-correlated-subqueries.md): Correlated `EXISTS` and `IN` were wrong
- [46](bug-46-constant-on-the-left.md): Comparisons with a constant on the left were merged wrongly
- [47](bug-47-named-window.md): A window that built on a named one lost its partition
- [48](bug-48-time-parameter.md): A time parameter ignored the session's zone
- [49](bug-49-rarer-wrong-answers.md): Eight rarer wrong answers in SQL
- [50](bug-50-distinct-on-and-ended.md): `DISTINCT ON` could panic, and an expired hold had no `ended`
- [59](bug-59-long-message-before-login.md): A client with no token could end everybody's SQL
- [60](bug-60-endless-planning.md): One short query could stop SQL on a node for good
- [104](bug-104-outer-column-rounded.md): A correlated subquery rounded an outer column
- [105](bug-105-hidden-column-name.md): A subquery's column lost its name, and an outer column was read instead
- [110](bug-110-misread-clauses.md): More SQL whose meaning was not PostgreSQL's
- [111](bug-111-join-that-cannot-be-stopped.md): A join that found nothing could not be stopped
- [112](bug-112-long-chain-of-operators.md): a very long chain of operators ended the SQL process
- [115](bug-115-string-agg-reversed.md): `string_agg(DISTINCT x ORDER BY x)` came out backwards
- [116](bug-116-word-after-an-interval.md): `interval '2' minutes` was two minutes
- [117](bug-117-deep-plan-never-ends.md): a query of more than 128 steps never ended
- [118](bug-118-names-of-columns.md): a column without `AS` had another name than in PostgreSQL
- [124](bug-124-scopes-and-syntax.md): more names and syntax whose meaning was not PostgreSQL's
- [127](bug-127-operands-of-mixed-types.md): `BETWEEN`, `IN` and `CASE` compared all their operands in one type
- [136](bug-136-text-after-end.md): the text after `end` was dropped, and other wrong answers in rare SQL
- [137](bug-137-parameters.md): parameters had other types and values than in PostgreSQL
- [138](bug-138-ignored-settings.md): settings that change answers were accepted and ignored
- [145](bug-145-case-in-a-list.md): a `CASE` in an `IN` list was taken for a constant
- [146](bug-146-options-at-login.md): a login's options could lose `tallydb.as_of`, or its time of day
- [149](bug-149-join-starts-again.md): a join on `<` or `BETWEEN` lost rows once its left side outgrew memory
- [155](bug-155-revoked-cursor.md): a revoked token went on reading through an SQL cursor
- [156](bug-156-nul-in-sql.md): psql showed an id with a NUL as another transfer's
- [171](bug-171-subquery-gets-anothers-answer.md): one SQL subquery got another's answer
- [174](bug-174-described-type-differs.md): a prepared statement was described with one type and sent with another
- [180](bug-180-force-quote-is-a-syntax-error.md): `FORCE_QUOTE *` was refused as a syntax error
- [183](bug-183-damaged-spill-file.md): a flipped bit in a query's spill file was served as an amount
- [189](bug-189-block-without-a-moment.md): a block whose first query read no table did not fix its moment
- [202](bug-202-statement-order-in-sql.md): the SQL guide's statement ran backwards inside an atomic batch
- [205](bug-205-sql-encodings-and-zones.md): SQL misread Latin-1, and ignored the time zone of a login
- [239](bug-239-sql-lists-scan.md): a list of names in SQL read the whole table
- [267](bug-267-sql-amount-of-one-leg.md): SQL's `amount` was one of the payer's debits
- [293](bug-293-query-not-utf8.md): a query that was not UTF-8 found another name
- [294](bug-294-declined-hold-expires.md): a declined hold had an expiry in SQL
- [389](bug-389-first-ranges-clock.md): feeds and SQL on sound ranges waited for the ledger's first range
- [640](bug-640-gates-after-a-restart.md): a restarted node took no payment while the ledger's last range was down
- [446](bug-446-read-committed.md): under `READ COMMITTED`, a later query missed an acknowledged transfer
- [447](bug-447-business-date-in-sql.md): the manual's SQL for a business date gave another total than the API
- [448](bug-448-conversions-in-sql.md): like conversions showed in SQL as dollars or euros at random
- [457](bug-457-vanished-sql-clients.md): 100 vanished SQL clients locked everyone out
- [470](bug-470-jdbc-metadata.md): some of JDBC's metadata calls failed
- [471](bug-471-fdw-and-sequelize.md): `postgres_fdw` and Sequelize could not connect
- [990](bug-990-fdw-join-loses-rows.md): a join through `postgres_fdw` lost rows
- [995](bug-995-like-through-fdw.md): `LIKE` failed through `postgres_fdw`
- [997](bug-997-deferrable.md): `DEFERRABLE` was a syntax error
- [1222](bug-1222-alias-is-cut.md): SQL cut an alias that looked like a call

## Imports and exports

- [231](bug-231-import-captures-the-whole-hold.md): an import could capture a whole hold in place of a part
- [238](bug-238-import-stops-at-a-frozen-hold.md): an import stopped at a short hold on a frozen account
- [258](bug-258-import-dropped-fields.md): an import dropped fields in silence
- [259](bug-259-import-repeated-id.md): an import counted a line with a repeated id as done
- [260](bug-260-import-later-export.md): importing a later export dropped a hold's extension
- [261](bug-261-import-expiry-unit.md): a hold whose expiry was in seconds was imported as expired
- [273](bug-273-retry-after-import.md): after an import, a retry took effect anew
- [289](bug-289-import-prose.md): an import changed metadata that was prose
- [328](bug-328-import-own-feed.md): an import declined a cluster's own feed
- [341](bug-341-import-declined-then-paid.md): an import called a line declined, and a late copy then paid it
- [350](bug-350-import-leftovers.md): `import` said that all was in, and the books differed from a line
- [355](bug-355-import-batch-overtakes.md): an imported atomic batch overtook the transfers that funded it
- [368](bug-368-import-declines-captures.md): `import` had captures declined that it used to refuse early, or to take
- [369](bug-369-import-rounds-numbers.md): `import` took metadata that differed in a long number's last digit for the same
- [370](bug-370-imported-sweep-on-credit.md): an imported sweep drew on credit
- [375](bug-375-import-holds-on-shut-accounts.md): an import mishandled holds whose accounts were frozen or closed
- [376](bug-376-import-retry-false-expiry.md): after an import, a hold's retry said that it lasted 30 days
- [377](bug-377-tenants-export.md): a tenant's `feed --for-import` passed for a whole export
- [378](bug-378-hold-expires-between-imports.md): a hold that runs out between two imports cannot get its capture
- [410](bug-410-late-expiry-declines-a-hold.md): an imported hold's late expiry had a later export's hold declined
- [413](bug-413-import-frees-an-old-declines-id.md): an import freed the id of a decline of 0.1.0 under its other debited accounts
- [432](bug-432-imported-capture-of-nothing.md): the retry of an imported capture of nothing was an `id_conflict`
- [439](bug-439-pointer-before-its-decline.md): an import stopped for good at a pointer whose decline had not been sent
- [496](bug-496-retry-during-import.md): during an import, the retry of an old decline moved money
- [665](bug-665-recovery-loses-the-import-row.md): a recovery that lost an import's first row let clients in
- [666](bug-666-recovery-from-the-first-second.md): a recovery from a cluster's first second lets clients into a part of an import
- [996](bug-996-scan-during-an-import.md): during an import, some scans were refused and others were not
- [1015](bug-1015-sql-looks-up-half-an-import.md): during an import, SQL said that a paid transfer did not exist
- [1016](bug-1016-woken-node-shows-half-an-import.md): a node that had been paused showed half an import
- [1017](bug-1017-half-import-passes-status.md): `status`, the fence and the promotion all passed books that an import kept shut
- [1018](bug-1018-import-again-meets-the-gap.md): after a recovery, the same export could not be imported again
- [1221](bug-1221-import-declines-a-good-hold.md): an import declined a good hold for good, and placed the bad one after it

## Backups and restores

- [14](bug-14-resumed-restore.md): A resumed restore skipped layers
- [15](bug-15-pruning-breaks-layers.md): Pruning as documented made newer incremental backups worthless
- [16](bug-16-self-contained-layer.md): A self-contained incremental backup still needed the archive
- [57](bug-57-unlogged-restore.md): an admin could restore into a live cluster, unlogged
- [65](bug-65-slow-archive.md): with a store as slow as S3, backups and the feed never finished
- [72](bug-72-backup-power-cut.md): A power cut during a backup made every later incremental fail
- [142](bug-142-backup-not-read-back.md): a backup with a damaged file reported success
- [164](bug-164-two-backups-in-one-folder.md): a backup that had succeeded was deleted by one that started with it
- [167](bug-167-status-during-restore.md): `status` succeeded while an interrupted restore kept every range shut
- [175](bug-175-parked-feed-outlives-restore.md): a feed that was parked before a restore hid the restored changes
- [187](bug-187-backup-of-two-histories.md): a backup ran on into another history, or hid the books
- [200](bug-200-cursor-beyond-a-restore.md): a feed's cursor from beyond a restored moment was accepted
- [224](bug-224-object-store-habits.md): ordinary habits of S3 stopped backups and the archive
- [236](bug-236-backup-tasks-beyond-their-place.md): a node's backup tasks went beyond what their caller may see
- [237](bug-237-half-written-file-hides-a-backup.md): a half-written file made a restore refuse a follower's place
- [250](bug-250-unreadable-backup-passed-over.md): a restore passed over a backup that it could not read
- [277](bug-277-stream-across-restore.md): a stream that was open before a restore read and wrote the restored books
- [279](bug-279-full-page-cursor.md): after a restore, the feed took a full page's cursor from beyond the restored moment
- [280](bug-280-name-in-gap.md): a look-up by name in a restore's gap said that the account did not exist
- [281](bug-281-old-restores-gap.md): a recovery forgot the gap of a restore that 0.1.0 made
- [308](bug-308-store-errors-not-retried.md): one broken listing, or one `RequestTimeout`, ended a backup or a restore
- [453](bug-453-restore-unarchives.md): A restore put all archived history back on every node
- [310](bug-310-restore-newer-layer.md): an interrupted restore did not go on once a layer had been added
- [327](bug-327-keys-after-restore.md): a restored cluster's backup lacked users' keys of recent moments
- [342](bug-342-rust-writes-to-another-history.md): a Rust client that named the old history wrote to restored books
- [352](bug-352-restore-across-upgrade.md): a restore that 05fafd51 began could not be finished after the upgrade
- [363](bug-363-earlier-recoverys-backup.md): the runbook restored an earlier recovery's backup
- [364](bug-364-old-tenants-spans.md): books of 05fafd51 lost their tenants' spans in a restore or a move
- [372](bug-372-empty-backup-hides-the-books.md): an empty cluster's backup hid the books, and `restore` reported success
- [373](bug-373-shut-clusters-backup-preferred.md): `restore --at` preferred a shut cluster's backup to a complete one
- [374](bug-374-backup-follows-a-late-link.md): a node wrote a backup's part outside its `backup_places`
- [379](bug-379-second-restore-cursor.md): after a second restore, `history_changed` named a wrong cursor
- [394](bug-394-plain-time-has-a-mark.md): a restored cluster refuses one plain time in a thousand as the feed's `after`
- [396](bug-396-late-part-of-a-backup.md): a part could land in a backup's folder after the backup had failed
- [445](bug-445-mistyped-place.md): a backup to a mistyped place was saved under the current folder
- [494](bug-494-parents-cursor-skips-actions.md): a parent's cursor skipped what a restored cluster had logged while blank
- [700](bug-700-promotion-passes-a-lost-manifest.md): a promotion passed over a saved layer that had lost its manifest
- [701](bug-701-sealed-source-refuses-reads.md): a sealed source refused two reads of the past
- [702](bug-702-fenced-source-hides-its-successor.md): a fenced source's full backup hid its successor's
- [703](bug-703-standby-takes-the-fenced-source.md): a standby takes a fenced source's backup over its successor's
- [890](bug-890-standby-loads-a-salvage.md): a standby loaded a shut cluster's backup, and opened without acknowledged payments
- [891](bug-891-standby-needs-the-lost-archive.md): a promotion needed the source's archive long after the first load
- [892](bug-892-standby-page-repeats-257.md): the standby's page had applications send too little again
- [893](bug-893-revoked-token-comes-back.md): a token that was revoked before the last layer paid in the promoted standby
- [894](bug-894-final-through-published-ports.md): `backup --final` sealed the fence, and could never finish, through published ports
- [896](bug-896-whole-standby-cannot-open.md): a standby that had everything could not open without its newest manifest
- [898](bug-898-second-promotion-says-otherwise.md): a second promotion said that a planned switch was not final
- [899](bug-899-successors-layer-blames-the-archive.md): a successor's first layer called a sound backup damaged
- [901](bug-901-follower-saves-to-a-bare-mount.md): backups were saved on a bare mount point
- [1011](bug-1011-final-after-a-loss.md): a sealed cluster that was recovered with a loss called its backup final
- [1012](bug-1012-kept-claim-hides-a-loss.md): a saved layer that had lost its manifest was passed over, in a store that refuses deletions
- [1033](bug-1033-backup-of-a-later-format.md): before the finalization, a backup could be marked with the new format
- [1110](bug-1110-raised-fence-sealed-after-a-loss.md): a fence that a recovery had kept was sealed over its loss
- [1160](bug-1160-followers-outlast-their-release.md): a follower whose release was refused never ended
- [1260](bug-1260-final-behind-a-successor.md): books opened as final though the place had their successor's backup
- [1261](bug-1261-kept-claim-revives-a-token.md): an older layer's tokens were taken where claims are never deleted
- [1262](bug-1262-unmended-loss-is-forgotten.md): a second restore forgot a loss that had not been sent again
- [1263](bug-1263-rehearsal-takes-the-place.md): a rehearsal's backup took the place from the real cluster
- [1265](bug-1265-old-false-final-is-trusted.md): a false final backup of format 13 was still trusted

## The archive

- [13](bug-13-eviction-for-a-damaged-file.md): all replicas dropped history whose archived file was empty or damaged
- [37](bug-37-slice-published-twice.md): after a rollback a slice was published twice
- [86](bug-86-upload-memory.md): an upload held a range's rows several times over
- [89](bug-89-recent-statement.md): a statement of recent days, and the action log, needed the archive
- [100](bug-100-failing-range-stops-uploads.md): ranges whose archiving always failed stopped their node's other uploads
- [130](bug-130-shared-archive.md): two clusters of one name moved each other's files in the archive
- [182](bug-182-second-name-in-the-archive.md): a failover left a second name for a file in the archive
- [185](bug-185-doubt-hides-the-archive.md): `outcome_unknown` can hide that the archive is at fault
- [186](bug-186-feed-over-many-archived-ranges.md): the feed made no progress over many archived ranges
- [220](bug-220-holds-needed-the-archive.md): an account with many holds needed the archive
- [306](bug-306-archive-memory.md): with an archive, a node grew far beyond its memory
- [343](bug-343-archive-mounted-late.md): an archive that was mounted late got its first slice twice
- [435](bug-435-outage-behind-a-cache.md): a test of the archive could wait for ever for its outage to show
- [460](bug-460-verify-takes-overload-for-an-answer.md): `range verify` failed on a healthy cluster of small nodes with an archive
- [466](bug-466-encoded-prefix.md): an S3 prefix with `ü` or `~` was stored under another name
- [1064](bug-1064-damaged-footer-panics.md): a damaged footer of a Parquet file panicked its reader

## The change feed

- [56](bug-56-scan-backlog.md): one message of scans stopped the feed, repairs and the directory
- [71](bug-71-feed-beside-idle-consumers.md): a consumer of the feed never got a page beside 64 idle ones
- [87](bug-87-stalled-feed-streams.md): streams of the feed that stopped reading exceeded their budget
- [133](bug-133-cursor-before-the-opening.md): a statement's own cursor led to "no such account"
- [153](bug-153-feed-through.md): `feed --through` in the wrong unit printed nothing, and succeeded
- [190](bug-190-feed-in-another-history.md): a feed went on in another history
- [230](bug-230-catch-up-starves-a-stream.md): catch-up scans could starve the stream that the feed waited for
- [235](bug-235-waiting-feed-calls.md): one client's waiting feed calls shut out other consumers
- [335](bug-335-exit-codes.md): a damaged feed and a missing token exited with 1
- [344](bug-344-tag-cursor-in-gap.md): after a recovery, a listing by tag was refused its own cursor
- [354](bug-354-short-page-is-stale.md): a short page of the feed was stale
- [357](bug-357-page-over-its-limit.md): a page of the feed exceeded its limit
- [380](bug-380-java-tenants-feed.md): in Java, a tenant could not follow its own feed
- [405](bug-405-feed-on-a-terminal.md): `tallydb feed` sent a payer's control characters to the terminal
- [419](bug-419-tenants-scans-lack-a-capture.md): a tenant's feed and scans lack a capture that its look-ups show
- [423](bug-423-short-timeout-on-an-idle-feed.md): a client whose timeout was 1 s could not follow an idle feed
- [430](bug-430-go-passes-on-headers.md): Go's audit and feed sent the gRPC headers of the caller's context
- [931](bug-931-rate-limit-shrinks-batches.md): a webhook with a rate limit ended up getting one event in each request
- [932](bug-932-tenants-share-an-event-id.md): two different events had one `event_id`
- [933](bug-933-new-name-skips-the-warning.md): after a restore, a new name skipped the warning about lost events
- [934](bug-934-new-partitions-reorder.md): after partitions were added, first arrivals were out of order within a partition
- [936](bug-936-kafka-tls-over-ipv6.md): `kafka+tls://` never connected to an IPv6 address
- [1013](bug-1013-compacted-topic.md): `feed --to` delivered to a compacted topic without a word
- [1130](bug-1130-auditor-moves-anothers-cursor.md): one auditor could move another's cursor, and its sink then missed events

## Tokens, tenants and certificates

- [53](bug-53-revoked-token-pays.md): a revoked token moved money at any later time
- [58](bug-58-unlogged-repeat.md): a repeated order left no entry in the action log
- [126](bug-126-flood-delays-revocation.md): a flood at a gateway delayed revocations on that node
- [140](bug-140-token-outlives-a-suspension.md): a revoked token paid after its node's machine was suspended
- [176](bug-176-revoked-token-comes-back.md): a revoked token came back
- [184](bug-184-verify-takes-denial-for-doubt.md): `range verify` called a cluster unwell when its token was not allowed
- [211](bug-211-open-to-neighbours.md): the books were open to other users and to web pages
- [213](bug-213-recovery-drops-actions.md): a recovery dropped the action log's entries about the cluster
- [262](bug-262-one-reference-two-namespaces.md): a tenant and an unconfined token both got one reference, or one name
- [263](bug-263-tenants-second-debit.md): a tenant was not shown payments and holds whose payer is an outsider
- [270](bug-270-tenants-audit-by-date.md): a tenant's audit by business date was wrong on books of 0.1.0
- [291](bug-291-tenants-audit-unbalanced.md): a tenant's auditor was told that sound books do not balance
- [295](bug-295-padded-memo.md): any token that may write could store 4 MiB in a memo
- [314](bug-314-console-keeps-answers.md): the console kept one token's answers on screen for the next
- [315](bug-315-tenant-of-account-zero.md): the tenant whose span has account 0 read who closed each period
- [316](bug-316-revoked-watch.md): a revoked token's `Health/Watch` stayed open
- [334](bug-334-token-commands-one-node.md): `token` commands went to the lowest node, whatever `--address` said
- [346](bug-346-tenants-scan-never-commits.md): a tenant's transaction that scanned beyond its prefix could never commit
- [387](bug-387-others-keys-in-routes.md): a tenant was given other tenants' names
- [393](bug-393-wrong-authority-exit-code.md): a command with the wrong `--ca` was told to try again
- [411](bug-411-name-said-to-differ.md): a copy of a tenant's opening was told that the name differs
- [424](bug-424-commit-under-two-tokens.md): a `Commit` takes effect twice under two kinds of token
- [425](bug-425-revoked-at-the-deadline.md): a revoked token still paid on the node that was asked
- [426](bug-426-action-page-ahead.md): the action log gave a `through` in the future
- [431](bug-431-tenant-finds-another-hold.md): a tenant's look-up by reference gave another hold
- [434](bug-434-tenants-and-outsiders-payments.md): four answers about outsiders' payments contradicted a tenant's manual
- [449](bug-449-console-hot-accounts.md): the console showed a tenant other tenants' hot accounts
- [458 and 463](bug-458-expired-certificate.md): certificates were read only at a start
- [462, 464 and 465](bug-462-pem-files.md): certificates that are taken now, and fail later
- [950 and 1150 to 1152](bug-950-old-authority-stays-in.md): connections and keys outlasted their certificates
- [951 and 952](bug-951-tokens-by-a-wrong-clock.md): tokens went by one node's wrong clock
- [953 and 1153](bug-953-revoked-sql-sessions.md): a revoked token's sessions and connections kept their room
- [954 and 1154](bug-954-renewal-for-other-hosts.md): a renewed certificate could lack the host that is dialled
- [1202](bug-1202-late-rotation.md): a late rotation ended the token of the one that replaced it
- [1220](bug-1220-tenant-sees-outsiders.md): a tenant read other tenants' legs, and why their accounts were declined
- [1224](bug-1224-widened-tenant-has-two-names.md): while a tenant was widened, its old token gave a name that the wider span had

## Lost disks, founding and recovery

- [1](bug-01-lone-founder-copy.md): one old copy of a lone founder started a second cluster
- [2](bug-02-replaced-process.md): a process that was replaced came back with a full vote
- [3](bug-03-moved-back.md): two data dirs that were moved back lost commits
- [5](bug-05-forgetful-majority.md): a majority that knew it had forgotten went on in silence
- [6](bug-06-name-used-twice.md): one node of an earlier cluster took over a new one of the same name
- [7](bug-07-second-init.md): `init` on two replaced disks lost a commit
- [8](bug-08-rolled-back-volumes.md): two volumes that were rolled back lost commits, though their peers had heard from them since
- [12](bug-12-merge-spreads-eviction.md): a merge or a snapshot took history from the replicas that had the only good copies
- [17](bug-17-two-ranges-serve-one-account.md): after going on from the survivors, two ranges served one account
- [19](bug-19-range-never-routed-to.md): after going on from the survivors, a range was never routed to again
- [27](bug-27-forgotten-reads.md): a restart on a wrong clock forgot a read
- [52](bug-52-directory-off-the-seeds.md): restarted seeds never found a directory that had left them
- [101](bug-101-latest-disk-comes-back.md): a node that had been tried on an old copy never recovered on its latest disk
- [103](bug-103-ready-before-a-split-half.md): an emptied node was ready while half of a split range had not admitted it
- [107](bug-107-damaged-sole-entry.md): a damaged sole copy of an uncommitted entry can stall a range
- [113](bug-113-late-founder.md): a founder that missed the founding counted as a lost disk
- [119](bug-119-two-histories-mix.md): after `--trust-disk`, two histories of one range mixed
- [120](bug-120-revived-below-lost-tenures.md): a revived range reopened below timestamps that a lost tenure had served
- [123](bug-123-unlisted-voter.md): the list of ranges left out a voter that was being replaced
- [128](bug-128-leaderless-newer-directory.md): a newer directory without a leader kept callers from the revived one
- [129](bug-129-put-back-is-no-fourth.md): four nodes of five refuse, if one was put back and another has restarted
- [139](bug-139-second-cluster-on-slow-clocks.md): a second cluster that was founded on slow clocks was never stopped
- [144](bug-144-earlier-try-takes-over.md): one disk from an earlier try at a recovery replaced the history that served
- [157](bug-157-torn-by-survivors.md): the runbook's checks pass a recovered cluster with torn transactions
- [166](bug-166-removed-replicas-kept.md): after a recovery, `status` said to empty every node of a sound range
- [181](bug-181-read-of-a-lost-history-commits.md): a transaction committed on a read from a history that was lost
- [191](bug-191-one-timestamp-two-histories.md): reads at one timestamp could see two histories
- [210](bug-210-replaced-machine-returns.md): under the shipped unit, a replaced machine came back, and SIGHUP ended a node for good
- [212](bug-212-failed-starts-condemn-a-store.md): starts that failed turned a boot token against its own store
- [217](bug-217-second-rollback.md): a rollback that had been noticed passed at the second try
- [219](bug-219-stale-token-path.md): a new lab named the wrong boot token
- [251](bug-251-recover-misses-boot-tokens.md): under the shipped unit, `recover` never found the boot tokens
- [253](bug-253-planned-move-stays-shut.md): a planned move with every disk stayed shut, and the way out dropped acknowledged transfers
- [254](bug-254-old-revival-sets-the-cut.md): after one `--trust-disk` under 0.1.0, a later recovery cut the books back to that day
- [255](bug-255-opens-on-an-estimate.md): a recovery from disks of 0.1.0 opened with a torn transfer
- [256](bug-256-recovery-loses-the-backfill.md): a recovery lost what the upgrade's scan wrote
- [266](bug-266-late-ordered-copy.md): a late copy of an ordered batch committed an item after those that follow it
- [278](bug-278-history-at-start.md): a node that had just started committed writes that named another history
- [297](bug-297-damaged-directory-leader.md): one bad bit in the directory's leader stopped the cluster after a blackout
- [298](bug-298-inspect-upgrades-a-disk.md): `recover inspect` changed a disk of 0.1.0, and neither release then served it
- [311](bug-311-verify-loops-on-damage.md): with a bad page on the only survivor, `recover verify` asked to be run again for ever
- [317](bug-317-status-while-empty.md): `status` said that all was well while a replaced node had 1 of its 43 replicas
- [318](bug-318-status-while-shut.md): `status` succeeded on a recovered cluster that was shut
- [324](bug-324-zone-forgotten.md): `TwoZonesImpaired` forgot a zone that had been down for a day
- [325](bug-325-missed-verification.md): a disk that missed `recover verify` took the next recovery back to the earlier one
- [340](bug-340-moved-files-unsynced.md): a cluster that was moved by copying acknowledged commits on files that were never synced
- [351](bug-351-stale-boot-token.md): `recover` believed a boot token that the node had left behind
- [358](bug-358-copy-with-a-dangling-link.md): a dangling link keeps a copied node from starting
- [362](bug-362-farewell-of-another-log.md): a plan applied one replica's farewell to a log that lacked its last entries
- [366](bug-366-doubt-on-a-blank-cluster.md): on a blank cluster, the Rust client forgot a try that was in doubt
- [367](bug-367-stream-with-no-history.md): a stream that opened while its node could not learn the history was held to none
- [381](bug-381-blank-directory-with-a-history.md): on a blank cluster, a request that named its history could not reach the directory
- [382](bug-382-unopenable-store-in-blackout.md): after a blackout, one store that could not be opened stopped the cluster
- [384](bug-384-recovery-forgets-leavers.md): a recovery forgot which nodes were decommissioned
- [391](bug-391-damaged-small-files.md): after a blackout, one damaged small file stopped the cluster
- [417](bug-417-lab-recover-waits-for-a-leaver.md): `lab recover` waits for a decommissioned node
- [420](bug-420-history-only-from-the-stream.md): the libraries learned the history only from their stream
- [436](bug-436-root-leaves-the-owners-token.md): a start as root left the service user's boot token
- [437](bug-437-image-from-before-an-emptied-disk.md): a volume from before two emptyings of its disk passed for rebooted
- [438](bug-438-second-plan.md): a second plan preferred a disk with an abandoned plan to disks with later commits
- [441](bug-441-apply-meets-its-own-lock.md): `recover apply` could not lock a log that it had just closed
- [443](bug-443-current-disk-on-an-old-machine.md): a current disk counts as forgotten on its node's earlier machine
- [493](bug-493-recovery-knows-no-regions.md): a recovery did not know that two regions had every commit
- [630](bug-630-empty-leaver-is-told-to-found.md): a decommissioned node on an empty disk gave the advice for a new cluster
- [631](bug-631-advice-names-a-refused-flag.md): `recover verify` recommended a flag that `feed` refuses
- [632](bug-632-order-about-a-node-that-is-back.md): a second `presume-lost` went on without a node that had come back
- [801](bug-801-founders-first-image.md): a store that had never run ignored its boot token, so a cluster was founded twice
- [1010](bug-1010-reopened-under-another-number.md): an opening that was sent again got another number
- [1014](bug-1014-rollback-behind-a-reboot.md): one rolling reboot hid a later rollback of every volume
- [1019](bug-1019-plan-vouches-by-a-hidden-token.md): `recover plan` vouched for a rolled-back volume, by a token that the node could not see
- [1020](bug-1020-old-token-condemns-for-good.md): a token of 2fc6029d condemned a current disk for good
- [1240](bug-1240-recovery-takes-a-blank-range.md): a recovery took a range from a disk that had missed a restore, and said that nothing was lost
- [1242](bug-1242-recovery-of-a-shut-range.md): a recovery from a disk that had missed a promotion was applied, and never ended
- [1264](bug-1264-upgrade-shuts-out-new-customers.md): an upgrade from before 0.2.0 refused tenants' new names

## The log and the engine

- [4](bug-04-lost-log.md): a node that had lost only its log did not notice
- [9](bug-09-failed-read-cuts-the-log.md): one failed read at a start cut the log off there
- [10](bug-10-failed-sync-is-built-on.md): after a failed sync and a restart, a node built on bytes that were not on disk
- [11](bug-11-one-bad-bit-costs-a-store.md): one bad bit on each of three nodes made them all set their stores aside
- [66](bug-66-unreadable-sector.md): an unreadable sector stopped a node again and again
- [67](bug-67-hung-engine-keeps-its-lease.md): a leaseholder whose engine hung kept its lease
- [79](bug-79-snapshot-outlasts-the-log.md): A replica whose snapshot outlasted the log never caught up
- [80](bug-80-log-header-bit.md): a bad bit in a log file's header aborted every start
- [85](bug-85-locks-keep-their-entries.md): Stuck locks kept whole log entries in memory
- [93](bug-93-log-files-left-behind.md): a restart could leave log files behind for good
- [102](bug-102-damaged-framing-costs-a-store.md): damage to what a store needs in order to open cost the whole store
- [106](bug-106-all-replicas-damaged.md): a range whose replicas are all damaged is not repaired
- [108](bug-108-bad-sector-at-a-start.md): a bad sector that a start must read can keep the node down
- [114](bug-114-superseded-manifest.md): a bad bit in a manifest that nobody needed cost the whole store
- [122](bug-122-no-reason-for-a-closed-range.md): `status` gave no reason when a range stayed without a leader after lost disks
- [148](bug-148-log-refuses-a-rescue.md): a log that has lost its engine refuses every rescue
- [169](bug-169-one-format-two-encodings.md): a build set an earlier build's disks aside as corrupt
- [194](bug-194-sound-engine-doubted.md): a node doubted its own sound engine after a crash
- [199](bug-199-another-format-taken-for-damage.md): bytes of another format made every node set its store aside
- [222](bug-222-sync-marker-torn-as-it-grows.md): a power cut as the sync marker grew cost the store its id
- [233](bug-233-level-hid-a-lost-run.md): a level of ids hid that one of its runs was lost
- [234](bug-234-level-missed-unflushed-partitions.md): a level of ids missed the partitions that had yet to be flushed
- [264](bug-264-a-reason-that-changed.md): a stored decline's reason changed later
- [305](bug-305-log-never-purged.md): a node that restarted often never purged its log
- [397](bug-397-store-given-up-for-a-damaged-replica.md): a node set aside the only whole log
- [412](bug-412-stored-padded-captures.md): a hold with many padded captures, which an earlier release stored, took a node beyond its memory
- [467](bug-467-leap-second-and-manifest.md): a leap second's announcement, and RocksDB's manifest
- [500](bug-500-repair-leaves-damage.md): a start that repaired the log left damage behind
- [620](bug-620-unsynced-flush-on-full-disk.md): a start on a full disk trusted a flush that was never synced
- [830](bug-830-upgrade-with-a-log-volume.md): an upgrade with the log on its own volume left no release that starts

## The libraries and the Rust client

- [30](bug-30-values-of-the-wrong-type.md): TypeScript gave a receipt for a payment with no id
- [32](bug-32-endless-timeout.md): An endless timeout broke Python and TypeScript
- [33](bug-33-load-balancer.md): the Rust client took a load balancer for one node
- [76](bug-76-long-key-probe.md): the Rust client could not find the range of a long key
- [99](bug-99-grpc-errors-lost-their-trailers.md): Go's gRPC could not read the error of a read
- [158](bug-158-audit-stays-with-a-paused-node.md): the libraries' `audit` did not leave a paused node
- [160](bug-160-mistaken-capture-takes-all.md): a mistake in a call to a library captured the whole hold
- [179](bug-179-libraries-round-times.md): two libraries rounded a time the wrong way
- [265](bug-265-ordered-item-in-doubt.md): the libraries called an ordered batch's item `invalid`, and it then moved the money
- [272](bug-272-python-none.md): Python sent an amount of `None` as zero
- [288](bug-288-credit-limit-of-zero.md): Go and Java dropped a credit limit of zero
- [304](bug-304-long-ordered-batch.md): a long ordered batch never got its receipts from a library
- [323](bug-323-failures-not-counted.md): failed items of batches, and requests whose clients hung up, never counted towards `RequestsFailing`
- [333](bug-333-statement-through-9999.md): Python and TypeScript refused a statement through 9999-12-31
- [345](bug-345-long-keys-in-the-past.md): a new Rust client could not read a long key at a timestamp
- [359](bug-359-python-hangs-at-exit.md): a Python program can hang for ever as it exits
- [360](bug-360-go-nameless-leg.md): in Go, a leg with an empty name paid account 0
- [421](bug-421-libraries-keep-a-cut-off-node.md): the libraries stay on a cut-off node that still answers something
- [422](bug-422-libraries-refuse-large-batches.md): the libraries refuse batches that are within every documented limit
- [485](bug-485-first-batch-in-two-clusters.md): a library's first large batch was paid in two clusters
- [930](bug-930-library-with-one-address-stays.md): a library with one address never leaves a node that is cut off
- [935](bug-935-large-message-on-a-slow-link.md): on a slow link, a library never gets a large message through
- [970](bug-970-storm-after-a-silence.md): after a silence of two seconds, many clients keep each other in a storm
- [971](bug-971-pages-of-routes-flood-new-clients.md): five thousand new clients flood themselves with pages of routes
- [972](bug-972-resends-keep-a-backlog.md): one client's resends make a backlog of two seconds permanent
- [973](bug-973-sound-relays-are-blamed.md): one slow range makes callers leave every sound relay
- [991](bug-991-statement-from-an-older-node.md): a library took an older node's answer to another question
- [1280](bug-1280-patience-doubles-at-cut-off-nodes.md): a library's patience doubles at each cut-off node
- [1282](bug-1282-short-cut-fails-a-batch.md): a cut of a quarter of a second fails most of a batch

## The console, `status` and the commands

- [34](bug-34-exit-code-after-a-change.md): Exit code 4, "nothing changed", followed a change
- [73](bug-73-dev-first-start.md): `dev --dir` never served if its first start was interrupted
- [152](bug-152-status-ignores-clocks.md): `status` succeeded while nodes were out for their clocks
- [159](bug-159-unready-after-a-split.md): a split made a healthy node unready for half a second
- [172](bug-172-console-guesses-decimals.md): the console guessed a currency's decimals
- [188](bug-188-dir-reaches-another-dev.md): `--dir` reached another process's books
- [193](bug-193-payment-on-a-lost-write.md): `range verify` passed a payment that rested on a lost write
- [215](bug-215-lab-waits-for-a-leaver.md): a lab with a decommissioned node could not be resumed
- [242](bug-242-misleading-texts.md): three texts of the command line misled
- [292](bug-292-console-statement.md): the console showed a funded account as having no entries, and a frozen one as open
- [313](bug-313-text-redraws-the-terminal.md): a payer's text could redraw an operator's terminal
- [319](bug-319-console-green.md): the console was green while `status` failed
- [320](bug-320-console-wrong-clock.md): a wrong clock on the console's node blamed the others, and then froze the charts
- [321](bug-321-ready-on-clocks-set-back.md): after a restart on clocks that were set back, every node was ready and nothing was served
- [322](bug-322-ready-while-cut-off.md): a node with no replica stayed ready while it was cut off
- [336](bug-336-examples-that-fail.md): three things that the developers' pages say to do cannot be done
- [337](bug-337-console-smaller-faults.md): smaller faults of the console
- [338](bug-338-documents-disagree.md): the documents contradict each other in 20 places
- [402](bug-402-one-node-two-zones.md): one dead node paged as two zones
- [444](bug-444-bench-on-real-books.md): `bench` moved customers' money
- [450](bug-450-console-dead-range.md): the console showed a range with no majority as led and busy
- [459](bug-459-settings-differ.md): settings that must agree could differ, and `status` passed
- [472](bug-472-console-lesser-faults.md): the console's lesser faults
- [497](bug-497-half-of-the-votes.md): `status` passed although one region had half of the votes
- [802](bug-802-new-node-needs-the-last-range.md): a new node was ready, and took no payment while the ledger's last range was down
- [1032](bug-1032-old-command-says-try-again.md): after a finalization, an old command said to try again

## Memory and overload

- [54](bug-54-unread-answers.md): unread answers took memory without bound
- [81](bug-81-cached-metadata.md): Accounts' metadata stayed cached, at 64 times what it was counted as
- [82](bug-82-one-message-takes-gigabytes.md): one legal message took gigabytes
- [83](bug-83-reversals-take-memory.md): A few batches of reversals took a node to five times its memory
- [84](bug-84-old-values-of-deletes.md): A small commit of deletes kept every old value in memory
- [88](bug-88-flood-memory.md): a flood's memory followed no setting, and was never given back
- [92](bug-92-refusals-logged.md): refusals were logged without limit
- [94](bug-94-flood-in-doubt.md): a flood during a fault ends in doubt
- [147](bug-147-refusals-pile-up.md): refusals piled up on their way to the sessions
- [165](bug-165-overloaded-after-a-merge.md): an idle range answered `overloaded` just after a merge
- [195](bug-195-overload-feeds-itself.md): overload fed itself, and outlasted the load
- [240](bug-240-doubt-at-first-overload.md): a write gave up as `outcome_unknown` at its first overload
- [307](bug-307-write-memory.md): transfers with a few KB of metadata took small nodes beyond their memory
- [365](bug-365-commit-escapes-the-quota.md): a commit whose transfer had two debits was not charged to the quota
- [385](bug-385-indexes-of-holds.md): holds in force took a node beyond its memory
- [386](bug-386-memory-at-a-start.md): a start took a small node beyond its memory
- [407](bug-407-credits-behind-a-doubt-memory.md): credits behind a transfer in doubt took small nodes beyond their memory

## Transfers, holds and statements

- [22](bug-22-oldest-first-gap.md): Statements read oldest first left a gap between periods
- [23](bug-23-statement-on-slow-clocks.md): On slow clocks, a finished period's statement gained entries
- [24](bug-24-rest-of-a-hold.md): The rest of a hold was declined for good, with money left
- [25](bug-25-batch-blames-the-wrong-transfer.md): An atomic batch blamed the wrong transfer
- [26](bug-26-batch-declined-for-no-reason.md): An atomic batch was declined with no reason, at several timestamps
- [28](bug-28-tied-holds.md): Of two equal holds with one timestamp, one was captured twice
- [31](bug-31-unknown-hold-after-doubt.md): A capture was reported as declined, and its earlier try then moved the money
- [35](bug-35-statement-metadata.md): `statement --details` panicked on legal metadata
- [51](bug-51-declined-batches-wedge-a-range.md): Declined atomic batches stopped a range for good
- [63](bug-63-credits-behind-a-doubt.md): Credits behind one in doubt shut their range to all writes
- [77](bug-77-statement-behind-holds.md): An account with many holds and few entries had no statement
- [91](bug-91-ordered-batch-on-stop.md): an ordered batch got no answer when its node stopped
- [96](bug-96-contradictions.md): Twelve statements contradicted each other, or the code
- [132](bug-132-rest-taken-for-a-retry.md): a capture of the rest was answered `exceeds_hold`
- [134](bug-134-hold-declined-in-the-past.md): a hold that was not there at some moment was later declined before that moment
- [135](bug-135-expired-then-voided.md): with a fast clock, `hold_expired` became `hold_voided`
- [150](bug-150-stale-read-order.md): without a majority, a stale read depended on the order of its accounts
- [151](bug-151-stale-read-at-zero.md): a read of any staleness denied funded accounts
- [154](bug-154-null-amount.md): a capture of `null` took the whole hold
- [162](bug-162-unavailable-after-a-conflict.md): a capture of the rest could be `unavailable`, and get an outcome later
- [163](bug-163-declined-rest-has-whole-legs.md): a declined capture of the rest was recorded with the whole hold's legs
- [201](bug-201-one-id-charged-twice.md): one id charged a customer twice
- [203](bug-203-dates-in-1970.md): a business date in another unit was booked in 1970
- [206](bug-206-change-made-twice.md): an unfreeze that was sent again undid a later freeze
- [207](bug-207-hidden-holds.md): a hold's expiry and its second account were hidden
- [218](bug-218-confirmed-decline-stale-scan.md): a transaction was declined on a scan that had gone stale
- [221](bug-221-a-read-counted-later-holds.md): a read that passed a stalled credit counted later holds
- [229](bug-229-dispute-before-its-allowance.md): a dispute's capture was declined as `unknown_account`
- [241](bug-241-expired-though-extended.md): an ending that raced an extension was declined for good as `hold_expired`
- [257](bug-257-send-again-by-time-of-sending.md): "send again all that they sent from" a moment left out an acknowledged payment
- [268](bug-268-closing-with-a-phantom-amount.md): a closing showed as a declined transfer of 2^63 − 1
- [269](bug-269-sql-tags-reordered.md): `tagged_transfers.tags` differed between one transfer's rows
- [274](bug-274-sweep-declined-too-early.md): a sweep was declined at a timestamp at which it fitted
- [275](bug-275-large-named-capture.md): a named capture above its hold was `invalid`, and its retry could take the money
- [276](bug-276-unfit-retry-of-a-capture.md): the retry of a committed capture was `invalid` if its metadata was unfit
- [282](bug-282-taken-reference-hidden.md): a lack of money hid a taken reference
- [283](bug-283-batch-blames-later-transfer.md): an atomic batch blamed a later transfer than the first at fault
- [284](bug-284-rest-gets-two-answers.md): a capture of the rest was an `id_conflict`, and its retry `hold_expired`
- [285](bug-285-freeze-hides-ending.md): a capture of a voided hold said `account_frozen`
- [286](bug-286-forced-batch-of-one.md): an atomic batch of one transfer took `force`
- [287](bug-287-frozen-capture-of-nothing.md): a capture of nothing committed on a frozen account
- [290](bug-290-account-list-cut.md): `account list` stopped at 50 accounts in silence
- [301](bug-301-late-endings-on-a-large-pool.md): endings of expired holds on a large pool stayed `outcome_unknown`
- [302](bug-302-sweep-starved-by-expiries.md): a sweep got no outcome while its payer's holds kept expiring
- [303](bug-303-details-of-a-payroll.md): after one payroll, its account's statements with details never came
- [312](bug-312-largest-routed-batch.md): an atomic batch within every limit was too large for the routing port
- [329](bug-329-import-declined-id.md): a declined line used up its id
- [332](bug-332-batch-past-its-deadline.md): a large batch was answered after its gRPC deadline
- [347](bug-347-bare-transfer-is-no-duplicate.md): a commit with only a transfer was `committed`, though that had committed with other writes
- [353](bug-353-reference-after-lost-copy.md): a payment with a reference ended in doubt after a failover
- [356](bug-356-reversal-of-a-void.md): an ordered batch stopped for good at the reversal of a voided or declined hold
- [361](bug-361-empty-legs-capture-all.md): an empty list of legs captured the whole hold
- [371](bug-371-batch-blames-on-a-stale-word.md): an atomic batch blamed a later transfer on a row's stale word
- [388](bug-388-old-decline-frees-its-id.md): a decline of 0.1.0 left its id free under its other debited accounts
- [395](bug-395-negative-amount-held.md): a refused capture spoke of "the -60 that was held"
- [401](bug-401-opposite-sweeps.md): sweeps in opposite directions aborted each other
- [403](bug-403-paging-through-a-pool.md): paging through a pool's holds took time by the square of their number
- [404](bug-404-sum-of-metadata.md): a sum of accounts' metadata had no bound in bytes
- [406](bug-406-pool-without-checkpoint.md): a pool with no room for its index became unreadable
- [408](bug-408-crowded-payloads.md): a crowded account with metadata held up other accounts
- [409](bug-409-pools-wait-too-long.md): voids ran out of time if many pools' indexes did not fit
- [414](bug-414-fewer-credits-than-promised.md): a node can take fewer credits behind a doubt than are promised
- [415](bug-415-chain-of-sweeps.md): the middle sweep of a chain starved
- [416](bug-416-voids-behind-turns.md): other pools' plain payments made one pool's voids time out
- [418](bug-418-declines-wait-for-indexes.md): declines and sweeps ran out of time in the line for indexes
- [427](bug-427-dated-statement-wraps.md): a statement by business date shows a wrapped balance
- [433](bug-433-stopped-batch-hides-a-commit.md): a stopped ordered batch said that a committed payment was not sent
- [442](bug-442-blank-cluster-holds-its-write.md): a blank cluster can hold its first write for as long as two nodes are down
- [468](bug-468-class-total-by-date.md): an audit by prefix and business date timed out on a large class
- [642](bug-642-oldest-first-at-a-split.md): a statement read oldest first takes about a hundred reads to pass a split in its account's history (open)
- [469](bug-469-named-leg-currency.md): a leg that named a euro account, with no currency, was declined for good
- [897](bug-897-sealed-retry-is-overloaded.md): behind a seal, a tenant's token made retries `overloaded` for good
- [900](bug-900-ordered-batch-passes-a-fence.md): an ordered batch went on after `fenced`

## Ranges, leases, clocks and placement

- [18](bug-18-range-id-used-again.md): a directory that went back in time used a range id again
- [20](bug-20-zones-folded.md): a zone that was given up still counted
- [21](bug-21-crowded-zone.md): decommissioning or a repair gave one zone a majority
- [29](bug-29-suspended-leader.md): a leader whose machine was suspended served stale reads
- [61](bug-61-one-lock-keeps-a-range-shut.md): One intent in doubt kept a healthy range shut
- [64](bug-64-large-range-is-never-copied.md): with the example configuration, a large range could never be copied
- [68](bug-68-repair-to-a-hung-disk.md): repair picked a node whose disk hung, and never picked again
- [69](bug-69-frozen-node-replaced.md): a frozen node's replacement never heard from some peers
- [70](bug-70-stale-link-news.md): a dead node's news of broken links never expired
- [74](bug-74-wide-clock-at-start.md): a node that starts with a wide ε stays out for that long
- [75](bug-75-merge-blocks-a-sound-range.md): a merge blocked a range that had all its replicas
- [78](bug-78-long-scan-over-a-broken-link.md): A scan of over 2.5 s never got round a broken link
- [90](bug-90-large-payer-merge.md): a large payer's ranges, and its neighbour, could never merge
- [95](bug-95-mute-leader.md): a leader that can receive but not send
- [97](bug-97-deaf-leader-spoils-election.md): a leader that can send but not receive spoils the election
- [98](bug-98-overtaken-relayed-call.md): a relayed call that was overtaken is turned away
- [109](bug-109-every-seed-down.md): restarted nodes did not find each other while every seed was down
- [121](bug-121-two-directories.md): two directories went on side by side, or the older took the newer one's place
- [125](bug-125-replicas-move-for-ever.md): placement moved the same replicas back and forth for ever
- [168](bug-168-absorbed-range-keeps-a-leader.md): an absorbed range that still had a leader kept its successor from getting one
- [170](bug-170-past-read-misses-a-replica.md): without a majority, a past read can miss the one replica that could answer it
- [173](bug-173-cross-check-outwaits-retention.md): a cross-check failed if a range was slower than the retention window
- [177](bug-177-growth-gives-a-zone-half.md): growing from three voters to five gave one zone half of the votes on the way
- [178](bug-178-promotion-stalls-a-range.md): a range stopped committing for seconds when it promoted a learner
- [192](bug-192-balances-wait-twice.md): a read of several balances missed its limit across broken links
- [197](bug-197-throttled-node.md): a node that was short of CPU kept its leases, and nothing named it
- [198](bug-198-flapping-node.md): leases went straight back to a node that kept failing
- [208](bug-208-dishonest-chrony-bound.md): a chronyd with no sources gave a tiny ε
- [209](bug-209-decommissioned-node-trusted.md): a decommissioned node was still trusted
- [214](bug-214-snapshots-pass-for-a-majority.md): old snapshots passed for a majority, and a torn cluster opened
- [228](bug-228-moves-for-noise.md): under light load, placement swapped ranges between cells for ever
- [252](bug-252-one-region-commits-alone.md): one region committed alone
- [309](bug-309-follower-ends.md): a follower ended while a directory was not mounted
- [383](bug-383-snapshot-on-a-slow-link.md): over a slow link a snapshot never ended
- [390](bug-390-cross-check-waits-in-turn.md): a cross-check waited for each range of users' keys in turn
- [392](bug-392-snapshot-on-a-slow-detour.md): over a slow detour a snapshot never ends
- [399](bug-399-merge-tried-for-ever.md): placement kept stopping a range that could not merge
- [400](bug-400-closing-scan-in-turn.md): the simulator's closing scan read each range in turn
- [428](bug-428-comparison-waits-in-turn.md): a comparison of replicas read periods in turn, and merged ranges many times
- [429](bug-429-place-lost-with-the-coordinator.md): a queued write loses its place whenever its coordinator's lease moves
- [495](bug-495-nodes-count-dead-leases.md): the lists of nodes counted a dead range's lease and load
- [498](bug-498-wrong-table-binds.md): a wrong table of regions could not be mended while nodes were down
- [675](bug-675-most-disks-stall.md): a stall of most disks cost every lease

## Transactions, ports and the rest

- [36](bug-36-false-assurances.md): Four false assurances
- [55](bug-55-lost-wake-up.md): a lost wake-up leaked the permits for checking writes
- [62](bug-62-recoveries-stop-a-node.md): Payrolls in doubt stopped every write on a node
- [131](bug-131-wrong-branch-abandoned.md): an order to abandon a branch could hit the wrong one
- [141](bug-141-crafted-collision.md): a crafted request passes for the retry of another
- [143](bug-143-repeated-reads-copy-a-value.md): each repeat of a key in a commit copied its value
- [161](bug-161-conflicts-one-by-one.md): a commit that had to conflict got no answer for minutes
- [196](bug-196-lossy-node.md): a little packet loss at one node slowed the whole cluster tenfold
- [204](bug-204-unreadable-metadata.md): one memo stopped every search of metadata
- [216](bug-216-orders-have-no-id.md): an order that was sent again after its opposite took effect again
- [223](bug-223-healed-cluster-unavailable.md): contention was reported as `unavailable`
- [227](bug-227-claim-outlives-connection.md): a closed connection kept its peer's claim to an id
- [232](bug-232-copies-of-a-line-pass-the-digest.md): 65,536 copies of a forged line passed the digest
- [271](bug-271-empty-parameter.md): an empty `effective_through` gave today's balance
- [296](bug-296-stale-denylist.md): nodes that missed a recommission refused a voter for good
- [299](bug-299-step-six-again.md): running step 6 of "A lost majority" again took the new cluster's majority away
- [300](bug-300-scan-never-ends.md): the scan after the upgrade never ended
- [326](bug-326-gap-between-old-moves.md): after two moves under 0.1.0, the upgrade refused reads between them
- [330](bug-330-import-late-check.md): some malformed lines were noticed only after part of the file was in
- [331](bug-331-stream-message-too-large.md): a stream's message of answers exceeded 4 MiB
- [339](bug-339-cases-that-fail-by-themselves.md): three cases of `make faults` fail for reasons of their own
- [348](bug-348-one-bad-request.md): one request that did not decode ended its whole stream
- [349](bug-349-long-head.md): an HTTP/1.1 head beyond 64 KiB was served
- [398](bug-398-barred-sweep-loses-its-place.md): an attempt that was barred went to the back of its queue
- [440](bug-440-queue-is-unavailable.md): a write that runs out of time in a moving queue is `unavailable`
- [451](bug-451-log-reader-stalls.md): a node hangs if nothing reads its standard error
- [452](bug-452-idle-connections-take-all-files.md): idle connections end a node as if its disk had failed
- [454](bug-454-silent-name-server.md): one silent name server keeps a restarted node out
- [455](bug-455-cancelled-calls.md): a burst of time-outs closes a gRPC connection
- [456](bug-456-small-messages.md): a slow reader of a stream lost its connection
- [461](bug-461-addresses-with-spaces.md): spaces in a list of addresses turn failover off
- [641](bug-641-seeds-without-money.md): over a third of the simulator's seeds moved no money
- [1060](bug-1060-nested-refusal.md): one call of 40 KB, from a read-only token, aborted any node
- [1061](bug-1061-long-lists.md): one refused call of 7 MiB took a node of 256 MiB to 422 MiB
- [1062](bug-1062-declined-excerpt.md): an import's decline with an unchecked memo panicked the node that validated it
- [1301](bug-1301-moment-within-an-import.md): a reader that met silent nodes took a moment within an import
- [1302](bug-1302-later-hold-takes-an-earlier-round.md): an import let a later hold overtake one that waited for its payee
- [1300](bug-1300-ids-change-with-a-span.md): after a tenant's span grew, repeated events had new ids
- [1323](bug-1323-catalog-names.md): columns of catalog queries lost PostgreSQL's names
- [1321](bug-1321-revoked-span-binds-for-good.md): a token that was made too wide, and revoked, bound its tenant for good
- [1322](bug-1322-widening-is-heard-late.md): just after a widening, a reference paid twice
- [1320](bug-1320-follower-takes-the-covered-copy.md): a follower saved layers on an older copy of its place
