//! `tallydb backup` and `tallydb restore`.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use serde_json::json;
use tally_backup::{Archive, Error, Progress, Summary};
use tally_client::{Client, Invalid, Timestamp};

use crate::{
    exit::No,
    output::{self, Output},
    remote::{Verb, parse_time},
};

const REPORT_EVERY: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct Backup {
    /// A directory, or s3://BUCKET/PREFIX with the usual AWS_ variables. It can hold many backups
    #[arg(long, value_name = "URL")]
    to: String,
    /// Copy only the history since the newest backup there
    #[arg(long)]
    incremental: bool,
}

#[derive(Debug, clap::Args)]
pub struct Restore {
    /// Where the backups are
    #[arg(long, value_name = "URL")]
    from: String,
    /// The timestamp of the one to restore [default: the newest]
    #[arg(long, value_parser = parse_time)]
    at: Option<Timestamp>,
}

impl Verb for Backup {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let archive = Archive::open(&self.to).map_err(classify)?;
        let done = tally_backup::backup(client, &archive, self.incremental, &Lines::new()).await;
        report("Saved", done.map_err(classify)?, output)
    }
}

impl Verb for Restore {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let archive = Archive::open(&self.from).map_err(classify)?;
        let done = tally_backup::restore(client, &archive, self.at, &Lines::new()).await;
        report("Restored", done.map_err(classify)?, output)
    }
}

fn report(verb: &str, summary: Summary, output: Output) -> anyhow::Result<()> {
    let Summary { timestamp, base, items, bytes } = summary;
    let (time, size) = (output::time(timestamp), output::bytes(bytes));
    let kind = base.map_or("full".into(), |base| format!("a layer on {base}"));
    let text = format!(
        "{verb} backup {timestamp} ({time}), {kind}: {items} versions and records, {size}."
    );
    let (timestamp, base) = (timestamp.to_string(), base.map(|base| base.to_string()));
    output
        .print(text, json!({"timestamp": timestamp, "base": base, "items": items, "bytes": bytes}))
}

/// Gives an error its exit code.
fn classify(error: Error) -> anyhow::Error {
    match error {
        Error::Cluster(error) => error.into(),
        Error::Url(_) => Invalid::new("URL", error.to_string()).into(),
        Error::Store(_) | Error::Disk(_) | Error::Mismatch => error.into(),
        refusal => No(refusal.to_string()).into(),
    }
}

/// Progress on standard error, in lines that suit a log as well as a terminal.
struct Lines {
    phase: Cell<(&'static str, u64)>,
    done: Cell<(u64, u64)>,
    printed: Cell<Instant>,
}

impl Lines {
    fn new() -> Self {
        Self { phase: Cell::default(), done: Cell::default(), printed: Cell::new(Instant::now()) }
    }
}

impl Progress for Lines {
    fn begin(&self, phase: &'static str, steps: u64) {
        self.phase.set((phase, steps));
        self.done.set((0, 0));
        eprintln!("{phase}: 0 of {steps}");
    }

    fn advance(&self, steps: u64, bytes: u64) {
        self.done.update(|done| (done.0 + steps, done.1 + bytes));
        let ((phase, all), (steps, bytes)) = (self.phase.get(), self.done.get());
        if steps == all || self.printed.get().elapsed() >= REPORT_EVERY {
            self.printed.set(Instant::now());
            let moved =
                if bytes > 0 { format!(", {}", output::bytes(bytes)) } else { String::new() };
            eprintln!("{phase}: {steps} of {all}{moved}");
        }
    }
}
