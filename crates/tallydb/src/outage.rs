//! What `status`, `node list` and `range list` print when the directory does not answer.

use futures::future::select_ok;
use serde_json::json;
use tally_client::grpc;
use tally_server::{
    ClusterArgs,
    proto::{NodeProbes, ProbeNodesRequest, cluster_client::ClusterClient},
};

use crate::output::{Output, table};

/// Has whichever node answers first ping all the others, and prints what it found.
pub async fn explain(cluster: &ClusterArgs, output: Output) -> anyhow::Result<()> {
    let credentials = cluster.credentials()?;
    let ask = async |address: String| {
        let channel = grpc::channel(&address, credentials.as_ref()).await;
        let mut service = ClusterClient::new(channel.map_err(anyhow::Error::from_boxed)?);
        anyhow::Ok(service.probe_nodes(ProbeNodesRequest {}).await?.into_inner())
    };
    let asked = cluster.addresses()?.into_iter().map(|address| Box::pin(ask(address)));
    let (NodeProbes { seen_from, nodes, advice }, _) = select_ok(asked).await?;

    let state = |answers| if answers { "answering" } else { "silent" };
    let mut rows = table(["node", "state"]);
    rows.add_rows(nodes.iter().map(|node| [node.id.to_string(), state(node.answers).into()]));
    let nodes = nodes.iter().map(|node| json!({ "id": node.id, "state": state(node.answers) }));
    let nodes: Vec<_> = nodes.collect();
    let json = json!({ "well": false, "seen_from": seen_from, "nodes": nodes, "advice": advice });
    output.print(format!("{rows}\n\n{advice}"), json)
}
