//! `tallydb backup` and `tallydb restore`, between real clusters.

mod gaps;
mod histories;
mod layers;
mod nodes;
mod places;
mod standby;
mod stores;
mod tenants;

use std::{
    cell::Cell,
    fs,
    io::Write,
    net::TcpStream,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};

use ring::digest::{SHA256, digest};
use serde_json::{Value, json};
use tally_backup::{Progress, Repository, Target};
use tally_client::{
    Account, AccountId, AtomicBatch, Client, Commit, Ending, Entry, Error, Leg, NewAccount, Reason,
    Receipt, Reference, Status, Timestamp, TransactionBuilder, Transfer, TransferId, When,
};
use tally_lab::Options;
use tally_security::Role;
use tally_types::{COLLECTED_PREFIX, Head, Item, Key, NodeId, Row, Version};
use tokio::{runtime::Runtime, sync::Notify};

use crate::{Cluster, eventually, send_once, transfer};

/// The exit codes of a refusal.
const NO: i32 = 3;
const DENIED: i32 = 6;

impl Cluster {
    /// What a command printed as JSON, or else its exit code and its complaint.
    fn command(&self, words: &[&str], archive: &Path) -> Result<Value, (i32, String)> {
        self.run(&format!("{} {}", words.join(" "), archive.display()))
    }

    #[track_caller]
    fn back_up(&self, flags: &[&str], archive: &Path) -> Timestamp {
        let saved = self.command(&[&["backup"], flags, &["--to"]].concat(), archive).unwrap();
        timestamp(&saved)
    }

    #[track_caller]
    fn refuses_restore(&self, archive: &Path, why: &str) {
        let (code, complaint) = self.command(&["restore", "--from"], archive).unwrap_err();
        assert!(code == NO && complaint.contains(why), "{code}: {complaint}");
    }

    fn connect(&self) -> Blocking {
        let (runtime, lab) = (Runtime::new().unwrap(), self.lab.manifest().unwrap());
        let addresses = lab.nodes.iter().map(|node| node.grpc.to_string());
        Blocking { client: runtime.block_on(Client::connect(addresses)).unwrap(), runtime }
    }
}

fn timestamp(answer: &Value) -> Timestamp {
    Timestamp(answer["timestamp"].as_str().unwrap().parse().unwrap())
}

struct Blocking {
    client: Client,
    runtime: Runtime,
}

impl Blocking {
    /// Asks again until there is an answer.
    fn ask<T>(&self, question: impl AsyncFn(&Client) -> Result<T, Error>) -> T {
        eventually(|| self.runtime.block_on(question(&self.client)).ok())
    }

    /// Every account at one moment, with all its entries.
    fn books(&self, at: Timestamp) -> Vec<(Account, Vec<Entry>)> {
        let accounts = self.ask(async |client| client.accounts(AccountId(0), at, 10_000).await);
        let newest = self.ask(async |it| it.cursor_at(tally_client::Listing::Entries, at).await);
        let entries = |id| {
            let (mut entries, mut cursor) = (Vec::new(), Some(newest));
            while cursor.is_some() {
                let page = self.ask(async |it| it.statement(id, 1000, cursor).await).unwrap();
                entries.extend(page.entries);
                cursor = page.next;
            }
            entries
        };
        accounts.into_iter().map(|account| (account, entries(account.id))).collect()
    }

    fn pay(&self, transfers: &[Transfer]) -> Vec<Receipt> {
        self.ask(async |client| client.transfers(transfers).await.into_iter().collect())
    }

    fn write(&self, id: &str, writes: &[(&str, Option<&str>)]) -> (Commit, Ending) {
        let mut builder = TransactionBuilder::default();
        for (key, value) in writes {
            builder.write(key.as_bytes(), value.map(str::as_bytes)).unwrap();
        }
        let commit = builder.finish(id.as_bytes()).unwrap().unwrap();
        let ending = self.ask(async |client| client.commit(&commit).await);
        (commit, ending)
    }

