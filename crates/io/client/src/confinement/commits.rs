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
    commit_in((&call, via), is_tenants, ids, sent).await.map_err(|failure| call.failure(failure))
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
    if matches!(&response, Response::Record(Some(it)) if is_tenants || ids.is_copy(it)) {
        return Ok(response);
    }
    // A conflict may be with the other caller's copy. This look-up waits for one that is under way, and keeps
    // a late one from committing below the conflict.
    match (find(&ids.namespaced, way).await?, response) {
        (Some(other), common @ Response::Record(_)) if !ids.is_copy(&other) => Ok(common),
        (found @ Some(_), _) => Ok(Response::Record(found)),
        (None, Response::IdTaken(_)) => Err(Failure::Unavailable),
        (None, response) => Ok(response),
    }
}

/// The record of the commit with this id.
pub(crate) async fn find(
    id: &Key,
    (cluster, via): (&impl Cluster, Via),
) -> Result<Option<Record>, Failure> {
    match cluster.call(DataRequest::Find(id.clone()).into(), via).await? {
        Response::Record(found) => Ok(found.filter(|it| it.outcome == Outcome::Committed)),
        _ => Err(Failure::Unavailable),
    }
}
