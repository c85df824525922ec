//! Deciding when the data directory deserves its seal.

use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

use tally_node::Status;
use tally_types::Uptime;

use crate::{data_dir::DataDir, process};

/// A copy of the data directory is known for one if it is at least this much out of date.
const SEAL_EVERY: Duration = Duration::from_millis(500);

/// Keeps the seal fresh. A node that started without one has to earn it by catching up.
pub struct Sealer {
    on_probation: bool,
    sealed: bool,
    reviewed: Uptime,
    changes: mpsc::Sender<bool>,
}

impl Sealer {
    pub fn start(dir: Arc<DataDir>) -> Self {
        let (sealed, (changes, news)) = (dir.is_sealed(), mpsc::channel());
        process::spawn("seal", move || {
            let (mut wanted, was_blank) = (sealed, !sealed && dir.is_blank());
            let withdraw = || if was_blank { dir.mark_blank() } else { Ok(()) }.and(dir.unseal());
            loop {
                // On a full disk the last seal stands.
                let _ = if wanted { dir.seal() } else { withdraw() };
                wanted = match news.recv_timeout(SEAL_EVERY) {
                    Ok(changed) => changed,
                    Err(mpsc::RecvTimeoutError::Timeout) => wanted,
                    Err(mpsc::RecvTimeoutError::Disconnected) => return,
                };
            }
        });
        Self { on_probation: !sealed, sealed, reviewed: Uptime::ZERO, changes }
    }

    /// Whether it wants to see the node's status.
    pub fn is_due(&self, now: Uptime) -> bool {
        self.on_probation && now - self.reviewed >= SEAL_EVERY
    }

    /// A node can be ready without a range that the directory had stale news of. If a doubted copy
    /// of that arrives the seal must go, or a restart would pass the copy off as the node's own past.
    pub fn review(&mut self, status: &Status, now: Uptime) {
        let deserved =
            !self.on_probation || status.ready || (self.sealed && status.unconfirmed == 0);
        if deserved != self.sealed {
            let _ = self.changes.send(deserved);
        }
        (self.sealed, self.reviewed) = (deserved, now);
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, thread, time::Instant};

    use super::*;

    #[test]
    fn a_lost_disk_loses_its_new_seal_when_a_doubted_copy_arrives() {
        let home = tempfile::tempdir().unwrap();
        let dir = Arc::new(DataDir::open(home.path(), "test", 1).unwrap());
        fs::create_dir(dir.store()).unwrap();
        let mut sealer = Sealer::start(dir.clone());
        let mut now = Uptime::ZERO;
        for (ready, unconfirmed, sealed) in
            [(false, 0, false), (true, 0, true), (false, 0, true), (false, 1, false)]
        {
            now = now + SEAL_EVERY;
            assert!(sealer.is_due(now), "it must not rely on being probed");
            sealer.review(&Status { ready, unconfirmed, ..Status::default() }, now);
            assert_eq!(sealer.sealed, sealed);
            let deadline = Instant::now() + Duration::from_secs(30);
            while dir.is_sealed() != sealed {
                assert!(Instant::now() < deadline, "the disk never showed {sealed}");
                thread::sleep(Duration::from_millis(5));
            }
        }
    }
}
