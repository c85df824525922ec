//! Connections between nodes.
//!
//! A node dials each peer that it has frames for, and dials again for its gateway's calls. If they
//! can, two nodes send their frames over the one connection that the node with the lower id made.
//! TCP's acknowledgements then ride on the frames going the other way, which saves a fifth of the
//! packets.
//!
//! Messages on a connection arrive in order and at most once. Frames are dropped while their peer
//! cannot be reached or does not keep up, and the protocol resends what still matters.
//!
//! `handshake` makes the connections, `link` adds TLS, `codec` delimits and checksums messages, and
//! `book` knows the other nodes' addresses. `claim` keeps out a second process with a live node's
//! id, and `solitude` finds out a lone store whose cluster has grown. `queue` cuts frames to size, and
//! gives heartbeats priority. `idle` closes the connections that are not in use. `census` asks every node what it has, and
//! `presume_lost` takes an operator's order to each.

mod book;
mod census;
mod claim;
mod codec;
mod connection;
mod handshake;
mod idle;
mod link;
mod open_books;
mod presume_lost;
mod queue;
mod solitude;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    io, mem,
    pin::pin,
    sync::{Arc, OnceLock, atomic::AtomicBool},
    thread,
    time::{Duration, Instant},
};

use futures::{FutureExt, Stream, StreamExt, stream};
use parking_lot::{Mutex, RwLock};
use tally_node::{ClusterId, Frame, Input, RECEIVING_EVERY};
use tally_security::Identity;
use tally_types::{Denylist, Map, Member, NodeFormat, NodeId, limits::Sizes};
use tokio::{
    runtime::Handle,
    sync::{Notify, mpsc},
    time::{MissedTickBehavior, interval, sleep_until},
};

use self::{
    book::AddressBook,
    claim::Refusals,
    idle::IDLE_TIMEOUT,
    queue::{FrameQueue, FrameSender, frame_queue},
    solitude::Solitude,
};
pub use self::{
    codec::Purpose,
    connection::{Incoming, Outgoing},
    idle::until_idle,
    presume_lost::{PRESUME_LOST_TIMEOUT, presume_lost_at},
};
use crate::{
    Config, NetworkFaults,
    access::LateEntries,
    data_dir::{DataDir, recall},
    inbox::{BUSY_AFTER, Inbox},
    process,
    sent::Sent,
    sessions::Sessions,
};

/// The pause after a connection has failed.
pub const REDIAL_PAUSE: Duration = Duration::from_millis(50);
/// How often the other nodes' addresses are written to the data dir, if they have changed.
const RECORD_ADDRESSES_EVERY: Duration = Duration::from_millis(200);

pub struct Peers {
    cluster: String,
    cluster_id: Arc<OnceLock<ClusterId>>,
    me: Member,
    /// Names this process in its hellos.
    process: u64,
    refusals: Refusals,
    solitude: Mutex<Solitude>,
    unwanted: Notify,
    identity: Option<Identity>,
    /// When each node last showed a certificate that has expired.
    expired: Mutex<BTreeMap<NodeId, Instant>>,
    format: Arc<NodeFormat>,
    inbox: Arc<Inbox>,
    sessions: Arc<Sessions>,
    /// Frames have threads of their own, so that no load of calls can starve them.
    frame_runtime: Handle,
    /// Picks the thread that serves another node's gateway.
    call_runtime: Box<dyn Fn() -> Handle + Send + Sync>,
    faults: Arc<RwLock<NetworkFaults>>,
    book: RwLock<AddressBook>,
    carriers: Mutex<Map<NodeId, Carrier>>,
    are_books_open: AtomicBool,
    /// The orders to presume nodes lost that the action log may lack.
    pub late_entries: LateEntries,
}

type Connection = (Incoming, Outgoing);

/// A handle on the task that carries one peer's frames.
struct Carrier {
    frames: FrameSender,
    /// Connections that the peer has made. Each replaces the connection in use.
    offers: mpsc::Sender<Connection>,
}

