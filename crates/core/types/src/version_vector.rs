//! A version vector, which shows whether one history of a range has all the writes of another.
//!
//! Two histories begin where a cluster's disks are copied. The copy runs on new processes, so each of its
//! ranges has a *cold start*: a tenure whose leader has seen no other tenure since it started. The vector has
//! an entry for each cold start that writes have followed, and that entry rises with each of them.
//!
//! ```text
//! the cluster     ── 7f: 10 ──┬── 7f: 25          {7f: 25}
//! a copy of it                ╰────── c2: 40      {7f: 10, c2: 40}      neither includes the other
//! ```
//!
//! Failovers and rolling restarts seldom add an entry. Both halves of a split keep the vector, and a
//! merge joins two. Entries are timestamps, so that those of two halves can be compared.
//!
//! Left out: a full vector forgets its lowest entry, and from then on is taken to include all below that.

use serde::{Deserialize, Serialize};

use crate::Timestamp;

const MAX_ENTRIES: usize = 16;

/// How far a range and its ancestors have written after each of their cold starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionVector {
    /// By the name of the cold start.
    entries: Vec<(u32, Timestamp)>,
    /// The highest entry that there was no room for.
    forgotten: Timestamp,
}

impl VersionVector {
    /// That of a range that has never been written to.
    pub const EMPTY: Self = Self { entries: Vec::new(), forgotten: Timestamp::ZERO };

    /// Notes a write. `high` is the highest timestamp that the range has logged.
    pub fn write(&mut self, cold_start: u32, high: Timestamp) {
        self.raise(cold_start, high.max(self.get(cold_start).next()));
    }

    /// Adds the writes of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.forgotten = self.forgotten.max(other.forgotten);
        for &(cold_start, version) in &other.entries {
            self.raise(cold_start, version);
        }
    }

    /// Whether this history has every write of `other`, or is too long to tell.
    pub fn includes(&self, other: &Self) -> bool {
        other.entries.iter().all(|&(cold_start, version)| version <= self.get(cold_start))
    }

    fn get(&self, cold_start: u32) -> Timestamp {
        let entry = self.entries.iter().find(|(name, _)| *name == cold_start);
        entry.map_or(self.forgotten, |(_, version)| self.forgotten.max(*version))
    }

    fn raise(&mut self, cold_start: u32, to: Timestamp) {
        match self.entries.iter_mut().find(|(name, _)| *name == cold_start) {
            Some((_, version)) => *version = to.max(*version),
            None => self.entries.push((cold_start, to)),
        }
        if self.entries.len() > MAX_ENTRIES {
            self.entries.sort_by_key(|(_, version)| *version);
            self.forgotten = self.forgotten.max(self.entries.remove(0).1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(writes: &[(u32, u64)]) -> VersionVector {
        let mut vector = VersionVector::EMPTY;
        writes.iter().for_each(|&(cold_start, high)| vector.write(cold_start, Timestamp(high)));
        vector
    }

    #[test]
    fn a_later_copy_includes_no_write_from_after_it_was_made() {
        let copy = after(&[(1, 10), (2, 40)]);
        assert!(copy.includes(&after(&[(1, 10)])));
        for write in [(1, 25), (3, 25), (1, 10)] {
            assert!(!copy.includes(&after(&[(1, 10), write])), "{write:?}");
        }
    }

    #[test]
    fn a_range_includes_all_its_ancestors_however_much_it_has_forgotten() {
        let (mut halves, mut ancestors) = ([after(&[]), after(&[])], Vec::new());
        for step in 0..300_u32 {
            // The clocks go back and forth, and each half sometimes returns to a forgotten entry.
            let high = Timestamp((step * 37 % 101 + step).into());
            let half = &mut halves[step as usize % 2];
            half.write(step * 7 % 41, high);
            ancestors.push(half.clone());
            if step % 25 == 0 {
                let [mut merged, right] = halves;
                merged.merge(&right);
                assert!(merged.entries.len() <= MAX_ENTRIES);
                assert!(ancestors.iter().all(|it| merged.includes(it)), "at step {step}");
                halves = [merged.clone(), merged];
            }
        }
    }
}
