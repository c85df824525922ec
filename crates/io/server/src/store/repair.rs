//! Opening a log that must first be copied to a new one: that of an earlier release, or one that its
//! mirror cannot repair. All that can be read of it is kept.
//!
//! | What is lost | What the store keeps | Its id |
//! |---|---|---|
//! | Batches or files of the log that later ones make up for | All but the entries in them | Stays |
//! | The end of the log, or a range's last change | The engine, and the rest of the log | Is new |
//!
//! The node sees the second for itself, by what the log and the engine know of each other.
//!
//! The original is not changed until the copy is durable. It is then renamed, and the copy takes its
//! name. So a start after a power cut finds the original and begins again, or finds a complete copy.

use std::{
    fs::{self, File},
    io,
    path::Path,
};

use tally_node::STORE_RECORD;
use tally_storage::{Error, Log, Result};
use tally_storage_disk::{Copied, DiskLog};

use super::LOG;
use crate::data_dir::DataDir;

/// The copy of a log. It is complete if there is no log.
const NEW_LOG: &str = "log.new";
/// An earlier release's log, all of which has been copied.
const CONVERTED_LOG: &str = "log.converted";

pub fn open_log(dir: &DataDir) -> Result<DiskLog> {
    let (log, new) = (dir.store().join(LOG), dir.store().join(NEW_LOG));
    settle_new_log(dir).map_err(io_error)?;
    let is_old = DiskLog::is_old(&log)?;
    let reason = match (!is_old).then(|| open_and_check(&log)) {
        None => "an earlier release's log cannot all be read".into(),
        Some(Err(Error::Corrupt(reason))) => reason,
        Some(opened) => return opened,
    };
    let copied = DiskLog::copy(&log, &new, STORE_RECORD)?;
    if is_old && copied == Copied::All {
        let renamed = fs::rename(&log, dir.store().join(CONVERTED_LOG));
        renamed.and_then(|()| sync_store(dir)).map_err(io_error)?;
        tracing::info!("converted the log of an earlier release");
    } else {
        let (kind, votes) = match copied {
            Copied::All | Copied::Outlines => ("salvaged", "it has every vote"),
            Copied::Part => ("damaged", "it may have forgotten something"),
        };
        let old = dir.set_part_aside(LOG, kind).map_err(io_error)?;
        tracing::error!(reason, ?old, "salvaged what is left of a damaged log; {votes}");
    }
    settle_new_log(dir).map_err(io_error)?;
    open_and_check(&log)
}

/// Puts a complete copy in the log's place, or deletes one that may not be complete.
fn settle_new_log(dir: &DataDir) -> io::Result<()> {
    let [log, new, converted] = [LOG, NEW_LOG, CONVERTED_LOG].map(|name| dir.store().join(name));
    match (new.try_exists()?, log.try_exists()?) {
        (false, _) => {}
        (true, true) => fs::remove_dir_all(new)?,
        (true, false) => fs::rename(new, log)?,
    }
    // The last process may have ended before it could do this.
    sync_store(dir)?;
    if converted.try_exists()? { fs::remove_dir_all(converted) } else { Ok(()) }
}

fn sync_store(dir: &DataDir) -> io::Result<()> {
    File::open(dir.store())?.sync_all()
}

/// Opens a log, and reads the one entry that a node cannot start without.
fn open_and_check(dir: &Path) -> Result<DiskLog> {
    let log = DiskLog::open(dir)?;
    for (range, stored) in log.recover()? {
        if range == STORE_RECORD && stored.base.index < stored.last_index {
            log.read(range, stored.last_index, stored.last_index + 1, usize::MAX)?;
        }
    }
    Ok(log)
}

fn io_error(error: io::Error) -> Error {
    Error::Io(error.to_string())
}

#[cfg(test)]
mod tests {
    use tally_storage::{Engine, Entry, HardState, LogWrite, PAGE, Write};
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
        let path = dir.store().join("log/00000001.segment");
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
    fn a_bad_batch_costs_no_vote() {
        let home = tempfile::tempdir().unwrap();
        let dir = used(home.path());
        // The start of the voter's entry.
        spoil_log(&dir, |bytes| bytes[2 * PAGE] ^= 1);
        assert_eq!(contents(&dir), (vec![(STORE_RECORD, 0), (VOTER, 3)], 1));
    }

    #[test]
    fn a_salvage_that_is_interrupted_costs_no_vote() {
        for steps in 0..3 {
            let home = tempfile::tempdir().unwrap();
            let (dir, store) = (used(home.path()), home.path().join("store"));
            for name in ["FORMAT", "FORMAT.copy"] {
                fs::write(store.join(LOG).join(name), "damaged").unwrap();
            }
            if steps > 0 {
                DiskLog::copy(&store.join(LOG), &store.join(NEW_LOG), STORE_RECORD).unwrap();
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
        spoil_log(&dir, |bytes| bytes.truncate(3 * PAGE));
        assert_eq!(contents(&dir), (vec![(VOTER, 0)], 1));
    }
}
