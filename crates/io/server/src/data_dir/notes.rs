//! The small files in which a process leaves word for the next.
//!
//! Only a file that is absent says "none". One that is damaged, or cannot be read, is an error. A node
//! ignores that error for `addresses`, `zones`, `books-open`, `earlier-gaps` and `token-path`, which it can do without. The
//! other notes that it parses are kept twice, since after a blackout all nodes wait for one that stays down.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    io::{self, ErrorKind},
    os::unix::ffi::{OsStrExt, OsStringExt},
    path::{Path, PathBuf},
};

use tally_types::{Denylist, NodeId};

use super::{DataDir, exists, read};
use crate::{IdInUse, Seed};

/// How the last line of a note begins. Formats 9 and 10 had no such line.
const CHECKSUM: &str = "\ncrc32 ";
const EARLIER_GAPS: &str = "earlier-gaps";
const PLANS_DENYLIST: &str = "decommissioned-by-plan";

impl DataDir {
    /// The nodes' last known addresses. A wrong one does no harm, since a node checks who answers.
    pub fn addresses(&self) -> io::Result<Vec<Seed>> {
        self.read_note("addresses", |text| text.lines().map(|line| line.parse().ok()).collect())
    }

    pub fn write_addresses(&self, nodes: &[Seed]) -> io::Result<()> {
        let lines: String = nodes.iter().map(|node| format!("{node}\n")).collect();
        self.write_note("addresses", &lines)
    }

    /// The nodes' last known zones.
    pub fn zones(&self) -> io::Result<BTreeMap<NodeId, u16>> {
        let parse = |line: &str| {
            let (node, zone) = line.split_once('=')?;
            Some((NodeId(node.parse().ok()?), zone.parse().ok()?))
        };
        self.read_note("zones", |text| text.lines().map(parse).collect())
    }

    pub fn write_zones(&self, zones: &BTreeMap<NodeId, u16>) -> io::Result<()> {
        let lines: String = zones.iter().map(|(node, zone)| format!("{node}={zone}\n")).collect();
        self.write_note("zones", &lines)
    }

    /// Whether an earlier process saw both [gates](crate::api::gates) open in this `cluster`. A recovery gives it another name.
    pub fn were_books_open(&self, cluster: &str) -> bool {
        self.read_note("books-open", |text| Some(text == cluster)).unwrap_or(false)
    }

    pub fn mark_books_open(&self, cluster: &str) -> io::Result<()> {
        self.write_note("books-open", cluster)
    }

    /// Whether the [gaps from before an upgrade](crate::earlier_gaps) are still to be seen to. After a recovery they are not,
    /// since the cluster then has another name.
    pub fn has_earlier_gaps(&self) -> bool {
        let is_own = |text: &str| Some(self.owner().is_ok_and(|owner| owner == text));
        self.read_note(EARLIER_GAPS, is_own).unwrap_or(false)
    }

    pub fn mark_earlier_gaps(&self) -> anyhow::Result<()> {
        Ok(self.write_note(EARLIER_GAPS, &self.owner()?)?)
    }

    pub fn clear_earlier_gaps(&self) -> io::Result<()> {
        self.remove(EARLIER_GAPS)
    }

    /// Where the last process kept its boot token. Formats 9 and 10 did not say.
    pub fn token_path(&self) -> io::Result<Option<PathBuf>> {
        self.read_note("token-path", |text| {
            Some(Some(OsString::from_vec(hex::decode(text).ok()?).into()))
        })
    }

    pub fn write_token_path(&self, path: &Path) -> io::Result<()> {
        self.write_note("token-path", &hex::encode(path.as_os_str().as_bytes()))
    }

    /// The nodes that `cluster` last refused. A recovered cluster begins with those of its plan.
    pub fn decommissioned(&self, cluster: &str) -> io::Result<Denylist> {
        let own = self.read_denylist("decommissioned", cluster)?;
        let list = if own.is_some() { own } else { self.read_denylist(PLANS_DENYLIST, cluster)? };
        Ok(list.unwrap_or_default())
    }

    pub fn write_decommissioned(&self, cluster: &str, list: &Denylist) -> io::Result<()> {
        self.write_denylist("decommissioned", cluster, list)
    }

    /// The parent's list stays as it is, since another plan may yet be made of the parent.
    pub fn inherit_decommissioned(&self, cluster: &str, nodes: &[NodeId]) -> io::Result<()> {
        // Newer than an empty node's list, and older than any directory's.
        let list = Denylist { version: (0, 1), nodes: nodes.to_vec() };
        self.write_denylist(PLANS_DENYLIST, cluster, &list)
    }

