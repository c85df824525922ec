//! Keys, and the places between them where ranges can be cut.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::{SmallBytes, Timestamp, rank};

/// The name of a row or a record.
///
/// The first byte says whose key it is: [`DIRECTORY_PREFIX`], or a schema's own prefix below
/// `0xff`.
pub type Key = SmallBytes<38>;

/// The first byte of the directory's keys.
pub const DIRECTORY_PREFIX: u8 = 0;

/// The row that lists the clients' tokens. It is in the directory's range, after the directory
/// leader's rows.
pub const TOKENS_KEY: &[u8] = &[DIRECTORY_PREFIX, b't'];

/// The first byte of the rows whose old versions are collected. All other history is kept for good.
pub const COLLECTED_PREFIX: u8 = 0x10;

/// Whether garbage collection removes the old versions of the row at `key`. Such a row's history is
/// never cut between ranges, since only the newer part could tell which older versions are still
/// needed.
pub fn is_collected(key: &[u8]) -> bool {
    key.first() == Some(&COLLECTED_PREFIX)
}

/// Whether the row at `key` is an entry of one of the ledger's indexes, which a leaseholder scans above the
/// safe time.
pub fn is_index(key: &[u8]) -> bool {
    matches!(key.first(), Some(2 | 3 | 6 | 7 | 10 | 11 | 13))
}

/// A place in the key space: a key, and a moment in its history.
///
/// Positions sort by key and then *newest first*. A range can therefore end in the middle of one
/// row's history, which is how a hot row's old versions split off into a range of their own. Such a
/// cut always lies just below a version, so the version that a read at `at` sees is in the range
/// that holds the position.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The key.
    pub key: Key,
    /// [`Timestamp::MAX`] for the key itself, with its newest version.
    pub at: Timestamp,
}

impl Position {
    /// The place where `key` begins.
    pub fn of(key: Key) -> Self {
        Self { key, at: Timestamp::MAX }
    }

    /// The start of the key space, which is also the start of the directory's range.
    pub fn first() -> Self {
        Self::of(Key::default())
    }

    /// The end of the key space. No key lies at or beyond it.
    pub fn last() -> Self {
        Self::of(Key::new(&[0xff]))
    }

    /// A position below this one, with no range boundary in between.
    pub fn just_before(&self) -> Self {
        // Longer than any key, so that it sorts after all that share its first bytes.
        const PADDING: [u8; 512] = [0xff; 512];
        let key = match self.key.split_last() {
            _ if self.at < Timestamp::MAX => return Self { at: self.at.next(), ..self.clone() },
            None => return self.clone(),
            Some((0, rest)) => Key::new(rest),
            Some((last, rest)) => Key::concat(&[rest, &[last - 1], &PADDING]),
        };
        Self { key, at: Timestamp::ZERO }
    }

    /// Compares with a position that need not be built first.
    #[inline]
    pub fn cmp_to(&self, key: &[u8], at: Timestamp) -> Ordering {
        self.key.rank().cmp(&rank(key)).then_with(|| (*self.key).cmp(key)).then(at.cmp(&self.at))
    }
}

impl Ord for Position {
    fn cmp(&self, other: &Self) -> Ordering {
        self.cmp_to(&other.key, other.at)
    }
}

impl PartialOrd for Position {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// How many of `items`, which are in order of `position`, lie at or before `key` at the moment
/// `at`. `ranks` has the [`rank`] of each item's key, which decides most searches within a cache
/// line or two.
#[inline]
pub fn count_through<T>(
    items: &[T],
    ranks: &[u128],
    position: impl Fn(&T) -> &Position,
    key: &[u8],
    at: Timestamp,
) -> usize {
    let (wanted, high) = (rank(key), |rank: u128| (rank >> 64) as u64);
    // A search by 64 bits compiles without branches, and one by 128 does not.
    let mut below = ranks.partition_point(|rank| high(*rank) < high(wanted));
    if ranks.get(below).is_none_or(|rank| high(*rank) != high(wanted)) {
        return below;
    }
    below += ranks[below..].partition_point(|rank| *rank < wanted);
    if ranks.get(below) != Some(&wanted) {
        return below;
    }
    // Every search for a range's own start gets here, and each item that is compared is a cache miss.
    let tied = &items[below..][..ranks[below..].partition_point(|rank| *rank == wanted)];
    below + tied.partition_point(|item| position(item).cmp_to(key, at).is_le())
}

/// The positions from `start` up to, but not including, `end`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// Inclusive.
    pub start: Position,
    /// Exclusive.
    pub end: Position,
}

