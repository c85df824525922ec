//! Keeps the disk's [reserve](RESERVE), and tells the node how much room it has.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use tally_node::Input;
use tally_system::reserve::{self, RESERVE, Space};
use tally_types::Room;

use crate::{Config, inbox::Inbox, process};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A node with plenty of room is told at every so many polls.
const POLLS_PER_REPORT: u32 = 10;

const MIN_RESERVE_BYTES: u64 = 16 << 20;
const MAX_RESERVE_BYTES: u64 = 512 << 20;

/// The folders that an operator may have put on volumes of their own.
fn folders(data_dir: &Path) -> [PathBuf; 5] {
    ["", "store", "store/engine", "store/log", "store/log/mirror"].map(|it| data_dir.join(it))
}

/// Lets a start draw on the reserve that an earlier process left.
pub fn find_reserve(data_dir: &Path) {
    RESERVE.cover(&folders(data_dir));
}

/// The reserve must have room for a flush of the engine, and the log has two copies of all that is not flushed. It does
/// not shrink with the store, since a full node would give that space away.
fn default_reserve(store_bytes: u64, capacity: u64, had: u64) -> u64 {
    (MIN_RESERVE_BYTES + store_bytes / 2).max(had).min(MAX_RESERVE_BYTES).min(capacity / 8)
}

/// Measures the room, and from then on keeps the reserve on a thread of its own. The store must be open.
pub fn keep_reserve(config: &Config, inbox: Arc<Inbox>) {
    let (data_dir, setting) = (config.data_dir.clone(), config.disk_reserve_mib);
    find_reserve(&data_dir);
    let (mut store_bytes, mut polls, mut was_tight) = (0, 0, false);
    let mut poll = move || {
        let is_due = polls % POLLS_PER_REPORT == 0;
        polls = polls.wrapping_add(1);
        if is_due && setting.is_none() && store_bytes < 2 * MAX_RESERVE_BYTES {
            let [_, _, engine, log, _] = folders(&data_dir);
            store_bytes = bytes_under(&engine) + bytes_under(&log);
        }
        let size = |capacity, had| match setting {
            Some(mib) => u64::from(mib) << 20,
            None => default_reserve(store_bytes, capacity, had),
        };
        let Some(Space { capacity, free, reserve }) = RESERVE.keep(size) else { return };
        let is_tight = free <= 2 * reserve;
        if is_due || is_tight || was_tight {
            inbox.post(Input::Room(Room { capacity, free, reserve }));
        }
        was_tight = is_tight;
    };
    poll();
    process::spawn("room", move || {
        loop {
            thread::sleep(POLL_INTERVAL);
            poll();
        }
    });
}

/// The size of a folder's files, but for the reserve. Files that go during the walk count for nothing.
pub fn bytes_under(dir: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        _ if entry.file_name() == reserve::FILE => 0,
        Ok(found) if found.is_dir() => bytes_under(&entry.path()),
        found => found.map_or(0, |file| file.len()),
    };
    fs::read_dir(dir).into_iter().flatten().flatten().map(size).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_reserve_follows_the_store_and_fits_the_volume() {
        let in_mib = |store: u64, volume: u64, had: u64| {
            default_reserve(store << 20, volume << 20, had << 20) >> 20
        };
        // An idle node of a lab, a busy node, and one on a small volume.
        assert_eq!(in_mib(4, 1 << 20, 0), 18);
        assert_eq!(in_mib(100_000, 8192, 0), 512);
        assert_eq!(in_mib(100, 256, 0), 32);
        assert_eq!(in_mib(100, 8192, 300), 300);
    }
}
