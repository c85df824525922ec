//! The `Cluster` service.

mod cursor;

use std::time::{Duration, Instant};

use futures::future::join_all;
use tally_client::{AccountId, Cluster, Error, Invalid, NodeId, RangeId, RangeInfo, Via};
use tally_ledger::{MAX_PAGE, TransferId, actions::Operation, keys};
use tally_types::{Denial, Duty, NodeStatus, Order, Position, Request, Timestamp};

use super::{Api, LONG_TIMEOUT_FACTOR, Result};
use crate::{access::Caller, advice, proto::*};

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// Long enough for the directory to fail over, and for its new leader to hear from the nodes.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(4);

impl Api {
    pub async fn get_clock(&self, _: ClockRequest) -> Result<ClockInterval> {
        let now = self.health.clock()?;
        Ok(ClockInterval { earliest: now.earliest.0, latest: now.latest.0 })
    }

    pub async fn list_ranges(&self, request: ListRangesRequest) -> Result<Ranges> {
        let ListRangesRequest { account, limit, cursor } = request;
        if let Some(account) = account {
            if limit.is_some() || cursor.is_some() {
                return Err(Problem::invalid("account", "cannot go with `limit` or `cursor`"));
            }
            let holder = self.client().range_of(AccountId(account)).await?;
            return Ok(Ranges { ranges: vec![range(holder)], next: None });
        }
        if limit.is_some_and(|limit| !(1..=MAX_PAGE).contains(&limit)) {
            return Err(Problem::invalid("limit", format!("must be from 1 to {MAX_PAGE}")));
        }
        let client = self.client();
        let from = match cursor {
            Some(cursor) => cursor::position(&client, &cursor).await?,
            None => Position::first(),
        };
        let limit = limit.map_or(usize::MAX, |limit| limit as usize);
        let ranges = client.ranges_from(from, limit).await?;
        let next = match ranges.last().filter(|last| last.span().end < Position::last()) {
            Some(last) => Some(cursor::after(&client, last).await?),
            None => None,
        };
        Ok(Ranges { ranges: ranges.into_iter().map(range).collect(), next })
    }

    pub async fn list_nodes(&self, _: ListNodesRequest) -> Result<Nodes> {
        let (nodes, _) = self.client().nodes_and_ranges().await?;
        Ok(Nodes { nodes: nodes.into_iter().map(node).collect() })
    }

    pub async fn probe_nodes(&self, _: ProbeNodesRequest) -> Result<NodeProbes> {
        let (client, me) = (self.gateway.with_timeout(PROBE_TIMEOUT), self.health.node);
        let ping =
            async |id| (id, client.cluster().call(Request::Ping, Via::Node(id)).await.is_ok());
        let answers = join_all(self.health.known_nodes().into_iter().map(ping)).await;
        let silent: Vec<_> = answers.iter().filter(|(_, ok)| !ok).map(|(id, _)| *id).collect();
        let mut advice = advice::without_directory(me, &silent);
        if let Some(lack) = self.health.lack_of_cluster().await {
            advice = format!("Node {me} says that {lack}.");
        }
        let nodes = answers.into_iter().map(|(id, answers)| NodeProbe { id: id.0.into(), answers });
        Ok(NodeProbes { seen_from: me.0.into(), nodes: nodes.collect(), advice })
    }

