//! Connections between nodes.
//!
//! A node dials each peer that it has frames for, and again for its gateway's calls. Two nodes
//! share the lower one's connection for frames if they can, so that each frame also acknowledges
//! those that came the other way, which saves a fifth of the packets. Messages on a
//! connection arrive in order and at most once. Frames are dropped while their peer cannot be
//! reached or does not keep up; the protocol sends again what still matters.
//!
//! Addresses come from the seeds, then the directory, then the hellos of nodes that dial this one.
//! A seed is asked for any other, since the way to the directory may lead through it.
//! Anything that a stranger sends only closes its own connection. On a secure cluster each end
//! shows the certificate of the node that it claims to be. On any other, the cluster's name will do.

mod codec;
mod connection;
mod link;
#[cfg(test)]
mod tests;
mod timer;

use std::{
    io::{self, ErrorKind},
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{FutureExt, Stream, StreamExt, stream};
use parking_lot::{Mutex, RwLock};
use rand::seq::IteratorRandom;
use tally_node::{Frame, Input};
use tally_security::Identity;
use tally_types::{Map, Member, NodeId};
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::{Semaphore, SemaphorePermit, mpsc},
    time::{sleep, sleep_until, timeout},
};

pub use self::{
    codec::Purpose,
    connection::{Incoming, Outgoing, Sent},
};
use self::{
    codec::{Hello, invalid},
    connection::Path,
    link::Link,
};
use crate::{Config, NetworkFaults, driver::Inbox, sessions::Sessions};

/// Frames that may wait for one peer.
const QUEUE: usize = 2048;
/// For connecting, and again for the other side's hello.
const HANDSHAKE: Duration = Duration::from_secs(1);
/// Connections that have yet to show that they are a node's. More wait to be accepted.
static STRANGERS: Semaphore = Semaphore::const_new(1024);
/// The pause after a connection has failed.
pub const REDIAL: Duration = Duration::from_millis(50);

pub struct Peers {
    cluster: String,
    me: Member,
    identity: Option<Identity>,
    inbox: Arc<Inbox>,
    sessions: Arc<Sessions>,
    /// Frames have threads of their own, so that no load of calls can starve them.
    frame_runtime: Handle,
    call_runtime: Handle,
    faults: Arc<RwLock<NetworkFaults>>,
    book: RwLock<AddressBook>,
    carriers: Mutex<Map<NodeId, Carrier>>,
}

type Connection = (Incoming, Outgoing);

/// The way to the task that carries one peer's frames.
struct Carrier {
    frames: mpsc::Sender<Sent<Frame>>,
    /// Connections that the peer has made, to use in place of any other.
    offers: mpsc::Sender<Connection>,
}

#[derive(Default)]
struct AddressBook {
    seeds: Map<NodeId, String>,
    /// As the directory last listed them, or a seed knew them.
    listed: Map<NodeId, Member>,
    /// As they last described themselves. A node that moved says so before the directory knows.
    heard: Map<NodeId, Member>,
}

impl AddressBook {
    fn addresses(&self, node: NodeId) -> Vec<String> {
        let known = [&self.heard, &self.listed].map(|map| map.get(&node).map(|it| &it.peer));
        let all = known.into_iter().chain([self.seeds.get(&node)]);
        let mut addresses: Vec<_> = all.flatten().cloned().collect();
        addresses.dedup();
        addresses
    }
}

impl Peers {
    pub fn new(
        config: &Config,
        identity: Option<Identity>,
        inbox: Arc<Inbox>,
        sessions: Arc<Sessions>,
        frame_runtime: Handle,
        call_runtime: Handle,
    ) -> Arc<Self> {
        let seeds = config.seeds.iter().map(|seed| (seed.id, seed.address.clone())).collect();
        Arc::new(Self {
            cluster: config.cluster.clone(),
            me: config.member(),
            identity,
            inbox,
            sessions,
            frame_runtime,
            call_runtime,
            faults: Arc::new(RwLock::new(config.faults.network.clone())),
            book: RwLock::new(AddressBook { seeds, ..AddressBook::default() }),
            carriers: Mutex::default(),
        })
    }

    pub fn faults(&self) -> NetworkFaults {
        self.faults.read().clone()
    }

    pub fn set_faults(&self, faults: NetworkFaults) {
        *self.faults.write() = faults;
    }

    /// Takes the directory's list of members.
    pub fn list(&self, members: Vec<Member>) {
        self.book.write().listed = members.into_iter().map(|member| (member.id, member)).collect();
    }

