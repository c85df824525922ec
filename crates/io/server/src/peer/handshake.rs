//! Dialling other nodes, and answering them.
//!
//! Bad input from an unknown caller only closes that caller's connection. On a secure cluster each
//! end shows the certificate of the node that it claims to be (mutual TLS). On any other cluster,
//! knowing the cluster's name is enough.

use std::{
    io::{self, ErrorKind},
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use futures::stream;
use tally_node::ClusterId;
use tally_security::{Identity, PeerCertificate};
use tally_system::{open_files::Share, resolver::resolve};
use tally_types::NodeId;
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
    sync::{Semaphore, SemaphorePermit},
    time::{sleep, timeout},
};

use super::{
    Connection, Peers, Purpose, REDIAL_PAUSE,
    codec::{Hello, Refusal, invalid},
    connection::{self, Path},
    link::{self, Link},
};
use crate::{Seed, advice, sent::Sent, sessions::Sessions};

/// The limit on each step of dialling: connecting, TLS, and the other side's hello.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a peer counts as expired after a dial has shown it. Nodes keep dialling a peer that has replicas.
const EXPIRY_MEMORY: Duration = Duration::from_secs(3);
/// Permits for connections that have yet to show that they come from a node. Further connections
/// wait to be accepted.
static PENDING_HANDSHAKES: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(Share::Handshakes.at_most(1024)));

impl Peers {
    /// What this node shows its peers, on a secure cluster.
    pub fn identity(&self) -> Option<&Identity> {
        self.identity.as_ref()
    }

    /// The nodes that have lately shown this one a certificate that has expired, in order.
    pub fn with_expired_certificates(&self) -> Vec<NodeId> {
        let mut expired = self.expired.lock();
        expired.retain(|_, seen| seen.elapsed() < EXPIRY_MEMORY);
        expired.keys().copied().collect()
    }

    /// Tries each address that a node may have.
    pub async fn dial(&self, to: NodeId, purpose: Purpose) -> io::Result<Connection> {
        let is_unknown = || self.book.read().addresses(to).is_empty();
        if is_unknown() {
            let seed = self.book.read().any_seed_but(self.me.id);
            self.ask_for_members(seed).await;
        }
        let recalled = self.book.read().recalled_address(to);
        if is_unknown() && recalled.is_none() {
            let peer = self.book.read().any_recalled();
            self.ask_for_members(peer).await;
        }
        let mut addresses = self.book.read().addresses(to);
        addresses.extend(recalled.filter(|address| !addresses.contains(address)));
        let mut result = Err(io::Error::new(ErrorKind::NotFound, "its address is not known"));
        for address in addresses {
            result = self.dial_at(&address, to, purpose).await;
            if result.is_ok() {
                break;
            }
        }
        result
    }

    /// Learns of the nodes that `peer` knows of, if it answers.
    async fn ask_for_members(&self, peer: Option<Seed>) {
        let Some(Seed { id, address }) = peer else { return };
        let ask = async {
            let (mut incoming, _keep_open) = self.dial_at(&address, id, Purpose::Members).await?;
            timeout(HANDSHAKE_TIMEOUT, incoming.next()).await?
        };
        match ask.await {
            Ok(members) => self.book.write().fill_in(members),
            Err(error) => tracing::debug!(node = %id, %error, "no list of members"),
        }
    }

    async fn dial_at(&self, address: &str, to: NodeId, purpose: Purpose) -> io::Result<Connection> {
        let socket = connect(address, self.identity.as_ref(), to).await;
        if socket.as_ref().is_err_and(PeerCertificate::is_expiry) {
            self.expired.lock().insert(to, Instant::now());
        }
        let mut socket = socket?;
        let own = self.hello(purpose);
        let cluster_id = own.cluster_id;
        self.greet(&mut socket, own).await?;
        let hello = timeout(HANDSHAKE_TIMEOUT, Hello::read(&mut socket)).await??;
        if hello.member.id != to {
            return Err(invalid(format!("{address} is node {}", hello.member.id)));
        }
        if let Some(refusal) = hello.refusal {
            let now = Instant::now();
            match refusal {
                Refusal::IdTaken { .. } => self.refusals.note(now, self.book.read().hears_anyone()),
                Refusal::Decommissioned(_) => self.refusals.note_decommissioned(now),
            }
            return Err(io::Error::other(refusal));
        }
        self.meet(hello, cluster_id)?.attach(socket)
    }

    async fn greet(&self, socket: &mut Link, hello: Hello) -> io::Result<()> {
        socket.write_all(&hello.encode(self.format.pinned())).await?;
        socket.flush().await
    }

    pub(super) fn hello(&self, purpose: Purpose) -> Hello {
        let (cluster, member) = (self.cluster.clone(), self.me.clone());
        let cluster_id = self.cluster_id.get().copied();
        let (process, is_alone) = (self.process, self.solitude.lock().is_alone());
        let denylist = self.book.read().denylist().clone();
        Hello { cluster, member, purpose, process, refusal: None, cluster_id, is_alone, denylist }
    }

