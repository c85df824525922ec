//! `tallydb export`.

pub mod lines;
mod old_pointers;

use std::{
    io::{self, IsTerminal, Write},
    time::Duration,
};

use tally_client::{
    Client, Cluster, Denial, Timestamp,
    feed::{ALL_ACCOUNTS, MAX_CHANGES},
};

use crate::{
    output::{Output, escaped_lines},
    remote::{Verb, until_answered},
};

#[derive(Debug, clap::Args)]
pub struct Export {}

impl Verb for Export {
    async fn run(self, client: &Client, _: Output) -> anyhow::Result<()> {
        if client.cluster().tenant().is_some() {
            let refusal = anyhow::Error::from(tally_client::Error::from(Denial::Forbidden));
            return Err(
                refusal.context("an export is of all accounts, so its token cannot be confined")
            );
        }
        let mut feed = client.feed(ALL_ACCOUNTS, None)?;
        old_pointers::wait_for_backfill(client).await?;
        let end = client.any_clock().await?.latest;
        loop {
            let page =
                until_answered(async || feed.next(MAX_CHANGES, Duration::from_millis(200)).await)
                    .await?;
            let mut text = Vec::new();
            let events = &page.events[..page.events.partition_point(|it| it.timestamp <= end)];
            lines::write_events(client, events, &mut text).await?;
            if io::stdout().is_terminal() {
                text = escaped_lines(String::from_utf8_lossy(&text)).into_bytes();
            }
            io::stdout().write_all(&text)?;
            if page.through >= end {
                break;
            }
        }
        lines::write_declines(client, (Timestamp::ZERO, end), &mut io::stdout()).await
    }
}
