//! The encoding of one redo's changes to locks.
//!
//! Locks would be most of the log if each change spelled out its keys and timestamps, and the disk's
//! bandwidth bounds a busy node. So each change says only how it differs from those before it. No segment needs
//! another's bytes.
//!
//! ```text
//! segment          MARK | changes
//! removal          change in the lock's number * 2 + 1
//! intent           flags | transaction | row, unless OWN_ROW | delay, if DELAYED | action
//! staging record   flags | transaction | memo | count, unless in the flags | rows, but for an OWN_ROW
//!
//! transaction      nothing, if it is the last one again; otherwise
//!                  id | slots since its source's last attempt     if the flags name a source
//!                  id | change in timestamp | incarnation         if they say NEW_SOURCE
//! id               as the engine's pages pack it
//! row              change in owner * 4 + NEAR
//!                  place of its owner in the memo * 4 + IN_MEMO
//!                  (length of the rest * 16 + length of the shared prefix) * 4 + SPELLED | the rest
//! memo             length * 8 + place from which the id's owner was cut, or 7 | bytes
//! ```
//!
//! Flags take a byte, and numbers are varints. A *source* is a coordinator's process that the segment has named
//! before. A key's *owner* is the number in its second to ninth bytes, which for the ledger is an account. The
//! first two forms of a row say that it differs from the last row only in that.

mod decoder;
mod format9;

use tally_storage::IdCodec;
use tally_types::{Action, Attempt, Key, TimestampLane, Value, prefetch_spare, wire};

pub(super) use self::decoder::{Addition, Decoder, Memo, ParsedChange, decode};
use super::{Intent, StagingRecord};

/// Begins a segment. In format 9, that would be a removal of no lock.
const MARK: u8 = 1;

const REMOVAL: u8 = 1;
const STAGING_RECORD: u8 = 1 << 1;
/// Three bits have the number of the transaction's source, or one of the next two.
const SOURCE_SHIFT: u32 = 2;
const NEW_SOURCE: u8 = 6;
const SAME_TRANSACTION: u8 = 7;
/// The first row has the id's owner, and is otherwise like the last row.
const OWN_ROW: u8 = 1 << 5;
/// The intent was prepared above its attempt's timestamp.
const DELAYED: u8 = 1 << 6;
/// The intent's action is an [`Action::Add`], of which only the amount follows.
const ADDS: u8 = 1 << 7;
/// A staging record has its count of rows in those two bits instead, if that fits, and otherwise zero.
const COUNT_SHIFT: u32 = 6;

const ROW_FORMS: u64 = 4;
const NEAR: u64 = 0;
const IN_MEMO: u64 = 1;
const SPELLED: u64 = 2;
/// Only a key that fits in its [rank](Key::rank) has the short forms.
pub(super) const MAX_SHORT_ROW_BYTES: usize = size_of::<u128>();
/// A row shares fewer bytes than this with the row before it.
const PREFIX_LIMIT: usize = 16;
/// Owners are looked for only at the start of a memo: the id's in fewer places than the rows'.
const CUT_PLACES: usize = 8;
const UNCUT: usize = CUT_PLACES - 1;
const ROW_PLACES: usize = 32;

/// One source's timestamps differ by multiples of this, unless it has changed its lane.
const SLOT: i64 = TimestampLane::COUNT as i64;
/// Where a key's [rank](Key::rank) has its owner.
const OWNER_SHIFT: u32 = 56;

#[derive(Debug)]
pub(super) enum LockChange {
    AddIntent(Attempt, Key, Intent),
    Stage(Key, StagingRecord),
    /// The lock that was added last has the age 1.
    Remove {
        age: u64,
    },
}

/// What the changes so far have said. The encoder and the decoder keep it alike.
#[derive(Debug, Default)]
struct Context {
    /// The last transaction: its id's owner, and its attempt.
    owner: u64,
    attempt: Option<Attempt>,
    /// Each source's last attempt. A new source takes the place of the one that was named longest ago.
    sources: [Option<Attempt>; NEW_SOURCE as usize],
    sources_named: usize,
    /// The last row's first bytes, and its length.
    row_rank: u128,
    row_length: usize,
    /// The owner of the last intent's row. All intents lie in one range, so their owners are near each other.
    near: u64,
    /// The age that the lock which was removed last would have by now.
    removed_age: u64,
}

