//! Captures and voids.
//!
//! A void or a final capture releases the hold's reservations, so whichever commits first leaves
//! nothing for any other. A capture that is not final takes part of them. All are refused once the
//! reservations have lapsed.
//!
//! A *named* capture has an id of its own, and is a transfer like any other of its payer's. It takes
//! that id under every account that the hold debits, whatever it moves. A hold can have many,
//! and they spend from an allowance that counts them, whose history is therefore the
//! list of them. The void, and the one capture that may have no id, lie under the hold's id.
//!
//! Reservations bound what the captures debit. That bounds the credit too, unless the hold has
//! several credits, which then have an allowance each.
//!
//! Every ending belongs to the hold's payer and writes the payer's row, even if it takes nothing from
//! there. So a hold's endings come one after another.
//!
//! A capture of all that is left is a read and then a write (optimistic concurrency control). It names
//! its amounts, which may all be zero, and each debited row checks that its own amount is still the
//! rest. If one is not, the capture ends in a conflict, which leaves no record, and is worked out again.

use std::sync::Arc;

use tally_types::{
    Action, DataRequest, Expect, Key, Map, Op, Record, Request, Reservation, Response, Timestamp,
    Transaction, When,
};

use super::{Hold, Placed, done_by, record};
use crate::{
    AccountId, Difference, Error, Invalid, Leg, Reason, Receipt, Status, Transfer, TransferId,
    extras::Extras,
    keys::{self, Allowance, Step},
    memo::{self, EndingMemo, Special},
    pointer,
    receipt::Blame,
};

/// The most named captures that one hold can have.
pub const MAX_CAPTURES: u32 = 1000;
/// Each capture's record repeats its hold, and a look-up of the hold loads them all. So a large hold
/// has only as many named captures as fit in this.
const MAX_CAPTURES_BYTES: usize = 4 << 20;
/// What each of the hold's legs counts for there.
const BYTES_PER_LEG: usize = 32;

/// How much of a hold to capture.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Portion {
    /// All that is left of it, even if that is nothing.
    Whole,
    /// This much of a hold that has two legs.
    Amount(i64),
    /// These legs, in any order, and none larger than the hold's leg on the same account.
    Legs(Vec<Leg>),
}

/// Which of a hold's captures is meant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Capture {
    /// The one that has no id but the hold's. It gives the rest back.
    Unnamed,
    /// One with this id, which leaves the rest held.
    Partial(TransferId),
    /// One with this id, which gives the rest back.
    Final(TransferId),
}

impl Capture {
    /// The capture that has this `id`, if any.
    pub fn new(id: Option<TransferId>, is_final: bool) -> Result<Self, Invalid> {
        match (id, is_final) {
            (None, true) => Ok(Self::Unnamed),
            (None, false) => Err(Invalid::new("id", "is required unless the capture is final")),
            (Some(id), true) => Ok(Self::Final(id)),
            (Some(id), false) => Ok(Self::Partial(id)),
        }
    }

    /// Its own id, if it has one.
    pub fn id(&self) -> Option<&TransferId> {
        match self {
            Self::Unnamed => None,
            Self::Partial(id) | Self::Final(id) => Some(id),
        }
    }
}

impl Hold {
    /// How many named captures it can have.
    fn max_captures(&self) -> u64 {
        let bytes = self.transfer.legs().len() * BYTES_PER_LEG + self.transfer.metadata().len();
        ((MAX_CAPTURES_BYTES / bytes) as u64).min(MAX_CAPTURES.into())
    }
}

impl Placed {
    /// The capture of all of it, or of a part, that has no id and gives the rest back.
    pub fn capture(&self, portion: &Portion) -> Result<HoldEnding, Invalid> {
        self.capture_as(Capture::Unnamed, portion)
    }

    /// Any capture. [`Portion::Whole`] supposes that there has been no other: see [`HoldEnding::after`].
    pub fn capture_as(&self, capture: Capture, portion: &Portion) -> Result<HoldEnding, Invalid> {
        let taken = match (portion, self.hold.transfer.legs()) {
            (Portion::Whole, legs) => legs.to_vec(),
            (&Portion::Amount(amount), &[debit, credit])
                if (1..=credit.amount).contains(&amount) =>
            {
                vec![Leg { amount: -amount, ..debit }, Leg { amount, ..credit }]
            }
            (Portion::Amount(_), [_, credit]) => {
                return Err(Invalid::new("amount", format!("must be 1 to {}", credit.amount)));
            }
            (Portion::Amount(_), _) => {
                return Err(Invalid::new("amount", "is only for holds of two legs: give `legs`"));
            }
            (Portion::Legs(legs), _) => legs.clone(),
        };
        HoldEnding { capture, is_rest: *portion == Portion::Whole, ..self.void() }.taking(&taken)
    }

