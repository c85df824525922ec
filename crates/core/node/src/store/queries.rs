//! Queries that the node has put to its engine, and what each was for.

use std::collections::BTreeMap;

use slab::Slab;
use tally_range::TenureId;
use tally_storage::{Answer, Handle, Query};
use tally_types::{DIRECTORY_PREFIX, Key, NodeId, ScanKind, Set, prefetch};

use crate::{
    archiver::ArchiveJob,
    health::engine_watch::STUCK_ROUNDS,
    replicas::{snapshot::MergeId, table::Shape},
    store::historical_reads::PlannedRead,
};

/// What a query is for.
#[derive(Debug)]
pub(crate) enum Job {
    /// A tenure needs a row, a record or a list of garbage.
    Load(TenureId, Key),
    /// A tenure wants a page of rows, and can do without.
    Preload(TenureId),
    /// A caller's historical read.
    Read(Box<PlannedRead>),
    /// An estimate of a range's size.
    Measure(Shape),
    /// Dividing an outgoing snapshot into parts.
    Divide(u64),
    /// Reading the next chunk of one of those parts.
    Export(u64, u8),
    /// Setting aside a chunk of one part of an incoming snapshot.
    Stage(NodeId, u64, u8),
    /// Reading a chunk of an incoming snapshot that its sender could not.
    FillGap(NodeId, u64),
    /// Reading a chunk of this node's catalog, for a snapshot whose gap it has filled.
    OwnCatalog(NodeId, u64),
    /// Reading the next chunk of a subsumed range.
    MergeData(MergeId),
    /// A step of the archiver.
    Archive(ArchiveJob),
}

#[derive(Default)]
pub(crate) struct Queries {
    /// A job that should be quick has the number of the round by which it is overdue.
    jobs: Slab<(Job, Option<u64>)>,
    /// Counts the calls of [`Self::end_round`].
    round: u64,
    ready: Vec<(u64, Query)>,
    /// Queries that must wait until an engine batch is written, by that batch's number.
    early: BTreeMap<u64, Vec<(u64, Query)>>,
    written: u64,
    handles: u64,
    reads: usize,
    /// The other queries that wait for the archive.
    at_archive: Set<u64>,
}

impl Queries {
    pub fn ask(&mut self, query: Query, job: Job) {
        self.ask_after(self.written, query, job);
    }

    /// Runs `query` once that engine batch is written.
    pub fn ask_after(&mut self, batch: u64, query: Query, job: Job) {
        self.reads += usize::from(matches!(job, Job::Read(_)));
        let overdue = match query {
            Query::Head(_) | Query::Record(_) => Some(self.round + STUCK_ROUNDS),
            // A flood of these can keep a sound disk busy for a long time.
            Query::HeadAt { .. } | Query::History { .. } => Some(self.round + 8 * STUCK_ROUNDS),
            // A directory leader that waits for its rows makes no other query.
            Query::Scan { ref span, kind: ScanKind::Rows(_), .. }
                if span.start.key.starts_with(&[DIRECTORY_PREFIX]) =>
            {
                Some(self.round + 4 * STUCK_ROUNDS)
            }
            _ => None,
        };
        let numbered = (self.jobs.insert((job, overdue)) as u64, query);
        if batch <= self.written {
            self.ready.push(numbered);
        } else {
            self.early.entry(batch).or_default().push(numbered);
        }
    }

    /// Prefetches these answers, and their jobs.
    pub fn prefetch(&self, answers: &[(u64, Answer)]) {
        prefetch(answers);
        answers.iter().for_each(|(number, _)| prefetch(&self.jobs[*number as usize].0));
    }

    pub fn job_mut(&mut self, number: u64) -> &mut Job {
        &mut self.jobs[number as usize].0
    }

    /// Notes that a query has gone on to the archive, so that its delay says nothing of the engine.
    pub fn waits_for_archive(&mut self, number: u64) {
        self.jobs[number as usize].1 = None;
        if !matches!(self.job_mut(number), Job::Read(_)) {
            self.at_archive.insert(number);
        }
    }

    pub fn finish(&mut self, number: u64) -> Job {
        if !self.at_archive.is_empty() {
            self.at_archive.remove(&number);
        }
        let (job, _) = self.jobs.remove(number as usize);
        self.reads -= usize::from(matches!(job, Job::Read(_)));
        job
    }

    /// Returns whether any query is overdue.
    pub fn end_round(&mut self) -> bool {
        self.round += 1;
        self.jobs.iter().any(|(_, (_, overdue))| overdue.is_some_and(|round| round < self.round))
    }

    /// How many historical reads are unanswered.
    pub fn reads(&self) -> usize {
        self.reads
    }

    /// How many queries wait for the engine, other than historical reads, which have their own bound.
    pub fn len(&self) -> usize {
        self.jobs.len() - self.reads - self.at_archive.len()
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
