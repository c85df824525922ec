//! What `tallydb recover` does to a data dir's own files.
//!
//! The file `recovery` says whether a plan is half applied, and names the cluster that it was made from.
//! It is written before the store is touched, so no node starts on a store that is of two clusters.
//! The file `inheritance` is for the first starts, which list the inherited files in the archive.
//! The file `basis` is for another plan that is made before any node has run here.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path};

use anyhow::{Context, ensure};
use rustix::{io::Errno, process::geteuid};
use tally_node::ClusterId;
use tally_recovery::Basis;
use tally_storage::Inheritance;
use tally_types::{FORMATS, Member, wire};

use super::{
    DataDir, FormatMark, Seal, await_lock, fingerprint, lock, owner, read, sound, with_checksum,
};

const FILE: &str = "recovery";
const BASIS: &str = "basis";
const INHERITANCE: &str = "inheritance";
const UNFINISHED: &str = "applying a plan of ";
const FINISHED: &str = "applied a plan of ";
const DAMAGED: &str =
    "the file `recovery` is damaged. If `recover apply` succeeded here, delete it";

/// The last plan that was applied to a data dir.
#[derive(Debug)]
pub struct LastPlan {
    /// The cluster that it was made from.
    pub parent: String,
    pub is_finished: bool,
}

impl DataDir {
    /// Locks a data dir that holds a store, and changes nothing in it.
    pub fn open_stopped(path: &Path) -> anyhow::Result<Self> {
        let has_store = path.join("store").try_exists()?;
        ensure!(
            has_store,
            "it holds no store. If this node's disk is gone, name the node in --lost"
        );
        ensure!(
            fs::metadata(path)?.uid() == geteuid().as_raw(),
            "another user owns it, and could not use the files that this would write. Run it as that user"
        );
        let is_corrupt = path.join("corrupt").try_exists()?;
        ensure!(!is_corrupt, "its store is marked as corrupt, so name this node in --lost");
        let _lock = lock(&path.join("lock")).context("stop the node first")?;
        Ok(Self {
            path: path.to_owned(),
            _lock,
            is_guard_cleared: false.into(),
            format: Default::default(),
        })
    }

    /// Whether it belongs to this node of this cluster. Fails if this release cannot use it.
    pub fn belongs_to(&self, cluster: &str, node: u16) -> anyhow::Result<bool> {
        Ok(self.owner()? == owner(cluster, node))
    }

    /// The cluster and the node that it belongs to, in words.
    pub fn owner(&self) -> anyhow::Result<String> {
        Ok(self.identity()?.1)
    }

    /// Whether only releases with an older format have written here.
    pub fn is_of_older_format(&self) -> anyhow::Result<bool> {
        Ok(self.identity()?.0.0 < FORMATS.oldest)
    }

    fn identity(&self) -> anyhow::Result<(FormatMark, String)> {
        let (found, copy) = self.identity_files()?;
        let line = sound(&found)
            .or_else(|| sound(&copy))
            .context("both `identity` files are damaged, so name this node in --lost")?;
        let (mark, owner) =
            FormatMark::parse(&line).with_context(|| format!("it is marked `{line}`"))?;
        mark.admit(FORMATS)?;
        Ok((mark, owner.into()))
    }

    /// Differs for every copy of the store's files.
    pub fn store_fingerprint(&self) -> io::Result<String> {
        fingerprint(&fs::File::open(self.store())?)
    }

    pub fn last_plan(&self) -> io::Result<Option<LastPlan>> {
        let Some(text) = read(&self.path.join(FILE))? else { return Ok(None) };
        let (parent, is_finished) =
            match (text.strip_prefix(FINISHED), text.strip_prefix(UNFINISHED)) {
                (Some(parent), _) => (parent, true),
                (_, Some(parent)) => (parent, false),
                _ => return Err(io::Error::new(io::ErrorKind::InvalidData, DAMAGED)),
            };
        Ok(Some(LastPlan { parent: parent.into(), is_finished }))
    }

    /// Says so if damage hides whether the last plan was finished. The store then counts as damaged.
    pub(super) fn lost_plan(&self) -> Option<String> {
        let is_damage = |error: &io::Error| {
            let read_again = fs::read(self.path.join(FILE));
            error.kind() == io::ErrorKind::InvalidData
                || read_again.is_err_and(|it| Errno::from_io_error(&it) == Some(Errno::IO))
        };
        self.last_plan().err().filter(is_damage).map(|_| DAMAGED.into())
    }

    /// Call this only once the store is gone.
    pub(super) fn forget_lost_plan(&self) -> io::Result<()> {
        self.lost_plan().map_or(Ok(()), |_| self.remove(FILE))
    }

    /// Fails if a plan is half applied.
    pub(super) fn refuse_unfinished_plan(&self) -> anyhow::Result<()> {
        if self.lost_plan().is_some() {
            return Ok(());
        }
        let is_whole = self.last_plan()?.is_none_or(|plan| plan.is_finished);
        ensure!(is_whole, "`recover apply` was cut short here; run it again");
        Ok(())
    }

