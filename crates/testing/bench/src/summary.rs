//! What a run reports.

use std::{borrow::Cow, collections::BTreeMap, fmt, time::Duration};

use serde::Serialize;
use tally_checker::Report;
use tally_client::Counters;

use crate::{
    Args, FeedFigures, HistoryKind, IdFormat, Second, Usage, Via, Workload,
    run::{Measured, Share},
};

/// A run's figures. Counts and latencies are of the requests that were due after the warm-up.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the fields that need a comment have one")]
pub struct Summary {
    /// Absent for a trace.
    pub workload: Option<Workload>,
    /// Absent for a trace.
    pub ids: Option<IdFormat>,
    pub via: Via,
    pub seed: u64,
    pub accounts: u64,
    /// At the end of the run, with the directory's.
    pub ranges: usize,
    pub machines: u16,
    pub threads: usize,
    pub clients: usize,
    /// When the load began, roughly, as a timestamp.
    pub started: u64,
    pub warmup_seconds: u32,
    /// From the end of the warm-up until the last request was due, or the last outcome came.
    pub seconds: f64,
    pub setup_seconds: f64,
    pub check_seconds: f64,

    /// Distinct transfers. Sending an id again adds to none of these three.
    pub committed: u64,
    pub declined: u64,
    /// Transfers that got no outcome in time, even if they turned out to have committed.
    pub failed: u64,
    /// The same, by error code. `unsent` means that this program could not keep up.
    pub failures: BTreeMap<Cow<'static, str>, u64>,
    /// Transfers whose id other legs had taken first. That is an answer, and no failure.
    pub conflicts: u64,
    pub committed_per_second: f64,
    /// Of commits and declines, from when they were due.
    pub commit_min_ms: f64,
    pub commit_p50_ms: f64,
    pub commit_p99_ms: f64,
    pub commit_p999_ms: f64,
    pub commit_max_ms: f64,
    /// Balance reads, statements and look-ups that were answered.
    pub reads: u64,
    pub reads_failed: u64,
    pub read_p50_ms: f64,
    pub read_p99_ms: f64,
    pub read_max_ms: f64,
    pub audits: u64,
    pub audits_failed: u64,
    pub audit_p50_ms: f64,
    pub audit_max_ms: f64,
    /// The `history` workload's requests about the past. They count in none of the figures above.
    pub history: BTreeMap<HistoryKind, HistoryFigures>,
    /// Absent without `--feed`.
    pub feed: Option<FeedFigures>,

    /// These six cover the warm-up too, and each client's first search for its routes.
    pub redirects: u64,
    pub probes: u64,
    pub lookups: u64,
    pub resends: u64,
    pub pings: u64,
    pub most_redirects_per_client: u64,
    /// Each node of a lab, in order; empty for any other cluster.
    pub servers: Vec<Usage>,
    pub server_cpu_seconds: f64,
    /// Bytes that each replica wrote to its disk for a transfer, with the log. Absent without a lab,
    /// or without transfers.
    pub written_bytes_per_transfer: Option<f64>,
    /// Bytes by which each replica's storage engine grew for a transfer. Absent likewise.
    pub kept_bytes_per_transfer: Option<f64>,
    /// This program on all its machines, without its set-up and its check.
    pub bench: Usage,

    /// The most that one machine was unsure of the history's clock. Real-time order is not judged
    /// between requests that are closer than their errors.
    pub clock_error_ms: f64,
    /// Every answer was checked, and was right.
    pub verified: bool,
    /// Why not.
    pub problems: Vec<String>,
    #[serde(rename = "checked", serialize_with = "counts")]
    pub report: Report,
    pub timeline: Vec<Second>,
}

