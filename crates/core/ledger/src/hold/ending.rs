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
//! A capture with `over` has no such bounds. Each row judges what exceeds its reservation as a debit.
//!
//! Every ending belongs to the hold's payer and writes the payer's row, even if it takes nothing from
//! there. So a hold's endings come one after another.
//!
//! A capture of all that is left is a read and then a write (optimistic concurrency control). It names
//! its amounts, which may all be zero, and each debited row checks that its own amount is still the
//! rest. If one is not, the capture ends in a conflict, which leaves no record, and is worked out again.

use std::sync::Arc;

use tally_types::{
    Action, DataRequest, Expect, Key, Op, Record, Request, Response, Timestamp, Transaction, When,
};

use super::{Hold, HoldTerms, Placed, done_by, record, terms::leg_field};
use crate::{
    AccountId, BusinessDate, Calendar, CaptureOptions, Difference, Error, Invalid, Leg, Reason,
    Receipt, Status, Tagged, Transfer, TransferId, check_metadata, check_new_date,
    keys::{self, Allowance, Step},
    memo::{Adjusted, EndingMemo, Extras, Mark, Memo},
    metadata, pointer,
    receipt::Blame,
    retry,
    transfer::check_local_day,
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

impl CaptureOptions {
    /// The same options, with this business date or none.
    pub fn with_date(self, date: Option<BusinessDate>) -> Self {
        let (effective_at, effective_day) = match date {
            None => (None, None),
            Some(BusinessDate::At(moment)) => (Some(moment), None),
            Some(BusinessDate::Day(day)) => (None, Some(day)),
        };
        Self { effective_at, effective_day, ..self }
    }

    /// Its business date, if it has one.
    pub fn date(&self) -> Option<BusinessDate> {
        self.effective_at.map(BusinessDate::At).or(self.effective_day.map(BusinessDate::Day))
    }

    /// The same options as they must be sent to books that have this `calendar`.
    pub fn placed_in(self, calendar: &Calendar) -> Result<Self, Invalid> {
        let Some(date) = self.date() else { return Ok(self) };
        let (moment, effective_day) = calendar.place(date)?;
        if self.effective_day.is_some_and(|day| day != calendar.day_of(moment)) {
            return Err(Invalid::new("effective_day", "is not the day of `effective_at`"));
        }
        Ok(Self { effective_at: Some(moment), effective_day, ..self })
    }

    fn check(&self, capture: &Capture, is_rest: bool) -> Result<(), Invalid> {
        if self.over && is_rest {
            return Err(Invalid::new("over", "needs `amount` or `legs`"));
        }
        if self.over && matches!(capture, Capture::Partial(_)) {
            return Err(Invalid::new("over", "is only for a final capture"));
        }
        let text = self.metadata.as_deref().unwrap_or_default();
        check_metadata(text).and_then(|()| metadata::check(text))?;
        check_local_day(self.effective_at, self.effective_day)?;
        self.effective_at.map_or(Ok(()), check_new_date)
    }
}

impl Placed {
    /// The capture of all of it, or of a part, that has no id and gives the rest back.
    pub fn capture(&self, portion: &Portion) -> Result<HoldEnding, Invalid> {
        self.capture_as(Capture::Unnamed, portion)
    }

    /// Any capture with no options, on the terms that were placed. See [`HoldTerms::capture`].
    pub fn capture_as(&self, capture: Capture, portion: &Portion) -> Result<HoldEnding, Invalid> {
        self.terms().capture(capture, portion, CaptureOptions::default())
    }

    /// The void of the hold.
    pub fn void(&self) -> HoldEnding {
        self.terms().void()
    }
}

impl HoldTerms {
    /// Any capture. [`Portion::Whole`] supposes that there has been no other: see [`HoldEnding::after`].
    pub fn capture(
        self,
        capture: Capture,
        portion: &Portion,
        options: CaptureOptions,
    ) -> Result<HoldEnding, Invalid> {
        let held = self.legs();
        let amounts = match (portion, &held[..]) {
            (Portion::Whole, _) => held.iter().map(|leg| leg.amount).collect(),
            (&Portion::Amount(amount @ 1..), [_, _]) if self.hold.transfer.debits().len() == 1 => {
                vec![-amount, amount]
            }
            (Portion::Amount(_), [_, credit]) => return Err(not_within(portion, credit)),
            (Portion::Amount(_), _) => {
                return Err(Invalid::new("amount", "is only for holds of two legs: give `legs`"));
            }
            (Portion::Legs(legs), _) => self.hold.amounts_of(legs)?,
        };
        let is_rest = *portion == Portion::Whole;
        // A retry may have any metadata and date, so those are left to `fitness`.
        let identity =
            CaptureOptions { metadata: None, effective_at: None, effective_day: None, ..options };
        let ending = HoldEnding { amounts, capture, is_rest, options: identity, ..self.void() };
        let mut ending = HoldEnding { options, ..ending.checked()? };
        ending.excess = ending.exceeded().map(|leg| not_within(portion, &leg));
        match &ending.excess {
            Some(excess) if ending.terms.adjusted.is_none() => Err(excess.clone()),
            _ => Ok(ending),
        }
    }

    /// The void of the hold.
    pub fn void(self) -> HoldEnding {
        HoldEnding {
            amounts: vec![0; self.hold.transfer.legs().len()],
            terms: self,
            capture: Capture::Unnamed,
            is_rest: false,
            options: CaptureOptions::default(),
            excess: None,
        }
    }
}

/// Blames a portion that does not lie within this leg of its hold.
fn not_within(portion: &Portion, held: &Leg) -> Invalid {
    let (most, lowest, highest) =
        (held.amount.unsigned_abs(), held.amount.min(0), held.amount.max(0));
    match portion {
        Portion::Legs(legs) => Invalid::new(
            leg_field(legs, held, ".amount"),
            format!(
                "must be {lowest} to {highest}, since {most} is held for account {}",
                held.account
            ),
        ),
        Portion::Whole => Invalid::new(
            "legs",
            format!("exceed the {most} that is now held for account {}", held.account),
        ),
        Portion::Amount(_) if most == 0 => {
            Invalid::new("amount", "is more than is held, which is nothing")
        }
        Portion::Amount(_) => Invalid::new("amount", format!("must be 1 to {most}")),
    }
}

/// A capture or a void of a hold that was placed. It ends the hold if it [is final](Self::is_final).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HoldEnding {
    terms: HoldTerms,
    /// What moves on each of the hold's legs. In a void, nothing.
    amounts: Vec<i64>,
    /// A void counts as unnamed.
    capture: Capture,
    /// Whether it was asked for as [`Portion::Whole`], whose amounts depend on the earlier captures.
    is_rest: bool,
    options: CaptureOptions,
    /// Set if it has no id, and exceeds a hold that has been adjusted. It can then only be a retry, and must not use up the
    /// one capture that needs no id.
    excess: Option<Invalid>,
}

