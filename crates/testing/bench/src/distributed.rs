//! One run from several machines.
//!
//! All are started with the same flags, and meet at the *host*, which tells each *guest* where the
//! others are. From then on all take the same steps, as a [`Team`]: each opens and reads its share of the
//! accounts, offers its share of the load, and does its share of the check. The host makes the choices,
//! and prints the one summary.
//!
//! The host's oscillator is the history's clock. Guests follow it with an interval clock, and
//! record the earliest that a request can have started and the latest that it can have ended. The
//! checker then takes one request to precede another only where that is certain.

use std::{
    fs::File,
    io::{self, Seek},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, TcpStream, UdpSocket},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tally_checker::{Team, receive, send};
use tally_clock::{Clock, Config, Drift, Reference, Source, TimeServer};
use tally_types::{Interval, NodeId, Timestamp};

use crate::{Args, WAIT_TIMEOUT, args::Choices, worker::Origin};

/// Time for the threads to start, before the first request is due.
const HEAD_START: Duration = Duration::from_millis(50);
/// The same, when the word has to reach other machines first.
const LONG_HEAD_START: Duration = Duration::from_millis(500);

/// The host's clock, as well as one machine knows it.
#[derive(Clone)]
pub struct HostClock {
    clock: Clock,
    /// The history's zero.
    zero: Timestamp,
}

impl HostClock {
    /// Bounds, in the history's nanoseconds, on the span from `start` until now, and how far the
    /// clock may be wrong.
    pub fn since(&self, start: Instant) -> Option<([u64; 2], Duration)> {
        let now = self.clock.now().interval?;
        Some((widen(now, start.elapsed(), self.zero), now.epsilon()))
    }
}

/// Bounds on a span that ends within `now`, and lasted `length` by this machine's oscillator.
fn widen(now: Interval, length: Duration, zero: Timestamp) -> [u64; 2] {
    let longest = length + length * Drift::USUAL.max_ppm / 1_000_000;
    [now.earliest - longest, now.latest].map(|time| time.0.saturating_sub(zero.0))
}

/// What a guest is told when it arrives.
#[derive(Serialize, Deserialize)]
struct Assignment {
    /// The host is machine 0.
    machine: usize,
    choices: Choices,
    flags: String,
}

/// The machines of a run, as one of them knows them. It may be the only one.
pub struct Meeting {
    pub team: Team,
    pub choices: Choices,
    /// The host's, if there are several machines.
    clock: Option<Clock>,
}

impl Meeting {
    /// Waits until every machine has come. The host's `choices` prevail.
    pub fn convene(args: &Args, choices: Choices) -> anyhow::Result<Self> {
        match (&args.listen, &args.join) {
            (Some(address), _) => Self::host(args, address, choices),
            (_, Some(address)) => Self::join(args, address),
            _ => Ok(Self { team: Team::default(), choices, clock: None }),
        }
    }

    fn host(args: &Args, address: &str, choices: Choices) -> anyhow::Result<Self> {
        let listener =
            TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        let (socket, reference) = (UdpSocket::bind(address)?, Reference::from_wall_clock());
        let server = TimeServer::new(socket, Source::Reference(reference), Duration::ZERO);
        thread::Builder::new().name("time".into()).spawn(move || server.serve())?;
        let (mut guests, mut addresses) = (Vec::new(), Vec::new());
        for machine in 1..args.machines.into() {
            let (guest, from) = listener.accept()?;
            send(&guest, &Assignment { machine, choices, flags: args.common_flags() })?;
            let port = receive(&guest).with_context(|| format!("a machine left ({from})"))?;
            addresses.push(SocketAddr::new(from.ip().to_canonical(), port));
            guests.push(guest);
        }
        guests.iter().try_for_each(|guest| send(guest, &addresses))?;
        let clock = (!guests.is_empty()).then(|| Clock::local(reference, Duration::ZERO));
        Ok(Self { team: Team::new(0, guests)?, choices, clock })
    }

