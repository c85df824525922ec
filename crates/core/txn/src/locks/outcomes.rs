//! The encoding of what one redo's removals leave behind.
//!
//! A plain version repeats most of its intent, and a record most of its staging record. So the log has only
//! the rest, as the *outcome* of the lock's removal, and each replica works the *implied* change out (`implied`).
//! A redo has one outcome for each removal in its segment, in the same order, or else none at all.
//!
//! ```text
//! nothing    0
//! record     flags | delay, if LATER
//! version    flags + surprise * 8 | delay, if LATER | row with no total, if NEW_ROW
//! ```
//!
//! The *delay* is how long after its lock's timestamp the transaction committed. The *surprise* is how far the total
//! is from the last version's plus this one's amount, and so is zero in a run of one row's versions.

use tally_storage::varint;
use tally_types::{Row, Timestamp, Value, prefetch_spare, wire};

use super::segment::{unzigzag, zigzag};

const NOTHING: u8 = 0;
/// Two bits say when the transaction committed: at its lock's timestamp, as the last outcome's did, or later.
const TIME: u64 = 0b11;
const ON_TIME: u64 = 1;
const AS_LAST: u64 = 2;
const LATER: u64 = 3;
/// The row differs from the last version's in more than its total.
const NEW_ROW: u64 = 1 << 2;
const FLAG_BITS: u32 = 3;

/// A larger row is not shared between versions, since a few bytes must not decode into a great many.
const MAX_ROW_BYTES: usize = 128;

/// What the outcomes so far have said.
#[derive(Debug)]
struct Context {
    time: Timestamp,
    row: Row,
}

impl Default for Context {
    fn default() -> Self {
        Self { time: Timestamp::ZERO, row: Row::new(Value::default(), 0, 0) }
    }
}

#[derive(Debug, Default)]
pub(super) struct Encoder {
    bytes: Vec<u8>,
    context: Context,
}

impl Encoder {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn prefetch_end(&mut self) {
        prefetch_spare(&mut self.bytes);
    }

    /// Begins another redo's outcomes, in a buffer of at most this capacity.
    pub fn clear(&mut self, capacity: usize) {
        self.bytes.clear();
        self.bytes.shrink_to(capacity);
        self.context = Context::default();
    }

    pub fn nothing(&mut self) {
        self.bytes.push(NOTHING);
    }

    /// The attempt that began at `began` has committed `at`.
    pub fn record(&mut self, began: Timestamp, at: Timestamp) {
        self.flags_and_time(0, began, at);
    }

    /// The intent that was `prepared` to add `delta` has committed `at`, and left `row`. Returns whether such a version
    /// can be implied, and writes nothing if not.
    #[inline]
    pub fn version(&mut self, prepared: Timestamp, delta: i64, at: Timestamp, row: &Row) -> bool {
        let expected = self.context.row.total.wrapping_add(delta);
        let surprise = zigzag(row.total.wrapping_sub(expected).cast_unsigned());
        if surprise.leading_zeros() < FLAG_BITS || row.bytes() > MAX_ROW_BYTES {
            return false;
        }
        self.context.row.total = row.total;
        let is_new = *row != self.context.row;
        self.flags_and_time(surprise << FLAG_BITS | if is_new { NEW_ROW } else { 0 }, prepared, at);
        if is_new {
            self.context.row = Row { total: 0, ..row.clone() };
            wire::append(&self.context.row, &mut self.bytes);
            self.context.row.total = row.total;
        }
        true
    }

    #[inline]
    fn flags_and_time(&mut self, flags: u64, locked: Timestamp, at: Timestamp) {
        if at == locked {
            varint::put(&mut self.bytes, flags | ON_TIME);
        } else if at == self.context.time {
            varint::put(&mut self.bytes, flags | AS_LAST);
        } else {
            varint::put(&mut self.bytes, flags | LATER);
            varint::put(&mut self.bytes, at.0.wrapping_sub(locked.0));
        }
        self.context.time = at;
    }
}

/// Reads outcomes. Each method gives `None` if they are malformed.
pub(super) struct Decoder<'a> {
    rest: &'a [u8],
    /// As in the encoder's [`Context`].
    time: Timestamp,
    total: i64,
    flags: u64,
}

impl<'a> Decoder<'a> {
    /// Other bytes may follow the outcomes.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes, time: Timestamp::ZERO, total: 0, flags: 0 }
    }

    /// How many of the bytes are yet to be read.
    pub fn left(&self) -> usize {
        self.rest.len()
    }

    /// Goes on to the next removal, and tells whether it implies a change.
    #[inline(always)]
    pub fn advance(&mut self) -> Option<bool> {
        self.flags = varint::take_varied(&mut self.rest)?;
        Some(self.flags != u64::from(NOTHING))
    }

    /// The commit timestamp, given the lock's.
    #[inline(always)]
    pub fn time(&mut self, locked: Timestamp) -> Option<Timestamp> {
        self.time = match self.flags & TIME {
            LATER => Timestamp(locked.0.wrapping_add(varint::take_varied(&mut self.rest)?)),
            0 => return None,
            when => std::hint::select_unpredictable(when == AS_LAST, self.time, locked),
        };
        Some(self.time)
    }

    /// The total that an intent for `delta` left.
    #[inline(always)]
    pub fn total(&mut self, delta: i64) -> i64 {
        let surprise = unzigzag(self.flags >> FLAG_BITS);
        self.total = self.total.wrapping_add(delta).wrapping_add_unsigned(surprise);
        self.total
    }

    #[inline(always)]
    pub fn has_new_row(&self) -> bool {
        self.flags & NEW_ROW != 0
    }

    /// What `name` makes of the version's new row, or else of the row with which every redo begins. `last` keeps that
    /// for the last row that was decoded. Call it after [`Self::time`].
    #[inline(always)]
    pub fn row<T: Copy>(
        &mut self,
        last: &mut Option<(&'a [u8], T)>,
        name: impl FnOnce(&Row) -> T,
    ) -> Option<T> {
        if !self.has_new_row() {
            return Some(name(&Context::default().row));
        }
        if last.is_none_or(|(encoded, _)| !self.rest.starts_with(encoded)) {
            let mut after = self.rest;
            let row = wire::take(&mut after).ok()?;
            *last = Some((&self.rest[..self.rest.len() - after.len()], name(&row)));
        }
        let (encoded, named) = (*last)?;
        self.rest = &self.rest[encoded.len()..];
        Some(named)
    }
}
