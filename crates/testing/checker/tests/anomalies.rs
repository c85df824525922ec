//! Each test tells a short story that passes, then plants one anomaly in it. Every story is checked twice:
//! in memory, and shared among machines.

use tally_checker::{Failure::*, Violation::*, *};

const MINT: u64 = 9;

fn event([start, end]: [u64; 2], op: Op) -> Event {
    Event { start, end, op }
}

fn open(account: u64, answer: Result<Opened, Failure>) -> Event {
    let terms = Terms { allow_negative: account == MINT, ..Terms::default() };
    event([0, 5], Op::Open { account, terms, answer })
}

fn legs(from: u64, to: u64, amount: i64) -> Legs {
    let leg = |account, amount| Leg { account, amount, currency: Currency::USD };
    [leg(from, -amount), leg(to, amount)].into_iter().collect()
}

fn committed(timestamp: u64) -> Result<Outcome, Failure> {
    Ok(Outcome { timestamp, declined: None, blamed: None })
}

fn declined(timestamp: u64, reason: Reason) -> Result<Outcome, Failure> {
    Ok(Outcome { timestamp, declined: Some(reason), blamed: None })
}

fn send(span: [u64; 2], id: u64, legs: Legs, answer: Result<Outcome, Failure>) -> Event {
    event(span, Op::Transfer { id: TransferId { payer: legs[0].account, id }, legs, answer })
}

/// Account 1 pays account 2, as transfer 1.
fn pay(span: [u64; 2], amount: i64, answer: Result<Outcome, Failure>) -> Event {
    send(span, 1, legs(1, 2, amount), answer)
}

fn look_up(span: [u64; 2], answer: Option<Outcome>) -> Event {
    event(span, Op::Lookup { id: TransferId { payer: 1, id: 1 }, legs: Legs::new(), answer })
}

fn read(span: [u64; 2], when: When, timestamp: u64, account: u64, balance: Option<i64>) -> Event {
    event(span, Op::Read { when, timestamp, balances: [(account, balance)].into() })
}

fn past(timestamp: u64, account: u64, balance: Option<i64>) -> Event {
    read([900, 901], When::At(timestamp), timestamp, account, balance)
}

fn audit(timestamp: u64, accounts: u64, total: i128) -> Event {
    let totals = vec![(Currency::USD, total)];
    event([900, 901], Op::Audit { when: When::At(timestamp), timestamp, accounts, totals })
}

/// Checks `events` on books where account 1 was given 100 at timestamp 15, and account 2 is empty.
fn report(events: &[Event]) -> Report {
    let opens = [1, 2, MINT].map(|account| open(account, Ok(Opened::Created(3))));
    let funding = send([10, 20], 0, legs(MINT, 1, 100), committed(15));
    check(opens.into_iter().chain([funding]).chain(events.iter().cloned()))
}

fn check(history: impl IntoIterator<Item = Event>) -> Report {
    machines::assert_same_verdict(&Vec::from_iter(history), 3)
}

#[track_caller]
fn passes(events: &[Event]) {
    let report = report(events);
    assert!(report.passed(), "{report}");
}

macro_rules! finds {
    ($violation:pat, $events:expr) => {
        let report = report(&$events);
        assert!(!report.passed() && matches!(report.violations[..], [$violation]), "{report}");
    };
}

#[path = "common/machines.rs"]
mod machines;

#[path = "anomalies/cards.rs"]
mod cards;
#[path = "anomalies/declines.rs"]
mod declines;

#[test]
fn a_read_shows_exactly_the_commits_at_or_before_it() {
    let paid = pay([30, 40], 7, committed(35));
    passes(&[paid.clone(), past(34, 2, Some(0)), past(35, 2, Some(7)), past(2, 2, None)]);
    finds!(WrongBalance { .. }, [paid.clone(), past(34, 2, Some(7))]);
    finds!(WrongBalance { .. }, [paid.clone(), past(35, 2, Some(0))]);
    finds!(WrongMoment { .. }, [paid, read([50, 60], When::At(36), 34, 2, Some(0))]);
}

