//! History that has moved to the archive: the same answers, or a clear error.

use std::{fs, path::PathBuf, time::Duration};

use serde_json::{Value, json};
use tally_lab::{ArchiveOutage, Options};
use tally_types::NodeId;

use crate::{
    Cluster, eventually, send_once,
    tags::{ids, tagged},
    transfer,
};

const TRANSFERS: u64 = 600;

/// A method, a path and a body.
type Question = (&'static str, String, String);

/// Some are declined, and some have metadata or a reference.
fn payment(number: u64) -> Value {
    let (from, amount) = if number % 7 == 3 { (300, 1 << 40) } else { (1, number as i64 + 1) };
    let mut payment = transfer(&format!("pay-{number}"), from, 100 + number % 40, amount);
    match number % 10 {
        0 => payment["metadata"] = json!(format!("order {number}")),
        1 => payment["reference"] = json!(format!("ref-{number}")),
        _ => {}
    }
    payment
}

impl Cluster {
    /// Returns the cluster, and the moment halfway through its history.
    fn with_history() -> (Self, String) {
        let cluster = Self::start(3);
        let accounts = Vec::from_iter((100..140).map(|id| json!({"id": id})));
        cluster.post("/v1/accounts/batch", json!({"accounts": accounts})).ok();
        cluster.post("/v1/admin/split", json!({"account": 120})).ok();
        let pay = |number| cluster.post("/v1/transfers", payment(number)).json["timestamp"].take();
        let moments: Vec<_> = (0..TRANSFERS).map(pay).collect();
        let mut hold = transfer("hold", 2, 100, 50);
        hold["expires_in_ms"] = json!(3_600_000);
        cluster.post("/v1/holds", hold).ok();
        cluster.post("/v1/accounts/2/holds/hold/capture", json!({})).ok();
        (cluster, moments[TRANSFERS as usize / 2].as_str().unwrap().into())
    }

    fn answers(&self, questions: &[Question]) -> Vec<(u16, Value)> {
        let answers = questions.iter().map(|(method, path, body)| self.send(method, path, body));
        let mut answers = Vec::from_iter(answers.map(|answer| (answer.status, answer.json)));
        // A restored cluster's cursors name another history, and must point at the same moments.
        for (_, answer) in &mut answers {
            for field in ["cursor", "next"] {
                if let Some(cursor) = answer[field].as_str() {
                    answer[field] =
                        cursor.parse::<tally_client::Cursor>().unwrap().moment().0.into();
                }
            }
        }
        answers
    }

    /// Starts again with nothing in memory, and with an archive in the lab's directory.
    fn restart_with_archive(&self) {
        self.lab.down().unwrap();
        let archive_after = Some(Duration::from_secs(1));
        self.lab.up(Options { archive_after, ..Options::default() }).unwrap();
    }

    /// The sum of a metric over all nodes.
    fn metric(&self, name: &str) -> f64 {
        eventually(|| (1..=3).map(|node| self.metric_of(node, name)).sum())
    }

    fn metric_of(&self, node: u16, name: &str) -> Option<f64> {
        let page = send_once(&self.node(node), "GET", "/metrics", "").text;
        page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
    }

    fn await_archive(&self) {
        self.post("/v1/audits", json!({})).ok();
        std::thread::sleep(Duration::from_secs(2));
        eventually(|| (self.metric("tallydb_archive_lag_seconds") == 0.0).then_some(()));
    }

    fn archived_files(&self) -> Vec<PathBuf> {
        let cluster = self.lab.manifest().unwrap().cluster;
        let list = |dir: PathBuf| fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
        list(self.dir.path().join("archive").join(cluster).join("history")).flat_map(list).collect()
    }

    /// Also empties their caches.
    fn kill_and_start_all(&self) {
        (1..=3).for_each(|node| self.lab.kill(NodeId(node)).unwrap());
        (1..=3).for_each(|node| self.lab.start(NodeId(node)).unwrap());
    }

    /// Returns an outage in which all these questions have failed. That shows that their history has left the
    /// nodes, which it does only between outages.
    fn outage_that_fails(&self, questions: &[Question]) -> ArchiveOutage {
        let fails = |(method, path, body): &Question| {
            eventually(|| {
                let answer = send_once(&self.node(1), method, path, body);
                let has_failed = answer.text.contains("the archive");
                (has_failed || ![429, 503, 504].contains(&answer.status)).then_some(has_failed)
            })
        };
        let mut pause = Duration::from_secs(2);
        eventually(|| {
            std::thread::sleep(pause);
            let outage = ArchiveOutage::begin(&self.lab.manifest().unwrap()).unwrap().unwrap();
            if questions.iter().all(fails) {
                return Some(outage);
            }
            // A node that has read the files between outages answers from its cache.
            let failed = self.metric("tallydb_archive_failed_reads_total");
            if self.metric("tallydb_archive_reads_total") == failed {
                return None;
            }
            self.kill_and_start_all();
            // Nodes that keep restarting would never get to evict the rest.
            pause *= 2;
            questions.iter().all(fails).then_some(outage)
        })
    }

    /// Waits until each question fails, for a reason that has these words.
    fn await_failures(&self, questions: &[Question], words: &str) {
        for (method, path, body) in questions {
            let answer = eventually(|| {
                Some(send_once(&self.node(1), method, path, body))
                    .filter(|it| it.text.contains(words))
            });
            answer.problem(503, "unavailable");
        }
    }
}

/// Questions whose answers lie in the archive.
fn questions(middle: &str) -> Vec<Question> {
    let get = |path: String| ("GET", path, String::new());
    vec![
        ("POST", "/v1/transfers".into(), payment(20).to_string()),
        ("POST", "/v1/transfers".into(), payment(3).to_string()),
        ("POST", "/v1/transfers".into(), transfer("pay-20", 1, 2, 9).to_string()),
        ("POST", "/v1/audits".into(), json!({"at": middle}).to_string()),
        get("/v1/accounts/1/transfers/pay-30".into()),
        get("/v1/transfers?reference=ref-11".into()),
        get(format!("/v1/accounts/125?at={middle}")),
        get("/v1/accounts/125/entries?details=true".into()),
        get("/v1/accounts/105/entries?order=oldest".into()),
        get(format!("/v1/accounts/1/entries?limit=200&through={middle}")),
        get(format!("/v1/changes?since={middle}&limit=50")),
    ]
}

#[test]
fn archived_history_gives_the_same_answers_or_says_what_is_wrong() {
    let (cluster, middle) = Cluster::with_history();
    let questions = questions(&middle);
    let before = cluster.answers(&questions);
    let statuses: Vec<_> = before.iter().map(|(status, _)| *status).collect();
    assert_eq!(statuses, [200, 422, 409, 200, 200, 200, 200, 200, 200, 200, 200], "{before:?}");
    let actions = cluster.send("GET", "/v1/actions", "").ok()["actions"].take();
    cluster.restart_with_archive();
    cluster.await_archive();

    let outage = cluster.outage_that_fails(&questions);
    cluster.await_failures(&questions, "the archive, which cannot be reached");
    // An audit or a poll fails with the first of its scans that does. The others may still be
    // waiting for a thread, and only the end of their nodes ends them for certain.
    cluster.kill_and_start_all();
    let reads = cluster.metric("tallydb_archive_reads_total");
    for number in 0..50 {
        cluster.post("/v1/transfers", transfer(&format!("new-{number}"), 2, 300, 1)).ok();
    }
    assert_eq!(cluster.post("/v1/audits", json!({})).ok()["balanced"], true);
    assert_eq!(cluster.metric("tallydb_archive_reads_total"), reads);
    eventually(|| (cluster.metric("tallydb_archive_failed_uploads_total") > 0.0).then_some(()));
    eventually(|| (cluster.metric("tallydb_archive_lag_seconds") > 2.0).then_some(()));
    // Nodes whose reads have failed must go on, and then recover, without a restart.
    cluster.await_failures(&questions, "the archive, which cannot be reached");
    cluster.post("/v1/transfers", transfer("after-failures", 2, 300, 1)).ok();
    assert_eq!(cluster.send("GET", "/v1/actions", "").ok()["actions"], actions);
    drop(outage);
    assert_eq!(cluster.answers(&questions), before);
    cluster.await_archive();

    let backups = tempfile::tempdir().unwrap();
    cluster.run(&format!("backup --to {}", backups.path().display())).unwrap();
    let restored = Cluster::empty(1, Options::default());
    restored.run(&format!("restore --from {}", backups.path().display())).unwrap();
    assert_eq!(restored.answers(&questions), before);

    // A node that still had the history would repair the files.
    let reads = || [1, 2, 3].map(|node| cluster.metric_of(node, "tallydb_archive_reads_total"));
    eventually(|| {
        let before = reads();
        cluster.run("range verify").ok()?;
        before.iter().zip(reads()).all(|(before, now)| now > *before).then_some(())
    });
    for file in cluster.archived_files() {
        let mut bytes = fs::read(&file).unwrap();
        let end = bytes.len() - 20;
        bytes[end] ^= 1;
        fs::write(file, bytes).unwrap();
    }
    cluster.restart_with_archive();
    cluster.await_failures(&questions, "a file is missing or damaged");
    cluster.post("/v1/transfers", transfer("last", 2, 300, 1)).ok();
}

#[test]
fn a_backup_names_what_the_archive_holds_and_copies_only_the_rest() {
    let ((cluster, middle), dir) = (Cluster::with_history(), tempfile::tempdir().unwrap());
    let [archive, moved, backups, elsewhere] = ["archive", "moved", "backups", "elsewhere"]
        .map(|it| dir.path().join(it).display().to_string());
    let mut questions = questions(&middle);
    let before = cluster.answers(&questions);
    let whole = cluster.run(&format!("backup --to {elsewhere}")).unwrap();
    cluster.lab.down().unwrap();
    let archive_after = Some(Duration::from_secs(1));
    cluster
        .lab
        .up(Options { archive: Some(archive.clone()), archive_after, ..Options::default() })
        .unwrap();
    cluster.await_archive();

    let full = cluster.run(&format!("backup --to {backups}")).unwrap();
    assert!(full["archived_items"].as_u64() >= whole["items"].as_u64(), "{full} {whole}");
    assert!(full["bytes"].as_u64().unwrap() * 20 < whole["bytes"].as_u64().unwrap(), "{full}");
    let wrong = cluster.run(&format!("backup --to {elsewhere} --archive {moved}")).unwrap_err();
    assert!(wrong.1.contains("lack some of this cluster's history"), "{wrong:?}");
    cluster.post("/v1/transfers", transfer("archived", 2, 300, 1)).ok();
    cluster.await_archive();
    cluster.post("/v1/transfers", transfer("copied", 2, 300, 2)).ok();
    let layer = cluster.run(&format!("backup --to {backups} --incremental")).unwrap();
    assert!((3..20).contains(&layer["archived_items"].as_u64().unwrap()), "{layer}");
    let statement = [("GET", "/v1/accounts/300/entries".into(), String::new())];
    let expected = [before, cluster.answers(&statement)].concat();
    questions.extend(statement);

    cluster.lab.down().unwrap();
    fs::rename(&archive, &moved).unwrap();
    let restored = Cluster::empty(1, Options::default());
    assert!(
        restored.run(&format!("restore --from {backups}")).unwrap_err().1.contains("is missing")
    );
    restored.run(&format!("restore --from {backups} --old-archive {moved}")).unwrap();
    assert_eq!(restored.answers(&questions), expected);
}

#[test]
fn a_self_contained_layer_never_rests_on_a_backup_that_needs_the_archive() {
    let ((cluster, _), dir) = (Cluster::with_history(), tempfile::tempdir().unwrap());
    cluster.restart_with_archive();
    cluster.await_archive();
    let backup = format!("backup --to {}", dir.path().display());
    let archive = cluster.dir.path().join("archive");
    cluster.run(&format!("{backup} --archive {}", archive.display())).unwrap();

    let layer = format!("{backup} --incremental --self-contained");
    let (code, complaint) = cluster.run(&layer).unwrap_err();
    assert!(code == 3 && complaint.contains("would need the archive"), "{complaint}");
    cluster.run(&format!("{backup} --self-contained")).unwrap();
    cluster.run(&layer).unwrap();
}

/// As when the whole cluster has gone back to older disks, and has archived a slice again.
#[test]
fn a_backup_passes_over_files_that_no_log_has_named() {
    let (cluster, backups) = (Cluster::start(3), tempfile::tempdir().unwrap());
    cluster.post("/v1/transfers", transfer("rent", 2, 300, 1)).ok();
    cluster.restart_with_archive();
    cluster.await_archive();
    for (id, file) in cluster.archived_files().iter().enumerate() {
        let (through, _) = file.file_name().unwrap().to_str().unwrap().split_once('-').unwrap();
        fs::copy(file, file.with_file_name(format!("{through}-{id:016x}.parquet"))).unwrap();
    }
    let (to, archive) = (backups.path().display(), cluster.dir.path().join("archive"));
    let taken = cluster.run(&format!("backup --to {to} --archive {}", archive.display()));
    assert!(taken.unwrap()["archived_items"].as_u64() > Some(0));
    let restored = Cluster::empty(1, Options::default());
    restored.run(&format!("restore --from {to}")).unwrap();
    let statement = [("GET", "/v1/accounts/300/entries".into(), String::new())];
    assert_eq!(restored.answers(&statement), cluster.answers(&statement));
}

/// As release 0.1.0 did with the files that it had forgotten in a rollback.
#[test]
fn backups_find_files_that_have_been_set_aside() {
    let (cluster, backups) = (Cluster::start(3), tempfile::tempdir().unwrap());
    cluster.post("/v1/transfers", transfer("rent", 2, 300, 1)).ok();
    let statement = [("GET", "/v1/accounts/300/entries".into(), String::new())];
    let expected = cluster.answers(&statement);
    cluster.restart_with_archive();
    cluster.await_archive();
    let (to, archive) = (backups.path().display(), cluster.dir.path().join("archive"));
    let taken = cluster.run(&format!("backup --to {to} --archive {}", archive.display()));
    assert!(taken.unwrap()["archived_items"].as_u64() > Some(0));
    cluster.lab.down().unwrap();
    let folder = archive.join(cluster.lab.manifest().unwrap().cluster);
    fs::rename(folder.join("history"), folder.join("strays")).unwrap();

    let restored = Cluster::empty(1, Options::default());
    restored.run(&format!("restore --from {to}")).unwrap();
    assert_eq!(restored.answers(&statement), expected);
}

/// It runs the guide's own SQL, and compares with TallyDB's audit and TallyDB's SQL.
#[cfg(feature = "sql")]
#[test]
fn duckdb_reads_the_files_and_agrees() {
    let (cluster, middle) = Cluster::with_history();
    let audit = cluster.post("/v1/audits", json!({"at": middle})).ok();
    cluster.restart_with_archive();
    cluster.await_archive();
    assert_duckdb_agrees(&cluster, &audit);

    cluster.lab.recover(&[NodeId(3)], 0).unwrap();
    cluster.post("/v1/transfers", transfer("after", 2, 300, 1)).ok();
    cluster.await_archive();
    assert_duckdb_agrees(&cluster, &audit);
}

#[cfg(feature = "sql")]
fn assert_duckdb_agrees(cluster: &Cluster, audit: &Value) {
    let script = r#". scripts/toolchain.sh && needs "$0/sql/requirements.txt" &&
        "$venv/bin/python" "$0/archive.py" "$@""#;
    let history = cluster.archived_files()[0].ancestors().nth(2).unwrap().to_owned();
    let output = std::process::Command::new("bash")
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
        .args(["-c", script, "crates/tallydb/tests/ports"])
        .args([history.display().to_string(), cluster.node(1).pg.to_string(), audit.to_string()])
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// Each recovery keeps one disk of three, so the other nodes know of the ancestors only from the archive.
#[test]
fn a_cluster_that_is_recovered_twice_reads_and_backs_up_its_ancestors_files_and_changes_none() {
    let (cluster, middle) = Cluster::with_history();
    let questions = &questions(&middle)[..8];
    let before = cluster.answers(questions);
    cluster.restart_with_archive();
    let mut ancestors = Vec::new();
    for (number, lost) in [[2, 3], [1, 2]].into_iter().enumerate() {
        cluster.post("/v1/transfers", transfer(&format!("new-{number}"), 2, 300, 1)).ok();
        cluster.await_archive();
        ancestors
            .extend(cluster.archived_files().into_iter().map(|it| (fs::read(&it).unwrap(), it)));
        cluster.lab.recover(&lost.map(NodeId), 0).unwrap();
    }
    eventually(|| {
        assert_eq!(cluster.answers(questions), before);
        (cluster.metric("tallydb_archive_reads_total") > 0.0).then_some(())
    });
    assert_eq!(cluster.metric("tallydb_archive_unnamed_files"), 0.0);
    assert!(ancestors.iter().all(|(bytes, file)| fs::read(file).unwrap() == *bytes));

    let backups = tempfile::tempdir().unwrap();
    let (to, archive) = (backups.path().display(), cluster.dir.path().join("archive"));
    let taken = cluster.run(&format!("backup --to {to} --archive {}", archive.display()));
    assert!(taken.unwrap()["archived_items"].as_u64() > Some(TRANSFERS));
    let restored = Cluster::empty(1, Options::default());
    restored.run(&format!("restore --from {to}")).unwrap();
    assert_eq!(restored.answers(questions), before);
}

#[test]
fn only_the_old_part_of_a_tags_list_needs_the_archive_and_no_name_does() {
    let cluster = Cluster::start(3);
    let account = json!({"id": 7, "name": "old", "metadata": 1});
    cluster.post("/v1/accounts", account.clone()).ok();
    let pay = |id, tags: &[&str]| cluster.post("/v1/transfers", tagged(id, 2, 7, tags)).ok();
    pay("first", &["old"]);
    pay("second", &["old"]);
    cluster.restart_with_archive();
    cluster.await_archive();
    let outage =
        cluster.outage_that_fails(&[("GET", "/v1/transfers?tag=old".into(), String::new())]);
    cluster.kill_and_start_all();

    let list = |tag| ids(&cluster.get(&format!("/v1/transfers?tag={tag}")).ok()["transfers"]);
    assert!(list("new").is_empty());
    pay("third", &["old", "new"]);
    assert_eq!(list("new"), ["third"]);
    for (again, status) in
        [(account, "exists"), (json!({"id": 2}), "exists"), (json!({"name": "older"}), "created")]
    {
        assert_eq!(cluster.post("/v1/accounts", again).ok()["status"], status);
    }
    assert_eq!(cluster.get("/v1/accounts?name=old").ok()["metadata"], 1);
    assert_eq!(cluster.post("/v1/audits", json!({"prefix": "old"})).ok()["totals"]["USD"], "30");
    drop(outage);
    assert_eq!(list("old"), ["third", "second", "first"]);
}
