//! Restoring a backup: filling a new cluster with another cluster's history.
//!
//! A restore is the one thing that writes below a range's safe time. So each range is first *shut*,
//! in its own log, and serves nothing but checksums until the restore has loaded and checked all
//! ranges, and opens them again.

use std::{cmp::Ordering, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Fence, Gap, Key, Position, Record, Timestamp, Version, wire};

/// A replica says that a blank range is empty only if its safe time is this fresh, since the
/// replica might have missed a restore. A restore waits this long between shutting the ranges and
/// opening any.
pub const BLANK_FOR: Duration = Duration::from_secs(2);
/// A backup that is further ahead of the cluster's clocks than this is not restored.
pub const MAX_BACKUP_LEAD: Duration = Duration::from_secs(10);

/// Where a range's data comes from. A range only ever moves down this list, and a merged range
/// takes whichever of the two is further down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Contents {
    /// Nothing was ever written to it.
    Blank,
    /// It is shut, to take one layer of a backup as of this timestamp. The layers before are
    /// complete in every range. Layer zero has no data. A layer's number means something only within
    /// one `chain` of backups, which is named by a hash of their manifests.
    Loading { layer: u32, backup: Timestamp, chain: u64 },
    /// It began with this backup, of books that `began` at that timestamp.
    Restored { backup: Timestamp, began: Timestamp },
    /// It began empty.
    Written,
    /// A final backup has begun to fence it. If it was `Restored`, it keeps that `backup` and `began`.
    Fenced { fence: Fence, restored: Option<(Timestamp, Timestamp)> },
}

impl Contents {
    /// Whether the range refuses reads and writes.
    pub fn is_shut(self) -> bool {
        matches!(self, Self::Loading { .. })
    }

    /// Its fence, even one that was called off.
    #[inline]
    pub fn fence(self) -> Option<Fence> {
        if let Self::Fenced { fence, .. } = self { Some(fence) } else { None }
    }

    /// The last moment that can be read, if its fence is sealed.
    #[inline]
    pub fn sealed_at(self) -> Option<Timestamp> {
        self.fence()?.sealed_at()
    }

    /// Where its data comes from, whatever its fence.
    pub fn unfenced(self) -> Self {
        match self {
            Self::Fenced { restored: Some((backup, began)), .. } => {
                Self::Restored { backup, began }
            }
            Self::Fenced { restored: None, .. } => Self::Written,
            other => other,
        }
    }

    /// The same data, behind this `fence`. A range that is shut takes none.
    pub fn behind(self, fence: Fence) -> Self {
        match self.unfenced() {
            _ if self.is_shut() => self,
            Self::Restored { backup, began } => {
                Self::Fenced { fence, restored: Some((backup, began)) }
            }
            _ => Self::Fenced { fence, restored: None },
        }
    }

    /// Whether a range can go on to this `fence`.
    pub fn takes(self, fence: Fence) -> bool {
        !self.is_shut() && fence.may_follow(self.fence())
    }

    /// Whether a restore can take a range from this to `next`.
    pub fn leads_to(self, next: Self) -> bool {
        match (self, next) {
            (Self::Blank, Self::Loading { layer: 0, .. }) => true,
            // Another range turned out not to be blank.
            (Self::Loading { layer: 0, .. }, Self::Written) => true,
            (Self::Loading { backup, chain, .. }, Self::Loading { layer, .. }) => {
                next == Self::Loading { layer, backup, chain } && self < next
            }
            (Self::Loading { backup, .. }, Self::Restored { backup: same, .. }) => backup == same,
            _ => false,
        }
    }
}

/// One piece of a backup. Items can be loaded in any order, and any number of times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Item {
    /// A version of a row.
    Version(Key, Version),
    /// A transaction's record.
    Record(Key, Record),
}

impl Item {
    /// The position that decides which range takes it.
    pub fn position(&self) -> Position {
        let (key, at) = self.place();
        Position { key: key.clone(), at }
    }

    /// Compares two items' positions, without building them.
    #[inline]
    pub fn cmp_position(&self, other: &Self) -> Ordering {
        let ((key, at), (other_key, other_at)) = (self.place(), other.place());
        key.cmp(other_key).then(other_at.cmp(&at))
    }

    /// Its row's or its record's key.
    #[inline]
    pub fn key(&self) -> &Key {
        self.place().0
    }

    #[inline]
    fn place(&self) -> (&Key, Timestamp) {
        match self {
            Self::Record(key, _) => (key, Timestamp::MAX),
            Self::Version(key, version) => (key, version.head.written),
        }
    }

    /// When it was written.
    pub fn timestamp(&self) -> Timestamp {
        match self {
            Self::Record(_, record) => record.timestamp,
            Self::Version(_, version) => version.head.written,
        }
    }

    /// The size of its encoding, by which a backup's parts and a restore's requests are bounded.
    pub fn bytes(&self) -> usize {
        wire::size(self)
    }
}

/// One step of a restore, for the range at a position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Restore {
    /// Moves the range on to these contents, if its present contents [lead to](Contents::leads_to)
    /// them. Either way, answered with `Contents`.
    Advance(Position, Contents),
    /// Stores items in a range that has these contents, up to the first that is not the range's.
    /// Answered with `Loaded`.
    Load(Position, Contents, Vec<Item>),
    /// The last `Advance`, to `Restored`, which also gives the range the gaps of its history.
    Finish(Position, Contents, Vec<Gap>),
}

impl Restore {
    /// Which range it is for.
    pub fn position(&self) -> &Position {
        let (Self::Advance(position, _) | Self::Load(position, ..) | Self::Finish(position, ..)) =
            self;
        position
    }

    /// The contents that it takes the range to, or needs the range to have.
    pub fn contents(&self) -> Contents {
        let (Self::Advance(_, contents)
        | Self::Load(_, contents, _)
        | Self::Finish(_, contents, _)) = self;
        *contents
    }
}
