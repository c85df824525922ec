//! Versions and records as the rows of a table, and back.
//!
//! A row that has an `amount` is a write to a row of the store, and one that has a `status` is a
//! record. A payer's own leg and its record are nearly always on one page, and then share a row,
//! which saves an id and a timestamp.

use bytes::Bytes;
use parquet::data_type::Int64Type;
use tally_ledger::{AccountId, Status, Transfer, keys, parse_row_value};
use tally_storage::{Change, Changes};
use tally_types::{
    Attempt, Head, Key, Outcome, Position, Record, Row, Timestamp, Value, Version, wire,
};

use crate::{
    Result, SENSELESS,
    columns::{Column, Columns, Layout, Name},
};

/// One account's versions, or the records under it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Selection {
    pub account: u64,
    kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Kind {
    Version,
    Record,
}

impl Selection {
    /// The one that has all of a key's entries, unless the key belongs to no account.
    pub fn of(key: &Key) -> Option<Self> {
        let row = keys::parse_account(key).map(|account| (account, Kind::Version));
        let (account, kind) = row.or_else(|| Some((keys::split_record(key)?.0, Kind::Record)))?;
        Some(Self { account: account.0, kind })
    }
}

impl Kind {
    /// Whether [`Columns::changes`] needs a column for changes of this kind.
    fn needs(self, column: Name) -> bool {
        use Name::*;
        match column {
            timestamp | payer | id | step | key => true,
            account | amount | balance | cause | tie | value | minimum | reservations => {
                self == Self::Version
            }
            status | memo | refusal | delay | incarnation => self == Self::Record,
            part | currency | kind | reason | metadata | reference | effective_at
            | reverses_payer | reverses_id => false,
        }
    }
}

/// A row group whose bytes have passed their checksum.
pub struct RowGroup<'a> {
    pub layout: &'a Layout,
    pub bytes: Bytes,
}

impl RowGroup<'_> {
    /// All that it holds, in order of position.
    pub fn changes(&self) -> Result<Vec<Change>> {
        let is_wanted = |column| Kind::Version.needs(column) || Kind::Record.needs(column);
        let columns = Columns::read(self.layout, &self.bytes, 0..self.layout.rows, is_wanted)?;
        columns.changes().ok_or(SENSELESS)
    }

    /// The engine's page that it was made of.
    pub fn page(&self) -> Result<Bytes> {
        self.changes().map(Changes::encode)
    }

    /// Whether it lies in this part of its file.
    pub fn is_in(&self, part: &str) -> Result<bool> {
        let parts = Columns::read(self.layout, &self.bytes, 0..1, |it| it == Name::part)?.part;
        Ok(parts.get(0) == Some(part.as_bytes()))
    }

    /// Each row's account.
    pub fn accounts(&self) -> Result<Vec<Option<u64>>> {
        let rows = 0..self.layout.rows;
        let column =
            Column::<Int64Type>::read(Name::account, self.layout, &self.bytes, rows.clone())?;
        Ok(rows.map(|row| column.get(row).map(|account| account as u64)).collect())
    }

    /// A page with what is selected, and perhaps a little more. It takes [`Self::accounts`].
    pub fn select(&self, accounts: &[Option<u64>], selection: Selection) -> Result<Bytes> {
        let is_selected = |account: &_| *account == Some(selection.account);
        let ends =
            accounts.iter().position(is_selected).zip(accounts.iter().rposition(is_selected));
        let Some((first, last)) = ends else { return Ok(Bytes::new()) };
        let is_wanted = |column| selection.kind.needs(column);
        let columns = Columns::read(self.layout, &self.bytes, first..last + 1, is_wanted)?;
        // The encoder's buffer has room to spare, which a cache would not count.
        Ok(Bytes::copy_from_slice(&Changes::encode(columns.changes().ok_or(SENSELESS)?)))
    }
}

