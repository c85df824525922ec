//! Damage that no second copy can repair costs only what was in the damaged place.

mod common;

use std::{
    fs,
    path::{Path, PathBuf},
};

use common::*;
use tally_storage::*;
use tally_storage_disk::{Copied, DiskEngine, DiskLog};
use tally_types::*;
use tempfile::TempDir;

fn files(dir: &Path, kinds: &[&str]) -> Vec<PathBuf> {
    let all = dir.read_dir().unwrap().map(|file| file.unwrap().path());
    let is_wanted = |file: &PathBuf| kinds.iter().any(|it| file.to_string_lossy().ends_with(it));
    let mut files: Vec<_> = all.filter(is_wanted).collect();
    files.sort();
    files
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
fn the_copy_of_a_log_says_what_it_lacks() {
    const RECORD: RangeId = RangeId(0);
    // The first page has the batch of the start, and the last the record.
    for (page, expected) in [(9, Copied::All), (2, Copied::Outlines), (4, Copied::Part)] {
        let (dir, new) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let log = DiskLog::open(&dir).unwrap();
        for (range, index) in [(RangeId(1), 1), (RangeId(1), 2), (RangeId(1), 3), (RECORD, 1)] {
            log.write(&[(range, LogWrite::Append(vec![entry(index, 1, 200)]))], true).unwrap();
        }
        let mut outlines = log.recover().unwrap();
        drop(log);
        fs::remove_dir_all(dir.path().join("mirror")).unwrap();
        let file = &files(dir.path(), &[".segment"])[0];
        let mut bytes = fs::read(file).unwrap();
        bytes[page * PAGE] ^= 1;
        fs::write(file, &bytes).unwrap();

        let copied = DiskLog::copy(dir.path(), [new.path(), &new.path().join("mirror")], RECORD);
        assert_eq!(copied.unwrap(), expected);
        outlines.retain(|(range, _)| *range != RECORD || expected != Copied::Part);
        assert_eq!(DiskLog::open(&new).unwrap().recover().unwrap(), outlines);
        assert!(fs::read(file).unwrap() == bytes);
    }
}
