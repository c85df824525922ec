//! Writes that were once taken, and that are refused if they are new: those that only release 0.1.0 allowed,
//! and captures of more than their holds have since been lowered to.
//!
//! Such a write may be the retry of one that is stored, and a refusal would then tell its sender that no
//! money had moved. So it is sent as a look-up of its id, and is refused only if that finds nothing.

use std::sync::Arc;

use tally_types::{DataRequest, Request, Response, Transaction};

use crate::Invalid;

/// The request for a write: a commit if it is fit to be new, and otherwise a look-up.
pub(crate) fn request(transaction: Arc<Transaction>, fitness: Result<(), Invalid>) -> Request {
    match fitness {
        Ok(()) => DataRequest::Commit(transaction).into(),
        Err(_) => DataRequest::Find(transaction.id.clone()).into(),
    }
}

/// Refuses the write if its [`request`] was a look-up that found nothing.
pub(crate) fn refuse_if_new(
    response: &Response,
    fitness: impl FnOnce() -> Result<(), Invalid>,
) -> Result<(), Invalid> {
    if matches!(response, Response::Record(None)) { fitness() } else { Ok(()) }
}
