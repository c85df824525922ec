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
//! reservations are stored when they change, or if they are large. A memo usually names its record's
//! owner, and is stored without that number. A page can only be read from its start.

mod encoder;
mod packed;
mod reader;

use bytes::Bytes;
use tally_types::{Attempt, Head, Key, Outcome, Record, Row, Timestamp, Value, Version};

use self::encoder::Encoder;
pub use self::{
    packed::{Body, Packed, Packer},
    reader::PageReader,
};
use super::{
    key_codec::{KeyCodec, PackedKey, Shape},
    sink::Output,
    varint,
};
use crate::Change;

// The flags. The usual ones lie in the lowest seven bits, and so take one byte.
const RECORD: u64 = 1;
const NEW_OWNER: u64 = 1 << 1;
/// Where the flags of a record's key, or of a version's cause, begin.
const ID_FLAGS: u32 = 6;
// Of a record.
const BEGAN_EARLIER: u64 = 1 << 2;
const NEW_INCARNATION: u64 = 1 << 3;
const REFUSED: u64 = 1 << 4;
/// The owner's number has been cut out of the memo.
const OWNER_IN_MEMO: u64 = 1 << 5;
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
/// The owner's number is looked for at this many places at the start of a memo. The place is stored
/// in one number with the length of what follows it.
const OWNER_PLACES: usize = 16;
/// A larger row is stored with every version, even if it has not changed. Log entries, chunks and
/// merges are limited by their encoded size, so a few bytes must not decode into a great many.
const MAX_SHARED_ROW_BYTES: usize = 128;

/// What is stored at a position: a [`Change`] without its key, whose contents are borrowed.
#[derive(Clone, Copy, Debug)]
pub enum Entry<'a> {
    Record {
        timestamp: Timestamp,
        attempt: Attempt,
        outcome: &'a Outcome,
        memo: &'a [u8],
    },
    Version(VersionRef<'a>),
    /// A tombstone, which hides the version at its position in older runs.
    Forgotten {
        written: Timestamp,
        bytes: u64,
    },
}

/// A borrowed [`Version`].
#[derive(Clone, Copy, Debug)]
pub struct VersionRef<'a> {
    pub written: Timestamp,
    pub row: Option<&'a Row>,
    pub delta: i64,
    pub cause: Option<&'a [u8]>,
    pub tied: &'a [(i64, Option<Key>)],
}

impl<'a> Entry<'a> {
    #[inline]
    pub fn of(change: &'a Change) -> (&'a Key, Self) {
        match change {
            Change::Record(key, Record { timestamp, attempt, outcome, memo }) => {
                (key, Self::Record { timestamp: *timestamp, attempt: *attempt, outcome, memo })
            }
            Change::Version(key, Version { head, delta, cause, tied }) => {
                let (written, row, cause) = (head.written, head.row.as_ref(), cause.as_deref());
                (key, Self::Version(VersionRef { written, row, delta: *delta, cause, tied }))
            }
            Change::Forget { key, written, bytes } => {
                (key, Self::Forgotten { written: *written, bytes: *bytes })
            }
        }
    }

    /// What a checkpoint keeps of a version.
    #[inline]
    pub fn head(written: Timestamp, row: Option<&'a Row>) -> Self {
        Self::Version(VersionRef { written, row, delta: 0, cause: None, tied: &[] })
    }

    #[inline]
    pub fn to_change(self, key: &[u8]) -> Change {
        let key = Key::new(key);
        match self {
            Self::Record { timestamp, attempt, outcome, memo } => {
                let (outcome, memo) = (outcome.clone(), Value::new(memo));
                Change::Record(key, Record { timestamp, attempt, outcome, memo })
            }
            Self::Version(VersionRef { written, row, delta, cause, tied }) => {
                let (head, cause) = (Head { written, row: row.cloned() }, cause.map(Key::new));
                Change::Version(key, Version { head, delta, cause, tied: tied.to_vec() })
            }
            Self::Forgotten { written, bytes } => Change::Forget { key, written, bytes },
        }
    }

