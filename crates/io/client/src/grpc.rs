//! The transport of clients outside the cluster: one gRPC stream to each node that they use.
//!
//! A client keeps to the cluster that it first reached. To it, a node of another cluster is a node that is
//! down, until none of its own is left to answer. Then every call fails. The same holds for a node whose format it does not know.

mod any_node;

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{
    StreamExt,
    future::{ready, select_ok},
    stream::{self, FuturesUnordered},
};
use parking_lot::Mutex;
use tally_routing::WRONG_RELEASE;
use tally_security::TlsMismatch;
use tally_types::{
    Denial, Map, NodeId, PackedCalls, Rejection, Reply, Set, limits::MAX_MESSAGE_BYTES, wire,
};
use tokio::{
    sync::{Notify, mpsc},
    task::JoinSet,
    time::{Instant, error::Elapsed, sleep, timeout},
};
use tonic::{Code, Request, Response, Status, Streaming, metadata::MetadataMap};

pub use self::any_node::AnyNode;
use self::proto::{Batch, MembersRequest, MembersResponse, routing_client::RoutingClient};
pub use crate::channel::{
    Bearer, Channel, QUICK_RESEND, channel, check_address, state_format, state_node, stated_format,
    stated_pass, tune_for_latency,
};
use crate::{
    Client, Credentials, GatePass, Inbox, Settings, Tenant, Transport,
    channel::{
        CONNECT_TIMEOUT, Trouble, check_format, look_up, speaks_tls, state_pass, stated_cluster,
        stated_node,
    },
};

/// The messages, client and server trait generated from `routing.proto`.
#[allow(missing_docs, reason = "the definition has the comments")]
pub mod proto {
    tonic::include_proto!("tallydb.v1");
}

/// An HTTP/2 window that both ends should offer, so that flow control never stalls a stream.
pub const WINDOW_BYTES: u32 = 16 << 20;

/// Messages that may wait for one node. Beyond them calls are dropped, as if lost on the way.
const QUEUED_MESSAGES: usize = 4096;
/// Exponential backoff between tries at a node, from the first duration to the second. The second
/// is less than a node takes from starting to holding a lease. Without backoff, a lost zone would
/// be many nodes to keep dialling.
const RECONNECT_PAUSE: (Duration, Duration) =
    (Duration::from_millis(50), Duration::from_millis(400));
/// Each refresh makes several connections. The pause after one that brings no news grows from the first duration to the second.
const REFRESH_PAUSE: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(2));
/// How many addresses are tried at once, unless more were given.
const MAX_ASKED: usize = 8;
const OTHER_CLUSTER: &str = "a node of another cluster is at its address";

#[derive(Debug, thiserror::Error)]
#[error(
    "the port speaks only TLS. A secure cluster needs its authority's certificate (--ca) and a token"
)]
struct NeedsTls;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct WrongRelease(String);

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct BadAddress(std::io::Error);

/// None of the given addresses led to a node that would serve this client.
#[derive(Debug, thiserror::Error)]
#[error("{} at {}", self.summary(), addresses.join(", "))]
pub struct ConnectError {
    addresses: Vec<String>,
    source: Trouble,
}

impl ConnectError {
    /// Why a node that was reached turned the client away, if that is what happened.
    pub fn denial(&self) -> Option<Denial> {
        if self.source.is::<NeedsTls>() {
            return Some(Denial::Unauthenticated);
        }
        denial(self.source.downcast_ref()?)
    }

    /// Whether another try may succeed. If not, the token, the release, an address or the settings for TLS must change.
    pub fn is_passing(&self) -> bool {
        self.lasting_cause().is_none()
    }

    /// Whether the client's settings for TLS do not fit a node.
    pub fn is_tls_mismatch(&self) -> bool {
        self.source.is::<TlsMismatch>()
    }

    fn summary(&self) -> &'static str {
        self.lasting_cause().unwrap_or("no node answered")
    }

    fn lasting_cause(&self) -> Option<&'static str> {
        let causes = [
            (self.source.is::<NeedsTls>(), "a token is needed"),
            (self.denial().is_some(), "the token was refused"),
            (self.source.is::<WrongRelease>(), "this client's release was refused"),
            (self.source.is::<BadAddress>(), "no node can be"),
            (self.is_tls_mismatch(), "no node can be trusted"),
        ];
        causes.into_iter().find_map(|(holds, cause)| holds.then_some(cause))
    }
}

/// Why a node turned a client away, if that is what `status` says.
pub fn denial(status: &Status) -> Option<Denial> {
    match status.code() {
        Code::Unauthenticated => Some(Denial::Unauthenticated),
        Code::PermissionDenied => Some(Denial::Forbidden),
        _ => None,
    }
}

