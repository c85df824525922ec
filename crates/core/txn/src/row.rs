//! The rules for one operation on one row: the escrow test that says whether the operation may go
//! ahead, and the version that it leaves.

use tally_types::{
    Action, Expect, FoundReservations, Head, Key, MAX_RESERVATIONS, Note, Op, Refusal, Reservation,
    ReservationIndex, Reservations, Reserved, Revision, Row, Swing, Timestamp, TurnAction, Value,
    Version, is_collected,
    testhooks::{Bug, Limit, limit, planted, reached},
};

use crate::{escrow::Escrow, limits};

/// Whether an operation stamped above the row's floor may go ahead.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Judgement {
    /// Yes, however the row's intents end.
    Admit,
    /// No, however the row's intents end.
    Refuse(Refusal),
    /// It depends on how the row's intents end.
    Wait,
    /// It depends on reservations that the row only summarizes, and their index is not at hand.
    NeedsIndex,
    /// Likewise, but it may be enough to search for the one reservation that it names.
    NeedsSearch,
}

/// What is known of the reservations that a row only summarizes. It is up to date with the row's head.
#[derive(Debug, Default)]
pub(crate) struct Known {
    pub index: Option<ReservationIndex>,
    pub found: FoundReservations,
}

/// What is reserved at `at`, as exactly as is known. If only a schedule of lapses could tell, it has the next too.
fn reserved_at(
    reserved: &Reservations,
    at: Timestamp,
    known: Option<&Known>,
) -> (Reserved, Option<Timestamp>) {
    let all = reserved.at(at, known.and_then(|known| known.index.as_ref()));
    match known.filter(|_| !all.is_exact).and_then(|known| known.found.reserved(at)) {
        Some((all, next_lapse)) => {
            reached("sum taken from a schedule of lapses");
            (all, Some(next_lapse))
        }
        None => (all, None),
    }
}

impl Judgement {
    pub fn of(always: bool, perhaps: bool, why: Refusal) -> Self {
        match (always, perhaps) {
            (true, _) => Self::Admit,
            (_, true) => Self::Wait,
            _ => Self::Refuse(why),
        }
    }

    /// The first of two judgements that does not admit.
    fn and(self, next: impl FnOnce() -> Self) -> Self {
        if let Self::Admit = self { next() } else { self }
    }
}

/// What a row's reservations mean for one operation.
#[derive(Clone, Copy)]
pub(crate) struct Held {
    pub all: Reserved,
    /// What is left of the reservation that the operation takes from, if that is in force.
    pub left: Option<u64>,
}

impl Held {
    const NOTHING: Self = Self { all: Reserved::NOTHING, left: None };
}

/// Judges `op` at the timestamp `at`, given the row and the bounds on its intents.
///
/// A refusal is true at `at`. An admission stays true at any later timestamp, since time only frees
/// what is reserved. For that, the caller must raise the row's floor to the last moment before `at`
/// at which a reservation lapsed.
///
/// A stale read comes before every other objection, since the operation was worked out from that read.
#[inline]
pub(crate) fn judge(
    op: &Op,
    at: Timestamp,
    head: &Head,
    horizon: Timestamp,
    known: Option<&Known>,
    escrow: &Escrow,
) -> Judgement {
    // A short cut for the leg of a plain transfer.
    if let (Action::Add(delta), Expect::Value(value), Some(row)) =
        (&op.action, &op.expect, &head.row)
        && is_plain(row)
        && row.value == *value
        && !escrow.exclusive
    {
        return judge_addition((*delta).into(), Held::NOTHING, row, escrow);
    }
    judge_any(op, at, head, horizon, known, escrow)
}

/// Whether an addition depends on nothing but the row's counter and its bounds, and changes nothing else.
#[inline]
pub(crate) fn is_plain(row: &Row) -> bool {
    row.reserved.is_empty()
}

