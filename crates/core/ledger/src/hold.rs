//! Holds: transfers that are authorized now, and captured later or not at all.
//!
//! Placing a hold reserves each of its debits in that account's row. Its captures and its void are
//! in `ending`. Each of these is a transaction with its own record, which makes it idempotent.
//! Expiry is no transaction at all.

mod ending;

use std::{sync::Arc, time::Duration};

use tally_types::{Action, Map, Record, Request, Response, Timestamp, Transaction};
use xxhash_rust::xxh3::xxh3_64;

pub use self::ending::{Capture, HoldEnding, MAX_CAPTURES, Portion};
use crate::{
    Difference, Error, Invalid, Leg, Reason, Receipt, Status, Transfer, TransferId, keys,
    memo::Special, pointer, retry,
};

/// The longest that a hold can last.
pub const MAX_HOLD_DURATION: Duration = Duration::from_secs(366 * 24 * 3600);

/// A transfer whose debits are to be set aside for a time. Holds and transfers share their ids.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hold {
    transfer: Transfer,
    lasts: Duration,
}

impl Hold {
    /// A hold that expires `lasts` after its own timestamp. As with metadata, that is no part of
    /// its identity: a retry with another duration gets the first outcome.
    pub fn new(transfer: Transfer, lasts: Duration) -> Result<Self, Invalid> {
        if !(Duration::from_millis(1)..=MAX_HOLD_DURATION).contains(&lasts) {
            let problem = format!("must be 1 to {}", MAX_HOLD_DURATION.as_millis());
            return Err(Invalid::new("expires_in_ms", problem));
        }
        if transfer.reverses().is_some() {
            return Err(Invalid::new("reverses", "is not for a hold"));
        }
        if transfer.effective_at().is_some() {
            return Err(Invalid::new("effective_at", "is not for a hold"));
        }
        Ok(Self { transfer, lasts })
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
        let Self { transfer, lasts } = self;
        let owner = self.owner();
        let mut ops = transfer.ops(|leg| match leg.amount {
            ..0 => leg.doing(Action::Reserve {
                owner,
                amount: leg.amount.unsigned_abs(),
                lasts: *lasts,
            }),
            _ => leg.doing(Action::Check),
        });
        ops.extend(transfer.claims());
        let memo = Special::Hold { lasts: *lasts, transfer: transfer.memo() }.encode();
        Transaction {
            id: keys::transfer(transfer.payer(), transfer.id()),
            memo,
            ops,
            scanned: None,
        }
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

    pub(crate) fn from_memo(id: TransferId, lasts: Duration, memo: &[u8]) -> Result<Self, Invalid> {
        Self::new(Transfer::from_memo(id, memo)?, lasts)
    }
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
        let Some(Special::Hold { lasts, transfer }) = Special::decode(&record.memo) else {
            return Ok(None);
        };
        let hold = Hold::from_memo(id.clone(), lasts, &transfer).or(Err(Error::Unintelligible))?;
        let receipt = hold.transfer.receipt_from(&record)?;
        Ok(Some(Self { hold, receipt }))
    }

    /// The first timestamp at which it has expired, unless it has ended by then.
    pub fn expires(&self) -> Timestamp {
        self.receipt.timestamp + self.hold.lasts
    }

    /// What had become of the hold by `at`, given its captures and its void, as looked up after a
    /// read of the payer at `at`. `None` if it had not been placed by then.
    pub fn state(&self, at: Timestamp, endings: &[(HoldEnding, Receipt)]) -> Option<HoldState> {
        let last = done_by(at, endings).find(|(ending, _)| ending.is_final());
        Some(match (self.receipt.status, last) {
            _ if at < self.receipt.timestamp => return None,
            (Status::Declined { reason, .. }, _) => HoldState::Declined(reason),
            (_, Some((ending, end))) if ending.is_void() => HoldState::Voided(end.timestamp),
            (_, Some((_, end))) => HoldState::Captured(end.timestamp),
            _ if at >= self.expires() => HoldState::Expired,
            _ => HoldState::Held,
        })
    }

    /// As [`Self::state`], with the captures.
    pub fn as_of(self, at: Timestamp, endings: &[(HoldEnding, Receipt)]) -> Option<FoundHold> {
        let state = self.state(at, endings)?;
        let captures = done_by(at, endings).filter_map(|(it, receipt)| it.captured(*receipt));
        Some(FoundHold { placed: self, state, captures: captures.collect() })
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

pub(crate) fn record(response: Response) -> Result<Option<Record>, Error> {
    match response {
        Response::Record(record) => Ok(record),
        _ => Err(Error::Unintelligible),
    }
}
