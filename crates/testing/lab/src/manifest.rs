//! `lab.json`, and the configuration files that are written from it.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::Write,
    net::SocketAddr,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tally_clock::{Fault, Reference};
use tally_security::{CA_FILE, Credentials, Subject};
use tally_server::{
    ClusterDescription, Config, DiskFaults, Faults, NetworkFaults, RegionsSetting, Seed, ZoneDelay,
};
use tally_types::NodeId;

use crate::{Process, Security, ports::Block};

/// Commands given `--dir` read this file too, as a [`ClusterDescription`].
const FILE: &str = ClusterDescription::FILE;
/// The modes of a file with tokens in it, and of any other.
const PRIVATE: u32 = 0o600;
const SHARED: u32 = 0o666;

/// Everything that is known of a lab.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// In order of id, from 1.
    pub nodes: Vec<Node>,
    /// In a secure lab.
    #[serde(flatten)]
    pub security: Option<Security>,
    /// One in each of the first five zones. Every node asks them all.
    pub time_servers: Vec<TimeServer>,
    /// The cluster's name, which is random, so that no node can join the wrong lab.
    pub cluster: String,
    /// How many zones the nodes are dealt into.
    pub zones: u16,
    /// Which zones share a region. A lab of an earlier release has one region.
    #[serde(default)]
    pub regions: RegionsSetting,
    /// The round trip between zones.
    #[serde(with = "humantime_serde")]
    pub zone_rtt: Duration,
    /// The pairs of zones that have some other round trip.
    #[serde(default)]
    pub distances: Vec<Distance>,
    /// The ε of a node that has no clock fault.
    #[serde(with = "humantime_serde")]
    pub uncertainty: Duration,
    /// The memory that each node aims for.
    pub memory_mib: usize,
    /// How long users' own keys keep their old versions.
    #[serde(with = "humantime_serde")]
    pub retention: Duration,
    /// The time zone that its ledger was founded with, if any.
    #[serde(default)]
    pub day_zone: Option<String>,
    /// The archive's URL, unless it is the lab's own directory `archive`.
    #[serde(default)]
    pub archive: Option<String>,
    /// The age at which history moves to the archive, if it does.
    #[serde(default, with = "humantime_serde")]
    pub archive_after: Option<Duration>,
    /// The cores that each node claims. It stays as the lab grows, or placement would take the
    /// later nodes for smaller machines.
    pub cores: u16,
    /// More flags for `tallydb start`.
    #[serde(default)]
    pub flags: Vec<String>,
    /// The partition in force.
    pub partition: Partition,
    /// The links that are broken besides, each from its sending end to its receiving end.
    #[serde(default)]
    pub broken_links: BTreeSet<(NodeId, NodeId)>,
    /// True time, as far as this lab is concerned.
    pub reference: Reference,
    /// The directory, and the boot of the machine, that the processes were started in.
    pub(crate) dir: PathBuf,
    pub(crate) boot_id: String,
    pub(crate) ports: Block,
    /// Set before any node starts. From then on an empty data dir is a lost disk.
    pub(crate) founded: bool,
}

/// The round trip between two zones.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Distance {
    /// The lower is first.
    pub zones: [u16; 2],
    /// Each way takes half of it.
    #[serde(with = "humantime_serde")]
    pub round_trip: Duration,
}

impl Distance {
    /// The zone at the other end, if `zone` is at one.
    pub fn opposite(&self, zone: u16) -> Option<u16> {
        self.zones.into_iter().find(|other| *other != zone).filter(|_| self.zones.contains(&zone))
    }
}

/// A node of a lab.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    /// Counted from 1.
    pub id: NodeId,
    /// Counted from 1.
    pub zone: u16,
    /// Its latest process.
    #[serde(flatten)]
    pub process: Process,
    /// Where it keeps its data.
    pub data_dir: PathBuf,
    /// The file of its boot token, which a reboot would take away.
    #[serde(default)]
    pub boot_token: PathBuf,
    /// Where it serves HTTP.
    pub http: SocketAddr,
    /// Where it serves gRPC.
    pub grpc: SocketAddr,
    /// Where it serves SQL.
    pub pg: SocketAddr,
    /// Where it listens for other nodes.
    pub peer: SocketAddr,
    /// What the time servers tell it.
    pub clock: Fault,
    /// What is wrong with its disk.
    pub disk: DiskFaults,
    /// In a secure lab.
    #[serde(skip)]
    pub(crate) root: Option<Credentials>,
}

/// A time server of a lab.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TimeServer {
    /// Counted from 1.
    pub zone: u16,
    /// Its latest process.
    #[serde(flatten)]
    pub process: Process,
    /// Its UDP port.
    pub address: SocketAddr,
}

