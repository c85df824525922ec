//! A look at a store on which no node runs.

use tally_range::{RangeState, StoreId};
use tally_storage::{Engine, Log, Result, StoredLog};
use tally_types::RangeId;

use super::identity::{ClusterId, Records};
use crate::Config;

/// What a store holds, and whether it can be believed.
#[derive(Debug)]
pub struct Survey {
    /// Its cluster, unless it has never heard of one.
    pub cluster: Option<ClusterId>,
    /// Its id, unless it is known to have forgotten something.
    pub store: Option<StoreId>,
    /// Rises whenever a node runs on it. It is zero if none has since it was [relabelled](crate::relabel).
    pub runs: u64,
    /// Its replicas, as the engine has them.
    pub states: Vec<RangeState>,
    /// Its ranges' logs.
    pub logs: Vec<(RangeId, StoredLog)>,
}

impl Survey {
    /// Reads the store that a node with this `config` would start on. It writes nothing.
    pub fn of(log: &dyn Log, engine: &dyn Engine, config: &Config) -> Result<Self> {
        let mut records = Records::read(log, engine)?;
        if records.is_half_relabelled() {
            (records.in_log, records.contents.logs) = Default::default();
        }
        let (cluster, loss) = (records.cluster()?, records.loss(config));
        let store = records.in_engine.filter(|_| loss.is_none()).map(|record| record.mark.store);
        let counts = [records.in_log.map(|it| it.mark), records.in_engine.map(|it| it.mark)];
        let runs = counts.into_iter().flatten().map(|mark| mark.count).max().unwrap_or(0);
        let (states, logs) = (records.contents.states, records.contents.logs);
        Ok(Self { cluster, store, runs, states, logs })
    }
}
