//! The writes that only an import makes, so that a retry gets the outcome that it had in other books.
//!
//! A [`Decline`] takes ids without running their request. Its one operation is always refused, so it can change
//! no row. It leaves the very records that the request left, so nothing that reads records can tell.
//! A decline of format 9 got its [pointers](crate::pointer::Pointer) later, and each of those is a write of its own here too.
//!
//! A [capped sweep](capped_sweep) keeps the amount that was asked for, and moves no more than it once did.
//!
//! An imported hold or adjustment has an [`ImportedLife`]. So a hold can wait for its later lines, while retries are told
//! its first expiry.
//!
//! An imported [freeze or limit](restriction) brings its guards and its day's debits.
//!
//! The [`Origin`] keeps the books to one export.

mod origin;

use std::collections::BTreeSet;

use tally_types::{
    Action, DataRequest, Expect, Key, Op, Outcome, Record, Refusal, Request, Standing, Timestamp,
    Transaction, Value,
};

pub use self::origin::{Origin, Source};
pub use crate::memo::ImportedLife;
use crate::{
    AccountId, Adjustment, Amendment, Error, HoldEnding, Invalid, Placed, Transfer, batch,
    keys::{self, Step},
    memo::{self, MAX_MEMO_BYTES, Memo},
    write::Write,
};

/// The outcome of a request that was declined, or that found nothing to change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decline {
    /// Never [`Outcome::Committed`].
    outcome: Outcome,
    /// The key and the memo of each record that has this outcome. The first is no pointer.
    records: Vec<(Key, Value)>,
}

impl Decline {
    /// Whether a retry could meet this record, though the feed does not have it. An opening's id is a nonce.
    pub fn includes(key: &Key, record: &Record) -> bool {
        record.outcome != Outcome::Committed
            && keys::parse_record(key).is_some_and(|(.., step)| step != Some(Step::Open))
    }

    /// Whether the transaction of such a record left no other.
    pub fn stands_alone(key: &Key, record: &Record) -> bool {
        !Write::is_companion(&record.memo)
            && Write::of(key, &record.memo).is_ok_and(|write| {
                !write.ops().iter().any(|op| op.action.is_claim()) && write.into_batched().is_none()
            })
    }

    /// Checks that these are all the records of one request, and that each can be read.
    pub fn new(outcome: Outcome, mut records: Vec<(Key, Value)>) -> Result<Self, Invalid> {
        records.sort_by_key(|(key, memo)| (Write::is_companion(memo), key.clone()));
        let (own, claimed) =
            records.split_at(records.partition_point(|it| !Write::is_companion(&it.1)));
        let (mut batched, mut claims) = (Vec::new(), Vec::new());
        for (key, memo) in own {
            let write = Write::of(key, memo)?;
            write.check_whole()?;
            let ops = write.ops();
            batched.extend(write.into_batched());
            claims.extend(
                ops.iter()
                    .filter_map(|op| Some((op.key.clone(), op.action.claimed_memo()?.clone()))),
            );
            read(key, memo, &outcome).or(Err(Invalid::new("outcome", "is no decline of this")))?;
        }
        claims.sort_by(|a, b| a.0.cmp(&b.0));
        // A decline of format 9 has no pointers.
        let is_whole = (claimed.is_empty() || claimed == claims)
            && own.len() == batched.len().max(1)
            && batch::are_whole(batched)
            && BTreeSet::from_iter(records.iter().map(|it| &it.0)).len() == records.len();
        if !is_whole {
            return Err(Invalid::new("memo", "is not with just the other records of its request"));
        }
        Ok(Self { outcome, records })
    }

