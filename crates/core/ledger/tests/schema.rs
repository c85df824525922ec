//! The ledger's rules, and that nothing gets past them.

use std::sync::Arc;

use proptest::prelude::*;
use tally_ledger::*;
use tally_types::*;

fn transfer(legs: &[(u64, i64)]) -> Result<Transfer, Invalid> {
    let legs = legs.iter().map(|&(account, amount)| Leg::new(AccountId(account), amount));
    Transfer::new(TransferId::new("t")?, legs)
}

fn euros(account: u64, amount: i64) -> Leg {
    Leg { account: AccountId(account), amount, currency: "EUR".parse().unwrap() }
}

fn transaction(transfer: &Transfer) -> Transaction {
    let Request::Data(DataRequest::Commit(transaction)) = transfer.request() else {
        panic!("not a commit")
    };
    Arc::unwrap_or_clone(transaction)
}

fn record(transfer: &Transfer, outcome: Outcome) -> Response {
    let (timestamp, memo) = (Timestamp(9), transaction(transfer).memo);
    Response::Record(Some(Record {
        timestamp,
        attempt: Attempt { began: timestamp, incarnation: 7 },
        outcome,
        memo,
    }))
}

#[test]
fn a_bad_transfer_names_the_field_at_fault() {
    let too_many: Vec<_> = (0..4097).map(|i| (i, if i == 0 { -4096 } else { 1 })).collect();
    let cases: [(&[(u64, i64)], &str); 7] = [
        (&[(1, -5)], "legs"),
        (&too_many, "legs"),
        (&[(1, -5), (2, 4)], "legs"),
        (&[(1, i64::MIN), (2, i64::MIN)], "legs"),
        (&[(1, -5), (1, 5)], "legs[1].account"),
        (&[(1, i64::MIN), (1, -1), (2, i64::MAX), (3, 2)], "legs[1].account"),
        (&[(1, i64::MAX), (2, i64::MIN), (1, 1)], "legs[2].account"),
    ];
    for (legs, field) in cases {
        assert_eq!(transfer(legs).unwrap_err().field, field);
    }
    assert!(transfer(&[(1, i64::MIN), (2, i64::MAX), (3, 1)]).is_ok());
    let lengths = [0, 1, 128, 129].map(|length| TransferId::new(&"x".repeat(length)).is_ok());
    assert_eq!(lengths, [false, true, true, false]);
}

#[test]
fn each_currency_must_balance_by_itself() {
    let id = TransferId::new("fx").unwrap();
    let dollars = [Leg::new(AccountId(1), -5), Leg::new(AccountId(2), 5)];
    assert!(Transfer::new(id.clone(), [dollars[0], euros(2, 5)]).is_err());

    let exchange = Transfer::new(id.clone(), [dollars[0], euros(3, -4), dollars[1], euros(4, 4)]);
    let exchange = exchange.unwrap().with_metadata("rate 0.8").unwrap();
    assert_eq!(admit(&exchange.request()), Ok(()));
    let found = Transfer::found(&id, record(&exchange, Outcome::Committed));
    assert_eq!(found.unwrap().unwrap().0, exchange);
}

#[test]
fn a_reused_id_conflicts_only_if_the_legs_differ() {
    let first = transfer(&[(1, -5), (2, 5)]).unwrap();
    let answer = record(&first, Outcome::Committed);
    let annotated = first.with_metadata("again").unwrap();
    assert_eq!(annotated.receipt(answer.clone()).unwrap().status, Status::Committed);
    assert_eq!(
        transfer(&[(1, -6), (2, 6)]).unwrap().receipt(answer),
        Err(Error::IdConflict(Difference::Legs))
    );
}

#[test]
fn refusals_become_reasons() {
    let transfer = transfer(&[(1, -5), (2, 5)]).unwrap();
    let mismatch = |value: &[u8]| Refusal::Mismatch { value: Value::new(value), minimum: 0 };
    for (why, reason) in [
        (Refusal::Absent, Reason::UnknownAccount),
        (Refusal::BelowMinimum, Reason::InsufficientFunds),
        (Refusal::Overflow, Reason::Overflow),
        (mismatch(b"EUR\x00"), Reason::CurrencyMismatch),
        (mismatch(b"USD\x01"), Reason::AccountFrozen),
        (mismatch(b"USD\x02"), Reason::AccountClosed),
    ] {
        let receipt = transfer.receipt(record(&transfer, Outcome::Refused { op: 1, why }));
        assert_eq!(receipt.unwrap().status, Status::Declined { account: AccountId(2), reason });
    }
}

#[test]
fn opening_again_succeeds_only_with_the_same_settings() {
    let found = |value: &[u8], minimum| {
        let refusal = Some(Refusal::Mismatch { value: Value::new(value), minimum });
        NewAccount::new(AccountId(1)).opened(Response::Written { timestamp: Timestamp(9), refusal })
    };
    assert_eq!(
        found(b"USD\0", 0),
        Ok(Opened { timestamp: Timestamp(9), created: false, state: tally_ledger::State::Open })
    );
    assert_eq!(found(b"EUR\0", 0), Err(Error::IdConflict(Difference::Currency)));
    assert_eq!(found(b"USD\0", i64::MIN), Err(Error::IdConflict(Difference::AllowNegative)));
}

