//! What an operation does to its row.
//!
//! Every match on an [`Action`] names all its kinds, so the compiler asks what a new kind means in each place.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use self::Action::*;
use crate::{Key, Reservation, Restriction, Timestamp, Turn, TurnAction, Value};

/// A change to a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Changes nothing: only the condition matters.
    Check,
    /// Adds to the counter, within its bounds. If the condition lets the row be absent, a credit makes it.
    Add(i64),
    /// Sets the value and the minimum. A new row's counter is zero; an old row's is kept.
    Put {
        /// The new value.
        value: Value,
        /// The new lower bound.
        minimum: i64,
    },
    /// Removes the row.
    Delete,
    /// Sets part of the counter aside, if that much could be subtracted.
    Reserve {
        /// See [`Reservation::owner`].
        owner: u64,
        /// How much.
        amount: u64,
        /// For how long, from the commit timestamp.
        lasts: Duration,
    },
    /// Ends a reservation that is still in force, and subtracts some or none of it.
    Release {
        /// The reservation, as it was made.
        reservation: Reservation,
        /// At most what is left of it.
        taking: u64,
        /// Whether that is meant to be all that is left. Any other rest is then a conflict.
        is_rest: bool,
    },
    /// As `Add`, but only at a timestamp below the deadline.
    AddBefore {
        /// What to add.
        delta: i64,
        /// The first timestamp that is too late.
        deadline: Timestamp,
    },
    /// Sets the value of a row that exists, and nothing else.
    Relabel {
        /// The new value.
        value: Value,
        /// Whether the counter must be zero, with nothing reserved.
        if_empty: bool,
    },
    /// Sets the minimum of a row that exists, even to more than the counter.
    Limit(i64),
    /// Subtracts part of a reservation that is still in force, and leaves the rest in force.
    Take {
        /// The reservation, as it was made.
        reservation: Reservation,
        /// At most what is left of it.
        taking: u64,
        /// Whether that is meant to be all that is left. Any other rest is then a conflict.
        is_rest: bool,
    },
    /// Uses up part of an *allowance*: a counter that starts at zero, and only falls. Its row need
    /// not exist, and is made by the first use.
    Spend {
        /// How much.
        amount: u64,
        /// The most that all uses together may take. No more than 64 bits can subtract.
        allowance: u64,
        /// The first timestamp that is too late.
        deadline: Timestamp,
    },
    /// Several additions, one after another, each of which must stay within the bounds. Each is a
    /// write of its own in the row's version, with this cause. Their sum fits in 64 bits.
    AddEach(Box<[(i64, Key)]>),
    /// Takes another transaction's id, which is the operation's key and must have no record. That id
    /// gets this transaction's outcome, in a record with this memo. Claims come last among the
    /// operations.
    ClaimId(Value),
    /// Several uses of one allowance, one after another, with no deadline. See `Spend`.
    SpendEach {
        /// How much each takes.
        amounts: Box<[u64]>,
        /// The most that all uses together may take. No more than 64 bits can subtract.
        allowance: u64,
    },
    /// The turns of a sequence's members on this row, in order: any number of additions, or one of
    /// another kind. Each is a version or a record of its own, at its member's timestamp.
    InTurn(Box<[Turn]>),
    /// As `Check`, but only at a timestamp below this deadline. It contends for its row as an addition does.
    CheckBefore(Timestamp),
    /// As `AddEach`, but whatever the row's minimum.
    Force(Box<[(i64, Key)]>),
    /// As `Release`, but it may subtract more than is left. The excess is judged as any subtraction is.
    Overrun {
        /// The reservation, as it stands.
        reservation: Reservation,
        /// How much to subtract.
        taking: u64,
        /// Whether the excess may pass the row's minimum.
        is_forced: bool,
    },
    /// Changes the amount or the end of a reservation that is still in force.
    Revise(Box<Revision>),
    /// As `Reserve`, but out of an allowance. It makes the row if need be, and sets its minimum.
    ReserveAllowance {
        /// See [`Reservation::owner`].
        owner: u64,
        /// How much.
        amount: u64,
        /// For how long, from the commit timestamp.
        lasts: Duration,
        /// See `Spend`.
        allowance: u64,
    },
    /// Subtracts the unreserved part of the counter, if that is above zero. It must be its transaction's
    /// first operation. Its row [measures](crate::Transaction::measured) the amount for all the others.
    Sweep {
        /// The most to subtract, and once it is measured, how much.
        amount: i64,
        /// Once it is measured, the first timestamp at which the amount might be another.
        deadline: Timestamp,
        /// The row's new value, if it is to have one. It must then be left empty, as for `Relabel`.
        relabel: Option<Value>,
    },
    /// As `AddEach`, to a counter with no minimum. Its row need not exist, and is made by the first use.
    Tally {
        /// The value that the row is made with.
        value: Value,
        /// What to add, and the cause of each.
        additions: Box<[(i64, Key)]>,
    },
    /// Changes the restraints of a row that exists.
    Restrict(Box<Restriction>),
}

