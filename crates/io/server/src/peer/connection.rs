//! One connection to another node, and the lab's faults on it.

use std::{
    io,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use futures::{FutureExt, Stream, StreamExt};
use parking_lot::RwLock;
use serde::{Serialize, de::DeserializeOwned};
use socket2::{SockRef, Socket, TcpKeepalive};
use tally_client::grpc::{QUICK_RESEND, tune_for_latency};
use tally_clock::Timer;
use tally_node::ClusterId;
use tally_types::Member;
use tokio::{
    io::{AsyncWriteExt, ReadHalf, WriteHalf},
    net::TcpStream,
};

use super::{
    claim::Claim,
    codec,
    link::{self, Link},
};
use crate::{NetworkFaults, sent::Sent};

/// One write carries messages until it is this large.
const WRITE_SIZE: usize = 256 << 10;
/// A connection whose data goes unacknowledged for this long is dropped. Dialling again is much
/// quicker, once a partition heals, than waiting out TCP's back-off.
const UNACKED_TIMEOUT: Duration = Duration::from_secs(3);
/// Delayed messages are written at most this often, so that a busy link does not wake for each.
const DELAY_GRAIN: Duration = Duration::from_micros(100);

/// Sets the options that every peer socket has.
pub fn tune(socket: &TcpStream) -> io::Result<()> {
    tune_for_latency(socket, QUICK_RESEND)?;
    let socket = SockRef::from(socket);
    socket.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(5 * UNACKED_TIMEOUT).with_interval(UNACKED_TIMEOUT),
    )?;
    socket.set_tcp_user_timeout(Some(UNACKED_TIMEOUT))
}

/// The way to one other node.
#[derive(Clone)]
pub struct Path {
    pub remote: Member,
    pub claim: Arc<Claim>,
    pub crosses_zones: bool,
    pub faults: Arc<RwLock<NetworkFaults>>,
    /// If this node did not know its cluster's id at the handshake: that id, and the other node's.
    pub unchecked: Option<(Arc<OnceLock<ClusterId>>, Option<ClusterId>)>,
}

impl Path {
    /// Takes over a socket on which hellos have been exchanged.
    pub fn attach(self, mut socket: Link) -> io::Result<(Incoming, Outgoing)> {
        let options = SockRef::from(&*link::socket(&mut socket)).try_clone()?;
        let (read, write) = tokio::io::split(socket);
        let incoming = Incoming { reader: codec::Reader::new(read), options, path: self.clone() };
        Ok((incoming, Outgoing { socket: write, path: self }))
    }

    /// Fails if the handshake would have to be made again to know who is at the other end.
    fn check(&self) -> io::Result<()> {
        if let Some((own, theirs)) = &self.unchecked
            && own.get().is_some_and(|own| Some(*own) != *theirs)
        {
            return Err(codec::invalid("the connection is from before this node knew its cluster"));
        }
        self.claim.check()
    }

    /// How long a message takes to get there; `None` if it never does.
    fn delay(&self) -> Option<Duration> {
        let faults = self.faults.read();
        let delay =
            if self.crosses_zones { faults.delay_to(self.remote.zone) } else { Duration::ZERO };
        (!faults.drop_to.contains(&self.remote.id)).then_some(delay)
    }
}

pub struct Incoming {
    reader: codec::Reader<ReadHalf<Link>>,
    /// The same socket, which the reader hides.
    options: Socket,
    path: Path,
}

impl Incoming {
    /// See [`codec::Reader::buffered`].
    pub fn buffered(&self) -> usize {
        self.reader.buffered()
    }

    /// Waits for the next message that no fault drops.
    pub async fn next<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            let message = self.reader.next().await?;
            self.path.check()?;
            self.path.claim.renew(Instant::now())?;
            // With no data going the other way, Linux would send a packet to acknowledge each
            // message. It forgets this option whenever the connection has been quiet.
            self.options.set_tcp_quickack(false)?;
            if !self.path.faults.read().drop_from.contains(&self.path.remote.id) {
                return Ok(message);
            }
        }
    }
}

pub struct Outgoing {
    socket: WriteHalf<Link>,
    path: Path,
}

impl Outgoing {
    /// Tells how long a lab delays each message, which can change at any time.
    pub fn lab_delay(&self) -> Box<dyn Fn() -> Duration + Send> {
        let path = self.path.clone();
        Box::new(move || path.delay().unwrap_or_default())
    }

    /// Sends messages, in order and as many to a write as are due, until `queue` ends.
    pub async fn send_all<T: Serialize>(
        mut self,
        mut queue: impl Stream<Item = Sent<T>> + Unpin,
    ) -> io::Result<()> {
        let mut timer = Timer::default();
        let mut bytes = Vec::new();
        let mut held = None;
        let mut last_write = Instant::now();
        loop {
            let first = if held.is_some() { held.take() } else { queue.next().await };
            let Some(Sent { at, message }) = first else { return self.socket.shutdown().await };
            // A frozen process's kernel goes on taking data, so no read or write would fail.
            self.path.check()?;
            let Some(delay) = self.path.delay() else { continue };
            codec::append(&message, &mut bytes)?;
            drop(message);
            if !delay.is_zero() {
                timer.sleep_until((at + delay).max(last_write + DELAY_GRAIN)).await?;
            }
            last_write = Instant::now();
            while bytes.len() < WRITE_SIZE
                && let Some(Some(next)) = queue.next().now_or_never()
            {
                if !delay.is_zero() && next.at + delay > last_write {
                    held = Some(next);
                    break;
                }
                codec::append(&next.message, &mut bytes)?;
            }
            self.socket.write_all(&bytes).await?;
            self.socket.flush().await?;
            bytes.clear();
            bytes.shrink_to(2 * WRITE_SIZE);
        }
    }
}
