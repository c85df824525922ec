//! Accepts connections, and holds what they share.

use std::{collections::HashMap, net, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use pgwire::tokio::TlsAcceptor;
use tally_security::{Identity, Subject};
use tally_types::NodeId;
use tokio::{
    net::TcpListener,
    sync::{Notify, Semaphore},
    task::JoinSet,
    time::sleep,
};

use crate::{Args, connection::Connection, engine::Engine};

/// How long the process stays with nobody connected.
const LINGER: Duration = Duration::from_secs(60);
const MOST_SESSIONS: usize = 100;

pub struct Server {
    pub args: Args,
    pub engine: Engine,
    /// Present on a secure node.
    pub tls: Option<TlsAcceptor>,
    pub seats: Arc<Semaphore>,
    /// How to interrupt each session, by the number and the secret that it was given.
    pub cancels: Mutex<HashMap<(i32, Bytes), Arc<Notify>>>,
}

pub async fn serve(listener: net::TcpListener, args: Args) -> anyhow::Result<()> {
    let listener = TcpListener::from_std(listener)?;
    let me = Subject::Node(NodeId(args.id));
    let identity = args.certs.as_deref().map(|dir| Identity::load(dir, me)).transpose()?;
    let server = Arc::new(Server {
        tls: identity.map(|identity| identity.for_clients(&["postgresql"]).into()),
        engine: Engine::new(args.memory_mib << 20, args.threads).await?,
        seats: Arc::new(Semaphore::new(MOST_SESSIONS)),
        cancels: Mutex::default(),
        args,
    });
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            accepted = listener.accept(), if connections.len() < server.args.max_connections => match accepted {
                Ok((socket, _)) => drop(connections.spawn(Connection::serve(server.clone(), socket))),
                Err(_) => sleep(Duration::from_millis(100)).await,
            },
            Some(ended) = connections.join_next() => {
                if let Ok(Err(error)) = ended {
                    tracing::debug!(%error, "a SQL connection broke");
                }
            }
            () = sleep(LINGER), if connections.is_empty() => return Ok(()),
        }
    }
}
