//! The log of release 0.2.0 is copied whole, with no write that was torn, and any loss shows.
//!
//! `tests/formats/raft-engine-log.tar.xz` has a log that that release made of [`writes`], in files of a few
//! KiB, from before and after the last batch. Purges have copied its idle range forward.

mod common;

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use common::*;
use tally_storage::*;
use tally_storage_disk::{Copied, DiskLog};
use tally_types::RangeId;
use tempfile::TempDir;

const RECORD: RangeId = RangeId(0);
const IDLE: RangeId = RangeId(1);
const BUSY: RangeId = RangeId(2);
const BATCHES: u64 = 100;

/// Each file's contents, by its path within the log's folder.
type Image = BTreeMap<PathBuf, Vec<u8>>;
/// Each range's outline, and those of its entries that can be read.
type Contents = Vec<(RangeId, StoredLog, Vec<Entry>)>;

fn writes(index: u64) -> Vec<(RangeId, LogWrite)> {
    let (term, base) = (1 + index / 7, index.saturating_sub(12));
    let appended = match index {
        BATCHES => entry(index, term, 1500),
        // These batches are compressed.
        _ if index % 10 == 5 => {
            Entry { data: vec![index as u8; 20_000].into(), ..entry(index, term, 0) }
        }
        _ => entry(index, term, 200),
    };
    let vote = HardState { term, vote: 1 + term % 3, commit: index - 1, ..HardState::default() };
    let mut writes = vec![
        (BUSY, LogWrite::Append(vec![appended])),
        (BUSY, LogWrite::HardState(vote)),
        (BUSY, LogWrite::Truncate(LogPoint { index: base, term: 1 + base / 7 })),
        (RECORD, LogWrite::Append(vec![entry(index, 1, 20)])),
        (RECORD, LogWrite::Truncate(LogPoint { index: index - 1, term: 1 })),
    ];
    writes.extend((index <= 3).then(|| (IDLE, LogWrite::Append(vec![entry(index, 1, 200)]))));
    writes
}

fn log_contents(log: &dyn Log) -> Contents {
    let with_entries = |(range, stored): (RangeId, StoredLog)| {
        let indexes = stored.base.index + 1..=stored.last_index;
        let entries = indexes.flat_map(|index| log.read(range, index, index + 1, 1));
        (range, stored, entries.flatten().collect())
    };
    log.recover().unwrap().into_iter().map(with_entries).collect()
}

fn after(batches: u64) -> Contents {
    let model = MemoryLog::default();
    (1..=batches).for_each(|index| model.write(&writes(index), true).unwrap());
    log_contents(&model)
}

fn temporary() -> TempDir {
    TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap()
}

fn image_of(dir: &Path) -> Image {
    let files = [dir.into(), dir.join("mirror")].into_iter().flat_map(fs::read_dir).flatten();
    let paths = files.map(|file| file.unwrap().path()).filter(|path| path.is_file());
    paths.map(|path| (path.strip_prefix(dir).unwrap().into(), fs::read(&path).unwrap())).collect()
}

/// The log before its last batch, and after it.
fn frozen() -> [Image; 2] {
    let archive =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/formats/raft-engine-log.tar.xz");
    let dir = temporary();
    assert!(
        Command::new("tar").args(["xf", archive, "-C"]).arg(dir.path()).status().unwrap().success()
    );
    ["before", "after"].map(|name| image_of(&dir.path().join(name)))
}

fn folder_with(image: &Image) -> TempDir {
    let dir = temporary();
    fs::create_dir(dir.path().join("mirror")).unwrap();
    image.iter().for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).unwrap());
    dir
}

fn convert(image: &Image) -> (Copied, Contents) {
    let (old, new) = (folder_with(image), temporary());
    assert!(DiskLog::is_old(old.path()).unwrap());
    let copied =
        DiskLog::copy(old.path(), [new.path(), &new.path().join("mirror")], RECORD).unwrap();
    assert!(image_of(old.path()) == *image && !DiskLog::is_old(new.path()).unwrap());
    (copied, log_contents(&DiskLog::open(&new).unwrap()))
}

/// The newest file and its mirror.
fn newest(image: &Image) -> [PathBuf; 2] {
    [".raftlog", ".raftlog.copy"].map(|suffix| {
        image.keys().rfind(|name| name.to_string_lossy().ends_with(suffix)).unwrap().clone()
    })
}

