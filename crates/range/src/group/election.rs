//! When to campaign, whom to listen to, and which votes to count.

use std::time::Duration;

use raft::eraftpb::Message;
use rand::RngExt;
use tally_types::{Descriptor, NodeId, Uptime, probe::reached};

use crate::{
    Fitness, Host,
    message::node_id,
    quorum::{self, Voice},
    timing::{CAMPAIGN, LOYALTY, ROUND, SILENCE, STAGGER, TICK},
};

#[derive(Debug)]
pub(crate) struct Election {
    /// When the replica last heard from a leader, or else when it opened.
    pub heard: Uptime,
    /// It ignores candidates until then.
    loyal_until: Uptime,
    /// When it last had a reason to put off campaigning, and for how long.
    deferred: (Uptime, Duration),
    /// Terms that have begun since it last heard from a leader.
    fruitless: u32,
    /// It is a fresh split's natural leader until then, and asks again without waiting its turn.
    eager_until: Uptime,
    /// When the present round of asking began.
    asked: Uptime,
    /// Votes that Raft has not been shown, since it would count the doubted ones in full.
    grants: Vec<(Message, Voice)>,
}

impl Election {
    pub fn new(eager: bool, now: Uptime) -> Self {
        Self {
            heard: now,
            loyal_until: Uptime::ZERO,
            deferred: (now, SILENCE),
            fruitless: 0,
            eager_until: if eager { now + CAMPAIGN } else { Uptime::ZERO },
            asked: Uptime::ZERO,
            grants: Vec::new(),
        }
    }

    pub fn heard_leader(&mut self, now: Uptime) {
        (self.heard, self.loyal_until, self.eager_until) = (now, now + LOYALTY, Uptime::ZERO);
        (self.deferred, self.fruitless) = ((now, SILENCE), 0);
    }

    pub fn is_loyal(&self, now: Uptime) -> bool {
        now < self.loyal_until
    }

    /// Leaves the field to a campaign that has just begun, here or elsewhere.
    pub fn make_way(&mut self, host: &mut Host) {
        // A vote waits for two disks in turn, so slow disks need longer rounds.
        let round = ROUND * self.fruitless.clamp(1, 6);
        self.deferred = (host.uptime, round.mul_f32(host.rng.random_range(0.7..1.0)));
    }

    /// Keeps turns from passing while the node cannot lead. Otherwise, of nodes that become able
    /// together, the first would find every turn overdue and take every range.
    pub fn stand_by(&mut self, now: Uptime) {
        if now - self.deferred.0 >= self.deferred.1 {
            self.deferred = (now, Duration::ZERO);
        }
    }

    pub fn begin_term(&mut self) {
        self.fruitless += 1;
    }

    /// Notes that requests for votes have left, after waiting for this node's own disk.
    pub fn requests_left(&mut self, host: &mut Host) {
        self.asked = host.uptime;
        self.make_way(host);
    }

    /// Notes that the replica has just asked for pre-votes or votes.
    pub fn begin_round(&mut self, binding: bool, host: &mut Host) {
        self.asked = host.uptime;
        self.grants.clear();
        self.make_way(host);
        if binding {
            self.eager_until = Uptime::ZERO;
        }
    }

    pub fn is_due(&self, descriptor: &Descriptor, host: &Host) -> bool {
        if host.uptime < self.eager_until {
            return host.uptime - self.asked >= TICK * 4;
        }
        let (since, delay) = self.deferred;
        if host.uptime - since < delay {
            return false;
        }
        // Each range starts with another voter, which spreads a dead node's leases.
        let voters = descriptor.voters.len() as u64;
        let place = descriptor.voters.iter().position(|voter| *voter == host.id).unwrap_or(0);
        let after_the_fit = if host.fitness == Fitness::Fit { 0 } else { voters };
        let turn = (place as u64 + descriptor.id.0) % voters + after_the_fit;
        host.uptime - since >= delay + STAGGER * turn as u32
    }

    /// Takes a vote for the present round. Returns all of them once they are a sound quorum.
    pub fn count(
        &mut self,
        grant: (Message, Voice),
        own: Voice,
        descriptor: &Descriptor,
        host: &Host,
    ) -> Vec<Message> {
        if host.uptime - self.asked > CAMPAIGN {
            reached("vote came too late");
            return Vec::new();
        }
        self.grants.retain(|(earlier, _)| earlier.from != grant.0.from);
        self.grants.push(grant);
        let voice = |voter: NodeId| {
            let grant = self.grants.iter().find(|(grant, _)| node_id(grant.from) == voter);
            grant.map(|(_, voice)| *voice).or((voter == host.id).then_some(own))
        };
        if !quorum::is_sound(descriptor, voice) {
            return Vec::new();
        }
        self.grants.drain(..).map(|(grant, _)| grant).collect()
    }
}
