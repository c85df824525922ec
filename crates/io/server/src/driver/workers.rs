//! The threads that touch the disk for the node, or do what would hold it up.
//!
//! | Threads | Work |
//! |---|---|
//! | `log` | Appends to the Raft log, with group commit, and keeps the boot token up to date |
//! | `fetch` | Reads log entries back |
//! | `engine`, `flush` | Write applied changes to the engine, and make them durable |
//! | `query` | Look-ups that commits wait for |
//! | `past` | Historical reads |
//! | `bulk`, `scan`, `audit` | Large queries, at a low priority: the cluster's own, clients' scans, and sums, which are also [paced](super::audit_pace) |
//! | `archive`, `upload` | Whichever queries turn out to need the [archive](super::archive) |
//! | `placement` | Rounds of placement, while the node leads the directory |
//!
//! Their queues have no bound of their own, because the node must never block on a queue. The
//! node's admission control bounds them, by taking no more work when the disk falls behind. The
//! bytes of their answers are bounded by [`Transit`].

use std::{iter, mem, sync::Arc};

use tally_node::{BootToken, EngineBatch, Fetch, Input, LogBatch, PlacementRound};
use tally_storage::{Answer, Engine, Error, Log, Query, Urgency};

use super::{archive::ArchiveQueues, audit_pace::AuditPace, timed, work_queue::WorkQueue};
use crate::{
    Config, boot_token::TokenFile, inbox::Inbox, process::spawn, store::Store, transit::Transit,
};

/// However few cores there are: on a large store these threads mostly wait for the disk. Only the smallest
/// nodes have fewer, since the allocator keeps pages for each.
const LOOK_UP_THREADS: usize = 8;
/// Bulk queries run at this niceness, to yield the processor to commits.
const BULK_NICENESS: i32 = 10;

/// A thread passes its answers on once they have this many bytes, and then waits for room.
const MAX_GATHERED_BYTES: usize = 128 << 10;

type Queries = Vec<(u64, Query)>;

pub struct Workers {
    log: WorkQueue<(LogBatch, BootToken)>,
    fetches: WorkQueue<Fetch>,
    engine: WorkQueue<Vec<EngineBatch>>,
    queries: WorkQueue<Queries>,
    placement: WorkQueue<Box<PlacementRound>>,
}

/// Where queries go that commits do not wait for.
#[derive(Clone)]
struct BackgroundQueues {
    historical: WorkQueue<Queries>,
    bulk: WorkQueue<Queries>,
    scans: WorkQueue<Queries>,
    audits: WorkQueue<Queries>,
}

/// What each of the threads holds.
#[derive(Clone)]
struct Worker {
    store: Arc<Store>,
    inbox: Arc<Inbox>,
    transit: Arc<Transit>,
    archive: ArchiveQueues,
}

impl Workers {
    pub fn start(
        store: Arc<Store>,
        boot_token: Option<TokenFile>,
        inbox: Arc<Inbox>,
        transit: Arc<Transit>,
        config: &Config,
    ) -> Self {
        let cores = usize::from(config.member().cores);
        let (log, log_queue) = WorkQueue::pair();
        let (fetches, fetch_queue) = WorkQueue::pair();
        let (engine, engine_queue) = WorkQueue::pair();
        let (flush, flush_queue) = WorkQueue::pair();
        let (placement, rounds) = WorkQueue::pair();
        let [look_ups, historical, bulk, scans, audits] = [64, 8, 1, 1, 1].map(Pool::new);

        let background = BackgroundQueues {
            historical: historical.queue.clone(),
            bulk: bulk.queue.clone(),
            scans: scans.queue.clone(),
            audits: audits.queue.clone(),
        };

        let archive = ArchiveQueues::start(config, &store, &inbox, &transit);
        let worker = Worker { store, inbox, transit, archive };
        worker.spawn("log", move |worker| worker.write_log(&log_queue, boot_token.as_ref()));
        worker.spawn("engine", move |worker| worker.write_engine(&engine_queue, &flush));
        worker.spawn("flush", move |worker| worker.flush_engine(&flush_queue));
        worker.spawn("placement", move |worker| worker.run_placement(&rounds));
        for _ in 0..(cores / 4).clamp(1, 4) {
            let queue = fetch_queue.clone();
            worker.spawn("fetch", move |worker| worker.read_log(&queue));
        }
        for _ in 0..config.tapered(2, LOOK_UP_THREADS) {
            let (look_ups, background) = (look_ups.clone(), background.clone());
            worker.spawn("query", move |worker| worker.answer_look_ups(&look_ups, &background));
        }
        let pace = Arc::new(AuditPace::new(cores));
        for thread in 0..(cores / 2).clamp(1, 8) {
            let (audits, pace) = (audits.clone(), Arc::clone(&pace));
            worker.spawn("audit", move |worker| {
                lower_priority();
                audits.batches().for_each(|queries| pace.run(thread, || worker.answer(queries)));
            });
        }
        for _ in 0..(cores / 2).clamp(2, 8) {
            let (historical, bulk, scans) = (historical.clone(), bulk.clone(), scans.clone());
            worker
                .spawn("past", move |worker| historical.batches().for_each(|it| worker.answer(it)));
            worker.spawn("bulk", move |worker| worker.answer_bulk(&bulk));
            worker.spawn("scan", move |worker| worker.answer_bulk(&scans));
        }
        crate::packing::start();
        Self { log, fetches, engine, queries: look_ups.queue, placement }
    }