impl HoldEnding {
    /// The same ending, of a hold that has these `terms` and has had the `earlier` captures. It is for one
    /// that has met a conflict.
    pub fn after(&self, terms: HoldTerms, earlier: &[(Self, Receipt)]) -> Self {
        let mut next = Self { terms, ..self.clone() };
        if self.is_rest && done_by(Timestamp::MAX, earlier).any(|(it, _)| it.is_final()) {
            // Nothing is left, though that capture may have taken more or less than was held.
            next.amounts.fill(0);
        } else if self.is_rest {
            let left = next.terms.legs().into_iter().zip(next.terms.hold.captured(earlier));
            next.amounts =
                left.map(|(all, taken)| all.amount.saturating_sub(taken.amount)).collect();
        }
        next.excess = next.exceeded().map(|leg| not_within(&Portion::Whole, &leg));
        next
    }

    /// Checks a capture, but not against its hold's amounts.
    fn checked(self) -> Result<Self, Invalid> {
        if self.capture.id() == Some(self.hold().transfer.id()) {
            return Err(Invalid::new("id", "must not be the hold's own"));
        }
        if self.is_void() {
            return Err(Invalid::new("legs", "must move something: void the hold instead"));
        }
        self.options.check(&self.capture, self.is_rest).map(|()| self)
    }