impl Columns {
    /// `changes` are in order of position. `part` says which part of its file they are in.
    pub fn of(changes: &[Change], part: &str) -> Self {
        let records = changes.iter().filter_map(|change| match change {
            Change::Record(key, record) => Some((key, record)),
            _ => None,
        });
        let records: Vec<_> = records.collect();
        let own_record = |change: &Change| {
            let Change::Version(key, version) = change else { return None };
            let cause = version.cause.as_ref()?;
            keys::split_record(cause)
                .filter(|(payer, ..)| keys::parse_account(key) == Some(*payer))?;
            let place = records.binary_search_by_key(&cause, |(key, _)| *key).ok()?;
            (records[place].1.timestamp == version.head.written).then_some(place)
        };
        let own_records: Vec<_> = changes.iter().map(own_record).collect();
        let mut is_shared = vec![false; records.len()];
        own_records.iter().flatten().for_each(|place| is_shared[*place] = true);

        let (mut columns, mut is_shared) = (Self::default(), is_shared.into_iter());
        for (change, own_record) in changes.iter().zip(own_records) {
            match change {
                Change::Record(..) if is_shared.next() == Some(true) => {}
                Change::Record(key, record) => {
                    let row = columns.add_row(part, record.timestamp);
                    match columns.set_id(row, key) {
                        Some(payer) => columns.account.set(row, payer.0 as i64),
                        None => columns.key.set(row, &**key),
                    }
                    columns.set_record(row, key, record);
                }
                Change::Version(key, version) => {
                    if let Some((key, record)) = own_record.map(|place| records[place]) {
                        columns.set_record(columns.rows, key, record);
                    }
                    columns.add_version(part, key, version);
                }
                Change::Forget { .. } => unreachable!("no history that is collected is archived"),
            }
        }
        columns
    }

    fn add_row(&mut self, part: &str, timestamp: Timestamp) -> usize {
        self.part.set(self.rows, part);
        self.timestamp.set(self.rows, timestamp.0 as i64);
        self.rows += 1;
        self.rows - 1
    }

    /// If `key` is that of one of the ledger's records, stores its parts, and returns the payer.
    fn set_id(&mut self, row: usize, key: &Key) -> Option<AccountId> {
        let (payer, id, step) = keys::split_record(key)?;
        self.payer.set(row, payer.0 as i64);
        self.id.set(row, id);
        step.inspect(|step| self.step.set(row, (*step).into()));
        Some(payer)
    }

    fn set_record(&mut self, row: usize, key: &Key, record: &Record) {
        let Record { timestamp, attempt, outcome, memo } = record;
        self.status.set(row, if *outcome == Outcome::Committed { "committed" } else { "declined" });
        if *outcome != Outcome::Committed {
            self.refusal.set(row, wire::encode(outcome));
        }
        if attempt.began != *timestamp {
            self.delay.set(row, timestamp.0.wrapping_sub(attempt.began.0) as i64);
        }
        self.incarnation.set(row, attempt.incarnation.into());
        self.memo.set(row, &**memo);

        // The rest is only for other readers.
        let transfer = Transfer::from_record(key, record).ok().flatten();
        self.kind.set(row, if transfer.is_some() { "transfer" } else { "other" });
        let Some((transfer, receipt)) = transfer else { return };
        if let Status::Declined { reason, .. } = receipt.status {
            self.reason.set(row, reason.as_str());
        }
        if !transfer.metadata().is_empty() {
            self.metadata.set(row, transfer.metadata());
        }
        transfer.reference().inspect(|reference| self.reference.set(row, reference.as_str()));
        transfer.effective_at().inspect(|moment| self.effective_at.set(row, moment.0 as i64));
        if let Some(original) = transfer.reverses() {
            self.reverses_payer.set(row, original.payer.0 as i64);
            self.reverses_id.set(row, original.id.as_str());
        }
    }

