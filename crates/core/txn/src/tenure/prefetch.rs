//! Group prefetching (Chen et al., "Improving Hash Join Performance through Prefetching", 2004).
//!
//! Serving one input follows a chain of pointers, such as from a vote to its open id, to the
//! transaction, to a row, and to the row's timeline. Each link is likely to miss the processor's
//! cache. So before a group of inputs is served, all their chains are followed together, one link
//! at a time, and the misses overlap. Nothing here changes any state.

use smallvec::SmallVec;
use tally_storage::Answer;
use tally_types::{
    Attempt, DataRequest, Key, Op, ProtocolRequest, SlabLookup, Transaction, prefetch,
};

use super::{Tenure, TenureInput};
use crate::{
    coordinator::IdLookups,
    outbox::Asked,
    rows::{IntentState, RowLookup},
};

/// How many inputs to prefetch for at once. All that they need then fits in the nearest cache.
pub const PREFETCH_GROUP: usize = 32;
/// Only this many of a transaction's operations are prefetched.
const MAX_OPS: usize = 4;

type Group<T> = SmallVec<[T; 2 * PREFETCH_GROUP]>;

impl Tenure {
    /// Prefetches what the tenure needs to act on these inputs.
    pub(super) fn prefetch(&self, inputs: &[TenureInput]) {
        // Another thread may have queued the inputs, so even they are not in this core's cache.
        prefetch(inputs);
        let (mut commits, mut prepares, mut asked) = (Group::new(), Group::new(), Group::new());
        let mut lookups = Lookups::new(self);
        for input in inputs {
            match input {
                TenureInput::Data(_, DataRequest::Commit(transaction)) => {
                    prefetch(&**transaction);
                    commits.push((&**transaction, None));
                }
                TenureInput::Protocol(_, ProtocolRequest::Prepare { attempt, ranked, .. }) => {
                    prefetch(&**ranked);
                    prepares.push((ranked, *attempt));
                }
                TenureInput::Protocol(_, ProtocolRequest::Resolve { key, attempt, .. }) => {
                    lookups.add_row(key, Some(*attempt));
                }
                TenureInput::Data(_, DataRequest::Read { key, .. })
                | TenureInput::Loaded(key, Answer::Head(_)) => lookups.add_row(key, None),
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
        votes.clone().for_each(|vote_id| self.coordinator.prefetch(vote_id.open));
        prepares
            .iter()
            .for_each(|(ranked, attempt)| lookups.add_row(&ranked.op.key, Some(*attempt)));
        for vote_id in votes {
            if let Some(transaction) = self.coordinator.transaction(vote_id.open) {
                prefetch(transaction);
                commits.push((transaction, Some(vote_id.attempt)));
            }
        }
        commits.iter().for_each(|(transaction, _)| prefetch(first_ops(transaction)));
        commits
            .iter()
            .for_each(|(transaction, attempt)| lookups.add_transaction(transaction, *attempt));
        lookups.run();
    }

    /// The same for reads of these rows.
    pub(super) fn prefetch_rows<'a>(&self, keys: impl Iterator<Item = &'a Key>) {
        let mut lookups = Lookups::new(self);
        keys.for_each(|key| lookups.add_row(key, None));
        lookups.run();
    }
}

fn first_ops(transaction: &Transaction) -> &[Op] {
    &transaction.ops[..transaction.ops.len().min(MAX_OPS)]
}

/// Look-ups in hash tables, whose keys are hashed already. A look-up has to wait for the table, but
/// the processor overlaps such waits if there is little work between them.
struct Lookups<'a> {
    tenure: &'a Tenure,
    rows: Group<RowLookup<'a>>,
    /// The rank of the row that was added last. Most inputs of a hot row's tenure are for that row.
    last_row: Option<u128>,
    intents: Group<SlabLookup<'a, (Attempt, Key), IntentState>>,
    ids: Group<IdLookups<'a>>,
}

impl<'a> Lookups<'a> {
    fn new(tenure: &'a Tenure) -> Self {
        let (rows, last_row, intents, ids) = Default::default();
        Self { tenure, rows, last_row, intents, ids }
    }

    /// Adds a row, and the intent that `attempt` may have on it.
    fn add_row(&mut self, key: &Key, attempt: Option<Attempt>) {
        if self.last_row.replace(key.rank()) != Some(key.rank()) {
            self.rows.push(self.tenure.rows.begin_row_lookup(key));
        }
        if let Some(attempt) = attempt {
            self.intents.push(self.tenure.rows.begin_intent_lookup(key, attempt));
        }
    }

    fn add_transaction(&mut self, it: &Transaction, attempt: Option<Attempt>) {
        let tenure = self.tenure;
        self.ids.push(tenure.coordinator.begin_lookup(&it.id));
        for op in first_ops(it).iter().filter(|op| tenure.span.contains_key(&op.key)) {
            self.add_row(&op.key, attempt);
        }
    }

    fn run(&self) {
        let rows: Group<_> = self.rows.iter().filter_map(RowLookup::prefetch).collect();
        self.intents.iter().for_each(SlabLookup::prefetch);
        let timelines: Group<_> = rows.iter().filter_map(|row| row.timeline()).collect();
        timelines.iter().for_each(|timeline| prefetch(*timeline));
        self.ids.iter().for_each(IdLookups::prefetch);
        timelines.iter().for_each(|timeline| timeline.prefetch_slots());
    }
}
