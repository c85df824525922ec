//! Quorums that stay safe when members have lost their disks (amnesia).
//!
//! Any two majorities share a member, and Raft relies on that member remembering its votes and its
//! log. A member whose disk may have been wiped or rolled back gives no such guarantee, so each
//! vote and each promise of a lease says how far its sender can be trusted.

use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

use tally_types::{Descriptor, NodeId};

use crate::{Host, Meetings};

/// What a node's store is to one range, going by the range's store table (see `store_table.rs`).
/// The later a kind, the less it is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Disk {
    /// The range has admitted this store. A rolled-back snapshot of the whole volume passes for it.
    Own,
    /// The store is probably the one that the range admitted, but nothing would show if it were an
    /// old copy.
    Restored,
    /// The store began empty or is known to have forgotten something, and the range has yet to admit it.
    Blank,
    /// As `Blank`, because an earlier state of its volume was put back. Whoever did that may have put
    /// back another node's too, which need not show.
    PutBack,
}

/// How far a member's vote, or its promise of a lease, can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum VoteTrust {
    /// A leader has made good whatever the member forgot.
    Trusted,
    /// The member has restarted on this kind of disk, and may have forgotten something.
    Doubted(Disk),
    /// An operator has it count as trusted, though the range has not admitted its store.
    Overridden,
}

impl VoteTrust {
    /// For a vote whose caster has a longer log than the candidate, but only from an entry on that it
    /// cannot read. Like a disk that was put back, it counts only when every voter is present.
    pub(crate) const YIELDED: Self = Self::Doubted(Disk::PutBack);

    /// The same, from a store that an operator trusts and the receiver's store table does not name.
    pub(crate) fn overridden(self) -> Self {
        if self == Self::Trusted { Self::Overridden } else { self }
    }

    /// The lower of this and what a doubted replica on such a `disk` is worth.
    pub(crate) fn at_most(self, disk: Disk) -> Self {
        match self {
            Self::Doubted(own) => Self::Doubted(own.max(disk)),
            _ => Self::Doubted(disk),
        }
    }
}

/// A range's members, and which of them have met.
#[derive(Clone, Copy)]
pub(crate) struct Electorate<'a> {
    descriptor: &'a Descriptor,
    meetings: &'a Meetings,
}

impl<'a> Electorate<'a> {
    pub fn new(descriptor: &'a Descriptor, host: &'a Host) -> Self {
        Self { descriptor, meetings: &host.meetings }
    }
}

/// Whether some members are enough to elect a leader or grant a lease. `vote_trust` gives `None`
/// for a node that is not among them. Each set of voters (there are two during joint consensus)
/// must meet one of three conditions:
///
/// - A majority is trusted.
/// - A majority have their own disks, and one more voter is present, in case one of those disks is
///   old without showing it. That voter must not be known to have been put back itself.
/// - Every voter is present, so that nothing is gained by waiting, and a majority are not blank.
///
/// A doubted voter counts as blank until it has met every other that is present (see `meetings.rs`).
/// A voter that the rest can do without may be left out, as if its answer had been lost.
pub(crate) fn is_safe_quorum(
    Electorate { descriptor, meetings }: Electorate,
    vote_trust: impl Fn(NodeId) -> Option<VoteTrust>,
) -> bool {
    let mut sets = [&descriptor.voters, &descriptor.outgoing].into_iter();
    sets.all(|voters| voters.is_empty() || is_safe_among(voters, meetings, &vote_trust))
}

fn is_safe_among(
    voters: &[NodeId],
    meetings: &Meetings,
    vote_trust: &dyn Fn(NodeId) -> Option<VoteTrust>,
) -> bool {
    use {Disk::*, VoteTrust::*};
    let majority = voters.len() / 2 + 1;
    let has_met_all =
        |voter| voters.iter().all(|it| meetings.has_met(voter, *it) || vote_trust(*it).is_none());
    let worth = |voter: &NodeId| match vote_trust(*voter)? {
        Doubted(Own | Restored) if !has_met_all(*voter) => Some(Doubted(Blank)),
        other => Some(other),
    };
    let count =
        |counts: fn(&VoteTrust) -> bool| voters.iter().filter_map(worth).filter(counts).count();
    let present = count(|_| true);
    let trusted = count(|vote_trust| matches!(vote_trust, Trusted | Overridden));
    let own = count(|vote_trust| matches!(vote_trust, Trusted | Overridden | Doubted(Own)));
    let not_blank = count(|vote_trust| !matches!(vote_trust, Doubted(Blank | PutBack)));
    let not_put_back = count(|vote_trust| *vote_trust != Doubted(PutBack));
    let is_safe_without = |spare: &NodeId| {
        let others = |voter| vote_trust(voter).filter(|_| voter != *spare);
        vote_trust(*spare).is_some() && is_safe_among(voters, meetings, &others)
    };
    trusted >= majority
        || (not_put_back > majority && own >= majority)
        || (present == voters.len() && not_blank >= majority)
        || (present > majority + 1 && voters.iter().any(is_safe_without))
}

