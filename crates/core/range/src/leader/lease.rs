//! The leader lease, and what the leader knows of the followers that grant it. The crate's
//! documentation explains the protocol.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use tally_types::{NodeId, Timestamp, Uptime};

use crate::{
    Renewal,
    message::FollowerStatus,
    quorum::{self, Electorate, VoteTrust},
    timing::{self, ELECTION_MARGIN, GRACE_PERIOD, HEARTBEAT_INTERVAL, MAX_LEASE_DURATION},
};

/// A member's newest promise, and the status that came with it.
#[derive(Clone, Copy, Debug)]
struct Promise {
    renewal: Renewal,
    follower: FollowerStatus,
    /// The member's log had every new store that the round named.
    has_noted: bool,
    heard: Uptime,
    /// The quickest that the member has answered, which leaves out queues and pauses.
    round_trip: Duration,
}

#[derive(Debug)]
pub(crate) struct Lease {
    /// The end of the lease: the furthest timestamp that a quorum has promised.
    end: Timestamp,
    /// The last round of renewal that a quorum granted, or zero.
    granted_round: u64,
    /// When a quorum last granted a round, or else when the term began.
    renewed: Uptime,
    /// The leader does not step down before then, however late a renewal is.
    excused_until: Uptime,
    /// The last round that a quorum granted with its successors in their logs, or zero.
    noted_round: u64,
    /// The furthest timestamp that any member was asked to promise.
    pub asked: Timestamp,
    /// The highest node ceiling that any member has answered with.
    pub highest_node_ceiling: Timestamp,
    /// Includes the leader's promise to itself.
    promises: BTreeMap<NodeId, Promise>,
}

impl Lease {
    pub fn new(now: Uptime) -> Self {
        let (end, granted_round, noted_round, asked, promises) = Default::default();
        Self {
            end,
            granted_round,
            noted_round,
            renewed: now,
            excused_until: now,
            asked,
            highest_node_ceiling: Timestamp::ZERO,
            promises,
        }
    }

    pub fn end(&self) -> Timestamp {
        self.end
    }

    /// Whether a quorum still followed this leader after `round` began. This relies on no clock.
    pub fn is_granted_since(&self, round: u64) -> bool {
        self.granted_round >= round
    }

    /// The same, but that quorum also knows of the stores that the round named. Only then may the leader
    /// vouch for one.
    pub fn is_noted_since(&self, round: u64) -> bool {
        self.noted_round >= round
    }

    /// Raft's check-quorum: whether no quorum has answered a heartbeat for a whole election timeout.
    pub fn has_lost_quorum(&self, lease_duration: Duration, now: Uptime) -> bool {
        now - self.renewed > timing::election_timeout(lease_duration) && now > self.excused_until
    }

    /// Whether a quorum has been silent for so long that it may be about to elect another leader.
    pub fn expects_election(&self, lease_duration: Duration, now: Uptime) -> bool {
        now - self.renewed > timing::election_timeout(lease_duration) - ELECTION_MARGIN
    }

    /// Gives a quorum a little longer to answer, unless it had already been silent for too long by
    /// the time `since`.
    pub fn excuse_silence(&mut self, since: Uptime, now: Uptime) {
        if since - self.renewed < MAX_LEASE_DURATION {
            self.excused_until = now + GRACE_PERIOD;
        }
    }

