//! Lanes of timestamps, and what a node and the directory say of them.
//!
//! A timestamp's ten low bits name its *lane*. The directory grants each store a lane of its own, so
//! no two stores choose the same timestamp, whatever their clocks say.

use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// The timestamps whose low bits are this number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TimestampLane(pub u16);

impl TimestampLane {
    /// How many lanes there are, with the directory's.
    pub const COUNT: u16 = 1024;
    /// The lane of the directory's own range, which must take writes before any lane is granted.
    pub const DIRECTORY: Self = Self(0);

    /// The lane that a timestamp lies in.
    pub fn of(timestamp: Timestamp) -> Self {
        Self((timestamp.0 % u64::from(Self::COUNT)) as u16)
    }
}

/// What a store asks of the directory, in every report. Asking again changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LaneRequest {
    /// A random number that tells the store from its node's others.
    pub ticket: u64,
    /// Orders the stores of one node.
    pub generation: u64,
    /// Set once the node's earlier stores can commit nothing more, to a bound on what they did commit.
    pub earlier_stores_reached: Option<Timestamp>,
}

/// A store's right to give out the timestamps of a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LaneGrant {
    /// The store's [`LaneRequest::ticket`].
    pub ticket: u64,
    /// The lane.
    pub lane: TimestampLane,
    /// The lane's earlier holders may have committed any timestamp up to this.
    pub above: Timestamp,
}

/// The directory's answer to a [`LaneRequest`], from the entries that it has applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneResponse {
    /// The store's lane, once it has one.
    pub grant: Option<LaneGrant>,
    /// Whether earlier stores of the node hold lanes, which this one should free.
    pub has_lanes_to_free: bool,
    /// How many lanes have no holder. `None` until the directory has begun to grant them.
    pub free: Option<u16>,
}
