//! Runs a node on a real machine.

mod config;
mod faults;

pub use config::{Config, ConfigArgs, Seed};
pub use faults::{DiskFaults, Faults, NetworkFaults};

/// Prepares the empty data directory of one of a new cluster's founders, which are its `seeds`.
/// Do it once on each of them, with the same seeds, before they first [`run`].
pub fn init(_config: Config) -> anyhow::Result<()> {
    todo!()
}

/// Runs a node until SIGTERM or SIGINT. On an empty data directory it joins the seeds' cluster.
/// It brings its own threads and runtime, and ends the process on a panic or a disk error.
pub fn run(_config: Config) -> anyhow::Result<()> {
    todo!()
}
