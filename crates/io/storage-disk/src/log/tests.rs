//! The log on a disk whose calls fail.

use std::{
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::atomic::AtomicBool,
};

use raft_engine::env::{FileSystem, Permission};
use tally_storage::LogPoint;
use tempfile::TempDir;

use super::{file::Call, *};

const OPTIONS: LogOptions = LogOptions { file_bytes: 64 << 10 };

fn entry(index: u64) -> Entry {
    let data = (0..1000).map(|_| rand::random()).collect::<Vec<u8>>().into();
    Entry { index, term: 1, data, ..Entry::default() }
}

fn append(log: &DiskLog, range: u64, index: u64) {
    log.write(&[(RangeId(range), LogWrite::Append(vec![entry(index)]))], true).unwrap();
}

/// How many entries range 1 has. See [`DiskLog`] for why this needs a thread of its own.
fn entries_in(dir: &Path) -> Result<usize> {
    let count = || {
        let log = DiskLog::open_with(dir, OPTIONS)?;
        Ok(log.read(RangeId(1), 1, log.recover()?[0].1.last_index + 1, usize::MAX)?.len())
    };
    thread::scope(|scope| scope.spawn(count).join().unwrap())
}

/// Sets the marker back, so that it cannot show a loss.
fn set_marker_back(dir: &Path) {
    SyncMarker::open(dir).unwrap().0.record(0).unwrap();
}

/// A log of a hundred entries in two files, whose marker is far behind.
fn with_an_old_marker() -> TempDir {
    let dir = TempDir::new().unwrap();
    let log = DiskLog::open_with(&dir, OPTIONS).unwrap();
    (1..=100).for_each(|index| append(&log, 1, index));
    drop(log);
    set_marker_back(dir.path());
    dir
}

#[test]
fn a_read_that_fails_at_a_start_fails_the_start_and_loses_nothing() {
    let dir = with_an_old_marker();
    for failing in 0.. {
        let reads = AtomicUsize::new(0);
        let disk = Disk::with(move |_, call| match call {
            Call::Read if reads.fetch_add(1, SeqCst) == failing => Err(io::Error::other("EIO")),
            _ => Ok(()),
        });
        let opened = DiskLog::open_on(disk, dir.path(), OPTIONS).map(drop);
        set_marker_back(dir.path());
        assert_eq!(entries_in(dir.path()).unwrap(), 100, "after read {failing} had failed");
        match opened {
            Ok(()) => return assert!(failing > 10),
            Err(Error::Io(_)) => {}
            Err(other) => panic!("a failed read was reported as {other:?}"),
        }
    }
}

#[test]
fn a_file_that_recovery_has_overlooked_fails_the_start() {
    let dir = with_an_old_marker();
    let tail =
        Tail::new(dir.path(), OPTIONS.file_bytes, SyncMarker::open(dir.path()).unwrap().0, 0);
    let files = Files::new(dir.path(), OPTIONS.file_bytes, Disk::default(), tail).unwrap();
    let older = files.open(dir.path().join(format!("{:016}.raftlog", 1)), Permission::ReadWrite);
    assert!(files.new_reader(Arc::new(older.unwrap())).is_err());
}

/// Linux's page cache: a sync that fails forgets that its bytes are still to be written.
#[derive(Default)]
struct PageCache {
    dirty: Mutex<Vec<(PathBuf, Range<u64>)>>,
    /// Bytes that can be read, but are not on the disk and never will be.
    unwritten: Mutex<Vec<(PathBuf, u64)>>,
    fails: AtomicBool,
}

impl PageCache {
    fn disk(self: &Arc<Self>) -> Disk {
        let cache = Arc::clone(self);
        Disk::with(move |path, call| match call {
            Call::Read => Ok(()),
            Call::Write(bytes) => {
                cache.dirty.lock().push((path.into(), bytes));
                Ok(())
            }
            Call::Sync => cache.sync(path),
        })
    }

    fn sync(&self, path: &Path) -> io::Result<()> {
        let (fails, mut unwritten) = (self.fails.swap(false, SeqCst), self.unwritten.lock());
        for (file, bytes) in self.dirty.lock().extract_if(.., |(file, _)| file == path) {
            unwritten.retain(|(other, byte)| *other != file || !bytes.contains(byte));
            unwritten.extend(bytes.filter(|_| fails).map(|byte| (file.clone(), byte)));
        }
        if fails { Err(io::Error::other("EIO")) } else { Ok(()) }
    }

    fn reboot(&self) {
        for (path, byte) in self.unwritten.lock().drain(..) {
            File::options().write(true).open(path).unwrap().write_all_at(&[0], byte).unwrap();
        }
    }
}

#[test]
fn what_is_recovered_after_a_failed_sync_is_on_the_disk_before_it_is_built_on() {
    let (dir, cache) = (TempDir::new().unwrap(), Arc::new(PageCache::default()));
    let log = DiskLog::open_on(cache.disk(), dir.path(), OPTIONS).unwrap();
    append(&log, 1, 1);
    cache.fails.store(true, SeqCst);
    assert!(panic::catch_unwind(AssertUnwindSafe(|| append(&log, 1, 2))).is_err());
    drop(log);

    let log = DiskLog::open_on(cache.disk(), dir.path(), OPTIONS).unwrap();
    let recovered = log.recover().unwrap()[0].1.last_index;
    (recovered + 1..=5).for_each(|index| append(&log, 1, index));
    drop(log);
    cache.reboot();
    assert_eq!(entries_in(dir.path()).unwrap(), 5);
}

