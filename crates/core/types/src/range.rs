//! What a range is, where it lives, and how it can be told to change.

use std::{fmt, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Fence, Gap, Key, NameHash, NodeId, Position, Span, Timestamp, Value, format9};

/// Names a range. A range keeps its id and its start for life, and ids are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RangeId(pub u64);

impl RangeId {
    /// The range that holds the directory. It moves like any other, but never splits or merges.
    pub const DIRECTORY: Self = Self(1);
    /// The range that holds all other keys when a cluster is founded. Later ids are higher.
    pub const FIRST_DATA: Self = Self(2);
}

impl fmt::Display for RangeId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A range's bounds and members, as agreed in its own log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Descriptor {
    /// The range.
    pub id: RangeId,
    /// Rises with every change. Of two descriptors that overlap, the higher is the newer, even
    /// when they describe different ranges.
    pub generation: u64,
    /// The positions that the range holds.
    pub span: Span,
    /// The nodes that vote, in order.
    pub voters: Vec<NodeId>,
    /// The previous voters during joint consensus, when both sets need a majority; else empty.
    pub outgoing: Vec<NodeId>,
    /// The nodes that receive the log but do not vote.
    pub learners: Vec<NodeId>,
    /// An operator asked for a range to start here, so the range merges only on an operator's
    /// order.
    pub pinned: bool,
    /// The highest id of any range that this one, or one that it split from, has absorbed.
    pub retired: RangeId,
    /// Whether the range has become part of its cluster.
    pub standing: AdoptionStage,
    /// What recoveries may have lost of these keys' history, oldest first.
    pub gaps: Vec<Gap>,
    /// If the range lost its majority, and has not been verified since, it may lack commits above this.
    /// See also [`Self::ESTIMATED_LOSS`].
    pub lost_after: Option<Timestamp>,
}

/// How far a range has come in joining its cluster. `init` and `recover` write a cluster's first
/// ranges to a few disks, and the other voters then copy them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdoptionStage {
    /// The replica is from before a recovery that chose another. It only waits to be replaced.
    Outdated,
    /// The range has yet to admit every voter's store. Until then an election in which every voter
    /// takes part may have a blank majority.
    Licensed,
    /// The range has given that licence up for good.
    Adopted,
}

impl Descriptor {
    /// The `lost_after` of a range whose log had no closed timestamp. The start of its gap is an estimate.
    pub const ESTIMATED_LOSS: Option<Timestamp> = Some(Timestamp::ZERO);

    /// A range that has no past.
    pub fn new(id: RangeId, span: Span, voters: Vec<NodeId>) -> Self {
        Self {
            id,
            generation: 1,
            span,
            voters,
            outgoing: Vec::new(),
            learners: Vec::new(),
            pinned: false,
            retired: RangeId::FIRST_DATA,
            standing: AdoptionStage::Adopted,
            gaps: Vec::new(),
            lost_after: None,
        }
    }

    /// Whether the range was recovered, and takes no client's reads or writes until it is resumed.
    pub fn is_unverified(&self) -> bool {
        self.gaps.last().is_some_and(|gap| gap.resumed == Timestamp::MAX)
    }

    /// Whether the range is in joint consensus, between two sets of voters.
    pub fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    /// Every node that holds a replica, once each.
    pub fn members(&self) -> impl Iterator<Item = NodeId> {
        let leaving = self.outgoing.iter().filter(|node| !self.voters.contains(node));
        self.voters.iter().chain(leaving).chain(&self.learners).copied()
    }
}

/// Where to send a range's requests. Only ever a hint: the range checks for itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// The range.
    pub descriptor: Arc<Descriptor>,
    /// The Raft term that `leader` refers to. A lease transfer raises the term, but not the
    /// generation.
    pub term: u64,
    /// The leader in that term, if known.
    pub leader: Option<NodeId>,
}

/// What a leaseholder says about its range.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RangeStatus {
    /// Its bounds, members and leader.
    pub route: Route,
    /// The end of the lease, as renewed so far.
    pub lease_expires: Timestamp,
    /// How much it stores; `None` until measured with its present bounds.
    pub size: Option<Size>,
    /// How busy it is; `None` until watched for long enough under this lease.
    pub load: Option<Load>,
    /// Whether it serves nothing, since a restore is unfinished.
    pub is_shut: bool,
    /// How far a final backup has got with it.
    pub fence: Option<Fence>,
}

/// An estimate of a range's stored data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    /// Bytes on one replica.
    pub bytes: u64,
    /// A valid place to split that leaves about half on each side, maybe inside a row's history.
    pub middle: Option<Position>,
}

