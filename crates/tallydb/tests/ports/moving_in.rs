//! `tallydb export` and `tallydb import`, and the digest of history.

mod exports;
mod lines;
mod lives;
mod retries;
mod shut_out;

use std::process::Output;

use super::*;

impl Cluster {
    pub fn output_of(&self, words: &[&str]) -> Output {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tallydb"));
        command.args(words).env("TALLYDB_DIR", self.dir.path()).output().unwrap()
    }

    fn blank() -> Self {
        Self::empty(1, Options::default())
    }

    #[track_caller]
    pub(crate) fn printed(&self, words: &[&str]) -> String {
        let output = self.output_of(words);
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    fn export(&self) -> String {
        self.printed(&["export"])
    }

    #[track_caller]
    fn takes(&self, file: &str) {
        let (code, printed) = self.run_on(&["import"], file.as_bytes());
        assert_eq!(code, 0, "{printed}");
    }

    /// A new cluster that has imported this one's export.
    #[track_caller]
    pub(crate) fn moved(&self) -> Self {
        let new = Self::blank();
        new.takes(&self.export());
        new
    }

    /// Runs a command on a file with this text. Returns its exit code, and all that it printed.
    pub(crate) fn run_on(&self, words: &[&str], text: &[u8]) -> (i32, String) {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        let output = self.output_of(&[words, &[file.path().to_str().unwrap()]].concat());
        let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        (output.status.code().unwrap(), printed)
    }
}

fn hold(id: &str, legs: &[(u64, i64)], lasts_ms: u64) -> Value {
    let legs = legs.iter().map(|(account, amount)| json!({"account": account, "amount": amount}));
    json!({"id": id, "legs": Vec::from_iter(legs), "expires_in_ms": lasts_ms})
}

/// Has every kind of change, and spends money that only an expiry or a final capture has given back.
fn varied_ledger() -> Cluster {
    let cluster = Cluster::start(1);
    let post = |path: &str, body| cluster.post(&format!("/v1/{path}"), body).ok();
    post("accounts", json!({"id": 11, "allow_negative": true}));
    post("accounts", json!({"id": 12, "name": "alice", "metadata": {"tier": 1}}));
    post("accounts/batch", json!({"accounts": [{"id": 13}, {"id": 14}, {"id": 15}]}));
    let wages = (0..30).map(|i| transfer(&format!("wage-{i}"), 11, 12 + i % 3, 10));
    post("transfers/batch", json!({"mode": "ordered", "transfers": Vec::from_iter(wages)}));
    post("holds", hold("lapses", &[(12, -100), (15, 100)], 1));
    post("holds", hold("shared", &[(12, -10), (13, -100), (15, 110)], 600_000));
    post("accounts/12/holds/shared/capture", transfer("share", 12, 15, 10));
    let mut sale = transfer("sale", 13, 15, 100);
    (sale["reference"], sale["metadata"]) = ("order".into(), json!({"note": "é"}));
    post("transfers", sale);
    let mut refund = transfer("refund", 15, 13, 40);
    refund["reverses"] = json!({"payer": 13, "id": "sale"});
    post("transfers", refund);
    for id in ["tipped", "voided", "open", "part"] {
        post("holds", hold(id, &[(12, -10), (15, 10)], 600_000));
    }
    post("accounts/12/holds/tipped/capture", json!({"amount": 12, "over": true}));
    post("accounts/12/holds/voided/void", json!({}));
    post("accounts/12/holds/part/adjust", transfer("more", 12, 15, 20));
    post("accounts/12/holds/part/capture", json!({"id": "first", "amount": 15, "final": false}));
    post("accounts/13/credit_limit", json!({"id": "limit", "credit_limit": 5}));
    post("transfers", transfer("overdraft", 13, 15, 45));
    let mut dated = transfer("dated", 11, 13, 9);
    dated["effective_at"] = "2026-01-01".into();
    post("transfers", dated);
    post("periods/close", json!({"id": "january", "through": "2026-01-31"}));
    post("holds", hold("lowered", &[(13, -9), (15, 9)], 7 * 24 * 3_600_000));
    post("accounts/13/freeze", json!({"id": "freeze"}));
    post("accounts/13/holds/lowered/adjust", transfer("less", 13, 15, 4));
    post("accounts/14/close", json!({"id": "goodbye", "sweep_to": 11}));
    cluster
}

/// Each account and its statement, without the timestamps.
fn books(cluster: &Cluster) -> Vec<Value> {
    let of_account = |id| {
        let mut account = cluster.get(&format!("/v1/accounts/{id}?details=true")).ok();
        let statement =
            cluster.get(&format!("/v1/accounts/{id}/entries?details=true&limit=99")).ok();
        let entries = statement["entries"].as_array().unwrap().iter();
        let fields = ["payer", "id", "amount", "balance", "metadata", "reference"];
        account["timestamp"] = entries.map(|entry| json!(fields.map(|it| &entry[it]))).collect();
        account
    };
    (11..=15).map(of_account).collect()
}

#[test]
fn an_export_is_imported_whole_however_often_and_however_it_was_saved() {
    let (old, new) = (varied_ledger(), Cluster::blank());
    let export = old.export();
    let as_windows_saves_it = format!("\u{feff}{}\r\n", export.replace('\n', "\r\n"));
    for text in [&as_windows_saves_it, export.trim_end(), &export.replace('\n', " \n\n")] {
        new.takes(text);
    }
    assert_eq!(books(&new), books(&old));
    let [was, is] = [&old, &new].map(|it| it.get("/v1/transfers?reference=order").ok());
    assert_eq!(is["effective_at"], was["timestamp"]);
    for id in ["open", "part"] {
        let [was, is] = [&old, &new].map(|it| it.get(&format!("/v1/accounts/12/holds/{id}")).ok());
        let [was, is] =
            [was, is].map(|it| it["expires_at"].as_str().unwrap().parse::<u64>().unwrap());
        assert!(was.abs_diff(is) < 150_000_000_000, "{id} expires at {is}, and not {was}");
    }
}

#[test]
fn a_bad_line_is_named_and_uses_up_no_id() {
    let cluster = Cluster::start(1);
    let open =
        |id: u64| json!({"kind": "account_opened", "account": id, "allow_negative": id == 11});
    let pay = |id: &str, to| {
        let mut line = transfer(id, 11, to, 5);
        line["kind"] = "transfer".into();
        line
    };
    let import = |lines: &[Value]| {
        cluster.run_on(
            &["import"],
            lines.iter().map(|it| format!("{it}\n")).collect::<String>().as_bytes(),
        )
    };
    let mut lines = vec![open(11), open(12), pay("a", 12), pay("b", 13), pay("c", 12)];
    lines.extend([
        json!({"kind": "transfer", "id": "d", "legs": [{"account": 11, "amount": 1.5}]}),
        json!([]),
    ]);
    let (code, printed) = import(&lines);
    assert!(
        code == 2 && printed.contains("line 6: legs[0].amount") && printed.contains("line 7"),
        "{printed}"
    );
    cluster.get("/v1/accounts/11").problem(404, "not_found");

    lines.truncate(5);
    for last in [5, 4] {
        let (code, printed) = import(&lines[..last]);
        assert!(
            code == 2 && printed.contains("line 4") && printed.contains("unknown_account"),
            "{printed}"
        );
        assert_eq!(cluster.balance(12), "5");
    }
    lines.insert(0, open(13));
    assert_eq!(import(&lines).0, 0);
    assert_eq!([12, 13].map(|it| cluster.balance(it)), ["10", "5"]);
}

#[test]
fn an_audits_digest_is_that_of_the_feed_and_of_no_other_history() {
    let cluster = varied_ledger();
    cluster.post("/v1/admin/split", json!({"account": 13})).ok();
    assert_eq!(cluster.post("/v1/audits", json!({})).ok().get("digest"), None);
    let audit = cluster.post("/v1/audits", json!({"digest": true})).ok();
    let (at, digest) = (audit["timestamp"].as_str().unwrap(), audit["digest"].as_str().unwrap());
    cluster.post("/v1/transfers", transfer("later", 11, 12, 1)).ok();
    assert_ne!(cluster.run("audit --digest").unwrap()["digest"], digest);
    assert_eq!(cluster.run(&format!("audit --digest --at {at}")).unwrap()["digest"], digest);

    let shown = cluster.output_of(&["audit", "--digest", "--at", at]).stdout;
    assert!(String::from_utf8(shown).unwrap().contains(digest));

    let feed = String::from_utf8(cluster.output_of(&["feed", "--through", at]).stdout).unwrap();
    let check = |text: &str| cluster.run_on(&["digest", "--expect", digest], text.as_bytes()).0;
    assert_eq!(check(&feed), 0);
    assert_eq!(check(&Vec::from_iter(feed.lines().rev()).join("\r\n")), 0);
    let (first, rest) = feed.split_once('\n').unwrap();
    for forged in [rest, &format!("{first}\n{feed}"), &feed.replace("\"45\"", "\"44\"")] {
        assert_eq!(check(forged), 3);
    }
}

#[test]
fn a_line_that_is_added_until_its_hash_wraps_does_not_pass_the_digest() {
    let cluster = Cluster::start(1);
    let (_, digest) = cluster.run_on(&["digest"], b"{}\n");
    let forged = format!("{{}}\n{}", "{\"forged\":1}\n".repeat(1 << 16));
    assert_eq!(cluster.run_on(&["digest", "--expect", digest.trim()], forged.as_bytes()).0, 3);
}

#[test]
fn a_capture_that_takes_nothing_from_its_payer_is_imported_as_it_was() {
    let old = varied_ledger();
    old.post("/v1/holds", hold("split", &[(11, -10), (12, -10), (15, 20)], 600_000)).ok();
    for (id, amount, is_final) in [("some", 3, false), ("more", 9, true)] {
        let mut capture = transfer(id, 12, 15, amount);
        (capture["final"], capture["over"]) = (is_final.into(), is_final.into());
        let answer = old.post("/v1/accounts/11/holds/split/capture", capture).ok();
        assert_eq!(answer["status"], "captured");
    }
    let new = old.moved();
    assert_eq!(books(&new), books(&old));
}

#[test]
fn a_short_hold_that_was_lowered_during_a_freeze_keeps_its_expiry() {
    let old = varied_ledger();
    old.post("/v1/holds", hold("short", &[(11, -9), (15, 9)], 3_600_000)).ok();
    old.post("/v1/accounts/15/freeze", json!({"id": "freeze"})).ok();
    old.post("/v1/accounts/11/holds/short/adjust", transfer("less", 11, 15, 4)).ok();
    let new = old.moved();
    let [was, is] = [&old, &new].map(|it| {
        let hold = it.get("/v1/accounts/11/holds/short").ok();
        hold["expires_at"].as_str().unwrap().parse::<u64>().unwrap()
    });
    assert!(was.abs_diff(is) < 150_000_000_000, "it expires at {is}, and not {was}");
}
