//! Quorums that one forgetful member cannot spoil.

use tally_types::{Descriptor, NodeId};

/// Whether some members are enough to elect a leader or grant a lease. `trusted` gives `None` for
/// a node that is not among them, and otherwise whether its memory can be relied on.
///
/// A majority of trusted members is enough. So is one more than a majority of any members, since
/// that is still a majority without the one whose disk may be old.
pub(crate) fn is_sound(descriptor: &Descriptor, trusted: impl Fn(NodeId) -> Option<bool>) -> bool {
    [&descriptor.voters, &descriptor.outgoing].into_iter().all(|voters| {
        let majority = voters.len() / 2 + 1;
        let present = || voters.iter().filter_map(|voter| trusted(*voter));
        present().filter(|trusted| *trusted).count() >= majority
            || present().count() >= (majority + 1).min(voters.len())
    })
}

/// The highest value that a sound quorum has reached. `reached` gives a member's value and trust.
pub(crate) fn agreed<T: Ord + Copy>(
    descriptor: &Descriptor,
    reached: impl Fn(NodeId) -> Option<(T, bool)>,
) -> Option<T> {
    let values = descriptor.members().filter_map(&reached).map(|(value, _)| value);
    let at_least =
        |node, bar| reached(node).and_then(|(value, trust)| (value >= bar).then_some(trust));
    values.filter(|bar| is_sound(descriptor, |node| at_least(node, *bar))).max()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RangeState;

    /// One letter for each of the nodes from 1: `t`rusted, `d`oubted, or `-` for absent.
    fn sound(descriptor: &Descriptor, nodes: &str) -> bool {
        let letter = |node: NodeId| nodes.as_bytes()[usize::from(node.0) - 1];
        is_sound(descriptor, |node| (letter(node) != b'-').then(|| letter(node) == b't'))
    }

    fn five() -> Descriptor {
        let [state, _] = RangeState::founding(&[1, 2, 3, 4, 5].map(NodeId));
        (*state.descriptor).clone()
    }

    #[test]
    fn a_doubted_vote_needs_a_fourth() {
        assert!(sound(&five(), "ttt--"));
        assert!(!sound(&five(), "ttd--"));
        assert!(sound(&five(), "dddd-"));
    }

    #[test]
    fn joint_consensus_needs_both_sets() {
        let voters = [1, 2, 3, 4, 6].map(NodeId).to_vec();
        let joint = Descriptor { outgoing: five().voters, voters, ..five() };
        assert!(!sound(&joint, "tt---t"));
        assert!(!sound(&joint, "tt--t-"));
        assert!(sound(&joint, "tt--tt"));
    }

    #[test]
    fn a_lease_is_what_the_third_highest_promised() {
        assert_eq!(agreed(&five(), |node| Some((node.0 * 10, true))), Some(30));
        assert_eq!(agreed(&five(), |node| Some((node.0 * 10, node.0 != 5))), Some(20));
    }
}
