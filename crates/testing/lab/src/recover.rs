//! The whole of `tallydb recover`, on a lab.

use std::{collections::BTreeSet, fs};

use anyhow::{Context, ensure};
use tally_client::{GatePass, PartialImport, Verification, with_retries};
use tally_recovery::{Orders, Plan};
use tally_server::recover;
use tally_types::NodeId;

use crate::{Lab, Manifest, Options, in_parallel, ports::MAX_NODES};

const CROSS_CHECK_BYTES: usize = 64 << 20;

impl Lab {
    /// Makes a new cluster of the disks of all nodes but the `lost` ones, which start empty. So do
    /// `added` new nodes, if this is a cluster of one. Every fault ends, and a secure lab gets new tokens.
    ///
    /// Returns once the cluster serves, or has been found torn. If this is cut short, call it again.
    pub fn recover(
        &self,
        lost: &[NodeId],
        added: u16,
    ) -> anyhow::Result<(Plan, Verification, Option<PartialImport>)> {
        let (_lock, before) = self.lock()?;
        lost.iter().try_for_each(|id| before.node(*id).map(drop))?;
        let nodes = (before.nodes.len() as u16).saturating_add(added);
        ensure!(nodes <= MAX_NODES, "a lab has {MAX_NODES} nodes at most");
        ensure!(added == 0 || before.nodes.len() == 1, "--add is only for a lab of one node");
        // Together, so that no replica falls behind and has to be copied again.
        in_parallel(&before.nodes, |node| node.process.kill())?;

        let (mut manifest, sockets) = self.claim(&Options::default())?;
        manifest.reshape(Options::default())?;
        let plan = manifest.relabel(Orders {
            lost: BTreeSet::from_iter(lost.iter().copied()),
            added: (nodes - added + 1..=nodes).map(NodeId).collect(),
        })?;
        manifest.cluster.clone_from(&plan.cluster);
        manifest.security.iter_mut().for_each(|security| security.tokens.clear());
        (0..added).for_each(|_| _ = manifest.push_node(None));
        manifest.lay_out();

        let all = Vec::from_iter(manifest.nodes.iter().map(|node| node.id));
        self.launch(&mut manifest, &all, sockets)?;
        manifest.nodes.iter().try_for_each(|node| manifest.await_listening(node))?;
        manifest.make_tokens()?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let verification = runtime.block_on(async {
            let client = manifest.connect_with(GatePass::Read).await?;
            let verification = with_retries(|| client.verify_recovery(CROSS_CHECK_BYTES)).await?;
            anyhow::Ok((verification, with_retries(|| PartialImport::of(&client)).await?))
        });
        let logs = || format!("cannot verify the new cluster; see {}/logs", self.dir.display());
        let (verification, import) = verification.with_context(logs)?;
        if let Verification::Open(..) = verification {
            manifest.await_serving()?;
        }
        Ok((plan, verification, import))
    }
}

impl Manifest {
    /// Inspects, plans and applies, and then moves the lost nodes' disks aside.
    fn relabel(&self, orders: Orders) -> anyhow::Result<Plan> {
        let (lost, kept): (Vec<_>, Vec<_>) =
            self.nodes.iter().partition(|node| orders.lost.contains(&node.id));
        let configs = Vec::from_iter(kept.iter().map(|node| self.config(node, &self.nodes)));
        let inspected = configs.iter().map(recover::inspect);
        let plan = recover::plan(&inspected.collect::<Result<Vec<_>, _>>()?, &orders, None)?;
        in_parallel(&configs, |config| recover::apply(config, &plan))?;
        for disk in lost.iter().map(|node| &node.data_dir).filter(|it| it.exists()) {
            let mut names = (1..).map(|number| disk.with_extension(format!("lost-{number}")));
            fs::rename(disk, names.find(|name| !name.exists()).expect("there is always another"))?;
        }
        Ok(plan.plan)
    }
}
