//! Scans, the pieces in which they go side by side, and the clocks that give them their moments.

use std::{collections::BTreeMap, ops::RangeInclusive};

use futures::{Stream, future::select_ok, stream};
use tally_ledger::{Account, AccountId, Error, Invalid, MAX_PAGE, keys};
use tally_types::{
    DataRequest, Denial, DirectoryRequest, Interval, NodeId, Position, RangeRequest, Request,
    Response, Scan, ScanKind, Scanned, Span, SubtotalWriter, Timestamp,
};

use crate::{Client, Cluster, Via, import_gate, moments::Moment};

impl<C: Cluster> Client<C> {
    /// Reads the clock of a node that holds a lease.
    pub async fn clock(&self) -> Result<Interval, Error> {
        self.clock_at(keys::span().start).await
    }

    /// The same, from the leaseholder of the range that holds `position`.
    pub async fn clock_at(&self, position: Position) -> Result<Interval, Error> {
        clock_by(self, position, Via::Route).await
    }

    /// The same, for a caller that may not need the ledger's first range. If that is slow to answer, the
    /// directory is asked too (a hedged request), for as long as a scan would wait.
    pub async fn any_clock(&self) -> Result<Interval, Error> {
        self.hedged_clock(import_gate::readers_clock()).await
    }

    async fn hedged_clock(&self, directory: Position) -> Result<Interval, Error> {
        match clock_by(self, keys::span().start, Via::RouteBriefly).await {
            Err(error) if error.is_passing() && error != Error::Importing => {
                let ask = |position| Box::pin(clock_by(self, position, Via::RouteWithRetries));
                Ok(select_ok([keys::span().start, directory].map(ask)).await?.0)
            }
            read => read,
        }
    }

    /// The same, for a read of what the nodes note about the books, which an import does not shut.
    pub(crate) async fn clock_for_notes(&self) -> Result<Interval, Error> {
        match self.hedged_clock(Position::first()).await {
            Err(Error::Importing) => self.clock_at(Position::first()).await,
            read => read,
        }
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
        let near = keys::start_of(*ids.start());
        Ok(self.read_at(near, Some(at), |at| list_accounts(self, ids, at, limit)).await?.value)
    }

    /// Cuts a span where the directory thinks that ranges start. The pieces cover it exactly
    /// whatever the directory says, so a stale answer, or none, costs only parallelism.
    pub async fn pieces(&self, span: Span) -> Vec<Span> {
        pieces_by_leaseholder(self, span).await.into_iter().map(|(piece, _)| piece).collect()
    }

    /// Scans all of `span`, a page at a time. Old history may come one period at a time.
    pub fn pages(
        self,
        span: Span,
        at: Timestamp,
        kind: ScanKind,
    ) -> impl Stream<Item = Result<Scanned, Error>> {
        stream::try_unfold((self, Scan::new(span)), move |(client, mut scan)| async move {
            let page = client.next_page(&mut scan, at, kind, Via::RouteWithRetries).await?;
            Ok(page.map(|page| (page, (client, scan))))
        })
    }

    /// The next page of a scan, unless it is done. After an error, the same call goes on with it.
    pub async fn next_page(
        &self,
        scan: &mut Scan,
        at: Timestamp,
        kind: ScanKind,
        via: Via,
    ) -> Result<Option<Scanned>, Error> {
        while let Some((span, at, kind)) = scan.step(at, kind) {
            let (answer, rest) = self.scan(span, at, kind, via).await?;
            if let Some(page) = scan.advance(answer, rest.map(|rest| rest.start)) {
                return Ok(Some(page));
            }
        }
        Ok(None)
    }