    /// `None` if there is no such note, or it is left from before a recovery.
    fn read_denylist(&self, name: &str, cluster: &str) -> io::Result<Option<Denylist>> {
        let is_recovered = self.last_plan().is_ok_and(|plan| plan.is_some());
        self.read_note_or_copy(name, |text| {
            let Some(text) = text.strip_prefix(&format!("{cluster:?}\n")) else {
                return (is_recovered && text.starts_with('"')).then_some(None);
            };
            // Format 10 had no version.
            let (ids, version) = text.split_once("version ").unwrap_or((text, "0.0"));
            let (tenure, changes) = version.trim_end().split_once('.')?;
            Some(Some(Denylist {
                version: (tenure.parse().ok()?, changes.parse().ok()?),
                nodes: ids.lines().map(|id| id.parse().ok().map(NodeId)).collect::<Option<_>>()?,
            }))
        })
    }

    fn write_denylist(&self, name: &str, cluster: &str, list: &Denylist) -> io::Result<()> {
        let Denylist { version: (tenure, changes), nodes } = list;
        let ids: String = nodes.iter().map(|node| format!("{node}\n")).collect();
        self.write_note_and_copy(name, &format!("{cluster:?}\n{ids}version {tenure}.{changes}\n"))
    }

    pub fn drains(&self) -> io::Result<Vec<String>> {
        self.read_note_or_copy("drains", |text| serde_json::from_str(text).ok())
    }

    pub fn write_drains(&self, ids: &[String]) -> io::Result<()> {
        self.write_note_and_copy("drains", &serde_json::to_string(ids)?)
    }

    /// Keeps the node from starting here again, until an operator has deleted the mark.
    pub fn mark_replaced(&self) -> io::Result<()> {
        self.write("replaced", &format!("{IdInUse}\n"))
    }

    pub fn is_replaced(&self) -> io::Result<bool> {
        exists(&self.path.join("replaced"))
    }

    /// Notes that this process stops for damage which it cannot repair.
    pub fn mark_suspect(&self, reason: &str) -> io::Result<()> {
        self.write("suspect", reason)
    }

    /// The reason that the last process gave, if it did.
    pub fn suspicion(&self) -> io::Result<Option<String>> {
        read(&self.path.join("suspect"))
    }

    pub fn clear_suspicion(&self) -> io::Result<()> {
        self.remove("suspect")
    }

    /// What `parse` makes of a note, or the default if there is no such file.
    fn read_note<T: Default>(
        &self,
        name: &str,
        parse: impl FnOnce(&str) -> Option<T>,
    ) -> io::Result<T> {
        let path = self.path.join(name);
        let Some(stored) = read(&path)? else { return Ok(T::default()) };
        let text = match stored.rsplit_once(CHECKSUM) {
            Some((text, _)) => (as_stored(text) == stored).then_some(text),
            None => (!stored.is_empty()).then_some(&*stored),
        };
        text.and_then(parse).ok_or_else(|| {
            let advice = "Delete it to go on without what it said";
            io::Error::new(
                ErrorKind::InvalidData,
                format!("{} is damaged. {advice}", path.display()),
            )
        })
    }

    fn write_note(&self, name: &str, text: &str) -> io::Result<()> {
        self.write(name, &as_stored(text))
    }

    /// The copy stands in for a note that is damaged, and not for one that an operator has deleted.
    fn read_note_or_copy<T: Default>(
        &self,
        name: &str,
        parse: impl Fn(&str) -> Option<T>,
    ) -> io::Result<T> {
        self.read_note(name, &parse).or_else(|error| {
            let copy = self.read_note(&format!("{name}.copy"), |text| parse(text).map(Some));
            copy.ok().flatten().ok_or(error)
        })
    }

    /// The copy comes first, so that it is never the older.
    fn write_note_and_copy(&self, name: &str, text: &str) -> io::Result<()> {
        self.write_note(&format!("{name}.copy"), text)?;
        self.write_note(name, text)
    }
}

/// What a node that starts makes of a note. It is given to `write` unless it says nothing, which mends
/// whichever of its two files is damaged.
pub fn recall<T: Default + PartialEq>(
    note: io::Result<T>,
    write: impl FnOnce(&T) -> io::Result<()>,
) -> io::Result<T> {
    let note = note?;
    if note != T::default() {
        // On a full disk the files stay as they are.
        drop(write(&note));
    }
    Ok(note)
}

