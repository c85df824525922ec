//! One request that has not finished.

use std::time::Duration;

use tally_types::{
    DataRequest, NodeId, ProtocolRequest, RangeRequest, Rejection, Request, Route, Serial,
    Timestamp, Uptime, When,
};

use crate::{
    peers::Peers,
    search::{RouteVersion, SearchTarget},
};

/// A call that later ones have overtaken is sent again after this long, in case it or its reply was lost.
pub const RESEND_AFTER: Duration = Duration::from_secs(2);

/// A request with no leader to go to tries relays until it has had this many copies. That is one
/// that finds the leader gone, one that tries it directly, and one that waits for the next.
const RELAYED_COPIES: u32 = 3;

/// Who wants a request's result.
#[derive(Debug)]
pub(crate) enum Owner<T> {
    /// A caller, with its token unless it wants no result.
    Caller(Option<T>),
    /// A probe, for a search or only to refresh the cache.
    Probe(Option<SearchTarget>),
    Lookup,
}

/// Where a request is.
#[derive(Clone, Copy, Debug)]
pub(crate) enum RequestState {
    /// With a node, which the route of this version named.
    Sent { to: NodeId, at: Uptime, number: u64, version: Option<RouteVersion> },
    /// In a search.
    Waiting(SearchTarget),
    /// In a back-off of its own.
    Sleeping,
}

/// What a relay made of a request. That is the relay's own fault only if the next copy shows it to be.
#[derive(Clone, Copy, Debug)]
pub(crate) enum RelayFailure {
    Refused(NodeId),
    Unanswered(NodeId),
}

/// The copies of a request whose fate is unknown.
///
/// A slow node may reject a copy long after the router gave up on it. That rejection is as certain
/// as any other, and ends the doubt about that copy.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Doubts {
    /// A bit for each unanswered copy, by its number.
    unanswered: u16,
    /// No rejection can end the doubt: a copy was interrupted, or there were too many to follow.
    is_lasting: bool,
}

impl Doubts {
    pub fn any(self) -> bool {
        self.is_lasting || self.unanswered != 0
    }

    pub fn is_lasting(self) -> bool {
        self.is_lasting
    }

    pub fn note_sent(&mut self, copy: u32) {
        // Ids tell only so many copies apart.
        self.is_lasting |= copy >= u16::BITS && self.unanswered != 0;
    }

    pub fn note_unanswered(&mut self, copy: u32) {
        match 1u16.checked_shl(copy) {
            Some(bit) => self.unanswered |= bit,
            None => self.is_lasting = true,
        }
    }

    pub fn note_rejected(&mut self, copy: u32, rejection: &Rejection) {
        self.unanswered &= !1u16.checked_shl(copy).unwrap_or(0);
        self.is_lasting |= matches!(rejection, Rejection::Interrupted(_));
    }
}

#[derive(Debug)]
pub(crate) struct Pending<T> {
    pub request: Request,
    pub owner: Owner<T>,
    pub deadline: Uptime,
    /// The one node that may be asked, if the request is not routed.
    pub only: Option<NodeId>,
    pub state: RequestState,
    /// How many copies have been sent.
    pub copies: u32,
    /// The voters that have had their turn at a read of the past.
    pub followers_asked: Vec<NodeId>,
    /// When the first copy was sent.
    pub first_sent: Uptime,
    /// When the last copy was sent that had no earlier one in doubt.
    pub held_since: Uptime,
    /// The newest went through a relay.
    pub relayed: bool,
    /// What became of the one before, if that went through a relay.
    pub relay_failure: Option<RelayFailure>,
    /// The newest was paid for from the budget.
    pub was_paid_for: bool,
    /// The newest took a detour through this node.
    pub via: Option<NodeId>,
    pub doubts: Doubts,
    /// An earlier request has left its caller in doubt.
    pub follows_doubt: bool,
    /// A node has refused because of its clock.
    pub clock_uncertain: bool,
    /// A coordinator has given up on it because of its rivals.
    pub was_contended: bool,
}

impl<T> Pending<T> {
    #[inline]
    pub fn new(request: Request, owner: Owner<T>, deadline: Uptime, only: Option<NodeId>) -> Self {
        Self {
            request,
            owner,
            deadline,
            only,
            state: RequestState::Sleeping,
            copies: 0,
            followers_asked: Vec::new(),
            first_sent: Uptime::ZERO,
            held_since: Uptime::ZERO,
            relayed: false,
            relay_failure: None,
            was_paid_for: false,
            via: None,
            doubts: Doubts::default(),
            follows_doubt: false,
            clock_uncertain: false,
            was_contended: false,
        }
    }

    /// Counts another copy.
    #[inline]
    pub fn note_sent(&mut self, now: Uptime) {
        if self.copies == 0 {
            self.first_sent = now;
        }
        if !self.doubts.any() {
            self.held_since = now;
        }
        self.copies += 1;
        self.was_paid_for = false;
        self.doubts.note_sent(self.copies);
    }

