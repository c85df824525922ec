//! A transaction that is ready to be sent, and how it can end.

use std::{borrow::Cow, sync::Arc};

use crate::{
    Calendar, Error, Invalid, Receipt, Status, Transfer,
    memo::{
        self,
        general::{self, KeysWritten},
    },
    pointer, retry,
    user_keys::keys,
};
use tally_types::{
    Action, Op, Outcome, Record, Request, Response, ScannedSpans, Timestamp, Transaction, wire,
};

/// A finished transaction. It is idempotent: it can be sent any number of times, and takes effect
/// at most once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Commit {
    transaction: Arc<Transaction>,
    transfer: Option<Box<Transfer>>,
}

/// How a commit ended. Sending it again would change nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The whole transaction took effect, at this timestamp.
    Committed(Timestamp),
    /// Nothing took effect, because something that the transaction read has changed. Its identity
    /// can be used again.
    Conflict,
    /// Nothing took effect, because the transaction's transfer is declined for good.
    Declined(Receipt),
    /// Nothing took effect, because something else with the same identity committed at this
    /// timestamp: the same transfer with other writes or with none, or another transaction with
    /// this id.
    Duplicate(Timestamp),
}

impl Commit {
    pub(crate) fn new(
        id: &[u8],
        transfer: Option<Transfer>,
        ops: Vec<Op>,
        scanned: Option<Box<ScannedSpans>>,
    ) -> Result<Self, Invalid> {
        transfer.as_ref().map_or(Ok(()), Transfer::check_shares)?;
        let mut transaction = match transfer.as_ref().map(Transfer::transaction) {
            Some(transaction) => transaction,
            None => {
                let (memo, ops) = Default::default();
                Transaction { id: keys::record(id)?, memo, ops, scanned: None }
            }
        };
        if !ops.is_empty() || scanned.is_some() {
            let digest = memo::digest(&wire::encode(&(&ops, &scanned)));
            let writes = ops.iter().filter(|op| op.action != Action::Check).count();
            let written = KeysWritten {
                count: writes.try_into().expect("the builder bounds it"),
                read_others: writes < ops.len() || scanned.is_some(),
            };
            transaction.memo = general::encode(&transaction.memo, written, digest);
        }
        // After the legs, so that a refusal's number is that of its leg. Claims stay last.
        let first_claim = transaction.ops.partition_point(|op| !op.action.is_claim());
        transaction.ops.splice(first_claim..first_claim, ops);
        transaction.scanned = scanned;
        Ok(Self { transaction: Arc::new(transaction), transfer: transfer.map(Box::new) })
    }

    /// The same commit as it must be sent to books that have this `calendar`.
    pub fn placed_in(&self, calendar: &Calendar) -> Result<Cow<'_, Self>, Invalid> {
        let placed = self.transfer().map(|transfer| transfer.placed_in(calendar)).transpose()?;
        let Some(Cow::Owned(transfer)) = placed else { return Ok(Cow::Borrowed(self)) };
        let Transaction { ops, scanned, .. } = &*self.transaction;
        let on_keys = ops.iter().filter(|op| keys::parse_row(&op.key).is_some()).cloned().collect();
        Self::new(&[], Some(transfer), on_keys, scanned.clone()).map(Cow::Owned)
    }

    /// The transfer that it includes, if any.
    pub fn transfer(&self) -> Option<&Transfer> {
        self.transfer.as_deref()
    }

    /// The request that commits it.
    pub fn request(&self) -> Request {
        retry::request(self.transaction.clone(), self.fitness())
    }

    fn fitness(&self) -> Result<(), Invalid> {
        self.transfer.as_ref().map_or(Ok(()), |transfer| transfer.fitness())
    }

    /// Reads the answer to [`Self::request`].
    pub fn ending(&self, response: Response) -> Result<Ending, Error> {
        retry::refuse_if_new(&response, || self.fitness())?;
        let record = &match (response, &self.transfer) {
            // A lost copy has the same stale reads.
            (Response::Conflict | Response::Stopped { .. }, _) => return Ok(Ending::Conflict),
            (response, Some(transfer)) => pointer::own_record(transfer.payer(), response)?,
            (Response::Record(Some(record)), None) => record,
            _ => return Err(Error::Unintelligible),
        };
        let response = Response::Record(Some(record.clone()));
        let own = &self.transaction;
        let is_own = if is_general(own) {
            general::seal(&record.memo) == general::seal(&own.memo)
        } else {
            keys_written(&own.id, record).is_none_or(|written| written.count == 0)
        };
        let at = record.timestamp;
        let ending = Ok(if is_own { Ending::Committed(at) } else { Ending::Duplicate(at) });
        match &self.transfer {
            Some(transfer) => transfer.receipt(response).and_then(|receipt| match receipt.status {
                Status::Committed => ending,
                _ => Ok(Ending::Declined(receipt)),
            }),
            None if record.outcome == Outcome::Committed => ending,
            None => Err(Error::Unintelligible),
        }
    }
}

/// Whether this is the record of a general transaction that committed. No other kind writes to users'
/// keys.
pub fn may_have_written(key: &[u8], record: &Record) -> bool {
    keys_written(key, record).is_some()
}

/// `None` unless this is the record of a general transaction that committed.
pub(crate) fn keys_written(key: &[u8], record: &Record) -> Option<KeysWritten> {
    if record.outcome != Outcome::Committed || !general::looks_sealed(&record.memo) {
        return None;
    }
    // Only a true seal has a transfer's whole memo before it.
    let transfer = match crate::keys::parse_transfer(key) {
        Some((_, id)) => Some(Transfer::from_memo(id, &record.memo).ok()?.memo()),
        None if key.first() == Some(&keys::RECORD_PREFIX) => None,
        None => return None,
    };
    general::keys_written(&record.memo, transfer.as_deref())
}

/// Whether a transaction touches users' keys, and not only the ledger's. Only claims come after
/// users' rows.
pub(crate) fn is_general(transaction: &Transaction) -> bool {
    let last = transaction.ops.iter().rfind(|op| !op.action.is_claim());
    transaction.scanned.is_some() || last.is_some_and(|op| keys::parse_row(&op.key).is_some())
}
