//! Damage to what a start must read is repaired from a second copy, and costs nothing.

mod common;

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use common::*;
use tally_storage::*;
use tally_storage_disk::{DiskEngine, DiskLog};
use tally_types::*;
use tempfile::TempDir;

/// Every file under `dir`, by its path from there.
fn files(dir: &Path) -> Vec<PathBuf> {
    let mut found = Vec::new();
    for entry in dir.read_dir().unwrap().map(|entry| entry.unwrap()) {
        let name = PathBuf::from(entry.file_name());
        if entry.path().is_dir() {
            found.extend(files(&entry.path()).iter().map(|file| name.join(file)));
        } else {
            found.push(name);
        }
    }
    found
}

/// What `read` makes of a copy of `dir` in which `file` has been spoiled.
fn read_spoiled<T>(
    dir: &Path,
    file: &Path,
    spoil: impl Fn(&mut Vec<u8>),
    read: fn(&Path) -> Result<T>,
) -> Result<T> {
    let copy = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
    for name in files(dir) {
        let (mut bytes, path) = (fs::read(dir.join(&name)).unwrap(), copy.path().join(&name));
        if name == file {
            spoil(&mut bytes);
        }
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    read(copy.path())
}

/// Flips a bit, zeroes a stretch, and cuts the file short, at each of the `places` in each file.
fn assert_repaired<T: PartialEq>(
    dir: &Path,
    places: impl Fn(&Path, usize) -> Vec<usize>,
    read: fn(&Path) -> Result<T>,
) {
    let expected = read_spoiled(dir, Path::new(""), |_| {}, read).unwrap();
    for file in files(dir).iter().filter(|file| !file.ends_with("FORMAT")) {
        let length = dir.join(file).metadata().unwrap().len() as usize;
        for at in places(file, length) {
            let check = |what: &str, spoil: &dyn Fn(&mut Vec<u8>)| {
                let found = read_spoiled(dir, file, spoil, read);
                let found = found.unwrap_or_else(|error| panic!("{what} {at} {file:?}: {error}"));
                assert!(found == expected, "{what} at {at} of {file:?} was served");
            };
            check("a flip", &|bytes| bytes[at] ^= 1);
            check("zeros", &|bytes| bytes[at..length.min(at + 512)].fill(0));
            check("a cut", &|bytes| bytes.truncate(at));
        }
    }
}

fn spread(length: usize, count: usize) -> Vec<usize> {
    (0..length).step_by(length / count + 1).collect()
}

fn whole_log(dir: &Path) -> Result<Vec<(StoredLog, Vec<Entry>)>> {
    let log = DiskLog::open_with(dir, SMALL_FILES)?;
    let read = |(range, stored): (RangeId, StoredLog)| {
        let entries = log.read(range, stored.base.index + 1, stored.last_index + 1, usize::MAX)?;
        Ok((stored, entries))
    };
    log.recover()?.into_iter().map(read).collect()
}

fn append(log: &DiskLog, range: u64, entry: Entry) {
    log.write(&[(RangeId(range), LogWrite::Append(vec![entry]))], true).unwrap();
}

#[test]
fn damage_to_any_one_file_of_a_log_is_repaired() {
    let dir = TempDir::new().unwrap();
    let log = DiskLog::open_with(&dir, SMALL_FILES).unwrap();
    // An idle range, which upkeep copies forward, and a busy one.
    (1..=3).for_each(|index| append(&log, 1, entry(index, 1, 200)));
    for index in 1..=100u64 {
        append(&log, 2, entry(index, 1, 200));
        let base = LogPoint { index: index.saturating_sub(10), term: 1 };
        log.write(&[(RangeId(2), LogWrite::Truncate(base))], true).unwrap();
    }
    drop(log);
    assert_repaired(dir.path(), |_, length| spread(length, 6), whole_log);
}

#[test]
fn damage_to_a_manifest_or_to_the_end_of_a_table_file_is_repaired() {
    let dir = TempDir::new().unwrap();
    let engine = DiskEngine::open(&dir, SMALL).unwrap();
    for at in 1..=5 {
        let all = (0..300).flat_map(|row| [version(row, at), record(row, at)]);
        engine.write(&[changes(all), Write::State(RangeId(at), Some("state".into()))]).unwrap();
        engine.flush().unwrap();
    }
    drop(engine);
    // A compaction may have been cut short.
    drop(DiskEngine::open(&dir, SMALL).unwrap());
    let places = |file: &Path, length: usize| match file.to_string_lossy() {
        name if name.ends_with(".sst") => {
            [1, 40, 600, 1500].iter().filter_map(|back| length.checked_sub(*back)).collect()
        }
        name if name.starts_with("MANIFEST") => spread(length, 12),
        name if name == "CURRENT" || name == "SYNCED" => spread(length, 3),
        name if name.starts_with("spare") => spread(length, 1),
        _ => Vec::new(),
    };
    assert_repaired(dir.path(), places, |dir| {
        let engine = DiskEngine::open(dir, SMALL)?;
        Ok((contents(&engine)?, engine.recover()?))
    });
}

#[test]
fn a_log_whose_files_were_deleted_starts_empty_whatever_its_mirror_has() {
    let dir = TempDir::new().unwrap();
    append(&DiskLog::open(&dir).unwrap(), 1, entry(1, 1, 200));
    for file in files(dir.path()).iter().filter(|file| !file.starts_with("mirror")) {
        fs::remove_file(dir.path().join(file)).unwrap();
    }
    for _ in 0..2 {
        assert_eq!(DiskLog::open(&dir).unwrap().recover().unwrap(), []);
    }
}

#[test]
fn damage_to_a_manifest_that_has_been_superseded_costs_nothing() {
    const MARK: &[u8] = b"a state that will be superseded";
    let dir = TempDir::new().unwrap();
    let save = |engine: &DiskEngine, state: &'static [u8]| {
        engine.write(&[Write::State(RangeId(1), Some(state.into()))]).unwrap();
        engine.flush().unwrap();
    };
    let engine = DiskEngine::open(&dir, SMALL).unwrap();
    save(&engine, MARK);
    let marked = files(dir.path()).into_iter().filter(|file| !file.starts_with("spare"));
    let marked = marked.map(|file| dir.path().join(file)).filter_map(|path| {
        let at = fs::read(&path).ok()?.windows(MARK.len()).position(|bytes| bytes == MARK)?;
        Some((fs::File::options().write(true).open(path).unwrap(), at as u64))
    });
    let [(file, at)] = &marked.collect::<Vec<_>>()[..] else { panic!("one file has the state") };
    file.write_all_at(b"!", *at).unwrap();

    (0..10).for_each(|_| save(&engine, b"newer"));
    drop(engine);
    let states = DiskEngine::open(&dir, SMALL).unwrap().recover().unwrap();
    assert_eq!(states, [(RangeId(1), "newer".into())]);
    let is_table = |file: &&PathBuf| file.extension().is_some_and(|kind| kind == "sst");
    assert_eq!(files(dir.path()).iter().filter(is_table).count(), 1);
}

