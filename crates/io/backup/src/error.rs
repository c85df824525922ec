//! Why a backup or a restore failed, and which failures may pass.

use std::fmt;

use tally_client::{Error as ClusterError, ErrorClass, Invalid};
use tally_types::{Contents, Timestamp, UnknownFormat};

use crate::BucketError;

/// Why a backup or a restore failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Error {
    #[error("there is no complete backup there")]
    NoBackup,
    #[error("backup {0} is missing or unfinished: it has no manifest")]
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
        "the standby has loaded some of the books up to {0}, so it cannot open as of an earlier moment. \
         If layers keep coming, stop its follower first"
    )]
    LoadedBeyond(Timestamp),
    #[error("backup {0} there is of other books than this standby has, or of another history")]
    NotContinued(Timestamp),
    #[error(
        "a layer on backup {0} would need the archive, as that backup does; give --archive, or \
         take a full backup"
    )]
    BaseNeedsArchive(Timestamp),
    #[error(
        "backup {0} names files of the archive at {1}, which the archive that was given does not have. A \
         layer rests on one archive, so take a full backup"
    )]
    BaseNeedsOtherArchive(Timestamp, String),
    #[error(
        "this cluster has saved backups there, and the place now has none. Check that it is mounted. If \
         you have emptied it, give --allow-empty-place"
    )]
    PlaceEmptied,
    #[error(
        "the place is empty, and the directory does not answer whether it once had backups. If it is \
         new, give --allow-empty-place"
    )]
    PlaceUnknown,
    #[error(
        "the place had backup {0}, and now lacks it. Check that it is mounted. If that backup is gone for \
         good, take a full backup, with --allow-empty-place if the place is empty"
    )]
    PlaceIsAway(Timestamp),
    #[error("backup {0} is ahead of this cluster's clocks")]
    FromTheFuture(Timestamp),
    #[error("other backups keep taking the folder that this one has chosen; run it again")]
    Unclaimed,
    #[error("the earlier backups there are of another history; take a full one, in a new place")]
    OtherHistory,
    #[error(
        "backup {0} there is of other books, with another history; restore it into this cluster first, \
         or back up to another place"
    )]
    OtherBooks(Timestamp),
    #[error(
        "backup {0} there is of another history, and may have writes that this cluster lacks. Keep it, \
         and back up to another place"
    )]
    WouldHide(Timestamp),
    #[error(
        "backups {0} and {1} there are of different histories, and no backup has all the writes of \
         both; choose one by giving its name to restore --at"
    )]
    Forked(Timestamp, Timestamp),
    #[error(
        "backup {0} there is of a cluster that went on from this standby's books, and the standby is \
         past its moment; restore it into a new cluster"
    )]
    PassedBy(Timestamp),
    #[error("the manifest of backup {0} cannot be read: {1}")]
    Unreadable(Timestamp, String),
    #[error(
        "{0}. The standby needs the place only for the source's tokens, so --no-tokens opens it"
    )]
    TokensAreAway(Box<Self>),
    #[error("{0}")]
    Offered(Box<Offer>),
    #[error(
        "this cluster was recovered and is not open, so it may lack any transaction after {0}. Run \
         `recover verify`, and if it stays shut, save what is left with a plain `backup`"
    )]
    Shut(Timestamp),
    #[error(
        "this cluster was recovered behind a sealed fence, and may lack commits from after {0}, so no \
         backup of it is final. The place that `backup --final` was first given has every commit: \
         restore that. Failing that, save what is left with a plain `backup`"
    )]
    SealedWithLoss(Timestamp),
    #[error(
        "this cluster was recovered behind its fence, and may lack commits from after {0}. Run \
         `backup --call-off`, have applications send those again, and only then run `backup --final`"
    )]
    RaisedWithLoss(Timestamp),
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
        "this cluster is fenced, and its final backup {0} is there already. A newer one could hide \
         those of the cluster that takes over; back up to another place"
    )]
    FinalIsThere(Timestamp),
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

/// What an [`Error`] comes from. Every decision to wait, to fall back or to give up rests on this.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cause {
    /// An outage of the cluster.
    Cluster,
    /// Another command has taken a step.
    Rival,
    /// The store has failed, or a clock or an upgrade has yet to catch up.
    Surroundings,
    /// The place or the archive lacks something that may yet come. A directory that is not mounted seems to have lost its files.
    Files,
    /// The place has several histories, until a backup comes that contains them all.
    Fork,
    /// The place has backups that will never be of use.
    OtherFiles,
    /// Somebody must change the command, its release, its token or the cluster.
    Refusal,
}

/// Whether a scan was refused because the nodes no longer keep the versions at its moment, or do not yet.
pub fn is_beyond_retention(error: &ClusterError) -> bool {
    matches!(error, ClusterError::Invalid(Invalid { field, .. }) if field == "at")
}

impl Cause {
    fn of_cluster(error: &ClusterError) -> Self {
        match error.class() {
            ErrorClass::Transient | ErrorClass::InDoubt => Self::Cluster,
            // A long wait for the store leaves a backup's moment behind.
            ErrorClass::Permanent if is_beyond_retention(error) => Self::Cluster,
            // A range takes items only for the step that it has reached.
            ErrorClass::Permanent if matches!(error, ClusterError::Invalid(it) if it.field == "restore") => {
                Self::Rival
            }
            ErrorClass::Permanent | ErrorClass::Blocked | ErrorClass::Unintelligible => {
                Self::Refusal
            }
        }
    }

