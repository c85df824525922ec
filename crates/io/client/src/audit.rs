//! Scans over all accounts.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
};

use futures::{Stream, StreamExt, future::select_ok, stream, stream::FuturesUnordered};
use tally_ledger::{Account, AccountId, Audit, Error, Invalid, MAX_PAGE, keys};
use tally_types::{
    DataRequest, Denial, DirectoryRequest, Interval, NodeId, Position, RangeRequest, Request,
    Response, Scan, ScanKind, Scanned, Span, Sum, Timestamp,
};

use crate::{Client, Cluster, Via, scan_limit::ScanLimit};

/// How many ranges an audit has at work at once for each leaseholder. A node of eight cores has as many
/// threads for them.
const SCANS_PER_NODE: usize = 4;
/// The bounds on that for the whole cluster.
const PARALLEL_SCANS: RangeInclusive<usize> = 64..=1024;

impl<C: Cluster> Client<C> {
    /// Reads the clock of a node that holds a lease.
    pub async fn clock(&self) -> Result<Interval, Error> {
        self.clock_at(keys::span().start).await
    }

    /// The same, from the leaseholder of the range that holds `position`.
    pub async fn clock_at(&self, position: Position) -> Result<Interval, Error> {
        self.clock_by(position, Via::Route).await
    }

    /// The same, for a caller that may not need the ledger's first range. If that is slow to answer, the
    /// directory is asked too (a hedged request), for as long as a scan would wait.
    pub async fn any_clock(&self) -> Result<Interval, Error> {
        match self.clock_by(keys::span().start, Via::RouteBriefly).await {
            Err(error) if error.is_passing() => {
                let ask = |position| Box::pin(self.clock_by(position, Via::RouteWithRetries));
                Ok(select_ok([keys::span().start, Position::first()].map(ask)).await?.0)
            }
            read => read,
        }
    }

    async fn clock_by(&self, position: Position, via: Via) -> Result<Interval, Error> {
        match self.cluster.call(RangeRequest::Clock(position).into(), via).await? {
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
        let (mut unasked, nodes) = take_turns(self.pieces_by_leaseholder(keys::span()).await);
        let at_once =
            (SCANS_PER_NODE * nodes).clamp(*PARALLEL_SCANS.start(), *PARALLEL_SCANS.end());
        let (mut limit, mut scans) =
            (ScanLimit(unasked.len().min(at_once)), FuturesUnordered::new());
        loop {
            let at_once = limit.0;
            while scans.len() < at_once
                && let Some(piece) = unasked.pop_front()
            {
                scans.push(async move { (piece.clone(), at_once, self.sum(piece, at).await) });
            }
            let Some((piece, one_of, sums)) = scans.next().await else { break };
            if limit.backs_off(one_of, &sums) {
                unasked.push_back(piece);
                continue;
            }
            let sums = sums.map_err(|error| error.at_timestamp(chosen.is_some()))?;
            sums.iter().try_for_each(|sum| audit.add(sum))?;
        }
        if chosen.is_some() {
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
        self.check_moment_near(keys::start_of(*ids.start()), "at", at).await?;
        Ok(accounts)
    }

    /// Cuts a span where the directory thinks that ranges start. The pieces cover it exactly
    /// whatever the directory says, so a stale answer, or none, costs only parallelism.
    pub async fn pieces(&self, span: Span) -> Vec<Span> {
        self.pieces_by_leaseholder(span).await.into_iter().map(|(piece, _)| piece).collect()
    }

    /// The same, each with the node that is thought to hold its lease.
    async fn pieces_by_leaseholder(&self, span: Span) -> Vec<(Span, Option<NodeId>)> {
        let mut cuts = BTreeMap::from([(span.start.clone(), None), (span.end.clone(), None)]);
        let mut next = Some(span.start.clone());
        while let Some(from) = next.take() {
            let lookup = DirectoryRequest::Lookup { from: from.clone(), limit: MAX_PAGE };
            let response = self.cluster.call(Request::Directory(lookup.into()), Via::RouteBriefly);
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

    pub(crate) async fn sum(&self, span: Span, at: Timestamp) -> Result<Vec<Sum>, Error> {
        let (mut all, mut rest) = (Vec::new(), Some(span));
        while let Some(span) = rest {
            let (Scanned::Sums(sums), more) =
                self.scan(span, at, ScanKind::Sum, Via::RouteWithRetries).await?
            else {
                return Err(Error::Unintelligible);
            };
            all.extend(sums);
            rest = more;
        }
        Ok(all)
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

/// Orders pieces so that their nodes take turns, since neighbouring ranges often share a node. Also
/// returns how many nodes there are.
fn take_turns(pieces: Vec<(Span, Option<NodeId>)>) -> (VecDeque<Span>, usize) {
    let (mut turns, mut numbered) = (BTreeMap::<_, usize>::new(), Vec::new());
    for (piece, node) in pieces {
        let turn = turns.entry(node).or_default();
        numbered.push((*turn, piece));
        *turn += 1;
    }
    numbered.sort_by_key(|(turn, _)| *turn);
    (numbered.into_iter().map(|(_, piece)| piece).collect(), turns.len())
}

/// What a scan finds where its tenant has no keys.
fn nothing(kind: ScanKind) -> Result<Scanned, Denial> {
    Ok(match kind {
        ScanKind::Sum => Scanned::Sums(Vec::new()),
        ScanKind::Rows(_) => Scanned::Rows(Vec::new()),
        ScanKind::Versions(_) => Scanned::Versions(Vec::new()),
        ScanKind::Records(_) => Scanned::Records(Vec::new()),
        _ => return Err(Denial::Forbidden),
    })
}
