//! A run, from set-up to verdict.

use std::{
    fs::File,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        mpsc::{Receiver, Sender, channel},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tally_check::{Event, HistoryFile, check_file};
use tally_client::{Client, Settings, Timestamp};
use tokio::{
    runtime::{Builder, Runtime},
    sync::mpsc,
};

use crate::{
    Args, PATIENCE, Summary, Usage, census,
    crew::{Guest, Host},
    meter::{Board, Meter},
    setup,
    watch::Watch,
    worker::{Desk, Findings, Origin, Worker},
    workload::{Plan, Schedule, Scope},
};

const SETUP_THREADS: usize = 4;

/// All that a run measured.
pub struct Measured {
    pub seed: u64,
    pub accounts: u64,
    pub ranges: usize,
    pub threads: usize,
    pub setup: Duration,
    pub started: Timestamp,
    pub length: Duration,
    pub share: Share,
    /// Why the books could not be read at the end.
    pub unclosed: Option<anyhow::Error>,
}

/// What one machine measured, or several.
#[derive(Serialize, Deserialize)]
pub struct Share {
    pub board: Board,
    pub findings: Findings,
    pub bench: Usage,
    pub servers: Vec<Usage>,
}

impl Share {
    pub fn add(&mut self, other: Self) {
        self.board.add(&other.board);
        self.findings.add(other.findings);
        self.bench.cpu_seconds += other.bench.cpu_seconds;
        self.bench.peak_rss_mib = self.bench.peak_rss_mib.max(other.bench.peak_rss_mib);
    }
}

/// A handle on a run's load, for a program that does things to the cluster meanwhile.
pub struct Load {
    /// When the first request is due, which is also the zero of the history and the timeline.
    pub origin: Instant,
    /// The clients that send it.
    pub clients: Vec<Client>,
    ended: Arc<OnceLock<Duration>>,
    enlisted: Arc<Mutex<Vec<Receiver<Event>>>>,
}

impl Load {
    /// Lets another client use the run's accounts, provided that it tells all that it does with
    /// them. The books are closed only once the sender is dropped.
    pub fn enlist(&self) -> Sender<Event> {
        let (sender, receiver) = channel();
        self.enlisted.lock().push(receiver);
        sender
    }

    /// Ends the load now, ahead of its time. The run goes on to its check.
    pub fn end(&self) {
        self.ended.get_or_init(|| self.origin.elapsed());
    }
}

/// Runs the benchmark. `started` is called shortly before the first request is due.
/// A wrong answer is no error here: it is in the summary.
pub fn measure(args: &Args, started: impl FnOnce(Load)) -> anyhow::Result<Summary> {
    let (began, draw) = (Instant::now(), args.draw());
    let Plan { scope, length, schedules } = args.plan(draw)?;
    let (addresses, threads) = (args.addresses()?, schedules.len());
    let (file, scratch) = create_history(args)?;
    let history = HistoryFile::new(file.try_clone()?)?;
    let mut host = Host::gather(args, draw)?;

    let runtime = Builder::new_multi_thread().worker_threads(SETUP_THREADS).enable_all().build()?;
    let client = runtime.block_on(prepare(args, &addresses, &scope))?;
    let stations = Station::all_of(0, args, &addresses, schedules)?;
    let mut recorder = history.recorder();
    let baseline = runtime.block_on(census::open(&client, &scope, &mut recorder))?;
    host.await_guests()?;
    let now = runtime.block_on(crate::persist(|| client.clock()))?;
    let (origin, setup) = (host.start(now.earliest.max(baseline))?, began.elapsed());
    let (ended, enlisted) = (Arc::new(OnceLock::new()), Arc::new(Mutex::default()));
    let clients = stations.iter().flat_map(|station| station.clients.clone()).collect();
    started(Load {
        origin: origin.instant,
        clients,
        ended: ended.clone(),
        enlisted: enlisted.clone(),
    });

    let shift = Shift { args, origin: &origin, length, history: &history, ended: &ended };
    let mut share = shift.work(stations, &runtime, &client)?;
    host.collect(&mut share)?;
    enlisted.lock().drain(..).flatten().for_each(|event| recorder.record(event));

    let unclosed =
        runtime.block_on(census::close(&client, &scope, &mut recorder, origin.instant)).err();
    let ranges =
        runtime.block_on(client.with_timeout(args.timeout).ranges()).map_or(0, |all| all.len());
    drop(recorder);
    history.finish().context("cannot write the history")?;
    let checking = Instant::now();
    host.merge_histories(&file).context("cannot merge the histories")?;
    let report = check_file(&file, &scratch).context("cannot check the history")?;
    let measured = Measured {
        seed: draw.seed,
        accounts: scope.funded,
        ranges,
        threads,
        setup,
        started: origin.timestamp,
        length: ended.get().map_or(length, |end| length.min(*end)),
        share,
        unclosed,
    };
    Ok(Summary::new(args, measured, report, checking.elapsed()))
}

/// Offers a share of the load of the run that is hosted at `host`.
pub fn assist(args: &Args, host: &str) -> anyhow::Result<()> {
    let (mut guest, seat) = Guest::join(args, host)?;
    let Plan { length, schedules, .. } = args.plan(seat.draw)?;
    let (addresses, (file, _)) = (args.addresses()?, create_history(args)?);
    let history = HistoryFile::new(file.try_clone()?)?;
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let client = runtime.block_on(Client::connect_as(&addresses, args.credentials()?))?;
    let stations = Station::all_of(seat.machine, args, &addresses, schedules)?;
    let origin = guest.start()?;
    let shift = Shift { args, origin: &origin, length, history: &history, ended: &Arc::default() };
    let share = shift.work(stations, &runtime, &client)?;
    history.finish().context("cannot write the history")?;
    guest.hand_in(&share, &file).context("cannot hand the results to the host")
}

/// An empty file for the history, and a directory with room to check it.
fn create_history(args: &Args) -> anyhow::Result<(File, PathBuf)> {
    // A lab's directory has room for data, which a temporary directory in memory may not.
    let beside = args.history.as_deref().and_then(Path::parent).filter(|dir| dir.is_dir());
    let scratch = beside.or(args.dir.as_deref()).map_or_else(std::env::temp_dir, Path::to_owned);
    let file = match &args.history {
        Some(path) => File::options().read(true).write(true).create(true).truncate(true).open(path),
        None => tempfile::tempfile_in(&scratch),
    };
    Ok((file.context("cannot create the history")?, scratch))
}

/// One machine's part in the load.
struct Shift<'a> {
    args: &'a Args,
    origin: &'a Origin,
    length: Duration,
    history: &'a HistoryFile,
    ended: &'a Arc<OnceLock<Duration>>,
}

