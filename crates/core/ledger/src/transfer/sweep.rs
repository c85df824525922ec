//! Sweeps: transfers that move whatever is available, up to the amount of their legs.
//!
//! The amount is not read first, since on a busy account it would be stale by the time of the write. The
//! payer's row *measures* it, while the sweep has that row to itself, and the coordinator then gives it to
//! the other operations and writes it into the memo. See [`Transaction::measured`](tally_types::Transaction::measured).
//!
//! A sweep can close its account too. It then claims the id of that change, so it leaves the records of
//! both a transfer and a closing, at one timestamp.

use tally_types::{Action, Expect, Op, Timestamp};

use crate::{
    AccountId, Change, Currency, Invalid, Leg, Reason, Receipt, State, Status, Transfer,
    TransferId,
    keys::{self, Step},
    memo::{Extras, Mark, Memo, Sweep},
    row_value,
};

impl Transfer {
    /// Makes it a sweep, which is part of its identity. It moves what its payer has available, but no more
    /// than its two legs, and nothing if that is not above zero. The [receipt](crate::Receipt::swept) says how much.
    pub fn up_to(self) -> Result<Self, Invalid> {
        self.sweeping(false)
    }

    /// The sweep that empties `account` into `to`, and closes it.
    pub(crate) fn closing(
        id: TransferId,
        account: AccountId,
        to: AccountId,
        currency: Currency,
    ) -> Result<Self, Invalid> {
        if to == account {
            return Err(Invalid::new("sweep_to", "must be another account"));
        }
        let legs = [(account, -i64::MAX), (to, i64::MAX)];
        Self::new(id, legs.map(|(account, amount)| Leg { account, amount, currency }))?
            .sweeping(true)
    }

    pub(crate) fn sweeping(mut self, closes: bool) -> Result<Self, Invalid> {
        let [_, Leg { amount: most @ 1.., .. }] = self.asked_legs()[..] else {
            return Err(Invalid::new("up_to", "needs two legs, which are not zero"));
        };
        if self.is_forced() {
            return Err(Invalid::new("up_to", "cannot go with `force`"));
        }
        self.extras.get_or_insert_default().options.sweep = Some(Sweep { most, closes });
        Ok(self)
    }

    /// Whether it is a sweep. Once one has committed, its legs are what it moved.
    pub fn is_sweep(&self) -> bool {
        let is_marked = |extras: &Extras| extras.excerpt_mark == Some(Mark::Sweep);
        self.sweep().is_some() || self.extras.as_deref().is_some_and(is_marked)
    }

    pub(crate) fn sweep(&self) -> Option<Sweep> {
        self.extras.as_ref()?.options.sweep
    }

    /// The operation on the payer's row, if it is a sweep.
    pub(crate) fn sweep_op(&self) -> Option<Op> {
        let from = self.payers_leg();
        let relabel = self.sweep()?.closes.then(|| row_value(from.currency, State::Closed));
        Some(from.doing(Action::Sweep { amount: -from.amount, deadline: Timestamp::MAX, relabel }))
    }

    /// The change that it makes to its payer, if it closes that.
    pub(crate) fn closing_change(&self) -> Option<Change> {
        self.sweep()?.closes.then(|| Change::CloseInto(self.legs()[1].account))
    }

    /// Whether it was to close an account that was closed already. That succeeds, and is no transfer.
    pub(crate) fn is_needless_closing(&self, receipt: &Receipt) -> bool {
        let was_closed = Status::Declined { account: self.payer(), reason: Reason::AccountClosed };
        self.closing_change().is_some() && receipt.status == was_closed
    }

    /// The claim of that change's id.
    pub(crate) fn closing_claim(&self) -> Option<Op> {
        let (change, currency) = (self.closing_change()?, self.payers_leg().currency.to_string());
        Some(Op {
            key: keys::step(self.payer(), self.id(), Step::Change),
            expect: Expect::Anything,
            action: Action::ClaimId(Memo::Change { currency, change, days: None }.encode()),
        })
    }
}