/// The figures of one kind of request about the past.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs, reason = "as in `Summary`")]
pub struct HistoryFigures {
    pub answered: u64,
    pub failed: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

fn counts<S: serde::Serializer>(report: &Report, serializer: S) -> Result<S::Ok, S::Error> {
    report.counts.serialize(serializer)
}

impl Measured {
    /// What stands in the way of a verdict, apart from the history itself.
    fn obstacles(&self) -> impl Iterator<Item = String> {
        let count = self.share.findings.unintelligible;
        let garbled = (count > 0).then(|| format!("{count} answers could not be understood"));
        let unfed = self.feed.iter().filter_map(|feed| feed.as_ref().err());
        self.unclosed.iter().chain(unfed).map(|error| format!("{error:#}")).chain(garbled)
    }
}

impl Summary {
    pub(crate) fn new(args: &Args, run: Measured, report: Report, checking: Duration) -> Self {
        let Share { measurements, findings, bench, servers } = &run.share;
        let total = &measurements.total;
        let seconds =
            run.length.max(measurements.last_outcome).saturating_sub(args.warmup()).as_secs_f64();
        let (counters, mut sum) = (&findings.counters, Counters::default());
        counters.iter().for_each(|client| sum += *client);
        let unsettled = report.counts.unsettled;
        let problems = run.obstacles().chain(report.violations.iter().map(ToString::to_string));
        let problems =
            problems.chain((unsettled > 0).then(|| format!("{unsettled} outcomes are unknown")));
        let history = total.history.iter().map(|(kind, (latencies, failed))| {
            let [p50_ms, p99_ms, max_ms] = [0.5, 0.99, 1.0].map(|quantile| latencies.ms(quantile));
            let (answered, failed) = (latencies.count(), *failed);
            (*kind, HistoryFigures { answered, failed, p50_ms, p99_ms, max_ms })
        });
        let copies = (total.committed + total.declined) as f64 * run.replicas as f64;
        let per_copy = |bytes: fn(&Usage) -> f64| {
            let is_known = copies > 0.0 && !servers.is_empty();
            is_known.then(|| servers.iter().map(bytes).sum::<f64>() / copies)
        };
        Self {
            workload: args.trace.is_none().then_some(args.workload),
            ids: args.trace.is_none().then_some(args.ids),
            via: args.via,
            seed: run.seed,
            accounts: run.accounts,
            ranges: run.ranges,
            machines: args.machines,
            threads: run.threads,
            clients: counters.len(),
            started: run.started.0,
            warmup_seconds: args.warmup,
            seconds,
            setup_seconds: run.setup.as_secs_f64(),
            check_seconds: checking.as_secs_f64(),
            committed: total.committed,
            declined: total.declined,
            failed: total.failed(),
            failures: total.failures.clone(),
            conflicts: total.conflicts,
            committed_per_second: total.committed as f64 / seconds.max(1e-3),
            commit_min_ms: total.commits.min_ms(),
            commit_p50_ms: total.commits.ms(0.5),
            commit_p99_ms: total.commits.ms(0.99),
            commit_p999_ms: total.commits.ms(0.999),
            commit_max_ms: total.commits.ms(1.0),
            reads: total.reads.count(),
            reads_failed: total.reads_failed,
            read_p50_ms: total.reads.ms(0.5),
            read_p99_ms: total.reads.ms(0.99),
            read_max_ms: total.reads.ms(1.0),
            audits: total.audits.count(),
            audits_failed: total.audits_failed,
            audit_p50_ms: total.audits.ms(0.5),
            audit_max_ms: total.audits.ms(1.0),
            history: history.collect(),
            feed: run.feed.iter().flatten().next().copied(),
            redirects: sum.redirects,
            probes: sum.probes,
            lookups: sum.lookups,
            resends: sum.resends,
            pings: sum.pings,
            most_redirects_per_client: counters.iter().map(|it| it.redirects).max().unwrap_or(0),
            server_cpu_seconds: servers.iter().map(|node| node.cpu_seconds).sum(),
            written_bytes_per_transfer: per_copy(|node| node.written_bytes as f64),
            kept_bytes_per_transfer: per_copy(|node| node.engine_growth_bytes as f64),
            servers: servers.clone(),
            bench: *bench,
            clock_error_ms: findings.clock_error.as_secs_f64() * 1e3,
            verified: report.passed() && run.obstacles().next().is_none(),
            problems: problems.collect(),
            timeline: measurements.timeline(),
            report,
        }
    }

