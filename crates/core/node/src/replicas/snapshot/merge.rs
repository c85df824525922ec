//! Taking a subsumed range through its merge, or out of it again.
//!
//! A merge is a two-phase commit between two ranges' logs. The right range is first *subsumed*: it
//! stops serving, so that its data cannot change. Whichever replica leads it then does this:
//!
//! 1. It gathers the range's rows and state as [`MergeData`], and stops if they pass the size
//!    limit. Its ids may be mostly those of a large payer that it cuts through. So if it has
//!    archived history, it first has the engine leave out those of other ranges, and gathers again.
//! 2. It asks the left neighbour to commit an empty entry, to show that the neighbour has a
//!    majority.
//! 3. If either step fails, it aborts the merge, and the range serves again. Otherwise it logs
//!    `Offer`, after which only the neighbour can decide.
//! 4. It sends the merge data. If no answer comes, it asks the neighbour to refuse the merge
//!    instead, until it hears which of the two requests came first in the neighbour's log.
//!
//! Timeouts only choose what to ask for. What happens is decided in the two logs.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use tally_range::{Host, MergeData, MergeFailure, RangeState, Replica, timing::SUBSUME_TIMEOUT};
use tally_storage::{Answer, Handle, Query};
use tally_types::{Failure, RangeId, Request, Reshape, Response, Value, testhooks::reached, wire};

use super::SnapshotContext;
use crate::{Limits, store::queries::Job};

/// A request to refuse is made afresh this often, for as long as it has no answer.
const REFUSE_TIMEOUT: Duration = Duration::from_secs(5);
/// No archived id takes less than this in a chunk.
const MIN_ID_BYTES: usize = 4;

/// Names one attempt to merge one range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct MergeId {
    pub range: RangeId,
    pub generation: u64,
}

/// A request for a subsumed range's left neighbour.
#[derive(Debug)]
pub(crate) struct MergeRequest {
    pub purpose: MergePurpose,
    pub request: Request,
    pub timeout: Duration,
}

/// Why such a request was sent.
#[derive(Clone, Copy, Debug)]
pub(crate) enum MergePurpose {
    /// To learn whether the neighbour can commit.
    Confirm(MergeId),
    /// To have it absorb the range or refuse it. Either request gets the same answer.
    Decide(MergeId),
}

#[derive(Debug)]
pub(crate) struct Merges {
    under_way: BTreeMap<MergeId, Merge>,
    limits: Limits,
}

#[derive(Debug)]
struct Merge {
    data: Data,
    neighbour: Neighbour,
}

#[derive(Debug)]
enum Data {
    /// The engine is reading the next chunk from this view. `bytes` counts all that came before.
    Gathering {
        view: Handle,
        merge_data: Box<MergeData>,
        bytes: usize,
        /// Whether the engine has been asked to rebuild the range's ids.
        is_rebuilt: bool,
    },
    Gathered(Arc<Value>),
    Failed(MergeFailure),
}

/// What this node knows of the left neighbour.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Neighbour {
    Unknown,
    /// A request to it is under way.
    Asked,
    /// It has just committed an entry.
    Confirmed,
    /// It did not answer a request to decide.
    Silent,
    /// It has logged its refusal.
    Refused,
}

impl Merges {
    pub fn new(limits: Limits) -> Self {
        Self { under_way: BTreeMap::new(), limits }
    }

    /// Takes the next step of each merge, and returns the requests to send.
    pub fn advance(&mut self, context: &mut SnapshotContext) -> Vec<MergeRequest> {
        self.under_way.retain(|id, merge| {
            matches!(merge.data, Data::Gathering { .. })
                || context
                    .replicas
                    .replica(id.range)
                    .is_some_and(|it| it.is_subsumed_at(id.generation))
        });
        let subsumed = context.replicas.leaders().filter(|it| it.state().subsumed);
        let subsumed: Vec<_> = subsumed.map(|replica| replica.state().clone()).collect();
        let mut requests = Vec::new();
        for state in subsumed {
            let id =
                MergeId { range: state.descriptor.id, generation: state.descriptor.generation };
            let Some(merge) = self.under_way.get_mut(&id) else {
                self.begin(id, state, context);
                continue;
            };
            let replica = context.replicas.touch(id.range).expect("it was just listed");
            let next = if state.offered {
                merge.seek_decision(id, replica, self.limits.absorb_timeout, context.host)
            } else {
                merge.prepare(id, replica, context.host)
            };
            if let Some((purpose, change, timeout)) = next {
                merge.neighbour = Neighbour::Asked;
                let position = state.descriptor.span.start.just_before();
                let request = Request::Reshape { position, change: Box::new(change) };
                requests.push(MergeRequest { purpose, request, timeout });
            }
        }
        requests
    }

    fn begin(&mut self, id: MergeId, state: RangeState, context: &mut SnapshotContext) {
        let (view, bytes) = (context.pin(), state.encode().len());
        let merge_data = Box::new(MergeData { state, chunks: Vec::new() });
        read_chunk(id, view, &merge_data, None, self.limits.chunk_bytes, context);
        let data = Data::Gathering { view, merge_data, bytes, is_rebuilt: false };
        self.under_way.insert(id, Merge { data, neighbour: Neighbour::Unknown });
    }