    pub fn place(&self, round: Box<PlacementRound>) {
        self.placement.push(round);
    }

    /// Queues a batch for the log.
    pub fn write(&self, batch: LogBatch, token: BootToken) {
        self.log.push((batch, token));
    }

    /// Queues the other work of one turn, without looking inside it.
    pub fn submit(&self, fetches: Vec<Fetch>, engine: Vec<EngineBatch>, queries: Queries) {
        if !queries.is_empty() {
            self.queries.push(queries);
        }
        fetches.into_iter().for_each(|fetch| self.fetches.push(fetch));
        if !engine.is_empty() {
            self.engine.push(engine);
        }
    }
}

/// Lowers the priority of the calling thread. On Linux, other threads keep theirs.
pub fn lower_priority() {
    if let Err(error) = rustix::process::nice(BULK_NICENESS) {
        tracing::warn!(%error, "audits will compete with commits for the processor");
    }
}

impl Worker {
    fn spawn(&self, name: &str, work: impl FnOnce(Self) + Send + 'static) {
        let worker = self.clone();
        spawn(name, move || work(worker));
    }

    /// Group commit: all the batches that arrived during one sync share the next write and sync.
    fn write_log(&self, queue: &WorkQueue<(LogBatch, BootToken)>, file: Option<&TokenFile>) {
        for (mut group, mut token) in queue.iter() {
            for (batch, newer) in queue.try_iter() {
                (group.number, token) = (batch.number, newer);
                group.writes.extend(batch.writes);
                group.sync |= batch.sync;
            }
            self.store.or_stop(timed("log write", || self.store.write(&group.writes, group.sync)));
            if let Some(file) = file.filter(|_| group.sync) {
                self.store.or_stop(file.write(token).map_err(|it| Error::Io(it.to_string())));
            }
            self.inbox.post(Input::Logged(group.number));
        }
    }

    fn read_log(&self, queue: &WorkQueue<Fetch>) {
        for fetch in queue.iter() {
            self.inbox.post(Input::Fetched(fetch, self.store.fetch(fetch)));
        }
    }

    fn write_engine(&self, queue: &WorkQueue<Vec<EngineBatch>>, flush: &WorkQueue<u64>) {
        for batch in queue.iter().flatten() {
            self.store.or_stop(self.store.engine().write(&batch.writes));
            self.store.report_damage(&self.inbox);
            self.inbox.post(Input::Written(batch.number));
            if batch.flush {
                flush.push(batch.number);
            }
        }
    }

    fn flush_engine(&self, queue: &WorkQueue<u64>) {
        for first in queue.iter() {
            let number = iter::once(first).chain(queue.try_iter()).fold(0, u64::max);
            self.store.or_stop(self.store.flush_engine());
            self.inbox.post(Input::Flushed(number));
        }
    }

    fn run_placement(&self, rounds: &WorkQueue<Box<PlacementRound>>) {
        for round in rounds.iter() {
            self.inbox.post(Input::Placed(Box::new(round.run())));
        }
    }

    /// All queries come here first, so that the node has only one thread to wake.
    fn answer_look_ups(&self, look_ups: &Pool, background: &BackgroundQueues) {
        for mut queries in look_ups.batches() {
            let mut historical = Vec::new();
            for (number, query) in queries.extract_if(.., |it| it.1.urgency() != Urgency::LookUp) {
                match query.urgency() {
                    Urgency::LookUp => unreachable!("those were left"),
                    Urgency::Past => historical.push((number, query)),
                    Urgency::Bulk => background.bulk.push(vec![(number, query)]),
                    Urgency::Scan => background.scans.push(vec![(number, query)]),
                    Urgency::Audit => background.audits.push(vec![(number, query)]),
                }
            }
            if !historical.is_empty() {
                background.historical.push(historical);
            }
            let rows = queries
                .iter()
                .filter_map(|it| if let Query::Head(key) = &it.1 { Some(key) } else { None });
            if let rows @ [_, _, ..] = &Vec::from_iter(rows)[..] {
                self.store.engine().prefetch_heads(rows);
            }
            timed("look-up", || self.answer(queries));
        }
    }

