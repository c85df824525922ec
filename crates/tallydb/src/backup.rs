//! `tallydb backup`, and what `tallydb restore` shares with it.

use std::{
    cell::Cell,
    pin::pin,
    time::{Duration, Instant},
};

use serde_json::json;
use tally_backup::{BucketError, Error, Progress, Repository, Summary};
use tally_client::{Client, GatePass, Invalid};
use tally_server::{ClusterDescription, place};
use tokio::{
    signal::unix::{SignalKind, signal},
    time::timeout,
};

use crate::{
    exit::{No, PartlyDone, Unfinished},
    output::{self, Output},
    remote::Verb,
    send_again,
};

const REPORT_EVERY: Duration = Duration::from_secs(2);
/// After this long with no progress, the command says that it is still at work.
const MAX_SILENCE: Duration = Duration::from_secs(30);

#[derive(Debug, clap::Args)]
pub struct Backup {
    /// A directory, or s3://BUCKET/PREFIX with the usual AWS_ variables. It can hold many backups
    #[arg(long, value_name = "URL", value_parser = place::url)]
    #[arg(required_unless_present = "call_off")]
    to: Option<String>,
    /// Copy only the history since the newest backup there
    // Gains space and time: a layer costs only what has changed. Off because such a layer is
    // worthless without those below it. Turn it on for frequent backups between full ones. See
    // journal/backup-by-nodes.md.
    #[arg(long)]
    incremental: bool,
    /// Keep taking incremental backups until stopped, after a full one if there is none
    // Gains a backup that is seconds behind the cluster. Off because the command then never ends.
    // Turn it on under a supervisor, beside regular full backups. See journal/backup-by-nodes.md.
    #[arg(long)]
    follow: bool,
    /// Fence the cluster for good, and save all that it has ever committed, so that another can take over
    ///
    /// The cluster then takes no writes, and answers no reads of the present. It needs an admin. If it is
    /// cut short, run it again.
    #[arg(long = "final", conflicts_with = "follow")]
    is_final: bool,
    /// Have the cluster take writes again, after a --final that was cut short before it sealed the fence
    #[arg(long, conflicts_with_all = ["to", "incremental", "follow", "is_final", "self_contained"])]
    call_off: bool,
    /// How often to take one
    #[arg(long, requires = "follow", default_value = "5s")]
    #[arg(value_parser = humantime::parse_duration)]
    every: Duration,
    /// The cluster's archive. What it holds is not copied, so a restore needs it too [default: a
    /// lab's --archive]
    // Gains a smaller backup; by how much was not measured. Off because the backup is then worth
    // only as much as the archive. Turn it on if the archive is kept as safe as the backups. No
    // journal entry covers the choice; journal/bugs/bug-16-self-contained-layer.md has its risk.
    #[arg(long, env = "TALLYDB_ARCHIVE", value_name = "URL", value_parser = place::url)]
    archive: Option<String>,
    /// Copy what the archive holds too, so that the backup needs nothing else
    // Gains a backup that outlives the archive. Off because `archive` is given in order to copy
    // less; neither gain nor cost was measured. Turn it on where `archive` is set, for a backup
    // that must stand alone. See journal/bugs/bug-16-self-contained-layer.md.
    #[arg(long)]
    self_contained: bool,
    /// Begin afresh in a place that this cluster has saved backups in, and that has been emptied
    // Gains the reuse of a place; there is nothing to measure. Off because a share that is not
    // mounted looks empty too. Turn it on for one backup, after emptying the place yourself. See
    // journal/bugs/bug-901-follower-saves-to-a-bare-mount.md.
    #[arg(long, conflicts_with = "call_off")]
    allow_empty_place: bool,
}

pub fn open(url: &str, archive: Option<String>) -> anyhow::Result<Repository> {
    let opened = Repository::open(url);
    match archive {
        Some(archive) => opened.and_then(|it| it.with_archive(&archive)).map_err(classify),
        None => opened.map_err(classify),
    }
}

impl Verb for Backup {
    const PASS: GatePass = GatePass::Read;

    fn take_defaults(&mut self, lab: ClusterDescription) {
        self.archive = self.archive.take().or(lab.archive);
    }

    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let Some(to) = &self.to else { return call_off(client, output).await };
        let mut repository = open(to, self.archive.filter(|_| !self.self_contained))?;
        if self.allow_empty_place {
            repository = repository.allowing_empty();
        }
        let lines = Lines::new(self.follow || self.is_final);
        if self.follow {
            return follow(client, &repository, self.every, &lines, output).await;
        }
        let done = if self.is_final {
            lines.during(tally_backup::final_backup(client, &repository, &lines)).await
        } else {
            lines.during(tally_backup::backup(client, &repository, self.incremental, &lines)).await
        };
        report("Saved", done.map_err(classify)?, output)?;
        crate::import::warn_if_partial(client).await;
        Ok(())
    }
}

async fn call_off(client: &Client, output: Output) -> anyhow::Result<()> {
    let had_fence = tally_backup::call_off(client).await.map_err(classify)?;
    let text = match had_fence {
        true => "The fence is called off, and the cluster takes writes.",
        false => "The cluster has no fence.",
    };
    output.print(text, json!({ "called_off": had_fence }))
}

