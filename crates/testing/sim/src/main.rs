//! Sweeps a span of seeds on many threads, or replays one.

use std::{
    collections::BTreeMap,
    fs,
    ops::Range,
    panic,
    path::Path,
    process::ExitCode,
    sync::{Mutex, mpsc},
    thread,
    time::Instant,
};

use clap::Parser;
use tally_sim::{Fault, Mix, Outcome, Plan, Scale, Trace, Traffic};
use tally_types::testhooks::Bug;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs simulated clusters under faults, and checks that they keep their promises.
#[derive(Parser)]
struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// The seeds to run, such as 0..1000.
    #[arg(long, value_parser = parse_seeds, default_value = "0..1000")]
    seeds: Range<u64>,
    /// Replays this seed alone.
    #[arg(long, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// Prints faults and changes of leases and ranges. Given twice, prints every message.
    #[arg(long, action = clap::ArgAction::Count, requires = "seed")]
    trace: u8,
    /// Has the nodes make this mistake, such as NoCommitWait.
    // Gains proof that the checks can fail: of 150 seeds, 52 caught `NoCommitWait`. Off because the
    // nodes are then wrong on purpose. Turn it on after changing a check or the workload. See
    // journal/simulator.md.
    #[arg(long, value_parser = parse_bug)]
    plant: Option<Bug>,
    /// Has only these kinds of fault, such as Crash,Carve,Merge, in place of each seed's own.
    #[arg(long, value_enum, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Moves history to an archive, which fails now and then.
    // Gains the archive's paths and faults. How many more bugs that finds was not measured; 4,400
    // seeds passed with it (journal/test-runs.md). Off as on a node. Turn it on after a change to
    // the archive, snapshots or merges. See journal/archive.md.
    #[arg(long)]
    archive: bool,
    /// Also loses parts of stores, moves old ones back, and brings replaced processes back.
    // Gains faults that plain seeds lack: 2 of 400 seeds showed journal/bugs/bug-113-late-founder.md,
    // and others bugs 103 and 148. Off because it gives each seed another run; no journal entry
    // records a further reason. Turn it on after a change to elections, rescues or stores'
    // identities.
    #[arg(long)]
    stores: bool,
    /// Also mixes blackouts with decommissioning, recommissioning and damage, and requires service after each
    // Gains the faults of journal/what-the-directory-needs.md. Off because it gives each seed another
    // run, with more nodes. Turn it on after a change to what a node needs from the directory.
    #[arg(long)]
    cold_starts: bool,
    /// Also upgrades the nodes one by one, and checks that nothing newer is encoded until the format is raised
    // Gains the check of journal/active-format.md. Off because it gives each seed another run, and
    // needs current specimens. Turn it on after a change that adds a variant in a new format.
    #[arg(long)]
    upgrade: bool,
    /// Gives most of users' keys values that are too large for a leaseholder to keep in memory
    // Gains the path on which a leaseholder drops a value, which 293 of 300 seeds took. Off because
    // it gives each seed another run; its cost was not measured. Turn it on after a change to
    // users' keys or the cache of rows. See journal/bugs/bug-84-old-values-of-deletes.md.
    #[arg(long)]
    large_values: bool,
    /// Adds a card issuer's requests: adjustments, disputes, forced transfers, sweeps and the like.
    #[arg(long)]
    cards: bool,
    /// Gives accounts limits. With `--dates`, a day ends under them.
    #[arg(long)]
    limits: bool,
    /// Adds business dates, reads by them, and closings of periods.
    #[arg(long)]
    dates: bool,
    /// Has clients use the ledger's indexes too.
    // Gains a check of every answer that comes from an index. Off because it gives each seed another
    // run; its cost was not measured. Turn it on after a change to an index, or to scans. See
    // journal/account-names.md.
    #[arg(long)]
    indexes: bool,
    /// How many seeds run at once. The default is one per core.
    #[arg(long)]
    jobs: Option<usize>,
}

#[derive(clap::Subcommand)]
enum Command {
    Scale(Scale),
    /// Offers a hostile load to five healthy nodes, checks the history, and prints the latencies
    Traffic {
        #[command(flatten)]
        traffic: Traffic,
        /// Simulate nothing, and print the load for `tallydb bench --trace FILE --ranges 10`
        #[arg(long, conflicts_with_all = ["apart", "round_trip"])]
        print_trace: bool,
    },
    /// Offers the benchmark's hostile mix in the same way, and prints the latencies of each kind of transfer
    Mix(Mix),
}

fn parse_seeds(text: &str) -> Result<Range<u64>, &'static str> {
    let bounds = text.split_once("..").and_then(|(a, b)| Some(a.parse().ok()?..b.parse().ok()?));
    bounds.ok_or("expected FIRST..END")
}

fn parse_bug(text: &str) -> Result<Bug, String> {
    let bug = Bug::ALL.into_iter().find(|bug| format!("{bug:?}") == text);
    bug.ok_or_else(|| format!("expected one of {:?}", Bug::ALL))
}

