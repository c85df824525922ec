//! Nodes, and what they and operators say to the directory.

use std::{collections::BTreeMap, fmt, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Activity, ClusterFormat, Descriptor, FormatStatus, LaneRequest, LaneResponse, LogPoint,
    OrderId, Position, RangeId, RangeStatus, Regions, Room, Route, Span, Timestamp, TimestampLane,
};

/// Names a node, from 1 to [`NodeId::LIMIT`] - 1. A node keeps its id when its disk is replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u16);

impl NodeId {
    /// Every node needs a lane of timestamps, so there are no more ids than lanes.
    pub const LIMIT: u16 = TimestampLane::COUNT;
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A node, as it describes itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its id.
    pub id: NodeId,
    /// Its zone, counted from 1.
    pub zone: u16,
    /// Its processor cores, so that placement can put heavy ranges on large machines.
    pub cores: u16,
    /// Where other nodes reach it.
    pub peer: String,
    /// Where gRPC clients reach it.
    pub grpc: String,
    /// Where HTTP clients reach it.
    pub http: String,
}

/// The nodes that are decommissioned, and that the others must refuse.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Denylist {
    /// Higher in a newer list: the directory's tenure that made it, and a count of changes within that.
    /// It is zero if no node has ever been told to leave, or if the list is of stored format 10.
    pub version: (u64, u64),
    /// In order of id.
    pub nodes: Vec<NodeId>,
}

/// What an operator wants of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    /// Hold replicas and leases.
    #[default]
    Serve,
    /// Give up every replica, to leave for good.
    Decommission,
}

/// A node's opinion of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// Its clock's uncertainty.
    pub epsilon: Duration,
    /// Whether it should hold leases. A node that is draining, has only just started, or has a poor
    /// clock or a slow disk says no, and transfers its leases away by itself.
    pub fit: bool,
    /// Calls queue for its own thread or engine.
    pub is_overloaded: bool,
    /// The first of its ranges that has a leader and is not committing, if there is one.
    pub stalled: Option<RangeId>,
    /// The first of its ranges that has long been subsumed for a merge.
    pub stuck_merge: Option<RangeId>,
    /// If it leads ranges of a standby, the age of the newest moment that they all have.
    pub standby_lag: Option<Duration>,
    /// The nodes that are up, but that it reaches or hears only through other nodes.
    pub broken_links: Vec<NodeId>,
    /// What it has done, for the console.
    pub activity: Activity,
    /// The first of its ranges whose data it cannot all read.
    pub damaged: Option<RangeId>,
    /// What is wrong with it or a replica, if only an operator can mend that. The directory puts
    /// what concerns no node on the first that reports.
    pub hazard: Option<String>,
    /// Whether its disk hangs, so that its replicas are of no use.
    pub disk_hangs: bool,
    /// The room on its disk. `None` until it has been measured, which counts as plenty.
    pub room: Option<Room>,
    /// Its engine has left a read or a write unfinished for seconds.
    pub engine_stuck: bool,
    /// Its clock is too uncertain to serve with, or is in quarantine.
    pub clock_failed: bool,
    /// Its clock has yet to pass timestamps that are in use, so it refuses some requests or all.
    pub clock_behind: bool,
    /// Set while it lacks a replica that has a vote, or has one that is not caught up: how many are caught up.
    pub catching_up: Option<u32>,
    /// It has long asked for a lane of timestamps, and takes no writes until it has one.
    pub is_denied_lane: bool,
    /// How many lanes the directory last told it were free.
    pub free_lanes: Option<u16>,
    /// How the nodes that share its ranges answer its heartbeats.
    pub peers: Vec<PeerTiming>,
    /// What the directory last told it of itself.
    pub suitability: Suitability,
    /// What it was started with.
    pub setup: Arc<Setup>,
    /// Which formats it knows and uses.
    pub format: FormatStatus,
}

/// What a node was started with, as far as that is compared between nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setup {
    /// Its version and its commit.
    pub release: String,
    /// Its table of regions.
    pub regions: Regions,
    /// Its other settings that must be the same on every node, by name.
    pub settings: BTreeMap<String, String>,
}

/// How one peer answers a node's heartbeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerTiming {
    /// The peer.
    pub peer: NodeId,
    /// Its quickest answer of the last second or so, which leaves out queues and pauses. `None` unless
    /// it has been answering for that long.
    pub round_trip: Option<Duration>,
    /// How much longer that is than its quickest answer ever.
    pub added_delay: Duration,
    /// How long it has lately kept the node waiting besides, apart from the one longest wait.
    pub stalls: Duration,
}

impl PeerTiming {
    /// The round trip within which enough of `peers` answer to make a majority with the node itself.
    pub fn quorum_time(peers: &[Self]) -> Option<Duration> {
        let mut round_trips = Vec::from_iter(peers.iter().filter_map(|it| it.round_trip));
        round_trips.sort_unstable();
        round_trips.get(peers.len().checked_sub(1)? / 2).copied()
    }
}

/// How good a place for leases the directory judges a node to be, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Suitability {
    /// As good as any.
    #[default]
    Preferred,
    /// It is sound, but leases are kept in other zones.
    Standby,
    /// It was slow not long ago.
    Probation,
    /// It takes much longer than its peers to reach a quorum.
    Far,
    /// Its peers wait for it much more than for each other.
    Slow,
}

impl Suitability {
    /// The word that operators see.
    pub fn name(self) -> &'static str {
        match self {
            Self::Preferred => "preferred",
            Self::Standby => "standby",
            Self::Probation => "probation",
            Self::Far => "far",
            Self::Slow => "slow",
        }
    }
}

