//! Declines that are false at their timestamps, or that hide a reason which comes first.

use super::{
    cards::{held, of_hold, write},
    *,
};

#[test]
fn a_sweep_exceeds_its_original_only_by_what_it_has_at_its_timestamp() {
    let reverses = Some(TransferId { payer: MINT, id: 25 });
    let back = Links { reverses, sweeps: Some(false), ..Links::default() };
    let pay =
        |at, from, to, amount| write(at, Act::Pay, legs(from, to, amount), Links::default(), None);
    let with_sweep = |at| {
        let sweep = write(at, Act::Pay, legs(1, MINT, 999), back, Some(Reason::ExceedsOriginal));
        [pay(25, MINT, 1, 10), pay(30, 1, 2, 100), pay(50, MINT, 1, 1), sweep]
    };
    passes(&with_sweep(60));
    assert!(matches!(report(&with_sweep(40)).violations[..], [WrongDecline { .. }]));
}

#[test]
fn a_lack_of_money_does_not_hide_a_taken_reference() {
    let invoice = Links { reference: Some(7), ..Links::default() };
    let pay = |at, amount, reason| write(at, Act::Pay, legs(1, 2, amount), invoice, reason);
    passes(&[pay(30, 1, None), pay(40, 999, Some(Reason::ReferenceTaken))]);
    finds!(WrongDecline { .. }, [pay(30, 1, None), pay(40, 999, Some(Reason::InsufficientFunds))]);
}

fn freeze(at: u64) -> Event {
    write(at, Act::Freeze, legs(1, 2, 0), Links::default(), None)
}

#[test]
fn a_freeze_does_not_hide_that_a_hold_has_ended() {
    let capture = |at, reason| write(at, Act::Pay, legs(1, 2, 5), of_hold(true), Some(reason));
    passes(&[held(), freeze(40), capture(50, Reason::AccountFrozen)]);
    passes(&[held(), freeze(40), capture(200, Reason::HoldExpired)]);
    finds!(WrongDecline { .. }, [held(), freeze(40), capture(200, Reason::AccountFrozen)]);
}

#[test]
fn a_capture_of_nothing_does_not_pass_a_freeze() {
    let rest = Links { is_rest: true, ..of_hold(false) };
    let capture = |at, reason| write(at, Act::Pay, legs(1, 2, 60), rest, reason);
    passes(&[held(), capture(35, None), freeze(40), capture(50, Some(Reason::AccountFrozen))]);
    finds!(WrongCommit { .. }, [held(), capture(35, None), freeze(40), capture(50, None)]);
}

#[test]
fn a_batch_blames_its_earliest_transfer_at_fault() {
    let closing = || write(30, Act::ClosePeriod(5), legs(1, 2, 0), Links::default(), None);
    let batch = |reasons: [Reason; 2]| {
        let requests = [(50, 999, None), (51, 1, Some(5))].map(|(id, amount, day)| Request {
            id: TransferId { payer: 1, id },
            act: Act::Pay,
            legs: legs(1, 2, amount),
            links: Links { day, ..Links::default() },
        });
        let outcomes =
            reasons.map(|it| Outcome { timestamp: 50, declined: Some(it), blamed: None });
        event([49, 51], Op::Send { requests: requests.into(), answer: Ok(outcomes.into()) })
    };
    passes(&[closing(), batch([Reason::InsufficientFunds, Reason::BatchDeclined])]);
    finds!(WrongDecline { .. }, [closing(), batch([Reason::BatchDeclined, Reason::PeriodClosed])]);
}

#[test]
fn a_hold_that_was_extended_has_not_expired() {
    let extension = || write(40, Act::Adjust { lasts: 500 }, legs(1, 2, 60), of_hold(false), None);
    let capture = |at| write(at, Act::Pay, legs(1, 2, 5), of_hold(true), Some(Reason::HoldExpired));
    let void = |at| ending(at, Act::Void, declined(at, Reason::HoldExpired));
    passes(&[held(), extension(), capture(600), void(610)]);
    finds!(WrongDecline { .. }, [held(), extension(), capture(200)]);
    finds!(WrongDecline { .. }, [held(), extension(), void(200)]);
}

/// A void, or a capture with no id, of [`held`].
fn ending(at: u64, act: Act, answer: Result<Outcome, Failure>) -> Event {
    let (id, _) = of_hold(true).captures.unwrap();
    let legs = legs(1, 2, if act == Act::Void { 0 } else { 60 });
    event([at - 1, at + 1], Op::Act { id, act, legs, answer })
}

#[test]
fn a_declines_reason_never_changes() {
    let void = |at, reason| ending(at, Act::Void, declined(200, reason));
    let first = || void(200, Reason::HoldExpired);
    passes(&[held(), first(), void(300, Reason::HoldExpired)]);
    finds!(TwoOutcomes { .. }, [held(), first(), void(300, Reason::HoldCaptured)]);
}

#[test]
fn a_capture_that_was_a_conflict_is_not_declined_when_it_is_sent_again() {
    let expired = || ending(200, Act::Capture, declined(200, Reason::HoldExpired));
    passes(&[held(), expired()]);
    let conflict = ending(150, Act::Capture, Err(Failure::Conflict));
    finds!(FalseConflict { .. }, [held(), conflict, expired()]);
}

#[test]
fn a_named_capture_is_not_invalid_for_its_amount() {
    let invalid = |legs| {
        let id = TransferId { payer: 1, id: 40 };
        event(
            [39, 41],
            Op::Invalid(Request { id, act: Act::Pay, legs, links: of_hold(true) }.into()),
        )
    };
    passes(&[held(), invalid(legs(2, 1, 5)), invalid(legs(1, MINT, 5))]);
    finds!(WronglyInvalid { .. }, [held(), invalid(legs(1, 2, 61))]);
}
