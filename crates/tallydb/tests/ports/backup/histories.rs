//! A backup is of one history of the books, and a place is for one set of books.

use std::{cell::Cell, fs};

use serde_json::Value;
use tally_backup::{Progress, Repository};
use tally_lab::Options;

use super::{Blocking, NO};
use crate::{Cluster, transfer};

/// Loses the only node's disk, and founds an empty cluster at the same addresses.
fn replace_cluster(cluster: &Cluster, name: Option<&str>) {
    cluster.lab.down().unwrap();
    fs::remove_dir_all(cluster.dir.path().join("data")).unwrap();
    let manifest = cluster.dir.path().join("lab.json");
    let mut settings: Value = serde_json::from_slice(&fs::read(&manifest).unwrap()).unwrap();
    settings["founded"] = false.into();
    if let Some(name) = name {
        settings["cluster"] = name.into();
    }
    fs::write(manifest, settings.to_string()).unwrap();
    cluster.lab.up(Options::default()).unwrap();
}

/// Does something once, when a backup has picked its moment and begins to copy.
struct Meanwhile<F>(Cell<Option<F>>);

impl<F: FnOnce()> Progress for Meanwhile<F> {
    fn begin(&self, _: &'static str, _: u64) {
        if let Some(act) = self.0.take() {
            act();
        }
    }

    fn advance(&self, _: u64, _: u64) {}
}

/// Expects a backup to fail, and to leave nothing, if `act` happens while it is being taken.
fn fails_across(cluster: &Cluster, act: impl FnOnce()) {
    let (Blocking { client, runtime }, place) = (&cluster.connect(), tempfile::tempdir().unwrap());
    let repository = Repository::open(place.path().to_str().unwrap()).unwrap();
    let meanwhile = Meanwhile(Cell::new(Some(act)));
    let taken = runtime.block_on(tally_backup::backup(client, &repository, false, &meanwhile));
    let complaint = taken.expect_err("it is of two histories").to_string();
    assert!(complaint.contains("was replaced, restored or recovered"), "{complaint}");
    assert_eq!(fs::read_dir(place.path()).unwrap().count(), 0);
}

#[test]
fn a_backup_fails_if_its_cluster_is_replaced_meanwhile() {
    for name in [Some("new"), None] {
        let cluster = Cluster::start(1);
        fails_across(&cluster, || replace_cluster(&cluster, name));
    }
}

#[test]
fn a_backup_fails_if_its_cluster_is_replaced_and_restored_meanwhile() {
    let (cluster, older) = (Cluster::start(1), tempfile::tempdir().unwrap());
    cluster.back_up(&[], older.path());
    cluster.post("/v1/transfers", transfer("later", 2, 300, 1)).ok();
    fails_across(&cluster, || {
        replace_cluster(&cluster, Some("new"));
        cluster.command(&["restore", "--from"], older.path()).unwrap();
    });
}

#[test]
fn a_backup_never_becomes_the_newest_in_a_place_that_has_other_books() {
    let [place, fresh] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (other, new) = (Cluster::start(1), Cluster::empty(1, Options::default()));
    Cluster::start(1).back_up(&[], place.path());
    for cluster in [&new, &other] {
        let (code, complaint) = cluster.command(&["backup", "--to"], place.path()).unwrap_err();
        assert!(code == NO && complaint.contains("other books"), "{code}: {complaint}");
    }
    new.back_up(&[], fresh.path());
    new.command(&["restore", "--from"], place.path()).unwrap();
    assert_eq!(new.balance(2), "1000");

    // Neither the same books, nor an empty backup, nor a damaged one is in the way.
    let newest = new.back_up(&[], place.path());
    new.back_up(&[], fresh.path());
    fs::write(place.path().join(newest.to_string()).join("manifest.json"), "damaged").unwrap();
    new.back_up(&[], place.path());
}

#[test]
fn a_backup_fails_if_other_books_take_its_place_meanwhile() {
    let (cluster, other, place) =
        (Cluster::start(1), Cluster::start(1), tempfile::tempdir().unwrap());
    let Blocking { client, runtime } = &cluster.connect();
    let repository = Repository::open(place.path().to_str().unwrap()).unwrap();
    let meanwhile = Meanwhile(Cell::new(Some(|| _ = other.back_up(&[], place.path()))));
    let taken = runtime.block_on(tally_backup::backup(client, &repository, false, &meanwhile));
    let complaint = taken.expect_err("the place has two sets of books").to_string();
    assert!(complaint.contains("other books"), "{complaint}");
}

#[test]
fn a_copy_that_lacks_a_saved_write_hides_no_backup_of_the_real_books() {
    let [place, elsewhere] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (source, place) = (Cluster::start(1), place.path());
    source.back_up(&[], place);
    let [copy, target] = [(); 2].map(|()| Cluster::empty(1, Options::default()));
    copy.command(&["restore", "--from"], place).unwrap();
    source.post("/v1/transfers", transfer("real", 2, 300, 1)).ok();
    let real = source.back_up(&["--incremental"], place);
    for kind in ["backup --to", "backup --incremental --to", "backup --follow --to"] {
        let (code, complaint) = copy.command(&[kind], place).unwrap_err();
        assert!(code == NO && complaint.contains("another history"), "{complaint}");
    }

    // An earlier release would have saved it there.
    let name = copy.back_up(&[], elsewhere.path()).to_string();
    fs::rename(elsewhere.path().join(&name), place.join(&name)).unwrap();
    target.refuses_restore(place, &format!("backups {name} and {real}"));
    target.command(&["restore", "--at", &real.to_string(), "--from"], place).unwrap();
    assert_eq!(target.balance(300), "1");
}