    /// Checks who is at the other end, and remembers where it lives.
    /// `own` is the cluster's id in this node's hello.
    fn meet(&self, hello: Hello, own: Option<ClusterId>) -> io::Result<Path> {
        let Hello { cluster, member, process, cluster_id, is_alone, denylist, .. } = hello;
        if cluster != self.cluster {
            return Err(invalid(format!("it belongs to the cluster {cluster:?}")));
        }
        if own.zip(cluster_id).is_some_and(|(own, theirs)| own != theirs) {
            return Err(invalid(format!(
                "it belongs to another cluster that is also named {cluster:?}. Stop the nodes of \
                 the one that is not wanted, and empty their data directories"
            )));
        }
        let shown = cluster_id.filter(|_| !is_alone && member.id != self.me.id);
        let has_grown = shown.is_some_and(|id| self.solitude.lock().meet(id));
        if has_grown || (is_alone && own.is_none()) {
            self.unwanted.notify_one();
        }
        if is_alone || self.solitude.lock().is_alone() {
            return Err(invalid(advice::NEVER_GROWS));
        }
        if member.id == self.me.id || !(1..NodeId::LIMIT).contains(&member.id.0) {
            return Err(invalid(format!("it claims to be node {}", member.id)));
        }
        self.book.write().hear_denylist(member.id, denylist);
        let claim = self.book.write().hear(process, member.clone()).map_err(io::Error::other)?;
        let crosses_zones = member.zone != self.me.zone;
        let unchecked = own.is_none().then(|| (self.cluster_id.clone(), cluster_id));
        Ok(Path { remote: member, claim, crosses_zones, faults: self.faults.clone(), unchecked })
    }

    /// Answers other nodes, for ever.
    pub async fn listen(self: Arc<Self>, listener: TcpListener) {
        loop {
            let permit = PENDING_HANDSHAKES.acquire().await.expect("it is never closed");
            let Ok((socket, from)) = listener.accept().await else {
                sleep(REDIAL_PAUSE).await;
                continue;
            };
            let peers = self.clone();
            tokio::spawn(async move {
                if let Err(error) = peers.answer(socket, permit).await {
                    tracing::debug!(%from, %error, "a connection to the peer port ended");
                }
            });
        }
    }

    async fn answer(
        self: Arc<Self>,
        socket: TcpStream,
        permit: SemaphorePermit<'_>,
    ) -> io::Result<()> {
        connection::tune(&socket)?;
        let mut socket =
            timeout(5 * HANDSHAKE_TIMEOUT, link::accept(socket, self.identity.as_ref())).await??;
        let hello = timeout(5 * HANDSHAKE_TIMEOUT, Hello::read(&mut socket)).await?;
        if hello.as_ref().is_err_and(|error| error.kind() == ErrorKind::Unsupported) {
            // The dialler logs why it has no connection, so show it the format, and let it hang up.
            self.greet(&mut socket, self.hello(Purpose::Members)).await?;
            timeout(HANDSHAKE_TIMEOUT, tokio::io::copy(&mut socket, &mut tokio::io::sink()))
                .await??;
        }
        let hello = hello?;
        link::verify(&socket, hello.member.id)?;
        drop(permit);
        let purpose = hello.purpose;
        if purpose == Purpose::Operator {
            return self.answer_operator(hello, socket).await;
        }
        let own = self.hello(purpose);
        let path = self.meet(hello, own.cluster_id);
        // Even a node that is refused gets a hello, so that it can tell its operator.
        let refusal = path.as_ref().err().and_then(|error| error.get_ref()?.downcast_ref());
        self.greet(&mut socket, Hello { refusal: refusal.cloned(), ..own }).await?;
        let path = path?;
        match purpose {
            Purpose::Frames if path.remote.id < self.me.id => {
                let offers = self.carrier(&mut self.carriers.lock(), path.remote.id).offers.clone();
                offers.send(path.attach(socket)?).await.map_err(|_| ErrorKind::BrokenPipe.into())
            }
            Purpose::Frames => {
                let from = path.remote.id;
                let (incoming, _keep_open) = path.attach(socket)?;
                self.receive_frames(from, incoming).await
            }
            Purpose::Members => {
                path.attach(socket)?.1.send_all(stream::iter([Sent::now(self.members())])).await
            }
            Purpose::Replicas => {
                let replicas = self.inbox.status().await.unwrap_or_default().known_replicas;
                path.attach(socket)?.1.send_all(stream::iter([Sent::now(replicas)])).await
            }
            Purpose::OpenBooks => {
                let are_open = self.are_books_open.load(std::sync::atomic::Ordering::Relaxed);
                path.attach(socket)?.1.send_all(stream::iter([Sent::now(are_open)])).await
            }
            Purpose::PresumeLost => self.answer_order(path.attach(socket)?).await,
            Purpose::Operator => unreachable!("it has been answered"),
            Purpose::Calls => {
                let sessions = self.sessions.clone();
                (self.call_runtime)().spawn(serve_gateway(path, socket, sessions)).await?
            }
        }
    }
}

/// Connects to the node `to`. No hello has passed yet.
pub(super) async fn connect(address: &str, me: Option<&Identity>, to: NodeId) -> io::Result<Link> {
    let found = resolve(address).await?;
    let socket = timeout(HANDSHAKE_TIMEOUT, TcpStream::connect(&found[..])).await??;
    connection::tune(&socket)?;
    timeout(HANDSHAKE_TIMEOUT, link::connect(socket, me, to)).await?
}

/// Serves another node's gateway, which has checked the calls already.
async fn serve_gateway(path: Path, mut socket: Link, sessions: Arc<Sessions>) -> io::Result<()> {
    crate::process::adopt_socket(link::socket(&mut socket))?;
    let (incoming, outgoing) = path.attach(socket)?;
    let (calls, replies) = sessions.open();
    let mut ending = Ok(());
    let batches = stream::unfold((incoming, &mut ending), async |(mut incoming, ending)| {
        let batch = incoming.next().await.map_err(|error| *ending = Err(error)).ok()?;
        Some((batch, (incoming, ending)))
    });
    tokio::select! {
        () = calls.serve_gateway(batches) => {}
        result = outgoing.send_all(replies) => return result,
    }
    ending
}
