//! What `/metrics` shows: the gateway's requests, and the node's [`Status`] when it is scraped.
//!
//! The node's thread counts in plain integers of its own, and hands out a copy when asked. All
//! formatting happens here, on another thread. `docs/operators/monitoring.md` explains each metric.

mod page;
mod process;
mod space;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant, SystemTime},
};

use prometheus::{HistogramOpts, HistogramVec, IntCounterVec, Opts, local::LocalHistogram};
use tally_client::Error;
use tally_node::Status;
use tally_security::Identity;
use tally_types::{Fullness, Histogram, Now, PeerTiming, Stage, Timestamp};

use self::{page::Page, space::SpaceWatch};
use crate::{
    Config,
    driver::archive::{FAILED_READS, READS},
    overloads,
    proto::Problem,
};

pub struct Metrics {
    latency: HistogramVec,
    problems: IntCounterVec,
    space: SpaceWatch,
    identity: [(&'static str, String); 4],
    epsilon_limit: Duration,
    certificate: Option<Identity>,
    /// The timestamp of the newest complete backup, or zero.
    pub newest_backup: Arc<AtomicU64>,
}

/// Latencies that join the [`Metrics`] when this is dropped. Other threads write those too, so each
/// write to them is slow.
pub struct BatchCounts<'a> {
    metrics: &'a Metrics,
    latencies: Vec<(&'static str, LocalHistogram)>,
}

impl BatchCounts<'_> {
    /// As [`Metrics::count`].
    pub fn count(&mut self, operation: &'static str, took: Duration, problem: Option<&Problem>) {
        let place =
            self.latencies.iter().position(|(it, _)| *it == operation).unwrap_or_else(|| {
                let latency = self.metrics.latency.with_label_values(&[operation]).local();
                self.latencies.push((operation, latency));
                self.latencies.len() - 1
            });
        self.latencies[place].1.observe(took.as_secs_f64());
        problem.iter().for_each(|problem| self.metrics.blame(operation, &problem.code, 1));
    }
}

/// The node at one moment.
#[derive(Debug)]
pub struct Reading {
    /// `None` until the node has started.
    pub status: Option<Status>,
    pub now: Now,
    pub sessions: usize,
    /// What `/readyz` would say.
    pub ready: bool,
    pub tokens_age: Option<Duration>,
    /// Until the first token expires.
    pub token_left: Option<Duration>,
    /// Each time server, and whether it answered its last request.
    pub time_sources: Vec<(String, bool)>,
}

/// A request that has no answer yet. It is dropped if its client hangs up.
struct UnderWay<'a> {
    metrics: &'a Metrics,
    operation: &'static str,
    items: usize,
    start: Instant,
}

impl UnderWay<'_> {
    /// Returns how long the answer took.
    fn end(mut self) -> Duration {
        self.items = 0;
        self.start.elapsed()
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        if self.items > 0 {
            self.metrics.time(self.operation, self.start.elapsed(), self.items);
            self.metrics.blame(self.operation, Error::OutcomeUnknown.code(), self.items);
        }
    }
}

impl Metrics {
    pub fn new(config: &Config, identity: Option<&Identity>) -> Self {
        let latency = HistogramOpts::new("tallydb_request_seconds", "The gateway's requests.")
            .buckets(Histogram::bounds().map(|top| top.as_secs_f64()).collect());
        let problems = Opts::new("tallydb_request_problems_total", "Those that failed.");
        Self {
            latency: HistogramVec::new(latency, &["operation"]).expect("its names are valid"),
            problems: IntCounterVec::new(problems, &["operation", "code"]).expect("so are these"),
            space: SpaceWatch::start(config.data_dir.clone()),
            identity: [
                ("cluster", config.cluster.clone()),
                ("node", config.id.to_string()),
                ("version", env!("CARGO_PKG_VERSION").into()),
                ("zone", config.zone.to_string()),
            ],
            epsilon_limit: config.epsilon_limit,
            certificate: identity.cloned(),
            newest_backup: Arc::default(),
        }
    }

