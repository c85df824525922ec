//! Pointers for what was stored without them, in format 9.
//!
//! This is the backfill of an online index build. One node scans all commits, and gives each that debits
//! several accounts its pointers. Each pointer is a small transaction of its own, so an id that has a record
//! under that account keeps it. One row says how far the scan has got. That row belongs to the books, so a
//! backup has it, and a backup of format 9 gets its pointers after the restore.
//!
//! Until the scan is done, a missing pointer proves nothing. So two kinds of request [wait](needed_by):
//! a write that claims pointers, and a look-up that finds nothing. A transfer with one debit never does.
//! New books are scanned too, as soon as they have an account, which takes no time.
//!
//! A decline gets no pointers. It has moved no money, and must not hide a commit with the same id.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tally_types::{
    Action, Committed, CommittedBody, DataRequest, Expect, Op, Position, Request, Response,
    Transaction, Value, When, wire,
};

use super::target;
use crate::{
    AccountId, Error,
    feed::{Event, Kind},
    keys,
    memo::Special,
};

/// How far the backfill has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// The backfill is under way.
    Running {
        /// Every commit whose record lies before this position has its pointers.
        next: Position,
        /// Rises with each write of the row, which shows that a node is at work.
        heartbeat: u64,
    },
    /// Every commit has its pointers.
    Done,
}

impl Progress {
    /// The request that reads it.
    pub fn request() -> Request {
        DataRequest::Read { key: keys::backfill(), when: When::Now }.into()
    }

    /// Reads the answer to [`Self::request`]: `None` if the backfill has not begun.
    pub fn from_response(response: Response) -> Result<Option<Self>, Error> {
        let Response::Row { head, .. } = response else { return Err(Error::Unintelligible) };
        head.row.map(|row| wire::decode(&row.value).or(Err(Error::Unintelligible))).transpose()
    }

    /// What follows `old`, once the scan is at `next`.
    pub fn running(old: Option<&Self>, next: Position) -> Self {
        let heartbeats =
            if let Some(Self::Running { heartbeat, .. }) = old { *heartbeat } else { 0 };
        Self::Running { next, heartbeat: heartbeats + 1 }
    }

    /// The compare-and-swap that stores it in place of `old`.
    pub fn replacing(&self, old: Option<&Self>) -> Request {
        let encode = |progress: &Self| Value::new(&wire::encode(progress));
        let expect = old.map_or(Expect::Absent, |old| Expect::Value(encode(old)));
        let action = Action::Put { value: encode(self), minimum: 0 };
        DataRequest::Write(Box::new(Op { key: keys::backfill(), expect, action })).into()
    }
}

/// The requests that give a commit its pointers. Each is idempotent, and any record answers it.
pub fn requests(committed: &Committed) -> Result<Vec<Request>, Error> {
    let (Some((payer, id)), CommittedBody::Memo(memo)) =
        (keys::parse_transfer(&committed.key), &committed.body)
    else {
        return Ok(Vec::new());
    };
    if target(memo).is_some() {
        return Ok(Vec::new());
    }
    let event = Event::decode(committed)?;
    let legs = match &event.kind {
        Kind::Transfer(transfer) | Kind::Capture { transfer, .. } => transfer.legs(),
        Kind::Hold(hold) => hold.transfer().legs(),
        Kind::Void(_) | Kind::Opening(_) | Kind::Amendment(_) => &[],
    };
    let others = legs.iter().filter(|leg| leg.amount < 0 && leg.account != payer);
    let requests = others.map(|leg| {
        // A transaction needs an operation. This one always holds, and writes nothing.
        let check =
            Op { key: keys::account(leg.account), expect: Expect::Anything, action: Action::Check };
        let memo = Special::Pointer { payer: payer.0, is_backfilled: true }.encode();
        let id = keys::transfer(leg.account, &id);
        DataRequest::Commit(Arc::new(Transaction { id, memo, ops: vec![check], scanned: None }))
            .into()
    });
    Ok(requests.collect())
}

/// Whether a record with this memo is a pointer that the backfill made, later than the record it points to.
pub fn is_backfilled(memo: &[u8]) -> bool {
    matches!(Special::decode(memo), Some(Special::Pointer { is_backfilled: true, .. }))
}

/// The accounts whose pointers `request` may rest on. Most requests have none.
#[inline]
pub fn needed_by(request: &Request) -> Vec<AccountId> {
    match request {
        Request::Data(DataRequest::Commit(transaction)) if transaction.has_claims() => {
            debited_jointly(transaction)
        }
        Request::Data(DataRequest::Find(key)) => {
            keys::parse_transfer(key).into_iter().map(|(account, _)| account).collect()
        }
        _ => Vec::new(),
    }
}

/// The accounts under which a transaction claims pointers, and those that the pointers name.
fn debited_jointly(transaction: &Transaction) -> Vec<AccountId> {
    let pointers = transaction.ops.iter().filter_map(|op| match &op.action {
        Action::ClaimId(memo) => Some([target(memo)?, keys::parse_transfer(&op.key)?.0]),
        _ => None,
    });
    let mut accounts: Vec<_> = pointers.flatten().collect();
    accounts.sort_unstable();
    accounts.dedup();
    accounts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<Progress>("backfill-progress");
    }
}
