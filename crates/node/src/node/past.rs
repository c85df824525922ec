//! Reads of what can no longer change, which any replica answers from its engine.

use tally_storage::{Answer, Query};
use tally_txn::{Caller, Past, PastScan};
use tally_types::{
    BLANK_FOR, COLLECTED_PREFIX, Contents, Position, RangeId, Rejection, Request, Response, Row,
    ScanKind, Scanned, Span, Timestamp, Version, When, is_collected,
    probe::{Bug, planted, reached},
};

use super::{Node, queries::Job};
use crate::replicas::Shape;

/// The most versions or rows in one reply.
const LONGEST_PAGE: u32 = 10_000;
/// A page of versions ends early, once their rows take this much.
const PAGE_BYTES: usize = 1 << 20;
/// The most reads that wait for the engine.
const MOST_READS: usize = 1 << 16;

/// A read that the engine is working on.
#[derive(Debug)]
pub(super) struct PastRead {
    caller: Caller,
    shape: Shape,
    at: Timestamp,
    /// How many versions were asked for.
    limit: u32,
    /// Where the range ends, if the read would have gone on beyond that.
    beyond: Option<Position>,
    /// Whether it reads rows that lose their old versions.
    collected: bool,
}

impl Node {
    /// Starts the read if the replica's safe time allows, and returns whether it did.
    pub(super) fn read_safely(
        &mut self,
        range: RangeId,
        caller: Caller,
        request: &Request,
    ) -> bool {
        let Some(replica) = self.replicas.get(range).map(|hosted| &hosted.replica) else {
            return false;
        };
        let ((safe, index), span) = (replica.safe_time(), &replica.descriptor().span);
        let may_answer = match replica.state().contents {
            Contents::Blank => self.host.clock.is_some_and(|now| now.latest - safe <= BLANK_FOR),
            contents => !contents.is_shut(),
        };
        if !may_answer {
            return false;
        }
        let (key, when, limit) = match request {
            Request::Read { key, when } => (key, *when, None),
            Request::History { key, when, limit } => (key, *when, Some(*limit)),
            Request::Scan { span: wanted, at, kind } if *at <= safe => {
                let (span, until) = ((**wanted).clone(), span.end.clone());
                self.scan(range, caller, PastScan { span, until, at: *at, kind: *kind }, index);
                return true;
            }
            _ => return false,
        };
        let at = match when {
            // History that has split off behind its row is final, whatever the safe time.
            When::At(at) if at <= safe || !span.contains_key(key) => at,
            When::Within(age)
                if self.host.clock.is_some_and(|clock| clock.latest - safe <= age) =>
            {
                safe
            }
            _ => return false,
        };
        if !span.contains_at(key, at) {
            return false;
        }
        reached("read below the safe time");
        self.read_row(range, caller, Past { key: key.clone(), at, limit, needs: index });
        true
    }

    /// Finishes a read for a tenure, which has seen to it that the answer is final and applied.
    pub(super) fn read_past(&mut self, range: RangeId, caller: Caller, past: Past) {
        match self.replicas.find(&past.key, past.at).map(|hosted| hosted.replica.state()) {
            Some(state) if state.descriptor.id == range => self.read_row(range, caller, past),
            Some(state) => {
                let past = Past { needs: state.applied.index, ..past };
                self.read_row(state.descriptor.id, caller, past);
            }
            // A read of now can fall below a cut in the row's history, if a faster clock made it.
            None => self.reject(caller, Rejection::Unavailable),
        }
    }

    /// The same for a scan.
    pub(super) fn scan_past(&mut self, caller: Caller, scan: PastScan) {
        let Position { key, at } = &scan.span.start;
        match self.replicas.find(key, *at).map(|hosted| hosted.replica.state()) {
            Some(state) => self.scan(state.descriptor.id, caller, scan, state.applied.index),
            None => self.reject(caller, Rejection::Unavailable),
        }
    }

    /// Refuses an answer about collected rows that may have lost versions at `at`. It is asked only
    /// after the query, since they may have gone while it ran.
    fn check_horizon(
        &self,
        range: RangeId,
        at: Timestamp,
        answer: &mut Answer,
    ) -> Result<(), Rejection> {
        let mut horizon =
            self.replicas.get(range).expect("it is still here").replica.state().horizon;
        match (answer, self.host.clock) {
            // A row that was deleted before then may have left no trace.
            (Answer::Scanned { result: Scanned::LastChange(last), .. }, _) => {
                *last = horizon.max(*last)
            }
            (Answer::Scanned { result: Scanned::Checksum(_), .. }, _) | (_, None) => {}
            // Even if nothing has been collected yet, so that a user's read does not work by luck.
            (_, Some(clock)) => horizon = horizon.max(clock.earliest - self.host.retention),
        }
        if at < horizon && !planted(Bug::ReadBelowHorizon) {
            reached("read below the horizon");
            let problem = "is older than the history that is kept, which starts at";
            return Err(Rejection::Invalid(format!("at: {problem} {horizon}")));
        }
        Ok(())
    }

