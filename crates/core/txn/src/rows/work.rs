//! The requests that a row serves, and how each is answered.

use tally_types::{
    Action, Attempt, Failure, Head, Intake, Key, Op, Patience, Priority, Refusal, Rejection,
    ReservationIndex, Response, Timestamp, Uptime, Vote,
    testhooks::{Bug, planted},
};

use super::{IntentState, last_change::LastChange, stragglers::Firmness};
use crate::outbox::{
    Caller, Effect, HistoricalRead, HistoricalRow, HistoricalScan, Outbox, Referral, Reveals,
    VoteId,
};

/// A request that waits in a row's timeline.
#[derive(Debug)]
pub(crate) struct Waiter {
    pub(super) since: Uptime,
    pub(super) work: Work,
}

#[derive(Debug)]
pub(super) enum Work {
    Read(Reader),
    /// A write that waits only for the row to load.
    Load(Box<Write>),
    /// Marks the place of a write in the row's wait queue. The write may have left the queue since.
    Queued(Attempt),
    Scan(Caller, Box<HistoricalScan>),
}

/// An operation that waits, and when it arrived.
#[derive(Debug)]
pub(super) struct Write {
    pub writer: Writer,
    pub op: Op,
    pub since: Uptime,
    /// Whether it has waited through a drain of its row, and got no answer. See `contention`.
    pub was_passed_over: bool,
    /// The timestamp of its row's last version when it first joined the row's wait queue, if it has.
    pub queued_after: Option<Timestamp>,
}

impl Work {
    /// Ends the request with nothing done.
    pub fn reject(self, rejection: Rejection, out: &mut Outbox) {
        match self {
            Self::Read(Reader { caller, .. }) | Self::Scan(caller, _) => {
                out.reject(caller, rejection)
            }
            Self::Load(write) => write.writer.reject(rejection, out),
            Self::Queued(_) => {}
        }
    }

