//! A scratch copy of the store, for an inspection to open in its place.
//!
//! Opening a store writes to it in this release's format, which the release before may take for damage.

use std::{fs, io, path::Path};

use super::{DataDir, exists};

const FOLDER: &str = "inspected";

impl DataDir {
    /// A data dir inside this one, under the same lock, with a copy of the store.
    pub fn scratch_copy(&self) -> io::Result<Self> {
        self.delete_scratch_copy()?;
        let (path, _lock) = (self.path.join(FOLDER), self._lock.try_clone()?);
        let scratch = Self { path, _lock, is_guard_cleared: false.into() };
        copy_folder(&self.store(), &scratch.store()).map(|()| scratch)
    }

    pub fn delete_scratch_copy(&self) -> io::Result<()> {
        let folder = self.path.join(FOLDER);
        if exists(&folder)? { fs::remove_dir_all(folder) } else { Ok(()) }
    }
}

/// The engine's table files are nearly all of a store, and are never rewritten, so those are only linked.
fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        let (from, to) = (from.join(&name), to.join(&name));
        if fs::metadata(&from)?.is_dir() {
            copy_folder(&from, &to)?;
        } else if from.extension() == Some("sst".as_ref()) {
            fs::hard_link(from, to)?;
        } else {
            fs::copy(from, to)?;
        }
    }
    Ok(())
}
