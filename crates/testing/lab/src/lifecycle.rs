//! Founding a lab, and starting and ending its processes.

use std::{
    fs::{self, File},
    net::UdpSocket,
    os::fd::OwnedFd,
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use tally_clock::Reference;
use tally_security::Subject;
use tally_server::Config;
use tally_types::{MIN_VOTERS, NodeId};

use crate::{
    Lab, Manifest, Options, Process, State, TimeServer, holds_files, in_parallel,
    ports::{Block, MAX_NODES},
};

/// How long to wait for a node to end, when waiting longer would gain little.
const GRACE_PERIOD: Duration = Duration::from_secs(5);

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

    /// Starts a dead node on whatever its data dir holds. Returns once it listens. A node that is
    /// running is left as it is.
    pub fn start(&self, id: NodeId) -> anyhow::Result<()> {
        // One that looks alive may be on its way out, after a `SIGTERM`.
        let _ = self.manifest()?.node(id)?.process.wait(GRACE_PERIOD);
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
        ensure!(
            manifest.nodes.len() > 1,
            "a cluster of one node never grows; `lab recover --add 2` moves its books to more nodes"
        );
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
    pub(crate) fn claim(&self, options: &Options) -> anyhow::Result<(Manifest, Vec<UdpSocket>)> {
        if !Manifest::exists(&self.dir) {
            return Manifest::create(&self.dir, options);
        }
        let mut manifest = self.settled()?;
        if manifest.processes().any(|process| process.state() != State::Dead) {
            return Ok((manifest, Vec::new()));
        }
        let old_ports = manifest.ports;
        let sockets;
        (manifest.ports, sockets) = Block::claim(Some(old_ports), manifest.founders())?;
        manifest.lay_out();
        if manifest.ports != old_ports {
            for node in &manifest.nodes {
                tally_server::readdress(&node.data_dir, &node.peer.to_string())?;
            }
        }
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
    pub(crate) fn launch(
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

impl Manifest {
    fn found(&mut self) -> anyhow::Result<()> {
        // One voter would be a cluster of one, which never grows.
        let voters = usize::from(self.founders()).max(MIN_VOTERS).min(self.nodes.len());
        let founders = &self.nodes[..voters];
        // No node has ever run, so this can only be left from a founding that was cut short.
        if founders[0].data_dir.exists() {
            fs::remove_dir_all(&founders[0].data_dir)?;
        }
        let config = Config { cluster: String::new(), ..self.config(&founders[0], founders) };
        self.cluster =
            tally_server::init("lab", &tally_server::calendar_of(self.day_zone())?, config)?;
        // A boot token's path depends on the cluster's name.
        for index in 0..self.nodes.len() {
            self.nodes[index].boot_token = self.boot_token(self.nodes[index].id);
        }
        self.founded = true;
        self.save()
    }

    pub(crate) fn processes(&self) -> impl Iterator<Item = Process> {
        let servers = self.time_servers.iter().map(|server| server.process);
        self.nodes.iter().map(|node| node.process).chain(servers)
    }

    /// Nodes first, since the time servers hold the lab's claim on its ports.
    fn end_processes(&self) -> anyhow::Result<()> {
        let nodes = in_parallel(&self.nodes, |node| node.process.stop(GRACE_PERIOD));
        in_parallel(&self.time_servers, |server| server.process.kill()).and(nodes)
    }
}
