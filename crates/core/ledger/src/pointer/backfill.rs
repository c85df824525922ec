//! Pointers for what was stored without them, in format 9.
//!
//! This is the backfill of an online index build. One node scans all commits, and gives each that debits
//! several accounts its pointers. Each pointer is a small transaction of its own, so an id that has a record
//! under that account keeps it. One row says how far the scan has got. That row belongs to the books, so a
//! backup has it, and a backup of format 9 gets its pointers after the restore.
//!
//! Until the scan has passed an account, a missing pointer there proves nothing. So a request that
//! [rests on](needed_by) such an account waits while a node fills in that one account's pointers. The account's
//! own history has all that it takes, since each debit names its record, and the record's key names the payer.
//! New books are scanned too, as soon as they have an account, which takes no time.
//!
//! The same scan writes the [corrections](Correction) of dated transfers, and a read by business date waits until it is done.
//!
//! Declines get their pointers in a second [pass](Pass), so that none hides a commit with the same id. No request waits
//! for that: a decline has moved no money, and is in no account's history.

use std::{
    cmp::Ordering::{self, Equal, Less},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tally_types::{
    Action, Committed, CommittedBody, DataRequest, Expect, Key, Op, Outcome, Position, Record,
    Request, Response, Transaction, Value, Version, When, wire,
};

use super::target;
use crate::{
    AccountId, Error, TransferId,
    cross_check::ledger_ops,
    dates::Correction,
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
    /// Every commit has its pointers. This is where format 10 stopped.
    #[serde(rename = "Done")]
    CommitsDone,
    /// As `Running`, for the declines. Every commit has its pointers.
    Declines {
        /// Every decline whose record lies before this position has its pointers.
        next: Position,
        /// As in `Running`.
        heartbeat: u64,
    },
    /// Every record has its pointers.
    #[serde(rename = "AllDone")]
    Done,
}

/// What the scan looks for. It goes over the books once for each, in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pass {
    /// What took effect.
    Commits,
    /// What did not.
    Declines,
}

impl Progress {
    /// The request that reads it.
    pub fn request(when: When) -> Request {
        DataRequest::Read { key: keys::backfill(), when }.into()
    }

    /// Reads the answer to [`Self::request`]: `None` if the backfill has not begun.
    pub fn from_response(response: Response) -> Result<Option<Self>, Error> {
        let Response::Row { head, .. } = response else { return Err(Error::Unintelligible) };
        head.row.map(|row| wire::decode(&row.value).or(Err(Error::Unintelligible))).transpose()
    }

    /// Whether `account` has all its pointers to commits. Each names a payer with a lower number.
    pub fn covers(&self, account: AccountId) -> bool {
        match self {
            Self::Running { next, .. } => keys::start_of(account) <= *next,
            Self::CommitsDone | Self::Declines { .. } | Self::Done => true,
        }
    }

    /// Whether every commit has its pointers and its corrections.
    pub fn covers_all(&self) -> bool {
        !matches!(self, Self::Running { .. })
    }

    /// Where the scan goes on from, unless it is done.
    pub fn next(progress: Option<&Self>) -> Option<(Pass, Position)> {
        match progress {
            None => Some((Pass::Commits, keys::span().start)),
            Some(Self::Running { next, .. }) => Some((Pass::Commits, next.clone())),
            Some(Self::CommitsDone) => Some((Pass::Declines, keys::span().start)),
            Some(Self::Declines { next, .. }) => Some((Pass::Declines, next.clone())),
            Some(Self::Done) => None,
        }
    }

    /// What is stored before any node is at work.
    pub fn first() -> Self {
        Self::running(None, (Pass::Commits, keys::span().start))
    }

    /// What follows `old`, once the scan is at `next`.
    pub fn running(old: Option<&Self>, (pass, next): (Pass, Position)) -> Self {
        let heartbeat = match old {
            Some(Self::Running { heartbeat, .. } | Self::Declines { heartbeat, .. }) => {
                heartbeat + 1
            }
            _ => 1,
        };
        match pass {
            Pass::Commits => Self::Running { next, heartbeat },
            Pass::Declines => Self::Declines { next, heartbeat },
        }
    }

    /// The compare-and-swap that stores it in place of `old`.
    pub fn replacing(&self, old: Option<&Self>) -> Request {
        let encode = |progress: &Self| Value::new(&wire::encode(progress));
        let expect = old.map_or(Expect::Absent, |old| Expect::Value(encode(old)));
        let action = Action::Put { value: encode(self), minimum: 0 };
        DataRequest::Write(Box::new(Op { key: keys::backfill(), expect, action })).into()
    }
}

/// The requests that give a commit its pointers and its corrections. Each is idempotent, and any answer will do.
pub fn requests_of_commit(committed: &Committed) -> Result<Vec<Request>, Error> {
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
        Kind::Adjustment(_)
        | Kind::Period(_)
        | Kind::Void(_)
        | Kind::Opening(_)
        | Kind::Amendment(_) => &[],
    };
    let others = legs.iter().filter(|leg| leg.amount < 0 && leg.account != payer);
    let mut requests = Vec::from_iter(others.map(|leg| request(leg.account, payer, &id)));
    if let Kind::Transfer(transfer) = &event.kind {
        requests.extend(Correction::requests(transfer, &committed.key, event.timestamp));
    }
    Ok(requests)
}