impl Span {
    /// Every key that starts with the byte `prefix`, which must be below `0xff`.
    pub fn of_prefix(prefix: u8) -> Self {
        let [start, end] = [prefix, prefix + 1].map(|byte| Position::of(Key::new(&[byte])));
        Self { start, end }
    }

    /// Every key but the directory's.
    pub fn of_schemas() -> Self {
        Self { start: Self::of_prefix(DIRECTORY_PREFIX).end, end: Position::last() }
    }

    /// Whether `position` is inside.
    pub fn contains(&self, position: &Position) -> bool {
        self.contains_at(&position.key, position.at)
    }

    /// Whether `key` itself is inside: its record, or its row's newest version.
    #[inline]
    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.contains_at(key, Timestamp::MAX)
    }

    /// Whether this span answers for `key` at the timestamp `at`.
    #[inline]
    pub fn contains_at(&self, key: &[u8], at: Timestamp) -> bool {
        let (start, wanted, end) = (self.start.key.rank(), rank(key), self.end.key.rank());
        if wanted == start || wanted == end {
            return self.start.cmp_to(key, at).is_le() && self.end.cmp_to(key, at).is_gt();
        }
        start < wanted && wanted < end
    }

    /// Whether any position is inside both.
    pub fn overlaps(&self, other: &Span) -> bool {
        self.start < other.end && other.start < self.end
    }

    /// The positions that are inside both, if there are any.
    pub fn within(&self, other: &Span) -> Option<Span> {
        let (start, end) = ((&self.start).max(&other.start), (&self.end).min(&other.end));
        (start < end).then(|| Span { start: start.clone(), end: end.clone() })
    }
}

#[test]
fn positions_are_counted_exactly_however_many_bytes_their_keys_share() {
    let keys =
        (0..20).flat_map(|shared| [0, 1, 9].map(|last| Key::concat(&[&vec![1; shared], &[last]])));
    let moments =
        |key: Key| [Timestamp::MAX, Timestamp(5)].map(|at| Position { key: key.clone(), at });
    let mut all = Vec::from_iter(keys.flat_map(moments));
    all.sort();
    for step in [1, 5, 7] {
        let items = Vec::from_iter(all.iter().step_by(step).cloned());
        let ranks = Vec::from_iter(items.iter().map(|it| it.key.rank()));
        for wanted in &all {
            let count = count_through(&items, &ranks, |it| it, &wanted.key, wanted.at);
            assert_eq!(count, items.iter().filter(|it| *it <= wanted).count(), "{wanted:?}");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_search_looks_only_at_the_items_whose_rank_ties() {
        // Each three share their first sixteen bytes.
        let key =
            |index: u16| Key::concat(&[&[7; 14], &(index / 3).to_be_bytes(), &[(index % 3) as u8]]);
        let items = Vec::from_iter((0..3000).map(|index| Position::of(key(index))));
        let ranks = Vec::from_iter(items.iter().map(|item| item.key.rank()));
        for (index, wanted) in items.iter().enumerate() {
            let looks = Cell::new(0);
            let count = count_through(
                &items,
                &ranks,
                |item| {
                    looks.set(looks.get() + 1);
                    item
                },
                &wanted.key,
                wanted.at,
            );
            assert_eq!(count, index + 1);
            assert!(looks.get() <= 3, "{} looks for item {index}", looks.get());
        }
    }
}
