//! Escrow: bounds on what a row's intents could do to its counter. The bounds are kept as running
//! sums, so judging a new operation does not visit the intents.

use tally_types::{Action, Swing, Timestamp};

/// How the intents on a row could change it.
#[derive(Debug)]
pub(crate) struct Escrow {
    /// However the intents end, neither the counter nor its unreserved part changes by less than
    /// this.
    pub worst: i128,
    /// However the intents end, neither changes by more than this.
    pub best: i128,
    /// The most that the intents may yet debit or reserve, whatever they credit.
    pub debits: i128,
    /// How many intents there are.
    pub intents: u32,
    /// How many of them are not known to have committed.
    pub undecided: u32,
    /// How many of those may pass the row's minimum.
    pub forced: u32,
    /// Whether an intent needs the row to itself, because it may change the row's value.
    pub exclusive: bool,
    /// How many intents would add a reservation.
    pub reserving: u32,
    /// The reservations that intents would release, take from or revise, each named by when it began.
    pub releasing: Vec<Timestamp>,
}

impl Escrow {
    /// The escrow of a row with no intents.
    pub const NONE: Self = Self {
        worst: 0,
        best: 0,
        debits: 0,
        intents: 0,
        undecided: 0,
        forced: 0,
        exclusive: false,
        reserving: 0,
        releasing: Vec::new(),
    };

    #[inline]
    pub fn add_intent(&mut self, action: &Action) {
        let (down, up) = bounds(action, false);
        self.worst += down;
        self.best += up;
        self.debits += debits(action);
        self.intents += 1;
        self.undecided += 1;
        if let Action::Add(_) = action {
            return;
        }
        self.exclusive |= action.is_exclusive();
        self.forced += u32::from(action.is_forced());
        self.reserving += u32::from(reserves(action));
        self.releasing.extend(action.reservation().map(|reservation| reservation.since));
    }

    /// Narrows the bounds, now that an intent is known to have committed.
    #[inline]
    pub fn commit(&mut self, action: &Action) {
        let (before, after) = (bounds(action, false), bounds(action, true));
        self.worst += after.0 - before.0;
        self.best += after.1 - before.1;
        self.undecided -= 1;
        self.forced -= u32::from(action.is_forced());
    }

    /// Forgets an intent that was aborted, or that `committed` and is now in the row.
    #[inline]
    pub fn remove_intent(&mut self, action: &Action, committed: bool) {
        let (down, up) = bounds(action, committed);
        self.worst -= down;
        self.best -= up;
        self.debits -= debits(action);
        self.intents -= 1;
        self.undecided -= u32::from(!committed);
        if let Action::Add(_) = action {
            return;
        }
        // A row has one exclusive intent at most. Any others beside it were inherited, and have settled.
        self.exclusive &= !action.is_exclusive();
        self.forced -= u32::from(action.is_forced() && !committed);
        self.reserving -= u32::from(reserves(action));
        if let Some(reservation) = action.reservation() {
            self.releasing.retain(|since| *since != reservation.since);
        }
    }
}

/// An intent's share of `debits`.
#[inline]
fn debits(action: &Action) -> i128 {
    match action {
        Action::Add(delta) => -i128::from(*delta.min(&0)),
        Action::AddEach(all) | Action::Force(all) => {
            all.iter().map(|it| -i128::from(it.0.min(0))).sum()
        }
        other => -bounds(other, false).0,
    }
}

fn reserves(action: &Action) -> bool {
    matches!(action, Action::Reserve { .. } | Action::ReserveAllowance { .. })
}

/// An intent's share of `worst` and of `best`. A reservation's effect depends on whether it has
/// lapsed, so its bounds stay wide until it has settled into the row.
#[inline]
fn bounds(action: &Action, committed: bool) -> (i128, i128) {
    match *action {
        Action::Add(delta) if committed => (delta.into(), delta.into()),
        Action::Add(delta) => (delta.min(0).into(), delta.max(0).into()),
        _ => bounds_of_any(action, committed),
    }
}

#[rustfmt::skip]
#[inline(never)]
fn bounds_of_any(action: &Action, committed: bool) -> (i128, i128) {
    use Action::*;
    let delta = i128::from(action.delta());
    let unless_committed = |bounds| if committed { (delta, delta) } else { bounds };
    match action {
        Reserve { amount, .. } | ReserveAllowance { amount, .. } => (-i128::from(*amount), 0),
        Release { reservation, .. } | Overrun { reservation, .. } => {
            (delta, reservation.amount.into())
        }
        Revise(it) => (-i128::from(it.amount), it.reservation.amount.into()),
        Take { .. } => (delta, 0),
        // Any number of the turns may be in the row already.
        InTurn(turns) => {
            let additions = turns.iter().filter_map(|turn| turn.action.addition()).map(i128::from);
            additions.fold((0, 0), |(down, up), delta| (down + delta.min(0), up + delta.max(0)))
        }
        // Another intent may commit first, and must leave room for every one of these.
        AddEach(additions) | Force(additions) | Tally { additions, .. } => {
            let Swing { lowest, highest } = Swing::of(additions);
            unless_committed((lowest, highest))
        }
        Check | CheckBefore(_) | Add(_) | AddBefore { .. } | Sweep { .. } | Spend { .. }
        | SpendEach { .. } | Put { .. } | Delete | Relabel { .. } | Limit(_)
        | Restrict(_) | ClaimId(_) => unless_committed((delta.min(0), delta.max(0))),
    }
}