#[test]
fn a_purge_never_has_two_batches_unsynced() {
    let (dir, most) = (TempDir::new().unwrap(), Arc::new(AtomicUsize::new(0)));
    let (unsynced, seen) = (AtomicUsize::new(0), Arc::clone(&most));
    let disk = Disk::with(move |path, call| {
        match call {
            _ if path.extension().unwrap() != "rewrite" => {}
            Call::Write(_) => _ = seen.fetch_max(unsynced.fetch_add(1, SeqCst) + 1, SeqCst),
            Call::Sync => unsynced.store(0, SeqCst),
            Call::Read => {}
        }
        Ok(())
    });
    let log = DiskLog::open_on(disk, dir.path(), LogOptions { file_bytes: 512 << 10 }).unwrap();
    // Idle ranges, which a purge copies forward in several batches.
    let entries = || (1..=30).map(entry).collect();
    let writes = (1..=20).map(|range| (RangeId(range), LogWrite::Append(entries())));
    log.write(&Vec::from_iter(writes), true).unwrap();
    for first in (1..5000).step_by(100) {
        let entries = (first..first + 100).map(entry).collect();
        log.write(&[(RangeId(21), LogWrite::Append(entries))], true).unwrap();
    }
    let store = Arc::clone(&log.store);
    thread::spawn(move || store.purge()).join().unwrap().unwrap();
    assert!(dir.path().join(format!("{:016}.rewrite", 1)).metadata().unwrap().len() > 256 << 10);
    assert_eq!(most.load(SeqCst), 1);
}

#[test]
fn a_bad_bit_in_the_alignment_that_a_header_gives_is_harmless() {
    let dir = with_an_old_marker();
    let newest = File::options().write(true).open(dir.path().join(format!("{:016}.raftlog", 2)));
    let newest = newest.unwrap();
    newest.write_all_at(&[1], 61).unwrap();
    // As a crash leaves it, with room for more.
    newest.set_len(OPTIONS.file_bytes).unwrap();
    assert_eq!(entries_in(dir.path()).unwrap(), 100);
}

/// A purge keeps the oldest files for reuse under their old names, and deletes the next.
#[test]
fn files_that_were_kept_for_reuse_before_a_gap_are_deleted_at_a_start() {
    let dir = TempDir::new().unwrap();
    let name = |number: u64| dir.path().join(format!("{number:016}.raftlog"));
    let log = DiskLog::open_with(&dir, OPTIONS).unwrap();
    (1..=200).for_each(|index| append(&log, 1, index));
    log.write(&[(RangeId(1), LogWrite::Truncate(LogPoint { index: 199, term: 1 }))], true).unwrap();
    drop(log);
    fs::remove_file(name(2)).unwrap();
    let log = DiskLog::open_with(&dir, OPTIONS).unwrap();
    assert!(!name(1).exists() && name(3).exists());
    assert_eq!(log.recover().unwrap()[0].1.last_index, 200);
}

/// The most files' worth that a log takes, if range 1 keeps these entries for good, while range 2 logs
/// a few files between restarts and keeps none.
fn most_files_beside(kept: Vec<Entry>) -> u64 {
    let (dir, end) = (TempDir::new().unwrap(), kept.len() as u64 + 1);
    let run = |number: u64| {
        let log = DiskLog::open_with(&dir, OPTIONS).unwrap();
        if number == 0 {
            log.write(&[(RangeId(1), LogWrite::Append(kept.clone()))], true).unwrap();
        }
        for last in (1..=6).map(|batch| (number * 6 + batch) * 64) {
            let append = LogWrite::Append((last - 63..=last).map(entry).collect());
            let truncate = LogWrite::Truncate(LogPoint { index: last, term: 1 });
            log.write(&[(RangeId(2), append), (RangeId(2), truncate)], true).unwrap();
        }
        assert_eq!(log.read(RangeId(1), 1, end, usize::MAX).unwrap(), kept);
        log.store.engine.get_used_size() as u64 / OPTIONS.file_bytes
    };
    let run = |number| thread::scope(|scope| scope.spawn(|| run(number)).join().unwrap());
    (0..24).map(run).max().unwrap()
}

#[test]
fn a_short_log_that_is_never_truncated_holds_no_files_back_across_restarts() {
    let small = |index| Entry { index, term: 1, data: vec![0; 10].into(), ..Entry::default() };
    let files = most_files_beside((1..=40).map(small).collect());
    assert!(files <= 16, "{files} files");
}

#[test]
fn a_long_log_that_is_never_truncated_holds_only_so_many_files_back_across_restarts() {
    let files = most_files_beside((1..=60).map(entry).collect());
    assert!((30..=MAX_FILES + 8).contains(&files), "{files} files");
}
