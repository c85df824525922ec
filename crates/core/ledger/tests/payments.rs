//! That no forged reference, reversal, capture or batch gets past the rules, and that a plain transfer
//! pays for none of them.

use std::{sync::Arc, time::Duration};

use proptest::prelude::*;
use tally_ledger::*;
use tally_types::*;

fn pay(id: &str, from: u64, to: u64, amount: i64) -> Transfer {
    let legs = [Leg::new(AccountId(from), -amount), Leg::new(AccountId(to), amount)];
    Transfer::new(TransferId::new(id).unwrap(), legs).unwrap()
}

fn named(transfer: Transfer) -> Transfer {
    transfer.with_reference(Reference::new("order").unwrap())
}

fn transaction(request: Request) -> Transaction {
    let Request::Data(DataRequest::Commit(transaction)) = request else { panic!("not a commit") };
    Arc::unwrap_or_clone(transaction)
}

fn requests() -> Vec<Request> {
    let sale = named(pay("sale", 1, 2, 70)).with_effective_at(Timestamp(1 << 60)).unwrap();
    let refund = |id| pay(id, 2, 1, 30).reversing(&sale).unwrap();
    let hold = Hold::new(named(pay("hold", 1, 2, 70)), Duration::from_secs(1)).unwrap();
    let receipt = Receipt {
        payer: AccountId(1),
        timestamp: Timestamp(9),
        status: Status::Committed,
        swept: None,
    };
    let parcel = Capture::Partial(TransferId::new("parcel").unwrap());
    let parcel = Placed { hold: hold.clone(), receipt }.capture_as(parcel, &Portion::Amount(7));
    let batch = AtomicBatch::new(vec![named(pay("a", 3, 2, 9)), refund("b"), refund("c")]);
    let single = [sale.request(), refund("r").request(), hold.request()];
    [parcel.unwrap().request(), batch.unwrap().request()].into_iter().chain(single).collect()
}

#[test]
fn a_plain_transfer_is_two_operations_and_a_memo_of_four_bytes() {
    let plain = transaction(pay("t", 1, 2, 5).request());
    assert_eq!((plain.ops.len(), &plain.memo[..]), (2, &[4, 1, 9, 2][..]));
}

#[test]
fn a_currency_of_any_length_comes_back_from_its_memo() {
    for code in ["EUR", "USDC", "ERC20ABC"] {
        let currency = code.parse().unwrap();
        let legs: Vec<_> =
            pay("t", 1, 2, 5).legs().iter().map(|it| Leg { currency, ..*it }).collect();
        let transfer = Transfer::new(TransferId::new("t").unwrap(), legs).unwrap();
        let memo = transaction(transfer.request()).memo;
        assert_eq!(Transfer::from_memo(transfer.id().clone(), &memo), Ok(transfer));
        assert_eq!(currency.as_str(), code);
    }
    for code in ["US", "usdc", "1ST", "ABCDEFGHI", "US D"] {
        assert!(code.parse::<Currency>().is_err(), "{code}");
    }
}

#[test]
fn no_operation_can_be_left_out_or_changed() {
    for honest in requests() {
        assert_eq!(admit(&honest), Ok(()));
        let honest = transaction(honest);
        for place in 0..honest.ops.len() {
            let (mut without, mut changed) = (honest.clone(), honest.clone());
            without.ops.remove(place);
            changed.ops[place].action = Action::Delete;
            for forged in [without, changed] {
                assert!(
                    admit(&DataRequest::Commit(forged.clone().into()).into()).is_err(),
                    "{forged:?}"
                );
            }
        }
    }
}

#[test]
fn every_reversal_and_every_date_in_a_batch_has_its_premise() {
    let count = |request, of_date| {
        Premise::of(request).iter().filter(|it| it.needs_calendar() == of_date).count()
    };
    let requests = requests();
    let counts = |of_date| Vec::from_iter(requests.iter().map(|request| count(request, of_date)));
    assert_eq!([counts(false), counts(true)], [[1, 2, 0, 1, 0], [0, 0, 1, 0, 0]]);
}

#[test]
fn a_bad_batch_names_the_transfer_at_fault() {
    let euros = pay("b", 2, 3, 1)
        .legs()
        .iter()
        .map(|it| Leg { currency: "EUR".parse().unwrap(), ..*it })
        .collect::<Vec<_>>();
    let euros = Transfer::new(TransferId::new("b").unwrap(), euros).unwrap();
    for (second, field) in [
        (pay("a", 1, 3, 1), "transfers[1].id"),
        (named(pay("b", 3, 4, 1)), "transfers[1].reference"),
        (euros, "transfers[1].legs"),
        (pay("b", 3, 2, i64::MAX), "transfers[1].legs"),
    ] {
        let batch = AtomicBatch::new(vec![named(pay("a", 1, 2, 1)), second]);
        assert_eq!(batch.unwrap_err().field, field);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    /// A client can rewrite the memos and the operations alike. Changing one byte throughout does so.
    #[test]
    fn whatever_is_admitted_balances(
        honest in prop::sample::select(requests()),
        from in any::<prop::sample::Index>(),
        to in any::<u8>(),
    ) {
        let bytes = wire::encode(&honest);
        let from = *from.get(&bytes);
        let bytes: Vec<_> = bytes.into_iter().map(|byte| if byte == from { to } else { byte }).collect();
        let forged = wire::decode::<Request>(&bytes).ok().filter(|it| user_keys::admit(it).is_ok());
        if let Some(request @ Request::Data(DataRequest::Commit(_))) = forged {
            Premise::of(&request);
            let ops = transaction(request).ops;
            let on_accounts = ops.iter().filter(|op| keys::parse_account(&op.key).is_some());
            prop_assert_eq!(on_accounts.map(|op| i128::from(op.action.delta())).sum::<i128>(), 0);
        }
    }
}

/// A restore to a moment leaves users' keys out if a later record may have written some. A batch's memos
/// have a digest near their end, in which any byte may look like a general transaction's mark.
#[test]
fn no_transfer_of_a_batch_seems_to_have_written_users_keys() {
    for number in 0..2000 {
        let batch = AtomicBatch::new(vec![pay(&number.to_string(), 1, 2, 5), pay("b", 2, 3, 5)]);
        let Transaction { id, memo, .. } = transaction(batch.unwrap().request());
        let (timestamp, attempt, outcome) = (Timestamp(1), Attempt::OLDEST, Outcome::Committed);
        let record = Record { timestamp, attempt, outcome, memo };
        assert!(!user_keys::may_have_written(&id, &record), "batch {number}");
    }
}