    fn get(&self, key: &str) -> Option<String> {
        let found = self.ask(async |client| client.get(key.as_bytes(), When::Now).await);
        found.value.map(|value| String::from_utf8(value).unwrap())
    }
}

/// A third of these go to one account, and many are declined.
fn payment(number: u64) -> Transfer {
    let to = if number.is_multiple_of(3) { 300 } else { 1020 + number % 19 };
    let legs = [Leg::new(AccountId(1000 + number % 20), -7), Leg::new(AccountId(to), 7)];
    Transfer::new(TransferId::new(&number.to_string()).unwrap(), legs).unwrap()
}

/// Pays until told to stop, and returns each transfer with its outcome.
fn keep_paying(books: &Blocking, stop: &AtomicBool) -> Vec<(Transfer, Receipt)> {
    let rounds = (0..2000).take_while(|_| !stop.load(Ordering::SeqCst)).flat_map(|round| {
        let transfers: Vec<_> = (round * 50..round * 50 + 50).map(payment).collect();
        let receipts = books.pay(&transfers);
        transfers.into_iter().zip(receipts)
    });
    rounds.collect()
}

#[test]
fn a_backup_taken_under_load_and_faults_restores_to_the_same_books() {
    let (source, archive) = (Cluster::start(3), tempfile::tempdir().unwrap());
    let (old, archive, stop) = (source.connect(), archive.path(), AtomicBool::new(false));
    let account = |id| NewAccount { allow_negative: id % 4 != 0, ..NewAccount::new(AccountId(id)) };
    let accounts: Vec<_> = (1000..1040).map(account).collect();
    old.ask(async |it| {
        it.open_accounts(&accounts).await.into_iter().collect::<Result<Vec<_>, _>>()
    });

    let (paid, full, last) = thread::scope(|scope| {
        let payer = scope.spawn(|| keep_paying(&old, &stop));
        let split =
            |account| drop(source.post("/v1/admin/split", json!({"account": account})).ok());
        split(1010);
        scope.spawn(|| source.lab.kill(NodeId(3)).unwrap());
        let full = source.back_up(&[], archive);
        source.lab.start(NodeId(3)).unwrap();
        eventually(|| source.node(3).is_ready().then_some(()));
        scope.spawn(move || [1005, 1025].map(split));
        source.back_up(&["--incremental"], archive);
        source.lab.pause(NodeId(2)).unwrap();
        let last = source.back_up(&["--incremental"], archive);
        source.lab.resume(NodeId(2)).unwrap();
        stop.store(true, Ordering::SeqCst);
        (payer.join().unwrap(), full, last)
    });

    let target = Cluster::empty(5, Options::default());
    target.post("/v1/admin/split", json!({"account": 1030})).ok();
    let restored = thread::scope(|scope| {
        scope.spawn(|| target.lab.kill(NodeId(2)).unwrap());
        target.command(&["restore", "--from"], archive).unwrap()
    });
    assert_eq!(timestamp(&restored), last);
    let new = target.connect();
    let books = old.books(last);
    assert!(books != old.books(full) && books.len() == 43);
    assert_eq!(new.books(new.ask(async |it| it.clock().await).latest), books);
    assert_eq!(new.books(full), old.books(full));
    assert_eq!(
        new.ask(async |it| it.audit(Some(last)).await),
        old.ask(async |it| it.audit(Some(last)).await)
    );

    // What the backup saw keeps its outcome, and what came after it is new here.
    let (transfers, receipts): (Vec<_>, Vec<_>) = paid.into_iter().unzip();
    for (again, first) in new.pay(&transfers).into_iter().zip(receipts) {
        assert!(if first.timestamp <= last { again == first } else { again.timestamp > last });
    }
    assert!(new.ask(async |it| it.audit(None).await).balanced());
}

