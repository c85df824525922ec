//! One run from several machines.
//!
//! All are started with the same flags. The *host* sets the cluster up, tells each *guest* which
//! share of the load is its own and when to start, and afterwards takes in their figures and
//! histories. So there is one summary, and one check of every answer that any machine got.
//!
//! The host's oscillator is the history's clock. Guests follow it with an interval clock, and
//! record the earliest that a request can have started and the latest that it can have ended. The
//! checker then takes one request to precede another only where that is certain.

use std::{
    fs::File,
    io::{self, Read, Seek, Write},
    net::{TcpListener, TcpStream, UdpSocket},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tally_clock::{Clock, Config, Drift, Reference, Source, TimeServer};
use tally_types::{Interval, NodeId, Timestamp, wire};

use crate::{Args, WAIT_TIMEOUT, args::Choices, books::Books, run::Share, worker::Origin};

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
pub struct Assignment {
    /// The host is machine 0.
    pub machine: usize,
    pub choices: Choices,
    flags: String,
}

#[derive(Serialize, Deserialize)]
struct Start {
    /// On the host's clock.
    zero: Timestamp,
    /// Roughly the same moment, on the cluster's.
    timestamp: Timestamp,
}

/// The machine that sets a run up and checks it. It may have no guests.
pub struct Host {
    guests: Vec<TcpStream>,
    reference: Reference,
}

impl Host {
    /// Waits until every guest has come.
    pub fn gather(args: &Args, choices: Choices) -> anyhow::Result<Self> {
        let mut host = Self { guests: Vec::new(), reference: Reference::from_wall_clock() };
        let Some(address) = &args.listen else { return Ok(host) };
        let listener =
            TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        let (socket, source) = (UdpSocket::bind(address)?, Source::Reference(host.reference));
        let server = TimeServer::new(socket, source, Duration::ZERO);
        thread::Builder::new().name("time".into()).spawn(move || server.serve())?;
        for machine in 1..args.machines.into() {
            let (mut guest, _) = listener.accept()?;
            send(&mut guest, &Assignment { machine, choices, flags: args.common_flags() })?;
            host.guests.push(guest);
        }
        Ok(host)
    }

    /// Tells the guests which cluster they may load.
    pub fn announce(&mut self, books: &Books) -> anyhow::Result<()> {
        self.guests.iter_mut().try_for_each(|guest| send(guest, books))
    }

    /// Waits until every guest is connected to the cluster.
    pub fn await_guests(&mut self) -> anyhow::Result<()> {
        self.guests.iter_mut().try_for_each(receive).context("a machine left before the load")
    }

    /// Fixes the moment at which the load starts. The cluster's time is now about `timestamp`.
    pub fn start(&mut self, timestamp: Timestamp) -> anyhow::Result<Origin> {
        if self.guests.is_empty() {
            return Ok(Origin { instant: Instant::now() + HEAD_START, timestamp, host: None });
        }
        let instant = Instant::now() + LONG_HEAD_START;
        let zero = self.reference.now() + LONG_HEAD_START;
        let timestamp = timestamp + (LONG_HEAD_START - HEAD_START);
        self.guests.iter_mut().try_for_each(|guest| send(guest, &Start { zero, timestamp }))?;
        let clock = Clock::local(self.reference, Duration::ZERO);
        Ok(Origin { instant, timestamp, host: Some(HostClock { clock, zero }) })
    }

    /// Waits until every guest's requests have ended, and adds what they measured to `share`.
    pub fn collect(&mut self, share: &mut Share) -> anyhow::Result<()> {
        for guest in &mut self.guests {
            share.add(receive(guest).context("cannot get a machine's figures")?);
        }
        Ok(())
    }

    /// Adds the guests' histories to the host's, which must be finished.
    pub fn merge_histories(self, history: &File) -> anyhow::Result<()> {
        for mut guest in self.guests {
            let length = receive(&mut guest)?;
            tally_checker::append(history, &mut guest, length)?;
            send(&mut guest, &())?;
        }
        Ok(())
    }
}

/// A machine that only offers load.
pub struct Guest {
    host: TcpStream,
    clock: Clock,
}

impl Guest {
    pub fn join(args: &Args, address: &str) -> anyhow::Result<(Self, Assignment)> {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        let mut host = loop {
            match TcpStream::connect(address) {
                Err(_) if Instant::now() < deadline => thread::sleep(Duration::from_millis(100)),
                result => break result.with_context(|| format!("cannot reach {address}"))?,
            }
        };
        let assignment: Assignment = receive(&mut host)?;
        ensure!(
            assignment.flags == args.common_flags(),
            "the host has other flags: {}",
            assignment.flags
        );
        let config = Config { servers: vec![address.into()], ..Config::default() };
        let clock = Clock::start(NodeId(0), &config)?;
        clock.wait(WAIT_TIMEOUT).interval.context("the host's clock does not answer over UDP")?;
        Ok((Self { host, clock }, assignment))
    }

    pub fn await_books(&mut self) -> anyhow::Result<Books> {
        receive(&mut self.host).context("the host has left, and its output says why")
    }

    /// Says that this machine is ready, and waits for the host to be.
    pub fn start(&mut self) -> anyhow::Result<Origin> {
        send(&mut self.host, &())?;
        let Start { zero, timestamp } = receive(&mut self.host).context("the host has left")?;
        let now = self.clock.now().interval.context("the host's clock has stopped answering")?;
        let host = Some(HostClock { clock: self.clock.clone(), zero });
        Ok(Origin { instant: Instant::now() + (zero - now.earliest), timestamp, host })
    }

    /// Returns once the host has it all.
    pub fn send_results(mut self, share: &Share, mut history: &File) -> anyhow::Result<()> {
        send(&mut self.host, share)?;
        send(&mut self.host, &history.metadata()?.len())?;
        history.rewind()?;
        io::copy(&mut history, &mut self.host)?;
        receive(&mut self.host)
    }
}

fn send(stream: &mut TcpStream, message: &impl Serialize) -> anyhow::Result<()> {
    let body = wire::encode(message);
    Ok(stream.write_all(&[&u32::try_from(body.len())?.to_le_bytes(), &body[..]].concat())?)
}

fn receive<T: DeserializeOwned>(stream: &mut TcpStream) -> anyhow::Result<T> {
    let (mut length, mut body) = ([0; 4], Vec::new());
    stream.read_exact(&mut length)?;
    stream.take(u32::from_le_bytes(length).into()).read_to_end(&mut body)?;
    Ok(wire::decode(&body)?)
}

#[test]
fn a_span_is_widened_by_the_clock_s_error_and_by_drift() {
    let (zero, ms) = (Timestamp(1 << 60), Duration::from_millis);
    let now = Interval::around(zero + ms(8000), ms(2));
    assert_eq!(widen(now, ms(5000), zero), [2_997_000_000, 8_002_000_000]);
    assert_eq!(widen(now, ms(7999), zero)[0], 0);
}
