//! `tallydb restore`: of one moment, or into a standby.

use serde_json::json;
use tally_backup::{Followed, Promoted, Target};
use tally_client::{Client, Timestamp};
use tally_server::place;

use crate::{
    backup::{Lines, classify, open, report, until_stopped},
    output::{self, Output},
    remote::{Verb, parse_time},
};

#[derive(Debug, clap::Args)]
pub struct Restore {
    /// Where the backups are [default for --promote: where --follow found them]
    #[arg(long, value_name = "URL", value_parser = place::url)]
    #[arg(required_unless_present = "promote")]
    from: Option<String>,
    /// The moment to restore: any timestamp or RFC 3339 time up to the newest backup [default: that]
    #[arg(long, value_parser = parse_time)]
    at: Option<Timestamp>,
    /// Make the cluster a standby: load each new backup until stopped, and serve no client
    // Gains a cluster that can open in seconds, whatever the size of the books. Off because the
    // command then never ends, and the cluster stays shut. Turn it on under a supervisor, beside
    // the source's `backup --follow`. See journal/standby.md.
    #[arg(long, conflicts_with_all = ["at", "allow_no_keys", "promote"])]
    follow: bool,
    /// Open a standby: load the backups that it lacks, and take over the applications' tokens
    #[arg(long)]
    promote: bool,
    /// If the backups do not have users' own keys as of that moment, restore all else
    // Gains the ledger at a moment that would be refused; there is nothing to measure. Off because
    // every key of users is then left out. Turn it on when restore refuses, and the ledger alone
    // will do. No journal entry covers the flag; journal/backup.md says why keys can be missing.
    #[arg(long)]
    allow_no_keys: bool,
    /// Where the old cluster's archive is now [default: where it was at the backup]
    #[arg(long, value_name = "URL", value_parser = place::url)]
    old_archive: Option<String>,
}

impl Verb for Restore {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let target = Target { at: self.at, allow_no_keys: self.allow_no_keys };
        let lines = Lines::new(self.follow);
        // `--history-id` has been checked, and a restore ends that history.
        let client = &client.clone().expecting(None);
        if self.promote {
            let places = (self.from, self.old_archive);
            let done = lines.during(tally_backup::promote(client, places, target, &lines)).await;
            return report_promotion(done.map_err(classify)?, output);
        }
        let repository = open(&self.from.expect("clap asks for it"), self.old_archive)?;
        if self.follow {
            // The standby stays current even if nobody reads of it.
            let loaded = |followed| drop(report_layer(followed, output));
            return until_stopped(async {
                tally_backup::stand_by(client, &repository, &lines, loaded).await?;
                eprintln!("the standby has been promoted, so there is no more to load");
                Ok(())
            })
            .await;
        }
        let done = lines.during(tally_backup::restore(client, &repository, target, &lines)).await;
        report("Restored", done.map_err(classify)?, output)
    }
}

fn report_layer(followed: Followed, output: Output) -> anyhow::Result<()> {
    let Followed { timestamp, lag, items, is_final } = followed;
    let (time, lag) = (output::time(timestamp), lag.as_secs_f64());
    let mut text = format!(
        "The standby has backup {timestamp} ({time}), and is {lag:.1} s behind: {items} versions and records."
    );
    if is_final {
        text += " That backup is final, so the standby can be promoted with no loss.";
    }
    let json = json!({
        "timestamp": timestamp.to_string(), "lag_seconds": lag, "items": items, "final": is_final,
    });
    output.print(text, json)
}

fn report_promotion(promoted: Promoted, output: Output) -> anyhow::Result<()> {
    let Promoted { timestamp, backup, is_final, has_keys, tokens, tokens_as_of } = promoted;
    let time = output::time(timestamp);
    let mut lines =
        vec![format!("The standby is open, with the books as of {timestamp} ({time}).")];
    lines.push(match is_final {
        true => "The last backup was final: the source is fenced, and nothing is lost.".into(),
        false => "The last backup was not final: whatever the source committed later is not here. \
                  If the source still runs, stop it, or both clusters can pay out the same money."
            .into(),
    });
    if !has_keys {
        lines.push("All of users' own keys were left out.".into());
    }
    let mut rows = output::table(["TOKEN", "ROLE", "ACCOUNTS", "TAKEN OVER"]);
    let mut listed = Vec::new();
    for token in &tokens {
        let taken = token.left_out.as_ref().map_or("yes".into(), |why| format!("no: {why}"));
        rows.add_row([
            &*token.name,
            &token.role,
            token.accounts.as_deref().unwrap_or("all"),
            &taken,
        ]);
        listed.push(json!({
            "name": token.name, "role": token.role, "accounts": token.accounts,
            "taken_over": token.left_out.is_none(), "reason": token.left_out,
        }));
    }
    lines.push(match tokens_as_of {
        None => "The backups have no tokens, so make new ones.".into(),
        Some(_) if tokens.is_empty() => "The source had no tokens.".into(),
        Some(backup) => format!("The source had these tokens, as of backup {backup}:\n\n{rows}"),
    });
    let json = json!({
        "timestamp": timestamp.to_string(), "backup": backup.to_string(), "final": is_final,
        "has_keys": has_keys, "tokens": listed, "tokens_as_of": tokens_as_of.map(|it| it.to_string()),
    });
    output.print(lines.join("\n"), json)
}