    fn write_costs(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let transfers = (self.committed + self.declined) as f64;
        let micros = |cpu: f64, count: f64| cpu * 1e6 / count.max(1.0);
        if let Some(peak) = self.servers.iter().map(|node| node.peak_rss_mib).max() {
            let cpu = self.server_cpu_seconds;
            let (count, unit) =
                if transfers > 0.0 { (transfers, "transfer") } else { (self.reads as f64, "read") };
            let (cores, each) = (cpu / self.seconds, micros(cpu, count));
            writeln!(
                f,
                "servers    {cores:.1} cores, {each:.1} µs per {unit} all told; {peak} MiB at most"
            )?;
        }
        if let Some((written, kept)) =
            self.written_bytes_per_transfer.zip(self.kept_bytes_per_transfer)
        {
            writeln!(
                f,
                "disks      {written:.0} bytes written, {kept:.0} kept, per transfer and replica"
            )?;
        }
        let Usage { cpu_seconds: cpu, peak_rss_mib: peak, .. } = self.bench;
        let requests = transfers + (self.failed + self.reads + self.reads_failed) as f64;
        let (cores, each) = (cpu / self.seconds, micros(cpu, requests));
        writeln!(f, "generator  {cores:.1} cores, {each:.1} µs per request; {peak} MiB")
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { seconds, accounts, ranges, seed, committed, declined, failed, .. } = self;
        write!(
            f,
            "run        {seconds:.1} s on {accounts} accounts in {ranges} ranges, seed {seed}"
        )?;
        if self.warmup_seconds > 0 {
            write!(f, ", after {} s of warm-up", self.warmup_seconds)?;
        }
        let rate = self.committed_per_second;
        write!(
            f,
            "\ntransfers  {rate:.0}/s: {committed} committed, {declined} declined, {failed} failed"
        )?;
        self.failures.iter().try_for_each(|(code, count)| write!(f, " ({count} {code})"))?;
        let Self { commit_p50_ms: p50, commit_p99_ms: p99, commit_max_ms: max, .. } = self;
        writeln!(f, "\n           p50 {p50:.1} ms, p99 {p99:.1} ms, max {max:.1} ms")?;
        let Self { reads, reads_failed: failed, read_p50_ms: p50, read_p99_ms: p99, .. } = self;
        let rate = *reads as f64 / seconds;
        writeln!(f, "reads      {rate:.0}/s, {failed} failed; p50 {p50:.1} ms, p99 {p99:.1} ms")?;
        let Self { audits, audits_failed: failed, audit_max_ms: max, .. } = self;
        writeln!(f, "audits     {audits}, {failed} failed; the longest took {max:.0} ms")?;
        for (kind, HistoryFigures { answered, failed, p50_ms: p50, p99_ms: p99, .. }) in
            &self.history
        {
            write!(f, "history    {kind:?}: {answered}, {failed} failed; ")?;
            writeln!(f, "p50 {p50:.1} ms, p99 {p99:.1} ms")?;
        }
        self.feed.iter().try_for_each(|feed| writeln!(f, "feed       {feed}"))?;
        let Self { clients, redirects, lookups, .. } = self;
        writeln!(f, "routing    {clients} clients, {redirects} redirects, {lookups} look-ups")?;
        if let Self { machines: machines @ 2.., clock_error_ms: error, .. } = self {
            writeln!(f, "machines   {machines}, whose clocks were known to within {error:.1} ms")?;
        }
        self.write_costs(f)?;
        writeln!(f, "{}", self.report)?;
        match self.problems.first() {
            None => write!(f, "verified"),
            Some(problem) => write!(f, "NOT VERIFIED: {problem}"),
        }
    }
}
