//! Holds: transfers that are authorized now, and captured later or not at all.
//!
//! Placing a hold reserves each of its debits in that account's row. Its captures and its void are
//! in `ending`, and changes to it in `adjustment`. Each of these is a transaction with its own record, which makes it idempotent.
//! Expiry is no transaction at all.

mod adjustment;
mod ending;
mod terms;

use std::{sync::Arc, time::Duration};

use tally_types::{Action, Map, Request, Response, Timestamp, Transaction};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::terms::NewTerms;
pub use self::{
    adjustment::Adjustment,
    ending::{Capture, HoldEnding, MAX_CAPTURES, Portion},
    terms::HoldTerms,
};
use crate::{
    Difference, Error, Invalid, Leg, Reason, Receipt, Status, Tagged, Transfer, TransferId, keys,
    memo::{HoldMemo, ImportedLife, Memo},
    pointer,
    receipt::record,
    retry,
};

/// The longest that a hold can last.
pub const MAX_HOLD_DURATION: Duration = Duration::from_secs(366 * 24 * 3600);

/// A transfer whose debits are to be set aside for a time. Holds and transfers share their ids.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hold {
    transfer: Transfer,
    lasts: Duration,
    /// See [`Self::imported`].
    first_expiry: Option<Timestamp>,
}

impl Hold {
    /// A hold that expires `lasts` after its own timestamp. As with metadata, that is no part of
    /// its identity: a retry with another duration gets the first outcome.
    ///
    /// A hold has one leg for each account: the sum of those that the transfer has there.
    pub fn new(transfer: Transfer, lasts: Duration) -> Result<Self, Invalid> {
        check_duration(lasts)?;
        let dated = transfer.effective_at().map(|_| "effective_at".into());
        match dated.or(transfer.check_shares().err().map(|invalid| invalid.field)) {
            Some(field) => Err(Invalid::new(field, "is not for a hold")),
            None => Ok(Self { transfer: transfer.netted()?, lasts, first_expiry: None }),
        }
    }

    /// A hold that was placed in other books, as [an import](crate::imported) places it.
    pub fn imported(transfer: Transfer, life: ImportedLife) -> Result<Self, Invalid> {
        Ok(Self { first_expiry: Some(life.first_expiry), ..Self::new(transfer, life.lasts)? })
    }

    /// If an import placed it, the expiry that it was placed with in the other books.
    pub fn first_expiry(&self) -> Option<Timestamp> {
        self.first_expiry
    }

    /// What a capture of the whole would do.
    pub fn transfer(&self) -> &Transfer {
        &self.transfer
    }

    /// How long it lasts.
    pub fn lasts(&self) -> Duration {
        self.lasts
    }

    /// What its reservations are marked with.
    fn owner(&self) -> u64 {
        xxh3_64(&keys::transfer(self.transfer.payer(), self.transfer.id()))
    }

    /// The transaction that it stands for, whatever its metadata.
    pub fn transaction(&self) -> Transaction {
        let Self { transfer, lasts, .. } = self;
        let (owner, is_all_zero) = (self.owner(), transfer.legs()[0].amount == 0);
        let mut ops = transfer.ops(|leg| match leg.amount < 0 || is_all_zero {
            true => leg.doing(Action::Reserve {
                owner,
                amount: leg.amount.unsigned_abs(),
                lasts: *lasts,
            }),
            false => leg.doing(Action::Check),
        });
        for op in &mut ops[..transfer.preconditions().len()] {
            if let Action::Spend { amount, allowance, .. } = op.action {
                op.action = Action::ReserveAllowance { owner, amount, lasts: *lasts, allowance };
            }
        }
        ops.extend(transfer.tagging(Tagged::Holds, Timestamp::MAX));
        ops.extend(transfer.claims());
        Transaction {
            id: keys::transfer(transfer.payer(), transfer.id()),
            memo: self.memo().encode(),
            ops,
            scanned: None,
        }
    }

    fn memo(&self) -> Memo<'_> {
        let Self { transfer, lasts, first_expiry } = self;
        Memo::Hold(HoldMemo {
            lasts: *lasts,
            transfer: transfer.memo(),
            first_expiry: *first_expiry,
        })
    }

    /// The request that places it.
    pub fn request(&self) -> Request {
        retry::request(Arc::new(self.transaction()), self.transfer.fitness())
    }

    /// Reads the answer to [`Self::request`].
    pub fn placed(&self, response: Response) -> Result<Placed, Error> {
        retry::refuse_if_new(&response, || self.transfer.fitness())?;
        let record = pointer::own_record(self.transfer.payer(), response)?;
        let placed = Placed::found(self.transfer.id(), Response::Record(Some(record)))?;
        let placed = placed.ok_or(Error::IdConflict(Difference::Kind))?;
        self.transfer.check_repeats(&placed.hold.transfer).map(|()| placed)
    }

    /// Each of its legs, with the sum of `parts` on that account as its amount.
    fn total<'a>(&self, parts: impl Iterator<Item = &'a Leg>) -> impl Iterator<Item = Leg> {
        let mut sums = Map::<_, i64>::default();
        for part in parts {
            let sum = sums.entry(part.account).or_default();
            *sum = sum.saturating_add(part.amount);
        }
        let legs = self.transfer.legs().iter();
        legs.map(move |leg| Leg { amount: sums.get(&leg.account).copied().unwrap_or(0), ..*leg })
    }

    /// Each of its legs, with what these `endings` have captured there as its amount.
    fn captured(&self, endings: &[(HoldEnding, Receipt)]) -> Vec<Leg> {
        let taken = Vec::from_iter(done_by(Timestamp::MAX, endings).flat_map(|(it, _)| it.taken()));
        self.total(taken.iter()).collect()
    }

    /// The hold that a capture, a void or an adjustment quotes.
    fn quoted(id: TransferId, lasts: Duration, transfer: &[u8]) -> Result<Self, Invalid> {
        Self::new(Transfer::from_memo(id, transfer)?, lasts)
    }

    /// Reads the memo of a hold's own record.
    pub(crate) fn read(id: TransferId, memo: HoldMemo) -> Result<Self, Invalid> {
        let HoldMemo { lasts, transfer, first_expiry } = memo;
        Ok(Self { first_expiry, ..Self::quoted(id, lasts, &transfer)? })
    }
}

