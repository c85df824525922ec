//! How a founder's store gets into its data dir whole or not at all, so that `init` can be repeated.
//!
//! `init` makes the store in a *draft*, a data dir within the real one, on which no node ever runs. The
//! store's file `founded` has the cluster's name, and the *order*: what `init` was asked for. Then the real
//! data dir gets its identity, and one rename gives it the store. Nothing but a draft is ever deleted.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use anyhow::Context;

use super::{DataDir, FormatMark, await_lock, exists, owner, read, sound};

const FOUNDED: &str = "store/founded";

/// A data dir that no other `init` is working on.
pub struct Draft {
    home: PathBuf,
    node: u16,
    order: String,
    _lock: File,
}

impl Draft {
    /// Prepares to carry out `order`, which is one line, in the data dir `home`.
    pub fn lock(home: &Path, node: u16, order: String) -> anyhow::Result<Self> {
        let lock = || await_lock(fs::create_dir_all(home).and_then(|()| File::open(home))?);
        let _lock =
            lock().with_context(|| format!("cannot use the data directory {}", home.display()))?;
        Ok(Self { home: home.to_owned(), node, order, _lock })
    }

    fn path(&self) -> PathBuf {
        self.home.join("draft")
    }

    /// Opens an empty draft, in place of any earlier one.
    pub fn begin(&self, cluster: &str) -> anyhow::Result<DataDir> {
        self.delete()?;
        DataDir::open(&self.path(), cluster, self.node)
    }

    /// Notes that the store in `draft` is whole.
    pub fn end(&self, draft: &DataDir, cluster: &str) -> io::Result<()> {
        draft.write(FOUNDED, &format!("{cluster}\n{}\n", self.order))
    }

    /// Moves a whole draft's store into the data dir. Returns the name of the data dir's cluster, if
    /// this order founded that here, now or earlier. A node may be running there by now.
    pub fn install(&self) -> anyhow::Result<Option<String>> {
        if let Some(cluster) = self.founded_in(&self.path())? {
            let dir = DataDir::open(&self.home, &cluster, self.node)?;
            fs::rename(self.path().join("store"), dir.store())?;
            dir.sync()?;
        }
        let cluster = self.founded_in(&self.home)?;
        if cluster.is_some() {
            self.delete()?;
        }
        Ok(cluster)
    }

    fn founded_in(&self, dir: &Path) -> io::Result<Option<String>> {
        let note = read(&dir.join(FOUNDED))?.unwrap_or_default();
        let Some(cluster) = note.strip_suffix(&format!("\n{}\n", self.order)) else {
            return Ok(None);
        };
        // A recovery gives the store another name.
        let identity = read(&dir.join("identity"))?.and_then(|text| sound(&text));
        let found = identity.as_deref().and_then(FormatMark::parse);
        Ok(found.filter(|(_, it)| *it == owner(cluster, self.node)).map(|_| cluster.to_owned()))
    }

    fn delete(&self) -> io::Result<()> {
        if exists(&self.path())? { fs::remove_dir_all(self.path()) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lock(home: &Path) -> Draft {
        Draft::lock(home, 1, "five seeds".into()).unwrap()
    }

    fn write_whole(draft: &Draft, cluster: &str) {
        let dir = draft.begin(cluster).unwrap();
        fs::create_dir(dir.store()).unwrap();
        draft.end(&dir, cluster).unwrap();
    }

    #[test]
    fn a_draft_that_was_cut_short_leaves_the_data_dir_unused() {
        let home = tempfile::tempdir().unwrap();
        let draft = lock(home.path());
        fs::create_dir(draft.begin("first").unwrap().store()).unwrap();
        assert_eq!(draft.install().unwrap(), None);
        assert!(DataDir::is_unused(home.path()).unwrap());
        write_whole(&draft, "second");
        assert_eq!(draft.install().unwrap().unwrap(), "second");
    }

    #[test]
    fn a_founding_that_was_cut_short_after_the_identity_is_finished() {
        let home = tempfile::tempdir().unwrap();
        write_whole(&lock(home.path()), "first");
        drop(DataDir::open(home.path(), "first", 1).unwrap());
        assert_eq!(lock(home.path()).install().unwrap().unwrap(), "first");
        assert!(home.path().join(FOUNDED).exists() && !home.path().join("draft").exists());
    }

    #[test]
    fn a_draft_never_takes_the_place_of_a_store() {
        let home = tempfile::tempdir().unwrap();
        write_whole(&lock(home.path()), "first");
        let log = DataDir::open(home.path(), "first", 1).unwrap().store().join("log");
        fs::create_dir_all(&log).unwrap();
        lock(home.path()).install().unwrap_err();
        assert!(log.exists());
    }

    #[test]
    fn a_store_that_has_been_renamed_no_longer_tells_its_first_name() {
        let home = tempfile::tempdir().unwrap();
        let draft = lock(home.path());
        write_whole(&draft, "first");
        draft.install().unwrap();
        let dir = DataDir::open(home.path(), "first", 1).unwrap();
        dir.write_identity(&format!("format 13, {}", owner("recovered", 1))).unwrap();
        assert_eq!(draft.install().unwrap(), None);
    }
}
