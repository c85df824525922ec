//! How the backups of different histories are related.
//!
//! A place can have backups of several [histories](tally_types::History), so the newest need not have the most. Their
//! manifests tell: a history has all that its parent wrote up to the start of their gap.

use serde::{Deserialize, Serialize};
use tally_ledger::SentAgain;
use tally_types::{Gap, NameHash, Timestamp};

use crate::manifest::Manifest;

/// The manifests of earlier formats have no gaps.
const FIRST_FORMAT_WITH_GAPS: u8 = 10;

/// What it takes to open the books as of one moment of a backup, beside the data.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    /// The name of the cluster that they come from. The first backups did not say, and then it is empty.
    pub cluster: String,
    /// The backup's format.
    pub format: u8,
    /// The gaps of that cluster's history.
    pub gaps: Vec<Gap>,
    /// Whether that cluster was fenced for good and committed nothing later, and no other is known to have gone on from it.
    pub is_final: bool,
    /// An earlier moment after which they may lack writes: the start of a gap whose loss had yet to be sent again, or the
    /// last moment before a successor opened.
    pub unmended_from: Option<Timestamp>,
}

/// What a standby stores: the origin of its books from each moment at which that changed, oldest first.
pub type Origins = Vec<(Timestamp, Origin)>;

impl Origin {
    /// The moment to tell of, for books that were loaded up to `at`. A salvage vouches only for its cut.
    pub(crate) fn vouches_for(&self, at: Timestamp) -> Timestamp {
        let open = self.gaps.iter().filter(|gap| gap.resumed == Timestamp::MAX);
        open.map(|gap| gap.intact_through).fold(at, Ord::min)
    }

    /// The moment after which such books may lack acknowledged writes, unless they have them all.
    pub(crate) fn lacks_after(&self, at: Timestamp) -> Option<Timestamp> {
        self.unmended_from.or((!self.is_final).then_some(at))
    }

    /// When the history of a `backup` opened to writes, if it has gone on from that cluster's.
    pub(crate) fn left_by(&self, backup: &Manifest) -> Option<Timestamp> {
        let parent = NameHash::of(&self.cluster);
        // An ancestor may have had the same name.
        let is_later = |gap: &Gap| self.gaps.iter().all(|own| own.resumed < gap.resumed);
        let gaps = backup.gaps.iter().filter(|gap| gap.parent == parent && is_later(gap));
        gaps.map(|gap| gap.resumed).filter(|resumed| *resumed < Timestamp::MAX).min()
    }
}

impl Manifest {
    /// As far as this one manifest tells.
    pub fn origin(&self, at: Timestamp) -> Origin {
        let ends = self.sent_again.iter().copied().filter(|it| *it <= at);
        // Earlier formats do not say. Of those it is known only that nothing was sent again if nothing was written.
        let is_earlier = self.format < SentAgain::FORMAT;
        let ended = if is_earlier {
            self.written_through().min(at)
        } else {
            ends.max().unwrap_or_default()
        };
        let unmended = self.gaps.iter().filter(|it| it.intact_through < at && ended < it.resumed);
        let unmended_from = unmended.map(|gap| gap.intact_through).min();
        // Format 13 called a backup final though its cluster had been recovered behind the fence.
        let is_false = is_earlier && unmended_from.is_some();
        Origin {
            cluster: self.cluster.clone().unwrap_or_default(),
            format: self.format,
            gaps: self.gaps.clone(),
            is_final: self.is_final && at == self.timestamp && !is_false,
            unmended_from,
        }
    }

    /// Whether its cluster was recovered, and had not opened to writes. It may lack any transaction after its cut.
    pub fn is_salvage(&self) -> bool {
        self.gaps.last().is_some_and(|gap| gap.resumed == Timestamp::MAX)
    }

    /// It has no write with a later timestamp.
    pub fn written_through(&self) -> Timestamp {
        self.last_write.as_ref().map_or(self.timestamp, |last| last.timestamp)
    }

    /// A fenced cluster may take its final backup after its successor has taken one, so it is not enough to look at
    /// the later folders. None of a successor's is as old as this.
    pub fn successors_come_after(&self) -> Timestamp {
        match self.is_final {
            true => self.base.unwrap_or(self.written_through()),
            false => self.timestamp,
        }
    }

    pub fn has_history_of(&self, other: &Self) -> bool {
        (&self.cluster, self.began) == (&other.cluster, other.began)
    }

    /// Whether the two manifests show that this backup has every write of the `other`, up to `at`.
    pub fn contains(&self, other: &Self, at: Timestamp) -> bool {
        if other.is_empty() {
            return true;
        }
        let written = other.written_through().min(at);
        if self.began != other.began || self.timestamp < written {
            return false;
        }
        if self.cluster == other.cluster {
            return true;
        }
        if let Some(gap) = self.gap_from(other) {
            return written <= gap.intact_through;
        }
        if let Some(gap) = other.gap_from(self) {
            // A descendant has nothing of its own until it opens.
            return at < gap.resumed || gap.resumed == Timestamp::MAX;
        }
        // Release 0.1.0 did not record which cluster it had restored.
        let is_unnamed = self.format < FIRST_FORMAT_WITH_GAPS || other.cluster.is_none();
        let is_shared = |gap: &Gap| gap.parent == NameHash::of("") && written <= gap.intact_through;
        (is_unnamed && other.timestamp < self.timestamp) || self.gaps.iter().any(is_shared)
    }

    /// Whether the `other` is a stage on the way to this backup: an earlier one of its history, or one that an
    /// ancestor took before its child opened.
    pub fn follows(&self, other: &Self) -> bool {
        if self.began != other.began || self.timestamp < other.timestamp {
            return false;
        }
        match self.gap_from(other) {
            Some(gap) => other.timestamp < gap.resumed,
            None => other.gap_from(self).is_none() && self.contains(other, Timestamp::MAX),
        }
    }

    /// Whether it descends from the `ancestor`, but left that before a write of this moment.
    pub fn left_before(&self, ancestor: &Self, written: Timestamp) -> bool {
        self.began == ancestor.began
            && self.gap_from(ancestor).is_some_and(|gap| gap.intact_through < written)
    }

    /// The gap at which its history left the `ancestor`'s, if that is one.
    fn gap_from(&self, ancestor: &Self) -> Option<Gap> {
        let name = ancestor.cluster.as_deref().filter(|_| self.cluster != ancestor.cluster)?;
        let parent = NameHash::of(name);
        self.gaps.iter().filter(|gap| gap.parent == parent).min().copied()
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<super::Origins>("standby-origins");
    }
}
