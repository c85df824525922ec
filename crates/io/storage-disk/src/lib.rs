//! A node's disk: the Raft log of all its ranges, and the multi-version (MVCC) store of their data.
//!
//! - [`DiskLog`] is the [`SegmentedLog`](tally_storage::SegmentedLog), in files that are written with
//!   direct I/O. All ranges share it, so one write makes a batch for many ranges durable (group commit).
//! - [`DiskEngine`] is the [`PagedEngine`](tally_storage::PagedEngine), with its blocks in RocksDB.
//!   It has no write-ahead log, because the Raft log plays that part: after a crash, replicas apply
//!   again the entries that the engine had not flushed.
//!
//! Both keep the contracts in [`tally_storage`], and are tested against the models there.
//! Each needs a folder to itself, and refuses a folder that is marked with another format.
//!
//! Everything that is read is checked against a checksum, and damage is reported as
//! [`Corrupt`](tally_storage::Error::Corrupt). The log's sectors and the engine's `sync_marker` tell a torn write,
//! which is harmless, from the loss of synced data. What passes its checksum and does not decode is an
//! [`UnknownFormat`](tally_storage::Error::UnknownFormat). Opening a folder writes to it, so
//! [`DiskLog::peek`] and [`DiskEngine::peek`] let its owner find that out first.
//!
//! What a start must read is kept twice, and a start repairs it: the whole log, the manifests, and
//! the end of each table file. Where that is not enough, [`DiskLog::copy`] copies what is left of a
//! log, and a table file that is lost fails only the reads that need it.
//!
//! Left out: the repair of anything else, which the node does with its peers' help, and scrubbing.
//! Damage is found only when the data is read.

mod engine;
mod format;
mod log;
mod sync_marker;
mod syncs;

pub use engine::{DiskEngine, EngineOptions};
pub use log::{Copied, DiskLog};

fn io_error(error: std::io::Error) -> tally_storage::Error {
    tally_storage::Error::Io(error.to_string())
}
