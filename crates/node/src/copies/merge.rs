//! Gathering a frozen range's remains for its left neighbour.
//!
//! Whichever replica leads the frozen range does this, until one of them hears that it is done.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use tally_range::Remains;
use tally_storage::{Answer, Handle, Query};
use tally_types::{RangeId, Request, Reshape, Value, wire};

use super::Means;
use crate::queries::Job;

#[derive(Debug)]
pub(crate) struct Merges {
    under_way: BTreeMap<RangeId, Merge>,
    chunk_bytes: usize,
}

#[derive(Debug)]
enum Merge {
    Gathering(Handle, Box<Remains>),
    Offered,
}

impl Merges {
    pub fn new(chunk_bytes: usize) -> Self {
        Self { under_way: BTreeMap::new(), chunk_bytes }
    }

    pub fn tick(&mut self, means: &mut Means) {
        let led = means.replicas.iter().filter(|replica| replica.leads()).map(|it| it.state());
        let idle = led.filter(|it| it.frozen && !self.under_way.contains_key(&it.descriptor.id));
        for state in idle.cloned().collect::<Vec<_>>() {
            let remains = Box::new(Remains { state, chunks: Vec::new() });
            self.gather(means.pin(), remains, None, means);
        }
    }

    fn gather(
        &mut self,
        view: Handle,
        remains: Box<Remains>,
        resume: Option<Bytes>,
        means: &mut Means,
    ) {
        let (range, span) = (remains.state.descriptor.id, remains.state.descriptor.span.clone());
        let query = Query::Export { view, span, resume, max_bytes: self.chunk_bytes };
        means.queries.ask_after(means.engine.last_cut(), query, Job::Remains(range));
        self.under_way.insert(range, Merge::Gathering(view, remains));
    }

    /// Takes a chunk from the engine. After the last, returns the request for the neighbour.
    pub fn gathered(
        &mut self,
        range: RangeId,
        answer: Answer,
        means: &mut Means,
    ) -> Option<Request> {
        let Merge::Gathering(view, mut remains) = self.under_way.remove(&range)? else {
            return None;
        };
        let Answer::Chunk { chunk, resume } = answer else {
            means.release(view);
            return None;
        };
        remains.chunks.push(chunk);
        if resume.is_some() {
            self.gather(view, remains, resume, means);
            return None;
        }
        means.release(view);
        self.under_way.insert(range, Merge::Offered);
        let position = remains.state.descriptor.span.start.just_before();
        let change = Reshape::Absorb(Arc::new(Value::new(&wire::encode(&remains))));
        Some(Request::Reshape { position, change: Box::new(change) })
    }

    /// That request has ended. If the range is still here at the next tick, it is made again.
    pub fn finished(&mut self, range: RangeId) {
        self.under_way.remove(&range);
    }
}