/// A range's traffic over the last second or so.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// Operations on rows per second. A read counts as a quarter of a write.
    pub rate: f64,
    /// A key with about half of the traffic below it. There is none if nearly all of the traffic is
    /// that of one payer, whose transfers the range coordinates.
    pub middle: Option<Key>,
    /// The busiest key, and its share of the traffic, from 0 to 1.
    pub hottest: Option<(Key, f64)>,
}

/// A change that a leaseholder is asked to make. Each change names an end state, so it is
/// idempotent. The answer is [`Response::Routes`](crate::Response::Routes), once that state is
/// reached. No answer leaves before the range has committed an entry that it logged after the
/// request came.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reshape {
    /// Have a range start at the request's position.
    Split {
        /// An unused id for the range on the right.
        id: RangeId,
        /// Whether to pin it.
        pinned: bool,
    },
    /// Merge this range into its left neighbour. The data travels in one log command, so the range
    /// must be under [`MERGE_LIMIT`], but the two ranges need not share any nodes.
    Merge {
        /// The range.
        range: RangeId,
        /// Whether an operator wants it, which overrides a pin.
        ordered: bool,
    },
    /// Take in the encoded merge data of a subsumed range, if that range starts where this range
    /// ends. The subsumed range's own node asks for this. The answer is `Routes` if the subsumed
    /// range has been absorbed, and [`MergeRefused`](crate::Response::MergeRefused) if this merge
    /// data never will be.
    Absorb(Arc<Value>),
    /// Never absorb the range that was subsumed with this descriptor, unless that has happened
    /// already. Answered as `Absorb` is.
    Refuse(Arc<Descriptor>),
    /// Change nothing. The answer shows that the range can commit.
    Confirm,
    /// Add a voter, remove one, or swap one for another in a single step.
    Move {
        /// The range.
        range: RangeId,
        /// The node that gives up its replica.
        from: Option<NodeId>,
        /// The node that gains a replica.
        to: Option<NodeId>,
    },
    /// Transfer the lease to a voter.
    Lease {
        /// The range.
        range: RangeId,
        /// The new leaseholder.
        to: NodeId,
    },
    /// Go from three voters to five in a single step. With four, one of three zones would have half
    /// of the votes.
    Grow {
        /// The range.
        range: RangeId,
        /// The nodes that gain a replica.
        to: [NodeId; 2],
    },
}

/// No range has fewer voters than this, except in a cluster of one node, which never grows.
pub const MIN_VOTERS: usize = 3;

/// How far a log with no closed timestamp is taken to be out of the order of its timestamps.
pub const LOG_DISORDER: Duration = Duration::from_secs(1);
/// How much longer release 0.1.0 could keep a stamped transaction out of its log. It waited up to 1.5 s for
/// intents, twice, and up to 3 s for other ranges, twice.
pub const MAX_STAMPED_WAIT: Duration = Duration::from_secs(9);

/// The largest range, in bytes, that agrees to merge into its neighbour.
pub const MERGE_LIMIT: u64 = 4 << 20;

/// Names one entry of one range's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPoint {
    /// The entry's index.
    pub index: u64,
    /// The term in which it was proposed.
    pub term: u64,
}

impl From<format9::Descriptor> for Descriptor {
    fn from(old: format9::Descriptor) -> Self {
        Self {
            generation: old.generation,
            outgoing: old.outgoing,
            learners: old.learners,
            pinned: old.pinned,
            retired: old.ancestry.retired,
            ..Self::new(old.id, old.span, old.voters)
        }
    }
}

impl Descriptor {
    /// Drops the gap and the `lost_after` that format 10 stored for a range which format 9 had revived.
    /// They spanned all time from its first revival to its last, in which it had been serving.
    pub fn forget_revivals(&mut self) {
        if !self.is_unverified()
            && let Some(first) = self.lost_after.take()
        {
            self.gaps.retain(|gap| (gap.intact_through, gap.parent) != (first, NameHash::of("")));
        }
    }

    /// Widens the range's gaps to cover those of other keys in the same cluster.
    pub fn inherit_gaps(&mut self, gaps: &[Gap]) {
        for (own, other) in self.gaps.iter_mut().zip(gaps) {
            own.intact_through = own.intact_through.min(other.intact_through);
            own.resumed = own.resumed.max(other.resumed);
        }
        self.gaps.extend(gaps.iter().skip(self.gaps.len()));
    }
}
