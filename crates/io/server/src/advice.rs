//! What to tell an operator whose cluster is not serving. `status`, the console, `/readyz` and the
//! log all use these words.

use tally_client::RangeInfo;
use tally_types::{NodeId, NodeStatus};

/// For a node with an empty store that no directory has answered.
pub(crate) const NO_CLUSTER: &str = "the node has no data, and has found no cluster to join. If the \
    cluster is new, its seeds need `tallydb init`: stop each, empty its `data_dir`, run `init`, and \
    start it again. If the cluster has ever served, never run `init`, but check `seeds` and bring \
    the other nodes up";

const LOST_MAJORITY: &str = "Start them again on their own disks, or mend the network. A range \
    serves again once four of its five replicas are up, or all of three, and has lost nothing. Do \
    not empty a disk or run `init`. If disks are gone, see \"A lost majority\" in the runbook.";

/// For when the directory does not answer. `silent` are the nodes that do not answer `witness`.
pub(crate) fn without_directory(witness: NodeId, silent: &[NodeId]) -> String {
    let symptom = "The directory, which lists the nodes and ranges, does not answer.";
    if silent.is_empty() {
        return format!(
            "{symptom} Every node answers node {witness}, so they may be starting, or their clocks \
             may be unusable. See each node's `/readyz` and log."
        );
    }
    format!("{symptom} Node {witness} cannot reach {}. {LOST_MAJORITY}", name(silent))
}

/// For when the directory answers, if some of its `ranges` have lost half of their voters or more.
pub fn on_lost_majority(nodes: &[NodeStatus], ranges: &[RangeInfo]) -> Option<String> {
    let silent = nodes.iter().filter(|node| node.health.is_none());
    let mut silent: Vec<_> = silent.map(|node| node.member.id).collect();
    let has_lost = |range: &&RangeInfo| {
        range.replicas.iter().filter(|id| silent.contains(id)).count() * 2 >= range.replicas.len()
    };
    let stopped: Vec<_> = ranges.iter().filter(has_lost).collect();
    silent.retain(|id| stopped.iter().any(|range| range.replicas.contains(id)));
    let (stopped, all) = (stopped.len(), ranges.len());
    (stopped > 0).then(|| {
        format!("{stopped} of {all} ranges cannot serve without {}. {LOST_MAJORITY}", name(&silent))
    })
}

fn name(nodes: &[NodeId]) -> String {
    let ids: Vec<_> = nodes.iter().map(NodeId::to_string).collect();
    format!("{} {}", if ids.len() == 1 { "node" } else { "nodes" }, ids.join(", "))
}
