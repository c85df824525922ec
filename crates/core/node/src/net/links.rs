//! Routing frames round broken links, through third nodes.
//!
//! In a *partial partition* two nodes cannot reach each other, though both can reach a third. Raft
//! survives that, but one of the two falls behind in every range that the other leads. So the nodes
//! that share ranges form an overlay network, as in Alfatafta et al., "Toward a Generic Fault
//! Tolerance Technique for Partial Network Partitioning" (2020).
//!
//! The overlay uses link-state routing, in which only bad news travels:
//!
//! 1. A node's *neighbours*, the nodes that share a range with it, send it a frame in every
//!    heartbeat round. After a few rounds with none, the link from that neighbour counts as broken.
//!    A link has a direction, and only its receiving end can tell that it is broken.
//! 2. Every heartbeat lists the broken links that its sender knows of, so the news spreads one hop
//!    in each round. News that is not repeated by its source ages, and is forgotten.
//! 3. A node whose link to a neighbour is broken finds the shortest path that avoids all broken
//!    links, and sends its frames to the first node on that path. If there is none, it keeps its last.
//!
//! ```text
//! 2 ──✕──▶ 3      3 tells 1 "I do not hear 2", and 1 tells 2.
//!  ╲      ▲       2 sends its frames for 3 to 1, which passes them on.
//!   ▶ 1 ──╯       2 also sends 3 an empty frame in each round, to find out when the link heals.
//! ```
//!
//! A dead node reports nothing, so no frame takes a detour to it. Nodes that share no range trade
//! only calls, and their routers find their own detours (see `tally_routing`).

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tally_types::{NodeId, testhooks::reached};

use crate::Frame;

/// A link is broken once this many heartbeat rounds have begun with no frame over it. Rounds are
/// counted rather than timed, so that a node that was paused does not blame its links.
const SILENT_ROUNDS: u8 = 3;
/// News of a broken link is forgotten at this age, in rounds.
const MAX_AGE: u8 = 10;
/// Bounds the size of a heartbeat. A cell of five has 20 links.
const MAX_BROKEN_LINKS: usize = 256;
/// A frame is dropped after this many hops, since nodes with different news can form a loop.
const MAX_HOPS: u8 = 6;

/// News that `to` does not hear `from`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct BrokenLink {
    from: NodeId,
    to: NodeId,
    /// The rounds since `to` last said so, and the nodes that have passed it on.
    age: u8,
}

/// The header of a frame that travels through other nodes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Detour {
    /// The node that the frame is for.
    pub to: NodeId,
    /// The node that sent the frame on its latest hop.
    via: NodeId,
    hops: u8,
}

#[derive(Debug, Default)]
struct Neighbour {
    /// The rounds since a frame came straight from it.
    since_direct: u8,
    /// The rounds since one of its heartbeats came, by any path.
    since_heartbeat: u8,
    /// Where frames for it go, if not straight to it.
    next_hop: Option<NodeId>,
    /// The rounds since that changed.
    detour_rounds: u8,
    /// Where its frames come from, if not straight from it.
    last_hop: Option<NodeId>,
}

#[derive(Debug)]
pub(crate) struct Links {
    me: NodeId,
    neighbours: BTreeMap<NodeId, Neighbour>,
    /// The age of each broken link, by its sending and its receiving end.
    broken: BTreeMap<(NodeId, NodeId), u8>,
    /// Other nodes' frames, until the next poll.
    passing: Vec<(NodeId, Frame)>,
    /// Neighbours to or from which frames have begun to take a new detour.
    rerouted: Vec<NodeId>,
    /// For how many more rounds the node's own stall explains why others have not heard it.
    stall_rounds: u8,
}

impl Links {
    pub fn new(me: NodeId) -> Self {
        let (neighbours, broken, passing, rerouted) = Default::default();
        Self { me, neighbours, broken, passing, rerouted, stall_rounds: 0 }
    }

    /// Notes that the node has missed a round. Some neighbours will say that they do not hear it, and a detour
    /// by way of another would make all its heartbeats depend on that one.
    pub fn note_stall(&mut self) {
        self.stall_rounds = SILENT_ROUNDS;
    }

    /// Begins a heartbeat round. `neighbours` must be in order.
    pub fn begin_round(&mut self, neighbours: &[NodeId]) {
        self.stall_rounds = self.stall_rounds.saturating_sub(1);
        self.neighbours.retain(|node, _| neighbours.binary_search(node).is_ok());
        self.broken.retain(|(_, to), age| {
            *age += 1;
            *to != self.me && *age < MAX_AGE
        });
        for &node in neighbours {
            let neighbour = self.neighbours.entry(node).or_default();
            neighbour.since_direct = neighbour.since_direct.saturating_add(1);
            neighbour.since_heartbeat = neighbour.since_heartbeat.saturating_add(1);
            neighbour.detour_rounds = neighbour.detour_rounds.saturating_add(1);
            if neighbour.since_direct >= SILENT_ROUNDS {
                self.broken.insert((node, self.me), 0);
            }
        }
        self.find_paths();
    }

    /// The broken links to list in a heartbeat.
    pub fn news(&self) -> Vec<BrokenLink> {
        let links = self.broken.iter().map(|(&(from, to), &age)| BrokenLink { from, to, age });
        links.take(MAX_BROKEN_LINKS).collect()
    }

