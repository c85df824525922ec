//! An export is one sealed whole, and goes once into an empty cluster.

use sha2::{Digest, Sha256};
use tally_client::{
    AccountId, Client, GatePass, Leg, NewAccount, Settings, TransactionBuilder, Transfer,
    TransferId, with_retries,
};

use super::{lines::DAY_MS, *};

const ADVICE: &str = "one whole export into an empty cluster";

impl Cluster {
    /// The digest of all that the books have, also if that is a part of an export.
    pub(super) fn contents(&self) -> String {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let settings = Settings { pass: GatePass::Read, ..Settings::default() };
            let client = Client::connect_with(vec![self.node(1).grpc.to_string()], settings);
            let client = client.await.unwrap();
            let digest = || async { client.digest(client.clock().await?.latest).await };
            with_retries(digest).await.unwrap().to_string()
        })
    }

    /// Checks that a file is refused for this `cause`, and changes nothing.
    #[track_caller]
    fn refuses_text(&self, file: &str, cause: &str) {
        let before = self.contents();
        let (code, printed) = self.run_on(&["import"], file.as_bytes());
        assert!(code == 2 && printed.contains(cause), "{cause}, but {printed}\n{file}");
        assert_eq!(self.contents(), before);
    }

    #[track_caller]
    fn refuses_to_export(&self, cause: &str) {
        let output = self.output_of(&["export"]);
        let [printed, complaint] =
            [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        assert!(output.status.code() == Some(2) && complaint.contains(cause), "{complaint}");
        assert!(!printed.contains("\"end\""));
    }

    /// Imports `export` without the opening of account 2, so that it stops at the first payment. Returns that file.
    pub(super) fn stops_in(&self, export: &str) -> String {
        let mut lines = Vec::from_iter(export.lines());
        lines.pop();
        lines.retain(|line| !(line.contains("account_opened") && line.contains("\"2\"")));
        let stopping = sealed(&lines);
        let (code, printed) = self.run_on(&["import"], stopping.as_bytes());
        assert!(code == 2 && printed.contains("stopped at line"), "{printed}");
        stopping
    }

    /// Opens the account that a file [lacks](Self::stops_in), as only an import can, and imports the file again.
    pub(super) fn finishes(&self, stopping: &str) {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let addresses = vec![self.node(1).grpc.to_string()];
            let client = Client::connect(addresses.clone()).await.unwrap();
            let importer = client.connect_to_import(addresses).await.unwrap();
            with_retries(|| importer.open_account(NewAccount::new(AccountId(2)))).await.unwrap();
        });
        self.takes(stopping);
    }

    /// Writes a user's key or deletes it, and pays 5 in the same transaction if it `pays`.
    fn commit_key(&self, id: &str, value: Option<&[u8]>, pays: bool) {
        let mut builder = TransactionBuilder::default();
        builder.write(b"order", value).unwrap();
        let legs = [Leg::new(AccountId(1), -5), Leg::new(AccountId(2), 5)];
        builder.transfer = pays.then(|| Transfer::new(TransferId::new(id).unwrap(), legs).unwrap());
        let commit = builder.finish(id.as_bytes()).unwrap().unwrap();
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client = Client::connect([self.node(1).grpc.to_string()]).await.unwrap();
            with_retries(|| client.commit(&commit)).await.unwrap();
        });
    }
}

fn joined<'a>(lines: impl IntoIterator<Item = &'a &'a str>) -> String {
    lines.into_iter().map(|line| format!("{line}\n")).collect()
}

/// Adds the seal that the manual describes.
fn sealed(lines: &[&str]) -> String {
    let text = joined(lines);
    let hash = hex::encode(Sha256::digest(&text));
    format!("{text}{}\n", json!({"kind": "end", "lines": lines.len(), "sha256": hash}))
}

/// Books in which a retry of the change `id` did nothing, and would now unfreeze an account.
fn frozen_after(id: &str) -> Cluster {
    let cluster = Cluster::start(1);
    cluster.post("/v1/accounts/2/unfreeze", json!({"id": id})).ok();
    cluster.post("/v1/accounts/2/freeze", json!({"id": "fraud"})).ok();
    cluster
}

/// Bug 273.
#[test]
fn a_file_of_other_books_is_refused_unless_it_is_one_whole_export() {
    let (old, new) = (frozen_after("checked"), Cluster::blank());
    let (whole, other) = (old.export(), frozen_after("cleared").export());
    let [lines, others] = [&whole, &other].map(|it| Vec::from_iter(it.lines()));
    let (count, feed) = (lines.len(), old.printed(&["feed", "--once"]));
    assert!(others.len() == count && lines[count - 2].contains("\"record\""));
    let by_hand = "{\"kind\": \"account_opened\", \"account\": 7}\n";

    new.refuses_text("", "is empty");
    for headless in [
        feed.clone(),
        format!("{feed}{}", joined(&lines[count - 2..])),
        format!("{by_hand}{whole}"),
        joined(&lines[1..]),
        joined(&lines[count - 2..count - 1]),
        // As format 11 exported it.
        format!("{}{{\"kind\":\"end\"}}\n", joined(&lines[1..count - 1])),
    ] {
        new.refuses_text(&headless, "no whole export");
    }
    for cut in 1..count {
        new.refuses_text(&joined(&lines[..cut]), "cut short");
        new.refuses_text(&joined(lines[..cut].iter().chain(&lines[cut + 1..])), "is not whole");
        new.refuses_text(&joined(lines[..cut].iter().chain(&others[cut..])), "spliced");
    }
    let mut swapped = lines.clone();
    swapped.swap(1, 2);
    for changed in [
        joined(&swapped),
        whole.replace("1000\"", "1001\""),
        whole[..whole.len() - 9].into(),
        format!("{whole}{by_hand}"),
        format!("{whole}{whole}"),
    ] {
        new.refuses_text(&changed, "is not whole");
    }

    new.takes(&whole);
    new.post("/v1/accounts/2/unfreeze", json!({"id": "checked"})).ok();
    assert_eq!(new.get("/v1/accounts/2").ok()["state"], "frozen");
}

