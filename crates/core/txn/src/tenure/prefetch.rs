//! Group prefetching (Chen et al., "Improving Hash Join Performance through Prefetching", 2004).
//!
//! Serving one input follows a chain of pointers, such as from a vote to its open id, to the
//! transaction, to a row, and to the row's timeline. Each link is likely to miss the processor's
//! cache. So before a group of inputs is served, all their chains are followed together, one link
//! at a time, and the misses overlap. Nothing here changes any state.

use std::ptr;

use smallvec::SmallVec;
use tally_storage::{Answer, RecordFilter};
use tally_types::{
    DataRequest, Key, Op, ProtocolRequest, Transaction, prefetch, prefetch_for_writing,
    prefetch_spare,
};

use super::{Tenure, TenureInput};
use crate::{outbox::Asked, rows::RowPrefetch};

/// How many inputs to prefetch for at once. All that they need then fits in the nearest cache.
pub const PREFETCH_GROUP: usize = 32;
/// Only this many of a transaction's operations are prefetched.
const MAX_OPS: usize = 4;

type Group<T> = SmallVec<[T; PREFETCH_GROUP]>;

impl Tenure {
    /// Prefetches what a batch needs however few its inputs are: the tenure's own fields, and the ends of its lists.
    /// With hundreds of ranges a batch has one or two, and would otherwise wait for some forty lines in turn.
    pub(super) fn prefetch_own_state(&mut self) {
        prefetch_for_writing(ptr::from_ref(self).addr(), size_of::<Self>());
        prefetch_spare(&mut self.out.effects);
        if !self.inputs.is_empty() {
            self.out.redo.locks.prefetch_ends();
            self.rows.prefetch_ends();
            self.coordinator.prefetch_ends();
        }
    }

    /// Prefetches what the tenure needs to act on a group of inputs. Returns, for each, whether the engine's filters
    /// rule out a record of its [id](TenureInput::id). They do for nearly every commit.
    pub(super) fn prefetch(
        &self,
        inputs: &[TenureInput],
        records: &dyn RecordFilter,
    ) -> [bool; PREFETCH_GROUP] {
        // Another thread may have queued the inputs, so even they are not in this core's cache.
        prefetch(inputs);
        let (mut transactions, mut prepares, mut asked) =
            (Group::new(), Group::new(), Group::new());
        let mut rows = RowPrefetch::new(&self.rows);
        for input in inputs {
            match input {
                TenureInput::Data(_, DataRequest::Commit(transaction)) => {
                    prefetch(&**transaction);
                    transactions.push((&**transaction, None));
                }
                TenureInput::Protocol(_, ProtocolRequest::Prepare { attempt, ranked, .. }) => {
                    prefetch(&**ranked);
                    prepares.push((&ranked.op, attempt));
                }
                TenureInput::Protocol(
                    _,
                    ProtocolRequest::Resolve { key, attempt, .. }
                    | ProtocolRequest::Confirm { key, attempt, .. },
                ) => rows.add(key, Some(attempt)),
                TenureInput::Data(_, DataRequest::Read { key, .. })
                | TenureInput::Loaded(key, Answer::Head(_)) => rows.add(key, None),
                TenureInput::Heard(tag, _) => {
                    prefetch(self.out.asked(tag));
                    asked.push(self.out.asked(tag));
                }
                _ => {}
            }
        }
        let votes = asked.iter().filter_map(|asked| match asked {
            Asked::Vote(vote_id) => Some(vote_id),
            _ => None,
        });
        votes.clone().for_each(|vote_id| self.coordinator.prefetch_open_id(vote_id.open));
        prepares.iter().for_each(|(op, attempt)| rows.add(&op.key, Some(attempt)));
        for vote_id in votes {
            if let Some(transaction) = self.coordinator.prefetch_transaction(vote_id.open) {
                transactions.push((transaction, Some(&vote_id.attempt)));
            }
        }
        transactions.iter().for_each(|(transaction, _)| prefetch(first_ops(transaction)));
        let unstored = self.filter_ids(inputs, records);
        for (transaction, attempt) in &transactions {
            for op in first_ops(transaction).iter().filter(|op| self.span.contains_key(&op.key)) {
                rows.add(&op.key, *attempt);
            }
        }
        rows.finish();
        unstored
    }

    fn filter_ids(
        &self,
        inputs: &[TenureInput],
        records: &dyn RecordFilter,
    ) -> [bool; PREFETCH_GROUP] {
        let (mut ids, mut places, mut unstored) = (Group::new(), Group::new(), [false; _]);
        for (place, input) in inputs.iter().enumerate() {
            if let Some(id) = input.id() {
                self.coordinator.prefetch_id(id);
                ids.push(id.clone());
                places.push(place);
            }
        }
        if !ids.is_empty() {
            for (place, is_absent) in places.iter().zip(records.are_absent(&ids)) {
                unstored[*place] = is_absent;
            }
        }
        unstored
    }

    /// Prefetches what reads of these rows need.
    pub(super) fn prefetch_rows<'a>(&self, keys: impl Iterator<Item = &'a Key>) {
        let mut rows = RowPrefetch::new(&self.rows);
        keys.for_each(|key| rows.add(key, None));
        rows.finish();
    }
}

fn first_ops(transaction: &Transaction) -> &[Op] {
    &transaction.ops[..transaction.ops.len().min(MAX_OPS)]
}
