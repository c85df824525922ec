//! The page codec: a sorted list of entries, each stored as its difference from the one before.
//!
//! An entry is a number with flags, and then the fields that the flags call for. A plain transfer
//! makes three entries, of which no field that could be worked out is stored:
//!
//! ```text
//! the record        flags │ id │ time │ memo
//! the payer's leg   flags │ which record │ amount              if that record is on the page
//! the payee's leg   flags │ time │ payer │ id │ amount
//! ```
//!
//! A row's versions lie newest first, so each total follows from the total and the amount before.
//! Only a row's first entry has its owner and its total. The currency, the minimum and the
//! reservations are stored when they change. A page can only be read from its start.

use std::ops::Range;

use bytes::Bytes;
use tally_types::{
    Attempt, Head, Key, Outcome, Record, Row, Timestamp, Value, Version, rank, wire,
};

use super::{
    key_codec::{KeyCodec, owner},
    varint,
};
use crate::{Change, Error, Result};

// The flags. The usual ones lie in the lowest seven bits, and so take one byte.
const RECORD: u64 = 1;
const NEW_OWNER: u64 = 1 << 1;
/// Where the flags of a record's key, or of a version's cause, begin.
const ID_FLAGS: u32 = 6;
// Of a record.
const BEGAN_EARLIER: u64 = 1 << 2;
const NEW_INCARNATION: u64 = 1 << 3;
const REFUSED: u64 = 1 << 4;
// Of a version.
const NEW_TOTAL: u64 = 1 << 2;
const NO_CAUSE: u64 = 1 << 3;
const FOREIGN_CAUSE: u64 = 1 << 4;
/// The timestamp and the cause are those of an earlier record on the page.
const RECORDED: u64 = 1 << 5;
const ROW_FLAGS: u32 = ID_FLAGS + KeyCodec::FLAG_BITS;
const NEW_ROW: u64 = 1 << (ROW_FLAGS + KeyCodec::FLAG_BITS);
const DELETED: u64 = NEW_ROW << 1;
const TIED: u64 = NEW_ROW << 2;
const FORGOTTEN: u64 = NEW_ROW << 3;

/// How many of an owner's records a version can refer to. The list then starts afresh.
const MAX_RECORDS: usize = 128;

/// What is stored at a position.
#[derive(Clone, Debug, PartialEq)]
pub enum Entry {
    Record(Record),
    Version(Version),
    /// A tombstone, which hides the version at its position in older runs. That version took about
    /// `bytes`.
    Forgotten {
        written: Timestamp,
        bytes: u64,
    },
}

impl Entry {
    pub fn of(change: Change) -> (Key, Self) {
        match change {
            Change::Version(key, version) => (key, Self::Version(version)),
            Change::Record(key, record) => (key, Self::Record(record)),
            Change::Forget(it) => {
                let bytes = (it.key.len() + it.bytes) as u64;
                (it.key, Self::Forgotten { written: it.written, bytes })
            }
        }
    }

    /// When it happened.
    #[inline]
    pub fn time(&self) -> Timestamp {
        match self {
            Self::Record(record) => record.timestamp,
            Self::Version(version) => version.head.written,
            Self::Forgotten { written, .. } => *written,
        }
    }

    /// The timestamp in its position. A record lies where its key begins.
    #[inline]
    pub fn at(&self) -> Timestamp {
        if matches!(self, Self::Record(_)) { Timestamp::MAX } else { self.time() }
    }
}

/// What the entries so far have said. The writer and the reader keep it alike.
#[derive(Debug)]
struct Context {
    owner: u64,
    time: Timestamp,
    incarnation: u32,
    ids: KeyCodec,
    rows: KeyCodec,
    /// The last version's row, and its delta.
    row: Row,
    delta: i64,
    /// The timestamps of the present owner's records, and where their keys lie in `record_keys`.
    records: Vec<(Timestamp, Range<usize>)>,
    record_keys: Vec<u8>,
}

impl Default for Context {
    fn default() -> Self {
        let (ids, rows, records, record_keys) = Default::default();
        let (time, row) = (Timestamp::ZERO, Row::new(Value::default(), 0, 0));
        Self { owner: 0, time, incarnation: 0, ids, rows, row, delta: 0, records, record_keys }
    }
}