/// Each batch leaves one version in each of its accounts, which lists all its transfers. Together those
/// versions are more than a node takes in one message.
#[test]
fn large_atomic_batches_are_restored() {
    let (source, archive) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let (old, archive) = (source.connect(), archive.path());
    let pay = |batch: u32, place: u32| {
        let legs = [(1, -2), (2, 1), (300, 1)].map(|(id, amount)| Leg::new(AccountId(id), amount));
        Transfer::new(TransferId::new(&format!("{batch:064}{place:064}")).unwrap(), legs).unwrap()
    };
    let batches =
        (0..60).map(|batch| AtomicBatch::new((0..200).map(|place| pay(batch, place)).collect()));
    let batches: Vec<_> = batches.map(Result::unwrap).collect();
    let send = |to: &Blocking, batch| to.ask(async |it| it.transfer_atomically(batch).await);
    let receipts: Vec<_> = batches.iter().map(|batch| send(&old, batch)).collect();
    let at = source.back_up(&[], archive);

    let target = Cluster::empty(1, Options::default());
    target.command(&["restore", "--from"], archive).unwrap();
    let new = target.connect();
    assert_eq!(new.books(at), old.books(at));
    assert_eq!(send(&new, &batches[7]), receipts[7]);
    assert_eq!(new.pay(batches[8].transfers()), receipts[8]);
    assert_eq!(target.balance(300), "12000");
}

/// The batches are as large as batches can be, and their ids and references as long.
#[test]
fn references_and_what_is_left_to_reverse_are_restored() {
    let (source, archive) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let (old, archive) = (source.connect(), archive.path());
    let account = |id| NewAccount { allow_negative: true, ..NewAccount::new(AccountId(id)) };
    let accounts: Vec<_> = (4000..8000).map(account).collect();
    old.ask(async |it| {
        it.open_accounts(&accounts).await.into_iter().collect::<Result<Vec<_>, _>>()
    });
    let pay = |name: &str, place: u64, amount: i64| {
        let legs = (4000 + 4 * place..).zip([-amount, -amount, amount, amount]);
        let legs = legs.map(|(account, amount)| Leg::new(AccountId(account), amount));
        let id = format!("{name:64}{place:64}");
        let transfer = Transfer::new(TransferId::new(&id).unwrap(), legs).unwrap();
        let transfer = transfer.with_metadata("m".repeat(524)).unwrap();
        transfer.with_reference(Reference::new(&id).unwrap())
    };
    let refund = |name, place| pay(name, place, -2).reversing(&pay("sale", place, 3)).unwrap();
    let reasons = |to: &Blocking, make: &dyn Fn(u64) -> Transfer| {
        let batch = AtomicBatch::new((0..1000).map(make).collect()).unwrap();
        let receipts = to.ask(async |it| it.transfer_atomically(&batch).await);
        Vec::from_iter(receipts.into_iter().filter_map(|it| match it.status {
            Status::Committed => None,
            Status::Declined { reason, .. } => Some(reason),
        }))
    };
    assert_eq!(reasons(&old, &|place| pay("sale", place, 3)), []);
    assert_eq!(reasons(&old, &|place| refund("refund", place)), []);
    source.back_up(&[], archive);

    let target = Cluster::empty(1, Options::default());
    target.command(&["restore", "--from"], archive).unwrap();
    let new = target.connect();
    assert_eq!(reasons(&new, &|place| refund("again", place)).len(), 1000);
    let taken = pay("sale", 8, 3).reference().unwrap().clone();
    let late = new.pay(&[refund("alone", 7), pay("duplicate", 9, 1).with_reference(taken)]);
    assert!(matches!(late[0].status, Status::Declined { reason: Reason::ExceedsOriginal, .. }));
    assert!(matches!(late[1].status, Status::Declined { reason: Reason::ReferenceTaken, .. }));
}

