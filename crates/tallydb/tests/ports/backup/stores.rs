//! Places that cannot be read whole.

use std::{fs, os::unix::fs::symlink};

use tally_lab::Options;

use super::NO;
use crate::{Cluster, transfer};

#[test]
fn a_restore_does_not_fall_back_from_a_backup_that_it_cannot_read() {
    let (source, top) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let [place, volume, unmounted] = ["place", "volume", "unmounted"].map(|it| top.path().join(it));
    source.back_up(&[], &place);
    source.post("/v1/transfers", transfer("later", 2, 300, 7)).ok();
    let newest = place.join(source.back_up(&[], &place).to_string());
    fs::rename(&newest, &unmounted).unwrap();
    symlink(&volume, &newest).unwrap();
    symlink("nowhere", place.join("latest")).unwrap();

    let target = Cluster::empty(1, Options::default());
    for (cluster, words) in [(&target, "restore --from"), (&source, "backup --incremental --to")] {
        let (_, complaint) = cluster.command(&[words], &place).unwrap_err();
        assert!(complaint.contains("a link that leads nowhere"), "{complaint}");
    }
    fs::rename(&unmounted, &volume).unwrap();
    target.command(&["restore", "--from"], &place).unwrap();
    assert_eq!(target.balance(300), "7");
}

#[test]
fn a_new_clusters_backup_does_not_hide_one_whose_manifest_is_damaged() {
    let (source, place) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let backup = source.back_up(&[], place.path());
    fs::write(place.path().join(format!("{backup}/manifest.json")), "").unwrap();
    let new = Cluster::empty(1, Options::default());
    let (code, complaint) = new.command(&["backup", "--to"], place.path()).unwrap_err();
    assert!(code == NO && complaint.contains("other books"), "{complaint}");
    source.back_up(&[], place.path());
}
