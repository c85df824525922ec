//! Signed datagrams, for a secure cluster.
//!
//! Time is not sent over TLS, where a lost packet or a handshake would lengthen the round trip and
//! so widen ε. As in NTS (RFC 8915), mutual TLS on the server's TCP port of the same number only
//! hands each client a key. Every datagram then ends in that key's id and an HMAC, and an answer
//! repeats its request's nonce. Whoever sits in between can drop or delay one, which widens the
//! interval but cannot move it off true time.
//!
//! The server derives a key from its id, so it remembers nothing, and forgets all when it restarts.

use std::{
    io,
    net::{SocketAddr, TcpListener},
    sync::Arc,
    thread,
    time::Duration,
};

use ring::hmac::{self, HMAC_SHA256};
use tally_security::{Identity, Subject};
use tally_system::open_files::Share;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    runtime::{Builder, Runtime},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, TlsConnector, rustls::pki_types::ServerName};

use crate::packet;

const ID: usize = 8;
const SECRET: usize = 32;
/// The size of a signed datagram.
pub(crate) const SIZE: usize = packet::SIZE + ID + 32;
/// How long getting a key may take, at either end.
const KEY_EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);
/// Handshakes that a server has under way at once.
const MAX_HANDSHAKES: usize = 512;

/// Shared by one client and one server.
#[derive(Clone, Debug)]
pub(crate) struct Key {
    id: [u8; ID],
    mac: hmac::Key,
}

impl Key {
    fn new(id: [u8; ID], secret: &[u8]) -> Self {
        Self { id, mac: hmac::Key::new(HMAC_SHA256, secret) }
    }

    /// Gets one from the time server `name`, at one of its addresses. Its certificate must name that
    /// host as well, or one server could pass for all the others.
    pub fn fetch(name: &str, address: SocketAddr, me: &Identity) -> io::Result<Self> {
        let host = name.rsplit_once(':').map_or(name, |(host, _)| host);
        let host = ServerName::try_from(host.trim_matches(['[', ']'])).map_err(io::Error::other)?;
        let fetch = async {
            let socket = TcpStream::connect(address).await?;
            socket.set_nodelay(true)?;
            let mut tls =
                TlsConnector::from(me.to_members()).connect(host.to_owned(), socket).await?;
            if !Subject::TimeServer.is_at(tls.get_ref().1) {
                return Err(io::Error::other("its certificate is not a time server's"));
            }
            let (mut id, mut secret) = ([0; ID], [0; SECRET]);
            tls.read_exact(&mut id).await?;
            tls.read_exact(&mut secret).await?;
            Ok(Self::new(id, &secret))
        };
        runtime()?.block_on(async { timeout(KEY_EXCHANGE_TIMEOUT, fetch).await? })
    }

    pub fn sign(&self, mut packet: Vec<u8>) -> Vec<u8> {
        packet.extend(self.id);
        let tag = hmac::sign(&self.mac, &packet);
        packet.extend(tag.as_ref());
        packet
    }

    /// The packet in `datagram`, if this key signed it.
    pub fn open<'a>(&self, datagram: &'a [u8]) -> Option<&'a [u8]> {
        let (signed, tag) = datagram.split_at_checked(packet::SIZE + ID)?;
        hmac::verify(&self.mac, signed, tag).ok().map(|()| &signed[..packet::SIZE])
    }
}

/// A server's secret, from which all its keys follow.
#[derive(Clone, Debug)]
pub(crate) struct Keys(hmac::Key);

impl Keys {
    /// Starts a thread that gives a new key to each of the cluster's members that connects.
    pub fn offer(listener: TcpListener, me: &Identity) -> io::Result<Self> {
        let keys = Self(hmac::Key::new(HMAC_SHA256, &rand::random::<[u8; SECRET]>()));
        let runtime = runtime()?;
        listener.set_nonblocking(true)?;
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        let serve = keys.clone().serve(listener, me.clone());
        thread::Builder::new().name("keys".into()).spawn(move || runtime.block_on(serve))?;
        Ok(keys)
    }

    /// The key that `datagram` claims to be signed with.
    pub fn of(&self, datagram: &[u8]) -> Option<Key> {
        let id = *datagram.get(packet::SIZE..)?.first_chunk()?;
        Some(Key::new(id, self.secret(id).as_ref()))
    }

    fn secret(&self, id: [u8; ID]) -> hmac::Tag {
        hmac::sign(&self.0, &id)
    }

    async fn serve(self, listener: tokio::net::TcpListener, me: Identity) {
        let permits = Arc::new(Semaphore::new(Share::Handshakes.at_most(MAX_HANDSHAKES)));
        loop {
            let permit = permits.clone().acquire_owned().await;
            let Ok((socket, from)) = listener.accept().await else {
                sleep(KEY_EXCHANGE_TIMEOUT / 10).await;
                continue;
            };
            let (id, handshake) =
                (rand::random(), TlsAcceptor::from(me.for_members()).accept(socket));
            let key = [&id as &[u8; ID], self.secret(id).as_ref()].concat();
            let give = async move {
                let mut tls = handshake.await?;
                tls.write_all(&key).await?;
                tls.shutdown().await
            };
            tokio::spawn(async move {
                let result = timeout(KEY_EXCHANGE_TIMEOUT, give).await;
                tracing::debug!(%from, ?result, "asked for a key");
                drop(permit);
            });
        }
    }
}

pub(crate) fn runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}
