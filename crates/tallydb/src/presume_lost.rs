//! `tallydb node presume-lost`, which works with no directory.

use std::path::PathBuf;

use anyhow::ensure;
use futures::future::select_ok;
use tally_client::{Error, NodeId, grpc};
use tally_server::{
    ClusterArgs, ConfigArgs, PRESUME_LOST_TIMEOUT, advice,
    proto::{ClockRequest, PresumeLostRequest, PresumedLost, cluster_client::ClusterClient},
};
use tokio::time::timeout;

use crate::{exit::NotTaken, output::Output, remote::answer};

#[derive(Debug, clap::Args)]
pub struct PresumeLost {
    /// The nodes whose machines are gone: at most two of any range's five
    #[arg(required = true, value_name = "ID")]
    nodes: Vec<u32>,
    /// In place of the root token, on a running node's machine: that node's settings, which name its certificate
    #[arg(long, value_name = "FILE", value_parser = tally_server::place::path)]
    config: Option<PathBuf>,
}

impl PresumeLost {
    pub fn run(&self, cluster: &ClusterArgs, output: Output) -> anyhow::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let done = match &self.config {
            Some(file) => {
                let ConfigArgs(config) =
                    ConfigArgs::of_file(file).unwrap_or_else(|error| error.exit());
                runtime.block_on(tally_server::presume_lost_at(&config, &self.nodes))
            }
            None => runtime.block_on(self.send(&cluster.clone().with_labs_root_token()?)),
        }?;
        let name =
            |ids: &[u32]| advice::name(&Vec::from_iter(ids.iter().map(|id| NodeId(*id as u16))));
        let mut lines = Vec::new();
        if !done.holders.is_empty() {
            lines.push(format!("Presumed lost: {}.", name(&done.presumed)));
            lines.push(format!("The order is held by {}.", name(&done.holders)));
        }
        if !done.missed.is_empty() {
            lines.push(format!(
                "It was not taken by {}, whose ranges go on waiting. A node takes it only while it \
                 runs, and hears none of those that are named.",
                name(&done.missed)
            ));
        }
        output.print(lines.join("\n"), serde_json::to_value(&done)?)?;
        ensure!(done.missed.is_empty() && !done.holders.is_empty(), NotTaken);
        Ok(())
    }

    /// Gives the order to whichever node answers first.
    async fn send(&self, cluster: &ClusterArgs) -> anyhow::Result<PresumedLost> {
        let credentials = cluster.credentials()?;
        let reach = async |address: String| {
            let channel = grpc::channel(&address, credentials.as_ref()).await;
            let mut service = ClusterClient::new(channel.or(Err(Error::Unavailable))?);
            answer(service.get_clock(ClockRequest {}).await)?;
            anyhow::Ok(service)
        };
        let reached = select_ok(cluster.addresses()?.into_iter().map(|it| Box::pin(reach(it))));
        let (mut service, _) =
            timeout(PRESUME_LOST_TIMEOUT, reached).await.or(Err(Error::Unavailable))??;
        let order = service.presume_lost(PresumeLostRequest { nodes: self.nodes.clone() });
        answer(timeout(PRESUME_LOST_TIMEOUT, order).await.or(Err(Error::OutcomeUnknown))?)
    }
}