#[test]
fn a_torn_snapshot_is_caught_in_its_second_account() {
    let balances = [(1, Some(93)), (2, Some(0))].into_iter().collect();
    let torn = event([50, 60], Op::Read { when: When::Strong, timestamp: 55, balances });
    finds!(WrongBalance { account: 2, .. }, [pay([30, 40], 7, committed(35)), torn]);
}

#[test]
fn a_transfer_lost_whole_balances_but_is_caught() {
    let closing = read([90, 99], When::Closing, 95, 1, Some(100));
    let history = [pay([30, 40], 7, committed(35)), audit(95, 3, 0), closing];
    finds!(Lost { .. }, history);
    assert_eq!(report(&history).broken(Promise::Durability), 1);
}

#[test]
fn no_account_is_overdrawn_even_for_a_moment() {
    let refill = |at| send([30, 40], 2, legs(MINT, 1, 50), committed(at));
    passes(&[pay([30, 40], 150, committed(35)), refill(34)]);
    finds!(WrongCommit { account: 1, .. }, [pay([30, 40], 150, committed(35)), refill(36)]);
}

#[test]
fn a_commit_needs_its_accounts_and_their_currency() {
    finds!(WrongCommit { account: 5, .. }, [send([30, 40], 1, legs(1, 5, 1), committed(35))]);
    let mut euros = legs(1, 2, 1);
    euros[1].currency = Currency::new("EUR");
    passes(&[send([30, 40], 1, euros.clone(), declined(35, Reason::CurrencyMismatch))]);
    finds!(WrongCommit { account: 2, .. }, [send([30, 40], 1, euros, committed(35))]);
}

#[test]
fn a_decline_is_true_at_its_timestamp_for_its_reason() {
    let poor = |at| declined(at, Reason::InsufficientFunds);
    passes(&[pay([30, 40], 101, poor(35))]);
    let blaming = |account| poor(35).map(|outcome| Outcome { blamed: Some(account), ..outcome });
    passes(&[pay([30, 40], 101, blaming(1))]);
    finds!(WrongDecline { .. }, [pay([30, 40], 101, blaming(2))]);
    passes(&[pay([10, 40], 100, poor(14))]);
    finds!(WrongDecline { .. }, [pay([10, 40], 100, poor(16))]);
    finds!(WrongDecline { .. }, [pay([30, 40], 101, declined(35, Reason::UnknownAccount))]);
    passes(&[send([30, 40], 1, legs(MINT, 1, i64::MAX), declined(35, Reason::Overflow))]);
    finds!(WrongDecline { .. }, [pay([30, 40], 1, declined(35, Reason::Overflow))]);
}

#[test]
fn an_identity_keeps_its_first_outcome_and_pays_once() {
    let first = pay([30, 40], 7, committed(35));
    passes(&[first.clone(), pay([50, 60], 7, committed(35)), past(70, 2, Some(7))]);
    finds!(TwoOutcomes { .. }, [first.clone(), pay([50, 60], 7, committed(55))]);
    finds!(WrongBalance { .. }, [first.clone(), first, past(70, 2, Some(14))]);
}

#[test]
fn only_other_legs_conflict() {
    let first = pay([30, 40], 7, committed(35));
    passes(&[first.clone(), pay([50, 60], 8, Err(Conflict))]);
    finds!(TwoBodies { .. }, [first.clone(), pay([50, 60], 8, committed(35))]);
    finds!(FalseConflict { .. }, [first, pay([50, 60], 7, Err(Conflict))]);
    finds!(FalseConflict { .. }, [pay([50, 60], 7, Err(Conflict))]);
}

