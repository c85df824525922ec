//! `tallydb bench`, `check` and `lab chaos` against real processes.

use std::{
    fs,
    path::Path,
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use tally_lab::Manifest;
use tempfile::TempDir;

#[path = "bench/real_books.rs"]
mod real_books;

const TALLYDB: &str = env!("CARGO_BIN_EXE_tallydb");
/// A light load and a long timeout, for a busy machine.
const BENCH: &str = "bench --json --accounts 50 --rate 50 --timeout 60s --ranges 3";

/// A lab that is taken down however the test ends.
struct Lab(TempDir);

impl Lab {
    fn up(nodes: u16) -> Self {
        let lab = Self(tempfile::tempdir().unwrap());
        lab.run(&format!("lab up --memory-mib 256 --nodes {nodes}"));
        lab
    }

    fn dir(&self) -> &Path {
        self.0.path()
    }

    fn command(&self, command: &str) -> Command {
        let mut tallydb = Command::new(TALLYDB);
        tallydb.args(command.split(' ')).current_dir(self.dir());
        tallydb.stdout(Stdio::piped()).stderr(Stdio::piped());
        tallydb
    }

    fn spawn(&self, command: &str) -> Child {
        self.command(command).env("TALLYDB_DIR", self.dir()).spawn().unwrap()
    }

    fn manifest(&self) -> Manifest {
        Manifest::read(self.dir()).unwrap()
    }

    #[track_caller]
    fn run(&self, command: &str) -> Value {
        finish(self.spawn(command), true)
    }

    /// Returns once a run of `hot-payee` has moved money. Any one account may be the one that
    /// is kept for fees, and never used, so this watches two.
    fn await_load(&self) {
        let deadline = Instant::now() + Duration::from_secs(120);
        for command in ["statement 1 --json", "statement 2 --json"].iter().cycle() {
            let output = self.spawn(command).wait_with_output().unwrap();
            let statement: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            if statement["entries"][1].is_object() {
                return;
            }
            assert!(Instant::now() < deadline, "the load never began");
            thread::sleep(Duration::from_millis(50));
        }
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        _ = self.spawn("lab down").wait();
    }
}

/// The last line of a command's output, as JSON.
#[track_caller]
fn finish(child: Child, succeeds: bool) -> Value {
    let output = child.wait_with_output().unwrap();
    assert_eq!(output.status.success(), succeeds, "{}", String::from_utf8_lossy(&output.stderr));
    let last = output.stdout.trim_ascii_end().rsplit(|byte| *byte == b'\n').next();
    serde_json::from_slice(last.unwrap_or_default()).unwrap_or_default()
}

#[test]
fn runs_follow_one_another_on_one_cluster() {
    let lab = Lab::up(3);
    for _ in 0..2 {
        let run = lab.run(&format!("{BENCH} --seconds 3 --seed 7 --history kept"));
        let counts = ["committed", "declined", "failed", "reads", "audits"].map(|name| &run[name]);
        assert_eq!(counts, [150, 0, 0, 700, 1], "{run}");
        assert_eq!((&run["verified"], &run["checked"]["committed"]), (&json!(true), &json!(150)));
        assert_eq!(lab.run("check kept --json")["counts"], run["checked"]);
    }
    let hostile = lab.run(&format!("{BENCH} --seconds 4 --workload hostile --clients 20"));
    assert!(hostile["declined"] != 0 && hostile["checked"]["entries"] != 0, "{hostile}");
}

#[test]
fn every_kind_of_request_about_the_past_is_checked_and_timed() {
    let lab = Lab::up(3);
    let flags = "--accounts 50 --rate 300 --timeout 60s --ranges 3 --seconds 6 --seed 7";
    let run = lab.run(&format!("bench --json {flags} --workload history --ids uuid7"));
    let kinds = run["history"].as_object().unwrap();
    let sum = |count| kinds.values().map(|kind| kind[count].as_u64().unwrap()).sum::<u64>();
    assert_eq!((kinds.len(), sum("answered"), sum("failed")), (8, 288 + 1, 0), "{run}");
    assert_eq!(["committed", "reads", "audits"].map(|name| &run[name]), [1800, 8400, 1], "{run}");
    // The books are audited once more when they close.
    assert!(run["checked"]["audits"] == 3 && run["checked"]["entries"] != 0, "{run}");
}

#[test]
fn the_change_feed_equals_the_history_both_ways() {
    let lab = Lab::up(3);
    for via in ["grpc", "rust"] {
        let run = lab.run(&format!("{BENCH} --seconds 3 --workload hostile --feed {via}"));
        let [fed, committed] = ["changes", "committed"].map(|count| run["checked"][count].as_u64());
        assert!(committed > Some(0) && fed >= committed.map(|once| 2 * once), "{run}");
        assert!(run["feed"]["lag_p99_ms"].as_f64() > Some(0.0), "{run}");
    }
}

#[test]
fn every_way_in_gives_right_answers() {
    for secure in ["", " --secure"] {
        let lab = Lab(tempfile::tempdir().unwrap());
        lab.run(&format!("lab up --memory-mib 256 --nodes 3{secure}"));
        for via in ["http", "grpc", "stream"] {
            let run = lab.run(&format!("{BENCH} --seconds 2 --via {via} --workload history"));
            let counts = ["committed", "failed", "reads", "reads_failed"].map(|name| &run[name]);
            assert_eq!(counts, [100, 0, 467, 0], "{run}");
            let run = lab.run(&format!("{BENCH} --seconds 3 --via {via} --workload hostile"));
            assert!(run["declined"] != 0 && run["failed"] == 0, "{run}");
        }
    }
}

#[test]
fn a_stream_s_load_is_verified_across_the_death_of_its_node() {
    let lab = Lab::up(3);
    // The one thread's stream goes to node 1 first.
    let flags = "--accounts 8 --rate 2000 --seconds 12 --workload hot-payee --threads 1";
    let bench = lab.spawn(&format!("bench --json --via stream {flags}"));
    lab.await_load();
    lab.run("lab kill 1");
    let run = finish(bench, true);
    assert!(run["failures"]["outcome_unknown"].as_u64() > Some(0), "{run}");
    assert!(run["timeline"][11]["committed"].as_u64() > Some(0), "{run}");
}

#[test]
fn several_machines_make_one_run() {
    let lab = Lab::up(3);
    let address = lab.manifest().spare_address();
    let bench = format!("{BENCH} --seconds 3 --machines 3 --clients 10");
    let guests = [(); 2].map(|()| lab.spawn(&format!("{bench} --join {address}")));
    let run = lab.run(&format!("{bench} --listen {address}"));
    guests.into_iter().for_each(|guest| _ = finish(guest, true));
    let counts = ["committed", "failed", "reads", "audits", "clients"].map(|name| &run[name]);
    assert_eq!(counts, [150, 0, 700, 1, 10], "{run}");
    assert_eq!((&run["verified"], &run["checked"]["committed"]), (&json!(true), &json!(150)));
    assert!(run["clock_error_ms"].as_f64() > Some(0.0), "{run}");
}

/// Starts a run on three machines, of which the first, the host, has these further flags.
fn share(lab: &Lab, bench: &str, hosts_flags: &str) -> [Child; 3] {
    let address = lab.manifest().spare_address();
    [hosts_flags, "--join", "--join"]
        .map(|role| lab.spawn(&format!("{bench} --machines 3 {role} {address}")))
}

#[test]
fn machines_share_the_accounts_and_the_check_and_keep_one_history() {
    let lab = Lab::up(1);
    // Each machine has a mint's accounts. Holds and the feed leave the replay to the host.
    let bench = "bench --json --accounts 132000 --rate 50 --timeout 60s --seconds 2";
    for workload in ["history", "hostile --feed rust"] {
        let bench = format!("{bench} --workload {workload}");
        let [run, ..] = share(&lab, &bench, "--history kept --listen").map(|it| finish(it, true));
        assert!(run["checked"]["balances"].as_u64() > Some(132_000), "{run}");
        assert_eq!(lab.run("check kept --json")["counts"], run["checked"]);
    }
    let funded = lab.run("statement 132000 --json --timeout 60s");
    assert_eq!(funded["entries"].as_array().unwrap().last().unwrap()["amount"], "200000000000");
}

#[test]
fn a_shared_check_finds_money_that_moves_behind_its_back() {
    let lab = Lab::up(1);
    let bench = format!("{BENCH} --seconds 20 --workload hot-payee --seed 1");
    let [host, guests @ ..] = share(&lab, &bench, "--listen");
    lab.await_load();
    lab.run("transfer send 1=-1 2=1 --timeout 60s");
    let run = finish(host, false);
    assert!(run["problems"][0].as_str().unwrap().starts_with("account "), "{run}");
    guests.into_iter().for_each(|guest| _ = finish(guest, true));
}

#[test]
fn a_trace_is_replayed() {
    let lab = Lab::up(1);
    let pay = |at_us: u64, id, amount: i64| {
        let legs = json!([{"account": 1, "amount": -amount}, {"account": 2, "amount": amount}]);
        json!({"at_us": at_us, "op": "transfer", "id": id, "legs": legs})
    };
    let lines = [
        json!({"op": "header", "accounts": 2, "opening_balance": 100}),
        pay(0, "a", 30),
        pay(1, "a", 30),
        pay(2, "b", 101),
        json!({"at_us": 9, "op": "open", "account": 7}),
        json!({"at_us": 9, "op": "read", "accounts": [1, 7]}),
        json!({"at_us": 9, "op": "audit", "age_ms": 60_000}),
        json!({"at_us": 9, "op": "dance"}),
    ];
    fs::write(lab.dir().join("trace"), lines.map(|line| format!("{line}\n")).concat()).unwrap();
    let run = lab.run("bench --json --timeout 60s --trace trace");
    assert_eq!(
        ["committed", "declined", "reads", "audits"].map(|name| &run[name]),
        [1; 4],
        "{run}"
    );
    assert_eq!(lab.run("balance 2 --json --timeout 60s")["balances"][0]["balance"], "130");
}

#[test]
fn money_that_moves_behind_its_back_is_not_verified() {
    let lab = Lab::up(1);
    let bench = lab.spawn(&format!("{BENCH} --seconds 20 --workload hot-payee --seed 1"));
    lab.await_load();
    lab.run("transfer send 1=-1 2=1 --timeout 60s");
    assert_eq!(finish(bench, false)["verified"], false);
}

#[test]
fn a_run_is_verified_across_the_death_of_every_node() {
    let lab = Lab::up(3);
    let bench = lab.spawn(
        "bench --json --accounts 8 --rate 100 --seconds 10 --workload hot-payee --timeout 1s",
    );
    lab.await_load();
    (1..=3).for_each(|node| _ = lab.run(&format!("lab kill {node}")));
    thread::sleep(Duration::from_secs(2));
    lab.run("lab up");
    let run = finish(bench, true);
    assert!(run["failed"] != 0 && run["committed"] != 0, "{run}");
}

#[track_caller]
fn assert_sql_was_checked(findings: &Value) {
    let was_checked = findings["sql"]["checked"].as_u64() >= Some(3);
    assert_eq!(was_checked, cfg!(feature = "sql"), "{findings}");
}

#[test]
fn a_short_spell_of_chaos_passes() {
    let lab = Lab::up(5);
    let findings = lab.run("lab chaos --json --seconds 40 --seed 1 --rate 100 --accounts 200");
    assert!(findings["episodes"][0]["recovered"].is_number(), "{findings}");
    assert!(findings["transactions"]["given_to_adya"].as_u64() > Some(0), "{findings}");
    assert!(findings["load"]["checked"]["changes"].as_u64() > Some(0), "{findings}");
    let report = fs::read_to_string(lab.dir().join("chaos.html")).unwrap();
    assert_eq!(report.matches("<b class=good>kept</b>").count(), 5);
    assert_sql_was_checked(&findings);
    assert_eq!(report.contains("SQL: none was run"), !cfg!(feature = "sql"));
}

#[test]
fn a_short_spell_of_chaos_passes_on_a_secure_lab() {
    let lab = Lab(tempfile::tempdir().unwrap());
    lab.run("lab up --memory-mib 256 --secure");
    let findings = lab.run("lab chaos --json --seconds 25 --seed 2 --rate 100 --accounts 200");
    assert_sql_was_checked(&findings);
    assert!(findings["episodes"][0]["recovered"].is_number(), "{findings}");
}

#[test]
fn a_short_spell_of_chaos_passes_with_an_archive() {
    let lab = Lab(tempfile::tempdir().unwrap());
    lab.run("lab up --memory-mib 256 --archive-after 2s");
    let findings = lab.run("lab chaos --json --seconds 40 --seed 3 --rate 100 --accounts 200");
    assert!(findings["archive_outages"].as_u64() > Some(0), "{findings}");
    let cluster = fs::read_dir(lab.dir().join("archive")).unwrap().next().unwrap().unwrap();
    assert!(cluster.path().join("history").is_dir());
}
