//! Backups at one timestamp, and their restore into an empty cluster.
//!
//! The store is multi-version (MVCC) and never rewrites history, so a consistent backup is only a
//! scan: every version and record up to one timestamp, read from any replica while work goes on. An
//! incremental backup takes the versions and records since the last backup, and is a *layer* on top
//! of that backup. The exception is rows whose old versions are garbage-collected: every backup has
//! all of those rows, with as much of their past as the nodes still keep. Nothing here knows what an
//! account is.
//!
//! Every item has its timestamp, so a backup holds every earlier moment too. Point-in-time recovery
//! takes the first backup after the wanted moment, and leaves out whatever is newer than the moment.
//!
//! ```text
//! URL/1799000000000000000/00000000.part    parts: compressed lists of items
//!                         00000001.part ...
//!                         manifest.json    written last: each part's SHA-256, and the layer below
//! ```
//!
//! If the cluster has an archive, the manifest can name that archive's files as parts, and only newer
//! history is copied.
//!
//! Backup and restore both check their work with the checksum by which replicas are compared. That
//! checksum is a sum over versions and records, so the layers' sums must add up to the cluster's
//! own.
//!
//! A restore reads every part before it changes anything. It then shuts all ranges, splits them,
//! loads the parts, compares checksums, and only then opens the ranges again;
//! [`tally_types::Contents`] has the rules. If the new cluster has an archive, old history is loaded one
//! *window* of time after another, and each has gone there before the next comes. A *standby* repeats the
//! loading and the comparing for each new layer, and opens only when it is promoted.
//!
//! # Who does the work
//!
//! The command only plans. It cuts each phase into idempotent *tasks* of about one part, and its
//! scheduler gives each to a node that has the data. The nodes read and write the repository
//! themselves. What no node can do, the command does with the same code.
//!
//! | Side | Modules |
//! |---|---|
//! | The repository | `part`, `manifest` and `archived` are its files, `claim` a folder, and `chain` the layers; `catalog` chooses among backups, by their `lineage` |
//! | The command | `backup`, `fence`, `layer` and `copying` one way; `restore` or `standby`, and under them `loader`, `verify`, `cuts` and `scatter`, the other; `scheduler` for both |
//! | A node | `host` says where it may go, and `worker` runs a `task` |
//!
//! Left out: the directory, but for the hashes of its tokens, and so manual splits; encryption; deleting old backups.

mod archived;
mod backup;
mod catalog;
mod chain;
mod claim;
mod cluster;
mod copying;
mod cuts;
mod error;
mod fence;
#[cfg(test)]
mod fuzz;
mod host;
mod layer;
mod lineage;
mod loader;
mod manifest;
mod moment;
mod nodes;
mod part;
mod repository;
mod restore;
mod scatter;
mod scheduler;
mod standby;
mod task;
mod verify;
mod worker;

pub use backup::{backup, follow};
use error::damaged;
pub use error::{Error, Offer};
pub use fence::{call_off, final_backup};
pub use host::Host;
pub use lineage::{Origin, Origins};
pub use repository::Repository;
pub use restore::{Target, restore};
pub use standby::{Followed, Promoted, Promotion, Tokens, promote, stand_by};
pub use tally_archive::Error as BucketError;
use tally_types::Timestamp;
pub use task::{Answer, Call, Direction, Job, MAX_CALL_BYTES, PlaceHash, Source, SourceToken};
pub use worker::{TASK_BYTES, in_background};

/// What was backed up or restored.
#[derive(Clone, Copy, Debug)]
pub struct Summary {
    /// The moment of which it is a copy. For a salvage that is the cut.
    pub timestamp: Timestamp,
    /// It has nothing later. A salvage has some of what came after its cut.
    pub loaded_through: Timestamp,
    /// The moment after which restored books may lack acknowledged writes. `None` if they lack none, and for a backup.
    pub lacks_after: Option<Timestamp>,
    /// The backup that holds that moment.
    pub backup: Timestamp,
    /// False if a restore had to leave users' keys out.
    pub has_keys: bool,
    /// Whether it has all that its cluster will ever commit, since that is fenced for good.
    pub is_final: bool,
    /// For an incremental backup, that of the one below it.
    pub base: Option<Timestamp>,
    /// The versions and records in that backup, or for a restore in all its layers.
    pub items: u64,
    /// Their size in the repository.
    pub bytes: u64,
    /// How many of the items lie in the archive instead.
    pub archived_items: u64,
    /// How many of the items an interrupted try had already copied or loaded.
    pub resumed_items: u64,
    /// Who did the work.
    pub tasks: TaskCounts,
}

/// How many of a job's tasks were run where.
#[derive(Clone, Copy, Debug, Default)]
pub struct TaskCounts {
    /// By the cluster's nodes.
    pub by_nodes: u64,
    /// By this process, since no node could.
    pub by_command: u64,
}

/// Hears how far the work has got.
pub trait Progress {
    /// A phase of this many steps begins.
    fn begin(&self, phase: &'static str, steps: u64);
    /// Some of them are done, and some bytes have been moved.
    fn advance(&self, steps: u64, bytes: u64);
    /// Something that the operator should know of, and that does not stop the work.
    fn note(&self, _text: &str) {}
}

type Result<T> = std::result::Result<T, Error>;
