//! Transfers: their rules, and their outcomes.

use std::{fmt, sync::Arc};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tally_types::{
    Action, DataRequest, Expect, Op, Record, Request, Response, SmallBytes, Transaction, Value,
};

use crate::{
    AccountId, Currency, Difference, Error, HoldEnding, Invalid, Receipt, State,
    batch::Membership,
    extras::Extras,
    keys::{self, Step},
    memo, metadata, pointer,
    receipt::Blame,
    retry, row_value,
};

/// The most legs that a transfer can have.
pub const MAX_LEGS: usize = 4096;
/// The longest transfer id, in bytes.
pub const MAX_ID_BYTES: usize = 128;
/// The longest metadata, in bytes.
pub const MAX_METADATA_BYTES: usize = 16 << 10;

/// A transfer's idempotency key, which the client chooses. It is unique among the transfers and
/// holds that debit an account.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TransferId(SmallBytes<38>);

impl TransferId {
    /// Takes any text of 1 to [`MAX_ID_BYTES`] bytes.
    pub fn new(id: &str) -> Result<Self, Invalid> {
        if !(1..=MAX_ID_BYTES).contains(&id.len()) {
            return Err(Invalid::new("id", format!("must be 1 to {MAX_ID_BYTES} bytes long")));
        }
        Ok(Self(SmallBytes::new(id.as_bytes())))
    }

    /// The id as text.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("an id is made from text")
    }

    /// The id as bytes.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl TryFrom<String> for TransferId {
    type Error = Invalid;

    fn try_from(id: String) -> Result<Self, Invalid> {
        Self::new(&id)
    }
}

impl From<TransferId> for String {
    fn from(id: TransferId) -> Self {
        id.as_str().into()
    }
}

impl fmt::Display for TransferId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl fmt::Debug for TransferId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), f)
    }
}

/// One account's part in a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leg {
    /// The account.
    pub account: AccountId,
    /// In minor units; negative for a debit.
    pub amount: i64,
    /// Must be the account's.
    pub currency: Currency,
}

impl Leg {
    /// A leg in the default currency.
    pub fn new(account: AccountId, amount: i64) -> Self {
        Self { account, amount, currency: Currency::USD }
    }

    fn canonical_place(&self) -> (bool, AccountId) {
        (self.amount > 0, self.account)
    }

    pub(crate) fn op(&self) -> Op {
        self.doing(Action::Add(self.amount))
    }

    /// An operation that needs the account open, and in this currency.
    pub(crate) fn doing(&self, action: Action) -> Op {
        Op {
            key: keys::account(self.account),
            expect: Expect::Value(row_value(self.currency, State::Open)),
            action,
        }
    }
}

pub(crate) type Legs = SmallVec<[Leg; 3]>;

/// A valid double-entry transfer: 2 to [`MAX_LEGS`] non-zero legs on distinct accounts, which sum
/// to zero in each currency.
///
/// The legs are kept in a canonical order: the debits and then the credits, each by account. So the
/// order in which they were given has no effect on the transfer's identity, request or outcome.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfer {
    id: TransferId,
    legs: Legs,
    metadata: String,
    pub(crate) extras: Option<Box<Extras>>,
}

impl Transfer {
    /// Checks the rules. The legs may come in any order, and an error counts them in that order.
    pub fn new(id: TransferId, legs: impl IntoIterator<Item = Leg>) -> Result<Self, Invalid> {
        let mut legs: Legs = legs.into_iter().collect();
        check(&legs)?;
        legs.sort_unstable_by_key(Leg::canonical_place);
        Ok(Self { id, legs, metadata: String::new(), extras: None })
    }

    /// Attaches text that is kept with the transfer. It is no part of the transfer's identity: a
    /// retry with other metadata gets the first outcome, and the first metadata stays.
    pub fn with_metadata(self, metadata: impl Into<String>) -> Result<Self, Invalid> {
        let metadata = metadata.into();
        check_metadata(&metadata)?;
        Ok(Self { metadata, ..self })
    }

    /// Its id.
    pub fn id(&self) -> &TransferId {
        &self.id
    }

    /// The debited account with the lowest number. A capture has its hold's payer.
    pub fn payer(&self) -> AccountId {
        self.payers_leg().account
    }

    /// The payer's debit. Only a capture's can be zero, and it is then not among the legs.
    pub fn payers_leg(&self) -> &Leg {
        match self.extras.as_ref().and_then(|extras| extras.hold.as_ref()) {
            Some((_, leg)) => leg,
            None => &self.legs[0],
        }
    }

