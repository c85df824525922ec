//! Ends the [sending again](SentAgain) for the gaps that books had before an upgrade in place. Ids have been picked ever since those.
//!
//! The books cannot tell such a gap from that of a restore or a recovery of older books, which must refuse. A node can: it leaves a note
//! when it sees its own cluster upgraded, and keeps that until the row is written.

use std::{
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use tally_client::{Client, Error, GatePass, SendingAgain};
use tally_ledger::SentAgain;
use tally_types::NodeFormat;
use tokio::{task::spawn_blocking, time::sleep};

use crate::data_dir::DataDir;

const POLL: Duration = Duration::from_millis(50);
const FENCED_PAUSE: Duration = Duration::from_secs(1);
/// How long a node holds back its pin for the row. The format is not active until all have pinned it, so no tenant is refused meanwhile.
const PIN_DELAY: Duration = Duration::from_secs(3);

/// Leaves the note, before the node pins [`SentAgain::FORMAT`] in a cluster that is being raised to it.
pub async fn note(dir: Arc<DataDir>) -> anyhow::Result<()> {
    let note_and_wait = move || {
        dir.mark_earlier_gaps()?;
        let began = Instant::now();
        while dir.has_earlier_gaps() && began.elapsed() < PIN_DELAY {
            std::thread::sleep(POLL);
        }
        Ok(())
    };
    spawn_blocking(note_and_wait).await?
}

/// Sees to the note, and returns once there can be none. Every node runs this, with its gateway.
pub async fn run(gateway: Client, dir: Weak<DataDir>, format: Arc<NodeFormat>) {
    let gateway = gateway.with_pass(GatePass::Node);
    loop {
        // The note comes before the pin, so it is looked for after.
        let is_pinned = format.pinned() >= SentAgain::FORMAT;
        let is_due = is_pinned || !format.has_heard() || format.to_pin() != Ok(None);
        if is_due && on_disk(&dir, DataDir::has_earlier_gaps).await == Some(true) {
            break;
        }
        if is_pinned {
            return;
        }
        sleep(POLL).await;
    }
    let sending = SendingAgain::of(&gateway);
    loop {
        match sending.skip_earlier_gaps(tally_directory::key_of_format()).await {
            Ok(true) => break,
            Err(Error::Fenced(fenced)) if fenced.sealed_at.is_some() => break,
            Err(Error::Fenced(_)) => sleep(FENCED_PAUSE).await,
            Ok(false) | Err(_) => sleep(POLL).await,
        }
    }
    if let Some(Err(error)) = on_disk(&dir, DataDir::clear_earlier_gaps).await {
        tracing::warn!(%error, "cannot delete the note `earlier-gaps`");
    }
}

/// `None` if the server is stopping.
async fn on_disk<T: Send + 'static>(dir: &Weak<DataDir>, work: fn(&DataDir) -> T) -> Option<T> {
    let dir = dir.upgrade()?;
    spawn_blocking(move || work(&dir)).await.ok()
}