    /// Times a request, and counts it if it fails, or if its client hangs up.
    pub async fn observe<T>(
        &self,
        operation: &'static str,
        request: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        let under_way = UnderWay { metrics: self, operation, items: 1, start: Instant::now() };
        let result = request.await;
        self.count(operation, under_way.end(), result.as_ref().err());
        result
    }

    /// The same for a batch, each of whose `items` counts as a request.
    pub async fn observe_batch<T>(
        &self,
        operation: &'static str,
        items: usize,
        batch: impl Future<Output = Result<Vec<Result<T, Problem>>, Problem>>,
    ) -> Result<Vec<Result<T, Problem>>, Problem> {
        let items = items.max(1);
        let under_way = UnderWay { metrics: self, operation, items, start: Instant::now() };
        let result = batch.await;
        self.time(operation, under_way.end(), items);
        match &result {
            Err(problem) => self.blame(operation, &problem.code, items),
            Ok(results) => {
                for problem in results.iter().filter_map(|it| it.as_ref().err()) {
                    // One that waits behind an invalid item names it, and is no failure of the cluster's.
                    let is_held_up =
                        problem.code == Error::Unavailable.code() && problem.field.is_some();
                    self.blame(operation, if is_held_up { "invalid" } else { &problem.code }, 1);
                }
            }
        }
        result
    }

    fn time(&self, operation: &'static str, took: Duration, requests: usize) {
        let latency = self.latency.with_label_values(&[operation]).local();
        (0..requests).for_each(|_| latency.observe(took.as_secs_f64()));
        latency.flush();
    }

    fn blame(&self, operation: &'static str, code: &str, requests: usize) {
        self.problems.with_label_values(&[operation, code]).inc_by(requests as u64);
    }

    /// Counts a request that has ended.
    pub fn count(&self, operation: &'static str, took: Duration, problem: Option<&Problem>) {
        self.latency.with_label_values(&[operation]).observe(took.as_secs_f64());
        problem.iter().for_each(|problem| self.blame(operation, &problem.code, 1));
    }

    /// For counting many requests at once.
    pub fn batch(&self) -> BatchCounts<'_> {
        BatchCounts { metrics: self, latencies: Vec::new() }
    }

    pub fn render(&self, reading: Reading) -> String {
        let Reading { status, now, sessions, ready, tokens_age, token_left, time_sources } =
            reading;
        let mut page = Page::default();
        page.info("info", "Who this node is.", &self.identity);
        let fit = status.as_ref().is_some_and(|status| status.fit);
        page.gauge("ready", "Whether the node is caught up and serving.", ready.into());
        page.gauge("fit", "Whether it would take a lease.", fit.into());
        page.gauge("sessions", "Routing clients and gateways connected.", sessions as f64);
        let left =
            self.certificate.as_ref().map(|it| it.expires().duration_since(SystemTime::now()));
        let left = left.map_or(f64::INFINITY, |left| left.unwrap_or_default().as_secs_f64());
        page.gauge("certificate_left_seconds", "Until its certificate expires.", left);
        let age = tokens_age.map_or(f64::INFINITY, |age| age.as_secs_f64());
        page.gauge("tokens_age_seconds", "Since it last read the list of tokens.", age);
        let left = token_left.map_or(f64::INFINITY, |left| left.as_secs_f64());
        page.gauge("token_left_seconds", "Until the first token expires.", left);
        self.clock(&mut page, now);
        let sources = time_sources.iter().map(|(name, is_up)| (&**name, (*is_up).into()));
        page.gauges("time_source_up", "Whether a time server answers.", "source", sources);
        // Without /proc there are none.
        _ = process::show(&mut page);
        self.backup(&mut page, now);
        self.space.show(&mut page);
        page.counters("overloads", "Refusals for overload.", "reason", overloads::totals().iter());
        // Zeros from a node that is too busy to answer would look like a restart.
        if let Some(status) = &status {
            quarantine(&mut page, status);
            lanes(&mut page, status);
            calls(&mut page, status);
            ranges(&mut page, status);
            disk(&mut page, status);
            archive(&mut page, status);
            let lag = status.standby_lag.unwrap_or_default().as_secs_f64();
            page.gauge("standby_lag_seconds", "The age of a standby's books, or else zero.", lag);
        }
        page.collect(&self.latency);
        page.collect(&self.problems);
        page.finish()
    }

    fn backup(&self, page: &mut Page, now: Now) {
        let age = match (Timestamp(self.newest_backup.load(Relaxed)), now.interval) {
            (Timestamp::ZERO, _) | (_, None) => f64::INFINITY,
            (backup, Some(clock)) => (clock.latest - backup).as_secs_f64(),
        };
        page.gauge("backup_age_seconds", "Since the moment of the newest complete backup.", age);
    }

    fn clock(&self, page: &mut Page, now: Now) {
        let epsilon = now.interval.map_or(f64::INFINITY, |clock| clock.epsilon().as_secs_f64());
        let offset = tally_clock::offset(now).map_or(f64::NAN, |nanos| nanos as f64 / 1e9);
        let limit = self.epsilon_limit.as_secs_f64();
        page.gauge("clock_epsilon_seconds", "Half the width of its clock's interval.", epsilon);
        page.gauge("clock_epsilon_limit_seconds", "Beyond this it refuses to serve.", limit);
        page.gauge("clock_offset_seconds", "The interval's middle, less system time.", offset);
    }
}