fn as_stored(text: &str) -> String {
    format!("{text}{CHECKSUM}{:08x}\n", crc32fast::hash(text.as_bytes()))
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::symlink};

    use super::*;

    fn read_all(dir: &DataDir) -> io::Result<()> {
        let _ = (dir.addresses()?, dir.token_path()?, dir.decommissioned("east")?, dir.drains()?);
        dir.is_replaced().and(dir.suspicion()).map(drop)
    }

    #[test]
    fn a_note_that_cannot_be_read_is_an_error() {
        let home = tempfile::tempdir().unwrap();
        let dir = DataDir::open(home.path(), "east", 1).unwrap();
        for name in ["addresses", "token-path", "decommissioned", "drains", "replaced", "suspect"] {
            read_all(&dir).unwrap();
            // Even root cannot follow a link to itself.
            for target in [name, "nowhere"] {
                symlink(target, home.path().join(name)).unwrap();
                assert!(read_all(&dir).unwrap_err().to_string().contains(name));
                fs::remove_file(home.path().join(name)).unwrap();
            }
        }
    }

    #[test]
    fn books_are_known_to_be_open_only_in_the_cluster_that_a_sound_note_names() {
        let home = tempfile::tempdir().unwrap();
        let dir = DataDir::open(home.path(), "east", 1).unwrap();
        assert!(!dir.were_books_open("east"));
        dir.mark_books_open("east").unwrap();
        assert!(dir.were_books_open("east") && !dir.were_books_open("west"));
        fs::write(home.path().join("books-open"), "damaged").unwrap();
        assert!(!dir.were_books_open("east"));
    }

    #[test]
    fn a_store_that_cannot_be_looked_at_is_not_absent() {
        for target in ["store", "nowhere"] {
            let home = tempfile::tempdir().unwrap();
            symlink(target, home.path().join("store")).unwrap();
            assert!(DataDir::is_unused(home.path()).is_err());
        }
    }

    #[test]
    fn every_flipped_bit_in_a_note_is_noticed() {
        let home = tempfile::tempdir().unwrap();
        let dir = DataDir::open(home.path(), "east", 1).unwrap();
        dir.write_token_path(Path::new("/run/a")).unwrap();
        let list = Denylist { version: (17, 2), nodes: vec![NodeId(4)] };
        dir.write_decommissioned("east", &list).unwrap();
        assert_eq!(dir.decommissioned("east").unwrap(), list);
        dir.write_drains(&["a".into()]).unwrap();
        for path in ["token-path", "decommissioned", "drains"].map(|it| home.path().join(it)) {
            drop(fs::remove_file(path.with_extension("copy")));
            let sound = fs::read(&path).unwrap();
            for bit in 0..8 * sound.len() {
                let mut damaged = sound.clone();
                damaged[bit / 8] ^= 1 << (bit % 8);
                fs::write(&path, damaged).unwrap();
                assert!(read_all(&dir).is_err(), "bit {bit} of {path:?}");
            }
            fs::write(&path, sound).unwrap();
            read_all(&dir).unwrap();
        }
    }

    #[test]
    fn a_start_mends_a_note_or_its_copy_and_fails_without_both() {
        let home = tempfile::tempdir().unwrap();
        let dir = DataDir::open(home.path(), "east", 1).unwrap();
        let list = Denylist { version: (17, 2), nodes: vec![NodeId(4)] };
        dir.write_decommissioned("east", &list).unwrap();
        dir.write_drains(&["a".into()]).unwrap();
        let start_without = |ends: &[&str]| {
            for (name, end) in ends.iter().flat_map(|it| [("decommissioned", it), ("drains", it)]) {
                fs::write(home.path().join(format!("{name}{end}")), "damaged").unwrap();
            }
            (
                recall(dir.decommissioned("east"), |it| dir.write_decommissioned("east", it)),
                recall(dir.drains(), |it| dir.write_drains(it)),
            )
        };
        for end in ["", ".copy", ""] {
            let (refused, drains) = start_without(&[end]);
            assert_eq!((refused.unwrap(), drains.unwrap()), (list.clone(), vec!["a".into()]));
        }
        let (refused, drains) = start_without(&["", ".copy"]);
        for (name, error) in
            [("decommissioned", refused.unwrap_err()), ("drains", drains.unwrap_err())]
        {
            assert!(error.to_string().contains(name));
            for end in ["", "copy"] {
                assert_eq!(
                    fs::read(home.path().join(name).with_extension(end)).unwrap(),
                    b"damaged"
                );
            }
        }
    }

    #[test]
    fn a_recovered_cluster_refuses_its_plans_nodes_until_it_has_a_list_of_its_own() {
        let home = tempfile::tempdir().unwrap();
        let dir = DataDir::open(home.path(), "east", 1).unwrap();
        let list = Denylist { version: (17, 2), nodes: vec![NodeId(4)] };
        dir.write_decommissioned("east", &list).unwrap();
        dir.inherit_decommissioned("west", &[NodeId(5)]).unwrap();
        dir.finish_plan("east").unwrap();
        assert_eq!(dir.decommissioned("east").unwrap(), list);
        assert_eq!(dir.decommissioned("west").unwrap().nodes, [NodeId(5)]);
        dir.write_decommissioned("west", &Denylist::default()).unwrap();
        assert_eq!(dir.decommissioned("west").unwrap().nodes, []);
    }

    #[test]
    fn the_notes_of_format_10_are_read() {
        let home = tempfile::tempdir().unwrap();
        let dir = DataDir::open(home.path(), "east", 1).unwrap();
        fs::write(home.path().join("decommissioned"), "\"east\"\n4\n").unwrap();
        fs::write(home.path().join("drains"), r#"["a"]"#).unwrap();
        assert_eq!(
            dir.decommissioned("east").unwrap(),
            Denylist { version: (0, 0), nodes: vec![NodeId(4)] }
        );
        assert_eq!(dir.drains().unwrap(), ["a"]);
        assert!(dir.decommissioned("west").is_err());
        dir.finish_plan("east").unwrap();
        assert_eq!(dir.decommissioned("west").unwrap(), Denylist::default());
    }
}