impl Peers {
    pub fn new(
        config: &Config,
        identity: Option<Identity>,
        format: Arc<NodeFormat>,
        inbox: Arc<Inbox>,
        sessions: Arc<Sessions>,
        frame_runtime: Handle,
        call_runtime: impl Fn() -> Handle + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self {
            cluster: config.cluster.clone(),
            cluster_id: Arc::default(),
            me: config.member(),
            process: rand::random(),
            refusals: Refusals::new(Instant::now()),
            solitude: Mutex::default(),
            unwanted: Notify::new(),
            identity,
            expired: Mutex::default(),
            format,
            inbox,
            sessions,
            frame_runtime,
            call_runtime: Box::new(call_runtime),
            faults: Arc::new(RwLock::new(config.faults.network.clone())),
            book: RwLock::new(AddressBook::new(&config.seeds)),
            carriers: Mutex::default(),
            are_books_open: false.into(),
            late_entries: LateEntries::new(),
        })
    }

    pub fn faults(&self) -> NetworkFaults {
        self.faults.read().clone()
    }

    pub fn set_faults(&self, faults: NetworkFaults) {
        *self.faults.write() = faults;
    }

    /// Waits until peers have shown that another live process has this node's id.
    pub async fn prove_duplicate(&self) {
        self.refusals.prove_duplicate().await;
    }

    /// Waits until the node turns out to be joining a cluster of one, or to be such a cluster on a
    /// volume from before it grew.
    pub async fn prove_unwanted(&self) {
        self.unwanted.notified().await;
    }

    /// Refuses every peer from now on. See [`tally_node::Node::is_alone`]. Returns false if a peer has
    /// already shown that the cluster grew.
    pub fn stay_alone(&self, cluster: ClusterId, dir: Arc<DataDir>) -> bool {
        !self.solitude.lock().begin(cluster, dir)
    }

    /// Takes the id of the node's cluster, if it has one. Other clusters' nodes are then refused.
    pub fn join(&self, cluster: Option<ClusterId>) {
        if let Some(cluster) = cluster {
            self.cluster_id.get_or_init(|| cluster);
        }
    }

    /// Whether `init` or `recover` founded the node's cluster, as far as the node knows yet. Release 0.1.0 allowed any name, so only
    /// the cluster's id can tell.
    pub fn has_minted_name(&self) -> bool {
        self.cluster_id.get() == Some(&ClusterId::of(&self.cluster))
    }

    /// Whether peers refuse this node because it is decommissioned.
    pub fn is_decommissioned(&self) -> bool {
        self.refusals.is_decommissioned(Instant::now())
    }

    /// Takes the addresses that the last process left in `dir`, and keeps them up to date there. So a
    /// cluster that restarts needs no seed. They are only hints, and a failure to write them is ignored.
    ///
    /// Likewise for their zones, and for the nodes that are decommissioned, which must be refused before the directory answers.
    pub fn keep_addresses(self: &Arc<Self>, dir: &Arc<DataDir>) -> io::Result<()> {
        let mut written = dir.addresses().unwrap_or_default();
        self.book.write().recall(&self.me, written.clone());
        let mut written_zones = dir.zones().unwrap_or_default();
        let write = |list: &Denylist| dir.write_decommissioned(&self.cluster, list);
        let mut refused = recall(dir.decommissioned(&self.cluster), write)?;
        self.refuse(refused.clone());
        let (peers, dir) = (Arc::downgrade(self), Arc::downgrade(dir));
        process::spawn("addresses", move || {
            loop {
                thread::sleep(RECORD_ADDRESSES_EVERY);
                let Some((peers, dir)) = peers.upgrade().zip(dir.upgrade()) else { return };
                let record = peers.book.read().record(&peers.me);
                // A node that knows of no other has nothing to add to what is there.
                if record.len() > 1 && record != written && dir.write_addresses(&record).is_ok() {
                    written = record;
                }
                let mut zones = written_zones.clone();
                zones.extend(peers.members().iter().map(|member| (member.id, member.zone)));
                if zones.len() > 1 && zones != written_zones && dir.write_zones(&zones).is_ok() {
                    written_zones = zones;
                }
                let list = peers.book.read().denylist().clone();
                if list != refused && dir.write_decommissioned(&peers.cluster, &list).is_ok() {
                    refused = list;
                }
            }
        });
        Ok(())
    }

    /// Takes the directory's list of members.
    pub fn list(&self, members: Vec<Member>) {
        self.book.write().list(members);
    }

    /// Takes the directory's list of the nodes that are decommissioned.
    pub fn refuse(&self, denylist: Denylist) {
        self.book.write().refuse(denylist);
    }

    /// Every node that this one has heard of, itself included, in order of id.
    pub fn members(&self) -> Vec<Member> {
        self.book.read().members(&self.me)
    }

    /// Queues frames, without waiting.
    pub fn send(self: &Arc<Self>, frames: Vec<(NodeId, Frame)>) {
        let at = Instant::now();
        let mut carriers = self.carriers.lock();
        for (to, message) in frames {
            self.carrier(&mut carriers, to).frames.send(Sent { at, message });
        }
    }

    fn carrier<'a>(self: &Arc<Self>, all: &'a mut Map<NodeId, Carrier>, to: NodeId) -> &'a Carrier {
        all.entry(to).or_insert_with(|| {
            let (sender, queue) = frame_queue(Sizes::USUAL.frame_bytes);
            let (offers, offered) = mpsc::channel(1);
            self.frame_runtime.spawn(self.clone().carry_frames(to, queue, offered));
            Carrier { frames: sender, offers }
        })
    }

    /// Keeps a connection to one peer for as long as there are frames for it.
    async fn carry_frames(
        self: Arc<Self>,
        to: NodeId,
        mut queue: FrameQueue,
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
                    first = sleep_until(dial_at).then(|()| queue.next()) => {
                        (first, self.dial(to, Purpose::Frames).await)
                    }
                },
            };
            let ended = async {
                let (incoming, outgoing) = connection?;
                tracing::info!(node = %to, "connected");
                last_error = None;
                queue.lab_delay = outgoing.lab_delay();
                // Frames already taken from the queue still go out, so a change of connection loses
                // none.
                let replaced = pin!(async { offer = offered.recv().await });
                let rest = until_idle(queue.by_ref()).take_until(replaced);
                tokio::select! {
                    sent = outgoing.send_all(stream::iter(first).chain(rest)) => sent,
                    received = self.receive_frames(to, incoming) => received,
                }
            };
            let ended = ended.await;
            // It holds the peer's claim to its id, which must end with the connection.
            queue.lab_delay = Box::new(Duration::default);
            let Err(error) = ended.map_err(|error| error.to_string()) else { continue };
            if last_error.as_ref() != Some(&error) {
                tracing::warn!(node = %to, error, "no connection");
                last_error = Some(error);
            }
            self.inbox.post(Input::Disconnected(to));
            queue.clear();
            dial_at = tokio::time::Instant::now() + REDIAL_PAUSE;
        }
    }

    /// While the node's thread is too busy to take a peer's frames, this tells the peer so. It succeeds if
    /// the peer closes a connection that is idle, which is no sign that the peer is down.
    async fn receive_frames(
        self: &Arc<Self>,
        from: NodeId,
        mut incoming: Incoming,
    ) -> io::Result<()> {
        let mut told_at = Instant::now();
        let mut looks = interval(RECEIVING_EVERY);
        looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let waiting_since = tokio::time::Instant::now();
            let mut buffered = 0;
            let received = loop {
                tokio::select! {
                    biased;
                    received = incoming.next() => break received,
                    _ = looks.tick() => {
                        let before = mem::replace(&mut buffered, incoming.buffered());
                        if 0 < before && before < buffered {
                            self.inbox.post(Input::Receiving(from));
                        }
                    }
                }
            };
            let frame: Frame = match received {
                // The peer began to count a little sooner.
                Err(error)
                    if error.kind() == io::ErrorKind::UnexpectedEof
                        && waiting_since.elapsed() >= IDLE_TIMEOUT / 2 =>
                {
                    return Ok(());
                }
                received => received?,
            };
            let deserves_answer = !frame.is_busy();
            let on_busy = || {
                if deserves_answer && told_at.elapsed() >= BUSY_AFTER / 2 {
                    told_at = Instant::now();
                    self.send(vec![(from, Frame::busy(self.me.id))]);
                }
            };
            self.inbox.post_frame(frame, on_busy).await;
        }
    }
}

/// A queue, with the message that was taken from it put back in front.
pub fn queued<T>(first: T, queue: &mut mpsc::Receiver<T>) -> impl Stream<Item = T> + Unpin {
    stream::iter([first]).chain(stream::poll_fn(|context| queue.poll_recv(context)))
}
