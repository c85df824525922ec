//! The threads that offer one machine's share of the load.

use std::{
    mem,
    sync::{Arc, OnceLock},
    thread,
    time::{Duration, Instant},
};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use parking_lot::Mutex;
use tally_checker::HistoryFile;
use tally_client::{Client, Counters, Settings};
use tally_system::open_files;
use tokio::{
    runtime::{Builder, Runtime},
    sync::mpsc,
    time::sleep_until,
};

use crate::{
    Args,
    books::Books,
    gateway::Gateways,
    meter::{Measurements, Meter},
    run::Share,
    watch::Watch,
    worker::{Findings, Origin, Worker, WorkerLog},
    workload::Schedule,
};

/// A thread's clients that share nothing connect this many at a time.
const PARALLEL_CONNECTING: usize = 16;

/// One machine's part in the load.
pub struct Machine<'a> {
    pub args: &'a Args,
    pub origin: &'a Origin,
    /// Accounts from 1 to this exist throughout.
    pub funded: u64,
    pub length: Duration,
    pub history: &'a HistoryFile,
    pub ended: &'a Arc<OnceLock<Duration>>,
}

impl Machine<'_> {
    /// Returns once every request has ended, and those in doubt are settled.
    pub fn work(
        self,
        load_threads: Vec<LoadThread>,
        runtime: &Runtime,
        client: &Client,
    ) -> anyhow::Result<Share> {
        let measurements = Measurements::new(self.args.warmup());
        let (offering, offered) = mpsc::channel(1);
        let workers = load_threads.into_iter().map(|load_thread| {
            let log = WorkerLog::new(
                self.origin,
                Meter::new(measurements.clone()),
                self.history.recorder(),
            );
            load_thread.start(&self, log, measurements.clone(), offering.clone())
        });
        let workers = workers.collect::<Result<Vec<_>, _>>()?;
        drop(offering);
        let watch = Watch {
            args: self.args,
            client,
            measurements: &measurements,
            origin: self.origin.instant,
        };
        let costs = runtime.block_on(watch.run(self.length, offered));
        let mut findings = Findings::default();
        for worker in workers {
            findings.add(worker.join().expect("a worker panicked")?);
        }
        let measurements = measurements.lock().clone();
        Ok(Share { measurements, findings, bench: costs.own(), servers: costs.nodes() })
    }
}

/// One thread's runtime and clients, before the thread starts.
pub struct LoadThread {
    runtime: Runtime,
    pub clients: Vec<Client>,
    gateways: Option<Gateways>,
    schedule: Schedule,
}

impl LoadThread {
    /// One machine's threads, given the schedules of all.
    pub fn all_of(
        machine: usize,
        args: &Args,
        books: &Books,
        schedules: Vec<Schedule>,
    ) -> anyhow::Result<Vec<Self>> {
        if args.share_nothing {
            open_files::raise_limit()?;
        }
        let threads = schedules.len();
        let own = schedules.into_iter().enumerate().skip(machine).step_by(args.machines.into());
        own.map(|(index, schedule)| Self::connect(args, books, schedule, index, threads)).collect()
    }

    fn connect(
        args: &Args,
        books: &Books,
        schedule: Schedule,
        index: usize,
        threads: usize,
    ) -> anyhow::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let max_in_flight = args.max_in_flight.div_ceil(threads);
        let count = (index..args.clients.map_or(threads, usize::from)).step_by(threads).count();
        let pools = if args.share_nothing { count } else { 1 };
        let connect = async |_| {
            let settings = Settings {
                max_in_flight: max_in_flight.div_ceil(pools),
                zone: args.zone,
                credentials: args.cluster.credentials()?,
                ..Settings::default()
            };
            let pool = Client::connect_with(args.cluster.addresses()?, settings).await?;
            books.admit(&pool).await?;
            anyhow::Ok(pool)
        };
        let (clients, gateways) = runtime.block_on(async {
            let connecting = stream::iter(0..pools).map(connect).buffered(PARALLEL_CONNECTING);
            let pools: Vec<_> = connecting.try_collect().await?;
            let clients = pools.iter().cycle().take(count);
            let clients = clients.map(|pool| pool.sibling().with_timeout(args.timeout)).collect();
            anyhow::Ok((clients, Gateways::connect(args, &pools[0], index, max_in_flight).await?))
        })?;
        Ok(Self { runtime, clients, gateways, schedule })
    }

    /// The thread drops `offering` when its load has ended, and then settles what is in doubt.
    fn start(
        self,
        machine: &Machine,
        log: WorkerLog,
        measurements: Arc<Mutex<Measurements>>,
        offering: mpsc::Sender<()>,
    ) -> std::io::Result<thread::JoinHandle<anyhow::Result<Findings>>> {
        let Self { runtime, clients, gateways, schedule } = self;
        let (args, origin, ended) = (machine.args, machine.origin.clone(), machine.ended.clone());
        let schedule = schedule.take_while(move |(due, _)| ended.get().is_none_or(|end| due < end));
        let log = Arc::new(Mutex::new(log));
        let (funded, tick, timeout) = (machine.funded, args.tick, args.timeout);
        let surge_end = (args.surge > 1).then(|| args.warmup());
        let worker = Worker { clients, gateways, funded, log, origin, tick, timeout, surge_end };
        thread::Builder::new().name("load".into()).spawn(move || {
            runtime.block_on(async {
                let origin = worker.origin.instant;
                tokio::select! {
                    offered = worker.offer(schedule) => offered?,
                    () = count_extra_calls(&worker.clients, origin, &measurements) => {}
                }
                drop(offering);
                Ok(worker.settle().await)
            })
        })
    }
}

/// Notes, at the end of each second, what the clients have sent beyond their requests. It never returns.
async fn count_extra_calls(
    clients: &[Client],
    origin: Instant,
    measurements: &Mutex<Measurements>,
) {
    let mut counted = 0;
    for second in 0.. {
        sleep_until((origin + Duration::from_secs(second + 1)).into()).await;
        let counters = join_all(clients.iter().map(Client::counters)).await;
        let sent: u64 = counters.iter().map(Counters::extra_calls).sum();
        measurements.lock().note_extra_calls(second, sent - mem::replace(&mut counted, sent));
    }
}