/// Groups of nodes that cannot reach each other. A node on no side reaches all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    /// The groups.
    pub sides: Vec<Vec<NodeId>>,
    /// Only what a side sends to the sides after it is lost.
    pub one_way: bool,
}

impl Partition {
    fn drops(&self, from: NodeId, to: NodeId) -> bool {
        let side = |node| self.sides.iter().position(|side| side.contains(&node));
        let sides = side(from).zip(side(to));
        sides.is_some_and(|(from, to)| from < to || (from > to && !self.one_way))
    }
}

/// A lab's nodes are their user's own processes, so they may use any directory, and any bucket if
/// they have been given a key.
fn backup_places() -> Vec<String> {
    let buckets = std::env::var_os("AWS_ACCESS_KEY_ID").map(|_| "s3://");
    ["/"].into_iter().chain(buckets).map(String::from).collect()
}

impl Manifest {
    /// An address for a program that runs beside the lab. No other lab will take its port.
    pub fn spare_address(&self) -> SocketAddr {
        self.ports.spare()
    }

    /// Reads the manifest of the lab in `dir`.
    pub fn read(dir: &Path) -> anyhow::Result<Self> {
        let path = dir.join(FILE);
        let bytes = fs::read(&path).with_context(|| format!("no lab in {}", dir.display()))?;
        let mut manifest: Self = serde_json::from_slice(&bytes)
            .with_context(|| format!("{} is damaged", path.display()))?;
        let (dir, boot_id) = (dir.canonicalize()?, boot_id()?);
        if manifest.boot_id != boot_id {
            manifest.reference = Reference::from_wall_clock();
        }
        if (&manifest.dir, &manifest.boot_id) != (&dir, &boot_id) {
            manifest.nodes.iter_mut().for_each(|node| node.process.forget());
            manifest.time_servers.iter_mut().for_each(|server| server.process.forget());
            (manifest.dir, manifest.boot_id) = (dir, boot_id);
            manifest.lay_out();
        }
        manifest.share_root()?;
        Ok(manifest)
    }

    /// The node with this id.
    pub fn node(&self, id: NodeId) -> anyhow::Result<&Node> {
        let node = self.nodes.iter().find(|node| node.id == id);
        node.with_context(|| format!("no node {id}: the lab has 1 to {}", self.nodes.len()))
    }

    /// Where old history goes, if anywhere.
    pub fn archive_url(&self) -> Option<String> {
        let own = || self.dir.join("archive").display().to_string();
        self.archive_after.map(|_| self.archive.clone().unwrap_or_else(own))
    }

    /// Where a node's output goes.
    pub fn log(&self, id: NodeId) -> PathBuf {
        self.dir.join(format!("logs/node{id}.log"))
    }

    pub(crate) fn exists(dir: &Path) -> bool {
        dir.join(FILE).exists()
    }

    pub(crate) fn node_mut(&mut self, id: NodeId) -> anyhow::Result<&mut Node> {
        self.node(id)?;
        Ok(&mut self.nodes[usize::from(id.0) - 1])
    }

    /// Lists one more node, by default in the next zone in turn.
    pub(crate) fn push_node(&mut self, zone: Option<u16>) -> NodeId {
        let id = NodeId(self.nodes.len() as u16 + 1);
        let [http, grpc, peer, pg] = self.ports.node(id);
        self.nodes.push(Node {
            id,
            zone: zone.unwrap_or((id.0 - 1) % self.zones + 1),
            process: Process::default(),
            data_dir: data_dir(&self.dir, id),
            boot_token: self.boot_token(id),
            http,
            grpc,
            pg,
            peer,
            clock: Fault::none(self.uncertainty),
            disk: DiskFaults::default(),
            root: self.nodes.first().and_then(|node| node.root.clone()),
        });
        id
    }

    /// Brings paths and addresses into line with `dir` and `ports`.
    pub(crate) fn lay_out(&mut self) {
        let ca = self.authority_dir().join(CA_FILE);
        self.security.iter_mut().for_each(|security| security.ca = ca.clone());
        let boot_tokens = Vec::from_iter(self.nodes.iter().map(|node| self.boot_token(node.id)));
        for (node, boot_token) in self.nodes.iter_mut().zip(boot_tokens) {
            (node.data_dir, node.boot_token) = (data_dir(&self.dir, node.id), boot_token);
            [node.http, node.grpc, node.peer, node.pg] = self.ports.node(node.id);
        }
        for server in &mut self.time_servers {
            server.address = self.ports.time_server(server.zone);
        }
    }

    pub(crate) fn boot_token(&self, id: NodeId) -> PathBuf {
        let (cluster, data_dir) = (self.cluster.clone(), data_dir(&self.dir, id));
        let config = Config { cluster, id: id.0, data_dir, ..Config::default() };
        config.boot_token_path().expect("a lab's directory is absolute")
    }

