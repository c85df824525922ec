//! Working out the versions and records that redos imply, from their locks and their `outcomes`.
//!
//! A replica that applies a redo only notes which segments that takes. The engine's writer reads them later, on
//! its own thread, and reads each segment once for all of a range's redos in its batch.

use std::collections::VecDeque;

use bytes::Bytes;
use tally_storage::{Body, ChangeSource, Packed, PackedKey, varint};
use tally_types::{Attempt, Outcome, prefetch, wire::Malformed};

use super::{
    Locks, outcomes,
    segment::{Addition, Decoder, Memo, ParsedChange},
};

/// The implied changes of some redos of one range.
#[derive(Debug, Default)]
pub struct ImpliedChanges {
    chains: Vec<Chain>,
    bytes: usize,
}

/// Segments that follow one another in the log, each with the outcomes that are wanted of it, if any.
type Chain = VecDeque<(Bytes, Bytes)>;

impl ImpliedChanges {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.chains.is_empty()
    }

    /// Adds a redo, which is about to be applied to `locks`. Its changes take about so many `bytes`, and come from its
    /// own `segment` and from the last `reach` of those before it.
    pub(crate) fn add(
        &mut self,
        (locks, reach): (&Locks, usize),
        segment: Bytes,
        outcomes: Bytes,
        bytes: usize,
    ) {
        self.bytes = self.bytes.saturating_add(bytes);
        let kept = &locks.0;
        let first = kept.len().saturating_sub(reach);
        // The chain keeps its segments alive, so no other can have the same address.
        let last = self.chains.last().and_then(Chain::back).map(|(last, _)| last.as_ptr());
        let mut candidates = first.saturating_sub(1)..kept.len();
        let end = match candidates.rfind(|place| Some(kept[*place].as_ptr()) == last) {
            Some(place) => place + 1,
            None => {
                self.chains.push(Chain::new());
                first
            }
        };
        let chain = self.chains.last_mut().expect("there is one by now");
        let unwanted = |segment: &Bytes| (segment.clone(), Bytes::new());
        for earlier in kept.range(first..end.saturating_sub(chain.len()).max(first)).rev() {
            chain.push_front(unwanted(earlier));
        }
        chain.extend(kept.range(end..).map(unwanted));
        chain.push_back((segment, outcomes));
    }
}

impl ChangeSource for ImpliedChanges {
    fn bytes(&self) -> usize {
        self.bytes
    }

    fn for_each(&self, take: &mut dyn FnMut(&[u8], &Packed)) -> Result<(), Malformed> {
        let mut reader = Reader::default();
        for chain in &self.chains {
            reader.locks.clear();
            reader.names.clear();
            reader.locks.reserve(chain.iter().map(|it| it.0.len()).sum::<usize>() / LOCK_BYTES);
            chain.iter().take(PREFETCH_DISTANCE).for_each(prefetch_redo);
            for (place, (segment, outcomes)) in chain.iter().enumerate() {
                chain.get(place + PREFETCH_DISTANCE).into_iter().for_each(prefetch_redo);
                reader.read(segment, outcomes, take).ok_or(Malformed::Id)?;
            }
        }
        Ok(())
    }
}

/// Another core wrote the segments, each in a place of its own. So their starts are fetched this many ahead.
const PREFETCH_DISTANCE: usize = 2;
const PREFETCH_BYTES: usize = 1024;

fn prefetch_redo((segment, outcomes): &(Bytes, Bytes)) {
    for bytes in [segment, outcomes] {
        prefetch(&bytes[..bytes.len().min(PREFETCH_BYTES)]);
    }
}

/// About the least that a transfer's locks take, with their removals.
const LOCK_BYTES: usize = 14;

/// As much of a lock as its implied change needs.
struct Lock<'a> {
    /// With the bounds of its name in [`Reader::names`].
    id: PackedKey<(usize, usize)>,
    terms: Terms<'a>,
}

enum Terms<'a> {
    Addition(Addition),
    StagingRecord(Attempt, Memo<'a>),
    ImpliesNothing,
}

#[derive(Default)]
struct Reader<'a> {
    decoder: Decoder<'a>,
    /// The locks of the chain so far, by number.
    locks: Vec<Lock<'a>>,
    names: Vec<u8>,
    scratch: Vec<u8>,
}

impl<'a> Reader<'a> {
    fn read(
        &mut self,
        segment: &'a [u8],
        outcomes: &[u8],
        take: &mut dyn FnMut(&[u8], &Packed),
    ) -> Option<()> {
        self.decoder.open(segment)?;
        let mut outcomes = (!outcomes.is_empty()).then(|| outcomes::Decoder::new(outcomes));
        while !self.decoder.is_finished() {
            let terms = match self.decoder.change(None)? {
                ParsedChange::Addition(addition) => Terms::Addition(addition),
                ParsedChange::StagingRecord(memo) => {
                    Terms::StagingRecord(self.decoder.attempt(), memo)
                }
                ParsedChange::Intent => Terms::ImpliesNothing,
                ParsedChange::Removal { age } => {
                    if let Some(outcomes) = &mut outcomes
                        && outcomes.advance()?
                    {
                        self.imply(age, outcomes, take)?;
                    }
                    continue;
                }
            };
            let (PackedKey { owner, shape, name }, start) = (self.decoder.id(), self.names.len());
            varint::put_bytes(&mut self.names, name);
            let id = PackedKey { owner, shape, name: (start, self.names.len()) };
            self.locks.push(Lock { id, terms });
        }
        outcomes.is_none_or(|it| it.is_finished()).then_some(())
    }

    #[inline]
    fn imply(
        &mut self,
        age: u64,
        outcomes: &mut outcomes::Decoder,
        take: &mut dyn FnMut(&[u8], &Packed),
    ) -> Option<()> {
        let number = self.locks.len().checked_sub(age.try_into().ok()?)?;
        let Lock { id: PackedKey { owner, shape, name: (start, end) }, terms } =
            self.locks.get(number)?;
        let id = PackedKey { owner: *owner, shape: *shape, name: &self.names[*start..*end] };
        match *terms {
            Terms::Addition(ref addition @ Addition { prepared, delta, .. }) => {
                let (time, row) = (outcomes.time(prepared)?, outcomes.row(delta)?);
                let (total, cause, key) = (row.total, Some(id), addition.row());
                let body = Body::Version { row: Some(row), total, delta, cause, tied: &[] };
                take(key, &Packed { key: PackedKey::new(key, &mut self.scratch), time, body });
            }
            Terms::StagingRecord(attempt, Memo { bytes: memo, owner_place }) => {
                let (time, outcome) = (outcomes.time(attempt.began)?, &Outcome::Committed);
                let body = Body::Record { attempt, outcome, memo, owner_place };
                id.unpack(&mut self.scratch);
                take(&self.scratch, &Packed { key: id, time, body });
            }
            Terms::ImpliesNothing => return None,
        }
        Some(())
    }
}

#[cfg(test)]
mod tests;
