//! How the backups of different histories are related.
//!
//! A place can have backups of several [histories](tally_types::History), so the newest need not have the most. Their
//! manifests tell: a history has all that its parent wrote up to the start of their gap.

use serde::{Deserialize, Serialize};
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
    /// Whether that cluster was fenced for good, and committed nothing later.
    pub is_final: bool,
    /// The start of a gap, if nothing has been written since that gap. What it lost has then not been sent again.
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
        (!self.is_final).then(|| self.unmended_from.unwrap_or(at))
    }
}

impl Manifest {
    pub fn origin(&self, at: Timestamp) -> Origin {
        let written = self.written_through().min(at);
        let unmended = self.gaps.iter().filter(|it| it.intact_through < at && written < it.resumed);
        Origin {
            cluster: self.cluster.clone().unwrap_or_default(),
            format: self.format,
            gaps: self.gaps.clone(),
            is_final: self.is_final && at == self.timestamp,
            unmended_from: unmended.map(|gap| gap.intact_through).min(),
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
