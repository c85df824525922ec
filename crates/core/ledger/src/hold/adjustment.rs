//! Adjustments, which raise, lower, extend or shorten a hold.
//!
//! An adjustment revises each of the hold's reservations in place, so no debit can come between the old
//! and the new. It also replaces the hold's [terms](super::terms). Like a capture of the rest, it quotes
//! what has been captured, and is worked out again if that has changed.
//!
//! One that [an import](crate::imported) makes gives the hold another life than it asks for.

use std::{sync::Arc, time::Duration};

use tally_types::{
    Action, DataRequest, Expect, Key, Op, Record, Request, Response, Revision, Timestamp,
    Transaction, wire,
};

use super::{
    Hold, HoldEnding, HoldTerms, check_duration, record,
    terms::{Expiry, NewTerms},
};
use crate::{
    Difference, Error, Invalid, Leg, Reason, Receipt, TransferId,
    keys::{self, Step},
    memo::{self, AdjustmentMemo, ImportedLife, Memo},
    receipt::Blame,
};

/// A change to a hold that is in force, made at most once for each id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Adjustment {
    before: HoldTerms,
    id: TransferId,
    /// The new amount of each of the hold's legs, if they are to change.
    amounts: Option<Vec<i64>>,
    lasts: Option<Duration>,
    /// What has been captured of each leg.
    captured: Vec<u64>,
    /// See [`Self::imported`].
    life: Option<ImportedLife>,
}

impl HoldTerms {
    /// The adjustment that gives the hold new `legs`, or has it last this long from now on, or both. The legs
    /// include whatever has been captured, and one that is left out falls to zero. It supposes that nothing
    /// has been captured: see [`Adjustment::after`].
    pub fn adjust(
        &self,
        id: TransferId,
        legs: Option<&[Leg]>,
        lasts: Option<Duration>,
    ) -> Result<Adjustment, Invalid> {
        let amounts = legs.map(|legs| self.hold.amounts_of(legs)).transpose()?;
        let captured = vec![0; self.hold.transfer.legs().len()];
        Adjustment { before: self.clone(), id, amounts, lasts, captured, life: None }.checked()
    }
}

impl Adjustment {
    fn checked(self) -> Result<Self, Invalid> {
        if self.amounts.is_none() && self.lasts.is_none() {
            return Err(Invalid::new("legs", "are required unless `expires_in_ms` is given"));
        }
        self.lasts.map_or(Ok(()), check_duration)?;
        self.life.map_or(Ok(()), |life| check_duration(life.lasts))?;
        Ok(self)
    }

    /// The same adjustment, of a hold that has these `terms` and has had these captures.
    pub fn after(&self, terms: HoldTerms, captures: &[(HoldEnding, Receipt)]) -> Self {
        let captured =
            terms.hold.captured(captures).iter().map(|leg| leg.amount.unsigned_abs()).collect();
        Self { before: terms, captured, ..self.clone() }
    }

    /// The same as [an import](crate::imported) makes it. Unless it has legs, no frozen or closed account declines it.
    pub fn imported(self, life: ImportedLife) -> Result<Self, Invalid> {
        Self { life: Some(life), ..self }.checked()
    }

    /// If an import made it, the expiry that it left in the other books.
    pub fn first_expiry(&self) -> Option<Timestamp> {
        Some(self.life?.first_expiry)
    }

    /// Its id, which is unique among the adjustments of its hold.
    pub fn id(&self) -> &TransferId {
        &self.id
    }

    /// How long the hold is to last from the adjustment on, if that is to change.
    pub fn lasts(&self) -> Option<Duration> {
        self.lasts
    }

    /// Whether it was given legs.
    pub fn has_legs(&self) -> bool {
        self.amounts.is_some()
    }

    /// The terms that it replaces.
    pub fn before(&self) -> &HoldTerms {
        &self.before
    }

    /// The terms that it leaves, if it commits at `at`.
    pub fn terms_at(&self, at: Timestamp) -> HoldTerms {
        self.before.revised(self.new_terms(), at)
    }

    /// Those terms as its sender is told them: an imported adjustment repeats its [first expiry](Self::first_expiry).
    pub fn answer_at(&self, at: Timestamp) -> HoldTerms {
        HoldTerms { first_expiry: self.first_expiry(), ..self.terms_at(at) }
    }

    /// The life that it gives the hold in these books, if any.
    fn new_life(&self) -> Option<Duration> {
        self.life.map(|life| life.lasts).or(self.lasts)
    }

    fn new_terms(&self) -> NewTerms {
        let old = || self.before.legs().iter().map(|leg| leg.amount).collect();
        let expiry = self.new_life().map_or(Expiry::At(self.before.deadline()), Expiry::After);
        NewTerms { amounts: self.amounts.clone().unwrap_or_else(old), expiry }
    }

