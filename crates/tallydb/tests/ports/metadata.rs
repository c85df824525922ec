//! Metadata that a reader could not read is refused, and what 0.1.0 stored of it stops no reader.

use std::{collections::BTreeMap, process::Command, time::Duration};

use serde_json::{Value, json};
use tally_client::{
    AccountId, AtomicBatch, Change, Client, Cluster as _, Error, Hold, Leg, Receipt,
    TransactionBuilder, Transfer, TransferId, Via, When,
};
use tally_ledger::{Amendment, keys};
use tally_types::{
    Contents, DataRequest, Failure, Gap, Item, NameHash, Scan, ScanKind, Scanned, Span, Timestamp,
    Transaction,
};
use tokio::runtime::Runtime;

use crate::{Cluster, transfer};

/// Each with a word of its refusal. All but the last two are JSON by the grammar.
fn unreadable() -> Vec<(String, &'static str)> {
    let object = |value: &str| format!(r#"{{"order": 8, "memo": {value}}}"#);
    vec![
        (object(r#""pizza \ud83c""#), "surrogate"),
        (r#"{"\udf55": 1}"#.into(), "surrogate"),
        (r#""\ud83c""#.into(), "surrogate"),
        (object(r#""a\u0000b""#), r"\u0000"),
        (object("1e400"), "number"),
        (object("1e-99999999999999999999"), "number"),
        (object(&"9".repeat(5000)), "number"),
        (object(&("[".repeat(5000) + &"]".repeat(5000))), "deep"),
        (object(r#"1, "memo": 2"#), "twice"),
        (r#"{"order": 8, "memo": "cut"#.into(), "not JSON"),
        ("{\"memo\": \"a\0b\"}".into(), "not JSON"),
    ]
}

fn payment(id: &str, metadata: &str) -> Transfer {
    let legs = [Leg::new(AccountId(2), -1), Leg::new(AccountId(300), 1)];
    Transfer::new(TransferId::new(id).unwrap(), legs).unwrap().with_metadata(metadata).unwrap()
}

fn hold(id: &str, metadata: &str) -> Hold {
    Hold::new(payment(id, metadata), Duration::from_secs(3600)).unwrap()
}

fn batch(id: &str, metadata: &str) -> AtomicBatch {
    AtomicBatch::new(vec![payment(&format!("{id}-first"), ""), payment(id, metadata)]).unwrap()
}

fn connect(cluster: &Cluster) -> (Runtime, Client) {
    let runtime = Runtime::new().unwrap();
    let client = runtime.block_on(Client::connect([cluster.node(1).grpc.to_string()])).unwrap();
    (runtime, client.with_timeout(Duration::from_secs(60)))
}

/// `body` with this text, exactly, as its metadata.
fn with_metadata(mut body: Value, text: &str) -> String {
    body["metadata"] = "here".into();
    body.to_string().replace(r#""here""#, text)
}

#[test]
fn metadata_that_a_reader_could_not_read_is_refused_wherever_it_is_sent() {
    let cluster = Cluster::start(1);
    let (runtime, client) = connect(&cluster);
    let before = cluster.get("/v1/changes").ok()["changes"].take();
    for (text, word) in unreadable() {
        let mut general = TransactionBuilder::default();
        general.write(b"key", Some(b"value")).unwrap();
        general.transfer = Some(payment("a", &text));
        let general = general.finish(b"").unwrap().unwrap();
        let (id, change) = (TransferId::new("a").unwrap(), Change::Metadata(text.clone()));
        let errors = runtime.block_on(async {
            [
                client.transfer(&payment("a", &text)).await.err(),
                client.hold(&hold("a", &text)).await.err(),
                client.transfer_atomically(&batch("a", &text)).await.err(),
                client.commit(&general).await.err(),
                client.change_account(AccountId(2), &id, change).await.err(),
            ]
        });
        for error in errors {
            let Some(Error::Invalid(invalid)) = error else { panic!("{text}: {error:?}") };
            assert!(
                invalid.field.ends_with("metadata") && invalid.problem.contains(word),
                "{invalid}"
            );
        }
        if word == "not JSON" {
            continue;
        }
        let mut held = transfer("a", 2, 300, 1);
        held["expires_in_ms"] = 1000.into();
        let paid = with_metadata(transfer("a", 2, 300, 1), &text);
        let atomic =
            format!(r#"{{"mode": "atomic", "transfers": [{}, {paid}]}}"#, transfer("b", 2, 300, 1));
        for (path, body, field) in [
            ("transfers", paid.clone(), "metadata"),
            ("holds", with_metadata(held, &text), "metadata"),
            ("accounts/2/metadata", with_metadata(json!({"id": "a"}), &text), "metadata"),
            ("transfers/batch", atomic, "transfers[1].metadata"),
        ] {
            assert_eq!(
                cluster.send("POST", &format!("/v1/{path}"), &body).problem(400, "invalid"),
                field
            );
        }
        for mode in ["independent", "ordered"] {
            let body = format!(r#"{{"mode": "{mode}", "transfers": [{paid}]}}"#);
            assert_eq!(
                cluster.send("POST", "/v1/transfers/batch", &body).ok()["results"][0]["field"],
                "metadata"
            );
        }
    }
    assert_eq!(cluster.get("/v1/changes").ok()["changes"], before);
}

/// A cluster that has a transfer, a hold, a batch and a change with each unreadable text, as 0.1.0 committed them, and the
/// transfers' receipts. No node takes such a write now. So they commit with other text, and are restored with their own.
fn with_unreadable_metadata() -> (Cluster, Vec<Receipt>) {
    let source = Cluster::start(1);
    let (runtime, client) = connect(&source);
    let account = runtime.block_on(client.balance(AccountId(2), When::Now)).unwrap().value.unwrap();
    let (mut stored, mut receipts) = (BTreeMap::new(), Vec::new());
    for (number, (text, _)) in unreadable().into_iter().enumerate() {
        let [paid, held, batched] = ["paid", "held", "batched"].map(|it| format!("{it}-{number}"));
        let writes = |text: &str| {
            let (id, change) = (TransferId::new(&paid).unwrap(), Change::Metadata(text.into()));
            [
                payment(&paid, text).transaction(),
                hold(&held, text).transaction(),
                batch(&batched, text).transaction().clone(),
                Amendment::new(&account, id, change).unwrap().transaction(),
            ]
        };
        let commit = |it: Transaction| {
            runtime
                .block_on(client.cluster().call(DataRequest::Commit(it.into()).into(), Via::Route))
        };
        for (unfit, fit) in writes(&text).into_iter().zip(writes("fit")) {
            assert!(matches!(commit(unfit.clone()), Err(Failure::Invalid(_))), "{text}");
            commit(fit).unwrap();
            let claims =
                unfit.ops.iter().filter_map(|op| Some((&op.key, op.action.claimed_memo()?)));
            let records = claims.chain([(&unfit.id, &unfit.memo)]);
            stored.extend(records.map(|(id, memo)| (id.clone(), (memo.clone(), text.clone()))));
        }
        receipts.push(runtime.block_on(client.transfer(&payment(&paid, "fit"))).unwrap());
    }
    let (mut items, at) = runtime.block_on(all_items(&client));
    for item in &mut items {
        match item {
            Item::Record(id, record) if stored.contains_key(id) => {
                record.memo = stored[id].0.clone()
            }
            Item::Version(key, version) if keys::parse_metadata(key).is_some() => {
                let text = stored[version.cause.as_ref().unwrap()].1.as_bytes();
                version.head.row.as_mut().unwrap().value = tally_types::Value::new(text);
            }
            _ => {}
        }
    }
    let cluster = Cluster::empty(1, Default::default());
    let (runtime, client) = connect(&cluster);
    runtime.block_on(restore(&client, &items, at));
    (cluster, receipts)
}

/// All that the ledger has stored, and the moment that it is as of.
async fn all_items(client: &Client) -> (Vec<Item>, Timestamp) {
    let (at, mut items) = (client.clock().await.unwrap().latest, Vec::new());
    let span = Span { end: Span::of_prefix(keys::METADATA_PREFIX).end, ..keys::span() };
    for kind in [ScanKind::Records, ScanKind::Versions].map(|kind| kind(Timestamp::ZERO)) {
        let mut scan = Scan::new(span.clone());
        while let Some(page) = client.next_page(&mut scan, at, kind, Via::Route).await.unwrap() {
            match page {
                Scanned::Records(all) => {
                    items.extend(all.into_iter().map(|it| Item::Record(it.0, it.1)))
                }
                Scanned::Versions(all) => {
                    items.extend(all.into_iter().map(|it| Item::Version(it.0, it.1)))
                }
                other => panic!("{other:?}"),
            }
        }
    }
    items.sort_by(Item::cmp_position);
    (items, at)
}

async fn restore(client: &Client, items: &[Item], backup: Timestamp) {
    let [shut, loading] = [0, 1].map(|layer| Contents::Loading { layer, backup, chain: 1 });
    assert_eq!(client.advance_restore(shut).await, Ok(None));
    assert_eq!(client.advance_restore(loading).await, Ok(None));
    client.load_backup_items(loading, items).await.unwrap();
    let began = items.iter().map(Item::timestamp).min().unwrap();
    let gap =
        Gap { intact_through: backup, resumed: backup.next(), parent: NameHash::of("source") };
    assert_eq!(
        client.finish_restore(Contents::Restored { backup, began }, vec![gap]).await,
        Ok(None)
    );
}

#[test]
fn such_metadata_that_is_stored_already_stops_no_reader_and_no_retry() {
    let (cluster, receipts) = with_unreadable_metadata();
    let (runtime, client) = connect(&cluster);
    for (number, ((text, _), first)) in unreadable().iter().zip(receipts).enumerate() {
        let [paid, held, batched] = ["paid", "held", "batched"].map(|it| format!("{it}-{number}"));
        let (id, change) = (TransferId::new(&paid).unwrap(), Change::Metadata(text.clone()));
        runtime.block_on(async {
            assert_eq!(client.transfer(&payment(&paid, text)).await, Ok(first));
            client.hold(&hold(&held, text)).await.unwrap();
            client.transfer_atomically(&batch(&batched, text)).await.unwrap();
            client.change_account(AccountId(2), &id, change).await.unwrap();
            let (found, _) = client.find_transfer(AccountId(2), &id).await.unwrap().unwrap();
            assert_eq!(found.metadata(), text);
        });
        cluster.post(&format!("/v1/accounts/2/holds/{held}/capture"), json!({})).ok();
        for path in [format!("transfers/{paid}"), format!("holds/{held}"), "metadata".into()] {
            assert!(
                !cluster.get(&format!("/v1/accounts/2/{path}")).ok()["metadata"].is_null(),
                "{text}"
            );
        }
    }
    let retry = with_metadata(transfer("paid-0", 2, 300, 1), &unreadable()[0].0);
    assert_eq!(cluster.send("POST", "/v1/transfers", &retry).ok()["status"], "committed");
    runtime
        .block_on(client.transfer(&payment("good", r#"{"order": 7, "shop": 7, "n": 5e-324}"#)))
        .unwrap();
    runtime.block_on(client.transfer(&payment("prose", "550e8400"))).unwrap();

    // Our own parser is a strict one, and gives null for an answer that it cannot read.
    let count = unreadable().len();
    let changes = cluster.get("/v1/changes").ok()["changes"].take();
    assert_eq!(changes.as_array().unwrap().len(), 6 + 6 * count);
    assert_eq!(changes[4]["metadata"], json!({"order": 8, "memo": "pizza \u{FFFD}"}));
    let entries = cluster.get("/v1/accounts/300/entries?details=true").ok()["entries"].take();
    assert_eq!(entries.as_array().unwrap().len(), 2 + 4 * count);
    assert_eq!(cluster.run("statement 300 --details --limit 100").unwrap()["entries"], entries);
    let mut feed = Command::new(env!("CARGO_BIN_EXE_tallydb"));
    let lines = feed.args(["feed", "--once", "--dir"]).arg(cluster.dir.path()).output().unwrap();
    let lines = serde_json::Deserializer::from_slice(&lines.stdout).into_iter::<Value>();
    assert_eq!(Value::from_iter(lines.map(Result::unwrap)), changes);

    #[cfg(feature = "sql")]
    for kind in ["json", "jsonb"] {
        for metadata in [
            format!("metadata::{kind}"),
            format!("CASE WHEN metadata LIKE '{{%' THEN metadata::{kind} END"),
        ] {
            let search = |table, order| {
                cluster.sql(&format!(
                    "SELECT count(*) FROM {table} WHERE ({metadata}) ->> 'order' = '{order}'"
                ))
            };
            assert_eq!(
                [search("transfers", 7), search("transfers", 8), search("holds", 8)],
                ["1", "21", "7"]
            );
        }
    }
    #[cfg(feature = "sql")]
    {
        let guide = include_str!("../../../../docs/developers/sql.md");
        let search = guide[guide.find("WITH paid").unwrap()..].split(';').next().unwrap();
        runtime.block_on(client.transfer(&payment("rent", "rent"))).unwrap();
        assert_eq!(cluster.sql(search), "7|1");
    }
}

#[test]
fn a_statement_has_the_details_of_a_payroll_with_a_debit_for_each_wage() {
    let cluster = Cluster::start(1);
    let wage = [json!({"account": 1, "amount": -1}), json!({"account": 300, "amount": 1})];
    let legs = Vec::from_iter(wage.iter().cycle().take(4096));
    for (id, length, repeats) in [("short", 100, 2048), ("long", 16_382, 192)] {
        let text = "m".repeat(length);
        let payroll = json!({"id": id, "legs": legs, "reference": id, "metadata": text});
        cluster.post("/v1/transfers", payroll).ok();
        let page = cluster.get("/v1/accounts/1/entries?details=true&limit=10").ok();
        let entries = page["entries"].as_array().unwrap();
        assert!(entries.len() == 2048 && entries.iter().all(|it| it["reference"] == id));
        assert_eq!(entries.iter().take_while(|it| it["metadata"] == text).count(), repeats);
        let legs = |at: usize| entries[at]["legs"].as_array().map_or(0, Vec::len);
        assert_eq!((legs(0), legs(2047)), (4096, 0));
    }
}

#[test]
fn the_retry_of_a_capture_or_an_opening_gets_its_outcome_whatever_its_metadata_and_date() {
    let cluster = Cluster::start(1);
    let mut hold = transfer("card", 2, 300, 100);
    hold["expires_in_ms"] = 600_000.into();
    cluster.post("/v1/holds", hold).ok();
    let capture = "/v1/accounts/2/holds/card/capture";
    for (path, identity, field, unfit, same) in [
        (
            capture,
            r#""id": "a", "amount": 1, "final": false"#,
            "metadata",
            r#""\ud83d""#,
            "timestamp",
        ),
        (
            capture,
            r#""id": "b", "amount": 1, "final": false"#,
            "effective_at",
            "1799000000",
            "timestamp",
        ),
        (capture, r#""final": true"#, "metadata", r#""\ud83d""#, "timestamp"),
        ("/v1/accounts", r#""name": "ann""#, "metadata", r#""\ud83d""#, "id"),
        ("/v1/accounts", r#""id": 77"#, "metadata", r#""\ud83d""#, "id"),
    ] {
        let send_unfit =
            || cluster.send("POST", path, &format!(r#"{{{identity}, "{field}": {unfit}}}"#));
        assert_eq!(send_unfit().problem(400, "invalid"), field);
        let first = cluster.send("POST", path, &format!("{{{identity}}}")).ok();
        assert_eq!(send_unfit().ok()[same], first[same], "{identity}");
    }
}

#[test]
fn a_retry_gets_its_outcome_though_its_metadata_is_too_long() {
    let cluster = Cluster::start(1);
    let (mut hold, mut refund) = (transfer("card", 2, 300, 9), transfer("refund", 300, 2, 1));
    hold["expires_in_ms"] = 600_000.into();
    refund["reverses"] = json!({"payer": 2, "id": "sale"});
    for (path, mut body) in [
        ("/v1/transfers", transfer("sale", 2, 300, 5)),
        ("/v1/transfers", refund),
        ("/v1/holds", hold),
        ("/v1/accounts/2/holds/card/capture", json!({})),
    ] {
        let fit = body.clone();
        body["metadata"] = "x".repeat(70_000).into();
        assert_eq!(cluster.post(path, body.clone()).problem(400, "invalid"), "metadata");
        let first = cluster.post(path, fit).ok();
        assert_eq!(cluster.post(path, body).ok(), first);
    }

    let batch = |metadata: String| {
        let mut transfers = [transfer("one", 2, 300, 1), transfer("two", 2, 300, 1)];
        transfers[1]["metadata"] = metadata.into();
        cluster.post("/v1/transfers/batch", json!({"mode": "atomic", "transfers": transfers}))
    };
    assert_eq!(batch("x".repeat(70_000)).problem(400, "invalid"), "transfers[1].metadata");
    assert_eq!(batch("x".into()).ok(), batch("x".repeat(70_000)).ok());
}
