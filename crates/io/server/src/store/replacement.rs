//! Puts a copy of the log in the original's place, file by file.
//!
//! `log` and `log/mirror` may each be a volume of its own or a link, so neither is ever renamed or removed,
//! and no file leaves its volume. The folders that they hold say how far a replacement has got:
//!
//! | In `log` | In `log/mirror` | What a start does next |
//! |---|---|---|
//! | `new` | `new` | Deletes those: the copy may not be complete, and the original is untouched |
//! | `new`, `KIND.part` | `new`, `replaced` | Moves the original's files to the second folder, which it then renames |
//! | `new`, `KIND` | `new`, `replaced` | Moves the copy's files out of `new` |
//! | `KIND` | `replaced` | Deletes the original or sets it aside, as its [`Kind`] says |

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use super::LOG;
use crate::data_dir::{DataDir, unused_path};

const MIRROR: &str = "mirror";
const NEW: &str = "new";
const REPLACED: &str = "replaced";

/// What the original is, once it has a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// An earlier release's log, all of which has been copied. It is deleted.
    Converted,
    /// A damaged log whose copy has every vote.
    Salvaged,
    /// A damaged log whose copy may have forgotten something.
    Damaged,
}

impl Kind {
    const ALL: [Self; 3] = [Self::Converted, Self::Salvaged, Self::Damaged];

    fn name(self) -> &'static str {
        match self {
            Self::Converted => "converted",
            Self::Salvaged => "salvaged",
            Self::Damaged => "damaged",
        }
    }
}

pub struct Replacement<'a> {
    dir: &'a DataDir,
    log: PathBuf,
    mirror: PathBuf,
}

impl<'a> Replacement<'a> {
    pub fn of(dir: &'a DataDir) -> Self {
        let log = dir.store().join(LOG);
        Self { dir, mirror: log.join(MIRROR), log }
    }

    /// Makes the empty folders for the copy and for its mirror.
    pub fn begin(&self) -> io::Result<[PathBuf; 2]> {
        let folders = [&self.log, &self.mirror].map(|it| it.join(NEW));
        folders.iter().try_for_each(|it| fs::create_dir_all(it).map_err(at(it)))?;
        sync(&self.mirror).and_then(|()| sync(&self.log)).map(|()| folders)
    }

    /// Notes that the copy is complete and durable. [`Self::settle`] then puts it in place.
    pub fn commit(&self, kind: Kind) -> io::Result<()> {
        let leaving = self.leaving(kind);
        fs::create_dir(&leaving).map_err(at(&leaving))?;
        sync(&self.log)
    }

    /// Finishes a replacement that was committed, or deletes a copy that was not. Returns where an original
    /// has been set aside.
    pub fn settle(&self) -> io::Result<Option<PathBuf>> {
        self.settle_whole_folders()?;
        for kind in Kind::ALL {
            if self.leaving(kind).try_exists()? {
                self.move_original_out(kind)?;
            }
            if self.log.join(kind.name()).try_exists()? {
                self.move_copy_in()?;
                return self.dispose_of_original(kind);
            }
        }
        remove(&self.mirror.join(NEW))?;
        remove(&self.log.join(NEW)).map(|()| None)
    }

    fn leaving(&self, kind: Kind) -> PathBuf {
        self.log.join(kind.name()).with_extension("part")
    }

    fn move_original_out(&self, kind: Kind) -> io::Result<()> {
        let (leaving, replaced) = (self.leaving(kind), self.mirror.join(REPLACED));
        // The last process may have ended before its commit was durable.
        sync(&self.log)?;
        fs::create_dir_all(&replaced).map_err(at(&replaced))?;
        move_files(&self.mirror, &replaced)?;
        move_files(&self.log, &leaving)?;
        rename(&leaving, &self.log.join(kind.name()))
    }

    fn move_copy_in(&self) -> io::Result<()> {
        sync(&self.log)?;
        for folder in [&self.mirror, &self.log] {
            let new = folder.join(NEW);
            if new.try_exists()? {
                move_files(&new, folder)?;
                remove(&new)?;
            }
        }
        Ok(())
    }

    fn dispose_of_original(&self, kind: Kind) -> io::Result<Option<PathBuf>> {
        let (original, replaced) = (self.log.join(kind.name()), self.mirror.join(REPLACED));
        if kind == Kind::Converted {
            return remove(&replaced).and_then(|()| remove(&original)).map(|()| None);
        }
        if replaced.try_exists()? {
            set_aside(&replaced, &original.join(MIRROR), kind)?;
        }
        let folder = unused_path(self.dir.path(), kind.name())?;
        fs::create_dir(&folder).map_err(at(&folder))?;
        self.dir.sync()?;
        let aside = set_aside(&original, &folder.join(LOG), kind)?;
        if !aside.starts_with(&folder) {
            remove(&folder)?;
        }
        Ok(Some(aside))
    }

    /// Format 13's release replaced the log by renaming whole folders, and got stuck where one was a volume.
    /// Its `log.new` is complete if there is no log, and its `log.converted` has all been copied.
    fn settle_whole_folders(&self) -> io::Result<()> {
        let [new, converted] = ["new", "converted"].map(|it| self.log.with_extension(it));
        if new.try_exists()? && !self.log.try_exists()? {
            rename(&new, &self.log)?;
        }
        remove(&new)?;
        sync(&self.dir.store())?;
        match remove(&converted) {
            // It has taken the mirror's volume along, and the log has made another mirror.
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {
                let (found, wanted) = (converted.join(MIRROR), &self.mirror);
                tracing::warn!(
                    ?found,
                    ?wanted,
                    "stop the node, and mount this volume in its place"
                );
                Ok(())
            }
            removed => removed,
        }
    }
}

/// Moves a folder to `wanted`. If that is on another volume, it stays on its own, under a name such as `damaged-1`.
fn set_aside(folder: &Path, wanted: &Path, kind: Kind) -> io::Result<PathBuf> {
    match rename(folder, wanted) {
        Err(error) if error.kind() == ErrorKind::CrossesDevices => {
            let beside = unused_path(parent(folder), kind.name())?;
            rename(folder, &beside).map(|()| beside)
        }
        renamed => renamed.map(|()| wanted.into()),
    }
}

/// Moves all but the folders, durably.
fn move_files(from: &Path, to: &Path) -> io::Result<()> {
    for entry in
        fs::read_dir(from).and_then(Iterator::collect::<io::Result<Vec<_>>>).map_err(at(from))?
    {
        let (path, name) = (entry.path(), entry.file_name());
        if name != MIRROR && !path.is_dir() {
            fs::rename(&path, to.join(name)).map_err(at(&path))?;
        }
    }
    sync(to).and_then(|()| sync(from))
}

fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to).map_err(at(from))?;
    sync(parent(to)).and_then(|()| sync(parent(from)))
}

/// Deletes a folder durably, if it is there.
fn remove(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.map_err(at(folder)).and_then(|()| sync(parent(folder))),
    }
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder).and_then(|it| it.sync_all()).map_err(at(folder))
}

fn parent(path: &Path) -> &Path {
    path.parent().expect("it is in the data dir")
}

/// Names the file in an error.
fn at(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
