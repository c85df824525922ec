//! The rules of a row's [restraints](Restraints). They are escrow tests, as that of its minimum is.
//!
//! A daily limit bounds the day's debits together with all that is reserved. So taking from a reservation never needs
//! room, on whichever day it commits. Every intent that has yet to settle counts against the day that is being judged,
//! since it may commit on that day. That keeps an admission true at any later timestamp, also past midnight.
//!
//! `journal/limits.md` has each kind of write.

use tally_types::{
    Action, Expect, Limits, Op, Refusal, Restraint, Restraints, Restriction, Row, Timestamp,
    testhooks::{Bug, planted, reached},
};

use crate::{
    escrow::Escrow,
    row::{Held, Judgement},
};

/// Adds the limits of a row that has `restraints` to what has been `judged` without them.
#[cold]
pub(crate) fn judge(
    judged: Judgement,
    (op, at): (&Op, Timestamp),
    (row, restraints): (&Row, &Restraints),
    held: Held,
    escrow: &Escrow,
) -> Judgement {
    // A step that the limits refuse comes before any later one.
    let steps = match &judged {
        Judgement::Admit => usize::MAX,
        Judgement::Refuse(Refusal::AtStep(step, _)) => *step as usize,
        _ => return judged,
    };
    let room =
        Room { limits: restraints.limits, debited: restraints.debited(at), row, held, escrow };
    match room.judge(&op.action, steps) {
        Judgement::Admit => judged,
        // As for the minimum, a forced write takes the room that others were admitted with only once those are decided.
        _ if matches!(op.expect, Expect::Either(_)) => {
            reached("limit passed by force");
            if escrow.undecided > escrow.forced { Judgement::Wait } else { judged }
        }
        Judgement::Wait => {
            reached("write waits on a limit");
            Judgement::Wait
        }
        refusal => refusal,
    }
}

/// What a row's limits leave room for at some moment.
struct Room<'a> {
    limits: Limits,
    debited: u64,
    row: &'a Row,
    held: Held,
    escrow: &'a Escrow,
}

impl Room<'_> {
    /// Of an action that has several steps, it judges only the first so many.
    fn judge(&self, action: &Action, steps: usize) -> Judgement {
        use Action::*;
        let is_blocked = self.limits.block_debits;
        let debit = |amount: u64| self.step(-i128::from(amount), 0, 0);
        match action {
            Add(delta) | AddBefore { delta, .. } => self.step((*delta).into(), 0, 0),
            AddEach(all) | Force(all) => self.each(all.iter().map(|it| it.0).take(steps)),
            InTurn(turns) => {
                self.each(turns.iter().filter_map(|it| it.action.addition()).take(steps))
            }
            Reserve { amount, .. } => debit(*amount),
            Revise(it) => debit(it.amount.saturating_sub(it.reservation.amount)),
            Release { taking: 1.., .. }
            | Take { taking: 1.., .. }
            | Overrun { taking: 1.., .. }
            | Sweep { relabel: None, .. }
                if is_blocked =>
            {
                Judgement::Refuse(Refusal::OverLimit)
            }
            Overrun { taking, .. } => debit(taking.saturating_sub(self.held.left.unwrap_or(0))),
            // A closing moves everything. Any other sweep is measured to fit.
            Sweep { relabel: Some(_), .. } => debit(self.row.total.max(0).unsigned_abs()),
            Release { .. }
            | Take { .. }
            | Sweep { .. }
            | Check
            | CheckBefore(_)
            | Put { .. }
            | Delete
            | Relabel { .. }
            | Limit(_)
            | Restrict(_)
            | ClaimId(_)
            | Tally { .. }
            | Spend { .. }
            | SpendEach { .. }
            | ReserveAllowance { .. } => Judgement::Admit,
        }
    }

    fn each(&self, additions: impl Iterator<Item = i64>) -> Judgement {
        let (mut added, mut debited) = (0, 0);
        crate::row::judge_steps(additions.map(i128::from).map(|delta| {
            let judgement = self.step(delta, added, debited);
            (added, debited) = (added + delta, debited - delta.min(0));
            judgement
        }))
    }

    /// Judges an addition, after earlier steps that have `added` and `debited` so much.
    fn step(&self, delta: i128, added: i128, debited: i128) -> Judgement {
        let Limits { min_balance, max_balance, block_debits, daily_debits } = self.limits;
        let Self { escrow, held, .. } = self;
        let after = i128::from(self.row.total) + added + delta;
        // Each limit's slack, however the intents end: the least and the most that it can be.
        let slacks = match delta {
            0 => [None, None],
            1.. => {
                let slack = max_balance.map(|most| i128::from(most) - after);
                [slack.map(|slack| (slack - escrow.best, slack - escrow.worst)), None]
            }
            _ if block_debits => [Some((-1, -1)), None],
            _ => {
                let spare = min_balance.map(|least| after - held.all.sum - i128::from(least));
                let left = daily_debits.map(|most| {
                    let left = i128::from(most) - i128::from(self.debited) - debited + delta;
                    let pending =
                        if planted(Bug::DailyLimitForgetsIntents) { 0 } else { escrow.debits };
                    let surely_held = if escrow.releasing.is_empty() { held.all.sum } else { 0 };
                    (left - held.all.sum - pending, left - surely_held)
                });
                [spare.map(|spare| (spare + escrow.worst, spare + escrow.best)), left]
            }
        };
        let mut slacks = slacks.into_iter().flatten();
        let always = slacks.clone().all(|(least, _)| least >= 0);
        Judgement::of(always, slacks.all(|(_, most)| most >= 0), Refusal::OverLimit)
    }
}