#[test]
fn holds_states_metadata_and_users_keys_are_restored() {
    let (source, archive) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let (old, archive) = (source.connect(), archive.path());
    let mut hold = transfer("held", 2, 1, 40);
    hold["expires_in_ms"] = 3_600_000.into();
    source.post("/v1/holds", hold).ok();
    let (commit, ending) = old.write("one", &[("kept", Some("old")), ("gone", Some("soon"))]);
    let full = source.back_up(&[], archive);
    source.post("/v1/accounts/300/freeze", json!({"id": "frozen"})).ok();
    source
        .post("/v1/accounts/2/metadata", json!({"id": "named", "metadata": {"name": "Ann"}}))
        .ok();
    old.write("two", &[("kept", Some("new")), ("gone", None)]);
    source.back_up(&["--incremental"], archive);

    let target = Cluster::empty(1, Options::default());
    target.command(&["restore", "--from"], archive).unwrap();
    let new = target.connect();
    assert_eq!(new.ask(async |client| client.commit(&commit).await), ending);
    assert_eq!([new.get("kept"), new.get("gone")], [Some("new".into()), None]);
    let forgotten = new.runtime.block_on(new.client.get(b"gone", When::At(full)));
    assert!(matches!(forgotten, Err(Error::Invalid(_))), "{forgotten:?}");
    assert_eq!(target.get("/v1/accounts/2").ok()["available"], "960");
    assert_eq!(target.get("/v1/accounts/2/metadata").ok()["metadata"]["name"], "Ann");
    let declined = target.post("/v1/transfers", transfer("late", 2, 300, 1)).expect(422);
    assert_eq!(declined["reason"], "account_frozen");
    target.post("/v1/accounts/2/holds/held/capture", json!({})).ok();
    assert_eq!(target.balance(2), "960");

    // The restored cluster has the same history, so its backups can go on top.
    target.back_up(&["--incremental"], archive);
    let (code, complaint) =
        source.command(&["backup", "--incremental", "--to"], archive).unwrap_err();
    assert!(code == NO && complaint.contains("another history"), "{complaint}");
    assert_eq!(fs::read_dir(archive).unwrap().count(), 3);
}

#[test]
fn a_poll_that_was_abandoned_before_a_restore_hides_no_change_after_it() {
    let (source, archive) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let target = Cluster::empty(1, Options::default());
    target.get("/v1/changes").ok();
    let cursor = source.get("/v1/changes").ok()["cursor"].take();
    source.post("/v1/transfers", transfer("late", 2, 300, 1)).ok();
    source.back_up(&[], archive.path());

    let mut poll = TcpStream::connect(target.lab.manifest().unwrap().nodes[0].http).unwrap();
    poll.write_all(b"GET /v1/changes?wait_ms=60000 HTTP/1.1\r\nhost: localhost\r\n\r\n").unwrap();
    thread::sleep(Duration::from_secs(1));
    drop(poll);
    target.command(&["restore", "--from"], archive.path()).unwrap();

    let page = target.get(&format!("/v1/changes?cursor={}", cursor.as_str().unwrap())).ok();
    assert_eq!(page["changes"][0]["id"], "late", "{page}");
}

#[test]
fn any_moment_between_backups_is_restored_with_its_books_its_keys_and_its_feed() {
    let (source, archive) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let (old, archive) = (source.connect(), archive.path());
    let pay = |id: &str| timestamp(&source.post("/v1/transfers", transfer(id, 2, 300, 1)).ok());
    old.write("first", &[("kept", Some("1")), ("changed", Some("1")), ("gone", Some("1"))]);
    let in_the_full = pay("a");
    old.write("second", &[("changed", Some("2"))]);
    source.back_up(&[], archive);
    old.write("third", &[("changed", Some("3")), ("gone", None)]);
    let in_the_layer = pay("b");
    pay("c");
    old.write("fourth", &[("kept", None), ("changed", Some("4")), ("new", Some("4"))]);
    source.post("/v1/accounts", json!({"id": 400})).ok();
    source.back_up(&["--incremental"], archive);
    let last = source.back_up(&["--incremental"], archive);

    let feed = |cluster: &Cluster| cluster.get("/v1/changes").ok()["changes"].take();
    for (at, paid, keys) in [
        (in_the_full.previous(), 0, [Some("1"), Some("1"), Some("1"), None]),
        (in_the_layer, 2, [Some("1"), Some("3"), None, None]),
    ] {
        let target = Cluster::empty(1, Options::default());
        let restore = |at: Timestamp| {
            target.command(&["restore", "--at", &at.to_string(), "--from"], archive)
        };
        let (code, complaint) = restore(last.next()).unwrap_err();
        assert!(code == NO && complaint.contains(&format!("newest is {last}")), "{complaint}");
        assert_eq!(timestamp(&restore(at).unwrap()), at);

        let new = target.connect();
        assert_eq!(new.books(new.ask(async |it| it.clock().await).latest), old.books(at));
        assert_eq!(target.balance(300), paid.to_string());
        let found = ["kept", "changed", "gone", "new"].map(|key| new.get(key));
        assert_eq!(found, keys.map(|value| value.map(String::from)));
        let mut changes = feed(&source).as_array().unwrap().clone();
        changes.retain(|change| timestamp(change) <= at);
        assert_eq!(feed(&target), json!(changes));
        // What came later never happened here, so its id is free.
        let again = target.post("/v1/transfers", transfer("c", 2, 300, 5)).ok();
        assert!(timestamp(&again) > last);
    }
}