    pub(crate) fn config_path(&self, id: NodeId) -> PathBuf {
        self.dir.join(format!("config/node{id}.toml"))
    }

    pub(crate) fn clocks_path(&self) -> PathBuf {
        self.dir.join("config/clocks.json")
    }

    pub(crate) fn config(&self, node: &Node, seeds: &[Node]) -> Config {
        let seed = |node: &Node| Seed { id: node.id, address: node.peer.to_string() };
        Config {
            cluster: self.cluster.clone(),
            id: node.id.0,
            zone: node.zone,
            regions: Some(self.regions.clone()),
            data_dir: node.data_dir.clone(),
            peer_listen: node.peer,
            grpc_listen: node.grpc,
            http_listen: node.http,
            pg_listen: Some(node.pg),
            seeds: seeds.iter().map(seed).collect(),
            time_servers: self.time_servers.iter().map(|it| it.address.to_string()).collect(),
            memory_mib: self.memory_mib,
            retention: self.retention,
            archive: self.archive_url(),
            archive_after: self.archive_after.unwrap_or(Config::default().archive_after),
            backup_places: backup_places(),
            cores: Some(self.cores),
            certs: self.certs(Subject::Node(node.id)),
            root_token_hash: self.security.as_ref().map(|it| it.root_token.hash()),
            lab: true,
            faults: self.faults(node),
            ..Config::default()
        }
    }

    /// Both ends of a cut enforce it, so that it holds even if one of them could not be told.
    pub(crate) fn faults(&self, node: &Node) -> Faults {
        let ids = || self.nodes.iter().map(|other| other.id);
        let drops =
            |from, to| self.partition.drops(from, to) || self.broken_links.contains(&(from, to));
        let one_way = |distance: &Distance| {
            Some(ZoneDelay { zone: distance.opposite(node.zone)?, delay: distance.round_trip / 2 })
        };
        let network = NetworkFaults {
            zone_delay: self.zone_rtt / 2,
            zone_delays: self.distances.iter().filter_map(one_way).collect(),
            drop_to: ids().filter(|&to| drops(node.id, to)).collect(),
            drop_from: ids().filter(|&from| drops(from, node.id)).collect(),
        };
        Faults { network, disk: node.disk }
    }

    /// Writes `lab.json` and every file that follows from it.
    pub(crate) fn save(&self) -> anyhow::Result<()> {
        for folder in ["config", "data", "logs"] {
            fs::create_dir_all(self.dir.join(folder))?;
        }
        self.certify()?;
        let mode = if self.security.is_some() { PRIVATE } else { SHARED };
        replace(&self.dir.join(FILE), &(serde_json::to_string_pretty(self)? + "\n"), mode, true)?;
        let clocks: tally_clock::Faults = self.nodes.iter().map(|it| (it.id, it.clock)).collect();
        replace(&self.clocks_path(), &serde_json::to_string_pretty(&clocks)?, SHARED, false)?;
        self.nodes.iter().try_for_each(|node| {
            replace(
                &self.config_path(node.id),
                &self.config(node, &self.nodes).to_toml(),
                SHARED,
                false,
            )
        })
    }
}

fn data_dir(dir: &Path, id: NodeId) -> PathBuf {
    dir.join(format!("data/node{id}"))
}

pub(crate) fn boot_id() -> anyhow::Result<String> {
    Ok(fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim().to_owned())
}

/// Readers see the old contents or the new. With `sync`, so do readers after a power cut.
fn replace(path: &Path, contents: &str, mode: u32, sync: bool) -> anyhow::Result<()> {
    if fs::read(path).is_ok_and(|old| old == contents.as_bytes()) {
        return Ok(());
    }
    let temporary = path.with_extension("new");
    let write = || {
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(mode).open(&temporary)?;
        file.write_all(contents.as_bytes())?;
        if sync {
            file.sync_all()?;
        }
        fs::rename(&temporary, path)?;
        match path.parent() {
            Some(dir) if sync => File::open(dir)?.sync_all(),
            _ => Ok(()),
        }
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lost(one_way: bool) -> Vec<(u16, u16)> {
        let partition =
            Partition { sides: vec![vec![NodeId(1), NodeId(2)], vec![NodeId(3)]], one_way };
        let pairs = (1..=4).flat_map(|from| (1..=4).map(move |to| (from, to)));
        pairs.filter(|&(from, to)| partition.drops(NodeId(from), NodeId(to))).collect()
    }

    #[test]
    fn a_partition_cuts_only_between_its_sides() {
        assert_eq!(lost(false), [(1, 3), (2, 3), (3, 1), (3, 2)]);
        assert_eq!(lost(true), [(1, 3), (2, 3)]);
    }
}
