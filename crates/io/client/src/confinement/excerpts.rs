//! Gets a tenant the [excerpts](tally_ledger::excerpt) of what outsiders have paid together with its accounts.
//!
//! A scan finds those in the accounts' own histories, where each version names the record that caused it. Pointers
//! alone would not do: a void, an adjustment and a capture with no id leave none, and those of format 9 came late. They
//! lead only to the captures that take nothing from the tenant, and leave its hold in force. For format 9, an index of
//! [`OldCapture`]s leads to those.

use futures::{StreamExt, TryStreamExt, stream};
use tally_ledger::{backfill::OldCapture, excerpt, keys};
use tally_types::{
    Committed, CommittedBody, DataRequest, Failure, Follow, Key, Outcome, Position, Record,
    Request, Response, ScanKind, Scanned, Set, Span, Timestamp, Value, Version, testhooks::reached,
};

use super::{Agent, FORBIDDEN, INDEX_PAGE, LOOKUP_WINDOW, census, commits};
use crate::Cluster;

/// A page of a scan ends once the excerpts that it has read take this much.
const MAX_EXCERPT_BYTES: usize = 1 << 20;

/// An excerpt, its record's key, and the version or the pointer that a scan found it by.
type Found = (Position, Key, Record);

/// An outsider's record that a scan has come across.
struct Lead {
    position: Position,
    record: Key,
    /// The key at which its excerpt must be [listed](excerpt::listed_at), to count here.
    listed_at: Key,
}

impl Lead {
    fn new(position: Position, record: Key) -> Self {
        Self { listed_at: position.key.clone(), position, record }
    }

    /// A recovery can keep an old capture's row and lose its record, whose id may then be used again.
    fn lists(&self, excerpt: &Record) -> bool {
        let is_old_capture = self.listed_at != self.position.key;
        (!is_old_capture || self.position.at == excerpt.timestamp)
            && excerpt::listed_at(&self.record, &excerpt.memo).as_ref() == Some(&self.listed_at)
    }
}

