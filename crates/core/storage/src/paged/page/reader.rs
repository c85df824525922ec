//! Decoding a page.

use std::ops::Range;

use bytes::Bytes;
use tally_types::{Attempt, Key, Outcome, Row, Timestamp, wire};

use super::{
    BEGAN_EARLIER, Context, DELETED, Entry, FOREIGN_CAUSE, FORGOTTEN, ID_FLAGS, NEW_INCARNATION,
    NEW_OWNER, NEW_ROW, NEW_TOTAL, NO_CAUSE, OWNER_IN_MEMO, OWNER_PLACES, RECORD, RECORDED,
    REFUSED, ROW_FLAGS, TIED, VersionRef, varint,
};
use crate::{Error, Result};

/// Decodes a page, one entry at a time. Most entries are only passed over, so keys and causes are
/// unpacked only on request.
#[derive(Debug, Default)]
pub struct PageReader {
    page: Bytes,
    /// Where the present entry lies in `page`.
    entry: Range<usize>,
    current: Current,
    scratch: Vec<u8>,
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

    /// Gives `take` each entry of `page`.
    #[inline]
    pub fn read_all(
        &mut self,
        page: Bytes,
        mut take: impl FnMut(&[u8], Entry) -> Result<()>,
    ) -> Result<()> {
        let mut scratch = std::mem::take(&mut self.scratch);
        self.open(page);
        while self.advance()? {
            self.unpack_key();
            take(self.key(), self.entry(&mut scratch))?;
        }
        self.scratch = scratch;
        Ok(())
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
        self.entry = self.entry.end..self.page.len() - rest.len();
        Ok(true)
    }

    /// Works out the present entry's key, which [`Self::key`] and [`Self::rank`] need.
    #[inline]
    pub fn unpack_key(&mut self) {
        let Current { context, key, flags, .. } = &mut self.current;
        let codec = if *flags & RECORD != 0 { &context.ids } else { &context.rows };
        self.current.rank = codec.shape.unpack(context.owner, &codec.packed, key);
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

    /// The whole entry. Its cause, or its memo, is unpacked into `scratch`.
    #[inline]
    pub fn entry<'a>(&'a self, scratch: &'a mut Vec<u8>) -> Entry<'a> {
        let (current, time) = (&self.current, self.time());
        let Current { context, number, .. } = current;
        if self.is_record() {
            let began = Timestamp(time.0.wrapping_sub(*number));
            return Entry::Record {
                timestamp: time,
                attempt: Attempt { began, incarnation: context.incarnation },
                outcome: current.outcome.as_ref().unwrap_or(&Outcome::Committed),
                memo: self.memo(scratch),
            };
        }
        if self.is_forgotten() {
            return Entry::Forgotten { written: time, bytes: *number };
        }
        if current.has(RECORDED) {
            context.record_key(*number as usize, scratch);
        } else if !current.has(NO_CAUSE) {
            context.ids.shape.unpack(*number, &context.ids.packed, scratch);
        }
        let cause = (!current.has(NO_CAUSE)).then_some(&scratch[..]);
        let tied = if current.has(TIED) { &current.tied[..] } else { &[] };
        Entry::Version(VersionRef {
            written: time,
            row: self.row(),
            delta: context.delta,
            cause,
            tied,
        })
    }

    #[inline]
    fn memo<'a>(&'a self, scratch: &'a mut Vec<u8>) -> &'a [u8] {
        let stored = &self.page[self.entry.end - self.current.memo_length..self.entry.end];
        if !self.current.has(OWNER_IN_MEMO) {
            return stored;
        }
        let (before, after) = stored.split_at(self.current.owner_place);
        scratch.clear();
        scratch.extend_from_slice(before);
        varint::put(scratch, self.current.context.owner);
        scratch.extend_from_slice(after);
        scratch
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