    /// The keys of the records that it takes.
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.records.iter().map(|(key, _)| key)
    }

    /// The account that each record lies under.
    pub fn accounts(&self) -> impl Iterator<Item = AccountId> {
        self.keys().map(|key| keys::owner(key).expect("it was checked").0)
    }

    /// The account that its first record lies under.
    pub fn account(&self) -> AccountId {
        self.accounts().next().expect("it has a record")
    }

    fn transaction(&self) -> Transaction {
        let Outcome::Refused { op, why } = self.outcome.clone() else { unreachable!("checked") };
        let ((id, memo), others) = self.records.split_first().expect("it was checked");
        let expect = Expect::Never(Box::new((op, why)));
        let refused = Op { key: keys::account(self.account()), expect, action: Action::Check };
        let claims = others.iter().cloned().map(|(key, memo)| Op {
            key,
            expect: Expect::Anything,
            action: Action::ClaimId(memo),
        });
        let ops = [refused].into_iter().chain(claims).collect();
        Transaction { id: id.clone(), memo: memo.clone(), ops, scanned: None }
    }

    /// The request that records it.
    pub fn request(&self) -> Request {
        DataRequest::Commit(self.transaction().into()).into()
    }

    /// Whether the `record` that answers [`Self::request`] is its own.
    pub fn is_kept_by(&self, record: &Record) -> bool {
        (&record.outcome, &record.memo) == (&self.outcome, &self.records[0].1)
    }
}

/// Fails unless every reader of records makes sense of this one.
fn read(key: &Key, memo: &Value, outcome: &Outcome) -> Result<(), Error> {
    let (timestamp, attempt) = (Timestamp::ZERO, tally_types::Attempt::OLDEST);
    let record = Record { timestamp, attempt, outcome: outcome.clone(), memo: memo.clone() };
    let (Outcome::Refused { why, .. }, Some((_, id, _))) = (outcome, keys::parse_record(key))
    else {
        return Err(Error::Unintelligible);
    };
    match why.step().1 {
        _ if memo.len() > MAX_MEMO_BYTES => return Err(Error::Unintelligible),
        Refusal::Changed | Refusal::AtStep(..) => return Err(Error::Unintelligible),
        _ => {}
    }
    Transfer::from_record(key, &record)?;
    HoldEnding::scanned(key, &record)?;
    Adjustment::from_record(&record)?;
    Placed::found(&id, tally_types::Response::Record(Some(record))).map(drop)
}

/// The request for a `sweep` that moves no more than `most`. Its retries are those of the sweep itself.
pub fn capped_sweep(sweep: &Transfer, most: i64) -> Request {
    DataRequest::Commit(sweep.transaction().measured(most, Timestamp::MAX).into()).into()
}

/// The request for an `amendment` that freezes an account or sets its limits, and leaves it with the `standing` that it had in the
/// other books. Limits are imported last, so they pass a closed account.
pub fn restriction(amendment: &Amendment, standing: Standing) -> Request {
    DataRequest::Commit(with_standing(amendment.transaction(), standing).into()).into()
}

fn with_standing(mut transaction: Transaction, standing: Standing) -> Transaction {
    if let Some(Op { expect, action: Action::Restrict(restriction), .. }) =
        transaction.ops.first_mut()
    {
        restriction.imported = Some(standing);
        if let Expect::OtherThan(_) = expect {
            *expect = Expect::Anything;
        }
    }
    transaction
}

/// The standing that a transaction brings, if it is such a request's.
#[inline]
fn standing_in(transaction: &Transaction) -> Option<Standing> {
    let Action::Restrict(restriction) = &transaction.ops.first()?.action else { return None };
    restriction.imported
}

/// The transaction that a record's key and memo stand for.
fn as_asked(transaction: &Transaction) -> Option<Transaction> {
    Write::of(&transaction.id, &transaction.memo).ok()?.transaction()
}

/// The sweep of a closing, given the sweep of all there is between the same accounts.
pub fn closing_sweep(sweep: Transfer) -> Result<Transfer, Invalid> {
    sweep.sweeping(true)
}

/// Whether a transfer is the sweep of a closing.
pub fn is_closing_sweep(transfer: &Transfer) -> bool {
    transfer.closing_change().is_some()
}

/// Whether the capture that has this record was sent with `over`, and whether it was of all that was left.
pub fn capture_as_sent(record: &Record) -> Result<(bool, bool), Error> {
    let Ok(Memo::Ending(memo, _, options)) = Memo::parse(&record.memo) else {
        return Err(Error::Unintelligible);
    };
    Ok((options.over, memo.is_rest))
}

