//! A child process writes until it is killed; what it leaves must be a prefix of what it wrote.
//!
//! The page cache outlives the child, so this shows nothing about fsync.

mod common;

use std::{
    env,
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use common::*;
use tally_storage::*;
use tally_storage_disk::{DiskEngine, DiskLog};
use tally_types::*;
use tempfile::TempDir;

/// Set for the child, to the directory that it writes in.
const CHILD: &str = "TALLY_DISK_CHILD";

/// Runs this test again as a child, and kills it a while after it has made so many promises.
/// Returns the last one.
fn kill_child(dir: &Path, test: &str, promises: usize, delay: Duration) -> u64 {
    let mut command = Command::new(env::current_exe().unwrap());
    command.args([test, "--exact", "--nocapture"]).env(CHILD, dir).stdout(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(|line| line.unwrap());
    let mut promised = lines.filter_map(|line| line.split_once("promise ")?.1.parse().ok());
    let seen = promised.nth(promises - 1);
    thread::sleep(delay);
    child.kill().unwrap();
    assert_eq!(child.wait().unwrap().code(), None, "the child ended by itself");
    promised.last().or(seen).unwrap()
}

const BUSY: RangeId = RangeId(1);
const IDLE: RangeId = RangeId(2);

fn log_batch(number: u64) -> Vec<(RangeId, LogWrite)> {
    let vote = LogWrite::HardState(HardState { term: 1, commit: number, ..Default::default() });
    let append = LogWrite::Append(vec![entry(number, 1, 500)]);
    let base = LogPoint { index: number.saturating_sub(40), term: 1 };
    let mut writes =
        vec![(BUSY, append.clone()), (BUSY, vote.clone()), (BUSY, LogWrite::Truncate(base))];
    if number <= 3 {
        writes.extend([(IDLE, append), (IDLE, vote)]);
    }
    writes
}

#[test]
fn a_killed_log_keeps_what_it_synced_and_stays_small() {
    // The log keeps 64 files for reuse, which must be few bytes beside what is written.
    let options = LogOptions { min_file_bytes: 4 << 10, max_file_bytes: 4 << 10, ..SMALL_FILES };
    let (dir, batches) = kill_a_log("a_killed_log_keeps_what_it_synced_and_stays_small", options);
    assert!(bytes_in(dir.path()) < batches * 500 / 4, "the idle range holds old files back");
}

#[test]
fn a_log_that_is_killed_amid_a_file_of_many_batches_keeps_what_it_synced() {
    kill_a_log(
        "a_log_that_is_killed_amid_a_file_of_many_batches_keeps_what_it_synced",
        SMALL_FILES,
    );
}

/// Kills a log's writer again and again, and checks what it has kept. Returns its folder, and how many batches it took.
fn kill_a_log(test: &str, options: LogOptions) -> (TempDir, u64) {
    let written =
        |log: &DiskLog| log.recover().unwrap().first().map_or(0, |(_, log)| log.last_index);
    if let Ok(dir) = env::var(CHILD) {
        let log = DiskLog::open_with(dir, options).unwrap();
        for number in written(&log) + 1.. {
            log.write(&log_batch(number), number % 8 == 0).unwrap();
            if number % 8 == 0 {
                println!("promise {number}");
            }
        }
    }
    let (dir, model, mut modelled) = (TempDir::new().unwrap(), MemoryLog::default(), 0);
    for round in 0..12 {
        let promised = kill_child(dir.path(), test, 40, Duration::from_micros(round * 300));
        let log = DiskLog::open_with(&dir, options).unwrap();
        assert!(written(&log) >= promised);
        while modelled < written(&log) {
            modelled += 1;
            model.write(&log_batch(modelled), true).unwrap();
        }
        assert_eq!(log.recover().unwrap(), model.recover().unwrap());
        for (range, stored) in model.recover().unwrap() {
            let read = |log: &dyn Log| {
                log.read(range, stored.base.index + 1, stored.last_index + 1, usize::MAX)
            };
            assert_eq!(read(&log).unwrap(), read(&model).unwrap());
        }
    }
    (dir, modelled)
}

/// Large enough that write buffers also fill, and flush, by themselves.
fn engine_batch(number: u64) -> Vec<Write> {
    let rows = (0..500).map(|row| (row * 7 + number as u32) % 4000);
    let state = Write::State(BUSY, Some(wire::encode(&number).into()));
    vec![changes(rows.flat_map(|row| [version(row, number), record(row, number)])), state]
}

fn number_in(engine: &dyn Engine, range: RangeId) -> Option<u64> {
    let (_, state) = engine.recover().unwrap().into_iter().find(|(id, _)| *id == range)?;
    Some(wire::decode(&state).unwrap())
}

#[test]
fn a_killed_engine_comes_back_at_a_whole_batch() {
    if let Ok(dir) = env::var(CHILD) {
        let engine = DiskEngine::open(dir, SMALL).unwrap();
        for number in number_in(&engine, BUSY).unwrap_or(0) + 1.. {
            engine.write(&engine_batch(number)).unwrap();
            if number % 20 == 0 {
                engine.flush().unwrap();
                println!("promise {number}");
            }
        }
    }
    let (dir, model) = (TempDir::new().unwrap(), ModelEngine::default());
    for round in 0..8 {
        let test = "a_killed_engine_comes_back_at_a_whole_batch";
        let promised = kill_child(dir.path(), test, 1, Duration::from_millis(round * 7));
        let engine = DiskEngine::open(&dir, SMALL).unwrap();
        let reached = number_in(&engine, BUSY).unwrap();
        assert!(reached >= promised);
        for number in number_in(&model, BUSY).unwrap_or(0) + 1..=reached {
            model.write(&engine_batch(number)).unwrap();
        }
        assert_eq!(contents(&engine).unwrap(), contents(&model).unwrap());
    }
}

/// Enough that it is installed as table files.
fn image(number: u64) -> Write {
    changes((0..50_000).flat_map(|row| [version(row, number), record(row, number)]))
}

#[test]
fn a_killed_install_leaves_the_range_old_or_new_or_forgotten() {
    if let Ok(dir) = env::var(CHILD) {
        let engine = DiskEngine::open(dir, SMALL).unwrap();
        let state = |number: u64| bytes::Bytes::from(wire::encode(&number));
        engine.write(&[image(2), Write::Pin(Handle(1))]).unwrap();
        stage(&engine, Handle(2), export(&engine, Handle(1), &everything(), 1 << 20).unwrap());
        engine
            .write(&[Write::Clear(everything()), image(1), Write::State(BUSY, Some(state(1)))])
            .unwrap();
        engine.flush().unwrap();
        println!("promise 1");
        let (range, clear, staged) = (BUSY, everything(), Handle(2));
        engine.write(&[Write::Install { range, state: state(2), clear, staged }]).unwrap();
        println!("promise 1");
        engine.flush().unwrap();
        println!("promise 2");
        return thread::sleep(Duration::from_secs(600));
    }
    let expected = [None, Some(1), Some(2)].map(|number| {
        let model = ModelEngine::default();
        model.write(number.map(image).as_slice()).unwrap();
        contents(&model).unwrap()
    });
    for (promises, delay) in [(1, 0), (1, 2), (1, 5), (1, 10), (1, 20), (1, 40), (2, 0), (3, 0)] {
        let dir = TempDir::new().unwrap();
        let test = "a_killed_install_leaves_the_range_old_or_new_or_forgotten";
        let promised = kill_child(dir.path(), test, promises, Duration::from_millis(delay));
        let engine = DiskEngine::open(&dir, SMALL).unwrap();
        let number = number_in(&engine, BUSY);
        assert!(promised == 1 || number == Some(2));
        assert_eq!(contents(&engine).unwrap(), expected[number.unwrap_or(0) as usize]);
        // Nothing that was staged may be left behind.
        engine.write(&[Write::Clear(everything())]).unwrap();
        eventually(|| {
            engine.flush().unwrap();
            bytes_in(dir.path()) < 256 << 10
        });
    }
}
