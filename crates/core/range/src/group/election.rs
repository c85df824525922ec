//! Leader election: when to campaign, which candidates to ignore, and which votes to count.
//!
//! Elections use Raft's pre-vote and leader stickiness (Ongaro's thesis, sections 9.6 and 4.2.3). A
//! range's voters campaign in a fixed order, a little apart, and not after a random timeout. The
//! election timer runs from the last promise of a lease, and for most of that lease's duration.
//!
//! # The vote check
//!
//! Raft assumes that a voter never forgets its vote. Here a voter can lose its disk just after it
//! has voted, and go back to helping the old leader commit. Its vote may arrive at any time after
//! that, so there need never have been a moment at which all of a candidate's votes stood.
//!
//! The candidate therefore runs a *vote check*: once it has a quorum of votes, it asks those voters
//! whether they still remember voting. If a quorum does, then all of those votes stood at the
//! moment of asking, and a voter that forgets later finds the old leader without a quorum.
//!
//! This makes the votes a crash-consistent quorum, in the sense of Michael, Ports, Sharma and
//! Szekeres, "Recovering Shared Objects Without Stable Storage" (2017). The check costs one round
//! trip, and no sync.

use std::{collections::BTreeMap, time::Duration};

use raft::eraftpb::Message;
use rand::RngExt;
use tally_types::{Descriptor, LogPoint, NodeId, Suitability, Uptime};

use crate::{
    Fitness, Host,
    message::node_id,
    quorum::{self, Electorate, VoteTrust},
    timing::{
        self, CAMPAIGN_STAGGER, GRACE_PERIOD, MAX_CAMPAIGN_TIMEOUT, MAX_ELECTION_TIMEOUT,
        MAX_LEASE_DURATION, SPLIT_CAMPAIGN_WINDOW, TICK,
    },
};

#[derive(Debug)]
pub(crate) struct Election {
    /// When the replica last heard from a leader, or else when it opened.
    pub heard: Uptime,
    /// Leader stickiness: the replica ignores requests for pre-votes until then.
    sticky_until: Uptime,
    /// The election timer: when it was last reset, and how long it runs.
    timer: (Uptime, Duration),
    /// How many terms have begun since the replica last heard from a leader.
    failed_terms: u32,
    /// Until then the replica campaigns without waiting for the timer. This is set for the right
    /// half of a split, on the node that led the range before the split.
    eager_until: Uptime,
    /// The replica does not campaign before then.
    pub abstain_until: Uptime,
    /// When the replica last asked for pre-votes or votes.
    asked: Uptime,
    /// Votes that Raft has not been shown yet, because it would count doubted votes in full. They
    /// are in order of arrival, and vote check number `n` covers the first `n`.
    grants: Vec<Grant>,
}

#[derive(Debug)]
struct Grant {
    message: Message,
    vote_trust: VoteTrust,
    /// The highest vote check that the voter has answered, or zero.
    checked: usize,
}

impl Grant {
    fn voter(&self) -> NodeId {
        node_id(self.message.from)
    }
}

impl Election {
    pub fn new(eager: bool, now: Uptime) -> Self {
        Self {
            heard: now,
            sticky_until: Uptime::ZERO,
            timer: (now, MAX_ELECTION_TIMEOUT),
            failed_terms: 0,
            eager_until: if eager { now + SPLIT_CAMPAIGN_WINDOW } else { Uptime::ZERO },
            abstain_until: Uptime::ZERO,
            asked: Uptime::ZERO,
            grants: Vec::new(),
        }
    }

    pub fn heard_leader(&mut self, lease_duration: Duration, now: Uptime) {
        let timeout = timing::election_timeout(lease_duration.min(MAX_LEASE_DURATION));
        (self.heard, self.sticky_until, self.eager_until) =
            (now, now + timing::leader_stickiness(timeout), Uptime::ZERO);
        (self.timer, self.failed_terms) = ((now, timeout), 0);
    }

    /// Gives the leader a little longer to be heard, unless it had already been silent for too long
    /// by the time `since`.
    pub fn excuse_silence(&mut self, since: Uptime, now: Uptime) {
        if since - self.heard < MAX_LEASE_DURATION {
            self.sticky_until = self.sticky_until.max(now + GRACE_PERIOD);
            // The timer outlasts the stickiness, so that the first campaign is not ignored.
            self.timer.1 = self.timer.1.max(now + GRACE_PERIOD + TICK * 2 - self.timer.0);
        }
    }

    pub fn is_sticky(&self, now: Uptime) -> bool {
        now < self.sticky_until
    }

    /// Resets the election timer, to give time to a campaign that has just begun here or elsewhere.
    pub fn reset_timer(&mut self, host: &mut Host) {
        // A vote waits for the voter's disk, which may have to finish another sync first. This
        // node's own disk is the best guess at that one, and failed terms make up for a bad guess.
        // The votes and their check also take a round trip each.
        let waits = host.stores.sync_time * 3 + host.farthest_peer * 2;
        let first = timing::election_timeout(host.lease_duration) / 2 + waits;
        let round = (first * (1 << (self.failed_terms.clamp(1, 5) - 1))).min(MAX_CAMPAIGN_TIMEOUT);
        self.timer = (host.uptime, round.mul_f32(host.rng.random_range(0.7..1.0)));
    }

    /// Holds the election timer at its expiry while the node cannot lead. Otherwise, when several
    /// nodes recover together, the first would be overdue in every range and win them all.
    pub fn hold_timer(&mut self, now: Uptime) {
        if now - self.timer.0 >= self.timer.1 {
            self.timer = (now, Duration::ZERO);
        }
    }

