//! `bench` never touches books that it did not begin (bug 444). A lab that is reached by its address
//! stands for a real cluster.

use super::*;

const SHORT: &str = "bench --json --rate 50 --seconds 1 --timeout 60s --ranges 3";

impl Lab {
    /// Starts a command as an operator would, with the runbook's variables.
    fn spawn_by_address(&self, command: &str) -> Child {
        let address = self.manifest().nodes[0].grpc.to_string();
        self.command(command).env("TALLYDB_ADDRESS", address).spawn().unwrap()
    }

    fn with_customers(self) -> Self {
        self.run("account open 1 --allow-negative --timeout 60s");
        self.run("account open 2 --timeout 60s");
        self.run("transfer send 1=-500 2=500 --timeout 60s");
        self
    }

    /// How many accounts and ranges there are, and every balance of the first accounts.
    fn state(&self) -> [Value; 3] {
        let balances = self.run("balance 1 2 --json --timeout 60s")["balances"].take();
        let ranges =
            self.run("range list --json --timeout 60s")["ranges"].as_array().unwrap().len();
        [self.run("audit --json --timeout 60s")["accounts"].take(), ranges.into(), balances]
    }
}

#[track_caller]
fn assert_refused(child: Child, why: &str) {
    let output = child.wait_with_output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && complaint.contains(why), "{complaint}");
}

#[test]
fn books_in_use_are_refused_with_nothing_written() {
    let lab = Lab::up(1).with_customers();
    let before = lab.state();
    fs::write(lab.dir().join("trace"), "{\"at_us\": 0, \"op\": \"open\", \"account\": 7}\n")
        .unwrap();
    for load in ["--accounts 10", "--accounts 50 --workload hostile", "--accounts 2 --trace trace"]
    {
        assert_refused(lab.spawn_by_address(&format!("{SHORT} {load}")), "did not begin them");
    }
    assert_eq!(lab.state(), before);
    assert_eq!(lab.run(&format!("{SHORT} --accounts 10"))["verified"], true);
    // That run was on a lab, and marked nothing.
    assert_refused(lab.spawn_by_address(&format!("{SHORT} --accounts 10")), "did not begin them");
}

#[test]
fn blank_books_are_marked_and_later_customers_are_left_alone() {
    let lab = Lab::up(1);
    for load in ["--accounts 10", "--accounts 50 --workload hostile", "--accounts 10"] {
        let run = finish(lab.spawn_by_address(&format!("{SHORT} {load}")), true);
        assert_eq!(run["verified"], true);
    }
    lab.run("account open 60 --timeout 60s");
    let before = lab.state();
    assert_refused(lab.spawn_by_address(&format!("{SHORT} --accounts 70")), "account 60 exists");
    assert_eq!(lab.state(), before);
    finish(lab.spawn_by_address(&format!("{SHORT} --accounts 59")), true);
}

#[test]
fn runs_that_start_at_once_on_blank_books_all_go_ahead() {
    let lab = Lab::up(1);
    let reads = "bench --rate 0 --read-rate 20 --seconds 1 --timeout 60s --accounts 10 --ranges 0";
    let runs = [(); 4].map(|()| lab.spawn_by_address(reads));
    runs.into_iter().for_each(|run| _ = finish(run, true));
}

#[test]
fn a_machine_that_is_given_another_cluster_sends_it_nothing() {
    let (lab, real) = (Lab::up(1), Lab::up(1).with_customers());
    let (before, address) = (real.state(), lab.manifest().spare_address());
    let bench = format!("{SHORT} --accounts 10 --machines 2");
    let guest = real.spawn_by_address(&format!("{bench} --join {address}"));
    let host = lab.spawn(&format!("{bench} --listen {address}"));
    assert_refused(guest, "two clusters");
    assert_refused(host, "two clusters");
    assert_eq!(real.state(), before);
}

#[test]
fn a_cluster_on_a_lab_s_ports_is_not_taken_for_that_lab() {
    let (real, stale) = (Lab::up(1).with_customers(), tempfile::tempdir().unwrap());
    let mut manifest = real.manifest();
    manifest.cluster = "gone".into();
    fs::write(stale.path().join("lab.json"), serde_json::to_vec(&manifest).unwrap()).unwrap();
    let before = real.state();
    for (command, why) in [(SHORT, "did not begin them"), ("lab show traffic", "another cluster")] {
        assert_refused(
            real.command(command).env("TALLYDB_DIR", stale.path()).spawn().unwrap(),
            why,
        );
    }
    assert_eq!(real.state(), before);
}

#[test]
fn a_tenant_can_neither_mark_the_books_nor_forge_the_marker() {
    let lab = Lab(tempfile::tempdir().unwrap());
    lab.run("lab up --memory-mib 256 --nodes 1 --secure");
    let ca = lab.manifest().security.unwrap().ca;
    let token = |flags| {
        let created = lab.run(&format!("token create --json --timeout 60s {flags}"));
        format!("--ca {} --token {}", ca.display(), created["token"].as_str().unwrap())
    };
    let tenant = token("shop --role treasurer --accounts 1-7700000000000000999");
    let admin = token("operator --role admin");
    let bench = |caller| lab.spawn_by_address(&format!("{SHORT} --accounts 10 {caller}"));
    assert_refused(bench(&tenant), "as an admin can");
    let forge = "account open 7699999999999999999 --name tallydb-bench/made-up-money --timeout 60s";
    finish(lab.spawn_by_address(&format!("{forge} {tenant}")), true);
    assert_refused(bench(&admin), "did not begin them");
}