#[test]
fn a_refused_request_never_takes_effect() {
    let (refused, found) = (pay([30, 40], 7, Err(Refused)), look_up([50, 60], committed(35).ok()));
    passes(&[refused.clone(), pay([50, 60], 7, committed(55))]);
    finds!(RefusedButDone { .. }, [refused.clone(), found.clone()]);
    finds!(WrongBalance { .. }, [refused.clone(), past(70, 2, Some(7))]);
    // The retry reveals a timestamp from before it began, and only the refused copy was there.
    let between = send([41, 49], 2, legs(1, 2, 1), committed(45));
    finds!(OutOfOrder { .. }, [refused, between, pay([50, 60], 7, committed(35))]);
    finds!(NeverSent { .. }, [found]);
}

#[test]
fn an_unknown_outcome_must_be_settled_and_then_counts() {
    let lost = pay([30, 40], 7, Err(Unknown));
    passes(&[lost.clone(), look_up([50, 60], committed(35).ok()), past(45, 2, Some(7))]);
    passes(&[lost.clone(), pay([50, 60], 7, committed(35)), past(45, 2, Some(7))]);
    passes(&[lost.clone(), look_up([50, 60], None), past(45, 2, Some(0))]);
    finds!(WrongBalance { .. }, [lost.clone(), look_up([50, 60], None), past(45, 2, Some(7))]);

    let unsettled = report(&[lost, past(45, 2, Some(7))]);
    assert!(!unsettled.passed() && unsettled.violations.is_empty(), "{unsettled}");
}

#[test]
fn a_look_up_finds_what_was_acknowledged_or_seen() {
    passes(&[pay([30, 40], 7, committed(35)), look_up([39, 60], None)]);
    finds!(Forgotten { .. }, [pay([30, 40], 7, committed(35)), look_up([41, 60], None)]);
    let seen = read([36, 38], When::Strong, 37, 2, Some(7));
    finds!(OutOfOrder { .. }, [pay([30, 40], 7, committed(35)), seen, look_up([39, 60], None)]);
}

#[test]
fn what_starts_after_an_acknowledgement_is_stamped_after_it() {
    let first = pay([30, 40], 7, committed(45));
    let second = |start, at| send([start, 60], 2, legs(1, 2, 1), committed(at));
    passes(&[first.clone(), second(39, 44)]);
    finds!(OutOfOrder { .. }, [first.clone(), second(41, 44)]);
    finds!(OutOfOrder { .. }, [first.clone(), second(41, 45)]);
    finds!(OutOfOrder { .. }, [first.clone(), read([41, 60], When::Strong, 44, 2, Some(0))]);
    passes(&[first.clone(), read([49, 60], When::Within(10), 44, 2, Some(0))]);
    finds!(OutOfOrder { .. }, [first, read([51, 60], When::Within(10), 44, 2, Some(0))]);
}

#[test]
fn a_read_vouches_for_what_it_saw_but_not_for_its_own_timestamp() {
    let slow = pay([30, 90], 7, committed(45));
    let later = read([41, 43], When::Strong, 44, 1, Some(100));
    passes(&[slow.clone(), read([35, 40], When::Strong, 48, MINT, Some(-100)), later.clone()]);
    finds!(OutOfOrder { .. }, [slow, read([35, 40], When::Strong, 48, 2, Some(7)), later]);
}

#[test]
fn a_statement_has_every_entry_and_no_other() {
    let entry = |payer, id, amount, balance, timestamp| Entry {
        transfer: TransferId { payer, id },
        amount,
        balance,
        timestamp,
    };
    let [c, b, a] =
        [entry(1, 2, -3, 90, 55), entry(1, 1, -7, 93, 35), entry(MINT, 0, 100, 100, 15)];
    let with = |entries: &[Entry], complete| {
        let (when, entries) = (When::Strong, entries.to_vec());
        let statement = Op::Statement { account: 1, when, timestamp: 75, entries, complete };
        let third = send([50, 60], 2, legs(1, 2, 3), committed(55));
        [pay([30, 40], 7, committed(35)), third, event([70, 80], statement)]
    };
    passes(&with(&[c, b, a], true));
    passes(&with(&[c, b], false));
    finds!(WrongEntry { .. }, with(&[c, b], true));
    finds!(WrongEntry { .. }, with(&[c, a], true));
    finds!(WrongEntry { .. }, with(&[b, a], true));
    finds!(WrongEntry { .. }, with(&[c, b, b, a], true));
    finds!(WrongEntry { .. }, with(&[c, Entry { balance: 94, ..b }, a], true));
}

