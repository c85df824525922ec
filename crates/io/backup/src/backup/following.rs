//! `backup --follow`: one layer after another, through outages.

use std::time::{Duration, Instant};

use tally_client::{Client, Error as ClusterError};
use tokio::time::sleep;

use super::{Kind, Series};
use crate::{Error, Progress, Repository, Result, Summary, error::Cause};

/// A follower looks at the whole repository this often, for a newer full backup and for lost files.
const REVIEW_INTERVAL: Duration = Duration::from_secs(3600);

/// Takes a layer `every` so often, and tells `saved` of each. It begins with a full backup if the repository
/// has none, and from then on outlasts any outage of the cluster or the store, and never begins another place. It returns once the
/// cluster is fenced for good, and the repository has a final backup.
pub async fn follow(
    client: &Client,
    repository: &Repository,
    every: Duration,
    progress: &dyn Progress,
    mut saved: impl FnMut(Summary),
) -> Result<()> {
    repository.reach().await?;
    let mut last_saved = None;
    loop {
        let (reviewed, mut has_saved) = (Instant::now(), false);
        let layers = async {
            let kind = Kind::Following { last_saved };
            let mut series = Series::begin(client, repository, kind, progress).await?;
            while !has_saved || reviewed.elapsed() < REVIEW_INTERVAL {
                let began = Instant::now();
                let summary = series.take().await?;
                saved(summary);
                if summary.is_final {
                    return Ok(true);
                }
                has_saved = true;
                last_saved = Some(summary.backup);
                sleep(every.saturating_sub(began.elapsed())).await;
            }
            Result::Ok(false)
        };
        match layers.await {
            Ok(true) => return Ok(()),
            Ok(false) => {}
            // The next series finds the seal.
            Err(Error::Cluster(ClusterError::Fenced(_))) => sleep(Duration::from_secs(1)).await,
            // What the last layer rested on may have been deleted, in favour of a newer full backup.
            Err(error) if has_saved || (last_saved.is_some() && may_pass(&error)) => {
                progress
                    .note(&format!("warning: a layer failed, and will be taken again: {error}"));
                sleep(Duration::from_secs(1)).await;
            }
            Err(error) => return Err(error),
        }
    }
}

fn may_pass(error: &Error) -> bool {
    match error.cause() {
        Cause::Cluster | Cause::Rival | Cause::Surroundings | Cause::Files => true,
        Cause::Fork | Cause::OtherFiles | Cause::Refusal => false,
    }
}