    /// The void of the hold.
    pub fn void(&self) -> HoldEnding {
        HoldEnding::void(self.hold.clone(), self.receipt.timestamp)
    }
}

/// A capture or a void of a hold that was placed. It ends the hold if it [is final](Self::is_final).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HoldEnding {
    hold: Hold,
    since: Timestamp,
    /// What moves on each of the hold's legs. In a void, nothing.
    amounts: Vec<i64>,
    /// A void counts as unnamed.
    capture: Capture,
    /// Whether it was asked for as [`Portion::Whole`], whose amounts depend on the earlier captures.
    is_rest: bool,
}

impl HoldEnding {
    fn void(hold: Hold, since: Timestamp) -> Self {
        let amounts = vec![0; hold.transfer.legs().len()];
        Self { hold, since, amounts, capture: Capture::Unnamed, is_rest: false }
    }

    /// The same capture, but of what the `earlier` ones have left. It is for a capture of
    /// [`Portion::Whole`] that has met a conflict.
    pub fn after(&self, earlier: &[(Self, Receipt)]) -> Result<Self, Invalid> {
        let held = self.hold.transfer.legs();
        let taken: Vec<_> =
            done_by(Timestamp::MAX, earlier).flat_map(|(it, _)| it.taken()).collect();
        let left = held.iter().zip(self.hold.total(taken.iter()));
        let left: Vec<_> =
            left.map(|(all, taken)| all.amount.saturating_sub(taken.amount)).collect();
        Self { amounts: vec![0; held.len()], ..self.clone() }.taking(&moved(held, &left))
    }

    /// Makes a capture of what moves nothing yet.
    fn taking(mut self, taken: &[Leg]) -> Result<Self, Invalid> {
        let (id, held) = (self.hold.transfer.id(), self.hold.transfer.legs());
        if self.capture.id() == Some(id) {
            return Err(Invalid::new("id", "must not be the hold's own"));
        }
        if !(self.is_rest && taken.is_empty()) {
            Transfer::new(id.clone(), taken.to_vec())?;
        }
        let places: Map<_, _> = held
            .iter()
            .enumerate()
            .map(|(place, leg)| ((leg.account, leg.currency), place))
            .collect();
        for (index, leg) in taken.iter().enumerate() {
            let place = *places.get(&(leg.account, leg.currency)).ok_or_else(|| {
                Invalid::new(format!("legs[{index}]"), "is not among the hold's legs")
            })?;
            let most = held[place].amount;
            if !(most.min(0)..=most.max(0)).contains(&leg.amount) {
                let problem = format!("must lie between 0 and the {most} that was held");
                return Err(Invalid::new(format!("legs[{index}].amount"), problem));
            }
            self.amounts[place] = leg.amount;
        }
        Ok(self)
    }

    /// `id` is the one in the record's key.
    pub(crate) fn from_memo(id: TransferId, memo: EndingMemo) -> Result<Self, Invalid> {
        let EndingMemo { hold, since, lasts, transfer, amounts, is_final, is_rest } = memo;
        let capture = Capture::new(hold.is_some().then(|| id.clone()), is_final)?;
        let void = Self::void(Hold::from_memo(hold.unwrap_or(id), lasts, &transfer)?, since);
        let taken = moved(void.hold.transfer.legs(), &amounts);
        if taken.is_empty() && capture == Capture::Unnamed && !is_rest {
            return Ok(void);
        }
        Self { capture, is_rest, ..void }.taking(&taken)
    }

    fn memo(&self) -> EndingMemo {
        let Hold { transfer, lasts } = &self.hold;
        EndingMemo {
            hold: self.capture.id().map(|_| transfer.id().clone()),
            since: self.since,
            lasts: *lasts,
            transfer: transfer.memo(),
            amounts: self.amounts.clone(),
            is_final: self.is_final(),
            is_rest: self.is_rest,
        }
    }

    /// The hold that it belongs to.
    pub fn hold(&self) -> &Hold {
        &self.hold
    }

    /// The id that its record has: its own, or else the hold's.
    pub fn id(&self) -> &TransferId {
        self.capture.id().unwrap_or(self.hold.transfer.id())
    }

