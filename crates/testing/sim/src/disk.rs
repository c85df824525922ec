//! A machine's disk, and the threads that a server would run between it and the node.

mod log;

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use tally_node::{BootToken, EngineBatch, Fetch, Input, LogBatch};
use tally_storage::{Answer, Archive, Engine, Error, Log, LogPoint, MemoryEngine, Query};
use tally_types::{Denylist, NodeId, RangeId};

use self::log::SimLog;
use crate::Rng;

const INFALLIBLE: &str = "a store in memory fails only if the node misuses it";
/// The longest that a query waits for an archive in good health.
const ARCHIVE_LATENCY: Duration = Duration::from_millis(100);

/// What is stored on a machine. The default is an empty disk.
#[derive(Debug, Default)]
pub struct Disk {
    /// Whether the next start will notice that this disk is a copy, as a server does by its copy
    /// guard.
    pub is_known_copy: bool,
    /// Set in an image that has its machine's memory too.
    pub(crate) boot_token: Option<BootToken>,
    /// Whether any block was ever damaged on purpose. If not, an error is the engine's own fault.
    pub(crate) was_damaged: bool,
    /// The format that it is marked with, or zero.
    pub(crate) format: u8,
    pub(crate) denylist: Denylist,
    pub(crate) zones: Vec<(NodeId, u16)>,
    pub(crate) log: Arc<SimLog>,
    pub(crate) engine: MemoryEngine,
}

impl Disk {
    /// The encoded state of each range, and every entry of its log.
    pub fn contents(&self) -> Vec<Vec<u8>> {
        let states = self.engine.recover().expect(INFALLIBLE).into_iter().map(|(_, state)| state);
        let logs = self.log.recover().expect(INFALLIBLE).into_iter().flat_map(|(range, log)| {
            let entries = self.log.read(range, log.base.index + 1, log.last_index + 1, usize::MAX);
            entries.expect(INFALLIBLE).into_iter().map(|entry| entry.data)
        });
        states.chain(logs).map(Vec::from).collect()
    }

    /// This disk's engine, with the log of `other`.
    pub fn with_log_of(self, other: Self) -> Self {
        Self { log: other.log, ..self }
    }

    /// Loses some, all or none of what was not synced, in the log and the engine independently.
    pub(crate) fn lose_power(&mut self, rng: &mut Rng) {
        self.log = Arc::new(self.log.after_power_cut(rng));
        self.engine.crash(|pending| kept_of(pending, rng));
    }

    /// An image of the volume, which holds just what a loss of power could leave.
    pub(crate) fn image(&self, rng: &mut Rng) -> Self {
        let (log, engine) = (self.log.clone(), self.engine.clone());
        engine.mend_blocks();
        let (denylist, zones) = (self.denylist.clone(), self.zones.clone());
        let mut image = Self { was_damaged: false, denylist, zones, log, engine, ..*self };
        image.lose_power(rng);
        image.log.mend_entries();
        image
    }
}

/// How many of so many unsynced steps a loss of power keeps.
fn kept_of(pending: usize, rng: &mut Rng) -> usize {
    let some = rng.between(0..=pending as u64) as usize;
    rng.pick(&[0, 0, some, pending])
}

/// The longest that each kind of work takes.
#[derive(Clone, Copy, Debug)]
pub struct DiskLatency {
    /// A write to the log, with all its syncs.
    pub log: Duration,
    /// A write to the engine.
    pub engine: Duration,
    /// A query's wait for a thread, and again its answer's wait for the node.
    pub query: Duration,
}

impl DiskLatency {
    /// A disk in good health.
    pub const HEALTHY: Self = Self {
        log: Duration::from_micros(1000),
        engine: Duration::from_micros(300),
        query: Duration::from_micros(100),
    };
}

/// Work that ends at some later time.
#[derive(Debug)]
pub(crate) enum DiskJob {
    Sync {
        number: u64,
        /// Set if the batches must be synced. The machine then keeps it.
        boot_token: Option<BootToken>,
    },
    Write,
    Flush(u64),
    Query(u64, Query),
    /// A query that has turned out to need the archive.
    ArchiveQuery(u64, Query),
    Fetch(Fetch),
    /// A result on its way back to the node.
    Report(Box<Input>),
}

/// Which of a disk's work hangs.
#[derive(Clone, Copy, Debug, Default)]
pub enum DiskPart {
    /// All of it.
    #[default]
    Whole,
    /// The engine's queries, among them the reading and staging of snapshots.
    Queries,
    /// The engine's writes.
    Writes,
}

impl DiskPart {
    pub(crate) fn has(self, job: &DiskJob) -> bool {
        match self {
            Self::Whole => true,
            Self::Queries => matches!(job, DiskJob::Query(..)),
            Self::Writes => matches!(job, DiskJob::Write),
        }
    }
}

