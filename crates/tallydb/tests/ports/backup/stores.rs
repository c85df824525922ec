//! Places that cannot be read whole, or that change while they are used.

use std::{cell::Cell, fs, os::unix::fs::symlink, path::PathBuf, time::Duration};

use tally_backup::{Progress, Repository};
use tally_lab::Options;
use tokio::sync::Notify;

use super::{Blocking, NO, interrupt_restore, timestamp};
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

/// Puts a file back once a follower has failed three times for want of it.
struct Remount {
    file: PathBuf,
    away: PathBuf,
    failures: Cell<u32>,
}

impl Progress for Remount {
    fn begin(&self, _: &'static str, _: u64) {}

    fn advance(&self, _: u64, _: u64) {}

    fn note(&self, text: &str) {
        if text.contains("is missing") && self.failures.replace(self.failures.get() + 1) == 2 {
            fs::rename(&self.away, &self.file).unwrap();
        }
    }
}

#[test]
fn a_follower_outlasts_files_that_are_away_for_a_while() {
    let (source, place) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let file = place.path().join(format!("{}/manifest.json", source.back_up(&[], place.path())));
    let remount = Remount { file, away: place.path().join("away"), failures: 0.into() };
    let repository = Repository::open(place.path().to_str().unwrap()).unwrap();
    let (Blocking { client, runtime }, has_recovered) = (source.connect(), Notify::new());
    let saved = |_| match remount.failures.get() {
        0 => fs::rename(&remount.file, &remount.away).unwrap(),
        _ => has_recovered.notify_one(),
    };
    let follow = tally_backup::follow(&client, &repository, Duration::ZERO, &remount, saved);
    runtime.block_on(async {
        tokio::select! {
            () = has_recovered.notified() => {}
            ended = follow => panic!("{ended:?}"),
        }
    });
}

#[test]
fn the_same_command_finishes_a_restore_though_a_newer_backup_has_come() {
    let (source, place) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let first = source.back_up(&[], place.path());
    let [of_newest, of_chosen, of_both] = [None, Some(first), Some(first)].map(|at| {
        let target = Cluster::empty(1, Options::default());
        interrupt_restore(&target.connect(), place.path(), at);
        target
    });
    of_both.command(&["restore --from"], place.path()).unwrap();
    source.back_up(&["--incremental"], place.path());
    assert_eq!(timestamp(&of_newest.command(&["restore --from"], place.path()).unwrap()), first);
    assert_eq!(of_newest.balance(2), "1000");
    of_chosen.refuses_restore(place.path(), &format!("--at {first}"));
}

/// Deletes a backup as soon as another begins to copy.
struct Pruner(PathBuf);

impl Progress for Pruner {
    fn begin(&self, _: &'static str, _: u64) {
        let _ = fs::remove_dir_all(&self.0);
    }

    fn advance(&self, _: u64, _: u64) {}
}

#[test]
fn a_layer_whose_base_is_deleted_while_it_is_taken_fails() {
    let (source, archive) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let pruner = Pruner(archive.path().join(source.back_up(&[], archive.path()).to_string()));
    let Blocking { client, runtime } = &source.connect();
    let repository = Repository::open(archive.path().to_str().unwrap()).unwrap();
    let taken = runtime.block_on(tally_backup::backup(client, &repository, true, &pruner));
    let complaint = taken.expect_err("it cannot be restored").to_string();
    assert!(complaint.contains("is missing"), "{complaint}");
    assert_eq!(fs::read_dir(archive.path()).unwrap().count(), 0);
}
