//! Finds a store of another format before anything has been written to it.
//!
//! Opening a store repairs it, syncs it and counts a new run, and an upgrade marks its data dir for
//! good. So a start first reads the store in a way that changes no file. If that meets bytes which pass
//! their checksum and do not decode, the release that wrote them can still run there.
//!
//! Left out: pages, which are too many, and commands that fill several log entries. A node that meets
//! such bytes there stops too, and gives nothing up.

use std::path::Path;

use tally_node::Survey;
use tally_storage::{Error, Result};
use tally_storage_disk::{DiskEngine, DiskLog};

use super::{ENGINE, LOG};

const NEWEST_LOG_BYTES: usize = 32 << 20;

/// Checks the ranges' states, the store's records, and the newest of the log's entries. An upgrade
/// cannot be undone, so it checks them all.
pub fn check_formats(store: &Path, is_upgrade: bool) -> Result<()> {
    let in_engine = DiskEngine::peek(&store.join(ENGINE)).and_then(|states| {
        states.iter().try_for_each(|(range, state)| Survey::check_state(*range, state))
    });
    let newest = if is_upgrade { usize::MAX } else { NEWEST_LOG_BYTES };
    let in_log = DiskLog::peek(&store.join(LOG), newest, Survey::check_entry);
    // Any other failure is for the opening of the store to repair or report.
    let is_foreign = |result: &Result<()>| matches!(result, Err(Error::UnknownFormat(_)));
    [in_engine, in_log].into_iter().find(is_foreign).unwrap_or(Ok(()))
}
