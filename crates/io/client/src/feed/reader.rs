//! Makes the calls and the catch-up scans that a consumer's [`Streams`] asks for.
//!
//! A call outlives the read that made it, so a consumer that gives up early loses no push. A scan does not,
//! since it holds a permit that other consumers may need.

use std::{fmt, future::poll_fn, pin::pin, task::Poll};

use futures::{
    StreamExt,
    future::{Join, Ready, join, ready, select},
    stream::FuturesUnordered,
};
use tally_ledger::{
    Error,
    feed::{CatchUp, Cursor, Page, Streams, Ticket},
};
use tally_types::{
    Failure, Follow, History, Request, Response, ScanKind, Scanned, Span, Timestamp,
};
use tokio::sync::Semaphore;

use super::{Budget, Detach};
use crate::{Client, Via, scan_limit::ScanLimit};

type ScanResult = Result<(Scanned, Option<Span>), Error>;

/// What one read works with.
pub(super) struct Resources<'a, C> {
    pub client: &'a Client<C>,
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
            reads: 0,
            max_scans: ScanLimit(usize::MAX),
        }
    }

    pub fn bytes(&self) -> usize {
        self.cursor.bytes() + self.streams.bytes()
    }

    pub fn page(&mut self, limit: u32, history: &History) -> Result<Page, Error> {
        // A cursor that fails forgets what was read ahead.
        let page = self.cursor.page(limit, history);
        page.inspect_err(|_| *self = Self::new(self.span.clone(), self.cursor.after(), self.named))
    }

    /// Whether the cursor passes `is_done`, and ends where a consumer can come back to.
    pub fn has_read(&self, history: &History, is_done: impl Fn(&Cursor) -> bool) -> bool {
        let resolved = self.cursor.resolved();
        self.named != Some(resolved)
            && history.doubt_of_cursor(resolved).is_none()
            && is_done(&self.cursor)
    }

    /// Reads until [`Self::has_read`], which it tests whenever it is polled.
    pub async fn read(
        &mut self,
        resources: Resources<'_, C>,
        is_done: impl Fn(&Cursor) -> bool,
    ) -> Result<(), Error> {
        self.reads += 1;
        self.streams.repeat_all();
        let own_scan = Semaphore::new(1);
        let mut scans = FuturesUnordered::new();
        let reading = poll_fn(|context| {
            loop {
                self.streams.resolve(&mut self.cursor, resources.history);
                if self.has_read(resources.history, &is_done) {
                    return Poll::Ready(Ok(()));
                }
                self.send_calls(&resources);
                let at_once = self.scans_at_once(resources.budget);
                while scans.len() < at_once
                    && let Some(scan) = self.streams.next_scan()
                {
                    scans.push(join(
                        ready((scan.clone(), at_once)),
                        run(scan, &resources, &own_scan),
                    ));
                }
                if let Poll::Ready(Some((sent, result))) = self.calls.poll_next_unpin(context) {
                    self.take_push(&sent, result)?;
                } else if let Poll::Ready(Some(((scan, one_of), result))) =
                    scans.poll_next_unpin(context)
                {
                    self.take_scan(scan, one_of, result)?;
                } else if !self.send_calls(&resources) {
                    return Poll::Pending;
                }
            }
        });
        let result = reading.await;
        result.inspect_err(|_: &Error| self.streams.shorten_window(&mut self.cursor))
    }

    /// Returns whether there were any.
    fn send_calls(&mut self, Resources { client, history, budget, .. }: &Resources<C>) -> bool {
        let under_way = self.calls.len();
        for (ticket, follow) in self.streams.calls(&mut self.cursor, history, budget.bytes) {
            let sent = Sent { ticket, after: follow.after, read: self.reads };
            let follow = Follow { is_salvage: client.is_salvaging, ..follow };
            let call = client.cluster.begin(Request::Follow(follow.into()), Via::RouteWithRetries);
            self.calls.push(join(ready(sent), call));
        }
        self.calls.len() > under_way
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

    fn take_scan(&mut self, scan: CatchUp, one_of: usize, result: ScanResult) -> Result<(), Error> {
        if self.max_scans.backs_off(one_of, &result) {
            self.streams.repeat(scan);
            return Ok(());
        }
        match result.map_err(|error| self.blame(error, scan.through))? {
            (Scanned::Commits(commits), rest) => self.streams.scanned(scan, commits, rest),
            (Scanned::Periods(ends), _) => {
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

/// Runs a scan, once it has the feed's own permit or a shared one.
async fn run<C: Detach>(
    scan: CatchUp,
    resources: &Resources<'_, C>,
    own: &Semaphore,
) -> ScanResult {
    let _permit = match resources.shared_scans {
        None => None,
        Some(shared) => {
            select(pin!(own.acquire()), pin!(shared.acquire())).await.factor_first().0.ok()
        }
    };
    let kind = ScanKind::Commits(scan.after);
    resources.client.scan(scan.span, scan.through, kind, Via::RouteWithRetries).await
}
