//! A run, from set-up to verdict.

use std::{
    path::Path,
    sync::{Arc, OnceLock},
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tally_check::{HistoryFile, check_file};
use tally_client::{Client, Settings};
use tokio::{
    runtime::{Builder, Runtime},
    sync::mpsc,
};

use crate::{
    Args, PATIENCE, Summary, census,
    meter::{Board, Meter},
    setup,
    watch::{Costs, Watch},
    worker::{Desk, Findings, Origin, Worker},
    workload::{Plan, Schedule, Scope},
};

const SETUP_THREADS: usize = 4;
/// Time for the threads to start, before the first request is due.
const HEAD_START: Duration = Duration::from_millis(50);

/// All that a run measured.
pub struct Measured {
    pub seed: u64,
    pub accounts: u64,
    pub ranges: usize,
    pub threads: usize,
    pub setup: Duration,
    pub length: Duration,
    pub board: Arc<Mutex<Board>>,
    pub costs: Costs,
    pub findings: Findings,
    /// Why the books could not be read at the end.
    pub unclosed: Option<anyhow::Error>,
}

/// A handle on a run's load, for a program that does things to the cluster meanwhile.
pub struct Load {
    /// When the first request is due, which is also the zero of the history and the timeline.
    pub origin: Instant,
    /// The clients that send it.
    pub clients: Vec<Client>,
    ended: Arc<OnceLock<Duration>>,
}

impl Load {
    /// Ends the load now, ahead of its time. The run goes on to its check.
    pub fn end(&self) {
        self.ended.get_or_init(|| self.origin.elapsed());
    }
}

/// Runs the benchmark. `started` is called shortly before the first request is due.
/// A wrong answer is no error here: it is in the summary.
pub fn measure(args: &Args, started: impl FnOnce(Load)) -> anyhow::Result<Summary> {
    let began = Instant::now();
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let Plan { scope, length, schedules } = args.plan(seed)?;
    // A lab's directory has room for data, which a temporary directory in memory may not.
    let beside = args.history.as_deref().and_then(Path::parent).filter(|dir| dir.is_dir());
    let scratch = beside.or(args.dir.as_deref()).map_or_else(std::env::temp_dir, Path::to_owned);
    let addresses = args.addresses()?;
    let file = match &args.history {
        Some(path) => {
            std::fs::File::options().read(true).write(true).create(true).truncate(true).open(path)
        }
        None => tempfile::tempfile_in(&scratch),
    }
    .context("cannot create the history")?;
    let history = HistoryFile::new(file.try_clone()?)?;

    let runtime = Builder::new_multi_thread().worker_threads(SETUP_THREADS).enable_all().build()?;
    let client = runtime.block_on(prepare(args, &addresses, &scope))?;
    let threads = schedules.len();
    let stations = (0..threads).map(|index| Station::connect(args, &addresses, index, threads));
    let stations = stations.collect::<anyhow::Result<Vec<_>>>()?;
    let mut recorder = history.recorder();
    let origin = runtime.block_on(async {
        let baseline = census::open(&client, &scope, &mut recorder).await?;
        let timestamp = crate::persist(|| client.clock()).await?.earliest.max(baseline);
        anyhow::Ok(Origin { instant: Instant::now() + HEAD_START, timestamp })
    })?;
    let setup = began.elapsed();
    let ended = Arc::new(OnceLock::new());
    let clients = stations.iter().flat_map(|station| station.clients.clone()).collect();
    started(Load { origin: origin.instant, clients, ended: ended.clone() });

    let board = Board::new(args.warmup());
    let (offering, offered) = mpsc::channel(1);
    let workers = stations.into_iter().zip(schedules).map(|(station, schedule)| {
        let desk = Desk::new(origin.instant, Meter::new(board.clone()), history.recorder());
        let ended = ended.clone();
        let schedule = schedule.take_while(move |(due, _)| ended.get().is_none_or(|end| due < end));
        station.start(args, Box::new(schedule), desk, origin, offering.clone())
    });
    let workers = workers.collect::<Result<Vec<_>, _>>()?;
    drop(offering);
    let watch = Watch { args, client: &client, board: &board, origin: origin.instant };
    let costs = runtime.block_on(watch.run(length, offered));
    let mut findings = Findings::default();
    for worker in workers {
        let more = worker.join().expect("a worker panicked")?;
        findings.counters.extend(more.counters);
        findings.unintelligible += more.unintelligible;
    }

    let unclosed =
        runtime.block_on(census::close(&client, &scope, &mut recorder, origin.instant)).err();
    let ranges =
        runtime.block_on(client.with_timeout(args.timeout).ranges()).map_or(0, |all| all.len());
    drop(recorder);
    history.finish().context("cannot write the history")?;
    let checking = Instant::now();
    let report = check_file(&file, &scratch).context("cannot check the history")?;
    let accounts = scope.funded;
    let measured = Measured {
        seed,
        accounts,
        ranges,
        threads,
        setup,
        length: ended.get().map_or(length, |end| length.min(*end)),
        board,
        costs,
        findings,
        unclosed,
    };
    Ok(Summary::new(args, measured, report, checking.elapsed()))
}

/// Readies the cluster, and returns a patient client.
async fn prepare(args: &Args, addresses: &[String], scope: &Scope) -> anyhow::Result<Client> {
    let clients = try_join_all((0..SETUP_THREADS).map(|_| Client::connect(addresses))).await?;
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
}

impl Station {
    fn connect(
        args: &Args,
        addresses: &[String],
        index: usize,
        threads: usize,
    ) -> anyhow::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let max_in_flight = args.max_in_flight.div_ceil(threads);
        let settings = Settings { max_in_flight, ..Settings::default() };
        let count = (index..args.clients.map_or(threads, usize::from)).step_by(threads).count();
        let clients = runtime.block_on(async {
            let pool = Client::connect_with(addresses.to_vec(), settings).await?;
            anyhow::Ok((0..count).map(|_| pool.sibling().with_timeout(args.timeout)).collect())
        })?;
        Ok(Self { runtime, clients })
    }

    /// The thread drops `offering` when its load has ended, and then settles what is in doubt.
    fn start(
        self,
        args: &Args,
        schedule: Schedule,
        desk: Desk,
        origin: Origin,
        offering: mpsc::Sender<()>,
    ) -> std::io::Result<thread::JoinHandle<anyhow::Result<Findings>>> {
        let Self { runtime, clients } = self;
        let desk = Arc::new(Mutex::new(desk));
        let worker = Worker { clients, desk, origin, tick: args.tick, timeout: args.timeout };
        thread::Builder::new().name("load".into()).spawn(move || {
            runtime.block_on(async {
                worker.offer(schedule).await?;
                drop(offering);
                Ok(worker.settle().await)
            })
        })
    }
}
