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
