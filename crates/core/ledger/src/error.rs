//! Why an operation has no answer. A decline is an answer, and is not here.

use tally_types::{ArchiveFault, Denial, Failure, Fenced};

use crate::{AccountId, Invalid};

/// How the [refusal](crate::Clash::refusal) of a gateway ends. It travels as text, and is [premature](Invalid::is_premature).
pub(crate) const UNKNOWN_SPAN: &str = ", and the books do not say where they end. To record that, \
    make a token for that span. Then send this again";

/// How a request differs from the first one with its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message says what it is")]
pub enum Difference {
    #[error("with other legs; look it up to compare them")]
    Legs,
    #[error("with another `reference`")]
    Reference,
    #[error("with another `reverses`")]
    Reverses,
    #[error("by another kind of request: transfers, holds and captures share an account's ids")]
    Kind,
    #[error("by another request that debits account {0}; look it up under that account")]
    SharedAccount(AccountId),
    #[error("by an account in another currency")]
    Currency,
    #[error("by an account with another `allow_negative`")]
    AllowNegative,
    #[error("by an account that was opened with another `credit_limit`")]
    CreditLimit,
    #[error("by an account whose `name` differs")]
    Name,
    #[error("or rather the name is, by account {0}")]
    NameTaken(AccountId),
    #[error("by another change to this account")]
    Change,
    #[error("by a capture of other amounts, or of another hold, or with another `final` or `over`")]
    Capture,
    #[error("by an adjustment with other legs, or another `expires_in_ms`")]
    Adjustment,
    #[error("with another `force`")]
    Force,
    #[error("with another `up_to` or `sweep_to`")]
    Sweep,
    #[error("with another `through`")]
    Period,
    #[error("by a transfer that was not in this very batch; look the ids up to see which")]
    Batch,
    #[error(
        "or else the name is; a token is shown only once, so to get another, rotate it, or revoke the name and \
         ask again with a new id"
    )]
    Token,
    #[error("with other contents")]
    Other,
}

/// Why an operation failed. Unless it says otherwise, the operation changed nothing, and never
/// will.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The input cannot be accepted.
    #[error(transparent)]
    Invalid(#[from] Invalid),
    /// The id belongs to a different account or transfer.
    #[error("the id is already in use, {0}")]
    IdConflict(Difference),
    /// The caller's timestamp, or the history that it expects, may be of another history of the books
    /// than the cluster has. This names the field, and says what is in doubt.
    #[error("{0}")]
    HistoryChanged(Invalid),
    /// The caller's token does not allow it.
    #[error(transparent)]
    Denied(#[from] Denial),
    /// The cluster, or this client, has too much to do.
    #[error("the cluster is overloaded")]
    Overloaded,
    /// It is a new write, and the nodes that would keep it have no room. Its code is `overloaded`.
    #[error("the cluster's disks are full, so it takes no new writes until an operator makes room")]
    DiskFull,
    /// No replica could serve it in time.
    #[error("no leaseholder could serve the request before its deadline")]
    Unavailable,
    /// The clocks that it needed were beyond their limit, or disagreed.
    #[error("clock uncertainty is beyond its limit, or clocks disagree")]
    ClockUncertain,
    /// It needs history that has moved to the archive, which has failed.
    #[error(transparent)]
    Archive(ArchiveFault),
    /// The books have only a part of an export, and clients are shut out until they have all of it.
    #[error(
        "an import into the books is unfinished, and nothing was done; send the request again once \
         `tallydb import` has succeeded"
    )]
    Importing,
    /// A final backup has handed the books to another cluster, or is doing so.
    #[error(transparent)]
    Fenced(Fenced),
    /// The operation may have taken effect, or may yet.
    #[error("the outcome is unknown; send the request again unchanged")]
    OutcomeUnknown,
    /// It was declined, now or earlier, but the archive has failed, and the reason is there. Like
    /// [`Self::OutcomeUnknown`], it may have used up its id.
    #[error(
        "it was declined, but the reason is out of reach: {0}; send the request again unchanged"
    )]
    ReasonArchived(ArchiveFault),
    /// A node's answer makes no sense under this schema. The operation may have taken effect.
    #[error("the cluster's answer could not be understood")]
    Unintelligible,
}

/// What an [`Error`] says of its request, and of another copy of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorClass {
    /// Nothing happened, and every copy gets the same answer.
    Permanent,
    /// Nothing happened, and a retry alone does not help. But a copy may succeed once somebody has acted: in the
    /// cluster that takes over, with another token, or after a name has been given.
    Blocked,
    /// Nothing happened, and a retry may succeed.
    Transient,
    /// It may have taken effect, and a retry may tell.
    InDoubt,
    /// It may have taken effect, and a retry would tell no more.
    Unintelligible,
}

impl Error {
    /// Every decision to retry, to go on or to give up rests on this.
    pub fn class(&self) -> ErrorClass {
        match self {
            Self::Invalid(it)
                if it.is_premature || it.is_too_far_ahead || it.is_wrong_release() =>
            {
                ErrorClass::Blocked
            }
            Self::Invalid(_) | Self::IdConflict(_) | Self::Denied(Denial::Forbidden) => {
                ErrorClass::Permanent
            }
            Self::HistoryChanged(_) | Self::Denied(Denial::Unauthenticated) | Self::Fenced(_) => {
                ErrorClass::Blocked
            }
            Self::Overloaded
            | Self::DiskFull
            | Self::Unavailable
            | Self::ClockUncertain
            | Self::Archive(_)
            | Self::Importing => ErrorClass::Transient,
            Self::OutcomeUnknown | Self::ReasonArchived(_) => ErrorClass::InDoubt,
            Self::Unintelligible => ErrorClass::Unintelligible,
        }
    }

