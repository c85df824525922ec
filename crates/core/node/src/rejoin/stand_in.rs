//! Decides whether a node that cannot open its store may stand in for itself, empty, while ranges do not serve.
//!
//! After a blackout a range waits for every voter, so it can never show that it is served without one. The node
//! asks its peers what they have instead. If the trouble is shared, too few have anything, and all keep their stores.

use std::{collections::BTreeMap, sync::Arc};

use tally_types::{Descriptor, NodeId, Position};

/// Whether every range has a majority of its voters on stores that it knows, and those of `me` lack no other voter.
/// `answers` has the [`known_replicas`](crate::Status::known_replicas) of each other node that is running.
pub fn may_stand_in(me: NodeId, answers: &BTreeMap<NodeId, Vec<Arc<Descriptor>>>) -> bool {
    let mut position = Position::first();
    while position < Position::last() {
        // A replica that has missed a split or a merge counts too.
        let replica_of = |node: &NodeId| {
            let replicas = answers.get(node)?;
            let next = replicas.get(replicas.partition_point(|it| it.span.end <= position));
            next.filter(|it| it.span.contains(&position))
        };
        let replicas = answers.keys().filter_map(replica_of);
        let Some(newest) = replicas.max_by_key(|it| it.generation) else { return false };
        let has_majority =
            |voters: &[NodeId]| 2 * voters.iter().filter_map(replica_of).count() > voters.len();
        let Descriptor { voters, outgoing, span, .. } = &**newest;
        let lacks_another = voters.iter().any(|it| *it != me && !answers.contains_key(it));
        if !has_majority(voters)
            || !(outgoing.is_empty() || has_majority(outgoing))
            || (voters.contains(&me) && lacks_another)
        {
            return false;
        }
        position = span.end.clone();
    }
    true
}

#[cfg(test)]
mod tests {
    use tally_range::RangeState;

    use super::*;

    /// One letter for each of nodes 2 to 5: it has `b`oth ranges, only the `d`irectory, or `n`one, or is absent.
    fn may_stand_in_beside(others: &str) -> bool {
        let ranges = RangeState::founding(&[1, 2, 3, 4, 5].map(NodeId)).map(|it| it.descriptor);
        let answers = others.chars().zip(2..).filter_map(|(letter, node)| {
            Some((NodeId(node), ranges[.."ndb".find(letter)?].to_vec()))
        });
        may_stand_in(NodeId(1), &answers.collect())
    }

    #[test]
    fn a_store_is_given_up_only_if_every_range_would_then_serve() {
        assert!(may_stand_in_beside("bbbb") && may_stand_in_beside("nbbb"));
        for others in ["nnbb", "ddbb", "-bbb", "nnnn", "----"] {
            assert!(!may_stand_in_beside(others), "{others}");
        }
    }
}
