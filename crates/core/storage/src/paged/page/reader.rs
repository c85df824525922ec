//! Decoding a page.

use std::ops::Range;

use bytes::Bytes;
use tally_types::{Attempt, Head, Key, Outcome, Row, Timestamp, prefetch, wire};

use super::{
    BEGAN_EARLIER, Body, Context, DELETED, Entry, FOREIGN_CAUSE, FORGOTTEN, ID_FLAGS,
    NEW_INCARNATION, NEW_OWNER, NEW_ROW, NEW_TOTAL, NO_CAUSE, OWNER_IN_MEMO, OWNER_PLACES, Packed,
    PackedKey, RECORD, RECORDED, REFUSED, ROW_FLAGS, TIED, VersionRef, varint,
};
use crate::{Error, Result};

/// About two entries.
const PREFETCH_BYTES: usize = 64;

/// Decodes a page, one entry at a time. Most entries are only passed over, so keys and causes are
/// unpacked only on request.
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
    /// How much of a record's memo is stored, which ends its entry.
    memo_length: usize,
    /// Where in the memo the owner's number belongs, if it was cut out.
    owner_place: usize,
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
        let malformed = || Error::UnknownFormat("a page holds a malformed entry".into());
        self.current.read(&mut rest).ok_or_else(malformed)?;
        // A merge comes back to each of hundreds of pages in turn, which the processor cannot foresee.
        rest.get(PREFETCH_BYTES).into_iter().for_each(prefetch);
        self.entry = self.entry.end..self.page.len() - rest.len();
        Ok(true)
    }

    /// Works out the present entry's key, which [`Self::key`] and [`Self::rank`] need.
    #[inline]
    pub fn unpack_key(&mut self) {
        let Current { context, key, flags, rank, .. } = &mut self.current;
        *rank = packed_key(context, *flags).unpack(key);
    }

    /// The rank of the stem of the present entry's key, which need not have been unpacked.
    #[inline]
    pub fn stem_rank(&self) -> u128 {
        let key = self.packed_key();
        key.shape.stem_rank(key.owner)
    }

    /// The present entry's key, as the page has it.
    #[inline]
    pub fn packed_key(&self) -> PackedKey<&[u8]> {
        packed_key(&self.current.context, self.current.flags)
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        &self.current.key
    }

    /// The [`rank`](tally_types::rank) of the key.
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
    pub fn row(&self) -> Option<&Row> {
        (!self.current.has(DELETED)).then_some(&self.current.context.row)
    }

    /// That row, with its timestamp.
    pub fn head(&self) -> Head {
        Head { written: self.time(), row: self.row().cloned() }
    }

    /// The entry, for another page to take.
    #[inline(always)]
    pub fn packed(&self) -> Packed<'_> {
        let (current, time) = (&self.current, self.time());
        let Current { context, number, .. } = current;
        let body = if self.is_record() {
            let began = Timestamp(time.0.wrapping_sub(*number));
            Body::Record {
                attempt: Attempt { began, incarnation: context.incarnation },
                outcome: current.outcome.as_ref().unwrap_or(&Outcome::Committed),
                memo: &self.page[self.entry.end - current.memo_length..self.entry.end],
                owner_place: current.has(OWNER_IN_MEMO).then_some(current.owner_place as u8),
            }
        } else if self.is_forgotten() {
            Body::Forgotten { bytes: *number }
        } else {
            let cause = match current.has(RECORDED) {
                true => context.record_key(*number as usize),
                false => context.ids.key(*number),
            };
            Body::Version {
                row: self.row(),
                total: context.row.total,
                delta: context.delta,
                cause: (!current.has(NO_CAUSE)).then_some(cause),
                tied: if current.has(TIED) { &current.tied } else { &[] },
            }
        };
        Packed { key: packed_key(context, current.flags), time, body }
    }

    /// The whole entry. Its cause, or its memo, is unpacked into `scratch`.
    #[inline]
    pub fn entry<'a>(&'a self, scratch: &'a mut Vec<u8>) -> Entry<'a> {
        let Packed { key, time, body } = self.packed();
        match body {
            Body::Record { attempt, outcome, mut memo, owner_place } => {
                if let Some((before, after)) = owner_place.map(|at| memo.split_at(at.into())) {
                    scratch.clear();
                    scratch.extend_from_slice(before);
                    varint::put(scratch, key.owner);
                    scratch.extend_from_slice(after);
                    memo = scratch;
                }
                Entry::Record { timestamp: time, attempt, outcome, memo }
            }
            Body::Version { row, delta, cause, tied, .. } => {
                let cause = cause.map(|cause| cause.unpack(scratch)).map(|_| &scratch[..]);
                Entry::Version(VersionRef { written: time, row, delta, cause, tied })
            }
            Body::Forgotten { bytes } => Entry::Forgotten { written: time, bytes },
        }
    }
}

/// The key of the entry that has these flags, and has just been read.
#[inline]
fn packed_key(context: &Context, flags: u64) -> PackedKey<&[u8]> {
    if flags & RECORD != 0 { &context.ids } else { &context.rows }.key(context.owner)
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
            let difference = varint::take_signed(bytes)?;
            self.context.set_owner(self.context.owner.wrapping_add_signed(difference));
        }
        let (codec, key_flags) = match self.has(RECORD) {
            true => (&mut self.context.ids, self.flags >> ID_FLAGS),
            false => (&mut self.context.rows, self.flags >> ROW_FLAGS),
        };
        codec.read(key_flags, bytes)?;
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
        if self.has(OWNER_IN_MEMO) {
            self.owner_place = self.memo_length % OWNER_PLACES;
            self.memo_length = self.memo_length / OWNER_PLACES + self.owner_place;
        }
        bytes.split_off(..self.memo_length)?;
        self.context.note_record();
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
