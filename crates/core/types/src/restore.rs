//! Restoring a backup: filling a new cluster with another cluster's history.
//!
//! A restore is the one thing that writes below a range's safe time. So each range is first *shut*,
//! in its own log, and serves nothing but checksums until the restore has loaded and checked all
//! ranges, and opens them again.
//!
//! ```text
//! Blank ──▶ Loading ──▶ Staged ──▶ Staged ──▶ … ──▶ Restored
//! ```
//!
//! The ranges hold all of a restore's progress, as a [`RestoreStage`]. Every step goes to the first range first, which so
//! decides between rival commands. A *standby* is a restore that takes one layer of backups after another.

use std::{cmp::Ordering, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Fence, Gap, Key, Position, Record, Timestamp, Version, is_collected, wire};

/// A replica says that a blank range is empty only if its safe time is this fresh, since the
/// replica might have missed a restore. A restore waits this long between shutting the ranges and
/// opening any.
pub const BLANK_FOR: Duration = Duration::from_secs(2);
/// A backup that is further ahead of the cluster's clocks than this is not restored.
pub const MAX_BACKUP_LEAD: Duration = Duration::from_secs(10);

/// What stands for the chain of backups in a standby, which is bound to none.
pub const STANDBY_CHAIN: u64 = 0;

/// Where a range's data comes from. A range only ever moves up in their order, and a merged range
/// takes the greater of the two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Contents {
    /// Nothing was ever written to it.
    Blank,
    /// It is shut, for a backup as of this timestamp, out of a `chain` of backups that is named by a hash of
    /// their manifests. Layer zero has no data. Formats 9 to 11 loaded into the higher ones.
    Loading { layer: u32, backup: Timestamp, chain: u64 },
    /// It began with this backup, of books that `began` at that timestamp.
    Restored { backup: Timestamp, began: Timestamp },
    /// It began empty.
    Written,
    /// A final backup has begun to fence it. If it was `Restored`, it keeps that `backup` and `began`.
    Fenced { fence: Fence, restored: Option<(Timestamp, Timestamp)> },
    /// It is shut, and a restore has got this far.
    Staged(RestoreStage),
}

/// How far a restore has got. All that it says holds for every range, and not only for the one that has it.
///
/// ```text
///            checked            sealed             backup
/// ──────────────┼──────────────────┼──────────────────┼────▶ time
///   compared    │  loaded in full  │   being loaded   │  nothing
///      may move to the archive     │
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RestoreStage {
    /// Counts the stages. A range takes no lower one, and no items that were meant for another.
    pub step: u32,
    /// What the restore is for.
    pub purpose: RestorePurpose,
    /// As in [`Contents::Loading`].
    pub chain: u64,
    /// When the books began.
    pub began: Timestamp,
    /// The books up to here have been compared with their backup. Zero until then.
    pub checked: Timestamp,
    /// The checksum of what those books keep for good.
    pub checksum: u64,
    /// No range takes any more history up to here.
    pub sealed: Timestamp,
    /// The moment that is being loaded, or was last.
    pub backup: Timestamp,
    /// Set while the collected rows are being loaded afresh, to a hash of what they are to be. A range drops
    /// those rows whenever this takes a new value.
    pub reload: Option<u32>,
}

/// What a restore is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RestorePurpose {
    /// To open the books as of one moment, which was chosen at the start.
    OneMoment,
    /// To keep a standby current. It does not open.
    Following,
    /// To open a standby. The moment can move on only until it has been checked.
    Promoting,
}

impl RestoreStage {
    /// Whether the ranges have exactly the books as of `backup`.
    pub fn is_whole(&self) -> bool {
        self.checked == self.backup
    }

    fn leads_to(&self, next: &Self) -> bool {
        use RestorePurpose::{Following, Promoting};
        let may_move_on =
            self.purpose == Following || (self.purpose == Promoting && !self.is_whole());
        self.step < next.step
            && (self.chain, self.began) == (next.chain, next.began)
            && (self.purpose == next.purpose
                || (self.purpose, next.purpose) == (Following, Promoting))
            && (self.backup == next.backup || (self.backup < next.backup && may_move_on))
            && self.checked <= next.checked
            && self.sealed <= next.sealed
    }
}

impl Ord for Contents {
    fn cmp(&self, other: &Self) -> Ordering {
        let rank = |contents: &Self| match contents {
            Self::Blank => 0,
            Self::Loading { .. } => 1,
            Self::Staged(_) => 2,
            Self::Restored { .. } => 3,
            Self::Written => 4,
            Self::Fenced { .. } => 5,
        };
        match (*self, *other) {
            (
                Self::Loading { layer, backup, chain },
                Self::Loading { layer: l, backup: b, chain: c },
            ) => (layer, backup, chain).cmp(&(l, b, c)),
            (Self::Staged(own), Self::Staged(other)) => own.cmp(&other),
            (Self::Restored { backup, began }, Self::Restored { backup: b, began: since }) => {
                (backup, began).cmp(&(b, since))
            }
            (Self::Fenced { fence, restored }, Self::Fenced { fence: f, restored: r }) => {
                (fence, restored).cmp(&(f, r))
            }
            _ => rank(self).cmp(&rank(other)),
        }
    }
}

impl PartialOrd for Contents {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Contents {
    /// Whether the range refuses reads and writes.
    pub fn is_shut(self) -> bool {
        self.shut_for().is_some()
    }

    /// The moment and the chain of backups that the range is shut for, if it is shut.
    pub fn shut_for(self) -> Option<(Timestamp, u64)> {
        match self {
            Self::Loading { backup, chain, .. }
            | Self::Staged(RestoreStage { backup, chain, .. }) => Some((backup, chain)),
            _ => None,
        }
    }

    /// Whether the range is a standby's, and not yet open.
    pub fn is_standby(self) -> bool {
        self.shut_for().is_some_and(|(_, chain)| chain == STANDBY_CHAIN)
    }

    /// Its stage, if it has one.
    pub fn stage(self) -> Option<RestoreStage> {
        if let Self::Staged(stage) = self { Some(stage) } else { None }
    }

    /// Whether an item would change history that is sealed.
    pub fn seals_out(self, item: &Item) -> bool {
        self.stage().is_some_and(|it| item.timestamp() <= it.sealed && !is_collected(item.key()))
    }

    /// Whether a range drops its collected rows, as it goes from this to `next`.
    pub fn drops_rows_for(self, next: Self) -> bool {
        let stages = self.stage().zip(next.stage());
        stages.is_some_and(|(old, new)| new.reload.is_some() && new.reload != old.reload)
    }

    /// Whether a range goes from this to `next` within one tenure. A standby takes two steps for each layer, and
    /// no upload to the archive outlives its tenure.
    pub fn keeps_tenure_for(self, next: Self) -> bool {
        self.stage().and(next.stage()).is_some() && !self.drops_rows_for(next)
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
            (Self::Loading { backup, chain, .. }, Self::Staged(next)) => {
                chain == next.chain && backup <= next.backup
            }
            (Self::Staged(stage), Self::Staged(next)) => stage.leads_to(&next),
            (Self::Staged(stage), Self::Restored { backup, began }) => {
                stage.purpose != RestorePurpose::Following
                    && stage.is_whole()
                    && (stage.backup, stage.began) == (backup, began)
            }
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
