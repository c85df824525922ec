//! Passing on the word that [the gates](crate::api::gates) are open, for nodes that cannot read their rows.

use std::{io, sync::atomic::Ordering::Relaxed, time::Duration};

use rand::seq::IteratorRandom;
use tally_types::NodeId;
use tokio::time::timeout;

use super::{Peers, Purpose};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

impl Peers {
    /// From now on, tells any peer that asks that both gates are open.
    pub fn vouch_for_open_books(&self) {
        self.are_books_open.store(true, Relaxed);
    }

    /// Asks one peer, picked at random.
    pub async fn hears_of_open_books(&self) -> bool {
        let others = self.book.read().ids().into_iter().filter(|node| *node != self.me.id);
        let peer = others.choose(&mut rand::rng());
        match peer.filter(|_| self.format.allows(14)) {
            Some(peer) => self.ask_about_books(peer).await.unwrap_or(false),
            None => false,
        }
    }

    async fn ask_about_books(&self, node: NodeId) -> io::Result<bool> {
        let (mut incoming, _keep_open) = self.dial(node, Purpose::OpenBooks).await?;
        timeout(ANSWER_TIMEOUT, incoming.next()).await?
    }
}