    /// Scans as much of `span` as one replica will, and returns what is left. A tenant scans only its own part.
    pub async fn scan(
        &self,
        mut span: Span,
        at: Timestamp,
        kind: ScanKind,
        via: Via,
    ) -> Result<(Scanned, Option<Span>), Error> {
        if let Some(tenant) = self.cluster.tenant() {
            match tenant.clip(&span) {
                Some(own) => span = own,
                None => return Ok((nothing(kind)?, None)),
            }
        }
        let request = DataRequest::Scan { span: Box::new(span.clone()), at, kind };
        let request =
            if self.is_salvaging { Request::Salvage(Box::new(request)) } else { request.into() };
        let response = self.cluster.call(request, via).await;
        match response.map_err(|failure| Error::from(failure).blaming("at"))? {
            Response::Scanned { next: Some(next), .. } if *next <= span.start => {
                Err(Error::Unintelligible)
            }
            Response::Scanned { mut result, next } => {
                if let Scanned::Rows(rows) = &mut result {
                    for (key, head) in rows {
                        if head.needs_index(at) && !self.is_salvaging {
                            Box::pin(self.make_exact(key, head, at)).await?;
                        }
                    }
                }
                let rest = next.map(|next| Span { start: *next, end: span.end });
                Ok((result, rest.filter(|rest| rest.start < rest.end)))
            }
            _ => Err(Error::Unintelligible),
        }
    }
}

async fn clock_by<C: Cluster>(
    client: &Client<C>,
    position: Position,
    via: Via,
) -> Result<Interval, Error> {
    match client.cluster.call(RangeRequest::Clock(position).into(), via).await? {
        Response::Clock(interval) => Ok(interval),
        _ => Err(Error::Unintelligible),
    }
}

async fn list_accounts<C: Cluster>(
    client: &Client<C>,
    ids: RangeInclusive<AccountId>,
    at: Moment,
    limit: u32,
) -> Result<Vec<Account>, Error> {
    let (mut accounts, at) = (Vec::new(), at.timestamp());
    let mut rest = Some(keys::span_of(*ids.start(), *ids.end())).filter(|it| it.start < it.end);
    while let Some(span) = rest.take().filter(|_| accounts.len() < limit as usize) {
        let kind = ScanKind::Rows(limit - accounts.len() as u32);
        let (Scanned::Rows(rows), more) = client.scan(span, at, kind, Via::Route).await? else {
            return Err(Error::Unintelligible);
        };
        for (key, head) in rows {
            let (id, row) = keys::parse_account(&key).zip(head.row).ok_or(Error::Unintelligible)?;
            accounts.push(Account::from_row(id, &row, at)?);
        }
        rest = more;
    }
    Ok(accounts)
}

/// The same, each with the node that is thought to hold its lease.
pub(crate) async fn pieces_by_leaseholder<C: Cluster>(
    client: &Client<C>,
    span: Span,
) -> Vec<(Span, Option<NodeId>)> {
    let mut cuts = BTreeMap::from([(span.start.clone(), None), (span.end.clone(), None)]);
    let mut next = Some(span.start.clone());
    while let Some(from) = next.take() {
        let lookup = DirectoryRequest::Lookup { from: from.clone(), limit: MAX_PAGE };
        let response = client.cluster.call(Request::Directory(lookup.into()), Via::RouteBriefly);
        let Ok(Response::Routes(routes)) = response.await else { break };
        for route in routes.iter().filter(|route| route.descriptor.span.overlaps(&span)) {
            cuts.insert((&route.descriptor.span.start).max(&span.start).clone(), route.leader);
        }
        let end = routes.get(MAX_PAGE as usize - 1).map(|last| &last.descriptor.span.end);
        next = end.filter(|end| from < **end && **end < span.end).cloned();
    }
    let pieces = cuts.iter().zip(cuts.keys().skip(1));
    pieces
        .map(|((start, node), end)| (Span { start: start.clone(), end: end.clone() }, *node))
        .collect()
}

/// What a scan finds where its tenant has no keys.
fn nothing(kind: ScanKind) -> Result<Scanned, Denial> {
    Ok(match kind {
        ScanKind::Sum => Scanned::Sums(Vec::new()),
        ScanKind::Subtotals(through) => Scanned::Subtotals(SubtotalWriter::new(through).finish()),
        ScanKind::Rows(_) => Scanned::Rows(Vec::new()),
        ScanKind::Versions(_) => Scanned::Versions(Vec::new()),
        ScanKind::Records(_) => Scanned::Records(Vec::new()),
        _ => return Err(Denial::Forbidden),
    })
}