/// The sectors that the last batch has changed.
fn last_sectors([before, after]: &[Image; 2]) -> Vec<usize> {
    let [file, _] = newest(after);
    let pairs = before[&file].chunks(SECTOR).zip(after[&file].chunks(SECTOR));
    (0..).zip(pairs).filter(|(_, (old, new))| old != new).map(|(at, _)| at * SECTOR).collect()
}

#[test]
fn an_old_log_is_never_opened_and_a_peek_shows_all_its_entries() {
    let [_, image] = frozen();
    let (dir, mut seen) = (folder_with(&image), Vec::new());
    assert!(matches!(DiskLog::open(&dir), Err(Error::UnknownFormat(_))));
    DiskLog::peek(dir.path(), 0, |range, entry| {
        seen.push((range, entry.clone()));
        Ok(())
    })
    .unwrap();
    for (range, _, entries) in after(BATCHES) {
        assert!(entries.into_iter().all(|entry| seen.contains(&(range, entry))));
    }
    assert!(image_of(dir.path()) == image);
}

#[test]
fn the_loss_of_any_one_file_or_damage_to_it_costs_nothing() {
    let ([_, image], expected) = (frozen(), (Copied::All, after(BATCHES)));
    assert!(image.keys().any(|name| name.extension().is_some_and(|kind| kind == "rewrite")));
    for (name, bytes) in image.iter().filter(|(name, _)| !name.starts_with("FORMAT")) {
        let mut spoiled = image.clone();
        for at in (0..bytes.len()).step_by(bytes.len() / 3 + 1) {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1;
            for bytes in [flipped, bytes[..at].to_vec()] {
                spoiled.insert(name.clone(), bytes);
                assert!(convert(&spoiled) == expected, "{at} of {name:?}");
            }
        }
        spoiled.remove(name);
        assert!(convert(&spoiled) == expected, "{name:?}");
    }
}

#[test]
fn a_last_batch_that_was_torn_is_dropped_or_whole() {
    let both = frozen();
    let (sectors, [before, after_it]) = (last_sectors(&both), both);
    assert!(sectors.len() >= 4);
    for kept in 0..1 << sectors.len() {
        for in_mirror in [0, kept, !kept] {
            let mut torn = before.clone();
            for (name, kept) in newest(&before).into_iter().zip([kept, in_mirror]) {
                for (_, at) in sectors.iter().enumerate().filter(|(bit, _)| kept >> bit & 1 == 1) {
                    let new = &after_it[&name][*at..][..SECTOR];
                    torn.get_mut(&name).unwrap()[*at..][..SECTOR].copy_from_slice(new);
                }
            }
            let (copied, found) = convert(&torn);
            assert_eq!(copied, Copied::All, "{kept:b}");
            assert!(found == after(BATCHES - 1) || found == after(BATCHES), "{kept:b}");
        }
    }
}

#[test]
fn damage_to_both_copies_of_the_last_batch_is_not_taken_for_a_torn_write() {
    let both = frozen();
    // A power cut leaves the marker's count behind.
    let mut image = both[1].clone();
    image.extend(both[0].clone().into_iter().filter(|(name, _)| name.starts_with("SYNCED")));
    assert!(convert(&image) == (Copied::All, after(BATCHES)));
    for at in last_sectors(&both).into_iter().skip(1) {
        for length in [1, SECTOR, usize::MAX] {
            let mut spoiled = image.clone();
            for name in newest(&image) {
                let bytes = spoiled.get_mut(&name).unwrap().iter_mut();
                bytes.skip(at).take(length).for_each(|byte| *byte = u8::from(*byte == 0));
            }
            let (copied, found) = convert(&spoiled);
            assert_eq!(copied == Copied::Part, found[0].0 != RECORD);
            assert!(copied == Copied::Part || found[2].1 == after(BATCHES)[2].1, "{at}");
        }
    }
}

#[test]
fn an_old_log_with_no_marker_keeps_all_but_its_record() {
    let [_, mut image] = frozen();
    image.retain(|name, _| !name.to_string_lossy().starts_with("SYNCED"));
    assert!(convert(&image) == (Copied::Part, after(BATCHES).split_off(1)));
}
