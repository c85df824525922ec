//! Exit codes, which tell a script whether to try again.

use std::process::ExitCode;

use tally_client::{Error, Invalid, grpc::ConnectError};

pub const HELP: &str = "\
Exit codes:
  0  done
  1  failed, for a reason that is not below
  2  the command or its input is wrong
  3  the answer is no: declined, not found, unbalanced or unwell
  4  the cluster could not serve it; nothing changed, so try again
  5  the outcome is unknown; run the same command again, with the same --id
  6  the token is missing, wrong or revoked, or its role does not allow this

TALLYDB_LOG sets what is logged to standard error, such as `debug` or `tally_server=trace`.";

/// The cluster answered, and the answer was no.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct No(pub String);

pub fn code(error: &anyhow::Error) -> ExitCode {
    ExitCode::from(match error.downcast_ref() {
        Some(Error::Invalid(_) | Error::IdConflict(_)) => 2,
        Some(
            Error::Overloaded | Error::Unavailable | Error::ClockUncertain | Error::Archive(_),
        ) => 4,
        Some(Error::OutcomeUnknown | Error::Unintelligible) => 5,
        Some(Error::Denied(_)) => 6,
        None if error.is::<Invalid>() => 2,
        None if error.is::<No>() => 3,
        None => match error.downcast_ref().map(ConnectError::denial) {
            Some(Some(_)) => 6,
            Some(None) => 4,
            None => 1,
        },
    })
}
