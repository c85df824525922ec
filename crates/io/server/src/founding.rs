//! `tallydb init`, which alone gives an empty data dir a cluster's first ranges.

use std::sync::Arc;

use anyhow::{Context, ensure};
use tally_ledger::{Calendar, founding_rows};
use tally_types::NodeId;

use crate::{
    Config,
    data_dir::{DataDir, Draft, Seal},
    store::{DiskHealth, Store},
};

/// The most that an operator may choose of a name, which has 128 bytes at most.
const MAX_LABEL_BYTES: usize = 64;

/// Draws the name of a new cluster that its operator calls `label`.
pub fn mint(label: &str) -> anyhow::Result<String> {
    let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_".contains(it);
    ensure!(
        (1..=MAX_LABEL_BYTES).contains(&label.len()) && label.chars().all(is_plain),
        "a cluster's name needs 1 to {MAX_LABEL_BYTES} letters, digits, `-` or `_`"
    );
    Ok(tally_node::mint(label, rand::random()))
}

/// Founds a cluster on this node's empty data dir, with its `seeds` as voters and this `calendar`, and returns the cluster's
/// name. Every node, this one included, is then [run](crate::run) with that as its `cluster`.
///
/// If the data dir holds what an equal call has founded, this changes nothing and returns that name.
pub fn init(label: &str, calendar: &Calendar, config: Config) -> anyhow::Result<String> {
    ensure!(
        config.cluster.is_empty(),
        "`cluster` is set, so this node belongs to a cluster already, and should simply be started. \
         To found a new one, take `cluster` out: `init` prints the new name"
    );
    let config = Config { cluster: mint(label)?, ..config };
    config.validate_to_serve()?;
    let (me, voters) = (NodeId(config.id), config.seed_ids());
    ensure!(voters.contains(&me), "node {me} is not a seed, so it should simply be started");
    let address = config.member().peer;
    let mut order = format!("{label}, of the voters {voters:?}, at {address}");
    if !calendar.is_default() {
        order += &format!(", with days in {}", calendar.zone());
    }
    let draft = Draft::lock(&config.data_dir, config.id, order)?;
    if DataDir::is_unused(&config.data_dir)? {
        let dir = Arc::new(draft.begin(&config.cluster)?);
        let store = Store::open(dir.clone(), &config, DiskHealth::new(config.faults.disk))?;
        tally_node::found(
            &config.cluster,
            &voters,
            founding_rows(calendar),
            &store,
            store.engine(),
        )?;
        drop(store);
        dir.renew_copy_guard(&Seal { synced: 0, address: Some(address) })?;
        draft.end(&dir, &config.cluster)?;
    }
    draft.install()?.with_context(|| {
        format!(
            "{} belongs to a cluster already. If that has never served, empty the directory and run \
             `init` again. Otherwise just start the node",
            config.data_dir.display()
        )
    })
}
