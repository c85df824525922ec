//! Makes a [`Tenant`]'s requests on its behalf.
//!
//! This is a reference monitor, so it runs in a gateway, and never in the tenant's own program. Most requests
//! are passed on as they are, or refused. The rest use an index that tenants share. Their answers are those that
//! the index would give if no other tenant had ever used it.

mod unique;

use std::{future::ready, sync::Arc};

use tally_ledger::{Access, MAX_ENTRIES, Posting, Tenant, keys, user_keys};
use tally_types::{
    DataRequest, Denial, Failure, Head, Key, Position, Request, Response, Row, ScanKind, Scanned,
    Span, Timestamp, Transaction, Value, Version, When,
};

use self::unique::Rival;
use crate::{Cluster, Via};

/// A page of a tag's list ends early after this many reads.
const MAX_TAG_READS: usize = 32;
/// How many rows of an index are read at a time, once the first few were not the tenant's.
const INDEX_PAGE: u32 = 4096;

/// Answers a tenant's `request` by way of a `cluster` that is not confined.
pub async fn call_for(
    tenant: Tenant,
    cluster: &impl Cluster,
    request: Request,
    via: Via,
) -> Result<Response, Failure> {
    let agent = Agent { tenant, cluster, via };
    match (tenant.access(&request), request) {
        (Access::Direct, request) => cluster.call(request, via).await,
        (Access::Mediated, Request::Data(request)) => match request {
            DataRequest::Commit(transaction) => agent.commit(transaction).await,
            DataRequest::Read { key, when } => agent.look_up(key, when).await,
            DataRequest::History { key, when, limit } => agent.postings(key, when, limit).await,
            DataRequest::Scan { span, at, kind: ScanKind::Rows(limit) } => {
                agent.entries(*span, at, limit).await
            }
            _ => Err(Failure::Denied(Denial::Forbidden)),
        },
        _ => Err(Failure::Denied(Denial::Forbidden)),
    }
}

struct Agent<'a, C> {
    tenant: Tenant,
    cluster: &'a C,
    via: Via,
}

impl<C: Cluster> Agent<'_, C> {
    async fn call(&self, request: DataRequest) -> Result<Response, Failure> {
        self.cluster.call(request.into(), self.via).await
    }

    /// Moves a commit's references, and its id if that is no account's, into the tenant's namespace. A name
    /// or a reference is taken if an unconfined caller has used it in the tenant's span.
    async fn commit(&self, transaction: Arc<Transaction>) -> Result<Response, Failure> {
        let (mut transaction, mut rivals) = (Arc::unwrap_or_clone(transaction), Vec::new());
        if transaction.id.first() == Some(&user_keys::keys::RECORD_PREFIX) {
            transaction.id = self.tenant.namespaced(&transaction.id);
        }
        for (place, op) in transaction.ops.iter_mut().enumerate() {
            if let Some([own, common]) = self.tenant.own_and_common(&op.key) {
                op.key = own;
                rivals.push(Rival { place, key: common });
            }
        }
        let clashes = |key: Key, head| ready(Ok(self.tenant.sees(&key, &head)));
        unique::commit((self.cluster, self.via), transaction, rivals, clashes).await
    }

    /// Looks a name or a reference up in the tenant's namespace, and then in that of unconfined callers,
    /// at one timestamp.
    async fn look_up(&self, key: Key, when: When) -> Result<Response, Failure> {
        let [own, common] =
            self.tenant.own_and_common(&key).ok_or(Failure::Denied(Denial::Forbidden))?;
        let (at, mut head) = self.visible(own, when).await?;
        if head.row.is_none() {
            // A node has just served this timestamp, so only a clock can be at fault.
            head = match self.visible(common, When::At(at)).await {
                Err(Failure::TooFarAhead) => return Err(Failure::ClockUncertain),
                read => read?.1,
            };
        }
        Ok(Response::Row { at, head })
    }

    /// Reads a row of an index. One that leads out of the span seems never to have existed.
    async fn visible(&self, key: Key, when: When) -> Result<(Timestamp, Head), Failure> {
        match self.call(DataRequest::Read { key: key.clone(), when }).await? {
            Response::Row { at, head } if self.tenant.sees(&key, &head) => Ok((at, head)),
            Response::Row { at, .. } => Ok((at, Head::default())),
            _ => Err(Failure::Unavailable),
        }
    }

    /// Scans an index until it has found some of the tenant's rows. It must not stop at another's key,
    /// since that would be the answer's cursor.
    async fn entries(
        &self,
        mut span: Span,
        at: Timestamp,
        limit: u32,
    ) -> Result<Response, Failure> {
        let mut kind = ScanKind::Rows(limit);
        loop {
            let scan = DataRequest::Scan { span: Box::new(span.clone()), at, kind };
            let Response::Scanned { result: Scanned::Rows(mut rows), next } =
                self.call(scan).await?
            else {
                return Err(Failure::Unavailable);
            };
            rows.retain(|(key, head)| self.tenant.sees(key, head));
            let next = next.filter(|next| **next < span.end);
            let has_more = next.is_some() || rows.len() > limit as usize;
            rows.truncate(limit as usize);
            match (rows.last(), next) {
                (None, Some(next)) => (span.start, kind) = (*next, ScanKind::Rows(INDEX_PAGE)),
                (last, _) => {
                    let after =
                        |(key, _): &(Key, _)| Position::of(Key::concat(&[key, &[0]])).into();
                    let next = last.filter(|_| has_more).map(after);
                    return Ok(Response::Scanned { result: Scanned::Rows(rows), next });
                }
            }
        }
    }

    /// Reads the tenant's part of a tag's list.
    async fn postings(&self, key: Key, mut when: When, limit: u32) -> Result<Response, Failure> {
        let (mut own, mut first_at, mut wanted) = (Vec::new(), None, 1);
        for reads in 1.. {
            let read = DataRequest::History { key: key.clone(), when, limit: wanted };
            let Response::History { at, versions, next } = self.call(read).await? else { break };
            let (at, older) =
                (*first_at.get_or_insert(at), versions.last().map(Posting::count_before));
            let mut next = next.filter(|_| older != Some(0));
            own.extend(versions.iter().filter_map(|version| self.own_part(version)));
            match (own.get(limit as usize), next) {
                (Some(following), _) => next = Some(following.head.written),
                (None, Some(next)) if reads < MAX_TAG_READS => {
                    let most = (limit + 1).max(4 * wanted).min(MAX_ENTRIES);
                    (when, wanted) = (When::At(next), older.unwrap_or(1).min(most.into()) as u32);
                    continue;
                }
                (None, _) => {}
            }
            own.truncate(limit as usize);
            return Ok(Response::History { at, versions: own, next });
        }
        Err(Failure::Unavailable)
    }

    /// The tenant's own postings of a version. The tag's count is hidden behind the highest that there can be.
    fn own_part(&self, version: &Version) -> Option<Version> {
        let row = Some(Row::new(Value::default(), i64::MAX, 0));
        let head = Head { written: version.head.written, row };
        let causes = version.writes().filter_map(|(_, cause)| cause);
        let own: Vec<_> = causes
            .filter(|cause| keys::split_record(cause).is_some_and(|it| self.tenant.has(it.0)))
            .collect();
        let versions =
            own.into_iter().rev().map(|it| Version::new(head.clone(), 1, Some(it.clone())));
        versions.reduce(Version::tied_with)
    }
}
