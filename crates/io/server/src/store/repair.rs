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
//! The original is not changed until the copy is durable. So a start after a power cut finds the original
//! and begins again, or finds a complete copy and finishes its [`Replacement`].

use std::{io, path::Path};

use tally_node::STORE_RECORD;
use tally_storage::{Error, Log, Result};
use tally_storage_disk::{Copied, DiskLog};

use super::{
    LOG,
    replacement::{Kind, Replacement},
};
use crate::data_dir::DataDir;

pub fn open_log(dir: &DataDir) -> Result<DiskLog> {
    let (log, replacement) = (dir.store().join(LOG), Replacement::of(dir));
    replacement.settle().map_err(io_error)?;
    let is_old = DiskLog::is_old(&log)?;
    let reason = match (!is_old).then(|| open_and_check(&log)) {
        None => "an earlier release's log cannot all be read".into(),
        Some(Err(Error::Corrupt(reason))) => reason,
        Some(opened) => return opened,
    };
    let [new, new_mirror] = replacement.begin().map_err(io_error)?;
    let kind = match DiskLog::copy(&log, [&new, &new_mirror], STORE_RECORD)? {
        Copied::All if is_old => Kind::Converted,
        Copied::All | Copied::Outlines => Kind::Salvaged,
        Copied::Part => Kind::Damaged,
    };
    let old = replacement.commit(kind).and_then(|()| replacement.settle()).map_err(io_error)?;
    if let Some(old) = old {
        let votes = match kind {
            Kind::Damaged => "it may have forgotten something",
            Kind::Converted | Kind::Salvaged => "it has every vote",
        };
        tracing::error!(reason, ?old, "salvaged what is left of a damaged log; {votes}");
    } else {
        tracing::info!("converted the log of an earlier release");
    }
    open_and_check(&log)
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
    use std::{fs, os::unix::fs::symlink};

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

    /// A store whose log must be salvaged, and loses nothing by that.
    fn unmarked(home: &Path) -> DataDir {
        let dir = used(home);
        for name in ["FORMAT", "FORMAT.copy"] {
            fs::write(dir.store().join(LOG).join(name), "damaged").unwrap();
        }
        dir
    }

    #[test]
    fn a_salvage_that_is_interrupted_costs_no_vote() {
        let renames = [
            ("FORMAT", "salvaged.part/FORMAT"),
            ("00000001.segment", "salvaged.part/00000001.segment"),
        ];
        for steps in 0..5 {
            let home = tempfile::tempdir().unwrap();
            let dir = unmarked(home.path());
            let (log, replacement) = (dir.store().join(LOG), Replacement::of(&dir));
            if steps > 0 {
                let [new, mirror] = replacement.begin().unwrap();
                DiskLog::copy(&log, [&new, &mirror], STORE_RECORD).unwrap();
            }
            if steps > 1 {
                replacement.commit(Kind::Salvaged).unwrap();
            }
            for (from, to) in renames.iter().take(steps.max(2) - 2) {
                fs::rename(log.join(from), log.join(to)).unwrap();
            }
            assert_eq!(contents(&dir), (vec![(STORE_RECORD, 0), (VOTER, 3)], 1));
            assert!(home.path().join("salvaged-1/log/00000001.segment").exists());
        }
    }

    #[test]
    fn a_salvage_that_the_last_release_had_begun_costs_no_vote() {
        for is_set_aside in [false, true] {
            let home = tempfile::tempdir().unwrap();
            let dir = unmarked(home.path());
            let (log, new) = (dir.store().join(LOG), dir.store().join("log.new"));
            DiskLog::copy(&log, [&new, &new.join("mirror")], STORE_RECORD).unwrap();
            if is_set_aside {
                fs::rename(&log, home.path().join("aside")).unwrap();
            }
            assert_eq!(contents(&dir), (vec![(STORE_RECORD, 0), (VOTER, 3)], 1));
            assert!(!new.exists());
        }
    }

    #[test]
    fn a_log_and_a_mirror_that_lie_elsewhere_stay_there() {
        let home = tempfile::tempdir().unwrap();
        let dir = unmarked(home.path());
        let (log, [own, mirror]) =
            (dir.store().join(LOG), ["own", "mirror"].map(|it| home.path().join(it)));
        fs::rename(&log, &own).unwrap();
        fs::create_dir(&mirror).unwrap();
        symlink(&own, &log).unwrap();
        symlink(&mirror, own.join("mirror")).unwrap();
        assert_eq!(contents(&dir), (vec![(STORE_RECORD, 0), (VOTER, 3)], 1));
        assert!(log.is_symlink() && own.join("mirror").is_symlink());
        assert!(own.join("00000001.segment").exists());
        assert!(mirror.join("00000001.segment.copy").exists());
    }

    #[test]
    fn a_log_that_has_lost_a_vote_loses_its_record_and_nothing_else() {
        let home = tempfile::tempdir().unwrap();
        let dir = used(home.path());
        spoil_log(&dir, |bytes| bytes.truncate(3 * PAGE));
        assert_eq!(contents(&dir), (vec![(VOTER, 0)], 1));
    }
}