    /// The first of the hold's legs that it exceeds, unless its rows are to judge that. They do if it has an id,
    /// which is owed an outcome: a retry must not commit once the hold has been raised.
    fn exceeded(&self) -> Option<Leg> {
        let mut legs = self.terms.legs().into_iter().zip(&self.amounts);
        let (leg, _) =
            legs.find(|(leg, amount)| amount.unsigned_abs() > leg.amount.unsigned_abs())?;
        let is_for_rows = self.options.over || self.capture.id().is_some();
        (!is_for_rows).then_some(leg)
    }

    /// Reads the memo of a capture or a void. `id` is the one in the record's key.
    pub(crate) fn read(
        id: TransferId,
        memo: EndingMemo,
        adjusted: Option<Adjusted>,
        options: CaptureOptions,
    ) -> Result<Self, Invalid> {
        let EndingMemo { hold, since, lasts, transfer, amounts, is_final, is_rest } = memo;
        let capture = Capture::new(hold.is_some().then(|| id.clone()), is_final)?;
        let hold = Hold::quoted(hold.unwrap_or(id), lasts, &transfer)?;
        hold.check_amounts(&amounts)?;
        let void = HoldTerms::quoted(hold, since, adjusted)?.void();
        if amounts == void.amounts && capture == Capture::Unnamed && !is_rest {
            return Ok(void);
        }
        let ending = Self { amounts, capture, is_rest, options, ..void }.checked()?;
        ending.exceeded().map_or(Ok(ending), |leg| Err(not_within(&Portion::Whole, &leg)))
    }

