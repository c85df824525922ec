//! Queries that the node has put to its engine, and what each was for.

use std::collections::BTreeMap;

use slab::Slab;
use tally_range::TenureId;
use tally_storage::{Answer, Handle, Query};
use tally_types::{Key, NodeId, RangeId};

use super::{Node, past::PastRead};
use crate::replicas::Shape;

#[derive(Debug)]
pub(super) enum Job {
    Load(TenureId, Key),
    Read(Box<PastRead>),
    Measure(Shape),
    Export(u64),
    Stage(NodeId, u64),
    Remains(RangeId),
}

#[derive(Debug, Default)]
pub(super) struct Queries {
    jobs: Slab<Job>,
    ready: Vec<(u64, Query)>,
    /// Those that need an engine batch written first.
    early: BTreeMap<u64, Vec<(u64, Query)>>,
    written: u64,
    handles: u64,
    /// How many are callers' reads.
    pub reads: usize,
}

impl Queries {
    /// Runs `query` once engine batch `after` is written.
    pub fn ask(&mut self, after: u64, query: Query, job: Job) {
        let numbered = (self.jobs.insert(job) as u64, query);
        if after <= self.written { &mut self.ready } else { self.early.entry(after).or_default() }
            .push(numbered);
    }

    /// How many are unanswered, other than reads of the past, which have a bound of their own.
    pub fn len(&self) -> usize {
        self.jobs.len() - self.reads
    }

    pub fn written(&mut self, batch: u64) {
        self.written = self.written.max(batch);
        while let Some(due) = self.early.first_entry().filter(|next| *next.key() <= batch) {
            self.ready.extend(due.remove());
        }
    }

    pub fn new_handle(&mut self) -> Handle {
        self.handles += 1;
        Handle(self.handles)
    }

    pub fn take(&mut self) -> Vec<(u64, Query)> {
        let room = Vec::with_capacity(self.ready.len());
        std::mem::replace(&mut self.ready, room)
    }
}

impl Node {
    pub(super) fn answered(&mut self, number: u64, answer: Answer) {
        match (self.queries.jobs.remove(number as usize), answer) {
            (Job::Load(id, key), answer) => {
                self.with(id.range, |replica, host| replica.loaded(id, &key, answer, host));
            }
            (Job::Read(read), answer) => self.finish_read(*read, answer),
            (Job::Measure(shape), Answer::Size(size)) if self.replicas.still(shape) => {
                self.with(shape.range, |replica, _| replica.measured(size));
            }
            (Job::Measure(_), _) => {}
            (Job::Export(id), answer) => self.exported(id, answer),
            (Job::Stage(from, id), answer) => self.staged(from, id, &answer),
            (Job::Remains(range), answer) => self.gathered(range, answer),
        }
    }
}
