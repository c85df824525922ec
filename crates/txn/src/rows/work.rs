//! The requests that a row serves, and how each is answered.

use tally_types::{
    Attempt, Head, Key, Op, Refusal, Rejection, Response, Timestamp, Uptime, Vote,
    probe::{Bug, planted},
};

use crate::outbox::{Ballot, Caller, Effect, Outbox, Past, PastRow, PastScan, Referral};

/// A request that waits in a row's timeline.
#[derive(Debug)]
pub(super) struct Waiter {
    pub since: Uptime,
    pub work: Work,
}

#[derive(Debug)]
pub(super) enum Work {
    Read(Reader),
    Write(Box<(Writer, Op)>),
    Scan(Caller, Box<PastScan>),
}

impl Work {
    /// Ends the request with nothing done.
    pub fn give_up(self, rejection: Rejection, out: &mut Outbox) {
        match self {
            Self::Read(Reader { caller, .. }) | Self::Scan(caller, _) => {
                out.reject(caller, rejection)
            }
            Self::Write(write) => write.0.give_up(rejection, out),
        }
    }

    /// Tells its caller to ask elsewhere, since the tenure has ended.
    pub fn send_away(self, out: &mut Outbox) {
        let caller = match self {
            Self::Read(Reader { caller, .. }) | Self::Scan(caller, _) => caller,
            Self::Write(write) => match write.0 {
                Writer::Alone(caller) | Writer::Remote { caller, .. } => caller,
                // Its coordinator has ended too.
                Writer::Local(_) => return,
            },
        };
        out.refer(caller, Referral::Redirect);
    }

    /// Whether it is part of an attempt, which may be holding other rows while it waits.
    pub fn may_deadlock(&self) -> bool {
        match self {
            Self::Read(_) => false,
            Self::Write(_) => true,
            Self::Scan(_, scan) => scan.attempt().is_some(),
        }
    }

    /// Has its attempt abort, and let go of those rows.
    pub fn give_way(self, out: &mut Outbox) {
        match self {
            Self::Read(_) => unreachable!("a read holds nothing"),
            Self::Write(write) => write.0.vote(Vote::Unprepared, out),
            Self::Scan(caller, _) => {
                let vote = Ok(Response::Vote(Vote::Unprepared));
                out.at_once(Effect::Reply(caller, vote, Timestamp::ZERO));
            }
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Reader {
    pub caller: Caller,
    /// How many versions to list; `None` for just the row.
    pub limit: Option<u32>,
}

impl Reader {
    /// Answers for `at`, given that every intent at or below it has settled into `head`.
    pub(super) fn answer(
        self,
        key: &Key,
        at: Timestamp,
        head: &Head,
        changed_in: u64,
        horizon: Timestamp,
    ) -> (u64, Effect) {
        if self.limit.is_some() || head.written.max(horizon) > at {
            let row = PastRow { key: key.clone(), at, limit: self.limit, needs: changed_in };
            return (changed_in, Effect::ReadPast(self.caller, Past::Row(row)));
        }
        let revealed =
            if planted(Bug::ReadSkipsGate) { Timestamp::ZERO } else { head.changed_by(at) };
        let row = Response::Row { at, head: head.clone() };
        (changed_in, Effect::Reply(self.caller, Ok(row), revealed))
    }
}

/// Who wants an operation done.
#[derive(Debug)]
pub(crate) enum Writer {
    /// A client, with a lone write.
    Alone(Caller),
    /// This range's coordinator.
    Local(Box<Ballot>),
    /// Another range's coordinator.
    Remote { caller: Caller, id: Key, attempt: Attempt },
}

impl Writer {
    /// The id and attempt of the transaction that the operation is part of.
    pub(super) fn transaction(&self) -> Option<(&Key, Attempt)> {
        match self {
            Self::Alone(_) => None,
            Self::Local(ballot) => Some((&ballot.id, ballot.attempt)),
            Self::Remote { id, attempt, .. } => Some((id, *attempt)),
        }
    }

    /// Says that the operation was admitted at `at`, or why it could not be.
    pub(super) fn answer(self, at: Timestamp, refusal: Option<Refusal>, out: &mut Outbox) {
        // A refusal is a read, and may be stamped beyond the lease.
        out.draft.witness(at);
        match self {
            Self::Alone(caller) => {
                let written = Response::Written { timestamp: at, refusal };
                out.once_durable(Effect::Reply(caller, Ok(written), at));
            }
            _ => self.vote(refusal.map_or(Vote::Prepared(at), |why| Vote::Refused(at, why)), out),
        }
    }

    /// Votes need no commit wait: the coordinator's reply has it.
    pub(super) fn vote(self, vote: Vote, out: &mut Outbox) {
        match self {
            Self::Alone(_) => unreachable!("a lone write has no vote"),
            Self::Local(ballot) => out.votes.push_back((ballot, vote)),
            Self::Remote { caller, .. } => {
                out.once_durable(Effect::Reply(caller, Ok(Response::Vote(vote)), Timestamp::ZERO));
            }
        }
    }

    pub(super) fn give_up(self, rejection: Rejection, out: &mut Outbox) {
        match self {
            Self::Alone(caller) | Self::Remote { caller, .. } => out.reject(caller, rejection),
            Self::Local(_) => self.vote(Vote::Unprepared, out),
        }
    }
}
