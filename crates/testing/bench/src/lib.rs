//! `tallydb bench`: offers load to a cluster, measures it, and checks every answer.
//!
//! A run has five stages:
//!
//! 1. `books` makes sure that the cluster holds nobody's real money. `setup` splits the key space,
//!    then opens and funds whichever accounts are missing.
//! 2. `baseline` reads every balance at one timestamp. The history starts from there, so a run can
//!    follow another on the same cluster.
//! 3. Each `worker` thread sends its share of the `workload` as it falls due, whether or not
//!    earlier requests have been answered. That is an open-loop load. Latency counts from when a
//!    request was *due*, which avoids coordinated omission: a stall anywhere, even in this program,
//!    shows in the figures. What cannot be sent counts as failed.
//! 4. Transfers of unknown outcome are sent again until they have one. Every balance is read again.
//! 5. [`tally_checker`] replays the history. Only then is the run `verified`.
//!
//! Several machines can share every stage, as `distributed` explains. Nothing else may use a run's
//! accounts while it lasts, except through [`alongside`].
//!
//! The load goes through the Rust client, or with `--via` through nodes' gateways (`gateway`).
//! With `--feed`, a consumer follows the change feed beside it, and its pages are checked too (`feed`).
//!
//! Left out: general transactions.

mod args;
mod baseline;
mod books;
mod distributed;
mod feed;
mod gateway;
mod machine;
mod meter;
mod run;
mod setup;
mod summary;
mod usage;
mod watch;
mod worker;
mod workload;

use std::time::Duration;

pub use args::Args;
pub use feed::{FeedFigures, FeedVia};
pub use gateway::Via;
pub use meter::Second;
pub use run::{Load, alongside};
pub use summary::{HistoryFigures, Summary};
use tally_client::Invalid;
pub use usage::Usage;
pub use workload::{HistoryKind, IdFormat, Workload};

/// How long the stages before and after the load wait for a cluster that does not answer.
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// Runs the benchmark and prints its summary. Fails unless every answer was right.
pub fn run(args: Args) -> anyhow::Result<()> {
    // Unlike other commands it makes money up, so it never falls back on the usual address.
    let is_named = args.cluster.description()?.is_some() || !args.cluster.address.is_empty();
    anyhow::ensure!(is_named, Invalid::new("cluster", "give --dir or --address"));
    let summary = run::measure(&args, |_| {})?;
    if args.join.is_some() {
        return Ok(());
    }
    if args.json {
        eprintln!("{summary}");
        println!("{}", serde_json::to_string(&summary)?);
    } else {
        println!("{summary}");
    }
    anyhow::ensure!(summary.verified, "the run could not be verified");
    Ok(())
}

/// A bar on standard error, which stays hidden unless that is a terminal.
fn progress(stage: &'static str, length: u64) -> indicatif::ProgressBar {
    let style = indicatif::ProgressStyle::with_template("{prefix:>9} {bar:30} {percent:>3}% {msg}");
    indicatif::ProgressBar::new(length)
        .with_style(style.expect("the template is valid"))
        .with_prefix(stage)
        .with_finish(indicatif::ProgressFinish::AndClear)
}