    /// The directory's time, which is sound even if this node's is not, and the nodes and ranges as they are
    /// listed for the caller. If the directory does not answer, the problem says which nodes do not either.
    pub async fn survey(&self) -> Result<(Timestamp, Vec<NodeStatus>, Vec<RangeInfo>)> {
        // Other callers share the answer, so it takes nothing from this request but its tenant.
        let client = self.gateway.with_deadline(Instant::now() + SURVEY_TIMEOUT.min(self.timeout));
        let client = client.confined_to(self.authorizer.tenant());
        match tokio::try_join!(client.clock_at(Position::first()), client.nodes_and_ranges()) {
            Ok((now, (nodes, ranges))) => Ok((now.middle(), nodes, ranges)),
            Err(Error::Unavailable | Error::ClockUncertain) => {
                let probes = self.probe_nodes(ProbeNodesRequest {}).await?;
                Err(Problem::because(Error::Unavailable, &probes.advice))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// See [`crate::assessment::unfinished_import`].
    pub async fn unfinished_import(&self) -> Option<&'static str> {
        crate::assessment::unfinished_import(&self.gateway).await
    }

    pub async fn split(&self, caller: &Caller, request: SplitRequest) -> Result<Done> {
        let order = Order::Split(keys::start_of(AccountId(request.account)));
        let result = self.reshape(caller, order, &request.id).await;
        logged(request, result.map_err(|error| error.blaming("account")))
    }

    pub async fn move_replica(&self, caller: &Caller, request: MoveRequest) -> Result<Done> {
        let (from, to) = (node_id("from", request.from)?, node_id("to", request.to)?);
        let order = Order::Move { range: RangeId(request.range), from, to };
        logged(&request, self.reshape(caller, order, &request.id).await)
    }

    pub async fn lease(&self, caller: &Caller, request: LeaseRequest) -> Result<Done> {
        let order = Order::Lease { range: RangeId(request.range), to: node_id("to", request.to)? };
        logged(&request, self.reshape(caller, order, &request.id).await)
    }

    async fn reshape(
        &self,
        caller: &Caller,
        order: Order,
        id: &Option<String>,
    ) -> std::result::Result<(), Error> {
        caller.acting_through(self.long_running_client()).order(order, id.clone()).await
    }

    pub async fn decommission(&self, caller: &Caller, request: DutyRequest) -> Result<Done> {
        self.assign(caller, request, Duty::Decommission).await
    }

    pub async fn recommission(&self, caller: &Caller, request: DutyRequest) -> Result<Done> {
        self.assign(caller, request, Duty::Serve).await
    }

    async fn assign(&self, caller: &Caller, request: DutyRequest, duty: Duty) -> Result<Done> {
        let (client, node) = (caller.acting_through(self.client()), node_id("node", request.node)?);
        let result = client.assign(node, duty, request.id.clone()).await;
        logged((duty, request), result)
    }

    pub async fn drain(&self, caller: &Caller, request: DrainRequest) -> Result<Done> {
        let me = self.health.node;
        if request.node.is_some_and(|node| node != u32::from(me.0)) {
            return Err(Invalid::new("node", format!("this address is that of node {me}")).into());
        }
        let id = request.id.as_deref().map(TransferId::new).transpose()?;
        if id.as_ref().is_some_and(|id| self.health.drains.has(id)) {
            return logged(request, Ok(()));
        }
        let drain = Operation::Drain(me);
        caller.announce(drain, &self.client()).await?;
        let mut drained = self.health.transfer_leases(LONG_TIMEOUT_FACTOR * self.timeout).await;
        if let Some(id) = id.filter(|_| drained) {
            drained = self.health.drains.add(id).await.is_ok();
        }
        logged(request, drained.then_some(()).ok_or(Error::OutcomeUnknown))
    }

    pub async fn presume_lost(
        &self,
        caller: &Caller,
        request: PresumeLostRequest,
    ) -> Result<PresumedLost> {
        if !caller.is_root() {
            let reason = "only the root token or a node's certificate may presume nodes lost";
            return Err(Problem::because(Error::Denied(Denial::Forbidden), reason));
        }
        let done = self.health.peers.presume_lost(&request.nodes, caller.actor()).await;
        done.map_err(|reason| Problem::invalid("nodes", reason))
    }

    pub async fn compare_replicas(&self, _: CompareReplicasRequest) -> Result<Comparison> {
        // A dead voter holds each of its ranges up for one timeout, so that is the usual one.
        let client = self.client_until(Instant::now() + 2 * LONG_TIMEOUT_FACTOR * self.timeout);
        let client = client.with_pass(tally_client::GatePass::Read);
        let ranges = client.compare_replicas().await?.into_iter().map(|range| RangeChecksums {
            range: range.range.0,
            agree: range.agree(),
            replicas: Vec::from_iter(range.checksums.into_iter().map(|(node, checksum)| {
                ReplicaChecksum { node: node.0.into(), checksum: checksum.ok() }
            })),
        });
        let ranges: Vec<_> = ranges.collect();
        Ok(Comparison { agree: ranges.iter().all(|range| range.agree), ranges })
    }
}

fn logged(order: impl std::fmt::Debug, result: std::result::Result<(), Error>) -> Result<Done> {
    tracing::info!(?order, ?result, "an operator's order");
    Ok(result.map(|()| Done {})?)
}

fn node_id(field: &str, id: u32) -> Result<NodeId> {
    let id = u16::try_from(id).ok().filter(|id| (1..NodeId::LIMIT).contains(id));
    id.map(NodeId).ok_or_else(|| Problem::invalid(field, "is not a node's id"))
}

fn range(range: RangeInfo) -> Range {
    Range {
        id: range.id.0,
        generation: range.generation,
        start: range.start.map(|account| account.0),
        end: range.end.map(|account| account.0),
        replicas: range.replicas.iter().map(|node| node.0.into()).collect(),
        leader: range.leader.map(|node| node.0.into()),
        lease_expires: range.lease_expires.0,
        kind: if range.id == RangeId::DIRECTORY { "directory" } else { "ledger" }.into(),
        bytes: range.status.size.map(|size| size.bytes),
        load: range.status.load.map(|load| load.rate),
        fresh: range.fresh,
    }
}

fn node(NodeStatus { member, duty, health, replicas, leases, bytes, load }: NodeStatus) -> Node {
    let duty = match duty {
        Duty::Serve => "serve",
        Duty::Decommission => "decommission",
    };
    Node {
        id: member.id.0.into(),
        zone: member.zone.into(),
        http: member.http,
        grpc: member.grpc,
        duty: duty.into(),
        live: health.is_some(),
        fit: health.as_ref().is_some_and(|health| health.fit),
        epsilon_ms: health.map(|health| health.epsilon.as_secs_f64() * 1e3),
        replicas,
        leases,
        bytes,
        load,
    }
}
