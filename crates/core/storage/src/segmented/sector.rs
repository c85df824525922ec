//! Sectors, each of which says by itself which segment wrote it, and whether it is still sound.
//!
//! Every sector ends with a tag and a checksum, so users' data cannot pass for a batch. An *offset*
//! counts only the bytes before those, from the start of the file.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use super::folder::{Access, File, FileKind, Folder, PAGE, Pages};
use crate::{Error, Result};

/// The least that any disk writes whole.
pub const SECTOR: usize = 512;
/// What a sector has room for.
pub const PAYLOAD: usize = SECTOR - 8;
const SECTORS_PER_PAGE: usize = PAGE / SECTOR;
/// Set in the tag of a batch's first sector. The other bits are the stamp.
const STARTS_BATCH: u32 = 1;
/// The tag of a sector that no segment has used.
const BLANK: u32 = 0;

/// The tag of the sectors of the segment with this sequence number.
fn stamp(sequence: u64) -> u32 {
    (sequence % u64::from(u32::MAX >> 1) + 1) as u32 * 2
}

/// It covers the sector's place too, and is never that of a sector of zeros.
fn checksum(sector: &[u8; SECTOR], number: usize) -> [u8; 4] {
    let hash = xxh3_64(&sector[..PAYLOAD + 4]) as u32 ^ number as u32;
    hash.max(1).to_le_bytes()
}

fn seal(bytes: &mut [u8], first: usize, tag: impl Fn(usize) -> u32) {
    for (number, sector) in (first..).zip(bytes.as_chunks_mut().0) {
        sector[PAYLOAD..PAYLOAD + 4].copy_from_slice(&tag(number).to_le_bytes());
        let checksum = checksum(sector, number);
        sector[PAYLOAD + 4..].copy_from_slice(&checksum);
    }
}

/// Ends each sector of a batch that is to start at sector `first` of a segment.
pub fn seal_batch(bytes: &mut [u8], first: usize, sequence: u64) {
    let stamp = stamp(sequence);
    seal(bytes, first, |number| if number == first { stamp | STARTS_BATCH } else { stamp });
}

/// Ends each of the sectors that fill a new file, from sector `first` on.
pub fn seal_blanks(bytes: &mut [u8], first: usize) {
    seal(bytes, first, |_| BLANK);
}

/// Copies `payload` into the sectors of `bytes`, at `offset`. Returns the offset after it.
pub fn put(bytes: &mut [u8], mut offset: usize, mut payload: &[u8]) -> usize {
    while !payload.is_empty() {
        let (part, rest) = payload.split_at(payload.len().min(PAYLOAD - offset % PAYLOAD));
        bytes[offset / PAYLOAD * SECTOR + offset % PAYLOAD..][..part.len()].copy_from_slice(part);
        (offset, payload) = (offset + part.len(), rest);
    }
    offset
}

/// The sectors that hold these offsets.
pub fn holding(offsets: &Range<usize>) -> Range<usize> {
    offsets.start / PAYLOAD..offsets.end.div_ceil(PAYLOAD)
}

/// What one copy has in a sector. A later state says more than an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum State {
    /// The disk failed to read it, which says nothing of what it holds.
    Unreadable,
    /// It fails its checksum, or the file lacks it.
    Bad,
    /// It is as it was before the segment began.
    Old,
    /// It has a later part of one of the segment's batches.
    Continues,
    /// It has the start of one.
    Starts,
}

impl State {
    fn of(sector: &[u8; SECTOR], number: usize, stamp: Option<u32>) -> Self {
        let tag = u32::from_le_bytes(*sector[PAYLOAD..].first_chunk().expect("it has room"));
        let is_wanted = stamp.map_or(tag != BLANK, |stamp| tag & !STARTS_BATCH == stamp);
        match (is_wanted, tag & STARTS_BATCH) {
            _ if sector[PAYLOAD + 4..] != checksum(sector, number) => Self::Bad,
            (false, _) => Self::Old,
            (true, 0) => Self::Continues,
            (true, _) => Self::Starts,
        }
    }

    pub fn is_written(self) -> bool {
        self >= Self::Continues
    }
}

/// A stretch of a segment, as read from one copy, or as the better of each sector of both.
pub struct Sectors {
    first: usize,
    bytes: Pages,
    /// Each sector's state in the better copy, and in the worse.
    states: Vec<(State, State)>,
    /// Why some are [`State::Unreadable`].
    failure: Option<String>,
}

