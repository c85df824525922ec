//! What restrains a row besides its minimum: the limits of its counter, and who may lift those or its freeze.
//!
//! They lie in the row, so every operation on it meets them, whichever transaction it is part of. The rules are in
//! `tally-txn`. See `journal/limits.md`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Days, Timestamp, Value};

/// The limits of an account. No amount is negative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// No debit or hold may take what is available below this.
    pub min_balance: Option<i64>,
    /// No credit may take the balance above this.
    pub max_balance: Option<i64>,
    /// Whether every debit, hold and capture is declined.
    pub block_debits: bool,
    /// No debit or hold may take the day's debits, together with all that is held, above this.
    pub daily_debits: Option<i64>,
}

impl Limits {
    /// How much each limit allows, on a scale of its own. `None` if it is not set.
    fn leeways(&self) -> [Option<i64>; 4] {
        let Self { min_balance, max_balance, block_debits, daily_debits } = *self;
        [min_balance.map(i64::saturating_neg), max_balance, block_debits.then_some(0), daily_debits]
    }
}

/// What a caller counts for, when it sets or lifts a restraint. The default is the least.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authority {
    /// How high its role is.
    pub rank: u8,
    /// Whether it may use all accounts.
    pub is_unconfined: bool,
}

impl Authority {
    /// The least that is as high as both, in each respect.
    fn join(self, other: Self) -> Self {
        Self {
            rank: self.rank.max(other.rank),
            is_unconfined: self.is_unconfined || other.is_unconfined,
        }
    }
}

/// What a row's history has left of its restraints, besides the limits themselves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// What it takes to lift the freeze.
    freeze_guard: Authority,
    /// What it takes to loosen each limit, in the order of [`Limits::leeways`].
    limit_guards: [Authority; 4],
    /// All that was debited on the day of the last debit, since the row has had a daily limit.
    debited: u64,
    /// The first timestamp after that day.
    day_ends: Timestamp,
}

/// A row's limits, and who may lift them or its freeze. A row that has none of that has no such thing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restraints {
    /// Its limits.
    pub limits: Limits,
    /// When its days end, if it has a daily limit.
    days: Option<Arc<Days>>,
    /// The rest.
    pub standing: Standing,
}

/// A change to a row's [`Restraints`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restriction {
    /// What changes.
    pub change: Restraint,
    /// Who asks. A server fills this in. With none, as in a cluster without tokens, it passes any guard and leaves none.
    pub by: Option<Authority>,
    /// If it is imported, the standing that the row had in the other books. That takes the place of `by`.
    pub imported: Option<Standing>,
}

/// What a [`Restriction`] does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Restraint {
    /// Gives the row this value, and guards that.
    Freeze(Value),
    /// Gives the row this value, if the guard allows.
    Unfreeze(Value),
    /// Replaces its limits, if the guards of those that it loosens allow. A daily limit needs the days.
    Limits(Limits, Option<Arc<Days>>),
}

impl Restraints {
    /// What has been debited on the day of `at`, if there is a daily limit. The row must not have changed by then.
    pub fn debited(&self, at: Timestamp) -> u64 {
        if at < self.standing.day_ends { self.standing.debited } else { 0 }
    }

    /// The first timestamp after the day of `at`, if there is a daily limit.
    pub fn end_of_day(&self, at: Timestamp) -> Option<Timestamp> {
        self.days.as_ref().map(|days| days.next_start(at))
    }

    /// When the day's count last fell to zero with no write, if it has by `at`.
    pub(crate) fn reset_by(&self, at: Timestamp) -> Option<Timestamp> {
        Some(self.standing.day_ends).filter(|ended| *ended <= at)
    }

    /// The same restraints after a debit at `at`, if that changes them.
    pub fn after_debit(&self, amount: u64, at: Timestamp) -> Option<Self> {
        let (days, mut standing) = (self.days.as_ref()?, self.standing);
        if at >= standing.day_ends {
            (standing.debited, standing.day_ends) = (0, days.next_start(at));
        }
        standing.debited = standing.debited.saturating_add(amount);
        Some(Self { standing, ..self.clone() })
    }