    /// When it happened.
    #[inline]
    pub fn time(&self) -> Timestamp {
        match self {
            Self::Record { timestamp, .. } => *timestamp,
            Self::Version(VersionRef { written, .. }) | Self::Forgotten { written, .. } => *written,
        }
    }

    /// The timestamp in its position. A record lies where its key begins.
    #[inline]
    pub fn at(&self) -> Timestamp {
        if matches!(self, Self::Record { .. }) { Timestamp::MAX } else { self.time() }
    }
}

/// Whether two rows differ in nothing but their totals.
#[inline(always)]
pub fn is_alike(a: &Row, Row { value, total: _, minimum, reserved }: &Row) -> bool {
    a.minimum == *minimum && a.value == *value && a.reserved == *reserved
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
    /// The present owner's records: each one's timestamp, its key's shape, and where its packed name
    /// begins in `record_names`.
    records: Vec<(Timestamp, Shape, usize)>,
    record_names: Output,
}

impl Default for Context {
    fn default() -> Self {
        let (ids, rows, records, record_names) = Default::default();
        let (time, row) = (Timestamp::ZERO, Row::new(Value::default(), 0, 0));
        Self { owner: 0, time, incarnation: 0, ids, rows, row, delta: 0, records, record_names }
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

    #[inline(always)]
    fn set_owner(&mut self, owner: u64) {
        self.owner = owner;
        self.records.clear();
        self.record_names.clear(usize::MAX);
    }

    /// Notes the record whose key `ids` has just been through.
    #[inline(always)]
    fn note_record(&mut self) {
        if self.records.len() == MAX_RECORDS {
            self.set_owner(self.owner);
        }
        let (start, key) = (self.record_names.len(), self.ids.key(self.owner));
        self.record_names.add(key.name);
        self.records.push((self.time, key.shape, start));
    }

    /// The key of one of `records`.
    #[inline(always)]
    fn record_key(&self, index: usize) -> PackedKey<&[u8]> {
        let (_, shape, start) = self.records[index];
        let name = &self.record_names.as_slice()[start..][..shape.name_bytes()];
        PackedKey { owner: self.owner, shape, name }
    }

    /// The total that the next version has, if it is the one before in the same row.
    #[inline]
    fn expected_total(&self) -> i64 {
        self.row.total.wrapping_sub(self.delta)
    }
}

/// Encodes entries. They take the least room if they come in order of position.
#[derive(Debug, Default)]
pub struct PageWriter {
    out: Output,
    encoder: Encoder,
    packer: Packer,
}

impl PageWriter {
    /// The size of the page so far.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.out.len()
    }

    /// The page so far.
    pub fn encoded(&self) -> &[u8] {
        self.out.as_slice()
    }

    /// Begins another page.
    pub fn clear(&mut self) {
        const KEPT_CAPACITY: usize = 64 << 10;
        self.out.clear(KEPT_CAPACITY);
        self.encoder.reset();
    }

    /// Takes the page, and begins another.
    pub fn finish(&mut self) -> Bytes {
        let page = Bytes::copy_from_slice(self.encoded());
        self.clear();
        page
    }

    pub fn add(&mut self, key: &[u8], entry: Entry) {
        self.encoder.add(&self.packer.pack(key, entry), &mut self.out);
    }

    #[inline(always)]
    pub fn add_packed(&mut self, entry: &Packed) {
        self.encoder.add(entry, &mut self.out);
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, option, prelude::*, sample::select};
    use tally_types::Refusal;
    use tally_types::wire;

    use super::*;
    use crate::Result;

    fn key() -> impl Strategy<Value = Key> {
        let uuid = "[0-9a-f]{8}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-fA]{12}";
        let name = prop_oneof!["", "[0-1a]{1,17}", uuid, "[0-9a-g-]{36}", "order-[0-9]{1,3}"];
        let ledger = (0..3u64, 0..2u8, name).prop_map(|(owner, kind, name)| {
            Key::concat(&[&[1], &owner.to_be_bytes(), &[kind], name.as_bytes()])
        });
        prop_oneof![4 => ledger, 1 => vec(any::<u8>(), 0..14).prop_map(|key| Key::new(&key))]
    }