#[inline(never)]
fn judge_any(
    op: &Op,
    at: Timestamp,
    head: &Head,
    horizon: Timestamp,
    known: Option<&Known>,
    escrow: &Escrow,
) -> Judgement {
    if is_stale(op, head, horizon) && !planted(Bug::StaleReadsPass) {
        return Judgement::Refuse(Refusal::Changed);
    }
    let row = head.row.as_ref();
    let mut held = Held::NOTHING;
    if let Some(Row { reserved, .. }) = row.filter(|row| !row.reserved.is_empty()) {
        let index = known.and_then(|known| known.index.as_ref());
        (held.all, _) = reserved_at(reserved, at, known);
        if op.action.is_sweep() && !held.all.is_exact {
            return Judgement::NeedsIndex;
        }
        if let Some(reservation) = op.action.reservation()
            && at < reservation.until
        {
            held.left = if index.is_some() || !reserved.is_summarized() {
                reserved.left_of(reservation, at, index)
            } else if let Some(known) = known.filter(|known| known.found.knows(reservation)) {
                known.found.left_of(reservation)
            } else {
                return Judgement::NeedsSearch;
            };
        }
    }
    let mut judgement = judge_given(op, at, row, held, escrow);
    if let Some(restrained) = row.and_then(|row| Some((row, row.restraints()?))) {
        judgement = limits::judge(judgement, (op, at), restrained, held, escrow);
    }
    match judgement {
        // Upper bounds can show that an operation fits, but not that it does not.
        Judgement::Refuse(why) if !held.all.is_exact && may_rest_on_bounds(&why) => {
            Judgement::NeedsIndex
        }
        judgement => judgement,
    }
}

fn may_rest_on_bounds(why: &Refusal) -> bool {
    !matches!(
        why,
        Refusal::Mismatch { .. } | Refusal::TooLate | Refusal::NotReserved | Refusal::Changed
    )
}