#[test]
fn a_manifest_or_a_marker_that_has_gone_is_brought_back() {
    let dir = TempDir::new().unwrap();
    let engine = DiskEngine::open(&dir, SMALL).unwrap();
    engine
        .write(&[changes([version(1, 1)]), Write::State(RangeId(1), Some("state".into()))])
        .unwrap();
    engine.flush().unwrap();
    let read = |engine: DiskEngine| (contents(&engine).unwrap(), engine.recover().unwrap());
    let expected = read(engine);
    // Its table files are so small that their spares are whole.
    for kind in [".sst", "MANIFEST-", "CURRENT", "SYNCED", "FORMAT.copy", "OPTIONS", "IDENTITY"] {
        let own = files(dir.path()).into_iter().filter(|file| !file.starts_with("spare"));
        let lost = own.filter(|file| file.to_string_lossy().contains(kind));
        lost.for_each(|file| fs::remove_file(dir.path().join(file)).unwrap());
        assert!(read(DiskEngine::open(&dir, SMALL).unwrap()) == expected, "{kind}");
    }
    for (name, junk) in [("FORMAT", "tallydb\0engine 3"), ("SYNCED", "junk")] {
        fs::write(dir.path().join(name), junk).unwrap();
        assert!(read(DiskEngine::open(&dir, SMALL).unwrap()) == expected, "{name}");
    }
}

