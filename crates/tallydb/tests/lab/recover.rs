//! `tallydb recover`, step by step and as `lab recover`. `tests/runbook/test.sh` follows the runbook's page.

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Command, Output},
};

use serde_json::Value;

use super::Lab;

fn said(output: &Output) -> String {
    [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it)).concat()
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

impl Lab {
    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Runs a command in the lab's directory, and returns all that it prints.
    #[track_caller]
    fn by_hand(&self, code: i32, command: &str) -> String {
        let mut tallydb = Command::new(env!("CARGO_BIN_EXE_tallydb"));
        let output = tallydb.args(command.split(' ')).current_dir(self.0.path()).output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{command}: {}", said(&output));
        said(&output)
    }

    #[track_caller]
    fn refuses(&self, command: &str, reason: &str) {
        let said = self.by_hand(1, command);
        assert!(said.contains(reason), "{command}: {said}");
    }

    fn inspect(&self, node: u16) {
        self.by_hand(
            0,
            &format!("recover inspect --config config/node{node}.toml --out {node}.json"),
        );
    }

    fn kill_all(&self) {
        self.manifest().nodes.iter().for_each(|node| self.run(&format!("lab kill {}", node.id)));
    }

    /// Puts a plan's name in every node's file, and starts them all.
    fn start_as_planned(&self, plan: &str) {
        let read =
            |name| serde_json::from_slice::<Value>(&fs::read(self.path(name)).unwrap()).unwrap();
        let mut manifest = read("lab.json");
        manifest["cluster"] = read(plan)["cluster"].take();
        fs::write(self.path("lab.json"), manifest.to_string()).unwrap();
        self.manifest().nodes.iter().for_each(|node| self.run(&format!("lab start {}", node.id)));
    }
}

fn apply(node: u16, plan: &str) -> String {
    format!("recover apply --config config/node{node}.toml --plan {plan}")
}

#[test]
fn a_secure_lab_is_recovered_with_new_tokens_and_refuses_its_old_disks() {
    let lab = Lab::funded("--secure");
    lab.ask("range split 300");
    lab.ask("transfer send --id rent 2=-10 300=10");
    let before = lab.manifest();
    (1..=5).for_each(|node| lab.run(&format!("lab power-off {node}")));
    fs::remove_dir_all(lab.node(1).data_dir).unwrap();
    copy(&lab.node(5).data_dir, &lab.path("data/node5.old"));
    assert!(said(&lab.expect(1, "lab recover --lost 2,3")).contains("name the node in --lost"));
    lab.run("lab recover --lost 1,2,3");

    assert_ne!(lab.manifest().cluster, before.cluster);
    assert_eq!([2, 300].map(|account| lab.balance(account)), ["990", "10"]);
    lab.ask("transfer send --id rent 2=-10 300=10");
    lab.ask("transfer send --id more 2=-1 300=1");
    assert_eq!(lab.balance(300), "11");
    lab.ask("range verify --transactions");
    assert_eq!(lab.ask("recover verify")["open"], true);
    let old_token = before.credentials().unwrap().unwrap().token;
    lab.expect(6, &format!("balance 2 --token {}", old_token.reveal()));

    for (node, old_disk) in [(2, "data/node2.lost-1"), (5, "data/node5.old")] {
        lab.run(&format!("lab kill {node}"));
        fs::remove_dir_all(lab.node(node).data_dir).unwrap();
        fs::rename(lab.path(old_disk), lab.node(node).data_dir).unwrap();
        let refusal = said(&lab.expect(1, &format!("lab start {node}")));
        assert!(refusal.contains(&format!("it is for cluster {:?}", before.cluster)), "{refusal}");
    }
    assert_eq!(lab.balance(300), "11");
}

#[test]
fn a_lab_of_one_grows() {
    let lab = Lab::funded("--nodes 1");
    lab.expect(1, "lab recover --add 1");
    lab.run("lab recover --add 2");
    lab.run("lab kill 1");
    lab.ask("transfer send --id rent 2=-10 300=10");
    assert_eq!(lab.balance(2), "990");
}