#[test]
fn an_audit_balances_and_counts_every_account_once() {
    passes(&[audit(2, 0, 0), audit(3, 3, 0)]);
    finds!(Unbalanced { .. }, [audit(50, 3, 1)]);
    finds!(WrongCount { .. }, [audit(50, 2, 0)]);
    finds!(WrongCount { .. }, [audit(50, 4, 0)]);
    let count = |timestamp, accounts| event([0, 0], Op::Untouched { timestamp, accounts });
    passes(&[count(10, 5), audit(50, 9, 0), count(90, 7)]);
    finds!(WrongCount { .. }, [count(10, 5), audit(90, 9, 0), count(90, 7)]);
}

#[test]
fn accounts_neither_vanish_nor_appear() {
    finds!(MissingAccount { .. }, [past(50, 2, None)]);
    finds!(PhantomAccount { .. }, [open(5, Err(Refused)), past(50, 5, Some(0))]);
    finds!(OpenedTwice { .. }, [open(2, Ok(Opened::Created(4)))]);
    finds!(PhantomAccount { .. }, [past(3, 5, Some(0)), open(5, Err(Conflict))]);
}

#[test]
fn an_open_of_unknown_fate_may_happen_at_any_time_but_only_once() {
    let lost = open(5, Err(Unknown));
    passes(&[
        lost.clone(),
        past(40, 5, None),
        audit(45, 3, 0),
        audit(46, 4, 0),
        past(50, 5, Some(0)),
    ]);
    finds!(MissingAccount { .. }, [lost.clone(), past(40, 5, Some(0)), past(50, 5, None)]);
    finds!(WrongCount { .. }, [lost, open(5, Ok(Opened::Existed(40))), audit(45, 3, 0)]);
}

#[test]
fn a_history_may_start_from_a_baseline() {
    let accounts = vec![(1, Terms::default(), 100), (2, Terms::default(), 5)];
    let run = |last: Event| {
        let baseline = event([0, 0], Op::Baseline { timestamp: 20, accounts: accounts.clone() });
        let old = send([50, 60], 7, legs(1, 2, 5), committed(10));
        check([baseline, old, pay([30, 40], 7, committed(35)), last]).passed()
    };
    assert!(run(past(50, 2, Some(12))));
    assert!(run(past(5, 2, Some(0))));
    assert!(!run(past(50, 2, Some(7))));
    assert!(!run(read([50, 60], When::Strong, 5, 2, Some(0))));
}

/// Account 1 does something with the id 5, and is answered at once.
fn act(at: u64, act: Act, amount: i64, declined: Option<Reason>) -> Event {
    let (id, answer) =
        (TransferId { payer: 1, id: 5 }, Ok(Outcome { timestamp: at, declined, blamed: None }));
    event([at - 1, at + 1], Op::Act { id, act, legs: legs(1, 2, amount), answer })
}

/// Account 1 holds 60 of its 100, from timestamp 30 until 80.
fn held() -> Event {
    act(30, Act::Hold { lasts: 50 }, 60, None)
}

fn pay_at(at: u64, amount: i64, declined: Option<Reason>) -> Event {
    pay([at - 1, at + 1], amount, Ok(Outcome { timestamp: at, declined, blamed: None }))
}

fn seen(at: u64, fact: Fact) -> Event {
    event([900, 901], Op::Seen { when: When::At(at), timestamp: at, fact })
}

fn available(available: i64) -> Fact {
    Fact::AccountStatus { account: 1, available, credit_limit: 0, state: State::Open }
}

