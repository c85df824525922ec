//! Tells a replica from one that has served in a copy of the cluster.
//!
//! Raft takes two entries with one index and term for the same entry. That is false for two copies of a
//! cluster, which elect their leaders with the same terms. But a copy runs on new processes. So a replica's
//! first tenure since it opened begins an *era* of the log, which is named by a hash of that moment and of
//! all earlier eras. Each range lists its last eras, as in Couchbase's failover log.
//!
//! ```text
//! the cluster     ───── era 7f ─────┬─── era c2 ──── era 19 ───▶
//! a copy of it                      ╰─── era 5a ───▶
//! ```
//!
//! Of two replicas, the one that has applied more can tell whether the other's state is one that it has
//! had itself. Entries that are not yet applied are not compared.

use serde::{Deserialize, Serialize};
use tally_types::Timestamp;

const MAX_ERAS: usize = 32;

/// One stretch of a range's log, as far as some replica has applied it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Era {
    /// The index of its first entry.
    start: u64,
    name: u64,
    /// The index of its last `Redo`, or zero.
    written: u64,
}

impl Era {
    pub fn begins_after(self, index: u64) -> bool {
        self.start > index
    }
}

/// What another replica's state is to this one's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Relation {
    /// As far as this replica has applied, one state follows from the other.
    Shared,
    /// The other state is from before the eras that are still listed.
    Unknown,
    /// The two have applied different entries.
    Diverged,
}

/// The last eras, in order. There is at least one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Eras(Vec<Era>);

impl Eras {
    pub fn founding() -> Self {
        Self(vec![Era::default()])
    }

    /// For a recovered range, whose log begins anew at `start`. No older replica can be judged.
    pub fn beginning_at(start: u64) -> Self {
        Self(vec![Era { start, ..Era::default() }])
    }

    /// For the right half of a split, whose log begins anew.
    pub fn split(&self) -> Self {
        Self(vec![Era { name: self.current().name, ..Era::default() }])
    }

    pub fn prefetch(&self) {
        self.0.last().into_iter().for_each(tally_types::prefetch);
    }

    pub fn current(&self) -> Era {
        *self.0.last().expect("there is at least one")
    }

    /// Begins an era with the entry at `start`, which was proposed at the time `proposed`.
    pub fn begin(&mut self, start: u64, proposed: Timestamp) {
        let name = self.current().name.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32);
        self.0.push(Era { start, name: name ^ proposed.0, written: 0 });
        if self.0.len() > MAX_ERAS {
            self.0.remove(0);
        }
    }

    /// Notes a `Redo` at `index`. Returns the index of the era's last one, or zero.
    pub fn write(&mut self, index: u64) -> u64 {
        std::mem::replace(&mut self.0.last_mut().expect("there is at least one").written, index)
    }

    /// Judges a replica whose current era is `other`. This one has applied up to `applied`.
    pub fn judge(&self, applied: u64, other: Era) -> Relation {
        let is_same = |own: &&Era| (own.start, own.name) == (other.start, other.name);
        match self.0.iter().find(is_same) {
            Some(own) if *own == self.current() || other.written <= own.written => Relation::Shared,
            None if other.start > applied => Relation::Shared,
            None if other.start < self.0[0].start => Relation::Unknown,
            _ => Relation::Diverged,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Relation::*, *};

    /// A log has a digit for each entry that begins an era at that time, `w` for each `Redo`, and `-` for
    /// any other entry.
    fn apply(log: &str) -> Eras {
        let mut eras = Eras::founding();
        for (entry, index) in log.chars().zip(1..) {
            match entry.to_digit(10) {
                Some(time) => eras.begin(index, Timestamp(time.into())),
                None if entry == 'w' => _ = eras.write(index),
                None => {}
            }
        }
        eras
    }

    fn judge(own: &str, other: &str) -> Relation {
        apply(own).judge(own.len() as u64, apply(other).current())
    }

    #[test]
    fn no_two_moments_of_one_log_have_diverged() {
        let log = "-1ww-w-2--3w-w-";
        for own in 0..=log.len() {
            for other in 0..=log.len() {
                assert_eq!(judge(&log[..own], &log[..other]), Shared, "{own} and {other}");
            }
        }
    }

    #[test]
    fn the_replica_that_has_applied_more_finds_a_copy_out() {
        for other in ["-1w-3", "-1w-3w", "-1ww", "-1w-3w-4"] {
            assert_eq!(judge("-1w-2w-4w", other), Diverged, "{other}");
        }
        assert_eq!(judge("-1wwwww", "-1w-3"), Diverged);
    }

    #[test]
    fn a_state_from_before_the_listed_eras_is_not_judged() {
        assert_eq!(judge(&"-1".repeat(MAX_ERAS), "-1"), Shared);
        assert_eq!(judge(&"-1".repeat(MAX_ERAS + 1), "-1"), Unknown);
    }
}
