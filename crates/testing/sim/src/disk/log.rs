//! A machine's log: the real one, in small files in memory.

use std::{
    fmt,
    sync::{Mutex, MutexGuard},
};

use tally_storage::{
    Entry, Error, FileKind, FileName, Files, Log, LogOptions, LogWrite, MemoryFolder, Result,
    SECTOR, SegmentedLog, StoredLog,
};
use tally_types::{RangeId, testhooks::reached};

use super::kept_of;
use crate::Rng;

/// The real log, and the entries of it that are to fail as if both copies were damaged. Real damage would
/// take their neighbours too.
pub(crate) struct SimLog {
    log: SegmentedLog<MemoryFolder>,
    unreadable: Mutex<Vec<(RangeId, u64)>>,
}

impl SimLog {
    fn open(files: Files, unreadable: Vec<(RangeId, u64)>) -> Self {
        let (log, repairs) = SegmentedLog::open(MemoryFolder::with(files), LogOptions::TINY, 0)
            .expect("a log opens after any power cut, and any damage to one copy");
        assert_eq!(repairs.lost_entries, 0);
        if repairs.files > 0 {
            reached("log repaired from its mirror");
        }
        log.folder().settle();
        Self { log, unreadable: Mutex::new(unreadable) }
    }

    /// What the next start finds if the power fails now. The write that is under way is torn, and some first
    /// copy may be damaged besides.
    pub fn after_power_cut(&self, rng: &mut Rng) -> Self {
        let folder = self.log.folder();
        let (done, mut rng) = (kept_of(folder.steps(), rng), rng.fork());
        let kept = rng.pick(&[0.0, 0.5, 0.9]);
        let mut files = folder.after_power_cut(done, || rng.chance(kept));
        if rng.chance(0.2) {
            damage_a_segment(&mut files, &mut rng);
        }
        Self::open(files, self.unreadable().clone())
    }

    /// Starts a write, and the upkeep that it calls for. A power cut may undo either until
    /// [`Self::end_write`].
    pub fn begin_write(&self, writes: &[(RangeId, LogWrite)], sync: bool) -> Result<()> {
        for (range, write) in writes {
            if let Some(first) = write.entries().first() {
                self.unreadable().retain(|(other, index)| other != range || *index < first.index);
            }
        }
        self.log.write(writes, sync)?;
        if self.log.wants_upkeep() {
            self.log.do_upkeep();
        }
        Ok(())
    }

    pub fn end_write(&self) {
        self.log.folder().settle();
    }

    /// Makes one entry unreadable.
    pub fn damage_entry(&self, range: RangeId, index: u64) {
        self.unreadable().push((range, index));
    }

    /// Makes every entry readable again.
    pub fn mend_entries(&self) {
        self.unreadable().clear();
    }

    fn unreadable(&self) -> MutexGuard<'_, Vec<(RangeId, u64)>> {
        self.unreadable.lock().expect("a panic ends the run")
    }
}

/// Flips a bit in the first copy of a file of segments, zeroes some of it, cuts it short, or removes it.
fn damage_a_segment(files: &mut Files, rng: &mut Rng) {
    let is_segment = |name: &&FileName| !name.is_mirror && name.kind != FileKind::Manifest;
    let name = rng.pick(&Vec::from_iter(files.keys().filter(is_segment).copied()));
    let bytes = files.get_mut(&name).expect("it was listed");
    let at = rng.between(0..=bytes.len() as u64) as usize;
    match rng.between(0..=3) {
        0 => bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1),
        1 => bytes.iter_mut().skip(at).take(4 * SECTOR).for_each(|byte| *byte = 0),
        2 => bytes.truncate(at),
        _ => drop(files.remove(&name)),
    }
}

impl Default for SimLog {
    fn default() -> Self {
        Self::open(Files::new(), Vec::new())
    }
}

impl fmt::Debug for SimLog {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.log.folder().fmt(formatter)
    }
}

impl Log for SimLog {
    fn write(&self, writes: &[(RangeId, LogWrite)], sync: bool) -> Result<()> {
        self.begin_write(writes, sync).map(|()| self.end_write())
    }

    fn read(&self, range: RangeId, from: u64, to: u64, max_bytes: usize) -> Result<Vec<Entry>> {
        let (entries, unreadable) = (self.log.read(range, from, to, max_bytes)?, self.unreadable());
        match entries.iter().find(|entry| unreadable.contains(&(range, entry.index))) {
            Some(bad) => Err(Error::Unreadable(format!("entry {} of range {range}", bad.index))),
            None => Ok(entries),
        }
    }

    fn recover(&self) -> Result<Vec<(RangeId, StoredLog)>> {
        self.log.recover()
    }
}
