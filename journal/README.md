# Journal

One entry for each design decision: the problem, the options with their numbers, and the wrong guesses. Each opens with
the decision, its status and its prior art, and says where an option was only reasoned about. The bodies tell what was so at
the time, in the [words of the time](#old-words); [ARCHITECTURE.md](../ARCHITECTURE.md) tells what is so now. The "starting design"
that some entries mention was a sketch from before the code, and is not in the repository.

**A commit**

- [cross-range-commit.md](cross-range-commit.md): parallel commits, in one round of replication
- [fencing-through-the-log.md](fencing-through-the-log.md): why no clock can tear a transfer, or unbalance an audit
- [commit-wait.md](commit-wait.md): commit wait for all replies in one place, with no locks held
- [hot-accounts.md](hot-accounts.md): escrow, so that writes to one account run side by side
- [convoys.md](convoys.md): who waits and who aborts when money is scarce
- [scarce-money.md](scarce-money.md): gaps between credits, retries that keep their age, and commits that a row hears of early
- [hostile-mix.md](hostile-mix.md): why its tail is three plain commits, why real nodes are slower, and additions that settle on an implicit commit
- [holds.md](holds.md): reservations that expire with nothing running
- [adjustments.md](adjustments.md): changing a hold that others quote, and forcing a debit past escrow
- [sweeps.md](sweeps.md): an amount that the payer's row measures
- [business-dates.md](business-dates.md): a counter for each account and day, which only dated transfers pay for
- [many-holds.md](many-holds.md): a summary in the row, and a log of reservations in its history
- [merchants-reads.md](merchants-reads.md): revocable votes, so that reads pass the credits of a stalled node
- [frozen-payers.md](frozen-payers.md): settling past such credits, a pile that follows the node's memory, and how many one account takes
- [merchants-pile.md](merchants-pile.md): inheriting and sweeping a pile of intents without holding up the node, and the model of settling early
- [lists-of-prepares.md](lists-of-prepares.md): why prepares are not listed by range, and what a tenure's time goes to
- [account-names.md](account-names.md): a unique index, ids picked at random, and a cache that nothing invalidates
- [picked-ids.md](picked-ids.md): ids that are hashes of names, and why tenants get none while a disaster's writes are sent again
- [tags.md](tags.md): a row's history as a posting list, and which queries SQL may answer from an index
- [tenants.md](tenants.md): confining a token by the keys that its requests touch
- [composed-payments.md](composed-payments.md): references, reversals, several captures, and one outcome for many ids
- [ordered-batches.md](ordered-batches.md): a thousand timestamps for one transaction
- [time-zone.md](time-zone.md): a calendar that is stored once, and memos that say their own day
- [trial-balance.md](trial-balance.md): ranges sum by account, and the caller merges names, balances and tallies
- [limits.md](limits.md): limits in the account's own row, a day's count that needs no clock, and who may lift what
- [statements.md](statements.md): a period's balances on every page, and a run of business days in three stretches
- [one-enum-of-writes.md](one-enum-of-writes.md): a memo is read in one place, and every reader must answer for every kind
- [sealed-export.md](sealed-export.md): an export is one whole, and goes once into an empty cluster
- [one-migration.md](one-migration.md): one scan of old books, behind one gate
- [cursors.md](cursors.md): a cursor carries its history
- [connectors.md](connectors.md): the collation that `postgres_fdw` is told, and how a library tells an older node
- [import.md](import.md): replaying a feed without using up an id
- [one-id-for-each-account.md](one-id-for-each-account.md): pointers that take an id under every debited account, and their backfill
- [histories.md](histories.md): gaps, and cursors that name their cluster, so that no reader mixes two histories
- [general-transactions.md](general-transactions.md): checking reads at commit, phantoms, and collecting old versions

**What it stands on**

- [clock.md](clock.md): from time servers' answers to an interval
- [clock-steps.md](clock-steps.md): catching a time source that steps, and when to trust it again
- [consensus-library.md](consensus-library.md): why raft-rs, and how little of it is used
- [leases.md](leases.md): promises that are never written down
- [failover.md](failover.md): short leases that a stall does not cost
- [slow-nodes.md](slow-nodes.md): judging a node by what its peers see of it
- [storms.md](storms.md): no timer adds traffic because everything is late
- [regions.md](regions.md): keeping all leases in one region, chosen by measurement
- [broken-links.md](broken-links.md): going round a partial partition, and sharing a slow link
- [full-disks.md](full-disks.md): a reserve that is spent write by write, and ranges that refuse only new writes
- [lost-disks.md](lost-disks.md): what the vote of a node that may have forgotten is worth
- [rejoin-without-clocks.md](rejoin-without-clocks.md): nonces and quorum rounds, in place of the timeouts that guarded a lost disk
- [store-identities.md](store-identities.md): each range admits a new disk for itself, in its own log
- [boot-tokens.md](boot-tokens.md): a store's id lasts one boot, and a blackout needs every voter
- [presume-lost.md](presume-lost.md): serving after a blackout without the machines that are gone
- [archive-inheritance.md](archive-inheritance.md): no file of the archive moves, and a recovered cluster lists those that it inherits
- [timestamp-lanes.md](timestamp-lanes.md): each boot stamps in low bits of its own, which the directory grants
- [one-name-one-history.md](one-name-one-history.md): founding on one node, and why nothing goes on in place after a lost majority
- [recovery.md](recovery.md): making a new cluster of the survivors of a lost majority, offline and behind a gate
- [what-the-directory-needs.md](what-the-directory-needs.md): nothing that the directory needs to serve may need the directory
- [restart-time.md](restart-time.md): what a restarted node waits for, and why not longer
- [undoing-merges.md](undoing-merges.md): a merge as a two-phase commit, and answers that rest on the log
- [stalled-leaders.md](stalled-leaders.md): stepping down when heartbeats get through and entries do not
- [history-by-time.md](history-by-time.md): pages, epochs and checkpoints
- [id-levels.md](id-levels.md): random ids with no cliff
- [archive.md](archive.md): moving old history to Parquet files, and remembering its ids
- [archived-reads.md](archived-reads.md): decoding one account's rows of a file, and a library that was never optimised
- [storage-engine.md](storage-engine.md): RocksDB, sorted batches and tiers, which they replaced
- [withdrawing-trust.md](withdrawing-trust.md): ending open connections, keys and sessions, and whose clock ends a token
- [token-lives.md](token-lives.md): tokens that expire, and rotation with an overlap
- [active-format.md](active-format.md): one active format, which an operator finalizes, so that upgrades roll and can go back
- [formats.md](formats.md): format tags, conversion as values are read, fixtures and generated specimens
- [sizes.md](sizes.md): cutting log entries and messages to size, and weighing requests
- [server.md](server.md): the threads, connections and interfaces around a node
- [shape-of-the-node.md](shape-of-the-node.md): how the node's code is divided
- [names.md](names.md): the field's words in place of our own, with behaviour pinned

**Speed,** in the order that it was found

- [the-tail.md](the-tail.md): overload, collapse, and admission control
- [admission.md](admission.md): one admission control, with a bulkhead for each account
- [admission-by-delay.md](admission-by-delay.md): limits that are sized by how quickly work finishes
- [overload-ends.md](overload-ends.md): what outlasts an overload, and four remedies that stayed out
- [hot-payers.md](hot-payers.md): a hot payer stays in one range with its records
- [stalls.md](stalls.md): what stopped long runs for seconds
- [one-round-of-syncs.md](one-round-of-syncs.md): telling a torn write from damage, with no second round
- [own-log.md](own-log.md): a log of our own, with one direct write for each copy
- [packing-once.md](packing-once.md): moving entries between pages without unpacking them
- [long-runs.md](long-runs.md): seven minutes at 350,000 transfers a second, which were not steady
- [one-thread.md](one-thread.md): getting more from the node's thread
- [tenure-threads.md](tenure-threads.md): sharing a node's work among threads, rather than running two nodes in each zone
- [lent-tenures.md](lent-tenures.md): letting the loop go on while those threads work
- [sessions-and-lists.md](sessions-and-lists.md): strong reads as lists, a thread for sessions, and why no thread yields
- [cadence.md](cadence.md): spending commit wait on larger batches, and profile-guided optimisation
- [one-rule-for-batching.md](one-rule-for-batching.md): batching by the load, and not by the latency
- [cheap-entries.md](cheap-entries.md): a steady path beside raft-rs, one block of messages for each peer, and followers that rest
- [cheap-changes.md](cheap-changes.md): one tape of redos for each range, a radix sort in the engine, and followers that apply in bulk
- [steps-as-bytes.md](steps-as-bytes.md): prepares, votes and decisions that the node's thread only copies, and why replicas stay on it
- [short-turns.md](short-turns.md): turns that wait for no tenure, which lower the median and not the p99
- [long-turns.md](long-turns.md): one turn in 3 ms near the top rate, and a light cycle that stayed out
- [light-load.md](light-load.md): packing a lightly loaded node's threads on one core, and the length of a time slot
- [magazines.md](magazines.md): a cache of freed blocks for each thread, in front of mimalloc
- [leader-checks.md](leader-checks.md): confirming a leader once for each pair of nodes
- [the-way-in.md](the-way-in.md): a streaming call for any language, and cheaper reads over HTTP
- [cheaper-clients.md](cheaper-clients.md): where the time of the generator, the Rust client and a gateway goes
- [client-libraries.md](client-libraries.md): four thin libraries over that call, and one list of scenarios
- [memory-budget.md](memory-budget.md): one tree of permits for connections, bodies and answers
- [memory-layout.md](memory-layout.md): slabs, rings and prefetching, since that thread waits for memory
- [cheap-tenures.md](cheap-tenures.md): fixed places for rows, one index, short cuts for a plain leg, and reads that do not wait for the log
- [five-prototypes.md](five-prototypes.md): hashed keys, lists between ranges, commits in lists, one queue and a bare generator, measured and left out
- [compact-locks.md](compact-locks.md): logging locks in a third of the bytes
- [written-once.md](written-once.md): sealing an epoch without merging it, packing at the flush, and one filter for a group of runs
- [cold-rows.md](cold-rows.md): rows' heads in memory, beside the runs that have them
- [audits.md](audits.md): audits held up cores, and now read less and wait their turn
- [implied-changes.md](implied-changes.md): versions and records that are worked out from their locks
- [preloading.md](preloading.md): a new leaseholder loads its rows in pages, paid for by its misses

**Many nodes**

- [placement.md](placement.md): splitting and balancing that comes to rest
- [holding-still.md](holding-still.md): why leases and replicas moved on shared hosts, what stops that, and how ranges leave a disk that fills
- [cells-or-random.md](cells-or-random.md): which nodes share a range
- [routing.md](routing.md): finding the leaseholder without a storm
- [packets.md](packets.md): relays and pacing
- [packed-calls.md](packed-calls.md): parcels for relayed calls, replies as bytes, and what a call costs each thread
- [packed-requests.md](packed-requests.md): requests as bytes in the client, lists of commits, and threads for streams
- [stream-threads.md](stream-threads.md): what the threads for streams gain, and why a busy one lets its work gather
- [idle.md](idle.md): what a node costs when it has nothing to do

**Around the core**

- [security.md](security.md): tokens, signed time, and formats across upgrades
- [action-log.md](action-log.md): recording who did what, and who may create money
- [sql.md](sql.md): DataFusion, in a process of its own
- [sql-dialect.md](sql-dialect.md): PostgreSQL's answer or an error, checked against a real PostgreSQL
- [sql-tools.md](sql-tools.md): auditors' own tools: the catalog, arrays, JSON, and sorts that spill
- [backup.md](backup.md): how a restore writes into the past, and goes back to any moment
- [standby.md](standby.md): a standby as a restore that has not ended, and a restore that archives as it loads
- [backup-by-nodes.md](backup-by-nodes.md): backups and restores as tasks for the nodes, resuming, and layers that cost what has changed
- [fence.md](fence.md): how a final backup stops its cluster, so that a planned switch loses nothing
- [choosing-a-backup.md](choosing-a-backup.md): which chain of a place is read, and when a place is refused
- [import-gate.md](import-gate.md): keeping books shut while they are imported
- [change-feed.md](change-feed.md): every commit in one order, with no log of its own
- [digest.md](digest.md): a multiset hash of the feed, for auditors
- [events.md](events.md): Kafka and webhooks, and a cursor that is kept under a name
- [event-ids.md](event-ids.md): changing the ids of events that have been released
- [pushed-feed.md](pushed-feed.md): a stream from each node, and a ceiling on each disk
- [errors-for-operators.md](errors-for-operators.md): what the tools say with no majority, or with no `init`
- [ordinary-mistakes.md](ordinary-mistakes.md): the order of legs, moments in the wrong unit, and misspelt parameters
- [counting-refusals.md](counting-refusals.md): one counter that no limit can miss
- [slow-transfers.md](slow-transfers.md): request ids, deadlines, and the log of slow transfers
- [health-judged-once.md](health-judged-once.md): one set of facts for `status`, `/readyz`, the console and the metrics
- [packages-and-pods.md](packages-and-pods.md): one tree of files for every package, and nodes in pods
- [watching.md](watching.md): metrics and the console, without slowing commits

**Knowing that it is right**

- [checking-histories.md](checking-histories.md): checking every answer of a long run
- [checking-the-new-recovery.md](checking-the-new-recovery.md): black-box scenarios of reboots and recoveries, and which fail on 0.1.0
- [shared-check.md](shared-check.md): sharing the check among the load machines
- [build-and-gate.md](build-and-gate.md): keeping SQL out of LTO, and running the tests side by side
- [simulator.md](simulator.md): seeds, faults and planted bugs
- [checking-an-issuer.md](checking-an-issuer.md): black-box scenarios of cards, sweeps, names and dates, and what they found
- [model-overlapping-leases.md](model-overlapping-leases.md): checking every schedule of a commit, whatever the clocks say
- [lucky-scenarios.md](lucky-scenarios.md): scenarios that passed only by their seed
- [replaced-tests.md](replaced-tests.md): a language model's reviews of the tests that the new recovery and the redesigned hot path replaced
- [bugs/](bugs/README.md): one entry for each bug, by subject. The open ones are [the known issues](../README.md#known-issues)
- [status.md](status.md): the state of the work, and what is open
- [fixes.md](fixes.md): the fixes since 05fafd51, the tests that they changed, and their costs
- [testers.md](testers.md): what independent testers tried, and their leads
- [patches/](patches): designs that were built and not adopted. Each names the commit that it applies to

**Records of runs**

- [test-runs.md](test-runs.md): the black-box suite, sweeps of seeds and long chaos runs
- [the-generators-tail.md](the-generators-tail.md): the part of the p99 that was the benchmark's own
- [where-the-time-goes.md](where-the-time-goes.md): the main job against the hardware's limit
- [the-second-table.md](the-second-table.md): the same after the new log, engine and turns, with each change's gain
- [the-third-table.md](the-third-table.md): the same after lists of commits, tapes and long turns
- [the-fourth-table.md](the-fourth-table.md): the limit above 500,000 a second, and the first times of statements, limits, events and a standby
- [earlier-benchmarks.md](earlier-benchmarks.md): what the manual reported before that, with the costs of the archive, TLS and ids
- [benchmark-history.md](benchmark-history.md): five nodes, from the first commit that did the whole job
- [forty-machines.md](forty-machines.md): what ten separate machines showed, and the questions left for forty
- [ten-and-forty.md](ten-and-forty.md): whether the rate grows with machines, and what limits it
- [forty-again.md](forty-again.md): what limits the standard mix on forty machines
- [scale-history.md](scale-history.md): up to 400 nodes, with the exact builds
- [drill-history.md](drill-history.md) and [power-loss-history.md](power-loss-history.md): faults on real processes

## Old words

The code and the documents now use the field's terms. Older entries use these.

| In the journal | Now |
|---|---|
| beat; pulse | heartbeat; coalesced heartbeat |
| echo, support | heartbeat response |
| gate | commit wait |
| door | admission queue |
| hand-over | lease transfer |
| read of the past | historical read, follower read |
| keeper; briefing | directory leader; its response to a node's report |
| life, run (of a node) | incarnation |
| frozen (a range; a process) | subsumed; paused. Only accounts are frozen |
| copy (of a range); remains | snapshot; merge data |
| claim; verdict | staging record; decision. A *claim* is now [an atomic batch's intent on an id](composed-payments.md) |
| probe (of an intent) | `QueryIntent` |
| hold (a row) | add an intent. Only the ledger has holds |
| line (of a row) | wait queue |
| give way | abort and retry (wait-die) |
| seal (of a disk) | copy guard: the file that shows a data dir is [the node's own](../docs/contributors/lost-disks.md) |
| mend (a route) | refresh |
| polite; patience | graceful; timeout |
| time relay | time proxy |
| outside check, independent check | the black-box suite, [tests/conformance](../tests/conformance) |
