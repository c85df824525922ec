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
//! [`backfill`].

pub mod backfill;

use tally_types::{Action, Expect, Op, Record, Response};

use crate::{AccountId, Difference, Error, Leg, TransferId, keys, memo::Special};

/// The claims of a request with this `id` and these `debits`, which are in canonical order.
pub(crate) fn claims<'a>(id: &'a TransferId, debits: &'a [Leg]) -> impl Iterator<Item = Op> + 'a {
    debits.chunk_by(|a, b| a.account == b.account).skip(1).map(move |own| Op {
        key: keys::transfer(own[0].account, id),
        expect: Expect::Anything,
        action: Action::ClaimId(
            Special::Pointer { payer: debits[0].account.0, is_backfilled: false }.encode(),
        ),
    })
}

/// The payer that a record with this memo points to, if the record is a pointer.
pub fn target(memo: &[u8]) -> Option<AccountId> {
    match Special::decode(memo)? {
        Special::Pointer { payer, .. } => Some(AccountId(payer)),
        _ => None,
    }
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
