//! `tallydb lab chaos`: faults on real processes, under hostile load, with every answer checked.
//!
//! The benchmark offers the load and checks the history. Meanwhile faults come one at a time, in an
//! order that the seed picks, and every kind comes once before any comes twice. Each fault is
//! injected, left in place for a while, and healed. The next fault waits until every node is ready
//! again. Throughout, the clocks are skewed both ways, and ranges are split and their leases and
//! replicas moved. General transactions run beside the load, with the checks of
//! [`tally_workload::transactions`], and so do audits in SQL. A consumer follows the change feed
//! over gRPC, and the feed must equal the history. If the lab has an archive, that keeps going away.
//!
//! A run passes if the history does, no node ends unasked, the cluster recovers from every fault,
//! and the replicas of every range agree at the end. `report` draws it all as one HTML page.
//!
//! A seed repeats the faults and the requests, but not their interleaving: for that there is the
//! simulator. Left out: faults that overlap, clocks that lie, and the loss of unsynced writes,
//! since killing a process leaves the page cache whole.

mod archive;
mod churn;
mod damage;
mod fault;
mod general;
mod nemesis;

mod report;
mod sql;

use std::{
    fs,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Context, ensure};

use serde::Serialize;
use tally_bench::{Load, Summary};
use tally_lab::{Lab, Manifest, Options, disagreements};
use tokio::runtime::Builder;

use crate::random::{
    fault::Kind,
    nemesis::{Episode, Nemesis},
};

/// Fail nodes, networks, clocks and disks under load, check every promise, and write a report
///
/// Starts the lab if it is down, and then ends it afterwards. It destroys and rolls back nodes'
/// disks, one at a time, so keep it away from data that matters.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// How long the load lasts
    #[arg(long, default_value_t = 180)]
    seconds: u32,
    /// Picks the faults and the requests [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Transfers offered per second
    #[arg(long, default_value_t = 2000)]
    rate: u32,
    /// How many accounts
    #[arg(long, default_value_t = 10_000)]
    accounts: u64,
    /// The traffic, as for `tallydb bench`
    #[arg(long, default_value = "hostile")]
    workload: String,
    /// Only these faults [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    faults: Vec<Kind>,
    /// Where to write the report [default: chaos.html in the lab, beside chaos.history]
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// End with the findings as one line of JSON
    #[arg(long)]
    json: bool,
}

/// Everything that a run found.
#[derive(Serialize)]
struct Findings {
    passed: bool,
    /// What went wrong apart from the history: crashes, failures to recover, replicas that differ.
    troubles: Vec<String>,
    episodes: Vec<Episode>,
    /// Splits, lease transfers and moves that were ordered and done.
    reshapes: u64,
    /// Times that the archive was taken away.
    archive_outages: u64,
    transactions: tally_workload::transactions::Report,
    /// `None` if the program has no SQL.
    sql: Option<sql::Report>,
    load: Summary,
}

impl Findings {
    fn sql(&self) -> String {
        let none = || "none was run, since this program was built without the feature `sql`".into();
        self.sql.as_ref().map_or_else(none, ToString::to_string)
    }
}

/// Runs chaos on the lab in `dir`. Fails unless the run passed. `has_sql` says whether this
/// program, and so the lab's nodes, can answer SQL.
pub fn run(dir: &Path, args: Args, has_sql: bool) -> anyhow::Result<()> {
    let lab = Lab::new(dir)?;
    let was_up = lab.manifest().is_ok_and(|it| it.nodes.iter().any(|node| node.is_ready()));
    let manifest = lab.up(Options::default())?;
    let findings = run_faults_under_load(&lab, &manifest, dir, &args, has_sql);
    let left = if was_up { lab.up(Options::default()).map(drop) } else { lab.down() };
    let findings = findings?;

    let path = args.report.unwrap_or_else(|| dir.join("chaos.html"));
    fs::write(&path, report::Page(&findings).to_string())
        .with_context(|| format!("cannot write {}", path.display()))?;
    eprintln!("{}", findings.load);
    eprintln!("general transactions: {}", findings.transactions);
    eprintln!("SQL: {}", findings.sql());
    findings.troubles.iter().for_each(|trouble| eprintln!("TROUBLE: {trouble}"));
    eprintln!("the report is in {}", path.display());
    if args.json {
        println!("{}", serde_json::to_string(&findings)?);
    }
    ensure!(findings.passed, "the run with seed {} did not pass", findings.load.seed);
    left
}

fn run_faults_under_load(
    lab: &Lab,
    manifest: &Manifest,
    dir: &Path,
    args: &Args,
    has_sql: bool,
) -> anyhow::Result<Findings> {
    ensure!(manifest.zones >= 5, "these faults are chosen for five replicas, so five zones");
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    eprintln!("seed {seed}");
    let Args { ref workload, accounts, rate, seconds, ref faults, .. } = *args;
    let flags = format!(
        "--workload {workload} --accounts {accounts} --rate {rate} --seconds {seconds} \
         --seed {seed} --clients 16 --feed"
    );
    let runtime = &Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let client = runtime.block_on(manifest.connect())?;
    let mut nemesis = Nemesis::new(lab.clone(), manifest, seed);
    nemesis.skew_clocks()?;

    let script = |Load { origin, books, .. }| {
        let end = origin + Duration::from_secs(seconds.into());
        let churn = runtime.spawn(churn::run(client.clone(), accounts, seed, end));
        let general = || general::run(client.clone(), manifest, accounts, (origin, end), books);
        let audits = || sql::run(manifest, accounts, (origin, end));
        // These two are not `Send`, so each gets a thread.
        thread::scope(|scope| {
            let general = scope.spawn(|| runtime.block_on(general()));
            let sql = has_sql.then(|| scope.spawn(|| runtime.block_on(audits())));
            let outages = scope.spawn(|| archive::run(manifest, seed, end));
            nemesis.run(faults, origin, end);
            let reshapes = runtime.block_on(churn).expect("the churn panicked");
            let sql = sql.map(|it| it.join().expect("the auditors panicked"));
            let outages = outages.join().expect("the archive's outages panicked")?;
            Ok((reshapes, outages, general.join().expect("the transactions panicked"), sql))
        })
    };
    let ((reshapes, archive_outages, transactions, sql), load) =
        tally_bench::alongside(dir, "chaos.history", &flags, script)?;
    let (episodes, mut troubles) = nemesis.finish();
    let transactions =
        transactions.map_err(|error| troubles.push(format!("{error:#}"))).unwrap_or_default();
    troubles.extend(transactions.problems());
    troubles.extend(sql.iter().flat_map(|it| it.wrong.clone()));
    troubles.extend(runtime.block_on(disagreements(&client)));
    let passed = load.verified && troubles.is_empty();
    Ok(Findings { passed, troubles, episodes, reshapes, archive_outages, transactions, sql, load })
}
