//! Which reason a decline gives, that it is true at its timestamp, and that it never changes.

mod endings;

use tally_client::{Reason, Receipt, Status};

fn reason(receipt: Receipt) -> Option<Reason> {
    match receipt.status {
        Status::Committed => None,
        Status::Declined { reason, .. } => Some(reason),
    }
}
