//! `tallydb time-server`.

use std::{io, net::UdpSocket, os::fd::AsFd, path::PathBuf, time::Duration};

use anyhow::{Context, ensure};
use clap::ValueEnum;
use tally_clock::{Chrony, Clock, Config, Reference, Source, TimeServer};
use tally_security::{Identity, Subject};
use tally_types::{NodeId, Timestamp};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How to write the log, which goes to standard error
    #[arg(long, env = "TALLYDB_LOG_FORMAT", value_enum, default_value = "text")]
    pub log_format: tally_server::LogFormat,
    /// The UDP address to answer on
    #[arg(long, default_value = "127.0.0.1:7403", value_name = "HOST:PORT")]
    listen: String,
    /// The directory that `tallydb cert time-server` wrote. With it the server answers, and
    /// follows, only its cluster's members, and also listens for TCP on the same port
    // Gains answers that cannot be forged, a gain that was not measured. A lab's ε was 4.06 to 4.07
    // ms with it and without. Off because it needs a certificate. Turn it on whenever the nodes
    // have `certs`. See journal/security.md.
    #[arg(long, value_name = "DIR")]
    certs: Option<PathBuf>,
    /// Listen beyond loopback without --certs, so that its answers can be forged
    // Gains time for other machines with no certificate; there is nothing to measure. Off because
    // forged time breaks real-time order. Turn it on only for tests, on a network of their own. No
    // journal entry covers it.
    #[arg(long, env = "TALLYDB_INSECURE", conflicts_with = "certs")]
    insecure: bool,
    /// Where this server gets its own time
    // `reference` and `follow` gain a common time on hosts that have no chrony, a gain that was not
    // measured. Off because one machine's oscillator then defines the time, and ε grows by 200 µs a
    // second if it dies. Use them only on such hosts. See journal/clock.md.
    #[arg(long, value_enum, default_value_t = Kind::Chrony)]
    source: Kind,
    /// Claim at least this uncertainty, however good the source
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    uncertainty: Duration,
    /// For `chrony`: its command socket or address, if not the usual one
    #[arg(long, value_name = "SOCKET")]
    chrony: Option<String>,
    /// For `follow`: the time servers to follow
    #[arg(
        long,
        value_name = "HOST:PORT",
        value_delimiter = ',',
        required_if_eq("source", "follow")
    )]
    upstream: Vec<String>,
    /// For `reference`: the timestamp at which this machine booted [default: by the wall clock].
    /// Give it to keep the same time scale when the server restarts
    #[arg(long, value_name = "NANOSECONDS")]
    boot_time: Option<u64>,
    /// A lab's file of faults to apply
    // Gains clocks that fail on demand; there is nothing to measure. Off because the server then
    // lies as the file says. Only a lab should turn it on. No journal entry covers it.
    #[arg(long, hide = true)]
    faults: Option<PathBuf>,
    /// Answer on the socket that is standard input
    #[arg(long, hide = true)]
    socket_on_stdin: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Kind {
    /// This machine's chronyd, with the error bound that it keeps
    Chrony,
    /// This machine's oscillator defines the time. Servers on other machines must follow it
    Reference,
    /// Other time servers, with the round trip added to their bound
    Follow,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let identity =
        args.certs.as_ref().map(|dir| Identity::watch(dir, Subject::TimeServer, Vec::new()));
    let identity = identity.transpose()?;
    let source = args.source(identity.as_ref())?;
    let socket = if args.socket_on_stdin {
        UdpSocket::from(io::stdin().as_fd().try_clone_to_owned()?)
    } else {
        UdpSocket::bind(&args.listen)
            .with_context(|| format!("cannot listen on {}", args.listen))?
    };
    let address = socket.local_addr()?;
    ensure!(
        address.ip().is_loopback() || identity.is_some() || args.insecure,
        "{address} is beyond loopback, so it needs --certs, or else --insecure"
    );
    tracing::info!(%address, source = ?args.source, "serving time");
    let mut server = TimeServer::new(socket, source, args.uncertainty);
    if let Some(identity) = &identity {
        server = server.secured(identity).with_context(|| format!("cannot listen on {address}"))?;
    }
    if let Some(path) = args.faults {
        server = server.with_faults(path).context("cannot read the faults")?;
    }
    match server.serve()? {}
}

impl Args {
    fn source(&self, identity: Option<&Identity>) -> anyhow::Result<Source> {
        for (flag, given, kind) in [
            ("--chrony", self.chrony.is_some(), Kind::Chrony),
            ("--upstream", !self.upstream.is_empty(), Kind::Follow),
            ("--boot-time", self.boot_time.is_some(), Kind::Reference),
        ] {
            ensure!(!given || kind == self.source, "{flag} does not go with this --source");
        }
        Ok(match self.source {
            Kind::Chrony => Source::Clock(Chrony { host: self.chrony.clone() }.follow()?),
            Kind::Follow => {
                let config = Config { servers: self.upstream.clone(), ..Config::default() };
                Source::Clock(Clock::start_as(NodeId(0), &config, identity)?)
            }
            Kind::Reference => {
                let given = self.boot_time.map(|boot| Reference { boot: Timestamp(boot) });
                let reference = given.unwrap_or_else(Reference::from_wall_clock);
                tracing::info!(boot_time = reference.boot.0, "this machine defines the time");
                Source::Reference(reference)
            }
        })
    }
}
