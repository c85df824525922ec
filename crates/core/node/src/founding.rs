//! Giving a store to a new cluster, as `init` and `recover` do while no node runs on it.
//!
//! Either command [mints](mint) a name that no cluster has had, so one name has one history. The
//! store's ranges then gather their other voters (see [`tally_range::Adoption`]).

use tally_range::RangeState;
use tally_storage::{Engine, HardState, Log, LogPoint, LogWrite, Result, Write};
use tally_types::NodeId;

use crate::{ClusterId, rejoin::identity::EngineRecord};

/// The name of a new cluster that its operator calls `label`. `random` must be freshly drawn.
pub fn mint(label: &str, random: u128) -> String {
    format!("{label}-{random:032x}")
}

/// Writes the first ranges of the cluster `name` to an empty store. Do it on one of `voters` alone.
pub fn found(name: &str, voters: &[NodeId], log: &dyn Log, engine: &dyn Engine) -> Result<()> {
    relabel(name, RangeState::founding(voters).iter().map(RangeState::save).collect(), log, engine)
}

/// Makes `writes`, and turns the store into one of the cluster `name` that has never run.
///
/// The engine changes in one batch, and only then is the log emptied. If this is interrupted, it must
/// be called again before a node starts on the store.
pub fn relabel(
    name: &str,
    mut writes: Vec<Write>,
    log: &dyn Log,
    engine: &dyn Engine,
) -> Result<()> {
    writes.push(EngineRecord::founding(ClusterId::of(name)).save());
    engine.write(&writes)?;
    engine.flush()?;
    let emptied = log.recover()?.into_iter().flat_map(|(range, _)| {
        [LogWrite::HardState(HardState::default()), LogWrite::Reset(LogPoint::default())]
            .map(|write| (range, write))
    });
    log.write(&Vec::from_iter(emptied), true)
}
