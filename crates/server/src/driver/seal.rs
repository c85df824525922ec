//! Keeping the data directory's seal fresh, or withdrawn, as the node says it should be.

use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

use tally_node::Disk;

use crate::{data_dir::DataDir, process};

/// A copy of the data directory is known for one if it is at least this much out of date.
const SEAL_EVERY: Duration = Duration::from_millis(500);

/// Writes on a thread of its own, since the node's may not wait for the disk.
pub struct Sealer {
    disk: Disk,
    changes: mpsc::Sender<Disk>,
}

impl Sealer {
    pub fn start(dir: Arc<DataDir>, disk: Disk) -> Self {
        let (changes, news) = mpsc::channel();
        process::spawn("seal", move || {
            let mut wanted = disk;
            loop {
                // On a full disk the last seal stands. A withdrawal is tried until it works.
                if let Err(error) = dir.record(wanted)
                    && wanted != Disk::Own
                {
                    tracing::error!(%error, "cannot withdraw the seal; do not restart this node");
                }
                wanted = match news.recv_timeout(SEAL_EVERY) {
                    Ok(changed) => changed,
                    Err(mpsc::RecvTimeoutError::Timeout) => wanted,
                    Err(mpsc::RecvTimeoutError::Disconnected) => return,
                };
            }
        });
        Self { disk, changes }
    }

    pub fn follow(&mut self, disk: Disk) {
        if std::mem::replace(&mut self.disk, disk) != disk {
            let _ = self.changes.send(disk);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, thread, time::Instant};

    use super::*;

    #[test]
    fn the_directory_follows_what_the_node_says_of_its_disk() {
        let home = tempfile::tempdir().unwrap();
        let dir = Arc::new(DataDir::open(home.path(), "test", 1).unwrap());
        fs::create_dir(dir.store()).unwrap();
        let mut sealer = Sealer::start(dir.clone(), Disk::Blank);
        for disk in [Disk::Blank, Disk::Own, Disk::Blank, Disk::Own, Disk::Restored] {
            sealer.follow(disk);
            let deadline = Instant::now() + Duration::from_secs(30);
            while dir.disk() != disk {
                assert!(Instant::now() < deadline, "the directory never showed {disk:?}");
                thread::sleep(Duration::from_millis(5));
            }
        }
    }
}