    /// Whether it gives back whatever it does not move.
    pub fn is_final(&self) -> bool {
        !matches!(self.capture, Capture::Partial(_))
    }

    /// Whether it is no capture. A capture moves nothing only if nothing was left.
    pub fn is_void(&self) -> bool {
        !self.is_rest && self.amounts.iter().all(|amount| *amount == 0)
    }

    /// Whether it was asked for as [`Portion::Whole`].
    pub fn is_rest(&self) -> bool {
        self.is_rest
    }

    /// What it moves on the leg of the hold's payer, which may be nothing.
    pub fn payers_leg(&self) -> Leg {
        Leg { amount: self.amounts[0], ..*self.hold.transfer.payers_leg() }
    }

    /// The legs that it moves, in the hold's order. A void has none.
    pub fn taken(&self) -> Vec<Leg> {
        moved(self.hold.transfer.legs(), &self.amounts)
    }

    /// The transfer that this ending made, if the ending is a capture and `receipt` says that it
    /// committed.
    pub fn captured(&self, receipt: Receipt) -> Option<(Transfer, Receipt)> {
        Some((self.transfer().filter(|_| receipt.status == Status::Committed)?, receipt))
    }

    /// The transfer that a named capture is, whether it committed or not.
    pub(crate) fn named(&self) -> Option<Transfer> {
        self.capture.id().and_then(|_| self.transfer())
    }

    /// What a capture makes. It has the hold's metadata, and its reference too if it has the hold's id.
    pub(crate) fn transfer(&self) -> Option<Transfer> {
        let held = &self.hold.transfer;
        let extras = Extras {
            hold: Some((held.id().clone(), self.payers_leg())),
            reference: held.reference().filter(|_| self.capture == Capture::Unnamed).cloned(),
            ..Extras::default()
        };
        (!self.is_void()).then(|| held.part(self.id().clone(), self.taken(), extras))
    }

    fn key(&self) -> Key {
        let payer = self.hold.transfer.payer();
        match self.capture {
            _ if self.is_void() => keys::step(payer, self.id(), Step::Void),
            Capture::Unnamed => keys::step(payer, self.id(), Step::Capture),
            Capture::Partial(_) | Capture::Final(_) => keys::transfer(payer, self.id()),
        }
    }

    /// Its operations, which all have the hold's deadline.
    fn ops(&self) -> Vec<(Op, Blame)> {
        let (held, since, until) = (&self.hold.transfer, self.since, self.since + self.hold.lasts);
        let spend = |kind, amount, allowance| Op {
            key: keys::allowance(held.payer(), held.id(), kind),
            expect: Expect::Anything,
            action: Action::Spend { amount, allowance, deadline: until },
        };
        let has_several_credits = held.legs().iter().filter(|leg| leg.amount > 0).count() > 1;
        let (owner, mut ops) = (self.hold.owner(), Vec::new());
        for (leg, &amount) in held.legs().iter().zip(&self.amounts) {
            let (most, taking) = (leg.amount.unsigned_abs(), amount.unsigned_abs());
            let reservation = Reservation { owner, since, until, amount: most };
            let (is_rest, is_debit) = (self.is_rest, leg.amount < 0);
            let action = match (is_debit, self.is_final()) {
                (true, true) => Action::Release { reservation, taking, is_rest },
                (true, false) if taking > 0 || leg.account == held.payer() => {
                    Action::Take { reservation, taking, is_rest }
                }
                (false, _) if taking > 0 => Action::AddBefore { delta: amount, deadline: until },
                _ => continue,
            };
            let blame = Blame { account: leg.account, shortfall: Reason::ExceedsHold };
            let op = match taking {
                // Even a frozen account gets its own money back.
                0 => Op { expect: Expect::Anything, ..leg.doing(action) },
                _ => leg.doing(action),
            };
            ops.push((op, blame));
            if amount > 0 && has_several_credits {
                ops.push((spend(Allowance::Captured(leg.account), taking, most), blame));
            }
        }
        if self.capture.id().is_some() {
            let blame = Blame { account: held.payer(), shortfall: Reason::TooManyCaptures };
            ops.push((spend(Allowance::Captures, 1, self.hold.max_captures()), blame));
        }
        ops
    }

    pub(crate) fn transaction(&self) -> Transaction {
        let held = self.hold.transfer.legs();
        let claims = self.capture.id().into_iter().flat_map(|id| pointer::claims(id, held));
        Transaction {
            id: self.key(),
            memo: Special::Ending(self.memo()).encode(),
            ops: self.ops().into_iter().map(|(op, _)| op).chain(claims).collect(),
            scanned: None,
        }
    }

