//! `tallydb feed`.

use std::{
    io::{self, IsTerminal, Write},
    net::SocketAddr,
};

use serde_json::json;
use tally_client::{AccountId, Client, Invalid, Timestamp, until_answered};
use tally_events::{Delivery, Error, EventPage, Selection, SinkArgs, Source};
use tally_server::{ClusterArgs, proto::Change};
use tally_types::Denial;
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    exit::No,
    output::{Output, escaped_lines},
    remote::{Verb, parse_time},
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
    /// In place of the changes, give each leg that moved money, under its own account and with
    /// that account's balance
    // Gains a payee its credits, which the changes list under their payers. Off because it has only
    // movements of money, and scans its ranges. Turn it on for receipts. See journal/events.md.
    #[arg(long, conflicts_with = "salvage")]
    entries: bool,
    #[command(flatten, next_help_heading = "Events")]
    sink: SinkArgs,
    /// Keep the sink's cursor in the cluster under this name, and take it over from any other
    /// process. --cursor and --since count only while the name is new
    #[arg(long, requires = "to", conflicts_with_all = ["print_cursors", "salvage"])]
    name: Option<String>,
    /// Leave out the event with this id, because the sink can never take it
    #[arg(long, value_name = "EVENT_ID", requires = "to")]
    skip: Vec<String>,
    /// Serve the lag and the counts at /metrics on this address
    #[arg(long, value_name = "IP:PORT", requires = "to")]
    metrics: Option<SocketAddr>,
}

impl Verb for Feed {
    async fn run(self, client: &Client, _: Output) -> anyhow::Result<()> {
        let client = if self.salvage { &client.salvaging() } else { client };
        let Some(delivery) = self.delivery()? else {
            return self.print(Source::new(client, &self.selection(client).await?)?).await;
        };
        if let Some(address) = self.metrics {
            delivery.serve_metrics(address).await?;
        }
        let selection = self.selection(client).await?;
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let stop = async {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
            }
        };
        delivery.run(client, selection, stop).await.map_err(|error| match error {
            Error::Cluster(error) => error.into(),
            Error::Invalid(error) => error.into(),
            Error::TakenOver
            | Error::Removed
            | Error::OtherHistory { .. }
            | Error::OtherHistoryAndUse { .. }
            | Error::NewAcrossGap { .. } => No(error.to_string()).into(),
            Error::OtherToken { .. } => {
                anyhow::Error::from(tally_client::Error::Denied(Denial::Forbidden)).context(error)
            }
            Error::Refused { .. } => error.into(),
        })
    }

    fn waits_for_cluster(&self) -> bool {
        self.name.is_some()
    }

    /// Wrong flags are refused before any wait for the cluster.
    fn run_alone(&self, _: &ClusterArgs, _: Output) -> Option<anyhow::Result<()>> {
        self.delivery().err().map(|error| Err(error.into()))
    }
}

impl Feed {
    fn delivery(&self) -> Result<Option<Delivery>, Invalid> {
        self.name.as_ref().map(|name| Delivery::new(&self.sink, name, &self.skip)).transpose()
    }

    async fn selection(&self, client: &Client) -> anyhow::Result<Selection> {
        let accounts = AccountId(self.first_account)..=AccountId(self.last_account);
        let accounts = client.feed_accounts(accounts)?;
        if let Some(through) = self.through {
            until_answered(async || client.check_moment("through", through).await).await?;
        }
        let end = match self.through {
            None if self.once && self.waits_for_cluster() => {
                until_answered(async || client.any_clock().await).await?.latest
            }
            None if self.once => client.any_clock().await?.latest,
            through => through.unwrap_or(Timestamp::MAX),
        };
        Ok(Selection { accounts, has_entries: self.entries, start: self.from.start(), end })
    }

    async fn print(&self, mut source: Source) -> anyhow::Result<()> {
        let mut lines = Vec::new();
        while let Some(page) = source.next().await? {
            lines.clear();
            match &page {
                // A digest is of these lines, so they have no `event_id`.
                EventPage::Changes(page) => page.events.iter().for_each(|event| {
                    Change::from(event).write_line(&mut lines);
                    lines.push(b'\n');
                }),
                EventPage::Entries(_) => {
                    for event in page.encode(source.tenant_ids(&page).await?) {
                        lines.extend_from_slice(&event.json);
                        lines.push(b'\n');
                    }
                }
            }
            if self.print_cursors {
                let cursor = page.cursor();
                let (through, cursor) = (cursor.moment().to_string(), cursor.to_string());
                let line = json!({"kind": "cursor", "cursor": cursor, "through": through});
                writeln!(lines, "{line}")?;
            }
            // The escapes are JSON's, but a digest is of the bytes without them.
            if io::stdout().is_terminal() {
                lines = escaped_lines(String::from_utf8_lossy(&lines)).into_bytes();
            }
            match io::stdout().write_all(&lines) {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => break,
                written => written?,
            }
        }
        Ok(())
    }
}
