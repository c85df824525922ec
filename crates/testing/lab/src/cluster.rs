//! Reaching a lab as its client.

use tally_client::{Client, GatePass, Settings};

use crate::Manifest;

impl Manifest {
    /// A client of the lab, with the admin's token if it needs one.
    pub async fn connect(&self) -> anyhow::Result<Client> {
        self.connect_with(GatePass::None).await
    }

    pub(crate) async fn connect_with(&self, pass: GatePass) -> anyhow::Result<Client> {
        let settings = Settings { credentials: self.credentials()?, pass, ..Settings::default() };
        Ok(Client::connect_with(self.addresses(), settings).await?)
    }

    fn addresses(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.grpc.to_string()).collect()
    }
}

/// Compares the replicas of every range, and describes those that do not agree. A replica that was
/// moving may give no checksum, so that is tried again. A wrong one is not.
pub async fn disagreements(client: &Client) -> Vec<String> {
    let mut troubles = Vec::new();
    for _ in 0..3 {
        let Ok(ranges) = client.compare_replicas().await else {
            troubles = vec!["the replicas could not be compared".to_owned()];
            continue;
        };
        let odd = ranges.iter().filter(|range| !range.agree());
        troubles = odd.map(|range| format!("replicas do not agree: {range:?}")).collect();
        if troubles.is_empty() || ranges.iter().any(|range| range.diverge()) {
            break;
        }
    }
    troubles
}