    /// Every node that this one has heard of, itself included, in order of id.
    pub fn members(&self) -> Vec<Member> {
        let book = self.book.read();
        let all = [&self.me].into_iter().chain(book.heard.values()).chain(book.listed.values());
        let mut members: Vec<_> = all.cloned().collect();
        members.sort_by_key(|member| member.id);
        members.dedup_by_key(|member| member.id);
        members
    }

    /// Queues frames, without waiting.
    pub fn send(self: &Arc<Self>, frames: Vec<(NodeId, Frame)>) {
        let at = Instant::now();
        let mut carriers = self.carriers.lock();
        for (to, message) in frames {
            let _ = self.carrier(&mut carriers, to).frames.try_send(Sent { at, message });
        }
    }

    fn carrier<'a>(self: &Arc<Self>, all: &'a mut Map<NodeId, Carrier>, to: NodeId) -> &'a Carrier {
        all.entry(to).or_insert_with(|| {
            let ((frames, queue), (offers, offered)) = (mpsc::channel(QUEUE), mpsc::channel(1));
            self.frame_runtime.spawn(self.clone().carry_frames(to, queue, offered));
            Carrier { frames, offers }
        })
    }

    /// Keeps a connection to one peer for as long as there are frames for it.
    async fn carry_frames(
        self: Arc<Self>,
        to: NodeId,
        mut queue: mpsc::Receiver<Sent<Frame>>,
        mut offered: mpsc::Receiver<Connection>,
    ) {
        let (mut last_error, mut offer) = (None, None);
        let mut dial_at = tokio::time::Instant::now();
        loop {
            let (first, connection) = match offer.take() {
                Some(connection) => (None, Ok(connection)),
                None => tokio::select! {
                    biased;
                    Some(connection) = offered.recv() => (None, Ok(connection)),
                    first = sleep_until(dial_at).then(|()| queue.recv()) => {
                        (first, self.dial(to, Purpose::Frames).await)
                    }
                },
            };
            let ended = async {
                let (incoming, outgoing) = connection?;
                tracing::info!(node = %to, "connected");
                last_error = None;
                // The frames that it has taken still go out, so a change of connection loses none.
                let replaced = pin!(async { offer = offered.recv().await });
                let rest = stream::poll_fn(|context| queue.poll_recv(context)).take_until(replaced);
                tokio::select! {
                    sent = outgoing.send_all(stream::iter(first).chain(rest)) => sent,
                    received = self.receive_frames(incoming) => received,
                }
            };
            let Err(error) = ended.await.map_err(|error| error.to_string()) else { continue };
            if last_error.as_ref() != Some(&error) {
                tracing::warn!(node = %to, error, "no connection");
                last_error = Some(error);
            }
            self.inbox.post(Input::Disconnected(to));
            while queue.try_recv().is_ok() {}
            dial_at = tokio::time::Instant::now() + REDIAL;
        }
    }

    async fn receive_frames(&self, mut incoming: Incoming) -> io::Result<()> {
        loop {
            self.inbox.post_frame(incoming.next().await?).await;
        }
    }

    /// Tries each address that a node may have.
    pub async fn dial(&self, to: NodeId, purpose: Purpose) -> io::Result<(Incoming, Outgoing)> {
        if self.book.read().addresses(to).is_empty()
            && let Err(error) = self.ask_a_seed().await
        {
            tracing::debug!(%error, "a seed did not answer");
        }
        let addresses = self.book.read().addresses(to);
        let mut result = Err(io::Error::new(ErrorKind::NotFound, "its address is not known"));
        for address in addresses {
            result = self.dial_at(&address, to, purpose).await;
            if result.is_ok() {
                break;
            }
        }
        result
    }

    /// Learns of the nodes that one of the seeds knows of.
    async fn ask_a_seed(&self) -> io::Result<()> {
        let others = self.book.read().seeds.clone().into_iter().filter(|seed| seed.0 != self.me.id);
        let Some((seed, address)) = others.choose(&mut rand::rng()) else { return Ok(()) };
        let (mut incoming, _keep_open) = self.dial_at(&address, seed, Purpose::Members).await?;
        let members: Vec<Member> = timeout(HANDSHAKE, incoming.next()).await??;
        let mut book = self.book.write();
        members.into_iter().for_each(|member| _ = book.listed.entry(member.id).or_insert(member));
        Ok(())
    }

    async fn dial_at(
        &self,
        address: &str,
        to: NodeId,
        purpose: Purpose,
    ) -> io::Result<(Incoming, Outgoing)> {
        let socket = timeout(HANDSHAKE, TcpStream::connect(address)).await??;
        connection::tune(&socket)?;
        let mut socket =
            timeout(HANDSHAKE, link::connect(socket, self.identity.as_ref(), to)).await??;
        self.greet(&mut socket, purpose).await?;
        let hello = timeout(HANDSHAKE, Hello::read(&mut socket)).await??;
        if hello.member.id != to {
            return Err(invalid(format!("{address} is node {}", hello.member.id)));
        }
        self.meet(hello)?.attach(socket)
    }

    async fn greet(&self, socket: &mut Link, purpose: Purpose) -> io::Result<()> {
        socket.write_all(&self.hello(purpose)).await?;
        socket.flush().await
    }

    fn hello(&self, purpose: Purpose) -> Vec<u8> {
        Hello { cluster: self.cluster.clone(), member: self.me.clone(), purpose }.encode()
    }

    /// Checks who is at the other end, and remembers where it lives.
    fn meet(&self, Hello { cluster, member, .. }: Hello) -> io::Result<Path> {
        if cluster != self.cluster {
            return Err(invalid(format!("it belongs to the cluster {cluster:?}")));
        }
        if member.id == self.me.id || !(1..NodeId::LIMIT).contains(&member.id.0) {
            return Err(invalid(format!("it claims to be node {}", member.id)));
        }
        self.book.write().heard.insert(member.id, member.clone());
        let crosses_zones = member.zone != self.me.zone;
        Ok(Path { remote: member, crosses_zones, faults: self.faults.clone() })
    }

    /// Answers other nodes, for ever.
    pub async fn listen(self: Arc<Self>, listener: TcpListener) {
        loop {
            let stranger = STRANGERS.acquire().await.expect("it is never closed");
            let Ok((socket, from)) = listener.accept().await else {
                sleep(REDIAL).await;
                continue;
            };
            let peers = self.clone();
            tokio::spawn(async move {
                if let Err(error) = peers.answer(socket, stranger).await {
                    tracing::debug!(%from, %error, "a connection to the peer port ended");
                }
            });
        }
    }

    async fn answer(
        self: Arc<Self>,
        socket: TcpStream,
        stranger: SemaphorePermit<'_>,
    ) -> io::Result<()> {
        connection::tune(&socket)?;
        let mut socket =
            timeout(5 * HANDSHAKE, link::accept(socket, self.identity.as_ref())).await??;
        let hello = timeout(5 * HANDSHAKE, Hello::read(&mut socket)).await?;
        if hello.as_ref().is_err_and(|error| error.kind() == ErrorKind::Unsupported) {
            // The dialler logs why it has no connection, so show it the format, and let it hang up.
            self.greet(&mut socket, Purpose::Members).await?;
            timeout(HANDSHAKE, tokio::io::copy(&mut socket, &mut tokio::io::sink())).await??;
        }
        let hello = hello?;
        link::verify(&socket, hello.member.id)?;
        drop(stranger);
        let purpose = hello.purpose;
        // Even a node of another cluster gets a hello, so that it can tell its operator.
        self.greet(&mut socket, purpose).await?;
        let path = self.meet(hello)?;
        match purpose {
            Purpose::Frames if path.remote.id < self.me.id => {
                let offers = self.carrier(&mut self.carriers.lock(), path.remote.id).offers.clone();
                offers.send(path.attach(socket)?).await.map_err(|_| ErrorKind::BrokenPipe.into())
            }
            Purpose::Frames => {
                let (incoming, _keep_open) = path.attach(socket)?;
                self.receive_frames(incoming).await
            }
            Purpose::Members => {
                path.attach(socket)?.1.send_all(stream::iter([Sent::now(self.members())])).await
            }
            Purpose::Calls => {
                let sessions = self.sessions.clone();
                self.call_runtime.spawn(serve_gateway(path, socket, sessions)).await?
            }
        }
    }
}

/// A queue, with the message that was taken from it put back in front.
pub fn queued<T>(first: T, queue: &mut mpsc::Receiver<T>) -> impl Stream<Item = T> + Unpin {
    stream::iter([first]).chain(stream::poll_fn(|context| queue.poll_recv(context)))
}

/// Serves another node's gateway, which has checked the calls already.
async fn serve_gateway(path: Path, mut socket: Link, sessions: Arc<Sessions>) -> io::Result<()> {
    link::adopt(&mut socket)?;
    let (mut incoming, outgoing) = path.attach(socket)?;
    let (calls, replies) = sessions.open();
    let receive = async {
        while calls.submit(incoming.next().await?).await {}
        Ok(())
    };
    tokio::select! {
        result = receive => result,
        result = outgoing.send_all(replies) => result,
    }
}
