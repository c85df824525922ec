//! `tallydb import`: replays an export, or a file that was written by hand in the change feed's form.
//!
//! The whole file is checked first, so a bad line changes nothing. An export must also be [`sealed`], and the
//! books must be empty or have that very export, and the nodes shut all other clients out until it is in. Then the file is sent, a window at a time, in the [`rounds`] that
//! its accounts allow. Every line is an idempotent write, so after an interruption the command is run again.

mod contention;
mod expiry;
mod file;
mod holds;
mod line;
mod lives;
pub mod metadata;
mod rounds;
mod sealed;
mod send;
mod survey;
mod sweeps;
mod transfers;

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, ensure};
use futures::{StreamExt, future::join, stream};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use tally_client::{Client, Error, Expected, PartialImport, with_retries};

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
const FILE_CHANGED: &str = "the file has changed since it was checked; run the command again";

#[derive(Debug, clap::Args)]
pub struct Import {
    /// What `tallydb export` printed, or JSON lines of your own, or - for standard input
    file: PathBuf,
    #[arg(skip)]
    addresses: Vec<String>,
}

impl Verb for Import {
    fn take_addresses(&mut self, addresses: Vec<String>) {
        self.addresses = addresses;
    }

    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let cannot_read = || format!("cannot read {}", self.file.display());
        let path = if self.file == *"-" { "/dev/stdin".as_ref() } else { &*self.file };
        let mut file = ChangeFile::new(open_input(path)?).with_context(cannot_read)?;
        let export = sealed::verify(&mut file)?;
        file.rewind()?;
        let client = if export.is_some() {
            client.connect_to_import(self.addresses).await?
        } else {
            sealed::refuse_while_unfinished(client).await?;
            client.clone()
        };
        // Every moment that it reads comes from these very books, so it may lie in a gap of theirs.
        let history = with_retries(|| client.history()).await?.id();
        let client = &client.expecting(Some(Expected::Named(history.into())));
        file.calendar = match &export {
            Some((_, calendar)) => calendar.clone().into(),
            None => with_retries(|| client.calendar()).await?,
        };
        let clock = Clock::read(client).await?;
        let survey = survey(client, clock, &mut file, export.is_some()).await?;
        ensure!(!file.has_changed()?, FILE_CHANGED);
        if let Some((export, calendar)) = export {
            sealed::adopt(client, &calendar).await?;
            if let Some(row) = sealed::begin(client, &export).await? {
                clock.pass(survey.not_before).await;
                replay(client, &mut file, &survey, true).await?;
                sealed::finish(client, &row).await.map_err(unfinished)?;
            }
        } else {
            clock.pass(survey.not_before).await;
            replay(client, &mut file, &survey, false).await?;
        }
        let changes = survey.changes;
        output
            .print(format!("All {changes} changes are in the books."), json!({"changes": changes}))
    }
}

/// For a command that has done its work on books that may have only a part of an export. Returns whether they have.
pub async fn warn_if_partial(client: &Client) -> bool {
    let found = with_retries(|| PartialImport::of(client)).await;
    match &found {
        Ok(None) => {}
        Ok(Some(partial)) => eprintln!("tallydb: {partial}"),
        Err(error) => {
            eprintln!("tallydb: cannot tell whether clients are let into the books: {error}")
        }
    }
    matches!(found, Ok(Some(_)))
}

async fn replay(
    client: &Client,
    file: &mut ChangeFile,
    survey: &Survey,
    is_export: bool,
) -> anyhow::Result<()> {
    let Survey { writes, last, ref expiries, .. } = *survey;
    let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len}, {eta} left")?;
    let (bar, mut reported) = (ProgressBar::new(writes).with_style(style), Duration::ZERO);
    for (is_last_pass, end) in [(false, writes - last), (true, writes)] {
        file.rewind()?;
        let (mut holds, mut rounds) = (Holds::default(), Rounds::new(is_export));
        while bar.position() < end {
            let (start, mut lines) = (file.offset(), 0);
            let clock = Clock::read(client).await.map_err(unfinished)?;
            let most = WINDOW_LINES.min(end - bar.position());
            while lines < most && file.offset() - start < WINDOW_BYTES {
                let mut line = file.next_line()?.and_then(Result::ok).context(FILE_CHANGED)?;
                if line.comes_last() != is_last_pass {
                    continue;
                }
                holds.add(&mut line).context(FILE_CHANGED)?;
                if let Some((hold, expiry)) = line.hold.as_mut().zip(expiries.get(&line.number)) {
                    hold.expiry = *expiry;
                }
                rounds.add(line, clock.now());
                lines += 1;
            }
            ensure!(!file.has_changed()?, FILE_CHANGED);
            for round in rounds.take() {
                send(client, clock, round, is_export, &bar).await?;
                if bar.is_hidden() && bar.elapsed() >= reported + REPORT_INTERVAL {
                    reported = bar.elapsed();
                    eprintln!("tallydb: {} of {writes} changes", bar.position());
                }
            }
        }
    }
    bar.finish_and_clear();
    Ok(())
}

async fn send(
    client: &Client,
    clock: Clock,
    round: Round,
    is_export: bool,
    bar: &ProgressBar,
) -> anyhow::Result<()> {
    let turns = match is_export {
        true => vec![Vec::from_iter(&round.others)],
        false => contention::in_turns(client, &round.others).await.map_err(unfinished)?,
    };
    let in_order = commit_in_order(client, &round.transfers, |count| bar.inc(count as u64));
    let others = async {
        let mut results = Vec::new();
        for lines in turns {
            let sent = stream::iter(lines).map(async |line| {
                let result = with_retries(|| send::send(client, clock, line)).await;
                bar.inc(1);
                result.map_err(|error| (line.number, error))
            });
            results = sent.buffer_unordered(PARALLEL_WRITES).collect().await;
            if results.iter().any(Result::is_err) {
                break;
            }
        }
        results
    };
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
