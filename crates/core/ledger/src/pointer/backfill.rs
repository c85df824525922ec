//! The one migration of books that began in format 9, which stored no pointers.
//!
//! This is the backfill of an index. One node scans the records of format 9, many ranges at once and in two
//! [passes](Pass). It writes their pointers, the [corrections](Correction) of dated transfers, and an index of
//! [some captures](OldCapture). Each is a small write of its own, so an id that has a record under an account keeps it.
//!
//! One row says [how far](Progress) the scan has got. That row belongs to the books, so a backup has it, and a backup of
//! format 9 is migrated after its restore. Until the scan has ended, a missing pointer proves nothing. So every request
//! that [needs](Need) one waits, and no answer depends on how far the scan has got.
//!
//! Newer books have nothing to wait for. Blank books say so at their first write. Books that began in a cluster that `init`
//! founded are newer too, since format 9 had no `init`. A restore or a recovery leaves no such proof. But formats 10 and 11 first
//! wrote the row as soon as the books had an account, and nothing of format 9 is later than that, so the scan reads only that far.

mod captures;
mod progress;

use std::sync::Arc;

use tally_types::{
    Action, DataRequest, Expect, Key, Op, Outcome, Record, Request, Response, Span, Timestamp,
    Transaction,
};

pub use self::{
    captures::OldCapture,
    progress::{Pass, Place, Progress, Scanning},
};
use super::target;
use crate::{
    AccountId, Error, TransferId,
    cross_check::ledger_ops,
    dates::Correction,
    feed::Kind,
    keys,
    memo::{self, Special},
};

/// What a request needs before it may be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// It takes an id, looks one up, or reads by business date. So the backfill must be done, unless a
    /// [record](find_record) answers it.
    Backfill,
    /// It is another write to the books. If they are blank, they should first say that they [need none](Progress::Unneeded).
    Mark,
}

impl Need {
    /// That of `request`, if it has one.
    pub fn of(request: &Request) -> Option<Self> {
        let Request::Data(data) = request else { return None };
        let is_id = |key: &Key| keys::parse_transfer(key).is_some();
        let rests_on_backfill = match data {
            DataRequest::Commit(it) => {
                is_id(&it.id) || it.ops.iter().any(|op| op.action.is_claim() && is_id(&op.key))
            }
            DataRequest::Find(id) => is_id(id),
            _ => Correction::is_barrier(request),
        };
        if rests_on_backfill {
            return Some(Self::Backfill);
        }
        let (key, at) = request.target();
        (data.is_write() && Span::of_schemas().contains_at(key, at)).then_some(Self::Mark)
    }
}

/// The look-up of the record that would answer `request`.
pub fn find_record(request: &Request) -> Option<Request> {
    match request {
        Request::Data(DataRequest::Commit(it)) => Some(DataRequest::Find(it.id.clone()).into()),
        Request::Data(DataRequest::Find(_)) => Some(request.clone()),
        _ => None,
    }
}

/// One idempotent write of the backfill. Any answer will do.
#[derive(Clone, Debug)]
pub struct Write {
    /// The request.
    pub request: Request,
    /// The row that goes with it, if it is a capture's pointer.
    capture: Option<OldCapture>,
}

impl Write {
    /// What else to write after this `answer`. A capture that came with its pointer is not of format 9.
    pub fn sequel(&self, answer: &Response) -> Option<Request> {
        let capture = self.capture.as_ref()?;
        let is_newer =
            matches!(answer, Response::Record(Some(it)) if it.timestamp == capture.timestamp);
        (!is_newer).then(|| capture.request())
    }
}

impl From<Request> for Write {
    fn from(request: Request) -> Self {
        Self { request, capture: None }
    }
}

/// What one record needs in each pass.
#[derive(Debug, Default)]
pub struct Writes {
    /// In [`Pass::Debits`].
    pub debits: Vec<Write>,
    /// In [`Pass::Rest`].
    pub rest: Vec<Write>,
}

impl Writes {
    /// Those of the record with this `key`.
    pub fn of(key: &Key, record: &Record) -> Result<Self, Error> {
        let mut writes = Self::default();
        if is_plain_with_one_debit(&record.memo) || target(&record.memo).is_some() {
            return Ok(writes);
        }
        let pointers = Pointer::claimed_by(key, record)?;
        if record.outcome != Outcome::Committed || keys::parse_transfer(key).is_none() {
            writes.rest.extend(pointers.iter().map(|pointer| pointer.request().into()));
            return Ok(writes);
        }
        let kind = Kind::of_record(key, &record.memo).or(Err(Error::Unintelligible))?;
        let (transfer, is_partial) = match &kind {
            Kind::Transfer(transfer) => (transfer, false),
            Kind::Capture { transfer, is_final } => (transfer, !is_final),
            Kind::Hold(hold) => (hold.transfer(), false),
            _ => return Ok(writes),
        };
        let debits = transfer.legs().iter().filter(|leg| leg.amount < 0);
        let debited = Vec::from_iter(debits.map(|leg| leg.account));
        for pointer in pointers {
            let (account, request) = (pointer.account, pointer.request());
            if debited.binary_search(&account).is_ok() {
                writes.debits.push(request.into());
            } else {
                let row =
                    || OldCapture { account, timestamp: record.timestamp, record: key.clone() };
                writes.rest.push(Write { request, capture: is_partial.then(row) });
            }
        }
        writes
            .debits
            .extend(corrections(&kind, key, record.timestamp).into_iter().map(Write::from));
        Ok(writes)
    }
}

/// Nearly all records are such transfers, and need nothing.
fn is_plain_with_one_debit(memo: &[u8]) -> bool {
    let is_plain = !memo::is_special(memo) && !memo::has_extras(memo);
    is_plain
        && memo::decode(memo)
            .is_some_and(|(legs, _)| legs.iter().filter(|leg| leg.amount < 0).count() == 1)
}

fn corrections(kind: &Kind, key: &Key, timestamp: Timestamp) -> Vec<Request> {
    match kind {
        Kind::Transfer(transfer) => Correction::requests(transfer, key, timestamp),
        _ => Vec::new(),
    }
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

    /// Those that the request of this record would claim today.
    fn claimed_by(key: &Key, record: &Record) -> Result<Vec<Self>, Error> {
        let Some((payer, id)) = keys::parse_transfer(key) else { return Ok(Vec::new()) };
        let (ops, _) = ledger_ops(key, &record.memo).or(Err(Error::Unintelligible))?;
        let claims = ops.iter().filter(|op| op.action.is_claim());
        let claimed = claims.filter_map(|op| keys::parse_transfer(&op.key));
        Ok(claimed.map(|(account, _)| Self { account, payer, id: id.clone() }).collect())
    }

    /// The request that writes it, unless its id has a record.
    pub fn request(&self) -> Request {
        // A transaction needs an operation. This one always holds, and writes nothing.
        let key = keys::account(self.account);
        let ops = vec![Op { key, expect: Expect::Anything, action: Action::Check }];
        let memo = Special::Pointer { payer: self.payer.0, is_backfilled: true }.encode();
        let id = keys::transfer(self.account, &self.id);
        DataRequest::Commit(Arc::new(Transaction { id, memo, ops, scanned: None })).into()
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
        record.outcome != Outcome::Committed
            && Self::claimed_by(&self.target(), record).is_ok_and(|all| all.contains(self))
    }
}

/// Whether a record with this memo is a pointer that the backfill made, later than the record it points to.
pub fn is_backfilled(memo: &[u8]) -> bool {
    matches!(Special::decode(memo), Some(Special::Pointer { is_backfilled: true, .. }))
}
