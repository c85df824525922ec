//! Founding a lab, and starting and ending its processes.

use std::{
    fs::{self, File},
    net::{TcpStream, UdpSocket},
    os::fd::OwnedFd,
    path::Path,
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::{Context, anyhow, bail, ensure};
use serde::Deserialize;
use tally_clock::{Fault, Reference};
use tally_directory::placement::voters_for;
use tally_security::Subject;
use tally_server::{Config, DiskFaults};
use tally_types::NodeId;

use crate::{
    Lab, Manifest, Node, Partition, Process, State, TimeServer, in_parallel, manifest,
    ports::{Block, MAX_NODES},
    retry,
};

/// Voters in a range, and also the most founders and time servers.
const REPLICAS: u16 = 5;
/// How long a node may take to recover its data, and a cluster to serve.
const PATIENCE: Duration = Duration::from_secs(180);
/// How long to wait for a node to end, when waiting longer would gain little.
const GRACE: Duration = Duration::from_secs(5);

/// The shape of a lab. What is left out keeps its value, or in a new lab takes the default.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// 5 by default. An existing lab can only grow.
    pub nodes: Option<u16>,
    /// 5 by default, or one for each node if there are fewer. Fixed once the lab exists.
    pub zones: Option<u16>,
    /// The round trip between zones; 2 ms by default.
    pub zone_rtt: Option<Duration>,
    /// Every clock's ε; 4 ms by default.
    pub uncertainty: Option<Duration>,
    /// For each node; by default a share of half the machine's memory.
    pub memory_mib: Option<usize>,
    /// How long users' own keys keep their old versions; an hour by default.
    pub retention: Option<Duration>,
    /// TLS and tokens, from now on. The lab must be new or down.
    pub secure: bool,
    /// More flags for each node that starts from now on.
    pub flags: Vec<String>,
}

impl Lab {
    /// Founds a cluster, or resumes the one in the directory with all faults ended. Returns once
    /// every node is ready, and every range has a leader and all its voters.
    pub fn up(&self, options: Options) -> anyhow::Result<Manifest> {
        options.validate()?;
        fs::create_dir_all(&self.dir)
            .with_context(|| format!("cannot create {}", self.dir.display()))?;
        let _lock = self.take_lock()?;
        let (mut manifest, sockets) = self.claim(&options)?;
        manifest.reshape(options)?;
        let was_down = !sockets.is_empty();
        let result = self.bring_up(&mut manifest, sockets);
        if result.is_err() && was_down {
            manifest.end_processes()?;
        }
        result.map(|()| manifest)
    }

    /// Ends every process of the lab, paused ones too. The data stays.
    pub fn down(&self) -> anyhow::Result<()> {
        self.lock()?.1.end_processes()
    }

    /// Starts a dead node on whatever its data directory holds. Returns once it listens.
    /// A node that is running is left as it is.
    pub fn start(&self, id: NodeId) -> anyhow::Result<()> {
        // One that looks alive may be on its way out, after a `SIGTERM`.
        let _ = self.manifest()?.node(id)?.process.wait(GRACE);
        let (lock, mut manifest) = self.lock()?;
        match manifest.node(id)?.process.state() {
            State::Dead => self.launch(&mut manifest, &[id], Vec::new())?,
            State::Paused => bail!("node {id} is paused, not dead"),
            State::Running => {}
        }
        drop(lock);
        manifest.await_listening(manifest.node(id)?)
    }

    /// Starts a new node, by default in the next zone in turn. Returns once it listens.
    pub fn add(&self, zone: Option<u16>) -> anyhow::Result<NodeId> {
        let (lock, mut manifest) = self.lock()?;
        ensure!(manifest.nodes.len() < MAX_NODES.into(), "a lab has {MAX_NODES} nodes at most");
        let zones = 1..=manifest.zones;
        ensure!(zone.is_none_or(|it| zones.contains(&it)), "the zones are 1 to {}", zones.end());
        let id = manifest.push_node(zone);
        self.launch(&mut manifest, &[id], Vec::new())?;
        drop(lock);
        manifest.await_listening(manifest.node(id)?).map(|()| id)
    }

    /// The manifest, which nobody else will change while the file is held.
    pub(crate) fn lock(&self) -> anyhow::Result<(File, Manifest)> {
        ensure!(Manifest::exists(&self.dir), "no lab in {}", self.dir.display());
        Ok((self.take_lock()?, self.settled()?))
    }

    fn settled(&self) -> anyhow::Result<Manifest> {
        let manifest = self.manifest()?;
        manifest.processes().try_for_each(Process::settle)?;
        Ok(manifest)
    }

    fn take_lock(&self) -> anyhow::Result<File> {
        let file = File::create(self.dir.join("lab.lock")).context("cannot lock the lab")?;
        file.lock()?;
        Ok(file)
    }

