//! Deciding when this node's leaseholders move history to the archive, and which goes first. The
//! node also verifies files: for leaseholders elsewhere, and before its own engine evicts.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::RngExt;
use tally_range::{
    ArchiveStep, ArchiveTask, FilePoll, Host, PollResult, Replica, TenureId, end_of_period,
};
use tally_storage::{Answer, ArchiveFile, Inquiry, Query, Write};
use tally_txn::Caller;
use tally_types::{
    ArchiveFault, DataRequest, Failure, Interval, NodeId, RangeId, Rejection, Request, Response,
    ScanKind, Span, Timestamp, Uptime, testhooks::reached, wire,
};

use crate::{
    Counters,
    replicas::table::ReplicaTable,
    store::queries::{Job, Queries},
};

/// How many uploads a node has under way, at most.
const MAX_TASKS: usize = 2;
const LOOK_EVERY: Duration = Duration::from_millis(20);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// How long a voter has to read a file.
const POLL_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a range has to list its files.
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(5);
/// How many files a node verifies for others at once, at most.
const MAX_ASKED: usize = 64;
/// How often the engine is asked whether an eviction is due, whose files it then verifies.
const VERIFY_EVERY: Duration = Duration::from_millis(500);
/// The same while a file is bad and cannot be repaired, since each try reads good ones too.
const MAX_PAUSE_AFTER_DAMAGE: Duration = Duration::from_secs(60);
const MIN_SCRUB_EVERY: Duration = Duration::from_secs(4);
const MAX_SCRUB_EVERY: Duration = Duration::from_secs(86_400);
const MIN_SLICE: Duration = Duration::from_millis(100);
const MAX_SLICE: Duration = Duration::from_secs(3600);

#[derive(Debug, Default)]
pub(crate) struct Archiver {
    /// See [`Config::archive_after`](crate::Config::archive_after).
    age: Option<Duration>,
    /// The ranges that have a task under way.
    busy: Vec<RangeId>,
    next_look: Uptime,
    /// When each range's last task failed, if it did. Those ranges go last, and take turns.
    failed: BTreeMap<RangeId, Uptime>,
    /// The tasks that wait for voters' answers, by number.
    polls: BTreeMap<u64, (TenureId, FilePoll)>,
    last_poll: u64,
    /// Who waits to hear of each file that is being verified.
    asked: BTreeMap<u64, Vec<Caller>>,
    /// When the engine next verifies files. Never, while it is doing so.
    next_verification: Uptime,
    next_scrub: Uptime,
    /// The engine's inquiries that are under way.
    inquiries: Vec<Inquiry>,
    /// The last survey of each range: its tenure, and how many files it found that the log does not name.
    surveys: BTreeMap<RangeId, (TenureId, usize)>,
}

/// How often all files are verified whose history is still on the disk.
fn scrub_interval(age: Duration) -> Duration {
    age.saturating_mul(4).clamp(MIN_SCRUB_EVERY, MAX_SCRUB_EVERY)
}

/// History that is to be archived at this age goes in slices of this length. All ranges cut them
/// at the same moments, so that merged ranges fall into step, and files are easy to find.
fn slice_length(age: Duration) -> Duration {
    (age / 2).clamp(MIN_SLICE, MAX_SLICE)
}

/// The history up to this moment is due to be archived `now`, if it goes at this age.
pub fn archive_cutoff(age: Duration, now: Timestamp) -> Timestamp {
    let length = slice_length(age);
    end_of_period(now - age, length) - length
}

fn is_running(replicas: &ReplicaTable, tenure: TenureId) -> bool {
    let running = replicas.replica(tenure.range).and_then(Replica::tenure);
    running.is_some_and(|(running, _)| running == tenure)
}

impl Archiver {
    pub fn new(age: Option<Duration>) -> Self {
        Self { age, ..Self::default() }
    }

    /// See [`Status::unnamed_files`](crate::Status::unnamed_files).
    pub fn unnamed_files(&self, replicas: &ReplicaTable) -> usize {
        let surveys = self.surveys.values();
        surveys.filter(|(tenure, _)| is_running(replicas, *tenure)).map(|(_, files)| files).sum()
    }

    /// See [`Status::archive_lag`](crate::Status::archive_lag).
    pub fn archive_lag(&self, replicas: &ReplicaTable, clock: Option<Interval>) -> Duration {
        let (Some(age), Some(clock)) = (self.age, clock) else {
            return Duration::ZERO;
        };
        let due = |after: Timestamp| end_of_period(after.next(), slice_length(age)) + age;
        let oldest = replicas.iter().filter_map(Replica::unarchived_after).min();
        oldest.map_or(Duration::ZERO, |after| clock.earliest - due(after))
    }
}

