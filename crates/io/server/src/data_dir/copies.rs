//! Copies of the store: one that an operator has made, and a scratch one for an inspection.
//!
//! A data dir may hold things that are not the node's, such as an operator's links and sockets.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::Path,
};

use rustix::io::Errno;
use walkdir::{DirEntry, WalkDir};

use super::{DataDir, exists};

const FOLDER: &str = "inspected";

impl DataDir {
    /// Syncs the store and the files beside it, if they are a copy. The program that made it may not have.
    ///
    /// What cannot be reached is passed over. If the store needs that, it will fail to open.
    pub fn sync_if_copied(&self) -> io::Result<()> {
        if self.copy_guard_matches()? || !exists(&self.store())? {
            return Ok(());
        }
        for entry in walk(&self.store(), usize::MAX).chain(walk(&self.path, 1)) {
            match entry.and_then(|it| sync(it.path())) {
                Err(error) if is_out_of_reach(&error) => {}
                synced => synced?,
            }
        }
        sync(&self.path.join(".."))
    }

    /// A data dir inside this one, under the same lock, with a copy of the store. Opening a store writes
    /// to it in this release's format, which the release before may take for damage.
    pub fn scratch_copy(&self) -> io::Result<Self> {
        self.delete_scratch_copy()?;
        let (path, _lock) = (self.path.join(FOLDER), self._lock.try_clone()?);
        let scratch =
            Self { path, _lock, is_guard_cleared: false.into(), format: Default::default() };
        copy_folder(&self.store(), &scratch.store()).map(|()| scratch)
    }

    pub fn delete_scratch_copy(&self) -> io::Result<()> {
        let folder = self.path.join(FOLDER);
        if exists(&folder)? { fs::remove_dir_all(folder) } else { Ok(()) }
    }
}

/// A folder, and the files and folders in it, through links too. Any folder may be the root of a volume.
fn walk(folder: &Path, depth: usize) -> impl Iterator<Item = io::Result<DirEntry>> + use<> {
    let is_stored = |entry: &DirEntry| {
        entry.file_type().is_file()
            || (entry.file_type().is_dir() && entry.file_name() != "lost+found")
    };
    let is_loop = |error: &walkdir::Error| {
        error.io_error().is_none_or(|it| Errno::from_io_error(it) == Some(Errno::LOOP))
    };
    let entries = WalkDir::new(folder).max_depth(depth).follow_links(true).into_iter();
    let entries =
        entries.filter_entry(is_stored).filter(move |it| !it.as_ref().is_err_and(is_loop));
    entries.map(|entry| Ok(entry?))
}

fn is_out_of_reach(error: &io::Error) -> bool {
    use ErrorKind::{InvalidInput, NotADirectory, NotFound, PermissionDenied};
    // The last is what a file system says that cannot sync, and so cannot hold a store.
    matches!(error.kind(), NotFound | NotADirectory | PermissionDenied | InvalidInput)
}

fn sync(path: &Path) -> io::Result<()> {
    File::open(path).and_then(|file| file.sync_all()).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot sync {}: {error}", path.display()))
    })
}

/// The engine's table files are nearly all of a store, and are never rewritten, so those are only linked,
/// unless the engine has a volume of its own.
fn copy_folder(folder: &Path, copy: &Path) -> io::Result<()> {
    for entry in walk(folder, usize::MAX) {
        let entry = entry?;
        let from = entry.path();
        let to = copy.join(from.strip_prefix(folder).expect("the walk began there"));
        if entry.file_type().is_dir() {
            fs::create_dir_all(to)?;
        } else if from.extension() == Some("sst".as_ref()) {
            match fs::hard_link(from, &to) {
                Err(error) if error.kind() == ErrorKind::CrossesDevices => _ = fs::copy(from, to)?,
                linked => linked?,
            }
        } else {
            fs::copy(from, to)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::{fs::symlink, net::UnixListener};

    use rustix::fs::{CWD, Mode, mkfifoat};

    use super::*;

    #[test]
    fn what_is_not_the_nodes_own_stops_no_copy() {
        let root = tempfile::tempdir().unwrap();
        let dir = DataDir::open(root.path(), "east", 1).unwrap();
        let folders = [root.path().to_owned(), dir.store()];
        for folder in &folders {
            fs::create_dir_all(folder.join("lost+found")).unwrap();
            mkfifoat(CWD, folder.join("pipe"), Mode::RWXU).unwrap();
            UnixListener::bind(folder.join("socket")).unwrap();
        }
        fs::write(dir.store().join("books"), "money").unwrap();
        let copied = fs::read_dir(dir.scratch_copy().unwrap().store()).unwrap();
        assert_eq!(Vec::from_iter(copied.map(|it| it.unwrap().file_name())), ["books"]);

        for folder in &folders {
            let links = [("logs", "gone"), ("loop", "loop"), ("here", "."), ("odd", "pipe/file")];
            for (name, target) in links.into_iter().chain([("kernel", "/proc/version")]) {
                symlink(target, folder.join(name)).unwrap();
            }
        }
        dir.sync_if_copied().unwrap();
    }
}
