//! Starts the two gates that clients' requests wait at: the migration's and the import's.
//!
//! Each opens once the node has read a row, and never shuts again in that cluster. Those rows lie in the ledger's last
//! ranges, and no other range's clients should wait for those. So a node notes on its disk that it has seen both
//! gates open, and its next process needs neither row. A node with no such note also takes a peer's word.

use std::{sync::Arc, time::Duration};

use futures::future::join;
use tally_client::{Backfill, Client, Error, ImportGate};
use tokio::time::sleep;

use super::problem;
use crate::{data_dir::DataDir, peer::Peers};

/// How often a node whose gates are shut asks one of its peers.
const ASK_INTERVAL: Duration = Duration::from_secs(1);

/// Puts the gates before both pools. They read their rows through the second.
pub fn start(pools: [&Client; 2], peers: Arc<Peers>, dir: &Arc<DataDir>, cluster: &str) {
    let ([_, reader], names) = (pools, peers.clone());
    let backfill = Backfill::new(reader.clone(), move || names.has_minted_name());
    let import_gate = ImportGate::new(reader.clone());
    let were_open = dir.were_books_open(cluster) && take_word(&backfill, &import_gate);
    problem::BACKFILL.get_or_init(|| backfill.clone());
    for pool in pools {
        pool.wait_for(backfill.clone());
        pool.guard_imports_by(import_gate.clone());
    }

    let reading = tokio::spawn(join(backfill.clone().run(warn), import_gate.clone().run()));
    if were_open {
        return peers.vouch_for_open_books();
    }
    let (dir, cluster) = (Arc::downgrade(dir), cluster.to_owned());
    tokio::spawn(async move {
        let asking = async {
            sleep(ASK_INTERVAL).await;
            while !(peers.hears_of_open_books().await && take_word(&backfill, &import_gate)) {
                sleep(ASK_INTERVAL).await;
            }
        };
        tokio::select! {
            Ok(_) = reading => {}
            () = asking => {}
        }
        peers.vouch_for_open_books();
        tokio::task::spawn_blocking(move || {
            if let Some(Err(error)) = dir.upgrade().map(|dir| dir.mark_books_open(&cluster)) {
                tracing::warn!(%error, "cannot note that the books are open, so the next start must ask again");
            }
        });
    });
}

/// Opens both gates on the word of another process, and returns whether it has.
fn take_word(backfill: &Backfill, import_gate: &ImportGate) -> bool {
    backfill.note_done_earlier();
    import_gate.take_word_that_it_is_open()
}

fn warn(error: &Error) {
    tracing::warn!(%error, "the migration of the books has failed, and goes on; payments wait for it");
}