fn quarantine(page: &mut Page, status: &Status) {
    let quarantined = status.clock_quarantined.into();
    page.gauge(
        "clock_quarantined",
        "Whether it waits for peers to agree with its clock.",
        quarantined,
    );
    let behind = status.clock_behind.into();
    page.gauge("clock_behind", "Whether it has yet to pass timestamps that are in use.", behind);
    page.counter("clock_steps", "Steps of its time sources.", status.counters.clock_steps);
}

fn lanes(page: &mut Page, status: &Status) {
    let free = status.free_lanes.map_or(f64::NAN, f64::from);
    page.gauge("free_timestamp_lanes", "Lanes of timestamps that no store holds.", free);
    let lacks = status.lacks_lane.into();
    page.gauge("awaiting_timestamp_lane", "Whether it takes no writes, for lack of a lane.", lacks);
}

fn calls(page: &mut Page, Status { counters, timings, in_commit_wait, .. }: &Status) {
    page.counter("commits", "Commit requests taken.", counters.commits);
    page.counter("outcomes", "Outcomes given out, repeats included.", counters.outcomes);
    page.counter("reads", "Read requests taken.", counters.reads);
    page.counter("redirects", "Calls sent elsewhere.", counters.redirects);
    page.counter("relayed_calls", "Calls passed on to a leaseholder.", counters.relayed);
    page.counter("lookups", "Look-ups answered as the directory.", counters.lookups);
    page.gauge("gated_replies", "Replies in commit wait.", *in_commit_wait as f64);
    page.histogram("commit_seconds", "A sample of commits, after the queue.", &timings.commits);
    let stages = Stage::ALL.map(|stage| (stage.name(), timings.stage(stage)));
    page.histograms("commit_stage_seconds", "The parts of a commit's time.", "stage", &stages);
    page.histogram("turn_seconds", "Turns of the thread that holds all state.", &timings.turns);
}

