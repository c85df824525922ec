//! Tells the archive's directory from a mount point with nothing mounted.
//!
//! Before the cluster's first file the two look alike. So a node makes the cluster's folder there once, and
//! notes that. If the folder is missing later, the node is not looking at the archive.

use std::{
    fs::{self, File},
    io,
    path::Path,
};

use super::{DataDir, exists, read};

const NOTE: &str = "archive-folder";

impl DataDir {
    /// Makes the cluster's `folder` in the archive, unless this node has seen it before. Then it must be there.
    /// Calls must not overlap.
    pub fn ensure_archive_folder(&self, folder: &Path) -> io::Result<()> {
        let name = folder.display().to_string();
        if read(&self.path.join(NOTE))?.as_ref() != Some(&name) {
            fs::create_dir_all(folder)?;
            // Not every folder can be read, or synced. One that was just made, and needs it, can.
            folder.ancestors().for_each(|it| _ = File::open(it).and_then(|it| it.sync_all()));
            return self.write(NOTE, &name);
        }
        if exists(folder)? {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "{name} has gone. Mount the archive. If it is mounted, and has never had a file, make that folder"
        )))
    }
}

#[test]
fn a_bare_mount_point_is_not_taken_for_the_archive() {
    let root = tempfile::tempdir().unwrap();
    let path = |name| root.path().join(name);
    let ensure = |folder| {
        DataDir::open(&path("node"), "east", 1).unwrap().ensure_archive_folder(&path(folder))
    };
    ensure("mount/east").unwrap();
    fs::rename(path("mount"), path("volume")).unwrap();
    fs::create_dir(path("mount")).unwrap();
    assert!(ensure("mount/east").unwrap_err().to_string().contains("Mount the archive"));
    fs::rename(path("volume"), path("mount")).unwrap();
    ensure("mount/east").unwrap();
    ensure("elsewhere/east").unwrap();
}
