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

use tally_types::{DataRequest, Key, Outcome, Record, Request, Response, Span};

pub use self::{
    captures::OldCapture,
    progress::{Pass, Place, Progress, Scanning},
};
use crate::{
    Error,
    dates::Correction,
    feed::Kind,
    keys,
    memo::TransferMemo,
    pointer::{Pointer, target},
    write,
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
            Kind::Adjustment(_)
            | Kind::Void(_)
            | Kind::Opening(_)
            | Kind::Amendment(_)
            | Kind::Period(_) => return Ok(writes),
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
        if let Kind::Transfer(transfer) = &kind {
            let corrections = Correction::requests(transfer, key, record.timestamp);
            writes.debits.extend(corrections.into_iter().map(Write::from));
        }
        Ok(writes)
    }
}

/// Nearly all records are such transfers, and need nothing.
fn is_plain_with_one_debit(memo: &[u8]) -> bool {
    let legs = TransferMemo::of(memo).and_then(TransferMemo::plain_legs);
    legs.is_some_and(|legs| legs.iter().filter(|leg| leg.amount < 0).count() == 1)
}

impl Pointer {
    /// Those that the request of this record would claim today.
    fn claimed_by(key: &Key, record: &Record) -> Result<Vec<Self>, Error> {
        let Some((payer, id)) = keys::parse_transfer(key) else { return Ok(Vec::new()) };
        let ops = write::Write::of(key, &record.memo).or(Err(Error::Unintelligible))?.ops();
        let claims = ops.iter().filter(|op| op.action.is_claim());
        let claimed = claims.filter_map(|op| keys::parse_transfer(&op.key));
        Ok(claimed.map(|(account, _)| Self { account, payer, id: id.clone() }).collect())
    }

    /// Whether that `record` is the decline of a request that would have debited this account too.
    pub fn is_of_decline(&self, record: &Record) -> bool {
        record.outcome != Outcome::Committed
            && Self::claimed_by(&self.target(), record).is_ok_and(|all| all.contains(self))
    }
}