fn ranges(page: &mut Page, status: &Status) {
    for (name, help, count) in [
        ("replicas", "Replicas that it holds.", status.replicas),
        ("unconfirmed_replicas", "Those yet to catch up.", status.unconfirmed),
        ("leaderless_replicas", "Those that hear from no leader.", status.leaderless),
        ("stalled_replicas", "Those that have a leader, and commit nothing.", status.stalled),
        ("damaged_replicas", "Those that cannot read all of their data.", status.damaged),
        (
            "stuck_merge_replicas",
            "Those that have long been closed for a merge.",
            status.stuck_merges,
        ),
        ("leases", "Ranges that it leads.", status.leases),
        ("moving_ranges", "Those that are changing their members.", status.moving),
    ] {
        page.gauge(name, help, count as f64);
    }
    let (lag, counters) = (status.safe_time_lag.as_secs_f64(), status.counters);
    page.gauge("safe_time_lag_seconds", "The age of its oldest safe time.", lag);
    let lease = status.lease_duration.as_secs_f64();
    page.gauge("lease_duration_seconds", "How far ahead it asks for its leases to reach.", lease);
    page.set(
        "broken_link",
        "Peers that it reaches only by a detour.",
        "peer",
        &status.broken_links,
    );
    let verdict = [("verdict", status.suitability.name().to_owned())];
    page.info("suitability", "How good a place for leases it is judged to be.", &verdict);
    let quorum = PeerTiming::quorum_time(&status.peers).map_or(f64::NAN, |it| it.as_secs_f64());
    page.gauge("quorum_round_trip_seconds", "How soon a majority can answer it.", quorum);
    for (name, help, count) in [
        ("leases_opened", "Times that it began to serve a range.", counters.leases_opened),
        ("leases_lost", "Leases that ended without a hand-over.", counters.leases_lost),
        ("splits", "Splits applied.", counters.splits),
        ("merges", "Merges applied.", counters.merges),
        ("snapshots", "Replicas that arrived as a snapshot.", counters.snapshots),
        ("snapshot_sent_bytes", "Data sent in snapshots.", counters.snapshot_bytes),
    ] {
        page.counter(name, help, count);
    }
    let help = "Changes that it asked of ranges, as the directory.";
    page.counters("range_changes", help, "cause", counters.changes.iter());
}

fn disk(page: &mut Page, status: &Status) {
    let (stalled, backlog) = (status.log_stalled.as_secs_f64(), status.engine_backlog as f64);
    page.histogram("log_write_seconds", "Writes to the log, with any sync.", &status.timings.log);
    page.gauge("log_stall_seconds", "The age of the oldest unfinished one.", stalled);
    page.gauge("engine_backlog_bytes", "Applied, and waiting for the engine.", backlog);
    let (is_full, ranges) = (status.fullness != Fullness::Roomy, status.full_ranges as f64);
    page.gauge("disk_full", "Whether it has only its reserve left.", f64::from(u8::from(is_full)));
    page.gauge("disk_full_ranges", "Those that it leads, and that refuse new writes.", ranges);
    if let Some(room) = status.room {
        let share = room.spare() as f64 / room.capacity as f64;
        page.gauge("disk_room_ratio", "What its fullest volume has besides the reserve.", share);
        page.gauge("disk_reserve_bytes", "The size of that reserve.", room.reserve as f64);
        let left = room.free.min(room.reserve) as f64;
        page.gauge("disk_reserve_left_bytes", "What is left of it.", left);
    }
}

fn archive(page: &mut Page, Status { archive_lag, unnamed_files, counters, .. }: &Status) {
    let lag = archive_lag.as_secs_f64();
    page.gauge("archive_lag_seconds", "How long history that it leads has been due to go.", lag);
    let unnamed = *unnamed_files as f64;
    page.gauge("archive_unnamed_files", "Files that no log names, which stop archiving.", unnamed);
    for (name, help, count) in [
        ("archive_uploaded_bytes", "Files uploaded and verified.", counters.uploaded_bytes),
        ("archive_failed_uploads", "Failures to store or verify one.", counters.failed_uploads),
        ("archive_repaired_files", "Bad files that it uploaded again.", counters.repaired_files),
        ("archive_reads", "Reads that needed the archive.", READS.load(Relaxed)),
        ("archive_failed_reads", "Those that it failed.", FAILED_READS.load(Relaxed)),
    ] {
        page.counter(name, help, count);
    }
}