impl Client {
    /// Connects to a cluster, given the gRPC address of at least one node that is up.
    pub async fn connect(
        addresses: impl IntoIterator<Item = impl Into<String>>,
    ) -> Result<Self, ConnectError> {
        Self::connect_as(addresses, None).await
    }

    /// The same, with the credentials that a secure cluster needs.
    pub async fn connect_as(
        addresses: impl IntoIterator<Item = impl Into<String>>,
        credentials: Option<Credentials>,
    ) -> Result<Self, ConnectError> {
        let settings = Settings { credentials, ..Settings::default() };
        Self::connect_with(addresses.into_iter().map(Into::into).collect(), settings).await
    }

    /// A client like this one, on connections of its own, with which `tallydb import` sends an export. The nodes let
    /// it into books whose import is unfinished, if its token is an admin's.
    pub async fn connect_to_import(&self, addresses: Vec<String>) -> Result<Self, ConnectError> {
        let (credentials, pass) = (self.credentials().cloned(), GatePass::Import);
        let settings = Settings { credentials, pass, ..Settings::default() };
        Ok(self.in_pool_of(Self::connect_with(addresses, settings).await?))
    }

    /// As [`Self::connect_as`], with other settings. The seeds are found out, and need not be given.
    pub async fn connect_with(
        addresses: Vec<String>,
        settings: Settings,
    ) -> Result<Self, ConnectError> {
        let (credentials, pass) = (settings.credentials.clone(), settings.pass);
        let addresses: Vec<_> = addresses.iter().map(|it| it.trim().to_owned()).collect();
        if let Err(error) = addresses.iter().try_for_each(|it| check_address(it)) {
            return Err(ConnectError { addresses, source: BadAddress(error).into() });
        }
        let book = Arc::new(Book { given: addresses, credentials, pass, ..Book::default() });
        let seeds = match book.refresh().await {
            Ok(seeds) => seeds,
            Err(trouble) => return Err(book.explain(trouble).await),
        };
        let (tenant, any_node) = (book.tenant.get().copied(), AnyNode::new(book.clone()));
        let client = Self::start(Settings { seeds, ..settings }, |inbox| {
            inbox.set_zones(book.zones());
            let mut tasks = JoinSet::new();
            tasks.spawn(book.clone().keep_current(inbox.clone()));
            Streams { book, inbox, queues: Map::default(), tasks }
        });
        Ok(Self::over(client.cluster.connected(tenant, any_node)))
    }
}

/// Where the nodes are.
#[derive(Default)]
struct Book {
    given: Vec<String>,
    credentials: Option<Credentials>,
    pass: GatePass,
    addresses: Mutex<BTreeMap<NodeId, String>>,
    zones: Mutex<BTreeMap<NodeId, u16>>,
    /// Addresses that have led to more than one node, as a load balancer's does.
    shared: Mutex<Set<String>>,
    /// A node was not in the book, or not at its address.
    doubted: Notify,
    /// What the nodes say that the token is confined to, if anything.
    tenant: OnceLock<Tenant>,
    /// The cluster of the first node that answered.
    cluster: OnceLock<Option<Vec<u8>>>,
    /// Set if, the last time that the nodes were asked, none would serve this client, and some were of another cluster
    /// or another format.
    refusal: Mutex<Option<Rejection>>,
    /// Why some node could not be trusted. That says more than the silence of another.
    mismatch: OnceLock<TlsMismatch>,
}

impl Book {
    fn is_ours(&self, headers: &MetadataMap) -> bool {
        let stated = stated_cluster(headers);
        *self.cluster.get_or_init(|| stated.clone()) == stated
    }

    /// Asks several nodes who the members are, believes the first, and returns the ids.
    async fn refresh(&self) -> Result<Vec<NodeId>, Trouble> {
        let mut asked = self.given.clone();
        asked.extend(self.addresses.lock().values().cloned());
        asked.sort();
        asked.dedup();
        rand::seq::SliceRandom::shuffle(&mut asked[..], &mut rand::rng());
        asked.truncate(self.given.len().max(MAX_ASKED));
        if asked.is_empty() {
            return Err("no address was given".into());
        }
        let refusal = &OnceLock::new();
        let ask = |address: String| async move {
            look_up(&address, self.credentials.as_ref()).await?;
            timeout(CONNECT_TIMEOUT, self.members(address, refusal)).await?
        };
        let answer = select_ok(asked.into_iter().map(|address| Box::pin(ask(address)))).await;
        *self.refusal.lock() = refusal.get().filter(|_| answer.is_err()).cloned();
        let members = answer?.0?;
        let mut addresses = self.addresses.lock();
        for (id, zone, address) in members {
            addresses.insert(id, address);
            self.zones.lock().insert(id, zone);
        }
        Ok(addresses.keys().copied().collect())
    }

