//! Makes the calls and the catch-up scans that a consumer's [`Streams`] asks for.
//!
//! Calls and scans outlive the read that made them, so a consumer that gives up early loses no answer. Only
//! the scans' permits end with their read, since other consumers may need them. Until the next read takes
//! permits again, the scans count as the reader's memory.

use std::{
    fmt,
    future::poll_fn,
    pin::{Pin, pin},
    task::{Context, Poll, ready},
};

use futures::{
    StreamExt,
    future::{Join, Ready, join, ready},
    stream::{self, FuturesUnordered},
};
use tally_ledger::{
    Error,
    feed::{AccountEntry, CatchUp, Item, Page, Pager, Streams, Ticket},
};
use tally_types::{
    DataRequest, Failure, Fenced, Follow, Request, Response, ScanKind, Scanned, Span, Timestamp,
};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{Budget, Detach};
use crate::{Client, Via, scan_limit::ScanLimit};

/// About the most that one scan returns.
const SCAN_BYTES: usize = 1 << 20;

/// What a reader looks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Scope {
    Changes,
    /// No push has these. A push then only says how far the ranges can be scanned.
    Entries,
}

/// A scan that is under way, or whose answer has not been taken.
struct Scan<Call> {
    catch_up: CatchUp,
    /// How many scans there were to be at once when it began.
    one_of: usize,
    call: Pin<Box<Call>>,
}

/// What one read works with.
pub(super) struct Resources<'a, C> {
    pub client: &'a Client<C>,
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
    pub pager: Pager,
    span: Span,
    scope: Scope,
    /// The moment that the consumer named. It may be in the future, until the pager has passed it.
    named: Option<Timestamp>,
    streams: Streams,
    calls: FuturesUnordered<Join<Ready<Sent>, C::Call>>,
    /// Oldest first.
    scans: Vec<Scan<C::Call>>,
    reads: u64,
    max_scans: ScanLimit,
}

impl<C: Detach> fmt::Debug for Reader<C> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        (&self.pager, &self.streams).fmt(formatter)
    }
}

impl<C: Detach> Reader<C> {
    pub fn new(span: Span, scope: Scope, after: Timestamp, named: Option<Timestamp>) -> Self {
        Self {
            pager: Pager::new(after),
            streams: Streams::new(span.clone(), after),
            span,
            scope,
            named,
            calls: FuturesUnordered::new(),
            scans: Vec::new(),
            reads: 0,
            max_scans: ScanLimit(usize::MAX),
        }
    }

    pub fn bytes(&self) -> usize {
        self.pager.bytes() + self.streams.bytes() + self.scans.len() * SCAN_BYTES
    }

    /// Gives up enough scans to free `bytes`, but never the last.
    pub fn shrink_by(&mut self, bytes: usize) {
        self.keep_scans(self.scans.len().saturating_sub(bytes.div_ceil(SCAN_BYTES)).max(1));
    }

    /// Gives up all but the oldest scans. The others will be sent again.
    fn keep_scans(&mut self, count: usize) {
        for scan in self.scans.drain(count.min(self.scans.len())..).rev() {
            self.streams.repeat(scan.catch_up);
        }
    }

    pub fn page<T: Item>(&mut self, limit: u32) -> Result<Page<T>, Error> {
        let page = self.pager.page_of(limit);
        // A pager that fails forgets what was read ahead.
        page.inspect_err(|_| {
            *self = Self::new(self.span.clone(), self.scope, self.pager.after(), self.named)
        })
    }

    /// Takes the news that the books end at `end`, and starts again from the last page. Returns whether it was news.
    pub fn learn_end(&mut self, end: Timestamp) -> bool {
        let (is_news, after) = (end < self.streams.end(), self.pager.after());
        if is_news {
            let streams = Streams::ending_at(self.span.clone(), after, end);
            *self = Self { streams, ..Self::new(self.span.clone(), self.scope, after, self.named) };
        }
        is_news
    }

    /// Fails if the books have ended, and the pages have had all of them.
    pub fn refuse_past_end(&self) -> Result<(), Error> {
        let end = self.streams.end();
        if end <= self.pager.after() && end < Timestamp::MAX {
            return Err(Error::Fenced(Fenced { sealed_at: Some(end) }));
        }
        Ok(())
    }

    /// Whether the pager passes `is_done`, and is beyond any moment that may be in the future. Or else whether it has
    /// reached the end of the books.
    pub fn has_read(&self, is_done: impl Fn(&Pager) -> bool) -> bool {
        let resolved = self.pager.resolved();
        (self.named != Some(resolved) && is_done(&self.pager))
            || (self.streams.end() <= resolved && resolved < Timestamp::MAX)
    }

