//! Histories: telling the books of one cluster from those of the cluster that it came from.
//!
//! A timestamp names one state of the books only within one history. A restore or a recovery begins
//! a new history, like a timeline in PostgreSQL, which keeps its parent's timestamps:
//!
//! ```text
//!                          intact_through      resumed
//! the parent  ───────────────────┬───────────────┊─────────▶  if it runs on
//!              both agree here   ╰╌╌╌ the gap ╌╌╌┴─────────▶  this history
//! ```
//!
//! The parent gave out timestamps in the gap, for a state that this history may lack. So a read there
//! must name the history that it means.

use serde::{Deserialize, Serialize};

use crate::{Timestamp, stable_hash};

/// The time between the last moment that a history shares with its parent, and its own opening.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Gap {
    /// The two histories agree up to and including this moment.
    pub intact_through: Timestamp,
    /// The new history gave out no timestamp below this. It is the last timestamp until it opens.
    pub resumed: Timestamp,
    /// The parent's cluster.
    pub parent: NameHash,
}

impl Gap {
    /// Whether `moment` lies in it.
    pub fn contains(&self, moment: Timestamp) -> bool {
        self.intact_through < moment && moment < self.resumed
    }

    /// The gaps of a history that has this one, and whose parent had `earlier`. It shares nothing
    /// with any ancestor that it does not share with its parent.
    pub fn after(self, earlier: &[Self]) -> Vec<Self> {
        let cut = |gap: &Self| Self {
            intact_through: gap.intact_through.min(self.intact_through),
            resumed: gap.resumed.min(self.resumed),
            parent: gap.parent,
        };
        earlier.iter().map(cut).chain([self]).collect()
    }
}

/// Six digits of the hash of a cluster's name, by which its descendants know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NameHash(u32);

impl NameHash {
    /// That of the cluster with this name.
    pub fn of(cluster: &str) -> Self {
        stable_hash(cluster).into()
    }
}

impl From<u64> for NameHash {
    /// Shortens a name's [`stable_hash`]. Gaps store the result, so this can never change.
    fn from(hash: u64) -> Self {
        Self((hash % 1000 * 1000 + 1 + hash / 1000 % 999) as u32)
    }
}

/// One history of the books.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The name of its cluster.
    pub cluster: String,
    /// When the books began: when the cluster first served, or if it was restored from a backup,
    /// when the books in that backup began. Nothing is stamped below it.
    pub began: Timestamp,
    /// One for each restore or recovery that it has come through, oldest first. One that format 11
    /// restored may also have an empty gap, with the same parent.
    pub gaps: Vec<Gap>,
    /// Whether the cluster may be empty still. A restore would then give it another history.
    pub is_blank: bool,
}

impl History {
    /// What replies and requests call it. It is fit for a header, whatever the cluster's name.
    pub fn id(&self) -> String {
        format!("{}{}", Self::start_of_id(&self.cluster), self.began)
    }

    /// How the id of every history of this cluster begins.
    pub fn start_of_id(cluster: &str) -> String {
        let escape = |byte: u8| match byte.is_ascii_alphanumeric() || b"-_.".contains(&byte) {
            true => char::from(byte).to_string(),
            false => format!("%{byte:02X}"),
        };
        cluster.bytes().map(escape).chain(["@".into()]).collect()
    }

    /// Whether its cluster will never describe its history in any other way.
    pub fn is_final(&self) -> bool {
        !self.is_blank && self.gaps.iter().all(|gap| gap.resumed < Timestamp::MAX)
    }

    /// The gap that `moment` lies in, if any.
    pub fn gap_at(&self, moment: Timestamp) -> Option<&Gap> {
        self.gaps.iter().find(|gap| gap.contains(moment))
    }

    /// The clusters that it comes from, oldest first, each with the last moment that it shares with them.
    pub fn ancestors(&self) -> impl Iterator<Item = (NameHash, Timestamp)> {
        let of_one_parent = self.gaps.chunk_by(|a, b| a.parent == b.parent);
        let earliest = of_one_parent.filter_map(|gaps| gaps.iter().min());
        // Release 0.1.0 did not record which cluster it had restored.
        let named = earliest.filter(|gap| gap.parent != NameHash::of(""));
        named.map(|gap| (gap.parent, gap.intact_through))
    }

    /// The last moment that it shares with this cluster, if that is an ancestor.
    pub fn shared_with(&self, cluster: NameHash) -> Option<Timestamp> {
        self.ancestors().filter(|(it, _)| *it == cluster).map(|(_, shared)| shared).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(milliseconds: u64) -> Timestamp {
        Timestamp(milliseconds * 1_000_000)
    }

    fn gap(parent: &str, intact_through: u64, resumed: u64) -> Gap {
        Gap {
            intact_through: ms(intact_through),
            resumed: ms(resumed),
            parent: NameHash::of(parent),
        }
    }

    #[test]
    fn a_names_hash_is_the_same_in_every_release() {
        assert_eq!(NameHash::of("payments"), NameHash(182693));
    }

    #[test]
    fn an_ancestor_has_a_name_and_counts_once() {
        let gaps = vec![gap("", 2, 3), gap("a", 11, 11), gap("a", 10, 20), gap("b", 50, 60)];
        let history = History { cluster: "c".into(), began: ms(1), gaps, is_blank: false };
        let ancestors = [("a", 10), ("b", 50)].map(|(name, at)| (NameHash::of(name), ms(at)));
        assert!(history.ancestors().eq(ancestors));
    }

    #[test]
    fn going_back_before_an_earlier_gap_leaves_less_in_common_with_every_ancestor() {
        let unopened = Gap { resumed: Timestamp::MAX, ..gap("a", 10, 0) };
        assert_eq!(gap("b", 5, 60).after(&[unopened]), [gap("a", 5, 60), gap("b", 5, 60)]);
    }
}