    /// Records that `node` has promised `renewal`, and extends the lease if a quorum now has.
    pub fn record_promise(
        &mut self,
        node: NodeId,
        (renewal, has_noted): (Renewal, bool),
        follower: FollowerStatus,
        electorate: Electorate,
        now: Uptime,
    ) {
        self.asked = self.asked.max(renewal.until);
        self.highest_node_ceiling = self.highest_node_ceiling.max(renewal.ceiling);
        // Renewals are ordered by round, because `until` falls when a clock improves or steps back.
        if self.promises.get(&node).is_none_or(|promise| promise.renewal.round <= renewal.round) {
            let round_trip = self.round_trip(node).unwrap_or(Duration::MAX).min(now - renewal.sent);
            self.promises
                .insert(node, Promise { renewal, follower, has_noted, heard: now, round_trip });
        }
        let promise_of =
            |node| self.promises.get(&node).map(|it| (it.renewal, it.follower.vote_trust));
        let round = quorum::quorum_reached(electorate, |node| {
            promise_of(node).map(|(it, vote_trust)| (it.round, vote_trust))
        });
        let until = quorum::quorum_reached(electorate, |node| {
            promise_of(node).map(|(it, vote_trust)| (it.until, vote_trust))
        });
        let (Some(round), Some(until)) = (round, until) else { return };
        if round > self.granted_round {
            (self.granted_round, self.renewed) = (round, now);
        }
        if round > self.noted_round {
            let noted = quorum::quorum_reached(electorate, |node| {
                let promise = self.promises.get(&node).filter(|it| it.has_noted)?;
                Some((promise.renewal.round, promise.follower.vote_trust))
            });
            self.noted_round = self.noted_round.max(noted.unwrap_or(0));
        }
        self.end = self.end.max(until);
    }

    /// What a member's promise is worth now that its node has counted this many `defections`. `None` if
    /// the member may have left the term since it promised.
    pub fn trust_after(&self, node: NodeId, defections: u64) -> Option<VoteTrust> {
        let follower = &self.promises.get(&node)?.follower;
        (defections <= follower.defections).then_some(follower.vote_trust)
    }

    /// Stops counting on a node that restarted or lost its replica. Its past promises still stand.
    pub fn forget(&mut self, node: NodeId) {
        self.promises.remove(&node);
    }

    /// A timestamp beyond which no earlier leader's lease reaches. Quorums intersect, so some
    /// member of any quorum promised each earlier lease.
    pub fn predecessors_end(&self, electorate: Electorate) -> Option<Timestamp> {
        self.predecessors_reads(electorate, Timestamp::ZERO)
    }

    /// A timestamp above which no earlier leader served a read, whatever any clock said. The log's
    /// `ceiling` stands in for the promises that members have forgotten.
    pub fn predecessors_reads(
        &self,
        electorate: Electorate,
        ceiling: Timestamp,
    ) -> Option<Timestamp> {
        let promised = |Promise { follower, .. }: &Promise| {
            let forgotten = follower.forgotten.map_or(ceiling, |bound| bound.min(ceiling));
            (Reverse(follower.promised_before.max(forgotten)), follower.vote_trust)
        };
        quorum::quorum_reached(electorate, |node| self.promises.get(&node).map(promised))
            .map(|lowest| lowest.0)
    }

    /// A timestamp at or below which no successor will stamp, by the voters' node ceilings.
    pub fn node_ceiling(&self, electorate: Electorate) -> Timestamp {
        let guarded = |it: &Promise| it.renewal.until.min(it.renewal.ceiling);
        self.disks_reached(electorate, guarded).unwrap_or_default()
    }

    /// A bound on what earlier leaders resolved on promises that have been forgotten since.
    pub fn inherited_node_ceiling(&self, electorate: Electorate) -> Option<Timestamp> {
        let lowest = self.disks_reached(electorate, |it| Reverse(it.follower.inherited_ceiling))?;
        Some(lowest.0)
    }

    /// The highest value that a quorum has reached, if each member counts for no more than its disk.
    fn disks_reached<T: Ord + Copy>(
        &self,
        electorate: Electorate,
        value: impl Fn(&Promise) -> T,
    ) -> Option<T> {
        quorum::quorum_reached(electorate, |node| {
            let promise = self.promises.get(&node)?;
            Some((value(promise), promise.follower.vote_trust.at_most(promise.follower.disk)))
        })
    }

    /// The least time that a member has taken to answer a heartbeat.
    pub fn round_trip(&self, node: NodeId) -> Option<Duration> {
        self.promises.get(&node).map(|promise| promise.round_trip)
    }

    /// A member's last reported status, if that is fresh.
    pub fn follower(&self, node: NodeId, now: Uptime) -> Option<FollowerStatus> {
        let promise =
            self.promises.get(&node).filter(|promise| now - promise.heard < HEARTBEAT_INTERVAL * 3);
        promise.map(|promise| promise.follower)
    }
}