fn judge_given(
    op: &Op,
    at: Timestamp,
    row: Option<&Row>,
    held: Held,
    escrow: &Escrow,
) -> Judgement {
    if escrow.exclusive {
        return Judgement::Wait;
    }
    let is_below = |value: &Value| row.is_none_or(|row| *row.value < **value);
    let mismatch = |row: &Row| Refusal::Mismatch { value: row.value.clone(), minimum: row.minimum };
    let is_expected = match &op.expect {
        // `Unchanged` depends on the row's history, and `is_stale` checks it.
        Expect::Anything | Expect::Unchanged(_) => true,
        Expect::Absent => row.is_none(),
        Expect::Never(_) => false,
        Expect::Value(value) => row.is_some_and(|row| row.value == *value),
        Expect::OtherThan(value) => row.is_some_and(|row| row.value != *value),
        Expect::Either(values) => row.is_some_and(|row| values.contains(&row.value)),
        Expect::Below(value) => is_below(value),
        Expect::Steps(steps) => {
            let unmet = steps.iter().position(|step| !step.below.as_ref().is_none_or(is_below));
            if let Some((step, row)) = unmet.zip(row) {
                return Judgement::Refuse(Refusal::AtStep(step as u32, mismatch(row).into()));
            }
            true
        }
    };
    if op.action.deadline().is_some_and(|deadline| deadline <= at) {
        return Judgement::Refuse(Refusal::TooLate);
    }
    match row.map_or(Judgement::Admit, |_| judge_reservation(&op.action, held, escrow)) {
        Judgement::Admit => {}
        _ if !is_expected && planted(Bug::FreezeHidesEnding) => {}
        not_as_quoted => return not_as_quoted,
    }
    match (&op.action, row) {
        (_, Some(row)) if !is_expected => Judgement::Refuse(mismatch(row)),
        _ if !is_expected => Judgement::Refuse(Refusal::Absent),
        (action, None) if action.only_credits() => {
            judge_rise(action.delta().into(), &Row::new(Value::default(), 0, 0), escrow)
        }
        (Action::Add(delta) | Action::AddBefore { delta, .. }, Some(row)) => {
            judge_addition((*delta).into(), held, row, escrow)
        }
        (Action::AddEach(additions), Some(row)) => {
            judge_each(additions.iter().map(|(delta, _)| *delta), held, row, escrow)
        }
        (Action::InTurn(turns), None) if matches!(turns[0].action, TurnAction::Tally(..)) => {
            judge_each(
                turns.iter().filter_map(|turn| turn.action.addition()),
                held,
                &unbounded(0),
                escrow,
            )
        }
        (action @ Action::InTurn(turns), Some(row)) if !action.is_exclusive() => {
            judge_each(turns.iter().filter_map(|turn| turn.action.addition()), held, row, escrow)
        }
        (Action::Force(additions), Some(row)) => {
            let Swing { lowest, highest } = Swing::of(additions);
            judge_rise(highest, row, escrow).and(|| judge_forced(lowest, held, row, escrow))
        }
        (Action::Tally { additions, .. }, row) => {
            let row = &unbounded(row.map_or(0, |row| row.total));
            judge_each(additions.iter().map(|(delta, _)| *delta), held, row, escrow)
        }
        (Action::Reserve { amount, .. }, Some(row)) => {
            judge_room(held, escrow).and(|| judge_addition(-i128::from(*amount), held, row, escrow))
        }
        (Action::ReserveAllowance { amount, allowance, .. }, row) => judge_room(held, escrow)
            .and(|| judge_spending((*amount).into(), *allowance, held, row, escrow)),
        (Action::Overrun { taking, is_forced, .. }, Some(row)) => {
            let excess = taking.saturating_sub(held.left.unwrap_or(0));
            match is_forced {
                true => judge_forced(-i128::from(excess), held, row, escrow),
                false => judge_addition(-i128::from(excess), held, row, escrow),
            }
        }
        // An allowance has no row until its first reservation has settled.
        (action, None) if action.reservation().is_some() => {
            Judgement::of(false, escrow.reserving > 0, Refusal::NotReserved)
        }
        (Action::Revise(revision), Some(row)) => judge_revision(revision, held, row, escrow),
        (Action::Release { taking, .. } | Action::Take { taking, .. }, Some(_))
            if held.left < Some(*taking) =>
        {
            Judgement::Refuse(Refusal::BelowMinimum)
        }
        (Action::Spend { amount, allowance, .. }, row) => {
            judge_spending((*amount).into(), *allowance, held, row, escrow)
        }
        (Action::SpendEach { amounts, allowance }, row) => {
            let mut sum = 0;
            judge_steps(amounts.iter().map(|amount| {
                sum += i128::from(*amount);
                judge_spending(sum, *allowance, held, row, escrow)
            }))
        }
        (action, _) if action.is_exclusive() && escrow.intents > 0 => Judgement::Wait,
        (Action::Restrict(restriction), Some(row)) => limits::judge_restriction(restriction, row),
        (Action::Relabel { if_empty: true, .. }, Some(row))
            if row.total != 0 || held.all.sum != 0 =>
        {
            Judgement::Refuse(Refusal::NotEmpty)
        }
        (Action::Sweep { amount, relabel: Some(_), .. }, Some(row))
            if !(0..=*amount).contains(&row.total) || held.all.sum != 0 =>
        {
            Judgement::Refuse(Refusal::NotEmpty)
        }
        (Action::Check | Action::CheckBefore(_), _)
        | (Action::Put { .. } | Action::Delete | Action::ClaimId(_), _)
        | (_, Some(_)) => Judgement::Admit,
        (action @ Action::InTurn(_), None) if action.is_exclusive() => Judgement::Admit,
        (_, None) => Judgement::Refuse(Refusal::Absent),
    }
}

#[inline]
fn judge_addition(delta: i128, held: Held, row: &Row, escrow: &Escrow) -> Judgement {
    if delta < 0 { judge_fall(delta, held, row, escrow) } else { judge_rise(delta, row, escrow) }
}

