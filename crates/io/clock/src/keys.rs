//! Signed datagrams, for a secure cluster.
//!
//! Time is not sent over TLS, where a lost packet or a handshake would lengthen the round trip and
//! so widen ε. As in NTS (RFC 8915), mutual TLS on the server's TCP port of the same number only
//! hands each client a key. Every datagram then ends in that key's id and an HMAC, and an answer
//! repeats its request's nonce. Whoever sits in between can drop or delay one, which widens the
//! interval but cannot move it off true time.
//!
//! The server derives a key from its id, so it remembers nothing, and forgets all when it restarts.
//!
//! A key lasts no longer than the trust in the certificates that it was got with. The client keeps the server's
//! certificate, and checks it before each use. The server writes the expiry of the client's into the id, and
//! derives other keys once its authorities change, after which each client fetches a new one.

use std::{
    io,
    net::{SocketAddr, TcpListener},
    sync::Arc,
    thread,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use ring::hmac::{self, HMAC_SHA256};
use tally_security::{Identity, PeerCertificate, ServerName, Subject, Trust, host_of};
use tally_system::open_files::Share;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    runtime::{Builder, Runtime},
    sync::Semaphore,
    time::{sleep, timeout},
};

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
    pub fn fetch(name: &str, address: SocketAddr, me: &Identity) -> io::Result<FetchedKey> {
        let host = ServerName::try_from(host_of(name)).map_err(io::Error::other)?;
        let fetch = async {
            let socket = TcpStream::connect(address).await?;
            socket.set_nodelay(true)?;
            let mut tls = me.connect(host.to_owned(), socket).await?;
            if !tls.peer().is_of(Subject::TimeServer) {
                return Err(io::Error::other("its certificate is not a time server's"));
            }
            let (mut id, mut secret) = ([0; ID], [0; SECRET]);
            tls.read_exact(&mut id).await?;
            tls.read_exact(&mut secret).await?;
            Ok(FetchedKey { key: Self::new(id, &secret), server: tls.peer().clone() })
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

/// A client's key, with the certificate of the server that gave it.
pub(crate) struct FetchedKey {
    key: Key,
    server: PeerCertificate,
}

impl FetchedKey {
    /// The key, if its server is still trusted.
    pub fn get(&mut self) -> io::Result<&Key> {
        self.server.check().map(|_| &self.key)
    }
}

/// A server's secret, from which all its keys follow.
#[derive(Clone, Debug)]
pub(crate) struct Keys {
    secret: hmac::Key,
    trust: Trust,
}

impl Keys {
    /// Starts a thread that gives a new key to each of the cluster's members that connects.
    pub fn offer(listener: TcpListener, me: &Identity) -> io::Result<Self> {
        let secret = hmac::Key::new(HMAC_SHA256, &rand::random::<[u8; SECRET]>());
        let keys = Self { secret, trust: me.trust().clone() };
        let runtime = runtime()?;
        listener.set_nonblocking(true)?;
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        let serve = keys.clone().serve(listener, me.clone());
        thread::Builder::new().name("keys".into()).spawn(move || runtime.block_on(serve))?;
        Ok(keys)
    }

    /// The key that `datagram` claims to be signed with, unless that has expired.
    pub fn of(&self, datagram: &[u8]) -> Option<Key> {
        let id: [u8; ID] = *datagram.get(packet::SIZE..)?.first_chunk()?;
        let expires = u32::from_be_bytes(*id.first_chunk()?);
        let is_live = seconds(SystemTime::now()) < expires;
        is_live.then(|| Key::new(id, self.derive(id, self.trust.version()).as_ref()))
    }

    fn derive(&self, id: [u8; ID], trust_version: u64) -> hmac::Tag {
        hmac::sign(&self.secret, [id, trust_version.to_be_bytes()].as_flattened())
    }

    /// Gives out the key with this `serial` number.
    async fn give(&self, serial: u32, socket: TcpStream, me: &Identity) -> io::Result<()> {
        let trust_version = self.trust.version();
        let mut tls = me.accept(socket).await?;
        let expires = seconds(tls.peer().clone().check()?);
        let id = (u64::from(expires) << 32 | u64::from(serial)).to_be_bytes();
        tls.write_all(&[&id, self.derive(id, trust_version).as_ref()].concat()).await?;
        tls.shutdown().await
    }

    async fn serve(self, listener: tokio::net::TcpListener, me: Identity) {
        let permits = Arc::new(Semaphore::new(Share::Handshakes.at_most(MAX_HANDSHAKES)));
        let mut serial = 0u32;
        loop {
            let permit = permits.clone().acquire_owned().await;
            let Ok((socket, from)) = listener.accept().await else {
                sleep(KEY_EXCHANGE_TIMEOUT / 10).await;
                continue;
            };
            serial = serial.wrapping_add(1);
            let (keys, me) = (self.clone(), me.clone());
            tokio::spawn(async move {
                let result = timeout(KEY_EXCHANGE_TIMEOUT, keys.give(serial, socket, &me)).await;
                tracing::debug!(%from, ?result, "asked for a key");
                drop(permit);
            });
        }
    }
}

/// Unix time, which stops in 2106.
fn seconds(time: SystemTime) -> u32 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs().try_into().unwrap_or(u32::MAX)
}

pub(crate) fn runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}

/// Bug 1151.
#[test]
fn a_server_takes_a_key_only_until_the_expiry_in_its_id() {
    let keys = Keys { secret: hmac::Key::new(HMAC_SHA256, &[7; SECRET]), trust: Trust::new("") };
    let opens = |expires: u32| {
        let id = (u64::from(expires) << 32).to_be_bytes();
        let datagram = Key::new(id, keys.derive(id, 0).as_ref()).sign(vec![0; packet::SIZE]);
        keys.of(&datagram).is_some_and(|key| key.open(&datagram).is_some())
    };
    let now = seconds(SystemTime::now());
    assert_eq!([now - 1, now + 3600].map(opens), [false, true]);
}
