//! Places that are not mounted, addresses that lead nowhere, and archives that are lost or another's.

use std::{
    cell::Cell,
    fs,
    net::TcpListener,
    path::{Path, PathBuf},
    time::Duration,
};

use serde_json::json;
use tally_backup::{Progress, Repository, Summary};
use tally_lab::Options;
use tokio::sync::Notify;

use super::{
    Blocking,
    standby::{Follower, promote_at, refuses, standby_at},
    timestamp,
};
use crate::{Cluster, eventually, transfer};

/// A directory that can be unmounted, which leaves an empty one.
struct Share(tempfile::TempDir);

impl Share {
    fn new() -> Self {
        let share = Self(tempfile::tempdir().unwrap());
        fs::create_dir(share.path("share")).unwrap();
        share
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn unmount(&self) {
        fs::rename(self.path("share"), self.path("away")).unwrap();
        fs::create_dir(self.path("share")).unwrap();
    }

    fn mount(&self) {
        fs::remove_dir_all(self.path("share")).unwrap();
        fs::rename(self.path("away"), self.path("share")).unwrap();
    }
}

/// Mounts the share again once a follower has twice found its backups gone.
struct Remount<'a>(&'a Share, Cell<u32>);

impl Progress for Remount<'_> {
    fn begin(&self, _: &'static str, _: u64) {}

    fn advance(&self, _: u64, _: u64) {}

    fn note(&self, text: &str) {
        if text.contains("Check that it is mounted") && self.1.replace(self.1.get() + 1) == 1 {
            self.0.mount();
        }
    }
}

fn pay(source: &Cluster, amount: i64) {
    source.post("/v1/transfers", transfer(&format!("pay-{amount}"), 2, 300, amount)).ok();
}

fn restored_balance(place: &Path) -> serde_json::Value {
    let target = Cluster::empty(1, Options::default());
    target.command(&["restore", "--from"], place).unwrap();
    target.balance(300)
}

#[test]
fn a_follower_waits_for_its_share_and_begins_no_other_place() {
    let (source, share) = (Cluster::start(1), Share::new());
    let (place, remount) = (share.path("share/books"), Remount(&share, 0.into()));
    let repository = Repository::open(place.to_str().unwrap()).unwrap();
    let (Blocking { client, runtime }, has_recovered) = (source.connect(), Notify::new());
    let mut is_first = true;
    let saved = |_| {
        if std::mem::take(&mut is_first) {
            share.unmount();
            return pay(&source, 7);
        }
        assert!(!share.path("away").exists(), "it has saved a backup on the mount point");
        has_recovered.notify_one();
    };
    let every = Duration::from_millis(100);
    runtime.block_on(async {
        tokio::select! {
            biased;
            () = has_recovered.notified() => {}
            ended = tally_backup::follow(&client, &repository, every, &remount, saved) => {
                panic!("{ended:?}")
            }
        }
    });
    assert_eq!(restored_balance(&place), "7");
}

/// Has a follower save two layers, and its place then lose the second. Returns the balance that the place restores once the follower
/// has saved a third, which it must not do until it has complained and `mend` has been given the lost folder and its old path.
fn follow_through_a_rollback(mend: impl Fn(&Cluster, &Path, &Path)) -> serde_json::Value {
    struct Complaints<'a>(&'a dyn Fn());

    impl Progress for Complaints<'_> {
        fn begin(&self, _: &'static str, _: u64) {}

        fn advance(&self, _: u64, _: u64) {}

        fn note(&self, text: &str) {
            if text.contains("Check that it is mounted") {
                self.0();
            }
        }
    }

    let (source, top) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let [place, away] = ["place", "away"].map(|it| top.path().join(it));
    source.back_up(&[], &place);
    let repository = Repository::open(place.to_str().unwrap()).unwrap();
    let (Blocking { client, runtime }, has_recovered) = (source.connect(), Notify::new());
    let (lost, mut count) = (Cell::new(None::<PathBuf>), 0);
    let complaints = Complaints(&|| {
        if let Some(folder) = lost.take() {
            mend(&source, &away, &folder);
        }
    });
    let saved = |summary: Summary| {
        count += 1;
        if count == 2 {
            let folder = place.join(summary.backup.to_string());
            fs::rename(&folder, &away).unwrap();
            lost.set(Some(folder));
            pay(&source, 7);
        } else if count > 2 {
            assert_eq!(lost.take(), None, "it has saved a layer on the older copy");
            has_recovered.notify_one();
        }
    };
    let every = Duration::from_millis(100);
    runtime.block_on(async {
        tokio::select! {
            biased;
            () = has_recovered.notified() => {}
            ended = tally_backup::follow(&client, &repository, every, &complaints, saved) => {
                panic!("{ended:?}")
            }
        }
    });
    restored_balance(&place)
}

