//! The model of an account's limits.

use super::{Lifecycle, Pending, Replay};
use crate::{Leg, Limits};

/// An account's limits, and what its daily limit has counted.
#[derive(Clone, Copy, Default)]
pub struct Limited {
    pub limits: Limits,
    /// The day of its last debit, and the sum of that day's.
    day: u32,
    pub debited: i128,
}

impl Limited {
    /// The same on a day that is no earlier.
    pub fn on(self, day: u32) -> Self {
        Self { day, debited: if day == self.day { self.debited } else { 0 }, ..self }
    }

    /// The count goes on for as long as there is a daily limit.
    pub fn replace(&mut self, limits: Limits) {
        let [.., daily] = limits.amounts();
        (self.limits, self.debited) = (limits, daily.map_or(0, |_| self.debited));
    }

    /// Takes an entry of this day.
    pub fn count(&mut self, amount: i64, day: u32) {
        if let [.., Some(_)] = self.limits.amounts() {
            *self = self.on(day);
            self.debited -= i128::from(amount.min(0));
        }
    }
}

impl Lifecycle {
    /// The most that its limits let be debited or held of an account with this balance, if they set a bound.
    fn room(&self, balance: i128, debits: i128) -> Option<i128> {
        let [least, _, daily] = self.limited.limits.amounts();
        let left = daily.map(|most| most - self.limited.debited - debits);
        least.map(|least| balance - least).into_iter().chain(left).min().map(|it| it - self.held)
    }

    /// Whether `leg` would break a limit of an account with this balance, after what is `pending`.
    pub(super) fn is_exceeded_by(&self, leg: &Leg, balance: i64, pending: Pending) -> bool {
        let (balance, amount) = (i128::from(balance) + pending.sum, i128::from(leg.amount));
        let (limits, room) = (self.limited.limits, self.room(balance, pending.debits));
        match amount {
            0 => false,
            1.. => limits.amounts()[1].is_some_and(|most| balance + amount > most),
            _ => limits.is_blocked || room.is_some_and(|room| -amount > room),
        }
    }
}

impl Replay {
    /// What a sweep that closes nothing may take of an account, if its limits set a bound.
    pub(super) fn sweepable(&self, account: u64) -> Option<i128> {
        self.lifecycles.of(account).room(self.accounts.get(&account)?.balance.into(), 0)
    }

    /// Whether `leg` is a debit of an account whose debits are blocked.
    pub(super) fn is_blocked(&self, leg: &Leg) -> bool {
        leg.amount < 0 && self.lifecycles.of(leg.account).limited.limits.is_blocked
    }
}
