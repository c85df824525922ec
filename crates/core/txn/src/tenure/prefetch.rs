//! Group prefetching (Chen et al., "Improving Hash Join Performance through Prefetching", 2004).
//!
//! Serving one input follows a chain of pointers, such as from a vote to its open id, to the
//! transaction, to a row, and to the row's timeline. Each link is likely to miss the processor's
//! cache. So before a group of inputs is served, all their chains are followed together, one link
//! at a time, and the misses overlap. Nothing here changes any state.

use smallvec::SmallVec;
use tally_types::{
    Attempt, DataRequest, Key, Op, ProtocolRequest, Request, SlabLookup, Transaction, prefetch,
};

use super::Tenure;
use crate::{
    RequestTag,
    coordinator::IdLookups,
    outbox::Asked,
    rows::{IntentState, RowLookup},
};

/// How many inputs to prefetch for at once. All that they need then fits in the nearest cache.
pub const PREFETCH_GROUP: usize = 32;
/// Only this many of a transaction's operations are prefetched.
const MAX_OPS: usize = 4;

type Group<T> = SmallVec<[T; 2 * PREFETCH_GROUP]>;

/// Prefetches what each tenure needs to serve its request.
pub fn prefetch_for_requests<'a>(requests: impl Iterator<Item = (&'a Tenure, &'a Request)>) {
    let (mut lookups, mut commits) = (Lookups::default(), Group::new());
    for (tenure, request) in requests {
        match request {
            Request::Data(DataRequest::Read { key, .. }) => lookups.add_row(tenure, key, None),
            Request::Data(DataRequest::Commit(transaction)) => {
                prefetch(first_ops(transaction));
                commits.push((tenure, transaction));
            }
            Request::Protocol(ProtocolRequest::Prepare { attempt, ranked, .. }) => {
                lookups.add_row(tenure, &ranked.op.key, Some(*attempt));
            }
            Request::Protocol(ProtocolRequest::Resolve { key, attempt, .. }) => {
                lookups.add_row(tenure, key, Some(*attempt));
            }
            _ => {}
        }
    }
    for (tenure, transaction) in commits {
        lookups.add_transaction(tenure, transaction, None);
    }
    lookups.run();
}

/// Prefetches what each tenure needs to hear the answer to its request, if that is a vote.
pub fn prefetch_for_answers<'a>(tags: impl Iterator<Item = (&'a Tenure, &'a RequestTag)>) {
    let asked: Group<_> = tags
        .map(|(tenure, tag)| (tenure, tenure.out.asked(tag)))
        .inspect(|(_, asked)| prefetch(*asked))
        .collect();
    let mut votes = Group::new();
    for (tenure, asked) in asked {
        if let Asked::Vote(vote_id) = asked {
            tenure.coordinator.prefetch(vote_id.open);
            votes.push((tenure, vote_id));
        }
    }
    let mut commits = Group::new();
    for (tenure, vote_id) in votes {
        if let Some(transaction) = tenure.coordinator.transaction(vote_id.open) {
            prefetch(transaction);
            commits.push((tenure, transaction, vote_id.attempt));
        }
    }
    commits.iter().for_each(|(_, transaction, _)| prefetch(first_ops(transaction)));
    let mut lookups = Lookups::default();
    for (tenure, transaction, attempt) in commits {
        lookups.add_transaction(tenure, transaction, Some(attempt));
    }
    lookups.run();
}

/// Prefetches what each tenure needs to take the head of a row that it is loading.
pub fn prefetch_for_loads<'a>(rows: impl Iterator<Item = (&'a Tenure, &'a Key)>) {
    let mut lookups = Lookups::default();
    rows.for_each(|(tenure, key)| lookups.add_row(tenure, key, None));
    lookups.run();
}

fn first_ops(transaction: &Transaction) -> &[Op] {
    &transaction.ops[..transaction.ops.len().min(MAX_OPS)]
}

/// Look-ups in hash tables, whose keys are hashed already. A look-up has to wait for the table, but
/// the processor overlaps such waits if there is little work between them.
#[derive(Default)]
struct Lookups<'a> {
    rows: Group<RowLookup<'a>>,
    intents: Group<SlabLookup<'a, (Attempt, Key), IntentState>>,
    ids: Group<IdLookups<'a>>,
}

impl<'a> Lookups<'a> {
    /// Adds a row, and the intent that `attempt` may have on it.
    fn add_row(&mut self, tenure: &'a Tenure, key: &Key, attempt: Option<Attempt>) {
        self.rows.push(tenure.rows.begin_row_lookup(key));
        if let Some(attempt) = attempt {
            self.intents.push(tenure.rows.begin_intent_lookup(key, attempt));
        }
    }

    fn add_transaction(&mut self, tenure: &'a Tenure, it: &Transaction, attempt: Option<Attempt>) {
        self.ids.push(tenure.coordinator.begin_lookup(&it.id));
        for op in first_ops(it).iter().filter(|op| tenure.span.contains_key(&op.key)) {
            self.add_row(tenure, &op.key, attempt);
        }
    }

    fn run(&self) {
        let rows: Group<_> = self.rows.iter().filter_map(RowLookup::prefetch).collect();
        self.intents.iter().for_each(SlabLookup::prefetch);
        let timelines: Group<_> = rows.iter().filter_map(|row| row.timeline()).collect();
        timelines.iter().for_each(|timeline| prefetch(*timeline));
        self.ids.iter().for_each(IdLookups::prefetch);
        timelines.iter().for_each(|timeline| timeline.prefetch_slots());
        timelines.iter().for_each(|timeline| timeline.prefetch_waiters());
    }
}
