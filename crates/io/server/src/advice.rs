//! What to tell an operator whose cluster is not serving. `status`, the console, `/readyz` and the
//! log all use these words.

use std::collections::BTreeMap;

use tally_client::RangeInfo;
use tally_node::Halt;
use tally_types::{Descriptor, Duty, NodeId, NodeStatus, RangeId, Suitability};

use crate::peer::Peers;

/// For a node with an empty store that no directory has answered.
pub(crate) const NO_CLUSTER: &str = "the node has no data, and has found no cluster to join. If the \
    cluster is new, run `tallydb init` on one seed, put the name that it prints in every node's \
    file, and start every seed. Otherwise check `cluster` and `seeds`, and bring the other nodes up";

/// For a node whose store is new or has forgotten something, while its ranges have no leader.
pub(crate) const UNADMITTED: &str = "the node's store is new, rebooted, a copy or incomplete, so it \
    cannot make a majority until a leader has caught it up. If an empty node stands in after a \
    blackout, wait until it has copied its data. Otherwise start the other nodes on their own disks, \
    or mend the network. If most disks are lost or are copies, see \"A lost majority\" in the runbook";

/// For whoever gives `--restored`.
pub(crate) const RESTORED: &str = "there is no `restored` setting: a node takes its disk for an old \
    image after every reboot, unasked. Remove it, and see \"Replace a node\" in the runbook";

/// For a node that has peers, and no `regions`.
pub(crate) const NO_REGIONS: &str = "missing setting: `regions`. Give every node `regions = \"one\"` \
    if all zones are in one region, or else the zones of each region, such as \
    `regions = [[1, 2], [3, 4], [5]]`. See docs/operators/regions.md";

/// For a node with ranges that have no leader, while it hears nothing from some of their voters.
pub(crate) fn on_silent_voters(voters: &[NodeId]) -> String {
    format!("the node's ranges have no leader, and wait for {}. {}", name(voters), remedies(voters))
}

/// For a node of a recovered cluster that has yet to open.
pub(crate) const UNVERIFIED: &str = "the cluster was recovered, and serves no client until `tallydb \
    recover verify` has passed";

/// For a node with a replica that has another history than its leader's.
pub(crate) const DIVERGED: &str = "the node has a replica with another history than its leader's. If \
    its disk is from a clone of the cluster, empty it. Otherwise copy that disk \
    first, and see \"A lost majority\" in the runbook";

/// What follows "the clock", for one that is behind.
pub(crate) const CLOCK_BEHIND: &str = "has yet to pass timestamps that are already in use. If that \
    lasts beyond a few seconds, see \"A wrong clock\" in the runbook";

/// For a cluster of one that is given other seeds, and for a node that tries to join it.
pub(crate) const NEVER_GROWS: &str = "a cluster of one node never grows. To move its books to more \
    nodes, use `tallydb recover`: see \"Growing a cluster of one\" in the runbook";

/// For a node of a new cluster that has yet to hear from some of its first voters.
pub(crate) fn on_awaited_voters(voters: &[NodeId]) -> String {
    format!(
        "the node waits for {}. A new or recovered cluster serves only once all of its first voters \
         have a copy. Start each with this node's `cluster`, or mend the network",
        name(voters)
    )
}

/// For a node that its peers refuse because it has left.
pub(crate) const DECOMMISSIONED: &str = "the node is decommissioned, so the other nodes refuse it. \
    Stop it, or have it serve again with `tallydb node recommission`";

/// Why a node with an empty store has found no cluster.
pub(crate) fn on_no_cluster(peers: &Peers) -> &'static str {
    if peers.is_decommissioned() { DECOMMISSIONED } else { NO_CLUSTER }
}

/// Why a node that has halted starts again, if it does.
pub(crate) fn on_restart(halt: Halt) -> Option<&'static str> {
    match halt {
        Halt::Forgotten => Some(
            "a peer has heard from this node since the moment that its store is from, so the disk \
             was rolled back or moved back",
        ),
        Halt::Superseded => Some(
            "this node has had another store since this one, so the disk was rolled back or moved back",
        ),
        Halt::Replaced => None,
    }
}

/// What to do about ranges that wait for the `silent` nodes.
fn remedies(silent: &[NodeId]) -> String {
    let ids = Vec::from_iter(silent.iter().map(NodeId::to_string));
    let ids = if ids.len() <= 2 { ids.join(" ") } else { "ID...".into() };
    format!(
        "Start them again on their own disks, or mend the network. A range serves again, and has lost \
         nothing, once three of its five replicas are up on machines that have not rebooted. After a \
         blackout it needs all five. For a machine that is gone, run `tallydb node presume-lost {ids}`, \
         or start an empty node under its id: two of five may be presumed lost or empty. Do not empty a \
         disk or run `init`. If more disks are gone, see \"A lost majority\" in the runbook."
    )
}

/// For an order that would presume too many of a range's voters lost.
pub(crate) fn on_too_many_lost(range: RangeId, gone: &[NodeId]) -> String {
    format!(
        "range {range} would have no majority without {}. Bring a machine back, or see \"A lost \
         majority\" in the runbook",
        name(gone)
    )
}

/// For when the directory does not answer. `silent` are the nodes that do not answer `witness`.
pub(crate) fn without_directory(witness: NodeId, silent: &[NodeId]) -> String {
    let symptom = "The directory, which lists the nodes and ranges, does not answer.";
    if silent.is_empty() {
        return format!(
            "{symptom} Every node answers node {witness}, so they may be starting, or their clocks \
             may be unusable. See each node's `/readyz` and log."
        );
    }
    format!("{symptom} Node {witness} cannot reach {}. {}", name(silent), remedies(silent))
}

