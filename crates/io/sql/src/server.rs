//! Takes connections from the node, and holds what they share.

use std::{
    collections::HashMap,
    io::{self, IoSliceMut},
    mem::MaybeUninit,
    net,
    os::unix,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use pgwire::tokio::TlsAcceptor;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, Shutdown, recvmsg, shutdown,
};
use tally_security::{Identity, Subject};
use tally_types::NodeId;
use tokio::{
    io::Interest,
    net::UnixStream,
    sync::{Notify, Semaphore},
    task::JoinSet,
    time::sleep,
};

use crate::{Args, connection::Connection, engine::Engine, planning, spill};

/// How long the process stays with nobody connected.
const LINGER: Duration = Duration::from_secs(60);
const MAX_SESSIONS: usize = 100;

pub struct Server {
    pub args: Args,
    pub engine: Engine,
    /// Present on a secure node.
    pub tls: Option<TlsAcceptor>,
    pub permits: Arc<Semaphore>,
    /// One for each thread that may parse and plan.
    pub planners: Arc<Semaphore>,
    /// How to interrupt each session, by the number and the secret that it was given.
    pub cancels: Mutex<HashMap<(i32, Bytes), Arc<Notify>>>,
}

pub async fn serve(node: unix::net::UnixStream, args: Args) -> anyhow::Result<()> {
    node.set_nonblocking(true)?;
    let node = UnixStream::from_std(node)?;
    let me = Subject::Node(NodeId(args.id));
    let identity = args.certs.as_deref().map(|dir| Identity::load(dir, me)).transpose()?;
    let server = Arc::new(Server {
        tls: identity.map(|identity| identity.for_clients(&["postgresql"]).into()),
        engine: Engine::new(spill::runtime(&args)?).await?,
        permits: Arc::new(Semaphore::new(MAX_SESSIONS)),
        planners: Arc::new(Semaphore::new(planning::THREADS)),
        cancels: Mutex::default(),
        args,
    });
    let (mut connections, mut receiving) = (JoinSet::new(), true);
    while receiving || !connections.is_empty() {
        let has_room = connections.len() < server.args.max_connections;
        tokio::select! {
            socket = receive(&node), if receiving && has_room => match socket? {
                Some(socket) => drop(connections.spawn(Connection::serve(server.clone(), socket))),
                None => receiving = false,
            },
            Some(ended) = connections.join_next() => {
                if let Ok(Err(error)) = ended {
                    tracing::debug!(%error, "a SQL connection broke");
                }
            }
            // What the node has already sent still comes. For the rest it starts another process.
            () = sleep(LINGER), if connections.is_empty() => shutdown(&node, Shutdown::Read)?,
        }
    }
    Ok(())
}

/// The next connection from the node, unless there will be no more.
async fn receive(node: &UnixStream) -> io::Result<Option<net::TcpStream>> {
    let attempt = || loop {
        let (mut byte, mut room) =
            ([0], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
        let mut attached = RecvAncillaryBuffer::new(&mut room);
        let byte = &mut [IoSliceMut::new(&mut byte)];
        if recvmsg(node, byte, &mut attached, RecvFlags::CMSG_CLOEXEC)?.bytes == 0 {
            return Ok(None);
        }
        // There is none if this process has run out of descriptors.
        if let Some(RecvAncillaryMessage::ScmRights(mut sockets)) = attached.drain().next()
            && let Some(socket) = sockets.next()
        {
            return Ok(Some(socket.into()));
        }
    };
    node.async_io(Interest::READABLE, attempt).await
}
