//! The data dir: the folder that holds all of a node's files.
//!
//! | Name | What it is |
//! |---|---|
//! | `lock` | Locked for as long as a process uses the data dir. |
//! | `identity` | The [`FormatMark`], the cluster and the node, under a checksum. |
//! | `identity.copy` | The same, in case that is damaged. |
//! | `identity.proposed` | What both would say, if they are lost and the store is this node's. |
//! | `addresses` | Where the cluster's nodes last were, in case no seed answers. |
//! | `zones` | Their zones, in case some stay down. |
//! | `books-open` | The cluster's name, once the node has seen that its books await no import and no migration. |
//! | `earlier-gaps` | The cluster and the node, from an upgrade in place until [the gaps from before it](crate::earlier_gaps) are seen to. |
//! | `archive-folder` | The cluster's folder in the archive, once the node has seen it. |
//! | `decommissioned` | The cluster's name, and the nodes that it refuses. |
//! | `decommissioned-by-plan` | The same for a recovered cluster, until a node has run in that. |
//! | `drains` | The ids of the latest orders to drain the node. |
//! | `decommissioned*.copy`, `drains.copy` | The same, in case those are damaged. |
//! | `token-path` | Where the last process kept its [boot token](crate::boot_token). |
//! | `replaced` | Another process has taken this node's id, so the node does not start. |
//! | `reserve` | Space that is held for [a full disk](crate::room). |
//! | `store/` | The log and the engine. |
//! | `store/seal` | The copy guard. |
//! | `store/founded`, `draft/` | What `init` was asked for, and where it works. See `data_dir/draft.rs`. |
//! | `corrupt` | Says why release 0.1.0 did not trust the store, which is then never used again. |
//! | `suspect` | Says what damage stopped the last process. |
//! | `recovery` | Says that `tallydb recover` has begun or finished here. See `data_dir/recovery.rs`. |
//! | `inspected/` | A copy of a store of an older format, while `tallydb recover` reads it. |
//! | `damaged-N/` | A store or a log that was set aside. Only an operator deletes it. |
//! | `salvaged-N/` | A log whose copy has taken its place, with every vote. Likewise. |
//!
//! # The copy guard
//!
//! Raft assumes that a node never forgets a vote or an acknowledged entry. A data dir that was
//! restored from a copy breaks that assumption, so the node must find out. The *copy guard* is a
//! file that names its own inode and time of creation, and is replaced twice a second. A copy of
//! the file has another inode, and so does not match. Old contents written over the current file
//! name another file, and do not match either. A store whose copy guard does not match gets a new id.
//!
//! The copy guard also says how far the log had got, which shows up an old log in a current store.
//! And it names the node's peer address, which shows up a clone of the volume that is started elsewhere.
//! The rollback of a whole volume keeps inodes and the address. That is for the
//! [boot token](crate::boot_token) to show.

mod archive_folder;
mod copies;
mod draft;
mod notes;
mod recovery;

use std::{
    fmt,
    fs::{self, File, Permissions, TryLockError},
    io::{self, ErrorKind, Write},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, bail, ensure};
use parking_lot::Mutex;
use tally_system::reserve::{Need, RESERVE};
use tally_types::{FIRST_ACTIVE_FORMAT, FORMATS, Formats, NodeFormat, STORED_FORMATS};

pub(crate) use self::{draft::Draft, notes::recall};
use crate::store::check_formats;

/// The copy guard lies inside the store, so that a store that is restored alone is detected too.
const COPY_GUARD: &str = "store/seal";
const CORRUPT: &str = "corrupt";
const PROPOSED_IDENTITY: &str = "identity.proposed";
/// A process that was just killed keeps its lock until the kernel has taken it apart.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);

/// A data dir that this process has to itself.
#[derive(Debug)]
pub struct DataDir {
    path: PathBuf,
    _lock: File,
    is_guard_cleared: Mutex<bool>,
    format: Arc<NodeFormat>,
}

