//! The *safe time*: the timestamp at and below which nothing in a range will change, so that any
//! replica can serve reads there. Spanner has the same name for it, and CockroachDB calls it the
//! closed timestamp.

use serde::{Deserialize, Serialize};
use tally_types::Timestamp;

/// A leaseholder's assertion: once the log is applied up to `index`, nothing at or below `time`
/// will change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SafePoint {
    pub index: u64,
    pub time: Timestamp,
}

#[derive(Debug)]
pub(crate) struct SafeTime {
    reached: SafePoint,
    /// A safe point whose index is not applied yet. Newer points do not replace it, so that a
    /// replica which always lags still moves forward.
    awaited: Option<SafePoint>,
    /// Safe points with a lower index are ignored: they may be about a narrower range, or from an
    /// earlier tenure.
    valid_from: u64,
}

impl SafeTime {
    /// For a replica that has applied up to `index`.
    pub fn new(index: u64, time: Timestamp) -> Self {
        Self { reached: SafePoint { index, time }, awaited: None, valid_from: index }
    }

    pub fn reached(&self) -> SafePoint {
        self.reached
    }

    /// Whether some safe point waits for entries to be applied.
    pub fn is_awaited(&self) -> bool {
        self.awaited.is_some()
    }

    /// Notes that the entry at `index` opened a tenure. That tenure writes above `high` but, if
    /// clocks have been wrong, perhaps not above the safe times that its predecessors published.
    pub fn opened(&mut self, index: u64, high: Timestamp) {
        self.reached.time = self.reached.time.min(high);
        self.awaited = self.awaited.filter(|safe| safe.index >= index);
        self.valid_from = index;
    }

    /// Takes a safe point whose entry is known to be committed.
    pub fn learn(&mut self, safe: SafePoint, applied: u64) {
        if safe.index < self.valid_from || safe.time <= self.reached.time {
            return;
        }
        if safe.index <= applied {
            self.reached = safe;
        } else {
            self.awaited.get_or_insert(safe);
        }
    }

    pub fn applied(&mut self, applied: u64) {
        if let Some(safe) = self.awaited.take() {
            self.learn(safe, applied);
        }
    }
}