    /// Whether the guards let a change through.
    pub fn allow(&self, Restriction { change, by, imported }: &Restriction) -> bool {
        let Some(by) = by.filter(|_| imported.is_none()) else { return true };
        let passes = |guard: Authority| by.join(guard) == by;
        match change {
            Restraint::Freeze(_) => true,
            Restraint::Unfreeze(_) => passes(self.standing.freeze_guard),
            Restraint::Limits(new, _) => {
                let changes = self.limits.leeways().into_iter().zip(new.leeways());
                changes.zip(self.standing.limit_guards).all(|((old, new), guard)| {
                    let is_looser = old.is_some_and(|old| new.is_none_or(|new| new > old));
                    !is_looser || passes(guard)
                })
            }
        }
    }

    /// The same restraints after a change that they [allow](Self::allow).
    pub fn after(&self, Restriction { change, by, imported }: &Restriction) -> Self {
        let (mut new, by) = (self.clone(), by.unwrap_or_default());
        let Standing { freeze_guard, limit_guards, debited, day_ends } = &mut new.standing;
        match change {
            Restraint::Freeze(_) => {
                *freeze_guard = imported.map_or(freeze_guard.join(by), |it| it.freeze_guard);
            }
            Restraint::Unfreeze(_) => *freeze_guard = Authority::default(),
            Restraint::Limits(limits, days) => {
                (new.limits, new.days) = (*limits, days.clone());
                *limit_guards =
                    imported.map_or(limit_guards.map(|it| it.join(by)), |it| it.limit_guards);
                for (guard, _) in
                    limit_guards.iter_mut().zip(limits.leeways()).filter(|it| it.1.is_none())
                {
                    *guard = Authority::default();
                }
                let count = days.as_ref().map(|_| imported.unwrap_or(self.standing));
                (*debited, *day_ends) =
                    count.map(|it| (it.debited, it.day_ends)).unwrap_or_default();
            }
        }
        new
    }

    /// About how much room they take.
    pub(crate) fn bytes(&self) -> usize {
        size_of::<Self>() + self.days.as_deref().map_or(0, Days::bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn caller(rank: u8, is_unconfined: bool) -> Option<Authority> {
        Some(Authority { rank, is_unconfined })
    }

    fn by(by: Option<Authority>, change: Restraint) -> Restriction {
        Restriction { change, by, imported: None }
    }

    #[test]
    fn a_freeze_is_guarded_by_the_highest_role_and_by_any_unconfined_caller() {
        let (freeze, unfreeze) =
            (Restraint::Freeze(Value::default()), Restraint::Unfreeze(Value::default()));
        let mut frozen = Restraints::default();
        for freezer in [caller(1, false), caller(0, true), caller(0, false), None] {
            frozen = frozen.after(&by(freezer, freeze.clone()));
        }
        let lifters = [caller(1, false), caller(0, true), caller(1, true), caller(2, true), None];
        let allowed = lifters.map(|it| frozen.allow(&by(it, unfreeze.clone())));
        assert_eq!(allowed, [false, false, true, true, true]);
        assert_eq!(frozen.after(&by(caller(1, true), unfreeze)), Restraints::default());
    }

    #[test]
    fn each_limit_has_its_own_guard_which_only_a_loosening_meets() {
        let set = |caller, min_balance, max_balance| {
            let limits = Limits { min_balance, max_balance, ..Limits::default() };
            by(caller, Restraint::Limits(limits, None))
        };
        let (admin, app) = (caller(2, true), caller(0, true));
        let limited = Restraints::default().after(&set(admin, Some(10), None));
        let limited = limited.after(&set(app, Some(20), Some(90)));
        assert!(limited.allow(&set(app, Some(21), None)));
        assert!(!limited.allow(&set(app, Some(19), Some(90))));
        assert!(!limited.allow(&set(app, None, Some(90))));
        let repeated = limited.after(&set(admin, Some(20), Some(90)));
        assert!(repeated.allow(&set(app, Some(20), Some(89))));
        assert!(!repeated.allow(&set(app, Some(20), Some(91))));
        assert_eq!(repeated.after(&set(admin, None, None)), Restraints::default());
    }
}