#[test]
fn a_hold_ends_at_most_once() {
    let (captured, beaten) = (act(40, Act::Capture, 25, None), Some(Reason::HoldCaptured));
    passes(&[held(), captured.clone(), act(50, Act::Void, 0, beaten), past(50, 2, Some(25))]);
    finds!(WrongEnding { .. }, [held(), captured.clone(), act(50, Act::Void, 0, None)]);
    finds!(WrongEnding { .. }, [held(), act(35, Act::Void, 0, None), captured.clone()]);
    finds!(TwoOutcomes { .. }, [held(), captured.clone(), act(50, Act::Capture, 25, None)]);
    finds!(WrongDecline { .. }, [held(), act(35, Act::Void, 0, beaten), captured.clone()]);
    finds!(WrongEnding { reason: Reason::UnknownHold, .. }, [captured]);
}

#[test]
fn a_hold_is_captured_only_before_it_expires() {
    let expired = Some(Reason::HoldExpired);
    passes(&[held(), act(79, Act::Capture, 60, None)]);
    passes(&[held(), act(80, Act::Capture, 60, expired)]);
    finds!(WrongEnding { .. }, [held(), act(80, Act::Capture, 60, None)]);
    finds!(WrongDecline { .. }, [held(), act(79, Act::Capture, 60, expired)]);
}

#[test]
fn what_is_held_is_not_spent_and_no_more_is_captured() {
    let short = Some(Reason::InsufficientFunds);
    passes(&[held(), pay_at(79, 41, short)]);
    passes(&[held(), pay_at(80, 100, None)]);
    finds!(WrongCommit { .. }, [held(), pay_at(79, 41, None)]);
    finds!(WrongCommit { .. }, [pay_at(25, 41, None), held()]);
    finds!(WrongDecline { .. }, [held(), pay_at(80, 100, short)]);
    let greedy = report(&[held(), act(40, Act::Capture, 61, None)]);
    assert!(matches!(greedy.violations[..], [Overcaptured { .. }, ..]), "{greedy}");
}

#[test]
fn every_snapshot_agrees_about_an_expiry() {
    let stage = |stage| Fact::Hold { id: TransferId { payer: 1, id: 5 }, stage };
    passes(&[held(), seen(79, available(40)), seen(80, available(100)), seen(29, stage(None))]);
    finds!(WrongFact { .. }, [held(), seen(79, available(100))]);
    finds!(WrongFact { .. }, [held(), seen(80, stage(Some(Stage::Held)))]);

    // One read saw the expiry, and one that started later did not.
    let strong = |span, at, fact| event(span, Op::Seen { when: When::Strong, timestamp: at, fact });
    let reads = [strong([60, 65], 85, available(100)), strong([70, 75], 78, available(40))];
    finds!(OutOfOrder { .. }, [&[held()], &reads[..]].concat());
}

#[test]
fn a_frozen_or_closed_account_moves_nothing() {
    let (freeze, frozen) = (act(30, Act::Freeze, 0, None), Some(Reason::AccountFrozen));
    passes(&[freeze.clone(), pay_at(40, 1, frozen)]);
    finds!(
        WrongCommit { reason: Reason::AccountFrozen, .. },
        [freeze.clone(), pay_at(40, 1, None)]
    );
    finds!(WrongDecline { .. }, [pay_at(25, 1, frozen), freeze]);
    finds!(
        WrongCommit { .. },
        [held(), act(35, Act::Freeze, 0, None), act(40, Act::Capture, 1, None)]
    );

    let close = act(40, Act::Close, 0, None);
    passes(&[pay_at(30, 100, None), close.clone()]);
    finds!(WrongCommit { reason: Reason::AccountNotEmpty, .. }, [pay_at(30, 99, None), close]);
}

#[test]
fn a_credit_limit_counts_from_its_timestamp() {
    passes(&[act(30, Act::Limit(10), 0, None), pay_at(40, 110, None)]);
    finds!(WrongCommit { .. }, [act(30, Act::Limit(10), 0, None), pay_at(40, 111, None)]);
    finds!(WrongCommit { .. }, [pay_at(30, 110, None), act(40, Act::Limit(10), 0, None)]);
}

