//! The final backup, which [fences](tally_types::Fence) its cluster. It is three layers:
//!
//! | Layer | Taken | So that |
//! |---|---|---|
//! | The first | Before anything changes | The place is known to work, and the next layer is small |
//! | The second | Once every range has raised the fence | The place has all that will ever commit, while the fence can still be called off |
//! | The final one, which is empty | Once every range has sealed it | It is the newest there, and later than any read that the cluster has served |
//!
//! The command keeps nothing. The first range's fence says where to go on.

use tally_client::{
    Client, Error as ClusterError, PartialImport, Via,
    fence::{self, FenceStep},
    with_retries,
};
use tally_types::{Contents, Fence, FenceStage, Fenced, Timestamp};

use crate::{
    Error, Progress, Repository, Result, Summary,
    backup::{Kind, Series},
};

/// Fences the cluster for good, and leaves a final backup with all that it has ever committed. If this is
/// cut short, the same call finishes the work.
pub async fn final_backup(
    client: &Client,
    repository: &Repository,
    progress: &dyn Progress,
) -> Result<Summary> {
    // This needs an admin, so nobody else takes a backup for nothing.
    let present = with_retries(|| fence::present(client)).await?;
    let (mut fence, mut series) = (Fence::to_raise(present), None);
    let begin = async || {
        repository.reach().await?;
        Series::begin(client, repository, Kind::Final, progress).await
    };
    if present != Some(fence) {
        let series = series.insert(begin().await?);
        refuse_unready_books(client).await?;
        series.take().await?;
    }
    if fence.sealed_at().is_none() {
        let copy = async {
            progress.note("raising the fence: the cluster now takes no writes");
            match with_retries(|| fence::advance(client, fence)).await? {
                FenceStep::Everywhere(high) => {
                    // One may have begun since the first look.
                    refuse_partial_import(client).await?;
                    let begun = if let Some(it) = series.take() { it } else { begin().await? };
                    let series = series.insert(begun);
                    let at = series.take_above(high).await?.backup;
                    if present == Some(fence) {
                        series.refuse_unmended_loss()?;
                    }
                    Ok(at)
                }
                FenceStep::Blocked(found) => {
                    found.and_then(Fence::sealed_at).ok_or(Error::CalledOff)
                }
            }
        };
        let at = match copy.await {
            // A rival has sealed the fence.
            Ok(at) | Err(Error::Cluster(ClusterError::Fenced(Fenced { sealed_at: Some(at) }))) => {
                at
            }
            Err(error @ (Error::CalledOff | Error::Shut(_) | Error::RaisedWithLoss(_))) => {
                return Err(error);
            }
            Err(error) => return Err(Error::LeftRaised(error.into())),
        };
        fence = fence.at(FenceStage::Sealed(at));
    }
    let finish = async {
        let (sealed_at, high) = seal(client, fence, progress).await?;
        let mut series = if let Some(it) = series { it } else { begin().await? };
        series.note_seal(sealed_at);
        series.take_above(high).await
    };
    finish.await.map_err(|error| match error {
        Error::CalledOff | Error::WouldHide(_) | Error::Shut(_) | Error::SealedWithLoss(_) => error,
        error => Error::LeftSealed(error.into()),
    })
}

/// Has the cluster take writes again, after a final backup that did not get as far as sealing its fence.
/// Returns whether it ever had a fence.
pub async fn call_off(client: &Client) -> Result<bool> {
    let fence = with_retries(|| fence::call_off(client)).await?;
    match fence.and_then(Fence::sealed_at) {
        Some(_) => Err(Error::Sealed),
        None => Ok(fence.is_some()),
    }
}

/// Such books would go on waiting for a write of their nodes' own, and tell clients only to try again.
async fn refuse_unready_books(client: &Client) -> Result<()> {
    let ranges = with_retries(|| client.begin_backup()).await?;
    let why = if ranges.iter().all(|range| *range == Contents::Blank) {
        "nothing was ever written to this cluster, so it has no books to hand over"
    } else if with_retries(|| client.migration(Via::Route)).await?.is_some() {
        "the migration of the books is unfinished; wait until `tallydb status` no longer shows it"
    } else {
        return refuse_partial_import(client).await;
    };
    Err(Error::Refused(why.into()))
}

/// No import could be finished behind the fence.
async fn refuse_partial_import(client: &Client) -> Result<()> {
    let partial = with_retries(|| PartialImport::of(client)).await?;
    partial.map_or(Ok(()), |partial| Err(Error::Refused(partial.to_string())))
}

/// Returns the moment that the fence is sealed at, and the highest timestamp that any range has served.
async fn seal(
    client: &Client,
    mut fence: Fence,
    progress: &dyn Progress,
) -> Result<(Timestamp, Timestamp)> {
    progress.note("sealing the fence: it can no longer be called off");
    loop {
        match with_retries(|| fence::advance(client, fence)).await? {
            FenceStep::Everywhere(high) => {
                return Ok((fence.sealed_at().expect("it is a seal"), high));
            }
            FenceStep::Blocked(Some(rival)) if rival.sealed_at().is_some() => fence = rival,
            FenceStep::Blocked(_) => return Err(Error::CalledOff),
        }
    }
}
