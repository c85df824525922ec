//! `tallydb import`: replays a file in the change feed's form.
//!
//! The file is read twice. The first pass only checks it, so a bad line changes nothing. The second sends it, a
//! window at a time, in the [`rounds`] that its accounts allow. Every line is an idempotent write, so the
//! command keeps no state: after an interruption, it is run again.

mod expiry;
mod file;
mod holds;
mod line;
mod lives;
pub mod metadata;
mod rounds;
mod send;
mod survey;
mod sweeps;
mod transfers;

use std::{path::PathBuf, time::Duration};

use anyhow::Context;
use futures::{StreamExt, future::join, stream};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use tally_client::{Client, Error, TransferKey, with_retries};
use tally_types::Map;

use self::{
    expiry::Clock,
    file::ChangeFile,
    holds::Holds,
    rounds::{Round, Rounds},
    survey::{Survey, survey},
    transfers::commit_in_order,
};
use crate::{
    exit::{Unfinished, open_input},
    output::Output,
    remote::Verb,
};

/// A window ends at whichever of these comes first.
const WINDOW_LINES: u64 = 16_000;
const WINDOW_BYTES: u64 = 32 << 20;
/// How many writes other than plain transfers are under way at once.
const PARALLEL_WRITES: usize = 2048;
/// How often progress is told, if standard error is no terminal.
const REPORT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct Import {
    /// JSON lines, as `tallydb feed` prints them, or - for standard input
    file: PathBuf,
}

impl Verb for Import {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let cannot_read = || format!("cannot read {}", self.file.display());
        let path = if self.file == *"-" { "/dev/stdin".as_ref() } else { &*self.file };
        let mut file = ChangeFile::new(open_input(path)?).with_context(cannot_read)?;
        let (clock, mut holds) = (Clock::read(client).await?, Holds::default());
        let Survey { writes, changes, expiries, short_lived, latest } =
            survey(client, clock, &mut file, &mut holds).await?;
        if file.is_plain_feed() {
            eprintln!(
                "tallydb: this is a plain feed, or an export that was cut short. If the old books declined a \
                 request, or it changed nothing there, its retry will run here as a new one. To prevent \
                 that, import a whole `tallydb export`"
            );
        }
        keep_in_force(client, clock, short_lived).await?;
        clock.wait_for_expiries_through(latest).await;
        holds.rewind();
        file.rewind()?;

        let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len}, {eta} left")?;
        let (bar, mut reported) = (ProgressBar::new(writes).with_style(style), Duration::ZERO);
        let mut rounds = Rounds::default();
        while bar.position() < writes {
            let (start, mut lines) = (file.offset(), 0);
            let clock = Clock::read(client).await.map_err(unfinished)?;
            let most = WINDOW_LINES.min(writes - bar.position());
            while lines < most && file.offset() - start < WINDOW_BYTES {
                let mut line =
                    file.next_line()?.and_then(Result::ok).context("the file has changed")?;
                holds.add(client, &mut line).await.map_err(unfinished)??;
                if let Some((hold, expiry)) = line.hold.as_mut().zip(expiries.get(&line.number)) {
                    hold.expiry = *expiry;
                }
                rounds.add(line, clock.now());
                lines += 1;
            }
            for round in rounds.take() {
                send(client, clock, round, &bar).await?;
                if bar.is_hidden() && bar.elapsed() >= reported + REPORT_INTERVAL {
                    reported = bar.elapsed();
                    eprintln!("tallydb: {} of {writes} changes", bar.position());
                }
            }
        }
        bar.finish_and_clear();
        output
            .print(format!("All {changes} changes are in the books."), json!({"changes": changes}))
    }
}

/// Extends the holds of earlier imports, so that none runs out while the lines above its own are sent.
async fn keep_in_force(
    client: &Client,
    clock: Clock,
    holds: Map<TransferKey, u64>,
) -> anyhow::Result<()> {
    let results = stream::iter(holds).map(async |(hold, number)| {
        let result = with_retries(|| lives::keep_in_force(client, clock, &hold)).await;
        result.map_err(|error| (number, error))
    });
    report(results.buffer_unordered(PARALLEL_WRITES).collect::<Vec<_>>().await)
}

async fn send(
    client: &Client,
    clock: Clock,
    round: Round,
    bar: &ProgressBar,
) -> anyhow::Result<()> {
    let in_order = commit_in_order(client, &round.transfers, |count| bar.inc(count as u64));
    let others = stream::iter(&round.others).map(async |line| {
        let result = with_retries(|| send::send(client, clock, line)).await;
        bar.inc(1);
        result.map_err(|error| (line.number, error))
    });
    let others = others.buffer_unordered(PARALLEL_WRITES).collect::<Vec<_>>();
    let (in_order, others) = join(in_order, others).await;
    report(others.into_iter().chain([in_order]))
}

/// Reports the earliest line that failed.
fn report(results: impl IntoIterator<Item = Result<(), (u64, Error)>>) -> anyhow::Result<()> {
    let failures = results.into_iter().filter_map(Result::err);
    let Some((number, error)) = failures.min_by_key(|it| it.0) else {
        return Ok(());
    };
    Err(unfinished(error).context(format!("stopped at line {number}")))
}

/// Gives its exit code to an error that came once lines may be in.
fn unfinished(error: Error) -> anyhow::Error {
    if error.is_passing() { Unfinished(error).into() } else { error.into() }
}