/// The work that one incarnation of a node has given its disk. It dies with the process.
#[derive(Debug, Default)]
pub(crate) struct Backlog {
    log: Vec<(LogBatch, BootToken)>,
    syncing: bool,
    /// The entries that have been written, and that the next sync covers.
    pub appended: Vec<(RangeId, LogPoint)>,
    engine: VecDeque<EngineBatch>,
    writing: bool,
    flushed: u64,
    /// Jobs that have yet to be given a time.
    begun: Vec<DiskJob>,
}

impl Backlog {
    pub fn add(
        &mut self,
        log: Vec<(LogBatch, BootToken)>,
        fetches: Vec<Fetch>,
        engine: Vec<EngineBatch>,
        asks: Vec<(u64, Query)>,
    ) {
        self.log.extend(log);
        self.engine.extend(engine);
        self.begun.extend(fetches.into_iter().map(DiskJob::Fetch));
        self.begun.extend(asks.into_iter().map(|(number, query)| DiskJob::Query(number, query)));
    }

    /// Starts all that can start, and says how long each job takes.
    pub fn begin(
        &mut self,
        disk: &Disk,
        (disk_latency, archive_delay): (DiskLatency, Duration),
        rng: &mut Rng,
    ) -> impl Iterator<Item = (Duration, DiskJob)> {
        if let (false, Some((last, token))) = (self.syncing, self.log.last()) {
            let boot_token = self.log.iter().any(|(batch, _)| batch.sync).then_some(*token);
            self.begun.push(DiskJob::Sync { number: last.number, boot_token });
            self.syncing = true;
            let writes = Vec::from_iter(self.log.drain(..).flat_map(|(batch, _)| batch.writes));
            disk.log.begin_write(&writes, boot_token.is_some()).expect(INFALLIBLE);
            for (range, write) in &writes {
                let entries = write.entries();
                let points = entries.iter().map(|it| LogPoint { index: it.index, term: it.term });
                self.appended.extend(points.map(|point| (*range, point)));
            }
        }
        if !self.engine.is_empty() && !mem::replace(&mut self.writing, true) {
            self.begun.push(DiskJob::Write);
        }
        self.begun.drain(..).map(move |job| {
            let time = match job {
                DiskJob::Sync { .. } => disk_latency.log / 2 + rng.up_to(disk_latency.log / 2),
                DiskJob::Write => rng.up_to(disk_latency.engine),
                DiskJob::Flush(_) => rng.up_to(disk_latency.engine * 20),
                DiskJob::ArchiveQuery(..) => archive_delay + rng.any_scale(ARCHIVE_LATENCY),
                DiskJob::Query(..) | DiskJob::Fetch(_) | DiskJob::Report(_) => {
                    rng.any_scale(disk_latency.query)
                }
            };
            (time, job)
        })
    }

    /// Takes the result of a query, as a server does.
    fn answer(result: tally_storage::Result<Answer>, disk: &Disk) -> Answer {
        let is_damage = result.as_ref().is_err_and(Error::is_damage);
        if is_damage && disk.was_damaged { Answer::Damaged } else { result.expect(INFALLIBLE) }
    }

    /// Ends a job, and returns what the node is to be told.
    pub fn finish(
        &mut self,
        job: DiskJob,
        disk: &Disk,
        archive: &Arc<dyn Archive>,
        rng: &mut Rng,
    ) -> Option<Input> {
        match job {
            DiskJob::Sync { number, .. } => {
                self.syncing = false;
                disk.log.end_write();
                Some(Input::Logged(number))
            }
            DiskJob::Write => {
                self.writing = false;
                let mut written = None;
                for batch in self.engine.drain(..rng.between(1..=self.engine.len() as u64) as usize)
                {
                    disk.engine.write(&batch.writes).expect(INFALLIBLE);
                    self.begun.extend(batch.flush.then_some(DiskJob::Flush(batch.number)));
                    written = Some(Input::Written(batch.number));
                }
                written
            }
            DiskJob::Flush(number) => {
                disk.engine.flush().expect(INFALLIBLE);
                (number > self.flushed).then(|| {
                    self.flushed = number;
                    Input::Flushed(number)
                })
            }
            DiskJob::Query(number, query) => {
                let answer = Self::answer(disk.engine.query(&query), disk);
                if answer == Answer::NeedsArchive {
                    self.begun.push(DiskJob::ArchiveQuery(number, query));
                    return Some(Input::Answers(vec![(number, answer)]));
                }
                self.begun.push(DiskJob::Report(Input::Answers(vec![(number, answer)]).into()));
                None
            }
            DiskJob::ArchiveQuery(number, query) => {
                let answer = Self::answer(disk.engine.query_archive(&query, archive), disk);
                self.begun.push(DiskJob::Report(Input::Answers(vec![(number, answer)]).into()));
                None
            }
            DiskJob::Fetch(fetch) => {
                self.begun
                    .push(DiskJob::Report(Input::Fetched(fetch, fetch.read(&*disk.log)).into()));
                None
            }
            DiskJob::Report(input) => Some(*input),
        }
    }
}