    /// The request that commits it.
    pub fn request(&self) -> Request {
        DataRequest::Commit(Arc::new(self.transaction())).into()
    }

    /// Reads the answer to [`Self::request`]. A row knows only that a reservation is gone, so a
    /// decline for [`Reason::HoldExpired`] must go through [`Self::explain`]. A capture of the rest
    /// is judged by the amounts that it names, so it must have been worked out [anew](Self::after)
    /// before it can trust the decline of a capture that was not of the rest.
    pub fn receipt(&self, response: Response) -> Result<Receipt, Error> {
        let record = pointer::own_record(self.hold.transfer.payer(), response)?;
        let (first, receipt) = Self::from_record(self.id().clone(), &record)?
            .ok_or(Error::IdConflict(Difference::Kind))?;
        let takes_the_same = first.amounts == self.amounts || first.is_rest && self.is_rest;
        let is_retry =
            (&first.hold, &first.capture) == (&self.hold, &self.capture) && takes_the_same;
        if is_retry { Ok(receipt) } else { Err(Error::IdConflict(Difference::Capture)) }
    }

    /// Why a hold was no longer in force, given its void and its captures, or at least the last of those.
    pub fn explain(endings: &[(Self, Receipt)]) -> Reason {
        match done_by(Timestamp::MAX, endings).find(|(ending, _)| ending.is_final()) {
            None => Reason::HoldExpired,
            Some((ending, _)) if ending.is_void() => Reason::HoldVoided,
            Some(_) => Reason::HoldCaptured,
        }
    }

    /// The request that looks up a hold's unnamed capture.
    pub fn find_capture(payer: AccountId, id: &TransferId) -> Request {
        DataRequest::Find(keys::step(payer, id, Step::Capture)).into()
    }

    /// The request that looks up a hold's void.
    pub fn find_void(payer: AccountId, id: &TransferId) -> Request {
        DataRequest::Find(keys::step(payer, id, Step::Void)).into()
    }

    /// The request that counts a hold's named captures. The counter is the negative of that number.
    pub fn count_captures(payer: AccountId, id: &TransferId, when: When) -> Request {
        let key = keys::allowance(payer, id, Allowance::Captures);
        DataRequest::Read { key, when }.into()
    }

    /// The request that lists them, newest first. Each is the cause of a version.
    pub fn list_captures(payer: AccountId, id: &TransferId, at: Timestamp, limit: u32) -> Request {
        let key = keys::allowance(payer, id, Allowance::Captures);
        DataRequest::History { key, when: When::At(at), limit }.into()
    }

    /// Reads the answer to a look-up of a capture or a void, whose record has this `id`.
    pub fn found(id: &TransferId, response: Response) -> Result<Option<(Self, Receipt)>, Error> {
        record(response)?.map_or(Ok(None), |record| Self::from_record(id.clone(), &record))
    }

    /// Reads any record, as a scan finds it: `None` unless it is that of a capture or a void.
    pub fn scanned(key: &[u8], record: &Record) -> Result<Option<(Self, Receipt)>, Error> {
        match keys::parse_record(key) {
            Some((_, id, _)) if memo::is_special(&record.memo) => Self::from_record(id, record),
            _ => Ok(None),
        }
    }

    pub(crate) fn ends(&self, placed: &Placed) -> bool {
        self.hold == placed.hold && self.since == placed.receipt.timestamp
    }

    pub(crate) fn from_record(
        id: TransferId,
        record: &Record,
    ) -> Result<Option<(Self, Receipt)>, Error> {
        if !memo::is_special(&record.memo) {
            return Ok(None);
        }
        let Special::Ending(memo) = Special::decode(&record.memo).ok_or(Error::Unintelligible)?
        else {
            return Ok(None);
        };
        let ending = Self::from_memo(id, memo).or(Err(Error::Unintelligible))?;
        let blames = ending.ops().into_iter().map(|(_, blame)| blame);
        let receipt = Receipt::from_record(record, ending.hold.transfer.payer(), blames)?;
        Ok(Some((ending, receipt)))
    }
}

/// The `held` legs with these amounts in place of theirs, less those of zero.
fn moved(held: &[Leg], amounts: &[i64]) -> Vec<Leg> {
    let legs = held.iter().zip(amounts).map(|(leg, &amount)| Leg { amount, ..*leg });
    legs.filter(|leg| leg.amount != 0).collect()
}