impl Sectors {
    /// Reads one copy. With no `sequence`, the sectors of any segment count as written.
    pub fn read(file: Option<&impl File>, numbers: Range<usize>, sequence: Option<u64>) -> Self {
        let (first, mut bytes) = (numbers.start, Pages::zeroed(numbers.len() * SECTOR));
        let read = |buffer: &mut [u8], number: usize| {
            file.map_or(Ok(0), |file| file.read(buffer, (number * SECTOR) as u64))
        };
        let (mut unreadable, mut failure) = (Vec::new(), None);
        if read(&mut bytes, first).is_err() {
            for (place, page) in (0..).step_by(SECTORS_PER_PAGE).zip(bytes.chunks_mut(PAGE)) {
                if let Err(error) = read(page, first + place) {
                    unreadable.push(place..place + page.len() / SECTOR);
                    failure = Some(error.to_string());
                }
            }
        }
        let stamp = sequence.map(stamp);
        let judge = |(number, sector)| State::of(sector, number, stamp);
        let states = numbers.zip(bytes.as_chunks().0).map(judge).map(|state| (state, state));
        let mut states = Vec::from_iter(states);
        for page in unreadable {
            states[page].fill((State::Unreadable, State::Unreadable));
        }
        Self { first, bytes, states, failure }
    }

    /// Reads at least these sectors of both copies of a file, from the disk itself.
    pub fn read_both(
        folder: &impl Folder,
        file: u32,
        numbers: Range<usize>,
        sequence: Option<u64>,
    ) -> Result<Self> {
        let start = numbers.start - numbers.start % SECTORS_PER_PAGE;
        let numbers = start..numbers.end.next_multiple_of(SECTORS_PER_PAGE);
        let [first, second] = FileKind::Segment(file).copies().map(|name| -> Result<_> {
            Ok(Self::read(folder.open(name, Access::Direct)?.as_ref(), numbers.clone(), sequence))
        });
        let (mut both, second) = (first?, second?);
        let sectors = both.bytes.chunks_mut(SECTOR).zip(second.bytes.chunks(SECTOR));
        for ((own, other), (states, &(state, _))) in
            sectors.zip(both.states.iter_mut().zip(&second.states))
        {
            if state > states.0 {
                own.copy_from_slice(other);
            }
            *states = (states.0.max(state), states.1.min(state));
        }
        both.failure = both.failure.or(second.failure);
        Ok(both)
    }

    /// The numbers of its sectors.
    pub fn numbers(&self) -> Range<usize> {
        self.first..self.first + self.states.len()
    }

    /// The states of those of these sectors that it has, in the better copy and in the worse.
    pub fn states(&self, numbers: Range<usize>) -> &[(State, State)] {
        let place = |number: usize| (number - self.first).min(self.states.len());
        &self.states[place(numbers.start)..place(numbers.end)]
    }

    /// Whether it has all these sectors as the segment wrote them.
    pub fn has(&self, numbers: Range<usize>) -> bool {
        numbers.end <= self.numbers().end
            && self.states(numbers).iter().all(|(better, _)| better.is_written())
    }

    /// The first sector from `from` on that starts a batch.
    pub fn next_batch(&self, from: usize) -> Option<usize> {
        let states = self.states(from..usize::MAX);
        Some(from + states.iter().position(|(better, _)| *better == State::Starts)?)
    }

    /// Fails if a read that failed may be the reason why it lacks some of these sectors.
    pub fn check_readable(&self, numbers: Range<usize>) -> Result<()> {
        let is_unknown = |it: &(State, State)| !it.0.is_written() && it.1 == State::Unreadable;
        match &self.failure {
            Some(why) if self.states(numbers).iter().any(is_unknown) => Err(Error::Io(why.clone())),
            _ => Ok(()),
        }
    }

    /// The bytes at these offsets, if it has them.
    pub fn payload(&self, offsets: Range<usize>) -> Option<Vec<u8>> {
        if !self.has(holding(&offsets)) {
            return None;
        }
        let mut payload = Vec::with_capacity(offsets.len());
        for number in holding(&offsets) {
            let start = number * PAYLOAD;
            let part = offsets.start.saturating_sub(start)..(offsets.end - start).min(PAYLOAD);
            payload.extend_from_slice(&self.raw(number..number + 1)[part]);
        }
        Some(payload)
    }

    /// These sectors, as they are on the disk.
    pub fn raw(&self, numbers: Range<usize>) -> &[u8] {
        &self.bytes[(numbers.start - self.first) * SECTOR..][..numbers.len() * SECTOR]
    }
}
