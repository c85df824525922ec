//! Starting historical reads, and taking the storage engine's answers and completions.

use tally_storage::{Answer, Query, Urgency};
use tally_txn::{Caller, HistoricalRead, Referral, Reveals};
use tally_types::{
    Key, Overload, RangeId, Rejection,
    testhooks::{Bug, planted, reached},
};

use super::{Node, admission::Admission};
use crate::{
    admission::scans::Dequeued,
    store::{historical_reads::PlannedRead, queries::Job},
};

/// A client's scan that waits for its turn at the engine.
#[derive(Debug)]
pub(super) struct WaitingScan {
    read: Box<PlannedRead>,
    query: Query,
    /// The index up to which the engine must have applied the range's log.
    needs: u64,
}

impl Node {
    /// Reads for a tenure of `range`, which has made sure that the answer is final and applied. The
    /// position may be another replica's by now, or lie in history that has split off.
    pub(super) fn read_for_tenure(
        &mut self,
        range: RangeId,
        caller: Caller,
        historical: HistoricalRead,
    ) {
        let found = match &historical {
            HistoricalRead::Row(row) => self.replicas.find(&row.key, row.at),
            HistoricalRead::Scan(scan) => {
                self.replicas.find(&scan.span.start.key, scan.span.start.at)
            }
        };
        // A row's history can be split between ranges at a timestamp. A strong read can fall below
        // that timestamp, if a faster clock chose it.
        let Some(state) = found.map(|hosted| hosted.replica.state()) else {
            return self.reject(caller, Rejection::Unavailable);
        };
        let needs = match &historical {
            HistoricalRead::Row(row) if state.descriptor.id == range => row.needs,
            _ => state.applied.index,
        };
        self.read_historical(state.descriptor.id, caller, historical, needs);
    }

    /// Queries the engine, once the engine has applied the log of `range` up to the index `needs`.
    pub(super) fn read_historical(
        &mut self,
        range: RangeId,
        caller: Caller,
        historical: HistoricalRead,
        needs: u64,
    ) {
        let hosted = self.replicas.get(range).expect("it was just found");
        let (read, query) = PlannedRead::plan(hosted, caller, historical);
        if !self.start_read(read, query, needs) {
            self.reject(caller, Rejection::Overloaded(Overload::EngineReads));
        }
    }

    /// Returns false if there is no room for the read.
    pub(super) fn start_read(&mut self, read: PlannedRead, query: Query, needs: u64) -> bool {
        if self.queries.reads() >= self.config.limits.engine_reads {
            return false;
        }
        let (origin, read) = (read.caller.origin, Box::new(read));
        let queue = match query.urgency() {
            Urgency::Scan => 0,
            Urgency::Audit => 1,
            _ => {
                self.ask_once_written(read.shape.range, needs, query, Job::Read(read));
                return true;
            }
        };
        let Some(flow) = self.admission.sessions.flow_of(origin) else { return false };
        let scan = WaitingScan { read, query, needs };
        if self.admission.scans[queue].push(self.host.uptime, flow, scan).is_err() {
            return false;
        }
        self.start_scans(queue);
        true
    }

    /// Gives up a read whose range has changed, or cannot be read here.
    fn send_read_elsewhere(&mut self, read: &PlannedRead) {
        match read.part_of_push {
            Some(part) => self.part_scanned(part, None),
            None => self.refer(read.caller, Referral::Redirect, read.shape.range),
        }
    }

    /// Gives the engine the scans whose turn has come.
    fn start_scans(&mut self, queue: usize) {
        while let Some(dequeued) = self.next_scan(queue) {
            match dequeued {
                Dequeued::Refuse(WaitingScan { read, .. }) => match read.part_of_push {
                    Some(part) => self.part_scanned(part, None),
                    None => self.reject(read.caller, Rejection::Overloaded(Overload::EngineReads)),
                },
                Dequeued::Start(flow, WaitingScan { read, .. })
                    if self.replicas.unchanged(read.shape).is_none() =>
                {
                    self.admission.scans[queue].finish(flow);
                    self.send_read_elsewhere(&read);
                }
                Dequeued::Start(flow, WaitingScan { mut read, query, needs }) => {
                    read.scan_queue = Some((queue, flow));
                    self.ask_once_written(read.shape.range, needs, query, Job::Read(read));
                }
            }
        }
    }

    fn next_scan(&mut self, queue: usize) -> Option<Dequeued<WaitingScan>> {
        let Admission { scans, sessions, .. } = &mut self.admission;
        scans[queue]
            .pop(self.host.uptime, |scan| sessions.flow_of(scan.read.caller.origin).is_some())
    }