    /// Reads the memo of an adjustment's record.
    pub(crate) fn read(memo: AdjustmentMemo, life: Option<ImportedLife>) -> Result<Self, Invalid> {
        let AdjustmentMemo {
            hold,
            since,
            lasts,
            transfer,
            adjusted,
            id,
            amounts,
            now_lasts,
            captured,
        } = memo;
        let before = HoldTerms::quoted(Hold::quoted(hold, lasts, &transfer)?, since, adjusted)?;
        amounts.as_ref().map_or(Ok(()), |amounts| before.hold.check_amounts(amounts))?;
        if captured.len() != before.hold.transfer.legs().len() {
            return Err(memo::malformed());
        }
        Self { before, id, amounts, lasts: now_lasts, captured, life }.checked()
    }

    fn memo(&self) -> Memo<'_> {
        let Self { before, id, amounts, lasts, captured, life } = self.clone();
        let HoldTerms { hold, since, adjusted, .. } = before;
        let memo = AdjustmentMemo {
            hold: hold.transfer.id().clone(),
            since,
            lasts: hold.lasts,
            transfer: hold.transfer.memo(),
            adjusted,
            id,
            amounts,
            now_lasts: lasts,
            captured,
        };
        Memo::Adjustment(memo, life)
    }

    /// Both ids together can be too long for a record's key, which therefore has their digest.
    fn key(&self) -> Key {
        let held = &self.before.hold.transfer;
        let digest = u128::from_be_bytes(memo::digest(&wire::encode(&(held.id(), &self.id))));
        let id = TransferId::new(&format!("{digest:032x}")).expect("it is short");
        keys::step(held.payer(), &id, Step::Adjustment)
    }

    pub(crate) fn ops(&self) -> Vec<(Op, Blame)> {
        let (before, new_terms) = (&self.before, self.new_terms());
        let (old, new) = (before.legs(), before.hold.with_amounts(&new_terms.amounts));
        let rises =
            |place: usize| new[place].amount.unsigned_abs() > old[place].amount.unsigned_abs();
        let revise = |place: usize| {
            Action::Revise(Box::new(Revision {
                reservation: before.reservation(&old[place]),
                taken: self.captured[place],
                amount: new[place].amount.unsigned_abs(),
                lasts: self.new_life(),
            }))
        };
        let blame = |place: usize, if_it_rises| Blame {
            account: new[place].account,
            shortfall: if rises(place) { if_it_rises } else { Reason::ExceedsHold },
        };
        // Even a frozen account gets its own money back.
        let only_lowers = self.lasts.is_none() && !(0..new.len()).any(rises);
        let is_unchecked = only_lowers || self.life.is_some() && self.amounts.is_none();
        let (debits, mut ops) = (before.hold.transfer.debits().len(), Vec::new());
        for (place, leg) in new.iter().enumerate() {
            let blame = blame(place, Reason::InsufficientFunds);
            match (place < debits, is_unchecked) {
                (true, true) => {
                    ops.push((Op { expect: Expect::Anything, ..leg.doing(revise(place)) }, blame))
                }
                (true, false) => ops.push((leg.doing(revise(place)), blame)),
                (false, true) => {}
                (false, false) => {
                    ops.push((leg.doing(Action::CheckBefore(before.deadline())), blame))
                }
            }
            if place >= debits
                && leg.amount < old[place].amount
                && before.hold.has_several_credits()
            {
                ops.push((before.capturing(leg, 0), blame));
            }
        }
        for (place, key, _) in before.hold.transfer.allowances() {
            let op = Op { key, expect: Expect::Anything, action: revise(place) };
            ops.push((op, blame(place, Reason::ExceedsOriginal)));
        }
        ops.push(before.replaced_by(&new_terms));
        ops
    }

    pub(crate) fn transaction(&self) -> Transaction {
        let (memo, ops) = (self.memo().encode(), self.ops().into_iter());
        Transaction { id: self.key(), memo, ops: ops.map(|(op, _)| op).collect(), scanned: None }
    }

    /// The request that makes it.
    pub fn request(&self) -> Request {
        DataRequest::Commit(Arc::new(self.transaction())).into()
    }

    /// Reads the answer to [`Self::request`], unless that is a conflict: the adjustment as it was first
    /// worked out, and its outcome. A decline for [`Reason::HoldExpired`] must go through [`HoldEnding::explain`].
    pub fn receipt(&self, response: Response) -> Result<(Self, Receipt), Error> {
        let first = Self::from_record(&record(response)?.ok_or(Error::Unintelligible)?)?;
        let (first, receipt) = first.ok_or(Error::Unintelligible)?;
        if (&first.amounts, first.lasts) != (&self.amounts, self.lasts) {
            return Err(Error::IdConflict(Difference::Adjustment));
        }
        Ok((first, receipt))
    }

    /// The request that looks up the record under its id.
    pub fn find_request(&self) -> Request {
        DataRequest::Find(self.key()).into()
    }

    /// Reads any record: `None` unless it is that of an adjustment.
    pub fn from_record(record: &Record) -> Result<Option<(Self, Receipt)>, Error> {
        let Ok(Memo::Adjustment(memo, life)) = Memo::parse(&record.memo) else { return Ok(None) };
        let adjustment = Self::read(memo, life).or(Err(Error::Unintelligible))?;
        let blames = adjustment.ops().into_iter().map(|(_, blame)| blame);
        let payer = adjustment.before.hold.transfer.payer();
        let receipt = Receipt::from_record(record, payer, blames)?;
        Ok(Some((adjustment, receipt)))
    }
}