    fn join(args: &Args, address: &str) -> anyhow::Result<Self> {
        let host = with_retries(|| TcpStream::connect(address));
        let host = host.with_context(|| format!("cannot reach {address}"))?;
        let Assignment { machine, choices, flags } = receive(&host)?;
        ensure!(flags == args.common_flags(), "the host has other flags: {flags}");
        let (own, hosts) = (host.local_addr()?.ip(), host.peer_addr()?.ip());
        let any: IpAddr =
            if own.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let listener = TcpListener::bind((any, 0))?;
        send(&host, &listener.local_addr()?.port())?;
        let guests: Vec<SocketAddr> = receive(&host).context("the host has left")?;

        let mut links = vec![(0, host)];
        for (other, mut address) in (1..machine).zip(guests) {
            if address.ip().is_loopback() {
                address.set_ip(hosts);
            }
            let link = TcpStream::connect(address)
                .with_context(|| format!("cannot reach another machine at {address}"))?;
            send(&link, &machine)?;
            links.push((other, link));
        }
        listener.set_nonblocking(true)?;
        for _ in machine + 1..args.machines.into() {
            let (link, _) =
                with_retries(|| listener.accept()).context("a machine did not connect")?;
            links.push((receive(&link)?, link));
        }
        links.sort_by_key(|(machine, _)| *machine);
        let team = Team::new(machine, links.into_iter().map(|(_, link)| link).collect())?;

        let config = Config { servers: vec![address.into()], ..Config::default() };
        let clock = Clock::start(NodeId(0), &config)?;
        clock.wait(WAIT_TIMEOUT).interval.context("the host's clock does not answer over UDP")?;
        Ok(Self { team, choices, clock: Some(clock) })
    }

    pub fn is_host(&self) -> bool {
        self.team.me() == 0
    }

    /// Waits for every machine's result of a step. If any has failed, all do.
    pub fn all<T: Serialize + DeserializeOwned>(
        &self,
        own: anyhow::Result<T>,
    ) -> anyhow::Result<Vec<T>> {
        match own {
            Err(error) => {
                _ = self.team.gather(Err::<T, _>(format!("{error:#}")));
                Err(error)
            }
            Ok(own) => {
                let results = self.team.gather(Ok::<_, String>(own))?.into_iter().enumerate();
                let blame = |machine, error| anyhow!("machine {machine} failed: {error}");
                results.map(|(machine, it)| it.map_err(|error| blame(machine, error))).collect()
            }
        }
    }

    /// Has the host take a step, and gives every machine the result.
    pub fn by_host<T: Serialize + DeserializeOwned>(
        &self,
        step: impl FnOnce() -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let results = self.all(self.is_host().then(step).transpose())?;
        Ok(results.into_iter().flatten().next().expect("the host has taken the step"))
    }

    /// Fixes the moment at which the load starts. The cluster's time is now about `timestamp`.
    pub fn start(&self, timestamp: Timestamp) -> anyhow::Result<Origin> {
        let Some(clock) = self.clock.clone() else {
            return Ok(Origin { instant: Instant::now() + HEAD_START, timestamp, host: None });
        };
        let now = || clock.now().interval.context("the host's clock has stopped answering");
        let zero = self.by_host(|| Ok(now()?.earliest + LONG_HEAD_START))?;
        let instant = Instant::now() + (zero - now()?.earliest);
        let timestamp = timestamp + (LONG_HEAD_START - HEAD_START);
        Ok(Origin { instant, timestamp, host: Some(HostClock { clock, zero }) })
    }

    /// Adds the guests' histories to the host's. All must be finished.
    pub fn merge_histories(&self, mut history: &File) -> io::Result<()> {
        if self.is_host() {
            for guest in (1..self.team.size()).map(|machine| self.team.link(machine)) {
                tally_checker::append(history, guest, receive(guest)?)?;
            }
        } else {
            send(self.team.link(0), &history.metadata()?.len())?;
            history.rewind()?;
            io::copy(&mut history, &mut self.team.link(0))?;
        }
        self.team.gather(()).map(drop)
    }
}

/// Tries again and again, since machines do not start at once.
fn with_retries<T>(mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => thread::sleep(Duration::from_millis(100)),
            result => return result,
        }
    }
}

#[test]
fn a_span_is_widened_by_the_clock_s_error_and_by_drift() {
    let (zero, ms) = (Timestamp(1 << 60), Duration::from_millis);
    let now = Interval::around(zero + ms(8000), ms(2));
    assert_eq!(widen(now, ms(5000), zero), [2_997_000_000, 8_002_000_000]);
    assert_eq!(widen(now, ms(7999), zero)[0], 0);
}