    fn of_bucket(error: &BucketError) -> Self {
        match error {
            BucketError::Timeout | BucketError::Store(_) | BucketError::Disk(_) => {
                Self::Surroundings
            }
            BucketError::Damaged(_)
            | BucketError::NoAncestor
            | BucketError::Unlisted
            | BucketError::Inherited(..)
            | BucketError::Parquet(_) => Self::Files,
            BucketError::Url(_) => Self::Refusal,
        }
    }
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

    pub(crate) fn cause(&self) -> Cause {
        match self {
            Self::Cluster(error) | Self::CutShort(error) => Cause::of_cluster(error),
            Self::Bucket(error) => Cause::of_bucket(error),
            Self::NoTokens | Self::PlaceUnknown | Self::KeysCollected => Cause::Cluster,
            Self::Overtaken | Self::Unclaimed | Self::HalfSealed => Cause::Rival,
            Self::Store(_)
            | Self::Disk(_)
            | Self::FromTheFuture(_)
            | Self::FormatIsNotActive(_) => Cause::Surroundings,
            Self::NoBackup
            | Self::Unfinished(_)
            | Self::BeyondBackups(_)
            | Self::LoadedBeyond(_)
            | Self::Damaged { .. }
            | Self::Unreadable(..)
            | Self::OtherArchive(_)
            | Self::PlaceIsAway(_) => Cause::Files,
            Self::Forked(..) => Cause::Fork,
            Self::Format(_) | Self::NotContinued(_) => Cause::OtherFiles,
            Self::KeysNotCovered { .. }
            | Self::NoKeys(_)
            | Self::BeyondCut(_)
            | Self::CutIsTaken
            | Self::NotEmpty
            | Self::SameName(_)
            | Self::Restoring(_)
            | Self::OtherChain(_)
            | Self::Standby
            | Self::NoStandby
            | Self::Promoted
            | Self::BaseNeedsArchive(_)
            | Self::BaseNeedsOtherArchive(..)
            | Self::PlaceEmptied
            | Self::OtherHistory
            | Self::OtherBooks(_)
            | Self::WouldHide(_)
            | Self::PassedBy(_)
            | Self::TokensAreAway(_)
            | Self::Offered(_)
            | Self::Shut(_)
            | Self::SealedWithLoss(_)
            | Self::RaisedWithLoss(_)
            | Self::Mismatch
            | Self::CalledOff
            | Self::Sealed
            | Self::FinalIsThere(_)
            | Self::LeftRaised(_)
            | Self::LeftSealed(_)
            | Self::Refused(_) => Cause::Refusal,
        }
    }

    /// Whether the cluster, a clock or the store failed, so that the same work may succeed later.
    pub(crate) fn is_passing(&self) -> bool {
        matches!(self.cause(), Cause::Cluster | Cause::Surroundings)
    }

    /// Whether the place lacks something that a standby wants, so that it may still open as of an earlier moment.
    pub(crate) fn is_of_the_place(&self) -> bool {
        matches!(self.cause(), Cause::Files | Cause::Fork | Cause::OtherFiles)
    }
}

/// A refusal to open books that may lack something, unless the operator says so.
#[derive(Debug)]
pub struct Offer {
    /// Why it does not go on by itself.
    pub reasons: Vec<String>,
    /// The newest moment that it can open.
    pub at: Timestamp,
    /// The moment after which the books may then lack acknowledged writes, unless their backup is final.
    pub lacks_after: Option<Timestamp>,
    /// Whether it must also be told what to do about tokens.
    pub asks_about_tokens: bool,
}

impl From<Offer> for Error {
    fn from(offer: Offer) -> Self {
        Self::Offered(offer.into())
    }
}

impl fmt::Display for Offer {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        const MAX_REASONS: usize = 10;
        f.write_str("the books were not opened:")?;
        for reason in self.reasons.iter().take(MAX_REASONS) {
            write!(f, "\n- {reason}")?;
        }
        if self.reasons.len() > MAX_REASONS {
            write!(f, "\n- and {} more", self.reasons.len() - MAX_REASONS)?;
        }
        write!(f, "\nTo open them with nothing later than {0}, give --at {0}", self.at)?;
        if self.asks_about_tokens {
            f.write_str(
                "\nAlso give --take-tokens or --no-tokens. The first takes over the source's tokens as \
                 the newest layer has them, so one that was revoked since would work again",
            )?;
        }
        Ok(())
    }
}

pub fn damaged(file: impl ToString, problem: &'static str) -> Error {
    Error::Damaged { file: file.to_string(), problem }
}

#[test]
fn only_what_a_range_says_of_a_step_or_a_moment_is_waited_out_of_all_that_is_invalid() {
    let causes = |reason: &str| {
        let error = ClusterError::from(tally_types::Failure::Invalid(reason.into()));
        [Error::Cluster(error.clone()).cause(), Error::CutShort(error).cause()]
    };
    let release = format!("{}format 14 is too old for this cluster", tally_types::WRONG_RELEASE);
    assert_eq!(causes(&release), [Cause::Refusal; 2]);
    assert_eq!(causes("a recovered cluster takes no restore"), [Cause::Refusal; 2]);
    assert_eq!(causes("restore: the range is not taking that layer"), [Cause::Rival; 2]);
    assert_eq!(causes("at: is older than the history that is kept"), [Cause::Cluster; 2]);
}
