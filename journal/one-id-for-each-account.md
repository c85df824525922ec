# One id for each debited account

**Decision.** A transfer, a hold or a named capture keeps one record, under its payer, and claims the same id under every other account that it debits. Each claim leaves a pointer.
What format 9 stored got its pointers from one background scan, and account by account for requests that could not wait for it. **Status:** in use, but [one migration](one-migration.md) has replaced that scan. **Prior art:** a unique secondary index that is written in its row's transaction, and an online index build.

## The problem

[Bug 201](bugs/bug-201-one-id-charged-twice.md): an id belonged to the lowest debited account, which in a conversion is a currency pool. The same id through another pool charged the customer again.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not, or at what cost |
|---|---|
| Ids that are unique in the whole ledger | Every plain transfer would need a second range, and programs that number ids for each customer would break |
| Let the client name the payer | The default stays unsafe |
| A row for each further account, as a reference is | A decline writes no row, so it would not take the id. And a plain transfer would have to read that row as well as its record |
| A full record under each account | The feed, SQL, the archive and refunds would each have to pick one of the copies, and a transfer of 4,095 debits would store its legs 4,095 times |
| **A claim, which leaves a pointer** | Atomic batches had claims already, with their recovery. A plain transfer meets a pointer in the look-up of its own id, which it makes anyway |

## What claims lacked

Claims were built for batches, and three things that are right for a batch were wrong here.

**A refusal waited for every row.** A batch must hear all its rows, to blame its earliest transfer. My first version let transfers do the same, and two scenarios about scarce money failed:
`a_crowd_that_depends_on_itself_for_funds_meets_its_deadline`, and `transfers_that_are_refused_elsewhere_do_not_take_turns_at_a_scarce_account`, in which declines became `unavailable`. A transfer that was
bound to be declined went on to tie up other accounts' money, and any row that turned it back threw the refusal away. Now the first refusal decides, no further row is asked, and only the claims are
waited for (`Phase::Declining`). Both scenarios pass unchanged.

The same mistake gave a wrong answer, which the history checker found on three of the seeds in `make test`. A capture of the rest of a hold that had ended was declined as `exceeds_hold`, because an allowance's
refusal outranked the row that said the hold was gone.

I thought of telling the other rows to abort at once. That is unsafe after the staging record: the refusing row can be asked again and admit the operation, and a recovery would then commit an attempt that some rows had dropped.

**A claim has no deadline.** A transaction commits at its highest prepare timestamp, and a capture gives its hold's deadline to every row. A claim that is prepared late would carry the capture past the expiry, when
the money is free again. A claim cannot refuse for lateness either, or the decline would not reach its id. So a transaction with both claims and a deadline logs no staging record, and its coordinator checks the
timestamp before it decides. That costs a named capture of a hold with several debits a second round of replication. I found this by reading `Action::deadline`: 150 seeds never reached it, so it has a scenario.

**A taken id looked like a stale read.** Both were `Conflict`, after which a general transaction or a capture of the rest tries again, here for ever. A claim that meets a record now answers `IdTaken`, with the key.

A transfer also keeps its age across retries only if it never waits with intents. Claims would have ended that, so they do not count.

## Named captures

A capture takes its id under every account that its *hold* debits, and not only those that it moves money from. The amounts of a capture of the rest change from one try to the next, and its ids must not.

## What format 9 stored

Its records have no pointers. A retry finds its own record first, so it gets its first outcome even where two old ids clash. An atomic batch whose own ids clash is only looked up, and is `invalid` if it was never stored.
But the same id through another pool would still have charged twice.

| Option | Why not, or at what cost |
|---|---|
| Look for the old record when a new transfer arrives | It may lie under any lower account, and an account's history is not indexed by id |
| Write pointers while a store is opened | They belong to other ranges, on other nodes |
| Scan in the background, and let requests pass meanwhile | Wrong answers for as long as the scan takes |
| Scan in the background, and have writes with several debits wait | Built first. Those writes were `unavailable` for the whole scan, and a transfer with one debit could still charge twice |
| The same, and have every write wait | An upgrade stops all payments for as long as it takes to read all history |
| Search the account's history for the id, on each request | Each transfer of a busy account reads all its history. Keeping the ids in memory instead has no bound |
| **Scan in the background, and fill in an account's pointers when a request needs them** | The first debit of an account through each node waits for one read of that account's history |

Nothing in the books says which format wrote them, so new books are scanned too, as soon as they have an account. The row that says so is written only then, because books that have been written cannot be restored into.

A fill needs no record: each version of an account names its cause, and that key holds the payer and the id. It outlives the request that began it, so retries make progress.
A pointer always names a lower account, and the scan goes in order of key, so every account behind the scan needs no fill. An account with a long history thus waits for the shorter of two reads:
its own history, or all the records before it.

Only nodes may write pointers, so the wait moved from the Rust client into the node: its gateway, and its check of routing clients' calls. That also spares each new client a read of the scan's progress.
Once a node has seen the scan done, a request costs it two loads from memory. A node that starts learns that from a stale read, so that a range with no majority holds up no payment elsewhere.

Old declines get no pointers. Before the upgrade, sending a declined id through another pool was allowed, and a pointer to the decline would hide the commit. A second scan could add them where no commit has the id.
But a decline leaves nothing in an account's history, so no fill can find one, and the same request would commit or conflict by how far that scan had got. A decline has charged nobody, so we kept the rule that does not depend on time. [Bug 388](bugs/bug-388-old-decline-frees-its-id.md) later added that scan.

## Checking it

The history checker judges all requests with one id together. At most one of those that share a debited account has an outcome, a conflict needs such a rival, and a look-up under any debited account must find the winner.
The simulator's workload sends rivals as transfers, holds and batches, and addresses holds and originals through their other accounts. At the end of each run, the pointers must be exactly those that the records claim.

A wrong guess: two seeds seemed to break real-time order. The model had taken an `unknown_hold` that came through a second account as a read of the payer. It has a fact of its own now, which still requires that there was no hold.

A cross-check finds a pointer that has lost its record, and a record that has lost some of its pointers. It cannot tell a record that has lost all of them from one of format 9.

## Cost

A transfer with one debit has the same transaction, record and messages as before. Each further debit adds a look-up of an id, an intent, and a record whose memo is 4 to 13 bytes.
A decline of such a transfer waits for those claims.

These are from three nodes of a debug build, on a machine that was busy with other work, so trust only the ratios. Each is the median of 150 requests in a row over HTTP, with three legs in three ranges, in two runs.

| | One debit | Two debits |
|---|---|---|
| Transfer | 12.3 and 12.0 ms | 12.2 and 9.5 ms |
| Named capture | 14.6 and 10.7 ms | 16.1 and 13.5 ms |

The same nodes were upgraded with 500,000 transfers, of which 50,000 had two debits. A plain transfer committed at once. The backfill took 3.2 s, and 10.3 s when each node was killed in turn meanwhile.
Both times, all 50,000 were refused through another pool, and 10,000 retries got their first receipts.