#[test]
fn each_step_says_what_is_wrong_and_can_be_run_again() {
    let lab = Lab::funded("--nodes 3");
    assert!(said(&lab.expect(3, "recover verify")).contains("not made by `recover`"));
    lab.refuses("recover inspect --config config/node1.toml", "stop the node first");
    lab.kill_all();
    lab.refuses(
        "recover inspect --config config/node1.toml --cluster other",
        "left from a rehearsal",
    );
    (2..=3).for_each(|node| lab.inspect(node));
    lab.refuses("recover plan --out plan.json 2.json 3.json", "neither inspected nor lost: 1.");
    lab.refuses("recover plan --out plan.json --lost 1 2.json lab.json", "not a whole file");

    let plan = "recover plan --out plan.json --lost 1 2.json 3.json";
    let first = lab.by_hand(0, plan);
    lab.inspect(2);
    assert_eq!(lab.by_hand(0, plan), first, "the same plan got a second name");
    lab.refuses("recover plan --out plan.json --lost 1,2 3.json", "is not this plan");
    lab.refuses(&apply(1, "plan.json"), "that node must start empty");
    lab.refuses(&apply(2, "2.json"), "it is from `recover inspect`");
    let text = fs::read_to_string(lab.path("plan.json")).unwrap();
    fs::write(lab.path("edited.json"), text.replacen("\"lab-", "\"other-", 1)).unwrap();
    lab.refuses(&apply(2, "edited.json"), "not a whole file");

    // Node 3 runs again when node 2 has the plan already.
    (0..2).for_each(|_| _ = lab.by_hand(0, &apply(2, "plan.json")));
    lab.run("lab start 3");
    lab.run("lab stop 3");
    lab.refuses(&apply(3, "plan.json"), "changed since it was inspected");
    (2..=3).for_each(|node| lab.inspect(node));
    lab.by_hand(0, "recover plan --out second.json --lost 1 2.json 3.json");
    (2..=3).for_each(|node| _ = lab.by_hand(0, &apply(node, "second.json")));
    lab.refuses(&apply(2, "plan.json"), "changed since it was inspected");

    fs::remove_dir_all(lab.node(1).data_dir).unwrap();
    lab.start_as_planned("second.json");
    lab.expect(4, "balance 2 --timeout 2s");
    let moment = lab.ask("recover verify")["intact_through"].as_str().unwrap().to_owned();
    let advice = lab.by_hand(0, "recover verify --dir .");
    for words in [&moment, "answered with a later timestamp", "no outcome"] {
        assert!(advice.contains(words), "{advice}");
    }
    assert_eq!(lab.balance(2), "1000");
}

/// Two clusters would then have one name.
#[test]
fn a_plan_cannot_be_applied_both_to_a_disk_and_to_its_copy() {
    let lab = Lab::funded("--nodes 1");
    lab.kill_all();
    lab.inspect(1);
    lab.by_hand(0, "recover plan --out plan.json 1.json");
    let (disk, aside) = (lab.node(1).data_dir, lab.path("original"));
    fs::rename(&disk, &aside).unwrap();
    copy(&aside, &disk);
    lab.refuses(&apply(1, "plan.json"), "not the copy that was inspected");

    // As on another machine, or after a reboot.
    let memory = tempfile::tempdir_in("/dev/shm").unwrap();
    let on_original = format!("{} --data-dir original", apply(1, "plan.json"));
    let elsewhere = format!("{on_original} --runtime-dir {}/run", memory.path().display());
    lab.refuses(&elsewhere, "its machine has rebooted");
    lab.by_hand(0, &on_original);

    // A copy that is made afterwards has the name, and must never serve.
    fs::remove_dir_all(&disk).unwrap();
    copy(&aside, &disk);
    lab.start_as_planned("plan.json");
    lab.expect(4, "recover verify --timeout 5s");
    lab.run("lab recover");
    assert_eq!(lab.balance(2), "1000");
}

#[test]
fn no_node_starts_on_a_disk_whose_plan_was_cut_short_until_it_is_applied_again() {
    let lab = Lab::funded("--nodes 1");
    lab.kill_all();
    lab.inspect(1);
    lab.by_hand(0, "recover plan --out plan.json 1.json");
    // The store is converted before this file is written.
    let obstacle = lab.node(1).data_dir.join("identity.new");
    fs::create_dir(&obstacle).unwrap();
    lab.by_hand(1, &apply(1, "plan.json"));
    fs::remove_dir(obstacle).unwrap();
    assert!(said(&lab.expect(1, "lab start 1")).contains("`recover apply` was cut short"));
    lab.by_hand(0, &apply(1, "plan.json"));
    lab.start_as_planned("plan.json");
    lab.ask("recover verify");
    assert_eq!(lab.balance(2), "1000");
}

#[test]
fn the_action_log_is_taken_from_the_survivor_that_has_most_of_it() {
    let lab = Lab::funded("--nodes 5");
    lab.ask("range split 2");
    lab.run("lab kill 4");
    lab.ask("range split 300");
    let actions = || lab.by_hand(0, "actions --dir . --json");
    let before = actions();
    assert_eq!(before.matches(r#""split""#).count(), 2, "{before}");
    // Node 5 is in every quorum from now on.
    lab.run("lab kill 3");
    lab.ask("range split 301");

    lab.run("lab recover --lost 1,2,3");
    assert_eq!(actions().matches(r#""split""#).count(), 3);
    lab.ask("range verify");
}

/// Under the shipped unit, only the node's own environment names its runtime directory.
#[test]
fn an_inspection_finds_the_boot_token_in_any_environment_and_the_plan_names_stores_with_none() {
    let lab = Lab::funded("--nodes 3");
    lab.kill_all();
    lab.run("lab power-off 3");
    let memory = tempfile::tempdir_in("/dev/shm").unwrap();
    for node in 1..=3 {
        let inspect = format!("recover inspect --config config/node{node}.toml --out {node}.json");
        let said =
            lab.by_hand(0, &format!("{inspect} --runtime-dir {}/run", memory.path().display()));
        assert_eq!(said.contains("No boot token"), node == 3, "{said}");
    }
    let plan = lab.by_hand(0, "recover plan --out plan.json 1.json 2.json 3.json");
    assert!(plan.contains("The disks have every commit, unless"), "{plan}");
    assert!(plan.contains("The newest write on them is of 20"), "{plan}");
    assert!(plan.contains("the disks of nodes 3 are"), "{plan}");
}