impl Context {
    /// Goes back to the default, but keeps the buffers.
    fn reset(&mut self) {
        (self.time, self.incarnation, self.delta) = (Timestamp::ZERO, 0, 0);
        self.row = Row::new(Value::default(), 0, 0);
        self.ids.reset();
        self.rows.reset();
        self.set_owner(0);
    }

    #[inline]
    fn set_owner(&mut self, owner: u64) {
        self.owner = owner;
        self.records.clear();
        self.record_keys.clear();
    }

    #[inline]
    fn note_record(&mut self, key: &[u8]) {
        if self.records.len() == MAX_RECORDS {
            self.set_owner(self.owner);
        }
        let start = self.record_keys.len();
        self.record_keys.extend_from_slice(key);
        self.records.push((self.time, start..self.record_keys.len()));
    }

    /// The total that the next version has, if it is the one before in the same row.
    #[inline]
    fn expected_total(&self) -> i64 {
        self.row.total.wrapping_sub(self.delta)
    }
}

/// Encodes entries, which must come in order of position.
#[derive(Debug, Default)]
pub struct PageWriter {
    out: Vec<u8>,
    context: Context,
}

impl PageWriter {
    /// The size of the page so far.
    pub fn bytes(&self) -> usize {
        self.out.len()
    }

    /// Takes the page, and begins another.
    pub fn finish(&mut self) -> Bytes {
        let page = Bytes::copy_from_slice(&self.out);
        self.out.clear();
        self.context.reset();
        page
    }

    pub fn add(&mut self, key: &[u8], entry: &Entry) {
        let (start, mut flags) = (self.out.len(), 0);
        self.out.push(0);
        if owner(key) != self.context.owner {
            flags = NEW_OWNER;
            varint::put(&mut self.out, owner(key).wrapping_sub(self.context.owner));
            self.context.set_owner(owner(key));
        }
        flags |= match entry {
            Entry::Record(record) => self.record(key, record),
            Entry::Version(version) => self.row_key(key) | self.version(version),
            Entry::Forgotten { written, bytes } => {
                let key_flags = self.row_key(key);
                self.time(*written);
                varint::put(&mut self.out, *bytes);
                key_flags | FORGOTTEN
            }
        };
        if flags < 0x80 {
            self.out[start] = flags as u8;
        } else {
            let mut encoded = Vec::new();
            varint::put(&mut encoded, flags);
            self.out.splice(start..=start, encoded);
        }
    }

    fn row_key(&mut self, key: &[u8]) -> u64 {
        self.context.rows.write(key, &mut self.out) << ROW_FLAGS
    }

    fn time(&mut self, time: Timestamp) {
        varint::put_signed(&mut self.out, time.0.wrapping_sub(self.context.time.0) as i64);
        self.context.time = time;
    }

    fn record(&mut self, key: &[u8], record: &Record) -> u64 {
        let mut flags = RECORD | self.context.ids.write(key, &mut self.out) << ID_FLAGS;
        self.time(record.timestamp);
        let (Self { out, context }, Attempt { began, incarnation }) = (self, record.attempt);
        if began != record.timestamp {
            flags |= BEGAN_EARLIER;
            varint::put(out, record.timestamp.0.wrapping_sub(began.0));
        }
        if incarnation != context.incarnation {
            (context.incarnation, flags) = (incarnation, flags | NEW_INCARNATION);
            out.extend_from_slice(&incarnation.to_le_bytes());
        }
        if record.outcome != Outcome::Committed {
            flags |= REFUSED;
            wire::append(&record.outcome, out);
        }
        varint::put(out, record.memo.len() as u64);
        out.extend_from_slice(&record.memo);
        context.note_record(key);
        flags
    }

    fn version(&mut self, version: &Version) -> u64 {
        let mut flags = self.time_and_cause(version.head.written, version.cause.as_deref());
        let Self { out, context } = self;
        match &version.head.row {
            None => flags |= DELETED,
            Some(row) => {
                if row.total != context.expected_total() {
                    flags |= NEW_TOTAL;
                    varint::put_signed(out, row.total);
                }
                context.row.total = row.total;
                if *row != context.row {
                    (context.row, flags) = (row.clone(), flags | NEW_ROW);
                    wire::append(&Row { total: 0, ..row.clone() }, out);
                }
            }
        }
        context.delta = version.delta;
        varint::put_signed(out, version.delta);
        if !version.tied.is_empty() {
            flags |= TIED;
            wire::append(&version.tied, out);
        }
        flags
    }

