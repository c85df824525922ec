//! Entries for the action log about orders that are carried out while the directory is down, and so are logged afterwards.

use std::time::Duration;

use tally_client::Client;
use tally_ledger::actions::{Actor, Operation};
use tokio::{
    sync::{Mutex, mpsc},
    time::sleep,
};

use super::caller::write_entry;

const MAX_WAITING: usize = 1024;
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// Any number of nodes may write it. Those with the same nonce make one row.
pub struct LateEntry {
    pub actor: Actor,
    pub operation: Operation,
    pub nonce: u64,
}

/// The entries that this process has yet to write.
pub struct LateEntries {
    sender: mpsc::Sender<LateEntry>,
    waiting: Mutex<mpsc::Receiver<LateEntry>>,
}

impl LateEntries {
    pub fn new() -> Self {
        let (sender, waiting) = mpsc::channel(MAX_WAITING);
        Self { sender, waiting: Mutex::new(waiting) }
    }

    /// Returns false if too many wait already. The order must then be refused.
    pub fn add(&self, entry: LateEntry) -> bool {
        self.sender.try_send(entry).is_ok()
    }

    /// Writes each entry once the directory serves, for ever.
    pub async fn write(&self, gateway: &Client) {
        let mut waiting = self.waiting.lock().await;
        while let Some(LateEntry { actor, operation, nonce }) = waiting.recv().await {
            while write_entry(&actor, &operation, nonce, gateway).await.is_err() {
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}
