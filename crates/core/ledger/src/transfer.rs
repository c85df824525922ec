//! Transfers: their rules, and their outcomes.

use std::{borrow::Cow, fmt, sync::Arc};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tally_types::{
    Action, DataRequest, Expect, Op, Record, Request, Response, SmallBytes, Timestamp, Transaction,
    Value,
};

use crate::{
    AccountId, Currency, Difference, Error, HoldEnding, Invalid, Receipt, State, Status, Tagged,
    batch::{self, Membership},
    excerpt,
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

    fn canonical_place(&self) -> (bool, AccountId, i64) {
        (self.amount >= 0, self.account, self.amount)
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

    /// As [`Self::doing`], but the account may be frozen.
    pub(crate) fn forcing(&self, action: Action) -> Op {
        let values = [State::Open, State::Frozen].map(|state| row_value(self.currency, state));
        Op { key: keys::account(self.account), expect: Expect::Either(values.into()), action }
    }
}

pub(crate) type Legs = SmallVec<[Leg; 3]>;

/// A valid double-entry transfer: 2 to [`MAX_LEGS`] legs on at least two accounts, which sum
/// to zero in each currency. A leg may be zero. An account may be in several legs, each of which
/// is an entry of its own, and its credits then come before its debits.
///
/// The legs are kept in a canonical order: the debits and then the credits, each by account. So the
/// order in which they were given has no effect on the transfer's identity, request or outcome.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfer {
    id: TransferId,
    pub(crate) legs: Legs,
    metadata: String,
    /// Whether an account is in several legs.
    has_repeats: bool,
    pub(crate) extras: Option<Box<Extras>>,
}

impl Transfer {
    /// Checks the rules. The legs may come in any order, and an error counts them in that order.
    pub fn new(id: TransferId, legs: impl IntoIterator<Item = Leg>) -> Result<Self, Invalid> {
        let mut legs: Legs = legs.into_iter().collect();
        let has_repeats = check(&legs)?;
        legs.sort_unstable_by_key(Leg::canonical_place);
        Ok(Self { id, legs, metadata: String::new(), has_repeats, extras: None })
    }

    /// The same transfer with one leg for each account: the sum of those that it has there.
    pub(crate) fn netted(mut self) -> Result<Self, Invalid> {
        if !self.has_repeats {
            return Ok(self);
        }
        if self.reverses().is_some() {
            return Err(Invalid::new(
                "legs",
                "must name each account once, in a hold that reverses",
            ));
        }
        self.legs.sort_unstable_by_key(|leg| leg.account);
        let accounts = self.legs.chunk_by(|a, b| a.account == b.account);
        self.legs = accounts
            .map(|all| Leg { amount: all.iter().map(|leg| leg.amount).sum(), ..all[0] })
            .collect();
        self.legs.sort_unstable_by_key(Leg::canonical_place);
        Ok(Self { has_repeats: false, ..self })
    }

    /// Attaches text that is kept with the transfer. It is no part of the transfer's identity: a
    /// retry with other metadata gets the first outcome, and the first metadata stays.
    pub fn with_metadata(self, metadata: impl Into<String>) -> Result<Self, Invalid> {
        let metadata = metadata.into();
        check_metadata(&metadata)?;
        Ok(self.with_unchecked_metadata(metadata))
    }

    /// The same for a request that may be a retry. Text that is too long only makes it [unfit](Self::fitness).
    pub fn with_unchecked_metadata(self, metadata: String) -> Self {
        Self { metadata, ..self }
    }

    /// Its id.
    pub fn id(&self) -> &TransferId {
        &self.id
    }

    /// The debited account with the lowest number. A capture has its hold's payer. If every leg is
    /// zero, every account counts as debited.
    pub fn payer(&self) -> AccountId {
        let outsider = self.extras.as_ref().and_then(|extras| extras.outside_payer);
        outsider.unwrap_or(self.payers_leg().account)
    }

