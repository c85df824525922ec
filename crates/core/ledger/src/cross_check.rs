//! Finds *torn* transactions: those of which some ranges have their part, and others do not.
//!
//! The commit protocol leaves none. But a recovered range goes on from a prefix of its log, while other
//! ranges keep the rest of the same transactions. An [`Audit`](crate::Audit) sees that only if the
//! legs that are left do not sum to zero.
//!
//! A record's memo says which rows its transaction wrote, and all of those writes have the record's
//! timestamp. So each timestamp gets a sum of hashes. A record adds the writes that it stands for, a
//! version subtracts those that it holds, and the sum must come to zero. The transfers of an atomic
//! batch must also add up to the batch's digest, since one of them can vanish with all its rows.
//!
//! The [pointers](crate::pointer) of a timestamp must be just those that its records claimed. If there are
//! none at all, the records may be of format 9, whose pointers come later and are not checked.
//!
//! History is taken one *window* of time after another. As in the [feed](crate::feed), a window that
//! outgrows its memory is shortened in mid-scan. Nothing here sends anything.
//!
//! A memo only counts users' keys, and does not mention the row in the action log.
//! `cross_check/unlisted.rs` judges those.

mod unlisted;

use std::collections::BTreeMap;

use tally_types::{Action, COLLECTED_PREFIX, Head, Key, Op, Outcome, Record, Timestamp, Version};
use xxhash_rust::xxh3::xxh3_128_with_seed;

pub use self::unlisted::Exposure;
use self::unlisted::Traces;
use crate::{
    CommitIds, Error, Transfer, actions, batch, keys, memo::general::KeysWritten, pointer,
    user_keys, write::Write,
};

/// How many torn transactions are named. The rest are only counted.
const MAX_NAMED: usize = 20;
/// About what a timestamp takes in memory, and what a transfer of a batch does besides its legs.
const BYTES_PER_ENTRY: usize = 512;

/// What a cross-check has found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// How many transactions it saw any part of. An atomic batch is one.
    pub checked: u64,
    /// How many of those are torn.
    pub torn: u64,
    /// The earliest that are, in order.
    pub earliest: Vec<Torn>,
    /// General transactions after this moment may be torn, and nothing can show whether they are.
    pub doubt: Option<Timestamp>,
    /// If there is doubt, no transaction that is left is in doubt up to this moment.
    pub certain_through: Option<Timestamp>,
}

impl Findings {
    /// If any transaction is torn or in doubt, the last moment before the first of them.
    pub fn go_back_to(&self) -> Option<Timestamp> {
        let before_torn = self.earliest.first().map(|torn| torn.timestamp.previous());
        before_torn.into_iter().chain(self.certain_through).min()
    }

    /// Counts a torn transaction, and names it if it is among the earliest.
    pub fn add(&mut self, torn: Torn) {
        self.torn += 1;
        let place = self.earliest.partition_point(|it| it.timestamp <= torn.timestamp);
        self.earliest.insert(place, torn);
        self.earliest.truncate(MAX_NAMED);
    }

    /// Adds what was found in a `later` part of history.
    pub fn followed_by(mut self, later: Self) -> Self {
        self.checked += later.checked;
        self.torn += later.torn;
        self.earliest.extend(later.earliest);
        self.earliest.truncate(MAX_NAMED);
        self.doubt = self.doubt.or(later.doubt);
        self.certain_through = self.certain_through.into_iter().chain(later.certain_through).min();
        self
    }
}

/// A transaction of which only a part is left.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Torn {
    /// When it committed.
    pub timestamp: Timestamp,
    /// The key of its record, unless only users' keys are left of it.
    pub id: Option<Key>,
    /// Whether a record is left. If none is, the transaction would run again if it were sent again.
    pub has_record: bool,
}

/// All that was found with one timestamp.
#[derive(Debug, Default)]
struct Parts {
    /// The hashes of the writes that records stand for, less those of the writes that rows have.
    difference: u128,
    id: Option<Key>,
    /// Whether there is a record of a commit, and whether there is a version of a row.
    has_commit: bool,
    has_version: bool,
    /// The transfers that belong to an atomic batch.
    batched: Vec<Transfer>,
    /// The sums of the hashes of the pointers that records claimed, and of those that were found.
    claimed_pointers: u128,
    found_pointers: u128,
    traces: Traces,
    bytes: usize,
}

impl Parts {
    /// Takes what a record says of other records: its pointers, and the rest of its batch.
    fn add_companions(&mut self, ops: &[Op], batched: Option<Transfer>, record: &Record) {
        for op in ops {
            if let Action::ClaimId(memo) = &op.action {
                let claimed = pointer_hash(&op.key, memo);
                self.claimed_pointers = self.claimed_pointers.wrapping_add(claimed);
            }
        }
        if let Some(transfer) = batched {
            self.bytes += BYTES_PER_ENTRY + size_of_val(transfer.legs()) + record.memo.len();
            self.batched.push(transfer);
        }
    }