impl Args {
    fn plan(&self, seed: u64) -> Plan {
        let mut plan = Plan::new(seed);
        if self.stores {
            plan = plan.with_store_faults();
        }
        if self.cold_starts {
            plan = plan.with_cold_starts();
        }
        if self.upgrade {
            plan = plan.with_upgrade();
        }
        if self.archive {
            plan = plan.with_archive();
        }
        if self.large_values {
            plan = plan.with_large_values();
        }
        if self.indexes {
            plan = plan.with_indexes();
        }
        if self.limits {
            plan = plan.with_limits();
        }
        if self.cards {
            plan = plan.with_cards();
        }
        if self.dates {
            plan = plan.with_dates();
        }
        plan.bug = self.plant;
        plan.trace = [Trace::Off, Trace::Story, Trace::Messages][usize::from(self.trace.min(2))];
        if !self.faults.is_empty() {
            plan.faults.clone_from(&self.faults);
        }
        plan
    }
}

fn main() -> ExitCode {
    let args = Args::parse();
    match &args.command {
        Some(Command::Scale(scale)) => _ = scale.run(),
        Some(Command::Traffic { traffic, print_trace: true }) => print!("{}", traffic.trace()),
        Some(Command::Traffic { traffic, .. }) => println!("{}", traffic.run()),
        Some(Command::Mix(mix)) => print!("{}", mix.run()),
        None => return run_seeds(&args),
    }
    ExitCode::SUCCESS
}

fn run_seeds(args: &Args) -> ExitCode {
    let passed = match args.seed {
        Some(seed) => replay(seed, args),
        None => sweep(args),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(seed: u64, args: &Args) -> bool {
    let plan = args.plan(seed);
    println!("{plan:?}");
    let outcome = plan.run();
    println!("{outcome:?}");
    outcome.verdict.is_ok()
}

fn sweep(args: &Args) -> bool {
    // Each failure gets one line below. A replay tells the rest.
    panic::set_hook(Box::new(|_| {}));
    let jobs = args.jobs.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from));
    let (started, seeds) = (Instant::now(), Mutex::new(args.seeds.clone()));
    let next = || seeds.lock().expect("nothing panics under this lock").next();
    let (sender, outcomes) = mpsc::sync_channel(jobs);
    let mut totals = Totals::default();
    thread::scope(|scope| {
        for sender in vec![sender; jobs] {
            scope.spawn(move || {
                while let Some(seed) = next() {
                    let outcome = args.plan(seed).run();
                    sender.send((seed, outcome)).expect("the receiver outlives the senders");
                }
            });
        }
        outcomes.iter().for_each(|(seed, outcome)| totals.add(seed, outcome));
    });
    totals.print();
    println!("{:.1?} on {jobs} threads", started.elapsed());
    totals.failed == 0
}

#[derive(Default)]
struct Totals {
    seeds: u64,
    failed: u64,
    events: u64,
    committed: u64,
    /// How many seeds took each rare path.
    reached: BTreeMap<&'static str, u64>,
}

impl Totals {
    fn add(&mut self, seed: u64, outcome: Outcome) {
        self.seeds += 1;
        outcome.reached.keys().for_each(|path| *self.reached.entry(path).or_default() += 1);
        match outcome.verdict {
            Ok(counts) => {
                self.events += counts.events;
                self.committed += counts.committed;
            }
            Err(problem) => {
                self.failed += 1;
                let lines = problem.lines().filter(|line| !line.trim().starts_with("kept"));
                let gist = lines.take(3).collect::<Vec<_>>().join(" ");
                println!("seed {seed}: {gist:.240}");
            }
        }
    }

    fn print(&self) {
        let Self { seeds, failed, events, committed, reached } = self;
        println!("\nSeeds that took each rare path:");
        reached.iter().for_each(|(path, seeds)| println!("{seeds:>9}  {path}"));
        let mut paths = Vec::new();
        rare_paths(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."), &mut paths);
        paths.sort();
        paths.dedup();
        for path in paths.iter().filter(|path| !reached.contains_key(path.as_str())) {
            println!("{:>9}  {path}", "never");
        }
        println!("\n{failed} of {seeds} seeds failed");
        println!("The rest checked {events} requests, of which {committed} were commits");
    }
}

/// Finds the names of rare paths in the source, since one that is never taken never reports.
fn rare_paths(path: &Path, names: &mut Vec<String>) {
    for entry in fs::read_dir(path).into_iter().flatten().flatten() {
        rare_paths(&entry.path(), names);
    }
    let source = fs::read_to_string(path).unwrap_or_default().replace("testhooks::", " ");
    for line in source.lines().filter_map(|line| line.split_once(concat!(" reached", "("))) {
        names.extend(line.1.split('"').skip(1).step_by(2).map(String::from));
    }
}