#[test]
fn users_keys_are_never_restored_as_of_the_wrong_moment() {
    let retention = Some(Duration::from_secs(4));
    let source = Cluster::empty(1, Options { retention, ..Options::default() });
    let (old, archive) = (source.connect(), tempfile::tempdir().unwrap());
    old.write("first", &[("gone", Some("1")), ("kept", Some("1"))]);
    let before = timestamp(&source.post("/v1/accounts", json!({"id": 7})).ok());
    old.write("second", &[("gone", None)]);
    let after = timestamp(&source.post("/v1/accounts", json!({"id": 8})).ok());
    thread::sleep(Duration::from_secs(5));
    source.back_up(&[], archive.path());

    let restore = |target: &Cluster, at: Timestamp, flags: &[&str]| {
        let at = at.to_string();
        target.command(&[&["restore", "--at", &at], flags, &["--from"]].concat(), archive.path())
    };
    let target = Cluster::empty(1, Options::default());
    let (code, complaint) = restore(&target, before, &[]).unwrap_err();
    assert!(code == NO && complaint.contains("--allow-no-keys"), "{complaint}");
    assert_eq!(restore(&target, before, &["--allow-no-keys"]).unwrap()["has_keys"], false);
    assert_eq!((target.balance(7), target.connect().get("kept")), (json!("0"), None));

    // Nothing wrote to them between this moment and the first at which the backup has them.
    let target = Cluster::empty(1, Options::default());
    restore(&target, after, &[]).unwrap();
    assert_eq!(["kept", "gone"].map(|key| target.connect().get(key)), [Some("1".into()), None]);
}

fn files(archive: &Path) -> Vec<PathBuf> {
    let list = |dir: &Path| fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    list(archive).flat_map(|backup| list(&backup)).collect()
}

#[test]
fn a_damaged_backup_or_a_used_cluster_is_refused_before_anything_changes() {
    let (source, archive) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let (target, archive) = (Cluster::empty(1, Options::default()), archive.path());
    target.refuses_restore(&archive.join("nothing"), "no complete backup");
    let full = source.back_up(&[], archive).to_string();
    source.post("/v1/transfers", transfer("later", 2, 300, 1)).ok();
    source.back_up(&["--incremental"], archive);

    assert_eq!(files(archive).len(), 4);
    for file in files(archive) {
        let whole = fs::read(&file).unwrap();
        let mut flipped = whole.clone();
        flipped[whole.len() / 2] ^= 1;
        for damaged in [&flipped[..], &whole[..whole.len() - 1]] {
            fs::write(&file, damaged).unwrap();
            target.refuses_restore(archive, "damaged");
        }
        fs::remove_file(&file).unwrap();
        target.refuses_restore(archive, "missing");
        fs::write(&file, whole).unwrap();
        assert_eq!(target.post("/v1/audits", json!({})).ok()["accounts"], 0);
    }
    source.refuses_restore(archive, "not empty");
    assert_eq!(source.balance(2), "999");

    target.command(&["restore", "--at", &full, "--from"], archive).unwrap();
    target.refuses_restore(archive, "not empty");
    assert_eq!(target.balance(2), "1000");
}