/// The most that a sweep at `at` may take of a row that has `reserved` so much, and the first timestamp at which a new
/// day could change that.
pub(crate) fn sweepable(
    (row, restraints): (&Row, &Restraints),
    reserved: i128,
    at: Timestamp,
) -> (i128, Timestamp) {
    let Limits { min_balance, daily_debits, .. } = restraints.limits;
    let spare = i128::from(row.total) - i128::from(min_balance.unwrap_or(0));
    let left = daily_debits.map(|most| i128::from(most) - i128::from(restraints.debited(at)));
    (
        spare.min(left.unwrap_or(spare)) - reserved,
        restraints.end_of_day(at).unwrap_or(Timestamp::MAX),
    )
}

/// Judges a change of a row's restraints, which has the row to itself.
#[cold]
pub(crate) fn judge_restriction(restriction: &Restriction, row: &Row) -> Judgement {
    let restraints = row.restraints().cloned().unwrap_or_default();
    let is_repeat = matches!(&restriction.change, Restraint::Freeze(value) if *value == row.value);
    if !restraints.allow(restriction) {
        // It leaves no record, so that a caller who may make the change can still use its id.
        Judgement::Refuse(Refusal::Changed)
    } else if is_repeat
        && restriction.imported.is_none()
        && restraints.after(restriction) == restraints
    {
        Judgement::Refuse(Refusal::Mismatch { value: row.value.clone(), minimum: row.minimum })
    } else {
        Judgement::Admit
    }
}

/// Makes a change that was admitted.
#[cold]
pub(crate) fn restrict(row: &mut Row, restriction: &Restriction) {
    if let Restraint::Freeze(value) | Restraint::Unfreeze(value) = &restriction.change {
        row.value = value.clone();
    }
    row.restrain(row.restraints().cloned().unwrap_or_default().after(restriction));
}

/// Counts what a write at `at` has added to a row, if that is a debit and the row has a daily limit.
#[inline]
pub(crate) fn count(row: &mut Row, delta: i64, at: Timestamp) {
    let restraints = row.restraints().filter(|_| delta < 0);
    if let Some(counted) = restraints.and_then(|it| it.after_debit(delta.unsigned_abs(), at)) {
        row.restrain(counted);
    }
}