/// Whether the unreserved part of the counter stays at or above the minimum, if changed by `delta`.
#[inline]
fn judge_fall(delta: i128, held: Held, row: &Row, escrow: &Escrow) -> Judgement {
    let (after, minimum) = (delta + i128::from(row.total) - held.all.sum, i128::from(row.minimum));
    let (lowest, highest) = (after + escrow.worst, after + escrow.best);
    let lowest = if planted(Bug::DebitCountsPendingCredits) { highest } else { lowest };
    let why = if row.minimum == i64::MIN { Refusal::Overflow } else { Refusal::BelowMinimum };
    Judgement::of(lowest >= minimum, highest >= minimum, why)
}

#[inline]
fn judge_rise(delta: i128, row: &Row, escrow: &Escrow) -> Judgement {
    let (after, maximum) = (delta + i128::from(row.total), i128::from(i64::MAX));
    Judgement::of(
        after + escrow.best <= maximum,
        after + escrow.worst <= maximum,
        Refusal::Overflow,
    )
}

fn judge_each(
    additions: impl Iterator<Item = i64>,
    held: Held,
    row: &Row,
    escrow: &Escrow,
) -> Judgement {
    let mut sum = 0;
    judge_steps(additions.map(|delta| {
        sum += i128::from(delta);
        match (delta, sum) {
            (..0, _) => judge_fall(sum, held, row, escrow),
            (_, 1..) => judge_rise(sum, row, escrow),
            _ => Judgement::Admit,
        }
    }))
}

/// The first step that is not admitted decides, so a refusal names the first that cannot be done.
pub(crate) fn judge_steps(steps: impl Iterator<Item = Judgement>) -> Judgement {
    match steps.zip(0..).find(|(judgement, _)| *judgement != Judgement::Admit) {
        Some((Judgement::Refuse(why), step)) => {
            Judgement::Refuse(Refusal::AtStep(step, why.into()))
        }
        Some((judgement, _)) => judgement,
        None => Judgement::Admit,
    }
}

fn judge_spending(
    amount: i128,
    allowance: u64,
    held: Held,
    row: Option<&Row>,
    escrow: &Escrow,
) -> Judgement {
    let total = row.filter(|_| !planted(Bug::AllowanceForgetsUses)).map_or(0, |row| row.total);
    let left = i128::from(allowance) + i128::from(total) - held.all.sum - amount;
    Judgement::of(left + escrow.worst >= 0, left + escrow.best >= 0, Refusal::BelowMinimum)
}

/// Whether the row has room for another reservation.
fn judge_room(held: Held, escrow: &Escrow) -> Judgement {
    let (count, max) = (held.all.count, limit(Limit::Reservations, MAX_RESERVATIONS));
    let most = count + escrow.reserving as usize;
    let fewest = count.saturating_sub(escrow.releasing.len());
    Judgement::of(most < max, fewest < max, Refusal::TooManyReservations)
}

/// A row with this counter, and no minimum.
fn unbounded(total: i64) -> Row {
    Row::new(Value::default(), total, i64::MIN)
}

/// A subtraction that may pass the minimum. An undecided intent may yet commit at a later timestamp, and
/// counts on the room that it was admitted with. So this takes that room only once such intents are decided.
fn judge_forced(delta: i128, held: Held, row: &Row, escrow: &Escrow) -> Judgement {
    match judge_addition(delta, held, row, escrow) {
        Judgement::Admit => Judgement::Admit,
        _ if escrow.undecided > escrow.forced => Judgement::Wait,
        _ => judge_addition(delta, held, &unbounded(row.total), escrow),
    }
}

/// [`judge_reservation`] has found the reservation as it is quoted.
fn judge_revision(revision: &Revision, held: Held, row: &Row, escrow: &Escrow) -> Judgement {
    if revision.amount < revision.taken {
        return Judgement::Refuse(Refusal::BelowMinimum);
    }
    let increase = revision.amount.saturating_sub(revision.reservation.amount);
    judge_addition(-i128::from(increase), held, row, escrow)
}

