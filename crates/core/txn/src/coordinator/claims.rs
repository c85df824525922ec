//! Claims: one transaction that gives its outcome to several ids. The ledger's atomic batches are built
//! on them, so that every transfer in a batch is as idempotent as if it had been sent alone. So is a
//! transfer that debits several accounts, and takes its id under each.
//!
//! The transaction runs under one of the ids, and has an [`Action::ClaimId`](tally_types::Action::ClaimId)
//! for each of the others. A claim is prepared by way of its id's coordinator, which is in the same range:
//!
//! | The id | The claim |
//! |---|---|
//! | has a record | is refused, so the caller hears `IdTaken`, and nothing is recorded under any id |
//! | has an attempt under way | aborts its own attempt, since waiting could deadlock |
//! | has neither | goes on to `rows/claims.rs`, and the id is *claimed* |
//!
//! A claimed id stays open, and its commits and look-ups wait as they would for an attempt of its own.
//! So an id that is not claimed costs nothing extra. A refusal of the transaction is recorded only once
//! all its claims are prepared, because it too must become the outcome of every id. See `decline`.
//!
//! A claim is never refused for being late, since even that refusal must reach its id. So a transaction
//! that has both claims and a deadline logs no staging record. Its coordinator sees the commit timestamp
//! first, and tries again above the deadline if a claim has passed it. The rows then refuse.

use std::sync::Arc;

use tally_types::{
    Attempt, Key, RankedOp, ShortHash, SlabHandle,
    testhooks::{Bug, planted, reached},
};

use super::{Coordinator, CoordinatorContext, OpenId, Waiting, Want, answer, reply_no_record};
use crate::rows::Writer;

/// The prepare of a claim.
#[derive(Debug)]
pub(crate) struct IdClaim {
    /// The id that the claiming transaction runs under.
    pub id: Key,
    pub attempt: Attempt,
    pub ranked: Arc<RankedOp>,
}

impl Coordinator {
    /// Opens the ids that earlier tenures left claimed. They have no records.
    pub(super) fn inherit_claims(&mut self, context: &CoordinatorContext) {
        for id in context.rows.claimed_ids() {
            reached("claim inherited");
            let mut open = OpenId { is_claimed: true, ..OpenId::default() };
            open.weigh(&mut self.extra_weight);
            self.claimed.insert(self.open.insert(id.clone(), open));
        }
    }

    /// Goes on with an id that has no record and no attempt under way, and that is claimed or is about
    /// to be.
    #[cold]
    pub(super) fn serve_claims(&mut self, handle: SlabHandle, context: &mut CoordinatorContext) {
        let (open, CoordinatorContext { rows, guard, out, .. }) = (&mut self.open[handle], context);
        open.is_claimed = true;
        self.claimed.insert(handle);
        open.waiting.retain(|Waiting { caller, want, .. }| {
            match want {
                Want::ClaimId(claim) => {
                    let IdClaim { id, attempt, ranked } = &**claim;
                    let (id, attempt, priority) = (id.clone(), *attempt, ranked.priority);
                    let writer = Writer::Remote {
                        caller: *caller,
                        id,
                        attempt,
                        priority,
                        is_distant: false,
                    };
                    rows.write(guard, writer, &ranked.op, out);
                }
                Want::Decision(_) | Want::Refusal(_) => {
                    reply_no_record(answer(*caller, want, None), guard, out)
                }
                Want::Find if planted(Bug::LookupSkipsClaim) => {
                    reply_no_record(answer(*caller, want, None), guard, out);
                }
                Want::Commit(_) | Want::Find => return true,
            }
            false
        });
        open.weigh(&mut self.extra_weight);
    }

    /// Closes the ids whose claims have left a record.
    #[cold]
    pub fn take_claimed_records(&mut self, context: &mut CoordinatorContext) {
        let (index, out) = (context.out.redo.index_so_far(), &mut *context.out);
        for (id, record) in std::mem::take(&mut out.claimed) {
            let handle = self.open.find(&id).expect("a claimed id stays open");
            self.claimed.remove(&handle);
            for Waiting { caller, want, .. } in self.close(handle) {
                out.effects.push((index, answer(caller, &want, Some(&record))));
            }
            self.recent.add((ShortHash::of(&id), id), record, index, self.written);
        }
    }

    /// Goes on with the ids whose claims have all ended without a record.
    pub fn release_claims(&mut self, context: &mut CoordinatorContext) {
        self.take_claimed_records(context);
        for handle in std::mem::take(&mut self.claimed) {
            let (id, open) = self.open.get_mut(handle).expect("a claimed id stays open");
            open.is_claimed = context.rows.is_claimed(id);
            if open.is_claimed {
                self.claimed.insert(handle);
            } else {
                self.proceed(handle, context);
            }
        }
    }
}