    /// What a capture makes of a held transfer. The `legs` are valid and in order, or there are none.
    pub(crate) fn part(&self, id: TransferId, legs: Vec<Leg>, extras: Extras) -> Self {
        Self { id, legs: legs.into(), metadata: self.metadata.clone(), extras: Some(extras.into()) }
    }

    /// Its legs, in canonical order. A capture of a hold that had nothing left has none.
    pub fn legs(&self) -> &[Leg] {
        &self.legs
    }

    /// Its metadata; empty if it has none.
    pub fn metadata(&self) -> &str {
        &self.metadata
    }

    pub(crate) fn memo(&self) -> Value {
        match self.extras {
            None => memo::encode(&self.legs, &self.metadata),
            Some(_) => self.memo_in(None),
        }
    }

    /// Its memo, as part of this `batch` or of none. Where it was found plays no part.
    pub(crate) fn memo_in(&self, batch: Option<Membership>) -> Value {
        let plain = memo::encode(&self.legs, &self.metadata);
        let own = self.extras.as_deref().cloned().unwrap_or_default();
        let extras = Extras { batch, hold: None, ..own };
        if extras == Extras::default() { plain } else { memo::extend(&extras, &plain) }
    }

    /// Its preconditions, and then `op` of each leg.
    pub(crate) fn ops(&self, op: impl Fn(&Leg) -> Op) -> Vec<Op> {
        let legs = self.legs.iter().map(op);
        match self.extras {
            None => legs.collect(),
            Some(_) => self.preconditions().into_iter().map(|(op, _)| op).chain(legs).collect(),
        }
    }

    /// The operations that take its id under the other accounts that it debits.
    pub(crate) fn claims(&self) -> impl Iterator<Item = Op> {
        pointer::claims(&self.id, &self.legs)
    }

    /// The transaction that it stands for, whatever its metadata.
    pub fn transaction(&self) -> Transaction {
        let mut ops = self.ops(Leg::op);
        ops.extend(self.claims());
        let id = keys::transfer(self.payer(), &self.id);
        Transaction { id, memo: self.memo(), ops, scanned: None }
    }

    /// The request that commits it.
    pub fn request(&self) -> Request {
        retry::request(Arc::new(self.transaction()), self.fitness())
    }

    /// Why it can only be a [`retry`], if that is so.
    pub(crate) fn fitness(&self) -> Result<(), Invalid> {
        self.check_new()?;
        metadata::check(&self.metadata)
    }

    /// Reads the answer to [`Self::request`].
    pub fn receipt(&self, response: Response) -> Result<Receipt, Error> {
        retry::refuse_if_new(&response, || self.fitness())?;
        let record = pointer::own_record(self.payer(), response)?;
        if memo::is_special(&record.memo) {
            return Err(Error::IdConflict(Difference::Kind));
        }
        if self.extras.is_some() || memo::has_extras(&record.memo) {
            let first = Self::from_memo(self.id.clone(), &record.memo);
            let first = first.or(Err(Error::Unintelligible))?;
            self.check_repeats(&first)?;
            return first.receipt_from(&record);
        }
        let (legs, _) = memo::decode(&record.memo).ok_or(Error::Unintelligible)?;
        if legs == self.legs {
            self.receipt_from(&record)
        } else {
            Err(Error::IdConflict(Difference::Legs))
        }
    }

    /// Checks that it is a retry of `first`, which has the same payer and id.
    pub(crate) fn check_repeats(&self, first: &Self) -> Result<(), Error> {
        let difference = if self.legs != first.legs {
            Difference::Legs
        } else if self.reference() != first.reference() {
            Difference::Reference
        } else if self.reverses() != first.reverses() {
            Difference::Reverses
        } else {
            return Ok(());
        };
        Err(Error::IdConflict(difference))
    }

    /// The request that looks a transfer up. Under any debited account but the payer, it finds a
    /// [pointer](pointer::redirection).
    pub fn find_request(payer: AccountId, id: &TransferId) -> Request {
        DataRequest::Find(keys::transfer(payer, id)).into()
    }

    /// Reads the answer to [`Self::find_request`]: `None` also if the id is that of a hold. A capture's
    /// decline for [`Reason::HoldExpired`](crate::Reason) must go through [`HoldEnding::explain`].
    pub fn found(id: &TransferId, response: Response) -> Result<Option<(Self, Receipt)>, Error> {
        let Response::Record(record) = response else { return Err(Error::Unintelligible) };
        let Some(record) = record else { return Ok(None) };
        if let Some((ending, receipt)) = HoldEnding::from_record(id.clone(), &record)?
            && let Some(capture) = ending.named()
        {
            return Ok(Some((capture, receipt)));
        }
        Self::under_own_id(id.clone(), &record)
    }

