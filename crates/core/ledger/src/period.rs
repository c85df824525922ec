//! Closing a period, after which nothing more can be dated in it.
//!
//! One row has the last day that is closed. Every dated transfer checks that row, and a closing needs it to itself.
//! So a closing waits for the dated transfers under way, and later ones wait for the closing, as with a freeze.
//! A transfer with no date checks nothing. It counts on the day of its commit, and only a day that has
//! ended can be closed.

use std::sync::Arc;

use tally_types::{
    Action, DataRequest, Expect, Key, Op, Outcome, Position, RangeRequest, Refusal, Request,
    Response, Timestamp, Transaction, Value, When,
};

use crate::{
    AccountId, AsOf, Calendar, Day, Difference, Error, Invalid, Reason, Receipt, Status,
    TransferId,
    keys::{self, PERIOD_PREFIX, Step},
    memo::Memo,
    receipt::{self, Blame},
};

fn row() -> Key {
    Key::new(&[PERIOD_PREFIX])
}

/// An operation that is refused if `day` is closed.
fn while_open(day: Day, action: Action) -> Op {
    Op { key: row(), expect: Expect::Below(Value::new(&day.to_bytes())), action }
}

/// The check of a transfer that is dated on `day`.
pub(crate) fn check_open(day: Day, payer: AccountId) -> (Op, Blame) {
    (
        while_open(day, Action::CheckBefore(Timestamp::MAX)),
        Blame { account: payer, shortfall: Reason::PeriodClosed },
    )
}

/// The closing of every day up to one, made at most once for each id. It cannot be undone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeriodClosing {
    /// Unique among the closings of periods.
    pub id: TransferId,
    /// The last day that it closes.
    pub through: Day,
}

impl PeriodClosing {
    /// The account that its record lies under, so that the feed has it. That account need not exist.
    pub const ACCOUNT: AccountId = AccountId(0);

    pub(crate) fn transaction(&self) -> Transaction {
        let put = Action::Put { value: Value::new(&self.through.to_bytes()), minimum: 0 };
        Transaction {
            id: keys::step(Self::ACCOUNT, &self.id, Step::Period),
            memo: Memo::Period(self.through).encode(),
            ops: vec![while_open(self.through, put)],
            scanned: None,
        }
    }

    /// The request whose answer goes to [`Self::check_has_ended`].
    pub fn clock_request() -> Request {
        RangeRequest::Clock(Position::of(row())).into()
    }

    /// Checks that its last day is certainly over, as it must be before the closing is sent.
    pub fn check_has_ended(&self, clock: &Response, calendar: &Calendar) -> Result<(), Invalid> {
        let now = if let Response::Clock(now) = clock { now.earliest } else { Timestamp::ZERO };
        self.check_has_ended_by(now, calendar)
    }

    /// Checks that its last day is over at `now`.
    pub fn check_has_ended_by(&self, now: Timestamp, calendar: &Calendar) -> Result<(), Invalid> {
        if now <= calendar.end_of(self.through) {
            let problem = format!("must be a day that has ended, in {}", calendar.zone());
            return Err(Invalid::new("through", problem));
        }
        Ok(())
    }

    /// The request that makes it.
    pub fn request(&self) -> Request {
        DataRequest::Commit(Arc::new(self.transaction())).into()
    }

    /// Reads the answer to [`Self::request`]. To find the day closed already is success.
    pub fn receipt(&self, response: Response) -> Result<Receipt, Error> {
        let record = receipt::record(response)?.ok_or(Error::Unintelligible)?;
        match record.outcome {
            _ if record.memo != self.transaction().memo => {
                Err(Error::IdConflict(Difference::Period))
            }
            Outcome::Committed | Outcome::Refused { why: Refusal::Mismatch { .. }, .. } => {
                Ok(Receipt::new(Self::ACCOUNT, record.timestamp, Status::Committed))
            }
            Outcome::Refused { .. } => Err(Error::Unintelligible),
        }
    }

    /// The request that reads the last day that is closed.
    pub fn last_request(when: When) -> Request {
        DataRequest::Read { key: row(), when }.into()
    }

    /// Reads the answer to [`Self::last_request`].
    pub fn last(response: Response) -> Result<AsOf<Option<Day>>, Error> {
        let Response::Row { at, head } = response else { return Err(Error::Unintelligible) };
        let day = head.row.map(|row| Ok::<_, Error>(Day::ending(&row.value)?.1));
        Ok(AsOf { timestamp: at, value: day.transpose()? })
    }
}