/// The same for the record with this `key`, if it is a decline.
pub fn requests_of_decline(key: &Key, record: &Record) -> Result<Vec<Request>, Error> {
    Ok(pointers_of_decline(key, record)?.iter().map(Pointer::request).collect())
}

fn pointers_of_decline(key: &Key, record: &Record) -> Result<Vec<Pointer>, Error> {
    let is_decline = record.outcome != Outcome::Committed && target(&record.memo).is_none();
    let Some((payer, id)) = keys::parse_transfer(key).filter(|_| is_decline) else {
        return Ok(Vec::new());
    };
    let (ops, _) = ledger_ops(key, &record.memo).or(Err(Error::Unintelligible))?;
    let claims = ops.iter().filter(|op| op.action.is_claim());
    let claimed = claims.filter_map(|op| keys::parse_transfer(&op.key));
    Ok(claimed.map(|(account, _)| Pointer { account, payer, id: id.clone() }).collect())
}

/// A pointer that the backfill writes. An import may write one too, if it leads to a decline.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pointer {
    /// The account that it lies under.
    pub account: AccountId,
    /// The account that it names.
    pub payer: AccountId,
    /// The id that it takes.
    pub id: TransferId,
}

impl Pointer {
    /// Reads a record, if it is such a pointer.
    pub fn of(key: &[u8], memo: &[u8]) -> Option<Self> {
        let payer = target(memo).filter(|_| is_backfilled(memo))?;
        keys::parse_transfer(key).map(|(account, id)| Self { account, payer, id })
    }

    /// The request that writes it, unless its id has a record.
    pub fn request(&self) -> Request {
        request(self.account, self.payer, &self.id)
    }

    /// The key of the record that it leads to.
    pub fn target(&self) -> Key {
        keys::transfer(self.payer, &self.id)
    }

    /// The request that looks that record up.
    pub fn find_target(&self) -> Request {
        DataRequest::Find(self.target()).into()
    }

    /// Whether that `record` is the decline of a request that would have debited this account too.
    pub fn is_of_decline(&self, record: &Record) -> bool {
        pointers_of_decline(&self.target(), record).is_ok_and(|all| all.contains(self))
    }
}

/// The requests that give `account` its pointers to the debits in one version of its row.
pub fn requests_of_version(account: AccountId, version: &Version) -> impl Iterator<Item = Request> {
    paid_by_others(account, version, Less).map(move |(payer, id)| request(account, payer, &id))
}

/// The records of the writes that added nothing there. Only [a record](requests_of_commit) can tell a hold, which
/// needs a pointer, from a leg of zero.
pub fn doubtful_records(account: AccountId, version: &Version) -> impl Iterator<Item = Key> {
    paid_by_others(account, version, Equal).map(|(payer, id)| keys::transfer(payer, &id))
}

/// The payer and the id of each write in a version of `account` that has this `sign`, and another payer.
fn paid_by_others(
    account: AccountId,
    version: &Version,
    sign: Ordering,
) -> impl Iterator<Item = (AccountId, TransferId)> {
    let writes = version.writes().filter(move |(delta, _)| delta.cmp(&0) == sign);
    let records = writes.filter_map(|(_, cause)| keys::parse_transfer(cause?));
    records.filter(move |(payer, _)| *payer != account)
}

fn request(account: AccountId, payer: AccountId, id: &TransferId) -> Request {
    // A transaction needs an operation. This one always holds, and writes nothing.
    let check = Op { key: keys::account(account), expect: Expect::Anything, action: Action::Check };
    let memo = Special::Pointer { payer: payer.0, is_backfilled: true }.encode();
    let id = keys::transfer(account, id);
    DataRequest::Commit(Arc::new(Transaction { id, memo, ops: vec![check], scanned: None })).into()
}

/// Whether a record with this memo is a pointer that the backfill made, later than the record it points to.
pub fn is_backfilled(memo: &[u8]) -> bool {
    matches!(Special::decode(memo), Some(Special::Pointer { is_backfilled: true, .. }))
}

/// The accounts whose pointers `request` rests on: those under which it takes an id, or looks one up.
pub fn needed_by(request: &Request) -> Vec<AccountId> {
    let Some((id, ops)) = id_and_ops(request) else { return Vec::new() };
    let claimed = ops.iter().filter(|op| op.action.is_claim()).map(|op| &op.key);
    let ids = claimed.chain([id]).filter_map(|id| keys::parse_transfer(id));
    let mut accounts: Vec<_> = ids.map(|(account, _)| account).collect();
    accounts.sort_unstable();
    accounts.dedup();
    accounts
}

/// The look-up of the record that would answer `request`.
pub fn find_record(request: &Request) -> Option<Request> {
    id_and_ops(request).map(|(id, _)| DataRequest::Find(id.clone()).into())
}

fn id_and_ops(request: &Request) -> Option<(&Key, &[Op])> {
    match request {
        Request::Data(DataRequest::Commit(it)) => Some((&it.id, &it.ops)),
        Request::Data(DataRequest::Find(id)) => Some((id, &[])),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<Progress>("backfill-progress");
    }
}
