//! A cluster of real processes on one machine, with faults on demand.
//!
//! A lab is a directory. No daemon looks after it: each operation takes the directory's lock, reads
//! the [`Manifest`], acts, and writes it back. Nothing restarts a killed node unasked.
//!
//! ```text
//! lab.json             the manifest: processes, addresses, settings and the faults in force
//! config/node1.toml    written from the manifest, so that a node starts with its faults
//! config/clocks.json   likewise; the time servers follow it
//! certs/node1/         in a secure lab; also ca/ and time/
//! logs/node1.log       also time1.log, ...
//! data/node1/          the node's data_dir, and nothing of the lab's
//! ```
//!
//! Zones are simulated by delaying the messages between nodes. Clients and time servers are
//! reached without delay, and partitions do not cut them off.
//!
//! Left out: any system but Linux, and the loss of unsynced writes, which outlive a killed process.

mod archive;
mod clocks;
mod cluster;
mod faults;
mod http;
mod lifecycle;
mod manifest;
mod options;
mod ports;
mod process;
mod recover;
mod security;
mod waiting;

use std::{
    fs,
    path::{self, Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
pub use archive::ArchiveOutage;
pub use clocks::{ClockChange, Target};
pub use cluster::disagreements;
pub use faults::links_between;
pub use http::{http_client, https_client};
pub use manifest::{Distance, Manifest, Node, Partition, TimeServer};
pub use options::{Options, Zones};
pub use process::{Process, State};
pub use security::Security;
pub use tally_server::DiskFaults;

/// A handle on a lab. It holds no state, and dropping it leaves the lab running.
#[derive(Clone, Debug)]
pub struct Lab {
    dir: PathBuf,
    binary: PathBuf,
}

impl Lab {
    /// The lab in `dir`, whose processes run the current executable.
    pub fn new(dir: impl Into<PathBuf>) -> anyhow::Result<Self> {
        Self::with_binary(dir, std::env::current_exe().context("cannot find this program")?)
    }

    /// The lab in `dir`, whose processes run this `tallydb` executable.
    pub fn with_binary(
        dir: impl Into<PathBuf>,
        binary: impl Into<PathBuf>,
    ) -> anyhow::Result<Self> {
        Ok(Self { dir: path::absolute(dir.into())?, binary: binary.into() })
    }

    /// The lab as it is now.
    pub fn manifest(&self) -> anyhow::Result<Manifest> {
        Manifest::read(&self.dir)
    }
}

/// Repeats `attempt` until it succeeds or `timeout` runs out, and returns its last result.
fn retry<T>(
    timeout: Duration,
    mut attempt: impl FnMut() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => thread::sleep(Duration::from_millis(20)),
            result => return result,
        }
    }
}

/// Does `work` for all `items` at once, and returns the first error when all have ended.
fn in_parallel<T: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> anyhow::Result<()> + Sync,
) -> anyhow::Result<()> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("the work panicked"))
    })
}

fn holds_files(dir: &Path) -> bool {
    fs::read_dir(dir).is_ok_and(|mut entries| entries.next().is_some())
}