/// What the copy guard says of the store.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Seal {
    /// How far the log had got. See [`tally_node::Config::sealed`].
    pub synced: u64,
    /// The address at which peers reached the node. Format 9 did not record it.
    pub address: Option<String>,
}

impl Seal {
    /// Reads the lines that follow a copy guard's fingerprint.
    fn parse(guard: &str) -> Option<Self> {
        let mut lines = guard.lines().skip(1);
        // Format 9 had a second word on this line.
        let synced = lines.next()?.split(' ').next()?.parse().ok()?;
        Some(Self { synced, address: lines.next().map(str::to_owned) })
    }
}

impl fmt::Display for Seal {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{}", self.synced)?;
        self.address.iter().try_for_each(|address| writeln!(f, "{address}"))
    }
}

/// Has the store of a stopped node take `address` for its own, as when a lab resumes on other ports.
/// A copy of the files stays a copy. Never do this to a clone of a volume.
pub fn readdress(data_dir: &Path, address: &str) -> io::Result<()> {
    let path = data_dir.join(COPY_GUARD);
    let guard = read(&path)?.unwrap_or_default();
    let Some((fingerprint, seal)) = guard.lines().next().zip(Seal::parse(&guard)) else {
        return Ok(());
    };
    // In place, so that the file keeps its inode.
    let mut file = File::create(path)?;
    let seal = Seal { address: Some(address.into()), ..seal };
    file.write_all(format!("{fingerprint}\n{seal}").as_bytes())?;
    file.sync_all()
}

