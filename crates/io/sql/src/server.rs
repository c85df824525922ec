//! Takes connections from the node, and holds what they share.

use std::{
    collections::HashMap,
    fs::File,
    io::{self, BufRead, BufReader, IoSliceMut, Read},
    mem::MaybeUninit,
    net,
    os::{fd::OwnedFd, unix},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::Context;
use bytes::Bytes;
use parking_lot::Mutex;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, Shutdown, recvmsg, shutdown,
};
use tally_security::{Identity, Subject, Trust};
use tally_types::{NodeId, wire};
use tokio::{
    io::Interest,
    net::UnixStream,
    sync::{Notify, Semaphore},
    task::JoinSet,
    time::sleep,
};

use crate::{Args, connection::Connection, engine::Engine, planning, spill, tokens::Tokens};

/// How long the process stays with nobody connected.
const LINGER: Duration = Duration::from_secs(60);
const MAX_SESSIONS: usize = 100;

pub struct Server {
    pub args: Args,
    pub engine: Engine,
    /// On a secure node.
    pub tokens: Option<Tokens>,
    pub permits: Arc<Semaphore>,
    /// One for each thread that may parse and plan.
    pub planners: Arc<Semaphore>,
    /// How to interrupt each session, by the number and the secret that it was given.
    pub cancels: Mutex<HashMap<(i32, Bytes), Arc<Notify>>>,
}

pub async fn serve(node: unix::net::UnixStream, args: Args) -> anyhow::Result<()> {
    node.set_nonblocking(true)?;
    let node = UnixStream::from_std(node)?;
    let trust = if args.secure { Some(follow_trust(&node).await?) } else { None };
    let server = Arc::new(Server {
        tokens: trust.map(|trust| Tokens::new(args.node.clone(), trust)),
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
            files = receive(&node), if receiving && has_room => match files? {
                Some(files) => drop(connections.spawn(serve_one(server.clone(), files))),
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

/// The authorities that a secure node trusts, now and later. It first sends a socket, on which it keeps telling them.
async fn follow_trust(node: &UnixStream) -> anyhow::Result<Trust> {
    let socket = receive(node).await?.and_then(|mut files| files.pop());
    let texts = BufReader::new(File::from(socket.context("the node has gone")?)).split(0);
    let mut texts = texts.map_while(|text| String::from_utf8(text.ok()?).ok());
    let trust = Trust::new(&texts.next().context("the node has gone")?);
    let followed = trust.clone();
    let follow = move || texts.for_each(|text| _ = followed.replace(&text));
    thread::Builder::new().name("tally-trust".into()).spawn(follow)?;
    Ok(trust)
}

/// Serves a connection that came with `files`: its socket, and then the identity of a secure node.
async fn serve_one(server: Arc<Server>, files: Vec<OwnedFd>) -> anyhow::Result<()> {
    let mut files = files.into_iter();
    let mut next = || files.next().context("this process has run out of descriptors");
    let socket = net::TcpStream::from(next()?);
    let mut identity = None;
    if server.args.secure {
        let mut bytes = Vec::new();
        File::from(next()?).read_to_end(&mut bytes)?;
        let me = Subject::Node(NodeId(server.args.id));
        identity = Some(Identity::new(wire::decode(&bytes)?, me)?);
    }
    Ok(Connection::serve(server, socket, identity).await?)
}

/// What came with the next connection from the node, unless there will be no more.
async fn receive(node: &UnixStream) -> io::Result<Option<Vec<OwnedFd>>> {
    let attempt = || {
        let (mut byte, mut room) =
            ([0], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))]);
        let mut attached = RecvAncillaryBuffer::new(&mut room);
        let byte = &mut [IoSliceMut::new(&mut byte)];
        if recvmsg(node, byte, &mut attached, RecvFlags::CMSG_CLOEXEC)?.bytes == 0 {
            return Ok(None);
        }
        Ok(Some(match attached.drain().next() {
            Some(RecvAncillaryMessage::ScmRights(files)) => files.collect(),
            _ => Vec::new(),
        }))
    };
    node.async_io(Interest::READABLE, attempt).await
}