#[test]
fn a_tampered_transfer_is_not_admitted() {
    let honest = transaction(&transfer(&[(1, -5), (2, 5)]).unwrap());
    assert_eq!(admit(&DataRequest::Commit(honest.clone().into()).into()), Ok(()));
    let tricks: [fn(&mut Transaction); 7] = [
        |t| t.ops[1].action = Action::Add(6),
        |t| t.ops[1].expect = Expect::Anything,
        |t| t.ops.truncate(1),
        |t| t.ops.push(Op { key: keys::account(AccountId(3)), ..t.ops[1].clone() }),
        |t| t.id = keys::transfer(AccountId(2), &TransferId::new("t").unwrap()),
        |t| t.id = keys::account(AccountId(1)),
        |t| t.memo = Value::default(),
    ];
    for (index, trick) in tricks.iter().enumerate() {
        let mut forged = honest.clone();
        trick(&mut forged);
        assert!(admit(&DataRequest::Commit(forged.into()).into()).is_err(), "trick {index}");
    }
}

#[test]
fn the_only_lone_write_is_an_opening_and_the_rest_is_for_nodes() {
    let Request::Data(DataRequest::Write(opening)) = NewAccount::new(AccountId(1)).request() else {
        panic!()
    };
    let opening = *opening;
    assert_eq!(admit(&DataRequest::Write(Box::new(opening.clone())).into()), Ok(()));
    let overdraft = Action::Put { value: Value::new(b"USD\0"), minimum: -1 };
    let (key, attempt) = (opening.key.clone(), Attempt { began: Timestamp(1), incarnation: 7 });
    for request in [
        DataRequest::Write(Box::new(Op { expect: Expect::Anything, ..opening.clone() })).into(),
        DataRequest::Write(Box::new(Op { action: Action::Add(5), ..opening.clone() })).into(),
        DataRequest::Write(Box::new(Op { action: overdraft, ..opening.clone() })).into(),
        DataRequest::Write(Box::new(Op { key: Key::new(&[0, 1]), ..opening.clone() })).into(),
        ProtocolRequest::Prepare { id: key.clone(), attempt, ranked: opening.into() }.into(),
        ProtocolRequest::Resolve { key: key.clone(), attempt, decision: Decision::Abort }.into(),
        DataRequest::History { key, when: When::Now, limit: u32::MAX }.into(),
        DataRequest::Read { key: Key::new(&[0, 1]), when: When::Now }.into(),
        Request::Directory(DirectoryRequest::Order(Order::Split(Position::first()), None).into()),
    ] {
        assert!(admit(&request).is_err(), "{request:?}");
    }
}

#[test]
fn a_bound_shows_as_the_first_balance_behind_it() {
    let (seven, last) = (AccountId(7), AccountId(u64::MAX));
    let record = keys::transfer(seven, &TransferId::new("t").unwrap());
    for (position, shown) in [
        (Position::first(), Some(0)),
        (keys::start_of(seven), Some(7)),
        (Position::of(record), Some(7)),
        (Position::of(keys::account(seven)), Some(7)),
        (Position { key: keys::account(seven), at: Timestamp(5) }, Some(8)),
        (Position { key: keys::account(last), at: Timestamp(5) }, None),
        (Position::last(), None),
    ] {
        assert_eq!(keys::first_account_from(&position), shown.map(AccountId), "{position:?}");
    }
}

proptest! {
    #[test]
    fn no_damaged_message_that_is_admitted_unbalances_the_books(
        damage in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 1..4),
    ) {
        let mut bytes = wire::encode(&transfer(&[(1, -300), (2, 100), (3, 200)]).unwrap().request());
        for (index, byte) in damage {
            *index.get_mut(&mut bytes) = byte;
        }
        if let Ok(request @ Request::Data(DataRequest::Commit(transaction))) = &wire::decode(&bytes)
            && admit(request).is_ok()
        {
            let amounts = transaction.ops.iter().map(|op| match op.action {
                Action::Add(amount) => i128::from(amount),
                _ => panic!("a leg that is not an addition"),
            });
            prop_assert_eq!(amounts.sum::<i128>(), 0);
        }
    }
}

#[test]
fn a_restore_may_not_put_a_version_where_a_record_lies() {
    use tally_types::{Contents, Head, Item, Position, RangeRequest, Restore, Version};
    let load = |written| {
        let (key, head) = (keys::account(AccountId(1)), Head { written, row: None });
        let items = vec![Item::Version(key.clone(), Version::new(head, 0, None))];
        let layer = Contents::Loading { layer: 1, backup: Timestamp(9), chain: 1 };
        admit(&RangeRequest::Restore(Restore::Load(Position::of(key), layer, items).into()).into())
    };
    assert_eq!(load(Timestamp(5)), Ok(()));
    assert!(load(Timestamp::MAX).is_err());
}
