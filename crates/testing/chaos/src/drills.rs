//! `tallydb lab drill`: one trial on real processes, with its figures beside their targets.
//!
//! A [`random`](crate::random) run asks only whether answers stay right. A drill also asks how much
//! one event costs. Each drill founds a lab of its own, has the benchmark offer load, and runs a
//! script against it (see `rig`). When the script ends the load does, the history is checked, and
//! the replicas of every range are compared. The figures then come from the benchmark's summary and
//! from the history.
//!
//! A drill fails for a wrong answer, a node that ends unasked, replicas that differ, or a cluster
//! that never recovers. A missed target is reported but is no failure, since times depend on the
//! machine.
//!
//! Left out: faults that overlap, and machines that are really apart.

mod clocks;
mod failover;
mod heat;
mod links;
mod majority;
mod membership;
mod outages;
mod report;
mod reshape;
mod rig;
mod transfer_log;

use std::path::Path;

use anyhow::ensure;
use tally_bench::Workload;

use crate::drills::rig::Rig;

/// Found a lab, put it through one trial under load, and report the figures beside their targets
///
/// The lab is made in a temporary directory, or in --dir if that has none yet, and is ended
/// afterwards. Only wrong answers, crashes and failures to recover fail the command.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Which trial
    #[arg(value_enum)]
    drill: Drill,
    /// Transfers offered per second, with 14 reads for every 3
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// How many accounts
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(64..))]
    accounts: u64,
    /// How many nodes the lab starts with [default: 5 or 10, by the drill]
    #[arg(long, value_parser = clap::value_parser!(u16).range(5..))]
    nodes: Option<u16>,
    /// Picks the requests and the random choices [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// How many changes `reshape` makes
    #[arg(long, default_value_t = 1000)]
    changes: u32,
    /// The memory for each node to aim for
    #[arg(long, default_value_t = 1024)]
    memory_mib: usize,
    /// Use TLS and tokens
    // Gains a test of TLS and tokens, a gain that was not measured. Off as in any lab; it cost 1.8%
    // more CPU on average. Turn it on to test access, or what a real cluster runs. See
    // journal/security.md.
    #[arg(long)]
    secure: bool,
    /// End with the findings as one line of JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
enum Drill {
    /// 30% of transfers turn to a few neighbouring accounts, while 5,000 clients hold routes
    HotRange,
    /// The same, with all the heat on one account
    HotAccount,
    /// Five nodes grow to fifteen, and shrink to ten
    GrowShrink,
    /// Every node is restarted in turn, politely
    RollingRestart,
    /// A node is destroyed for good
    Repair,
    /// Ranges are split, merged and moved at random, while nodes are killed
    Reshape,
    /// Uncertainty jumps to 250 ms everywhere, then in one zone, and then past its limit
    StalledClock,
    /// A leaseholder is frozen until 3 s past its lease; one is killed; a zone is lost
    PausedLeader,
    /// The busiest leaseholder is killed, frozen, made deaf, and cut off along with its zone
    Failover,
    /// Every node is killed, and all are started again
    Blackout,
    /// Links break: one, in one direction or both; between two zones; as a bridge; as a chain
    BrokenLinks,
    /// Half of the ranges lose their majority, first without the directory and then with it
    NoMajority,
}

/// Runs a drill, in `dir` if that is given, and prints its report.
pub fn run(dir: Option<&Path>, args: &Args) -> anyhow::Result<()> {
    type Script = fn(&Rig) -> anyhow::Result<report::Report>;
    let (nodes, script): (u16, Script) = match args.drill {
        Drill::HotRange => (10, |rig| heat::run(rig, Workload::HotRange)),
        Drill::HotAccount => (10, |rig| heat::run(rig, Workload::HotAccount)),
        Drill::GrowShrink => (5, membership::grow_and_shrink),
        Drill::RollingRestart => (5, membership::restart_in_turn),
        Drill::Repair => (10, membership::repair),
        Drill::Reshape => (10, reshape::run),
        Drill::StalledClock => (5, clocks::run),
        Drill::PausedLeader => (10, failover::run),
        Drill::Failover => (5, outages::run),
        Drill::Blackout => (5, outages::blackout),
        Drill::BrokenLinks => (5, links::run),
        Drill::NoMajority => (10, majority::run),
    };
    let rig = Rig::found(dir, args, args.nodes.unwrap_or(nodes))?;
    let report = script(&rig)?;
    if args.json {
        eprintln!("{report}");
        println!("{}", serde_json::to_string(&report)?);
    } else {
        println!("{report}");
    }
    ensure!(report.passed, "the drill with seed {} did not pass", rig.seed);
    rig.remove()
}
