//! Gives a commit of a tenant's keys one outcome, whichever kind of token each copy has. See [`CommitIds`].

use tally_ledger::CommitIds;
use tally_types::{
    DataRequest, Failure, Key, Outcome, Record, Response, Transaction, testhooks::reached,
};

use crate::{Cluster, Via, doubt::OneCall};

/// Commits what a tenant has `sent`, or else an unconfined caller, by way of a `cluster` that checks nothing.
pub(super) async fn commit(
    (cluster, via): (&impl Cluster, Via),
    is_tenants: bool,
    ids: &CommitIds,
    sent: Transaction,
) -> Result<Response, Failure> {
    let call = OneCall::new(cluster);
    let response = commit_in((&call, via), is_tenants, ids, sent).await;
    let mut response = response.map_err(|failure| call.failure(failure))?;
    // Every copy is a duplicate of the commit that has the common id, and not of the fence.
    if let Response::Record(Some(record)) = &mut response
        && let Some(rival) = CommitIds::rival_of_fence(&ids.namespaced, &record.memo)
    {
        record.timestamp = rival;
    }
    Ok(response)
}

async fn commit_in(
    way @ (cluster, via): (&impl Cluster, Via),
    is_tenants: bool,
    ids: &CommitIds,
    sent: Transaction,
) -> Result<Response, Failure> {
    // Earlier releases claimed nothing. A record of theirs that is no copy may be a stranger's, and must not show.
    if is_tenants && let Some(common) = find(&ids.common, way).await?.filter(|it| ids.is_copy(it)) {
        reached("a tenant sent an unconfined caller's commit again");
        // They may have committed both copies, and each caller keeps the answer that it had.
        let own = find(&ids.namespaced, way).await?.filter(|it| ids.is_copy(it));
        return Ok(Response::Record(own.or(Some(common))));
    }
    let transaction = if is_tenants { ids.for_tenant(sent) } else { ids.for_unconfined(sent) };
    let response = cluster.call(DataRequest::Commit(transaction.into()).into(), via).await?;
    match response {
        Response::Record(Some(rival)) if !is_tenants && !ids.is_copy(&rival) => {
            reached("a duplicate fenced the tenant's id");
            // If the tenant has used its id, perhaps for a copy, this finds that record and changes nothing.
            match cluster.call(DataRequest::Commit(ids.fence(&rival).into()).into(), via).await? {
                decided @ Response::Record(Some(_)) => Ok(decided),
                _ => Err(Failure::Unavailable),
            }
        }
        Response::Record(Some(_)) => Ok(response),
        // A conflict may be with the other caller's copy. This look-up waits for one that is under way, and keeps
        // a late one from committing below the conflict.
        _ => match (find(&ids.namespaced, way).await?, response) {
            (found @ Some(_), _) => Ok(Response::Record(found)),
            (None, Response::IdTaken(_)) => Err(Failure::Unavailable),
            (None, response) => Ok(response),
        },
    }
}

/// The record of the commit with this id.
pub(super) async fn find(
    id: &Key,
    (cluster, via): (&impl Cluster, Via),
) -> Result<Option<Record>, Failure> {
    match cluster.call(DataRequest::Find(id.clone()).into(), via).await? {
        Response::Record(found) => Ok(found.filter(|it| it.outcome == Outcome::Committed)),
        _ => Err(Failure::Unavailable),
    }
}
