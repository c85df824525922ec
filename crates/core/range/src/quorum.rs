//! Quorums that stay safe when members have lost their disks (amnesia).
//!
//! Any two majorities share a member, and Raft relies on that member remembering its votes and its
//! log. A member whose disk may have been wiped or rolled back gives no such guarantee, so each
//! vote and each promise of a lease says how far its sender can be trusted.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::cmp::Reverse;

use tally_types::{AdoptionStage, Descriptor, NodeId, testhooks::reached};

use crate::{Host, Meetings, PresumedLost};

/// What a node's store is to one range, going by the range's store table (see `store_table.rs`).
/// The later a kind, the less it is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Disk {
    /// The range has admitted this store. A store keeps its id only while it can prove that it has
    /// forgotten nothing.
    Own,
    /// The store comes from the one that the range admitted, but its machine has rebooted since. Nothing
    /// need show if it is an old image.
    Restored,
    /// The store began empty or is known to have forgotten something, and the range has yet to admit it.
    Blank,
}

/// How far a member's vote, or its promise of a lease, can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum VoteTrust {
    /// A leader has made good whatever the member forgot.
    Trusted,
    /// The member has restarted on this kind of disk, and no leader has caught it up since.
    Doubted(Disk),
}

impl VoteTrust {
    /// For a vote whose caster has a longer log than the candidate, but only from an entry on that it
    /// cannot read. Like a blank disk, it counts only as present.
    pub(crate) const YIELDED: Self = Self::Doubted(Disk::Blank);

    /// The lower of this and what a doubted replica on such a `disk` is worth.
    pub(crate) fn at_most(self, disk: Disk) -> Self {
        match self {
            Self::Doubted(own) => Self::Doubted(own.max(disk)),
            _ => Self::Doubted(disk),
        }
    }
}

/// A range's members, which of them have met, and which are presumed lost.
#[derive(Clone, Copy)]
pub(crate) struct Electorate<'a> {
    descriptor: &'a Descriptor,
    meetings: &'a Meetings,
    presumed_lost: &'a PresumedLost,
    /// See [`Host::ended_joints`].
    has_joint_ended: bool,
}

impl<'a> Electorate<'a> {
    pub fn new(descriptor: &'a Descriptor, host: &'a Host) -> Self {
        let has_joint_ended = descriptor.is_joint()
            && host.ended_joints.get(&descriptor.id) == Some(&descriptor.generation);
        let Host { meetings, presumed_lost, .. } = host;
        Self { descriptor, meetings, presumed_lost, has_joint_ended }
    }
}

/// Whether some members are enough to elect a leader or grant a lease. `vote_trust` gives `None`
/// for a node that is not among them. Each set of voters (there are two during joint consensus)
/// must meet one of two conditions:
///
/// - A majority have stores that the range has admitted. Those have forgotten nothing, so this is
///   Raft's own rule.
/// - Every voter is present, and a majority are not blank. A commit is on a majority, so while only
///   a minority has forgotten, some voter that remembers it is present.
///
/// A restored voter counts as blank until it has met every other (see `meetings.rs`).
///
/// A voter that all the others presume lost counts as present, met and blank (see `presumed_lost.rs`).
///
/// A new cluster's range has a licence for every voter with one that is not blank (see `adoption.rs`).
///
/// Once the end of a joint configuration is committed, the new voters alone have every commit, and a
/// voter that has left may be gone for good. The old voters then need only be enough for Raft.
pub(crate) fn is_safe_quorum(
    electorate @ Electorate { descriptor, has_joint_ended, .. }: Electorate,
    vote_trust: impl Fn(NodeId) -> Option<VoteTrust>,
) -> bool {
    let Descriptor { voters, outgoing, .. } = descriptor;
    let is_safe = |voters: &[NodeId]| is_safe_among(voters, electorate, &vote_trust);
    if descriptor.standing == AdoptionStage::Licensed {
        let is_whole = |voter: &NodeId| vote_trust(*voter) != Some(VoteTrust::Doubted(Disk::Blank));
        if voters.iter().all(|voter| vote_trust(*voter).is_some()) && voters.iter().any(is_whole) {
            return true;
        }
    }
    if has_joint_ended {
        let present = outgoing.iter().filter(|voter| vote_trust(**voter).is_some()).count();
        return is_safe(voters) && present > outgoing.len() / 2;
    }
    is_safe(voters) && (outgoing.is_empty() || is_safe(outgoing))
}

