//! Which work the nodes take on, and for whom.

use std::{cell::Cell, fs, path::Path};

use serde_json::{Value, json};
use tally_backup::{Call, Direction, Job, Progress, Repository};
use tally_client::{
    AccountId, Credentials, Leg, Timestamp, Transfer, TransferId,
    grpc::{
        self,
        proto::{BackupMessage, backups_client::BackupsClient},
    },
};
use tally_lab::Options;
use tally_security::Role;
use tally_types::wire;
use tokio::runtime::Runtime;
use tonic::Code;

use super::{Blocking, files, timestamp};
use crate::{Cluster, transfer};

/// A lab of one node that may use only this place itself.
fn confined_to(place: &Path) -> Cluster {
    let flags = vec![format!("--backup-places={}", place.display())];
    Cluster::empty(1, Options { flags, ..Options::default() })
}

fn workers(done: &Value) -> [bool; 2] {
    ["tasks_by_nodes", "tasks_by_command"].map(|count| done[count] != 0)
}

#[test]
fn nodes_work_only_in_their_backup_places_and_the_command_works_anywhere() {
    let [allowed, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let source = confined_to(allowed.path());
    source.post("/v1/accounts", json!({"id": 7})).ok();
    for (place, by_nodes) in [(allowed.path().join("books"), true), (other.path().into(), false)] {
        let target = confined_to(allowed.path());
        let saved = source.command(&["backup", "--to"], &place).unwrap();
        let restored = target.command(&["restore", "--from"], &place).unwrap();
        assert_eq!([&saved, &restored].map(workers), [[by_nodes, !by_nodes]; 2]);
        assert_eq!(target.balance(7), "0");
    }
}

#[test]
fn only_an_admin_may_have_a_node_restore_and_no_app_may_have_it_do_anything() {
    let cluster = Cluster::empty(1, Options { secure: true, ..Options::default() });
    let (lab, runtime) = (cluster.lab.manifest().unwrap(), Runtime::new().unwrap());
    let security = lab.security.as_ref().unwrap();
    let send = |role, call: &Call| {
        let credentials = Credentials::new(&security.ca, security.tokens[&role].clone()).unwrap();
        let answer = runtime.block_on(async {
            let channel = grpc::channel(&lab.nodes[0].grpc.to_string(), Some(&credentials)).await;
            let message = BackupMessage { payload: wire::encode(call).into() };
            BackupsClient::new(channel.unwrap()).work(message).await
        });
        answer.map_or_else(|status| status.code(), |_| Code::Ok)
    };
    let (place, direction) =
        (cluster.dir.path().display().to_string(), Direction::Restore(Timestamp(1)));
    let restore =
        Call::Enlist(Job { cluster: lab.cluster.clone(), place, archive: None, direction });
    let denied = Code::PermissionDenied;
    for (call, codes) in [
        (restore, [denied, denied, Code::FailedPrecondition]),
        (Call::Loaded { restore: 1, parts: 1 }, [denied, denied, Code::Ok]),
        // That would silence the alert for good.
        (Call::Saved(Timestamp::MAX), [denied, Code::InvalidArgument, Code::InvalidArgument]),
    ] {
        let found = [Role::App, Role::Auditor, Role::Admin].map(|role| send(role, &call));
        assert_eq!(found, codes, "{call:?}");
    }
}

/// Holds a backup up after each part, so that it makes checkpoints however fast the machine is.
struct Brake(Cell<bool>);

impl Progress for Brake {
    fn begin(&self, phase: &'static str, _: u64) {
        assert!(!self.0.replace(phase == "copying history"), "it made no checkpoint");
    }

    fn advance(&self, _: u64, _: u64) {
        std::thread::sleep(std::time::Duration::from_millis(600));
    }
}

/// A cluster with 40 MB of transfers, and a backup of it that was stopped at its first checkpoint.
fn interrupted_backup(place: &Path) -> Cluster {
    let source = Cluster::start(1);
    let old = source.connect();
    let pay = |number: u32| {
        let legs = [Leg::new(AccountId(1), -1), Leg::new(AccountId(300), 1)];
        let transfer = Transfer::new(TransferId::new(&number.to_string()).unwrap(), legs);
        transfer.unwrap().with_metadata("m".repeat(1000)).unwrap()
    };
    Vec::from_iter((0..40_000).map(pay)).chunks(1000).for_each(|batch| drop(old.pay(batch)));

    let (Blocking { client, runtime }, brake) = (&old, Brake(false.into()));
    let repository = Repository::open(place.to_str().unwrap()).unwrap();
    let checkpoint = async {
        while !files(place).iter().any(|file| file.ends_with("checkpoint-000001")) {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
    };
    runtime.block_on(async {
        tokio::select! {
            biased;
            () = checkpoint => {}
            ended = tally_backup::backup(client, &repository, false, &brake) => panic!("{ended:?}"),
        }
    });
    source.post("/v1/transfers", transfer("since", 1, 300, 1)).ok();
    source
}

#[test]
fn a_resumed_backup_is_a_full_one_of_its_own_moment_and_its_restore_splits_first() {
    let place = tempfile::tempdir().unwrap();
    let source = interrupted_backup(place.path());
    let unfinished = files(place.path())[0].parent().unwrap().to_owned();
    let saved = source.command(&["backup", "--to"], place.path()).unwrap();
    assert!(saved["resumed_items"] != 0 && saved["base"].is_null(), "{saved}");
    fs::remove_dir_all(unfinished).unwrap();

    let target = Cluster::empty(1, Options::default());
    let restored = target.command(&["restore", "--from"], place.path()).unwrap();
    assert_eq!((timestamp(&restored), target.balance(300)), (timestamp(&saved), json!("40001")));
    let ranges = target.connect().ask(async |it| it.ranges().await);
    assert!(ranges.len() > 4 && ranges[2..].iter().all(|it| !it.status.route.descriptor.pinned));
}

#[test]
fn a_backup_begins_afresh_if_what_it_would_adopt_is_damaged() {
    let place = tempfile::tempdir().unwrap();
    let source = interrupted_backup(place.path());
    let mut parts = files(place.path());
    parts.retain(|file| file.extension().is_some_and(|it| it == "part"));
    parts.iter().for_each(|part| fs::write(part, "damaged").unwrap());
    let saved = source.command(&["backup", "--to"], place.path()).unwrap();
    assert_eq!(saved["resumed_items"], 0);

    let target = Cluster::empty(1, Options::default());
    target.command(&["restore", "--from"], place.path()).unwrap();
    assert_eq!(target.balance(300), "40001");
}
