//! Bug 496: clients are shut out of books that have only a part of an export.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{SystemTime, UNIX_EPOCH},
};

use tally_client::{
    AccountId, Client, Error, Leg, NewAccount, TransactionBuilder, Transfer, TransferId, When,
};
use tally_server::proto::{ledger_client::LedgerClient, stream_request::Call};

use super::*;
use crate::{grpc::pay, stream::Exchange};

const STALE_READ: &str = r#"{"accounts": [2], "max_staleness_ms": 60000}"#;
const REFUSAL: &str = "an import into the books is unfinished";

/// Books that declined a transfer which they would have paid earlier, and would now.
fn with_decline() -> Cluster {
    let cluster = Cluster::start(1);
    cluster.post("/v1/transfers", transfer("declined", 2, 300, 1001)).expect(422);
    cluster.post("/v1/transfers", transfer("more", 1, 2, 1)).ok();
    cluster
}

/// Sends a request until it is refused on account of the import. Any other answer must be one that says to try again.
#[track_caller]
fn is_refused(node: &Node, method: &str, path: &str, body: &str) {
    eventually(|| {
        let answer = send_once(node, method, path, body);
        assert!([429, 503].contains(&answer.status), "{path}: {}", answer.text);
        answer.text.contains(REFUSAL).then(|| answer.problem(503, "unavailable"))
    });
}

fn refuses_http(node: &Node) {
    for (path, body) in [
        ("/v1/transfers", transfer("declined", 2, 300, 1001)),
        ("/v1/holds", hold("order", &[(1, -5), (300, 5)], 60_000)),
        ("/v1/accounts", json!({"id": 2})),
        ("/v1/accounts", json!({"id": 7, "name": "early"})),
        ("/v1/accounts/300/freeze", json!({"id": "early"})),
        ("/v1/periods/close", json!({"id": "january", "through": "2026-01-31"})),
    ] {
        is_refused(node, "POST", path, &body.to_string());
    }
    is_refused(node, "POST", "/v1/audits", "{}");
    is_refused(node, "POST", "/v1/balances", STALE_READ);
    for path in [
        "/v1/accounts/1",
        "/v1/accounts/1/transfers/funding",
        "/v1/accounts/1/entries",
        "/v1/changes",
    ] {
        is_refused(node, "GET", path, "");
    }
}

async fn refuses_grpc_and_routing(node: &Node) {
    let mut ledger = LedgerClient::connect(format!("http://{}", node.grpc)).await.unwrap();
    let status = ledger.create_transfer(pay("declined", 1001, 1001)).await.unwrap_err();
    assert!(status.code() == tonic::Code::Unavailable && status.message().contains(REFUSAL));

    let stream = Exchange::open(node, None).await;
    stream.send(0, [Call::CreateTransfer(pay("declined", 1001, 1001))]);
    let replies = format!("{:?}", stream.hang_up().await);
    assert!(replies.contains(REFUSAL), "{replies}");

    let client = Client::connect([node.grpc.to_string()]).await.unwrap();
    let legs = [Leg::new(AccountId(2), -1001), Leg::new(AccountId(300), 1001)];
    let retry = Transfer::new(TransferId::new("declined").unwrap(), legs).unwrap();
    let mut builder = TransactionBuilder::default();
    builder.write(b"order", Some(b"paid")).unwrap();
    let began = client.beginning().await.unwrap();
    let errors = [
        client.transfer(&retry).await.err(),
        client.open_account(NewAccount::new(AccountId(2))).await.err(),
        client.commit(&builder.finish(b"put").unwrap().unwrap()).await.err(),
        client.balance(AccountId(1), When::Now).await.err(),
        client.any_clock().await.err(),
        client.accounts(AccountId(0), began, 1).await.err(),
        client.salvaging().accounts(AccountId(0), began, 1).await.err(),
    ];
    assert_eq!(errors, [const { Some(Error::Importing) }; 7]);
}

#[test]
fn no_client_gets_in_until_the_import_is_finished_even_after_restarts() {
    let (export, new) = (with_decline().export(), Cluster::empty(3, Options::default()));
    // The nodes have served clients, and found the books empty.
    new.get("/v1/accounts/1").expect(404);
    let stopping = new.stops_in(&export);
    let (part, runtime) = (new.contents(), tokio::runtime::Runtime::new().unwrap());
    (1..=3).for_each(|id| refuses_http(&new.node(id)));
    runtime.block_on(refuses_grpc_and_routing(&new.node(2)));

    (1..=3).for_each(|id| new.lab.kill(NodeId(id)).unwrap());
    thread::scope(|scope| {
        let lab = &new.lab;
        (1..=3).for_each(|id| drop(scope.spawn(move || lab.start(NodeId(id)).unwrap())));
    });
    (1..=3).for_each(|id| refuses_http(&new.node(id)));
    assert_eq!(new.contents(), part);

    new.finishes(&stopping);
    let retry = transfer("declined", 2, 300, 1001).to_string();
    for id in 1..=3 {
        let answer = eventually(|| {
            let answer = send_once(&new.node(id), "POST", "/v1/transfers", &retry);
            assert!(!answer.text.contains(REFUSAL));
            (![429, 503, 504].contains(&answer.status)).then_some(answer)
        });
        assert_eq!(answer.expect(422)["reason"], "insufficient_funds");
    }
    assert_eq!([new.balance(2), new.balance(300)], ["1001", "0"]);
}

