//! What the command line prints and promises, where it differs from HTTP.

use std::process::Command;

use serde_json::json;

use crate::{Cluster, send_once, transfer};

#[test]
fn a_new_cluster_is_at_its_releases_newest_format_and_has_nothing_to_finalize() {
    let (cluster, newest) = (crate::Cluster::start(3), tally_types::FORMATS.newest);
    for command in ["upgrade status", "upgrade finalize"] {
        let standing = crate::eventually(|| {
            cluster.run(command).ok().filter(|it| it["nodes"][2]["newest_format"] == newest)
        });
        assert!(standing["active_format"] == newest && standing["state"] == "final", "{standing}");
    }
    let refusal = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client =
            tally_client::Client::connect([cluster.node(1).grpc.to_string()]).await.unwrap();
        client.order(tally_types::Order::Finalize(newest + 1), None).await.unwrap_err()
    });
    assert!(refusal.to_string().contains("does not know format"), "{refusal}");
}

#[test]
fn a_statement_shows_any_metadata_as_it_was_sent_on_one_line() {
    let cluster = Cluster::start(1);
    let deep = "[".repeat(100) + &"]".repeat(100);
    let notes =
        [r#""whole \ud83d\ude00""#, "[1.0e99]", "12345678901234567890123", &deep, "[1,\n2]"];
    for (number, note) in notes.iter().enumerate() {
        let plain = transfer(&number.to_string(), 1, 300, 1).to_string();
        let body = format!(r#"{{"metadata":{note},{}"#, &plain[1..]);
        cluster.send("POST", "/v1/transfers", &body).ok();
    }
    let statement = |flags: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tallydb"));
        command.args(["statement", "300", "--details", "--dir"]).arg(cluster.dir.path());
        let output = command.args(flags).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    statement(&[]);
    let json = statement(&["--json"]);
    assert_eq!(json.lines().count(), 1);
    for note in notes {
        assert!(json.contains(&format!(r#""metadata":{}"#, note.replace('\n', " "))), "{json}");
    }
}

#[test]
fn a_node_is_not_drained_in_place_of_another() {
    let cluster = Cluster::start(1);
    assert_eq!(cluster.post("/v1/admin/drain", json!({"node": 2})).problem(400, "invalid"), "node");
    assert!(!send_once(&cluster.node(1), "GET", "/readyz", "").text.contains("draining"));
}

#[test]
fn bad_input_and_a_missing_token_have_their_exit_codes() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("damaged"), b"{\"currency\":\"\xd5SD\"}\n").unwrap();
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let balance = format!("balance 1 --address {}", silent.local_addr().unwrap());
    for (line, code) in [
        ("digest --expect 00 damaged", 3),
        ("digest missing", 2),
        ("balance 1 --dir .", 2),
        (&format!("{balance} --ca damaged"), 6),
        (&format!("{balance} --token secret"), 2),
    ] {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_tallydb"));
        let output = command.args(line.split(' ')).env_clear().current_dir(&dir).output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{line}");
    }
}
