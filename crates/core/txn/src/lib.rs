//! Transactions: multi-version concurrency control (MVCC), escrow, and parallel commits, a form of
//! two-phase commit that answers the client after one round of replication.
//!
//! The key space is cut into ranges, and each range is a Raft group with one leaseholder. This
//! crate is what a leaseholder runs. It *coordinates* the transactions whose ids lie in its range,
//! and it is a *participant* in the transactions that touch its rows. It does no I/O: requests and
//! clock readings go into a [`Tenure`], and log entries and [`Effect`]s come out.
//!
//! | Technique | What it is for | Where |
//! |---|---|---|
//! | [MVCC][mvcc] | Reads at any timestamp, without blocking writes | `rows.rs`, `timeline.rs` |
//! | [Timestamp cache][crdb] | No write lands below a read | `rows.rs`, `rows/cache.rs` |
//! | [Escrow][escrow] | Many transfers on one account at once | `row.rs`, `escrow.rs` |
//! | [Parallel commits][crdb] | Atomic commit across ranges | `coordinator/round.rs` |
//! | Idempotent ids | A retry never pays twice | `coordinator.rs` |
//! | Claims | One outcome for several ids | `coordinator/claims.rs` |
//! | Declines | A reason that is true at its timestamp | `coordinator/decline.rs` |
//! | [Wait-die][wait-die] | No deadlocks | `rows/contention.rs` |
//! | [Optimistic validation][occ] | Transactions that have read | `coordinator/recheck.rs` |
//! | Fencing through the log | Atomicity, even if a clock lies | `redo.rs` |
//! | Group prefetching | Cache misses that overlap | `tenure/prefetch.rs` |
//!
//! # Terms
//!
//! - A *row* is a value and a bounded counter, with its history. An account is a row.
//! - A transaction is *one-shot*: it arrives whole, as an id and one operation for each row.
//! - An *attempt* is one try at a transaction, named by the timestamp at which it began.
//! - An *intent* is an operation that an attempt has prepared on a row, and that is not yet in the
//!   row's history.
//! - A *record* is a transaction's outcome, committed or refused, stored for good under its id. An
//!   attempt that *aborts* leaves no record, and another may follow.
//! - A *staging record* stands in for the record while an attempt commits. It lists the attempt's
//!   rows.
//! - A *tenure* is one unbroken spell of holding a range's lease.
//! - The clock returns an interval, `[earliest, latest]`, as [Spanner's TrueTime][spanner] does.
//!
//! # A transfer
//!
//! Alice has 100, and pays 30 to Bob, whose account is in another range. The transfer's id is a key
//! next to Alice's row, so her leaseholder coordinates.
//!
//! ```text
//!  client        Alice's leaseholder                      Bob's leaseholder
//!    │ Commit ─▶ 1 stamp t = latest; the id has no record
//!    │           2 add the intent -30 at t
//!    │           3 log staging record + intent  Prepare ─▶ add the intent +30 at t
//!    │                ⇅ replicas                           log the intent
//!    │                                          ◀─ Vote       ⇅ replicas
//!    │           4 committed at t
//!    │ ◀─ Record   (once t has passed)
//!    │           5 log record + version 70
//!    │                ⇅ replicas
//!    │                                          Resolve ─▶ log Bob's new version
//! ```
//!
//! 1. The coordinator takes a timestamp, and looks for the id's record. If there is a record, that
//!    is the answer.
//! 2. The coordinator prepares the rows in its own range, the payer first. If the transaction has
//!    no other rows, the coordinator logs the record at once, and that entry is the commit.
//! 3. The coordinator logs a staging record. *In parallel*, it asks each other row to prepare. A
//!    row votes once its intent is durable. The vote names the lowest timestamp at which the row
//!    can commit: `t`, or a later one if the row has already been read or written at `t` or above.
//! 4. When the staging record and every intent are durable, the transaction **is committed**, at
//!    the highest timestamp among the votes. The node holds the reply until `earliest` has passed
//!    that timestamp. This is Spanner's *commit wait*, and it runs at the same time as replication.
//! 5. Without waiting for the reply to leave, the coordinator logs the record in place of the
//!    staging record. Only when the record is durable does it tell the other rows. Each intent then
//!    *settles* into a version.
//!
//! Had Alice only 20, her row would have refused in step 2. The coordinator would have logged that
//! refusal as the record, and answered once the record was durable.
//!
//! # When the coordinator dies
//!
//! The next leaseholder of Alice's range starts a new tenure from the intents and staging records
//! in the range's log ([`Locks`]). Crashes, lease transfers, splits and merges all take this one
//! path. What happens depends on what the log holds:
//!
//! | The log holds | The client may have heard | The new tenure |
//! |---|---|---|
//! | Nothing of the attempt | No outcome | Tells Bob's row, when it asks, "aborted" |
//! | The staging record | "Committed" | Asks every row for its intent (`QueryIntent`) |
//! | The record | The outcome | Answers from the record |
//!
//! In the second case, if every row has its intent, the new tenure commits. It sees the same votes
//! as the old tenure, so it reaches the same timestamp. If a row has no intent, the client cannot
//! have heard "committed", and the attempt aborts. Silence from a row is never taken for a "no":
//! the new tenure asks until it gets an answer.
//!
//! Once its vote is firm, Bob's row never decides for itself. An intent that has had no decision for 250 ms asks the id's
//! leaseholder (`QueryDecision`), and so does every intent that a new tenure inherits.
//!
//! The client, meanwhile, sends the transfer again. That is safe because **ids are idempotent**:
//! every copy goes to the id's leaseholder, where it gets the existing record, or joins the attempt
//! under way, or starts a new attempt.
//!
//! # Compared with two-phase commit, and with CockroachDB
//!
//! Classic two-phase commit over Raft replicates twice in a row before it can answer: first the
//! prepares, then the decision. With parallel commits the decision is implied by the staging record
//! and the intents, so the second round is off the client's path. The price is the recovery above.
//! The idea and its names are CockroachDB's. Ours differs in these ways:
//!
//! - The coordinator is the leaseholder of the id, and not the client's gateway. So a transaction
//!   needs no heartbeats, and no other transaction ever pushes or recovers it. Only the next tenure
//!   of the same range does.
//! - A row that can only prepare at a later timestamp just moves the commit timestamp up. In
//!   CockroachDB, a write above the staged timestamp spoils the parallel commit.
//! - An intent is an operation, such as "add 30", and not a provisional value. A row can have many.
//! - Records are never collected, and each names its attempt. So an intent's decision never depends
//!   on something that may have been cleaned up. A late copy of a prepare that has already settled
//!   is stamped above its own commit timestamp, and is dropped for that reason.
//!
//! # MVCC and floors
//!
//! Every change to a row adds a version, and a read at timestamp `t` sees the newest version at or
//! below `t`. The read waits only for undecided intents at or below `t`, and a busy row settles past the
//! credits of a coordinator that has stalled (`rows/stragglers.rs`).
//!
//! Every row has a *floor*: the highest timestamp at which the row has been read or written. A read
//! raises the floor, and new intents are stamped above it, so what a read saw stays true. Floors
//! are a timestamp cache, kept for each row in memory. The range has a floor too, which stands in
//! for the rows that are not in memory. A new tenure starts with that floor above all that earlier
//! tenures served. Ten times a second the tenure raises it, and publishes a *safe time* (a closed
//! timestamp), at or below which nothing will change and any replica can answer reads.
//!
//! # Escrow
//!
//! Additions commute, so a row admits many intents at once, and tracks the worst and the best that
//! they could do to its counter. Say that Alice has 100, with undecided intents of -30 and +50. She
//! will end with between 70 and 150:
//!
//! | A new debit of | Fits | So it |
//! |---|---|---|
//! | up to 70 | however the intents end | is admitted |
//! | 71 to 150 | only if they end well | waits |
//! | over 150 | in no case | is refused |
//!
//! Unlike in O'Neil's method, escrow is combined with MVCC here. Intents settle in timestamp order,
//! so each version carries a running total, and each refusal is true at its timestamp.
//!
//! A *reservation* sets part of the counter aside until a timestamp; the ledger builds its holds on
//! it. A reservation is judged as a debit is, and then counts against other debits until it is
//! released or lapses. A row with many keeps them in an index (`rows/indexes.rs`).
//! An *allowance* is a counter that only falls, to a bound that each use quotes.
//!
//! # Waiting, and wait-die
//!
//! A write that cannot be judged yet joins its row's *wait queue*. At first it waits only for the
//! intents that were there before it. If that settles nothing, or the row is busy, or the write
//! needs the row to itself, it *closes* the queue to younger attempts, so that even a row that is
//! never idle drains. `rows/contention.rs` shows how the debits are then paid or declined.
//!
//! Deadlocks are prevented by age, and never detected. An attempt that has other intents may wait
//! only for older attempts; otherwise it aborts and retries. That is wait-die with the ages
//! reversed: in the paper the older transaction waits. (A scan that validates an attempt may wait
//! for a younger attempt, but only for 5 ms.)
//!
//! Transfers are stricter still, because waiting with an intent on one account makes a convoy of
//! that account's waiters. A transfer aborts rather than wait, and its next attempt prepares the
//! contended row first and alone, where it can wait without blocking another row. The retry keeps
//! the age of the first attempt, so it cannot starve. Only the credits of a transfer with many legs
//! wait with intents elsewhere, and only behind older attempts. `coordinator/contention.rs` makes
//! these choices, and each prepare carries them to its row.
//!
//! Neither rule is enough where sweeps follow one another, since such a row is never free. So an id whose attempts
//! keep meeting exclusive intents is *promoted*, to wait-die as the paper has it: it keeps its age, and waits for
//! any attempt but an older one that is promoted too. The others abort rather than wait for it with intents.
//! The log does not say who is promoted, so a deadlock that passes through an inherited intent lasts until a wait times out.
//!
//! Whoever waits for a row waits for rounds of replication, so a contended row is spared three:
//!
//! - The first row of a retry says at once that it has *admitted* its operation. The coordinator
//!   goes on with a parallel commit, in which it asks that row again, now for a vote.
//! - A contended row is told of the *implicit commit* of step 4. Its escrow can count on the intent
//!   from then on, and an addition settles at once. The intent stays until the record is durable.
//! - An attempt with no staging record tells its rows of an abort without waiting for the log.
//!
//! # Fencing through the log
//!
//! A tenure executes requests in memory, ahead of its log, and describes what it did in a [`Redo`],
//! which followers apply blindly. Each [`Effect`] names the log index that must commit before the
//! effect may be seen.
//!
//! A lease keeps two tenures apart only while clocks are right, and atomicity must not depend on
//! that. A deposed leader cannot commit a log entry, whatever its clock says. So:
//!
//! - "This id has no record" (an abort, a conflict or "not found") is said only after a *new* log
//!   entry has committed.
//! - `QueryIntent` also *bars* the attempt, through the log of the row's range. No late prepare can
//!   then give the old coordinator a vote that the recovery did not see. CockroachDB uses its
//!   timestamp cache for this.
//!
//! # Transactions that have read
//!
//! General transactions are optimistic. A transaction says what it read and when, and commits only
//! if that is unchanged at its commit timestamp. For a row, this is one more condition on an
//! intent. A scanned span has no row to carry an intent, so once all rows are prepared the
//! coordinator scans the span again at the commit timestamp. That raises floors as any read does,
//! which keeps phantoms out. Such an attempt logs no staging record, and commits in the classic two
//! rounds.
//!
//! A conflict is not recorded, since a row that has changed never becomes unchanged again. A
//! refusal is recorded, so it counts only if the reads were still good, and it raises their rows'
//! floors to keep them so.
//!
//! # Garbage collection
//!
//! The ledger's history is kept for good. For users' own keys, the leaseholder has the storage
//! engine find the versions that are older than the retention window and hidden by newer versions.
//! It logs their removal with a *horizon*, below which the range no longer reads those rows.
//!
//! # Left out
//!
//! - Commit wait: an effect carries its timestamp, and `tally-node` does the waiting.
//! - Checking the lease: `tally-range` does that, and proves it with a [`LeaseGuard`].
//! - Fairness: a slow transaction that has read can conflict every time.
//!
//! # Papers
//!
//! - Bernstein and Goodman, [Multiversion Concurrency Control: Theory and Algorithms][mvcc], 1983.
//! - Taft et al., [CockroachDB: The Resilient Geo-Distributed SQL Database][crdb], 2020.
//! - O'Neil, [The Escrow Transactional Method][escrow], 1986.
//! - Rosenkrantz, Stearns and Lewis, [System Level Concurrency Control for Distributed Database
//!   Systems][wait-die], 1978.
//! - Kung and Robinson, [On Optimistic Methods for Concurrency Control][occ], 1981.
//! - Corbett et al., [Spanner: Google's Globally-Distributed Database][spanner], 2012.
//!
//! [mvcc]: https://doi.org/10.1145/319996.319998
//! [crdb]: https://doi.org/10.1145/3318464.3386134
//! [escrow]: https://doi.org/10.1145/7239.7265
//! [wait-die]: https://doi.org/10.1145/320251.320260
//! [occ]: https://doi.org/10.1145/319566.319567
//! [spanner]: https://research.google/pubs/pub39966/

mod bounds;
mod collector;
mod coordinator;
mod escrow;
mod limits;
mod locks;
mod outbox;
mod redo;
mod row;
mod rows;
mod tenure;
mod timeline;
mod timestamps;

pub use locks::{ImpliedChanges, Locks};
pub use outbox::{
    Caller, CommitTimes, Effect, HistoricalRead, HistoricalRow, HistoricalScan, Origin, Referral,
    RequestTag, Reveals,
};
pub use redo::Redo;
pub use rows::{IndexClaim, Indexes, WarmRows};
pub use tenure::{LeaseGuard, PREFETCH_GROUP, Tenure, TenureInput};
pub use timestamps::{BLOCK_LENGTH, TimestampAllocator, TimestampBlocks};
