//! Second copies of the bytes without which RocksDB cannot open, from which a start repairs them.
//!
//! Those are RocksDB's manifest, the small files that hold the engine's own manifest, and the end of
//! every other table file, with its footer, its top index and its root. They belong to no one
//! replica, so damage to them would cost the whole store.
//!
//! RocksDB only appends to a file, so a *spare* that passes its checksum is right however old it is.
//! One that is missing or bad is made again. Those that hold a whole file are synced with each of
//! the engine's manifests, and bring their file back if it has gone.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{Read, Result, Seek, SeekFrom},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use rocksdb::{DB, DEFAULT_COLUMN_FAMILY_NAME};
use tally_storage::chunk;

/// The folder of the spares, inside the engine's.
const FOLDER: &str = "spare";
/// At least this much of a table file's end is copied.
const END_BYTES: u64 = 16 << 10;
/// A copy starts at the start of a sector, so that it can be written back over a bad one.
const SECTOR: u64 = 4 << 10;

pub struct Spares {
    dir: PathBuf,
    /// The files that have a spare, sound as far as is known.
    kept: BTreeSet<String>,
    /// The files whose whole spares have been written since the last sync.
    unsynced: BTreeSet<String>,
}

impl Spares {
    /// Repairs the files in `dir` that differ from their spares. This must come before RocksDB
    /// opens, which takes a damaged manifest for a torn one, and deletes the files that it lacks.
    pub fn repair(dir: &Path) -> Result<Self> {
        fs::create_dir_all(dir.join(FOLDER))?;
        let mut spares = Self { dir: dir.into(), kept: BTreeSet::new(), unsynced: BTreeSet::new() };
        for spare in fs::read_dir(dir.join(FOLDER))? {
            let spare = spare?.path();
            let name = spare.file_stem().unwrap_or_default().to_string_lossy();
            let contents = fs::read(&spare).unwrap_or_default();
            match chunk::verify_checksum(&contents).and_then(<[u8]>::split_first_chunk) {
                Some((offset, bytes)) if is_restorable(dir, &name, *offset == [0; 8])? => {
                    restore(&dir.join(&*name), u64::from_le_bytes(*offset), bytes)?;
                    spares.kept.insert(name.into());
                }
                _ => fs::remove_file(&spare)?,
            }
        }
        spares.repair_current().map(|()| spares)
    }

    /// The file `CURRENT` only names the manifest, and there is seldom more than one.
    fn repair_current(&self) -> Result<()> {
        let named = fs::read(self.dir.join("CURRENT")).unwrap_or_default();
        if let [only] = &manifests(&self.dir)?[..]
            && self.kept.contains(only)
            && named != format!("{only}\n").as_bytes()
        {
            tracing::warn!("repaired the file that names the engine's manifest");
            // A new file, because a bad sector may stay bad.
            drop(fs::remove_file(self.dir.join("CURRENT")));
            fs::write(self.dir.join("CURRENT"), format!("{only}\n"))?;
            File::open(self.dir.join("CURRENT"))?.sync_all()?;
        }
        Ok(())
    }

    /// Copies what is new, and deletes the spares of files that have gone. A failure costs only a
    /// spare, and the next call tries again.
    pub fn update(&mut self, db: &DB) {
        let Ok(files) = db.live_files() else { return };
        let Ok(manifest) = fs::read_to_string(self.dir.join("CURRENT")) else { return };
        let mut kept = BTreeSet::new();
        for file in files {
            let name = file.name.trim_start_matches('/');
            let is_whole = file.column_family_name == DEFAULT_COLUMN_FAMILY_NAME;
            let end = (file.size as u64).saturating_sub(END_BYTES) / SECTOR * SECTOR;
            if self.kept.remove(name) || self.copy(name, if is_whole { 0 } else { end }).is_ok() {
                kept.insert(name.to_owned());
            }
        }
        let manifest = manifest.trim_end();
        if self.kept.remove(manifest) | self.extend(manifest).is_ok() {
            kept.insert(manifest.to_owned());
        }
        for gone in std::mem::replace(&mut self.kept, kept) {
            drop(fs::remove_file(self.path_of(&gone)));
        }
    }

    /// A failure costs only a spare.
    pub fn sync(&mut self) {
        let unsynced = std::mem::take(&mut self.unsynced);
        for path in unsynced.iter().map(|name| self.path_of(name)).chain([self.dir.join(FOLDER)]) {
            drop(File::open(path).and_then(|file| file.sync_all()));
        }
    }

    fn copy(&mut self, name: &str, offset: u64) -> Result<()> {
        self.save(name, offset, offset.to_le_bytes().into())
    }

    /// Adds to the spare of a file that grows. What it has is not read from the file again, where
    /// it may have been damaged since.
    fn extend(&mut self, name: &str) -> Result<()> {
        let old = fs::read(self.path_of(name)).unwrap_or_default();
        match chunk::verify_checksum(&old) {
            Some(old) => self.save(name, old.len() as u64 - 8, old.to_vec()),
            None => self.copy(name, 0),
        }
    }

    /// Saves `contents`, followed by the file from `offset` on.
    fn save(&mut self, name: &str, offset: u64, mut contents: Vec<u8>) -> Result<()> {
        self.unsynced.extend(contents.starts_with(&[0; 8]).then(|| name.to_owned()));
        let mut file = File::open(self.dir.join(name))?;
        file.seek(SeekFrom::Start(offset))?;
        file.read_to_end(&mut contents)?;
        // It is written over in place, since ext4 flushes a file that is emptied or replaced.
        let mut options = File::options();
        let spare = options.write(true).create(true).truncate(false).open(self.path_of(name))?;
        let contents = chunk::with_checksum(contents);
        spare.write_all_at(&contents, 0)?;
        spare.set_len(contents.len() as u64)
    }

    fn path_of(&self, name: &str) -> PathBuf {
        self.dir.join(FOLDER).join(format!("{name}.copy"))
    }
}

/// The names of RocksDB's manifests.
pub fn manifests(dir: &Path) -> Result<Vec<String>> {
    let names = fs::read_dir(dir)?.map(|file| Ok(file?.file_name().to_string_lossy().into_owned()));
    let mut names = names.collect::<Result<Vec<_>>>()?;
    names.retain(|name| name.starts_with("MANIFEST-"));
    Ok(names)
}

/// A whole file is brought back even if RocksDB had deleted it, and RocksDB then deletes it again.
/// Only a manifest that has had a successor must not be.
fn is_restorable(dir: &Path, name: &str, is_whole: bool) -> Result<bool> {
    let is_later = |other: &String| (other.len(), other.as_str()) > (name.len(), name);
    let is_superseded = name.starts_with("MANIFEST-") && manifests(dir)?.iter().any(is_later);
    Ok(dir.join(name).try_exists()? || (is_whole && !is_superseded))
}

/// Makes the file have `bytes` at `offset`.
fn restore(path: &Path, offset: u64, bytes: &[u8]) -> Result<()> {
    let mut found = vec![0; bytes.len()];
    let read = File::open(path).and_then(|file| file.read_exact_at(&mut found, offset));
    if read.is_ok() && found == bytes {
        return Ok(());
    }
    tracing::warn!(file = %path.display(), "repaired a file of the engine from its spare");
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(bytes, offset)?;
    file.sync_all()
}
