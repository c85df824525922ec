//! Finds *torn* transactions: those of which some ranges have their part, and others do not.
//!
//! The commit protocol leaves none. But a revived range goes on from a prefix of its log, while other
//! ranges keep the rest of the same transactions. An [`Audit`](crate::Audit) sees that only if the
//! legs that are left do not sum to zero.
//!
//! A record's memo says which rows its transaction wrote, and all of those writes have the record's
//! timestamp. So each timestamp gets a sum of hashes. A record adds the writes that it stands for, a
//! version subtracts those that it holds, and the sum must come to zero. The transfers of an atomic
//! batch must also add up to the batch's digest, since one of them can vanish with all its rows.
//!
//! History is taken one *window* of time after another. As in the [feed](crate::feed), a window that
//! outgrows its memory is shortened in mid-scan. Nothing here sends anything.
//!
//! No memo lists users' keys, or the row in the action log. `cross_check/unlisted.rs` judges whether a
//! record lacks those. Of a user's key, only the present value is looked at, because older versions
//! and deletions are garbage-collected.

mod unlisted;

use std::collections::BTreeMap;

use tally_types::{Action, Descriptor, Head, Key, Op, Outcome, Record, Timestamp, Version};
use xxhash_rust::xxh3::xxh3_128_with_seed;

pub use self::unlisted::Doubt;
use self::unlisted::{Traces, Unlisted};
use crate::{
    Amendment, Error, Hold, HoldEnding, Invalid, Leg, Transfer, actions, batch, keys,
    memo::{self, Special},
    user_keys,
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
    /// The timestamp of the last transaction that may have written users' keys.
    pub last_general: Option<Timestamp>,
    /// General transactions that are newer than all that revived ranges have kept of users' keys.
    pub doubt: Option<Doubt>,
    /// The first general transaction that is late enough to have lost keys, even if nothing shows that.
    pub first_at_risk: Option<Timestamp>,
}

impl Findings {
    /// The moment to restore to, if any transaction is torn or in doubt.
    pub fn go_back_to(&self) -> Option<Timestamp> {
        let torn = self.earliest.first().map(|torn| torn.timestamp);
        let first = torn.into_iter().chain(self.doubt.map(|doubt| doubt.first)).min()?;
        Some(self.first_at_risk.map_or(first, |at| at.min(first)).previous())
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
    traces: Traces,
    bytes: usize,
}

impl Parts {
    fn add_batched(&mut self, transfer: Transfer, record: &Record) {
        self.bytes += BYTES_PER_ENTRY + size_of_val(transfer.legs()) + record.memo.len();
        self.batched.push(transfer);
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
    unlisted: Unlisted,
    findings: Findings,
}

impl CrossCheck {
    /// For all history up to `until`, in about `max_bytes` of memory. `ranges` tell what has been revived.
    pub fn new(until: Timestamp, max_bytes: usize, ranges: &[&Descriptor]) -> Self {
        let (after, parts, bytes, findings) = Default::default();
        let unlisted = Unlisted::new(ranges);
        Self { after, through: until, until, parts, bytes, max_bytes, unlisted, findings }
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
        if record.outcome != Outcome::Committed {
            return self.add_decline(key, record);
        }
        let is_general = user_keys::may_have_written(key, record);
        let is_beside_keys = self.unlisted.is_beside_keys(key, record.timestamp);
        let is_change = matches!(keys::parse_record(key), Some((_, _, Some(keys::Step::Change))));
        if is_general {
            self.findings.last_general = self.findings.last_general.max(Some(record.timestamp));
        }
        let (ops, batched) = ledger_ops(key, &record.memo).or(Err(Error::Unintelligible))?;
        self.change(record.timestamp, |parts| {
            for op in ops.iter().filter(|op| op.action != Action::Check) {
                parts.difference = parts.difference.wrapping_add(hash(&op.key, op.action.delta()));
            }
            (parts.id, parts.has_commit) = (Some(key.clone()), true);
            parts.traces.is_general |= is_general;
            parts.traces.is_beside_keys |= is_beside_keys;
            parts.traces.is_change |= is_change;
            if let Some(transfer) = batched {
                parts.add_batched(transfer, record);
            }
        });
        Ok(())
    }

