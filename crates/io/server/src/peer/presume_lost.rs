//! Taking the order to presume nodes lost to every node that runs, with no help from the directory.
//!
//! The node that an operator asks takes a census, checks the order against it, and passes the order to each node
//! that has answered. An operator who has a node's certificate, and no token, asks that node on its peer port.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use futures::{future::join_all, stream};
use serde::{Deserialize, Serialize};
use tally_client::Invalid;
use tally_ledger::actions::{Actor, Operation};
use tally_node::Input;
use tally_types::{Descriptor, FORMATS, NodeId};
use tokio::{io::AsyncWriteExt, time::timeout};

use super::{
    Connection, Peers, Purpose,
    codec::{self, Hello, Reader, invalid},
    handshake,
    link::{self, Link},
};
use crate::{Config, access::LateEntry, advice, proto::PresumedLost, sent::Sent};

/// A node whose own store is not open takes a second to say that it has not taken the order.
const STEP_TIMEOUT: Duration = Duration::from_secs(3);
/// Long enough for a census, and for the order to be passed on.
pub const PRESUME_LOST_TIMEOUT: Duration = Duration::from_secs(30);

/// The order, as it passes between nodes. Each of them logs it, and the nonce makes those entries one.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Order {
    lost: Vec<NodeId>,
    /// The nodes that have answered its census.
    answering: Vec<NodeId>,
    actor: Actor,
    nonce: u64,
}

/// All that a node presumes lost, if it has taken the order.
type Taken = Option<Vec<NodeId>>;

impl Peers {
    /// Has every node that runs presume these `nodes` lost, or says why the order is refused.
    pub async fn presume_lost(&self, nodes: &[u32], actor: Actor) -> Result<PresumedLost, String> {
        let mut census = self.census().await;
        census.insert(self.me.id, self.inbox.status().await.unwrap_or_default().known_replicas);
        let ranges = newest_descriptors(&census);
        let mut known = BTreeSet::from_iter(self.book.read().ids());
        known.extend(ranges.iter().flat_map(|range| range.members()).chain([self.me.id]));
        let find = |id: &u32| known.iter().find(|it| u32::from(it.0) == *id).copied().ok_or(*id);
        let lost: Result<BTreeSet<_>, _> = nodes.iter().map(find).collect();
        let lost = Vec::from_iter(lost.map_err(|id| format!("there is no node {id}"))?);
        check(&lost, &census, &ranges)?;

        let answering = census.keys().copied().collect();
        let order = Order { lost, answering, actor, nonce: rand::random() };
        let answers = join_all(census.keys().map(|node| self.give(*node, &order))).await;
        let (mut holders, mut presumed) = (BTreeSet::new(), BTreeSet::new());
        for (node, answer) in census.keys().zip(answers) {
            if let Ok(Some(lost)) = answer {
                holders.insert(*node);
                presumed.extend(lost);
            }
        }
        let waiting = ranges.iter().filter(|it| voters(it).any(|it| order.lost.contains(&it)));
        let mut missed = BTreeSet::from_iter(waiting.flat_map(|range| voters(range)));
        missed.retain(|it| {
            !(holders.contains(it) || presumed.contains(it) || order.lost.contains(it))
        });
        let ids = |nodes: BTreeSet<NodeId>| nodes.into_iter().map(|it| it.0.into()).collect();
        Ok(PresumedLost { presumed: ids(presumed), holders: ids(holders), missed: ids(missed) })
    }

    async fn give(&self, node: NodeId, order: &Order) -> io::Result<Taken> {
        if node == self.me.id {
            return Ok(self.take(order.clone()).await);
        }
        let (mut incoming, outgoing) = self.dial(node, Purpose::PresumeLost).await?;
        let exchange = async {
            outgoing.send_all(stream::iter([Sent::now(order)])).await?;
            incoming.next().await
        };
        timeout(STEP_TIMEOUT, exchange).await?
    }

    /// Answers a peer that passes the order on.
    pub(super) async fn answer_order(
        &self,
        (mut incoming, outgoing): Connection,
    ) -> io::Result<()> {
        let order = timeout(STEP_TIMEOUT, incoming.next()).await??;
        outgoing.send_all(stream::iter([Sent::now(self.take(order).await)])).await
    }

