//! Why there is no plan, in words for the operator.

use std::collections::BTreeSet;

use tally_types::{NodeId, RangeId, Span};

/// Why the stores and the operator's orders allow no plan. Each message says what to do.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message says what it is")]
pub enum Refusal {
    #[error("no disk was inspected. If none is left, restore a backup into a new cluster")]
    NoStore,
    #[error(
        "the disks are of different clusters: node {}'s is of {:?}, and node {}'s of {:?}. \
         Leave out those of the wrong one, and name their nodes in --lost",
        .0[0].0, .0[0].1, .0[1].0, .0[1].1
    )]
    TwoClusters([(NodeId, String); 2]),
    #[error(
        "the disks of nodes {} and {} are of different clusters that have one name. \
         Leave out those of the wrong one, and name their nodes in --lost",
        .0[0], .0[1]
    )]
    Namesakes([NodeId; 2]),
    #[error(
        "these disks cannot go into one plan, since an earlier plan was made without some of what the \
         others hold. {}Keep one of these groups, and name the other nodes in --lost. If the disks with \
         no plan are most of the old cluster, or it has run since, keep those. If an earlier release \
         applied that plan, finish the recovery with that release instead",
        groups(planned, untouched)
    )]
    EarlierPlans { planned: Vec<BTreeSet<NodeId>>, untouched: BTreeSet<NodeId> },
    #[error(
        "range {earlier_range} on node {earlier_node} and range {later_range} on node {later_node} have \
         some of the same keys, and an earlier release's recovery has erased what would show which is \
         the newer. Node {later_node}'s was written last, so leave node {earlier_node} out, and name it \
         in --lost",
        earlier_node = earlier.0, earlier_range = earlier.1, later_node = later.0, later_range = later.1
    )]
    LostProofs { earlier: (NodeId, RangeId), later: (NodeId, RangeId) },
    #[error("there are two inspections of node {0}. Give only the latest of its newest disk")]
    InspectedTwice(NodeId),
    #[error(
        "node {0} was inspected, and is also named as lost or new. To use its disk, take it out of \
         --lost and --add. Otherwise leave its inspection out"
    )]
    NotEmpty(NodeId),
    #[error(
        "these nodes are neither inspected nor lost: {}. They may have commits that no other has. \
         Inspect each that has a disk. Name the rest in --lost, even if they were decommissioned",
        list(.0)
    )]
    Unaccounted(BTreeSet<NodeId>),
    #[error(
        "no inspected disk has any replica of {} part(s) of the data, from the key {:?} on. If a node \
         in --lost has a disk or a copy of one, however old, inspect that too. Otherwise restore a \
         backup into a new cluster",
        .0.len(), .0[0].start.key
    )]
    NoReplica(Vec<Span>),
    #[error(
        "some of the data is only in node {node}'s replica of range {range}, which is from before the end \
         of a restore or a promotion, and so may lack books of any age. If a node in --lost has a disk \
         or a copy of one, inspect that too. Otherwise restore a backup into a new cluster"
    )]
    BeforeRestore { node: NodeId, range: RangeId },
    #[error(
        "these disks have no books at all: they stopped before the cluster's first write, or before a \
         backup was restored into it. Found a new cluster, and restore a backup if there is one"
    )]
    NoBooks,
    #[error("a log that has outlived its replica cannot be replayed: {0}")]
    Orphan(String),
    #[error("node {0} is a voter already, so take it out of --add")]
    NotNew(NodeId),
    #[error(
        "--add is only for a cluster of one. To add nodes to this one, start them once it serves"
    )]
    NotAlone,
    #[error("a range would have {0} voters. Name nodes in --add so that it has three to five")]
    Voters(usize),
}

fn list(nodes: &BTreeSet<NodeId>) -> String {
    Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(",")
}

fn groups(planned: &[BTreeSet<NodeId>], untouched: &BTreeSet<NodeId>) -> String {
    let planned = planned.iter().map(|nodes| format!("One plan is on {}. ", list(nodes)));
    let untouched = (!untouched.is_empty()).then(|| format!("No plan is on {}. ", list(untouched)));
    planned.chain(untouched).collect()
}
