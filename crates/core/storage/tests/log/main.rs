//! The real log on a folder in memory, against its model.

mod damage;
mod failures;
mod power_cuts;
mod space;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tally_storage::*;
use tally_types::RangeId;

type RealLog = SegmentedLog<MemoryFolder>;
/// Each range's outline, and those of its entries that can be read.
type Contents = Vec<(RangeId, StoredLog, Vec<Entry>)>;

const RECORD: RangeId = RangeId(0);
const BUSY: RangeId = RangeId(1);

fn open(files: Files) -> Result<RealLog> {
    Ok(SegmentedLog::open(MemoryFolder::with(files), LogOptions::TINY, 7)?.0)
}

fn contents(log: &dyn Log) -> Contents {
    let with_entries = |(range, stored): (RangeId, StoredLog)| {
        let indexes = stored.base.index + 1..=stored.last_index;
        let entries = indexes.flat_map(|index| log.read(range, index, index + 1, 1));
        (range, stored, entries.flatten().collect())
    };
    log.recover().unwrap().into_iter().map(with_entries).collect()
}

/// What a node's start makes of these files, and whether it takes the log to have every vote.
fn start(files: Files) -> (Contents, bool) {
    match open(files.clone()) {
        Err(Error::Corrupt(_)) => {
            let new = open(Files::new()).unwrap();
            let is_whole = Import::salvage(&MemoryFolder::with(files), &new, RECORD).unwrap();
            (contents(&open(new.folder().files()).unwrap()), is_whole)
        }
        opened => (contents(&opened.unwrap()), true),
    }
}

fn entry(index: u64, term: u64, bytes: usize) -> Entry {
    let mut rng = SmallRng::seed_from_u64(index ^ term << 32);
    // Some are blank, and some are the same as those whose sectors they take.
    let byte = rng.random_bool(0.15).then(|| [0, 7, 0xff][rng.random_range(0..3)]);
    let data = (0..bytes).map(|_| byte.unwrap_or_else(|| rng.random())).collect();
    let context = vec![1; if index.is_multiple_of(5) { 3 } else { 0 }].into();
    Entry { index, term, data, context, ..Entry::default() }
}

/// Writes durably, and does the upkeep that a thread would.
fn write(log: &RealLog, writes: &[(RangeId, LogWrite)]) {
    log.write(writes, true).unwrap();
    if log.wants_upkeep() {
        log.do_upkeep();
    }
}

fn is_segment(name: &FileName) -> bool {
    name.kind != FileKind::Manifest
}

fn without_mirror(mut files: Files) -> Files {
    files.retain(|name, _| !(name.is_mirror && is_segment(name)));
    files
}

/// A log and its model, which are given the same random writes.
struct Pair {
    log: RealLog,
    model: MemoryLog,
    rng: SmallRng,
    /// Each entry has a term that no other with its index has had.
    term: u64,
}

impl Pair {
    fn new(seed: u64) -> Self {
        let (log, model) = (open(Files::new()).unwrap(), MemoryLog::default());
        Self { log, model, rng: SmallRng::seed_from_u64(seed), term: 1 }
    }

    /// A write that the model has taken, and the log has yet to.
    fn next_write(&mut self) -> (RangeId, LogWrite) {
        let rng = &mut self.rng;
        // Range 3 is mostly idle, so that its entries have to be copied forward.
        let range = RangeId(if rng.random_ratio(1, 25) { 3 } else { rng.random_range(1..3) });
        let logs = self.model.recover().unwrap().into_iter();
        let log =
            logs.filter(|(id, _)| *id == range).map(|(_, log)| log).next().unwrap_or_default();
        let back_from_end = |back| log.last_index.saturating_sub(back).max(log.base.index);
        let write = match rng.random_range(0..40) {
            kind @ 0..24 => {
                let back = if kind < 3 { rng.random_range(1..6) } else { 0 };
                self.term += u64::from(back > 0 || kind == 3);
                let (first, count) = (back_from_end(back) + 1, rng.random_range(0..4));
                let max_bytes = if kind == 4 { 20_000 } else { 1500 };
                let entry = |index| entry(index, self.term, rng.random_range(0..max_bytes));
                LogWrite::Append((first..first + count).map(entry).collect())
            }
            24..30 => {
                let (term, vote, commit) = (self.term, rng.random_range(0..5), log.last_index);
                LogWrite::HardState(HardState { term, vote, commit, ..HardState::default() })
            }
            30..39 => {
                let index = back_from_end(rng.random_range(0..8));
                LogWrite::Truncate(LogPoint { index, term: log.term_at(index).unwrap() })
            }
            _ => {
                self.term += 1;
                LogWrite::Reset(LogPoint { index: rng.random_range(0..60), term: self.term })
            }
        };
        self.model.write(&[(range, write.clone())], true).unwrap();
        (range, write)
    }

    /// Makes a few writes durable, the last of them the store's record.
    fn step(&mut self) {
        let mut writes = Vec::from_iter((0..3).map(|_| self.next_write()));
        let record = self.model.recover().unwrap().into_iter().find(|(id, _)| *id == RECORD);
        let index = record.map_or(0, |(_, log)| log.last_index);
        let append = LogWrite::Append(vec![entry(index + 1, 1, 20)]);
        let record =
            [append, LogWrite::Truncate(LogPoint { index, term: 1 })].map(|it| (RECORD, it));
        self.model.write(&record, true).unwrap();
        writes.extend(record);
        write(&self.log, &writes);
    }

    fn after(seed: u64, steps: usize) -> Self {
        let mut pair = Self::new(seed);
        (0..steps).for_each(|_| pair.step());
        pair.log.folder().settle();
        pair
    }
}

#[test]
fn it_answers_as_its_model_does_whatever_is_done_to_it() {
    for seed in 0..40 {
        let mut pair = Pair::new(seed);
        for step in 0..150 {
            pair.step();
            if pair.rng.random_ratio(1, 15) {
                pair.log = open(pair.log.folder().files()).unwrap();
            }
            assert_eq!(pair.log.recover().unwrap(), pair.model.recover().unwrap());
            for (range, stored) in pair.model.recover().unwrap() {
                let (from, to) = (stored.base.index + 1, stored.last_index + 1);
                for (from, to, max_bytes) in [
                    (from, to, 0),
                    (from, to, 2000),
                    (from, to, usize::MAX),
                    (from - 1, to, usize::MAX),
                    (from, to + 1, 0),
                ] {
                    let read = |log: &dyn Log| log.read(range, from, to, max_bytes).ok();
                    assert!(read(&pair.log) == read(&pair.model), "seed {seed}, step {step}");
                }
            }
        }
    }
}

#[test]
fn a_peek_shows_every_entry_and_changes_nothing() {
    let pair = Pair::after(0, 60);
    let (before, mut seen) = (pair.log.folder().files(), Vec::new());
    RealLog::peek(pair.log.folder(), usize::MAX, |range, entry| {
        seen.push((range, entry.clone()));
        Ok(())
    })
    .unwrap();
    for (range, _, entries) in contents(&pair.model) {
        assert!(entries.into_iter().all(|entry| seen.contains(&(range, entry))));
    }
    assert!(pair.log.folder().files() == before);
}
