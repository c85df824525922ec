//! The model of holds, and of what else can be done to an account.

use std::collections::{BTreeSet, HashMap};

use foldhash::fast::FixedState;
use smallvec::SmallVec;

use super::{Pending, Replay, limits::Limited};
use crate::{
    Act, Fact, LatestStart, Leg, Legs, Reason, Stage, State, TransferId, Violation, step::Step,
};

/// An account may be refused another hold once it has this many.
const MAX_HOLDS: u32 = 250_000;
/// A hold may be refused another capture once it has had this many.
const MAX_CAPTURES: u32 = 1000;

/// What an account has besides its balance. Most have none of it.
#[derive(Clone, Copy, Default)]
pub struct Lifecycle {
    pub state: State,
    pub credit_limit: i64,
    pub limited: Limited,
    /// The sum of its debits in the holds that are in force, and how many those are.
    pub held: i128,
    holds: u32,
    metadata: u64,
    /// When one of its holds last expired, and the [`LatestStart`] as of then.
    freed: (u64, LatestStart),
}

pub(super) struct Hold {
    /// Each leg, and how much of it has been captured.
    pub legs: SmallVec<[(Leg, i64); 2]>,
    /// How many of them are debits, even if they have been lowered to zero.
    debits: usize,
    captures: u32,
    pub expires: u64,
    stage: Stage,
    pub reverses: Option<TransferId>,
}

impl Hold {
    /// Whether what is left of one of its legs is at least `part`.
    fn covers(&self, part: &Leg) -> bool {
        self.legs.iter().any(|(leg, taken)| {
            let left = leg.amount.wrapping_sub(*taken);
            leg.account == part.account && (left.min(0)..=left.max(0)).contains(&part.amount)
        })
    }

    /// How much of `part` lies beyond what is left of the leg on its account.
    pub fn excess(&self, part: &Leg) -> Leg {
        let own = self.legs.iter().find(|(leg, _)| leg.account == part.account);
        let beyond = part.amount - own.map_or(0, |(leg, taken)| leg.amount - taken);
        Leg { amount: beyond.clamp(part.amount.min(0), part.amount.max(0)), ..*part }
    }

    /// The accounts that it debits, each with what it still holds there.
    fn held(&self) -> impl Iterator<Item = (u64, i128)> {
        let debits = self.legs[..self.debits].iter();
        debits.map(|(leg, taken)| (leg.account, i128::from(*taken) - i128::from(leg.amount)))
    }
}

#[derive(Default)]
pub struct Lifecycles {
    accounts: HashMap<u64, Lifecycle, FixedState>,
    pub(super) holds: HashMap<TransferId, Hold, FixedState>,
    /// The holds in force, by when they expire.
    due: BTreeSet<(u64, TransferId)>,
    /// The day of the step that is being taken.
    pub today: u32,
}

impl Lifecycles {
    pub fn of(&self, account: u64) -> Lifecycle {
        let lifecycle = self.accounts.get(&account).copied().unwrap_or_default();
        Lifecycle { limited: lifecycle.limited.on(self.today), ..lifecycle }
    }

    /// Takes an entry of an account.
    pub fn count(&mut self, account: u64, amount: i64) {
        self.accounts.entry(account).and_modify(|it| it.limited.count(amount, self.today));
    }

    pub fn stage(&self, id: TransferId) -> Option<Stage> {
        self.holds.get(&id).map(|hold| hold.stage)
    }

    /// What is left of each of a hold's legs, less those of which nothing is.
    pub fn rest(&self, id: TransferId) -> Legs {
        let legs = self.holds.get(&id).into_iter().flat_map(|hold| &hold.legs);
        let left = legs.map(|(leg, taken)| Leg { amount: leg.amount.wrapping_sub(*taken), ..*leg });
        left.filter(|leg| leg.amount != 0).collect()
    }

    /// The same, but nothing once the hold has ended.
    pub fn rest_in_force(&self, id: TransferId) -> Legs {
        if self.stage(id) == Some(Stage::Held) { self.rest(id) } else { Legs::new() }
    }