#[test]
fn a_backup_of_a_part_of_an_export_is_restored_shut() {
    let (export, new) = (with_decline().export(), Cluster::blank());
    let (stopping, place) = (new.stops_in(&export), tempfile::tempdir().unwrap());
    new.run(&format!("backup --to {}", place.path().display())).unwrap();
    let restored = Cluster::blank();
    let output = restored.output_of(&["restore", "--from", place.path().to_str().unwrap()]);
    let warning = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && warning.contains(REFUSAL), "{output:?}");
    refuses_http(&restored.node(1));
    restored.finishes(&stopping);
    assert_eq!(restored.balance(2), "1001");
}

/// Whichever comes first has the books: a retry that is sent again and again from some moment on, or the import.
#[test]
fn a_client_that_races_with_the_start_of_an_import_either_stops_it_or_waits_for_it() {
    let export = with_decline().export();
    for head_start_ms in [0, 100, 300, 400, 500, 700] {
        let new = Cluster::blank();
        let ((code, printed), retry) = thread::scope(|scope| {
            let import = scope.spawn(|| new.run_on(&["import"], export.as_bytes()));
            thread::sleep(Duration::from_millis(head_start_ms));
            let retry = new.post("/v1/transfers", transfer("declined", 2, 300, 1001)).expect(422);
            (import.join().unwrap(), retry)
        });
        if code == 0 {
            assert_eq!(retry["reason"], "insufficient_funds");
        } else {
            assert!(printed.contains("Nothing was imported"), "{printed}");
            new.get("/v1/accounts/1").expect(404);
        }
    }
}

#[test]
fn operators_are_told_of_an_unfinished_import_and_cannot_fence_it() {
    let (export, new) = (with_decline().export(), Cluster::blank());
    let (stopping, place) = (new.stops_in(&export), tempfile::tempdir().unwrap());
    let fence = ["backup", "--final", "--to", place.path().to_str().unwrap()];
    for words in [&["status"][..], &fence] {
        eventually(|| {
            let output = new.output_of(words);
            assert!(!output.status.success(), "{words:?}");
            let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            (output.status.code() == Some(3) && printed.contains("is unfinished")).then_some(())
        });
    }
    eventually(|| {
        new.output_of(&["range", "verify", "--transactions"]).status.success().then_some(())
    });
    new.printed(&["actions"]);
    new.finishes(&stopping);
    assert_eq!(new.balance(2), "1001");
}

/// Readers that never pause meet the import's start, which no node is told of, and its end.
#[test]
fn readers_see_nothing_of_an_export_or_all_of_it() {
    let old = with_decline();
    // Each waits for the one before, so the books lack the last payment for a while.
    for id in 0..40 {
        let path = format!("/v1/accounts/2/{}", ["freeze", "unfreeze"][id % 2]);
        old.post(&path, json!({"id": format!("change-{id}")})).ok();
    }
    old.post("/v1/transfers", transfer("last", 1, 2, 7)).ok();
    let (export, new) = (old.export(), Cluster::empty(3, Options::default()));
    let ahead = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap() + Duration::from_secs(1);
    let reads: [&(dyn Fn() -> _ + Sync); 3] = [
        &|| send_once(&new.node(1), "GET", "/v1/accounts/2", ""),
        &|| send_once(&new.node(2), "POST", "/v1/balances", STALE_READ),
        &|| {
            send_once(&new.node(3), "GET", &format!("/v1/accounts/2?at={}", ahead().as_nanos()), "")
        },
    ];
    let is_over = AtomicBool::new(false);
    let keep_reading = |place: usize| {
        while !is_over.load(Relaxed) {
            let text = reads[place]().text;
            assert!(
                !text.contains(r#""balance":""#) || text.contains("\"1008\""),
                "{place}: {text}"
            );
            // Once the import is finished, a caller may name a moment within it.
            if place == 2 && text.contains(REFUSAL) {
                break;
            }
        }
    };
    thread::scope(|scope| {
        (0..3).for_each(|place| drop(scope.spawn(move || keep_reading(place))));
        let (code, printed) = new.run_on(&["import"], export.as_bytes());
        thread::sleep(Duration::from_secs(1));
        is_over.store(true, Relaxed);
        assert_eq!(code, 0, "{printed}");
    });
    reads.iter().for_each(|read| eventually(|| read().text.contains("\"1008\"").then_some(())));
}
