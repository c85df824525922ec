//! Exit codes, which tell a script whether to try again.

use std::{fs::File, path::Path, process::ExitCode};

use tally_client::{Client, Error, ErrorClass, Expected, Invalid, TransferId, grpc::ConnectError};
use tally_server::IdInUse;

pub const HELP: &str = "\
Exit codes:
  0  done
  1  failed, for a reason that is not below
  2  the command or its input is wrong
  3  the answer is no: declined, not found, unbalanced, unwell, fenced, or of another history
  4  the cluster could not serve it; nothing changed, so try again
  5  the outcome is unknown, or only part is done; run the same command again, with the same --id
  6  the token is missing, wrong, expired or revoked, or its role does not allow this
  7  `start` only: another process has this node's id; do not start it again

TALLYDB_LOG sets what is logged to standard error, such as `debug` or `tally_server=trace`.";

/// The cluster answered, and the answer was no.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct No(pub String);

/// The cluster stopped serving a command after some of it had taken effect.
#[derive(Debug, thiserror::Error)]
#[error("only part is done, so run the same command again: {0}")]
pub struct Unfinished(pub Error);

/// A command has failed after some of it had taken effect, and this says how to go on.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct PartlyDone(pub String);

/// An order has not reached every node that it must.
#[derive(Debug, thiserror::Error)]
#[error("not every node has taken the order, so run the command again once they are up")]
pub struct NotTaken;

/// Opens a file that the command line names. If that fails, the command is wrong.
pub fn open_input(path: &Path) -> Result<File, Invalid> {
    let unreadable = |problem| Invalid::new(format!("cannot read {}", path.display()), problem);
    if path.is_dir() {
        return Err(unreadable("it is a directory".into()));
    }
    File::open(path).map_err(|error| unreadable(error.to_string()))
}

/// Does some long `reads`, and fails if a blank cluster was restored meanwhile.
pub async fn in_one_history<T>(
    client: &Client,
    reads: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let before = Expected::Seen(client.history().await?.id().into());
    let read = reads.await?;
    before.check(&client.history().await?.id()).map(|()| read)
}

/// Names the write that has failed. Its id may have been made up, and the same command would then make
/// up another, so a retry is told which to give.
pub fn of_write(kind: &str, id: &TransferId, error: impl Into<anyhow::Error>) -> anyhow::Error {
    let error = error.into();
    let context = match error.downcast_ref::<Error>() {
        Some(error) if error.is_in_doubt() => {
            format!("{kind} {id} may have taken effect, so run this again only with `--id {id}`")
        }
        _ => format!("{kind} {id}"),
    };
    error.context(context)
}

/// The outcomes of several writes, or else the error whose exit code is true of them all.
pub fn all_of<T>(results: Vec<Result<T, Error>>) -> anyhow::Result<Vec<T>> {
    let errors = || results.iter().filter_map(|result| result.as_ref().err());
    let in_doubt = errors().find(|it| it.is_in_doubt());
    match (in_doubt, errors().find(|error| error.class() != ErrorClass::Permanent)) {
        (Some(error), _) => Err(error.clone().into()),
        (_, Some(error))
            if results.iter().any(Result::is_ok) && errors().any(Error::is_passing) =>
        {
            Err(Unfinished(error.clone()).into())
        }
        _ => Ok(results.into_iter().collect::<Result<_, _>>()?),
    }
}

/// Whether the cluster could not serve a request, which may work later.
pub fn is_transient(error: &anyhow::Error) -> bool {
    code(error) == 4.into()
}

pub fn code(error: &anyhow::Error) -> ExitCode {
    ExitCode::from(match error.downcast_ref() {
        Some(Error::Invalid(_) | Error::IdConflict(_)) => 2,
        Some(
            Error::Overloaded
            | Error::DiskFull
            | Error::Unavailable
            | Error::ClockUncertain
            | Error::Archive(_)
            | Error::Importing,
        ) => 4,
        Some(Error::OutcomeUnknown | Error::ReasonArchived(_) | Error::Unintelligible) => 5,
        Some(Error::HistoryChanged(_) | Error::Fenced(_)) => 3,
        Some(Error::Denied(_)) => 6,
        None if error.is::<Invalid>() => 2,
        None if error.is::<No>() => 3,
        None if error.is::<IdInUse>() => IdInUse::EXIT_CODE,
        None if error.is::<Unfinished>() || error.is::<PartlyDone>() || error.is::<NotTaken>() => 5,
        None => match error.downcast_ref::<ConnectError>() {
            Some(error) if error.is_passing() => 4,
            Some(error) if error.denial().is_some() => 6,
            Some(_) => 2,
            None => 1,
        },
    })
}

#[test]
fn several_writes_exit_with_4_only_if_none_of_them_can_have_taken_effect() {
    let exit = |results: &[Result<(), Error>]| code(&all_of(results.to_vec()).unwrap_err());
    let (down, invalid) = (Err(Error::Unavailable), Err(Invalid::new("id", "is wrong").into()));
    assert_eq!(exit(&[down.clone(), down.clone()]), 4.into());
    assert_eq!(exit(&[Ok(()), down.clone()]), 5.into());
    assert_eq!(exit(&[down.clone(), Ok(())]), 5.into());
    assert_eq!(exit(&[down, Err(Error::OutcomeUnknown)]), 5.into());
    assert_eq!(exit(&[invalid.clone(), Err(Error::OutcomeUnknown)]), 5.into());
    assert_eq!(exit(&[Ok(()), invalid]), 2.into());
}
