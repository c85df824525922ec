//! The binary from outside: real processes, driven through the command line and HTTP.

#[path = "lab/recover.rs"]
mod recover;
#[path = "lab/regions.rs"]
mod regions;

use std::{
    fs,
    net::UdpSocket,
    path::Path,
    process::{Command, Output},
    thread,
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use tally_lab::{Manifest, Node, State};
use tally_types::NodeId;
use tempfile::TempDir;

const MS: Duration = Duration::from_millis(1);

/// A lab that is taken down however the test ends.
struct Lab(TempDir);

impl Lab {
    fn empty() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    /// Starts a lab in which account 1 has paid 1000 to account 2.
    fn funded(flags: &str) -> Self {
        let lab = Self::empty();
        lab.run(&format!("lab up --memory-mib 256 {flags}"));
        lab.ask("account open 1 --allow-negative");
        lab.ask("account open 2 300");
        lab.ask("transfer send --id funding 1=-1000 2=1000");
        lab
    }

    fn output(&self, command: &str) -> Output {
        let mut tallydb = Command::new(env!("CARGO_BIN_EXE_tallydb"));
        tallydb.args(command.split_whitespace()).arg("--dir").arg(self.0.path()).output().unwrap()
    }

    #[track_caller]
    fn expect(&self, code: i32, command: &str) -> Output {
        let output = self.output(command);
        assert_eq!(output.status.code(), Some(code), "{command}: {output:?}");
        output
    }

    #[track_caller]
    fn run(&self, command: &str) {
        self.expect(0, command);
    }

    /// Runs a command that talks to the cluster, with time to spare for a busy machine.
    #[track_caller]
    fn answer(&self, code: i32, command: &str) -> Value {
        let output = self.expect(code, &format!("{command} --json --timeout 90s"));
        serde_json::from_slice(&output.stdout).unwrap_or_default()
    }

    #[track_caller]
    fn ask(&self, command: &str) -> Value {
        self.answer(0, command)
    }

    #[track_caller]
    fn balance(&self, account: u64) -> Value {
        self.ask(&format!("balance {account}"))["balances"][0]["balance"].take()
    }

    fn manifest(&self) -> Manifest {
        Manifest::read(self.0.path()).unwrap()
    }

    fn node(&self, id: u16) -> Node {
        self.manifest().node(NodeId(id)).unwrap().clone()
    }

    /// The nodes whose messages this one drops, by its own account.
    fn deaf_to(&self, id: u16) -> Value {
        let request = ureq::get(format!("http://{}/lab/faults", self.node(id).http));
        let mut response = request.config().proxy(None).build().call().unwrap();
        response.body_mut().read_json::<Value>().unwrap()["network"]["drop_from"].take()
    }

    fn epsilon(&self, id: u16) -> Duration {
        self.node(id).read_clock().map_or(Duration::ZERO, |interval| interval.epsilon())
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        if thread::panicking() {
            for log in fs::read_dir(self.0.path().join("logs")).into_iter().flatten().flatten() {
                let text = fs::read_to_string(log.path()).unwrap_or_default();
                eprintln!("--- {}\n{text}", log.file_name().display());
            }
        }
        self.output("lab down");
    }
}

#[track_caller]
fn eventually(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(Instant::now() < deadline, "it never came true");
        thread::sleep(50 * MS);
    }
}

#[test]
fn the_command_line_keeps_books_across_ranges() {
    let lab = Lab::funded("");
    assert_eq!(lab.ask("range split 200")["ranges"][0]["start"], "200");

    let paid = lab.ask("transfer send --id lunch 2=-300 300=300");
    assert_eq!(lab.ask("transfer send --id lunch 2=-300 300=300"), paid);
    lab.answer(2, "transfer send --id lunch 2=-301 300=301");
    lab.answer(2, "transfer send 2=-300 300=299");
    assert_eq!(lab.answer(3, "transfer send 2=-701 300=701")["reason"], "insufficient_funds");
    assert_eq!(lab.ask("transfer show 2 lunch")["timestamp"], paid["timestamp"]);
    lab.answer(3, "transfer show 2 dinner");

    assert_eq!([lab.balance(2), lab.balance(300)], ["700", "300"]);
    let before = paid["timestamp"].as_str().unwrap().parse::<u64>().unwrap() - 1;
    assert_eq!(lab.ask(&format!("balance 2 --at {before}"))["balances"][0]["balance"], "1000");
    lab.answer(3, "balance 2 404");
    assert_eq!(lab.ask("statement 2")["entries"][0]["amount"], "-300");
    assert_eq!(lab.ask("account list --from 3")["balances"][0]["account"], "300");
    let audit = lab.ask("audit");
    assert_eq!((&audit["accounts"], &audit["totals"]), (&json!(3), &json!({"USD": "0"})));
    lab.ask("range verify");
}

