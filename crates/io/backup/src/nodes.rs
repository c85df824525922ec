//! The command's connections to the nodes' `Backups` services, and what it knows of their ranges.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::{join, join_all};
use tally_client::{
    Client, Credentials,
    grpc::{
        self, Channel,
        proto::{BackupMessage, backups_client::BackupsClient},
    },
};
use tally_types::{
    Duty, NodeId, NodeStatus, Position, Route, Timestamp, limits::MAX_MESSAGE_BYTES, wire,
};
use tokio::{
    sync::OnceCell,
    time::{sleep, timeout},
};

use crate::task::{Answer, Call};

/// Long enough for the directory to fail over. The work can do without it.
const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a node may take to note something down.
const NOTE_TIMEOUT: Duration = Duration::from_secs(2);
/// For how long, and how often, nodes are asked for an answer that is needed.
const INSIST_TIMEOUT: Duration = Duration::from_secs(120);
const INSIST_PAUSE: Duration = Duration::from_millis(100);
/// How many nodes are tried for something that any of them can do.
const MAX_TRIES: usize = 3;

#[derive(Default)]
pub struct Nodes {
    pub links: BTreeMap<NodeId, Arc<Link>>,
    /// Those that were reporting to the directory.
    live: Vec<NodeId>,
    /// In order of key. They only say where a task is cheapest, so they may be stale or missing.
    routes: Vec<Route>,
}

pub struct Link {
    address: String,
    credentials: Option<Credentials>,
    channel: OnceCell<Channel>,
}

impl Nodes {
    /// Asks the directory again. If that does not answer, all stays as it was.
    pub async fn refresh(&mut self, client: &Client) {
        let brief = client.with_timeout(DIRECTORY_TIMEOUT);
        let (nodes, ranges) = join(brief.nodes(), brief.reported_ranges()).await;
        if let Ok(ranges) = ranges {
            self.routes = ranges.into_iter().map(|range| range.status.route).collect();
        }
        let Ok(mut nodes) = nodes else { return };
        nodes.retain(|node| node.duty == Duty::Serve);
        self.live = nodes.iter().filter(|it| it.health.is_some()).map(|it| it.member.id).collect();
        let link = |NodeStatus { member, .. }| {
            let known = self.links.get(&member.id).filter(|link| link.address == member.grpc);
            let (credentials, channel) = (client.credentials().cloned(), OnceCell::new());
            let new = Link { address: member.grpc, credentials, channel };
            (member.id, known.cloned().unwrap_or_else(|| new.into()))
        };
        self.links = nodes.into_iter().map(link).collect();
    }

    pub fn route(&self, position: &Position) -> Option<&Route> {
        let index = self.routes.partition_point(|route| route.descriptor.span.end <= *position);
        self.routes.get(index).filter(|route| route.descriptor.span.contains(position))
    }

    /// Tells the nodes of a complete backup, for their metrics. The first stores that for the rest.
    pub async fn note_saved(&self, backup: Timestamp) {
        let call = Call::Saved(backup);
        self.ask_any(&call).await;
        join_all(self.live_links().map(|link| link.call(wire::encode(&call), NOTE_TIMEOUT))).await;
    }

    /// Has the cluster note that a restore has loaded its first so many parts. Returns the most that it has
    /// noted, or zero if it cannot tell.
    pub async fn note_loaded(&self, restore: u64, parts: usize) -> usize {
        match self.ask_any(&Call::Loaded { restore, parts: parts as u64 }).await {
            Some(Answer::Loaded(parts)) => parts as usize,
            _ => 0,
        }
    }

    /// The row of tokens, in hexadecimal, unless the directory does not answer.
    pub async fn tokens(&self) -> Option<String> {
        let Answer::Tokens(row) = self.ask_any(&Call::Tokens).await? else { return None };
        Some(hex::encode(row))
    }

    /// Has some node answer a call that the work cannot do without.
    pub async fn insist(&mut self, client: &Client, call: &Call) -> crate::Result<Answer> {
        let began = Instant::now();
        loop {
            if let Some(answer) = self.ask_any(call).await {
                return Ok(answer);
            }
            if began.elapsed() > INSIST_TIMEOUT {
                return Err(tally_client::Error::Unavailable.into());
            }
            sleep(INSIST_PAUSE).await;
            self.refresh(client).await;
        }
    }

    async fn ask_any(&self, call: &Call) -> Option<Answer> {
        let first = rand::random_range(0..self.live.len().max(1));
        for link in self.live_links().cycle().skip(first).take(MAX_TRIES) {
            if let Ok(answer) = link.call(wire::encode(call), NOTE_TIMEOUT).await {
                return Some(answer);
            }
        }
        None
    }

    fn live_links(&self) -> impl Iterator<Item = &Arc<Link>> + Clone {
        self.live.iter().map(|node| &self.links[node])
    }
}

impl Link {
    /// Sends an encoded [`Call`]. An error is only ever shown: what a node fails at is done elsewhere.
    pub async fn call(&self, call: Vec<u8>, limit: Duration) -> Result<Answer, String> {
        let exchange = async {
            let connect = || grpc::channel(&self.address, self.credentials.as_ref());
            let channel = self.channel.get_or_try_init(connect).await;
            let channel = channel.map_err(|_| format!("nothing answers at {}", self.address))?;
            let mut node =
                BackupsClient::new(channel.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES);
            let answer = node.work(BackupMessage { payload: call.into() }).await;
            let answer = answer.map_err(|status| status.message().to_owned())?;
            wire::decode(&answer.into_inner().payload).map_err(|error| error.to_string())
        };
        timeout(limit, exchange).await.unwrap_or_else(|_| Err("it did not answer in time".into()))
    }
}
