//! `tallydb import`: replays a file in the change feed's form.
//!
//! The file is read twice. The first pass only checks it, so a bad line changes nothing. The second sends it, a
//! window at a time, in the [`rounds`] that its accounts allow. Every line is an idempotent write, so the
//! command keeps no state: after an interruption, it is run again.

mod file;
mod line;
mod open_holds;
mod rounds;

use std::{path::PathBuf, time::Duration};

use anyhow::Context;
use futures::{StreamExt, future::join, stream};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use tally_client::{Client, Error, Invalid, Timestamp, with_retries};
use tally_ledger::MAX_BATCH_TRANSFERS;
use tally_types::Map;

use self::{
    file::ChangeFile,
    open_holds::OpenHolds,
    rounds::{Round, Rounds},
};
use crate::{exit::Unfinished, output::Output, remote::Verb};

/// The first pass stops at this many bad lines.
const MAX_PROBLEMS: usize = 20;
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

/// What the first pass learns.
struct Survey {
    changes: u64,
    /// For each hold that the file does not end: the number of the line that sets its expiry, and that.
    expiries: Map<u64, Timestamp>,
}

impl Verb for Import {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let cannot_read = || format!("cannot read {}", self.file.display());
        let mut file = ChangeFile::open(&self.file).with_context(cannot_read)?;
        let Survey { changes, expiries } = survey(&mut file)?;
        file.rewind()?;

        let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len}, {eta} left")?;
        let (bar, mut reported) = (ProgressBar::new(changes).with_style(style), Duration::ZERO);
        let mut rounds = Rounds::default();
        while bar.position() < changes {
            let (start, mut lines) = (file.offset(), 0);
            let most = WINDOW_LINES.min(changes - bar.position());
            while lines < most && file.offset() - start < WINDOW_BYTES {
                let mut line = file.next_line()?.context("the file has been cut short")??;
                line.final_expiry = expiries.get(&line.number).copied();
                rounds.add(line);
                lines += 1;
            }
            for round in rounds.take() {
                send(client, round, &bar).await?;
                if bar.is_hidden() && bar.elapsed() >= reported + REPORT_INTERVAL {
                    reported = bar.elapsed();
                    eprintln!("tallydb: {} of {changes} changes", bar.position());
                }
            }
        }
        bar.finish_and_clear();
        output
            .print(format!("All {changes} changes are in the books."), json!({"changes": changes}))
    }
}

fn survey(file: &mut ChangeFile) -> anyhow::Result<Survey> {
    let (mut changes, mut problems, mut holds) = (0, Vec::new(), OpenHolds::default());
    while problems.len() < MAX_PROBLEMS
        && let Some(line) = file.next_line()?
    {
        changes += 1;
        match line {
            Err(problem) => problems.push(problem.to_string()),
            Ok(line) => holds.add(line),
        }
    }
    if !problems.is_empty() {
        let more = if problems.len() == MAX_PROBLEMS { "\n  and perhaps more" } else { "" };
        let problem = format!("nothing was imported\n  {}{more}", problems.join("\n  "));
        return Err(Invalid::new("the file has bad lines", problem).into());
    }
    Ok(Survey { changes, expiries: holds.expiries() })
}

/// Sends a round, and reports the earliest of its lines that failed.
async fn send(client: &Client, round: Round, bar: &ProgressBar) -> anyhow::Result<()> {
    let (numbers, transfers): (Vec<_>, Vec<_>) = round.transfers.into_iter().unzip();
    let in_order = async {
        let batches = transfers.chunks(MAX_BATCH_TRANSFERS);
        for (batch, numbers) in batches.zip(numbers.chunks(MAX_BATCH_TRANSFERS)) {
            let attempt = || async {
                match client.commit_in_order(batch).await {
                    Err((_, error)) if error.is_passing() => Err(error),
                    result => Ok(result),
                }
            };
            let result = with_retries(attempt).await.map_err(|error| (0, error)).flatten();
            result.map_err(|(place, error)| (numbers[place], error))?;
            bar.inc(batch.len() as u64);
        }
        Ok(())
    };
    let others = stream::iter(&round.others).map(async |line| {
        let result = with_retries(|| line.send(client)).await;
        bar.inc(1);
        result.map_err(|error| (line.number, error))
    });
    let others = others.buffer_unordered(PARALLEL_WRITES).collect::<Vec<_>>();
    let (in_order, others) = join(in_order, others).await;
    let failures = others.into_iter().chain([in_order]).filter_map(Result::err);
    let Some((number, error)) = failures.min_by_key(|it: &(u64, Error)| it.0) else {
        return Ok(());
    };
    let error = match error {
        error if error.is_passing() => anyhow::Error::from(Unfinished(error)),
        error => error.into(),
    };
    Err(error.context(format!("stopped at line {number}")))
}