#[test]
fn the_feed_must_equal_the_history() {
    let paid = |at, id, amount| {
        let id = TransferId { payer: 1, id };
        (at, Change::Act { id, act: Act::Pay, legs: legs(1, 2, amount) })
    };
    let opened = |at| (at, Change::Open { account: 7, terms: Terms::default() });
    let page = |(after, through), accounts, is_strong, changes: &[(u64, Change)]| {
        let page = FeedPage { after, through, accounts, is_strong, changes: changes.to_vec() };
        event([900, 901], Op::Feed(Box::new(page)))
    };
    let found = |page: Event| {
        let story = [
            pay([30, 40], 5, committed(35)),
            send([41, 44], 2, legs(1, 2, 500), declined(42, Reason::InsufficientFunds)),
            send([45, 55], 3, legs(1, 2, 6), committed(50)),
            open(7, Err(Unknown)),
            past(58, 7, Some(0)),
            page,
        ];
        report(&story).violations
    };
    let whole = |changes: &[_]| found(page((20, 60), (0, u64::MAX), true, changes));
    let (first, second) = (paid(35, 1, 5), paid(50, 3, 6));
    assert_eq!(whole(&[first.clone(), second.clone(), opened(57)]), []);
    assert_eq!(found(page((35, 49), (0, 9), false, &[])), []);
    assert_eq!(found(page((20, 60), (2, 6), true, &[])), []);

    assert!(matches!(whole(&[second.clone(), opened(57)])[..], [NotFed { at: 35, .. }]));
    assert!(matches!(whole(&[second.clone(), first.clone()])[..], [DisorderlyFeed { .. }]));
    let with = |more| {
        let mut changes = [first.clone(), second.clone(), opened(57), more];
        changes.sort_by_key(|(at, _)| *at);
        whole(&changes)
    };
    assert!(matches!(with(first.clone())[..], [WronglyFed { at: 35, .. }]));
    assert!(matches!(with(paid(42, 2, 500))[..], [WronglyFed { at: 42, .. }]));
    assert!(matches!(with(opened(60))[..], [WronglyFed { at: 60, .. }]));
    assert!(matches!(with(paid(61, 4, 1))[..], [DisorderlyFeed { .. }]));
    let altered = whole(&[first.clone(), paid(50, 3, 7), opened(57)]);
    assert!(matches!(altered[..], [NotFed { at: 50, .. }, WronglyFed { at: 50, .. }]));
    let stale = found(page((20, 49), (0, 9), true, &[first]));
    assert!(matches!(stale[..], [OutOfOrder { at: 50, .. }, ..]));
}

fn request(id: u64, from: u64, to: u64, amount: i64) -> Request {
    let (id, links) = (TransferId { payer: from, id }, Links::default());
    Request { id, act: Act::Pay, legs: legs(from, to, amount), links }
}

/// Sends requests together, and is answered at once.
fn send_all(at: u64, sent: &[(Request, Option<Reason>)]) -> Event {
    let outcomes = sent.iter().map(|it| Outcome { timestamp: at, declined: it.1, blamed: None });
    let requests = sent.iter().map(|it| it.0.clone()).collect();
    event([at - 1, at + 1], Op::Send { requests, answer: Ok(outcomes.collect()) })
}

#[test]
fn a_reference_belongs_to_the_first_transfer_that_commits_with_it() {
    let links = Links { reference: Some(7), ..Links::default() };
    let order =
        |at, id, declined| send_all(at, &[(Request { links, ..request(id, 1, 2, 1) }, declined)]);
    let (first, taken) = (TransferId { payer: 1, id: 1 }, Some(Reason::ReferenceTaken));
    let owner = |at, owner| seen(at, Fact::Reference { digest: 7, owner });
    passes(&[order(30, 1, None), order(40, 2, taken), owner(29, None), owner(30, Some(first))]);
    finds!(ReferenceReused { .. }, [order(30, 1, None), order(40, 2, None)]);
    finds!(WrongDecline { .. }, [order(40, 2, taken)]);
    finds!(WrongFact { .. }, [order(30, 1, None), owner(50, None)]);
    finds!(TwoBodies { .. }, [order(30, 1, None), pay([50, 60], 1, committed(30))]);
}

