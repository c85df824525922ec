//! Asking every node what it has, with no help from the directory.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use tally_types::{Descriptor, NodeId};
use tokio::time::timeout;

use super::{Peers, Purpose};

/// A node whose own store is not open takes a second to say that it has nothing.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

impl Peers {
    /// The [`known_replicas`](tally_node::Status::known_replicas) of each other node that answers.
    pub async fn census(&self) -> BTreeMap<NodeId, Vec<Arc<Descriptor>>> {
        let (mut answers, mut asked) = (BTreeMap::new(), BTreeSet::from([self.me.id]));
        let mut named = self.book.read().ids();
        while !named.is_empty() {
            let new = Vec::from_iter(named.drain(..).filter(|node| asked.insert(*node)));
            let replies = join_all(new.iter().map(|node| self.ask_for_replicas(*node))).await;
            for (node, reply) in new.into_iter().zip(replies) {
                let Ok(replicas) = reply else { continue };
                named.extend(replicas.iter().flat_map(|range| range.members()));
                answers.insert(node, replicas);
            }
        }
        answers
    }

    async fn ask_for_replicas(&self, node: NodeId) -> io::Result<Vec<Arc<Descriptor>>> {
        let (mut incoming, _keep_open) = self.dial(node, Purpose::Replicas).await?;
        timeout(ANSWER_TIMEOUT, incoming.next()).await?
    }
}
