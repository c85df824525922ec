//! Anomalies of adjustments, disputes, forced writes and sweeps.

use super::*;

const HOLD: TransferId = TransferId { payer: 1, id: 30 };

/// A request whose id is the timestamp `at`, at which it commits unless there is a `reason`.
pub fn write(at: u64, act: Act, legs: Legs, links: Links, reason: Option<Reason>) -> Event {
    let request = Request { id: TransferId { payer: legs[0].account, id: at }, act, legs, links };
    let outcome = Outcome { timestamp: at, declined: reason, blamed: None };
    event([at - 1, at + 1], Op::Send { requests: vec![request], answer: Ok(vec![outcome]) })
}

fn fact(timestamp: u64, fact: Fact) -> Event {
    event([900, 901], Op::Seen { when: When::At(timestamp), timestamp, fact })
}

/// Account 1 has 60 held from timestamp 30 until 130.
pub fn held() -> Event {
    write(30, Act::Hold { lasts: 100 }, legs(1, 2, 60), Links::default(), None)
}

pub fn of_hold(is_final: bool) -> Links {
    Links { captures: Some((HOLD, is_final)), ..Links::default() }
}

#[test]
fn an_adjustment_is_judged_as_a_debit_and_binds_later_captures() {
    let adjust =
        |amount, lasts| write(40, Act::Adjust { lasts }, legs(1, 2, amount), of_hold(false), None);
    let capture = |amount, reason| write(200, Act::Pay, legs(1, 2, amount), of_hold(true), reason);
    passes(&[held(), adjust(100, 500), capture(100, None)]);
    finds!(WrongCommit { .. }, [held(), adjust(101, 0)]);
    finds!(
        WrongDecline { .. },
        [held(), adjust(100, 500), capture(100, Some(Reason::ExceedsHold))]
    );
    finds!(WrongDecline { .. }, [held(), adjust(60, 500), capture(60, Some(Reason::HoldExpired))]);
    finds!(WrongEnding { .. }, [held(), adjust(60, 0), capture(60, None)]);
}

#[test]
fn only_a_forced_write_overdraws() {
    let tip = |amount, is_forced, reason| {
        write(
            40,
            Act::Pay,
            legs(1, 2, amount),
            Links { is_over: true, is_forced, ..of_hold(true) },
            reason,
        )
    };
    passes(&[held(), tip(100, false, None)]);
    passes(&[held(), tip(101, true, None), past(40, 1, Some(-1))]);
    finds!(WrongCommit { .. }, [held(), tip(101, false, None)]);
    finds!(WrongDecline { .. }, [held(), tip(100, false, Some(Reason::InsufficientFunds))]);
    finds!(WrongDecline { .. }, [held(), tip(101, true, Some(Reason::InsufficientFunds))]);
}

#[test]
fn a_sweep_leaves_nothing_that_was_available() {
    let sweep = |at| {
        write(
            at,
            Act::Pay,
            legs(1, 2, 999),
            Links { sweeps: Some(false), ..Links::default() },
            None,
        )
    };
    let moved = |at, amount| {
        fact(at, Fact::Swept { id: TransferId { payer: 1, id: at }, amount: Some(amount) })
    };
    passes(&[held(), sweep(129), moved(129, 40)]);
    finds!(WrongFact { .. }, [held(), sweep(130), moved(130, 40)]);
}

#[test]
fn a_dispute_counts_against_its_original_until_it_expires() {
    let back = Links { reverses: Some(TransferId { payer: MINT, id: 25 }), ..Links::default() };
    let sale = || write(25, Act::Pay, legs(MINT, 1, 10), Links::default(), None);
    let dispute = || write(30, Act::Hold { lasts: 100 }, legs(1, MINT, 10), back, None);
    let refund = |at, reason| write(at, Act::Pay, legs(1, MINT, 1), back, reason);
    passes(&[sale(), dispute(), refund(129, Some(Reason::ExceedsOriginal)), refund(135, None)]);
    finds!(WrongDecline { .. }, [sale(), dispute(), refund(130, Some(Reason::ExceedsOriginal))]);
    assert!(matches!(
        report(&[sale(), dispute(), refund(129, None)]).violations[..],
        [Overreversed { .. }, ..]
    ));
}