    /// The currency of all its legs, unless they are in several.
    pub fn sole_currency(&self) -> Option<&Currency> {
        let currency = &self.leading_debit().currency;
        self.legs.iter().all(|leg| leg.currency == *currency).then_some(currency)
    }

    /// All that it takes from its payer, in however many legs.
    pub fn payers_debit(&self) -> u64 {
        let own = self.debits().iter().filter(|leg| leg.account == self.leading_debit().account);
        own.map(|leg| leg.amount.unsigned_abs()).sum()
    }

    /// The payer's leg. In a capture that is an excerpt, or that begins with another currency than its payer's, that of
    /// the first account that the capture itself debits.
    fn leading_debit(&self) -> &Leg {
        let payers = self.payers_leg();
        let stands_in = |leg: &Leg| self.is_excerpt() || leg.currency != payers.currency;
        self.legs.first().filter(|leg| leg.amount < 0 && stands_in(leg)).unwrap_or(payers)
    }

    /// One of the payer's debits. If a capture's is zero, it is not among the legs. In an excerpt, the first
    /// debited account that is shown stands for the payer.
    pub(crate) fn payers_leg(&self) -> &Leg {
        match self.extras.as_ref().and_then(|extras| extras.hold.as_ref()) {
            Some((_, leg)) => leg,
            None => &self.legs[0],
        }
    }

    /// What a capture makes of a held transfer. The `legs` are valid and in order, or there are none.
    pub(crate) fn part(
        &self,
        id: TransferId,
        legs: Vec<Leg>,
        metadata: Option<&str>,
        extras: Extras,
    ) -> Self {
        let (metadata, extras) = (metadata.unwrap_or(&self.metadata).into(), Some(extras.into()));
        Self { id, legs: legs.into(), metadata, has_repeats: false, extras }
    }

    /// The legs that count as debits, which come first.
    pub fn debits(&self) -> &[Leg] {
        match self.legs.partition_point(|leg| leg.amount < 0) {
            0 if self.is_sweep() => &self.legs[..1],
            0 => &self.legs,
            count => &self.legs[..count],
        }
    }