    /// Gives a hold that is in force these legs and this expiry, and returns the accounts that it debits.
    pub fn revise(&mut self, id: TransferId, legs: &[Leg], expires: Option<u64>) -> Vec<u64> {
        let hold = self.holds.get_mut(&id).expect("it is in force");
        for (place, ((old, _), new)) in hold.legs.iter_mut().zip(legs).enumerate() {
            if place < hold.debits {
                self.accounts.entry(old.account).or_default().held +=
                    i128::from(old.amount - new.amount);
            }
            old.amount = new.amount;
        }
        self.due.remove(&(hold.expires, id));
        hold.expires = expires.unwrap_or(hold.expires);
        self.due.insert((hold.expires, id));
        hold.held().map(|(account, _)| account).collect()
    }

    /// Ends a hold that is in force, and returns the accounts that it debits.
    fn end(&mut self, id: TransferId, stage: Stage) -> Vec<u64> {
        let hold = self.holds.get_mut(&id).expect("it is in force");
        self.due.remove(&(hold.expires, id));
        hold.stage = stage;
        for (account, held) in hold.held() {
            let lifecycle = self.accounts.entry(account).or_default();
            (lifecycle.held, lifecycle.holds) = (lifecycle.held - held, lifecycle.holds - 1);
        }
        hold.held().map(|(account, _)| account).collect()
    }

    /// Captures a leg of a hold that is in force. Returns whether that much was left.
    fn take(&mut self, id: TransferId, part: &Leg) -> bool {
        let hold = self.holds.get_mut(&id).expect("it is in force");
        let is_covered = hold.covers(part);
        if let Some((leg, taken)) = hold.legs.iter_mut().find(|it| it.0.account == part.account) {
            *taken = taken.wrapping_add(part.amount);
            if leg.amount < 0 {
                self.accounts.entry(leg.account).or_default().held += i128::from(part.amount);
            }
        }
        is_covered
    }

    /// Expires the holds that are due by `at`. `latest_start` covers all the earlier steps.
    pub fn expire(&mut self, at: u64, latest_start: LatestStart) {
        while let Some(&(expires, id)) = self.due.first().filter(|next| next.0 <= at) {
            for account in self.end(id, Stage::Expired) {
                self.accounts.entry(account).or_default().freed = (expires, latest_start);
            }
        }
    }
}

/// If no leg is below zero, all count as debits.
fn debits(legs: &[Leg]) -> impl Iterator<Item = &Leg> {
    let is_all_zero = legs.iter().all(|leg| leg.amount == 0);
    legs.iter().filter(move |leg| leg.amount < 0 || is_all_zero)
}

/// Why a hold at this stage cannot be ended.
pub(super) fn over(stage: Option<Stage>) -> Option<Reason> {
    match stage {
        None => Some(Reason::UnknownHold),
        Some(Stage::Held) => None,
        Some(Stage::Captured(_)) => Some(Reason::HoldCaptured),
        Some(Stage::Voided(_)) => Some(Reason::HoldVoided),
        Some(Stage::Expired) => Some(Reason::HoldExpired),
    }
}

impl Replay {
    /// Takes an act that took effect.
    pub(super) fn act(&mut self, id: TransferId, act: Act, legs: &Legs, at: u64) {
        match act {
            Act::Pay => return self.pay(id, legs, at),
            Act::Hold { lasts } => self.hold(id, legs, at, at.saturating_add(lasts)),
            Act::Capture => return self.end_hold(id, Some((id, legs)), true, at),
            Act::Void => return self.end_hold(id, None, true, at),
            Act::ClosePeriod(day) => self.dates.close(day),
            _ => self.amend(id, act, at),
        }
        self.report.counts.acts += 1;
    }

    pub(super) fn touch(&mut self, accounts: impl IntoIterator<Item = u64>, at: u64) {
        let changed = (at, self.latest_start);
        for account in accounts {
            self.accounts.entry(account).and_modify(|account| account.changed = changed);
        }
    }

    fn hold(&mut self, id: TransferId, legs: &Legs, at: u64, expires: u64) {
        for leg in legs {
            self.admit(id, &Leg { amount: leg.amount.min(0), ..*leg }, at);
        }
        for leg in debits(legs) {
            let lifecycle = self.lifecycles.accounts.entry(leg.account).or_default();
            (lifecycle.held, lifecycle.holds) =
                (lifecycle.held - i128::from(leg.amount), lifecycle.holds + 1);
        }
        self.touch(debits(legs).map(|leg| leg.account), at);
        let (debits, reverses) = (debits(legs).count(), self.links.reverses);
        let legs = legs.iter().map(|leg| (*leg, 0)).collect();
        let hold = Hold { legs, debits, captures: 0, expires, stage: Stage::Held, reverses };
        self.lifecycles.holds.insert(id, hold);
        self.lifecycles.due.insert((expires, id));
    }