    async fn take(&self, Order { lost, answering, actor, nonce }: Order) -> Taken {
        tracing::warn!(?lost, ?actor, "an operator's order to presume nodes lost");
        let operation = Operation::PresumeLost(lost.clone());
        if !self.late_entries.add(LateEntry { actor, operation, nonce }) {
            return None;
        }
        self.inbox.post(Input::PresumeLost { lost: lost.clone(), answering });
        let presumed = self.inbox.status().await?.presumed_lost;
        lost.iter().all(|node| presumed.contains(node)).then_some(presumed)
    }

    /// Answers [`presume_lost_at`]. Another node's certificate will not do, since that node may be decommissioned.
    pub(super) async fn answer_operator(&self, hello: Hello, mut socket: Link) -> io::Result<()> {
        if (&hello.cluster, hello.member.id) != (&self.cluster, self.me.id) {
            return Err(invalid("an operator has another node's settings"));
        }
        let address = link::socket(&mut socket).peer_addr()?.to_string();
        let name = self.identity.as_ref().map(|_| format!("node {}", self.me.id));
        let nodes: Vec<u32> = timeout(STEP_TIMEOUT, Reader::new(&mut socket).next()).await??;
        let answer = self.presume_lost(&nodes, Actor { name, address }).await;
        let answer = answer.map(|it| [it.presumed, it.holders, it.missed]);
        send(&answer, Vec::new(), &mut socket).await
    }
}

/// Gives the order to the running node that has these settings, and shows that node's own certificate.
pub async fn presume_lost_at(config: &Config, nodes: &[u32]) -> anyhow::Result<PresumedLost> {
    let (identity, member) = (config.identity()?, config.member());
    let socket = handshake::connect(&member.peer, identity.as_ref(), member.id).await;
    let mut socket = socket.with_context(|| format!("cannot reach node {}", member.id))?;
    let hello = Hello {
        cluster: config.cluster.clone(),
        member,
        purpose: Purpose::Operator,
        process: 0,
        refusal: None,
        cluster_id: None,
        is_alone: false,
        denylist: Default::default(),
    };
    send(&nodes, hello.encode(FORMATS.oldest), &mut socket).await?;
    let answer = timeout(PRESUME_LOST_TIMEOUT, Reader::new(socket).next()).await;
    let answer: Result<[Vec<u32>; 3], String> = answer
        .map_err(io::Error::from)
        .flatten()
        .with_context(|| format!("node {} has not answered", config.id))?;
    let [presumed, holders, missed] = answer.map_err(|reason| Invalid::new("nodes", reason))?;
    Ok(PresumedLost { presumed, holders, missed })
}

/// Sends `bytes`, and then one message.
async fn send(message: &impl Serialize, mut bytes: Vec<u8>, socket: &mut Link) -> io::Result<()> {
    codec::append(message, &mut bytes)?;
    socket.write_all(&bytes).await?;
    socket.flush().await
}

type Census = BTreeMap<NodeId, Vec<Arc<Descriptor>>>;

fn newest_descriptors(census: &Census) -> Vec<&Descriptor> {
    let mut ranges = Vec::from_iter(census.values().flatten().map(|it| &**it));
    ranges.sort_by_key(|it| (it.id, std::cmp::Reverse(it.generation)));
    ranges.dedup_by_key(|it| it.id);
    ranges
}

fn voters(range: &Descriptor) -> impl Iterator<Item = NodeId> {
    range.voters.iter().chain(&range.outgoing).copied()
}

/// Refuses what can only be a mistake. The quorum rule does not rest on this.
fn check(lost: &[NodeId], census: &Census, ranges: &[&Descriptor]) -> Result<(), String> {
    if lost.is_empty() {
        return Err("must name a node".into());
    }
    if let Some(node) = lost.iter().find(|node| census.contains_key(node)) {
        return Err(format!("node {node} answers, so it is not lost"));
    }
    for range in ranges {
        for voters in [&range.voters, &range.outgoing] {
            let gone = Vec::from_iter(voters.iter().copied().filter(|it| lost.contains(it)));
            if !gone.is_empty() && 2 * gone.len() >= voters.len() {
                return Err(advice::on_too_many_lost(range.id, &gone));
            }
        }
    }
    Ok(())
}

#[test]
fn specimens() {
    tally_specimens::sent::<Order>("presume-lost");
}