    fn read_row(&mut self, range: RangeId, caller: Caller, Past { key, at, limit, needs }: Past) {
        let Some(hosted) = self.replicas.get(range) else { return };
        let span = &hosted.replica.descriptor().span;
        let beyond = (span.end.key == key).then(|| span.end.clone());
        let above = beyond.as_ref().map_or(Timestamp::ZERO, |end| end.at);
        let limit = limit.map(|limit| limit.clamp(1, LONGEST_PAGE));
        let collected = is_collected(&key);
        let query = match limit {
            Some(limit) => Query::History { key, at, above, limit },
            None if span.contains_key(&key) => Query::RowAt { key, at },
            None => Query::HeadAt { key, at },
        };
        let read = PastRead {
            caller,
            shape: hosted.shape(),
            at,
            limit: limit.unwrap_or(0),
            beyond,
            collected,
        };
        self.start_read(read, query, needs);
    }

    fn scan(&mut self, range: RangeId, caller: Caller, scan: PastScan, index: u64) {
        let PastScan { span: wanted, until, at, kind } = scan;
        let Some(hosted) = self.replicas.get(range) else { return };
        let end = (&hosted.replica.descriptor().span.end).min(&until);
        let beyond = (*end < wanted.end).then(|| end.clone());
        let end = end.min(&wanted.end).max(&wanted.start).clone();
        let kind = if let ScanKind::Rows(rows) = kind {
            ScanKind::Rows(rows.clamp(1, LONGEST_PAGE))
        } else {
            kind
        };
        let span = Span { start: wanted.start, end };
        let collected = span.overlaps(&Span::of_prefix(COLLECTED_PREFIX));
        let query = Query::Scan { span, at, kind };
        self.start_read(
            PastRead { caller, shape: hosted.shape(), at, limit: 0, beyond, collected },
            query,
            index,
        );
    }

    /// Runs the query once the engine has the range's log up to `index`.
    fn start_read(&mut self, read: PastRead, query: Query, index: u64) {
        let Some(replica) = self.replicas.get(read.shape.range).map(|hosted| &hosted.replica)
        else {
            return;
        };
        if self.queries.reads >= MOST_READS {
            return self.reject(read.caller, Rejection::Overloaded);
        }
        let after = if replica.written(&self.host) >= index {
            0
        } else if replica.is_unsaved() {
            self.host.out.engine.hurry(read.shape.range);
            self.engine.filling()
        } else {
            self.engine.filling() - 1
        };
        self.queries.reads += 1;
        self.queries.ask(after, query, Job::Read(Box::new(read)));
    }

    pub(super) fn finish_read(&mut self, read: PastRead, mut answer: Answer) {
        let PastRead { caller, shape, at, limit, beyond, collected } = read;
        self.queries.reads -= 1;
        if !self.replicas.still(shape) {
            // The data may have been cleared under the query.
            reached("replica changed under a read");
            let routes = self.routes_around(shape.range);
            return self.reject(caller, Rejection::Redirect(routes));
        }
        if collected && let Err(rejection) = self.check_horizon(shape.range, at, &mut answer) {
            return self.reject(caller, rejection);
        }
        let (reveals, response) = match answer {
            Answer::Head(head) => (head.changed_by(at), Response::Row { at, head }),
            Answer::History(mut versions) => {
                let limit = fitting(&versions).unwrap_or(limit as usize);
                versions.truncate(limit);
                let last = versions.get(limit - 1).map(|last| last.head.written.previous());
                let next = last.or(beyond.map(|end| end.at));
                let newest = versions.first().map(|first| first.head.written).unwrap_or_default();
                (newest, Response::History { at, versions, next })
            }
            Answer::Scanned { result, next } => {
                (at, Response::Scanned { result, next: next.or(beyond).map(Box::new) })
            }
            _ => return self.reject(caller, Rejection::Unavailable),
        };
        let reveals = if planted(Bug::ReadSkipsGate) { Timestamp::ZERO } else { reveals };
        self.reply(caller, Ok(response), reveals);
    }
}

/// How many of the versions fill a page, if they do.
fn fitting(versions: &[Version]) -> Option<usize> {
    let mut bytes = 0;
    let last = versions.iter().position(|version| {
        bytes += version.head.row.as_ref().map_or(0, Row::bytes);
        bytes >= PAGE_BYTES
    });
    last.map(|last| last + 1)
}
