//! `restore --follow` and `restore --promote`.

use std::{
    fs,
    io::{BufRead, BufReader, Lines},
    path::{Path, PathBuf},
    process::{Child, ChildStdout, Command, Stdio},
    thread::sleep,
    time::Duration,
};

use serde_json::{Value, json};
use tally_client::Timestamp;
use tally_lab::Options;
use tally_types::NodeId;

use super::{DENIED, NO, interrupt_restore, layers::rewrite, timestamp};
use crate::{Cluster, eventually, send_once, transfer};

/// `restore --follow`, which is killed when this is dropped.
pub struct Follower(Child, Lines<BufReader<ChildStdout>>);

impl Follower {
    pub fn start(standby: &Cluster, place: &Path) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tallydb"));
        command.args(["restore", "--follow", "--json", "--dir"]).arg(standby.dir.path());
        let mut child = command.arg("--from").arg(place).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        Self(child, lines)
    }

    #[track_caller]
    pub fn reaches(&mut self, backup: Timestamp) {
        let mut moments = self.1.by_ref().map(|it| serde_json::from_str(&it.unwrap()).unwrap());
        assert!(moments.any(|it| timestamp(&it) == backup), "the follower has ended");
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

impl Cluster {
    /// Expects a command to be refused, and returns the moment that it offers, with its whole complaint.
    #[track_caller]
    pub(super) fn offer(&self, line: &str) -> (Timestamp, String) {
        let (code, complaint) = self.run(line).unwrap_err();
        assert_eq!(code, NO, "{complaint}");
        let (_, rest) = complaint.split_once("give --at ").expect(&complaint);
        let digits = rest.split(|it: char| !it.is_ascii_digit()).next().unwrap();
        (Timestamp(digits.parse().unwrap()), complaint)
    }
}

/// A standby that has this backup, and no follower.
pub fn standby_at(place: &Path, backup: Timestamp) -> Cluster {
    let standby = Cluster::empty(1, Options::default());
    Follower::start(&standby, place).reaches(backup);
    standby
}

/// Promotes a standby as after a disaster: it must first refuse, and offer this moment.
#[track_caller]
pub fn promote_at(standby: &Cluster, at: Timestamp, flags: &str) -> Value {
    let (offered, complaint) = standby.offer("restore --promote");
    assert!(offered == at && complaint.contains("send again"), "{complaint}");
    standby.run(format!("restore --promote --at {at} {flags}").trim_end()).unwrap()
}

fn manifest(place: &Path, backup: Timestamp) -> PathBuf {
    place.join(format!("{backup}/manifest.json"))
}

fn pay(source: &Cluster, amount: i64, flags: &[&str], place: &Path) -> Timestamp {
    source.post("/v1/transfers", transfer(&format!("pay-{amount}"), 2, 300, amount)).ok();
    source.back_up(flags, place)
}

fn keys<const N: usize>(cluster: &Cluster, keys: [&str; N]) -> [String; N] {
    keys.map(|key| cluster.connect().get(key).unwrap_or("none".into()))
}

fn first_part(place: &Path, backup: Timestamp) -> PathBuf {
    let files = fs::read_dir(place.join(backup.to_string())).unwrap().map(|it| it.unwrap().path());
    files.filter(|it| it.extension().is_some_and(|it| it == "part")).min().unwrap()
}

#[track_caller]
pub fn refuses(cluster: &Cluster, line: &str, why: &str) {
    let (code, complaint) = cluster.run(line).unwrap_err();
    assert!(code == NO && complaint.contains(why), "{code}: {complaint}");
}

#[test]
fn a_standby_takes_each_layer_and_serves_nothing_until_it_is_promoted() {
    let (source, place) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let (old, place, standby) =
        (source.connect(), place.path(), Cluster::empty(1, Options::default()));
    old.write("first", &["a", "b", "c", "d"].map(|key| (key, Some("1"))));
    let full = source.back_up(&[], place);
    let mut follower = Follower::start(&standby, place);
    follower.reaches(full);
    old.write("second", &[("b", Some("2")), ("c", None), ("d", None)]);
    follower.reaches(pay(&source, 1, &["--incremental"], place));

    standby.lab.kill(NodeId(1)).unwrap();
    standby.lab.start(NodeId(1)).unwrap();
    old.write("third", &[("d", Some("3"))]);
    follower.reaches(pay(&source, 10, &["--incremental"], place));
    send_once(&standby.node(1), "GET", "/v1/accounts/2", "").problem(503, "unavailable");
    let status = eventually(|| standby.run("status").ok());
    assert!(status["standby_lag_seconds"].as_f64() > Some(0.0), "{status}");
    for verb in ["backup --to", "restore --from"] {
        refuses(&standby, &format!("{verb} {}", place.display()), "is a standby");
    }

    let last = pay(&source, 100, &["--incremental"], place);
    let promoted = promote_at(&standby, last, "");
    assert_eq!((timestamp(&promoted), &promoted["final"]), (last, &json!(false)));
    assert!(follower.0.wait().unwrap().success());
    assert_eq!(standby.connect().books(last), old.books(last));
    assert_eq!(keys(&standby, ["a", "b", "c", "d"]), ["1", "2", "none", "3"]);

    pay(&source, 500, &["--incremental"], place);
    refuses(&standby, &format!("restore --follow --from {}", place.display()), "promoted");
    assert_eq!(standby.run("restore --promote").unwrap(), promoted);
    standby.post("/v1/transfers", transfer("new", 2, 300, 2)).ok();
    assert_eq!(standby.balance(300), "113");
}

#[test]
fn a_key_that_was_deleted_with_no_trace_in_any_backup_leaves_the_standby() {
    let retention = Duration::from_secs(2);
    let source = Cluster::empty(1, Options { retention: Some(retention), ..Options::default() });
    let (old, place) = (source.connect(), tempfile::tempdir().unwrap());
    old.write("first", &["a", "b", "c"].map(|key| (key, Some("1"))));
    let standby = standby_at(place.path(), source.back_up(&[], place.path()));
    let (_, deleted) = old.write("second", &[("b", Some("2")), ("c", None)]);
    assert!(matches!(deleted, tally_client::Ending::Committed(_)));
    let after = old.ask(async |client| client.clock().await).latest;
    let read = || old.runtime.block_on(old.client.get(b"c", tally_client::When::At(after)));
    while read().is_ok() {
        sleep(retention / 4);
    }
    promote_at(&standby, source.back_up(&["--incremental"], place.path()), "");
    assert_eq!(keys(&standby, ["a", "b", "c"]), ["1", "2", "none"]);
}

#[test]
fn a_standby_goes_on_from_a_full_backup_once_the_layers_that_it_lacks_are_lost() {
    let (source, place) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let (old, place) = (source.connect(), place.path());
    old.write("first", &[("a", Some("1")), ("b", Some("1"))]);
    let first = pay(&source, 1, &[], place);
    let standby = standby_at(place, first);
    old.write("second", &[("a", None)]);
    let lost = pay(&source, 10, &["--incremental"], place);
    let full = pay(&source, 100, &[], place);
    for backup in [first, lost] {
        fs::remove_dir_all(place.join(backup.to_string())).unwrap();
    }
    Follower::start(&standby, place).reaches(full);
    promote_at(&standby, full, "");
    assert_eq!(standby.connect().books(full), old.books(full));
    assert_eq!(keys(&standby, ["a", "b"]), ["none", "1"]);
}

#[test]
fn a_promotion_passes_over_no_bad_layer_unless_it_is_given_a_moment() {
    let (source, place) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let place = place.path();
    let first = source.back_up(&[], place);
    let standby = standby_at(place, first);
    let good = pay(&source, 1, &["--incremental"], place);
    let bad = pay(&source, 10, &["--incremental"], place);
    pay(&source, 100, &["--incremental"], place);

    let way_out = format!("give --at {good}");
    fs::write(first_part(place, bad), "rotten").unwrap();
    refuses(&standby, "restore --promote", &way_out);
    fs::remove_dir_all(place.join(bad.to_string())).unwrap();
    refuses(&standby, "restore --promote", &way_out);
    refuses(&standby, &format!("restore --promote --at {}", first.previous()), "an earlier moment");
    send_once(&standby.node(1), "GET", "/v1/accounts/2", "").problem(503, "unavailable");

    standby.run(&format!("restore --promote --at {good}")).unwrap();
    assert_eq!(standby.balance(300), "1");
}

#[test]
fn a_standby_takes_no_backup_of_other_books_or_of_a_fork_of_its_own() {
    let [place, of_stranger, of_fork] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let source = Cluster::start(1);
    source.back_up(&[], place.path());
    let fork = Cluster::empty(1, Options::default());
    fork.command(&["restore", "--from"], place.path()).unwrap();
    let last = pay(&source, 1, &["--incremental"], place.path());
    let standby = standby_at(place.path(), last);
    pay(&fork, 10, &[], of_fork.path());
    Cluster::start(1).back_up(&[], of_stranger.path());

    for other in [of_stranger, of_fork] {
        for flag in ["--follow", "--promote"] {
            let line = format!("restore {flag} --from {}", other.path().display());
            refuses(&standby, &line, "other books");
        }
    }
    promote_at(&standby, last, "");
    assert_eq!(standby.balance(300), "1");
}

#[test]
fn only_an_empty_cluster_becomes_a_standby_and_only_a_standby_is_promoted() {
    let (source, place) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let (target, follow) = (Cluster::empty(1, Options::default()), "restore --follow --from");
    let follow = format!("{follow} {}", place.path().display());
    refuses(&target, &follow, "no complete backup");
    source.back_up(&[], place.path());
    refuses(&source, &follow, "not empty");
    for cluster in [&source, &target] {
        refuses(cluster, "restore --promote", "no standby");
    }
    for wrong in ["restore".into(), format!("{follow} --promote"), format!("{follow} --at 1")] {
        assert_eq!(target.run(&wrong).unwrap_err().0, 2, "{wrong}");
    }

    interrupt_restore(&target.connect(), place.path(), None);
    for line in [&follow, "restore --promote"] {
        refuses(&target, line, "part of the way");
    }
    target.command(&["restore", "--from"], place.path()).unwrap();
    refuses(&target, &follow, "not empty");
    refuses(&target, "restore --promote", "no standby");
}

#[test]
fn only_a_promotion_takes_over_tokens_and_none_that_was_revoked_or_is_an_admins() {
    let secure = || Cluster::empty(1, Options { secure: true, ..Options::default() });
    let ([source, standby, restored], place) =
        ([(); 3].map(|()| secure()), tempfile::tempdir().unwrap());
    let create = |cluster: &Cluster, words: &str| {
        cluster.run(&format!("token create {words}")).unwrap()["token"].as_str().unwrap().to_owned()
    };
    source.run("account open 1").unwrap();
    let [revoked, admin, twin] = ["gone --role app", "boss --role admin", "twin --role app"]
        .map(|words| create(&source, words));
    let own_twin = create(&standby, "twin --role app");
    source.back_up(&[], place.path());
    let mut follower = Follower::start(&standby, place.path());
    source.run("token revoke gone").unwrap();
    let till = create(&source, "till --role app --expires 30days");
    let last = source.back_up(&["--incremental"], place.path());
    follower.reaches(last);
    let late = create(&source, "late --role app");
    let works =
        |cluster: &Cluster, token: &str| match cluster.run(&format!("balance 1 --token {token}")) {
            Err((DENIED, _)) => false,
            other => other.map(|_| true).unwrap(),
        };
    assert!(!works(&standby, &till));

    refuses(&standby, &format!("restore --promote --at {last}"), "--take-tokens or --no-tokens");
    let listed = promote_at(&standby, last, "--take-tokens")["tokens"].take();
    let taken = |name: &str| {
        let found = listed.as_array().unwrap().iter().find(|it| it["name"] == name);
        found.map(|it| it["taken_over"] == true)
    };
    let names = ["till", "boss", "twin", "gone", "late"];
    assert_eq!(names.map(taken), [Some(true), Some(false), Some(false), None, None]);
    assert_eq!([till.clone(), own_twin].map(|it| works(&standby, &it)), [true; 2]);
    assert_eq!([revoked, admin, twin, late].map(|it| works(&standby, &it)), [false; 4]);
    let entry_of_till = |cluster: &Cluster| -> Value {
        let tokens = cluster.run("token list").unwrap()["tokens"].take();
        tokens.as_array().unwrap().iter().find(|it| it["name"] == "till").cloned().into()
    };
    assert_eq!(entry_of_till(&standby), entry_of_till(&source));

    standby.run("token revoke till").unwrap();
    standby.run("restore --promote --take-tokens").unwrap();
    restored.command(&["restore", "--from"], place.path()).unwrap();
    assert_eq!([&standby, &restored].map(entry_of_till), [Value::Null, Value::Null]);
}

#[test]
fn a_promotion_takes_tokens_only_from_the_newest_layer_and_unasked_only_from_a_final_one() {
    let secure = || Cluster::empty(1, Options { secure: true, ..Options::default() });
    let (source, place) = (secure(), tempfile::tempdir().unwrap());
    source.run("account open 1").unwrap();
    for name in ["leaked", "till"] {
        source.run(&format!("token create {name} --role app")).unwrap();
    }
    let (place, full) = (place.path(), source.back_up(&[], place.path()));
    let [earlier, declined, bare, planned] = [(); 4].map(|()| secure());
    for standby in [&earlier, &declined, &bare, &planned] {
        Follower::start(standby, place).reaches(full);
    }
    source.run("token revoke leaked").unwrap();
    let last = source.back_up(&["--incremental"], place);
    let has = |standby: &Cluster| {
        let tokens = standby.run("token list").unwrap()["tokens"].take();
        ["leaked", "till"]
            .map(|name| tokens.as_array().unwrap().iter().any(|it| it["name"] == name))
    };

    earlier.run(&format!("restore --promote --at {full} --take-tokens")).unwrap();
    promote_at(&declined, last, "--no-tokens");
    assert_eq!([&earlier, &declined].map(has), [[false, true], [false, false]]);

    rewrite(place, last, |it| drop(it.as_object_mut().unwrap().remove("tokens")));
    promote_at(&bare, last, "--take-tokens");
    source.back_up(&["--final"], place);
    planned.run("restore --promote").unwrap();
    assert_eq!([&bare, &planned].map(has), [[false, false], [false, true]]);
}

#[test]
fn a_standby_that_has_a_successors_layer_opens_as_its_child_with_no_place() {
    let (source, place) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let standby = Cluster::empty(1, Options::default());
    standby.run("upgrade finalize").unwrap();
    source.back_up(&["--final"], place.path());
    let mut follower = Follower::start(&standby, place.path());
    let [successor, restored] = [(); 2].map(|()| Cluster::empty(1, Options::default()));
    successor.command(&["restore", "--from"], place.path()).unwrap();
    let last = pay(&successor, 1, &["--incremental"], place.path());
    follower.reaches(last);
    restored.command(&["restore", "--from"], place.path()).unwrap();

    fs::write(manifest(place.path(), last), "rotten").unwrap();
    assert_eq!(standby.offer("restore --promote").0, last);
    place.close().unwrap();
    assert_eq!(promote_at(&standby, last, "")["final"], false);
    assert_eq!(standby.balance(300), "1");
    let ancestors = |cluster: &Cluster| {
        Vec::from_iter(cluster.connect().ask(async |it| it.history().await).ancestors())
    };
    assert_eq!((ancestors(&standby), ancestors(&standby).len()), (ancestors(&restored), 2));
}

#[test]
fn a_second_promotion_says_the_same_once_the_sources_backups_are_gone() {
    let (source, place) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let standby = standby_at(place.path(), source.back_up(&[], place.path()));
    standby.run("upgrade finalize").unwrap();
    source.back_up(&["--final"], place.path());
    let first = standby.run("restore --promote").unwrap();
    assert_eq!((&first["final"], &first["send_again_after"]), (&json!(true), &Value::Null));

    let full = place.path().join(standby.back_up(&[], place.path()).to_string());
    for folder in fs::read_dir(place.path()).unwrap().map(|it| it.unwrap().path()) {
        if folder != full {
            fs::remove_dir_all(folder).unwrap();
        }
    }
    let second = standby.run("restore --promote").unwrap();
    for field in ["timestamp", "backup", "final", "send_again_after"] {
        assert_eq!(second[field], first[field], "{field}");
    }
}

#[test]
fn no_standby_takes_a_fenced_source_over_its_successor() {
    let [first, place, aside] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let (source, successor) = (Cluster::start(1), Cluster::empty(1, Options::default()));
    source.back_up(&["--final"], first.path());
    successor.command(&["restore", "--from"], first.path()).unwrap();
    let (place, saved) = (place.path(), pay(&successor, 1, &[], place.path()));
    // The source can no more tell whose an unfinished backup is than see one that is set aside.
    let (folder, aside) = (place.join(saved.to_string()), aside.path().join("it"));
    fs::rename(&folder, &aside).unwrap();
    let early = standby_at(place, source.back_up(&[], place));
    fs::rename(&aside, &folder).unwrap();

    refuses(
        &early,
        "restore --promote",
        &format!("backup {saved} there is of a cluster that went on"),
    );
    let late = standby_at(place, saved);
    promote_at(&late, saved, "");
    assert_eq!(late.balance(300), "1");
}
