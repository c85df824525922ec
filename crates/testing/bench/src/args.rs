//! The command line, and the plan that follows from it.

use std::{fs::File, io::BufReader, path::PathBuf, thread, time::Duration};

use anyhow::{Context, ensure};
use humantime::parse_duration;
use serde::{Deserialize, Serialize};
use tally_server::ClusterArgs;

use crate::{
    FeedVia, Via,
    workload::{IdFormat, Mix, Plan, Trace, Workload},
};

const READS_PER_TRANSFER: f64 = 14.0 / 3.0;
/// About half of what a thread can send. A busier one falls behind at times, which counts as the cluster's
/// latency. But each further thread makes the batches smaller, and its messages cost the machine over
/// half a core. See journal/the-generators-tail.md.
const REQUESTS_PER_THREAD: f64 = 240_000.0;
/// A hostile request counts as this many, since some take several calls, or have hundreds of legs.
const HOSTILE_COST: f64 = 1.5;
/// The same, when a thread has a stream. There must be streams enough to share among the gateways.
const STREAMED_REQUESTS_PER_THREAD: f64 = 150_000.0;
/// The same, when each request is a call of its own.
const UNARY_REQUESTS_PER_THREAD: f64 = 15_000.0;

/// Offers load to a cluster, measures it, and checks every answer
///
/// It makes money up, for good. So with --address it runs only on books that are blank, which takes
/// an admin's token, or that were blank when it first ran on them.
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    #[command(flatten)]
    #[allow(missing_docs, reason = "its fields are the flags")]
    pub cluster: ClusterArgs,
    /// The traffic
    #[arg(long, value_enum, default_value = "standard")]
    pub workload: Workload,
    /// What the ids of its transfers look like
    #[arg(long, value_enum, default_value = "hex")]
    pub ids: IdFormat,
    /// Replay these JSON lines instead, whole and at their own pace
    #[arg(long, value_name = "FILE", conflicts_with_all = ["workload", "ids"])]
    pub trace: Option<PathBuf>,
    /// How transfers and reads reach the cluster. The set-up, audits, holds and the first pages of
    /// statements always use the Rust client
    // The other ways gain a measure of what other languages get: the stream reached 70 and 83% of
    // the Rust client's rate. Off because they are slower. Use them to measure a gateway. See
    // journal/the-way-in.md.
    #[arg(long, value_enum, default_value = "rust")]
    pub via: Via,
    /// Use accounts 1 to N, opening and funding those that are missing
    #[arg(long, value_name = "N", default_value_t = 100_000)]
    pub accounts: u64,
    /// Transfers offered per second
    #[arg(long, default_value_t = 1000.0)]
    pub rate: f64,
    /// How long to measure
    #[arg(long, default_value_t = 10.0)]
    pub seconds: f64,
    /// Seconds of load before that, which are checked but not counted
    // Gains figures free of cold caches, a gain that was not measured. Off to keep a run short.
    // Turn it on for figures that you will quote. No journal entry covers it.
    #[arg(long, default_value_t = 0, value_name = "SECONDS")]
    pub warmup: u32,
    /// Offer this many times the load during the warm-up, to see the recovery from an overload
    // Gains a test of the recovery from overload, a gain that was not measured. Off because it
    // spoils a steady run. Turn it on after a change to admission control. No journal entry covers
    // the flag; journal/the-tail.md covers overload.
    #[arg(long, default_value_t = 1, value_name = "TIMES", value_parser = clap::value_parser!(u8).range(1..))]
    pub surge: u8,
    /// After the warm-up, raise the whole load steadily until it ends at this many times its rate
    // Gains the rate at which refusals begin, from the timeline of one run in place of several. Off
    // because no rate lasts. Turn it on to find a cluster's limit. See journal/ten-and-forty.md.
    #[arg(long, default_value_t = 1, value_name = "TIMES", value_parser = clap::value_parser!(u8).range(1..))]
    pub ramp: u8,
    /// Offer uniform transfers for this long, before those of the workload
    // Gains a view of how placement meets a sudden skew, a gain that was not measured. Off because
    // it changes the load. Turn it on to watch hot ranges split. No journal entry covers it.
    #[arg(long, default_value_t = 0, value_name = "SECONDS")]
    pub calm: u32,
    /// Reads offered per second; with --rate 0, a run of reads alone [default: 14 per 3 transfers]
    #[arg(long, value_name = "RATE")]
    pub read_rate: Option<f64>,
    /// Have each of the mix's reads be of this many accounts, at one moment
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub accounts_per_read: u16,
    /// Offer no reads
    // This and the next gain figures for transfers alone, a gain that was not measured. Off because
    // the standard mix has reads and audits, and they are checks too. Turn them on to tell the
    // costs apart. No journal entry covers them.
    #[arg(long, conflicts_with = "read_rate")]
    pub no_reads: bool,
    /// Do not start an audit every 10 seconds
    #[arg(long)]
    pub no_audits: bool,
    /// Follow the whole change feed too, check it, and report its lag and its rate
    // Gains a check of the feed, and its lag: 213 ms at the median. Off because the standard mix
    // has no consumer; at 20,000 transfers a second its cost was lost in the noise. Turn it on to
    // test or size a feed. See journal/change-feed.md.
    #[arg(long, value_enum, value_name = "VIA", num_args = 0..=1, default_missing_value = "grpc")]
    pub feed: Option<FeedVia>,
    /// Picks the hot accounts and every request. Transfer ids are new regardless [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Split the accounts into this many ranges first; 0 leaves it to placement [default: by size]
    #[arg(long)]
    pub ranges: Option<u64>,
    /// Clients, each with a cache of routes of its own [default: one per thread]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub clients: Option<u16>,
    /// Give each client its own connections, view of the nodes and budget for retries, as if it were a process
    #[arg(long)]
    pub share_nothing: bool,
    /// Threads that send, on each machine [default: by rate]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=256))]
    pub threads: Option<u16>,
    /// A thread sends at most this often. The wait counts as latency
    #[arg(long, default_value = "1ms", value_parser = parse_duration)]
    pub tick: Duration,
    /// The zone that this machine is in [default: each thread adopts one]
    #[arg(long)]
    pub zone: Option<u16>,
    /// How long a request may take
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    pub timeout: Duration,
    /// Beyond this many unanswered requests, new ones count as failed
    #[arg(long, default_value_t = 1 << 20, value_name = "N")]
    pub max_in_flight: usize,
    /// Keep the history here, for `tallydb check`
    #[arg(long, value_name = "FILE", value_parser = tally_server::place::path)]
    pub history: Option<PathBuf>,
    /// Share the set-up, the load and the check among this many machines, which must all reach one
    /// another on any TCP port. Give each the same flags, and --listen or --join
    // Gains more load than one machine can offer: ten offered 800,000 transfers a second
    // (docs/measurements/scale.md). Off because it needs those machines. Turn it on when the
    // generator is the limit. See journal/scale-history.md.
    #[arg(long, default_value_t = 1, value_name = "N", requires = "meeting")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    pub machines: u16,
    /// Be the machine that reports, and await the others on this TCP and UDP port
    #[arg(long, value_name = "HOST:PORT", group = "meeting")]
    pub listen: Option<String>,
    /// Be one of the others
    #[arg(long, value_name = "HOST:PORT", group = "meeting")]
    pub join: Option<String>,
    /// Show no progress bar during the load
    #[arg(long)]
    pub quiet: bool,
    /// End with the figures as one line of JSON
    #[arg(long)]
    pub json: bool,
}