    /// The name that the HTTP and gRPC interfaces give it.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Invalid(_) => "invalid",
            Self::IdConflict(_) => "id_conflict",
            Self::HistoryChanged(_) => "history_changed",
            Self::Fenced(_) => "fenced",
            Self::Denied(Denial::Unauthenticated) => "unauthenticated",
            Self::Denied(Denial::Forbidden) => "forbidden",
            Self::Overloaded | Self::DiskFull => "overloaded",
            Self::Unavailable | Self::Archive(_) | Self::Importing => "unavailable",
            Self::ClockUncertain => "clock_uncertain",
            Self::OutcomeUnknown | Self::ReasonArchived(_) | Self::Unintelligible => {
                "outcome_unknown"
            }
        }
    }

    /// Whether the error is transient, so that the same request may succeed later.
    pub fn is_passing(&self) -> bool {
        matches!(self.class(), ErrorClass::Transient | ErrorClass::InDoubt)
    }

    /// Whether the request may have changed something.
    pub fn is_in_doubt(&self) -> bool {
        matches!(self.class(), ErrorClass::InDoubt | ErrorClass::Unintelligible)
    }

    /// As [`Failure::of_earlier_step`].
    pub fn of_earlier_step(self) -> Failure {
        let failure = match self {
            Self::Invalid(invalid) if invalid.is_too_far_ahead => Failure::TooFarAhead,
            Self::Invalid(_) | Self::IdConflict(_) | Self::HistoryChanged(_) => {
                Failure::Invalid(self.to_string())
            }
            Self::Denied(denial) => Failure::Denied(denial),
            Self::Overloaded => Failure::Overloaded,
            Self::DiskFull => Failure::DiskFull,
            Self::Unavailable => Failure::Unavailable,
            Self::ClockUncertain => Failure::ClockUncertain,
            Self::Archive(fault) | Self::ReasonArchived(fault) => Failure::Archive(fault),
            Self::Importing => Failure::Importing,
            Self::Fenced(fenced) => Failure::Fenced(fenced),
            Self::OutcomeUnknown | Self::Unintelligible => Failure::OutcomeUnknown,
        };
        failure.of_earlier_step()
    }

    /// For the error of a look-up that was to explain a decline. The decline is recorded, so an error that
    /// says that nothing has changed might not be true.
    pub fn after_decline(cause: impl Into<Self>) -> Self {
        match cause.into() {
            Self::Archive(fault) => Self::ReasonArchived(fault),
            _ => Self::OutcomeUnknown,
        }
    }

    /// For the error of a read at a timestamp that the cluster picked, and not the user. If a node
    /// finds that timestamp too far ahead, then two clocks disagree, and the input was not at
    /// fault.
    pub fn at_picked_timestamp(self) -> Self {
        match self {
            Self::Invalid(invalid) if invalid.is_too_far_ahead => Self::ClockUncertain,
            other => other,
        }
    }

    /// As [`Self::at_picked_timestamp`], unless the user supplied the timestamp.
    pub fn at_timestamp(self, user_supplied: bool) -> Self {
        if user_supplied { self } else { self.at_picked_timestamp() }
    }

    /// Names the field at fault, where a node refused a request that has only one suspect.
    pub fn blaming(self, field: &str) -> Self {
        match self {
            Self::Invalid(invalid) if !invalid.is_wrong_release() => {
                Invalid { field: field.into(), ..invalid }.into()
            }
            Self::HistoryChanged(doubt) if doubt.field == "at" => {
                Self::HistoryChanged(Invalid { field: field.into(), ..doubt })
            }
            other => other,
        }
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Unavailable => Self::Unavailable,
            Failure::ClockUncertain => Self::ClockUncertain,
            Failure::Overloaded | Failure::Archive(ArchiveFault::Busy) => Self::Overloaded,
            Failure::Invalid(reason) => {
                let named = reason.split_once(": ").filter(|(field, _)| !field.contains(' '));
                let (field, problem) = named.unwrap_or(("request", &reason));
                let is_premature = problem.ends_with(UNKNOWN_SPAN);
                Invalid { is_premature, ..Invalid::new(field, problem) }.into()
            }
            Failure::TooFarAhead => {
                Invalid { is_too_far_ahead: true, ..Invalid::new("at", "too far in the future") }
                    .into()
            }
            Failure::Denied(denial) => denial.into(),
            Failure::Archive(fault) => Self::Archive(fault),
            Failure::DiskFull => Self::DiskFull,
            Failure::Importing => Self::Importing,
            Failure::Fenced(fenced) => Self::Fenced(fenced),
            Failure::OtherCluster => {
                let problem = "the cluster was replaced, restored or recovered, and another has its addresses";
                Self::HistoryChanged(Invalid::new("history", problem))
            }
            Failure::OutcomeUnknown => Self::OutcomeUnknown,
        }
    }
}