    /// Its legs as they were sent. Only a sweep's can differ from those that moved.
    pub fn asked_legs(&self) -> Cow<'_, [Leg]> {
        match self.sweep() {
            Some(sweep) => self.clone().moving(sweep.most).legs.into_vec().into(),
            None => self.legs().into(),
        }
    }

    /// The same sweep, with legs of this amount.
    fn moving(mut self, amount: i64) -> Self {
        (self.legs[0].amount, self.legs[1].amount) = (-amount, amount);
        self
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
        let mut plain = memo::encode(&self.asked_legs(), &self.metadata);
        if self.is_sweep() {
            plain = Value::concat(&[&plain, &self.legs[1].amount.to_le_bytes()]);
        }
        let own = self.extras.as_deref().cloned().unwrap_or_default();
        let extras = Extras { batch, hold: None, ..own };
        if extras == Extras::default() { plain } else { memo::extend(&extras, &plain) }
    }

    /// Its preconditions, then `op` of each leg, and then the operations of its date.
    pub(crate) fn ops(&self, op: impl Fn(&Leg) -> Op) -> Vec<Op> {
        let legs = self.legs.iter().map(op);
        match self.extras {
            None => legs.collect(),
            Some(_) => {
                let [before, after] =
                    self.around_legs().map(|ops| ops.into_iter().map(|(op, _)| op));
                before.chain(legs).chain(after).collect()
            }
        }
    }

    fn around_legs(&self) -> [Vec<(Op, Blame)>; 2] {
        [self.preconditions(), self.dating(|| keys::transfer(self.payer(), &self.id))]
    }

    /// The operations that take its id under the other accounts that it debits.
    pub(crate) fn claims(&self) -> impl Iterator<Item = Op> {
        pointer::claims(&self.id, self.debits())
    }

    /// Whether each leg is one plain addition to a row of its own.
    #[inline]
    pub(crate) fn has_plain_legs(&self) -> bool {
        !self.has_repeats && (self.extras.is_none() || self.check_shares().is_ok())
    }

    /// Its operations if its legs are not [plain](Self::has_plain_legs): one for each row.
    #[cold]
    fn ops_by_row(&self) -> Vec<(Op, Blame)> {
        let (blames, first_leg) = (Vec::from_iter(self.blames()), self.preconditions().len());
        let mut ops = Vec::new();
        for (op, first) in batch::join_own(self) {
            let leg = first.checked_sub(first_leg).and_then(|place| self.legs.get(place));
            let op = match (op.action, leg) {
                (Action::AddEach(all), Some(leg)) if self.is_forced() => {
                    leg.forcing(Action::Force(all))
                }
                (action, _) => Op { action, ..op },
            };
            ops.push((op, blames[first]));
        }
        if let Some(sweep) = self.sweep_op() {
            (ops[first_leg].0, ops[first_leg + 1].0) = (sweep, self.legs[1].op());
            ops[..=first_leg].rotate_right(1);
        }
        ops
    }

    /// The transaction that it stands for, whatever its metadata.
    pub fn transaction(&self) -> Transaction {
        let mut ops = match self.has_plain_legs() {
            true => self.ops(Leg::op),
            false => self
                .ops_by_row()
                .into_iter()
                .map(|(op, _)| op)
                .chain(self.closing_claim())
                .collect(),
        };
        if !self.tags().is_empty() {
            let first_claim = ops.partition_point(|op| !op.action.is_claim());
            ops.splice(first_claim..first_claim, self.tagging(Tagged::Transfers, Timestamp::MAX));
        }
        ops.extend(self.claims());
        let id = keys::transfer(self.payer(), &self.id);
        Transaction { id, memo: self.memo(), ops, scanned: None }
    }

    /// The request that commits it.
    pub fn request(&self) -> Request {
        retry::request(Arc::new(self.transaction()), self.fitness())
    }

    /// Why it would be refused unless it is the retry of a stored transfer, if that is so.
    pub fn fitness(&self) -> Result<(), Invalid> {
        self.check_new()?;
        check_metadata(&self.metadata)?;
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
        let closes = |it: &Self| it.sweep().map(|sweep| sweep.closes);
        let difference = if closes(self) != closes(first) {
            Difference::Sweep
        } else if self.asked_legs() != first.asked_legs() {
            Difference::Legs
        } else if self.is_forced() != first.is_forced() {
            Difference::Force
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
            (
                _,
                _,
                Some(Step::Void | Step::Period | Step::Adjustment | Step::Change | Step::Open),
            ) => Ok(None),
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
        match transfer.sweep().filter(|_| receipt.swept.is_none()) {
            Some(_) if transfer.is_needless_closing(&receipt) => Ok(None),
            // A closing names no amount.
            Some(declined) if declined.closes => Ok(Some((transfer.moving(0), receipt))),
            // A sweep may be measured before another row declines it.
            Some(declined) => Ok(Some((transfer.moving(declined.most), receipt))),
            None => Ok(Some((transfer, receipt))),
        }
    }

    /// Reads the record of a transaction whose operations are as [`Self::ops`] makes them, or of
    /// the batch that the transfer's memo names.
    pub(crate) fn receipt_from(&self, record: &Record) -> Result<Receipt, Error> {
        match self.extras.as_ref().and_then(|extras| extras.batch.as_ref()) {
            None if self.has_plain_legs() => {
                Receipt::from_record(record, self.payer(), self.blames())
            }
            None => {
                let blames = self.ops_by_row().into_iter().map(|(_, blame)| blame);
                let receipt = Receipt::from_record(record, self.payer(), blames)?;
                let has_swept = self.is_sweep() && receipt.status == Status::Committed;
                let swept = has_swept.then(|| self.legs[1].amount);
                Ok(Receipt { swept, ..receipt.forced_if(self.is_forced()) })
            }
            Some(membership) => membership.receipt(self, record),
        }
    }

    pub(crate) fn blames(&self) -> impl Iterator<Item = Blame> {
        let [before, after] = self.around_legs().map(|ops| ops.into_iter().map(|(_, blame)| blame));
        before.chain(self.legs.iter().map(|leg| leg.account.into())).chain(after)
    }

    /// The transfer that a transaction or a record with this memo stands for.
    pub fn from_memo(id: TransferId, mut memo: &[u8]) -> Result<Self, Invalid> {
        if let Some(memo) = memo.strip_prefix(&[memo::IS_EXCERPT]) {
            let (legs, metadata, extras) = excerpt::decode(memo)?;
            return Ok(Self {
                id,
                legs,
                metadata,
                has_repeats: false,
                extras: Some(extras.into()),
            });
        }
        let mut extras = memo::take_extras(&mut memo)?;
        extras.as_deref().map_or(Ok(()), Extras::check)?;
        let sweep = extras.as_mut().and_then(|extras| extras.options.sweep.take());
        let swept = sweep.map(|_| memo::take_swept(&mut memo)).transpose()?;
        let (legs, metadata) = memo::decode(memo).ok_or_else(memo::malformed)?;
        let has_repeats = check(&legs)?;
        if !legs.is_sorted_by_key(Leg::canonical_place) {
            return Err(Invalid::new(
                "legs",
                "must be the debits and then the credits, by account",
            ));
        }
        let asked = Self { id, legs, metadata: String::new(), has_repeats, extras }
            .with_metadata(metadata)?;
        match sweep.zip(swept) {
            None => Ok(asked),
            Some((sweep, swept)) if (0..=asked.legs[1].amount).contains(&swept) => {
                Ok(asked.sweeping(sweep.closes)?.moving(swept))
            }
            Some(_) => Err(memo::malformed()),
        }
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

/// Checks the rules, and returns whether an account is in several legs.
fn check(legs: &[Leg]) -> Result<bool, Invalid> {
    if !(2..=MAX_LEGS).contains(&legs.len()) {
        return Err(Invalid::new("legs", format!("there must be 2 to {MAX_LEGS}")));
    }

    let mut sorted = Legs::from_slice(legs);
    sorted.sort_unstable_by_key(|leg| leg.account);
    let has_repeats = sorted.windows(2).any(|pair| pair[0].account == pair[1].account);
    if has_repeats {
        let mut accounts = sorted.chunk_by(|a, b| a.account == b.account);
        accounts.try_for_each(|own| check_account(own, legs))?;
    }

    sorted.sort_unstable_by_key(|leg| leg.currency);
    for group in sorted.chunk_by(|a, b| a.currency == b.currency) {
        let sum: i128 = group.iter().map(|leg| i128::from(leg.amount)).sum();
        if sum != 0 {
            let problem = format!("the {} amounts sum to {sum}, not zero", group[0].currency);
            return Err(Invalid::new("legs", problem));
        }
    }
    Ok(has_repeats)
}

/// Checks the legs that one account has among `all`.
#[cold]
fn check_account(own: &[Leg], all: &[Leg]) -> Result<(), Invalid> {
    let Leg { account, currency, .. } = own[0];
    let sum = |part: fn(i64, i64) -> i64| {
        own.iter().try_fold(0, |sum, leg| part(leg.amount, 0).checked_add(sum))
    };
    let problem = if own.len() == all.len() {
        "is in every leg"
    } else if own.iter().any(|leg| leg.currency != currency) {
        "is given two currencies"
    } else if sum(i64::min).and(sum(i64::max)).is_none() {
        "is moved by more than 64 bits"
    } else {
        return Ok(());
    };
    let index = all.iter().rposition(|leg| leg.account == account).unwrap_or_default();
    Err(Invalid::new(format!("legs[{index}].account"), format!("account {account} {problem}")))
}
