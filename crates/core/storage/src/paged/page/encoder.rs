//! Encoding a page.

use tally_types::{Attempt, Key, Outcome, Row, Timestamp};

use super::{
    BEGAN_EARLIER, Body, Context, DELETED, FOREIGN_CAUSE, FORGOTTEN, ID_FLAGS,
    MAX_SHARED_ROW_BYTES, NEW_INCARNATION, NEW_OWNER, NEW_ROW, NEW_TOTAL, NO_CAUSE, OWNER_IN_MEMO,
    OWNER_PLACES, Packed, PackedKey, RECORD, RECORDED, REFUSED, ROW_FLAGS, TIED, is_alike,
};
use crate::paged::{
    sink::{MAX_SHORT_BYTES, Output, Sink},
    varint::zigzag,
};

/// Records are found by their times, in a table with this many bits in a slot's number.
const SLOT_BITS: u32 = 10;

#[derive(Debug, Default)]
pub struct Encoder {
    context: Context,
    /// Whether the context's row is too large to be shared.
    is_row_large: bool,
    /// For each slot, the place in the context's list of the last record whose time fell there. It may be out of date.
    records_by_time: Vec<u8>,
}

#[inline(always)]
fn slot_of(time: Timestamp) -> usize {
    (time.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - SLOT_BITS)) as usize
}

#[inline(always)]
fn difference(to: u64, from: u64) -> u64 {
    zigzag(to.wrapping_sub(from) as i64)
}

impl Encoder {
    pub fn reset(&mut self) {
        self.context.reset();
        self.is_row_large = false;
    }

    #[inline(always)]
    pub fn add(&mut self, entry: &Packed, out: &mut Output) {
        let is_short = |bytes: &[u8]| bytes.len() <= MAX_SHORT_BYTES;
        let (start, mut is_row_new) = (out.len(), false);
        let is_small = match entry.body {
            Body::Record { outcome, memo, .. } => {
                matches!(outcome, Outcome::Committed) && is_short(memo)
            }
            Body::Version { row, cause, tied, .. } => {
                is_row_new =
                    row.is_some_and(|row| self.is_row_large || !is_alike(row, &self.context.row));
                !is_row_new && tied.is_empty() && cause.is_none_or(|it| is_short(it.name))
            }
            Body::Forgotten { .. } => true,
        };
        let flags = if is_small && is_short(entry.key.name) {
            let mut window = out.window();
            let flags = self.fields(entry, false, &mut window);
            let end = window.end();
            out.advance(end);
            flags
        } else {
            self.large_fields(*entry, is_row_new, out)
        };
        out.as_mut_slice()[start] = flags as u8;
        if flags >= 0x80 {
            insert_flags(flags, start, out);
        }
    }

    #[inline(never)]
    fn large_fields(&mut self, entry: Packed, is_row_new: bool, out: &mut Output) -> u64 {
        self.fields(&entry, is_row_new, out)
    }

    /// Returns the flags, and leaves one byte for them.
    #[inline(always)]
    fn fields(&mut self, entry: &Packed, is_row_new: bool, out: &mut impl Sink) -> u64 {
        let (owner, mut flags) = (entry.key.owner, 0);
        out.word(0, 1);
        if owner != self.context.owner {
            flags = NEW_OWNER;
            out.number(difference(owner, self.context.owner));
            self.context.set_owner(owner);
        }
        match entry.body {
            Body::Record { attempt, outcome, memo, owner_place } => {
                flags |= self.context.ids.write(entry.key, out) << ID_FLAGS;
                flags |= self.record(entry.time, attempt, outcome, out);
                flags | put_memo(memo, owner_place, out)
            }
            Body::Version { row, total, delta, cause, tied } => {
                flags |= self.context.rows.write(entry.key, out) << ROW_FLAGS;
                flags |= self.time_and_cause(entry.time, cause, out);
                flags |= self.row(row, total, is_row_new, out);
                flags | self.deltas(delta, tied, out)
            }
            Body::Forgotten { bytes } => {
                flags |= self.context.rows.write(entry.key, out) << ROW_FLAGS;
                self.time(entry.time, out);
                out.wide_number(bytes);
                flags | FORGOTTEN
            }
        }
    }

