//! Requests' names and deadlines, and the lines of the log about slow transfers.

use std::process::Command;

use serde_json::json;
use tally_client::grpc;
use tally_server::proto::{CreateTransfersRequest, Transfer, ledger_client::LedgerClient};

use crate::{Cluster, eventually, transfer};

const TRACE_ID: &str = "0123456789abcdef0123456789abcdef";

fn with_two_accounts() -> Cluster {
    let cluster = Cluster::start(1);
    for id in [101, 102] {
        cluster.post("/v1/accounts", json!({"id": id, "allow_negative": true})).ok();
    }
    cluster
}

/// Sends a transfer with these headers, and returns the name that the reply gives the request.
fn name_of(cluster: &Cluster, id: &str, headers: &[(&str, &str)]) -> String {
    let agent = tally_lab::http_client(None).http_status_as_error(false).build().new_agent();
    let request = agent.post(cluster.node(1).url("/v1/transfers"));
    let request =
        headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
    let reply = request.send(transfer(id, 101, 102, 5).to_string()).unwrap();
    reply.headers()["x-request-id"].to_str().unwrap().into()
}

#[test]
fn every_reply_names_its_request() {
    let cluster = Cluster::start(1);
    let traceparent = ("traceparent", &*format!("00-{TRACE_ID}-00000000000000aa-01"));
    assert_eq!(name_of(&cluster, "", &[("x-request-id", "mine"), traceparent]), "mine");
    assert_eq!(name_of(&cluster, "", &[("x-request-id", "two words"), traceparent]), TRACE_ID);
    assert_ne!(name_of(&cluster, "", &[]), name_of(&cluster, "", &[]));
}

#[test]
fn a_slow_transfer_is_logged_with_its_request_and_its_stages() {
    let cluster = with_two_accounts();
    let mut widen = Command::new(env!("CARGO_BIN_EXE_tallydb"));
    widen.args(["lab", "clock", "--uncertainty", "200ms", "--dir"]).arg(cluster.dir.path());
    assert!(widen.output().unwrap().status.success());
    let traceparent = format!("00-{TRACE_ID}-00000000000000aa-01");
    name_of(&cluster, "two\nlines", &[("x-request-id", "mine"), ("traceparent", &traceparent)]);
    let line = |kind| {
        let is_it =
            |line: &&str| line.contains(kind) && line.contains(r#"payer=101 id="two\nlines""#);
        eventually(|| cluster.logs().lines().find(is_it).map(String::from))
    };
    let request = line("slow request");
    assert!(request.contains(&format!(r#"request_id="mine" traceparent="{traceparent}""#)));
    let commit = line("slow commit");
    let ms = |stage: &str| -> f64 {
        let (_, rest) = commit.split_once(&format!(" {stage}_ms=")).unwrap();
        rest.split(' ').next().unwrap().parse().unwrap()
    };
    let stages: f64 = ["lookup", "locks", "replication", "commit_wait"].map(ms).iter().sum();
    assert!(ms("total") > 250.0 && (ms("total") - stages).abs() < 0.01, "{commit}");
}

/// A gRPC library would give up by itself, and so hide what the node does.
fn send_expired(cluster: &Cluster, method: &str, message: impl prost::Message) {
    let mut body = [&[0][..], &(message.encoded_len() as u32).to_be_bytes()].concat();
    body.extend(message.encode_to_vec());
    let agent = tally_lab::http_client(None).build().new_agent();
    let request = agent.post(format!("http://{}/tallydb.v1.Ledger/{method}", cluster.node(1).grpc));
    let request = request.content_type("application/grpc").header("grpc-timeout", "1n");
    assert!(request.send(body).unwrap().headers().contains_key("x-request-id"));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_transfer_is_started_after_its_calls_deadline() {
    let cluster = with_two_accounts();
    let payment =
        |id| serde_json::from_str::<Transfer>(&transfer(id, 101, 102, 5).to_string()).unwrap();
    send_expired(&cluster, "CreateTransfer", payment("alone"));
    for mode in ["independent", "ordered", "atomic"] {
        let batch =
            CreateTransfersRequest { transfers: vec![payment(mode)], mode: Some(mode.into()) };
        send_expired(&cluster, "CreateTransfers", batch);
    }
    let channel = grpc::channel(&cluster.node(1).grpc.to_string(), None).await.unwrap();
    let mut in_time = tonic::Request::new(payment("in time"));
    in_time.set_timeout(std::time::Duration::from_secs(60));
    LedgerClient::new(channel).create_transfer(in_time).await.unwrap();
    assert_eq!(cluster.balance(102), "5");
}
