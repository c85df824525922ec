//! The directory's thresholds.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tally_types::MERGE_LIMIT;

/// When the directory acts. The simulator shrinks these, to reach the paths behind them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// Whether placement runs at all. Operators' orders are carried out either way.
    pub automatic: bool,
    /// How often placement runs. It runs less often in a cluster of many thousand ranges.
    #[serde(with = "humantime_serde")]
    pub period: Duration,
    /// How long a new directory leader listens to reports before it draws conclusions.
    #[serde(with = "humantime_serde")]
    pub warm_up: Duration,
    /// A node that has been silent for this long has its replicas rebuilt elsewhere.
    #[serde(with = "humantime_serde")]
    pub repair_after: Duration,
    /// The same while more than two thirds of the node's zone, and at least two nodes, are silent.
    #[serde(with = "humantime_serde")]
    pub zone_repair_after: Duration,
    /// How long placement leaves a range alone after an operator moved it or its lease.
    #[serde(with = "humantime_serde")]
    pub hold: Duration,
    /// How long after a move or a lease transfer a range is left out of balancing.
    #[serde(with = "humantime_serde")]
    pub rest: Duration,
    /// How long ranges must have been cold, and unsplit, to merge.
    #[serde(with = "humantime_serde")]
    pub merge_after: Duration,
    /// A range larger than this splits.
    pub split_bytes: u64,
    /// A range larger than this never merges into its neighbour.
    pub merge_bytes: u64,
    /// A range with fewer operations a second than this never splits for its load.
    pub split_rate: f64,
    /// How far from even a node may be, as a fraction, before that is worth a change.
    pub tolerance: f64,
    /// How many replicas a node sends at once, and how many it receives.
    pub moves_per_node: u32,
    /// The zones that hold every lease while they can. With none, leases go where commits are quickest.
    // Naming zones gains a round trip for clients that are all in one region. It is off because only the
    // operator knows that. See journal/regions.md.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lease_zones: Vec<u16>,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            automatic: true,
            period: Duration::from_millis(200),
            warm_up: Duration::from_secs(2),
            repair_after: Duration::from_secs(30),
            zone_repair_after: Duration::from_secs(15 * 60),
            hold: Duration::from_secs(60),
            rest: Duration::from_secs(5),
            merge_after: Duration::from_secs(120),
            split_bytes: 512 << 20,
            // Sizes are estimates, so stay clear of what a range would refuse.
            merge_bytes: MERGE_LIMIT / 2,
            split_rate: 100.0,
            tolerance: 0.1,
            moves_per_node: 2,
            lease_zones: Vec::new(),
        }
    }
}
