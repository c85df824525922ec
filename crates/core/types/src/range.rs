//! What a range is, where it lives, and how it can be told to change.

use std::{fmt, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Key, NodeId, Position, Span, Timestamp, Value, VersionVector, format9};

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
    /// when they describe different ranges. Its high bits order [revivals](Self::revivals).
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
    /// What the range had inherited when it got this generation.
    pub ancestry: Ancestry,
}

/// A summary of all the earlier descriptors that held a range's keys, and of their logs. A replica that
/// does not fit it is of another history, however low its generation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry {
    /// The highest timestamp that any had logged.
    pub high: Timestamp,
    /// The highest id of any that was absorbed.
    pub retired: RangeId,
    /// The [revivals](Descriptor::revivals) that all of the keys have been through. A generation has
    /// those of either half of a merge.
    pub revivals: u64,
    /// The generation that the survivors had before the last of those revivals. Zero if unknown.
    pub revived_from: u64,
    /// If any of the keys were ever revived, the earliest moment at which the survivors' log ended.
    /// Writes from about then on may be lost.
    pub intact_through: Option<Timestamp>,
    /// When the last of those ranges resumed, or zero. Nothing later was lost.
    pub resumed: Timestamp,
    /// The writes that they had applied.
    pub writes: VersionVector,
}

impl Ancestry {
    /// That of a range that a cluster is founded with.
    pub const NONE: Self = Self {
        high: Timestamp::ZERO,
        retired: RangeId::FIRST_DATA,
        revivals: 0,
        revived_from: 0,
        intact_through: None,
        resumed: Timestamp::ZERO,
        writes: VersionVector::EMPTY,
    };

    /// Whether the survivors had gone past `older`, a descriptor of some of the keys, before their revival.
    pub fn had_survivors_passed(&self, older: &Descriptor) -> bool {
        older.revivals() == self.survivors_revivals() && older.generation < self.revived_from
    }

    /// Takes in the ancestry of the range `right`, which this one's absorbs.
    pub fn absorb(&mut self, right: &Descriptor) {
        let theirs = &right.ancestry;
        self.retired = self.retired.max(theirs.retired).max(right.id);
        self.revivals = self.revivals.min(theirs.revivals);
        self.resumed = self.resumed.max(theirs.resumed);
        self.intact_through = self.intact_through.into_iter().chain(theirs.intact_through).min();
        let are_comparable = self.survivors_revivals() == theirs.survivors_revivals();
        self.revived_from =
            if are_comparable { self.revived_from.min(theirs.revived_from) } else { 0 };
    }

    fn survivors_revivals(&self) -> u64 {
        self.revived_from / Descriptor::GENERATIONS_PER_REVIVAL
    }
}

impl Descriptor {
    /// A revival raises the generation to a multiple of this, and so above any that was lost.
    const GENERATIONS_PER_REVIVAL: u64 = 1 << 32;
    const START_OF_2025: u64 = 1_735_689_600;

    /// Rises when these keys go on from the survivors of a lost majority. The range may then have
    /// forgotten generations and terms, so terms from before and after cannot be compared.
    pub fn revivals(&self) -> u64 {
        self.generation / Self::GENERATIONS_PER_REVIVAL
    }

    /// Whether this range holds some keys of `other`, and has been revived since `other` was.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.revivals() > other.revivals() && self.span.overlaps(&other.span)
    }

    /// The least generation that a revival would give the range.
    pub fn generation_after_revival(&self) -> u64 {
        (self.revivals() + 1) * Self::GENERATIONS_PER_REVIVAL
    }

    /// The least generation of any range that is revived at `time`. The survivors' disks may have been
    /// copied, and revived before. Nothing on them shows that, so only time can tell the two apart.
    pub fn generation_of_revival_at(time: Timestamp) -> u64 {
        // Seconds from the start of 2025, as far as a signed 64-bit generation can hold them.
        let seconds = (time - Timestamp::ZERO).as_secs().saturating_sub(Self::START_OF_2025);
        seconds.min(i32::MAX as u64) * Self::GENERATIONS_PER_REVIVAL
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

/// The high half of a Raft term numbers a *branch*: one history of a range's log.
pub const TERMS_PER_BRANCH: u64 = 1 << 32;

/// The branch of a range's log that a term belongs to. It is zero until `--trust-disk` is needed.
pub fn branch_of(term: u64) -> u64 {
    term / TERMS_PER_BRANCH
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
    /// A key with about half of the traffic below it.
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

/// The directory's leave for a *revived* range to serve: one that elected a leader only because an
/// operator trusted a disk that it had not admitted, and that may have gone back in time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resumption {
    /// The range, as the directory judged it.
    pub range: Arc<Descriptor>,
    /// Its generation from now on.
    pub generation: u64,
    /// A newer range, which starts inside this one because of a split that this one has forgotten.
    /// This one gives up its keys from there on.
    pub neighbour: Option<Arc<Descriptor>>,
}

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
        let format9::Descriptor {
            id, generation, span, voters, outgoing, learners, pinned, ..
        } = old;
        let ancestry = format9::unchanged(old.ancestry);
        Self { id, generation, span, voters, outgoing, learners, pinned, ancestry }
    }
}

impl From<format9::Resumption> for Resumption {
    fn from(old: format9::Resumption) -> Self {
        let convert = |old: format9::Descriptor| Arc::new(old.into());
        let (range, neighbour) = (convert(old.range), old.neighbour.map(convert));
        Self { range, generation: old.generation, neighbour }
    }
}
