//! Deciding when this node's leaseholders move history to the archive, and which goes first.

use std::time::Duration;

use rand::RngExt;
use tally_range::{ArchiveStep, ArchiveTask, Replica, TenureId, end_of_period};
use tally_storage::{Answer, Query};
use tally_types::{Interval, RangeId, Timestamp, Uptime};

use super::Node;
use crate::store::queries::Job;

/// How many uploads a node has under way, at most.
const MAX_TASKS: usize = 2;
const LOOK_EVERY: Duration = Duration::from_millis(20);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
const FIND_FILES_EVERY: Duration = Duration::from_millis(500);
const MIN_SLICE: Duration = Duration::from_millis(100);
const MAX_SLICE: Duration = Duration::from_secs(3600);

#[derive(Debug, Default)]
pub(super) struct Archiver {
    /// The ranges that have a task under way.
    busy: Vec<RangeId>,
    next_look: Uptime,
    /// When the engine next looks for the files that it is to evict for. Never, while it is looking.
    next_search: Uptime,
}

/// History that is to be archived at this age goes in slices of this length. All ranges cut them
/// at the same moments, so that merged ranges fall into step, and files are easy to find.
fn slice_length(age: Duration) -> Duration {
    (age / 2).clamp(MIN_SLICE, MAX_SLICE)
}

impl Node {
    /// A node without an archive finds no files, and so evicts nothing.
    pub(super) fn tick_archiver(&mut self) {
        let Some(age) = self.config.archive_after else { return };
        if self.host.uptime >= self.archiver.next_search {
            self.archiver.next_search = Uptime::MAX;
            self.queries.ask(Query::FindFiles, Job::FindFiles);
        }
        self.start_archive_task(age);
    }

    pub(super) fn search_for_files_ended(&mut self, answer: &Answer) {
        self.counters.failed_uploads += u64::from(*answer != Answer::FilesFound);
        self.archiver.next_search = self.host.uptime + FIND_FILES_EVERY;
    }

    /// Starts the task that is about the oldest history, if any is due.
    fn start_archive_task(&mut self, age: Duration) {
        let Some(clock) = self.host.clock else { return };
        if self.host.uptime < self.archiver.next_look || self.archiver.busy.len() >= MAX_TASKS {
            return;
        }
        self.archiver.next_look = self.host.uptime + LOOK_EVERY;
        let length = slice_length(age);
        let cutoff = end_of_period(clock.earliest - age, length) - length;
        let idle =
            self.replicas.iter().filter(|it| !self.archiver.busy.contains(&it.descriptor().id));
        let tasks = idle.filter_map(|replica| replica.archive_task(cutoff));
        let oldest = tasks.min_by_key(|(tenure, task, _)| (task.after(), tenure.range));
        let Some((tenure, task, needs)) = oldest else { return };
        let (id, query) = match task {
            ArchiveTask::Publish(file) => (file.id, Query::Publish(file)),
            ArchiveTask::Upload(slice) => {
                let id = self.host.rng.random();
                (id, Query::Upload { id, slice })
            }
        };
        self.archiver.busy.push(tenure.range);
        self.ask_once_written(tenure.range, needs, query, Job::Archive(tenure, id));
    }

    /// Takes the answer to a task about the file with this id.
    pub(super) fn archive_task_ended(&mut self, tenure: TenureId, id: u64, answer: Answer) {
        self.archiver.busy.retain(|range| *range != tenure.range);
        let step = match answer {
            Answer::Uploaded { slice, file: None } => ArchiveStep::Skip(slice),
            Answer::Uploaded { file: Some(file), .. } => {
                self.counters.uploaded_bytes += file.digest.bytes;
                ArchiveStep::Stage(file)
            }
            Answer::Published(true) => ArchiveStep::Publish(id),
            Answer::Published(false) => ArchiveStep::Withdraw(id),
            _ => {
                self.counters.failed_uploads += 1;
                self.archiver.next_look = self.host.uptime + PAUSE_AFTER_FAILURE;
                return;
            }
        };
        self.with(tenure.range, |replica, host| replica.log_archive_step(tenure, step, host));
    }

    /// See [`Status::archive_lag`](crate::Status::archive_lag).
    pub(super) fn archive_lag(&self, clock: Option<Interval>) -> Duration {
        let (Some(age), Some(clock)) = (self.config.archive_after, clock) else {
            return Duration::ZERO;
        };
        let due = |after: Timestamp| end_of_period(after.next(), slice_length(age)) + age;
        let oldest = self.replicas.iter().filter_map(Replica::unarchived_after).min();
        oldest.map_or(Duration::ZERO, |after| clock.earliest - due(after))
    }
}