#[test]
fn a_read_of_a_reference_vouches_for_its_owner_and_for_nothing_later() {
    let links = Links { reference: Some(7), ..Links::default() };
    let order = Request { links, ..request(1, 1, 2, 1) };
    let answer = committed(50).map(|outcome| vec![outcome]);
    let sent = event([25, 90], Op::Send { requests: vec![order.clone()], answer });
    let fact = Fact::Reference { digest: 7, owner: Some(order.id) };
    let found = event([30, 40], Op::Seen { when: When::Strong, timestamp: 70, fact });
    let begun_later = |at| send([45, 95], 1, legs(MINT, 1, 1), committed(at));
    passes(&[sent.clone(), found.clone(), begun_later(60)]);
    finds!(OutOfOrder { .. }, [sent, found, begun_later(48)]);
}

#[test]
fn reversals_stay_within_their_original() {
    let links = Links { reverses: Some(TransferId { payer: MINT, id: 0 }), ..Links::default() };
    let back = |id, amount| Request { links, ..request(id, 1, MINT, amount) };
    let (beyond, batch) = (Some(Reason::ExceedsOriginal), Some(Reason::BatchDeclined));
    let start = [
        send([21, 23], 1, legs(MINT, 1, 500), committed(22)),
        send_all(30, &[(back(1, 60), None)]),
    ];
    let then = |sent: &[_]| [&start[..], &[send_all(40, sent)]].concat();
    passes(&then(&[(back(2, 40), None)]));
    passes(&then(&[(back(2, 41), beyond)]));
    passes(&then(&[(back(2, 40), batch), (back(3, 1), beyond)]));
    finds!(WrongDecline { .. }, then(&[(back(2, 40), beyond)]));
    let report = report(&then(&[(back(2, 41), None)]));
    assert!(
        matches!(report.violations[..], [Overreversed { .. }, Overreversed { .. }]),
        "{report}"
    );
}

#[test]
fn captures_share_their_hold() {
    let hold = TransferId { payer: 1, id: 5 };
    let parcel = |at, amount, is_final, declined| {
        let links = Links { captures: Some((hold, is_final)), ..Links::default() };
        send_all(at, &[(Request { links, ..request(at, 1, 2, amount) }, declined)])
    };
    let (first, beyond) = (parcel(40, 25, false, None), Some(Reason::ExceedsHold));
    let then = |next| [held(), first.clone(), next];
    passes(&then(parcel(50, 35, false, None)));
    passes(&then(parcel(50, 36, false, beyond)));
    passes(&then(seen(50, available(40))));
    passes(&then(seen(80, available(75))));
    passes(&then(seen(50, Fact::Captures { id: hold, count: 1, taken: 25 })));
    finds!(WrongFact { .. }, then(seen(50, Fact::Captures { id: hold, count: 0, taken: 0 })));
    finds!(WrongDecline { .. }, then(parcel(50, 35, false, beyond)));
    finds!(WrongDecline { .. }, then(parcel(50, 1, false, Some(Reason::TooManyCaptures))));
    finds!(WrongEnding { .. }, [held(), parcel(35, 1, true, None), first.clone()]);
    let report = report(&then(parcel(50, 36, false, None)));
    assert!(
        matches!(report.violations[..], [Overcaptured { .. }, Overcaptured { .. }]),
        "{report}"
    );
}