    /// Tells the caller to ask elsewhere, since the tenure has ended.
    pub fn redirect(self, out: &mut Outbox) {
        match self {
            Self::Read(Reader { caller, .. }) | Self::Scan(caller, _) => {
                out.refer(caller, Referral::Redirect)
            }
            Self::Load(write) => write.writer.redirect(out),
            Self::Queued(_) => {}
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Reader {
    pub caller: Caller,
    /// How many versions to list; `None` for just the row.
    pub limit: Option<u32>,
    /// A list leaves out the versions at and below this.
    pub after: Timestamp,
}

impl Reader {
    /// Answers for `at`, given that every intent at or below it has settled into `head`. With no
    /// head, the engine answers. With no index, a reader that needs one rebuilds its own.
    #[inline(always)]
    pub(super) fn answer(
        self,
        key: &Key,
        at: Timestamp,
        (head, index): (Option<&Head>, Option<&ReservationIndex>),
        last_change: LastChange,
        horizon: Timestamp,
    ) -> (u64, Effect) {
        let Some(head) = head.filter(|it| self.limit.is_none() && it.written.max(horizon) <= at)
        else {
            let Self { limit, after, .. } = self;
            let needs = last_change.logged_in();
            let row = HistoricalRow { key: key.clone(), at, limit, after, needs };
            return (needs, Effect::ReadHistorical(self.caller, HistoricalRead::Row(row)));
        };
        let revealed =
            if planted(Bug::ReadSkipsCommitWait) { Timestamp::ZERO } else { head.changed_by(at) };
        let mut head = head.clone();
        if let Some((index, row)) = index.filter(|_| head.needs_index(at)).zip(head.row.as_mut()) {
            row.reserved.make_exact(at, index);
        }
        let row = Response::Row { at, head };
        (last_change.certain_in(), Effect::Reply(self.caller, Ok(row), Reveals::up_to(revealed)))
    }
}

/// Who wants an operation done.
#[derive(Debug)]
pub(crate) enum Writer {
    /// A client, with a lone write: a put or a delete outside any transaction.
    Alone(Caller),
    /// This range's coordinator.
    Local { vote_id: VoteId, id: Key, priority: Priority },
    /// Another range's coordinator.
    Remote { caller: Caller, id: Key, attempt: Attempt, priority: Priority, is_distant: bool },
}

impl Writer {
    /// The id and attempt of the transaction that the operation is part of.
    #[inline]
    pub(super) fn transaction(&self) -> Option<(&Key, Attempt)> {
        match self {
            Self::Alone(_) => None,
            Self::Local { vote_id, id, .. } => Some((id, vote_id.attempt)),
            Self::Remote { id, attempt, .. } => Some((id, *attempt)),
        }
    }

    /// Whether the range takes its write. An attempt that began here goes on.
    #[inline]
    pub(super) fn fits(&self, intake: Intake) -> bool {
        intake == Intake::All
            || match self {
                Self::Alone(_) => false,
                Self::Local { .. } => true,
                Self::Remote { id, .. } => intake.takes_part_in(id),
            }
    }

    #[inline]
    pub(super) fn priority(&self) -> Priority {
        match self {
            Self::Alone(_) => Priority { patience: Patience::Anyone, backdated_millis: 0 },
            Self::Local { priority, .. } | Self::Remote { priority, .. } => *priority,
        }
    }

    /// Says that the operation was admitted at `at`, or why it could not be.
    pub(super) fn answer(self, at: Timestamp, refusal: Option<Refusal>, out: &mut Outbox) {
        // A refusal is a read, and may be stamped beyond the lease.
        out.redo.log_timestamp(at);
        match self {
            Self::Alone(caller) => {
                let written = Response::Written { timestamp: at, refusal };
                out.once_durable(Effect::Reply(caller, Ok(written), Reveals::up_to(at)));
            }
            _ => self.vote(refusal.map_or(Vote::Prepared(at), |why| Vote::Refused(at, why)), out),
        }
    }

    /// Says that the row has the attempt's intent.
    #[inline]
    pub(super) fn prepared(self, state: &IntentState, is_contended: bool, out: &mut Outbox) {
        let at = state.intent.prepared;
        out.redo.log_timestamp(at);
        // The other rows will move this amount, so it must be durable first. A successor might measure another.
        if let Action::Sweep { amount, deadline, .. } = state.intent.action {
            return self.vote(Vote::Measured { at, amount, deadline }, out);
        }
        match self {
            // It promises nothing, so it need not wait for the log.
            Self::Remote { caller, priority, .. } if priority.patience.is_alone() => {
                let admitted = Ok(Response::Vote(Vote::Admitted));
                out.at_once(Effect::Reply(caller, admitted, Reveals::NOTHING));
            }
            _ if state.firmness == Firmness::Revocable => self.vote(Vote::Revocable(at), out),
            Self::Remote { .. } if is_contended => self.vote(Vote::Contended(at), out),
            _ => self.vote(Vote::Prepared(at), out),
        }
    }

    /// Votes need no commit wait: the coordinator's reply has it.
    #[inline]
    pub(super) fn vote(self, vote: Vote, out: &mut Outbox) {
        match self {
            Self::Alone(_) => unreachable!("a lone write has no vote"),
            Self::Local { vote_id, .. } => out.votes.push_back((vote_id, Ok(vote))),
            Self::Remote { caller, .. } => {
                out.once_durable(Effect::Reply(caller, Ok(Response::Vote(vote)), Reveals::NOTHING));
            }
        }
    }

    /// Tells the writer to ask elsewhere, since the tenure has ended. A local coordinator has ended
    /// with the tenure, and needs no answer.
    pub(super) fn redirect(self, out: &mut Outbox) {
        if let Self::Alone(caller) | Self::Remote { caller, .. } = self {
            out.refer(caller, Referral::Redirect);
        }
    }

    /// Asks the coordinator to abort the attempt. That is always safe, so the answer does not wait
    /// for the log.
    pub(super) fn abort_attempt(self, vote: Vote, out: &mut Outbox) {
        let Self::Remote { caller, .. } = self else { return self.vote(vote, out) };
        out.at_once(Effect::Reply(caller, Ok(Response::Vote(vote)), Reveals::NOTHING));
    }

    pub(super) fn reject(self, rejection: Rejection, out: &mut Outbox) {
        match self {
            Self::Alone(caller) | Self::Remote { caller, .. } => out.reject(caller, rejection),
            Self::Local { vote_id, .. } => {
                let failure = match rejection {
                    Rejection::Archive(fault) => Failure::Archive(fault),
                    _ => Failure::Unavailable,
                };
                out.votes.push_back((vote_id, Err(failure)))
            }
        }
    }
}
