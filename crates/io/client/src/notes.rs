//! The notes that a gateway writes about the books, ahead of a caller's request.

use tally_ledger::backfill::find_record;
use tally_types::{Failure, Request, Response};

use crate::{Cluster, Via};

/// Sends the compare-and-swap of a note, which the caller must then read to learn how it went.
pub(crate) async fn write(
    request: Request,
    (cluster, via): (&impl Cluster, Via),
) -> Result<(), Failure> {
    match cluster.call(request, via).await {
        Ok(_) | Err(Failure::OutcomeUnknown) => Ok(()),
        Err(failure) => Err(failure.of_earlier_step()),
    }
}

/// Whether a record will answer `request`. It then changes nothing, and so needs no note.
pub(crate) async fn has_record(
    request: &Request,
    (cluster, via): (&impl Cluster, Via),
) -> Result<bool, Failure> {
    let Some(find) = find_record(request) else { return Ok(false) };
    Ok(cluster.call(find, via).await? != Response::Record(None))
}

/// Passes on the `failure` of the notes that `request` needs, unless it is a retry that may go without them. Books
/// that take no new writes still give retries their outcomes. No other request may go, since a fence can be called off.
pub(crate) async fn excuse_retry(
    failure: Failure,
    request: &Request,
    way: (&impl Cluster, Via),
) -> Result<(), Failure> {
    let stops_only_new_writes = matches!(failure, Failure::Fenced(_) | Failure::DiskFull);
    if stops_only_new_writes && has_record(request, way).await? { Ok(()) } else { Err(failure) }
}
