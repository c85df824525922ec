//! Taking a frozen range's remains to its left neighbour.
//!
//! Whichever replica leads the frozen range does this, until one of them hears that it is done.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use tally_range::Remains;
use tally_storage::{Answer, Handle, Query, Write};
use tally_types::{RangeId, Request, Value, wire};

use super::{Node, calls::Errand, queries::Job};

const ABSORB_DEADLINE: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Merges(BTreeMap<RangeId, Merge>);

#[derive(Debug)]
enum Merge {
    Gathering(Handle, Box<Remains>),
    Offered,
}

impl Node {
    pub(super) fn tick_merges(&mut self) {
        let frozen =
            self.replicas.iter().filter(|replica| replica.state().frozen && replica.leads());
        let states = frozen.map(|replica| replica.state());
        let idle: Vec<_> = states
            .filter(|state| !self.merges.0.contains_key(&state.descriptor.id))
            .cloned()
            .collect();
        for state in idle {
            let (range, view) = (state.descriptor.id, self.pin());
            let remains = Box::new(Remains { state, chunks: Vec::new() });
            self.merges.0.insert(range, Merge::Gathering(view, remains));
            self.gather(range, None);
        }
    }

    fn gather(&mut self, range: RangeId, resume: Option<Bytes>) {
        let Some(Merge::Gathering(view, remains)) = self.merges.0.get(&range) else { return };
        let (span, max_bytes) =
            (remains.state.descriptor.span.clone(), self.config.limits.chunk_bytes);
        let query = Query::Export { view: *view, span, resume, max_bytes };
        self.queries.ask_after(self.engine.last_cut(), query, Job::Remains(range));
    }

    pub(super) fn gathered(&mut self, range: RangeId, answer: Answer) {
        let Some(Merge::Gathering(view, mut remains)) = self.merges.0.remove(&range) else {
            return;
        };
        let Answer::Chunk { chunk, resume } = answer else {
            return self.host.out.engine.push(Write::Release(view));
        };
        remains.chunks.push(chunk);
        if resume.is_some() {
            self.merges.0.insert(range, Merge::Gathering(view, remains));
            return self.gather(range, resume);
        }
        self.host.out.engine.push(Write::Release(view));
        self.merges.0.insert(range, Merge::Offered);
        let position = remains.state.descriptor.span.start.just_before();
        let remains = Arc::new(Value::new(&wire::encode(&remains)));
        self.send(Request::Absorb { position, remains }, ABSORB_DEADLINE, Errand::Merge(range));
    }

    pub(super) fn absorbed(&mut self, range: RangeId, done: bool) {
        self.merges.0.remove(&range);
        if done {
            self.destroy(range);
        }
    }
}
