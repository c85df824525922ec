//! Working out the versions and records that redos imply, from their locks and their `outcomes`.
//!
//! A replica that applies a redo only copies its bytes to the end of a *tape*, which begins with the segments that the
//! replica had before. The engine's writer reads each range's tape in one pass, on its own thread.
//!
//! ```text
//! tape   part | part | ...
//! part   length of the segment: u32 | length of the outcomes: u32 | segment | outcomes
//! ```

use tally_storage::{ChangeSource, KeptName, PackedKey, SharedRow, Sorter};
use tally_types::{Attempt, prefetch, wire::Malformed};

use super::{
    Locks, OutcomeLayout,
    log::{MAX_REACH, MAX_REACH_BYTES},
    outcomes,
    segment::{Addition, Decoder, Memo, ParsedChange},
};

/// About the least that a transfer's locks take, with their removals.
const LOCK_BYTES: usize = 14;
/// Another core wrote the tape, so the reader fetches this far ahead.
const PREFETCH_BYTES: usize = 1024;

/// The implied changes of consecutive redos of one range.
#[derive(Debug, Default)]
pub struct ImpliedChanges {
    /// Empty until some redo has outcomes.
    tape: Vec<u8>,
    parts: usize,
    /// No outcome refers to a lock in so many of the first parts.
    unwanted_parts: usize,
    bytes: usize,
    /// The room that the tape is likely to need.
    room: usize,
}

impl ImpliedChanges {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.parts == 0
    }

    /// Takes them all, and gets ready for about as many again.
    pub fn take(&mut self) -> Self {
        let room = (self.tape.len() / 4 * 5).min(MAX_REACH_BYTES);
        std::mem::replace(self, Self { room, ..Self::default() })
    }

    /// Adds a redo that is about to be applied to `locks`.
    pub(crate) fn add(
        &mut self,
        locks: &Locks,
        [segment, spent, outcomes]: [&[u8]; 3],
        layout: OutcomeLayout,
    ) {
        if self.is_empty() {
            self.tape.reserve(self.room);
            locks.0.last(MAX_REACH, MAX_REACH_BYTES).for_each(|earlier| self.push(earlier, &[]));
            self.unwanted_parts = self.parts;
        }
        self.unwanted_parts = self.unwanted_parts.min(self.parts.saturating_sub(layout.reach));
        self.bytes = self.bytes.saturating_add(layout.implied_bytes);
        if spent.is_empty() {
            self.push(segment, outcomes);
        } else {
            self.push(spent, outcomes);
            self.pass(segment);
        }
    }

    /// Adds a segment that implies nothing itself.
    #[inline]
    pub(crate) fn pass(&mut self, segment: &[u8]) {
        if !self.is_empty() && !segment.is_empty() {
            self.push(segment, &[]);
        }
    }

    fn push(&mut self, segment: &[u8], outcomes: &[u8]) {
        let length = |it: &[u8]| u32::try_from(it.len()).expect("a redo is smaller").to_le_bytes();
        self.tape.extend_from_slice([length(segment), length(outcomes)].as_flattened());
        self.tape.extend_from_slice(segment);
        self.tape.extend_from_slice(outcomes);
        self.parts += 1;
    }

    /// The parts that must be read.
    fn wanted_parts(&self) -> impl Iterator<Item = Part<'_>> {
        let mut rest = &self.tape[..];
        let parts = std::iter::from_fn(move || {
            let (lengths, bytes) = rest.split_first_chunk::<8>()?;
            let length = |which: usize| u32::from_le_bytes(lengths.as_chunks().0[which]) as usize;
            rest = &bytes[length(0) + length(1)..];
            Some(Part { bytes, segment_bytes: length(0), outcome_bytes: length(1) })
        });
        parts.skip(self.unwanted_parts)
    }
}

struct Part<'a> {
    /// The tape from its segment on. Numbers are read quickest if more bytes follow them.
    bytes: &'a [u8],
    segment_bytes: usize,
    outcome_bytes: usize,
}

impl ChangeSource for ImpliedChanges {
    fn bytes(&self) -> usize {
        self.bytes
    }