/// Returns after a final backup, or on SIGTERM or SIGINT. It marks the layer that was then under way as failed.
async fn follow(
    client: &Client,
    repository: &Repository,
    every: Duration,
    lines: &Lines,
    output: Output,
) -> anyhow::Result<()> {
    // Backups go on even if nobody reads of them.
    let saved = |summary| drop(report("Saved", summary, output));
    let ended = until_stopped(tally_backup::follow(client, repository, every, lines, saved)).await;
    repository.abandon_dropped().await;
    ended
}

/// Awaits `work`, or else SIGTERM or SIGINT.
pub async fn until_stopped(work: impl Future<Output = Result<(), Error>>) -> anyhow::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        ended = work => ended.map_err(classify),
        _ = terminate.recv() => Ok(()),
        _ = tokio::signal::ctrl_c() => Ok(()),
    }
}

pub fn report(verb: &str, summary: Summary, output: Output) -> anyhow::Result<()> {
    let Summary {
        timestamp,
        loaded_through,
        lacks_after,
        backup,
        has_keys,
        is_final,
        base,
        items,
        bytes,
        archived_items,
        resumed_items,
        tasks,
    } = summary;
    let (time, size) = (output::time(backup), output::bytes(bytes));
    let kind = base.map_or("full".into(), |base| format!("a layer on {base}"));
    let mut text =
        format!("{verb} backup {backup} ({time}), {kind}: {items} versions and records, {size}.");
    if archived_items > 0 {
        text += &format!(" {archived_items} of them lie in the archive.");
    }
    if resumed_items > 0 {
        text += &format!(" An earlier try had done {resumed_items} of them.");
    }
    if timestamp < loaded_through {
        let cut = output::time(timestamp);
        text +=
            &format!(" It may lack any transaction after its cluster's cut, {timestamp} ({cut}).");
    }
    if loaded_through < backup {
        let time = output::time(loaded_through);
        text += &format!(" All after {loaded_through} ({time}) was left out.");
    }
    if !has_keys {
        text += " All of users' own keys were left out.";
    }
    if is_final {
        text += " It is final: its cluster is fenced for good, and has committed nothing else.";
    }
    if let Some(after) = lacks_after {
        text += &format!("\n{}", send_again::after_restore(after));
    }
    let json = json!({
        "final": is_final, "send_again_after": lacks_after.map(|it| it.to_string()),
        "timestamp": timestamp.to_string(), "backup": backup.to_string(), "has_keys": has_keys,
        "base": base.map(|base| base.to_string()), "items": items, "bytes": bytes,
        "archived_items": archived_items, "resumed_items": resumed_items,
        "tasks_by_nodes": tasks.by_nodes, "tasks_by_command": tasks.by_command,
    });
    output.print(text, json)
}

/// Gives an error its exit code.
pub fn classify(error: Error) -> anyhow::Error {
    match error {
        Error::Cluster(error) => error.into(),
        Error::CutShort(error) => Unfinished(error).into(),
        Error::LeftRaised(_) | Error::LeftSealed(_) => PartlyDone(error.to_string()).into(),
        Error::Offered(offer) => match offer.lacks_after {
            Some(after) => No(format!("{offer}\n{}", send_again::after_restore(after))).into(),
            None => No(offer.to_string()).into(),
        },
        Error::Bucket(BucketError::Url(_)) => Invalid::new("URL", error.to_string()).into(),
        Error::Bucket(_) | Error::Store(_) | Error::Disk(_) | Error::Mismatch => error.into(),
        refusal => No(refusal.to_string()).into(),
    }
}

/// Progress on standard error, in lines that suit a log as well as a terminal.
pub struct Lines {
    phase: Cell<(&'static str, u64)>,
    done: Cell<(u64, u64)>,
    printed: Cell<Instant>,
    noted: Cell<String>,
    /// Whether to leave out the phases that are over in a moment.
    is_terse: bool,
}

impl Lines {
    pub fn new(is_terse: bool) -> Self {
        let (phase, done, noted) = Default::default();
        Self { phase, done, noted, printed: Cell::new(Instant::now()), is_terse }
    }

    /// Awaits `work`, whose retries are silent.
    pub async fn during<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            match timeout(MAX_SILENCE, &mut work).await {
                Ok(result) => return result,
                Err(_) if self.printed.get().elapsed() < MAX_SILENCE => {}
                Err(_) => eprintln!("waiting for the store or the cluster"),
            }
        }
    }
}

impl Progress for Lines {
    fn note(&self, text: &str) {
        // A follower would say the same of every layer.
        if self.noted.replace(text.into()) != text {
            eprintln!("{text}");
        }
    }

    fn begin(&self, phase: &'static str, steps: u64) {
        self.phase.set((phase, steps));
        self.done.set((0, 0));
        self.printed.set(Instant::now());
        if !self.is_terse {
            eprintln!("{phase}: 0 of {steps}");
        }
    }

    fn advance(&self, steps: u64, bytes: u64) {
        self.done.update(|done| (done.0 + steps, done.1 + bytes));
        let ((phase, all), (steps, bytes)) = (self.phase.get(), self.done.get());
        if (steps == all && !self.is_terse) || self.printed.get().elapsed() >= REPORT_EVERY {
            self.printed.set(Instant::now());
            let moved =
                if bytes > 0 { format!(", {}", output::bytes(bytes)) } else { String::new() };
            eprintln!("{phase}: {steps} of {all}{moved}");
        }
    }
}