    /// Why no node could be reached. To a client in the clear, a secure node looks like one that died in mid-call.
    async fn explain(&self, mut source: Trouble) -> ConnectError {
        let refusal = self.refusal.lock().clone();
        // One node's refusal says more than the silence of another.
        if let Some(Rejection::Invalid(why)) = refusal {
            source = WrongRelease(why.trim_start_matches(WRONG_RELEASE).into()).into();
        } else if let Some(&mismatch) = self.mismatch.get().filter(|_| !source.is::<Status>()) {
            source = mismatch.into();
        } else if self.credentials.is_none() && !source.is::<Elapsed>() {
            let probes = FuturesUnordered::from_iter(self.given.iter().map(|it| speaks_tls(it)));
            let any_does = probes.any(|speaks| ready(speaks.unwrap_or(false)));
            if timeout(CONNECT_TIMEOUT, any_does).await == Ok(true) {
                source = NeedsTls.into();
            }
        }
        ConnectError { addresses: self.given.clone(), source }
    }

    fn zones(&self) -> Vec<(NodeId, u16)> {
        self.zones.lock().iter().map(|(id, zone)| (*id, *zone)).collect()
    }

    async fn keep_current(self: Arc<Self>, inbox: Inbox) {
        let mut pause = REFRESH_PAUSE.0;
        loop {
            self.doubted.notified().await;
            let (began, known) = (Instant::now(), self.addresses.lock().clone());
            let refreshed = self.refresh().await;
            let is_same = refreshed.is_ok() && *self.addresses.lock() == known;
            if let Ok(seeds) = refreshed {
                inbox.set_seeds(seeds);
                inbox.set_zones(self.zones());
            }
            pause = if is_same { (pause * 2).min(REFRESH_PAUSE.1) } else { REFRESH_PAUSE.0 };
            // A late network must not get more connections for being late.
            sleep(pause.max(began.elapsed())).await;
        }
    }

    /// Asks a node for the members, and fails unless it is one that this client can use. A denial is an answer too, which any
    /// other node would repeat.
    async fn greet(
        &self,
        channel: Channel,
        refusal: &OnceLock<Rejection>,
    ) -> Result<Result<Response<MembersResponse>, Status>, Trouble> {
        let answer = routing(channel).members(MembersRequest {}).await;
        let answer = match answer.and_then(|it| check_format(it.metadata()).map(|()| it)) {
            Err(status) if denial(&status).is_some() => return Ok(Err(status)),
            Err(status) if status.code() == Code::FailedPrecondition => {
                _ = refusal.set(Rejection::Invalid(format!("{WRONG_RELEASE}{}", status.message())));
                return Err(status.into());
            }
            answer => answer?,
        };
        if !self.is_ours(answer.metadata()) {
            _ = refusal.set(Rejection::OtherCluster);
            return Err(OTHER_CLUSTER.into());
        }
        Ok(Ok(answer))
    }

    /// Who the node at `address` says that the members are.
    async fn members(
        &self,
        address: String,
        refusal: &OnceLock<Rejection>,
    ) -> Result<Result<Vec<(NodeId, u16, String)>, Status>, Trouble> {
        let answer = match self.greet(self.dial(&address).await?, refusal).await? {
            Ok(answer) => answer.into_inner(),
            Err(denied) => return Ok(Err(denied)),
        };
        if let Some(accounts) = &answer.accounts {
            _ = self.tenant.set(accounts.parse()?);
        }
        let is_its_own = !self.shared.lock().contains(&address);
        let members = answer.members.into_iter().map(|member| {
            // The address that has just worked beats the one that its node advertises.
            let has_worked = member.id == answer.node && is_its_own;
            let grpc = if has_worked { address.clone() } else { member.grpc };
            Ok((NodeId(member.id.try_into()?), member.zone.try_into()?, grpc))
        });
        members.collect::<Result<_, Trouble>>().map(Ok)
    }

    async fn dial(&self, address: &str) -> Result<Channel, Trouble> {
        channel(address, self.credentials.as_ref()).await.inspect_err(|error| {
            if let Some(&mismatch) = error.downcast_ref() {
                _ = self.mismatch.set(mismatch);
            }
        })
    }
}

fn routing(channel: Channel) -> RoutingClient<Channel> {
    RoutingClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES)
}

struct Streams {
    book: Arc<Book>,
    inbox: Inbox,
    queues: Map<NodeId, mpsc::Sender<PackedCalls>>,
    /// Dropping it ends them.
    tasks: JoinSet<()>,
}

impl Transport for Streams {
    fn send(&mut self, node: NodeId, calls: PackedCalls) {
        let queue = self.queues.entry(node).or_insert_with(|| {
            let (sender, queue) = mpsc::channel(QUEUED_MESSAGES);
            let link = Link { node, book: self.book.clone(), inbox: self.inbox.clone() };
            self.tasks.spawn(link.run(queue));
            sender
        });
        let _ = queue.try_send(calls);
    }
}

