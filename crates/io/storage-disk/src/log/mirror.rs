//! A second copy of each of the log's files, from which a start repairs the first.
//!
//! All ranges share the log, so one bad batch would otherwise cost them all their votes: raft-engine
//! cannot find the batch after it. Every write therefore goes to the file's *mirror* too. The two
//! are synced together, but the log goes on if only the mirror fails. So it is never trusted. A batch is
//! taken from it only if its checksums hold there, and do not in the file itself.
//!
//! That may bring back a batch whose own write was torn, which is as if the write had ended.
//!
//! Left out: a file that has gone altogether, and a batch that is bad in both copies. Those are for
//! [`salvage`](super::salvage).

use std::{
    fs::{self, File},
    io::{ErrorKind, Result, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use super::batch::{BATCH_HEADER, Batch, file_header};
use crate::syncs;

/// The folder of the mirrors, inside the log's.
const FOLDER: &str = "mirror";
const SECTOR: usize = 4 << 10;

/// The mirror of a file that is being written.
pub struct Mirror(Arc<File>);

impl Mirror {
    pub fn open(file: &Path) -> Result<Self> {
        let path = path_of(file);
        fs::create_dir_all(path.with_file_name(""))?;
        File::options().write(true).create(true).truncate(false).open(path).map(Arc::new).map(Self)
    }

    /// A write that fails leaves a hole, as a power cut may. The log goes on without that copy.
    pub fn write_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    /// Syncs while `work` runs.
    pub fn sync_during<T>(&self, work: impl FnOnce() -> T) -> (Result<()>, T) {
        syncs::sync_during(&self.0, work)
    }
}

/// Where a file's mirror is.
pub fn path_of(file: &Path) -> PathBuf {
    let name = file.file_name().unwrap_or_default();
    file.with_file_name(FOLDER).join(name).with_added_extension("copy")
}

/// What can be read of a file's mirror.
pub fn read(file: &Path) -> Vec<u8> {
    read_around_bad_sectors(&path_of(file)).unwrap_or_default().0
}

/// Gives a file's mirror whatever it lacks of the end of `bytes`.
pub fn extend(file: &Path, bytes: &[u8]) -> Result<()> {
    let Mirror(mirror) = Mirror::open(file)?;
    let length = mirror.metadata()?.len();
    mirror.write_all_at(bytes.get(length as usize..).unwrap_or_default(), length)?;
    mirror.sync_all()
}

/// The files in `dir` that have a mirror, whether or not they are there themselves.
pub fn originals(dir: &Path) -> Result<Vec<PathBuf>> {
    let original = |mirror: fs::DirEntry| dir.join(mirror.path().file_stem().unwrap_or_default());
    match fs::read_dir(dir.join(FOLDER)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        mirrors => mirrors?.map(|mirror| mirror.map(original)).collect(),
    }
}

/// Makes the name of a new file's mirror durable, if it can.
pub fn sync_name(file: &Path) {
    drop(File::open(file.with_file_name(FOLDER)).and_then(|folder| folder.sync_all()));
}

/// Deletes a file's mirror, if it has one.
pub fn delete(file: &Path) -> Result<()> {
    match fs::remove_file(path_of(file)) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => Ok(()),
    }
}

/// Has a file's mirror follow it to a new name, so that its blocks are reused too.
pub fn rename(from: &Path, to: &Path) -> Result<()> {
    match fs::rename(path_of(from), path_of(to)) {
        Err(error) if error.kind() == ErrorKind::NotFound => delete(to),
        renamed => renamed,
    }
}

/// Makes the mirrors agree with what recovery has kept, before anything is added. A batch that
/// recovery has dropped must never come back behind newer ones.
pub fn reset(dir: &Path, newest: impl Iterator<Item = PathBuf>) -> Result<()> {
    for file in newest {
        let (bytes, mirror) = (fs::read(&file)?, Mirror::open(&file)?);
        // The first sync may only report a write that failed in the last process.
        drop(mirror.0.sync_all());
        mirror.0.set_len(bytes.len() as u64)?;
        drop(mirror.0.write_all_at(&bytes, 0));
        mirror.0.sync_all()?;
    }
    for mirror in fs::read_dir(dir.join(FOLDER))? {
        let mirror = mirror?.path();
        if !dir.join(mirror.file_stem().unwrap_or_default()).try_exists()? {
            fs::remove_file(mirror)?;
        }
    }
    File::open(dir.join(FOLDER))?.sync_all()
}

/// Replaces the file with a repaired one, if its mirror has anything that it lacks.
pub fn repair(path: &Path, number: u64) -> Result<()> {
    let (mut bytes, unreadable) = read_around_bad_sectors(path)?;
    if !restore(&mut bytes, &unreadable, number, || read(path)) {
        return Ok(());
    }
    // A new file, because a bad sector may stay bad.
    let draft = path.with_file_name("REPAIRED");
    let mut file = File::create(&draft)?;
    file.write_all(&bytes)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    tracing::warn!(file = %path.display(), "repaired a file of the log from its mirror");
    File::open(path.with_file_name(""))?.sync_all()
}

/// A file's bytes, with zeros in the places that could not be read, and those places.
fn read_around_bad_sectors(path: &Path) -> Result<(Vec<u8>, Vec<Range<usize>>)> {
    let file = File::open(path)?;
    let (mut bytes, mut unreadable) = (vec![0; file.metadata()?.len() as usize], Vec::new());
    if file.read_exact_at(&mut bytes, 0).is_err() {
        for (offset, sector) in (0..).step_by(SECTOR).zip(bytes.chunks_mut(SECTOR)) {
            if file.read_exact_at(sector, offset as u64).is_err() {
                sector.fill(0);
                unreadable.push(offset..offset + sector.len());
            }
        }
    }
    Ok((bytes, unreadable))
}

/// Walks the batches of a file, and takes the bad ones from the mirror. Returns whether `bytes`
/// should replace the file. They never do if that would give up bytes that could not be read.
fn restore(
    bytes: &mut Vec<u8>,
    unreadable: &[Range<usize>],
    number: u64,
    read_mirror: impl FnOnce() -> Vec<u8>,
) -> bool {
    let mirror = std::cell::LazyCell::new(read_mirror);
    let mut is_changed = false;
    let mut take = |bytes: &mut Vec<u8>, part: Range<usize>| {
        bytes.resize(bytes.len().max(part.end), 0);
        bytes[part.clone()].copy_from_slice(&mirror[part]);
        is_changed = true;
    };
    let own_header = file_header(bytes, number);
    let Some((mut at, signature)) = own_header.or_else(|| file_header(&mirror, number)) else {
        return false;
    };
    if own_header.is_none() {
        take(bytes, 0..at);
    }
    let mut is_whole = true;
    loop {
        let own = Batch::at(bytes, at, signature);
        let copy = || Batch::at(&mirror, at, signature).filter(|copy| copy.is_sound);
        at = match own {
            Some(own) if own.is_sound => own.end,
            _ if let Some(copy) = copy() => {
                take(bytes, at..copy.end);
                copy.end
            }
            // Only its entries are bad, which is for their replicas to repair.
            Some(own) => {
                is_whole = false;
                own.end
            }
            None => break,
        };
    }
    // Recovery reads nothing beyond the first bad batch, but that batch may be bad only for a sector.
    let claimed = Batch::field(bytes, at).map(|field| at + (field >> 8));
    let end = claimed.filter(|end| *end <= bytes.len()).unwrap_or(at).max(at + BATCH_HEADER);
    let is_needless = |sector: &Range<usize>| sector.end <= at || end <= sector.start;
    if unreadable.is_empty() { is_changed } else { is_whole && unreadable.iter().all(is_needless) }
}

#[cfg(test)]
mod tests {
    use tally_storage::{Entry, Log, LogWrite};
    use tally_types::RangeId;

    use super::*;

    /// A log of twenty batches, in six sectors.
    fn log_file() -> Vec<u8> {
        let dir = tempfile::TempDir::new().unwrap();
        let log = crate::DiskLog::open(&dir).unwrap();
        for index in 1..=20 {
            let entry = Entry { index, term: 1, data: vec![7; 1000].into(), ..Entry::default() };
            log.write(&[(RangeId(1), LogWrite::Append(vec![entry]))], true).unwrap();
        }
        drop(log);
        fs::read(dir.path().join(format!("{:016}.raftlog", 1))).unwrap()
    }

    /// Whether the file is repaired, as a crash leaves it, if that sector of it cannot be read.
    fn is_repaired(file: &[u8], sector: usize, mirror: &[u8]) -> bool {
        let (mut bytes, sector) = (file.to_vec(), sector * SECTOR..(sector + 1) * SECTOR);
        bytes.resize(10 * SECTOR, 0);
        bytes[sector.clone()].fill(0);
        let is_repaired = restore(&mut bytes, &[sector], 1, || mirror.to_vec());
        assert!(!is_repaired || bytes.starts_with(file), "batches were given up");
        is_repaired
    }

    #[test]
    fn a_bad_sector_is_given_up_only_if_the_mirror_has_all_that_was_in_it() {
        let file = log_file();
        for sector in 0..10 {
            for mirrored in (0..file.len()).step_by(100) {
                is_repaired(&file, sector, &file[..mirrored]);
            }
            assert!(is_repaired(&file, sector, &file) || sector == file.len() / SECTOR);
        }
    }
}
