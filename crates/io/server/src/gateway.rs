//! The gateway: the ordinary client, run inside a node to serve HTTP and gRPC requests.
//!
//! Its calls travel over the connections between nodes, or straight into a local session. The change feed
//! has a gateway of its own, so that its scans and other requests do not compete for room or for turns.
//! The node reads the table of tokens through that one too.

use std::{io, sync::Arc};

use futures::{Stream, StreamExt};
use tally_client::{Client, GatePass, Settings, Transport};
use tally_types::{
    Map, NodeId, Overload, PackedCalls, ReplyBatch,
    limits::{MAX_HEADER_BYTES, MAX_MESSAGE_BYTES},
};
use tokio::{sync::mpsc, time::sleep};

use crate::{
    Config, overloads,
    peer::{Peers, Purpose, REDIAL_PAUSE, queued, until_idle},
    sent::Sent,
    sessions::Sessions,
};

/// Batches of calls that may wait for one node. Beyond them calls are dropped, as if lost.
const MAX_QUEUED_BATCHES: usize = 4096;

/// Starts a gateway on the current runtime. It refuses requests beyond a weight of `max_in_flight`,
/// and large reads while `max_untaken_bytes` of answers wait for their requests' tasks.
pub fn start(
    config: &Config,
    (max_in_flight, max_untaken_bytes): (usize, usize),
    peers: Arc<Peers>,
    sessions: Arc<Sessions>,
) -> Client {
    let me = NodeId(config.id);
    let seeds = config.seed_ids().into_iter().filter(|seed| *seed != me).chain([me]).collect();
    let (home, zone) = (Some(me), Some(config.zone));
    let settings = Settings {
        seeds,
        home,
        zone,
        max_in_flight,
        max_untaken_bytes,
        max_name_bytes: config.name_bytes(),
        credentials: None,
        pass: GatePass::None,
        on_overload: || overloads::count(Overload::GatewayRequests),
    };
    Client::start(settings, links(me, peers, sessions))
}

/// The same `gateway`, with a task and connections of its own on the current runtime.
pub fn start_task(
    gateway: &Client,
    me: NodeId,
    peers: Arc<Peers>,
    sessions: Arc<Sessions>,
) -> Client {
    gateway.on_new_task(links(me, peers, sessions))
}

fn links(
    me: NodeId,
    peers: Arc<Peers>,
    sessions: Arc<Sessions>,
) -> impl FnOnce(tally_client::Inbox) -> Links {
    move |gateway| Links { link: Link { me, peers, sessions, gateway }, queues: Map::default() }
}

struct Links {
    link: Link,
    queues: Map<NodeId, mpsc::Sender<Sent<PackedCalls>>>,
}

impl Transport for Links {
    /// This has room for the checks that a gateway adds to a client's largest transaction.
    const MAX_REQUEST_BYTES: usize = MAX_MESSAGE_BYTES - MAX_HEADER_BYTES;

    fn send(&mut self, node: NodeId, calls: PackedCalls) {
        let queue = self.queues.entry(node).or_insert_with(|| {
            let (sender, queue) = mpsc::channel(MAX_QUEUED_BATCHES);
            tokio::spawn(self.link.clone().carry(node, queue));
            // A gateway that calls a new node may be in a cluster that has grown.
            let members = self.link.peers.members();
            self.link.gateway.set_zones(members.iter().map(|it| (it.id, it.zone)).collect());
            sender
        });
        let _ = queue.try_send(Sent::now(calls));
    }
}

#[derive(Clone)]
struct Link {
    me: NodeId,
    peers: Arc<Peers>,
    sessions: Arc<Sessions>,
    gateway: tally_client::Inbox,
}

impl Link {
    /// Keeps a session with one node for as long as there are calls for that node. The link sends
    /// nothing twice: retries are left to the router.
    async fn carry(self, node: NodeId, mut queue: mpsc::Receiver<Sent<PackedCalls>>) {
        while let Some(first) = queue.recv().await {
            let calls = queued(first, &mut queue);
            if node == self.me {
                self.call_local(calls).await;
            } else {
                let Err(error) = self.call_remote(node, until_idle(calls)).await else { continue };
                tracing::debug!(%node, %error, "the gateway has no connection");
            }
            // The router is about to send these elsewhere.
            while queue.try_recv().is_ok() {}
            self.gateway.disconnected(node);
            sleep(REDIAL_PAUSE).await;
        }
    }

    async fn call_local(&self, queue: impl Stream<Item = Sent<PackedCalls>> + Unpin) {
        let (calls, replies) = self.sessions.open();
        let send = calls.serve_gateway(queue.map(|sent| sent.message));
        let receive = replies.for_each(async |sent| {
            let replies = sent.message.unpack().unwrap_or_default();
            self.gateway.deliver(self.me, replies).await;
        });
        tokio::select! {
            () = send => {}
            () = receive => {}
        }
    }

    async fn call_remote(
        &self,
        node: NodeId,
        queue: impl Stream<Item = Sent<PackedCalls>> + Unpin,
    ) -> io::Result<()> {
        let (mut incoming, outgoing) = self.peers.dial(node, Purpose::Calls).await?;
        let receive = async {
            loop {
                let batch: ReplyBatch = incoming.next().await?;
                self.gateway.deliver(node, batch.unpack().map_err(io::Error::other)?).await;
            }
        };
        tokio::select! {
            result = outgoing.send_all(queue) => result,
            result = receive => result,
        }
    }
}