    /// Reads until [`Self::has_read`], which it tests whenever it is polled, and until no scan would be wasted.
    pub async fn read(
        &mut self,
        resources: Resources<'_, C>,
        is_done: impl Fn(&Pager) -> bool,
    ) -> Result<(), Error> {
        self.reads += 1;
        // As with a push, an old failure says nothing of the cluster now. The scan is then repeated.
        while poll_fn(|context| Poll::Ready(self.poll_scans(context))).await.is_ready() {}
        // One for each scan but one.
        let mut held = Vec::new();
        while held.len() + 1 < self.scans.len() {
            match resources.shared_scans.map(Semaphore::try_acquire).transpose() {
                Ok(permit) => held.push(permit),
                Err(_) => self.keep_scans(held.len() + 1),
            }
        }
        let all_permits = || stream::repeat(()).then(|()| permit(resources.shared_scans));
        let mut permits = pin!(all_permits());
        let reading = poll_fn(|context| {
            loop {
                held.truncate(self.scans.len().saturating_sub(1));
                self.streams.resolve(&mut self.pager);
                if !self.has_read(&is_done) {
                    self.send_calls(&resources);
                    let at_once = self.scans_at_once(resources.budget);
                    if self.scans.is_empty() {
                        self.begin_scan(resources.client, at_once);
                    }
                    while self.scans.len() < at_once
                        && let Poll::Ready(permit) = permits.poll_next_unpin(context)
                        && self.begin_scan(resources.client, at_once)
                    {
                        held.push(permit.flatten());
                    }
                    if self.scans.len() >= at_once {
                        // A wait for a permit that is left over would take one, and keep it.
                        permits.set(all_permits());
                    }
                    // A stream is free again if its last scans have turned out to be needless.
                    self.send_calls(&resources);
                } else if self.scans.len() <= 1 {
                    return Poll::Ready(Ok(()));
                }
                if let Poll::Ready(Some((sent, result))) = self.calls.poll_next_unpin(context) {
                    self.take_push(&sent, result)?;
                } else {
                    ready!(self.poll_scans(context))?;
                }
            }
        });
        let result = reading.await;
        result.inspect_err(|_: &Error| {
            // Scans of the longer window could fail the next reads, one after another.
            self.keep_scans(1);
            self.streams.shorten_window(&mut self.pager);
        })
    }

    fn send_calls(&mut self, Resources { client, budget, .. }: &Resources<C>) {
        for (ticket, follow) in self.streams.calls(&mut self.pager, budget.bytes) {
            let sent = Sent { ticket, after: follow.after, read: self.reads };
            let max_bytes = if self.scope == Scope::Entries { 0 } else { follow.max_bytes };
            let follow = Follow { is_salvage: client.is_salvaging, max_bytes, ..follow };
            let call = client.cluster.begin(Request::Follow(follow.into()), Via::RouteWithRetries);
            self.calls.push(join(ready(sent), call));
        }
    }

    /// Returns false if there is nothing to scan.
    fn begin_scan(&mut self, client: &Client<C>, one_of: usize) -> bool {
        let Some(catch_up) = self.streams.next_scan() else { return false };
        self.scans.push(Scan {
            call: Box::pin(begin(client, &catch_up, self.scope)),
            catch_up,
            one_of,
        });
        true
    }

    fn scans_at_once(&mut self, budget: Budget) -> usize {
        if self.streams.scans() == 0 {
            self.max_scans = ScanLimit(usize::MAX);
        }
        budget.scans.min(self.streams.scans()).clamp(1, self.max_scans.0)
    }

    fn take_push(&mut self, sent: &Sent, result: Result<Response, Failure>) -> Result<(), Error> {
        let error = match result {
            Ok(Response::Followed(mut push)) => {
                if self.scope == Scope::Entries {
                    push.leave_unscanned();
                }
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

    /// Takes the answer to one scan. A scan that has failed will be sent again.
    fn poll_scans(&mut self, context: &mut Context) -> Poll<Result<(), Error>> {
        for place in 0..self.scans.len() {
            if let Poll::Ready(result) = self.scans[place].call.as_mut().poll(context) {
                let Scan { catch_up, one_of, .. } = self.scans.remove(place);
                let taken = self.take_scan(catch_up.clone(), one_of, result);
                return Poll::Ready(taken.inspect_err(|_| self.streams.repeat(catch_up)));
            }
        }
        Poll::Pending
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
        let response = result.map_err(|error| self.blame(error, scan.through))?;
        let Response::Scanned { result, next } = response else {
            return Err(Error::Unintelligible);
        };
        let commits = match result {
            Scanned::Periods(ends) => {
                self.streams.end_window_by(*ends.first().ok_or(Error::Unintelligible)?);
                self.streams.repeat(scan);
                return Ok(());
            }
            _ if next.as_ref().is_some_and(|it| **it <= scan.span.start) => {
                return Err(Error::Unintelligible);
            }
            Scanned::Commits(commits) => commits,
            Scanned::Versions(versions) => AccountEntry::pack(versions)?,
            _ => return Err(Error::Unintelligible),
        };
        self.streams.scanned(scan, commits, next.map(|next| *next));
        Ok(())
    }

    /// Puts a refusal of `moment` down to the consumer, if it named that moment.
    fn blame(&self, error: Error, moment: Timestamp) -> Error {
        error.at_timestamp(self.named == Some(moment))
    }
}

async fn permit(shared: Option<&Semaphore>) -> Option<SemaphorePermit<'_>> {
    shared?.acquire().await.ok()
}

fn begin<C: Detach>(client: &Client<C>, scan: &CatchUp, scope: Scope) -> C::Call {
    let kind = match scope {
        Scope::Changes => ScanKind::Commits(scan.after),
        Scope::Entries => ScanKind::Versions(scan.after),
    };
    let scan = DataRequest::Scan { span: scan.span.clone().into(), at: scan.through, kind };
    let request = if client.is_salvaging { Request::Salvage(scan.into()) } else { scan.into() };
    client.cluster.begin(request, Via::RouteWithRetries)
}
