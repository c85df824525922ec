//! The refusals of an attempt that waits for all its votes, and which of them is recorded.
//!
//! Every claimed id gets the attempt's outcome, at one timestamp, and no record may lie below its
//! claim's intent. If a claim was stamped above the refusal, the refusing row is therefore asked again,
//! above all the claims. If it no longer refuses, the attempt aborts, and another begins.

use std::cmp::Reverse;

use tally_types::{Action, Expect, Lead, Map, Op, Refusal, Timestamp};

use super::contention::is_precondition;

/// A row's vote against its operation.
#[derive(Debug)]
pub(super) struct Refused {
    pub op: u32,
    pub at: Timestamp,
    pub why: Refusal,
}

/// The refusal that tells the client most, whichever vote came first: that of a reservation, a key that is taken,
/// an allowance that is used up, and then whatever stops the earliest of the ids. In a sequence, only the last counts.
#[cold]
pub(super) fn choose(refusals: Vec<Refused>, ops: &[Op]) -> Option<Refused> {
    let claims = ops.iter().filter(|op| op.action.is_claim());
    let places: Map<_, usize> = claims.map(|op| &op.key).zip(1..).collect();
    refusals.into_iter().min_by_key(|refused| {
        let op = &ops[refused.op as usize];
        let cause = match &op.action {
            Action::AddEach(additions) => additions.get(refused.why.step().0 as usize),
            _ => None,
        };
        let place = cause.and_then(|(_, id)| places.get(id));
        let turn = Reverse(lead_at_fault(op, &refused.why).unwrap_or(Lead(u16::MAX)));
        (
            turn,
            op.action.reservation().is_none(),
            op.expect != Expect::Absent,
            !is_precondition(op),
            place,
            refused.op,
        )
    })
}

/// The member of a sequence that a refusal of `op` stops, if the operation has turns.
pub(super) fn lead_at_fault(op: &Op, why: &Refusal) -> Option<Lead> {
    Some(op.action.turns().get(why.step().0 as usize)?.lead)
}
