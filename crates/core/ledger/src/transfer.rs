//! Transfers: their rules, and their outcomes.

mod dating;
mod extras;
mod reversal;
pub(crate) mod rows;
mod sweep;
mod tags;

use std::{borrow::Cow, sync::Arc};

use tally_types::{
    Action, DataRequest, Op, Outcome, Record, Refusal, Request, Response, Timestamp, Transaction,
    Value,
};

pub(crate) use self::extras::check_local_day;
pub use self::extras::{check_new_date, wrong_unit};
use crate::{
    AccountId, Currency, Difference, Error, Invalid, Leg, Reason, Receipt, Status, Tagged,
    TransferId, keys,
    leg::{self, Legs},
    memo::{self, Extras, Membership, TransferMemo, TransferParts},
    metadata, pointer,
    receipt::Blame,
    retry,
};

/// The longest metadata, in bytes.
pub const MAX_METADATA_BYTES: usize = 16 << 10;

/// A valid double-entry transfer: 2 to [`MAX_LEGS`](crate::MAX_LEGS) legs on at least two accounts, which sum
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
        let has_repeats = leg::check(&legs)?;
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
        let named = self.extras.as_ref().and_then(|extras| extras.excerpt_payer);
        named.unwrap_or(self.payers_leg().account)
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

    /// The payer's leg. In a capture whose payer is not shown, or that begins with another currency than its payer's, that of
    /// the first account that the capture itself debits.
    fn leading_debit(&self) -> &Leg {
        let payers = self.payers_leg();
        let stands_in =
            |leg: &Leg| self.payer() != payers.account || leg.currency != payers.currency;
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
    pub(crate) fn moving(mut self, amount: i64) -> Self {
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

    /// About how much room its legs, its metadata and its tags take, by which pages are bounded.
    pub fn detail_bytes(&self) -> usize {
        let tags = self.tags().iter().map(|tag| tag.as_str().len());
        size_of_val(self.legs()) + self.metadata.len() + tags.sum::<usize>()
    }

    pub(crate) fn memo(&self) -> Value {
        match self.extras {
            None => memo::encode_plain(&self.legs, &self.metadata),
            Some(_) => self.memo_in(None),
        }
    }

    /// Its memo, as part of this `batch` or of none. Where it was found plays no part.
    pub(crate) fn memo_in(&self, batch: Option<Membership>) -> Value {
        let own = self.extras.as_deref().cloned().unwrap_or_default();
        let (extras, swept) =
            (Extras { batch, hold: None, ..own }, self.sweep().map(|_| self.legs[1].amount));
        memo::encode_transfer(&self.asked_legs(), &self.metadata, &extras, swept)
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
        for (op, first) in rows::join_own(self) {
            let leg = first.checked_sub(first_leg).and_then(|place| self.legs.get(place));
            let op = if let Some(leg) = leg.filter(|_| self.is_forced())
                && let Action::AddEach(all) = op.action
            {
                leg.forcing(Action::Force(all))
            } else {
                op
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
        let memo = TransferMemo::of(&record.memo).ok_or(Error::IdConflict(Difference::Kind))?;
        if self.extras.is_some() || memo.has_extras() || memo.is_excerpt() {
            let first = Self::read(self.id.clone(), memo);
            let first = first.or(Err(Error::Unintelligible))?;
            self.check_repeats(&first)?;
            return first.receipt_from(&record);
        }
        if memo.plain_legs().ok_or(Error::Unintelligible)? == self.legs {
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
        } else if first.is_excerpt() || self.asked_legs() != first.asked_legs() {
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

    /// Reads the record of a transaction whose operations are as [`Self::ops`] makes them, or of
    /// the batch that the transfer's memo names.
    pub(crate) fn receipt_from(&self, record: &Record) -> Result<Receipt, Error> {
        match self.extras.as_ref().and_then(|extras| extras.batch.as_ref()) {
            None if self.has_plain_legs() => {
                Receipt::from_record(record, self.payer(), self.blames())
            }
            None => {
                let blames = self.op_blames().into_iter();
                let receipt = Receipt::from_record(record, self.payer(), blames)?;
                let has_swept = self.is_sweep() && receipt.status == Status::Committed;
                let swept = has_swept.then(|| -self.legs[0].amount);
                Ok(Receipt { swept, ..receipt.forced_if(self.is_forced()) })
            }
            Some(membership) => membership.receipt(self, record),
        }
    }

    /// The blame of each of its operations, whether it is in a batch, or has a transaction to itself.
    pub(crate) fn op_blames(&self) -> Vec<Blame> {
        if self.has_plain_legs() || self.place_in_batch().is_some() {
            return self.blames().collect();
        }
        self.ops_by_row().into_iter().map(|(_, blame)| blame).collect()
    }

    pub(crate) fn blames(&self) -> impl Iterator<Item = Blame> {
        let [before, after] = self.around_legs().map(|ops| ops.into_iter().map(|(_, blame)| blame));
        before.chain(self.legs.iter().map(|leg| leg.account.into())).chain(after)
    }

    /// The transfer that a transaction or a record with this memo stands for.
    pub fn from_memo(id: TransferId, memo: &[u8]) -> Result<Self, Invalid> {
        Self::read(id, TransferMemo::of(memo).ok_or_else(memo::malformed)?)
    }

    /// The same, for a memo that is known to be a transfer's.
    pub(crate) fn read(id: TransferId, memo: TransferMemo) -> Result<Self, Invalid> {
        let (legs, metadata, mut extras, swept) = match memo.parts()? {
            TransferParts::Whole { legs, metadata, extras, swept } => {
                (legs, metadata, extras, swept)
            }
            TransferParts::Excerpt { legs, metadata, extras } => {
                return Ok(Self { id, legs, metadata, has_repeats: false, extras: Some(extras) });
            }
        };
        extras.as_deref().map_or(Ok(()), Extras::check)?;
        let sweep = extras.as_mut().and_then(|extras| extras.options.sweep.take());
        let has_repeats = leg::check(&legs)?;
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

impl Membership {
    /// Which of the transfer's own operations was refused, if the batch was declined for one of those.
    pub(crate) fn own_op(&self, op: u32, why: &Refusal) -> Option<usize> {
        self.steps.iter().position(|own| *own == (op, why.step().0))
    }

    /// The transfer's receipt. One transfer gets the reason for a decline.
    fn receipt(&self, transfer: &Transfer, record: &Record) -> Result<Receipt, Error> {
        let (payer, timestamp) = (transfer.payer(), record.timestamp);
        let Outcome::Refused { op, why } = &record.outcome else {
            return Ok(Receipt::new(payer, timestamp, Status::Committed));
        };
        let status = match self.own_op(*op, why) {
            Some(own) => transfer.blames().nth(own).ok_or(Error::Unintelligible)?.decline(why)?,
            None => Status::Declined { account: payer, reason: Reason::BatchDeclined },
        };
        Ok(Receipt::new(payer, timestamp, status))
    }
}
