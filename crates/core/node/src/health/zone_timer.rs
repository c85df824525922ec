//! Times the way to the zones in which this node shares no range.
//!
//! The directory must know a zone's region before it gives that zone a vote. Heartbeats go only between the
//! replicas of a range, so they never measure a new zone, nor two zones that have no range in common. A node
//! therefore pings one node of each zone that its heartbeats do not reach.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tally_directory::Regions;
use tally_types::{Member, NodeId, PeerTiming, Uptime};

use super::peer_timer::PeerTimer;

/// Another node of the zone is pinged once this one has not answered for this long.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// A message that only measures a round trip.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Ping {
    /// The sender's uptime.
    Request(Uptime),
    /// The uptime that was in a request.
    Echo(Uptime),
}

#[derive(Debug, Default)]
struct Zone {
    /// The first is the one to ping.
    nodes: VecDeque<NodeId>,
    unanswered_since: Option<Uptime>,
}

#[derive(Debug, Default)]
pub(crate) struct ZoneTimer {
    /// The other zones, unless there are too few for regions to matter.
    zones: BTreeMap<u16, Zone>,
    timer: PeerTimer,
}

impl ZoneTimer {
    pub fn set_members(&mut self, own: &Member, members: &[Member], decommissioned: &[NodeId]) {
        self.zones.clear();
        for member in members {
            if member.zone != own.zone && !decommissioned.contains(&member.id) {
                self.zones.entry(member.zone).or_default().nodes.push_back(member.id);
            }
        }
        if self.zones.len() + 1 < Regions::MIN_ZONES {
            self.zones.clear();
        }
        // The nodes of a zone ping different ones, so that one slow node does not make its zone look far.
        let rank = members.iter().filter(|it| it.zone == own.zone && it.id < own.id).count();
        self.zones.values_mut().for_each(|zone| zone.nodes.rotate_left(rank % zone.nodes.len()));
    }

    /// Call it at each round of heartbeats, with the nodes that they go to, in order. Returns the nodes to ping.
    pub fn begin_round(&mut self, range_peers: &[NodeId], now: Uptime) -> Vec<NodeId> {
        let mut targets = Vec::new();
        for zone in self.zones.values_mut() {
            if zone.nodes.iter().any(|node| range_peers.binary_search(node).is_ok()) {
                continue;
            }
            if zone.unanswered_since.take_if(|since| now - *since > ANSWER_TIMEOUT).is_some() {
                zone.nodes.rotate_left(1);
            }
            zone.unanswered_since.get_or_insert(now);
            targets.push(zone.nodes[0]);
        }
        targets.sort_unstable();
        self.timer.begin_round(&targets, now);
        targets
    }

    /// Returns the answer, if one is due.
    pub fn receive(&mut self, from: NodeId, ping: Ping, now: Uptime) -> Option<Ping> {
        match ping {
            Ping::Request(sent) => return Some(Ping::Echo(sent)),
            Ping::Echo(sent) => self.timer.answered(from, sent, now),
        }
        if let Some(zone) = self.zones.values_mut().find(|zone| zone.nodes[0] == from) {
            zone.unanswered_since = None;
        }
        None
    }

    pub fn timings(&self) -> Vec<PeerTiming> {
        self.timer.timings()
    }
}
