//! Why a backup or a restore failed, and which failures may pass.

use tally_types::{Contents, Timestamp, UnknownFormat};

use crate::BucketError;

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
    pub(crate) const UNINTELLIGIBLE: Self = Self::Cluster(tally_client::Error::Unintelligible);

    /// Why a cluster cannot be used, in which a range has these contents.
    pub(crate) fn in_the_way(found: Contents) -> Self {
        match found.shut_for() {
            Some(_) if found.is_standby() => Self::Standby,
            Some((backup, _)) => Self::Restoring(backup),
            None => Self::NotEmpty,
        }
    }

    /// Whether the cluster, a clock or the store failed, so that the same work may succeed later.
    pub(crate) fn is_passing(&self) -> bool {
        match self {
            Self::Cluster(error) => error.is_passing(),
            Self::Bucket(error) => matches!(error, BucketError::Store(_) | BucketError::Disk(_)),
            other => matches!(other, Self::Store(_) | Self::Disk(_) | Self::FromTheFuture(_)),
        }
    }

    /// Whether an outage can have caused it. A directory that is not mounted seems to have lost its files,
    /// and a long wait for the store leaves a backup's moment behind the nodes' retention.
    pub(crate) fn may_be_outage(&self) -> bool {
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

pub fn damaged(file: impl ToString, problem: &'static str) -> Error {
    Error::Damaged { file: file.to_string(), problem }
}
