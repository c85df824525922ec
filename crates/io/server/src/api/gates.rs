//! Starts the two gates that clients' requests wait at: the migration's and the import's.
//!
//! Each opens once the node has read a row, and never shuts again in that cluster. Those rows lie in the ledger's last
//! ranges, and no other range's clients should wait for those. So a node notes on its disk that it has seen both
//! gates open, and its next process needs neither row.

use std::sync::Arc;

use tally_client::{Backfill, Client, Error, ImportGate};

use super::problem;
use crate::{data_dir::DataDir, peer::Peers};

/// Puts the gates before both pools. They read their rows through the second.
pub fn start(pools: [&Client; 2], peers: Arc<Peers>, dir: &Arc<DataDir>, cluster: &str) {
    let [_, reader] = pools;
    let were_open = dir.were_books_open(cluster);
    let backfill = Backfill::new(reader.clone(), move || peers.has_minted_name());
    let import_gate = ImportGate::new(reader.clone());
    if were_open {
        backfill.note_done_earlier();
        import_gate.note_open_earlier();
    }
    problem::BACKFILL.get_or_init(|| backfill.clone());
    for pool in pools {
        pool.wait_for(backfill.clone());
        pool.guard_imports_by(import_gate.clone());
    }

    let (dir, cluster) = (Arc::downgrade(dir), cluster.to_owned());
    tokio::spawn(async move {
        tokio::join!(backfill.run(warn), import_gate.run());
        tokio::task::spawn_blocking(move || {
            if let Some(dir) = dir.upgrade().filter(|_| !were_open)
                && let Err(error) = dir.mark_books_open(&cluster)
            {
                tracing::warn!(%error, "cannot note that the books are open, so the next start must ask again");
            }
        });
    });
}

fn warn(error: &Error) {
    tracing::warn!(%error, "the migration of the books has failed, and goes on; payments wait for it");
}