    /// The lab's manifest, old or new, and its time servers' sockets if it had to claim its ports.
    fn claim(&self, options: &Options) -> anyhow::Result<(Manifest, Vec<UdpSocket>)> {
        if !Manifest::exists(&self.dir) {
            return Manifest::create(&self.dir, options);
        }
        let mut manifest = self.settled()?;
        if manifest.processes().any(|process| process.state() != State::Dead) {
            return Ok((manifest, Vec::new()));
        }
        let sockets;
        (manifest.ports, sockets) = Block::claim(Some(manifest.ports), manifest.founders())?;
        manifest.lay_out();
        // Catches up with the wall clock, but never follows it backwards.
        manifest.reference = manifest.reference.max(Reference::from_wall_clock());
        Ok((manifest, sockets))
    }

    fn bring_up(&self, manifest: &mut Manifest, sockets: Vec<UdpSocket>) -> anyhow::Result<()> {
        manifest.enforce()?;
        if !manifest.founded {
            manifest.found()?;
        }
        ensure!(
            manifest.nodes.iter().any(|node| holds_files(&node.data_dir)),
            "no node has any data left; for a new cluster, use an empty directory"
        );
        manifest.processes().try_for_each(Process::resume)?;
        let dead = manifest.nodes.iter().filter(|node| node.process.state() == State::Dead);
        let dead: Vec<_> = dead.map(|node| node.id).collect();
        self.launch(manifest, &dead, sockets)?;
        manifest.await_serving()?;
        manifest.make_tokens()
    }

    /// Starts these nodes, and any dead time server: on one of `sockets`, if it is given one.
    fn launch(
        &self,
        manifest: &mut Manifest,
        nodes: &[NodeId],
        sockets: Vec<UdpSocket>,
    ) -> anyhow::Result<()> {
        manifest.save()?;
        let mut sockets = sockets.into_iter();
        for index in 0..manifest.time_servers.len() {
            let server = &manifest.time_servers[index];
            if server.process.state() == State::Dead {
                let socket = sockets.next().map_or_else(|| UdpSocket::bind(server.address), Ok);
                let socket = socket.context("the lab's ports are taken; `lab up` finds others")?;
                manifest.time_servers[index].process = self.serve_time(manifest, server, socket)?;
                manifest.save()?;
            }
        }
        for &id in nodes {
            let mut command = Command::new(&self.binary);
            command.args(["start", "--config"]).arg(manifest.config_path(id));
            command.args(&manifest.flags).stdin(Stdio::null());
            manifest.node_mut(id)?.process = Process::spawn(command, &manifest.log(id))?;
            manifest.save()?;
        }
        Ok(())
    }

    fn serve_time(
        &self,
        manifest: &Manifest,
        server: &TimeServer,
        socket: UdpSocket,
    ) -> anyhow::Result<Process> {
        let mut command = Command::new(&self.binary);
        command.args(["time-server", "--socket-on-stdin", "--source", "reference"]);
        command.arg("--boot-time").arg(manifest.reference.boot.to_string());
        if let Some(certs) = manifest.certs(Subject::TimeServer) {
            command.arg("--certs").arg(certs);
        }
        command.arg("--faults").arg(manifest.clocks_path()).stdin(OwnedFd::from(socket));
        Process::spawn(command, &manifest.dir.join(format!("logs/time{}.log", server.zone)))
    }
}

