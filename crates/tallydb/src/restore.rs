//! `tallydb restore`: of one moment, or into a standby.

use serde_json::json;
use tally_backup::{Followed, Promoted, Promotion, Target, Tokens};
use tally_client::{Client, GatePass, Timestamp};
use tally_server::place;

use crate::{
    backup::{Lines, classify, open, report, until_stopped},
    import::warn_if_partial,
    output::{self, Output},
    remote::{Verb, parse_time},
    send_again,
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
    /// Open a standby, once it has loaded the backups that it lacks
    ///
    /// It needs a final backup, or else --at. With neither it changes nothing, and names the newest moment
    /// that it can open.
    #[arg(long)]
    promote: bool,
    /// Take over the applications' tokens from the newest layer, though one may have been revoked since
    /// [default: only from a final backup]
    // Gains applications that need no new tokens. Off because a token that was revoked after that layer
    // works again. Turn it on if none was, or if you will revoke it anew. See journal/choosing-a-backup.md.
    #[arg(long, requires = "promote", conflicts_with = "no_tokens")]
    take_tokens: bool,
    /// Take over none of the source's tokens
    #[arg(long, requires = "promote")]
    no_tokens: bool,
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
    const PASS: GatePass = GatePass::Read;

    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let target = Target { at: self.at, allow_no_keys: self.allow_no_keys };
        let lines = Lines::new(self.follow);
        // `--history-id` has been checked, and a restore ends that history.
        let client = &client.clone().expecting(None);
        if self.promote {
            let takes_tokens = (self.take_tokens || self.no_tokens).then_some(self.take_tokens);
            let promotion =
                Promotion { place: self.from, archive: self.old_archive, target, takes_tokens };
            let done = lines.during(tally_backup::promote(client, &promotion, &lines)).await;
            let promoted = done.map_err(classify)?;
            return report_promotion(promoted, warn_if_partial(client).await, output);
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
        report("Restored", done.map_err(classify)?, output)?;
        warn_if_partial(client).await;
        Ok(())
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

fn report_promotion(promoted: Promoted, is_partial: bool, output: Output) -> anyhow::Result<()> {
    let Promoted { timestamp, backup, is_final, lacks_after, has_keys, tokens } = promoted;
    let tokens_as_of = tokens.as_ref().map(|it| it.as_of);
    let tokens = tokens.map_or(Vec::new(), |Tokens { listed, .. }| listed);
    let time = output::time(timestamp);
    let state = if is_partial { "promoted, but shut by an import" } else { "open" };
    let mut lines =
        vec![format!("The standby is {state}, with the books as of {timestamp} ({time}).")];
    lines.push(match (is_final, lacks_after) {
        (None, _) => {
            "Its backup is gone, so only the first promotion could tell whether that was final."
                .into()
        }
        (_, None) => "The last backup was final: the source is fenced, and nothing is lost.".into(),
        (Some(true), Some(after)) => format!(
            "The last backup was final, but the source had not finished sending again after an earlier loss. {}",
            send_again::rule(after)
        ),
        (_, Some(after)) => {
            format!("The last backup was not final. {}", send_again::after_restore(after))
        }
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
        None => "This run took over no tokens, so make any that applications lack.".into(),
        Some(_) if tokens.is_empty() => "The source had no tokens.".into(),
        Some(backup) => format!("The source had these tokens, as of backup {backup}:\n\n{rows}"),
    });
    let json = json!({
        "timestamp": timestamp.to_string(), "backup": backup.to_string(), "final": is_final,
        "send_again_after": lacks_after.map(|it| it.to_string()), "import_unfinished": is_partial,
        "has_keys": has_keys, "tokens": listed, "tokens_as_of": tokens_as_of.map(|it| it.to_string()),
    });
    output.print(lines.join("\n"), json)
}
