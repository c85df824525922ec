//! `tallydb upgrade`: shows and raises the cluster's [active format](ClusterFormat).

use std::time::{Duration, Instant};

use anyhow::Context;
use serde_json::json;
use tally_client::{Client, Error, Via, feed::IdSwitch};
use tally_types::{ClusterFormat, Duty, FormatStatus, NodeStatus, Order};
use tokio::time::sleep;

use crate::{
    exit::{No, Unfinished},
    output::{Output, table},
    remote::Verb,
};

/// How long `finalize` waits for every node to use the new format.
const FINALIZE_TIMEOUT: Duration = Duration::from_secs(30);
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(100);

#[derive(Debug, clap::Args)]
pub struct Upgrade {
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Show the active format, and each node's release (the default)
    Status,
    /// Raise the active format to the newest that the nodes know. There is then no going back
    ///
    /// It changes nothing unless every node is up and knows that format, as do all the commands and
    /// Rust clients that are connected. It may be run again.
    Finalize,
}

impl Verb for Upgrade {
    async fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let mut standing = Standing::read(client).await?;
        if matches!(self.command, Some(Command::Finalize)) {
            // A node that has just been restarted, or has just lost an older client, has yet to report that.
            let is_ready = |it: &Standing| it.all_know(it.newest());
            standing = standing.wait_until(client, is_ready, REPORT_TIMEOUT).await;
            let target = standing.newest();
            match client.order(Order::Finalize(target), None).await {
                Err(Error::Invalid(why)) => {
                    return Err(No(format!("nothing was finalized: {}", why.problem)).into());
                }
                result => result?,
            }
            standing = standing.wait_until(client, |it| it.is_at(target), FINALIZE_TIMEOUT).await;
            if !standing.is_at(target) {
                standing.print(output)?;
                let advice =
                    "the cluster goes on by itself once every node is up on the newer release";
                return Err(Unfinished(Error::Unavailable)).context(advice);
            }
            // Books that are shut, fenced or full make it later, if ever.
            _ = tokio::time::timeout(REPORT_TIMEOUT, IdSwitch::of(client.clone()).wait()).await;
        }
        standing.print(output)
    }
}

struct Standing {
    format: ClusterFormat,
    /// All but those that are decommissioned.
    nodes: Vec<NodeStatus>,
}

impl Standing {
    async fn read(client: &Client) -> Result<Self, Error> {
        let (format, mut nodes) = tokio::try_join!(client.format(Via::Route), client.nodes())?;
        nodes.retain(|node| node.duty == Duty::Serve || node.replicas > 0);
        Ok(Self { format, nodes })
    }

    /// Reads it again until it `is_done`, or for `timeout`.
    async fn wait_until(
        mut self,
        client: &Client,
        is_done: impl Fn(&Self) -> bool,
        timeout: Duration,
    ) -> Self {
        let began = Instant::now();
        while !is_done(&self) && began.elapsed() < timeout {
            sleep(POLL).await;
            self = Self::read(client).await.unwrap_or(self);
        }
        self
    }

    fn all_know(&self, format: u8) -> bool {
        let knows = |it: &FormatStatus| it.newest.min(it.of_clients.unwrap_or(u8::MAX)) >= format;
        self.reported().filter(knows).count() == self.nodes.len()
    }

    fn reported(&self) -> impl Iterator<Item = FormatStatus> {
        self.nodes.iter().filter_map(|node| Some(node.health.as_ref()?.format))
    }

    /// The newest format that any node knows.
    fn newest(&self) -> u8 {
        self.reported().map(|it| it.newest).fold(self.format.target, u8::max)
    }

    fn is_at(&self, format: u8) -> bool {
        self.format.active >= format && self.reported().all(|it| it.active >= format)
    }

    fn print(&self, output: Output) -> anyhow::Result<()> {
        let mut rows = table(["node", "release", "newest format", "its clients' newest"]);
        let nodes = Vec::from_iter(self.nodes.iter().map(|node| {
            let (id, health) = (node.member.id, node.health.as_ref());
            let release = health.map(|it| it.setup.release.clone());
            let newest = health.map(|it| it.format.newest);
            let of_clients = health.and_then(|it| it.format.of_clients);
            let [own, theirs] = [newest, of_clients].map(|it| it.map_or("-".into(), |it| it.to_string()));
            rows.add_row([id.to_string(), release.clone().unwrap_or("silent".into()), own, theirs]);
            json!({"id": id, "release": release, "newest_format": newest, "newest_format_of_clients": of_clients})
        }));
        let (ClusterFormat { active, target }, newest) = (self.format, self.newest());
        let (state, sentence) = if active < target {
            (
                "finalizing",
                format!("Format {target} is being finalized, which waits for every node."),
            )
        } else if active < newest {
            let next =
                format!("Once every node knows format {newest}, run `tallydb upgrade finalize`.");
            ("pending", format!("{next} Until then you can go back."))
        } else {
            ("final", "There is nothing to finalize.".into())
        };
        let json = json!({"active_format": active, "newest_format": newest, "state": state, "nodes": nodes});
        output.print(format!("{rows}\n\nThe active format is {active}. {sentence}"), json)
    }
}