    fn time_and_cause(&mut self, written: Timestamp, cause: Option<&[u8]>) -> u64 {
        let Some(cause) = cause else {
            self.time(written);
            return NO_CAUSE;
        };
        let Context { records, record_keys, .. } = &self.context;
        let is_cause = |(time, key): &(Timestamp, Range<usize>)| {
            *time == written && record_keys[key.clone()] == *cause
        };
        if let Some(index) = records.iter().position(is_cause) {
            self.context.time = written;
            varint::put(&mut self.out, index as u64);
            return RECORDED;
        }
        self.time(written);
        let mut flags = 0;
        if owner(cause) != self.context.owner {
            flags = FOREIGN_CAUSE;
            varint::put(&mut self.out, owner(cause) ^ self.context.owner);
        }
        flags | self.context.ids.write(cause, &mut self.out) << ID_FLAGS
    }
}

/// Decodes a page, one entry at a time. Most entries are only passed over, so an entry's position
/// is worked out at once, and the rest of it on request.
#[derive(Debug, Default)]
pub struct PageReader {
    page: Bytes,
    /// Where the present entry lies in `page`.
    entry: Range<usize>,
    current: Current,
}

#[derive(Debug, Default)]
struct Current {
    context: Context,
    flags: u64,
    key: Vec<u8>,
    rank: u128,
    /// By the flags: the cause's owner or its record's index, how much earlier a record's attempt
    /// began, or what a forgotten version took.
    number: u64,
    outcome: Option<Outcome>,
    /// A record's memo ends its entry.
    memo_length: usize,
    tied: Vec<(i64, Option<Key>)>,
}

impl PageReader {
    /// Goes to just before the first entry of `page`.
    pub fn open(&mut self, page: Bytes) {
        (self.page, self.entry) = (page, 0..0);
        self.current.context.reset();
    }

    /// Moves to the next entry, if there is one.
    #[inline]
    pub fn advance(&mut self) -> Result<bool> {
        let mut rest = &self.page[self.entry.end..];
        if rest.is_empty() {
            return Ok(false);
        }
        let malformed = || Error::Corrupt("a page holds a malformed entry".into());
        self.current.read(&mut rest).ok_or_else(malformed)?;
        self.entry = self.entry.end..self.page.len() - rest.len();
        Ok(true)
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        &self.current.key
    }

    /// The [`rank`] of the key.
    #[inline]
    pub fn rank(&self) -> u128 {
        self.current.rank
    }

    /// As [`Entry::time`].
    #[inline]
    pub fn time(&self) -> Timestamp {
        self.current.context.time
    }

    /// As [`Entry::at`].
    #[inline]
    pub fn at(&self) -> Timestamp {
        if self.is_record() { Timestamp::MAX } else { self.time() }
    }

    #[inline]
    pub fn is_record(&self) -> bool {
        self.current.has(RECORD)
    }

    #[inline]
    pub fn is_forgotten(&self) -> bool {
        self.current.has(FORGOTTEN)
    }

    /// What the entry takes on its page.
    pub fn bytes(&self) -> u64 {
        self.entry.len() as u64
    }

    /// The row as this entry, which is a version, leaves it.
    #[inline]
    pub fn head(&self) -> Head {
        let row = (!self.current.has(DELETED)).then(|| self.current.context.row.clone());
        Head { written: self.time(), row }
    }

