//! What a start makes of a log after a power cut, which keeps for certain only what was synced.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    thread,
};

use parking_lot::Mutex;
use tally_storage::{Entry, Error, HardState, Log, LogWrite, Result, StoredLog};
use tally_types::RangeId;
use tempfile::TempDir;

use crate::{DiskLog, LogOptions};

const OPTIONS: LogOptions = LogOptions { file_bytes: 4 << 10 };
const RANGE: RangeId = RangeId(1);
const FILES: [&str; 4] =
    ["0000000000000001.raftlog", "mirror/0000000000000001.raftlog.copy", "SYNCED", "SYNCED.copy"];

/// The contents of the [`FILES`].
type Image = [Vec<u8>; 4];

/// What is known of one log's folder.
#[derive(Default)]
struct Watch {
    synced: Image,
    /// At the start of each sync, what was on the disk and what was in the page cache.
    moments: Vec<(Image, Image)>,
}

static WATCHES: Mutex<BTreeMap<PathBuf, Watch>> = Mutex::new(BTreeMap::new());

pub fn note_sync(file: &File) {
    let Ok(path) = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())) else { return };
    for (dir, watch) in WATCHES.lock().iter_mut() {
        if let Some(which) = FILES.iter().position(|name| dir.join(name) == path) {
            let cached = FILES.map(|name| fs::read(dir.join(name)).unwrap_or_default());
            watch.moments.push((watch.synced.clone(), cached.clone()));
            watch.synced[which] = cached[which].clone();
        }
    }
}

pub fn temporary() -> TempDir {
    TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap()
}

fn append(index: u64) -> LogWrite {
    LogWrite::Append(vec![Entry { index, term: 1, data: vec![7; 99].into(), ..Entry::default() }])
}

fn vote() -> LogWrite {
    LogWrite::HardState(HardState { term: 2, vote: 3, ..HardState::default() })
}

/// Writes an entry and then `last`. Returns the watch on the second write, and the log after each.
fn watch_write(last: LogWrite) -> (Watch, [StoredLog; 2]) {
    let dir = temporary();
    let path = dir.path().canonicalize().unwrap();
    WATCHES.lock().insert(path.clone(), Watch::default());
    let log = DiskLog::open_with(&path, OPTIONS).unwrap();
    let states = [append(1), last].map(|write| {
        WATCHES.lock().get_mut(&path).unwrap().moments.clear();
        log.write(&[(RANGE, write)], true).unwrap();
        log.recover().unwrap().remove(0).1
    });
    (WATCHES.lock().remove(&path).unwrap(), states)
}

/// Each way to choose one of `count` things for each file.
fn choices(count: usize) -> impl Iterator<Item = [usize; 4]> {
    (0..count.pow(4)).map(move |all| [0, 1, 2, 3].map(|file| all / count.pow(file) % count))
}

fn folder_with(image: &Image) -> TempDir {
    let dir = temporary();
    drop(DiskLog::open_with(&dir, OPTIONS).unwrap());
    FILES.iter().zip(image).for_each(|(name, it)| fs::write(dir.path().join(name), it).unwrap());
    dir
}

/// Opens a log and reads all its entries. See [`DiskLog`] for why this needs a thread of its own.
fn start(dir: &Path) -> Result<StoredLog> {
    let start = || {
        let log = DiskLog::open_with(dir, OPTIONS)?;
        let stored = log.recover()?.remove(0).1;
        log.read(RANGE, 1, stored.last_index + 1, usize::MAX).map(|_| stored)
    };
    thread::scope(|scope| scope.spawn(start).join().unwrap())
}

/// Where two versions of a file first differ.
fn first_change(old: &[u8], new: &[u8]) -> usize {
    old.iter().zip(new).take_while(|(old, new)| old == new).count()
}

#[test]
fn a_power_cut_amid_a_write_is_never_taken_for_damage() {
    let (watch, states) = watch_write(append(2));
    let mut images = Vec::new();
    for (synced, cached) in &watch.moments {
        images.extend(choices(3).map(|kept| -> Image {
            std::array::from_fn(|file| {
                let (old, new) = (&synced[file], &cached[file]);
                let torn = (first_change(old, new) + 20).min(new.len());
                let end = [0, torn, new.len()][kept[file]];
                [&new[..end], old.get(end..).unwrap_or_default()].concat()
            })
        }));
    }
    images.sort();
    images.dedup();
    assert!(images.len() > 9);
    for image in images {
        assert!(states.contains(&start(folder_with(&image).path()).unwrap()));
    }
}

#[test]
fn damage_to_the_last_batch_after_a_power_cut_is_repaired_or_shows() {
    for last in [append(2), vote()] {
        let (watch, [_, expected]) = watch_write(last);
        // The batch starts with the zeros of its length.
        let batch = first_change(&watch.moments[0].0[0], &watch.synced[0]) - 6;
        for harms in choices(3) {
            let mut image = watch.synced.clone();
            for (file, bytes) in image.iter_mut().enumerate() {
                match (harms[file], file < 2) {
                    (0, _) => {}
                    (1, true) => bytes.iter_mut().skip(batch + 30).take(1).for_each(|it| *it ^= 1),
                    (_, true) => bytes.truncate(batch),
                    (1, false) => bytes.fill(0),
                    (_, false) => bytes.clear(),
                }
            }
            let (dir, new) = (folder_with(&image), temporary());
            let has_one_of_each = harms[..2].contains(&0) && harms[2..].contains(&0);
            match start(dir.path()) {
                Ok(found) => assert_eq!(found, expected, "a synced batch was taken for a torn one"),
                Err(Error::Corrupt(_)) if !has_one_of_each => {
                    if DiskLog::salvage(dir.path(), new.path(), RangeId(0)).unwrap() {
                        assert_eq!(DiskLog::open(&new).unwrap().recover().unwrap()[0].1, expected);
                    }
                }
                Err(error) => panic!("{error} after {harms:?}"),
            }
        }
    }
}

#[test]
fn a_marker_that_cannot_be_read_fails_the_start_and_is_kept() {
    let dir = folder_with(&watch_write(vote()).0.synced);
    let markers = [2, 3].map(|file| dir.path().join(FILES[file]));
    // A link to a folder cannot be read, and can be deleted.
    for marker in &markers {
        fs::remove_file(marker).unwrap();
        std::os::unix::fs::symlink(dir.path(), marker).unwrap();
    }
    assert!(matches!(start(dir.path()), Err(Error::Io(_))));
    assert!(markers.iter().all(|marker| marker.is_symlink()));
}
