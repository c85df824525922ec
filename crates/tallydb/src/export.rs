//! `tallydb export`: the whole books as of one moment, for `tallydb import`.
//!
//! An export is the change feed from its beginning, with the [`lines`] that keep every request's outcome, and then
//! a [`seal`]. One that fails has no seal, so no import takes it.

pub mod contents;
pub mod lines;
mod old_pointers;
pub mod seal;

use std::time::Duration;

use tally_client::{
    Client, Cluster, Denial, Expected, GatePass, Invalid, When,
    feed::{ALL_ACCOUNTS, MAX_CHANGES},
    until_answered,
};

use self::{lines::Added, seal::SealedOutput};
use crate::{output::Output, remote::Verb};

const REFUSAL: &str = "the books cannot be exported";

#[derive(Debug, clap::Args)]
pub struct Export {}

impl Verb for Export {
    const PASS: GatePass = GatePass::Read;

    async fn run(self, client: &Client, _: Output) -> anyhow::Result<()> {
        if client.cluster().tenant().is_some() {
            let refusal = anyhow::Error::from(tally_client::Error::from(Denial::Forbidden));
            return Err(
                refusal.context("an export is of all accounts, so its token cannot be confined")
            );
        }
        let mut feed = client.feed(ALL_ACCOUNTS, None)?;
        old_pointers::wait_for_backfill(client).await?;
        let history = until_answered(async || client.history().await).await?.id();
        let end = until_answered(async || client.any_clock().await).await?.latest;
        if until_answered(async || contents::has_unfinished_import(client, When::At(end)).await)
            .await?
        {
            let problem = "an import into them is unfinished. Run it again first";
            return Err(Invalid::new(REFUSAL, problem).into());
        }
        if until_answered(async || contents::has_users_keys(client, end).await).await? {
            return Err(users_keys().into());
        }

        let (mut out, mut text) = (SealedOutput::default(), Vec::new());
        let calendar = (*until_answered(async || client.calendar().await).await?).clone();
        Added::Export { history: history.clone(), calendar }.write_line(&mut text);
        out.print(&text)?;
        loop {
            let page =
                until_answered(async || feed.next(MAX_CHANGES, Duration::from_millis(200)).await)
                    .await?;
            text.clear();
            let events = &page.events[..page.events.partition_point(|it| it.timestamp <= end)];
            lines::write_events(client, events, end, &mut text).await?;
            out.print(&text)?;
            if page.through >= end {
                break;
            }
        }
        lines::write_declines(client, end, &mut out).await?;
        // Blank books may have been restored meanwhile.
        let present = until_answered(async || client.history().await).await?;
        Expected::Seen(history.into()).check(&present.id())?;
        Ok(out.finish()?)
    }
}

fn users_keys() -> Invalid {
    let problem = "they have users' own keys, or the outcomes of transactions on those, which an \
                   export would lose. Move them with `tallydb backup` and `tallydb restore`";
    Invalid::new(REFUSAL, problem)
}