#[test]
fn replicas_and_leases_move_on_request() {
    let lab = Lab::funded("");
    let range = || lab.ask("range list --account 2")["ranges"][0].take();
    lab.run("lab add --zone 1");
    eventually(|| lab.node(6).is_ready());
    let id = range()["id"].take();
    lab.ask(&format!("range move {id} --from 1 --to 6"));
    lab.ask(&format!("range lease {id} --to 6"));
    assert_eq!(range()["replicas"], json!([2, 3, 4, 5, 6]));
    assert_eq!(range()["leader"], 6);

    lab.ask("node drain 6");
    assert_eq!(lab.balance(2), "1000");
    assert_ne!(range()["leader"], 6);
    lab.ask("node decommission 1");
    eventually(|| lab.ask("node list")["nodes"][0]["state"] == "decommissioned");
}

#[test]
fn down_leaves_no_process_and_up_resumes() {
    let lab = Lab::funded("--nodes 3");
    lab.run("lab partition 1 2 3");
    lab.run("lab pause 2");
    let before = lab.manifest();
    lab.run("lab down");
    let servers = before.time_servers.iter().map(|server| server.process);
    let mut processes = before.nodes.iter().map(|node| node.process).chain(servers);
    assert!(processes.all(|process| process.state() == State::Dead));

    lab.run("lab up");
    assert_eq!(lab.manifest().nodes.len(), 3);
    assert_eq!(lab.balance(2), "1000");

    // Processes that were killed a moment ago look alive, but must be replaced.
    let pids = lab.manifest().nodes.into_iter().map(|node| node.process.pid.unwrap().to_string());
    let kill = Command::new("sh").args(["-c", "kill -9 $@", "sh"]).args(pids).status();
    assert!(kill.unwrap().success());
    lab.run("lab up");
    assert_eq!(lab.balance(2), "1000");

    // With every disk lost, founding again would pass an empty cluster off as the old one.
    lab.run("lab down");
    before.nodes.iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
    lab.expect(1, "lab up");
}

#[test]
fn up_waits_for_the_voters_that_did_not_found_the_cluster() {
    let lab = Lab::empty();
    lab.run("lab up --memory-mib 256 --nodes 5 --zones 3");
    for range in lab.ask("range list")["ranges"].as_array().unwrap() {
        assert_eq!(range["replicas"], json!([1, 2, 3, 4, 5]));
    }
}

#[test]
fn a_node_that_lost_its_disk_catches_up() {
    let lab = Lab::funded("");
    let old = lab.node(1);
    lab.run("lab start 1");
    assert_eq!(lab.node(1).process, old.process);
    lab.run("lab kill 1");
    fs::remove_dir_all(&old.data_dir).unwrap();
    lab.ask("transfer send 2=-1 300=1");

    lab.run("lab start 1");
    let new = lab.node(1);
    assert_eq!(new.http, old.http);
    assert_ne!(new.process.pid, old.process.pid);
    eventually(|| new.is_ready());
    lab.ask("range verify");
    assert_eq!(lab.balance(300), "1");
}

#[test]
fn a_clone_of_a_live_node_stops_and_does_no_harm() {
    let lab = Lab::funded("--nodes 3 --zones 3");
    let original = fs::read_to_string(lab.0.path().join("config/node3.toml")).unwrap();
    let clone = original
        .replace("data/node3", "data/clone")
        .replace("_listen = \"127.0.0.1", "_listen = \"127.0.0.9");
    let file = lab.0.path().join("clone.toml");
    fs::write(&file, clone).unwrap();

    let mut tallydb = Command::new(env!("CARGO_BIN_EXE_tallydb"));
    let output = tallydb.args(["start", "--config"]).arg(file).output().unwrap();
    assert_eq!(output.status.code(), Some(7));
    assert!(String::from_utf8_lossy(&output.stderr).contains("node 3 is already running"));
    lab.ask("range verify");
    assert_eq!(lab.balance(2), "1000");
}