    /// Keeps nodes from starting here, until [`Self::finish_plan`]. Older releases are kept out for good.
    pub fn begin_plan(&self, parent: &str) -> anyhow::Result<()> {
        self.write(FILE, &format!("{UNFINISHED}{parent}"))?;
        Ok(self.give_to(&self.owner()?)?)
    }

    fn give_to(&self, owner: &str) -> io::Result<()> {
        let mark = FormatMark(FORMATS.newest);
        self.write_identity(&format!("{mark}, {owner}"))
    }

    /// Gives the data dir to a new cluster, in which its store is no copy and has no past.
    pub fn relabel(&self, cluster: &str, node: &Member) -> io::Result<()> {
        self.give_to(&owner(cluster, node.id.0))?;
        self.clear_suspicion()?;
        self.renew_copy_guard(&Seal { synced: 0, address: Some(node.peer.clone()) })
    }

    /// Notes which files of the archive a new cluster takes over, so that no plan needs the archive.
    pub fn write_inheritance(&self, cluster: &str, inheritance: &Inheritance) -> io::Result<()> {
        self.write(INHERITANCE, &hex::encode(wire::encode(&(cluster, inheritance))))
    }

    /// What `cluster` takes over, if it has ancestors in the archive and its plan was applied here.
    pub fn inheritance(&self, cluster: &str) -> anyhow::Result<Option<Inheritance>> {
        let Some(text) = read(&self.path.join(INHERITANCE))? else { return Ok(None) };
        let (heir, inheritance): (String, Inheritance) = wire::decode(&hex::decode(text)?)?;
        Ok(Some(inheritance).filter(|it| heir == cluster && !it.ancestors().is_empty()))
    }

    /// Notes what the plan of `cluster` was made from, before the store is given to it. Of the other plans,
    /// only the one that the store has `now` keeps its basis.
    pub fn add_basis(
        &self,
        cluster: ClusterId,
        basis: &Basis,
        now: Option<ClusterId>,
    ) -> io::Result<()> {
        let mut bases = self.bases();
        bases.retain(|(of, _)| Some(*of) == now && *of != cluster);
        bases.push((cluster, basis.clone()));
        self.write(BASIS, &with_checksum(&hex::encode(wire::encode(&bases))))
    }

    /// What the plan of `cluster` was made from. It is empty if that is not known.
    pub fn basis(&self, cluster: ClusterId) -> Basis {
        let found = self.bases().into_iter().find(|(of, _)| *of == cluster);
        found.map(|(_, basis)| basis).unwrap_or_default()
    }

    /// A file that is damaged counts as absent, which can only make a plan refuse. So does an earlier release's,
    /// which has no checksum: its replicas lack their proofs, and must not be mixed with those of other disks.
    fn bases(&self) -> Vec<(ClusterId, Basis)> {
        let stored = || {
            let line = sound(&read(&self.path.join(BASIS)).ok()??)?;
            wire::decode(&hex::decode(line).ok()?).ok()
        };
        stored().unwrap_or_default()
    }

    /// Waits until a log that this process has closed can be opened again. A child that another thread is
    /// starting shares the log's lock until it runs its own program, and the log does not wait for its lock.
    pub fn await_closed_log(&self) -> anyhow::Result<()> {
        match fs::File::open(self.store().join("log/LOCK")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            file => Ok(await_lock(file?)?.unlock()?),
        }
    }

    pub fn finish_plan(&self, parent: &str) -> io::Result<()> {
        self.write(FILE, &format!("{FINISHED}{parent}"))
    }
}

#[test]
fn a_basis_that_is_damaged_or_an_earlier_releases_counts_as_absent() {
    let home = tempfile::tempdir().unwrap();
    let (dir, path) = (DataDir::open(home.path(), "east", 1).unwrap(), home.path().join(BASIS));
    let ends = vec![((None::<u64>, 2u64), (7u64, 1u64))];
    let basis: Basis = wire::decode(&wire::encode(&ends)).unwrap();
    dir.add_basis(ClusterId(5), &basis, None).unwrap();
    assert_eq!(dir.basis(ClusterId(5)), basis);
    let longer_log = fs::read_to_string(&path).unwrap().replacen("07", "08", 1);
    let of_format_11 = hex::encode(wire::encode(&vec![(5u64, ends, Vec::<()>::new())]));
    for text in [longer_log, of_format_11] {
        fs::write(&path, text).unwrap();
        assert_eq!(dir.basis(ClusterId(5)), Basis::default());
    }
}

#[test]
fn a_log_is_waited_for_until_its_lock_is_free() {
    let home = tempfile::tempdir().unwrap();
    let dir = DataDir::open(home.path(), "east", 1).unwrap();
    dir.await_closed_log().unwrap();
    let path = dir.store().join("log/LOCK");
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    let held = lock(&path).unwrap();
    let holder = std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(100));
        held.unlock().unwrap();
    });
    dir.await_closed_log().unwrap();
    fs::File::open(&path).unwrap().try_lock().unwrap();
    holder.join().unwrap();
}
