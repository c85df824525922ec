//! Giving a store to a new cluster, as `init` and `recover` do while no node runs on it.
//!
//! Either command [mints](mint) a name that no cluster has had, so one name has one history. The
//! store's ranges then gather their other voters (see [`tally_range::Adoption`]).

use tally_range::RangeState;
use tally_storage::{Change, Changes, Engine, HardState, Log, LogPoint, LogWrite, Result, Write};
use tally_types::{Contents, Head, Key, NodeId, Row, Timestamp, Value, Version};

use crate::{ClusterId, rejoin::identity::EngineRecord};

/// The name of a new cluster that its operator calls `label`. `random` must be freshly drawn.
pub fn mint(label: &str, random: u128) -> String {
    format!("{label}-{random:032x}")
}

/// Writes the first ranges of the cluster `name` to an empty store. Do it on one of `voters` alone.
///
/// If its books are to begin with some `rows`, those are older than any moment of theirs, and the books are never blank.
pub fn found(
    name: &str,
    voters: &[NodeId],
    rows: Vec<(Key, Value)>,
    log: &dyn Log,
    engine: &dyn Engine,
) -> Result<()> {
    let [directory, mut books] = RangeState::founding(voters);
    let mut writes = Vec::new();
    if !rows.is_empty() {
        books.contents = Contents::Written;
        let first =
            |value| Head { written: Timestamp::ZERO.next(), row: Some(Row::new(value, 0, 0)) };
        let versions = rows
            .into_iter()
            .map(|(key, value)| Change::Version(key, Version::new(first(value), 0, None)));
        writes.push(Write::Changes(Changes::encode(versions)));
    }
    writes.extend([directory.save(), books.save()]);
    relabel(name, writes, log, engine)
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
