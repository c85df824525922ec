//! Why a request fails for good.

use serde::{Deserialize, Serialize};

use crate::{Fenced, Overload, Rejection};

/// How a transport begins its reason for calling a request invalid, if no node takes the caller's format.
pub const WRONG_RELEASE: &str = "release: ";

/// Why the archive was of no use. The log of the node that found out has the details.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ArchiveFault {
    /// The object store refused, or was too slow.
    #[error("this needs history that is in the archive, which cannot be reached")]
    Unreachable,
    /// A file is missing, or is not what was written.
    #[error("this needs history that is in the archive, where a file is missing or damaged")]
    Damaged,
    /// The node was started without the archive's URL.
    #[error("this needs history that is in the archive, and the node has no archive configured")]
    Unconfigured,
    /// The store answers, but the node has too much waiting for it. A user is told `overloaded`.
    #[error("too many reads are waiting for the archive")]
    Busy,
}

/// What is wrong with a caller's token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Denial {
    /// It is missing, wrong, expired or revoked.
    #[error("the token is missing, wrong, expired or revoked")]
    Unauthenticated,
    /// Its role may not do this.
    #[error("the token's role does not allow this")]
    Forbidden,
}

/// Why a request failed for good, after whatever retries its deadline allowed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// It changed nothing, and never will.
    #[error("no leaseholder could serve the request before its deadline")]
    Unavailable,
    /// It changed nothing, and never will.
    #[error("clock uncertainty is beyond its limit, or clocks disagree")]
    ClockUncertain,
    /// It changed nothing, and never will.
    #[error("the cluster is overloaded")]
    Overloaded,
    /// It changed nothing, and never will.
    #[error("the cluster's disks are full")]
    DiskFull,
    /// It changed nothing, and never will.
    #[error("{0}")]
    Invalid(String),
    /// It changed nothing, and never will.
    #[error("the timestamp is too far in the future")]
    TooFarAhead,
    /// It changed nothing, and never will.
    #[error(transparent)]
    Denied(Denial),
    /// It changed nothing, and never will.
    #[error(transparent)]
    Archive(ArchiveFault),
    /// It changed nothing, and never will.
    #[error("another cluster has taken over these addresses")]
    OtherCluster,
    /// It changed nothing, and never will.
    #[error("an import into the books is unfinished")]
    Importing,
    /// It changed nothing, and never will.
    #[error(transparent)]
    Fenced(Fenced),
    /// It may have taken effect, or may yet. Send it again unchanged.
    #[error("the outcome is unknown; send the request again unchanged")]
    OutcomeUnknown,
}

impl Failure {
    /// What to tell a caller whose request was never sent, because a step that had to come first has failed so.
    pub fn of_earlier_step(self) -> Self {
        match self {
            // These speak of that step, which the caller neither made nor can mend.
            Self::OutcomeUnknown | Self::Invalid(_) => Self::Unavailable,
            Self::TooFarAhead => Self::ClockUncertain,
            Self::Unavailable
            | Self::ClockUncertain
            | Self::Overloaded
            | Self::DiskFull
            | Self::Denied(_)
            | Self::Archive(_)
            | Self::OtherCluster
            | Self::Importing
            | Self::Fenced(_) => self,
        }
    }
}

/// How a node's gateway passes a failure on to a routing client.
impl From<Failure> for Rejection {
    fn from(failure: Failure) -> Self {
        match failure {
            // Only a client's own transport may say that it has reached another cluster.
            Failure::Unavailable | Failure::OtherCluster => Self::Unavailable,
            Failure::ClockUncertain => Self::ClockUncertain,
            Failure::Overloaded => Self::Overloaded(Overload::Downstream),
            Failure::DiskFull => Self::Overloaded(Overload::DiskFull),
            Failure::Invalid(reason) => Self::Invalid(reason),
            Failure::TooFarAhead => Self::TooFarAhead,
            Failure::Denied(denial) => Self::Denied(denial),
            Failure::Archive(fault) => Self::Archive(fault),
            Failure::Importing => Self::Importing,
            Failure::Fenced(fenced) => Self::Fenced(fenced),
            Failure::OutcomeUnknown => Self::Interrupted(Vec::new()),
        }
    }
}

impl From<Overload> for Failure {
    fn from(reason: Overload) -> Self {
        if reason == Overload::DiskFull { Self::DiskFull } else { Self::Overloaded }
    }
}