/// Bug 378.
#[test]
fn a_later_export_is_refused_whatever_its_holds_and_a_backups_layer_brings_the_capture() {
    let (old, place) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let place = place.path().display();
    old.post("/v1/holds", hold("order", &[(1, -100), (300, 100)], DAY_MS)).ok();
    let (earlier, new) = (old.export(), old.moved());
    old.run(&format!("backup --to {place}")).unwrap();
    old.post("/v1/accounts/1/holds/order/capture", json!({})).ok();

    new.refuses_text(&old.export(), ADVICE);
    new.post("/v1/accounts/1/holds/order/adjust", json!({"id": "end", "expires_in_ms": 1})).ok();
    eventually(|| {
        (new.get("/v1/accounts/1/holds/order").ok()["status"] == "expired").then_some(())
    });
    new.refuses_text(&old.export(), ADVICE);
    let before = new.export();
    new.takes(&earlier);
    assert_eq!(new.export(), before);

    let restored = Cluster::blank();
    old.run(&format!("backup --to {place} --incremental")).unwrap();
    restored.run(&format!("restore --from {place}")).unwrap();
    assert_eq!([restored.balance(300), old.moved().balance(300)], ["100", "100"]);
    restored.refuses_text(&old.export(), ADVICE);
}

#[test]
fn a_cluster_is_empty_only_if_no_client_has_left_anything_there() {
    let export = Cluster::start(1).export();
    let uses: [fn(&Cluster); 3] = [
        |it| drop(it.post("/v1/accounts", json!({"id": 77})).ok()),
        |it| drop(it.post("/v1/transfers", transfer("early", 8, 9, 1)).expect(422)),
        |it| it.commit_key("put", Some(b"paid"), false),
    ];
    for write in uses {
        let new = Cluster::blank();
        write(&new);
        new.refuses_text(&export, ADVICE);
    }
    // Neither an operator's work nor an export counts.
    let new = Cluster::blank();
    new.post("/v1/admin/split", json!({"account": 2})).ok();
    assert_eq!(new.export().lines().count(), 2);
    new.takes(&export);
}

#[test]
fn books_with_users_keys_are_not_exported_even_if_only_their_outcomes_are_left() {
    for pays in [false, true] {
        let cluster = Cluster::start(1);
        for (id, value) in [("put", Some(&b"paid"[..])), ("delete", None)] {
            cluster.commit_key(id, value, pays);
            cluster.refuses_to_export("tallydb backup");
        }
    }
}

#[test]
fn an_import_that_has_stopped_lets_in_only_its_own_export() {
    let (whole, new) = (frozen_after("checked").export(), Cluster::blank());
    let stopping = new.stops_in(&whole);

    new.refuses_to_export("unfinished");
    new.refuses_text(&whole, "another export");
    let by_hand = "{\"kind\": \"account_opened\", \"account\": 7}";
    new.refuses_text(by_hand, "a part of an export");

    new.finishes(&stopping);
    assert_eq!(new.balance(2), "1000");
    new.takes(by_hand);
    assert!(new.export().contains("\"record\""));
}

#[test]
fn a_pipe_can_be_run_again_and_fails_if_its_export_does() {
    let (old, new) = (frozen_after("checked"), Cluster::blank());
    let pipe = || {
        let mut shell = Command::new("sh");
        shell.args(["-c", r#""$0" export --dir "$1" | "$0" import --dir "$2" -"#]);
        shell.arg(env!("CARGO_BIN_EXE_tallydb")).args([old.dir.path(), new.dir.path()]);
        shell.output().unwrap().status.code().unwrap()
    };
    assert_eq!([pipe(), pipe()], [0, 0]);
    old.commit_key("put", Some(b"paid"), false);
    assert_eq!(pipe(), 2);
}

#[test]
fn of_imports_that_run_at_once_only_those_of_one_export_get_in() {
    let (olds, new) = ([varied_ledger(), varied_ledger()], Cluster::blank());
    olds[1].post("/v1/transfers", transfer("more", 11, 12, 1)).ok();
    let exports = olds.each_ref().map(Cluster::export);
    let runs = thread::scope(|scope| {
        let import = |which: usize| new.run_on(&["import"], exports[which].as_bytes());
        [0, 1, 0, 1].map(|which| scope.spawn(move || import(which))).map(|it| it.join().unwrap())
    });
    let codes = runs.each_ref().map(|it| it.0);
    assert!([[0, 2, 0, 2], [2, 0, 2, 0]].contains(&codes), "{runs:?}");
    assert_eq!(books(&new), books(&olds[usize::from(codes[0] != 0)]));
}