    /// Reads any record of the ledger: `None` unless it is a transfer, or a capture that committed.
    pub fn from_record(key: &[u8], record: &Record) -> Result<Option<(Self, Receipt)>, Error> {
        match keys::parse_record(key).ok_or(Error::Unintelligible)? {
            (_, id, None) => Self::under_own_id(id, record),
            (_, id, Some(Step::Capture)) => Self::captured(id, record),
            (_, _, Some(Step::Void | Step::Change | Step::Open)) => Ok(None),
        }
    }

    fn captured(id: TransferId, record: &Record) -> Result<Option<(Self, Receipt)>, Error> {
        let ending = HoldEnding::from_record(id, record)?;
        Ok(ending.and_then(|(ending, receipt)| ending.captured(receipt)))
    }

    fn under_own_id(id: TransferId, record: &Record) -> Result<Option<(Self, Receipt)>, Error> {
        if memo::is_special(&record.memo) {
            return Self::captured(id, record);
        }
        let transfer = Self::from_memo(id, &record.memo).or(Err(Error::Unintelligible))?;
        let receipt = transfer.receipt_from(record)?;
        Ok(Some((transfer, receipt)))
    }

    /// Reads the record of a transaction whose operations are as [`Self::ops`] makes them, or of
    /// the batch that the transfer's memo names.
    pub(crate) fn receipt_from(&self, record: &Record) -> Result<Receipt, Error> {
        match self.extras.as_ref().and_then(|extras| extras.batch.as_ref()) {
            None => Receipt::from_record(record, self.payer(), self.blames()),
            Some(membership) => membership.receipt(self, record),
        }
    }

    pub(crate) fn blames(&self) -> impl Iterator<Item = Blame> {
        let preconditions = self.preconditions().into_iter().map(|(_, blame)| blame);
        preconditions.chain(self.legs.iter().map(|leg| leg.account.into()))
    }

    /// The transfer that a transaction or a record with this memo stands for.
    pub fn from_memo(id: TransferId, mut memo: &[u8]) -> Result<Self, Invalid> {
        let extras = memo::take_extras(&mut memo)?;
        extras.as_deref().map_or(Ok(()), Extras::check)?;
        let (legs, metadata) = memo::decode(memo).ok_or_else(memo::malformed)?;
        check(&legs)?;
        if !legs.is_sorted_by_key(Leg::canonical_place) {
            return Err(Invalid::new(
                "legs",
                "must be the debits and then the credits, by account",
            ));
        }
        Self { id, legs, metadata: String::new(), extras }.with_metadata(metadata)
    }
}

pub(crate) fn check_metadata(metadata: &str) -> Result<(), Invalid> {
    match metadata.len() {
        ..=MAX_METADATA_BYTES => Ok(()),
        _ => Err(Invalid::new(
            "metadata",
            format!("must be at most {MAX_METADATA_BYTES} bytes long"),
        )),
    }
}

fn check(legs: &[Leg]) -> Result<(), Invalid> {
    if !(2..=MAX_LEGS).contains(&legs.len()) {
        return Err(Invalid::new("legs", format!("there must be 2 to {MAX_LEGS}")));
    }
    if let Some(index) = legs.iter().position(|leg| leg.amount == 0) {
        return Err(Invalid::new(format!("legs[{index}].amount"), "must not be zero"));
    }

    let mut sorted = Legs::from_slice(legs);
    sorted.sort_unstable_by_key(|leg| leg.account);
    if let Some(pair) = sorted.windows(2).find(|pair| pair[0].account == pair[1].account) {
        let account = pair[0].account;
        let index = legs.iter().rposition(|leg| leg.account == account).unwrap_or_default();
        let problem = format!("account {account} is in more than one leg");
        return Err(Invalid::new(format!("legs[{index}].account"), problem));
    }

    sorted.sort_unstable_by_key(|leg| leg.currency);
    for group in sorted.chunk_by(|a, b| a.currency == b.currency) {
        let sum: i128 = group.iter().map(|leg| i128::from(leg.amount)).sum();
        if sum != 0 {
            let problem = format!("the {} amounts sum to {sum}, not zero", group[0].currency);
            return Err(Invalid::new("legs", problem));
        }
    }
    Ok(())
}