fn is_safe_among(
    voters: &[NodeId],
    Electorate { descriptor, meetings, presumed_lost, .. }: Electorate,
    vote_trust: &dyn Fn(NodeId) -> Option<VoteTrust>,
) -> bool {
    use {Disk::*, VoteTrust::*};
    let majority = voters.len() / 2 + 1;
    let is_admitted = |voter: &&NodeId| matches!(vote_trust(**voter), Some(Trusted | Doubted(Own)));
    if voters.iter().filter(is_admitted).count() >= majority {
        return true;
    }
    let is_safe_without = |lost: &[NodeId]| {
        let others = || voters.iter().copied().filter(|voter| !lost.contains(voter));
        let takes_part = |voter| {
            vote_trust(voter).is_some()
                && lost.iter().all(|it| presumed_lost.is_held_by(voter, *it))
        };
        let is_whole = |voter: &NodeId| match vote_trust(*voter) {
            Some(Doubted(Restored)) => others().all(|other| meetings.has_met(*voter, other)),
            Some(Doubted(Blank)) | None => false,
            Some(Trusted | Doubted(Own)) => true,
        };
        others().all(takes_part) && others().filter(is_whole).count() >= majority
    };
    if is_safe_without(&[]) {
        return true;
    }
    // A presumed voter may be back. It may be needed, or it may lack the order about another.
    let is_presumed = |voter: &NodeId| presumed_lost.is_lost_to(descriptor.id, *voter);
    let presumed: SmallVec<[_; 8]> = voters.iter().copied().filter(is_presumed).collect();
    let is_safe = (1..1u32 << presumed.len()).any(|subset| {
        let chosen = presumed.iter().enumerate().filter(|(place, _)| subset & (1 << place) != 0);
        is_safe_without(&chosen.map(|(_, voter)| *voter).collect::<SmallVec<[_; 8]>>())
    });
    if is_safe {
        reached("quorum without the presumed lost");
    }
    is_safe
}

