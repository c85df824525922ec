//! What `lab up` is asked for, and the manifest that follows from it.

use std::{net::UdpSocket, path::Path, str::FromStr, time::Duration};

use anyhow::{Context, ensure};
use humantime::parse_duration;
use tally_clock::{Fault, Reference};
use tally_server::{Config, DiskFaults, RegionsSetting};
use tally_types::Regions;

use crate::{
    Manifest, Partition, Process, TimeServer, holds_files, manifest,
    ports::{Block, MAX_NODES},
};

/// Voters in a range, and also the most founders and time servers.
const REPLICAS: u16 = 5;

/// The shape of a lab. What is left out keeps its value, or in a new lab takes the default.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(about = None, long_about = None)]
pub struct Options {
    /// How many nodes [default: 5, or as before]
    #[arg(long)]
    pub nodes: Option<u16>,
    /// How many zones to deal them into [default: 5, or as before]
    #[arg(long)]
    pub zones: Option<u16>,
    /// The zones of one region, such as 1,2. Give it once for each region. A running node takes new
    /// regions when it next starts [default: all zones in one region, or as before]
    #[arg(long = "region", value_name = "ZONES")]
    pub regions: Vec<Zones>,
    /// The round trip between zones [default: 2ms, or as before]
    #[arg(long, value_parser = parse_duration)]
    pub zone_rtt: Option<Duration>,
    /// Every clock's ε, which is half its interval [default: 4ms, or as before]
    #[arg(long, value_parser = parse_duration)]
    pub uncertainty: Option<Duration>,
    /// The memory for each node to aim for [default: a share of half the machine's, up to 4096]
    #[arg(long)]
    pub memory_mib: Option<usize>,
    /// How long your own keys keep their old versions [default: 1h, or as before]
    #[arg(long, value_parser = parse_duration)]
    pub retention: Option<Duration>,
    /// Move old history to this directory, or s3://BUCKET/PREFIX, from now on
    // Gains a lab whose engines grow by 6.3 bytes a transfer, and not 72. Off as on a node, and
    // because it cannot be undone. Turn it on, or give `archive_after`, to try the archive or for
    // long runs. See journal/archive.md.
    #[arg(long, value_name = "URL", value_parser = tally_server::place::url)]
    pub archive: Option<String>,
    /// The age at which it moves, by default to DIR/archive [default: 1h, or as before]
    #[arg(long, value_parser = parse_duration)]
    pub archive_after: Option<Duration>,
    /// The time zone in which the ledger counts its days, for good, such as America/New_York [default: UTC, or as before]
    #[arg(long, value_name = "ZONE", value_parser = tally_server::calendar_of)]
    pub day_zone: Option<tally_client::Calendar>,
    /// TLS and tokens, from now on. lab.json gets the authority, and a token for each role
    // Gains a test of TLS and tokens, a gain that was not measured. Off so that any client can
    // connect with no set-up; it cost 1.8% more CPU on average. Turn it on to test access, or what
    // a real cluster runs. See journal/security.md.
    #[arg(long)]
    pub secure: bool,
    /// More flags of `tallydb start`, for nodes that start from now on [default: as before]
    #[arg(last = true)]
    pub flags: Vec<String>,
}

/// Some zones, written as `1,2`.
#[derive(Clone, Debug)]
pub struct Zones(pub Vec<u16>);

impl FromStr for Zones {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let zones = text.split(',').map(|zone| zone.trim().parse());
        zones.collect::<Result<_, _>>().map(Self).context("expected zones, such as 1,2")
    }
}

impl Options {
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        let counts = 1..=MAX_NODES;
        ensure!(counts.contains(&self.nodes.unwrap_or(1)), "a lab has 1 to {MAX_NODES} nodes");
        ensure!(counts.contains(&self.zones.unwrap_or(1)), "a lab has 1 to {MAX_NODES} zones");
        let limit = Config::default().epsilon_limit;
        let uncertainty = self.uncertainty.unwrap_or_default();
        ensure!(uncertainty < limit, "nodes serve only while uncertainty is under {limit:?}");
        Ok(())
    }
}

