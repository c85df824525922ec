//! The model of adjustments, captures that exceed their holds, forced writes and sweeps.

use super::{Decline, Replay, lifecycle::over};
use crate::{
    Act, Leg, Legs, Links, Reason, Request, State, TransferId, Violation, step::Assertion,
};

impl Links {
    /// Whether `reason` is no obstacle to its write.
    pub(super) fn passes(&self, reason: Reason) -> bool {
        self.is_forced
            && matches!(
                reason,
                Reason::InsufficientFunds | Reason::AccountFrozen | Reason::LimitExceeded
            )
    }
}

impl Replay {
    /// The legs of a write whose request does not name them, since they depend on the books.
    pub(super) fn unnamed_legs(&self, assertion: &Assertion) -> Option<Legs> {
        let Assertion::Transfer { id, act, legs, .. } = assertion else { return None };
        if self.links.sweeps.is_some() {
            let most = self.sweepable(id.payer).filter(|_| self.links.sweeps == Some(false));
            let amount = self
                .available(id.payer)
                .min(most.unwrap_or(i128::MAX))
                .clamp(0, legs[1].amount.into()) as i64;
            return Some(Legs::from_slice(&[
                Leg { amount: -amount, ..legs[0] },
                Leg { amount, ..legs[1] },
            ]));
        }
        match (self.links.captures?, act) {
            ((hold, _), Act::Adjust { .. }) if legs.len() == 1 => {
                Some(self.lifecycles.holds.get(&hold)?.legs.iter().map(|(leg, _)| *leg).collect())
            }
            ((hold, _), _) => self.links.is_rest.then(|| self.lifecycles.rest(hold)),
        }
    }

    fn available(&self, account: u64) -> i128 {
        let balance = self.accounts.get(&account).map_or(0, |known| known.balance);
        i128::from(balance) - self.lifecycles.of(account).held
    }

    /// Whether this is the success of a closing sweep that found its account closed, and so did nothing.
    pub(super) fn closes_again(&mut self, assertion: &Assertion) -> bool {
        let Assertion::Transfer { id, declined: None, .. } = assertion else { return false };
        let is_again =
            self.links.sweeps == Some(true) && self.lifecycles.of(id.payer).state == State::Closed;
        if is_again {
            self.swept.insert(*id, 0);
        }
        is_again
    }

    /// Takes what follows from a write, once its legs have been posted.
    pub(super) fn finish_write(&mut self, id: TransferId, legs: &Legs, at: u64) {
        self.check_reversed(id, legs, at);
        if self.dates.is_closed(self.links.day) {
            self.report.add(Violation::WrongCommit {
                id,
                at,
                account: id.payer,
                reason: Reason::PeriodClosed,
            });
        }
        if let Some(closes) = self.links.sweeps {
            self.swept.insert(id, legs[1].amount);
            if closes {
                self.amend(id, Act::Close, at);
            }
        }
    }

    /// Takes an adjustment of the hold `id`.
    pub(super) fn adjust(&mut self, id: TransferId, legs: &Legs, lasts: u64, at: u64) {
        self.report.counts.acts += 1;
        if let Some(reason) = over(self.lifecycles.stage(id)) {
            return self.report.add(Violation::WrongEnding {
                id,
                at,
                act: Act::Adjust { lasts },
                reason,
            });
        }
        if let Some(leg) = self.below_captured(id, legs) {
            self.report.add(Violation::Overcaptured { id, at, account: leg.account });
        }
        let increases = self.increases(id, legs);
        if lasts > 0 || increases.iter().any(|leg| leg.amount != 0) {
            for leg in &increases {
                self.admit(id, &Leg { amount: leg.amount.min(0), ..*leg }, at);
            }
        }
        let accounts =
            self.lifecycles.revise(id, legs, (lasts > 0).then(|| at.saturating_add(lasts)));
        self.touch(accounts, at);
    }

    /// Each of these legs of a hold, with the present one on its account and what has been captured there.
    fn against<'a>(
        &'a self,
        id: TransferId,
        legs: &'a [Leg],
    ) -> impl Iterator<Item = (Leg, Leg, i64)> {
        let held = self.lifecycles.holds.get(&id).into_iter().flat_map(|hold| &hold.legs);
        held.filter_map(|(old, taken)| {
            Some((*legs.iter().find(|new| new.account == old.account)?, *old, *taken))
        })
    }

    /// By how much each of these legs exceeds the hold's own.
    fn increases(&self, id: TransferId, legs: &[Leg]) -> Legs {
        let increase = |new: i64, old: i64| if new.abs() > old.abs() { new - old } else { 0 };
        self.against(id, legs)
            .map(|(new, old, _)| Leg { amount: increase(new.amount, old.amount), ..new })
            .collect()
    }

    fn below_captured(&self, id: TransferId, legs: &[Leg]) -> Option<Leg> {
        self.against(id, legs).find(|(new, _, taken)| new.amount.abs() < taken.abs()).map(|it| it.0)
    }

    /// Whether this is a capture with an id of its own, whose legs run as its hold's do. Whatever its amounts, it must
    /// commit or be declined for good. Otherwise its retry could take the money once the hold had been raised.
    pub(super) fn is_owed_an_outcome(&self, Request { id, act, legs, links }: &Request) -> bool {
        let (Act::Pay, Some((hold, is_final))) = (act, links.captures) else { return false };
        let runs_as_held = |(own, held, _): &(Leg, Leg, i64)| {
            own.currency == held.currency && own.amount.signum() * held.amount.signum() > 0
        };
        id.id != hold.id
            && (!links.is_over || is_final && !links.is_rest)
            && self.against(hold, legs).filter(runs_as_held).count() == legs.len()
    }

    /// Whether a decline may have been true of an adjustment of `hold`, or of a capture that may exceed it.
    pub(super) fn may_decline_change_of_hold(
        &self,
        decline: Decline,
        hold: TransferId,
        suspects: &[Leg],
    ) -> bool {
        let (Decline { act, reason, .. }, Some(held)) = (decline, self.lifecycles.holds.get(&hold))
        else {
            return false;
        };
        let is_adjustment = matches!(act, Act::Adjust { .. });
        let more = match is_adjustment {
            true => self.increases(hold, suspects),
            false => suspects.iter().map(|leg| held.excess(leg)).collect(),
        };
        match reason {
            Reason::ExceedsHold => is_adjustment && self.below_captured(hold, suspects).is_some(),
            Reason::ExceedsOriginal => self.exceeds_original(self.original(), &more, &[]),
            _ if self.may_decline(hold, Act::Hold { lasts: 0 }, &more, reason) => true,
            _ if is_adjustment => self.may_decline(hold, Act::Void, suspects, reason),
            _ => self.may_decline(hold, Act::Capture, suspects, reason),
        }
    }

    /// The same for a sweep, which never lacks money.
    pub(super) fn may_decline_sweep(
        &self,
        Decline { id, reason, .. }: Decline,
        suspects: &[Leg],
    ) -> bool {
        match reason {
            Reason::AccountNotEmpty => {
                let is_held = self.lifecycles.of(id.payer).held > 0;
                self.links.sweeps == Some(true) && (is_held || self.available(id.payer) < 0)
            }
            // A block declines it even if it would move nothing.
            Reason::LimitExceeded
                if suspects.iter().any(|leg| leg.account == id.payer)
                    && self.links.sweeps == Some(false)
                    && self.lifecycles.of(id.payer).limited.limits.is_blocked =>
            {
                true
            }
            _ => self.may_decline(id, Act::Pay, suspects, reason),
        }
    }
}
