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
        self, AnyNode, Channel,
        proto::{BackupMessage, backups_client::BackupsClient},
    },
    with_retries,
};
use tally_types::{
    Duty, NodeId, NodeStatus, Position, Route, Timestamp, limits::MAX_MESSAGE_BYTES, wire,
};
use tokio::{
    sync::OnceCell,
    time::{sleep, timeout},
};

use crate::{
    Error, Result,
    task::{Answer, Call, PlaceHash},
};

/// Long enough for the directory to fail over. The work can do without it.
const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a node may take over something that the work can do without.
const NOTE_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for an answer that is needed. The node's own requests give up sooner.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(8);
/// For how long, and how often, nodes are asked for such an answer.
const INSIST_TIMEOUT: Duration = Duration::from_secs(120);
const INSIST_PAUSE: Duration = Duration::from_millis(100);
/// The same before a backup is refused for want of the directory, which the operator may have to act on.
const REFUSE_TIMEOUT: Duration = Duration::from_secs(20);

pub struct Nodes {
    any: Arc<AnyNode>,
    /// Only tasks need a particular node. They go to the address that it advertises, and else to the command.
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
    pub fn new(client: &Client) -> Self {
        let (links, live, routes) = Default::default();
        Self { any: client.cluster().any_node(), links, live, routes }
    }

    /// Asks the directory again. If that does not answer, all stays as it was, which costs only speed.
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

    /// See [`AnyNode::pinned_format`].
    pub async fn format(&self, client: &Client) -> Result<u8> {
        Ok(with_retries(|| self.any.pinned_format(client)).await?)
    }

    /// Tells the nodes of a complete backup, for their metrics. The first stores that for the rest.
    pub async fn note_saved(&self, backup: Timestamp) -> Result<()> {
        let call = Call::Saved(backup);
        let stored = self.ask(&call, NOTE_TIMEOUT).await;
        let live = self.live.iter().map(|node| &self.links[node]);
        join_all(live.map(|link| link.call(wire::encode(&call), NOTE_TIMEOUT))).await;
        stored.map(drop)
    }

    /// Has the cluster note that a restore has loaded its first so many parts. Returns the most that it has
    /// noted, or zero in an outage, since a part may be loaded twice.
    pub async fn note_loaded(&self, restore: u64, parts: usize) -> Result<usize> {
        match self.ask(&Call::Loaded { restore, parts: parts as u64 }, NOTE_TIMEOUT).await {
            Ok(Answer::Loaded(parts)) => Ok(parts as usize),
            Ok(_) => Err(Error::UNINTELLIGIBLE),
            Err(error) if error.is_passing() => Ok(0),
            Err(error) => Err(error),
        }
    }

    /// The row of tokens, in hexadecimal. It is `None` if the directory does not answer, unless it `is_needed`.
    pub async fn tokens(&self, is_needed: bool) -> Result<Option<String>> {
        let answer = match is_needed {
            true => self.insist_for(REFUSE_TIMEOUT, &Call::Tokens).await,
            false => self.ask(&Call::Tokens, NOTE_TIMEOUT).await,
        };
        match answer {
            Ok(Answer::Tokens(row)) => Ok(Some(hex::encode(row))),
            Ok(_) => Err(Error::UNINTELLIGIBLE),
            Err(error) if !error.is_passing() => Err(error),
            Err(_) if is_needed => Err(Error::NoTokens),
            Err(_) => Ok(None),
        }
    }

    /// Whether the cluster has ever saved a backup in this place.
    pub async fn is_place_noted(&self, hash: PlaceHash) -> Result<bool> {
        is_noted(self.insist_for(REFUSE_TIMEOUT, &Call::Place { hash, has_backup: false }).await?)
    }

    /// Tells it that it has. Returns false if its format does not yet allow that.
    pub async fn note_place(&self, hash: PlaceHash) -> Result<bool> {
        is_noted(self.ask(&Call::Place { hash, has_backup: true }, NOTE_TIMEOUT).await?)
    }

    /// Has some node answer a call that the work cannot do without.
    pub async fn insist(&self, call: &Call) -> Result<Answer> {
        self.insist_for(INSIST_TIMEOUT, call).await
    }

    async fn insist_for(&self, limit: Duration, call: &Call) -> Result<Answer> {
        let began = Instant::now();
        loop {
            match self.ask(call, ANSWER_TIMEOUT).await {
                Err(error) if error.is_passing() && began.elapsed() < limit => {}
                ended => return ended,
            }
            sleep(INSIST_PAUSE).await;
        }
    }

    async fn ask(&self, call: &Call, limit: Duration) -> Result<Answer> {
        let message = BackupMessage { payload: wire::encode(call).into() };
        let work = async |channel| service(channel).work(message.clone()).await;
        let answer = self.any.call(limit, work).await?.into_inner();
        wire::decode(&answer.payload).or(Err(Error::UNINTELLIGIBLE))
    }
}

fn is_noted(answer: Answer) -> Result<bool> {
    let Answer::Place(is_noted) = answer else { return Err(Error::UNINTELLIGIBLE) };
    Ok(is_noted)
}

fn service(channel: Channel) -> BackupsClient<Channel> {
    BackupsClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES)
}

impl Link {
    /// Sends an encoded [`Call`]. An error is only ever shown: what a node fails at is done elsewhere.
    pub async fn call(
        &self,
        call: Vec<u8>,
        limit: Duration,
    ) -> std::result::Result<Answer, String> {
        let exchange = async {
            let connect = || grpc::channel(&self.address, self.credentials.as_ref());
            let channel = self.channel.get_or_try_init(connect).await;
            let channel = channel.map_err(|_| format!("nothing answers at {}", self.address))?;
            let answer =
                service(channel.clone()).work(BackupMessage { payload: call.into() }).await;
            let answer = answer.map_err(|status| status.message().to_owned())?;
            wire::decode(&answer.into_inner().payload).map_err(|error| error.to_string())
        };
        timeout(limit, exchange).await.unwrap_or_else(|_| Err("it did not answer in time".into()))
    }
}