/// The choices that the flags leave open, and that every machine must make alike.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Choices {
    pub seed: u64,
    salt: u64,
    /// On each machine.
    max_threads: usize,
}

impl Args {
    pub(crate) fn choose(&self) -> Choices {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let seed = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        Choices { seed, salt: rand::random(), max_threads: cores.div_ceil(3) }
    }

    /// The flags that must be the same on every machine.
    pub(crate) fn common_flags(&self) -> String {
        let (cluster, zone, history, listen, join, quiet, json) = Default::default();
        format!("{:?}", Self { cluster, zone, history, listen, join, quiet, json, ..self.clone() })
    }

    pub(crate) fn warmup(&self) -> Duration {
        Duration::from_secs(self.warmup.into())
    }

    /// The requests of all machines, each of which has as many of the schedules.
    pub(crate) fn plan(&self, choices: Choices) -> anyhow::Result<Plan> {
        let enough = self.clients.is_none_or(|clients| clients >= self.machines);
        ensure!(enough, "every machine needs a client");
        if let Some(path) = &self.trace {
            let read = || Trace::read(BufReader::new(File::open(path)?), self.accounts);
            let trace = read().with_context(|| format!("cannot read {}", path.display()))?;
            for (why, lines) in &trace.skipped {
                eprintln!("warning: skipping {lines} lines of the trace ({why})");
            }
            let threads = self.threads(trace.rate(), choices);
            return Ok(trace.plan(threads));
        }
        let usual = if self.no_reads { 0.0 } else { self.rate * READS_PER_TRANSFER };
        let reads = self.read_rate.unwrap_or(usual);
        let sane = |number: f64| (0.0..=1e9).contains(&number);
        ensure!(sane(self.rate) && sane(reads), "a rate must be between 0 and a billion");
        ensure!(sane(self.seconds) && self.seconds > 0.0, "--seconds must be more than 0");
        let mix = Mix {
            workload: self.workload,
            ids: self.ids,
            accounts: self.accounts,
            transfers: self.rate,
            reads,
            accounts_per_read: self.accounts_per_read,
            audits: !self.no_audits,
            length: self.warmup() + Duration::from_secs_f64(self.seconds),
            calm: Duration::from_secs(self.calm.into()),
            surge: (self.warmup(), self.surge.into()),
            ramp: self.ramp.into(),
            seed: choices.seed,
            salt: choices.salt,
        };
        let reads = reads * f64::from(self.accounts_per_read);
        let peak = f64::from(self.surge.max(self.ramp)) * self.workload.burstiness();
        let is_dearer = (self.workload, self.via) == (Workload::Hostile, Via::Rust);
        let cost = if is_dearer { HOSTILE_COST } else { 1.0 };
        mix.plan(self.threads((self.rate + reads) * peak * cost, choices))
    }

    /// On all machines together.
    fn threads(&self, requests_per_second: f64, choices: Choices) -> usize {
        let machines = usize::from(self.machines);
        let per_thread = match self.via {
            Via::Rust => REQUESTS_PER_THREAD,
            Via::Stream => STREAMED_REQUESTS_PER_THREAD,
            Via::Http | Via::Grpc => UNARY_REQUESTS_PER_THREAD,
        };
        let enough = (requests_per_second / machines as f64 / per_thread).ceil() as usize;
        let each = self.threads.map_or(enough.clamp(1, choices.max_threads), usize::from);
        each.min(self.clients.map_or(usize::MAX, usize::from) / machines) * machines
    }
}