impl Context {
    #[inline]
    fn last_began(&self) -> u64 {
        self.attempt.map_or(0, |attempt| attempt.began.0)
    }

    /// Takes the id's owner, and a way to get its rank.
    #[inline(always)]
    fn note_transaction(
        &mut self,
        (owner, rank): (u64, impl FnOnce() -> u128),
        attempt: Attempt,
        source: Option<usize>,
    ) {
        let source = source.unwrap_or_else(|| {
            self.sources_named += 1;
            self.sources_named % self.sources.len()
        });
        self.sources[source] = Some(attempt);
        if self.row_length == 0 {
            // The first row is likely to begin as its id does.
            self.row_rank = rank();
        }
        (self.owner, self.attempt) = (owner, Some(attempt));
    }

    #[inline]
    fn note_row(&mut self, row: &Key) {
        (self.row_rank, self.row_length) = (row.rank(), row.len());
    }

    /// The rank that the last row would have with this owner.
    #[inline]
    fn rank_with(&self, owner: u64) -> u128 {
        self.row_rank & !(u128::from(u64::MAX) << OWNER_SHIFT) | u128::from(owner) << OWNER_SHIFT
    }

    /// Whether the row differs from the last only in its owner, and its rank has all of it.
    #[inline]
    fn is_alike(&self, row: &Key) -> bool {
        row.len() <= MAX_SHORT_ROW_BYTES
            && (row.rank(), row.len()) == (self.rank_with(owner(row)), self.row_length)
    }
}

#[inline]
fn owner(key: &Key) -> u64 {
    (key.rank() >> OWNER_SHIFT) as u64
}

/// Maps small numbers of either sign to small numbers.
#[inline]
pub(super) fn zigzag(difference: u64) -> u64 {
    difference << 1 ^ (difference.cast_signed() >> 63).cast_unsigned()
}

#[inline]
pub(super) fn unzigzag(number: u64) -> u64 {
    number >> 1 ^ (number & 1).wrapping_neg()
}

/// Where the first `places` of a memo have `number` as a varint, and where that ends.
fn find_varint(memo: &[u8], places: usize, number: u64) -> Option<(usize, usize)> {
    (0..places.min(memo.len())).find_map(|start| {
        let (mut rest, mut end) = (number, start);
        while rest >= 0x80 && memo.get(end) == Some(&(rest as u8 | 0x80)) {
            (rest, end) = (rest >> 7, end + 1);
        }
        (rest < 0x80 && memo.get(end) == Some(&(rest as u8))).then_some((start, end + 1))
    })
}

#[derive(Debug, Default)]
pub(super) struct Encoder {
    bytes: Vec<u8>,
    context: Context,
    last_id: Key,
    ids: IdCodec,
}

impl Encoder {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn prefetch_end(&mut self) {
        prefetch_spare(&mut self.bytes);
    }

    /// Begins another segment, in a buffer of at most this capacity.
    pub fn clear(&mut self, capacity: usize) {
        self.bytes.clear();
        self.bytes.shrink_to(capacity);
        self.context = Context::default();
        self.ids.reset();
    }

    pub fn remove(&mut self, age: u64) {
        self.begin_change();
        let change = zigzag(age.wrapping_sub(self.context.removed_age));
        self.number(change << 1 | u64::from(REMOVAL));
        self.context.removed_age = age;
    }

    pub fn add_intent(&mut self, attempt: Attempt, key: &Key, intent: &Intent) {
        let flags = self.begin_addition(&intent.id, attempt);
        self.bytes[flags] |= self.first_row(key, &[]);
        self.context.near = owner(key);
        if intent.prepared != attempt.began {
            self.bytes[flags] |= DELAYED;
            self.number(intent.prepared.0.wrapping_sub(attempt.began.0));
        }
        if let Action::Add(amount) = intent.action {
            self.bytes[flags] |= ADDS;
            self.number(zigzag(amount.cast_unsigned()));
        } else {
            wire::append(&intent.action, &mut self.bytes);
        }
    }