/// What one of the archiver's queries is for.
#[derive(Debug)]
pub(crate) enum ArchiveJob {
    /// Uploading a slice to the archive.
    Upload(TenureId),
    /// Publishing a file.
    Publish(TenureId, Arc<ArchiveFile>),
    /// Verifying the file with this id, for a leaseholder elsewhere.
    VerifyFile(u64),
    /// Verifying the files whose history the engine still has.
    VerifyFiles,
    /// Looking for stray files in the archive, or setting them aside.
    Survey(TenureId),
}

/// Why the archiver sent a request.
#[derive(Debug)]
pub(crate) enum ArchivePurpose {
    /// The poll with this number asks this voter about a file.
    FilePoll(u64, NodeId),
    /// Which files have history that the engine has retained.
    Inquiry(Box<Inquiry>),
}

/// What the archiver wants the node to do, before its next step.
pub(crate) enum ArchiveEffect {
    /// Send a request, to one node only if one is named.
    Send(Option<NodeId>, Request, Duration, ArchivePurpose),
    Reply(Caller, Result<Response, Rejection>),
    /// Ask the engine, once it has applied the range's log up to this index.
    Ask(RangeId, u64, Query, ArchiveJob),
    Log(TenureId, ArchiveStep),
}

/// The archiver, with the parts of the node that it borrows for one step.
pub(crate) struct ArchiverAtWork<'a> {
    pub archiver: &'a mut Archiver,
    pub host: &'a mut Host,
    pub replicas: &'a ReplicaTable,
    pub queries: &'a mut Queries,
    pub counters: &'a mut Counters,
    pub effects: Vec<ArchiveEffect>,
}