/// A change to a reservation. An increase is judged as a subtraction is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// The reservation, as it stands.
    pub reservation: Reservation,
    /// How much its author believes has been taken from it. Any other amount is a conflict.
    pub taken: u64,
    /// Its new amount, which includes what has been taken, and must not be less.
    pub amount: u64,
    /// How long it is to last from the commit timestamp, if that is to change.
    pub lasts: Option<Duration>,
}

/// How far a series of additions takes a counter on the way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Swing {
    /// The lowest sum, or zero.
    pub lowest: i128,
    /// The highest sum, or zero.
    pub highest: i128,
}

impl Swing {
    /// That of an [`Action::AddEach`].
    pub fn of(additions: &[(i64, Key)]) -> Self {
        let (mut swing, mut sum) = (Self::default(), 0);
        for (delta, _) in additions {
            sum += i128::from(*delta);
            swing.highest = swing.highest.max(sum);
            swing.lowest = swing.lowest.min(sum);
        }
        swing
    }
}

// The formatter would give each kind a line of its own.
#[rustfmt::skip]
impl Action {
    /// Whether the action must have the row to itself. Checks, additions and reservations can share
    /// a row.
    #[inline]
    pub fn is_exclusive(&self) -> bool {
        match self {
            Put { .. } | Delete | Relabel { .. } | Limit(_) | Restrict(_) | ClaimId(_) | Sweep { .. } => true,
            InTurn(turns) => turns.first().is_some_and(|turn| turn.action.addition().is_none()),
            Check | CheckBefore(_) | Add(_) | AddBefore { .. } | AddEach(_) | Force(_)
            | Tally { .. } | Spend { .. } | SpendEach { .. } | Reserve { .. }
            | ReserveAllowance { .. } | Revise(_) | Release { .. } | Take { .. }
            | Overrun { .. } => false,
        }
    }

    /// Its turns, if it is part of a sequence.
    #[inline]
    pub fn turns(&self) -> &[Turn] {
        if let InTurn(turns) = self { turns } else { &[] }
    }

    /// When it first takes effect, if its transaction commits at `commit`.
    #[inline]
    pub fn begins(&self, commit: Timestamp) -> Timestamp {
        self.turns().first().map_or(commit, |turn| turn.lead.before(commit))
    }

    /// What the action adds to the counter. A `Release` cannot take more than 64 bits can subtract.
    #[inline]
    pub fn delta(&self) -> i64 {
        match self {
            Add(delta) | AddBefore { delta, .. } => *delta,
            Release { taking, .. } | Take { taking, .. } | Overrun { taking, .. }
            | Spend { amount: taking, .. } => 0i64.saturating_sub_unsigned(*taking),
            Sweep { amount, .. } => amount.saturating_neg(),
            AddEach(additions) | Force(additions) | Tally { additions, .. } => {
                sum(additions.iter().map(|(delta, _)| *delta))
            }
            InTurn(turns) => sum(turns.iter().filter_map(|turn| turn.action.addition())),
            SpendEach { amounts, .. } => {
                amounts.iter().fold(0, |sum, amount| sum.saturating_sub_unsigned(*amount))
            }
            Check | CheckBefore(_) | Reserve { .. } | ReserveAllowance { .. } | Revise(_)
            | Put { .. } | Delete | Relabel { .. } | Limit(_) | Restrict(_) | ClaimId(_) => 0,
        }
    }

    /// Whether it only adds amounts above zero, as plain additions. Such an action can make its row.
    pub fn only_credits(&self) -> bool {
        match self {
            Add(delta) | AddBefore { delta, .. } => *delta > 0,
            AddEach(additions) => additions.iter().all(|(delta, _)| *delta > 0),
            InTurn(turns) => turns.iter().all(|turn| turn.action.addition() > Some(0)),
            Check | CheckBefore(_) | Force(_) | Tally { .. } | Sweep { .. } | Spend { .. }
            | SpendEach { .. } | Reserve { .. } | ReserveAllowance { .. } | Revise(_)
            | Release { .. } | Take { .. } | Overrun { .. } | Put { .. } | Delete | Relabel { .. }
            | Limit(_) | Restrict(_) | ClaimId(_) => false,
        }
    }

