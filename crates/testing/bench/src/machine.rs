//! The threads that offer one machine's share of the load.

use std::{
    sync::{Arc, OnceLock},
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use tally_checker::HistoryFile;
use tally_client::{Client, Settings};
use tokio::{
    runtime::{Builder, Runtime},
    sync::mpsc,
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
            load_thread.start(&self, log, offering.clone())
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
        let settings = Settings {
            max_in_flight,
            zone: args.zone,
            credentials: args.cluster.credentials()?,
            ..Settings::default()
        };
        let count = (index..args.clients.map_or(threads, usize::from)).step_by(threads).count();
        let (clients, gateways) = runtime.block_on(async {
            let pool = Client::connect_with(args.cluster.addresses()?, settings).await?;
            books.admit(&pool).await?;
            let clients = (0..count).map(|_| pool.sibling().with_timeout(args.timeout)).collect();
            anyhow::Ok((clients, Gateways::connect(args, &pool, index, max_in_flight).await?))
        })?;
        Ok(Self { runtime, clients, gateways, schedule })
    }

    /// The thread drops `offering` when its load has ended, and then settles what is in doubt.
    fn start(
        self,
        machine: &Machine,
        log: WorkerLog,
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
                worker.offer(schedule).await?;
                drop(offering);
                Ok(worker.settle().await)
            })
        })
    }
}