impl<C: Cluster> Agent<'_, C> {
    /// The record with this key, if it is of a commit.
    async fn commit_at(&self, key: &Key) -> Result<Option<Record>, Failure> {
        commits::find(key, (self.cluster, self.via)).await
    }

    /// The excerpt of an outsider's record. A decline has none: it debited nobody, and tells of outsiders' accounts.
    pub(super) async fn excerpt(&self, key: &Key) -> Result<Option<Record>, Failure> {
        let Some(record) = self.commit_at(key).await? else { return Ok(None) };
        let memo = self.tenant.excerpt(key, &record.memo).inspect(|_| reached("excerpt made"));
        Ok(memo.map(|memo| Record { memo, ..record }))
    }

    /// Looks up an outsider's record. Only of a step of a hold that it shares may the tenant learn that there is none.
    pub(super) async fn find(&self, key: Key) -> Result<Response, Failure> {
        let found = self.excerpt(&key).await?;
        if found.is_none() {
            let Some((payer, id, Some(_))) = keys::split_record(&key) else {
                return Err(FORBIDDEN);
            };
            self.excerpt(&keys::join_record(payer, id.as_bytes(), None)).await?.ok_or(FORBIDDEN)?;
        }
        Ok(Response::Record(found))
    }

    /// Reads the terms of a `hold`, or the list of its captures.
    pub(super) async fn read_of_hold(
        &self,
        hold: Key,
        read: DataRequest,
    ) -> Result<Response, Failure> {
        if self.tenant.may_share(&hold) {
            self.excerpt(&hold).await?.ok_or(FORBIDDEN)?;
        }
        let mut response = self.call(read).await?;
        let mut rows = match &mut response {
            Response::Row { head, .. } => Vec::from_iter(&mut head.row),
            Response::History { versions, .. } => {
                versions.iter_mut().flat_map(|version| &mut version.head.row).collect()
            }
            _ => return Err(Failure::Unavailable),
        };
        // The count of captures has no value.
        rows.retain(|row| !row.value.is_empty());
        if !rows.is_empty() {
            let memo = self.commit_at(&hold).await?.ok_or(FORBIDDEN)?.memo;
            for row in rows {
                row.value =
                    self.tenant.excerpt_of_terms(&hold, &memo, &row.value).ok_or(FORBIDDEN)?;
            }
        }
        Ok(response)
    }

    /// A push has no excerpts, so the consumer gets only its timestamp, and must scan for the commits.
    pub(super) async fn follow(&self, follow: Follow) -> Result<Response, Failure> {
        let request = Request::Follow(Follow { max_bytes: 0, ..follow }.into());
        let Response::Followed(mut push) = self.cluster.call(request, self.via).await? else {
            return Err(Failure::Unavailable);
        };
        push.leave_unscanned();
        Ok(Response::Followed(push))
    }

    /// Scans for the records or the commits above `after`, with the excerpts among them.
    pub(super) async fn scan_with_excerpts(
        &self,
        whole: Span,
        (after, at): (Timestamp, Timestamp),
        kind: ScanKind,
    ) -> Result<Response, Failure> {
        // Each step may cover less than the one before.
        let mut span = whole.clone();
        let mut result = self.scan_some(&mut span, at, kind).await?;
        if !matches!(result, Scanned::Periods(_)) {
            let mut leads = self.old_captures(&mut span, (after, at)).await?;
            match self.scan_some(&mut span, at, ScanKind::Versions(after)).await? {
                Scanned::Versions(versions) => {
                    leads.retain(|lead| span.contains(&lead.position));
                    leads.extend(self.leads(&span, &result, &versions));
                    leads.sort_by(|one, other| one.position.cmp(&other.position));
                    let found = self.excerpts_of(&mut span, leads).await?;
                    merge(&mut result, &span, found);
                }
                periods => result = periods,
            }
        }
        Ok(Response::Scanned { result, next: (span.end < whole.end).then(|| span.end.into()) })
    }

    /// Scans the beginning of a span, and cuts the span to that.
    async fn scan_some(
        &self,
        span: &mut Span,
        at: Timestamp,
        kind: ScanKind,
    ) -> Result<Scanned, Failure> {
        let scan = DataRequest::Scan { span: span.clone().into(), at, kind };
        let Response::Scanned { result, next } = self.call(scan).await? else {
            return Err(Failure::Unavailable);
        };
        if let Some(next) = next.filter(|next| **next < span.end) {
            span.end = *next;
        }
        Ok(result)
    }

    /// The outsiders' captures of format 9 in a span and its time. If they are many, it cuts the span short.
    async fn old_captures(
        &self,
        span: &mut Span,
        time @ (after, at): (Timestamp, Timestamp),
    ) -> Result<Vec<Lead>, Failure> {
        let mut leads: Vec<Lead> = Vec::new();
        let Some(mut unread) = OldCapture::rows_for(span, at).filter(|_| after < at) else {
            return Ok(leads);
        };
        let Some(whole_at) = self.cluster.old_captures_at(after, self.via).await? else {
            return Ok(leads);
        };
        while unread.start < unread.end {
            let (rows, next) = census::page(&unread, whole_at, (self.cluster, self.via)).await?;
            unread.start = next.unwrap_or(unread.end.clone());
            for (key, head) in rows {
                let capture = OldCapture::of_row(&key, &head).or(Err(Failure::Unavailable))?;
                unread.start = unread.start.max(capture.skip(time));
                let position = capture.position();
                let is_wanted = after < capture.timestamp && capture.timestamp <= at;
                if !is_wanted
                    || !span.contains(&position)
                    || !self.tenant.may_share(&capture.record)
                {
                    continue;
                }
                if leads.last().is_some_and(|it| it.position < position)
                    && leads.len() >= INDEX_PAGE as usize
                {
                    span.end = position;
                    return Ok(leads);
                }
                let listed_at = capture.pointer().ok_or(Failure::Unavailable)?;
                leads.push(Lead { position, record: capture.record, listed_at });
            }
        }
        Ok(leads)
    }

    /// The outsiders' records that a span's `versions` and the pointers on its `page` lead to.
    fn leads(&self, span: &Span, page: &Scanned, versions: &[(Key, Version)]) -> Vec<Lead> {
        let mut leads = Vec::new();
        for (key, version) in versions.iter().filter(|it| keys::parse_account(&it.0).is_some()) {
            let position = Position { key: key.clone(), at: version.head.written };
            let own = self.tenant.outside_causes(version).into_iter();
            leads.extend(own.map(|cause| Lead::new(position.clone(), cause)));
        }
        let by_versions = Set::from_iter(leads.iter().map(|lead| lead.record.clone()));
        for (key, memo) in commits_on(page).into_iter().filter(|it| span.contains_key(it.0)) {
            let target =
                self.tenant.outside_target(key, memo).filter(|it| !by_versions.contains(it));
            leads.extend(target.map(|target| Lead::new(Position::of(key.clone()), target)));
        }
        leads
    }

    /// The excerpts that are listed at these `leads`, which are in the order of the span. If it has to read much for them,
    /// it cuts the span short.
    async fn excerpts_of(&self, span: &mut Span, leads: Vec<Lead>) -> Result<Vec<Found>, Failure> {
        let lookups = leads.into_iter().map(|lead| async move {
            Ok::<_, Failure>(self.excerpt(&lead.record).await?.map(|record| (lead, record)))
        });
        let mut lookups = stream::iter(lookups).buffered(LOOKUP_WINDOW);
        let (mut all, mut bytes, mut last) = (Vec::new(), 0, span.start.clone());
        while let Some(found) = lookups.try_next().await? {
            let Some((lead, record)) = found else { continue };
            if bytes >= MAX_EXCERPT_BYTES && last < lead.position {
                span.end = lead.position;
                break;
            }
            (bytes, last) = (bytes + lead.record.len() + record.memo.len(), lead.position.clone());
            if lead.lists(&record) {
                all.push((lead.position, lead.record, record));
            }
        }
        Ok(all)
    }
}

/// The key and the memo of each record of a commit on a page.
fn commits_on(page: &Scanned) -> Vec<(&Key, &Value)> {
    match page {
        Scanned::Records(records) => {
            let commits = records.iter().filter(|(_, it)| it.outcome == Outcome::Committed);
            commits.map(|(key, record)| (key, &record.memo)).collect()
        }
        Scanned::Commits(commits) => {
            Vec::from_iter(commits.iter().filter_map(|it| match &it.body {
                CommittedBody::Memo(memo) => Some((&it.key, memo)),
                _ => None,
            }))
        }
        _ => Vec::new(),
    }
}

/// Cuts a page to `span`, takes out the closings of periods, which lie under account 0, and adds the excerpts that were `found` there.
fn merge(page: &mut Scanned, span: &Span, found: Vec<Found>) {
    match page {
        Scanned::Records(records) => {
            records.retain(|(key, _)| span.contains_key(key) && !keys::is_period_closing(key));
            records.extend(found.into_iter().map(|(_, key, record)| (key, record)));
        }
        Scanned::Commits(commits) => {
            commits.retain(|commit| {
                span.contains(&commit.position()) && !keys::is_period_closing(&commit.key)
            });
            commits.extend(found.into_iter().map(|(Position { key, .. }, id, record)| {
                let body = CommittedBody::Outside { id: id.into(), memo: record.memo.into() };
                Committed { timestamp: record.timestamp, key, body }
            }));
        }
        _ => {}
    }
}