    fn answer_bulk(&self, bulk: &Pool) {
        lower_priority();
        bulk.batches().for_each(|queries| self.answer(queries));
    }

    fn answer(&self, queries: Queries) {
        let run =
            |query: &_| self.store.answer_or_stop(self.store.engine().query(query), &self.inbox);
        let archived = answer_all(queries, run, &self.transit, &self.inbox);
        // Only now, so that the node hears of each query's wait before it hears the answer.
        for (number, query) in archived {
            if let Some(failure) = self.archive.submit(number, query) {
                self.inbox.post(Input::Answers(vec![(number, failure)]));
            }
        }
    }
}

/// Posts what `run` answers to each query, as fast as `transit` has room. Returns the queries that
/// need the archive.
pub fn answer_all(
    queries: Queries,
    mut run: impl FnMut(&Query) -> Answer,
    transit: &Arc<Transit>,
    inbox: &Inbox,
) -> Queries {
    let (mut answers, mut bytes) = (Vec::with_capacity(queries.len()), 0);
    let mut archived = Vec::new();
    for (number, query) in queries {
        if answers.is_empty() {
            transit.wait_for_room(query.urgency());
        }
        let answer = crate::api::digest::finish(&query, run(&query));
        bytes += answer.bytes_read();
        archived.extend(matches!(answer, Answer::NeedsArchive).then_some((number, query)));
        answers.push((number, answer));
        if bytes >= MAX_GATHERED_BYTES {
            inbox.post_answers(mem::take(&mut answers), transit.charge(mem::take(&mut bytes)));
        }
    }
    if !answers.is_empty() {
        inbox.post_answers(answers, transit.charge(bytes));
    }
    archived
}

/// The queue of some threads that answer queries.
#[derive(Clone)]
struct Pool {
    queue: WorkQueue<Queries>,
    /// A thread takes no more queries than this at once, and leaves the rest for the other threads.
    max_batch: usize,
}

impl Pool {
    fn new(max_batch: usize) -> Self {
        Self { queue: WorkQueue::new(), max_batch }
    }

    fn batches(&self) -> impl Iterator<Item = Queries> {
        self.queue.iter().map(|mut queries| {
            while queries.len() < self.max_batch
                && let Some(more) = self.queue.try_pop()
            {
                queries.extend(more);
            }
            while queries.len() > self.max_batch {
                self.queue.push(queries.split_off(queries.len() / 2));
            }
            queries
        })
    }
}

#[cfg(test)]
mod tests {
    use std::{thread, time::Duration};

    use tally_types::{Head, Key, Row, Timestamp, Value};

    use super::*;
    use crate::inbox::Batch;

    const VALUE_BYTES: usize = 64 << 10;
    const READS: usize = 4096;

    fn largest(_: &Query) -> Answer {
        let row = Row::new(Value::new(&[0; VALUE_BYTES]), 0, 0);
        Answer::Head(Head { written: Timestamp::ZERO, row: Some(row) })
    }

    /// The node here keeps all that it is given until the engine has nothing more for it. The timeout
    /// only ends such a turn, and no result depends on its length.
    #[test]
    fn the_answers_on_their_way_from_the_engine_fit_the_budget_and_look_ups_pass_them() {
        let budget = Config { memory_mib: 256, ..Config::default() }.budgets().transit;
        let (transit, inbox) = (Transit::new(budget.clone()), Arc::new(Inbox::new()));
        let read = Query::HeadAt { key: Key::new(b"large"), at: Timestamp::MAX };
        thread::spawn({
            let (transit, inbox) = (transit.clone(), inbox.clone());
            move || answer_all(vec![(0, read); READS], largest, &transit, &inbox)
        });
        let mut left = READS * VALUE_BYTES;
        while left > 0 {
            let (mut turn, mut held) = (Vec::new(), 0);
            while turn.last().is_none_or(|batch: &Batch| !batch.inputs.is_empty()) {
                let mut batch = Batch::default();
                inbox.take(&mut batch, Duration::from_millis(10));
                for input in &batch.inputs {
                    let Input::Answers(answers) = input else { unreachable!() };
                    held += answers.iter().map(|(_, answer)| answer.bytes_read()).sum::<usize>();
                }
                turn.push(batch);
                assert!(
                    held <= budget.limit() / 2 + MAX_GATHERED_BYTES,
                    "{held} bytes are on their way"
                );
            }
            let look_up = vec![(0, Query::Head(Key::new(b"account")))];
            answer_all(look_up, largest, &transit, &Inbox::new());
            left -= held;
        }
    }
}