#[test]
fn a_follower_saves_nothing_on_an_older_copy_of_its_place() {
    let put_back = |_: &Cluster, away: &Path, folder: &Path| fs::rename(away, folder).unwrap();
    assert_eq!(follow_through_a_rollback(put_back), "7");
}

#[test]
fn a_follower_whose_last_layer_is_lost_goes_on_from_a_new_full_backup() {
    let take_full = |source: &Cluster, _: &Path, folder: &Path| {
        source.back_up(&[], folder.parent().unwrap());
    };
    assert_eq!(follow_through_a_rollback(take_full), "7");
}

#[test]
fn no_command_begins_afresh_in_a_place_that_has_become_empty_unless_it_is_told_to() {
    let (source, share) = (Cluster::start(1), Share::new());
    source.run("upgrade finalize").unwrap();
    fs::create_dir(share.path("share/2027")).unwrap();
    std::os::unix::fs::symlink("2027", share.path("share/books")).unwrap();
    source.back_up(&[], &share.path("share/books"));
    share.unmount();
    source.lab.kill(tally_types::NodeId(1)).unwrap();
    source.lab.start(tally_types::NodeId(1)).unwrap();
    pay(&source, 7);
    for place in ["share/books", "share/2027/"].map(|it| share.path(it)) {
        for kind in ["", " --incremental", " --follow", " --final"] {
            let line = format!("backup{kind} --to {}", place.display());
            refuses(&source, &line, "the place now has none");
        }
    }
    assert_eq!(fs::read_dir(share.path("share")).unwrap().count(), 0);
    pay(&source, 10);
    source.back_up(&[], &share.path("share/new"));
    source.back_up(&["--allow-empty-place"], &share.path("share/books"));
    assert_eq!(restored_balance(&share.path("share/books")), "17");
}

#[test]
fn a_switch_works_where_the_advertised_addresses_lead_nowhere() {
    let published = || {
        let closed = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let flags = vec![format!("--grpc-advertise={closed}")];
        Cluster::empty(1, Options { flags, ..Options::default() })
    };
    let (source, standby, place) = (published(), published(), tempfile::tempdir().unwrap());
    source.post("/v1/accounts", json!({"id": 2, "allow_negative": true})).ok();
    source.post("/v1/accounts", json!({"id": 300})).ok();
    let first = source.back_up(&[], place.path());
    Follower::start(&standby, place.path()).reaches(first);
    pay(&source, 7);
    source.back_up(&["--final"], place.path());
    assert_eq!(standby.run("restore --promote").unwrap()["final"], true);
    assert_eq!(standby.balance(300), "7");
}

fn archiving(archive: &Path, after_seconds: u64) -> Options {
    let archive_after = Some(Duration::from_secs(after_seconds));
    Options { archive: Some(archive.display().to_string()), archive_after, ..Options::default() }
}

/// A cluster whose newest backup is a full one, and names files of its archive.
fn archived_source(place: &Path, archive: &Path) -> Cluster {
    let source = Cluster::start(1);
    source.lab.down().unwrap();
    source.lab.up(archiving(archive, 1)).unwrap();
    let back_up = || source.command(&["backup", "--to"], place).ok();
    eventually(|| back_up().filter(|saved| saved["archived_items"] != 0));
    source
}

#[test]
fn a_standby_opens_without_the_archived_files_whose_history_it_has() {
    let top = tempfile::tempdir().unwrap();
    let [place, archive] = ["place", "archive"].map(|it| top.path().join(it));
    let source = archived_source(&place, &archive);
    // Nothing more is archived.
    source.lab.down().unwrap();
    source.lab.up(archiving(&archive, 3600)).unwrap();
    let standby = standby_at(&place, source.back_up(&["--incremental"], &place));
    pay(&source, 7);
    let daily = source.command(&["backup", "--to"], &place).unwrap();
    assert_ne!(daily["archived_items"], 0);
    source.lab.down().unwrap();
    fs::remove_dir_all(archive).unwrap();
    promote_at(&standby, timestamp(&daily), "");
    assert_eq!(standby.balance(300), "7");
}

#[test]
fn a_layer_rests_on_one_archive_wherever_that_is_now() {
    let top = tempfile::tempdir().unwrap();
    let [place, archive, moved, own] =
        ["place", "archive", "moved", "own"].map(|it| top.path().join(it));
    let source = archived_source(&place, &archive);
    source.lab.down().unwrap();
    fs::rename(archive, &moved).unwrap();
    source.lab.up(archiving(&moved, 1)).unwrap();
    pay(&source, 7);
    source.back_up(&["--incremental"], &place);

    let successor = Cluster::empty(1, archiving(&own, 3600));
    let restore = format!("restore --old-archive {} --from", moved.display());
    successor.command(&[&restore], &place).unwrap();
    pay(&successor, 10);
    let layer = format!("backup --incremental --to {}", place.display());
    refuses(&successor, &layer, "A layer rests on one archive");
    successor.back_up(&["--final"], &place);
    assert_eq!(restored_balance(&place), "17");
}
