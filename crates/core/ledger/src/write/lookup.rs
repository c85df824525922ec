//! Look-ups of transfers. A capture counts as one, so these read the records of holds too.

use tally_types::{Record, Response};

use crate::{
    Error, HoldEnding, Receipt, Transfer, TransferId,
    keys::{self, Step},
    memo::TransferMemo,
};

impl Transfer {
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
        if TransferMemo::of(&record.memo).is_none() {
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
}
