//! Damage that no second copy can repair costs only what was in the damaged place.

mod common;

use std::{
    fs,
    path::{Path, PathBuf},
    thread,
};

use common::*;
use tally_storage::*;
use tally_storage_disk::{DiskEngine, DiskLog, LogOptions};
use tally_types::*;
use tempfile::TempDir;

const OPTIONS: LogOptions = LogOptions { file_bytes: 1 << 10 };
const RECORD: RangeId = RangeId(0);

/// Each range's outline, and those of its entries that can be read.
type Found = Vec<(RangeId, StoredLog, Vec<Entry>)>;

fn temporary() -> TempDir {
    TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap()
}

/// See `DiskLog` for why this needs a thread of its own.
fn read(dir: &Path) -> Result<Found> {
    let read = || {
        let log = DiskLog::open_with(dir, OPTIONS)?;
        let with_entries = |(range, stored): (RangeId, StoredLog)| {
            let indexes = stored.base.index + 1..=stored.last_index;
            let entries = indexes.flat_map(|index| log.read(range, index, index + 1, 1));
            (range, stored, entries.flatten().collect())
        };
        Ok(log.recover()?.into_iter().map(with_entries).collect())
    };
    thread::scope(|scope| scope.spawn(read).join().unwrap())
}

/// What a start makes of a damaged log, and whether it is known to have every vote.
fn start(dir: &Path) -> (Found, bool) {
    match read(dir) {
        Err(Error::Corrupt(_)) => {
            let new = temporary();
            let is_whole = DiskLog::salvage(dir, new.path(), RECORD).unwrap();
            (read(new.path()).unwrap(), is_whole)
        }
        found => (found.unwrap(), true),
    }
}

fn files(dir: &Path, kinds: &[&str]) -> Vec<PathBuf> {
    let all = dir.read_dir().unwrap().map(|file| file.unwrap().path());
    let is_wanted = |file: &PathBuf| kinds.iter().any(|it| file.to_string_lossy().ends_with(it));
    let mut files: Vec<_> = all.filter(is_wanted).collect();
    files.sort();
    files
}

fn without_mirror(dir: &Path) -> TempDir {
    let copy = temporary();
    for file in files(dir, &[""]).iter().filter(|file| file.is_file()) {
        fs::copy(file, copy.path().join(file.file_name().unwrap())).unwrap();
    }
    copy
}

/// Writes an entry of range 2 with a vote, and then a record, as a node does.
fn step(log: &DiskLog, index: u64, data: Vec<u8>) {
    let term = 1 + index / 7;
    let vote = HardState { term, vote: 1 + term % 3, commit: index - 1, ..HardState::default() };
    let append = LogWrite::Append(vec![Entry { data: data.into(), ..entry(index, term, 0) }]);
    log.write(&[(RangeId(2), append), (RangeId(2), LogWrite::HardState(vote))], true).unwrap();
    let truncate = LogWrite::Truncate(LogPoint { index: index - 1, term: 1 });
    let record = [LogWrite::Append(vec![entry(index, 1, 20)]), truncate];
    log.write(&record.map(|write| (RECORD, write)), true).unwrap();
}

/// A log with an idle range, which purges have copied forward, and a busy one.
fn busy_log(options: LogOptions) -> TempDir {
    let dir = temporary();
    let mut log = DiskLog::open_with(&dir, options).unwrap();
    let idle = (1..=3).map(|index| entry(index, 1, 200)).collect();
    log.write(&[(RangeId(1), LogWrite::Append(idle))], true).unwrap();
    for index in 1..=60 {
        // A start purges before it returns. In the background, what a purge copies is up to chance.
        drop(log);
        log = DiskLog::open_with(&dir, options).unwrap();
        // Some batches are compressed.
        step(&log, index, vec![index as u8; if index % 5 == 0 { 20_000 } else { 100 }]);
        if let Some(index) = index.checked_sub(12).filter(|index| *index > 0) {
            let base = LogPoint { index, term: 1 + index / 7 };
            log.write(&[(RangeId(2), LogWrite::Truncate(base))], true).unwrap();
        }
    }
    dir
}

fn readable(found: &Found) -> usize {
    found.iter().map(|(.., entries)| entries.len()).sum()
}

fn assert_honest((found, is_whole): &(Found, bool), expected: &Found) {
    let outlines = |logs: &Found| Vec::from_iter(logs.iter().map(|it| (it.0, it.1.clone())));
    if *is_whole {
        assert_eq!(outlines(found), outlines(expected));
    } else {
        assert!(found.iter().all(|(range, ..)| *range != RECORD), "it does not show its loss");
    }
    for ((.., entries), (.., all)) in found.iter().zip(expected).filter(|_| *is_whole) {
        assert!(entries.iter().all(|entry| all.contains(entry)));
    }
}