impl DataDir {
    /// Locks the data dir and marks it as this node's. Fails if it is another node's.
    pub fn open(path: &Path, cluster: &str, node: u16) -> anyhow::Result<Self> {
        let open = || {
            fs::create_dir_all(path)?;
            make_private(path)?;
            File::open(path.join(".."))?.sync_all()?;
            let (_lock, is_guard_cleared) = (lock(&path.join("lock"))?, Mutex::new(false));
            let dir =
                Self { path: path.to_owned(), _lock, is_guard_cleared, format: Arc::default() };
            dir.refuse_unfinished_plan()?;
            dir.delete_scratch_copy()?;
            dir.check_identity(&owner(cluster, node), FORMATS)?;
            if !dir.store().try_exists()? {
                dir.remove(CORRUPT)?;
                dir.forget_lost_plan()?;
            }
            anyhow::Ok(dir)
        };
        open().with_context(|| format!("cannot use the data directory {}", path.display()))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Where the store is, or will be.
    pub fn store(&self) -> PathBuf {
        self.path.join("store")
    }

    /// Whether `path` holds nothing of any node's.
    pub fn is_unused(path: &Path) -> io::Result<bool> {
        for name in ["identity", "identity.copy", "store", "damaged-1"] {
            if exists(&path.join(name))? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Records that the store, as it is now, has forgotten nothing since it got its id.
    pub fn renew_copy_guard(&self, seal: &Seal) -> io::Result<()> {
        let is_cleared = self.is_guard_cleared.lock();
        if *is_cleared {
            return Ok(());
        }
        self.write_with(COPY_GUARD, Need::Optional, |file| {
            Ok(format!("{}{seal}", fingerprint(file)?))
        })
    }

    /// Has the next process take the store for a copy, whatever this one does from now on.
    pub fn break_copy_guard(&self) -> io::Result<()> {
        *self.is_guard_cleared.lock() = true;
        if !self.copy_guard_matches()? {
            return Ok(());
        }
        self.write(COPY_GUARD, "")
    }

    /// False if files were restored from a copy, or the store was lost, since the last
    /// [`Self::renew_copy_guard`].
    pub fn copy_guard_matches(&self) -> io::Result<bool> {
        let path = self.path.join(COPY_GUARD);
        let Some(named) = read(&path)? else { return Ok(false) };
        Ok(named.starts_with(&fingerprint(&File::open(&path)?)?) && Seal::parse(&named).is_some())
    }

    /// What the copy guard says of the store, whether or not it matches.
    pub fn seal(&self) -> io::Result<Seal> {
        let text = read(&self.path.join(COPY_GUARD))?.unwrap_or_default();
        Ok(Seal::parse(&text).unwrap_or_default())
    }

    /// Moves the store away, so that the node starts empty. It must not be open, and its ranges must be
    /// able to spare it.
    pub fn set_aside(&self, reason: &str) -> io::Result<()> {
        if !exists(&self.store())? {
            return Ok(());
        }
        let aside = unused_path(&self.path, "damaged")?;
        fs::rename(self.store(), &aside)?;
        // It must not pass for current if it is moved back.
        drop(fs::remove_file(aside.join("seal")));
        tracing::error!(reason, ?aside, "set a corrupt store aside; peers will repair this node");
        self.sync()
    }

    /// Why the store must not be used, whatever it holds.
    pub fn objection(&self) -> io::Result<Option<String>> {
        let is_unowned = self.path.join(PROPOSED_IDENTITY).try_exists()?;
        let unowned = "both `identity` files are missing or damaged. If the store is certainly this \
                       node's, rename `identity.proposed` to `identity`";
        let marked = read(&self.path.join(CORRUPT))?.or(is_unowned.then(|| unowned.into()));
        Ok(marked.or_else(|| self.lost_plan()))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        if self.path.join(name).try_exists()? {
            fs::remove_file(self.path.join(name))?;
            self.sync()?;
        }
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        File::open(&self.path)?.sync_all()
    }

    /// Checks that the data dir belongs to `me` and that this release can use it, and updates the
    /// `identity` file.
    fn check_identity(&self, me: &str, formats: Formats) -> anyhow::Result<()> {
        let mut mark = FormatMark(formats.oldest);
        let (found, copy) = self.identity_files()?;
        let is_mine = |line: &String| FormatMark::parse(line).is_some_and(|(_, owner)| owner == me);
        if let Some(line) = &sound(&found).or_else(|| sound(&copy).filter(is_mine)) {
            let (old, owner) =
                FormatMark::parse(line).with_context(|| format!("it is marked `{line}`"))?;
            old.admit(formats)?;
            ensure!(owner == me, "it is for {owner}; this is {me}");
            check_formats(&self.store(), old.0 < formats.oldest)?;
            if old.0 < FIRST_ACTIVE_FORMAT {
                self.mark_earlier_gaps()?;
            }
            mark.0 = mark.0.max(old.0);
        } else if self.store().try_exists()? {
            check_formats(&self.store(), true)?;
            return Ok(self.write(PROPOSED_IDENTITY, &with_checksum(&format!("{mark}, {me}")))?);
        }
        self.write_identity(&format!("{mark}, {me}"))?;
        self.format.pin(mark.0);
        Ok(self.remove(PROPOSED_IDENTITY)?)
    }

    /// What the process that uses it knows of formats, beginning with its mark.
    pub fn format(&self) -> Arc<NodeFormat> {
        self.format.clone()
    }

    /// Keeps out, for good, the releases that do not know `format`.
    pub fn mark_format(&self, format: u8) -> anyhow::Result<()> {
        Ok(self.write_identity(&format!("{}, {}", FormatMark(format), self.owner()?))?)
    }

    /// What `identity` and its copy hold. One that cannot be read is empty, if the other is sound.
    fn identity_files(&self) -> io::Result<(String, String)> {
        Ok(match ["identity", "identity.copy"].map(|it| read(&self.path.join(it))) {
            [Ok(Some(found)), Err(_)] if sound(&found).is_some() => (found, String::new()),
            [Err(_), Ok(Some(copy))] if sound(&copy).is_some() => (String::new(), copy),
            [found, copy] => (found?.unwrap_or_default(), copy?.unwrap_or_default()),
        })
    }

    fn write_identity(&self, line: &str) -> io::Result<()> {
        let (identity, (found, copy)) = (with_checksum(line), self.identity_files()?);
        if identity != copy {
            self.write("identity.copy", &identity)?;
        }
        if identity != found {
            self.write("identity", &identity)?;
        }
        Ok(())
    }

    /// Replaces a file, durably and all at once.
    fn write(&self, name: &str, text: &str) -> io::Result<()> {
        self.write_with(name, Need::Vital, |_| Ok(text.into()))
    }

    fn write_with(
        &self,
        name: &str,
        need: Need,
        text: impl Fn(&File) -> io::Result<String>,
    ) -> io::Result<()> {
        let path = self.path.join(name);
        let (temporary, folder) = (path.with_extension("new"), path.parent().unwrap_or(&self.path));
        RESERVE.write((folder, 0), need, || {
            let mut file = File::create(&temporary)?;
            file.write_all(text(&file)?.as_bytes())?;
            file.sync_all()?;
            fs::rename(&temporary, &path)?;
            File::open(folder)?.sync_all()
        })
    }
}

/// The format that a data dir's node has [pinned](NodeFormat). Only a release that knows it may run there.
#[derive(Clone, Copy)]
struct FormatMark(u8);

impl FormatMark {
    /// Parses a mark at the start of a line, and returns the rest of the line too.
    fn parse(line: &str) -> Option<(Self, &str)> {
        let (mark, rest) = line.strip_prefix("format ")?.split_once(", ")?;
        Some((Self(mark.parse().ok()?), rest))
    }

    /// Checks that a release which runs at these `formats` may run here. One that skips its predecessor could
    /// read the disk, but its peers would refuse it, and by then there would be no way back.
    fn admit(self, formats: Formats) -> anyhow::Result<()> {
        Formats { oldest: STORED_FORMATS.oldest, ..formats }.check(self.0)?;
        // All nodes stop to leave those formats, so there is no peer to refuse it.
        ensure!(
            self.0 >= formats.oldest || self.0 < FIRST_ACTIVE_FORMAT,
            "it is at {self}, and this release runs at {formats}; first upgrade to a release \
             between them, and finalize that"
        );
        Ok(())
    }
}

impl fmt::Display for FormatMark {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "format {}", self.0)
    }
}

/// The first name of `kind-1`, `kind-2` and so on that is not in `folder`.
pub(crate) fn unused_path(folder: &Path, kind: &str) -> io::Result<PathBuf> {
    let path = |number: u64| folder.join(format!("{kind}-{number}"));
    let mut number = 1;
    while exists(&path(number))? {
        number += 1;
    }
    Ok(path(number))
}

/// How the `identity` file names a node.
fn owner(cluster: &str, node: u16) -> String {
    format!("cluster {cluster:?}, node {node}")
}

fn with_checksum(line: &str) -> String {
    format!("{line}\n{:08x}\n", crc32fast::hash(line.as_bytes()))
}

/// The line in an `identity` file, unless that is damaged.
fn sound(text: &str) -> Option<String> {
    text.lines().next().filter(|line| with_checksum(line) == text).map(str::to_owned)
}

/// A file's inode and time of creation. Only the kernel sets these, so no tool that copies files
/// can carry them over.
fn fingerprint(file: &File) -> io::Result<String> {
    let file = file.metadata()?;
    let born = file.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    Ok(format!("inode {}, born {}\n", file.ino(), born.unwrap_or_default().as_nanos()))
}

fn read(path: &Path) -> io::Result<Option<String>> {
    match fs::read(path) {
        Ok(bytes) => Ok(Some(String::from_utf8_lossy(&bytes).into_owned())),
        Err(error) if error.kind() == ErrorKind::NotFound => exists(path).map(|_| None),
        Err(error) => Err(unreadable(path, &error)),
    }
}

fn exists(path: &Path) -> io::Result<bool> {
    match path.try_exists() {
        Ok(false) if path.is_symlink() => Err(io::Error::other("it is a link that leads nowhere")),
        found => found,
    }
    .map_err(|error| unreadable(path, &error))
}

fn unreadable(path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))
}