/// Where calls go, and where their replies come from.
type Session = (mpsc::Sender<Batch>, Streaming<Batch>);

/// The way to one node.
struct Link {
    node: NodeId,
    book: Arc<Book>,
    inbox: Inbox,
}

impl Link {
    /// Connects whenever there is something to send.
    async fn run(self, mut queue: mpsc::Receiver<PackedCalls>) {
        let mut pause = RECONNECT_PAUSE.0;
        while let Some(calls) = queue.recv().await {
            let refusal = self.book.refusal.lock().clone();
            if let Some(refusal) = refusal {
                self.deny(calls, &mut queue, refusal);
                self.book.doubted.notify_one();
                continue;
            }
            let began = Instant::now();
            if let Err(error) = self.converse(calls, &mut queue).await {
                tracing::debug!(node = %self.node, %error, "lost the connection");
                // The routers are about to send these elsewhere.
                while queue.try_recv().is_ok() {}
                self.inbox.disconnected(self.node);
                self.book.doubted.notify_one();
            }
            if began.elapsed() > CONNECT_TIMEOUT {
                pause = RECONNECT_PAUSE.0;
            }
            sleep(pause).await;
            pause = (pause * 2).min(RECONNECT_PAUSE.1);
        }
    }

    async fn address(&self) -> Result<String, Trouble> {
        let known = || self.book.addresses.lock().get(&self.node).cloned();
        if known().is_none() {
            self.inbox.set_seeds(self.book.refresh().await?);
            self.inbox.set_zones(self.book.zones());
        }
        Ok(known().ok_or("its address is not known")?)
    }

    /// Answers all the calls that wait, as the node would have.
    fn deny(&self, first: PackedCalls, queue: &mut mpsc::Receiver<PackedCalls>, why: Rejection) {
        let lists = [first].into_iter().chain(std::iter::from_fn(|| queue.try_recv().ok()));
        // A node would not have read a call that does not decode either.
        let calls = lists.flat_map(|list| list.unpack().unwrap_or_default());
        let replies = calls.map(|call| Reply { id: call.id, result: Err(why.clone()) });
        self.inbox.replies(self.node, replies.collect());
    }

    /// Opens a session, or gives the node's refusal. `None` if another node answered, in which case
    /// the address is forgotten.
    async fn open(&self) -> Result<Option<Result<Session, Status>>, Trouble> {
        let address = self.address().await?;
        let mut client = routing(self.book.dial(&address).await?);
        let (sender, mut batches) = mpsc::channel(1);
        // Nothing is sent until the node has taken the token, so a refusal leaves no call in doubt.
        let mut request = Request::new(stream::poll_fn(move |context| batches.poll_recv(context)));
        state_pass(request.metadata_mut(), self.book.pass);
        let replies = match client.session(request).await {
            Ok(replies) => replies,
            Err(status) => return Ok(Some(Err(status))),
        };
        check_format(replies.metadata())
            .inspect_err(|error| tracing::error!(node = %self.node, %error))?;
        if !self.book.is_ours(replies.metadata()) {
            return Err(OTHER_CLUSTER.into());
        }
        if stated_node(replies.metadata()) == Some(self.node) {
            return Ok(Some(Ok((sender, replies.into_inner()))));
        }
        self.book.shared.lock().insert(address);
        self.book.addresses.lock().remove(&self.node);
        Ok(None)
    }

    /// Carries calls until the connection is lost, or else returns once they have been denied.
    async fn converse(
        &self,
        calls: PackedCalls,
        queue: &mut mpsc::Receiver<PackedCalls>,
    ) -> Result<(), Trouble> {
        let opened = match self.open().await? {
            Some(opened) => opened,
            None => self.open().await?.ok_or("another node is at its address")?,
        };
        let (sender, mut replies) = match opened {
            Ok(session) => session,
            Err(status) => {
                self.deny(calls, queue, Rejection::Denied(denial(&status).ok_or(status)?));
                return Ok(());
            }
        };
        let send = async {
            let mut waiting = Some(calls);
            loop {
                // Calls gather while the stream has no room, and then go as one message.
                let room = sender.reserve().await?;
                let mut calls = match waiting.take() {
                    Some(calls) => calls,
                    None => queue.recv().await.ok_or("the pool has ended")?,
                };
                while waiting.is_none()
                    && let Ok(more) = queue.try_recv()
                {
                    waiting = calls.try_append(more).err();
                }
                room.send(Batch { payload: calls.encode_as_list().into() });
            }
        };
        let receive = async {
            while let Some(batch) = replies.next().await {
                self.inbox.replies(self.node, wire::decode_replies(&batch?.payload)?);
            }
            Err("the node ended the stream".into())
        };
        tokio::select! {
            result = send => result,
            result = receive => result,
        }
    }
}