    pub fn stage<'a>(
        &mut self,
        id: &Key,
        attempt: Attempt,
        memo: &Value,
        mut rows: impl ExactSizeIterator<Item = &'a Key>,
    ) {
        let flags = self.begin_addition(id, attempt);
        self.bytes[flags] |= STAGING_RECORD;
        self.memo(memo, owner(id));
        match rows.len() {
            count @ 1..=3 => self.bytes[flags] |= (count as u8) << COUNT_SHIFT,
            count => self.number(count as u64),
        }
        if let Some(first) = rows.next() {
            self.bytes[flags] |= self.first_row(first, memo);
        }
        rows.for_each(|row| self.row(row, memo));
    }

    fn number(&mut self, number: u64) {
        wire::append_varint(number, &mut self.bytes);
    }

    fn begin_change(&mut self) {
        if self.bytes.is_empty() {
            self.bytes.push(MARK);
        }
    }

    /// Writes the flags and the transaction, and returns where the flags are.
    fn begin_addition(&mut self, id: &Key, attempt: Attempt) -> usize {
        self.begin_change();
        self.context.removed_age += 1;
        let flags = self.bytes.len();
        if self.context.attempt == Some(attempt) && self.last_id == *id {
            self.bytes.push(SAME_TRANSACTION << SOURCE_SHIFT);
            return flags;
        }
        let known = self.context.sources.iter().enumerate().find_map(|(source, last)| {
            let last = last.filter(|last| last.incarnation == attempt.incarnation)?;
            let since = attempt.began.0.wrapping_sub(last.began.0).cast_signed();
            (since % SLOT == 0).then_some((source, since / SLOT))
        });
        let (source, slots) = known.unzip();
        self.bytes.push(source.map_or(NEW_SOURCE, |source| source as u8) << SOURCE_SHIFT);
        self.ids.write(id, &mut self.bytes);
        if let Some(slots) = slots {
            self.number(zigzag(slots.cast_unsigned()));
        } else {
            self.number(zigzag(attempt.began.0.wrapping_sub(self.context.last_began())));
            self.bytes.extend_from_slice(&attempt.incarnation.to_le_bytes());
        }
        self.context.note_transaction((owner(id), || id.rank()), attempt, source);
        self.last_id.clone_from(id);
        flags
    }

    /// Returns the flags for it.
    fn first_row(&mut self, row: &Key, memo: &[u8]) -> u8 {
        if owner(row) == self.context.owner && self.context.is_alike(row) {
            return OWN_ROW;
        }
        self.row(row, memo);
        0
    }

    fn row(&mut self, row: &Key, memo: &[u8]) {
        if self.context.is_alike(row) {
            if let Some((place, _)) = find_varint(memo, ROW_PLACES, owner(row)) {
                return self.number(place as u64 * ROW_FORMS + IN_MEMO);
            }
            let change = zigzag(owner(row).wrapping_sub(self.context.near));
            if let Some(change) = change.checked_mul(ROW_FORMS) {
                return self.number(change + NEAR);
            }
        }
        let alike = (row.rank() ^ self.context.row_rank).leading_zeros() as usize / 8;
        let (shared, rest) = row.split_at(alike.min(row.len()).min(PREFIX_LIMIT - 1));
        self.number((rest.len() * PREFIX_LIMIT + shared.len()) as u64 * ROW_FORMS + SPELLED);
        self.bytes.extend_from_slice(rest);
        self.context.note_row(row);
    }

    fn memo(&mut self, memo: &[u8], owner: u64) {
        let cut = find_varint(memo, UNCUT, owner);
        let (start, end) = cut.unwrap_or_default();
        let place = cut.map_or(UNCUT, |_| start);
        self.number(((memo.len() - (end - start)) * CUT_PLACES + place) as u64);
        self.bytes.extend_from_slice(&memo[..start]);
        self.bytes.extend_from_slice(&memo[end..]);
    }
}