    fn add_to(&self, batch: &mut Sorter) -> Result<(), Malformed> {
        let mut reader = Reader::default();
        reader.locks.reserve(self.tape.len() / LOCK_BYTES);
        let mut fetched = 0;
        for part in self.wanted_parts() {
            let end = self.tape.len() - part.bytes.len() + part.segment_bytes + part.outcome_bytes;
            let ahead = self.tape.len().min(end + PREFETCH_BYTES);
            prefetch(&self.tape[fetched.max(ahead.saturating_sub(4 * PREFETCH_BYTES))..ahead]);
            fetched = ahead;
            reader.read(part, batch).ok_or(Malformed::Id)?;
        }
        Ok(())
    }
}

/// As much of a lock as its implied change needs.
struct Lock<'a> {
    id: PackedKey<KeptName>,
    terms: Terms<'a>,
}

enum Terms<'a> {
    Addition(Addition),
    StagingRecord(Attempt, Memo<'a>),
    ImpliesNothing,
}

#[derive(Default)]
struct Reader<'a> {
    decoder: Decoder,
    /// The locks of the tape so far, by number.
    locks: Vec<Lock<'a>>,
    long_names: Vec<u8>,
    /// The last row that an outcome had, as that encoded it. Nearly every redo begins with the same one.
    row: Option<(&'a [u8], SharedRow)>,
    scratch: Vec<u8>,
}

impl<'a> Reader<'a> {
    fn read(&mut self, part: Part<'a>, batch: &mut Sorter) -> Option<()> {
        let Part { bytes, segment_bytes, outcome_bytes } = part;
        let Some(mut rest) = self.decoder.open(&bytes[..segment_bytes]).map(|_| &bytes[1..]) else {
            // It is of format 9, and so was inherited. No outcome refers to a lock that old.
            self.locks.clear();
            return (outcome_bytes == 0).then_some(());
        };
        let after = &bytes[segment_bytes..];
        let (mut outcomes, mut row) = (outcomes::Decoder::new(after), None);
        while rest.len() > after.len() {
            let terms = match self.decoder.change(&mut rest, None)? {
                ParsedChange::Addition(addition) => Terms::Addition(addition),
                ParsedChange::StagingRecord(memo) => {
                    Terms::StagingRecord(self.decoder.attempt(), memo)
                }
                ParsedChange::Intent => Terms::ImpliesNothing,
                ParsedChange::Removal { age } => {
                    if outcome_bytes > 0 && outcomes.advance()? {
                        self.imply(age, (&mut outcomes, &mut row), batch)?;
                    }
                    continue;
                }
            };
            self.locks.push(Lock { id: self.decoder.id(&mut self.long_names), terms });
        }
        let is_whole = rest.len() == after.len() && outcomes.left() + outcome_bytes == after.len();
        is_whole.then_some(())
    }

    /// `row` is that of the redo's last version.
    #[inline(always)]
    fn imply(
        &mut self,
        age: u64,
        (outcomes, row): (&mut outcomes::Decoder<'a>, &mut Option<SharedRow>),
        batch: &mut Sorter,
    ) -> Option<()> {
        let Lock { id, terms } = self.locks.get(self.locks.len().checked_sub(age as usize)?)?;
        let id = id.recall(&self.long_names);
        match *terms {
            Terms::Addition(ref addition @ Addition { prepared, delta, .. }) => {
                let (time, total) = (outcomes.time(prepared)?, outcomes.total(delta));
                if outcomes.has_new_row() || row.is_none() {
                    *row = Some(outcomes.row(&mut self.row, |row| batch.share_row(row))?);
                }
                let key = PackedKey::of_rank(addition.rank(), addition.length(), &mut self.scratch);
                batch.add_version((key, time), ((*row)?, total), delta, id);
            }
            Terms::StagingRecord(attempt, Memo { bytes, owner_place }) => {
                let time = outcomes.time(attempt.began)?;
                batch.add_record((id, time), attempt, (bytes, owner_place));
            }
            Terms::ImpliesNothing => return None,
        }
        Some(())
    }
}

#[cfg(test)]
mod tests;