    /// Adds a row for each of the version's writes, the last first.
    fn add_version(&mut self, part: &str, key: &Key, version: &Version) {
        let (account, mut later) = (keys::parse_account(key), 0i64);
        for (tie, (delta, cause)) in (0..).zip(version.writes()) {
            let row = self.add_row(part, version.head.written);
            match account {
                Some(account) => self.account.set(row, account.0 as i64),
                None => self.key.set(row, &**key),
            }
            if let Some(cause) = cause
                && self.set_id(row, cause).is_none()
            {
                self.cause.set(row, &**cause);
            }
            self.amount.set(row, delta);
            if tie > 0 {
                self.tie.set(row, tie);
            }
            let Some(Row { value, total, minimum, reserved }) = &version.head.row else { continue };
            self.balance.set(row, total.wrapping_sub(later));
            later = later.wrapping_add(delta);
            self.value.set(row, &**value);
            self.minimum.set(row, *minimum);
            if !reserved.is_empty() {
                self.reservations.set(row, wire::encode(reserved));
            }
            if let Some(Ok((currency, _))) = account.map(|_| parse_row_value(value)) {
                self.currency.set(row, currency.as_str());
            }
        }
    }

    /// The inverse of [`Self::of`]. `None` if the rows make no sense.
    pub fn changes(&self) -> Option<Vec<Change>> {
        let mut changes = Vec::with_capacity(2 * self.rows);
        for row in 0..self.rows {
            let (written, id) = (Timestamp(self.timestamp.get(row)? as u64), self.record_key(row));
            let key = self.key.get(row).map(Key::new);
            if self.status.get(row).is_some() {
                changes
                    .push(Change::Record(id.clone().or(key.clone())?, self.record(row, written)?));
            }
            let Some(delta) = self.amount.get(row) else { continue };
            let cause = id.or_else(|| self.cause.get(row).map(Key::new));
            if self.tie.get(row).is_some() {
                let Change::Version(_, version) = changes.last_mut()? else { return None };
                version.tied.insert(0, (delta, cause));
                continue;
            }
            let account = self.account.get(row).map(|id| keys::account(AccountId(id as u64)));
            let head = Head { written, row: self.stored_row(row)? };
            changes.push(Change::Version(key.or(account)?, Version::new(head, delta, cause)));
        }
        changes.sort_by_cached_key(position);
        Some(changes)
    }

    fn record_key(&self, row: usize) -> Option<Key> {
        let (payer, step) = (self.payer.get(row)?, self.step.get(row).map(|step| step as u8));
        Some(keys::join_record(AccountId(payer as u64), self.id.get(row)?, step))
    }

    fn record(&self, row: usize, timestamp: Timestamp) -> Option<Record> {
        let began = Timestamp(timestamp.0.wrapping_sub(self.delay.get(row).unwrap_or(0) as u64));
        let attempt = Attempt { began, incarnation: self.incarnation.get(row)? as u32 };
        let outcome = self.refusal.get(row).map_or(Ok(Outcome::Committed), wire::decode).ok()?;
        Some(Record { timestamp, attempt, outcome, memo: Value::new(self.memo.get(row)?) })
    }

    /// `Some(None)` if the write deleted the row.
    fn stored_row(&self, row: usize) -> Option<Option<Row>> {
        let Some(total) = self.balance.get(row) else { return Some(None) };
        let reserved =
            self.reservations.get(row).map_or(Ok(Default::default()), wire::decode).ok()?;
        let (value, minimum) = (Value::new(self.value.get(row)?), self.minimum.get(row)?);
        Some(Some(Row { value, total, minimum, reserved }))
    }
}

/// Where a change lies.
pub fn position(change: &Change) -> Position {
    match change {
        Change::Record(key, _) => Position::of(key.clone()),
        Change::Version(key, Version { head: Head { written, .. }, .. })
        | Change::Forget { key, written, .. } => Position { key: key.clone(), at: *written },
    }
}