    fn memo(&self) -> Memo<'_> {
        let HoldTerms { hold: Hold { transfer, lasts, .. }, since, adjusted, .. } = &self.terms;
        let memo = EndingMemo {
            hold: self.capture.id().map(|_| transfer.id().clone()),
            since: *since,
            lasts: *lasts,
            transfer: transfer.memo(),
            amounts: self.amounts.clone(),
            is_final: self.is_final(),
            is_rest: self.is_rest,
        };
        Memo::Ending(memo, adjusted.clone(), self.options.clone())
    }

    /// The hold that it belongs to, as that was placed.
    pub fn hold(&self) -> &Hold {
        &self.terms.hold
    }

    /// The terms that it quotes.
    pub fn terms(&self) -> &HoldTerms {
        &self.terms
    }

    /// The id that its record has: its own, or else the hold's.
    pub fn id(&self) -> &TransferId {
        self.capture.id().unwrap_or(self.hold().transfer.id())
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
        Leg { amount: self.amounts[0], ..*self.hold().transfer.payers_leg() }
    }

    /// The legs that it moves, in the hold's order. A void has none.
    pub fn taken(&self) -> Vec<Leg> {
        moved(self.hold().transfer.legs(), &self.amounts)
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

    /// What a capture makes. It has the hold's metadata unless it has its own, and the hold's reference
    /// if it has the hold's id.
    pub(crate) fn transfer(&self) -> Option<Transfer> {
        let (held, options) = (&self.hold().transfer, &self.options);
        let mut extras = Extras {
            hold: Some((held.id().clone(), self.payers_leg())),
            reference: held.reference().filter(|_| self.capture == Capture::Unnamed).cloned(),
            effective_at: options.effective_at,
            ..held.extras.as_deref().cloned().unwrap_or_default()
        };
        (extras.options.is_forced, extras.options.local_day) =
            (options.force, options.effective_day);
        extras.options.is_tallied = options.effective_at.is_some();
        if extras.excerpt_mark.take() == Some(Mark::WholeCapture) {
            extras.excerpt_payer = None;
        }
        (!self.is_void()).then(|| {
            held.part(self.id().clone(), self.taken(), options.metadata.as_deref(), extras)
        })
    }

    fn key(&self) -> Key {
        let payer = self.hold().transfer.payer();
        match self.capture {
            _ if self.is_void() => keys::step(payer, self.id(), Step::Void),
            Capture::Unnamed => keys::step(payer, self.id(), Step::Capture),
            Capture::Partial(_) | Capture::Final(_) => keys::transfer(payer, self.id()),
        }
    }

    /// What it does to the reservation for one of the hold's legs, from which it is `taking` this much.
    fn on_reservation(&self, leg: &Leg, taking: u64, is_forced: bool) -> Action {
        let (reservation, is_rest) = (self.terms.reservation(leg), self.is_rest);
        match self.is_final() {
            true if self.options.over => Action::Overrun { reservation, taking, is_forced },
            true => Action::Release { reservation, taking, is_rest },
            false => Action::Take { reservation, taking, is_rest },
        }
    }

    /// How many named captures its hold can have, if they are as large as this one.
    fn max_captures(&self) -> u64 {
        let (held, own) =
            (&self.hold().transfer, self.options.metadata.as_ref().map_or(0, String::len));
        let bytes = held.legs().len() * BYTES_PER_LEG + held.metadata().len() + own;
        ((MAX_CAPTURES_BYTES / bytes) as u64).min(MAX_CAPTURES.into())
    }

    /// Whether it captures the rest, of which there is none.
    fn captures_nothing(&self) -> bool {
        self.is_rest && self.amounts.iter().all(|amount| *amount == 0)
    }

    /// Its operations, which have the hold's deadline unless they are for its date. A stored decline names one by its number, so a
    /// new kind must go last.
    pub(crate) fn ops(&self) -> Vec<(Op, Blame)> {
        let (terms, held, is_forced) = (&self.terms, &self.hold().transfer, self.options.force);
        let (legs, debits, deadline) = (terms.legs(), held.debits().len(), terms.deadline());
        let blame = |leg: &Leg, if_over| Blame {
            account: leg.account,
            shortfall: if self.options.over { if_over } else { Reason::ExceedsHold },
        };
        let captures_nothing = self.captures_nothing();
        let mut ops = Vec::new();
        for (place, (leg, &amount)) in legs.iter().zip(&self.amounts).enumerate() {
            let (taking, blame) = (amount.unsigned_abs(), blame(leg, Reason::InsufficientFunds));
            let action = match place < debits {
                true if self.is_final() || taking > 0 || place == 0 => {
                    self.on_reservation(leg, taking, is_forced)
                }
                false if taking > 0 => Action::AddBefore { delta: amount, deadline },
                _ => continue,
            };
            let op = if taking == 0 && !captures_nothing {
                // Even a frozen account gets its own money back, in a void or a capture from other accounts.
                Op { expect: Expect::Anything, ..leg.doing(action) }
            } else if is_forced {
                leg.forcing(action)
            } else {
                leg.doing(action)
            };
            ops.push((op, blame));
            if amount > 0 && terms.hold.has_several_credits() && !self.options.over {
                ops.push((terms.capturing(leg, taking), blame));
            }
        }
        if self.capture.id().is_some() {
            let action = Action::Spend { amount: 1, allowance: self.max_captures(), deadline };
            let op =
                Op { key: terms.key_of(Allowance::Captures), expect: Expect::Anything, action };
            ops.push((op, Blame { account: held.payer(), shortfall: Reason::TooManyCaptures }));
        }
        for (place, key, _) in held.allowances() {
            let action =
                self.on_reservation(&legs[place], self.amounts[place].unsigned_abs(), false);
            ops.push((
                Op { key, expect: Expect::Anything, action },
                blame(&legs[place], Reason::ExceedsOriginal),
            ));
        }
        ops.push(terms.unchanged(Action::CheckBefore(deadline)));
        if let Some(dated) = self.options.effective_at.and_then(|_| self.transfer()) {
            ops.extend(dated.dating(|| self.key()));
        }
        if !self.is_void() {
            ops.extend(
                held.tagging(Tagged::Transfers, deadline).map(|op| (op, held.payer().into())),
            );
        }
        ops
    }

    pub(crate) fn transaction(&self) -> Transaction {
        let debits = self.hold().transfer.debits();
        let claims = self.capture.id().into_iter().flat_map(|id| pointer::claims(id, debits));
        Transaction {
            id: self.key(),
            memo: self.memo().encode(),
            ops: self.ops().into_iter().map(|(op, _)| op).chain(claims).collect(),
            scanned: None,
        }
    }

    /// The request that commits it.
    pub fn request(&self) -> Request {
        retry::request(Arc::new(self.transaction()), self.fitness())
    }

    /// Refuses the metadata and the dates that only a retry may have.
    pub fn check_options(&self) -> Result<(), Invalid> {
        self.options.check(&self.capture, self.is_rest)
    }

    fn fitness(&self) -> Result<(), Invalid> {
        self.check_options()?;
        self.excess.clone().map_or(Ok(()), Err)
    }

    /// Reads the answer to [`Self::request`]. A row knows only that a reservation is gone, so a
    /// decline for [`Reason::HoldExpired`] must go through [`Self::explain`]. A capture of the rest is the retry of
    /// another such, or of one that names the whole hold. What it was last [worked out](Self::after) to be plays
    /// no part, since that differs from one try to the next.
    pub fn receipt(&self, response: Response) -> Result<Receipt, Error> {
        retry::refuse_if_new(&response, || self.fitness())?;
        let record = pointer::own_record(self.hold().transfer.payer(), response)?;
        let (first, receipt) = Self::from_record(self.id().clone(), &record)?
            .ok_or(Error::IdConflict(Difference::Kind))?;
        let own = if self.is_rest { &self.after(first.terms.clone(), &[]) } else { self };
        let takes_the_same = first.amounts == own.amounts || first.is_rest && self.is_rest;
        // An imported decline quotes the hold as other books had it.
        let is_retry = (first.hold().transfer.id(), &first.capture, first.options.over)
            == (self.hold().transfer.id(), &self.capture, self.options.over);
        // An import adds `force` to take such a capture past a freeze.
        let may_lack_force =
            first.options.force && first.captures_nothing() && receipt.status == Status::Committed;
        match is_retry && takes_the_same {
            true if first.options.force == self.options.force || may_lack_force => Ok(receipt),
            true => Err(Error::IdConflict(Difference::Force)),
            false => Err(Error::IdConflict(Difference::Capture)),
        }
    }

    /// Why a hold was no longer in force at `at`, given its void and its captures, or at least the last of those by then.
    pub fn explain(at: Timestamp, endings: &[(Self, Receipt)]) -> Reason {
        match done_by(at, endings).find(|(ending, _)| ending.is_final()) {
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
        let Some((_, id, _)) = keys::parse_record(key) else { return Ok(None) };
        Self::from_record(id, record)
    }

    pub(crate) fn from_record(
        id: TransferId,
        record: &Record,
    ) -> Result<Option<(Self, Receipt)>, Error> {
        let memo = Memo::parse(&record.memo).or(Err(Error::Unintelligible))?;
        let Memo::Ending(memo, adjusted, options) = memo else { return Ok(None) };
        let ending = Self::read(id, memo, adjusted, options).or(Err(Error::Unintelligible))?;
        let blames = ending.ops().into_iter().map(|(_, blame)| blame);
        let receipt = Receipt::from_record(record, ending.hold().transfer.payer(), blames)?;
        let receipt = receipt.forced_if(ending.options.force);
        Ok(Some((ending, receipt)))
    }
}

/// The `held` legs with these amounts in place of theirs, less those of zero.
fn moved(held: &[Leg], amounts: &[i64]) -> Vec<Leg> {
    let legs = held.iter().zip(amounts).map(|(leg, &amount)| Leg { amount, ..*leg });
    legs.filter(|leg| leg.amount != 0).collect()
}
