//! What a [business date](crate::dates) adds to a transfer's transaction.

use std::borrow::Cow;

use tally_types::{Action, Expect, Key, Op, Timestamp, Value};

use super::Transfer;
use crate::{
    BusinessDate, Calendar, Day, Invalid, Leg,
    keys::{self, TALLY_PREFIX},
    period,
    receipt::Blame,
};

impl Transfer {
    /// As [`Self::with_effective_at`], but the date may be a plain day. The client that sends the transfer places it in
    /// the ledger's calendar.
    pub fn with_date(self, date: BusinessDate) -> Result<Self, Invalid> {
        let (moment, is_plain_day) = match date {
            BusinessDate::At(moment) => (moment, false),
            BusinessDate::Day(day) => (day.start(), true),
        };
        let mut dated = self.with_effective_at(moment)?;
        dated.extras.get_or_insert_default().is_plain_day = is_plain_day;
        Ok(dated)
    }

    /// Its business date as it was given. That of a transfer that was read from the books is a moment.
    #[inline]
    pub fn date(&self) -> Option<BusinessDate> {
        let extras = self.extras.as_ref()?;
        let moment = extras.effective_at?;
        Some(if extras.is_plain_day {
            BusinessDate::Day(Day::of(moment))
        } else {
            BusinessDate::At(moment)
        })
    }

    /// The same transfer as it must be sent to books that have this `calendar`.
    pub fn placed_in(&self, calendar: &Calendar) -> Result<Cow<'_, Self>, Invalid> {
        let Some(date) = self.date() else { return Ok(Cow::Borrowed(self)) };
        let placed = calendar.place(date)?;
        if self.stored_date() == Some(placed) {
            return Ok(Cow::Borrowed(self));
        }
        Ok(Cow::Owned(self.clone().with_stored_date(placed)))
    }

    /// Its date as its memo has it: a moment, and that moment's day unless it is the one in UTC.
    pub(crate) fn stored_date(&self) -> Option<(Timestamp, Option<Day>)> {
        let extras = self.extras.as_ref()?;
        Some((extras.effective_at?, extras.options.local_day))
    }

    pub(crate) fn with_stored_date(
        mut self,
        (moment, local_day): (Timestamp, Option<Day>),
    ) -> Self {
        let extras = self.extras.get_or_insert_default();
        (extras.effective_at, extras.is_plain_day) = (Some(moment), false);
        extras.options.local_day = local_day;
        self
    }

    /// If it is dated, the operations that check its period and tally its legs. `cause` is its record's key.
    pub(crate) fn dating(&self, cause: impl FnOnce() -> Key) -> Vec<(Op, Blame)> {
        let Some((moment, local_day)) = self.stored_date().filter(|_| self.is_tallied()) else {
            return Vec::new();
        };
        let day = local_day.unwrap_or(Day::of(moment));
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