#[test]
fn a_restart_does_not_pass_an_empty_disk_off_as_one_with_a_past() {
    stays_down_after_three_disks_are_lost(|dir| fs::remove_dir_all(dir).unwrap());
}

#[test]
fn a_store_that_was_emptied_in_place_counts_as_an_empty_disk() {
    stays_down_after_three_disks_are_lost(|dir| {
        fs::remove_dir_all(dir.join("store/engine")).unwrap();
        fs::remove_dir_all(dir.join("store/log")).unwrap();
    });
}

fn stays_down_after_three_disks_are_lost(lose: fn(&Path)) {
    let lab = Lab::funded("");
    for id in 3..=5 {
        lab.run(&format!("lab kill {id}"));
        lose(&lab.node(id).data_dir);
    }
    // A leader that lived on would know every commit, and could repair the three.
    (1..=2).for_each(|id| lab.run(&format!("lab kill {id}")));
    (1..=5).for_each(|id| lab.run(&format!("lab start {id}")));
    // Time to get snapshots of the survivors' replicas, which may lack what only the lost disks
    // held.
    let refuses = || !lab.output("balance 2 --timeout 12s").status.success();
    assert!(refuses());
    lab.run("lab kill 5");
    lab.run("lab start 5");
    assert!(refuses());
}

#[test]
fn three_killed_nodes_serve_but_a_blackout_waits_for_all_five_and_names_the_one_that_is_gone() {
    let lab = Lab::funded("");
    (1..=5).for_each(|id| lab.run(&format!("lab kill {id}")));
    (1..=3).for_each(|id| lab.run(&format!("lab start {id}")));
    lab.ask("transfer send 2=-1 300=1");

    (1..=5).for_each(|id| lab.run(&format!("lab power-off {id}")));
    assert!(lab.manifest().nodes.iter().all(|node| !node.boot_token.exists()));
    (2..=5).for_each(|id| lab.run(&format!("lab start {id}")));
    let remedy = "start an empty node under its id";
    eventually(|| {
        let request = ureq::get(lab.node(2).url("/readyz")).config().proxy(None);
        let response = request.http_status_as_error(false).build().call();
        let said = response.and_then(|mut it| it.body_mut().read_to_string()).unwrap_or_default();
        said.contains("wait for node 1.") && said.contains(remedy)
    });
    let status = lab.output("status --timeout 8s");
    let said = String::from_utf8_lossy(&[status.stdout, status.stderr].concat()).into_owned();
    assert!(said.contains("cannot reach node 1.") && said.contains(remedy), "{said}");

    fs::remove_dir_all(lab.node(1).data_dir).unwrap();
    lab.run("lab start 1");
    assert_eq!(lab.balance(300), "1");
}

#[test]
fn a_lab_resumes_on_other_ports_after_a_reboot() {
    let lab = Lab::funded("--nodes 3");
    (1..=3).for_each(|id| lab.run(&format!("lab power-off {id}")));
    lab.run("lab down");
    let before = lab.manifest();
    // It fails only if another lab has taken the ports already.
    let _taken = UdpSocket::bind(before.time_servers[0].address);
    lab.run("lab up");
    assert_ne!(lab.node(1).peer, before.nodes[0].peer);
    assert_eq!(lab.balance(2), "1000");
}

#[test]
fn a_start_with_restored_is_sent_to_the_runbook() {
    let start = Command::new(env!("CARGO_BIN_EXE_tallydb")).args(["start", "--restored"]).output();
    let Output { status, stderr, .. } = start.unwrap();
    assert!(!status.success() && String::from_utf8_lossy(&stderr).contains("in the runbook"));
}

#[test]
fn partitions_reach_nodes_that_were_dead_or_paused() {
    let lab = Lab::funded("");
    lab.run("lab kill 1");
    lab.run("lab partition 1,2 3,4,5");
    lab.run("lab start 1");
    assert_eq!([lab.deaf_to(1), lab.deaf_to(3)], [json!([3, 4, 5]), json!([1, 2])]);
    lab.ask("transfer send 2=-1 300=1");

    lab.run("lab pause 2");
    lab.run("lab heal");
    lab.run("lab resume 2");
    eventually(|| lab.deaf_to(2) == json!([]));
    eventually(|| lab.manifest().nodes.iter().all(Node::is_ready));
}

