//! Validating a scan, as in optimistic concurrency control: the span is read again at the commit
//! timestamp, range by range. If nothing in it has changed since the transaction read it, there are
//! no phantoms.

use tally_types::{
    DataRequest, Failure, Position, Refusal, Response, ScanKind, Scanned, Span, Timestamp, Vote,
    testhooks::{Bug, planted, reached},
};

use crate::outbox::{Asked, Outbox, VoteId};

/// The check of one span, which counts as one more vote.
#[derive(Clone, Debug)]
pub(crate) struct Recheck {
    pub vote_id: VoteId,
    /// When the span was first read.
    pub read: Timestamp,
    /// The commit timestamp.
    pub at: Timestamp,
    pub end: Position,
}

impl Recheck {
    /// Asks when the span last changed, from `start` to the end of the range that holds `start`.
    pub fn ask(self, start: Position, out: &mut Outbox) {
        let span = Box::new(Span { start, end: self.end.clone() });
        let scan = DataRequest::Scan {
            span,
            at: self.at,
            kind: ScanKind::LastChange(self.vote_id.attempt),
        };
        out.ask(Asked::LastChange(Box::new(self)), scan);
    }

    /// Returns the span's vote, unless there is more of it to ask about.
    pub fn hear(
        self,
        result: Result<Response, Failure>,
        out: &mut Outbox,
    ) -> Option<(VoteId, Result<Vote, Failure>)> {
        let vote = match result {
            Ok(Response::Scanned { result: Scanned::LastChange(last), next }) => match next {
                // The answer went through commit wait for `at`, so any later attempt will see the
                // change too.
                _ if last > self.read && !planted(Bug::UncheckedScans) => {
                    reached("scanned span changed");
                    Ok(Vote::Refused(self.at, Refusal::Changed))
                }
                Some(next) if *next < self.end => {
                    reached("scanned span checked in pieces");
                    self.ask(*next, out);
                    return None;
                }
                _ => Ok(Vote::Prepared(self.at)),
            },
            Ok(_) => Ok(Vote::Unprepared),
            Err(failure) => Err(failure),
        };
        Some((self.vote_id, vote))
    }
}
