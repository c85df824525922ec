//! Layers that hold only what has changed, `--follow`, and a backup's age.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
};

use ring::digest::{SHA256, digest};
use serde_json::{Value, json};
use tally_client::Timestamp;
use tally_lab::Options;
use tally_types::NodeId;

use super::{NO, timestamp};
use crate::{Cluster, eventually, transfer};

#[test]
fn a_layer_has_only_the_users_keys_that_changed() {
    let (source, place) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let (old, place) = (source.connect(), place.path());
    let layer = || {
        let mut rows = Vec::new();
        let layer = source.back_up(&["--incremental"], place);
        rewrite(place, layer, |it| rows.clone_from(it["rows"].as_array().unwrap()));
        rows.iter().map(|part| part["items"].as_u64().unwrap()).sum::<u64>()
    };
    old.write("first", &["a", "b", "c", "d"].map(|key| (key, Some("1"))));
    source.back_up(&[], place);
    assert_eq!(layer(), 0);
    old.write("second", &[("b", Some("2")), ("c", None), ("d", None)]);
    assert_eq!(layer(), 3);
    old.write("third", &[("d", Some("3"))]);
    assert_eq!(layer(), 1);

    let target = Cluster::empty(1, Options::default());
    target.command(&["restore", "--from"], place).unwrap();
    let found = ["a", "b", "c", "d"].map(|key| target.connect().get(key));
    assert_eq!(found, [Some("1"), Some("2"), None, Some("3")].map(|it| it.map(String::from)));
}

/// Changes a backup's manifest, and gives it a checksum to match.
pub fn rewrite(place: &Path, backup: Timestamp, change: impl FnOnce(&mut Value)) {
    let path = place.join(format!("{backup}/manifest.json"));
    let mut envelope: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    change(&mut envelope["backup"]);
    let summed = format!("{}{}", envelope["format"], envelope["backup"]);
    envelope["sha256"] = hex::encode(digest(&SHA256, summed.as_bytes())).into();
    fs::write(path, envelope.to_string()).unwrap();
}

/// Copies of the files of `tallydb dev` share a name. The manifests here are as such a copy would write
/// them: one that lacks this cluster's last transfer, and one that has another.
#[test]
fn a_layer_is_refused_on_the_backup_of_a_namesake_that_has_gone_its_own_way() {
    let (source, place) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let mut shared = Value::Null;
    rewrite(place.path(), source.back_up(&[], place.path()), |it| {
        shared = it["last_write"].clone()
    });
    let own = timestamp(&source.post("/v1/transfers", transfer("own", 2, 300, 1)).ok());
    let mut foreign = shared.clone();
    foreign["timestamp"] = own.next().0.into();

    let base = source.back_up(&[], place.path());
    for last_write in [shared, foreign] {
        rewrite(place.path(), base, |it| it["last_write"] = last_write);
        let refusal = source.command(&["backup", "--incremental", "--to"], place.path());
        let (code, complaint) = refusal.unwrap_err();
        assert!(code == NO && complaint.contains("another history"), "{complaint}");
    }
    // As in format 9.
    rewrite(place.path(), base, |it| drop(it.as_object_mut().unwrap().remove("last_write")));
    source.back_up(&["--incremental"], place.path());
}

#[test]
fn a_follower_outlasts_a_restart_and_the_deletion_of_older_backups() {
    let (source, place) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let mut follower = Command::new(env!("CARGO_BIN_EXE_tallydb"));
    follower.args(["backup", "--follow", "--every=100ms", "--json", "--to"]).arg(place.path());
    follower.arg("--dir").arg(source.dir.path()).stdout(Stdio::piped());
    let mut follower = follower.spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut pay_and_await = |id| {
        let paid = timestamp(&source.post("/v1/transfers", transfer(id, 2, 300, 1)).ok());
        let is_saved = |line: String| timestamp(&serde_json::from_str(&line).unwrap()) >= paid;
        assert!(lines.any(|line| is_saved(line.unwrap())), "the follower has ended");
    };
    pay_and_await("first");
    source.lab.kill(NodeId(1)).unwrap();
    source.lab.start(NodeId(1)).unwrap();
    pay_and_await("second");

    let full = place.path().join(source.back_up(&[], place.path()).to_string());
    for folder in fs::read_dir(place.path()).unwrap().map(|it| it.unwrap().path()) {
        if folder < full {
            fs::remove_dir_all(folder).unwrap();
        }
    }
    pay_and_await("third");
    follower.kill().unwrap();
    follower.wait().unwrap();

    // As if it had been killed within a layer.
    let unfinished = place.path().join(source.get("/v1/clock").ok()["latest"].as_str().unwrap());
    fs::create_dir(&unfinished).unwrap();
    let target = Cluster::empty(1, Options::default());
    target.refuses_restore(place.path(), "unfinished");
    fs::write(unfinished.join("claim-00-follower"), "").unwrap();
    // A saved layer looks the same, if its claim could not be deleted and its manifest is lost.
    let restore = format!("restore --from {}", place.path().display());
    let (at, _) = target.offer(&restore);
    let restored = target.run(&format!("{restore} --at {at}")).unwrap();
    assert_eq!(restored["send_again_after"], at.to_string());
    assert_eq!(target.balance(300), json!("3"));
}

#[test]
fn every_node_knows_the_age_of_the_newest_backup_even_after_a_restart() {
    let (cluster, place) = (Cluster::start(3), tempfile::tempdir().unwrap());
    let age = |node| -> f64 {
        let page = crate::send_once(&cluster.node(node), "GET", "/metrics", "").text;
        let mut lines = page.lines();
        lines
            .find_map(|it| it.strip_prefix("tallydb_backup_age_seconds "))
            .unwrap()
            .parse()
            .unwrap()
    };
    assert_eq!([1, 2, 3].map(age), [f64::INFINITY; 3]);
    cluster.lab.kill(NodeId(3)).unwrap();
    let backup = cluster.back_up(&[], place.path());
    cluster.lab.start(NodeId(3)).unwrap();
    for node in [1, 2, 3] {
        let age = eventually(|| Some(age(node)).filter(|age| age.is_finite()));
        let now = cluster.connect().ask(async |it| it.clock().await).latest;
        assert!(0.0 < age && age < (now - backup).as_secs_f64() + 1.0, "{age}");
    }
}

#[test]
fn a_restored_clusters_backup_has_users_keys_from_the_restored_moment_on() {
    let (source, [old, new]) = (Cluster::start(1), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let restored = source.back_up(&[], old.path());
    let target = Cluster::empty(1, Options::default());
    target.command(&["restore", "--from"], old.path()).unwrap();
    let backup = target.back_up(&[], new.path());
    rewrite(new.path(), backup, |it| assert_eq!(it["rows_since"], restored.0));
}
