//! The syncs that a write waits for.

use std::{fs::File, io::Result, panic, thread};

/// Syncs a file's data. Tests of power cuts watch these calls, to know what is on the disk.
pub fn sync(file: &File) -> Result<()> {
    #[cfg(test)]
    crate::power_cuts::note_sync(file);
    file.sync_data()
}

/// Runs both at once, so that two syncs take as long as one. With no thread to be had, they take turns.
pub fn in_parallel<A, B: Send>(first: impl FnOnce() -> A, second: impl Fn() -> B + Sync) -> (A, B) {
    thread::scope(|scope| {
        let other = thread::Builder::new().name("tally-sync".into()).spawn_scoped(scope, &second);
        let first = first();
        match other {
            Ok(other) => (first, other.join().unwrap_or_else(|panic| panic::resume_unwind(panic))),
            Err(_) => (first, second()),
        }
    })
}