/// Closes a folder, and so whatever is in it already, to everyone but its owner.
fn make_private(path: &Path) -> io::Result<()> {
    let mode = fs::metadata(path)?.mode() & !0o077;
    match fs::set_permissions(path, Permissions::from_mode(mode)) {
        // The root of a volume may be another user's. The node's own files are private all the same.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
        result => result,
    }
}

fn lock(path: &Path) -> anyhow::Result<File> {
    await_lock(File::create(path)?)
}

/// Locks a file, once a process that was just killed has let go of it.
pub(crate) fn await_lock(file: File) -> anyhow::Result<File> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::Error(error)) => return Err(error.into()),
            Err(_) if Instant::now() > deadline => bail!("another process is using it"),
            Err(_) => thread::sleep(Duration::from_millis(20)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_copy_guard_put_back_in_place_does_not_pass() {
        let home = tempfile::tempdir().unwrap();
        let dir = DataDir::open(home.path(), "test", 1).unwrap();
        fs::create_dir(dir.store()).unwrap();
        assert!(!dir.copy_guard_matches().unwrap());
        dir.renew_copy_guard(&Seal::default()).unwrap();
        let old = fs::read(home.path().join(COPY_GUARD)).unwrap();
        dir.renew_copy_guard(&Seal::default()).unwrap();
        assert!(dir.copy_guard_matches().unwrap());
        fs::write(home.path().join(COPY_GUARD), old).unwrap();
        assert!(!dir.copy_guard_matches().unwrap());
    }

    #[test]
    fn a_broken_copy_guard_is_not_renewed() {
        let root = used();
        let dir = start(root.path(), "east", 1).unwrap();
        dir.renew_copy_guard(&Seal::default()).unwrap();
        dir.break_copy_guard().unwrap();
        dir.renew_copy_guard(&Seal::default()).unwrap();
        assert!(!dir.copy_guard_matches().unwrap());
    }

    #[test]
    fn a_new_address_changes_nothing_else_that_the_copy_guard_says() {
        let root = used();
        let dir = start(root.path(), "east", 1).unwrap();
        let at = |address: &str| Seal { synced: 7, address: Some(address.into()) };
        dir.renew_copy_guard(&at("here:1")).unwrap();
        readdress(root.path(), "there:2").unwrap();
        assert_eq!(dir.seal().unwrap(), at("there:2"));
        assert!(dir.copy_guard_matches().unwrap());

        fs::write(root.path().join(COPY_GUARD), "inode 0, born 0\n7 false\n").unwrap();
        assert_eq!(dir.seal().unwrap(), Seal { synced: 7, address: None });
        readdress(root.path(), "there:2").unwrap();
        assert!(!dir.copy_guard_matches().unwrap());
    }

    #[test]
    fn a_copy_guard_that_cannot_be_read_is_an_error_and_no_sign_of_a_copy() {
        let root = used();
        let dir = start(root.path(), "east", 1).unwrap();
        fs::create_dir(root.path().join(COPY_GUARD)).unwrap();
        assert!(dir.copy_guard_matches().is_err());
    }

    #[test]
    fn a_store_put_back_alone_does_not_pass() {
        let root = used();
        let dir = start(root.path(), "east", 1).unwrap();
        dir.renew_copy_guard(&Seal::default()).unwrap();
        let copy = root.path().join("copy");
        fs::create_dir(&copy).unwrap();
        for file in fs::read_dir(dir.store()).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), copy.join(file.file_name())).unwrap();
        }
        dir.renew_copy_guard(&Seal::default()).unwrap();
        fs::remove_dir_all(dir.store()).unwrap();
        fs::rename(copy, dir.store()).unwrap();
        assert!(!dir.copy_guard_matches().unwrap());
    }

    fn used() -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        let dir = DataDir::open(root.path(), "east", 1).unwrap();
        fs::create_dir(dir.store()).unwrap();
        fs::write(dir.store().join("books"), "money").unwrap();
        root
    }

    fn start(root: &Path, cluster: &str, node: u16) -> Result<DataDir, String> {
        DataDir::open(root, cluster, node).map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn only_its_owner_may_use_a_data_dir_and_only_once() {
        let root = used();
        assert!(
            start(root.path(), "west", 1)
                .unwrap_err()
                .contains("cluster \"east\", node 1; this is")
        );
        assert!(start(root.path(), "east", 2).unwrap_err().contains("node 1; this is"));
        let owner = start(root.path(), "east", 1).unwrap();
        assert!(start(root.path(), "east", 1).unwrap_err().contains("another process"));
        assert!(owner.store().join("books").exists());
    }

    #[test]
    fn a_release_opens_its_neighbours_disks_and_leaves_any_other_untouched() {
        let root = used();
        let dir = start(root.path(), "east", 1).unwrap();
        let (now, me) = (FORMATS.oldest, "cluster \"east\", node 1");
        let [old, next, distant] =
            [(0, 0), (0, 1), (1, 2)].map(|(a, b)| Formats { oldest: now + a, newest: now + b });
        let refusal = |release| dir.check_identity(me, release).unwrap_err().to_string();
        assert!(refusal(distant).contains("a release between"));
        for release in [old, next, old, next] {
            dir.check_identity(me, release).unwrap();
        }
        dir.mark_format(now + 1).unwrap();
        assert!(refusal(old).starts_with(&format!("format {} is too new", now + 1)));
        for release in [next, distant, next] {
            dir.check_identity(me, release).unwrap();
        }
        assert_eq!(dir.format().pinned(), now + 1);
        assert!(dir.store().join("books").exists());
    }

    #[test]
    fn disks_of_formats_9_to_11_are_admitted_and_none_before() {
        for format in 6..=11 {
            assert_eq!(FormatMark(format).admit(FORMATS).is_ok(), format >= 9);
        }
    }

    #[test]
    fn a_corrupt_store_is_set_aside_once_and_kept() {
        let root = used();
        fs::write(root.path().join("corrupt"), "a bad block").unwrap();
        let dir = start(root.path(), "east", 1).unwrap();
        assert_eq!(dir.objection().unwrap().unwrap(), "a bad block");
        dir.set_aside("a bad block").unwrap();
        drop(dir);
        let store = start(root.path(), "east", 1).unwrap().store();
        assert!(!store.exists() && root.path().join("damaged-1/books").exists());
        fs::create_dir(&store).unwrap();
        assert!(
            store.exists() && start(root.path(), "east", 1).unwrap().objection().unwrap().is_none()
        );
    }

    #[test]
    fn a_damaged_identity_is_repaired_from_its_copy() {
        let root = used();
        for name in ["identity", "identity.copy", "identity"] {
            fs::write(root.path().join(name), "damaged").unwrap();
            assert!(start(root.path(), "east", 1).unwrap().store().join("books").exists());
        }
    }

    #[test]
    fn a_store_of_unknown_ownership_is_not_used() {
        let root = used();
        let identity = root.path().join("identity");
        let flipped = fs::read_to_string(&identity).unwrap().replace("node 1", "node 3");
        fs::write(identity, flipped).unwrap();
        for _ in 0..2 {
            assert!(start(root.path(), "east", 3).unwrap().objection().unwrap().is_some());
        }
        start(root.path(), "east", 3).unwrap().set_aside("it is nobody's").unwrap();
        assert_eq!(start(root.path(), "east", 3).unwrap().objection().unwrap(), None);
    }
}
