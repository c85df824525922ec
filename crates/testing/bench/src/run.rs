//! A run, from set-up to verdict.

use std::{
    fs::File,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        mpsc::{Sender, channel},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
use clap::Parser;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tally_checker::{Event, HistoryFile, check_shared};
use tally_client::{Client, Timestamp, with_retries};
use tally_server::ClusterArgs;
use tokio::runtime::{Builder, Runtime};

use crate::{
    Args, FeedFigures, Summary, Usage, WAIT_TIMEOUT,
    baseline::{self, Reader},
    books::Books,
    distributed::Meeting,
    feed::Consumer,
    machine::{LoadThread, Machine},
    meter::Measurements,
    setup,
    worker::Findings,
    workload::{Plan, Scope},
};

const SETUP_THREADS: usize = 4;

/// All that a run measured.
pub struct Measured {
    pub seed: u64,
    pub accounts: u64,
    pub ranges: usize,
    /// How many replicas a range has.
    pub replicas: usize,
    pub threads: usize,
    pub setup: Duration,
    pub started: Timestamp,
    pub length: Duration,
    pub share: Share,
    /// Why the books could not be read at the end.
    pub unclosed: Option<anyhow::Error>,
    /// `None` unless the change feed was followed.
    pub feed: Option<anyhow::Result<FeedFigures>>,
}

/// What one machine measured, or several.
#[derive(Serialize, Deserialize)]
pub struct Share {
    pub measurements: Measurements,
    pub findings: Findings,
    pub bench: Usage,
    pub servers: Vec<Usage>,
}

impl Share {
    fn add(mut self, other: Self) -> Self {
        self.measurements.add(&other.measurements);
        self.findings.add(other.findings);
        self.bench.cpu_seconds += other.bench.cpu_seconds;
        self.bench.peak_rss_mib = self.bench.peak_rss_mib.max(other.bench.peak_rss_mib);
        self
    }
}

/// A handle on a run's load, for a program that does things to the cluster meanwhile.
pub struct Load {
    /// When the first request is due, which is also the zero of the history and the timeline.
    pub origin: Instant,
    /// The clients that send it.
    pub clients: Vec<Client>,
    /// Another client may use the run's accounts, if it tells here all that it does with them. The
    /// books are closed only once this is dropped.
    pub books: Sender<Event>,
    ended: Arc<OnceLock<Duration>>,
}

impl Load {
    /// Ends the load now, ahead of its time. The run goes on to its check.
    pub fn end(&self) {
        self.ended.get_or_init(|| self.origin.elapsed());
    }
}

/// Runs `script` while the benchmark, with these further `flags`, loads the lab in `dir`. The
/// history is kept there, under the name `history`.
pub fn alongside<T>(
    dir: &Path,
    history: &str,
    flags: &str,
    script: impl FnOnce(Load) -> anyhow::Result<T>,
) -> anyhow::Result<(T, Summary)> {
    let args = Args {
        cluster: ClusterArgs { dir: Some(dir.to_owned()), ..ClusterArgs::default() },
        history: Some(dir.join(history)),
        quiet: true,
        ..Args::try_parse_from(["bench"].into_iter().chain(flags.split_whitespace()))?
    };
    let (started, start) = channel();
    thread::scope(|scope| {
        let bench = scope.spawn(|| measure(&args, move |load| _ = started.send(load)));
        let result = start.recv().ok().map(script).transpose();
        let summary = bench.join().expect("the load panicked");
        if let (Err(_), Ok(summary)) = (&result, &summary) {
            eprintln!("{summary}");
        }
        let (result, summary) = (result?, summary?);
        Ok((result.expect("a load that was measured has started"), summary))
    })
}

/// Runs this machine's part of the benchmark. `started` is called shortly before the first request is due.
/// A wrong answer is no error here: it is in the summary.
pub fn measure(args: &Args, started: impl FnOnce(Load)) -> anyhow::Result<Summary> {
    let (began, choices) = (Instant::now(), args.choose());
    // Bad flags are refused before any machine is waited for.
    let plan = args.plan(choices)?;
    let (file, scratch) = create_history(args)?;
    let history = HistoryFile::new(file.try_clone()?)?;
    let meeting = Meeting::convene(args, choices)?;
    let Plan { scope, length, schedules } =
        if meeting.is_host() { plan } else { args.plan(meeting.choices)? };
    let threads = schedules.len();

    let runtime = Builder::new_multi_thread().worker_threads(SETUP_THREADS).enable_all().build()?;
    let (client, books) = prepare(args, &scope, &meeting, &runtime)?;
    let load_threads = LoadThread::all_of(meeting.team.me(), args, &books, schedules)?;
    let reader = Reader { runtime: &runtime, client: &client, meeting: &meeting, scope: &scope };
    let mut recorder = history.recorder();
    let baseline = reader.record_opening(&mut recorder)?;
    let now =
        meeting.by_host(|| Ok(runtime.block_on(with_retries(|| client.clock()))?.earliest))?;
    let (origin, setup) = (meeting.start(now.max(baseline))?, began.elapsed());
    let (ended, (books, told)) = (Arc::new(OnceLock::new()), channel());
    let clients = load_threads.iter().flat_map(|it| it.clients.clone()).collect();
    started(Load { origin: origin.instant, clients, ended: ended.clone(), books });

    let machine = Machine {
        args,
        origin: &origin,
        funded: scope.funded,
        length,
        history: &history,
        ended: &ended,
    };
    let end = OnceLock::new();
    let (share, feed) = thread::scope(|threads| {
        let consumer = args.feed.filter(|_| meeting.is_host()).map(|via| {
            let (scope, origin, recorder) = (&scope, origin.instant, history.recorder());
            let consumer = Consumer { args, via, scope, baseline, origin, end: &end, recorder };
            threads.spawn(|| consumer.run())
        });
        let share = meeting.all(machine.work(load_threads, &runtime, &client)).map(|shares| {
            told.iter().for_each(|event| recorder.record(event));
            shares.into_iter().reduce(Share::add).expect("this machine has one")
        });
        let feed = consumer.map(|consumer| {
            let present = runtime.block_on(baseline::present(&client));
            end.get_or_init(|| *present.as_ref().unwrap_or(&baseline));
            present.and(consumer.join().expect("the feed's consumer panicked"))
        });
        anyhow::Ok((share?, feed))
    })?;

    let unclosed = reader.record_closing(&mut recorder, &origin).err();
    let ranges = runtime.block_on(client.with_timeout(args.timeout).ranges()).unwrap_or_default();
    drop(recorder);
    history.finish().context("cannot write the history")?;
    let checking = Instant::now();
    let report =
        check_shared(&meeting.team, &file, &scratch).context("cannot check the history")?;
    let checking = checking.elapsed();
    if meeting.by_host(|| Ok(args.history.is_some()))? {
        meeting.merge_histories(&file).context("cannot merge the histories")?;
    }
    let measured = Measured {
        seed: meeting.choices.seed,
        accounts: scope.funded,
        ranges: ranges.len(),
        replicas: ranges
            .iter()
            .map(|it| it.status.route.descriptor.voters.len())
            .max()
            .unwrap_or(0),
        threads,
        setup,
        started: origin.timestamp,
        length: ended.get().map_or(length, |end| length.min(*end)),
        share,
        unclosed,
        feed,
    };
    Ok(Summary::new(args, measured, report, checking))
}

/// An empty file for the history, and a directory with room to check it.
fn create_history(args: &Args) -> anyhow::Result<(File, PathBuf)> {
    // A lab's directory has room for data, which a temporary directory in memory may not.
    let beside = args.history.as_deref().and_then(Path::parent).filter(|dir| dir.is_dir());
    let scratch =
        beside.or(args.cluster.dir.as_deref()).map_or_else(std::env::temp_dir, Path::to_owned);
    let file = match &args.history {
        Some(path) => File::options().read(true).write(true).create(true).truncate(true).open(path),
        None => tempfile::tempfile_in(&scratch),
    };
    Ok((file.context("cannot create the history")?, scratch))
}

/// Readies the cluster, and returns a client with a long timeout.
fn prepare(
    args: &Args,
    scope: &Scope,
    meeting: &Meeting,
    runtime: &Runtime,
) -> anyhow::Result<(Client, Books)> {
    let clients = try_join_all((0..SETUP_THREADS).map(|_| args.cluster.connect()));
    let clients = runtime.block_on(clients)?;
    let mut clients: Vec<_> = clients.iter().map(|it| it.with_timeout(WAIT_TIMEOUT / 4)).collect();
    let claim = || runtime.block_on(Books::claim(&args.cluster, &clients[0], scope));
    let books = meeting.by_host(claim)?;
    meeting.all(runtime.block_on(try_join_all(clients.iter().map(|it| books.admit(it)))))?;
    let began = Instant::now();
    meeting.by_host(|| runtime.block_on(setup::split(&clients[0], scope.funded, args.ranges)))?;
    let split = began.elapsed();
    let funded = meeting.all(runtime.block_on(setup::fund(&clients, &meeting.team, scope)))?;
    let funded: usize = funded.iter().sum();
    if funded > 0 && meeting.is_host() {
        let (split, rest) = (split.as_secs_f64(), (began.elapsed() - split).as_secs_f64());
        eprintln!("set-up     ranges took {split:.1} s, and funding {funded} accounts {rest:.1} s");
    }
    Ok((clients.swap_remove(0), books))
}