/// If a transaction is a capped sweep, that sweep as it was asked for.
fn uncapped(transaction: &Transaction) -> Option<(Transfer, i64)> {
    transaction.ops.first().filter(|op| op.action.is_sweep())?;
    let (_, id) = keys::parse_transfer(&transaction.id)?;
    let capped = Transfer::from_memo(id.clone(), &transaction.memo).ok()?;
    let (asked, most) = (capped.asked_legs().get(1)?.amount, capped.legs().get(1)?.amount);
    let memo = (asked != most).then(|| transaction.measured(asked, Timestamp::MAX).memo)?;
    Some((Transfer::from_memo(id, &memo).ok()?, most))
}

/// Whether it is one of these writes, which only an admin may make.
#[inline]
pub fn is_imported(transaction: &Transaction) -> bool {
    has_other_ops(transaction)
        || Memo::parse(&transaction.memo).is_ok_and(|memo| match memo {
            Memo::Hold(hold) => hold.first_expiry.is_some(),
            Memo::Adjustment(_, life) => life.is_some(),
            Memo::Pointer { .. } => true,
            Memo::Transfer(_)
            | Memo::Ending(..)
            | Memo::Change { .. }
            | Memo::Opening(_)
            | Memo::Period(_) => false,
        })
}

/// Whether it is a decline, a capped sweep or a restriction, whose operations are not those that its memo stands for.
#[inline]
pub(crate) fn has_other_ops(transaction: &Transaction) -> bool {
    transaction.given_refusal().is_some()
        || standing_in(transaction).is_some()
        || uncapped(transaction).is_some()
}

/// The ordinary request whose [premises](crate::Premise) such a write has, if there is one.
pub(crate) fn ordinary(transaction: &Transaction) -> Option<Request> {
    let ordinary = match standing_in(transaction) {
        Some(_) => as_asked(transaction)?,
        None => uncapped(transaction)?.0.transaction(),
    };
    Some(DataRequest::Commit(ordinary.into()).into())
}

/// Checks that such a write is, byte for byte, what this module builds. A capped sweep must be one that `admit_ordinary` passes.
pub(crate) fn admit(
    transaction: &Transaction,
    admit_ordinary: fn(&Request) -> Result<(), Invalid>,
) -> Result<(), Invalid> {
    let honest = match transaction.given_refusal() {
        Some(outcome) => {
            let claims = transaction.ops.iter();
            let claims =
                claims.filter_map(|op| Some((op.key.clone(), op.action.claimed_memo()?.clone())));
            let own = (transaction.id.clone(), transaction.memo.clone());
            Decline::new(outcome, claims.chain([own]).collect())?.transaction()
        }
        None if let Some(standing) = standing_in(transaction) => {
            with_standing(as_asked(transaction).ok_or_else(memo::malformed)?, standing)
        }
        None => {
            let (mut sweep, most) = uncapped(transaction).ok_or_else(memo::malformed)?;
            // Only an import gives a closing a date.
            if let Some(date) = sweep.stored_date().filter(|_| is_closing_sweep(&sweep)) {
                let (id, to) = (sweep.id().clone(), sweep.legs()[1]);
                sweep = Transfer::closing(id, sweep.payer(), to.account, to.currency)?
                    .with_effective_at(date.0)?
                    .with_stored_date(date);
            } else {
                admit_ordinary(&DataRequest::Commit(sweep.transaction().into()).into())?;
            }
            sweep.transaction().measured(most, Timestamp::MAX)
        }
    };
    if honest != *transaction {
        return Err(Invalid::new("ops", "are not what the memos say"));
    }
    Ok(())
}

#[test]
fn an_imported_decline_can_carry_no_other_operation_and_no_unreadable_record() {
    use crate::{Leg, TransferId};
    let legs = [Leg::new(AccountId(1), -5), Leg::new(AccountId(2), 5)];
    let paying = Transfer::new(TransferId::new("a").unwrap(), legs).unwrap().transaction();
    let decline = |outcome| Decline::new(outcome, vec![(paying.id.clone(), paying.memo.clone())]);
    let at_op = |op| Outcome::Refused { op, why: Refusal::BelowMinimum };
    assert!(decline(Outcome::Committed).is_err() && decline(at_op(2)).is_err());

    let mut transaction = decline(at_op(0)).unwrap().transaction();
    let admit =
        |it: &Transaction| crate::user_keys::admit(&DataRequest::Commit(it.clone().into()).into());
    assert_eq!(admit(&transaction), Ok(()));
    transaction.ops.push(paying.ops[1].clone());
    assert!(admit(&transaction).is_err());
}
