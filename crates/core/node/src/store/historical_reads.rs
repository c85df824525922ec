//! Historical reads, among them follower reads: reads of MVCC versions that can no longer change,
//! which any replica answers from its engine.
//!
//! A read is known to be final in one of two ways. Either its timestamp is at or below the
//! replica's safe time, which needs no lease and is what makes follower reads possible. Or the
//! leaseholder has made sure that no write can still come at or below the timestamp.
//!
//! The safe time rests on clocks, so scans and reads of users' keys also need the range's log to
//! have reached their timestamp. `Replica::safe_read` checks both.
//!
//! Both kinds then go the same way. A [`PlannedRead`] is fitted to the replica's bounds. Its query
//! waits until the engine has the log entries that it needs. The answer counts only if the replica
//! still has the same bounds.

use tally_range::{Host, RangeState};
use tally_storage::{Answer, Query, summary::filling_page};
use tally_txn::{Caller, HistoricalRead, HistoricalRow, HistoricalScan};
use tally_types::{
    COLLECTED_PREFIX, Position, Rejection, Response, ScanKind, Scanned, Span, Timestamp,
    is_collected,
    testhooks::{Bug, planted, reached},
};

use crate::{
    admission::scans::FlowId,
    pushes::PartId,
    replicas::table::{Hosted, Shape},
};

/// The most versions or rows in one reply.
const MAX_PAGE_ITEMS: u32 = 10_000;

/// A read that the engine is working on.
#[derive(Debug)]
pub(crate) struct PlannedRead {
    pub caller: Caller,
    pub shape: Shape,
    /// The queue of clients' scans in which it counts as running, if any, and its flow there.
    pub scan_queue: Option<(usize, FlowId)>,
    /// The push of the change feed that gets the answer, in place of the caller.
    pub part_of_push: Option<PartId>,
    at: Timestamp,
    /// How many versions were asked for, if it lists them.
    limit: Option<u32>,
    /// Where the range ends, if the read would have gone on beyond that.
    beyond: Option<Position>,
    /// If it reads rows whose old versions are garbage-collected, the oldest moment that it needs.
    collected_from: Option<Timestamp>,
}

impl PlannedRead {
    /// Fits a read to the replica that holds its start.
    pub fn plan(hosted: &Hosted, caller: Caller, historical: HistoricalRead) -> (Self, Query) {
        match historical {
            HistoricalRead::Row(row) => Self::of_row(hosted, caller, row),
            HistoricalRead::Scan(scan) => Self::of_scan(hosted, caller, *scan),
        }
    }

    fn of_row(hosted: &Hosted, caller: Caller, row: HistoricalRow) -> (Self, Query) {
        let (HistoricalRow { key, at, limit, after, .. }, span) =
            (row, &hosted.replica.descriptor().span);
        let beyond = (span.end.key == key).then(|| span.end.clone());
        let above = beyond.as_ref().map_or(Timestamp::ZERO, |end| end.at).max(after.min(at));
        let limit = limit.map(|limit| limit.clamp(1, MAX_PAGE_ITEMS));
        let collected_from = is_collected(&key).then_some(at);
        let query = match limit {
            Some(limit) => Query::History { key, at, above, limit },
            None => Query::HeadAt { key, at },
        };
        (
            Self {
                caller,
                shape: hosted.shape(),
                scan_queue: None,
                part_of_push: None,
                at,
                limit,
                beyond,
                collected_from,
            },
            query,
        )
    }

    fn of_scan(hosted: &Hosted, caller: Caller, scan: HistoricalScan) -> (Self, Query) {
        let HistoricalScan { span: wanted, until, at, mut kind } = scan;
        let end = (&hosted.replica.descriptor().span.end).min(&until);
        let beyond = (*end < wanted.end).then(|| end.clone());
        let end = end.min(&wanted.end).max(&wanted.start).clone();
        if let ScanKind::Rows(rows) = &mut kind {
            *rows = (*rows).clamp(1, MAX_PAGE_ITEMS);
        }
        let span = Span { start: wanted.start, end };
        let from = if let ScanKind::Versions(after) = kind { after.min(at) } else { at };
        let collected_from = span.overlaps(&Span::of_prefix(COLLECTED_PREFIX)).then_some(from);
        let read = Self {
            caller,
            shape: hosted.shape(),
            scan_queue: None,
            part_of_push: None,
            at,
            limit: None,
            beyond,
            collected_from,
        };
        (read, Query::Scan { span, at, kind })
    }

    /// Refuses an answer if garbage collection may have removed versions that a read at `from` needs.
    /// The check comes after the query, since they may have been removed while the query ran.
    fn check_horizon(
        from: Timestamp,
        state: &RangeState,
        answer: &mut Answer,
        host: &Host,
    ) -> Result<(), Rejection> {
        let mut horizon = state.horizon;
        match (answer, host.clock) {
            // A row that was deleted before then may have left no trace.
            (Answer::Scanned { result: Scanned::LastChange(last), .. }, _) => {
                *last = state.oldest_valid_read().max(*last)
            }
            (Answer::Scanned { result: Scanned::Checksum(_) | Scanned::Periods(_), .. }, _)
            | (_, None) => {}
            // Nothing is collected until the range is verified, however long that takes.
            _ if state.descriptor.is_unverified() => {}
            // Even if nothing has been collected yet, so that a user's read does not work by luck.
            (_, Some(clock)) => horizon = horizon.max(clock.earliest - host.incarnation.retention),
        }
        if from < horizon && !planted(Bug::ReadBelowHorizon) {
            reached("read below the horizon");
            let problem = "is older than the history that is kept, which starts at";
            return Err(Rejection::Invalid(format!("at: {problem} {horizon}")));
        }
        Ok(())
    }

    /// The response, and the newest timestamp that it reveals.
    pub fn respond(
        self,
        mut answer: Answer,
        state: &RangeState,
        host: &Host,
    ) -> Result<(Response, Timestamp), Rejection> {
        if let Some(from) = self.collected_from {
            Self::check_horizon(from, state, &mut answer, host)?;
        }
        let Self { at, limit, beyond, .. } = self;
        Ok(match (answer, limit) {
            (Answer::Head(head), _) => {
                let changed = head.changed_by(at);
                (Response::Row { at, head }, changed)
            }
            (Answer::History(versions), Some(limit)) => {
                let limit = filling_page(&versions).unwrap_or(limit as usize);
                let last = versions.get(limit - 1).map(|last| last.head.written.previous());
                let next = last.or(beyond.map(|end| end.at));
                let newest = versions.first().map(|first| first.head.written).unwrap_or_default();
                (Response::History { at, versions, next }, newest)
            }
            (Answer::Scanned { result, next }, _) => {
                (Response::Scanned { result, next: next.or(beyond).map(Box::new) }, at)
            }
            (Answer::ArchiveFailed(fault), _) => return Err(Rejection::Archive(fault)),
            _ => return Err(Rejection::Unavailable),
        })
    }
}