/// For when the directory answers, if some of its `ranges` have lost half of their voters or more, or
/// have no leaseholder and lack any voter, as after a blackout.
pub(crate) fn on_lost_majority(nodes: &[NodeStatus], ranges: &[RangeInfo]) -> Option<String> {
    let silent = nodes.iter().filter(|node| node.health.is_none());
    let mut silent: Vec<_> = silent.map(|node| node.member.id).collect();
    let has_lost = |range: &&RangeInfo| {
        let Descriptor { voters, outgoing, .. } = &*range.status.route.descriptor;
        [voters, outgoing].into_iter().any(|set| {
            let missing = set.iter().filter(|id| silent.contains(id)).count();
            missing > 0 && (missing * 2 >= set.len() || !range.fresh)
        })
    };
    let stopped: Vec<_> = ranges.iter().filter(has_lost).collect();
    silent.retain(|id| stopped.iter().any(|range| range.replicas.contains(id)));
    let (stopped, all) = (stopped.len(), ranges.len());
    (stopped > 0).then(|| {
        format!(
            "{stopped} of {all} ranges cannot serve without {}. {}",
            name(&silent),
            remedies(&silent)
        )
    })
}

/// What puts commits at risk, though every replica may be up and agree with the others.
pub fn on_hazards(nodes: &[NodeStatus], ranges: &[RangeInfo]) -> Vec<String> {
    let mut crowded = ranges.iter().filter_map(|range| crowding(nodes, range));
    let first = crowded.next().map(|first| match crowded.count() {
        0 => first,
        more => format!("{first} Ranges that are as badly spread: {more} more."),
    });
    let reported = nodes.iter().filter_map(|node| node.health.as_ref()?.hazard.clone());
    // Several nodes may report the same of another.
    let mut seen = tally_types::Set::default();
    let reported = reported.filter(|hazard| seen.insert(hazard.clone()));
    let disks = nodes.iter().filter_map(disk_trouble);
    reported
        .chain(first)
        .chain(disks)
        .chain(nodes.iter().filter_map(clock_trouble))
        .chain(nodes.iter().filter_map(slowness))
        .chain(lane_trouble(nodes))
        .collect()
}

fn slowness(node: &NodeStatus) -> Option<String> {
    (node.health.as_ref()?.suitability == Suitability::Slow).then(|| {
        format!(
            "Node {} is slow: its peers wait for it far more than for each other. Check its CPU and \
             its network.",
            node.member.id
        )
    })
}

fn clock_trouble(node: &NodeStatus) -> Option<String> {
    let id = node.member.id;
    (node.health.as_ref()?.clock_failed && node.replicas > 0).then(|| {
        format!("Node {id}'s clock is too uncertain, or in quarantine. Count the node as down.")
    })
}

/// How many lanes of timestamps are free, by the least that any node has heard.
pub fn free_lanes(nodes: &[NodeStatus]) -> Option<u16> {
    nodes.iter().filter_map(|node| node.health.as_ref()?.free_lanes).min()
}

fn lane_trouble(nodes: &[NodeStatus]) -> Option<String> {
    let lacks_lane = |node: &&NodeStatus| node.health.as_ref().is_some_and(|it| it.is_denied_lane);
    let waiting = Vec::from_iter(nodes.iter().filter(lacks_lane).map(|node| node.member.id));
    (!waiting.is_empty()).then(|| {
        format!(
            "No writes are taken by {}, for lack of a lane of timestamps. Bring back every \
             range that has no leaseholder, which frees the lanes of earlier boots.",
            name(&waiting)
        )
    })
}

fn disk_trouble(node: &NodeStatus) -> Option<String> {
    let (id, health) = (node.member.id, node.health.as_ref()?);
    if health.disk_hangs && node.replicas > 0 {
        return Some(format!("The disk of node {id} hangs."));
    }
    if health.engine_stuck {
        return Some(format!(
            "Node {id}'s disk has left a read or a write unfinished for seconds."
        ));
    }
    if health.room.is_some_and(|room| room.is_full()) {
        return Some(format!(
            "The disk of node {id} is full. It takes no new writes until you make room."
        ));
    }
    let range = health.damaged?;
    Some(format!("Node {id}'s replica of range {range} is damaged, and awaits a peer's copy."))
}

/// Says so if one zone has more of a range's votes than it must, or is one of three or more and has
/// half of them.
fn crowding(nodes: &[NodeStatus], range: &RangeInfo) -> Option<String> {
    let voters = &range.status.route.descriptor.voters;
    let votes_in = |node: &&NodeStatus| voters.contains(&node.member.id);
    let mut votes = BTreeMap::<u16, usize>::new();
    for node in nodes.iter().filter(votes_in) {
        *votes.entry(node.member.zone).or_default() += 1;
    }
    let (zone, &most) = votes.iter().max_by_key(|(_, votes)| **votes).filter(|it| *it.1 > 1)?;
    let is_spare = |node: &&NodeStatus| {
        node.duty == Duty::Serve
            && node.health.is_some()
            && !votes_in(node)
            && votes.get(&node.member.zone).unwrap_or(&0) + 2 <= most
    };
    let (id, all) = (range.id, voters.len());
    let remedy = match nodes.iter().find(is_spare) {
        Some(spare) => {
            format!("Node {} could take one, as placement will see to.", spare.member.id)
        }
        None if votes.len() >= 3 && 2 * most >= all => "Add a node in another zone.".into(),
        None => return None,
    };
    Some(format!("Range {id} has {most} of its {all} votes in zone {zone}. {remedy}"))
}

/// Names some nodes, as in "nodes 1, 2".
pub fn name(nodes: &[NodeId]) -> String {
    let ids: Vec<_> = nodes.iter().map(NodeId::to_string).collect();
    format!("{} {}", if ids.len() == 1 { "node" } else { "nodes" }, ids.join(", "))
}