#[test]
fn a_bad_bit_with_no_mirror_costs_one_batch_and_a_lost_vote_always_shows() {
    for (options, places) in [(OPTIONS, 9), (LogOptions::default(), 200)] {
        let dir = busy_log(options);
        let expected = read(without_mirror(dir.path()).path()).unwrap();
        let (mut whole, mut all) = (0, 0);
        for file in files(dir.path(), &[".raftlog", ".rewrite"]) {
            let intact = fs::read(&file).unwrap();
            for at in (0..intact.len()).step_by(intact.len() / places + 1) {
                let (copy, mut bytes) = (without_mirror(dir.path()), intact.clone());
                bytes[at] ^= 1 << (at % 8);
                fs::write(copy.path().join(file.file_name().unwrap()), bytes).unwrap();
                let started = start(copy.path());
                assert_honest(&started, &expected);
                // No batch has more than three entries, and the record may go too.
                assert!(readable(&started.0) + 4 >= readable(&expected), "{at} of {file:?}");
                (whole, all) = (whole + usize::from(started.1), all + 1);
            }
        }
        assert!(whole < all && whole * 4 > all * 3, "{whole} of {all} kept their votes");
    }
}

#[test]
fn a_file_of_the_log_that_has_gone_costs_nothing_if_its_mirror_is_left() {
    let expected = read(busy_log(OPTIONS).path()).unwrap();
    let outlines = |logs: &Found| Vec::from_iter(logs.iter().map(|it| it.1.clone()));
    for kinds in [".raftlog", ".rewrite"] {
        let dir = busy_log(OPTIONS);
        files(dir.path(), &[kinds]).iter().for_each(|file| fs::remove_file(file).unwrap());
        let (found, is_whole) = start(dir.path());
        assert!(is_whole && outlines(&found) == outlines(&expected), "{kinds}");
        assert_eq!(readable(&found), readable(&expected));
    }
}

/// The mirror may lack its end, and the marker may be an old one.
#[test]
fn a_mirror_alone_is_not_taken_to_have_the_end_of_the_log() {
    let dir = busy_log(LogOptions::default());
    fs::remove_file(&files(dir.path(), &[".raftlog"])[0]).unwrap();
    set_marker(dir.path(), 0);
    let (found, is_whole) = start(dir.path());
    assert!(!is_whole && found[1].1.last_index == 60);
}

#[test]
fn synced_batches_are_not_cut_off_at_a_bad_one_though_the_marker_lags() {
    let dir = without_mirror(busy_log(LogOptions::default()).path());
    let expected = read(without_mirror(dir.path()).path()).unwrap();
    let file = &files(dir.path(), &[".raftlog"])[0];
    let mut bytes = fs::read(file).unwrap();
    bytes[2000..2512].fill(0);
    fs::write(file, bytes).unwrap();
    set_marker(dir.path(), 0);
    assert!(start(dir.path()) == (expected, true));
}

#[test]
fn batches_that_a_user_has_forged_are_not_taken_for_the_logs() {
    let forged =
        fs::read(&files(busy_log(LogOptions::default()).path(), &[".raftlog"])[0]).unwrap();
    let dir = temporary();
    let log = DiskLog::open(&dir).unwrap();
    step(&log, 1, vec![1]);
    drop(log);
    let expected = read(without_mirror(dir.path()).path()).unwrap();
    // As in an entry that was torn, or in what a reused file held before.
    let file = &files(dir.path(), &[".raftlog"])[0];
    fs::write(file, [fs::read(file).unwrap(), forged].concat()).unwrap();
    let new = temporary();
    assert!(DiskLog::salvage(dir.path(), new.path(), RECORD).unwrap());
    assert!(read(new.path()).unwrap() == expected && read(dir.path()).unwrap() == expected);
}

#[test]
fn a_table_file_that_cannot_be_opened_fails_only_the_reads_that_need_it() {
    let cut_short = |file: &Path| fs::write(file, &fs::read(file).unwrap()[..100]).unwrap();
    let remove = |file: &Path| fs::remove_file(file).unwrap();
    for spoil in [&cut_short as &dyn Fn(&Path), &remove] {
        let dir = TempDir::new().unwrap();
        let engine = DiskEngine::open(&dir, SMALL).unwrap();
        let rows = changes((0..2000).map(|row| version(row, 1)));
        engine.write(&[rows, Write::State(RangeId(1), Some("state".into()))]).unwrap();
        engine.flush().unwrap();
        let expected = contents(&engine).unwrap();
        drop(engine);
        fs::remove_dir_all(dir.path().join("spare")).unwrap();
        // The newest has the manifest, and the one before it the run's root.
        let file = files(dir.path(), &[".sst"]).into_iter().nth_back(1).unwrap();
        let intact = fs::read(&file).unwrap();
        spoil(&file);

        let engine = DiskEngine::open(&dir, SMALL).unwrap();
        assert_eq!(engine.recover().unwrap(), [(RangeId(1), "state".into())]);
        assert_eq!(engine.damage(), [Position::first()]);
        assert!(engine.query(&Query::Head(row_key(1999))).unwrap_err().is_damage());
        engine.flush().unwrap();
        drop(engine);

        // Nothing has been given up, so the file can still be put back.
        fs::write(&file, intact).unwrap();
        assert!(contents(&DiskEngine::open(&dir, SMALL).unwrap()).unwrap() == expected);

        fs::remove_dir_all(dir.path().join("spare")).unwrap();
        spoil(&file);
        let engine = DiskEngine::open(&dir, SMALL).unwrap();
        engine.write(&[Write::Clear(everything()), changes([version(1, 2)])]).unwrap();
        engine.flush().unwrap();
        assert_eq!(engine.damage(), []);
        contents(&engine).unwrap();
        eventually(|| !file.exists());
    }
}