    pub fn is_probe(&self) -> bool {
        matches!(self.owner, Owner::Probe(_))
    }

    /// Stops waiting for the copy that is with a node, if one is.
    pub fn withdraw(&mut self, peers: &mut Peers) {
        if let RequestState::Sent { to, .. } = self.state {
            peers.settled(to, self.is_probe());
            self.doubts.note_unanswered(self.copies);
        }
    }

    pub fn may_have_written(&self) -> bool {
        self.doubts.any() && self.request.may_write()
    }

    /// Whether its failure would leave its caller with an unknown outcome.
    pub fn is_call_in_doubt(&self) -> bool {
        self.follows_doubt || self.may_have_written()
    }

    /// Whether it makes or recovers a decision. Rows stay locked until it is through, so no budget holds it back.
    pub fn frees_rows(&self) -> bool {
        use ProtocolRequest::{QueryDecision, QueryIntent, QueryRefusal, Resolve};
        matches!(
            self.request,
            Request::Protocol(
                Resolve { .. } | QueryIntent { .. } | QueryDecision { .. } | QueryRefusal { .. }
            )
        )
    }

    pub fn is_clients_write(&self) -> bool {
        matches!(self.request, Request::Data(_)) && self.request.may_write()
    }

    /// Whether it is a write of which every copy that has ended was rejected, and that follows no doubt.
    pub fn is_unwritten(&self) -> bool {
        !self.is_call_in_doubt() && self.request.may_write()
    }

    /// Whether it is a client's write that has just been rejected for certain, after longer than is
    /// left. That counts from the earliest copy that was under way, since later ones only joined it.
    pub fn is_too_late_to_repeat(&self, now: Uptime) -> bool {
        self.is_clients_write()
            && self.is_unwritten()
            && now + (now - self.held_since) >= self.deadline
    }

    /// How long the newest copy may go unanswered. A scan that is merely long must not end up
    /// running on every replica at once.
    pub fn timeout(&self) -> Duration {
        match self.request {
            Request::Data(DataRequest::Scan { .. }) => RESEND_AFTER * self.copies.clamp(1, 5),
            _ => RESEND_AFTER,
        }
    }

    /// Whether the next copy may go through a relay. Requests that are few gain nothing by it.
    pub fn suits_relay(&self, lacks_leader: bool) -> bool {
        use ProtocolRequest::{Confirm, Pin, Prepare, Resolve};
        let is_frequent = match &self.request {
            Request::Data(request) => !matches!(request, DataRequest::Scan { .. }),
            Request::Protocol(request) => {
                matches!(request, Prepare { .. } | Resolve { .. } | Pin { .. } | Confirm { .. })
            }
            other => other.is_describe(),
        };
        is_frequent && (self.copies == 0 || lacks_leader && self.copies < RELAYED_COPIES)
    }

    /// Whether any replica may be able to answer it.
    pub fn suits_followers(&self) -> bool {
        self.past().is_some()
    }

    /// If it is about the past: which moment, and whether it had better go to a follower.
    fn past(&self) -> Option<(When, bool)> {
        let (when, prefers_follower) = match &self.request {
            Request::Data(it) => (it.when(), it.awaits_safe_time() && !it.prefers_leader()),
            Request::Follow(it) => (When::At(it.after), false),
            // Any replica is likely to know.
            Request::Range(RangeRequest::Beginning(_)) => (When::At(Timestamp::ZERO), false),
            _ => return None,
        };
        (when != When::Now).then_some((when, prefers_follower))
    }

    /// A replica to try before the leader, or for want of one. Once each has had its turn the
    /// request goes the leader's way, where a route that has gone stale gets refreshed.
    pub fn next_follower(
        &mut self,
        serial: Serial,
        route: &Route,
        leader: Option<NodeId>,
        home: Option<NodeId>,
        peers: &mut Peers,
    ) -> Option<NodeId> {
        let (when, prefers_follower) = self.past()?;
        let voters = &route.descriptor.voters;
        let stale = matches!(when, When::Within(_));
        let home = home.filter(|home| stale && self.copies == 0 && voters.contains(home));
        // A read at a timestamp is mostly of one so recent that only the leaseholder can serve it.
        let spread = prefers_follower || leader.is_none();
        let follower = match home.filter(|home| peers.usable(*home)) {
            Some(home) => home,
            None if spread && self.copies as usize <= voters.len() => {
                peers.pick(voters, serial.rotation() + u64::from(self.copies))?
            }
            // The rotation can miss a voter, which may be the only one that can answer.
            None if leader.is_none() => {
                let mut all = voters.iter().copied();
                all.find(|voter| !self.followers_asked.contains(voter) && peers.usable(*voter))?
            }
            None => return None,
        };
        self.followers_asked.push(follower);
        Some(follower)
    }
}
