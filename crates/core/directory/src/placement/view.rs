//! What placement is told, and what it answers.

use std::time::Duration;

use tally_types::{Key, NodeId, Position, RangeId, RangeStatus, Room, Suitability};

use super::{Cause, Usage};
use crate::RegionLimits;

/// The cluster, as far as the directory leader knows it.
#[derive(Debug)]
pub struct View<'a> {
    /// In order of id.
    pub nodes: Vec<NodeView>,
    /// In order of key.
    pub ranges: Vec<RangeView<'a>>,
    /// How many of a range's votes each region may have.
    pub regions: RegionLimits,
    /// The zone whose nodes have anchored the cells so far.
    pub anchor_zone: Option<u16>,
    /// Nodes have lately joined or left, so the data is being dealt out anew.
    pub is_redealing: bool,
}

/// A node, as placement sees it.
#[derive(Clone, Copy, Debug)]
pub struct NodeView {
    /// The node.
    pub id: NodeId,
    /// `None` if the node has never reported.
    pub zone: Option<u16>,
    /// How much load the node should take, compared with others.
    pub cores: u16,
    /// What the node can be used for.
    pub state: NodeState,
    /// How good a place for leases it is.
    pub suitability: Suitability,
    /// The room on its disk, if it has said.
    pub room: Option<Room>,
}

/// What a node can be used for, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeState {
    /// The node takes replicas and leases.
    Fit,
    /// Calls queue for the node. It takes no more leases, but balancing may take some from it.
    Overloaded,
    /// The node says that it should take no leases, or it has a broken link or a full disk, or its report is late.
    /// It is given replicas when they need a place, but not for balance.
    Unfit,
    /// The node has stopped reporting, or its disk hangs, but it may well be back.
    Silent,
    /// The node would be lost by now, but its zone is out. Only a range that is down to a bare
    /// majority rebuilds the replica that it has there.
    Away,
    /// The node is being decommissioned.
    Leaving,
    /// The node has been silent for so long that its replicas are rebuilt elsewhere.
    Lost,
}

/// A range, as placement sees it.
#[derive(Clone, Debug)]
pub struct RangeView<'a> {
    /// The range's last report.
    pub status: &'a RangeStatus,
    /// The range's size and load, estimated where the report has none.
    pub usage: Usage,
    /// A key with most of that load.
    pub hot_key: Option<&'a Key>,
    /// The change that the range is making.
    pub pending: Option<&'a ChangeKind>,
    /// What placement may do with the range.
    pub freedom: Freedom,
    /// The time since the range last split.
    pub age: Duration,
    /// The time since the lease last moved.
    pub lease_age: Duration,
    /// The node that lately lost the lease, or gave it up unasked.
    pub displaced: Option<NodeId>,
}

/// What placement may do with a range, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Freedom {
    /// Nothing: no leaseholder reports the range, or its last change has just failed.
    Stuck,
    /// An operator placed the range, so it is only repaired.
    Manual,
    /// A replica has just moved, so the range is not moved again merely for balance.
    JustMoved,
    /// The lease has just moved, so only the range's replicas are moved for balance.
    LeaseJustMoved,
    /// Anything.
    Free,
}

/// What placement has decided.
#[derive(Debug)]
pub struct Plan {
    /// At most one change for each range, the most urgent first, and none once the cluster is in shape.
    /// A node may be named in more moves than it should make at once.
    pub changes: Vec<(PlannedChange, Cause)>,
    /// For the next [`View`]. `None` if there are too few zones for cells.
    pub anchor_zone: Option<u16>,
    /// Whether the splits that operators order should wait.
    pub spread: Spread,
}

/// How far a new cluster has got with giving each cell a range. Until it has, ordered splits wait for the moves:
/// a split copies nothing, but each piece that has to move afterwards takes five snapshots. Splits for load
/// do not wait, since one node would bear that load meanwhile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Spread {
    /// Ranges are on their way, and splits should wait for them.
    Moving,
    /// The ranges are spread as well as this many can be.
    AtRest(usize),
    /// There are enough ranges, or there is only one cell.
    #[default]
    Done,
}

impl Spread {
    /// Whether a cluster that now has this many ranges may make more.
    pub fn allows_splits(self, ranges: usize) -> bool {
        self == Self::Done || self == Self::AtRest(ranges)
    }
}

/// One thing for one range to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PlannedChange {
    /// The range.
    pub range: RangeId,
    /// What the range is to do.
    pub kind: ChangeKind,
}

/// What a range can be asked to do.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum ChangeKind {
    /// Have a range start at this position.
    Split { at: Position, pinned: bool },
    /// Merge into the left neighbour.
    Merge,
    /// Add a voter, remove one, or swap one for another.
    Move { from: Option<NodeId>, to: Option<NodeId> },
    /// Add two voters at once, to a range that has three.
    Grow([NodeId; 2]),
    /// Transfer the lease to this node.
    Lease(NodeId),
}

impl ChangeKind {
    /// The nodes that gain a replica.
    pub fn targets(&self) -> &[NodeId] {
        match self {
            Self::Move { to, .. } => to.as_slice(),
            Self::Grow(to) => to,
            Self::Split { .. } | Self::Merge | Self::Lease(_) => &[],
        }
    }
}
