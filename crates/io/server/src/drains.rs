//! The ids of a node's latest drains. A drain lasts until the process ends, so a late copy of the order
//! would otherwise drain the next process.

use std::{io, sync::Arc};

use parking_lot::Mutex;
use tally_ledger::TransferId;
use tally_types::MAX_PAST_ORDERS;

use crate::data_dir::{DataDir, recall};

#[derive(Clone)]
pub struct Drains {
    dir: Arc<DataDir>,
    /// Newest first.
    ids: Arc<Mutex<Vec<String>>>,
}

impl Drains {
    pub fn read(dir: Arc<DataDir>) -> io::Result<Self> {
        let ids = recall(dir.drains(), |ids| dir.write_drains(ids))?;
        Ok(Self { ids: Arc::new(Mutex::new(ids)), dir })
    }

    pub fn has(&self, id: &TransferId) -> bool {
        self.ids.lock().iter().any(|past| past == id.as_str())
    }

    /// Returns once `id` is on the disk.
    pub async fn add(&self, id: TransferId) -> io::Result<()> {
        let Self { dir, ids } = self.clone();
        let write = move || {
            let mut ids = ids.lock();
            let latest = [id.as_str().to_owned()].into_iter().chain(ids.clone());
            let latest = Vec::from_iter(latest.take(MAX_PAST_ORDERS));
            dir.write_drains(&latest).map(|()| *ids = latest)
        };
        tokio::task::spawn_blocking(write).await?
    }
}
