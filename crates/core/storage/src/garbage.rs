//! MVCC garbage collection: which versions can be removed. Every engine must decide this alike.

use serde::{Deserialize, Serialize};
use tally_types::{Head, Key, Position, Timestamp};

use crate::Answer;

/// A search stops at the next row once it has passed this many versions.
const MAX_PASSED: u32 = 1 << 16;
/// About what a [`Garbage`] takes in the log, besides its key.
const OVERHEAD: usize = 16;

/// A version that no read at or above some horizon needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Garbage {
    /// Its row.
    pub key: Key,
    /// Its timestamp.
    pub written: Timestamp,
    /// The length of its value, by which an engine can tell when to rewrite its files.
    pub bytes: usize,
    /// Whether the version is a tombstone and the last trace of its row.
    pub is_head: bool,
}

/// Picks the garbage out of a span's versions, which it is shown in order.
///
/// A row keeps its newest version at or below the horizon, and all versions above. If that version
/// is a tombstone with nothing above it, the tombstone is removed too, but never before the
/// versions that it hides.
#[derive(Debug)]
pub struct Sieve {
    horizon: Timestamp,
    room: usize,
    passed: u32,
    found: Vec<Garbage>,
    /// The row being passed.
    key: Option<Key>,
    /// Whether that row's version as of the horizon has been passed, so that its remaining versions
    /// are garbage.
    hidden: bool,
    tombstone: Option<Garbage>,
}

impl Sieve {
    /// For a search from `start`.
    pub fn new(start: &Position, horizon: Timestamp, max_bytes: usize) -> Self {
        // A search stops inside a history only where the rest of it is hidden.
        let hidden = start.at != Timestamp::MAX;
        let (key, room) = (hidden.then(|| start.key.clone()), max_bytes.max(1));
        Self { horizon, room, passed: 0, found: Vec::new(), key, hidden, tombstone: None }
    }

    /// Takes in a version, or else returns the position to go on from in another search.
    pub fn add(&mut self, key: &Key, head: &Head) -> Option<Position> {
        let is_newest = self.key.as_ref() != Some(key);
        if is_newest {
            self.end_row();
            if self.room == 0 || self.passed >= MAX_PASSED {
                return Some(Position::of(key.clone()));
            }
            (self.key, self.hidden) = (Some(key.clone()), false);
        } else if self.hidden && self.room == 0 {
            self.tombstone = None;
            return Some(Position { key: key.clone(), at: head.written });
        }
        self.passed += 1;
        let bytes = head.row.as_ref().map_or(0, |row| row.value.len());
        let garbage = |is_head| Garbage { key: key.clone(), written: head.written, bytes, is_head };
        if self.hidden {
            self.list(garbage(false));
        } else if head.written <= self.horizon {
            self.hidden = true;
            self.tombstone = (is_newest && head.row.is_none()).then(|| garbage(true));
        }
        None
    }

    /// The search's result, given where it stopped.
    pub fn finish(mut self, next: Option<Position>) -> Answer {
        self.end_row();
        Answer::Garbage { found: self.found, next }
    }

    fn end_row(&mut self) {
        if let Some(tombstone) = self.tombstone.take() {
            self.list(tombstone);
        }
    }

    fn list(&mut self, garbage: Garbage) {
        self.room = self.room.saturating_sub(garbage.key.len() + OVERHEAD);
        self.found.push(garbage);
    }
}

#[cfg(test)]
mod tests {
    use tally_types::{Row, Value};

    use super::*;

    /// Sifts one row's versions, newest first, up to a horizon of 10. Negative ones are tombstones.
    fn sift(versions: &[i64], max_bytes: usize) -> Vec<u64> {
        let key = Key::new(b"k");
        let mut sieve = Sieve::new(&Position::of(key.clone()), Timestamp(10), max_bytes);
        let next = versions.iter().find_map(|version| {
            let row = (*version > 0).then(|| Row::new(Value::default(), 0, 0));
            sieve.add(&key, &Head { written: Timestamp(version.unsigned_abs()), row })
        });
        let Answer::Garbage { found, .. } = sieve.finish(next) else { unreachable!() };
        found.iter().map(|garbage| garbage.written.0).collect()
    }

    #[test]
    fn the_version_as_of_the_horizon_stays() {
        assert_eq!(sift(&[12, 10, 7, -5, 3], 1000), [7, 5, 3]);
        assert!(sift(&[12, 11, 3], 1000).is_empty());
        assert_eq!(sift(&[12, -9, 3], 1000), [3]);
    }

    #[test]
    fn a_tombstone_goes_only_with_all_that_it_hides() {
        assert_eq!(sift(&[-9, 7, 3], 1000), [7, 3, 9]);
        assert_eq!(sift(&[-9, 7, 3], 1), [7]);
        assert_eq!(sift(&[-11, 7, 3], 1000), [3]);
    }
}
