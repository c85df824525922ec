//! Scans over all accounts.

use std::{collections::VecDeque, ops::RangeInclusive};

use futures::{
    Stream, TryStreamExt,
    stream::{self, FuturesUnordered},
};
use tally_ledger::{Account, AccountId, Audit, Error, Invalid, MAX_PAGE, keys};
use tally_types::{
    DataRequest, DirectoryRequest, Interval, Position, RangeRequest, Request, Response, ScanKind,
    Scanned, Span, Sum, Timestamp,
};

use crate::{Client, Cluster, Via};

/// How many scans one audit has under way at once.
const PARALLEL_SCANS: usize = 64;
/// What one scan leaves of its span is cut into at most this many pieces.
const FAN_OUT: u64 = 8;

impl<C: Cluster> Client<C> {
    /// Reads the clock of a node that holds a lease.
    pub async fn clock(&self) -> Result<Interval, Error> {
        match self.call(RangeRequest::Clock(keys::span().start)).await? {
            Response::Clock(interval) => Ok(interval),
            _ => Err(Error::Unintelligible),
        }
    }

    /// Sums all stored balances at `at`, or at a moment after every commit acknowledged so far.
    /// A moment before the books began is invalid.
    pub async fn audit(&self, chosen: Option<Timestamp>) -> Result<Audit, Error> {
        let at = match chosen {
            Some(at) => at,
            None => self.clock().await?.latest,
        };
        let mut audit = Audit::new(at);
        let mut waiting = VecDeque::from(self.pieces(keys::span()).await);
        let mut scans = FuturesUnordered::new();
        loop {
            let room = (PARALLEL_SCANS - scans.len()).min(waiting.len());
            scans.extend(waiting.drain(..room).map(|piece| self.sum(piece, at)));
            let scanned = scans.try_next().await;
            let Some((sums, rest)) = scanned.map_err(|it| it.at_timestamp(chosen.is_some()))?
            else {
                break;
            };
            sums.iter().try_for_each(|sum| audit.add(sum))?;
            waiting.extend(rest);
        }
        if chosen.is_some() && audit.accounts == 0 {
            self.check_moment("at", at).await?;
        }
        Ok(audit)
    }

    /// Lists up to `limit` of the accounts that existed at `at`, in order, beginning at `from`.
    pub async fn accounts(
        &self,
        from: AccountId,
        at: Timestamp,
        limit: u32,
    ) -> Result<Vec<Account>, Error> {
        self.accounts_among(from..=AccountId(u64::MAX), at, limit).await
    }

    /// The same, but of these ids only, so that it does not go on through ranges that are empty.
    pub async fn accounts_among(
        &self,
        ids: RangeInclusive<AccountId>,
        at: Timestamp,
        limit: u32,
    ) -> Result<Vec<Account>, Error> {
        if !(1..=MAX_PAGE).contains(&limit) {
            return Err(Invalid::new("limit", format!("must be 1 to {MAX_PAGE}")).into());
        }
        let mut accounts = Vec::new();
        let mut rest = Some(keys::span_of(*ids.start(), *ids.end())).filter(|it| it.start < it.end);
        while let Some(span) = rest.take().filter(|_| accounts.len() < limit as usize) {
            let kind = ScanKind::Rows(limit - accounts.len() as u32);
            let (Scanned::Rows(rows), more) = self.scan(span, at, kind, Via::Route).await? else {
                return Err(Error::Unintelligible);
            };
            for (key, head) in rows {
                let (id, row) =
                    keys::parse_account(&key).zip(head.row).ok_or(Error::Unintelligible)?;
                accounts.push(Account::from_row(id, &row, at)?);
            }
            rest = more;
        }
        if accounts.is_empty() {
            self.check_moment("at", at).await?;
        }
        Ok(accounts)
    }

    /// Cuts a span where the directory thinks that ranges start. The pieces cover it exactly
    /// whatever the directory says, so a stale answer, or none, costs only parallelism.
    pub async fn pieces(&self, span: Span) -> Vec<Span> {
        let mut cuts = Vec::<Position>::new();
        let mut next = Some(span.start.clone());
        while let Some(from) = next.take() {
            let lookup = DirectoryRequest::Lookup { from: from.clone(), limit: MAX_PAGE };
            let response = self.cluster.call(Request::Directory(lookup.into()), Via::RouteBriefly);
            let Ok(Response::Routes(routes)) = response.await else { break };
            cuts.extend(routes.iter().map(|route| route.descriptor.span.start.clone()));
            let end = routes.get(MAX_PAGE as usize - 1).map(|last| &last.descriptor.span.end);
            next = end.filter(|end| from < **end && **end < span.end).cloned();
        }
        cut(span, cuts)
    }

