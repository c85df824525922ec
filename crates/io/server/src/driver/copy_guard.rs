//! Keeps the data dir's [copy guard](crate::data_dir) fresh.

use std::{sync::Arc, thread, time::Duration};

use parking_lot::Mutex;

use crate::{
    data_dir::{DataDir, Seal},
    process,
};

/// A restored copy of the data dir is detected if it is at least this much out of date.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

/// Writes the copy guard, and from then on renews it on a thread of its own. Call this only once a
/// restored store has its new id. A failed write only makes the next start trust the disk less.
/// Each renewal writes what the returned seal then says.
pub fn keep_renewing(dir: &Arc<DataDir>, first: Seal) -> Arc<Mutex<Seal>> {
    // The first copy guard must exist before anyone hears that the node is ready.
    let _ = dir.renew_copy_guard(&first);
    let seal = Arc::new(Mutex::new(first));
    let (dir, newest) = (Arc::downgrade(dir), seal.clone());
    process::spawn("seal", move || {
        loop {
            thread::sleep(RENEWAL_INTERVAL);
            let Some(dir) = dir.upgrade() else { return };
            let newest = newest.lock().clone();
            // On a full disk the last copy guard stands.
            let _ = dir.renew_copy_guard(&newest);
        }
    });
    seal
}

#[cfg(test)]
mod tests {
    use std::{fs, time::Instant};

    use super::*;

    #[test]
    fn the_copy_guard_is_written_at_once_and_then_renewed() {
        let home = tempfile::tempdir().unwrap();
        let dir = Arc::new(DataDir::open(home.path(), "test", 1).unwrap());
        fs::create_dir(dir.store()).unwrap();
        assert!(!dir.copy_guard_matches().unwrap());
        keep_renewing(&dir, Seal::default());
        assert!(dir.copy_guard_matches().unwrap());

        fs::remove_file(dir.store().join("seal")).unwrap();
        let deadline = Instant::now() + Duration::from_secs(30);
        while !dir.copy_guard_matches().unwrap() {
            assert!(Instant::now() < deadline, "the copy guard was never renewed");
            thread::sleep(Duration::from_millis(5));
        }
    }
}