    /// The whole entry. `scratch` is room to work in.
    #[inline]
    pub fn entry(&self, scratch: &mut Vec<u8>) -> Entry {
        let (current, time) = (&self.current, self.time());
        let Current { context, number, .. } = current;
        if self.is_record() {
            let began = Timestamp(time.0.wrapping_sub(*number));
            return Entry::Record(Record {
                timestamp: time,
                attempt: Attempt { began, incarnation: context.incarnation },
                outcome: current.outcome.clone().unwrap_or(Outcome::Committed),
                memo: Value::new(&self.page[self.entry.end - current.memo_length..self.entry.end]),
            });
        }
        if self.is_forgotten() {
            return Entry::Forgotten { written: time, bytes: *number };
        }
        let cause = if current.has(NO_CAUSE) {
            None
        } else if current.has(RECORDED) {
            Some(Key::new(&context.record_keys[context.records[*number as usize].1.clone()]))
        } else {
            scratch.clear();
            context.ids.append_key(*number, scratch);
            Some(Key::new(scratch))
        };
        let tied = if current.has(TIED) { current.tied.clone() } else { Vec::new() };
        Entry::Version(Version { head: self.head(), delta: context.delta, cause, tied })
    }
}

impl Current {
    #[inline]
    fn has(&self, flag: u64) -> bool {
        self.flags & flag != 0
    }

    #[inline]
    fn read(&mut self, bytes: &mut &[u8]) -> Option<()> {
        self.flags = varint::take(bytes)?;
        if self.has(NEW_OWNER) {
            self.context.set_owner(self.context.owner.wrapping_add(varint::take(bytes)?));
        }
        let (codec, key_flags) = match self.has(RECORD) {
            true => (&mut self.context.ids, self.flags >> ID_FLAGS),
            false => (&mut self.context.rows, self.flags >> ROW_FLAGS),
        };
        codec.read(key_flags, bytes)?;
        self.key.clear();
        codec.append_key(self.context.owner, &mut self.key);
        self.rank = rank(&self.key);
        if self.has(RECORD) {
            self.record(bytes)
        } else if self.has(FORGOTTEN) {
            self.time(bytes)?;
            self.number = varint::take(bytes)?;
            Some(())
        } else {
            self.time_and_cause(bytes)?;
            self.version(bytes)
        }
    }

    #[inline]
    fn time(&mut self, bytes: &mut &[u8]) -> Option<()> {
        self.context.time.0 = self.context.time.0.wrapping_add_signed(varint::take_signed(bytes)?);
        Some(())
    }

    #[inline]
    fn record(&mut self, bytes: &mut &[u8]) -> Option<()> {
        self.time(bytes)?;
        self.number = if self.has(BEGAN_EARLIER) { varint::take(bytes)? } else { 0 };
        if self.has(NEW_INCARNATION) {
            self.context.incarnation = u32::from_le_bytes(bytes.split_off(..4)?.try_into().ok()?);
        }
        self.outcome = if self.has(REFUSED) { Some(wire::take(bytes).ok()?) } else { None };
        self.memo_length = varint::take(bytes)? as usize;
        bytes.split_off(..self.memo_length)?;
        self.context.note_record(&self.key);
        Some(())
    }

    #[inline]
    fn time_and_cause(&mut self, bytes: &mut &[u8]) -> Option<()> {
        if self.has(RECORDED) {
            self.number = varint::take(bytes)?;
            self.context.time = self.context.records.get(self.number as usize)?.0;
            return Some(());
        }
        self.time(bytes)?;
        if self.has(NO_CAUSE) {
            return Some(());
        }
        let difference = if self.has(FOREIGN_CAUSE) { varint::take(bytes)? } else { 0 };
        self.number = self.context.owner ^ difference;
        self.context.ids.read(self.flags >> ID_FLAGS, bytes)
    }