    /// The writes that it makes under causes of their own, if it is of such a kind.
    #[inline]
    pub fn additions(&self) -> Option<&[(i64, Key)]> {
        match self {
            AddEach(all) | Force(all) | Tally { additions: all, .. } => Some(all),
            Check | CheckBefore(_) | Add(_) | AddBefore { .. } | InTurn(_) | Sweep { .. }
            | Spend { .. } | SpendEach { .. } | Reserve { .. } | ReserveAllowance { .. } | Revise(_)
            | Release { .. } | Take { .. } | Overrun { .. } | Put { .. } | Delete | Relabel { .. }
            | Limit(_) | Restrict(_) | ClaimId(_) => None,
        }
    }

    /// Keeps only the first `count` of its additions, or of its uses of an allowance, if it lists them.
    pub fn keep_steps(&mut self, count: usize) {
        match self {
            AddEach(all) | Force(all) | Tally { additions: all, .. } => *all = all[..count].into(),
            SpendEach { amounts, .. } => *amounts = amounts[..count].into(),
            Check | CheckBefore(_) | Add(_) | AddBefore { .. } | InTurn(_) | Sweep { .. }
            | Spend { .. } | Reserve { .. } | ReserveAllowance { .. } | Revise(_) | Release { .. }
            | Take { .. } | Overrun { .. } | Put { .. } | Delete | Relabel { .. } | Limit(_) | Restrict(_)
            | ClaimId(_) => {}
        }
    }

    /// Has it move the `amount` that a sweep has [measured](crate::Transaction::measured).
    pub(crate) fn measure(&mut self, amount: i64, deadline: Timestamp) {
        let resize = |delta: &mut i64| *delta = delta.signum() * amount;
        match self {
            Sweep { amount: most, deadline: own, .. } => (*most, *own) = (amount, deadline),
            Add(delta) => resize(delta),
            Tally { additions, .. } => additions.iter_mut().for_each(|it| resize(&mut it.0)),
            SpendEach { amounts, .. } => amounts.fill(amount.unsigned_abs()),
            Check | CheckBefore(_) | AddBefore { .. } | AddEach(_) | Force(_) | InTurn(_)
            | Spend { .. } | Reserve { .. } | ReserveAllowance { .. } | Revise(_) | Release { .. }
            | Take { .. } | Overrun { .. } | Put { .. } | Delete | Relabel { .. } | Limit(_) | Restrict(_)
            | ClaimId(_) => {}
        }
    }

    /// The reservation that it ends, takes from or revises.
    #[inline]
    pub fn reservation(&self) -> Option<&Reservation> {
        match self {
            Release { reservation, .. } | Take { reservation, .. }
            | Overrun { reservation, .. } => Some(reservation),
            Revise(revision) => Some(&revision.reservation),
            Check | CheckBefore(_) | Add(_) | AddBefore { .. } | AddEach(_) | Force(_)
            | Tally { .. } | InTurn(_) | Sweep { .. } | Spend { .. } | SpendEach { .. }
            | Reserve { .. } | ReserveAllowance { .. } | Put { .. } | Delete | Relabel { .. }
            | Limit(_) | Restrict(_) | ClaimId(_) => None,
        }
    }

    /// What its author believes to be left of that reservation, if it depends on that.
    #[inline]
    pub fn quoted_rest(&self) -> Option<u64> {
        match self {
            Release { taking, is_rest, .. } | Take { taking, is_rest, .. } => {
                is_rest.then_some(*taking)
            }
            Revise(it) => Some(it.reservation.amount.wrapping_sub(it.taken)),
            Check | CheckBefore(_) | Add(_) | AddBefore { .. } | AddEach(_) | Force(_)
            | Tally { .. } | InTurn(_) | Sweep { .. } | Spend { .. } | SpendEach { .. }
            | Reserve { .. } | ReserveAllowance { .. } | Overrun { .. } | Put { .. } | Delete
            | Relabel { .. } | Limit(_) | Restrict(_) | ClaimId(_) => None,
        }
    }