impl Manifest {
    pub(crate) fn create(dir: &Path, options: &Options) -> anyhow::Result<(Self, Vec<UdpSocket>)> {
        let data = dir.join("data");
        ensure!(!holds_files(&data), "{} is not empty, but there is no lab.json", data.display());
        let nodes = options.nodes.unwrap_or(REPLICAS);
        let zones = options.zones.unwrap_or(REPLICAS).min(nodes);
        let (ports, sockets) = Block::claim(None, zones.min(REPLICAS))?;
        let time_server = |zone| TimeServer {
            zone,
            process: Process::default(),
            address: ports.time_server(zone),
        };
        let machine = rustix::system::sysinfo();
        let half_of_memory = ((machine.totalram * u64::from(machine.mem_unit)) >> 21) as usize;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let mut manifest = Self {
            nodes: Vec::new(),
            security: None,
            flags: Vec::new(),
            time_servers: (1..=zones.min(REPLICAS)).map(time_server).collect(),
            cluster: String::new(),
            zones,
            regions: RegionsSetting::default(),
            zone_rtt: Duration::from_millis(2),
            distances: Vec::new(),
            uncertainty: Duration::from_millis(4),
            retention: Config::default().retention,
            day_zone: options.day_zone.as_ref().map(|calendar| calendar.zone().into()),
            archive: None,
            archive_after: None,
            memory_mib: (half_of_memory / usize::from(nodes)).clamp(128, 4096),
            cores: cores.div_ceil(nodes.into()).max(2) as u16,
            partition: Partition::default(),
            broken_links: Default::default(),
            reference: Reference::from_wall_clock(),
            dir: dir.canonicalize()?,
            boot_id: manifest::boot_id()?,
            ports,
            founded: false,
        };
        manifest.grow_to(nodes);
        Ok((manifest, sockets))
    }

    pub(crate) fn day_zone(&self) -> &str {
        self.day_zone.as_deref().unwrap_or("UTC")
    }

    /// Takes the options, and ends every fault.
    pub(crate) fn reshape(&mut self, options: Options) -> anyhow::Result<()> {
        let existing = self.nodes.len() as u16;
        let nodes = options.nodes.unwrap_or(existing);
        ensure!(nodes >= existing, "this lab has {existing} nodes, and cannot shrink");
        let day_zone = self.day_zone();
        ensure!(
            options.day_zone.as_ref().is_none_or(|wanted| wanted.zone() == day_zone),
            "this lab was founded with days in {day_zone}, and that cannot change"
        );
        let same_zones = options.zones.is_none_or(|zones| zones.min(existing) == self.zones);
        ensure!(same_zones, "this lab has {} zones, and that cannot change", self.zones);
        if !options.regions.is_empty() {
            self.set_regions(options.regions)?;
        }
        if let Some(zone_rtt) = options.zone_rtt {
            (self.zone_rtt, self.distances) = (zone_rtt, Vec::new());
        }
        self.uncertainty = options.uncertainty.unwrap_or(self.uncertainty);
        self.memory_mib = options.memory_mib.unwrap_or(self.memory_mib);
        if !options.flags.is_empty() {
            self.flags = options.flags;
        }
        if options.secure && self.security.is_none() {
            self.make_secure()?;
        }
        self.retention = options.retention.unwrap_or(self.retention);
        self.set_archive(options.archive, options.archive_after)?;
        self.grow_to(nodes);
        self.partition = Partition::default();
        self.broken_links.clear();
        for node in &mut self.nodes {
            (node.clock, node.disk) = (Fault::none(self.uncertainty), DiskFaults::default());
        }
        tally_server::Config { cluster: "lab".into(), ..self.config(&self.nodes[0], &self.nodes) }
            .validate()
    }

    fn set_regions(&mut self, regions: Vec<Zones>) -> anyhow::Result<()> {
        let lists = regions.into_iter().map(|zones| zones.0).collect();
        let regions = Regions::new(lists).context("--region")?;
        let mut listed = regions.lists().concat();
        listed.sort_unstable();
        let zones = self.zones;
        ensure!(
            listed.into_iter().eq(1..=zones),
            "the regions must have just the zones 1 to {zones}"
        );
        self.regions = RegionsSetting(regions);
        Ok(())
    }

    fn set_archive(&mut self, url: Option<String>, after: Option<Duration>) -> anyhow::Result<()> {
        match url {
            // The nodes may be started again from any other working directory.
            Some(path) if !path.contains("://") => {
                self.archive = Some(std::path::absolute(path)?.display().to_string());
            }
            url => self.archive = url.or(self.archive.take()),
        }
        let usual = self.archive.as_ref().map(|_| Config::default().archive_after);
        self.archive_after = after.or(self.archive_after).or(usual);
        Ok(())
    }

    fn grow_to(&mut self, nodes: u16) {
        while self.nodes.len() < nodes.into() {
            self.push_node(None);
        }
    }

    /// The first node of each zone, in five zones at most. Each has a time server beside it.
    pub(crate) fn founders(&self) -> u16 {
        self.zones.min(REPLICAS)
    }
}