impl Shift<'_> {
    /// Returns once every request has ended, and those in doubt are settled.
    fn work(
        self,
        stations: Vec<Station>,
        runtime: &Runtime,
        client: &Client,
    ) -> anyhow::Result<Share> {
        let board = Board::new(self.args.warmup());
        let (offering, offered) = mpsc::channel(1);
        let workers = stations.into_iter().map(|station| {
            let desk = Desk::new(self.origin, Meter::new(board.clone()), self.history.recorder());
            station.start(&self, desk, offering.clone())
        });
        let workers = workers.collect::<Result<Vec<_>, _>>()?;
        drop(offering);
        let watch = Watch { args: self.args, client, board: &board, origin: self.origin.instant };
        let costs = runtime.block_on(watch.run(self.length, offered));
        let mut findings = Findings::default();
        for worker in workers {
            findings.add(worker.join().expect("a worker panicked")?);
        }
        let board = board.lock().clone();
        Ok(Share { board, findings, bench: costs.own(), servers: costs.nodes() })
    }
}

/// Readies the cluster, and returns a patient client.
async fn prepare(args: &Args, addresses: &[String], scope: &Scope) -> anyhow::Result<Client> {
    let credentials = args.credentials()?;
    let connect = |_| Client::connect_as(addresses, credentials.clone());
    let clients = try_join_all((0..SETUP_THREADS).map(connect)).await?;
    let mut clients: Vec<_> = clients.iter().map(|it| it.with_timeout(PATIENCE / 4)).collect();
    let began = Instant::now();
    setup::split(&clients[0], scope.funded, args.ranges).await?;
    let split = began.elapsed();
    let funded = setup::fund(&clients, scope).await?;
    if funded > 0 {
        let (split, rest) = (split.as_secs_f64(), (began.elapsed() - split).as_secs_f64());
        eprintln!("set-up     ranges took {split:.1} s, and funding {funded} accounts {rest:.1} s");
    }
    Ok(clients.swap_remove(0))
}

/// One thread's runtime and clients, before the thread starts.
struct Station {
    runtime: Runtime,
    clients: Vec<Client>,
    schedule: Schedule,
}

impl Station {
    /// One machine's threads, given the schedules of all.
    fn all_of(
        machine: usize,
        args: &Args,
        addresses: &[String],
        schedules: Vec<Schedule>,
    ) -> anyhow::Result<Vec<Self>> {
        let threads = schedules.len();
        let own = schedules.into_iter().enumerate().skip(machine).step_by(args.machines.into());
        own.map(|(index, schedule)| Self::connect(args, addresses, schedule, index, threads))
            .collect()
    }

    fn connect(
        args: &Args,
        addresses: &[String],
        schedule: Schedule,
        index: usize,
        threads: usize,
    ) -> anyhow::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let max_in_flight = args.max_in_flight.div_ceil(threads);
        let Args { zone, relay_above, .. } = *args;
        let settings = Settings {
            max_in_flight,
            zone,
            relay_above,
            credentials: args.credentials()?,
            ..Settings::default()
        };
        let count = (index..args.clients.map_or(threads, usize::from)).step_by(threads).count();
        let clients = runtime.block_on(async {
            let pool = Client::connect_with(addresses.to_vec(), settings).await?;
            anyhow::Ok((0..count).map(|_| pool.sibling().with_timeout(args.timeout)).collect())
        })?;
        Ok(Self { runtime, clients, schedule })
    }

    /// The thread drops `offering` when its load has ended, and then settles what is in doubt.
    fn start(
        self,
        shift: &Shift,
        desk: Desk,
        offering: mpsc::Sender<()>,
    ) -> std::io::Result<thread::JoinHandle<anyhow::Result<Findings>>> {
        let Self { runtime, clients, schedule } = self;
        let (args, origin, ended) = (shift.args, shift.origin.clone(), shift.ended.clone());
        let schedule = schedule.take_while(move |(due, _)| ended.get().is_none_or(|end| due < end));
        let desk = Arc::new(Mutex::new(desk));
        let worker = Worker { clients, desk, origin, tick: args.tick, timeout: args.timeout };
        thread::Builder::new().name("load".into()).spawn(move || {
            runtime.block_on(async {
                worker.offer(Box::new(schedule)).await?;
                drop(offering);
                Ok(worker.settle().await)
            })
        })
    }
}