    /// Asks the engine, once it has applied the log of `range` up to the index `needs`.
    pub(super) fn ask_once_written(&mut self, range: RangeId, needs: u64, query: Query, job: Job) {
        let hosted = self.replicas.get(range).expect("the node has the range");
        if hosted.replica.written(&self.host) >= needs {
            self.queries.ask(query, job);
        } else if hosted.replica.is_unsaved() {
            self.host.out.engine.hurry(range);
            self.queries.ask_after(self.engine.filling(), query, job);
        } else {
            self.queries.ask_after(self.engine.last_cut(), query, job);
        }
    }

    fn finish_read(&mut self, read: PlannedRead, answer: Answer) {
        let caller = read.caller;
        let Some(replica) = self.replicas.unchanged(read.shape) else {
            // The data may have been cleared under the query.
            reached("replica changed under a read");
            return self.send_read_elsewhere(&read);
        };
        if matches!(answer, Answer::Damaged) {
            return self.send_read_elsewhere(&read);
        }
        if let Some(part) = read.part_of_push {
            let response = read.respond(answer, replica.state(), &self.host);
            return self.part_scanned(part, response.ok().map(|(response, _)| response));
        }
        match read.respond(answer, replica.state(), &self.host) {
            Ok((response, _)) if planted(Bug::ReadSkipsCommitWait) => {
                self.reply(caller, Ok(response), Reveals::NOTHING)
            }
            Ok((response, reveals)) => self.reply(caller, Ok(response), Reveals::up_to(reveals)),
            Err(rejection) => self.reject(caller, rejection),
        }
    }

    pub(super) fn answered(&mut self, number: u64, answer: Answer) {
        // A scan that goes on to the archive leaves its place too, since the archive may be down.
        if let Job::Read(read) = self.queries.job_mut(number)
            && let Some((queue, flow)) = read.scan_queue.take()
        {
            self.admission.scans[queue].finish(flow);
            self.start_scans(queue);
        }
        if matches!(answer, Answer::NeedsArchive) {
            return self.queries.waits_for_archive(number);
        }
        match (self.queries.finish(number), answer) {
            (Job::Load(id, key), answer) => {
                self.with(id.range, |replica, host| replica.loaded(id, key, answer, host));
            }
            (Job::Preload(id), page @ Answer::Scanned { .. }) => {
                self.with(id.range, |replica, host| replica.loaded(id, Key::default(), page, host));
            }
            (Job::Preload(id), _) => {
                self.with(id.range, |replica, host| replica.preload_failed(id, host));
            }
            (Job::Read(read), answer) => self.finish_read(*read, answer),
            (Job::Measure(shape), Answer::Size(size))
                if self.replicas.unchanged(shape).is_some() =>
            {
                self.with(shape.range, |replica, _| replica.measured(size));
            }
            (Job::Measure(_), _) => {}
            (Job::Archive(job), answer) => self.archive(|it| it.answered(job, answer)),
            (Job::Stage(from, id, part), answer) => self.staged((from, id), part, &answer),
            (Job::FillGap(from, id), answer) => {
                let (snapshots, context) = &mut self.snapshots_and_context();
                snapshots.receiver.gap_read((from, id), answer, context);
            }
            (Job::OwnCatalog(from, id), answer) => {
                let (snapshots, context) = &mut self.snapshots_and_context();
                snapshots.receiver.catalog_read((from, id), answer, context);
            }
            (Job::Divide(id), answer) => {
                let (snapshots, context) = &mut self.snapshots_and_context();
                snapshots.sender.divided(id, answer, context);
            }
            (Job::Export(id, part), answer) => {
                let (snapshots, context) = &mut self.snapshots_and_context();
                snapshots.sender.exported(id, part, answer, context);
            }
            (Job::MergeData(merge), answer) => {
                let (snapshots, context) = &mut self.snapshots_and_context();
                snapshots.merges.gathered(merge, answer, context);
                self.advance_merges();
            }
        }
    }

    pub(super) fn written(&mut self, batch: u64) {
        self.host.stores.written = self.host.stores.written.max(batch);
        self.engine.written(batch);
        self.queries.written(batch);
        let opening = self.replicas.leaders().filter(|replica| replica.tenure().is_none());
        for range in opening.map(|replica| replica.descriptor().id).collect::<Vec<_>>() {
            self.replicas.touch(range);
        }
    }

    pub(super) fn flushed(&mut self, batch: u64) {
        self.written(batch);
        self.guard.identity.flushed(batch, &mut self.host.out.log);
        self.host.stores.flushed = self.host.stores.flushed.max(batch);
        self.open_installed();
    }

    /// Does what waited for the engine's last flush, or for the log.
    pub(super) fn open_installed(&mut self) {
        for replica in self.stopped.flushed(self.log.last_done, &mut self.host) {
            self.counters.snapshots += 1;
            self.replicas.insert(replica);
            self.replicas.lay_out();
        }
    }
}