impl ArchiverAtWork<'_> {
    /// Takes the engine's answer to a query.
    pub fn answered(&mut self, job: ArchiveJob, answer: Answer) {
        match job {
            ArchiveJob::Upload(tenure) => self.uploaded(tenure, answer),
            ArchiveJob::Publish(tenure, file) => self.published(tenure, &file, &answer),
            ArchiveJob::VerifyFile(id) => self.file_verified(id, &answer),
            ArchiveJob::VerifyFiles => self.files_verified(answer),
            ArchiveJob::Survey(tenure) => self.surveyed(tenure, answer),
        }
    }

    /// Takes the result of a request.
    pub fn hear(&mut self, purpose: ArchivePurpose, result: Result<Response, Failure>) {
        match purpose {
            ArchivePurpose::FilePoll(poll, voter) => self.hear_of_file(poll, voter, &result),
            ArchivePurpose::Inquiry(inquiry) => self.inquiry_answered(inquiry, result),
        }
    }

    /// A node without an archive verifies no files, and so evicts nothing.
    pub fn tick(&mut self) {
        let Some(age) = self.archiver.age else { return };
        let (now, archiver) = (self.host.uptime, &mut self.archiver);
        if now >= archiver.next_verification {
            let scrub = now >= archiver.next_scrub;
            if scrub {
                archiver.next_scrub = now + scrub_interval(age);
            }
            archiver.next_verification = Uptime::MAX;
            self.queries.ask(Query::VerifyFiles { scrub }, Job::Archive(ArchiveJob::VerifyFiles));
        }
        for number in Vec::from_iter(archiver.polls.keys().copied()) {
            self.review_poll(number);
        }
    }

    fn files_verified(&mut self, answer: Answer) {
        let (repaired, fault, inquiries) = match answer {
            Answer::FilesVerified { repaired, fault, inquiries } => (repaired, fault, inquiries),
            _ => (0, Some(ArchiveFault::Unreachable), Vec::new()),
        };
        inquiries.into_iter().for_each(|inquiry| self.inquire(inquiry));
        self.counters.repaired_files += repaired;
        self.counters.failed_uploads += repaired + u64::from(fault.is_some());
        let pause = match (fault, self.archiver.age) {
            (Some(ArchiveFault::Damaged), Some(age)) => {
                age.clamp(VERIFY_EVERY, MAX_PAUSE_AFTER_DAMAGE)
            }
            _ => VERIFY_EVERY,
        };
        self.archiver.next_verification = self.host.uptime + pause;
    }

    /// Asks the range that now has the start of some retained history for its files.
    fn inquire(&mut self, inquiry: Inquiry) {
        if !self.archiver.inquiries.contains(&inquiry)
            && let Some(request) = self.ask_for_files(&inquiry.span, inquiry.after)
        {
            self.archiver.inquiries.push(inquiry.clone());
            let purpose = ArchivePurpose::Inquiry(inquiry.into());
            self.effects.push(ArchiveEffect::Send(None, request, INQUIRY_TIMEOUT, purpose));
        }
    }

    /// A request for the files that have been named by now, unless the node has no clock.
    fn ask_for_files(&self, span: &Span, after: Timestamp) -> Option<Request> {
        let (span, at) = (span.clone().into(), self.host.clock?.earliest);
        Some(DataRequest::Scan { span, at, kind: ScanKind::Files(after) }.into())
    }

    /// The engine repeats an inquiry, or what is left of it, until it has had the whole answer.
    fn inquiry_answered(&mut self, mut inquiry: Box<Inquiry>, result: Result<Response, Failure>) {
        self.archiver.inquiries.retain(|other| *other != *inquiry);
        if let Ok(Response::Scanned { result, next }) = result
            && let Some(files) = ArchiveFile::all_in(&result)
        {
            inquiry.span.end = next.map_or(inquiry.span.end, |next| *next);
            self.host.out.engine.push(Write::FilesNamed(inquiry, files));
        }
    }

    /// Starts the task that is about the oldest history, if any is due.
    pub fn start_task(&mut self) {
        let (Some(age), Some(clock)) = (self.archiver.age, self.host.clock) else { return };
        if self.host.uptime < self.archiver.next_look || self.archiver.busy.len() >= MAX_TASKS {
            return;
        }
        self.archiver.next_look = self.host.uptime + LOOK_EVERY;
        let cutoff = archive_cutoff(age, clock.earliest);
        let idle =
            self.replicas.iter().filter(|it| !self.archiver.busy.contains(&it.descriptor().id));
        let is_surveyed =
            |tenure: TenureId| self.archiver.surveys.get(&tenure.range) == Some(&(tenure, 0));
        let tasks = idle.filter_map(|replica| replica.archive_task(cutoff, is_surveyed));
        let oldest = tasks.min_by_key(|(tenure, task, _)| {
            (self.archiver.failed.get(&tenure.range), task.after(), tenure.range)
        });
        let Some((tenure, task, needs)) = oldest else { return };
        self.archiver.busy.push(tenure.range);
        let (query, job) = match task {
            ArchiveTask::Survey(pieces) => (Query::ListFiles(pieces), ArchiveJob::Survey(tenure)),
            ArchiveTask::Publish(file) => {
                (Query::Publish(Arc::clone(&file)), ArchiveJob::Publish(tenure, file))
            }
            ArchiveTask::Upload(slice) => {
                (Query::Upload { id: self.host.rng.random(), slice }, ArchiveJob::Upload(tenure))
            }
        };
        self.effects.push(ArchiveEffect::Ask(tenure.range, needs, query, job));
    }

    /// Takes the files beyond a range's frontier. A tenure that has ended may have seen its successor's.
    fn surveyed(&mut self, tenure: TenureId, answer: Answer) {
        let Answer::Listed(unnamed) = answer else {
            self.note_failure(&answer);
            return self.end_archive_task(tenure, None);
        };
        if let Some(file) = unnamed.first().filter(|_| is_running(self.replicas, tenure)) {
            reached("file that no log names");
            tracing::warn!(
                range = %tenure.range,
                file = format_args!("{}-{:016x}", file.slice.through, file.id),
                "archiving has stopped: the archive has a file that this cluster's log does not name"
            );
            self.counters.failed_uploads += 1;
            self.end_archive_task(tenure, None);
        } else {
            self.free_archiver(tenure.range);
        }
        self.archiver.surveys.retain(|range, _| self.replicas.get(*range).is_some());
        self.archiver.surveys.insert(tenure.range, (tenure, unnamed.len()));
    }

    fn uploaded(&mut self, tenure: TenureId, answer: Answer) {
        let step = match answer {
            Answer::Uploaded { slice, file: None } => Some(ArchiveStep::Skip(slice)),
            Answer::Uploaded { file: Some(file), .. } => {
                self.counters.uploaded_bytes += file.digest.bytes;
                Some(ArchiveStep::Stage(file))
            }
            failure => {
                self.note_failure(&failure);
                None
            }
        };
        self.end_archive_task(tenure, step);
    }

    /// Takes what the leaseholder has found of a file, and asks the other voters.
    fn published(&mut self, tenure: TenureId, file: &ArchiveFile, answer: &Answer) {
        let found = self.is_whole(answer).ok();
        let (Some(found), Some(replica)) = (found, self.replicas.replica(tenure.range)) else {
            return self.end_archive_task(tenure, None);
        };
        let poll = FilePoll::new(Arc::clone(replica.descriptor()), file.id, self.host.id, found);
        self.archiver.last_poll += 1;
        let number = self.archiver.last_poll;
        let request = Request::VerifyFile(wire::encode(file).into());
        for voter in poll.awaited() {
            let purpose = ArchivePurpose::FilePoll(number, voter);
            self.effects.push(ArchiveEffect::Send(
                Some(voter),
                request.clone(),
                POLL_TIMEOUT,
                purpose,
            ));
        }
        self.archiver.polls.insert(number, (tenure, poll));
        self.review_poll(number);
    }

    fn hear_of_file(&mut self, number: u64, voter: NodeId, result: &Result<Response, Failure>) {
        let Some((_, poll)) = self.archiver.polls.get_mut(&number) else { return };
        poll.note(voter, if let Ok(Response::Published(it)) = result { Some(*it) } else { None });
        self.review_poll(number);
    }

    /// Ends a poll that has its result, or whose range now has another tenure or other voters.
    fn review_poll(&mut self, number: u64) {
        let &(tenure, ref poll) = &self.archiver.polls[&number];
        let is_current = is_running(self.replicas, tenure)
            && self
                .replicas
                .replica(tenure.range)
                .is_some_and(|it| *it.descriptor() == poll.descriptor);
        match is_current.then(|| poll.result()) {
            Some(PollResult::Pending) => return,
            Some(PollResult::Agreed(step)) => self.end_archive_task(tenure, Some(step)),
            Some(PollResult::Failed) => {
                self.counters.failed_uploads += 1;
                self.end_archive_task(tenure, None);
            }
            None => self.archiver.busy.retain(|range| *range != tenure.range),
        }
        self.archiver.polls.remove(&number);
    }

    /// Logs the task's step, or pauses if it has failed.
    fn end_archive_task(&mut self, tenure: TenureId, step: Option<ArchiveStep>) {
        self.free_archiver(tenure.range);
        let Some(step) = step else {
            // The node may have been looking in the wrong place.
            self.archiver.surveys.remove(&tenure.range);
            self.archiver.failed.insert(tenure.range, self.host.uptime);
            self.archiver.next_look = self.host.uptime + PAUSE_AFTER_FAILURE;
            return;
        };
        self.effects.push(ArchiveEffect::Log(tenure, step));
    }

    /// Lets a range begin its next task.
    fn free_archiver(&mut self, range: RangeId) {
        self.archiver.busy.retain(|other| *other != range);
        self.archiver.failed.retain(|it, _| *it != range && self.replicas.get(*it).is_some());
    }

    /// Takes a leaseholder's question about a file. Copies of the question share one reading.
    pub fn verify_file(&mut self, caller: Caller, file: &[u8]) {
        let Ok(file) = wire::decode::<ArchiveFile>(file) else {
            return self.effects.push(ArchiveEffect::Reply(
                caller,
                Err(Rejection::Invalid("file: is malformed".into())),
            ));
        };
        if let Some(callers) = self.archiver.asked.get_mut(&file.id) {
            return callers.push(caller);
        }
        if self.archiver.asked.len() >= MAX_ASKED {
            return self.effects.push(ArchiveEffect::Reply(
                caller,
                Err(Rejection::Archive(ArchiveFault::Unreachable)),
            ));
        }
        self.archiver.asked.insert(file.id, vec![caller]);
        let job = Job::Archive(ArchiveJob::VerifyFile(file.id));
        self.queries.ask(Query::Publish(Arc::new(file)), job);
    }

    fn file_verified(&mut self, id: u64, answer: &Answer) {
        let result = self.is_whole(answer).map(Response::Published).map_err(Rejection::Archive);
        self.counters.failed_uploads += u64::from(*answer == Answer::Published(false));
        for caller in self.archiver.asked.remove(&id).unwrap_or_default() {
            self.effects.push(ArchiveEffect::Reply(caller, result.clone()));
        }
    }

    /// Reads the answer to a [`Query::Publish`], and counts what went wrong.
    fn is_whole(&mut self, answer: &Answer) -> Result<bool, ArchiveFault> {
        match answer {
            Answer::Published(found) => Ok(*found),
            Answer::Repaired => {
                self.counters.failed_uploads += 1;
                self.counters.repaired_files += 1;
                Ok(true)
            }
            failure => Err(self.note_failure(failure)),
        }
    }

    /// An earlier file that is missing stops all uploads, so a scrub soon looks for it.
    fn note_failure(&mut self, answer: &Answer) -> ArchiveFault {
        self.counters.failed_uploads += 1;
        let Answer::ArchiveFailed(fault) = *answer else { return ArchiveFault::Unreachable };
        if fault == ArchiveFault::Damaged {
            let soon = self.host.uptime + MIN_SCRUB_EVERY;
            self.archiver.next_scrub = self.archiver.next_scrub.min(soon);
        }
        fault
    }
}
