//! Pointers, by which one id is used once for each account that it debits.
//!
//! A transfer, a hold or a named capture has one record, which lies under its payer. If it debits other
//! accounts too, its transaction *claims* the same id under each of them, and the record that a claim
//! leaves there is a *pointer*: it only names the payer. So a pointer is an entry of a unique secondary
//! index, written in the same transaction as its row.
//!
//! ```text
//! account 3, the payer    id "convert-1"    the record: legs, metadata and outcome
//! account 100             id "convert-1"    a pointer to account 3
//! ```
//!
//! A request that meets a pointer under its own payer, or any record under another of its debited
//! accounts, is an id conflict and leaves nothing behind. A look-up follows the pointer. Whatever counts
//! records skips it. A transfer with one debit claims nothing. What format 9 stored gets its pointers from a
//! [`backfill`](crate::backfill).

use tally_types::{Action, DataRequest, Expect, Key, Op, Record, Request, Response, Transaction};

use crate::{AccountId, Difference, Error, Leg, TransferId, keys, memo::Memo};

/// The claims of a request with this `id` and these `debits`, which are in canonical order.
pub(crate) fn claims<'a>(id: &'a TransferId, debits: &'a [Leg]) -> impl Iterator<Item = Op> + 'a {
    debits.chunk_by(|a, b| a.account == b.account).skip(1).map(move |own| Op {
        key: keys::transfer(own[0].account, id),
        expect: Expect::Anything,
        action: Action::ClaimId(
            Memo::Pointer { payer: debits[0].account, is_backfilled: false }.encode(),
        ),
    })
}

/// The payer that a record with this memo points to, if the record is a pointer.
pub fn target(memo: &[u8]) -> Option<AccountId> {
    let Memo::Pointer { payer, .. } = Memo::parse(memo).ok()? else { return None };
    Some(payer)
}

/// Where to look again, if this answer to a look-up is a pointer.
pub fn redirection(response: &Response) -> Option<AccountId> {
    let Response::Record(Some(record)) = response else { return None };
    target(&record.memo)
}

/// Reads the answer to a commit whose record belongs under `payer`. It is a conflict if the id has been
/// taken by way of another debited account.
pub(crate) fn own_record(payer: AccountId, response: Response) -> Result<Record, Error> {
    let shared = match response {
        Response::Record(Some(record)) if target(&record.memo).is_none() => return Ok(record),
        Response::Record(Some(_)) => payer,
        Response::IdTaken(key) => keys::parse_transfer(&key).ok_or(Error::Unintelligible)?.0,
        _ => return Err(Error::Unintelligible),
    };
    Err(Error::IdConflict(Difference::SharedAccount(shared)))
}

/// Whether a record with this memo is a pointer that the backfill made, later than the record it points to.
pub fn is_backfilled(memo: &[u8]) -> bool {
    matches!(Memo::parse(memo), Ok(Memo::Pointer { is_backfilled: true, .. }))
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

    pub(crate) fn transaction(&self) -> Transaction {
        // A transaction needs an operation. This one always holds, and writes nothing.
        let key = keys::account(self.account);
        let ops = vec![Op { key, expect: Expect::Anything, action: Action::Check }];
        let memo = Memo::Pointer { payer: self.payer, is_backfilled: true }.encode();
        Transaction { id: keys::transfer(self.account, &self.id), memo, ops, scanned: None }
    }

    /// The request that writes it, unless its id has a record.
    pub fn request(&self) -> Request {
        DataRequest::Commit(self.transaction().into()).into()
    }

    /// The key of the record that it leads to.
    pub fn target(&self) -> Key {
        keys::transfer(self.payer, &self.id)
    }

    /// The request that looks that record up.
    pub fn find_target(&self) -> Request {
        DataRequest::Find(self.target()).into()
    }
}