/// The highest value that a safe quorum has reached.
pub(crate) fn quorum_reached<T: Ord + Copy>(
    electorate: Electorate,
    reached: impl Fn(NodeId) -> Option<(T, VoteTrust)>,
) -> Option<T> {
    let mut members: Vec<_> =
        electorate.descriptor.members().filter_map(|node| Some((node, reached(node)?))).collect();
    members.sort_unstable_by_key(|(_, (value, _))| Reverse(*value));
    let at_least = |node, bar| {
        let (_, (value, vote_trust)) = members.iter().find(|(member, _)| *member == node)?;
        (*value >= bar).then_some(*vote_trust)
    };
    let mut bars = members.iter().map(|(_, (value, _))| *value);
    bars.find(|bar| is_safe_quorum(electorate, |node| at_least(node, *bar)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Process, RangeState};

    /// `nodes` has one letter for each node from 1: `t`rusted, `d`oubted, `r`estored, `b`lank,
    /// `p`ut back, or `-` for absent.
    fn is_safe(descriptor: &Descriptor, nodes: &str) -> bool {
        is_safe_after(&Meetings::default(), descriptor, nodes)
    }

    fn is_safe_after(meetings: &Meetings, descriptor: &Descriptor, nodes: &str) -> bool {
        is_safe_quorum(Electorate { descriptor, meetings }, |node| {
            match nodes.as_bytes()[usize::from(node.0) - 1] {
                b't' => Some(VoteTrust::Trusted),
                b'd' => Some(VoteTrust::Doubted(Disk::Own)),
                b'r' => Some(VoteTrust::Doubted(Disk::Restored)),
                b'b' => Some(VoteTrust::Doubted(Disk::Blank)),
                b'p' => Some(VoteTrust::Doubted(Disk::PutBack)),
                _ => None,
            }
        })
    }

    fn five() -> Descriptor {
        let [state, _] = RangeState::founding(&[1, 2, 3, 4, 5].map(NodeId));
        (*state.descriptor).clone()
    }

    #[test]
    fn a_doubted_vote_needs_a_fourth() {
        assert!(is_safe(&five(), "ttt--"));
        assert!(!is_safe(&five(), "ttd--"));
        assert!(is_safe(&five(), "dddd-"));
    }

    #[test]
    fn a_disk_known_to_have_forgotten_makes_a_majority_only_when_nobody_is_missing() {
        for nodes in ["ttrr-", "ttbb-", "ttrb-", "ttr--", "ttbbb"] {
            assert!(!is_safe(&five(), nodes), "{nodes}");
        }
        for nodes in ["tttb-", "ttdb-", "dddbb", "rrrrr"] {
            assert!(is_safe(&five(), nodes), "{nodes}");
        }
    }

    #[test]
    fn a_disk_that_was_put_back_does_not_cover_for_another() {
        for nodes in ["ttdp-", "dddp-", "ttpbp"] {
            assert!(!is_safe(&five(), nodes), "{nodes}");
        }
        for nodes in ["tttp-", "ddddp", "dddpp"] {
            assert!(is_safe(&five(), nodes), "{nodes}");
        }
    }

    #[test]
    fn a_doubted_voter_is_blank_beside_any_that_it_has_not_met() {
        let mut meetings = Meetings::default();
        meetings.hear(NodeId(1), Some(&[2, 3, 4].map(|it| Process::new(NodeId(it), 0))));
        assert!(is_safe_after(&meetings, &five(), "dbtt-"));
        assert!(!is_safe_after(&meetings, &five(), "db-tt"));
        assert!(is_safe_after(&meetings, &five(), "dd-tt"));
    }

    #[test]
    fn one_more_voter_never_spoils_a_quorum() {
        let mut meetings = Meetings::default();
        for voter in [2, 3, 4] {
            meetings.hear(NodeId(voter), Some(&[1, 2, 3, 4].map(|it| Process::new(NodeId(it), 0))));
        }
        assert!(is_safe_after(&meetings, &five(), "dddd-"));
        assert!(is_safe_after(&meetings, &five(), "ddddd"));
        assert!(!is_safe_after(&meetings, &five(), "ddd-d"));
    }

    #[test]
    fn joint_consensus_needs_both_sets() {
        let voters = [1, 2, 3, 4, 6].map(NodeId).to_vec();
        let joint = Descriptor { outgoing: five().voters, voters, ..five() };
        assert!(!is_safe(&joint, "tt---t"));
        assert!(!is_safe(&joint, "tt--t-"));
        assert!(is_safe(&joint, "tt--tt"));
    }

    #[test]
    fn a_lease_is_what_the_third_highest_promised() {
        let vote_trust =
            |doubted| if doubted { VoteTrust::Doubted(Disk::Own) } else { VoteTrust::Trusted };
        let electorate = Electorate { descriptor: &five(), meetings: &Meetings::default() };
        assert_eq!(
            quorum_reached(electorate, |node| Some((node.0 * 10, vote_trust(false)))),
            Some(30)
        );
        assert_eq!(
            quorum_reached(electorate, |node| Some((node.0 * 10, vote_trust(node.0 == 5)))),
            Some(20)
        );
    }
}
