//! What a [business date](crate::dates) adds to a transfer's transaction.

use tally_types::{Action, Expect, Key, Op, Value};

use super::Transfer;
use crate::{
    Day, Leg,
    keys::{self, TALLY_PREFIX},
    period,
    receipt::Blame,
};

impl Transfer {
    /// If it is dated, the operations that check its period and tally its legs. `cause` is its record's key.
    pub(crate) fn dating(&self, cause: impl FnOnce() -> Key) -> Vec<(Op, Blame)> {
        let Some(day) = self.effective_at().filter(|_| self.is_tallied()).map(Day::of) else {
            return Vec::new();
        };
        let cause = cause();
        let tallies = self.legs().iter().map(|&Leg { account, amount, currency }| {
            let value = Value::concat(&[currency.as_bytes(), &day.to_bytes()]);
            let action = Action::Tally { value, additions: [(amount, cause.clone())].into() };
            (
                Op {
                    key: keys::of_day(TALLY_PREFIX, account, day),
                    expect: Expect::Anything,
                    action,
                },
                account.into(),
            )
        });
        std::iter::once(period::check_open(day, self.payer())).chain(tallies).collect()
    }

    /// False if it was stored by format 9, whatever its date.
    pub(crate) fn is_tallied(&self) -> bool {
        self.extras.as_ref().is_some_and(|extras| extras.options.is_tallied)
    }
}
