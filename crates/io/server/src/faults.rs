//! Faults that a lab injects beneath the protocol code.
//!
//! A node started with `lab` takes them from its configuration, and then from `PUT` requests to
//! each type's `PATH`. A request carries the type as JSON, and replaces all faults of that kind.
//! After `SIGCONT` the node takes them from its configuration file again.
//! `GET /lab/faults` returns the [`Faults`] in force.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tally_types::NodeId;

/// Everything that is wrong with one node. The default is nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Between it and other nodes.
    pub network: NetworkFaults,
    /// Of its disk.
    pub disk: DiskFaults,
}

/// What happens to messages between this node and others. Clients and time servers still reach it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkFaults {
    /// How long messages to a node in another zone take, one way.
    #[serde(with = "humantime_serde")]
    pub zone_delay: Duration,
    /// The zones to which messages take some other time.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub zone_delays: Vec<ZoneDelay>,
    /// Messages to these nodes vanish.
    pub drop_to: Vec<NodeId>,
    /// Messages from these nodes vanish.
    pub drop_from: Vec<NodeId>,
}

/// How long messages to the nodes of one zone take, one way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ZoneDelay {
    /// The zone.
    pub zone: u16,
    /// The time.
    #[serde(with = "humantime_serde")]
    pub delay: Duration,
}

impl NetworkFaults {
    /// Where to `PUT` them.
    pub const PATH: &str = "/lab/faults/network";

    pub(crate) fn delay_to(&self, zone: u16) -> Duration {
        self.zone_delays.iter().find(|it| it.zone == zone).map_or(self.zone_delay, |it| it.delay)
    }
}

/// What happens to writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DiskFaults {
    /// Added once to every synced write of the log and flush of the engine, however many files it
    /// syncs. A long delay is a hung disk; shortening it releases the writes that wait.
    #[serde(with = "humantime_serde")]
    pub delay: Duration,
    /// The next write fails, as if even the reserve had no space, which ends the process.
    pub full: bool,
}

impl DiskFaults {
    /// Where to `PUT` them.
    pub const PATH: &str = "/lab/faults/disk";
}