impl Options {
    fn validate(&self) -> anyhow::Result<()> {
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
    fn create(dir: &Path, options: &Options) -> anyhow::Result<(Self, Vec<UdpSocket>)> {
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
        let half_of_memory = (nix::sys::sysinfo::sysinfo()?.ram_total() >> 21) as usize;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let mut manifest = Self {
            nodes: Vec::new(),
            security: None,
            flags: Vec::new(),
            time_servers: (1..=zones.min(REPLICAS)).map(time_server).collect(),
            cluster: format!("lab-{:016x}", rand::random::<u64>()),
            zones,
            zone_rtt: Duration::from_millis(2),
            uncertainty: Duration::from_millis(4),
            retention: Config::default().retention,
            memory_mib: (half_of_memory / usize::from(nodes)).clamp(128, 4096),
            cores: cores.div_ceil(nodes.into()).max(2) as u16,
            partition: Partition::default(),
            reference: Reference::from_wall_clock(),
            dir: dir.canonicalize()?,
            boot_id: manifest::boot_id()?,
            ports,
            founded: false,
        };
        manifest.grow_to(nodes);
        Ok((manifest, sockets))
    }

    /// Takes the options, and ends every fault.
    fn reshape(&mut self, options: Options) -> anyhow::Result<()> {
        let existing = self.nodes.len() as u16;
        let nodes = options.nodes.unwrap_or(existing);
        ensure!(nodes >= existing, "this lab has {existing} nodes, and cannot shrink");
        let same_zones = options.zones.is_none_or(|zones| zones.min(existing) == self.zones);
        ensure!(same_zones, "this lab has {} zones, and that cannot change", self.zones);
        self.zone_rtt = options.zone_rtt.unwrap_or(self.zone_rtt);
        self.uncertainty = options.uncertainty.unwrap_or(self.uncertainty);
        self.memory_mib = options.memory_mib.unwrap_or(self.memory_mib);
        if !options.flags.is_empty() {
            self.flags = options.flags;
        }
        if options.secure && self.security.is_none() {
            self.make_secure()?;
        }
        self.retention = options.retention.unwrap_or(self.retention);
        self.grow_to(nodes);
        self.partition = Partition::default();
        for node in &mut self.nodes {
            (node.clock, node.disk) = (Fault::none(self.uncertainty), DiskFaults::default());
        }
        self.config(&self.nodes[0], &self.nodes).validate()
    }

    fn grow_to(&mut self, nodes: u16) {
        while self.nodes.len() < nodes.into() {
            self.push_node(None);
        }
    }

    /// The first node of each zone, in five zones at most. Each has a time server beside it.
    fn founders(&self) -> u16 {
        self.zones.min(REPLICAS)
    }

    fn found(&mut self) -> anyhow::Result<()> {
        let founders = &self.nodes[..self.founders().into()];
        in_parallel(founders, |node| {
            // No node has ever run, so this can only be left from a founding that was cut short.
            if node.data_dir.exists() {
                fs::remove_dir_all(&node.data_dir)?;
            }
            tally_server::init(self.config(node, founders))
        })?;
        self.founded = true;
        self.save()
    }

    pub(crate) fn processes(&self) -> impl Iterator<Item = Process> {
        let servers = self.time_servers.iter().map(|server| server.process);
        self.nodes.iter().map(|node| node.process).chain(servers)
    }

    /// Nodes first, since the time servers hold the lab's claim on its ports.
    fn end_processes(&self) -> anyhow::Result<()> {
        let nodes = in_parallel(&self.nodes, |node| node.process.stop(GRACE));
        in_parallel(&self.time_servers, |server| server.process.kill()).and(nodes)
    }

    fn await_listening(&self, node: &Node) -> anyhow::Result<()> {
        self.await_unless_dead(std::slice::from_ref(node), || {
            let mut ports = [node.http, node.grpc, node.peer].into_iter();
            let connected = ports.try_for_each(|port| TcpStream::connect(port).map(drop));
            connected.with_context(|| format!("node {} does not listen", node.id))
        })
    }

    fn await_serving(&self) -> anyhow::Result<()> {
        self.await_unless_dead(&self.nodes, || {
            for node in &self.nodes {
                ensure!(node.is_ready(), "node {} is not ready", node.id);
            }
            let Nodes { nodes } = self.nodes[0].get("/v1/nodes")?;
            ensure!(nodes.len() >= self.nodes.len(), "the directory does not know every node");
            let staying =
                |zone| nodes.iter().filter(move |it| it.zone == zone && it.duty == "serve");
            let voters = voters_for((1..=self.zones).map(|zone| staying(zone).count()));
            let Ranges { ranges } = self.nodes[0].get("/v1/ranges")?;
            let whole = |range: &Range| range.leader.is_some() && range.replicas.len() >= voters;
            ensure!(!ranges.is_empty() && ranges.iter().all(whole), "a range is not whole");
            Ok(())
        })
    }

    /// Waits until `check` passes, but gives up at once if one of the `nodes` dies.
    fn await_unless_dead(
        &self,
        nodes: &[Node],
        check: impl Fn() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let dead = || nodes.iter().find(|node| node.process.state() == State::Dead);
        retry(PATIENCE, || if dead().is_some() { Ok(()) } else { check() })
            .with_context(|| format!("gave up waiting; see {}/logs", self.dir.display()))?;
        dead().map_or(Ok(()), |node| Err(self.last_words(node.id)))
    }

    fn last_words(&self, id: NodeId) -> anyhow::Error {
        let path = self.log(id);
        let log = fs::read_to_string(&path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(8)..].join("\n");
        anyhow!("node {id} has died. {} ends:\n{tail}", path.display())
    }
}

/// Part of the answer to `GET /v1/nodes`.
#[derive(Deserialize)]
struct Nodes {
    nodes: Vec<Member>,
}

#[derive(Deserialize)]
struct Member {
    zone: u16,
    duty: String,
}

/// Part of the answer to `GET /v1/ranges`.
#[derive(Deserialize)]
struct Ranges {
    ranges: Vec<Range>,
}

#[derive(Deserialize)]
struct Range {
    replicas: Vec<NodeId>,
    leader: Option<NodeId>,
}

fn holds_files(dir: &Path) -> bool {
    fs::read_dir(dir).is_ok_and(|mut entries| entries.next().is_some())
}