#[test]
fn an_atomic_batch_has_one_outcome_and_keeps_its_order() {
    let (there, back) = (request(1, 1, 2, 100), request(2, 2, 1, 100));
    let (short, batch) = (Some(Reason::InsufficientFunds), Some(Reason::BatchDeclined));
    let both = |first: &Request, second: &Request, [a, b]: [_; 2]| {
        send_all(30, &[(first.clone(), a), (second.clone(), b)])
    };
    passes(&[both(&there, &back, [None, None]), pay([50, 60], 100, committed(30))]);
    passes(&[both(&back, &there, [short, batch])]);
    finds!(WrongCommit { account: 2, .. }, [both(&back, &there, [None, None])]);
    finds!(WrongDecline { .. }, [both(&there, &back, [batch, short])]);
    finds!(TornBatch { .. }, [both(&there, &back, [None, batch])]);
    finds!(TornBatch { .. }, [both(&back, &there, [batch, batch])]);
    finds!(WrongDecline { .. }, [send_all(30, &[(there.clone(), batch)])]);
    finds!(
        TwoOutcomes { .. },
        [both(&there, &back, [None, None]), pay([50, 60], 100, committed(55))]
    );

    let entry =
        |it: &Request, amount, balance| Entry { transfer: it.id, amount, balance, timestamp: 30 };
    let (credit, debit) = (entry(&there, 100, 100), entry(&back, -100, 0));
    let listing = |entries: &[Entry]| {
        let (when, entries) = (When::At(40), entries.to_vec());
        let statement = Op::Statement { account: 2, when, timestamp: 40, entries, complete: true };
        [both(&there, &back, [None, None]), event([900, 901], statement)]
    };
    passes(&listing(&[debit, credit]));
    finds!(WrongEntry { .. }, listing(&[debit]));
    finds!(WrongEntry { .. }, listing(&[credit, debit]));
}

#[test]
fn an_ordered_batch_has_rising_timestamps() {
    let sequence = |times: [u64; 2]| {
        let timestamps = (1..).zip(times).map(|(id, at)| (TransferId { payer: 1, id }, at));
        [event([20, 60], Op::Sequence { timestamps: timestamps.collect() })]
    };
    passes(&sequence([30, 40]));
    finds!(OutOfSequence { .. }, sequence([40, 30]));
}

/// Transfer 1, in which the mint and one other account each pay 5 to account 3, which does not exist.
fn jointly(span: [u64; 2], other: u64, answer: Result<Outcome, Failure>) -> Event {
    let leg = |account, amount| Leg { account, amount, currency: Currency::USD };
    send(span, 1, [leg(other, -5), leg(MINT, -5), leg(3, 10)].into(), answer)
}

#[test]
fn an_id_is_used_once_for_each_debited_account() {
    let unknown_payee = |timestamp| declined(timestamp, Reason::UnknownAccount);
    let first = || jointly([30, 40], 1, unknown_payee(35));
    passes(&[first(), jointly([50, 60], 2, Err(Conflict))]);
    passes(&[first(), jointly([50, 60], 2, Err(Unknown))]);
    passes(&[first(), send([50, 60], 1, legs(MINT, 2, 5), Err(Conflict))]);
    passes(&[first(), send([50, 60], 1, legs(2, 3, 5), unknown_payee(55))]);
    finds!(IdReused { account: MINT, .. }, [first(), jointly([50, 60], 2, unknown_payee(55))]);
    finds!(IdReused { .. }, [first(), send([50, 60], 1, legs(MINT, 2, 5), committed(55))]);
    finds!(FalseConflict { .. }, [first(), send([50, 60], 1, legs(2, MINT, 5), Err(Conflict))]);
    finds!(FalseConflict { .. }, [jointly([30, 40], 1, Err(Conflict))]);
    let both = report(&[1, 2].map(|other| jointly([30, 40], other, Err(Conflict))));
    assert!(matches!(both.violations[..], [FalseConflict { .. }, FalseConflict { .. }]), "{both}");
}

#[test]
fn a_transfer_is_found_under_each_debited_account() {
    let first = || jointly([30, 40], 1, declined(35, Reason::UnknownAccount));
    let missed = |span, payer| {
        event(span, Op::Lookup { id: TransferId { payer, id: 1 }, legs: Legs::new(), answer: None })
    };
    passes(&[first(), missed([32, 33], MINT), missed([50, 60], 3)]);
    finds!(Forgotten { .. }, [first(), missed([50, 60], MINT)]);
}