fn check_duration(lasts: Duration) -> Result<(), Invalid> {
    if (Duration::from_millis(1)..=MAX_HOLD_DURATION).contains(&lasts) {
        return Ok(());
    }
    Err(Invalid::new("expires_in_ms", format!("must be 1 to {}", MAX_HOLD_DURATION.as_millis())))
}

/// A hold, and the first and only outcome of placing it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Placed {
    /// As it was first sent.
    pub hold: Hold,
    /// [`Status::Committed`] if the money was set aside.
    pub receipt: Receipt,
}

impl Placed {
    /// Reads the answer to [`Transfer::find_request`]: `None` unless the id is that of a hold.
    pub fn found(id: &TransferId, response: Response) -> Result<Option<Self>, Error> {
        let Some(record) = record(response)? else { return Ok(None) };
        let Ok(Memo::Hold(memo)) = Memo::parse(&record.memo) else { return Ok(None) };
        let hold = Hold::read(id.clone(), memo).or(Err(Error::Unintelligible))?;
        let receipt = hold.transfer.receipt_from(&record)?;
        Ok(Some(Self { hold, receipt }))
    }

    /// The first timestamp at which it has expired, unless it has ended or been adjusted by then. That of an
    /// imported hold is its [first](Hold::first_expiry).
    pub fn expires(&self) -> Timestamp {
        self.hold.first_expiry.unwrap_or(self.receipt.timestamp + self.hold.lasts)
    }

    /// What had become of the hold by `at`, given its `terms` then, and its captures and its void as
    /// looked up after a read of the payer at `at`. `None` if it had not been placed by then.
    pub fn as_of(
        self,
        at: Timestamp,
        terms: HoldTerms,
        endings: &[(HoldEnding, Receipt)],
    ) -> Option<FoundHold> {
        let last = done_by(at, endings).find(|(ending, _)| ending.is_final());
        let state = match (self.receipt.status, last) {
            _ if at < self.receipt.timestamp => return None,
            (Status::Declined { reason, .. }, _) => HoldState::Declined(reason),
            (_, Some((ending, end))) if ending.is_void() => HoldState::Voided(end.timestamp),
            (_, Some((_, end))) => HoldState::Captured(end.timestamp),
            _ if at >= terms.deadline() => HoldState::Expired,
            _ => HoldState::Held,
        };
        let captures = done_by(at, endings).filter_map(|(it, receipt)| it.captured(*receipt));
        Some(FoundHold { placed: self, terms, state, captures: captures.collect() })
    }
}

fn done_by(
    at: Timestamp,
    endings: &[(HoldEnding, Receipt)],
) -> impl Iterator<Item = &(HoldEnding, Receipt)> {
    endings.iter().filter(move |(_, it)| it.status == Status::Committed && it.timestamp <= at)
}

/// A hold at some moment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FoundHold {
    /// The hold.
    pub placed: Placed,
    /// Its amounts and its expiry, as last adjusted.
    pub terms: HoldTerms,
    /// What had become of it.
    pub state: HoldState,
    /// The captures that had committed, oldest first.
    pub captures: Vec<(Transfer, Receipt)>,
}

impl FoundHold {
    /// What its captures had moved, all together.
    pub fn captured(&self) -> Vec<Leg> {
        let taken = self.captures.iter().flat_map(|(capture, _)| capture.legs());
        let legs = self.placed.hold.total(taken);
        legs.filter(|leg| leg.amount != 0).collect()
    }
}

/// What had become of a hold at some moment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HoldState {
    /// It was never in force.
    Declined(Reason),
    /// Its debits were set aside, less what had been captured.
    Held,
    /// Its final capture was at this timestamp.
    Captured(Timestamp),
    /// What was left of it was given back at this timestamp.
    Voided(Timestamp),
    /// Its time had run out.
    Expired,
}

impl HoldState {
    /// The name that the HTTP and gRPC interfaces give it.
    pub fn as_str(&self) -> &'static str {
        match self {
            Self::Declined(_) => "declined",
            Self::Held => "held",
            Self::Captured(..) => "captured",
            Self::Voided(_) => "voided",
            Self::Expired => "expired",
        }
    }
}