    /// Takes a void of the hold `id`, or a capture from it, with the id and the legs of the transfer
    /// that the capture makes.
    pub(super) fn end_hold(
        &mut self,
        id: TransferId,
        capture: Option<(TransferId, &Legs)>,
        is_final: bool,
        at: u64,
    ) {
        self.report.counts.acts += 1;
        if let Some(reason) = over(self.lifecycles.stage(id)) {
            let act = if capture.is_some() { Act::Capture } else { Act::Void };
            return self.report.add(Violation::WrongEnding { id, at, act, reason });
        }
        if let Some((transfer, legs)) = capture {
            self.lifecycles.holds.entry(id).and_modify(|hold| hold.captures += 1);
            for (account, reason) in self.shut_against_capture(id, is_final) {
                if legs.is_empty() && !self.links.passes(reason) {
                    self.report.add(Violation::WrongCommit { id: transfer, at, account, reason });
                }
            }
            for leg in legs {
                let (mut held, reason) = (*leg, Reason::LimitExceeded);
                if self.is_blocked(leg) && !self.links.passes(reason) {
                    let account = leg.account;
                    self.report.add(Violation::WrongCommit { id: transfer, at, account, reason });
                }
                if self.links.is_over {
                    let excess = self.lifecycles.holds[&id].excess(leg);
                    self.admit(transfer, &Leg { amount: excess.amount.min(0), ..excess }, at);
                    held.amount -= excess.amount;
                }
                if !self.lifecycles.take(id, &held) {
                    self.report.add(Violation::Overcaptured { id, at, account: leg.account });
                }
                // Its debits were tested when they were set aside.
                self.post(transfer, &Leg { amount: leg.amount.max(0), ..*leg }, leg.amount, at);
            }
        }
        if is_final {
            let stage = if capture.is_some() { Stage::Captured(at) } else { Stage::Voided(at) };
            let accounts = self.lifecycles.end(id, stage);
            self.touch(accounts, at);
        }
    }

    /// The frozen and closed accounts that a capture of nothing from the hold `id` touches: its payer, and
    /// every debited account if it is final.
    pub(super) fn shut_against_capture(
        &self,
        id: TransferId,
        is_final: bool,
    ) -> Vec<(u64, Reason)> {
        let debited = self.lifecycles.holds.get(&id).into_iter().flat_map(Hold::held);
        let touched = debited.filter(|(account, _)| is_final || *account == id.payer);
        let shut = touched.filter_map(|(account, _)| match self.lifecycles.of(account).state {
            State::Open => None,
            State::Frozen => Some((account, Reason::AccountFrozen)),
            State::Closed => Some((account, Reason::AccountClosed)),
        });
        shut.collect()
    }

    /// What stands in the way of a change to an account.
    fn obstacle(&self, account: u64, act: Act) -> Option<Reason> {
        let Some(known) = self.accounts.get(&account) else { return Some(Reason::UnknownAccount) };
        let lifecycle = self.lifecycles.of(account);
        match (lifecycle.state, act) {
            (State::Closed, Act::Close) => None,
            (State::Closed, _) => Some(Reason::AccountClosed),
            (State::Frozen, Act::Close) => Some(Reason::AccountFrozen),
            (_, Act::Close) if known.balance != 0 || lifecycle.held > 0 => {
                Some(Reason::AccountNotEmpty)
            }
            _ => None,
        }
    }

    pub(super) fn amend(&mut self, id: TransferId, act: Act, at: u64) {
        let (account, changed) = (id.payer, (at, self.latest_start));
        if let Some(reason) = self.obstacle(account, act) {
            return self.report.add(Violation::WrongCommit { id, at, account, reason });
        }
        let lifecycle = self.lifecycles.accounts.entry(account).or_default();
        let before = (lifecycle.state, lifecycle.credit_limit, lifecycle.limited.limits);
        match act {
            Act::Freeze => lifecycle.state = State::Frozen,
            Act::Unfreeze => lifecycle.state = State::Open,
            Act::Close => lifecycle.state = State::Closed,
            Act::Limit(limit) => lifecycle.credit_limit = limit,
            Act::Restrict(limits) => lifecycle.limited.replace(limits),
            Act::Annotate(digest) => lifecycle.metadata = digest,
            _ => unreachable!("not a change"),
        }
        let differs = before != (lifecycle.state, lifecycle.credit_limit, lifecycle.limited.limits);
        if let Some(known) = self.seen(account)
            && differs
        {
            known.changed = changed;
        }
    }