/// The highest value that a safe quorum has reached.
pub(crate) fn quorum_reached<T: Ord + Copy>(
    electorate: Electorate,
    reached: impl Fn(NodeId) -> Option<(T, VoteTrust)>,
) -> Option<T> {
    let mut members: SmallVec<[_; 8]> =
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
    use crate::{Process, RangeState, StoreId};

    /// `nodes` has one letter for each node from 1: `t`rusted, `d`oubted on its own disk,
    /// `r`estored, `b`lank, or `-` for absent.
    fn is_safe(descriptor: &Descriptor, nodes: &str) -> bool {
        is_safe_after(&Meetings::default(), descriptor, nodes)
    }

    fn is_safe_after(meetings: &Meetings, descriptor: &Descriptor, nodes: &str) -> bool {
        let presumed_lost = &PresumedLost::new(NodeId(1));
        is_safe_in(
            Electorate { descriptor, meetings, presumed_lost, has_joint_ended: false },
            nodes,
        )
    }

    fn is_safe_in(electorate: Electorate, nodes: &str) -> bool {
        is_safe_quorum(electorate, |node| match nodes.as_bytes()[usize::from(node.0) - 1] {
            b't' => Some(VoteTrust::Trusted),
            b'd' => Some(VoteTrust::Doubted(Disk::Own)),
            b'r' => Some(VoteTrust::Doubted(Disk::Restored)),
            b'b' => Some(VoteTrust::Doubted(Disk::Blank)),
            _ => None,
        })
    }

    fn five() -> Descriptor {
        let [state, _] = RangeState::founding(&[1, 2, 3, 4, 5].map(NodeId));
        Descriptor { standing: AdoptionStage::Adopted, ..(*state.descriptor).clone() }
    }

    #[test]
    fn a_licence_needs_every_voter_and_one_that_is_not_blank() {
        let licensed = Descriptor { standing: AdoptionStage::Licensed, ..five() };
        assert!(is_safe(&licensed, "rbbbb"));
        assert!(!is_safe(&licensed, "rbbb-"));
        assert!(!is_safe(&licensed, "bbbbb"));
        assert!(!is_safe(&five(), "rbbbb"));
    }

    #[test]
    fn three_admitted_stores_are_a_quorum_though_their_processes_have_restarted() {
        for nodes in ["ttt--", "ttd--", "ddd--", "dddb-", "dddrr"] {
            assert!(is_safe(&five(), nodes), "{nodes}");
        }
        assert!(!is_safe(&five(), "td---"));
    }

    #[test]
    fn a_store_that_is_not_admitted_makes_a_majority_only_when_nobody_is_missing() {
        for nodes in ["ttrr-", "ttbb-", "ttrb-", "ttr--", "rrrr-", "ttbbb", "rrbbb"] {
            assert!(!is_safe(&five(), nodes), "{nodes}");
        }
        for nodes in ["ttrbb", "rrrbb", "rrrrr"] {
            assert!(is_safe(&five(), nodes), "{nodes}");
        }
    }

    #[test]
    fn a_restored_voter_is_blank_until_it_has_met_every_other() {
        let mut meetings = Meetings::default();
        let met = [2, 3, 4, 5].map(|it| Process::new(NodeId(it), 0));
        meetings.hear(NodeId(1), Some(&met[..3]));
        assert!(!is_safe_after(&meetings, &five(), "rbbtt"));
        assert!(is_safe_after(&meetings, &five(), "rrbtt"));
        meetings.hear(NodeId(1), Some(&met));
        assert!(is_safe_after(&meetings, &five(), "rbbtt"));
    }

    /// Node 1 counts. It presumes the nodes `lost`, and so do the other `holders`.
    fn is_safe_presuming(lost: &[u16], holders: &[u16], nodes: &str) -> bool {
        let lost = Vec::from_iter(lost.iter().copied().map(NodeId));
        let (mut meetings, mut presumed_lost) = (Meetings::default(), PresumedLost::new(NodeId(1)));
        lost.iter().for_each(|it| presumed_lost.presume(*it, Default::default()));
        holders.iter().for_each(|it| presumed_lost.hear(NodeId(*it), StoreId::FOUNDING, &lost));
        let present = (1..).zip(nodes.bytes()).filter(|(_, kind)| *kind != b'-');
        let met = Vec::from_iter(present.map(|(id, _)| Process::new(NodeId(id), 0)));
        (1..=5).for_each(|voter| meetings.hear(NodeId(voter), Some(&met)));
        let (descriptor, meetings, presumed_lost) = (&five(), &meetings, &presumed_lost);
        is_safe_in(
            Electorate { descriptor, meetings, presumed_lost, has_joint_ended: false },
            nodes,
        )
    }

    #[test]
    fn a_voter_that_all_the_others_presume_lost_is_present_met_and_blank() {
        assert!(is_safe_presuming(&[5], &[2, 3, 4], "rrrb-"));
        assert!(!is_safe_presuming(&[5], &[2, 3, 4], "rrbb-"));
        assert!(!is_safe_presuming(&[5], &[2, 3, 4], "rrr--"));
        assert!(!is_safe_presuming(&[5], &[2, 3], "rrrr-"));
        assert!(is_safe_presuming(&[4, 5], &[2, 3], "rrr--"));
        assert!(!is_safe_presuming(&[3, 4, 5], &[2], "tt---"));
    }

    #[test]
    fn a_presumed_voter_that_is_back_spoils_no_quorum() {
        assert!(is_safe_presuming(&[4, 5], &[2, 3], "rrrb-"));
        assert!(is_safe_presuming(&[3, 4, 5], &[2, 3], "rrr--"));
        assert!(is_safe_presuming(&[5], &[2, 3, 4], "rrbbr"));
    }

    #[test]
    fn one_more_voter_never_spoils_a_quorum() {
        let mut meetings = Meetings::default();
        for voter in [1, 2, 3] {
            meetings.hear(NodeId(voter), Some(&[1, 2, 3].map(|it| Process::new(NodeId(it), 0))));
        }
        let is_safe = |nodes: &str| is_safe_after(&meetings, &five(), nodes);
        let kinds = ["t", "d", "r", "b", "-"];
        let longer = |all: Vec<String>, _| {
            Vec::from_iter(all.iter().flat_map(|nodes| kinds.map(|kind| nodes.clone() + kind)))
        };
        assert!(is_safe("ddd--"));
        for quorum in (0..5).fold(vec![String::new()], longer).iter().filter(|it| is_safe(it)) {
            for ((place, _), kind) in
                quorum.match_indices('-').flat_map(|it| kinds.map(|k| (it, k)))
            {
                let more = [&quorum[..place], kind, &quorum[place + 1..]].concat();
                assert!(is_safe(&more), "{quorum} is a quorum, and {more} is not");
            }
        }
    }

    #[test]
    fn joint_consensus_needs_both_sets() {
        let voters = [1, 2, 3, 4, 6].map(NodeId).to_vec();
        let joint = Descriptor { outgoing: five().voters, voters, ..five() };
        assert!(!is_safe(&joint, "tt---t"));
        assert!(!is_safe(&joint, "tt--t-"));
        assert!(is_safe(&joint, "tt--tt"));
        assert!(!is_safe(&joint, "rrrr-r"));

        let (meetings, presumed_lost) = (&Meetings::default(), &PresumedLost::new(NodeId(1)));
        let ended =
            Electorate { descriptor: &joint, meetings, presumed_lost, has_joint_ended: true };
        assert!(is_safe_in(ended, "rrrr-r"));
        assert!(!is_safe_in(ended, "rrrrr-"));
        assert!(!is_safe_in(ended, "tt---t"));
    }

    #[test]
    fn a_lease_is_what_the_third_highest_admitted_store_promised() {
        let (descriptor, meetings) = (&five(), &Meetings::default());
        let presumed_lost = &PresumedLost::new(NodeId(1));
        let electorate = Electorate { descriptor, meetings, presumed_lost, has_joint_ended: false };
        let lease_beside = |fifth| {
            let trust = |node: NodeId| if node.0 == 5 { fifth } else { VoteTrust::Trusted };
            quorum_reached(electorate, |node| Some((node.0 * 10, trust(node))))
        };
        assert_eq!(lease_beside(VoteTrust::Trusted), Some(30));
        assert_eq!(lease_beside(VoteTrust::Doubted(Disk::Own)), Some(30));
        assert_eq!(lease_beside(VoteTrust::Doubted(Disk::Restored)), Some(20));
    }
}
