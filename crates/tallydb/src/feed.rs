//! `tallydb feed`.

use std::{
    io::{self, IsTerminal, Write},
    time::Duration,
};

use serde_json::json;
use tally_client::{AccountId, Client, Timestamp, feed::MAX_CHANGES};
use tally_server::proto::Change;

use crate::{
    output::{Output, escaped_lines},
    remote::{Verb, parse_time, until_answered},
    start_args::StartArgs,
};

#[derive(Debug, clap::Args)]
pub struct Feed {
    #[command(flatten)]
    from: StartArgs,
    /// After each page, print a line of the kind `cursor`, to store with that page's changes
    // Gains a place to go on from, however the command ends; there is nothing to measure. Off because
    // a digest is of the changes' lines. Turn it on for a consumer that resumes. See
    // journal/cursors.md.
    #[arg(long)]
    print_cursors: bool,
    /// Stop once everything up to this timestamp or RFC 3339 time is printed
    #[arg(long, value_parser = parse_time)]
    through: Option<Timestamp>,
    /// Stop once everything that has been acknowledged so far is printed
    #[arg(long, conflicts_with = "through")]
    once: bool,
    /// Read a recovered cluster that is shut. What follows its cut may be torn or have gaps
    // Gains the transfers that a backup as of the cut lacks; there is nothing to measure. Off because
    // a consumer would take them for commits. Turn it on where docs/operators/lost-majority.md says to. See
    // journal/recovery.md.
    #[arg(long)]
    salvage: bool,
    /// Only changes whose payer or account is at least this
    #[arg(long, value_name = "ACCOUNT", default_value_t = 0, hide_default_value = true)]
    first_account: u64,
    /// Only changes whose payer or account is at most this
    #[arg(long, value_name = "ACCOUNT", default_value_t = u64::MAX, hide_default_value = true)]
    last_account: u64,
}

impl Verb for Feed {
    async fn run(self, client: &Client, _: Output) -> anyhow::Result<()> {
        let client = if self.salvage { &client.salvaging() } else { client };
        let accounts = AccountId(self.first_account)..=AccountId(self.last_account);
        let mut feed = client.feed(accounts, self.from.start())?;
        if let Some(through) = self.through {
            until_answered(async || client.check_moment("through", through).await).await?;
        }
        let end = match self.through {
            None if self.once => client.any_clock().await?.latest,
            through => through.unwrap_or(Timestamp::MAX),
        };
        let mut lines = Vec::new();
        loop {
            let page =
                until_answered(async || feed.next(MAX_CHANGES, Duration::from_millis(200)).await)
                    .await?;
            lines.clear();
            let events = &page.events[..page.events.partition_point(|it| it.timestamp <= end)];
            for event in events {
                Change::from(event).write_line(&mut lines);
                lines.push(b'\n');
            }
            if self.print_cursors {
                let unprinted = page.events.get(events.len()).map(|it| it.timestamp.previous());
                let cursor = page.cursor.back_to(unprinted.unwrap_or(page.through));
                let (through, cursor) = (cursor.moment().to_string(), cursor.to_string());
                let line = json!({"kind": "cursor", "cursor": cursor, "through": through});
                writeln!(lines, "{line}")?;
            }
            // The escapes are JSON's, but a digest is of the bytes without them.
            if io::stdout().is_terminal() {
                lines = escaped_lines(String::from_utf8_lossy(&lines)).into_bytes();
            }
            match io::stdout().write_all(&lines) {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
                written => written?,
            }
            if page.through >= end {
                return Ok(());
            }
        }
    }
}
