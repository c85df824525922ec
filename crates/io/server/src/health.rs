//! This node's own health, and its graceful way out of service.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use tally_client::Error;
use tally_clock::Clock;
use tally_node::{Input, Status};
use tally_security::{Identity, host_of};
use tally_types::{Interval, NodeId, Now};

use crate::{
    Config, access::Authorizer, advice, drains::Drains, inbox::Inbox, metrics::Reading,
    peer::Peers, proto::Problem, sessions::Sessions,
};

pub struct Health {
    pub node: NodeId,
    seeds: Vec<NodeId>,
    pub(crate) peers: Arc<Peers>,
    clock: Clock,
    pub inbox: Arc<Inbox>,
    sessions: Arc<Sessions>,
    authorizer: Authorizer,
    identity: Option<Identity>,
    epsilon_limit: Duration,
    draining: AtomicBool,
    pub drains: Drains,
}

impl Health {
    pub fn new(
        config: &Config,
        clock: Clock,
        inbox: Arc<Inbox>,
        sessions: Arc<Sessions>,
        peers: Arc<Peers>,
        authorizer: Authorizer,
        drains: Drains,
    ) -> Self {
        let (epsilon_limit, draining) = (config.epsilon_limit, AtomicBool::new(false));
        Self {
            node: NodeId(config.id),
            seeds: config.seed_ids(),
            identity: peers.identity().cloned(),
            peers,
            clock,
            inbox,
            sessions,
            authorizer,
            epsilon_limit,
            draining,
            drains,
        }
    }

    /// Has the node report what is wrong with its certificate, given the gRPC address that it advertises. A node whose
    /// certificate has expired is cut off, so its peers report that.
    pub fn report_certificates(&self, advertised: String) {
        let Some(identity) = self.identity.clone() else { return };
        let (inbox, peers, node) = (self.inbox.clone(), self.peers.clone(), self.node);
        tokio::spawn(async move {
            let host = host_of(&advertised);
            loop {
                tokio::time::sleep(Duration::from_secs(1)).await;
                let own = identity.has_expired().then_some(node);
                let expired = own.into_iter().chain(peers.with_expired_certificates());
                let mut hazards = Vec::from_iter(expired.map(|node| {
                    format!("Node {node}'s certificate has expired, so nobody can connect to it.")
                }));
                if !identity.covers(host) {
                    hazards.push(format!(
                        "Node {node}'s certificate is not for {host}, which it advertises to clients."
                    ));
                }
                inbox.post(Input::Hazard((!hazards.is_empty()).then(|| hazards.join(" "))));
            }
        });
    }

    /// Every node that this one has heard of, by any means.
    pub fn known_nodes(&self) -> BTreeSet<NodeId> {
        let members = self.peers.members().into_iter().map(|member| member.id);
        members.chain(self.seeds.iter().copied()).collect()
    }

    /// What keeps the node from having a cluster at all, if anything does.
    pub async fn lack_of_cluster(&self) -> Option<String> {
        match self.inbox.status().await? {
            Status { seeks_cluster: true, .. } => Some(advice::on_no_cluster(&self.peers).into()),
            Status { awaited_voters: voters, .. } => {
                (!voters.is_empty()).then(|| advice::on_awaited_voters(&voters))
            }
        }
    }

    /// Whether the node has no replica, and no directory has answered it.
    pub async fn has_no_data(&self) -> bool {
        self.inbox.status().await.is_some_and(|status| status.seeks_cluster)
    }

    pub fn clock(&self) -> Result<Interval, Error> {
        self.clock.now().interval.ok_or(Error::ClockUncertain)
    }

    /// Whether this node is caught up and serving, or else why not.
    pub async fn readiness(&self) -> Result<(), Problem> {
        let status = self.inbox.status().await;
        self.check_ready(status.as_ref(), self.clock.now())
    }

    pub async fn reading(&self) -> Reading {
        let (status, now) = (self.inbox.status().await, self.clock.now());
        Reading {
            ready: self.check_ready(status.as_ref(), now).is_ok(),
            sessions: self.sessions.count(),
            tokens_age: self.authorizer.age(),
            token_left: self.authorizer.first_expiry(),
            time_sources: self.clock.sources(),
            status,
            now,
        }
    }

    fn check_ready(&self, status: Option<&Status>, now: Now) -> Result<(), Problem> {
        if self.identity.as_ref().is_some_and(Identity::has_expired) {
            return Err(Problem::because(Error::Unavailable, "the node's certificate has expired"));
        }
        if now.interval.is_none_or(|now| now.epsilon() > self.epsilon_limit) {
            return Err(Error::ClockUncertain.into());
        }
        if status.is_some_and(|status| status.clock_quarantined) {
            let reason = "the clock is quarantined until the node's peers agree with it";
            return Err(Problem::because(Error::ClockUncertain, reason));
        }
        let reason = match status {
            _ if self.peers.is_decommissioned() => advice::DECOMMISSIONED,
            _ if self.draining.load(Ordering::Relaxed) => "the node is draining",
            Some(Status { ready: true, .. }) if self.authorizer.is_ready() => return Ok(()),
            Some(Status { ready: true, .. }) => "the node cannot read the list of tokens",
            Some(Status { engine_stuck: true, .. }) => "the node's disk is not answering",
            Some(Status { seeks_cluster: true, .. }) => advice::NO_CLUSTER,
            Some(Status { awaited_voters: voters, .. }) if !voters.is_empty() => {
                &advice::on_awaited_voters(voters)
            }
            Some(Status { is_unverified: true, .. }) => advice::UNVERIFIED,
            Some(Status { has_diverged: true, .. }) => advice::DIVERGED,
            Some(Status { silent_voters: voters, .. }) if !voters.is_empty() => {
                &advice::on_silent_voters(voters)
            }
            Some(Status { is_cut_off: true, .. }) => "the node cannot reach the cluster",
            Some(Status { unadmitted: 1.., .. }) => advice::UNADMITTED,
            Some(Status { unconfirmed: 1.., .. }) => "the node is catching up",
            Some(Status { clock_behind: true, .. }) => {
                let reason = format!("the clock {}", advice::CLOCK_BEHIND);
                return Err(Problem::because(Error::ClockUncertain, &reason));
            }
            Some(Status { lacks_lane: true, .. }) => {
                "the node waits for the directory to grant it a lane of timestamps"
            }
            Some(_) => "the node is not in touch with every range",
            None => "the node is starting, or stuck",
        };
        Err(Problem::because(Error::Unavailable, reason))
    }

    /// Has the node transfer its leases. Waits up to `timeout` until the node holds no lease and
    /// has sent the replies that were in commit wait, and returns whether that happened.
    pub async fn transfer_leases(&self, timeout: Duration) -> bool {
        if !self.draining.swap(true, Ordering::Relaxed) {
            self.inbox.post(Input::Drain);
        }
        let transferred = async {
            while !matches!(
                self.inbox.status().await,
                Some(Status { leases: 0, in_commit_wait: 0, .. })
            ) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(timeout, transferred).await.is_ok()
    }

    /// Has the node give up the leases that it still holds, and waits until its log has their
    /// farewells.
    pub async fn give_up_leases(&self) {
        self.inbox.post(Input::Stop);
        while self.inbox.status().await.is_some_and(|status| !status.is_log_idle) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
}