    fn change() -> impl Strategy<Value = Change> {
        let time = || prop_oneof![0..3u64, any::<u64>()].prop_map(Timestamp);
        let number = || prop_oneof![-1..2i64, any::<i64>()];
        let value = || select(vec![&b""[..], b"USD\0", &[9; 200]]).prop_map(Value::new);
        let row = (value(), number(), number()).prop_map(|(it, a, b)| Row::new(it, a, b));
        let write = || (number(), option::weighted(0.8, key()));
        let tied = prop_oneof![9 => Just(Vec::new()), 1 => vec(write(), 1..3)];
        let version = (key(), time(), option::weighted(0.9, row), write(), tied).prop_map(
            |(key, written, row, (delta, cause), tied)| {
                Change::Version(key, Version { head: Head { written, row }, delta, cause, tied })
            },
        );
        let refused = Outcome::Refused { op: 1, why: Refusal::BelowMinimum };
        // Small bytes are often the owner's number.
        let memo = prop_oneof![value(), vec(0..20u8, 0..40).prop_map(|memo| Value::new(&memo))];
        let record =
            (key(), time(), time(), 0..2u32, select(vec![Outcome::Committed, refused]), memo)
                .prop_map(|(key, timestamp, began, incarnation, outcome, memo)| {
                    let attempt = Attempt { began, incarnation };
                    Change::Record(key, Record { timestamp, attempt, outcome, memo })
                });
        let forgotten = (key(), time(), any::<u64>())
            .prop_map(|(key, written, bytes)| Change::Forget { key, written, bytes });
        prop_oneof![5 => version, 4 => record, 1 => forgotten]
    }

    fn add(writer: &mut PageWriter, change: &Change) {
        let (key, entry) = Entry::of(change);
        writer.add(key, entry);
    }

    fn decode(reader: &mut PageReader, page: Bytes) -> Result<Vec<Change>> {
        let (mut entries, mut scratch) = (Vec::new(), Vec::new());
        reader.open(page);
        while reader.advance()? {
            reader.unpack_key();
            entries.push(reader.entry(&mut scratch).to_change(reader.key()));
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
            entries
                .push(Change::Record(id(n), Record { timestamp: time(n), attempt, outcome, memo }));
        }
        for n in 0..200 {
            let row = Some(Row::new(Value::new(b"USD\0"), n as i64, 0));
            let version = Version::new(Head { written: time(n), row }, -1, Some(id(n)));
            entries.push(Change::Version(key(1, ""), version));
        }
        entries[..399].iter().for_each(|change| add(&mut writer, change));
        let before = writer.bytes();
        add(&mut writer, &entries[399]);
        assert_eq!(writer.bytes() - before, 3);
        assert_eq!(decode(&mut PageReader::default(), writer.finish()).unwrap(), entries);
    }

    #[test]
    fn a_memo_is_stored_without_its_owners_number() {
        let bytes = |named: u64| {
            let key = Key::concat(&[&[1], &3_000_000u64.to_be_bytes(), b"\0id"]);
            let (timestamp, memo) = (Timestamp(9), Value::new(&wire::encode(&(4u8, named, 77u8))));
            let (attempt, outcome) =
                (Attempt { began: timestamp, incarnation: 0 }, Outcome::Committed);
            let record = Change::Record(key, Record { timestamp, attempt, outcome, memo });
            let mut writer = PageWriter::default();
            add(&mut writer, &record);
            let page = writer.finish();
            assert_eq!(decode(&mut PageReader::default(), page.clone()).unwrap(), [record]);
            page.len()
        };
        assert_eq!(bytes(3_000_001) - bytes(3_000_000), 4);
    }

    proptest! {
        #[test]
        fn pages_give_back_what_was_put_in(pages in vec(vec(change(), 0..40), 1..4)) {
            let (mut writer, mut reader) = <(PageWriter, PageReader)>::default();
            for entries in pages {
                entries.iter().for_each(|change| add(&mut writer, change));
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
