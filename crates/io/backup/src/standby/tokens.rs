//! Taking over the source's tokens.

use std::sync::Arc;

use tally_types::{FIRST_ACTIVE_FORMAT, Timestamp};

use crate::{
    Error, Repository, Result, damaged,
    loader::Loader,
    manifest::Manifest,
    task::{Answer, Call, SourceToken},
};

/// The source's row of tokens, from `top` or else the nearest layer below that has it, and that backup's moment.
pub async fn newest_tokens(
    repository: &Repository,
    top: &Arc<Manifest>,
) -> Result<Option<(Timestamp, Vec<u8>)>> {
    let mut next = Some(top.clone());
    while let Some(layer) = next.take().filter(|layer| layer.format >= FIRST_ACTIVE_FORMAT) {
        if let Some(row) = &layer.tokens {
            let unreadable = damaged(Manifest::name(layer.timestamp), "is unreadable");
            return Ok(Some((layer.timestamp, hex::decode(row).or(Err(unreadable))?)));
        }
        if let Some(base) = layer.base {
            next = repository.manifest(base).await?.map(Arc::new);
        }
    }
    Ok(None)
}

/// In a cluster that is open already, this only lists the tokens.
pub async fn take_over(loader: &mut Loader<'_>, row: Vec<u8>) -> Result<Vec<SourceToken>> {
    match loader.nodes.insist(loader.client, &Call::TakeOver(row)).await {
        Ok(Answer::TakenOver(tokens)) => Ok(tokens),
        Ok(_) => Err(Error::UNINTELLIGIBLE),
        Err(Error::Cluster(error)) => Err(Error::CutShort(error)),
        Err(error) => Err(error),
    }
}