#[test]
fn a_marker_whose_number_has_turned_into_any_other_byte_is_repaired_from_its_copy() {
    let dir = TempDir::new().unwrap();
    let marker = dir.path().join("FORMAT");
    DiskEngine::open(&dir, SMALL).unwrap();
    let sound = fs::read(&marker).unwrap();
    for byte in *b"0123456789 x\0" {
        let mut damaged = sound.clone();
        damaged[sound.len() - 2] = byte;
        fs::write(&marker, damaged).unwrap();
        DiskEngine::open(&dir, SMALL).unwrap();
        assert_eq!(fs::read(&marker).unwrap(), sound);
    }
}

#[test]
fn a_store_with_no_sound_marker_is_damaged_and_not_of_another_format() {
    let is_damaged = |open: &dyn Fn(&Path) -> Result<()>| {
        for junk in [[true, true], [true, false], [false, true], [false, false]] {
            let dir = TempDir::new().unwrap();
            open(dir.path()).unwrap();
            for (name, is_junk) in ["FORMAT", "FORMAT.copy"].into_iter().zip(junk) {
                fs::remove_file(dir.path().join(name)).unwrap();
                if is_junk {
                    fs::write(dir.path().join(name), "junk").unwrap();
                }
            }
            let opened = open(dir.path());
            assert!(matches!(opened, Err(Error::Corrupt(_))), "{junk:?}: {opened:?}");
        }
    };
    is_damaged(&|dir| DiskLog::open(dir).map(drop));
    is_damaged(&|dir| DiskEngine::open(dir, SMALL).map(drop));
}

#[test]
fn a_flipped_bit_in_a_markers_number_is_repaired_from_its_copy() {
    let dir = TempDir::new().unwrap();
    let marker = dir.path().join("FORMAT");
    DiskEngine::open(&dir, SMALL).unwrap();
    let sound = fs::read(&marker).unwrap();
    for bit in 0..8 {
        let mut flipped = sound.clone();
        flipped[sound.len() - 2] ^= 1 << bit;
        fs::write(&marker, flipped).unwrap();
        DiskEngine::open(&dir, SMALL).unwrap();
        assert_eq!(fs::read(&marker).unwrap(), sound);
    }
}

#[test]
fn a_marker_of_another_format_is_refused_whatever_its_copy_says() {
    let refuses = |kind: &str, open: &dyn Fn(&Path) -> Result<()>| {
        let dir = TempDir::new().unwrap();
        open(dir.path()).unwrap();
        fs::write(dir.path().join("FORMAT"), format!("tallydb {kind} 99\n")).unwrap();
        let before = all_bytes(dir.path());
        assert!(matches!(open(dir.path()), Err(Error::UnknownFormat(_))), "the {kind} was opened");
        assert!(all_bytes(dir.path()) == before);
        // What an operator does if it was damage after all.
        fs::remove_file(dir.path().join("FORMAT")).unwrap();
        open(dir.path()).unwrap();
    };
    refuses("log", &|dir| DiskLog::open(dir).map(drop));
    refuses("engine", &|dir| DiskEngine::open(dir, SMALL).map(drop));
}

fn all_bytes(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    files(dir).into_iter().map(|file| (file.clone(), fs::read(dir.join(file)).unwrap())).collect()
}
