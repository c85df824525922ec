//! Noticing that the engine has stopped, while the log still syncs.
//!
//! A commit that waits for a row logs nothing, and a new tenure waits for the engine before it does
//! anything. So neither the log's syncs nor a range's commit index show such a fault.

use std::time::Duration;

use tally_types::Uptime;

use crate::store::{batches::EngineQueue, queries::Queries};

/// Waits are counted in rounds, so that a pause of the whole process counts as only one.
const ROUND: Duration = Duration::from_secs(1);
/// The engine is stuck once one look-up, or one write, has taken this many rounds.
pub(crate) const STUCK_ROUNDS: u64 = 4;

#[derive(Debug, Default)]
pub(crate) struct EngineWatch {
    next_round: Uptime,
    /// The batch that the engine was writing at the last round, and for how many rounds before.
    writing: (Option<u64>, u64),
    pub is_stuck: bool,
}

impl EngineWatch {
    pub fn review(&mut self, engine: &EngineQueue, queries: &mut Queries, now: Uptime) {
        if now < self.next_round {
            return;
        }
        self.next_round = now + ROUND;
        let batch = engine.first_unwritten();
        let is_same = batch.is_some() && batch == self.writing.0;
        self.writing = (batch, if is_same { self.writing.1 + 1 } else { 0 });
        self.is_stuck = queries.end_round() || self.writing.1 >= STUCK_ROUNDS;
    }
}