    /// Whether it may take the counter below its minimum.
    #[inline]
    pub fn is_forced(&self) -> bool {
        match self {
            Force(_) => true,
            Overrun { is_forced, .. } => *is_forced,
            Check | CheckBefore(_) | Add(_) | AddBefore { .. } | AddEach(_) | Tally { .. }
            | InTurn(_) | Sweep { .. } | Spend { .. } | SpendEach { .. } | Reserve { .. }
            | ReserveAllowance { .. } | Revise(_) | Release { .. } | Take { .. } | Put { .. }
            | Delete | Relabel { .. } | Limit(_) | Restrict(_) | ClaimId(_) => false,
        }
    }

    /// Whether it is a `Sweep`.
    #[inline]
    pub fn is_sweep(&self) -> bool {
        matches!(self, Sweep { .. })
    }

    /// Whether the operation's key is an id, and not a row.
    pub fn is_claim(&self) -> bool {
        self.claimed_memo().is_some()
    }

    /// The memo of the record that it leaves, if it is a claim.
    #[inline]
    pub fn claimed_memo(&self) -> Option<&Value> {
        match self {
            ClaimId(memo) => Some(memo),
            InTurn(turns) => {
                let [Turn { action: TurnAction::ClaimId(memo), .. }] = &**turns else { return None };
                Some(memo)
            }
            Check | CheckBefore(_) | Add(_) | AddBefore { .. } | AddEach(_) | Force(_)
            | Tally { .. } | Sweep { .. } | Spend { .. } | SpendEach { .. } | Reserve { .. }
            | ReserveAllowance { .. } | Revise(_) | Release { .. } | Take { .. } | Overrun { .. }
            | Put { .. } | Delete | Relabel { .. } | Limit(_) | Restrict(_) => None,
        }
    }

    /// The size of the value or the memo that it brings. Of several turns, only the first counts.
    #[inline]
    pub fn value_bytes(&self) -> usize {
        match self {
            Put { value, .. } | Relabel { value, .. } | ClaimId(value) => value.len(),
            InTurn(turns) => turns.first().map_or(0, |turn| turn.action.value().len()),
            Check | CheckBefore(_) | Add(_) | AddBefore { .. } | AddEach(_) | Force(_)
            | Tally { .. } | Sweep { .. } | Spend { .. } | SpendEach { .. } | Reserve { .. }
            | ReserveAllowance { .. } | Revise(_) | Release { .. } | Take { .. } | Overrun { .. }
            | Delete | Limit(_) | Restrict(_) => 0,
        }
    }

    /// The timestamp from which the action is refused.
    ///
    /// A transaction commits at the highest prepare timestamp of its operations. So it is sure to
    /// meet a deadline only if every operation carries that deadline. Otherwise it takes two rounds: see
    /// [`Transaction::coordinators_deadline`](crate::Transaction::coordinators_deadline).
    #[inline]
    pub fn deadline(&self) -> Option<Timestamp> {
        match self {
            AddBefore { deadline, .. } | Spend { deadline, .. } | Sweep { deadline, .. }
            | CheckBefore(deadline) => Some(*deadline),
            Release { reservation, .. } | Take { reservation, .. }
            | Overrun { reservation, .. } => Some(reservation.until),
            Revise(revision) => Some(revision.reservation.until),
            Check | Add(_) | AddEach(_) | Force(_) | Tally { .. } | InTurn(_) | SpendEach { .. }
            | Reserve { .. } | ReserveAllowance { .. } | Put { .. } | Delete | Relabel { .. }
            | Limit(_) | Restrict(_) | ClaimId(_) => None,
        }
    }

    /// The same action for a turn, if a turn can have it.
    pub fn into_turn(self) -> Option<TurnAction> {
        match self {
            Add(delta) => Some(TurnAction::Add(delta)),
            AddBefore { delta, deadline } => {
                (deadline == Timestamp::MAX).then_some(TurnAction::Add(delta))
            }
            Put { value, minimum } => (minimum == 0).then_some(TurnAction::Put(value)),
            ClaimId(memo) => Some(TurnAction::ClaimId(memo)),
            Tally { value, additions } => {
                (additions.len() == 1).then(|| TurnAction::Tally(additions[0].0, value))
            }
            Check | CheckBefore(_) | AddEach(_) | Force(_) | InTurn(_) | Sweep { .. } | Spend { .. }
            | SpendEach { .. } | Reserve { .. } | ReserveAllowance { .. } | Revise(_)
            | Release { .. } | Take { .. } | Overrun { .. } | Delete | Relabel { .. }
            | Limit(_) | Restrict(_) => None,
        }
    }
}

#[cold]
fn sum(additions: impl Iterator<Item = i64>) -> i64 {
    additions.fold(0, i64::wrapping_add)
}