    /// Whether there is more to it than the decline of a single request, which is not counted.
    fn is_counted(&self) -> bool {
        self.has_commit || self.has_version || !self.batched.is_empty()
    }

    fn has_wrong_pointers(&self) -> bool {
        self.found_pointers != 0 && self.found_pointers != self.claimed_pointers
    }
}

/// A cross-check of records and rows, part of the way through history.
#[derive(Debug)]
pub struct CrossCheck {
    after: Timestamp,
    through: Timestamp,
    until: Timestamp,
    parts: BTreeMap<Timestamp, Parts>,
    bytes: usize,
    max_bytes: usize,
    exposure: Exposure,
    /// Users' keys come as versions after this moment, and as present values up to it.
    counted_after: Timestamp,
    findings: Findings,
}

impl CrossCheck {
    /// For the history between `after` and `until`, in about `max_bytes` of memory. It takes the present
    /// values of users' keys.
    pub fn older(after: Timestamp, until: Timestamp, max_bytes: usize, exposure: Exposure) -> Self {
        let (parts, bytes, findings) = Default::default();
        let (through, counted_after) = (until, until);
        Self { after, through, until, parts, bytes, max_bytes, exposure, counted_after, findings }
    }

    /// For the rest of history, from `after` on. It takes every version of users' keys.
    pub fn recent(
        after: Timestamp,
        until: Timestamp,
        max_bytes: usize,
        exposure: Exposure,
    ) -> Self {
        Self { counted_after: after, ..Self::older(after, until, max_bytes, exposure) }
    }

    /// The window: it takes what is later than the first timestamp, and not later than the second.
    /// Its end may move back whenever something is added.
    pub fn window(&self) -> (Timestamp, Timestamp) {
        (self.after, self.through)
    }

    /// Shortens the window, if it ends later than `end`.
    pub fn end_by(&mut self, end: Timestamp) {
        assert!(end > self.after, "a window is never empty");
        self.through = self.through.min(end);
        let dropped = self.parts.split_off(&self.through.next());
        self.bytes -= dropped.values().map(|parts| parts.bytes).sum::<usize>();
    }

    /// Takes a record. Each must come once in its window.
    pub fn add_record(&mut self, key: &Key, record: &Record) -> Result<(), Error> {
        if pointer::is_backfilled(&record.memo) {
            return Ok(());
        }
        if Write::is_companion(&record.memo) {
            let found = pointer_hash(key, &record.memo);
            self.change(record.timestamp, |parts| {
                parts.id.get_or_insert_with(|| key.clone());
                parts.found_pointers = parts.found_pointers.wrapping_add(found);
            });
            return Ok(());
        }
        if CommitIds::rival_of_fence(key, &record.memo).is_some() {
            return Ok(());
        }
        if CommitIds::is_claim(key, &record.memo) {
            // Like a version, it is torn unless its commit's record is left.
            self.change(record.timestamp, |parts| {
                parts.id.get_or_insert_with(|| key.clone());
                (parts.has_version, parts.traces.is_general) = (true, true);
            });
            return Ok(());
        }
        if record.outcome != Outcome::Committed {
            return self.add_decline(key, record);
        }
        let written = user_keys::keys_written(key, record);
        let is_change = actions::Operation::of_record(key, &record.memo).is_some();
        let (ops, batched) = ledger_ops(key, &record.memo)?;
        self.change(record.timestamp, |parts| {
            parts.difference =
                ops.iter().map(hash_of_writes).fold(parts.difference, u128::wrapping_add);
            (parts.id, parts.has_commit) = (Some(key.clone()), true);
            parts.traces.is_general |= written.is_some();
            if let Some(KeysWritten { count, read_others }) = written {
                parts.traces.missing_keys += i64::from(count);
                parts.traces.read_other_keys |= read_others;
            }
            parts.traces.is_change |= is_change;
            parts.add_companions(&ops, batched, record);
        });
        Ok(())
    }

    /// A decline writes no row, but it has its pointers, and that of an atomic batch has a record for each
    /// transfer.
    fn add_decline(&mut self, key: &Key, record: &Record) -> Result<(), Error> {
        let (ops, batched) = ledger_ops(key, &record.memo)?;
        if batched.is_some() || ops.iter().any(|op| op.action.is_claim()) {
            self.change(record.timestamp, |parts| {
                parts.id.get_or_insert_with(|| key.clone());
                parts.add_companions(&ops, batched, record);
            });
        }
        Ok(())
    }