    /// Takes the broken links that a heartbeat from `peer` listed.
    pub fn hear_news(&mut self, peer: NodeId, news: &[BrokenLink]) {
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return };
        neighbour.since_heartbeat = 0;
        if news.is_empty() && self.broken.is_empty() {
            return;
        }
        self.broken.retain(|(_, to), _| *to != peer);
        for &BrokenLink { from, to, age } in news {
            // Second-hand news is older than a node's own word, and could break a healed link again.
            let is_best_source = |it: &Neighbour| to == peer || it.since_heartbeat >= SILENT_ROUNDS;
            // News also ages at each hop, or two nodes could keep each other's copy young for ever.
            let age = age.saturating_add(u8::from(to != peer));
            let is_direct = self.neighbours.get(&to).is_some_and(|it| it.next_hop.is_none());
            let is_explained = from == self.me && self.stall_rounds > 0 && is_direct;
            if age < MAX_AGE
                && !is_explained
                && self.neighbours.get(&to).is_some_and(is_best_source)
                && (from == self.me || self.neighbours.contains_key(&from))
            {
                let known = self.broken.entry((from, to)).or_insert(age);
                *known = age.min(*known);
            }
        }
        self.find_paths();
    }

    /// Takes a frame that has arrived, and returns it unless it is for another node.
    pub fn receive(&mut self, mut frame: Frame) -> Option<Frame> {
        let sender = frame.detour.map_or(frame.from, |detour| detour.via);
        if let Some(neighbour) = self.neighbours.get_mut(&sender) {
            neighbour.since_direct = 0;
        }
        if let Some(Detour { to, hops, .. }) = frame.detour.filter(|detour| detour.to != self.me) {
            if hops < MAX_HOPS {
                reached("frame passed on");
                frame.detour = Some(Detour { to, via: self.me, hops: hops + 1 });
                self.passing.push((self.next_hop(to).unwrap_or(to), frame));
            }
            return None;
        }
        if let Some(neighbour) = self.neighbours.get_mut(&frame.from).filter(|_| !frame.is_empty())
        {
            let last_hop = frame.detour.map(|detour| detour.via);
            if last_hop.is_some() && last_hop != neighbour.last_hop {
                self.rerouted.push(frame.from);
            }
            neighbour.last_hop = last_hop;
        }
        Some(frame)
    }

    /// Readdresses the node's own frames to their next hops, and adds those that are passing through.
    pub fn route(&mut self, frames: &mut Vec<(NodeId, Frame)>) {
        for (to, frame) in frames.iter_mut() {
            let Some(next_hop) = self.next_hop(*to) else { continue };
            if !frame.heartbeats.is_empty() {
                self.passing.push((*to, frame.empty()));
            }
            frame.detour = Some(Detour { to: *to, via: self.me, hops: 1 });
            *to = next_hop;
        }
        frames.append(&mut self.passing);
    }

    /// The neighbours whose path has changed since the last call. Calls to them, or their replies,
    /// were probably lost on the old path.
    pub fn take_rerouted(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.rerouted)
    }

    /// The neighbours that this node reaches, or hears, only through others.
    pub fn detours(&self) -> impl Iterator<Item = NodeId> {
        let is_detoured = |node: NodeId, it: &Neighbour| {
            it.next_hop.is_some() || it.since_direct >= SILENT_ROUNDS && self.is_up(node)
        };
        self.neighbours.iter().filter(move |(node, it)| is_detoured(**node, it)).map(|it| *it.0)
    }

    /// Whether a link is broken between two nodes that are up, so that frames go round it.
    pub fn has_detours(&self) -> bool {
        let is_up = |node: NodeId| {
            node == self.me || self.neighbours.contains_key(&node) && self.is_up(node)
        };
        self.broken.keys().any(|(from, _)| is_up(*from))
    }

    fn next_hop(&self, to: NodeId) -> Option<NodeId> {
        self.neighbours.get(&to)?.next_hop
    }

    /// Whether there is recent word from a neighbour, first-hand or not.
    fn is_up(&self, node: NodeId) -> bool {
        self.neighbours[&node].since_heartbeat < SILENT_ROUNDS
            || self.broken.keys().any(|(_, to)| *to == node)
    }

    fn find_paths(&mut self) {
        let is_cut_off = |node: &NodeId| self.broken.contains_key(&(self.me, *node));
        let needs_paths = self.neighbours.keys().any(is_cut_off);
        let first_hops = if needs_paths { self.first_hops() } else { BTreeMap::new() };
        for (&node, neighbour) in &mut self.neighbours {
            let next_hop = first_hops.get(&node).copied().filter(|hop| *hop != node);
            // With no path, the last detour is a better chance than the broken link. It may only be busy.
            // But one that has not lasted may rest on half of the news, as after a pause.
            let is_kept = self.broken.contains_key(&(self.me, node))
                && neighbour.detour_rounds >= SILENT_ROUNDS;
            let next_hop = next_hop.or(neighbour.next_hop.filter(|_| is_kept));
            if next_hop != neighbour.next_hop {
                neighbour.detour_rounds = 0;
            }
            if next_hop.is_some() && next_hop != neighbour.next_hop {
                reached("link routed round");
                self.rerouted.push(node);
            }
            neighbour.next_hop = next_hop;
        }
    }

    /// The first hop of a shortest path to each neighbour that has one, by breadth-first search.
    fn first_hops(&self) -> BTreeMap<NodeId, NodeId> {
        let mut unreached = Vec::from_iter(self.neighbours.keys().copied());
        unreached.retain(|node| self.is_up(*node));
        let (mut first_hops, mut frontier) = (BTreeMap::new(), VecDeque::from([self.me]));
        while let Some(from) = frontier.pop_front() {
            for to in unreached.extract_if(.., |to| !self.broken.contains_key(&(from, *to))) {
                first_hops.insert(to, first_hops.get(&from).copied().unwrap_or(to));
                frontier.push_back(to);
            }
        }
        first_hops
    }
}
