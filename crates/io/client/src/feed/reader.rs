//! Makes the calls and the catch-up scans that a consumer's [`Streams`] asks for.
//!
//! A call outlives the read that made it, so a consumer that gives up early loses no push. So does one
//! scan at a time. The other scans end with their read, since they hold permits that other consumers may need.

use std::{
    fmt,
    future::poll_fn,
    pin::{Pin, pin},
    task::{Context, Poll},
};

use futures::{
    StreamExt,
    future::{Join, Ready, join, ready},
    stream::{self, FuturesUnordered},
};
use tally_ledger::{
    Error,
    feed::{CatchUp, Cursor, Page, Streams, Ticket},
};
use tally_types::{
    DataRequest, Failure, Follow, History, Request, Response, ScanKind, Scanned, Span, Timestamp,
};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{Budget, Detach};
use crate::{Client, Via, scan_limit::ScanLimit};

/// About the most that one scan returns.
const SCAN_BYTES: usize = 1 << 20;

/// The one scan that needs no permit, how many scans there were at once when it began, and its call.
type OwnScan<Call> = (CatchUp, usize, Pin<Box<Call>>);

/// What one read works with.
pub(super) struct Resources<'a, C> {
    pub client: &'a Client<C>,
    /// That of the page to come.
    pub limit: u32,
    pub history: &'a History,
    pub budget: Budget,
    pub shared_scans: Option<&'a Semaphore>,
}

/// What is remembered of a call while it is under way.
struct Sent {
    ticket: Ticket,
    after: Timestamp,
    /// The number of the read that made it.
    read: u64,
}

pub(super) struct Reader<C: Detach> {
    pub cursor: Cursor,
    span: Span,
    /// The moment that the consumer named. It may be in the future, until the cursor has passed it.
    named: Option<Timestamp>,
    streams: Streams,
    calls: FuturesUnordered<Join<Ready<Sent>, C::Call>>,
    own_scan: Option<OwnScan<C::Call>>,
    reads: u64,
    max_scans: ScanLimit,
}

impl<C: Detach> fmt::Debug for Reader<C> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        (&self.cursor, &self.streams).fmt(formatter)
    }
}

impl<C: Detach> Reader<C> {
    pub fn new(span: Span, after: Timestamp, named: Option<Timestamp>) -> Self {
        Self {
            cursor: Cursor::new(after),
            streams: Streams::new(span.clone(), after),
            span,
            named,
            calls: FuturesUnordered::new(),
            own_scan: None,
            reads: 0,
            max_scans: ScanLimit(usize::MAX),
        }
    }

    pub fn bytes(&self) -> usize {
        self.cursor.bytes()
            + self.streams.bytes()
            + self.own_scan.as_ref().map_or(0, |_| SCAN_BYTES)
    }

    pub fn page(
        &mut self,
        limit: u32,
        history: &History,
        may_be_short: bool,
    ) -> Result<Page, Error> {
        let page = match may_be_short {
            true => self.cursor.page_to_a_mark(limit, history),
            false => self.cursor.page(limit, history),
        };
        // A cursor that fails forgets what was read ahead.
        page.inspect_err(|_| *self = Self::new(self.span.clone(), self.cursor.after(), self.named))
    }

    /// Whether the cursor passes `is_done`, and ends where a consumer can come back to.
    pub fn has_read(
        &self,
        limit: u32,
        history: &History,
        is_done: impl Fn(&Cursor) -> bool,
    ) -> bool {
        let resolved = self.cursor.resolved();
        self.named != Some(resolved)
            && history.doubt_of_cursor(resolved).is_none()
            && is_done(&self.cursor)
            && self.cursor.can_end_page(limit, history)
    }

    /// Reads until [`Self::has_read`], which it tests whenever it is polled, and until no scan would be wasted.
    pub async fn read(
        &mut self,
        resources: Resources<'_, C>,
        is_done: impl Fn(&Cursor) -> bool,
    ) -> Result<(), Error> {
        self.reads += 1;
        // As with a push, an old failure says nothing of the cluster now. The scan is then repeated.
        _ = poll_fn(|context| Poll::Ready(self.poll_own_scan(context))).await;
        self.streams.repeat_all_but(self.own_scan.as_ref().map(|(scan, ..)| scan));
        let all_permits = || stream::repeat(()).then(|()| permit(resources.shared_scans));
        let mut permits = pin!(all_permits());
        let mut scans = FuturesUnordered::new();
        let reading = poll_fn(|context| {
            loop {
                self.streams.resolve(&mut self.cursor, resources.history);
                if !self.has_read(resources.limit, resources.history, &is_done) {
                    self.send_calls(&resources);
                    self.begin_own_scan(&resources);
                    let at_once = self.scans_at_once(resources.budget);
                    while scans.len() + 1 < at_once
                        && let Poll::Ready(permit) = permits.poll_next_unpin(context)
                        && let Some(scan) = self.streams.next_scan()
                    {
                        let call = begin(resources.client, &scan);
                        scans.push(join(ready((scan, at_once, permit)), call));
                    }
                    if scans.len() + 1 >= at_once {
                        // A wait for a permit that is left over would take one, and keep it.
                        permits.set(all_permits());
                    }
                    // A stream is free again if its last scans have turned out to be needless.
                    self.send_calls(&resources);
                } else if scans.is_empty() {
                    return Poll::Ready(Ok(()));
                }
                if let Poll::Ready(Some((sent, result))) = self.calls.poll_next_unpin(context) {
                    self.take_push(&sent, result)?;
                } else if let Poll::Ready(result) = self.poll_own_scan(context) {
                    result?;
                } else if let Poll::Ready(Some((begun, result))) = scans.poll_next_unpin(context) {
                    let (scan, one_of, _permit) = begun;
                    self.take_scan(scan, one_of, result)?;
                } else {
                    return Poll::Pending;
                }
            }
        });
        let result = reading.await;
        result.inspect_err(|_: &Error| self.streams.shorten_window(&mut self.cursor))
    }