/// Makes the backups in `archive` say that they are of the cluster `new`, with checksums to match.
fn rename_backups(archive: &Path, old: &Cluster, new: &Cluster) {
    let name = |cluster: &Cluster| cluster.connect().ask(async |it| it.cluster_name().await);
    for path in files(archive).into_iter().filter(|path| path.ends_with("manifest.json")) {
        let text = fs::read_to_string(&path).unwrap().replace(&name(old), &name(new));
        let mut envelope: Value = serde_json::from_str(&text).unwrap();
        let summed = format!("{}{}", envelope["format"], envelope["backup"]);
        envelope["sha256"] = hex::encode(digest(&SHA256, summed.as_bytes())).into();
        fs::write(path, envelope.to_string()).unwrap();
    }
}

/// Only an empty cluster restores, and no two have one name. So the backup is another's, renamed.
#[test]
fn a_backup_is_refused_under_its_own_name_which_no_cluster_that_is_founded_again_has() {
    let (cluster, archive) = (Cluster::empty(1, Options::default()), tempfile::tempdir().unwrap());
    let own = tempfile::tempdir().unwrap();
    cluster.back_up(&[], own.path());
    cluster.refuses_restore(own.path(), "under a new name");

    let source = Cluster::start(1);
    source.back_up(&[], archive.path());
    rename_backups(archive.path(), &source, &cluster);
    cluster.refuses_restore(archive.path(), "under a new name");
    assert_eq!(cluster.post("/v1/audits", json!({})).ok()["accounts"], 0);

    cluster.lab.down().unwrap();
    fs::remove_dir_all(cluster.dir.path().join("data")).unwrap();
    let manifest = cluster.dir.path().join("lab.json");
    let mut settings: Value = serde_json::from_slice(&fs::read(&manifest).unwrap()).unwrap();
    settings["founded"] = false.into();
    fs::write(manifest, settings.to_string()).unwrap();
    cluster.lab.up(Options::default()).unwrap();

    assert_ne!(cluster.lab.manifest().unwrap().cluster, settings["cluster"]);
    assert_eq!(cluster.post("/v1/audits", json!({})).ok()["accounts"], 0);
    cluster.command(&["restore", "--from"], archive.path()).unwrap();
    assert_eq!(cluster.balance(2), "1000");
}

/// Asks for the work to stop after some events: the start of a layer, or the end of a part.
struct Fuse {
    loading: Cell<bool>,
    events: Cell<u64>,
    blown: Notify,
}

impl Progress for Fuse {
    fn begin(&self, phase: &'static str, _: u64) {
        self.loading.set(phase == "loading");
        self.advance(0, 0);
    }

    fn advance(&self, _: u64, _: u64) {
        if self.loading.get() && self.events.replace(self.events.get().saturating_sub(1)) == 1 {
            self.blown.notify_one();
        }
    }
}

#[test]
fn an_interrupted_restore_serves_nothing_until_it_is_run_again() {
    let (source, archive) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let full = source.back_up(&[], archive.path()).to_string();
    source.post("/v1/transfers", transfer("later", 2, 300, 1)).ok();
    source.back_up(&["--incremental"], archive.path());

    let target = Cluster::empty(1, Options::default());
    // The first stop is before any data, and the second between the two layers' parts.
    for events in [1, 2] {
        let Blocking { client, runtime } = target.connect();
        let archive = Repository::open(archive.path().to_str().unwrap()).unwrap();
        let fuse = Fuse { loading: false.into(), events: events.into(), blown: Notify::new() };
        runtime.block_on(async {
            tokio::select! {
                biased;
                () = fuse.blown.notified() => {}
                ended = tally_backup::restore(&client, &archive, Target::default(), &fuse) => panic!("{ended:?}"),
            }
            let client = client.with_timeout(Duration::from_secs(2));
            assert_eq!(client.audit(None).await, Err(Error::Unavailable));
        });
        target.lab.kill(NodeId(1)).unwrap();
        target.lab.start(NodeId(1)).unwrap();
    }
    eventually(|| target.node(1).is_ready().then_some(()));
    send_once(&target.node(1), "GET", "/v1/accounts/2", "").problem(503, "unavailable");
    for other in [&["backup", "--to"][..], &["restore", "--at", &full, "--from"]] {
        let (_, complaint) = target.command(other, archive.path()).unwrap_err();
        assert!(complaint.contains("part of the way"), "{complaint}");
    }

    target.command(&["restore", "--from"], archive.path()).unwrap();
    assert_eq!([1, 2, 300].map(|id| target.balance(id)), ["-1000", "999", "1"]);
}