    /// Scans all of `span`, in order, a page at a time.
    pub fn pages(
        self,
        span: Span,
        at: Timestamp,
        kind: ScanKind,
    ) -> impl Stream<Item = Result<Scanned, Error>> {
        stream::try_unfold((self, Some(span)), move |(client, rest)| async move {
            let Some(span) = rest else { return Ok(None) };
            let (page, rest) = client.scan(span, at, kind, Via::RouteWithRetries).await?;
            Ok(Some((page, (client, rest))))
        })
    }

    /// Sums as much of `span` as one replica will, and returns the rest in pieces.
    async fn sum(&self, span: Span, at: Timestamp) -> Result<(Vec<Sum>, Vec<Span>), Error> {
        let start = span.start.clone();
        let (Scanned::Sums(sums), rest) =
            self.scan(span, at, ScanKind::Sum, Via::RouteWithRetries).await?
        else {
            return Err(Error::Unintelligible);
        };
        Ok((sums, rest.map(|rest| divide(&start, rest)).unwrap_or_default()))
    }

    /// Scans as much of `span` as one replica will, and returns what is left.
    pub async fn scan(
        &self,
        span: Span,
        at: Timestamp,
        kind: ScanKind,
        via: Via,
    ) -> Result<(Scanned, Option<Span>), Error> {
        let request = DataRequest::Scan { span: Box::new(span.clone()), at, kind }.into();
        let response = self.cluster.call(request, via).await;
        match response.map_err(|failure| Error::from(failure).blaming("at"))? {
            Response::Scanned { next: Some(next), .. } if *next <= span.start => {
                Err(Error::Unintelligible)
            }
            Response::Scanned { result, next } => {
                let rest = next.map(|next| Span { start: *next, end: span.end });
                Ok((result, rest.filter(|rest| rest.start < rest.end)))
            }
            _ => Err(Error::Unintelligible),
        }
    }
}

/// Cuts `rest`, which a scan from `start` has left, so that several threads can work on one range.
///
/// Each piece but the last is a little narrower than what that scan covered, so one scan should do
/// for it. A wrong guess costs only time, since the pieces always cover `rest` exactly.
fn divide(start: &Position, rest: Span) -> Vec<Span> {
    let [start, reached] = [start, &rest.start].map(keys::first_account_from);
    let Some((AccountId(start), AccountId(reached))) = start.zip(reached) else {
        return vec![rest];
    };
    let width = reached.saturating_sub(start) / 8 * 7;
    let accounts = (1..FAN_OUT).map_while(|n| reached.checked_add(width.checked_mul(n)?));
    cut(rest, accounts.map(|account| keys::start_of(AccountId(account))).collect())
}

/// Cuts `span` at those of the positions that lie within it.
fn cut(span: Span, mut cuts: Vec<Position>) -> Vec<Span> {
    cuts.retain(|cut| span.contains(cut));
    cuts.extend([span.start, span.end]);
    cuts.sort();
    cuts.dedup();
    cuts.windows(2).map(|pair| Span { start: pair[0].clone(), end: pair[1].clone() }).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn divided(start: u64, reached: u64, last: u64) -> Vec<Span> {
        let rest = keys::span_of(AccountId(reached), AccountId(last));
        let pieces = divide(&keys::start_of(AccountId(start)), rest.clone());
        assert_eq!((&pieces[0].start, &pieces[pieces.len() - 1].end), (&rest.start, &rest.end));
        assert!(pieces.windows(2).all(|pair| pair[0].end == pair[1].start));
        pieces
    }

    #[test]
    fn what_a_scan_leaves_is_cut_into_pieces_of_about_its_width() {
        let piece = |first, last| keys::span_of(AccountId(first), AccountId(last));
        assert_eq!(divided(20, 100, 250), [piece(100, 169), piece(170, 239), piece(240, 250)]);
        assert_eq!(divided(20, 100, u64::MAX).len(), FAN_OUT as usize);
        assert_eq!(divided(100, 100, 250).len(), 1);
        assert_eq!(divided(0, u64::MAX - 9, u64::MAX).len(), 1);
    }
}