    fn send_calls(&mut self, Resources { client, history, budget, .. }: &Resources<C>) {
        for (ticket, follow) in self.streams.calls(&mut self.cursor, history, budget.bytes) {
            let sent = Sent { ticket, after: follow.after, read: self.reads };
            let follow = Follow { is_salvage: client.is_salvaging, ..follow };
            let call = client.cluster.begin(Request::Follow(follow.into()), Via::RouteWithRetries);
            self.calls.push(join(ready(sent), call));
        }
    }

    fn begin_own_scan(&mut self, Resources { client, budget, .. }: &Resources<C>) {
        if self.own_scan.is_none()
            && let Some(scan) = self.streams.next_scan()
        {
            let call = Box::pin(begin(client, &scan));
            self.own_scan = Some((scan, self.scans_at_once(*budget), call));
        }
    }

    fn scans_at_once(&mut self, budget: Budget) -> usize {
        if self.streams.scans() == 0 {
            self.max_scans = ScanLimit(usize::MAX);
        }
        budget.scans.min(self.streams.scans()).clamp(1, self.max_scans.0)
    }

    fn take_push(&mut self, sent: &Sent, result: Result<Response, Failure>) -> Result<(), Error> {
        let error = match result {
            Ok(Response::Followed(push)) => {
                self.streams.pushed(&sent.ticket, sent.after, *push);
                return Ok(());
            }
            Err(Failure::Overloaded) if self.streams.backs_off(&sent.ticket) => return Ok(()),
            Ok(_) => Error::Unintelligible,
            Err(failure) => failure.into(),
        };
        self.streams.failed(&sent.ticket);
        // An earlier read's call may have failed long ago, which says nothing of the cluster now.
        if sent.read < self.reads { Ok(()) } else { Err(self.blame(error, sent.after)) }
    }

    fn poll_own_scan(&mut self, context: &mut Context) -> Poll<Result<(), Error>> {
        let Some((.., call)) = &mut self.own_scan else { return Poll::Pending };
        let result = std::task::ready!(call.as_mut().poll(context));
        let (scan, one_of, _) = self.own_scan.take().expect("it was just polled");
        Poll::Ready(self.take_scan(scan, one_of, result))
    }

    fn take_scan(
        &mut self,
        scan: CatchUp,
        one_of: usize,
        result: Result<Response, Failure>,
    ) -> Result<(), Error> {
        let result = result.map_err(Error::from);
        if self.max_scans.backs_off(one_of, &result) {
            self.streams.repeat(scan);
            return Ok(());
        }
        match result.map_err(|error| self.blame(error, scan.through))? {
            Response::Scanned { result: Scanned::Commits(commits), next }
                if next.as_ref().is_none_or(|it| **it > scan.span.start) =>
            {
                self.streams.scanned(scan, commits, next.map(|next| *next));
            }
            Response::Scanned { result: Scanned::Periods(ends), .. } => {
                self.streams.end_window_by(*ends.first().ok_or(Error::Unintelligible)?);
                self.streams.repeat(scan);
            }
            _ => return Err(Error::Unintelligible),
        }
        Ok(())
    }

    /// Puts a refusal of `moment` down to the consumer, if it named that moment.
    fn blame(&self, error: Error, moment: Timestamp) -> Error {
        error.at_timestamp(self.named == Some(moment)).blaming("after")
    }
}

async fn permit(shared: Option<&Semaphore>) -> Option<SemaphorePermit<'_>> {
    shared?.acquire().await.ok()
}

fn begin<C: Detach>(client: &Client<C>, scan: &CatchUp) -> C::Call {
    let (span, kind) = (scan.span.clone().into(), ScanKind::Commits(scan.after));
    let scan = DataRequest::Scan { span, at: scan.through, kind };
    let request = if client.is_salvaging { Request::Salvage(scan.into()) } else { scan.into() };
    client.cluster.begin(request, Via::RouteWithRetries)
}