#[test]
fn clock_faults_hold_for_the_chosen_nodes_until_they_are_ended() {
    let lab = Lab::funded("--nodes 3");
    lab.run("lab clock --zone 2 --uncertainty 250ms");
    assert!(lab.epsilon(2) >= 250 * MS);
    lab.run("lab clock --node 2 --skew=-200ms");
    let latest = lab.node(2).read_clock().unwrap().latest;
    assert!(latest < lab.manifest().reference.now() + 200 * MS);
    lab.run("lab stop 2");
    lab.run("lab start 2");
    eventually(|| lab.epsilon(2) >= 250 * MS);
    eventually(|| (4 * MS..5 * MS).contains(&lab.epsilon(1)));

    lab.run("lab clock --node 1 --stall");
    eventually(|| lab.epsilon(1) > 10 * MS);
    lab.run("lab clock");
    eventually(|| (1..=3).all(|id| (4 * MS..5 * MS).contains(&lab.epsilon(id))));

    lab.run("lab clock --uncertainty 600ms");
    lab.expect(4, "balance 2 --timeout 2s");
    lab.run("lab clock --uncertainty 4ms");
    assert_eq!(lab.balance(2), "1000");
}

#[test]
fn a_node_whose_clock_steps_stamps_nothing_until_its_peers_agree_with_it() {
    // One node has no peers to catch its lie, and shows that the step alone stops it.
    let lab = Lab::funded("--nodes 1");
    lab.run("lab clock --skew=-3600s");
    lab.expect(4, "balance 2 --timeout 5s");
    let readiness = ureq::get(format!("http://{}/readyz", lab.node(1).http));
    let request = readiness.config().proxy(None).http_status_as_error(false).build();
    let problem: Value = request.call().unwrap().body_mut().read_json().unwrap();
    assert_eq!(problem["code"], "clock_uncertain");
    lab.run("lab clock");
    assert_eq!(lab.balance(2), "1000");

    lab.run("lab clock --skew=3600s");
    lab.ask("transfer send --id later 1=-1 2=1");
    assert_eq!(lab.balance(2), "1001");
}

#[test]
fn what_cannot_be_done_is_refused_before_anything_starts() {
    let lab = Lab::empty();
    for command in ["lab up --nodes 0", "lab down", "lab heal"] {
        lab.expect(1, command);
    }
    lab.expect(2, "status");
    assert_eq!(fs::read_dir(lab.0.path()).unwrap().count(), 0);
}

#[test]
fn an_address_left_in_the_environment_never_stands_in_for_the_lab() {
    let lab = Lab::empty();
    for command in ["bench", "status"] {
        let mut tallydb = Command::new(env!("CARGO_BIN_EXE_tallydb"));
        tallydb.args([command, "--dir"]).arg(lab.0.path()).env("TALLYDB_ADDRESS", "127.0.0.1:1");
        let output = tallydb.output().unwrap();
        assert_eq!(output.status.code(), Some(2), "{output:?}");
    }
}

#[test]
fn the_command_line_holds_money_and_changes_accounts() {
    let lab = Lab::funded("--nodes 1 --zones 1");
    lab.ask("hold place --id room --expires-in 1h 2=-600 300=600");
    lab.ask("hold place --id taxi --expires-in 1h 2=-100 300=100");
    assert_eq!(lab.ask("balance 2")["balances"][0]["available"], "300");
    lab.ask("hold capture 2 room 2=-450 300=450");
    assert_eq!(lab.ask("hold show 2 room")["captured"][1]["amount"], "450");
    lab.ask("hold void 2 taxi");
    assert_eq!(lab.answer(3, "hold capture 2 taxi --amount 5")["reason"], "hold_voided");

    lab.ask("account set-limit 2 50");
    lab.ask("account set-metadata 2 Alice");
    lab.ask("account freeze 2");
    let shown = lab.ask("account show 2");
    let fields = ["available", "credit_limit", "metadata", "state"].map(|field| &shown[field]);
    assert_eq!(fields, ["550", "50", "Alice", "frozen"]);
    lab.ask("account unfreeze 2");
    assert_eq!(lab.answer(3, "account close 2")["reason"], "account_not_empty");
}
