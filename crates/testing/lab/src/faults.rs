//! Faults of processes, the network and disks.

use std::{fs, io::ErrorKind, time::Duration};

use anyhow::ensure;
use tally_server::{DiskFaults, NetworkFaults};
use tally_types::{NodeId, Set};

use crate::{Distance, Lab, Manifest, Partition, Process, State, in_parallel, retry};

/// How long a node gets to transfer its leases and end.
const GRACE_PERIOD: Duration = Duration::from_secs(20);
/// How long a running node gets to take a fault. It may still be starting.
const FAULT_TIMEOUT: Duration = Duration::from_secs(30);

/// The links from each of `from` to each of `to`, and unless `one_way`, those back.
pub fn links_between(from: &[NodeId], to: &[NodeId], one_way: bool) -> Vec<(NodeId, NodeId)> {
    let there = from.iter().flat_map(|from| to.iter().map(move |to| (*from, *to)));
    let back = there.clone().map(|(from, to)| (to, from)).filter(|_| !one_way);
    there.chain(back).collect()
}

impl Lab {
    /// Asks a node to transfer its leases and end. Returns once it has.
    pub fn stop(&self, id: NodeId) -> anyhow::Result<()> {
        self.process(id)?.stop(GRACE_PERIOD)
    }

    /// Ends a node with `SIGKILL`.
    pub fn kill(&self, id: NodeId) -> anyhow::Result<()> {
        self.process(id)?.kill()
    }

    /// Ends a node as a loss of power would, but for its unsynced writes: it is killed, and loses its
    /// boot token. The node may be dead already.
    pub fn power_off(&self, id: NodeId) -> anyhow::Result<()> {
        let (_lock, manifest) = self.lock()?;
        let is_elsewhere = manifest.flags.iter().any(|flag| flag.starts_with("--runtime-dir"));
        ensure!(
            !is_elsewhere,
            "this lab's nodes keep their boot tokens where `--runtime-dir` says"
        );
        manifest.node(id)?.process.kill()?;
        match fs::remove_file(manifest.boot_token(id)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => Ok(removed?),
        }
    }

    /// Pauses a node with `SIGSTOP`. Its sockets stay open, and fill.
    pub fn pause(&self, id: NodeId) -> anyhow::Result<()> {
        self.live_process(id)?.pause()
    }

    /// Resumes a paused node.
    pub fn resume(&self, id: NodeId) -> anyhow::Result<()> {
        self.live_process(id)?.resume()
    }

    /// Replaces the partition in force. A single side is cut off from all the other nodes.
    pub fn partition(&self, mut partition: Partition) -> anyhow::Result<()> {
        let (_lock, mut manifest) = self.lock()?;
        let mut listed = Set::default();
        for &id in partition.sides.iter().flatten() {
            manifest.node(id)?;
            ensure!(listed.insert(id), "node {id} is listed twice");
        }
        if partition.sides.len() == 1 {
            let ids = manifest.nodes.iter().map(|node| node.id);
            partition.sides.push(ids.filter(|id| !listed.contains(id)).collect());
        }
        manifest.partition = partition;
        manifest.enforce()
    }

    /// Breaks `links`, besides any that are broken already. Each is from its sending end to its
    /// receiving end.
    pub fn break_links(
        &self,
        links: impl IntoIterator<Item = (NodeId, NodeId)>,
    ) -> anyhow::Result<()> {
        let (_lock, mut manifest) = self.lock()?;
        for (from, to) in links {
            manifest.node(from).and(manifest.node(to))?;
            ensure!(from != to, "node {from} is at both ends of a link");
            manifest.broken_links.insert((from, to));
        }
        manifest.enforce()
    }

    /// Ends the partition, and mends every broken link. Other faults stay.
    pub fn heal(&self) -> anyhow::Result<()> {
        let (_lock, mut manifest) = self.lock()?;
        (manifest.partition, manifest.broken_links) = Default::default();
        manifest.enforce()
    }

    /// Sets the round trip between each zone of one group and each zone of another.
    pub fn distance(&self, from: &[u16], to: &[u16], round_trip: Duration) -> anyhow::Result<()> {
        let (_lock, mut manifest) = self.lock()?;
        for zone in from.iter().chain(to) {
            ensure!(
                manifest.nodes.iter().any(|node| node.zone == *zone),
                "no node is in zone {zone}"
            );
        }
        for (a, b) in from.iter().flat_map(|&a| to.iter().map(move |&b| (a, b))) {
            ensure!(a != b, "zone {a} is in both groups");
            let zones = [a.min(b), a.max(b)];
            manifest.distances.retain(|distance| distance.zones != zones);
            manifest.distances.push(Distance { zones, round_trip });
        }
        manifest.enforce()
    }

    /// Replaces the faults of a node's disk.
    pub fn disk(&self, id: NodeId, faults: DiskFaults) -> anyhow::Result<()> {
        let (_lock, mut manifest) = self.lock()?;
        manifest.node_mut(id)?.disk = faults;
        manifest.enforce()
    }

    fn process(&self, id: NodeId) -> anyhow::Result<Process> {
        Ok(self.manifest()?.node(id)?.process)
    }

    fn live_process(&self, id: NodeId) -> anyhow::Result<Process> {
        let process = self.process(id)?;
        ensure!(process.state() != State::Dead, "node {id} is dead");
        Ok(process)
    }
}

impl Manifest {
    /// Saves the faults, and tells the running nodes. The others find them in their configuration
    /// files, when they start or resume.
    pub(crate) fn enforce(&self) -> anyhow::Result<()> {
        self.save()?;
        in_parallel(&self.nodes, |node| {
            let faults = self.faults(node);
            retry(FAULT_TIMEOUT, || match node.process.state() {
                State::Dead | State::Paused => Ok(()),
                State::Running => {
                    node.put(NetworkFaults::PATH, &faults.network)?;
                    node.put(DiskFaults::PATH, faults.disk)
                }
            })
        })
    }
}