    pub fn begin_term(&mut self) {
        self.failed_terms += 1;
    }

    /// Notes that the requests for votes have been sent, after waiting for this node's own disk.
    pub fn vote_requests_sent(&mut self, host: &mut Host) {
        self.asked = host.uptime;
        self.reset_timer(host);
    }

    /// Notes that the replica has just asked for votes (`binding`) or for pre-votes.
    pub fn begin_round(&mut self, binding: bool, host: &mut Host) {
        self.asked = host.uptime;
        self.grants.clear();
        self.reset_timer(host);
        if binding {
            self.eager_until = Uptime::ZERO;
        }
    }

    /// Before this, a campaign [is not due](Self::is_due), and the timer has not expired.
    pub fn earliest_campaign(&self) -> Uptime {
        if self.eager_until > Uptime::ZERO { Uptime::ZERO } else { self.timer.0 + self.timer.1 }
    }

    pub fn is_due(&self, descriptor: &Descriptor, host: &Host) -> bool {
        if host.uptime < self.abstain_until {
            return false;
        }
        if host.uptime < self.eager_until || host.incarnation.is_alone {
            return host.uptime - self.asked >= TICK * 4;
        }
        let (since, delay) = self.timer;
        if host.uptime - since < delay {
            return false;
        }
        // Each range's order starts with a different voter, which spreads a dead node's leases. A
        // node that should hold no lease comes after every node that may.
        let voters = descriptor.voters.len() as u64;
        let position = descriptor.voters.iter().position(|voter| *voter == host.id).unwrap_or(0);
        let after_the_fit = if host.fitness_for(descriptor.id) == Fitness::Fit
            && host.suitability <= Suitability::Standby
            && host.has_room()
        {
            0
        } else {
            voters
        };
        let slot = (position as u64 + descriptor.id.0) % voters + after_the_fit;
        // One candidate's request must reach the next before that has voted for itself.
        let stagger = CAMPAIGN_STAGGER + host.farthest_peer / 2;
        host.uptime - since >= delay + stagger * slot as u32
    }

    /// Takes a vote or pre-vote for the present campaign. Returns whether the vote is new and the
    /// candidate now has a safe quorum.
    pub fn count(
        &mut self,
        message: Message,
        vote_trust: VoteTrust,
        own: (NodeId, VoteTrust),
        electorate: Electorate,
    ) -> bool {
        if self.grants.iter().any(|grant| grant.message.from == message.from) {
            return false;
        }
        self.grants.push(Grant { message, vote_trust, checked: 0 });
        is_safe_quorum(self.grants.iter(), own, electorate)
    }

    /// Whether the pre-votes show that the candidate has `applied` an entry that was never committed,
    /// as one from a copy of the cluster has. Every trusted majority has each committed entry, and a
    /// pre-vote says where its caster's log ends, if that proves anything.
    pub fn is_unknown_to_voters(&self, applied: LogPoint, electorate: Electorate) -> bool {
        let lacks_it = |Grant { message, vote_trust, .. }: &&Grant| {
            *vote_trust == VoteTrust::Trusted
                && message.log_term > 0
                && (message.log_term, message.index) < (applied.term, applied.index)
        };
        quorum::is_safe_quorum(electorate, |voter| {
            self.grants
                .iter()
                .filter(lacks_it)
                .find(|it| it.voter() == voter)
                .map(|it| it.vote_trust)
        })
    }

    /// Takes all the pre-votes. They bind nobody, so they need no check.
    pub fn take_pre_votes(&mut self) -> Vec<Message> {
        self.grants.drain(..).map(|grant| grant.message).collect()
    }

    /// The voters so far. Their count is the number of the vote check that covers them all.
    pub fn voters(&self) -> Vec<NodeId> {
        self.grants.iter().map(Grant::voter).collect()
    }

    /// Forgets which checks a voter has answered.
    pub fn forget_checks(&mut self, voter: NodeId) {
        self.grants.iter_mut().filter(|it| it.voter() == voter).for_each(|it| it.checked = 0);
    }

    /// Takes a voter's answer to vote check `number`. Once a safe quorum of the votes that the
    /// check covers are known to have stood, returns those votes.
    pub fn vote_stands(
        &mut self,
        (voter, vote_trust): (NodeId, VoteTrust),
        number: usize,
        own: (NodeId, VoteTrust),
        electorate: Electorate,
    ) -> Vec<Message> {
        let Some(asked) = self.grants.get_mut(..number) else { return Vec::new() };
        let Some(grant) = asked.iter_mut().find(|grant| grant.voter() == voter) else {
            return Vec::new();
        };
        grant.checked = grant.checked.max(number);
        // A restarted voter may have forgotten its vote, and cast it again on a shorter log.
        if let VoteTrust::Doubted(disk) = vote_trust {
            grant.vote_trust = grant.vote_trust.at_most(disk);
        }
        let stood = |grant: &Grant| grant.checked >= number;
        if !is_safe_quorum(asked.iter().filter(|grant| stood(grant)), own, electorate) {
            return Vec::new();
        }
        self.grants.drain(..).take(number).filter(stood).map(|grant| grant.message).collect()
    }
}

/// Whether `grants` are a safe quorum, together with the candidate's `own` vote.
fn is_safe_quorum<'a>(
    grants: impl Iterator<Item = &'a Grant>,
    own: (NodeId, VoteTrust),
    electorate: Electorate,
) -> bool {
    let votes: BTreeMap<_, _> =
        grants.map(|grant| (grant.voter(), grant.vote_trust)).chain([own]).collect();
    quorum::is_safe_quorum(electorate, |voter| votes.get(&voter).copied())
}
