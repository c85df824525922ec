//! The handle that a node reads, and the threads that poll its time sources.

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    sync::Arc,
    thread,
    time::Duration,
};

use parking_lot::RwLock;
use tally_security::Identity;
use tally_system::resolver::resolve;
use tally_types::{Interval, NodeId, Now};

use crate::{
    Drift, Reference, Sample, Step, Tracker,
    keys::{self, FetchedKey, Key},
    packet::{Request, Response},
    uptime,
};

/// How long to wait for one answer.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(250);

/// This many first samples are taken ten times as often, since one slow exchange alone makes a wide
/// interval.
const STARTUP_SAMPLES: u32 = 10;

/// Where a clock gets its time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Config {
    /// Time servers, as `host:port`. A majority of them must agree.
    pub servers: Vec<String>,
    /// The pause between requests to each server. ε grows by the drift over the pause: 40 µs by
    /// default.
    pub poll: Duration,
    /// See [`Drift::max_ppm`].
    pub max_drift_ppm: u32,
    /// See [`Drift::silence_ppm`].
    pub silence_ppm: u32,
}

impl Default for Config {
    fn default() -> Self {
        let Drift { max_ppm: max_drift_ppm, silence_ppm } = Drift::USUAL;
        Self { servers: Vec::new(), poll: Duration::from_millis(200), max_drift_ppm, silence_ppm }
    }
}

/// An interval clock. Clones share one state, and its threads end when the last is dropped.
#[derive(Clone, Debug)]
pub struct Clock {
    tracker: Arc<RwLock<Tracker>>,
    /// Whether each source answered its last request, by its name.
    sources: Arc<RwLock<BTreeMap<String, bool>>>,
}

impl Clock {
    /// Starts asking the time servers on behalf of `node`. There is no interval until most answer.
    pub fn start(node: NodeId, config: &Config) -> io::Result<Self> {
        Self::start_as(node, config, None)
    }

    /// The same. With an `identity`, it believes only servers that the same authority has
    /// certified.
    pub fn start_as(
        node: NodeId,
        config: &Config,
        identity: Option<&Identity>,
    ) -> io::Result<Self> {
        let mut servers = config.servers.clone();
        servers.sort();
        servers.dedup();
        if servers.is_empty() {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "no time servers are given"));
        }
        let drift = Drift { max_ppm: config.max_drift_ppm, silence_ppm: config.silence_ppm };
        let clock = Self::unfed(servers.len(), drift);
        for (index, address) in servers.into_iter().enumerate() {
            let identity = identity.cloned();
            let mut link =
                Link { node, address: address.clone(), socket: None, identity, key: None };
            clock.feed(index, address, config.poll, move || link.ask())?;
        }
        Ok(clock)
    }

    /// A clock that needs no servers and reaches `epsilon` to each side of `reference`.
    /// It is true only among processes of one machine, such as those of a test.
    pub fn local(reference: Reference, epsilon: Duration) -> Self {
        let clock = Self::unfed(1, Drift { max_ppm: 0, silence_ppm: 0 });
        let at = uptime();
        let interval = Interval::around(reference.boot + Duration::from_nanos(at.0), epsilon);
        clock.tracker.write().record(0, Sample { sent: at, received: at, interval }, at);
        clock
    }

    /// Reads uptime and the interval, without a system call.
    pub fn now(&self) -> Now {
        self.read().0
    }

    /// As [`Self::now`], with the number of [steps](Step) that came before this very reading.
    pub fn read(&self) -> (Now, u64) {
        // Uptime is read under the lock, so that the next bound starts above this reading.
        let tracker = self.tracker.read();
        let uptime = uptime();
        (Now { uptime, interval: tracker.interval(uptime) }, tracker.steps())
    }

    /// The name of each source, and whether it answered its last request.
    pub fn sources(&self) -> Vec<(String, bool)> {
        self.sources.read().clone().into_iter().collect()
    }

    /// Blocks until there is an interval, or for `timeout`. Returns the last reading either way.
    pub fn wait(&self, timeout: Duration) -> Now {
        let deadline = uptime() + timeout;
        loop {
            let now = self.now();
            if now.interval.is_some() || now.uptime >= deadline {
                return now;
            }
            thread::sleep(Duration::from_millis(2));
        }
    }

    pub(crate) fn unfed(sources: usize, drift: Drift) -> Self {
        Self {
            tracker: Arc::new(RwLock::new(Tracker::new(sources, drift))),
            sources: Arc::default(),
        }
    }

    /// Gives a source a thread of its own, so that a slow one delays no other.
    pub(crate) fn feed(
        &self,
        index: usize,
        name: String,
        pause: Duration,
        mut ask: impl FnMut() -> io::Result<Sample> + Send + 'static,
    ) -> io::Result<()> {
        let tracker = Arc::downgrade(&self.tracker);
        let sources = self.sources.clone();
        sources.write().insert(name.clone(), false);
        let (mut answering, mut answers) = (true, 0u32);
        let poll = move || {
            loop {
                let result = ask();
                let Some(tracker) = tracker.upgrade() else { return };
                match &result {
                    Ok(_) if !answering => tracing::info!(name, "a time source is back"),
                    Err(error) if answering => tracing::warn!(name, %error, "a time source failed"),
                    _ => {}
                }
                answering = result.is_ok();
                sources.write().insert(name.clone(), answering);
                answers = if answering { answers.saturating_add(1) } else { 0 };
                let step = result.ok().and_then(|sample| {
                    let mut tracker = tracker.write();
                    tracker.record(index, sample, uptime())
                });
                if let Some(Step { expected, found }) = step {
                    let nanoseconds = found.middle().0.wrapping_sub(expected.middle().0);
                    let seconds = nanoseconds.cast_signed() as f64 / 1e9;
                    tracing::warn!(seconds, ?expected, ?found, "the time sources stepped");
                }
                drop(tracker);
                thread::sleep(if answers < STARTUP_SAMPLES { pause / 10 } else { pause });
            }
        };
        thread::Builder::new().name("clock".into()).spawn(poll).map(drop)
    }
}

