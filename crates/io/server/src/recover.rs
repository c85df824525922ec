//! The steps of [`tally_recovery`], on the data dir of a stopped node.
//!
//! One name must have one history, so a plan must not be applied both to a store and to a copy of it.
//! [`inspect`] therefore leaves a random *nonce* in the machine's memory, where no copy of the disk has
//! it. The plan lists the nonces, and [`apply`] uses each up.

mod nonce;

use std::{collections::BTreeMap, sync::Arc, thread};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use tally_node::ClusterId;
use tally_recovery::{Applied, EarlierPlan, Inspection, Orders, Plan};
use tally_types::NodeId;

use self::nonce::NonceFile;
use crate::{
    Config, DiskFaults,
    boot_token::TokenFile,
    data_dir::DataDir,
    driver::node_config,
    mint,
    store::{DiskHealth, Store, check_formats},
};

const BEGIN_AGAIN: &str =
    "Inspect every disk again, those that have the plan too, and make a new plan";

/// An inspection, and the nonce that it left on its machine.
#[derive(Debug, Serialize, Deserialize)]
pub struct Inspected {
    /// What the store holds.
    pub inspection: Inspection,
    nonce: u128,
}

/// A plan, which is bound to the very stores that were inspected.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct BoundPlan {
    /// The plan.
    pub plan: Plan,
    nonces: BTreeMap<NodeId, u128>,
}

impl BoundPlan {
    /// Whether both were made from the same inspections and orders.
    pub fn differs_only_in_name(&self, other: &Self) -> bool {
        let renamed = Plan { cluster: other.plan.cluster.clone(), ..self.plan.clone() };
        renamed == other.plan && self.nonces == other.nonces
    }
}

/// Reads the store of a stopped node. Damaged files are salvaged as they would be at a start, and
/// nothing else in the data dir changes. The release that last ran there can run there again.
pub fn inspect(config: &Config) -> anyhow::Result<Inspected> {
    with_data_dir(config, "inspect", |dir| {
        let mut inspection = look_at(&dir, config)?;
        let has_only_a_plan = inspection.runs == 0 && inspection.founded.is_some();
        match dir.last_plan()?.filter(|plan| has_only_a_plan || !plan.is_finished) {
            // It has nothing of the new cluster's yet, so it can go into one plan with disks that the
            // last plan never reached, if its basis allows.
            Some(plan) => {
                inspection.cluster = plan.parent;
                if let Some(cluster) = inspection.founded.take_if(|_| has_only_a_plan) {
                    inspection.earlier_plan =
                        Some(EarlierPlan { cluster, basis: dir.basis(cluster) });
                }
            }
            None => ensure!(
                dir.belongs_to(&config.cluster, config.id)?,
                "it is for {}, and the settings for cluster {:?}, node {}. If it is left from a \
                 rehearsal or an earlier cluster, name this node in --lost. Otherwise correct the settings",
                dir.owner()?,
                config.cluster,
                config.id
            ),
        }
        ensure!(
            dir.owner()?.ends_with(&format!(" node {}", config.id)),
            "it is for {}",
            dir.owner()?
        );
        inspection.peers = dir.addresses()?.iter().map(|peer| peer.id).collect();
        inspection.denylist = dir.decommissioned(&inspection.cluster)?;
        Ok(Inspected { inspection, nonce: NonceFile::of(config, &dir)?.read_or_draw()? })
    })
}

/// Draws a name that begins with `label`, or else as the old one does, and plans that cluster.
pub fn plan(
    stores: &[Inspected],
    orders: &Orders,
    label: Option<&str>,
) -> anyhow::Result<BoundPlan> {
    let inspections = Vec::from_iter(stores.iter().map(|it| it.inspection.clone()));
    let parent = inspections.first().map_or("", |it| &it.cluster);
    let name = match label {
        Some(label) => mint(label)?,
        // Release 0.1.0 allowed any name.
        None => mint(label_of(parent)).or_else(|_| mint("recovered"))?,
    };
    let nonces = stores.iter().map(|it| (it.inspection.node, it.nonce)).collect();
    Ok(BoundPlan { plan: Plan::new(name, &inspections, orders)?, nonces })
}

