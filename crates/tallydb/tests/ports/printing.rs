//! What commands print for people is true, whole and only text.

use std::process::Command;

use serde_json::{Value, json};

use crate::{Cluster, transfer};

/// All that a command writes to the terminal.
fn printed(cluster: &Cluster, words: &[&str]) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tallydb"));
    let output = command.args(words).env("TALLYDB_DIR", cluster.dir.path()).output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

fn hold(id: &str, amount: i64) -> Value {
    let mut hold = transfer(id, 1, 300, amount);
    hold["expires_in_ms"] = 3_600_000.into();
    hold
}

#[test]
fn a_list_of_accounts_that_is_cut_says_where_it_goes_on() {
    let cluster = Cluster::start(1);
    cluster.post("/v1/accounts", json!({"id": u64::MAX.to_string()})).ok();
    let whole = cluster.run("account list").unwrap();
    let accounts = whole["balances"].as_array().unwrap();
    for limit in 1..=accounts.len() {
        let next = accounts.get(limit).map(|it| it["account"].as_str().unwrap());
        let page = cluster.run(&format!("account list --limit {limit}")).unwrap();
        assert_eq!(page.get("next"), Some(&json!(next)));
        let text = printed(&cluster, &["account", "list", "--limit", &limit.to_string()]);
        let advised = text.split_once("--from ").and_then(|(_, rest)| rest.split(' ').next());
        assert_eq!(advised, next);
    }
}

#[test]
fn stored_text_can_neither_steer_the_terminal_nor_begin_a_line() {
    let cluster = Cluster::start(1);
    let text = "x\r\u{1b}[2K\u{9b}A\u{202e}\nforged";
    let (id, mut payment) = (format!("hold {text}"), transfer(text, 1, 300, 1));
    (payment["reference"], payment["metadata"]) = (text.into(), text.into());
    cluster.post("/v1/transfers", payment).ok();
    cluster.post("/v1/holds", hold(&id, 1)).ok();
    cluster.post("/v1/accounts/300/metadata", json!({"id": text, "metadata": text})).ok();
    for words in [
        &["statement", "300", "--details"][..],
        &["account", "show", "300"],
        &["transfer", "show", "1", text],
        &["hold", "list", "1"],
        &["hold", "void", "1", &id],
        &["hold", "show", "1", &id],
    ] {
        for flags in [&[][..], &["--json"]] {
            let shown = printed(&cluster, &[words, flags].concat());
            assert!(shown.contains("forged"), "{words:?}: {shown:?}");
            assert!(!shown.contains(['\r', '\u{1b}', '\u{9b}', '\u{202e}']), "{shown:?}");
            assert!(!shown.lines().any(|it| it.trim_start().starts_with("forged")), "{shown:?}");
        }
    }
    assert_eq!(cluster.run("statement 300").unwrap()["entries"][0]["id"], text);
}

#[test]
fn an_account_that_was_opened_later_is_not_said_to_be_missing_now() {
    let cluster = Cluster::start(1);
    let read = cluster.get("/v1/accounts/300").ok();
    let before = read["timestamp"].as_str().unwrap();
    cluster.post("/v1/accounts", json!({"id": 301})).ok();
    for line in ["account show 301 --at", "balance 301 --at"] {
        let said = printed(&cluster, &Vec::from_iter(line.split(' ').chain([before])));
        assert!(said.contains("may have been opened since"), "{line}: {said}");
    }
    let metadata = cluster.get(&format!("/v1/accounts/301/metadata?at={before}"));
    assert!(metadata.text.contains("may have been opened since"), "{}", metadata.text);
}

#[test]
fn a_holds_amounts_are_shown_for_what_they_are() {
    let cluster = Cluster::start(1);
    cluster.post("/v1/holds", hold("order", 60)).ok();
    let refusal = printed(&cluster, &["hold", "capture", "1", "order", "--amount", "69"]);
    assert!(refusal.contains("must be 1 to 60"), "{refusal}");
    let parcel = json!({"id": "parcel", "amount": 20, "final": false});
    cluster.post("/v1/accounts/1/holds/order/capture", parcel).ok();
    cluster.post("/v1/accounts/1/holds/order/void", json!({})).ok();
    let shown = printed(&cluster, &["hold", "show", "1", "order"]);
    assert!(shown.split_once("What was captured:").unwrap().1.contains("-20"), "{shown}");
}