    /// Takes a version of a row. Each must come once in its window.
    pub fn add_version(&mut self, key: &Key, version: &Version) {
        let is_in_memos = !actions::is_on_account(key)
            && key.first().is_some_and(|first| (keys::PREFIX..COLLECTED_PREFIX).contains(first));
        let is_users = user_keys::keys::parse_row(key).is_some();
        for (delta, cause) in version.writes() {
            // A lone write has no record, and no other part.
            let Some(cause) = cause else { continue };
            self.change(version.head.written, |parts| {
                parts.id.get_or_insert_with(|| cause.clone());
                parts.has_version = true;
                parts.traces.is_general |= is_users;
                parts.traces.missing_keys -= i64::from(is_users);
                parts.traces.is_in_action_log |= actions::is_on_account(key);
                if is_in_memos {
                    parts.difference =
                        parts.difference.wrapping_sub(hash(keys::as_in_memo(key), delta));
                }
            });
        }
    }

    /// Takes a user's row, as of any moment from the window's end on. Only a transaction writes one.
    pub fn add_users_row(&mut self, head: &Head) {
        self.change(head.written, |parts| {
            (parts.has_version, parts.traces.is_general) = (true, true)
        });
    }

    fn change(&mut self, at: Timestamp, change: impl FnOnce(&mut Parts)) {
        if at <= self.after || at > self.through {
            return;
        }
        let parts = self.parts.entry(at).or_default();
        self.bytes -= parts.bytes;
        parts.bytes = parts.bytes.max(BYTES_PER_ENTRY);
        change(parts);
        self.bytes += parts.bytes;
        while self.bytes > self.max_bytes && self.parts.len() > 1 {
            let (last, dropped) = self.parts.pop_last().expect("there are several");
            (self.through, self.bytes) = (last.previous(), self.bytes - dropped.bytes);
        }
    }

    /// Judges the window, once all of it has been added. Returns the findings if it was the last, and
    /// otherwise begins the next.
    pub fn finish_window(&mut self) -> Option<Findings> {
        let findings = &mut self.findings;
        for (timestamp, parts) in std::mem::take(&mut self.parts) {
            let has_wrong_pointers = parts.has_wrong_pointers();
            findings.checked += u64::from(parts.is_counted() || has_wrong_pointers);
            let Parts { difference, id, has_commit, has_version, batched, traces, .. } = parts;
            // A decline may share its timestamp with a commit, and is no record of that.
            let has_record = has_commit || !has_version;
            let (exposure, counted_after) = (&self.exposure, self.counted_after);
            let lacks_unlisted = exposure.is_torn(timestamp, traces, counted_after);
            if let Some(certain) = exposure.certain_through(timestamp, traces, counted_after) {
                findings.doubt = exposure.keys_after;
                findings.certain_through =
                    Some(findings.certain_through.map_or(certain, |it| it.min(certain)));
            }
            let lacks_records = !has_record || has_wrong_pointers || !batch::are_whole(batched);
            if difference != 0 || lacks_unlisted || lacks_records {
                findings.add(Torn { timestamp, id, has_record });
            }
        }
        if self.through == self.until {
            return Some(findings.clone());
        }
        let growth = if self.bytes < self.max_bytes / 2 { 2 } else { 1 };
        let length = (self.through.0 - self.after.0).saturating_mul(growth);
        (self.after, self.bytes) = (self.through, 0);
        self.through = Timestamp(self.after.0.saturating_add(length)).min(self.until);
        None
    }
}

/// What one write adds to its timestamp's sum. A batch makes a single write of all its uses of an
/// allowance, so there the hash is linear in the amount.
fn hash(key: &[u8], delta: i64) -> u128 {
    if key.first() == Some(&keys::ALLOWANCE_PREFIX) {
        (xxh3_128_with_seed(key, 0) | 1).wrapping_mul(delta as u128)
    } else {
        xxh3_128_with_seed(key, delta as u64)
    }
}

/// The sum of the hashes of the writes that an operation makes.
fn hash_of_writes(Op { key, action, .. }: &Op) -> u128 {
    match (action, action.additions()) {
        (Action::Check | Action::CheckBefore(_) | Action::ClaimId(_), _) => 0,
        (_, Some(all)) => {
            all.iter().map(|(delta, _)| hash(key, *delta)).fold(0, u128::wrapping_add)
        }
        (_, None) => hash(key, action.delta()),
    }
}

fn pointer_hash(key: &[u8], memo: &[u8]) -> u128 {
    xxh3_128_with_seed(&[key, memo].concat(), 0)
}

/// The operations on the ledger's rows and pointers that a record stands for, and its transfer if that is one of a
/// batch.
fn ledger_ops(key: &[u8], memo: &[u8]) -> Result<(Vec<Op>, Option<Transfer>), Error> {
    if key.first() == Some(&user_keys::keys::RECORD_PREFIX) {
        return Ok((Vec::new(), None));
    }
    let write = Write::of(key, memo).or(Err(Error::Unintelligible))?;
    Ok((write.ops(), write.into_batched()))
}