/// Gives the store of a stopped node to the plan's cluster. The settings may have either cluster's
/// name. If this is cut short, no node starts on the store until the same call has finished the work.
pub fn apply(config: &Config, BoundPlan { plan, nonces }: &BoundPlan) -> anyhow::Result<()> {
    let Some(&nonce) = nonces.get(&NodeId(config.id)) else {
        bail!("the plan has no inspection of node {}, so that node must start empty", config.id);
    };
    with_data_dir(config, "apply the plan to", |dir| {
        let is_unfinished = dir.last_plan()?.is_some_and(|plan| !plan.is_finished);
        if dir.belongs_to(&plan.cluster, config.id)? && !is_unfinished {
            return Ok(());
        }
        let (found, nonce_file) = (look_at(&dir, config)?, NonceFile::of(config, &dir)?);
        let was_begun = is_unfinished && found.founded == Some(ClusterId::of(&plan.cluster));
        ensure!(
            was_begun || plan.is_for(&found),
            "it has changed since it was inspected: a node has run on it, or another plan was applied. \
             {BEGIN_AGAIN}"
        );
        ensure!(
            nonce_file.read()? == Some(nonce),
            "this is not the copy that was inspected, or its machine has rebooted since, or the plan was \
             applied to another copy. {BEGIN_AGAIN}"
        );
        dir.sync_if_copied()?;
        dir.begin_plan(&plan.parent)?;
        dir.add_basis(ClusterId::of(&plan.cluster), &plan.basis, found.founded)?;
        let applied = with_store(&dir, dir.clone(), config, |node, store| {
            tally_recovery::apply(plan, node, store, store.engine())
        })?;
        ensure!(applied == Applied::Done, "it has changed while it was locked");
        dir.write_inheritance(&plan.cluster, &plan.inheritance)?;
        dir.inherit_decommissioned(&plan.cluster, &plan.decommissioned)?;
        dir.relabel(&plan.cluster, &config.member())?;
        nonce_file.remove()?;
        Ok(dir.finish_plan(&plan.parent)?)
    })
}

/// A name without the digits that [`mint`] added.
fn label_of(name: &str) -> &str {
    let is_random = |end: &str| end.len() == 32 && end.bytes().all(|it| it.is_ascii_hexdigit());
    name.rsplit_once('-').filter(|(_, end)| is_random(end)).map_or(name, |(label, _)| label)
}

fn with_data_dir<T>(
    config: &Config,
    verb: &str,
    work: impl FnOnce(Arc<DataDir>) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    config.validate()?;
    let done = DataDir::open_stopped(&config.data_dir).map(Arc::new).and_then(work);
    done.with_context(|| format!("cannot {verb} {}", config.data_dir.display()))
}

/// Inspects the store, or a scratch copy of it if to open it would be to upgrade it.
fn look_at(dir: &Arc<DataDir>, config: &Config) -> anyhow::Result<Inspection> {
    let is_older = dir.is_of_older_format()?;
    check_formats(&dir.store(), is_older)?;
    let inspect = |opened| {
        with_store(dir, opened, config, |node, store| Inspection::of(node, store, store.engine()))
    };
    if !is_older {
        return inspect(dir.clone());
    }
    let copy = dir.scratch_copy().context("cannot copy its log, which is of an older format");
    let inspection = copy.map(Arc::new).and_then(inspect);
    dir.delete_scratch_copy()?;
    inspection
}

/// Does `work` on the store in `opened`, which is `dir` or a scratch copy of it.
fn with_store<T: Send>(
    dir: &DataDir,
    opened: Arc<DataDir>,
    config: &Config,
    work: impl FnOnce(&tally_node::Config, &Store) -> tally_storage::Result<T> + Send,
) -> anyhow::Result<T> {
    opened.await_closed_log()?;
    let node = node_config(config, dir, TokenFile::find(config, dir)?)?;
    let work =
        || work(&node, &Store::open(opened, config, DiskHealth::new(DiskFaults::default()))?);
    // A thread must not read from two logs.
    Ok(thread::scope(|scope| scope.spawn(work).join().expect("a panic ends the process"))?)
}

#[test]
fn a_second_recovery_makes_a_name_no_longer() {
    let name = mint("eu-payments").unwrap();
    assert_eq!(
        [&name, "eu-payments", "lab-0123abcd"].map(label_of),
        ["eu-payments", "eu-payments", "lab-0123abcd"]
    );
}
