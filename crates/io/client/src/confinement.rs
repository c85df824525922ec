//! Makes a [`Tenant`]'s requests on its behalf.
//!
//! This is a reference monitor, so it runs in a gateway, and never in the tenant's own program. Most requests
//! are passed on as they are, or refused. The rest use an index that tenants share. Their answers are those that
//! the index would give if no other tenant had ever used it. Or they have outsiders' legs, and
//! the tenant gets [excerpts](tally_ledger::excerpt).

pub(crate) mod census;
mod commits;
mod excerpts;
mod namespaces;
mod unique;

use futures::{StreamExt, TryStreamExt, stream};
use tally_ledger::{Access, MAX_ENTRIES, NameEntry, Namespaces, Posting, Tenant, actions, keys};
use tally_types::{
    DataRequest, Denial, Failure, Head, Key, Position, Request, Response, Row, ScanKind, Scanned,
    Set, Span, Timestamp, Transaction, Value, Version, When,
};

pub use self::namespaces::Mediator;
use self::unique::Rival;
use crate::{Cluster, Via};

/// A page of a tag's list ends early after this many reads, or this many look-ups of outsiders' records.
const MAX_TAG_READS: usize = 32;
const MAX_TAG_LOOKUPS: usize = 1000;
/// How many outsiders' records one request looks up at once.
const LOOKUP_WINDOW: usize = 64;
const FORBIDDEN: Failure = Failure::Denied(Denial::Forbidden);
/// How many rows of an index are read at a time, once the first few were not the tenant's.
const INDEX_PAGE: u32 = 4096;

