//! A standby: a restore that loads each new layer of a place, and opens only when it is promoted.
//!
//! The commands keep nothing. The ranges say what they have, and the directory's range where it came from. A
//! promotion's first change is a [`RestoreStage`](tally_types::RestoreStage) from which no follower's can follow.

mod following;
mod offer;
mod promotion;
mod tokens;

pub use following::{Followed, stand_by};
pub use promotion::{Promoted, Promotion, promote};
use tally_client::with_retries;
use tally_types::{Contents, RestorePurpose};
pub use tokens::Tokens;

use crate::{
    Error, Result,
    loader::Loader,
    nodes::Nodes,
    task::{Answer, Call, Source},
};

fn is_past_following(first: Contents) -> bool {
    matches!(first, Contents::Restored { .. })
        || first.stage().is_some_and(|stage| stage.purpose == RestorePurpose::Promoting)
}

/// The first range's contents. Fails unless the cluster is empty, or is or was a standby.
async fn reached(loader: &mut Loader<'_>) -> Result<Contents> {
    let client = loader.client;
    let first = with_retries(|| client.first_contents()).await?;
    match first {
        Contents::Staged(_) if first.is_standby() => return Ok(first),
        Contents::Restored { .. } if source(&loader.nodes).await?.is_some() => {
            return Ok(first);
        }
        _ => {}
    }
    let ranges = with_retries(|| client.range_contents()).await?;
    let is_fit = |range: &&Contents| **range == Contents::Blank || range.is_standby();
    match ranges.iter().filter(|range| !is_fit(range)).max() {
        Some(&other) => Err(loader.refuse(other, ranges.iter().any(|it| it.is_shut())).await),
        None => Ok(ranges[0]),
    }
}

async fn source(nodes: &Nodes) -> Result<Option<Source>> {
    match nodes.insist(&Call::Source(None)).await? {
        Answer::Source(source) => Ok(source),
        _ => Err(Error::UNINTELLIGIBLE),
    }
}