    #[inline]
    fn version(&mut self, bytes: &mut &[u8]) -> Option<()> {
        if !self.has(DELETED) {
            let total = match self.has(NEW_TOTAL) {
                true => varint::take_signed(bytes)?,
                false => self.context.expected_total(),
            };
            if self.has(NEW_ROW) {
                self.context.row = wire::take(bytes).ok()?;
            }
            self.context.row.total = total;
        }
        self.context.delta = varint::take_signed(bytes)?;
        if self.has(TIED) {
            self.tied = wire::take(bytes).ok()?;
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, option, prelude::*, sample::select};
    use tally_types::Refusal;

    use super::*;

    fn key() -> impl Strategy<Value = Key> {
        let uuid = "[0-9a-f]{8}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-fA]{12}";
        let name = prop_oneof!["", "[0-1a]{1,17}", uuid, "[0-9a-g-]{36}", "order-[0-9]{1,3}"];
        let ledger = (0..3u64, 0..2u8, name).prop_map(|(owner, kind, name)| {
            Key::concat(&[&[1], &owner.to_be_bytes(), &[kind], name.as_bytes()])
        });
        prop_oneof![4 => ledger, 1 => vec(any::<u8>(), 0..14).prop_map(|key| Key::new(&key))]
    }

    fn entry() -> impl Strategy<Value = Entry> {
        let time = || prop_oneof![0..3u64, any::<u64>()].prop_map(Timestamp);
        let number = || prop_oneof![-1..2i64, any::<i64>()];
        let value = || select(vec![&b""[..], b"USD\0", &[9; 200]]).prop_map(Value::new);
        let row = (value(), number(), number()).prop_map(|(it, a, b)| Row::new(it, a, b));
        let write = || (number(), option::weighted(0.8, key()));
        let tied = prop_oneof![9 => Just(Vec::new()), 1 => vec(write(), 1..3)];
        let version = (time(), option::weighted(0.9, row), write(), tied).prop_map(
            |(written, row, (delta, cause), tied)| {
                Entry::Version(Version { head: Head { written, row }, delta, cause, tied })
            },
        );
        let refused = Outcome::Refused { op: 1, why: Refusal::BelowMinimum };
        let record = (time(), time(), 0..2u32, select(vec![Outcome::Committed, refused]), value())
            .prop_map(|(timestamp, began, incarnation, outcome, memo)| {
                let attempt = Attempt { began, incarnation };
                Entry::Record(Record { timestamp, attempt, outcome, memo })
            });
        let forgotten =
            (time(), any::<u64>()).prop_map(|(written, bytes)| Entry::Forgotten { written, bytes });
        prop_oneof![5 => version, 4 => record, 1 => forgotten]
    }

    fn decode(reader: &mut PageReader, page: Bytes) -> Result<Vec<(Key, Entry)>> {
        let mut entries = Vec::new();
        reader.open(page);
        while reader.advance()? {
            entries.push((Key::new(reader.key()), reader.entry(&mut Vec::new())));
        }
        Ok(entries)
    }

    #[test]
    fn a_leg_whose_record_is_on_the_page_stores_neither_its_id_nor_its_time() {
        let key =
            |kind, id: &str| Key::concat(&[&[1], &7u64.to_be_bytes(), &[kind], id.as_bytes()]);
        let (mut writer, mut entries) = (PageWriter::default(), Vec::new());
        let time = |n: u64| Timestamp(1_800_000_000_000_000_000 - n * 1_000_000_000);
        let id = |n: u64| key(0, &format!("{:016x}", n << 56));
        for n in 0..200 {
            let attempt = Attempt { began: time(n), incarnation: 5 };
            let (outcome, memo) = (Outcome::Committed, Value::default());
            entries.push((
                id(n),
                Entry::Record(Record { timestamp: time(n), attempt, outcome, memo }),
            ));
        }
        for n in 0..200 {
            let row = Some(Row::new(Value::new(b"USD\0"), n as i64, 0));
            let version = Version::new(Head { written: time(n), row }, -1, Some(id(n)));
            entries.push((key(1, ""), Entry::Version(version)));
        }
        entries[..399].iter().for_each(|(key, entry)| writer.add(key, entry));
        let before = writer.bytes();
        writer.add(&entries[399].0, &entries[399].1);
        assert_eq!(writer.bytes() - before, 3);
        assert_eq!(decode(&mut PageReader::default(), writer.finish()).unwrap(), entries);
    }

    proptest! {
        #[test]
        fn pages_give_back_what_was_put_in(pages in vec(vec((key(), entry()), 0..40), 1..4)) {
            let (mut writer, mut reader) = <(PageWriter, PageReader)>::default();
            for entries in pages {
                entries.iter().for_each(|(key, entry)| writer.add(key, entry));
                prop_assert_eq!(decode(&mut reader, writer.finish()).unwrap(), entries);
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        /// Small bytes are mostly valid flags and lengths, so they get further in.
        #[test]
        fn no_stored_bytes_panic_the_decoder(
            bytes in vec(prop_oneof![3 => 0..4u8, 1 => any::<u8>()], 0..40),
        ) {
            let _ = decode(&mut PageReader::default(), bytes.into());
        }
    }
}
