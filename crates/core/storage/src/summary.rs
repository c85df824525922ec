//! The arithmetic of scans and measurements, which every engine must do alike.

use std::collections::BTreeMap;

use serde::Serialize;
use tally_types::{
    Head, Key, Position, Record, Row, Scanned, Size, SubtotalWriter, Sum, Timestamp, Value,
    Version, is_collected, wire,
};
use xxhash_rust::xxh3::xxh3_64;

/// A list of rows or versions is full once their values take this much.
pub(crate) const PAGE_BYTES: usize = 1 << 20;
/// A sum does not count this much of each value, so that accounts, whose values are smaller, fill no page.
const SMALL_VALUE_BYTES: usize = 32;

/// How many of the versions fill a page, if they do.
pub fn filling_page(versions: &[Version]) -> Option<usize> {
    let mut bytes = 0;
    let last = versions.iter().position(|version| {
        bytes += version.bytes();
        bytes >= PAGE_BYTES
    });
    last.map(|last| last + 1)
}

/// The first page of the versions.
pub(crate) fn first_page(mut versions: Vec<Version>) -> Vec<Version> {
    versions.truncate(filling_page(&versions).unwrap_or(usize::MAX));
    versions
}

/// Gathers the rows that a scan passes.
#[derive(Debug)]
pub enum Gathered {
    /// How many rows have each value, and the sum of their counters. Then the size of the large values passed.
    Sums(BTreeMap<Value, (u64, i128)>, usize),
    /// The rows themselves, how many are wanted, and the size of their values.
    Rows(Vec<(Key, Head)>, u32, usize),
    /// The sum for each number that keys have.
    Subtotals(SubtotalWriter),
    /// The newest write or deletion.
    LastChange(Timestamp),
}

impl Gathered {
    /// Takes in a row, which was last written at `written`; `None` if that deleted it.
    #[inline]
    pub fn add(&mut self, key: &[u8], written: Timestamp, row: Option<&Row>) {
        match (self, row) {
            (Self::LastChange(last), _) => *last = written.max(*last),
            (_, None) => {}
            (Self::Subtotals(page), Some(row)) => page.add(key, row),
            (Self::Sums(sums, bytes), Some(row)) => {
                *bytes += row.value.len().saturating_sub(SMALL_VALUE_BYTES);
                let (rows, total) = match sums.get_mut(&row.value) {
                    Some(sum) => sum,
                    None => sums.entry(row.value.clone()).or_default(),
                };
                *rows += 1;
                *total += i128::from(row.total);
            }
            (Self::Rows(rows, _, bytes), Some(row)) => {
                *bytes += row.bytes();
                rows.push((Key::new(key), Head { written, row: Some(row.clone()) }));
            }
        }
    }

    /// Whether the scan must stop.
    pub fn is_full(&self) -> bool {
        match self {
            Self::Sums(_, bytes) => *bytes >= PAGE_BYTES,
            Self::Rows(rows, limit, bytes) => rows.len() >= *limit as usize || *bytes >= PAGE_BYTES,
            Self::Subtotals(page) => page.is_full(),
            Self::LastChange(_) => false,
        }
    }

    /// The scan's result.
    pub fn finish(self) -> Scanned {
        let sum = |(value, (rows, total))| Sum { value, rows, total };
        match self {
            Self::Sums(sums, _) => Scanned::Sums(sums.into_iter().map(sum).collect()),
            Self::Rows(rows, ..) => Scanned::Rows(rows),
            Self::Subtotals(page) => Scanned::Subtotals(page.finish()),
            Self::LastChange(last) => Scanned::LastChange(last),
        }
    }
}

/// A wrapping sum of hashes, which depends neither on order nor on where a span was cut.
///
/// Replicas differ in how much garbage they have collected so far. So a row whose old versions are
/// collected counts only as it was at the checksum's timestamp, and a scan must not stop inside
/// that row's history.
#[derive(Debug)]
pub struct Checksum {
    at: Timestamp,
    sum: u64,
    hashed_bytes: u64,
    scratch: Vec<u8>,
    /// The last collected row that has been counted.
    counted: Option<Key>,
}