/// The way to one time server.
struct Link {
    node: NodeId,
    address: String,
    /// Dropped on any failure, so that the name is looked up again, and a new key is got.
    socket: Option<UdpSocket>,
    identity: Option<Identity>,
    key: Option<FetchedKey>,
}

impl Link {
    fn ask(&mut self) -> io::Result<Sample> {
        match self.socket.take() {
            Some(socket) => self.exchange(socket),
            None => self.ask_any(keys::runtime()?.block_on(resolve(&self.address))?),
        }
    }

    /// Tries each of the server's addresses in turn, since it may listen on only some of them.
    fn ask_any(&mut self, addresses: impl IntoIterator<Item = SocketAddr>) -> io::Result<Sample> {
        let mut result = Err(io::ErrorKind::NotFound.into());
        for address in addresses {
            result = self.connect(address).and_then(|socket| self.exchange(socket));
            if result.is_ok() {
                break;
            }
        }
        result
    }

    /// Sends one request, and keeps the socket if it is answered.
    fn exchange(&mut self, socket: UdpSocket) -> io::Result<Sample> {
        let nonce = rand::random();
        let mut request = Request { nonce, node: self.node }.encode();
        let key = self.key.as_mut().map(FetchedKey::get).transpose()?;
        if let Some(key) = key {
            request = key.sign(request);
        }
        let sent = uptime();
        socket.send(&request)?;
        let mut buffer = [0; keys::SIZE + 1];
        while uptime() < sent + RESPONSE_TIMEOUT {
            let length = socket.recv(&mut buffer)?;
            let received = uptime();
            let datagram = &buffer[..length];
            let packet = key.map_or(Some(datagram), |key| key.open(datagram));
            if let Some(answer) = packet.and_then(Response::decode).filter(|it| it.nonce == nonce) {
                self.socket = Some(socket);
                return Ok(Sample { sent, received, interval: answer.interval });
            }
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    fn connect(&mut self, server: SocketAddr) -> io::Result<UdpSocket> {
        if let Some(identity) = &self.identity {
            match Key::fetch(&self.address, server, identity) {
                Ok(key) => self.key = Some(key),
                // The old key may be as good as ever.
                Err(_) if self.key.as_mut().is_some_and(|key| key.get().is_ok()) => {}
                Err(error) => return Err(error),
            }
        }
        let any: IpAddr = if server.is_ipv4() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        let socket = UdpSocket::bind((any, 0))?;
        socket.connect(server)?;
        socket.set_read_timeout(Some(RESPONSE_TIMEOUT))?;
        Ok(socket)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Source, TimeServer};

    #[test]
    fn a_server_is_found_behind_addresses_that_are_silent_or_refuse() {
        let [silent, closed, served] = [(); 3].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let addresses = [&silent, &closed, &served].map(|socket| socket.local_addr().unwrap());
        drop(closed);
        let source = Source::Reference(Reference::from_wall_clock());
        thread::spawn(move || TimeServer::new(served, source, Duration::ZERO).serve());

        let (node, address) = (NodeId(1), "time.example.com:7403".into());
        let mut link = Link { node, address, socket: None, identity: None, key: None };
        // A busy machine can make the server miss its deadline.
        assert!((0..20).any(|_| link.ask_any(addresses).is_ok()));
        assert_eq!(link.socket.unwrap().peer_addr().unwrap(), addresses[2]);
    }
}
