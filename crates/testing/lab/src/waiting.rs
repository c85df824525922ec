//! Waiting for nodes to come up, and saying why they did not.

use std::{collections::BTreeSet, fs, net::TcpStream, time::Duration};

use anyhow::{Context, bail, ensure};
use tally_directory::placement::voters_for;
use tally_server::{
    RegionsSetting,
    proto::{Nodes, Range, Ranges},
};
use tally_types::NodeId;

use crate::{Manifest, Node, State, retry};

/// How long a node may take to recover its data, and a cluster to serve.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(180);

impl Manifest {
    pub(crate) fn await_listening(&self, node: &Node) -> anyhow::Result<()> {
        self.await_unless_dead(std::slice::from_ref(node), || {
            let mut ports = [node.http, node.grpc, node.peer].into_iter();
            let connected = ports.try_for_each(|port| TcpStream::connect(port).map(drop));
            connected.with_context(|| format!("node {} does not listen", node.id))
        })
    }

    pub(crate) fn await_serving(&self) -> anyhow::Result<()> {
        self.await_unless_dead(&self.nodes, || {
            let (ready, unready): (Vec<_>, Vec<_>) =
                self.nodes.iter().partition(|it| it.is_ready());
            let gateway = ready.first().context("no node is ready")?;
            let Nodes { nodes } = gateway.get("/v1/nodes")?;
            let mut expected = self.nodes.len();
            for node @ Node { id, .. } in unready {
                // The others refuse a decommissioned node, so it is never ready.
                let listed = nodes.iter().find(|it| it.id == u32::from(id.0));
                if listed.is_none() && node.is_refused() {
                    // It left before a recovery, so this directory has never heard from it.
                    expected -= 1;
                    continue;
                }
                let has_left = listed.is_some_and(|it| it.duty != "serve" && it.replicas == 0);
                ensure!(has_left, "node {id} is not ready");
            }
            ensure!(nodes.len() >= expected, "the directory does not know every node");
            let staying = |zone| {
                nodes.iter().filter(move |it| it.zone == u32::from(zone) && it.duty == "serve")
            };
            let voters = voters_for((1..=self.zones).map(|zone| staying(zone).count()));
            let Ranges { ranges, .. } = gateway.get("/v1/ranges")?;
            let whole = |range: &Range| range.leader.is_some() && range.replicas.len() >= voters;
            ensure!(!ranges.is_empty() && ranges.iter().all(whole), "a range is not whole");
            ensure!(!ranges.iter().any(|it| self.is_confined(it)), "a range is in one region");
            Ok(())
        })
    }

    /// Whether a range takes no writes, since all its voters are in one region of three or more.
    fn is_confined(&self, range: &Range) -> bool {
        let RegionsSetting(regions) = &self.regions;
        let voters = self.nodes.iter().filter(|node| range.replicas.contains(&node.id.0.into()));
        let homes = BTreeSet::from_iter(voters.map(|node| regions.of(node.zone)));
        regions.commit_in_two() && homes.len() == 1
    }

    /// Waits until `check` passes, but gives up at once if one of the `nodes` dies.
    fn await_unless_dead(
        &self,
        nodes: &[Node],
        check: impl Fn() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let dead = || nodes.iter().find(|node| node.process.state() == State::Dead);
        retry(STARTUP_TIMEOUT, || if dead().is_some() { Ok(()) } else { check() })
            .with_context(|| format!("gave up waiting; see {}/logs", self.dir.display()))?;
        dead().map_or(Ok(()), |node| bail!("node {} has died. {}", node.id, self.log_tail(node.id)))
    }

    /// The end of a node's log.
    pub fn log_tail(&self, id: NodeId) -> String {
        let path = self.log(id);
        let log = fs::read_to_string(&path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        format!("{} ends:\n{}", path.display(), lines[lines.len().saturating_sub(8)..].join("\n"))
    }
}