    /// Takes a chunk from the engine.
    pub fn gathered(&mut self, id: MergeId, answer: Answer, context: &mut SnapshotContext) {
        let merge = self.under_way.get_mut(&id).expect("a merge is kept while it gathers");
        let Data::Gathering { view, merge_data, bytes, is_rebuilt } = &mut merge.data else {
            panic!("only a merge that gathers asks for a chunk");
        };
        let (view, Limits { chunk_bytes, merge_data_bytes, .. }) = (*view, self.limits);
        merge.data = match answer {
            Answer::Chunk { chunk, resume } if *bytes + chunk.len() <= merge_data_bytes => {
                *bytes += chunk.len();
                merge_data.chunks.push(chunk);
                if resume.is_some() {
                    return read_chunk(id, view, merge_data, resume, chunk_bytes, context);
                }
                Data::Gathered(Arc::new(Value::new(&wire::encode(merge_data))))
            }
            Answer::Chunk { .. } if !*is_rebuilt && merge_data.state.archive.has_history() => {
                let MergeData { state, chunks } = &mut **merge_data;
                (*chunks, *bytes, *is_rebuilt) = (Vec::new(), state.encode().len(), true);
                let (span, max_ids) =
                    (state.descriptor.span.clone(), merge_data_bytes / MIN_ID_BYTES);
                let query = Query::RebuildIds { view, span, max_ids: max_ids as u64 };
                return context.queries.ask(query, Job::MergeData(id));
            }
            Answer::IdsRebuilt => {
                return read_chunk(id, view, merge_data, None, chunk_bytes, context);
            }
            Answer::Failed if !*is_rebuilt => Data::Failed(MergeFailure::TimedOut),
            Answer::Chunk { .. } | Answer::Failed => {
                reached("range too large to merge after all");
                Data::Failed(MergeFailure::TooLarge)
            }
            _ => Data::Failed(MergeFailure::TimedOut),
        };
        context.release(view);
    }

    /// Takes the result of a request. Returns the merge, if the range has been absorbed.
    pub fn heard(
        &mut self,
        purpose: MergePurpose,
        result: Result<Response, Failure>,
    ) -> Option<MergeId> {
        let (id, neighbour) = match (purpose, result) {
            (MergePurpose::Confirm(id), Ok(_)) => (id, Neighbour::Confirmed),
            (MergePurpose::Confirm(id), Err(_)) => (id, Neighbour::Unknown),
            (MergePurpose::Decide(id), Ok(Response::Routes(_))) => return Some(id),
            (MergePurpose::Decide(id), Ok(Response::MergeRefused)) => (id, Neighbour::Refused),
            (MergePurpose::Decide(id), _) => (id, Neighbour::Silent),
        };
        if let Some(merge) = self.under_way.get_mut(&id) {
            merge.neighbour = neighbour;
        }
        None
    }
}

/// What to ask of the left neighbour, and how long to wait for its answer.
type Ask = (MergePurpose, Reshape, Duration);

impl Merge {
    /// The next step of a range that has not been offered.
    fn prepare(&self, id: MergeId, replica: &mut Replica, host: &mut Host) -> Option<Ask> {
        match (&self.data, self.neighbour) {
            (Data::Failed(failure), _) => replica.undo_merge(*failure, host),
            _ if replica.subsumed_for(host) > SUBSUME_TIMEOUT => {
                replica.undo_merge(MergeFailure::TimedOut, host)
            }
            (Data::Gathered(_), Neighbour::Unknown) => {
                return Some((MergePurpose::Confirm(id), Reshape::Confirm, SUBSUME_TIMEOUT));
            }
            (Data::Gathered(_), Neighbour::Confirmed) => replica.offer_merge_data(host),
            _ => {}
        }
        None
    }

    /// The next step of a range that has been offered.
    fn seek_decision(
        &self,
        id: MergeId,
        replica: &mut Replica,
        absorb_timeout: Duration,
        host: &mut Host,
    ) -> Option<Ask> {
        let purpose = MergePurpose::Decide(id);
        match (&self.data, self.neighbour) {
            (_, Neighbour::Refused) => {
                replica.undo_merge(MergeFailure::Refused, host);
                None
            }
            (_, Neighbour::Asked) => None,
            // A new leader gathers the data again. A refusal needs no data, so the leader does not
            // wait long for the gathering.
            (Data::Gathering { .. }, _) if replica.subsumed_for(host) < SUBSUME_TIMEOUT * 2 => None,
            (_, Neighbour::Silent) | (Data::Gathering { .. } | Data::Failed(_), _) => {
                reached("left neighbour asked to refuse a merge");
                Some((purpose, Reshape::Refuse(replica.descriptor().clone()), REFUSE_TIMEOUT))
            }
            (Data::Gathered(merge_data), Neighbour::Unknown | Neighbour::Confirmed) => {
                Some((purpose, Reshape::Absorb(merge_data.clone()), absorb_timeout))
            }
        }
    }
}

fn read_chunk(
    id: MergeId,
    view: Handle,
    merge_data: &MergeData,
    resume: Option<Bytes>,
    max_bytes: usize,
    context: &mut SnapshotContext,
) {
    let span = merge_data.state.descriptor.span.clone();
    let query = Query::Export { view, span, resume, max_bytes };
    context.queries.ask_after(context.engine.last_cut(), query, Job::MergeData(id));
}
