//! Reads of what can no longer change, which any replica answers from its engine.

use tally_storage::{Answer, Query};
use tally_txn::{Caller, Past};
use tally_types::{
    Position, RangeId, Rejection, Request, Response, ScanKind, Span, Timestamp, When,
    probe::{Bug, planted, reached},
};

use super::{Node, queries::Job};
use crate::replicas::Shape;

/// The most versions or rows in one reply.
const LONGEST_PAGE: u32 = 10_000;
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
        let (key, when, limit) = match request {
            Request::Read { key, when } => (key, *when, None),
            Request::History { key, when, limit } => (key, *when, Some(*limit)),
            Request::Scan { span, at, kind } if *at <= safe => {
                self.scan(range, caller, span, *at, *kind, index);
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
        self.read_row(range, caller, Past { key: key.clone(), at, limit }, index);
        true
    }

    /// Finishes a read for a tenure, which has seen to it that the answer is final and applied.
    pub(super) fn read_past(&mut self, caller: Caller, past: Past) {
        match self.replicas.find(&past.key, past.at).map(|hosted| hosted.replica.state()) {
            Some(state) => self.read_row(state.descriptor.id, caller, past, state.applied.index),
            // A read of now can fall below a cut in the row's history, if a faster clock made it.
            None => self.reject(caller, Rejection::Unavailable),
        }
    }

    fn read_row(
        &mut self,
        range: RangeId,
        caller: Caller,
        Past { key, at, limit }: Past,
        index: u64,
    ) {
        let Some(hosted) = self.replicas.get(range) else { return };
        let end = &hosted.replica.descriptor().span.end;
        let beyond = (end.key == key).then(|| end.clone());
        let above = beyond.as_ref().map_or(Timestamp::ZERO, |end| end.at);
        let limit = limit.map(|limit| limit.clamp(1, LONGEST_PAGE));
        let query = match limit {
            Some(limit) => Query::History { key, at, above, limit },
            None => Query::HeadAt { key, at },
        };
        let read =
            PastRead { caller, shape: hosted.shape(), at, limit: limit.unwrap_or(0), beyond };
        self.start_read(read, query, index);
    }

    fn scan(
        &mut self,
        range: RangeId,
        caller: Caller,
        wanted: &Span,
        at: Timestamp,
        kind: ScanKind,
        index: u64,
    ) {
        let Some(hosted) = self.replicas.get(range) else { return };
        let end = &hosted.replica.descriptor().span.end;
        let beyond = (*end < wanted.end).then(|| end.clone());
        let end = end.min(&wanted.end).max(&wanted.start).clone();
        let kind = if let ScanKind::Rows(rows) = kind {
            ScanKind::Rows(rows.clamp(1, LONGEST_PAGE))
        } else {
            kind
        };
        let query = Query::Scan { span: Span { start: wanted.start.clone(), end }, at, kind };
        self.start_read(
            PastRead { caller, shape: hosted.shape(), at, limit: 0, beyond },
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
            self.host.out.hurry = true;
            self.engine.filling()
        } else {
            self.engine.filling() - 1
        };
        self.queries.reads += 1;
        self.queries.ask(after, query, Job::Read(Box::new(read)));
    }

    pub(super) fn finish_read(&mut self, read: PastRead, answer: Answer) {
        let PastRead { caller, shape, at, limit, beyond } = read;
        self.queries.reads -= 1;
        if !self.replicas.still(shape) {
            // The data may have been cleared under the query.
            reached("replica changed under a read");
            let routes = self.routes_around(shape.range);
            return self.reject(caller, Rejection::Redirect(routes));
        }
        let (reveals, response) = match answer {
            Answer::Head(head) => (head.changed_by(at), Response::Row { at, head }),
            Answer::History(versions) => {
                let last =
                    versions.get(limit as usize - 1).map(|last| last.head.written.previous());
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