/// Stops a restore before it loads any data of its first layer.
fn interrupt_restore(target: &Blocking, archive: &Path, at: Option<Timestamp>) {
    let archive = Repository::open(archive.to_str().unwrap()).unwrap();
    let fuse = Fuse { loading: false.into(), events: 1.into(), blown: Notify::new() };
    let moment = Target { at, ..Target::default() };
    target.runtime.block_on(async {
        tokio::select! {
            biased;
            () = fuse.blown.notified() => {}
            ended = tally_backup::restore(&target.client, &archive, moment, &fuse) => panic!("{ended:?}"),
        }
    });
}

#[test]
fn status_fails_and_says_why_until_an_interrupted_restore_is_finished() {
    let (source, archive) = (Cluster::start(1), tempfile::tempdir().unwrap());
    source.back_up(&[], archive.path());
    let target = Cluster::empty(1, Options::default());
    interrupt_restore(&target.connect(), archive.path(), None);
    let mut status = std::process::Command::new(env!("CARGO_BIN_EXE_tallydb"));
    status.args(["status", "--dir"]).arg(target.dir.path());
    let mut run = || {
        let output = status.output().unwrap();
        (output.status.code(), String::from_utf8(output.stdout).unwrap())
    };
    let (code, text) = run();
    assert!(code == Some(NO) && text.contains("A restore is unfinished"), "{code:?}: {text}");

    target.command(&["restore", "--from"], archive.path()).unwrap();
    let (code, text) = run();
    assert!(code == Some(0) && !text.contains("unfinished"), "{code:?}: {text}");
}

#[test]
fn an_interrupted_restore_goes_on_only_with_the_same_backups() {
    let [first, second] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let source = Cluster::start(1);
    source.back_up(&[], first.path());
    source.connect().write("order", &[("order", Some("paid"))]);
    let at = source.back_up(&["--incremental"], first.path());
    source.back_up(&[], second.path());

    let target = Cluster::empty(1, Options::default());
    interrupt_restore(&target.connect(), first.path(), Some(at));
    let restore = |from| target.command(&["restore", "--at", &at.to_string(), "--from"], from);
    let (code, complaint) = restore(second.path()).unwrap_err();
    assert!(code == NO && complaint.contains("from other backups"), "{complaint}");
    send_once(&target.node(1), "GET", "/v1/accounts/2", "").problem(503, "unavailable");

    restore(first.path()).unwrap();
    assert_eq!(
        (target.balance(2), target.connect().get("order")),
        (json!("1000"), Some("paid".into()))
    );
}

#[test]
fn a_cluster_that_differs_from_the_backup_in_a_key_or_an_account_is_never_opened() {
    let (source, archive) = (Cluster::start(1), tempfile::tempdir().unwrap());
    source.connect().write("order", &[("order", Some("paid"))]);
    let at = source.back_up(&[], archive.path());

    let users_key = Key::new(&[COLLECTED_PREFIX, b'k']);
    for stray in [users_key, tally_ledger::keys::account(AccountId(9))] {
        let target = Cluster::empty(1, Options::default());
        let new = target.connect();
        interrupt_restore(&new, archive.path(), None);
        let layer = new.ask(async |it| it.range_contents().await)[0];
        let row = Some(Row::new(tally_types::Value::new(b"USD\0"), 0, 0));
        let items = [Item::Version(stray, Version::new(Head { written: at, row }, 0, None))];
        new.ask(async |it| it.load_backup_items(layer, &items).await);

        let (_, complaint) = target.command(&["restore", "--from"], archive.path()).unwrap_err();
        assert!(complaint.contains("checksum differs"), "{complaint}");
        send_once(&target.node(1), "GET", "/v1/accounts/2", "").problem(503, "unavailable");
    }
}