    #[inline(always)]
    fn time(&mut self, time: Timestamp, out: &mut impl Sink) {
        out.wide_number(difference(time.0, self.context.time.0));
        self.context.time = time;
    }

    #[inline(always)]
    fn record(
        &mut self,
        time: Timestamp,
        Attempt { began, incarnation }: Attempt,
        outcome: &Outcome,
        out: &mut impl Sink,
    ) -> u64 {
        self.time(time, out);
        let (context, mut flags) = (&mut self.context, RECORD);
        if began != time {
            flags |= BEGAN_EARLIER;
            out.number(time.0.wrapping_sub(began.0));
        }
        if incarnation != context.incarnation {
            (context.incarnation, flags) = (incarnation, flags | NEW_INCARNATION);
            out.word(incarnation.into(), 4);
        }
        if !matches!(outcome, Outcome::Committed) {
            flags |= REFUSED;
            out.value(outcome);
        }
        context.note_record();
        if self.records_by_time.is_empty() {
            self.records_by_time = vec![0; 1 << SLOT_BITS];
        }
        self.records_by_time[slot_of(time)] = (context.records.len() as u8).wrapping_sub(1);
        flags
    }

    #[inline(always)]
    fn row(&mut self, row: Option<&Row>, total: i64, is_new: bool, out: &mut impl Sink) -> u64 {
        let (context, mut flags) = (&mut self.context, 0);
        let Some(row) = row else { return DELETED };
        if total != context.expected_total() {
            flags |= NEW_TOTAL;
            out.wide_number(zigzag(total));
        }
        if is_new {
            (context.row, flags) = (Row { total: 0, ..row.clone() }, flags | NEW_ROW);
            self.is_row_large = row.bytes() > MAX_SHARED_ROW_BYTES;
            out.value(&context.row);
        }
        context.row.total = total;
        flags
    }

    #[inline(always)]
    fn deltas(&mut self, delta: i64, tied: &[(i64, Option<Key>)], out: &mut impl Sink) -> u64 {
        self.context.delta = delta;
        out.number(zigzag(delta));
        if tied.is_empty() {
            return 0;
        }
        out.value(tied);
        TIED
    }

    /// The place of the record with this time and key among the present owner's, unless another has taken its slot.
    #[inline(always)]
    fn find_record(&self, time: Timestamp, key: PackedKey<&[u8]>) -> Option<usize> {
        let index = usize::from(*self.records_by_time.get(slot_of(time))?);
        let is_it = self.context.records.get(index)?.0 == time;
        (is_it && self.context.record_key(index).is(key)).then_some(index)
    }

    #[inline(always)]
    fn time_and_cause(
        &mut self,
        written: Timestamp,
        cause: Option<PackedKey<&[u8]>>,
        out: &mut impl Sink,
    ) -> u64 {
        if let Some(cause) = cause.filter(|cause| cause.owner == self.context.owner)
            && let Some(index) = self.find_record(written, cause)
        {
            self.context.time = written;
            out.word(index as u64, 1);
            return RECORDED;
        }
        self.time(written, out);
        let Some(cause) = cause else { return NO_CAUSE };
        let mut flags = 0;
        if cause.owner != self.context.owner {
            flags = FOREIGN_CAUSE;
            out.number(cause.owner ^ self.context.owner);
        }
        flags | self.context.ids.write(cause, out) << ID_FLAGS
    }
}

const _: () = assert!(super::MAX_RECORDS <= 0x80, "a record's place is a varint of one byte");

#[inline(always)]
fn put_memo(memo: &[u8], owner_place: Option<u8>, out: &mut impl Sink) -> u64 {
    let (number, flags) = match owner_place.map(usize::from) {
        Some(place) => ((memo.len() - place) * OWNER_PLACES + place, OWNER_IN_MEMO),
        None => (memo.len(), 0),
    };
    out.number(number as u64);
    out.bytes(memo);
    flags
}

/// Writes flags that take more than their one byte at `start`. The rest go at the end first, and then move into place.
#[inline(never)]
fn insert_flags(flags: u64, start: usize, out: &mut Output) {
    let end = out.len();
    out.number(flags >> 7);
    let added = out.len() - end;
    out.as_mut_slice()[start] |= 0x80;
    out.as_mut_slice()[start + 1..].rotate_right(added);
}