/// Whether the action's reservation, if it has one, is in force, with the rest that it [quotes](Action::quoted_rest).
/// This comes before its other conditions, which do not apply to a reservation that is gone or has another rest.
fn judge_reservation(action: &Action, held: Held, escrow: &Escrow) -> Judgement {
    let Some(reservation) = action.reservation() else { return Judgement::Admit };
    match held.left {
        // That intent may also be the revision that made it.
        _ if escrow.releasing.contains(&reservation.since) => Judgement::Wait,
        Some(left) if action.quoted_rest().is_some_and(|rest| rest != left) => {
            Judgement::Refuse(Refusal::Changed)
        }
        Some(_) => Judgement::Admit,
        // A reservation that has only just committed may still be among the intents.
        None => Judgement::of(false, escrow.reserving > 0, Refusal::NotReserved),
    }
}

/// The intent of a sweep that was admitted at `at`. It has the row to itself, so until it is decided only
/// the lapse of a reservation or the end of a day can change what is there to take.
#[cold]
pub(crate) fn measure(sweep: &mut Action, at: Timestamp, head: &Head, known: Option<&Known>) {
    let (Action::Sweep { amount, deadline, .. }, Some(row)) = (sweep, &head.row) else {
        unreachable!("only a sweep of a row that exists is measured");
    };
    let (reserved, next_lapse) = reserved_at(&row.reserved, at, known);
    let (unreserved, next_day) = match row.restraints() {
        None => (i128::from(row.total) - reserved.sum, Timestamp::MAX),
        Some(restraints) => limits::sweepable((row, restraints), reserved.sum, at),
    };
    if unreserved < i128::from(*amount) {
        let index = known.and_then(|known| known.index.as_ref());
        *amount = unreserved.max(0) as i64;
        *deadline = next_lapse.unwrap_or_else(|| row.reserved.next_lapse(at, index)).min(next_day);
    }
}

/// Whether the action adds to the counter, or takes or reserves some of it.
pub(crate) fn uses_counter(action: &Action) -> bool {
    !action.is_exclusive() && *action != Action::Check
}

/// Whether the row has been written since `op`'s author read it. A read below the horizon counts as
/// stale if the row is collected, since a deletion there may have left no trace. The head and the horizon only rise, so no
/// intent can make a stale read good again.
fn is_stale(op: &Op, head: &Head, horizon: Timestamp) -> bool {
    matches!(op.expect, Expect::Unchanged(read) if read < head.written || read < horizon && is_collected(&op.key))
}

/// Whether `op` can be judged and performed without the row's value.
pub(crate) fn is_blind(op: &Op) -> bool {
    matches!(op.expect, Expect::Anything | Expect::Unchanged(_))
        && matches!(op.action, Action::Check | Action::Put { .. } | Action::Delete)
}

/// Applies an admitted action to `head`, and returns the version that it makes, if any.
pub(crate) fn perform(
    head: &mut Head,
    action: Action,
    at: Timestamp,
    cause: Option<Key>,
    known: &mut Known,
) -> Option<Version> {
    let (delta, is_tied) = (action.delta(), head.written == at);
    match (action, &mut head.row) {
        (Action::Check | Action::CheckBefore(_), _) => return None,
        (Action::AddEach(additions), _) => {
            let each = additions.into_iter();
            let each = each.filter_map(|(delta, cause)| {
                perform(head, Action::Add(delta), at, Some(cause), known)
            });
            return each.reduce(Version::tied_with);
        }
        (Action::Force(additions), _) if additions.len() > 1 => {
            let each = additions.into_iter().filter_map(|addition| {
                let cause = Some(addition.1.clone());
                perform(head, Action::Force([addition].into()), at, cause, known)
            });
            return each.reduce(Version::tied_with);
        }
        (Action::Tally { value, additions }, row) => {
            row.get_or_insert_with(|| Row { value, ..unbounded(0) });
            return perform(head, Action::AddEach(additions), at, cause, known);
        }
        (Action::ReserveAllowance { owner, amount, lasts, allowance }, row) => {
            row.get_or_insert_with(|| unbounded(0)).minimum =
                0i64.saturating_sub_unsigned(allowance);
            return perform(head, Action::Reserve { owner, amount, lasts }, at, cause, known);
        }
        (Action::Delete, row) => *row = None,
        (Action::Put { value, minimum }, row @ None) => *row = Some(Row::new(value, 0, minimum)),
        (
            Action::Add(_)
            | Action::AddBefore { .. }
            | Action::Spend { .. }
            | Action::SpendEach { .. },
            row @ None,
        ) => *row = Some(Row::new(Value::default(), delta, 0)),
        (action, row) => {
            change(row.as_mut().expect("an intent keeps its row"), action, (at, is_tied), known)
        }
    }
    assert!(at >= head.written, "versions must settle in timestamp order");
    head.written = at;
    Some(Version::new(head.clone(), delta, cause))
}