impl Checksum {
    /// A checksum that leaves out whatever is newer than `at`.
    pub fn up_to(at: Timestamp) -> Self {
        Self { at, sum: 0, hashed_bytes: 0, scratch: Vec::new(), counted: None }
    }

    /// Takes in a version.
    pub fn add_version(&mut self, key: &Key, version: &Version) {
        if is_collected(key) && version.head.written <= self.at {
            let is_hidden = self.counted.replace(key.clone()).as_ref() == Some(key);
            if is_hidden || version.head.row.is_none() {
                return;
            }
        }
        self.add(version.head.written, &(b'v', key, version));
    }

    /// Whether the scan may stop before the next version of `key`.
    pub fn may_stop_at(&self, key: &Key) -> bool {
        self.counted.as_ref() != Some(key)
    }

    /// Takes in a record.
    pub fn add_record(&mut self, key: &Key, record: &Record) {
        self.add(record.timestamp, &(b'r', key, record));
    }

    fn add(&mut self, written: Timestamp, item: &impl Serialize) {
        if written <= self.at {
            self.scratch.clear();
            wire::append(item, &mut self.scratch);
            self.sum = self.sum.wrapping_add(xxh3_64(&self.scratch));
            self.hashed_bytes += self.scratch.len() as u64;
        }
    }

    /// The size of the encodings of what it has counted.
    pub fn hashed_bytes(&self) -> u64 {
        self.hashed_bytes
    }

    /// The sum so far.
    pub fn sum(&self) -> u64 {
        self.sum
    }

    /// The scan's result.
    pub fn finish(self) -> Scanned {
        Scanned::Checksum(self.sum)
    }
}

/// Estimates a span's size and middle from all or some of its versions and records. `items` has
/// their positions, in order, each with the bytes that it stands for.
///
/// The middle lies between two items, so it is strictly inside the span. The middle is a key's
/// start if that leaves at least a quarter on each side, since a history is cheaper to read when it
/// is whole.
pub fn size(items: &[(Position, u64)]) -> Size {
    let bytes: u64 = items.iter().map(|(_, bytes)| bytes).sum();
    let mut below = 0;
    let cuts = items.array_windows().map(|[(before, weight), (after, _)]| {
        below += weight;
        let imbalance = below.abs_diff(bytes - below);
        let fair_key_start = before.key != after.key && imbalance <= bytes / 2;
        ((!fair_key_start, imbalance), before, after)
    });
    let middle = cuts
        .filter(|(_, before, after)| {
            before.key != after.key || (before.at != Timestamp::MAX && !is_collected(&after.key))
        })
        .min_by_key(|(rank, ..)| *rank)
        .map(|(_, before, after)| {
            let at = if before.key == after.key { before.at.previous() } else { Timestamp::MAX };
            Position { key: after.key.clone(), at }
        });
    Size { bytes, middle }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(key: u8, at: u64) -> Position {
        Position { key: Key::new(&[key]), at: Timestamp(at) }
    }

    fn middle(versions: &[(u8, u64)]) -> Option<Position> {
        size(&versions.iter().map(|&(key, time)| (at(key, time), 10)).collect::<Vec<_>>()).middle
    }

    #[test]
    fn a_history_that_is_collected_is_never_cut() {
        let key = tally_types::COLLECTED_PREFIX;
        assert_eq!(middle(&[(key, 30), (key, 20), (key, 10)]), None);
    }

    #[test]
    fn a_lone_version_cannot_be_cut() {
        assert_eq!(middle(&[]), None);
        assert_eq!(middle(&[(1, 10)]), None);
    }

    #[test]
    fn a_fair_cut_between_keys_beats_a_perfect_one_inside_a_history() {
        let versions = [(1, 20), (1, 10), (2, 40), (2, 30), (2, 20), (2, 10)];
        assert_eq!(middle(&versions), Some(at(2, u64::MAX)));
    }

    #[test]
    fn a_history_that_fills_the_span_is_cut_just_below_a_version() {
        let versions = [(1, 10), (2, 50), (2, 40), (2, 30), (2, 20), (2, 10)];
        assert_eq!(middle(&versions), Some(at(2, 39)));
    }
}
