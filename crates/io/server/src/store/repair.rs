//! Opening a log that its mirror cannot repair. All that can be read of it is kept.
//!
//! | What is lost | What the store keeps | Its id |
//! |---|---|---|
//! | Batches or files of the log that later ones make up for | All but the entries in them | Stays |
//! | The end of the log, or a range's last change | The engine, and the rest of the log | Is new |
//!
//! The node sees the second for itself, by what the log and the engine know of each other.

use std::{
    fs::{self, File},
    io,
    path::Path,
    thread,
};

use tally_node::STORE_RECORD;
use tally_storage::{Error, Log, Result};
use tally_storage_disk::DiskLog;

use super::LOG;
use crate::data_dir::DataDir;

/// The copy of a damaged log. It is complete if there is no log.
const NEW_LOG: &str = "log.new";

pub fn open_log(dir: &DataDir) -> Result<DiskLog> {
    let (log, new) = (dir.store().join(LOG), dir.store().join(NEW_LOG));
    settle_new_log(dir).map_err(io_error)?;
    let reason = match open_and_check(&log) {
        Err(Error::Corrupt(reason)) => reason,
        opened => return opened,
    };
    let is_whole = DiskLog::salvage(&log, &new, STORE_RECORD)?;
    let kind = if is_whole { "salvaged" } else { "damaged" };
    let old = dir.set_part_aside(LOG, kind).map_err(io_error)?;
    let votes = if is_whole { "it has every vote" } else { "it may have forgotten something" };
    tracing::error!(reason, ?old, "salvaged what is left of a damaged log; {votes}");
    settle_new_log(dir).map_err(io_error)?;
    open_and_check(&log)
}

/// Puts a complete copy in the log's place, or deletes one that may not be complete.
fn settle_new_log(dir: &DataDir) -> io::Result<()> {
    let (log, new) = (dir.store().join(LOG), dir.store().join(NEW_LOG));
    match (new.try_exists()?, log.try_exists()?) {
        (false, _) => return Ok(()),
        (true, true) => fs::remove_dir_all(new)?,
        (true, false) => fs::rename(new, log)?,
    }
    File::open(dir.store())?.sync_all()
}

/// Opens a log, and reads the one entry that a node cannot start without.
fn open_and_check(dir: &Path) -> Result<DiskLog> {
    let open = || {
        let log = DiskLog::open(dir)?;
        for (range, stored) in log.recover()? {
            if range == STORE_RECORD && stored.base.index < stored.last_index {
                log.read(range, stored.last_index, stored.last_index + 1, usize::MAX)?;
            }
        }
        Ok(log)
    };
    // A thread must not read from two logs.
    thread::scope(|scope| scope.spawn(open).join().expect("a panic ends the process"))
}

fn io_error(error: io::Error) -> Error {
    Error::Io(error.to_string())
}

#[cfg(test)]
mod tests {
    use tally_storage::{Engine, Entry, HardState, LogWrite, Write};
    use tally_storage_disk::{DiskEngine, EngineOptions};
    use tally_types::RangeId;

    use super::{super::ENGINE, *};

    #[test]
    fn empty_markers_are_damage_and_no_other_format() {
        let home = tempfile::tempdir().unwrap();
        for name in ["FORMAT", "FORMAT.copy"] {
            fs::write(home.path().join(name), "").unwrap();
        }
        assert!(matches!(open_and_check(home.path()), Err(Error::Corrupt(_))));
    }

    const VOTER: RangeId = RangeId(1);

    fn open(dir: &DataDir) -> (DiskLog, DiskEngine) {
        let engine =
            DiskEngine::open(dir.store().join(ENGINE), EngineOptions::with_memory(16 << 20));
        (open_log(dir).unwrap(), engine.unwrap())
    }

    /// A store with no second copies, whose log has a record, an entry and a vote.
    fn used(home: &Path) -> DataDir {
        let dir = DataDir::open(home, "test", 1).unwrap();
        let (log, engine) = open(&dir);
        let entry = Entry { index: 1, term: 1, data: "entry".into(), ..Entry::default() };
        let vote = HardState { term: 2, vote: 3, ..HardState::default() };
        for range in [STORE_RECORD, VOTER] {
            log.write(&[(range, LogWrite::Append(vec![entry.clone()]))], true).unwrap();
        }
        log.write(&[(VOTER, LogWrite::HardState(vote))], true).unwrap();
        engine.write(&[Write::State(VOTER, Some("state".into()))]).unwrap();
        engine.flush().unwrap();
        drop((log, engine));
        for copies in ["log/mirror", "engine/spare"] {
            fs::remove_dir_all(dir.store().join(copies)).unwrap();
        }
        dir
    }

    fn spoil_log(dir: &DataDir, spoil: impl FnOnce(&mut Vec<u8>)) {
        let path = dir.store().join(format!("log/{:016}.raftlog", 1));
        let mut bytes = fs::read(&path).unwrap();
        spoil(&mut bytes);
        fs::write(path, bytes).unwrap();
    }

    /// Each range's vote, and how many states the engine has.
    fn contents(dir: &DataDir) -> (Vec<(RangeId, u64)>, usize) {
        let (log, engine) = open(dir);
        let logs = log.recover().unwrap().into_iter();
        let votes = logs.map(|(range, stored)| (range, stored.hard_state.vote)).collect();
        (votes, engine.recover().unwrap().len())
    }

    #[test]
    fn a_bad_batch_costs_no_vote_even_if_its_salvage_is_interrupted() {
        for steps in 0..3 {
            let home = tempfile::tempdir().unwrap();
            let dir = used(home.path());
            // The header of the first batch.
            spoil_log(&dir, |bytes| bytes[69] ^= 1);
            if steps > 0 {
                let store = dir.store();
                DiskLog::salvage(&store.join(LOG), &store.join(NEW_LOG), STORE_RECORD).unwrap();
            }
            if steps > 1 {
                dir.set_part_aside(LOG, "salvaged").unwrap();
            }
            assert_eq!(contents(&dir), (vec![(STORE_RECORD, 0), (VOTER, 3)], 1));
            assert!(home.path().join("salvaged-1/log").exists());
        }
    }

    #[test]
    fn a_log_that_has_lost_a_vote_loses_its_record_and_nothing_else() {
        let home = tempfile::tempdir().unwrap();
        let dir = used(home.path());
        spoil_log(&dir, |bytes| bytes.truncate(bytes.len() - 1));
        assert_eq!(contents(&dir), (vec![(VOTER, 0)], 1));
    }
}