/// What [`perform`] does to a [plain](is_plain) row, for an [`Action::Add`].
#[inline]
pub(crate) fn add_to_plain(row: &mut Row, delta: i64) {
    row.total = row.total.checked_add(delta).expect(IN_BOUNDS);
    assert_covered(delta >= 0 || row.total >= row.minimum);
}

const IN_BOUNDS: &str = "escrow keeps the counter in bounds";

#[inline]
fn assert_covered(is_covered: bool) {
    assert!(is_covered || planted(Bug::DebitCountsPendingCredits), "escrow broke a minimum");
}

fn change(
    row: &mut Row,
    action: Action,
    (at, mut is_tied): (Timestamp, bool),
    Known { index, found }: &mut Known,
) {
    row.total = row.total.checked_add(action.delta()).expect(IN_BOUNDS);
    limits::count(row, action.delta(), at);
    let (mut note, mut is_debit) = (None, false);
    match action {
        Action::Add(delta) | Action::AddBefore { delta, .. } => is_debit = delta < 0,
        Action::Reserve { owner, amount, lasts } => {
            let reservation = Reservation { owner, since: at, until: at + lasts, amount };
            (note, is_debit) = (Some(Note::Stands(reservation, 0)), amount > 0);
        }
        Action::Revise(revision) => {
            let Revision { reservation: old, taken, amount, lasts } = *revision;
            row.reserved.write(Some(Note::Released(old, 0)), (at, is_tied), index, found);
            let new =
                Reservation { amount, until: lasts.map_or(old.until, |lasts| at + lasts), ..old };
            (note, is_debit, is_tied) = (Some(Note::Stands(new, taken)), amount > old.amount, true);
        }
        Action::Overrun { reservation, .. } => note = Some(Note::Released(reservation, 0)),
        Action::Sweep { relabel: Some(value), .. } => row.value = value,
        Action::Sweep { relabel: None, .. } | Action::Force(_) | Action::CheckBefore(_) => {}
        Action::Release { reservation, taking, .. } => {
            note = Some(Note::Released(reservation, taking))
        }
        Action::Take { reservation, taking, .. } => note = Some(Note::Taken(reservation, taking)),
        Action::Put { value, minimum } => (row.value, row.minimum) = (value, minimum),
        Action::Relabel { value, .. } => row.value = value,
        Action::AddEach(_)
        | Action::InTurn(_)
        | Action::Tally { .. }
        | Action::ReserveAllowance { .. }
        | Action::ClaimId(_) => {
            unreachable!("it is not one change to a row")
        }
        Action::Limit(minimum) => row.minimum = minimum,
        Action::Restrict(restriction) => limits::restrict(row, &restriction),
        Action::Spend { .. } | Action::SpendEach { .. } | Action::Check | Action::Delete => {}
    }
    if note.is_some() || !row.reserved.is_empty() {
        row.reserved.write(note, (at, is_tied), index, found);
    }
    assert_covered(!is_debit || row.unreserved(at).is_none_or(|it| it >= row.minimum.into()));
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tally_types::Reservations;

    use super::*;

    fn add(delta: i64, total: i64, worst: i128, best: i128) -> Judgement {
        let op = Op { key: Key::default(), expect: Expect::Anything, action: Action::Add(delta) };
        let row = Row::new(Value::default(), total, 0);
        judge_row(&op, 1, Some(&row), &Escrow { worst, best, intents: 1, ..Escrow::NONE })
    }

    fn judge_row(op: &Op, at: u64, row: Option<&Row>, escrow: &Escrow) -> Judgement {
        let head = Head { row: row.cloned(), ..Head::default() };
        judge(op, Timestamp(at), &head, Timestamp::ZERO, None, escrow)
    }

    #[test]
    fn a_subtraction_waits_only_while_the_intents_matter() {
        assert_eq!(add(-70, 100, -30, 50), Judgement::Admit);
        assert_eq!(add(-71, 100, -30, 50), Judgement::Wait);
        assert_eq!(add(-150, 100, -30, 50), Judgement::Wait);
        assert_eq!(add(-151, 100, -30, 50), Judgement::Refuse(Refusal::BelowMinimum));
    }

    #[test]
    fn a_row_with_no_minimum_overflows_downwards() {
        let row = Row::new(Value::default(), -1, i64::MIN);
        let judgement = judge_addition(i64::MIN.into(), Held::NOTHING, &row, &Escrow::NONE);
        assert_eq!(judgement, Judgement::Refuse(Refusal::Overflow));
    }

    #[test]
    fn an_addition_waits_only_near_overflow() {
        assert_eq!(add(5, i64::MAX - 10, -3, 5), Judgement::Admit);
        assert_eq!(add(13, i64::MAX - 10, -3, 5), Judgement::Wait);
        assert_eq!(add(14, i64::MAX - 10, -3, 5), Judgement::Refuse(Refusal::Overflow));
    }

    const RESERVED: Reservation =
        Reservation { owner: 1, since: Timestamp(1), until: Timestamp(10), amount: 60 };
    const RELEASE: Action = Action::Release { reservation: RESERVED, taking: 50, is_rest: false };
    const RESERVE: Action = Action::Reserve { owner: 1, amount: 1, lasts: Duration::from_secs(1) };

    /// Judges `action` on a row of 100 that has `reserved`, and `pending` as its undecided intents.
    fn on(reserved: &[Reservation], pending: &[Action], action: Action, at: u64) -> Judgement {
        let (mut row, mut escrow) = (Row::new(Value::default(), 100, 0), Escrow::NONE);
        row.reserved = Reservations::listing(reserved.iter().map(|each| (*each, 0)).collect());
        pending.iter().for_each(|action| escrow.add_intent(action));
        let op = Op { key: Key::default(), expect: Expect::Anything, action };
        judge_row(&op, at, Some(&row), &escrow)
    }

    #[test]
    fn what_is_reserved_can_be_released_before_it_lapses_and_spent_from_then_on() {
        assert_eq!(
            on(&[RESERVED], &[], Action::Add(-41), 9),
            Judgement::Refuse(Refusal::BelowMinimum)
        );
        assert_eq!(on(&[RESERVED], &[], RELEASE, 9), Judgement::Admit);
        assert_eq!(on(&[RESERVED], &[], Action::Add(-100), 10), Judgement::Admit);
        assert_eq!(on(&[RESERVED], &[], RELEASE, 10), Judgement::Refuse(Refusal::TooLate));
    }

    #[test]
    fn an_undecided_release_blocks_its_rivals_and_whoever_needs_its_money() {
        assert_eq!(on(&[RESERVED], &[RELEASE], RELEASE, 9), Judgement::Wait);
        assert_eq!(on(&[RESERVED], &[RELEASE], Action::Add(-41), 9), Judgement::Wait);
        assert_eq!(on(&[RESERVED], &[RELEASE], Action::Add(-51), 10), Judgement::Wait);
        assert_eq!(on(&[], &[RESERVE], RELEASE, 9), Judgement::Wait);
        assert_eq!(on(&[], &[], RELEASE, 9), Judgement::Refuse(Refusal::NotReserved));
    }

    #[test]
    fn what_is_taken_from_a_reservation_is_no_longer_reserved_and_cannot_be_taken_again() {
        let take = |taking| Action::Take { reservation: RESERVED, taking, is_rest: false };
        assert_eq!(on(&[RESERVED], &[take(20)], take(1), 9), Judgement::Wait);
        assert_eq!(on(&[RESERVED], &[take(20)], Action::Add(-81), 10), Judgement::Wait);

        let mut row = Row::new(Value::default(), 100, 0);
        row.reserved = Reservations::listing(vec![(RESERVED, 0)]);
        change(&mut row, take(20), (Timestamp(5), false), &mut Known::default());
        assert_eq!((row.total, row.unreserved(Timestamp(9))), (80, Some(40)));
        let judged = |action| {
            let op = Op { key: Key::default(), expect: Expect::Anything, action };
            judge_row(&op, 9, Some(&row), &Escrow::NONE)
        };
        assert_eq!(judged(take(40)), Judgement::Admit);
        assert_eq!(judged(take(41)), Judgement::Refuse(Refusal::BelowMinimum));
        assert_eq!(judged(RELEASE), Judgement::Refuse(Refusal::BelowMinimum));

        let rest = |taking| Action::Release { reservation: RESERVED, taking, is_rest: true };
        assert_eq!(judged(rest(40)), Judgement::Admit);
        assert_eq!(judged(rest(60)), Judgement::Refuse(Refusal::Changed));
    }

    #[test]
    fn an_allowance_is_shared_by_escrow_even_before_its_row_exists() {
        let spend = |amount| Action::Spend { amount, allowance: 100, deadline: Timestamp::MAX };
        let (mut head, mut escrow) = (Head::default(), Escrow::NONE);
        let judged = |amount, head: &Head, escrow: &Escrow| {
            let op = Op { key: Key::default(), expect: Expect::Anything, action: spend(amount) };
            judge_row(&op, 9, head.row.as_ref(), escrow)
        };
        escrow.add_intent(&spend(60));
        assert_eq!(judged(40, &head, &escrow), Judgement::Admit);
        assert_eq!(judged(41, &head, &escrow), Judgement::Wait);
        perform(&mut head, spend(60), Timestamp(5), None, &mut Known::default());
        assert_eq!(judged(41, &head, &Escrow::NONE), Judgement::Refuse(Refusal::BelowMinimum));
    }

    #[test]
    fn a_series_of_additions_needs_room_for_each_step_and_keeps_that_room() {
        let each = |deltas: &[i64]| {
            Action::AddEach(deltas.iter().map(|delta| (*delta, Key::default())).collect())
        };
        assert_eq!(on(&[], &[], each(&[50, -150]), 9), Judgement::Admit);
        let refused = |step, why| Judgement::Refuse(Refusal::AtStep(step, Box::new(why)));
        assert_eq!(on(&[], &[], each(&[-101, 500]), 9), refused(0, Refusal::BelowMinimum));
        assert_eq!(on(&[], &[], each(&[i64::MAX, -200]), 9), refused(0, Refusal::Overflow));
        assert_eq!(on(&[], &[], each(&[-1, -100, -1]), 9), refused(1, Refusal::BelowMinimum));
        assert_eq!(on(&[], &[Action::Add(-1)], each(&[-100, -1]), 9), Judgement::Wait);
        assert_eq!(on(&[], &[each(&[-100, 100])], Action::Add(-1), 9), Judgement::Wait);
    }

    #[test]
    fn reservations_are_bounded_however_the_intents_end() {
        let full = vec![Reservation { amount: 0, ..RESERVED }; MAX_RESERVATIONS];
        assert_eq!(on(&full, &[], RESERVE, 9), Judgement::Refuse(Refusal::TooManyReservations));
        assert_eq!(on(&full, &[RELEASE], RESERVE, 9), Judgement::Wait);
        assert_eq!(on(&full[1..], &[RESERVE], RESERVE, 9), Judgement::Wait);
        assert_eq!(on(&full[1..], &[], RESERVE, 9), Judgement::Admit);
        assert_eq!(on(&full, &[], RESERVE, 10), Judgement::Admit);
    }
}
