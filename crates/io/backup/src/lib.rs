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
//! | The repository | `part`, `manifest` and `archived` are its files, `claim` a folder, and `chain` the layers |
//! | The command | `backup`, `fence`, `layer` and `copying` one way; `restore` or `standby`, and under them `loader`, `verify`, `cuts` and `scatter`, the other; `scheduler` for both |
//! | A node | `host` says where it may go, and `worker` runs a `task` |
//!
//! Left out: the directory, but for the hashes of its tokens, and so manual splits; encryption; deleting old backups.

mod archived;
mod backup;
mod chain;
mod claim;
mod cluster;
mod copying;
mod cuts;
mod fence;
mod host;
mod layer;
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
pub use fence::{call_off, final_backup};
pub use host::Host;
pub use repository::Repository;
pub use restore::{Target, restore};
pub use standby::{Followed, Promoted, promote, stand_by};
pub use tally_archive::Error as BucketError;
use tally_types::{Contents, Timestamp, UnknownFormat};
pub use task::{Answer, Call, Direction, Job, MAX_CALL_BYTES, Source, SourceToken};
pub use worker::{TASK_BYTES, in_background};

/// What was backed up or restored.
#[derive(Clone, Copy, Debug)]
pub struct Summary {
    /// The moment of which it is a copy.
    pub timestamp: Timestamp,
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

/// Why a backup or a restore failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Error {
    #[error("there is no complete backup there")]
    NoBackup,
    #[error("backup {0} is missing or unfinished: it has no manifest; --at chooses another")]
    Unfinished(Timestamp),
    #[error("no complete backup there reaches that moment; the newest is {0}")]
    BeyondBackups(Timestamp),
    #[error(
        "users' keys were written at {written}, and backup {backup} has them only from {since} on; \
         choose a later --at, or give --allow-no-keys to restore all else"
    )]
    KeysNotCovered { backup: Timestamp, written: Timestamp, since: Timestamp },
    #[error(
        "users' keys were written, and backup {0} has none of them; restore an older backup, or give \
         --allow-no-keys to restore all else"
    )]
    NoKeys(Timestamp),
    #[error("backup {0} there is later than this recovered cluster's cut, so restore that one")]
    BeyondCut(Timestamp),
    #[error(
        "a backup as of this recovered cluster's cut was begun there already; give another --to"
    )]
    CutIsTaken,
    #[error("the backup is damaged: {file} {problem}")]
    Damaged { file: String, problem: &'static str },
    #[error("the backup's {0}")]
    Format(UnknownFormat),
    #[error("the backup is of format {0}; first upgrade this cluster to that, and finalize it")]
    FormatIsNotActive(u8),
    #[error(
        "the cluster is not empty. Restore into a new one, founded with no `--day-zone`: a backup brings its own"
    )]
    NotEmpty,
    #[error(
        "the backup is of a cluster that was also named {0:?}, and any node of that one could join \
         this one with its old data; found the new cluster under a new name"
    )]
    SameName(String),
    #[error(
        "the cluster is part of the way through a restore; to finish it, give restore --at {0}"
    )]
    Restoring(Timestamp),
    #[error(
        "the cluster is part of the way through a restore to {0} from other backups than these; \
         give it those, or begin again with a new cluster"
    )]
    OtherChain(Timestamp),
    #[error(
        "the cluster is a standby. Keep it current with restore --follow, or open it with restore --promote"
    )]
    Standby,
    #[error("the cluster is no standby; restore --follow makes one of an empty cluster")]
    NoStandby,
    #[error("the standby has been promoted, and takes no more layers")]
    Promoted,
    #[error("another restore has changed the cluster meanwhile")]
    Overtaken,
    #[error(
        "the standby has loaded some of the books up to {0}, so it cannot open as of an earlier moment"
    )]
    LoadedBeyond(Timestamp),
    #[error("backup {0} there is of other books than this standby has, or of another history")]
    NotContinued(Timestamp),
    #[error(
        "{cause}. To open the standby with only what it has begun to load, and nothing later, give --at {begun}"
    )]
    Stranded { cause: Box<Self>, begun: Timestamp },
    #[error(
        "a layer on backup {0} would need the archive, as that backup does; give --archive, or \
         take a full backup"
    )]
    BaseNeedsArchive(Timestamp),
    #[error("backup {0} is ahead of this cluster's clocks")]
    FromTheFuture(Timestamp),
    #[error("other backups keep taking the folder that this one has chosen; run it again")]
    Unclaimed,
    #[error("the earlier backups there are of another history; take a full one")]
    OtherHistory,
    #[error(
        "backup {0} there is of other books, with another history, and a restore would take this \
         one in its stead; restore it into this cluster first, or back up to another place"
    )]
    OtherBooks(Timestamp),
    #[error("the archive at {0}, or the earlier backups, lack some of this cluster's history")]
    OtherArchive(String),
    #[error("the cluster's checksum differs from the backup's, so one of them must not be used")]
    Mismatch,
    #[error("users' keys took longer to copy than the nodes keep their old versions")]
    KeysCollected,
    #[error("the fence was called off meanwhile, so the cluster takes writes again")]
    CalledOff,
    #[error(
        "the fence is sealed, and cannot be called off, since another cluster may have taken over; \
         restore the final backup into a new cluster"
    )]
    Sealed,
    #[error("a final backup has sealed the fence of only some ranges; finish it with --final")]
    HalfSealed,
    #[error(
        "this cluster is fenced, and backup {0} there is of another cluster and later, so a new one \
         would hide it; back up to another place"
    )]
    Superseded(Timestamp),
    #[error(
        "this cluster is fenced, and its final backup {0} is there already. A newer one could hide \
         those of the cluster that takes over; back up to another place"
    )]
    FinalIsThere(Timestamp),
    #[error(
        "the newest backup, {newest}, is of a fenced cluster, and backup {successor} is of one that \
         went on from its books; --at chooses between them"
    )]
    HiddenSuccessor { newest: Timestamp, successor: Timestamp },
    #[error("the tokens could not be read, since the directory does not answer")]
    NoTokens,
    #[error(
        "{0}. The cluster may now take no writes. Run `backup --final` again, to this place or \
         another, or else run `backup --call-off`"
    )]
    LeftRaised(Box<Self>),
    #[error(
        "{0}. The cluster may now be fenced for good, with no final backup there. Run `backup --final` \
         again, to this place or another"
    )]
    LeftSealed(Box<Self>),
    #[error("{0}")]
    Refused(String),
    #[error("the restore was cut short: {0}")]
    CutShort(tally_client::Error),
    #[error(transparent)]
    Cluster(#[from] tally_client::Error),
    #[error(transparent)]
    Bucket(#[from] BucketError),
    #[error(transparent)]
    Store(#[from] object_store::Error),
    #[error(transparent)]
    Disk(#[from] std::io::Error),
}

impl Error {
    const UNINTELLIGIBLE: Self = Self::Cluster(tally_client::Error::Unintelligible);

    /// Why a cluster cannot be used, in which a range has these contents.
    fn in_the_way(found: Contents) -> Self {
        match found.shut_for() {
            Some(_) if found.is_standby() => Self::Standby,
            Some((backup, _)) => Self::Restoring(backup),
            None => Self::NotEmpty,
        }
    }

    /// Whether the cluster, a clock or the store failed, so that the same work may succeed later.
    fn is_passing(&self) -> bool {
        match self {
            Self::Cluster(error) => error.is_passing(),
            Self::Bucket(error) => matches!(error, BucketError::Store(_) | BucketError::Disk(_)),
            other => matches!(other, Self::Store(_) | Self::Disk(_) | Self::FromTheFuture(_)),
        }
    }

    /// Whether an outage can have caused it. A directory that is not mounted seems to have lost its files,
    /// and a long wait for the store leaves a backup's moment behind the nodes' retention.
    fn may_be_outage(&self) -> bool {
        self.is_passing()
            || matches!(
                self,
                Self::Damaged { .. }
                    | Self::Unfinished(_)
                    | Self::Unclaimed
                    | Self::OtherArchive(_)
                    | Self::Bucket(_)
                    | Self::HalfSealed
                    | Self::NoTokens
                    | Self::Cluster(tally_client::Error::Invalid(_))
            )
    }
}

fn damaged(file: impl ToString, problem: &'static str) -> Error {
    Error::Damaged { file: file.to_string(), problem }
}

type Result<T> = std::result::Result<T, Error>;