fn write_and_flush(engine: &DiskEngine, at: u64) -> Result<()> {
    engine.write(&[changes((0..200).map(|row| version(row, at)))])?;
    engine.flush()
}

#[test]
fn an_engine_that_has_lost_a_table_file_still_reports_a_flush_that_fails() {
    let dir = TempDir::new().unwrap();
    write_and_flush(&DiskEngine::open(&dir, SMALL).unwrap(), 1).unwrap();
    fs::remove_dir_all(dir.path().join("spare")).unwrap();
    fs::remove_file(files(dir.path(), &[".sst"]).into_iter().nth_back(1).unwrap()).unwrap();
    let engine = DiskEngine::open(&dir, SMALL).unwrap();
    // Folders take the names of its next files.
    for number in 0..1000 {
        drop(fs::create_dir(dir.path().join(format!("{number:06}.sst"))));
    }
    assert!(matches!(write_and_flush(&engine, 2), Err(Error::Io(_))));
}

/// RocksDB deletes every file that the start of its manifest does not name.
#[test]
fn an_engine_whose_manifest_is_cut_short_keeps_its_table_files() {
    let dir = TempDir::new().unwrap();
    let engine = DiskEngine::open(&dir, SMALL).unwrap();
    let name = fs::read_to_string(dir.path().join("CURRENT")).unwrap();
    let manifest = dir.path().join(name.trim_end());
    let save = |state: &'static str| {
        engine.write(&[Write::State(RangeId(1), Some(state.into()))]).unwrap();
        engine.flush().unwrap();
    };
    save("old");
    let (start, superseded) = (fs::read(&manifest).unwrap(), files(dir.path(), &[".sst"]));
    save("new");
    eventually(|| superseded.iter().all(|file| !file.exists()));
    drop(engine);
    fs::remove_dir_all(dir.path().join("spare")).unwrap();
    fs::write(&manifest, start).unwrap();
    let before = files(dir.path(), &[".sst"]);
    assert!(matches!(DiskEngine::open(&dir, SMALL), Err(Error::Corrupt(_))));
    assert_eq!(files(dir.path(), &[".sst"]), before);
}

#[test]
fn damage_to_the_last_batch_shows_even_with_no_mirror_and_no_marker() {
    for markers in [&["SYNCED"][..], &["SYNCED.copy"], &["SYNCED", "SYNCED.copy"]] {
        let dir = without_mirror(busy_log(LogOptions::default()).path());
        let expected = read(without_mirror(dir.path()).path()).unwrap();
        markers.iter().for_each(|name| fs::write(dir.path().join(name), "").unwrap());
        let file = &files(dir.path(), &[".raftlog"])[0];
        let mut bytes = fs::read(file).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(file, bytes).unwrap();
        let (found, is_whole) = start(dir.path());
        assert!(!is_whole || found == expected, "a synced batch was taken for a torn one");
    }
}

/// raft-engine would take it for a file whose making was cut short, and start it again.
#[test]
fn a_bad_header_on_the_newest_file_of_old_batches_costs_nothing() {
    let dir = without_mirror(busy_log(OPTIONS).path());
    let expected = read(without_mirror(dir.path()).path()).unwrap();
    let holds_batches = |file: &PathBuf| file.metadata().unwrap().len() > 69;
    let file = files(dir.path(), &[".rewrite"]).into_iter().rfind(holds_batches).unwrap();
    let mut bytes = fs::read(&file).unwrap();
    bytes[0] ^= 1;
    fs::write(file, bytes).unwrap();
    assert!(start(dir.path()) == (expected, true));
}

/// No checksum covers the version, which says where the first batch starts and how all are signed.
#[test]
fn a_header_that_names_the_other_version_costs_nothing() {
    let log = busy_log(OPTIONS);
    let expected = read(without_mirror(log.path()).path()).unwrap();
    for file in files(log.path(), &[".raftlog", ".rewrite"]) {
        let (dir, mut bytes) = (without_mirror(log.path()), fs::read(&file).unwrap());
        bytes[60] = 1;
        fs::write(dir.path().join(file.file_name().unwrap()), bytes).unwrap();
        assert!(start(dir.path()) == (expected.clone(), true), "{file:?}");
    }
}
