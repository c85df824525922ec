//! What may be captured, and that no forged step of a hold or change gets past the rules.

use std::{sync::Arc, time::Duration};

use proptest::prelude::*;
use tally_ledger::*;
use tally_types::*;

fn legs(legs: &[(u64, i64)]) -> Vec<Leg> {
    legs.iter().map(|&(account, amount)| Leg::new(AccountId(account), amount)).collect()
}

/// Accounts 1 and 2 are to pay account 3, with a fee to account 4.
fn placed() -> Placed {
    let held = legs(&[(1, -70), (2, -30), (3, 95), (4, 5)]);
    let transfer = Transfer::new(TransferId::new("h").unwrap(), held).unwrap();
    let hold = Hold::new(transfer, Duration::from_secs(1)).unwrap();
    Placed {
        hold,
        receipt: Receipt {
            payer: AccountId(1),
            timestamp: Timestamp(9),
            status: Status::Committed,
            swept: None,
        },
    }
}

fn capture(taken: &[(u64, i64)]) -> Result<HoldEnding, Invalid> {
    placed().capture(&Portion::Legs(legs(taken)))
}

fn change(change: Change) -> Request {
    let row = Row::new(Value::new(b"USD\0"), 0, 0);
    let account = Account::from_row(AccountId(1), &row, Timestamp::ZERO).unwrap();
    Amendment::new(&account, TransferId::new("c").unwrap(), change).unwrap().request()
}

fn requests() -> Vec<Request> {
    let ends = [capture(&[(1, -50), (4, 5), (3, 45)]).unwrap(), placed().void()];
    let changes = [Change::Close, Change::CreditLimit(5), Change::Metadata("m".into())];
    let rest = ends.iter().map(HoldEnding::request).chain(changes.map(change));
    rest.chain([placed().hold.request()]).collect()
}

fn transaction(request: Request) -> Transaction {
    let Request::Data(DataRequest::Commit(transaction)) = request else { panic!("not a commit") };
    Arc::unwrap_or_clone(transaction)
}

#[test]
fn a_capture_takes_no_more_than_was_held_on_any_leg() {
    let cases: [(&[(u64, i64)], &str); 6] = [
        (&[(1, -71), (3, 71)], "legs[0].amount"),
        (&[(1, -6), (4, 6)], "legs[1].amount"),
        (&[(1, -5), (2, 5)], "legs[1].amount"),
        (&[(1, -5), (5, 5)], "legs[1]"),
        (&[], "legs"),
        (&[(1, -5), (3, 4)], "legs"),
    ];
    for (taken, field) in cases {
        assert_eq!(capture(taken).unwrap_err().field, field);
    }
    assert_eq!(placed().capture(&Portion::Amount(5)).unwrap_err().field, "amount");
}

#[test]
fn a_capture_of_too_much_is_told_what_is_held_without_a_sign() {
    let problem = |taken| capture(taken).unwrap_err().problem;
    assert_eq!(problem(&[(1, -71), (3, 71)]), "must be -70 to 0, since 70 is held for account 1");
    assert_eq!(problem(&[(1, -6), (4, 6)]), "must be 0 to 5, since 5 is held for account 4");

    let (id, less) = (TransferId::new("less").unwrap(), legs(&[(1, -60), (3, 60)]));
    let lowered = placed().terms().adjust(id, Some(&less), None).unwrap().terms_at(Timestamp(10));
    let late = capture(&[(1, -70), (3, 70)]).unwrap().after(lowered, &[]);
    let refusal = late.receipt(Response::Record(None)).unwrap_err().to_string();
    assert!(refusal.ends_with("exceed the 60 that is now held for account 1"), "{refusal}");
}

/// A look-up of a hold loads every capture's record, and each of those repeats the hold.
#[test]
fn a_large_hold_has_fewer_captures() {
    let most = |payees: usize, metadata: usize| {
        let credits = (2..).take(payees).map(|account| Leg::new(AccountId(account), 1));
        let held = credits.chain([Leg::new(AccountId(1), -(payees as i64))]);
        let transfer = Transfer::new(TransferId::new("h").unwrap(), held).unwrap();
        let transfer = transfer.with_metadata("m".repeat(metadata)).unwrap();
        let hold = Hold::new(transfer, Duration::from_secs(1)).unwrap();
        let parcel = Capture::Partial(TransferId::new("parcel").unwrap());
        let parcel = Placed { hold, ..placed() }.capture_as(parcel, &Portion::Whole).unwrap();
        let counting = transaction(parcel.request()).ops.into_iter().nth_back(1).unwrap();
        let Action::Spend { allowance, .. } = counting.action else { panic!("{counting:?}") };
        allowance
    };
    assert_eq!([most(1, 4000), most(127, 0)], [1000, 1000]);
    assert_eq!([most(1, MAX_METADATA_BYTES), most(MAX_LEGS - 1, MAX_METADATA_BYTES)], [255, 28]);
}

#[test]
fn only_a_capture_that_committed_is_a_transfer() {
    let read = |request, outcome| {
        let (Transaction { id, memo, .. }, timestamp) = (transaction(request), Timestamp(10));
        let record = Record {
            timestamp,
            attempt: Attempt { began: timestamp, incarnation: 7 },
            outcome,
            memo,
        };
        Transfer::from_record(&id, &record).unwrap().map(|(made, _)| made.legs().to_vec())
    };
    let made = requests().into_iter().filter_map(|request| read(request, Outcome::Committed));
    assert_eq!(made.collect::<Vec<_>>(), [legs(&[(1, -50), (3, 45), (4, 5)])]);
    assert_eq!(read(requests().remove(0), Outcome::Refused { op: 0, why: Refusal::TooLate }), None);
}

#[test]
fn a_tampered_step_is_not_admitted() {
    let tricks: [fn(&mut Transaction); 4] = [
        |t| t.ops.last_mut().unwrap().action = Action::Add(5),
        |t| t.ops[0].expect = Expect::Absent,
        |t| drop(t.ops.pop()),
        |t| t.id = keys::transfer(AccountId(2), &TransferId::new("h").unwrap()),
    ];
    for honest in requests() {
        assert_eq!(admit(&honest), Ok(()));
        for trick in tricks {
            let mut forged = transaction(honest.clone());
            trick(&mut forged);
            assert!(
                admit(&DataRequest::Commit(forged.clone().into()).into()).is_err(),
                "{forged:?}"
            );
        }
    }
}

/// A client can rewrite the memo and the operations alike. Flipping the same byte in both does so.
fn damaged(request: &Request, from: u8, to: u8) -> Option<Request> {
    let bytes = wire::encode(request).into_iter().map(|byte| if byte == from { to } else { byte });
    wire::decode(&bytes.collect::<Vec<_>>()).ok()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn whatever_is_admitted_balances_and_has_one_deadline(
        honest in prop::sample::select(requests()),
        from in any::<prop::sample::Index>(),
        to in any::<u8>(),
    ) {
        let forged = damaged(&honest, *from.get(&wire::encode(&honest)), to);
        if let Some(request @ Request::Data(DataRequest::Commit(_))) = forged.filter(|it| admit(it).is_ok()) {
            let ops = transaction(request).ops;
            let on_accounts = ops.iter().filter(|op| keys::parse_account(&op.key).is_some());
            prop_assert_eq!(on_accounts.map(|op| i128::from(op.action.delta())).sum::<i128>(), 0);
            prop_assert!(ops.iter().all(|op| op.action.deadline() == ops[0].action.deadline()));
        }
    }
}