/// What each node tells the directory every second, and at once when a range of its changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The node that reports.
    pub member: Member,
    /// The node's health.
    pub health: Health,
    /// The ranges whose lease it holds.
    pub leases: Vec<RangeStatus>,
    /// The edition of `leases`. It changes whenever the list does, apart from the ends of the
    /// leases.
    pub edition: u64,
    /// Sent in place of `leases` if the directory has this edition: when the first of those leases
    /// now ends.
    pub renewed: Option<Timestamp>,
    /// Replicas that have heard from no leader for a while, and may have been removed from their
    /// ranges.
    pub strays: Vec<Arc<Descriptor>>,
    /// For [`ReportResponse::led_since`]. The nonce differs between incarnations, and changes
    /// whenever the node meets a new incarnation of a peer.
    pub nonce: u64,
    /// The last roll call that the node heard, if a quorum of each range in `leases` has answered
    /// the node's heartbeats since.
    pub roll_call: Option<RollCall>,
    /// Set if the node is on a new store, and has yet to get back all that it should hold, or to
    /// free the lanes of its earlier stores. The number is the node's incarnation.
    pub recovering: Option<u64>,
    /// The digest from the last [`ReportResponse`], or zero.
    pub members_digest: u64,
    /// A bound on the timestamps that have committed in its replicas, but for the directory's own.
    pub highest_logged: Timestamp,
    /// Its store's request for a lane of timestamps, once a leader has vouched for the store.
    pub lane: Option<LaneRequest>,
}

/// The directory's answer to a [`Report`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReportResponse {
    /// A digest of the list of members.
    pub members_digest: u64,
    /// Every node that has ever reported, in order of id, unless the report showed that the node has that list.
    pub members: Option<Vec<Member>>,
    /// `None` until the directory leader has read its rows.
    pub denylist: Option<Denylist>,
    /// For a node that is recovering, the ranges that it is a member of. `None` until every range
    /// has answered a roll call that began after the node's start, since any range could have moved
    /// to the node.
    pub expected: Option<Vec<(RangeId, Span)>>,
    /// The directory leader's latest roll call.
    pub roll_call: RollCall,
    /// The report's nonce, if a quorum of the directory's range has followed the directory leader
    /// since the leader first heard that nonce. Otherwise the leader may have been deposed, and
    /// `outside_at` and `routes` may be stale.
    pub led_since: Option<u64>,
    /// Set if the node is not a member of the directory's own range, to the entry of that range's
    /// log as of which this is true.
    pub outside_at: Option<LogPoint>,
    /// The newest known route for the start of each stray.
    pub routes: Vec<Route>,
    /// With `expected`, a bound on the timestamps that the node had committed before it started.
    pub stamped: Timestamp,
    /// The answer to [`Report::lane`].
    pub lane: LaneResponse,
    /// How good a place for leases the node is.
    pub suitability: Suitability,
    /// `None` until the directory leader has read that row, or first saved it.
    pub format: Option<ClusterFormat>,
}

/// The directory leader's question to every leaseholder: which ranges do you still lead, now that
/// you have heard this?
///
/// The directory leader begins a roll call whenever it hears of a node that has lost its disk. The
/// answers are then newer than the loss, whatever any clock says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollCall {
    /// Names the directory leader: the index at which its tenure opened, in the log of the
    /// directory's range.
    pub directory_leader: u64,
    /// How many roll calls that leader has begun.
    pub number: u64,
}

/// A node, as the directory sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node.
    pub member: Member,
    /// What an operator wants of it.
    pub duty: Duty,
    /// From its last report; `None` if it has stopped reporting.
    pub health: Option<Health>,
    /// How many replicas it holds.
    pub replicas: u32,
    /// How many leases it holds.
    pub leases: u32,
    /// The size of its replicas.
    pub bytes: u64,
    /// The traffic on its leases, as in [`Load::rate`](crate::Load::rate).
    pub load: f64,
}

/// What clients and operators ask of the directory leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DirectoryRequest {
    /// Routes in key order, beginning with the one that holds `from`. Answered with `Routes`.
    Lookup {
        /// The first position wanted.
        from: Position,
        /// How many routes at most.
        limit: u32,
    },
    /// Answered with `Ranges`: ranges as last reported, in key order. A page with fewer than `limit` is
    /// the last.
    Ranges {
        /// A position in the first range wanted.
        from: Position,
        /// How many ranges at most.
        limit: u32,
    },
    /// Answered with `Nodes`.
    Nodes,
    /// An operator's order. Answered with `Routes`, once done. A copy of one that has an id changes nothing.
    Order(Order, Option<OrderId>),
    /// Answered with `Format`.
    Format,
}

/// What an operator can ask for. Placement then leaves the range alone for a minute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Have a pinned range start here.
    Split(Position),
    /// Move a replica.
    Move {
        /// The range.
        range: RangeId,
        /// A node that holds it.
        from: NodeId,
        /// A node that does not.
        to: NodeId,
    },
    /// Transfer a lease.
    Lease {
        /// The range.
        range: RangeId,
        /// One of its voters.
        to: NodeId,
    },
    /// Change a node's duty. Answered once it is recorded; `Nodes` shows the progress.
    Assign(NodeId, Duty),
    /// Merge a small range into its left neighbour, even if it is pinned.
    Merge(RangeId),
    /// Have a range start here, in one that a restore has shut. It is not pinned.
    Presplit(Position),
    /// Raise the active format to this. Answered once it is the [target](ClusterFormat::target).
    Finalize(u8),
}
