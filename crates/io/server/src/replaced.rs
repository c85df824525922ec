//! The end of a process whose node id another process has.
//!
//! If it were started again, as a supervisor or a reboot would, it would take the id back the moment
//! that its replacement was down. So it exits with a code of its own, and a data dir that has served is
//! marked, so that no node starts on it.

use crate::{data_dir::DataDir, process};

/// Another process has, or has had, this node's id.
#[derive(Debug, thiserror::Error)]
#[error(
    "another process has replaced this one under its node id. Leave this machine off, or give it a \
     new id and an empty `data_dir`. To go back to this machine, first stop the other for good, and \
     then delete the file `replaced` in `data_dir`"
)]
pub struct IdInUse;

impl IdInUse {
    /// `deploy/tallydb.service` does not restart a node that exits with this.
    pub const EXIT_CODE: u8 = 7;
}

/// Ends a process that has served.
pub fn exit_for_good(dir: &DataDir) -> ! {
    tracing::error!("stopping: {IdInUse}");
    if let Err(error) = dir.mark_replaced() {
        tracing::error!(%error, "cannot keep the node from starting again");
    }
    process::exit(IdInUse::EXIT_CODE.into())
}

/// Ends a process that has no data. It may be a replacement that was started too soon.
pub fn exit_for_now() -> ! {
    tracing::error!("stopping: another process is running with this node's id");
    process::exit(IdInUse::EXIT_CODE.into())
}
