//! The log's next file and its mirror, filled before they are needed.
//!
//! Appending to a new file allocates disk blocks and cache pages, which made a sync three times as
//! slow, and at times took most of a second. raft-engine reuses old files, but only once it has
//! enough of them. Until then another thread fills each new one. It keeps pace with the log, a small
//! step at a time, so that the log's own syncs never wait for much of the spare.

use std::{
    fs::{self, File},
    io::{Error, Result, Write},
    path::{Path, PathBuf},
    sync::mpsc::{self, Receiver, Sender},
    thread::{self, JoinHandle},
};

use super::{
    file::WRITE_BYTES,
    mirror,
    space::{self, Marks, SECTOR, SectorHash},
};

/// Each step is synced.
const WRITES_PER_STEP: u64 = 16;
/// The log writes this much for each step. The first spare is begun when a quarter of a file has been logged,
/// and both its copies must be ready before the rest has.
const LOGGED_BYTES_PER_STEP: u64 = WRITES_PER_STEP * WRITE_BYTES as u64 / 3;

pub struct Spare {
    path: PathBuf,
    file_bytes: u64,
    /// What has been logged since the last spare was taken, and how much makes the next step due.
    logged_bytes: u64,
    step_due_at: u64,
    filling: Option<Filling>,
}

struct Filling {
    steps: Sender<()>,
    thread: JoinHandle<Result<Vec<SectorHash>>>,
}

impl Spare {
    pub fn new(dir: &Path, file_bytes: u64) -> Self {
        // A quiet node never gets that far, and is spared the room.
        let step_due_at = file_bytes / 4;
        Self { path: dir.join("SPARE"), file_bytes, logged_bytes: 0, step_due_at, filling: None }
    }

    /// Moves the spare on, in proportion to the bytes that have been logged.
    pub fn note_logged(&mut self, bytes: u64) {
        self.logged_bytes += bytes;
        while self.logged_bytes >= self.step_due_at {
            self.step_due_at += LOGGED_BYTES_PER_STEP;
            match &self.filling {
                Some(filling) => _ = filling.steps.send(()),
                None => self.filling = self.begin(),
            }
        }
    }

    fn begin(&self) -> Option<Filling> {
        let (path, bytes, (steps, allowed)) = (self.path.clone(), self.file_bytes, mpsc::channel());
        let work = move || fill(&path, bytes, &allowed).inspect_err(|_| delete(&path));
        let thread = thread::Builder::new().name("log-spare".into()).spawn(work).ok()?;
        Some(Filling { steps, thread })
    }

    /// The spare's path and the hashes of its sectors, if it is ready. The caller must rename it.
    pub fn take(&mut self) -> Option<(PathBuf, Vec<SectorHash>)> {
        let filling = self.filling.take_if(|filling| filling.thread.is_finished())?;
        (self.logged_bytes, self.step_due_at) = (0, 0);
        Some((self.path.clone(), filling.thread.join().ok()?.ok()?))
    }
}

impl Drop for Spare {
    fn drop(&mut self) {
        // Left running, it could write into a file that a successor has put to use.
        if let Some(Filling { steps, thread }) = self.filling.take() {
            drop(steps);
            drop(thread.join());
        }
        delete(&self.path);
    }
}

/// Makes a spare and its mirror, and returns the hashes of its sectors.
fn fill(spare: &Path, bytes: u64, steps: &Receiver<()>) -> Result<Vec<SectorHash>> {
    // Not zeros, which damage could leave too.
    let mut filler = Vec::new();
    Marks::random(0).put_filler(0, WRITE_BYTES, &mut filler);
    // After a crash the name may still be a link to a file of the log, which must not be emptied.
    delete(spare);
    for path in [spare, &mirror::path_of(spare)] {
        let mut file = File::create_new(path)?;
        for count in 1..=bytes.div_ceil(WRITE_BYTES as u64) {
            file.write_all(&filler)?;
            if count % WRITES_PER_STEP == 0 {
                file.sync_data()?;
                steps.recv().map_err(Error::other)?;
            }
        }
        file.sync_all()?;
    }
    Ok(vec![space::hash(&filler[..SECTOR]); bytes as usize / SECTOR])
}

fn delete(spare: &Path) {
    drop((fs::remove_file(spare), mirror::delete(spare)));
}