    /// Whether `reason` may have been true of an act.
    pub(super) fn may_decline(
        &self,
        id: TransferId,
        act: Act,
        legs: &[Leg],
        reason: Reason,
    ) -> bool {
        let any = |tested: fn(i64) -> i64| {
            let mut legs = legs.iter().map(|leg| Leg { amount: tested(leg.amount), ..*leg });
            legs.any(|leg| self.may_object(Pending::default(), &leg, reason))
        };
        match act {
            Act::Pay => self.may_object_in_turn(|_| Pending::default(), legs, reason),
            Act::Hold { .. } if reason == Reason::TooManyHolds => {
                debits(legs).any(|leg| self.lifecycles.of(leg.account).holds >= MAX_HOLDS)
            }
            Act::Hold { .. } => any(|amount| amount.min(0)),
            Act::Capture | Act::Void if over(self.lifecycles.stage(id)) == Some(reason) => true,
            Act::Capture => match (reason, self.lifecycles.holds.get(&id)) {
                (Reason::ExceedsHold, Some(hold)) => legs.iter().any(|leg| !hold.covers(leg)),
                (Reason::TooManyCaptures, Some(hold)) => hold.captures >= MAX_CAPTURES,
                (Reason::LimitExceeded, _) if legs.iter().any(|leg| self.is_blocked(leg)) => true,
                _ => any(|amount| amount.max(0)),
            },
            Act::Void => false,
            _ => self.obstacle(id.payer, act) == Some(reason),
        }
    }

    /// Takes what a read saw.
    pub(super) fn fact(&mut self, step: &Step, found: Fact) {
        self.report.counts.facts += 1;
        let (at, account) = (step.timestamp, found.account());
        let lifecycle @ Lifecycle { state, credit_limit, .. } = self.lifecycles.of(account);
        let known = self.accounts.get(&account);
        let expected = match found {
            Fact::Hold { id, .. } => Fact::Hold { id, stage: self.lifecycles.stage(id) },
            Fact::Captures { id, .. } => {
                let hold = self.lifecycles.holds.get(&id);
                let (count, taken) = hold.map_or((0, 0), |it| (it.captures, it.legs[0].1));
                Fact::Captures { id, count, taken: taken.wrapping_neg() }
            }
            Fact::HoldTerms { id, .. } => {
                let hold = self.lifecycles.holds.get(&id);
                let (amount, expires) = hold.map_or((0, 0), |it| (it.legs[0].0.amount, it.expires));
                Fact::HoldTerms { id, amount, expires }
            }
            Fact::Dated { account, day, after, .. } => self.dates.fact(account, day, after),
            Fact::Period { account, days, after, .. } => self.dates.period(account, days, after),
            Fact::Swept { id, .. } => Fact::Swept { id, amount: self.swept.get(&id).copied() },
            Fact::Reference { digest, .. } => {
                Fact::Reference { digest, owner: self.linked.owner_of(digest) }
            }
            Fact::Limits { .. } => {
                let Limited { limits, debited, .. } = lifecycle.limited;
                Fact::Limits { account, limits, debited: debited.try_into().unwrap_or(i64::MAX) }
            }
            Fact::Metadata { .. } => Fact::Metadata { account, digest: lifecycle.metadata },
            Fact::UnknownHold { id, .. } => match self.lifecycles.stage(id) {
                None => found,
                stage => Fact::Hold { id, stage },
            },
            Fact::OpenHolds { .. } => {
                Fact::OpenHolds { account, count: lifecycle.holds, held: lifecycle.held }
            }
            Fact::AccountStatus { .. } => {
                let available = i128::from(known.map_or(0, |known| known.balance)) - lifecycle.held;
                Fact::AccountStatus { account, available: available as i64, credit_limit, state }
            }
        };
        let (tainted, changed) = known.map(|it| (it.tainted, it.changed)).unwrap_or_default();
        if found != expected && !tainted {
            self.report.add(Violation::WrongFact { at, found, expected });
        } else if let Fact::Reference { digest, .. } = found {
            // It has not read the payer's account, and vouches only for the owner's commit.
            self.known_by(step.end, account, self.linked.taken(digest));
        } else {
            self.known_by(step.end, account, changed);
            self.known_by(step.end, account, lifecycle.freed);
        }
    }
}