    /// A decline writes no row, but that of an atomic batch has a record for each transfer.
    fn add_decline(&mut self, key: &Key, record: &Record) -> Result<(), Error> {
        if !memo::has_extras(&record.memo) {
            return Ok(());
        }
        let (_, batched) = ledger_ops(key, &record.memo).or(Err(Error::Unintelligible))?;
        if let Some(transfer) = batched {
            self.change(record.timestamp, |parts| {
                parts.id.get_or_insert_with(|| key.clone());
                parts.add_batched(transfer, record);
            });
        }
        Ok(())
    }

    /// Takes a version of a row whose whole history is kept. Each must come once in its window.
    pub fn add_version(&mut self, key: &Key, version: &Version) {
        let is_in_memos = key
            .first()
            .is_some_and(|first| (keys::PREFIX..=keys::ALLOWANCE_PREFIX).contains(first));
        let is_beside_keys = self.unlisted.is_beside_keys(key, version.head.written);
        for (delta, cause) in version.writes() {
            // A lone write has no record, and no other part.
            let Some(cause) = cause else { continue };
            self.change(version.head.written, |parts| {
                parts.id.get_or_insert_with(|| cause.clone());
                parts.has_version = true;
                parts.traces.is_beside_keys |= is_beside_keys;
                parts.traces.is_in_action_log |= actions::is_on_account(key);
                if is_in_memos {
                    parts.difference = parts.difference.wrapping_sub(hash(key, delta));
                }
            });
        }
    }

    /// Takes a user's row, as of any moment from the window's end on. Only a transaction writes one.
    pub fn add_users_row(&mut self, head: &Head) {
        self.change(head.written, |parts| {
            (parts.has_version, parts.traces.is_beside_keys) = (true, true)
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
            let Parts { difference, id, has_commit, has_version, batched, traces, .. } = parts;
            // A decline may share its timestamp with a commit, and is no record of that.
            let has_record = has_commit || !has_version;
            let lacks_action = self.unlisted.judge(timestamp, traces);
            findings.checked += 1;
            if difference != 0 || lacks_action || !has_record || !batch::are_whole(batched) {
                findings.torn += 1;
                if findings.earliest.len() < MAX_NAMED {
                    findings.earliest.push(Torn { timestamp, id, has_record });
                }
            }
        }
        if self.through == self.until {
            let (doubt, first_at_risk) = (self.unlisted.doubt(), self.unlisted.first_at_risk());
            return Some(Findings { doubt, first_at_risk, ..findings.clone() });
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

/// The operations on the ledger's rows that a record stands for, and its transfer if that is one of a
/// batch.
fn ledger_ops(key: &[u8], memo: &[u8]) -> Result<(Vec<Op>, Option<Transfer>), Invalid> {
    if key.first() == Some(&user_keys::keys::RECORD_PREFIX) {
        return Ok((Vec::new(), None));
    }
    let (account, id, _) = keys::parse_record(key).ok_or_else(memo::malformed)?;
    if !memo::is_special(memo) {
        let transfer = Transfer::from_memo(id, memo)?;
        let ops = transfer.ops(Leg::op);
        return Ok((ops, Some(transfer).filter(|it| it.place_in_batch().is_some())));
    }
    let transaction = match Special::decode(memo).ok_or_else(memo::malformed)? {
        Special::Hold { lasts, transfer } => Hold::from_memo(id, lasts, &transfer)?.transaction(),
        Special::Ending(ending) => HoldEnding::from_memo(id, ending)?.transaction(),
        Special::Change { .. } => Amendment::from_memo(account, id, memo)?.transaction(),
    };
    Ok((transaction.ops, None))
}