/// Answers a tenant's `request` by way of a `cluster` that is not confined, unless it gives a name or a reference.
/// The answer has yet to be [redacted](Tenant::redact).
async fn call_for(
    tenant: Tenant,
    cluster: &impl Cluster,
    request: Request,
    via: Via,
) -> Result<Response, Failure> {
    let agent = Agent { tenant, cluster, via };
    match (tenant.access(&request), request) {
        (Access::Direct, mut request) => {
            tenant.readdress(&mut request);
            cluster.call(request, via).await
        }
        (Access::Mediated, Request::Data(request)) => match request {
            DataRequest::Find(key) => agent.find(key).await,
            DataRequest::Read { ref key, .. } | DataRequest::History { ref key, .. }
                if key.first() == Some(&keys::ALLOWANCE_PREFIX) =>
            {
                agent.read_of_hold(keys::hold_of_row(key).ok_or(FORBIDDEN)?, request).await
            }
            DataRequest::Read { key, when } => agent.look_up(key, when).await,
            DataRequest::History { key, when, limit } => agent.postings(key, when, limit).await,
            DataRequest::Scan { span, at, kind } if span.overlaps(&actions::periods_span()) => {
                agent.actions(*span, at, kind).await
            }
            DataRequest::Scan { span, at, kind: ScanKind::Rows(limit) } => {
                agent.entries(*span, at, limit).await
            }
            DataRequest::Scan {
                span,
                at,
                kind: kind @ (ScanKind::Records(after) | ScanKind::Commits(after)),
            } => agent.scan_with_excerpts(*span, (after, at), kind).await,
            _ => Err(FORBIDDEN),
        },
        (Access::Mediated, Request::Follow(follow)) => agent.follow(*follow).await,
        _ => Err(FORBIDDEN),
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

    /// Moves a commit's references into the tenant's namespace. A name
    /// or a reference is taken if an unconfined caller has used it in the tenant's span, or in the widest that the `mediator`
    /// finds. One that was used outside is free only while the `list` is current, since the span may grow.
    async fn commit(
        &self,
        sent: &Transaction,
        list: &Namespaces,
        mediator: &Mediator,
    ) -> Result<Response, Failure> {
        let (mut transaction, mut rivals) = (sent.clone(), Vec::new());
        for (place, op) in transaction.ops.iter_mut().enumerate() {
            if let Some([own, common]) = self.tenant.own_and_common(&op.key) {
                op.key = own;
                rivals.push(Rival { place, key: common });
            }
        }
        let clashes = |key: Key, head: Head| async move {
            if self.sees(&key, &head).await? {
                return Ok(true);
            }
            // Most strangers' rows could never be the tenant's, and need no read of the tokens.
            let unbounded = Agent { tenant: self.tenant.unbounded(), ..*self };
            if !unbounded.sees(&key, &head).await? {
                return Ok(false);
            }
            let widest = Agent { tenant: mediator.widest(self.tenant, list).await?, ..*self };
            widest.sees(&key, &head).await
        };
        unique::commit(
            (self.cluster, self.via),
            transaction,
            (rivals, Some(list.unchanged())),
            clashes,
        )
        .await
    }

    /// Looks a name or a reference up in the tenant's namespace, and then in that of unconfined callers,
    /// at one timestamp.
    async fn look_up(&self, key: Key, when: When) -> Result<Response, Failure> {
        let [own, common] = self.tenant.own_and_common(&key).ok_or(FORBIDDEN)?;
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

    /// Whether the tenant may know of this row of the index of names, or of references.
    async fn sees(&self, key: &Key, head: &Head) -> Result<bool, Failure> {
        match &head.row {
            Some(row) if key.first() == Some(&keys::REFERENCE_PREFIX) => {
                self.is_debited_by(&Key::new(&row.value)).await
            }
            _ => {
                Ok(NameEntry::account_in(head).ok().flatten().is_some_and(|it| self.tenant.has(it)))
            }
        }
    }

    /// Whether the commit with this record debits one of the tenant's accounts, or is a step of a hold that does.
    async fn is_debited_by(&self, record: &Key) -> Result<bool, Failure> {
        if self.tenant.may_share(record) {
            return Ok(self.excerpt(record).await?.is_some());
        }
        Ok(keys::split_record(record).is_some_and(|(payer, ..)| self.tenant.has(payer)))
    }

    /// Reads a row of an index. One that leads out of the span seems never to have existed.
    async fn visible(&self, key: Key, when: When) -> Result<(Timestamp, Head), Failure> {
        match self.call(DataRequest::Read { key: key.clone(), when }).await? {
            Response::Row { at, head } if self.sees(&key, &head).await? => Ok((at, head)),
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
            let seen = passing(rows.len(), |i| self.sees(&rows[i].0, &rows[i].1)).await?;
            rows = seen.into_iter().map(|i| rows[i].clone()).collect();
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

    /// Scans the action log, and passes over the closings of periods.
    async fn actions(
        &self,
        span: Span,
        at: Timestamp,
        kind: ScanKind,
    ) -> Result<Response, Failure> {
        let hidden = actions::periods_span();
        let scan = DataRequest::Scan { span: span.into(), at, kind };
        let Response::Scanned { mut result, next } = self.call(scan).await? else {
            return Err(Failure::Unavailable);
        };
        match &mut result {
            Scanned::Rows(rows) => rows.retain(|(key, _)| !hidden.contains_key(key)),
            Scanned::Versions(versions) => versions.retain(|(key, _)| !hidden.contains_key(key)),
            Scanned::Periods(_) => {}
            _ => return Err(FORBIDDEN),
        }
        let next = next.map(|next| if hidden.contains(&next) { hidden.end.into() } else { next });
        Ok(Response::Scanned { result, next })
    }

    /// Reads the tenant's part of a tag's list.
    async fn postings(&self, key: Key, mut when: When, limit: u32) -> Result<Response, Failure> {
        let (mut own, mut first_at, mut wanted) = (Vec::new(), None, 1);
        let mut lookups = 0;
        for reads in 1.. {
            let read = DataRequest::History { key: key.clone(), when, limit: wanted };
            let Response::History { at, versions, next } = self.call(read).await? else { break };
            let (at, older) =
                (*first_at.get_or_insert(at), versions.last().map(Posting::count_before));
            let mut next = next.filter(|_| older != Some(0));
            let causes =
                Vec::from_iter(versions.iter().flat_map(|it| it.writes().filter_map(|it| it.1)));
            lookups += causes.iter().filter(|cause| self.tenant.may_share(cause)).count();
            let seen = passing(causes.len(), |i| self.is_debited_by(causes[i])).await?;
            let seen = Set::from_iter(seen.into_iter().map(|i| causes[i]));
            own.extend(versions.iter().filter_map(|version| own_part(version, &seen)));
            match (own.get(limit as usize), next) {
                (Some(following), _) => next = Some(following.head.written),
                (None, Some(next)) if reads < MAX_TAG_READS && lookups < MAX_TAG_LOOKUPS => {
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
}

/// The numbers below `count` that pass a test.
async fn passing<F: Future<Output = Result<bool, Failure>>>(
    count: usize,
    test: impl Fn(usize) -> F,
) -> Result<Vec<usize>, Failure> {
    let results: Vec<_> =
        stream::iter(0..count).map(test).buffered(LOOKUP_WINDOW).try_collect().await?;
    Ok((0..count).filter(|i| results[*i]).collect())
}

/// The postings of a version that are `seen`. The tag's count is hidden behind the highest that there can be.
fn own_part(version: &Version, seen: &Set<&Key>) -> Option<Version> {
    let row = Some(Row::new(Value::default(), i64::MAX, 0));
    let head = Head { written: version.head.written, row };
    let causes = version.writes().filter_map(|(_, cause)| cause);
    let own = Vec::from_iter(causes.filter(|cause| seen.contains(cause)));
    let versions = own.into_iter().rev().map(|it| Version::new(head.clone(), 1, Some(it.clone())));
    versions.reduce(Version::tied_with)
}