#[test]
fn layers_taken_during_and_after_a_full_backup_outlive_the_backups_before_it() {
    let [archive, aside] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (source, archive) = (Cluster::start(1), archive.path());
    let pay = |id, amount| drop(source.post("/v1/transfers", transfer(id, 2, 300, amount)).ok());
    let older = source.back_up(&[], archive);
    pay("first", 1);
    let full = source.back_up(&[], archive).to_string();
    // With no manifest, the full backup looks as it does while it is under way.
    let (manifest, hidden) = (archive.join(&full).join("manifest.json"), aside.path().join("it"));
    fs::rename(&manifest, &hidden).unwrap();
    pay("second", 10);
    let during = source.back_up(&["--incremental"], archive);
    fs::rename(&hidden, &manifest).unwrap();
    pay("third", 100);
    let after = source.command(&["backup", "--incremental", "--to"], archive).unwrap();
    assert_eq!(after["base"], full);

    fs::remove_dir_all(archive.join(older.to_string())).unwrap();
    for (at, balance) in [(during, "11"), (timestamp(&after), "111")] {
        let target = Cluster::empty(1, Options::default());
        let restored = target.command(&["restore", "--at", &at.to_string(), "--from"], archive);
        assert_eq!(
            (&restored.unwrap()["base"], target.balance(300)),
            (&json!(full), json!(balance))
        );
    }
}

/// Flips a bit in a backup's first part once that is written, as a bad disk might.
struct Spoiler(PathBuf, std::sync::Once);

impl Progress for Spoiler {
    fn begin(&self, _: &'static str, _: u64) {}

    fn advance(&self, _: u64, _: u64) {
        for folder in fs::read_dir(&self.0).unwrap() {
            let part = folder.unwrap().path().join("00000000.part");
            let Ok(mut bytes) = fs::read(&part) else { continue };
            bytes[0] ^= 1;
            self.1.call_once(|| fs::write(part, bytes).unwrap());
        }
    }
}

#[test]
fn a_backup_whose_file_does_not_read_back_fails() {
    let (source, archive) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let spoiler = Spoiler(archive.path().into(), std::sync::Once::new());
    let Blocking { client, runtime } = &source.connect();
    let repository = Repository::open(archive.path().to_str().unwrap()).unwrap();
    let taken = runtime.block_on(tally_backup::backup(client, &repository, false, &spoiler));
    assert!(spoiler.1.is_completed());
    let complaint = taken.expect_err("it cannot be restored").to_string();
    assert!(complaint.contains("00000000.part"), "{complaint}");
    assert_eq!(fs::read_dir(archive.path()).unwrap().count(), 0);
}

#[test]
fn an_auditor_may_back_up_and_only_an_admin_may_restore() {
    let archive = tempfile::tempdir().unwrap();
    for (verb, flag, denied, allowed) in [
        ("backup", "--to", Role::App, Role::Auditor),
        ("restore", "--from", Role::Auditor, Role::Admin),
    ] {
        let cluster = Cluster::empty(1, Options { secure: true, ..Options::default() });
        let tokens = cluster.lab.manifest().unwrap().security.unwrap().tokens;
        let run = |role| {
            cluster.command(&[verb, "--token", tokens[&role].reveal(), flag], archive.path())
        };
        assert_eq!([Role::App, denied].map(|role| run(role).unwrap_err().0), [DENIED; 2]);
        run(allowed).unwrap();
    }
}

#[test]
fn backups_and_restores_are_logged_by_their_own_names() {
    let (source, archive) = (Cluster::start(1), tempfile::tempdir().unwrap());
    source.back_up(&[], archive.path());
    let target = Cluster::empty(1, Options::default());
    target.command(&["restore", "--from"], archive.path()).unwrap();
    let (source, target) = (source.logs(), target.logs());
    assert!(source.contains("an operator takes a backup") && !source.contains("restore"));
    assert!(target.contains("an operator restores a backup") && !target.contains("takes a backup"));
}
