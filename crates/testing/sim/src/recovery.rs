//! The operator's part of a recovery, as `tallydb recover` does it on real disks.

use std::{sync::Arc, time::Duration};

use tally_client::Verification;
use tally_node::Config;
use tally_recovery::{Applied, Inspection, Orders, Plan, Refusal};
use tally_types::{Denylist, NodeId};

use crate::{Disk, World, ms};

const CROSS_CHECK_BYTES: usize = 1 << 20;
/// How long the empty nodes may take to copy their ranges.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(300);

impl World {
    /// Stops every node, makes a new cluster of the disks of all but the `lost` ones, starts it, and
    /// verifies it. If there is no plan, the nodes are left stopped, with their disks as they were.
    pub fn recover(&mut self, lost: &[u16]) -> Result<(Plan, Verification), Refusal> {
        let lost = lost.iter().copied().map(NodeId).collect();
        let plan = self.plan_recovery(&Orders { lost, ..Orders::default() })?;
        self.apply_plan(&plan);
        self.nodes().into_iter().for_each(|node| self.start(node));
        Ok((plan, self.verify_recovery()))
    }

    /// Stops every node, inspects those that `orders` does not name, and plans.
    pub fn plan_recovery(&mut self, orders: &Orders) -> Result<Plan, Refusal> {
        self.nodes().into_iter().for_each(|node| self.kill(node));
        let mut kept = self.nodes();
        kept.retain(|node| !orders.lost.contains(node) && !orders.added.contains(node));
        let inspections = Vec::from_iter(kept.into_iter().map(|node| self.inspect(node)));
        // No operator is quick enough to make two plans at one instant, or to outrun a lease.
        self.run_for(ms(5000));
        Plan::new(format!("recovered-{}", self.time()), &inspections, orders)
    }

    /// Inspects the disk of a node that is stopped.
    pub fn inspect(&mut self, node: NodeId) -> Inspection {
        let (config, disk) = self.stopped_store(node);
        let found = Inspection::of(&config, &*disk.log, &disk.engine);
        Inspection {
            denylist: disk.denylist.clone(),
            ..found.expect("a disk in memory can be read")
        }
    }

    /// Applies a plan to every disk that it was made from, and empties the others. No node is started.
    /// The world's archive becomes the new cluster's folder.
    pub fn apply_plan(&mut self, plan: &Plan) {
        for node in self.nodes() {
            if plan.stores.contains_key(&node) {
                assert_eq!(self.apply_plan_on(node, plan), Applied::Done);
            } else {
                self.swap_disk(node, Disk::default());
                self.rename(node, &plan.cluster);
            }
        }
        self.forget_logs();
        let parent = plan.inheritance.ancestors().last().map(|parent| parent.frontier.clone());
        self.archive = Arc::new(self.archive.heir(&parent.unwrap_or_default()));
        for node in self.nodes() {
            self.machine(node).archive = self.archive.clone();
        }
    }

    /// Applies a plan on a node that is stopped, and puts the new name in its file.
    pub fn apply_plan_on(&mut self, node: NodeId, plan: &Plan) -> Applied {
        let (config, disk) = self.stopped_store(node);
        let applied = tally_recovery::apply(plan, &config, &*disk.log, &disk.engine);
        let applied = applied.expect("a disk in memory does not fail");
        if applied == Applied::Done {
            self.rename(node, &plan.cluster);
            self.machine(node).disk.is_known_copy = false;
            self.machine(node).disk.denylist =
                Denylist { version: (0, 1), nodes: plan.decommissioned.clone() };
        }
        applied
    }

    /// Runs `tallydb recover verify` until it has an answer.
    pub fn verify_recovery(&mut self) -> Verification {
        let (client, limit) = (self.client(None).raw, self.time() + ADOPTION_TIMEOUT);
        loop {
            let client = client.clone();
            match self.finish(async move { client.verify_recovery(CROSS_CHECK_BYTES).await }) {
                Ok(verification) => return verification,
                Err(error) if error.is_passing() && self.time() < limit => self.run_for(ms(100)),
                Err(error) => panic!("cannot verify the recovery: {error}; {}", self.unsettled()),
            }
        }
    }

    fn stopped_store(&mut self, node: NodeId) -> (Config, &Disk) {
        let machine = self.machine(node);
        assert!(machine.node().is_none(), "node {node} is running");
        let config = Config {
            is_copy: machine.disk.is_known_copy,
            boot_token: machine.boot_token,
            ..machine.config.clone()
        };
        (config, &machine.disk)
    }
}
