//! The index by which a tenant's scans find the captures of format 9 that took nothing from it.
//!
//! A scan finds a newer capture of that kind by its pointer, which has the capture's timestamp. A backfilled pointer is
//! too late for that. So such a capture also gets a row under each account that its hold debits and that it takes nothing
//! from. The rows lie in the order in which the accounts' versions would: by account, and then newest first.

use tally_types::{
    Action, DataRequest, Expect, Head, Key, Op, Position, Request, Span, Timestamp, Value,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::{AccountId, Error, keys};

/// One row of that index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OldCapture {
    /// The account that it took nothing from.
    pub account: AccountId,
    /// When it committed.
    pub timestamp: Timestamp,
    /// The key of its record.
    pub record: Key,
}

/// Where an account's rows begin that are not later than `newest`.
fn start(account: AccountId, newest: Timestamp) -> Position {
    let [account, age] = [account.0, !newest.0].map(u64::to_be_bytes);
    Position::of(Key::concat(&[&keys::old_captures().start.key, &account, &age]))
}

impl OldCapture {
    /// The idempotent write of its row.
    pub(super) fn request(&self) -> Request {
        let stem = start(self.account, self.timestamp).key;
        let key = Key::concat(&[&stem, &xxh3_64(&self.record).to_be_bytes()]);
        let action = Action::Put { value: Value::new(&self.record), minimum: 0 };
        DataRequest::Write(Op { key, expect: Expect::Absent, action }.into()).into()
    }

    /// Reads a row.
    pub fn of_row(key: &Key, head: &Head) -> Result<Self, Error> {
        let read = || {
            let rest = key.strip_prefix(&*keys::old_captures().start.key)?;
            let (account, rest) = rest.split_first_chunk()?;
            Some(Self {
                account: AccountId(u64::from_be_bytes(*account)),
                timestamp: Timestamp(!u64::from_be_bytes(*rest.first_chunk()?)),
                record: Key::new(&head.row.as_ref()?.value),
            })
        };
        read().ok_or(Error::Unintelligible)
    }

    /// The rows to read for a scan of the ledger's `span` as of `at`, if any.
    pub fn rows_for(span: &Span, at: Timestamp) -> Option<Span> {
        let first = keys::first_account_from(&Position::of(span.start.key.clone()))?;
        let newest =
            if span.start.key == keys::account(first) { span.start.at.min(at) } else { at };
        let end = keys::first_account_from(&span.end)
            .map_or(keys::old_captures().end, |beyond| start(beyond, Timestamp::MAX));
        Some(Span { start: start(first, newest), end }).filter(|rows| rows.start < rows.end)
    }

    /// How far a scan of the time from `after` to `at` may skip, once it has come to this row.
    pub fn skip(&self, (after, at): (Timestamp, Timestamp)) -> Position {
        match self.account.0.checked_add(1) {
            _ if self.timestamp > after => start(self.account, at),
            Some(next) => start(AccountId(next), at),
            None => keys::old_captures().end,
        }
    }

    /// Its place in a scan of the ledger, which is that of a version of the account.
    pub fn position(&self) -> Position {
        Position { key: keys::account(self.account), at: self.timestamp }
    }

    /// The key of the pointer that it stands in for.
    pub fn pointer(&self) -> Option<Key> {
        Some(keys::transfer(self.account, &keys::parse_transfer(&self.record)?.1))
    }
}
