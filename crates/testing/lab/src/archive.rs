//! Taking a lab's archive away, as an object store that is down.

use std::{fs, path::PathBuf};

use anyhow::Context;
use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::Manifest;

/// While this lasts, a plain file stands where the archive's directory was. So nothing there can be
/// read, and nothing can be created either.
#[derive(Debug)]
pub struct ArchiveOutage {
    directory: PathBuf,
    aside: PathBuf,
}

impl ArchiveOutage {
    /// `None` unless the lab archives to a directory of its own.
    pub fn begin(manifest: &Manifest) -> anyhow::Result<Option<Self>> {
        let own = manifest.archive_url().filter(|_| manifest.archive.is_none());
        let Some(directory) = own.map(PathBuf::from) else { return Ok(None) };
        let aside = directory.with_extension("away");
        fs::create_dir_all(&directory)?;
        fs::write(&aside, "").context("the archive is away already")?;
        renameat_with(CWD, &directory, CWD, &aside, RenameFlags::EXCHANGE)?;
        Ok(Some(Self { directory, aside }))
    }
}

impl Drop for ArchiveOutage {
    fn drop(&mut self) {
        if renameat_with(CWD, &self.directory, CWD, &self.aside, RenameFlags::EXCHANGE).is_ok() {
            _ = fs::remove_file(&self.aside);
        }
    }
}
