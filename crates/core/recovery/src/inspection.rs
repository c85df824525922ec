//! What one stopped store holds.

use serde::{Deserialize, Serialize};
use tally_node::{ClusterId, Config, StopNote, Survey};
use tally_range::{Replayed, StoreId, replay};
use tally_storage::{Engine, Log, Result, Write};
use tally_types::{Denylist, NodeId, wire};
use xxhash_rust::xxh3::xxh3_128;

use crate::{EarlierPlan, OrphanLog};

/// All that a [`Plan`](crate::Plan) needs to know of one store.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inspection {
    /// The name of the cluster that it belongs to.
    pub cluster: String,
    /// That cluster's id. Release 0.1.0 could found two clusters under one name.
    pub founded: Option<ClusterId>,
    /// Its node.
    pub node: NodeId,
    /// Its node's seeds.
    pub seeds: Vec<NodeId>,
    /// The other nodes that it has heard of, which only the driver knows.
    pub peers: Vec<NodeId>,
    /// The nodes that it refuses. Only the driver knows those too.
    pub denylist: Denylist,
    /// The plan that it has been given, if it stands for a store of that plan's parent. The driver knows that too.
    pub earlier_plan: Option<EarlierPlan>,
    /// Its id, unless it is known to have forgotten something.
    pub store: Option<StoreId>,
    /// Whether its boot token shows that it is no old image of itself.
    pub is_current: bool,
    /// How its last run ended, if that was cleanly.
    pub stop_note: Option<StopNote>,
    /// Rises whenever a node runs on it. It is zero if none has since it was given to its cluster.
    pub runs: u64,
    /// Its replicas, in key order, as of the ends of their logs.
    pub replicas: Vec<Replayed>,
    /// Its logs that have entries but no replica to apply them to, as when the engine was lost.
    pub orphans: Vec<OrphanLog>,
}

impl Inspection {
    /// Reads the store that a node with this `config` would start on. It writes nothing.
    pub fn of(config: &Config, log: &dyn Log, engine: &dyn Engine) -> Result<Self> {
        Self::replaying(config, log, engine, &mut drop)
    }

    pub(crate) fn replaying(
        config: &Config,
        log: &dyn Log,
        engine: &dyn Engine,
        emit: &mut dyn FnMut(Write),
    ) -> Result<Self> {
        let Survey { cluster: founded, store, is_current, stop_note, runs, states, logs } =
            Survey::of(log, engine, config)?;
        let mut logs = logs.into_iter().collect();
        let replicas =
            replay(states.into_iter().map(Replayed::stored).collect(), &mut logs, log, emit)?;
        let orphans = logs.iter().map(|(range, stored)| OrphanLog::read(log, *range, stored));
        let mut orphans = orphans.collect::<Result<Vec<_>>>()?;
        orphans.retain(|orphan| !orphan.entries.is_empty());
        let (cluster, node, seeds) =
            (config.cluster.clone(), config.member.id, config.seeds.clone());
        Ok(Self {
            cluster,
            founded,
            node,
            seeds,
            peers: Vec::new(),
            denylist: Denylist::default(),
            earlier_plan: None,
            store,
            is_current,
            stop_note,
            runs,
            replicas,
            orphans,
        })
    }

    /// Differs once a node has run on the store, or its replicas have changed in some other way.
    pub fn digest(&self) -> u128 {
        xxh3_128(&wire::encode(&(self.node, self.runs, &self.replicas)))
    }
}
