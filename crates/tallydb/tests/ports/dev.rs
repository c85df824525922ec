//! `tallydb dev`.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Child, Command, Stdio},
};

use serde_json::{Value, json};

use crate::{Answer, eventually, exchange, transfer};

const TALLYDB: &str = env!("CARGO_BIN_EXE_tallydb");

/// A process that is killed when this is dropped.
pub struct Dev {
    pub process: Child,
    pub http: String,
}

impl Dev {
    /// Returns once it says that it is ready.
    fn start(temporary: &Path, flags: &[&str]) -> Self {
        Self::start_by(Command::new(TALLYDB), temporary, flags)
    }

    /// The same, with a `command` that runs the binary.
    pub fn start_by(mut command: Command, temporary: &Path, flags: &[&str]) -> Self {
        command.args(["dev", "--http", "127.0.0.1:0"]).args(flags).env("TMPDIR", temporary);
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(process.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let http = line.strip_prefix("ready http=").unwrap().split(' ').next().unwrap().into();
        Self { process, http }
    }

    fn ask(&self, method: &str, path: &str, body: Value) -> Answer {
        let url = format!("http://{}{path}", self.http);
        exchange(tally_lab::http_client(None), method, &url, &body.to_string())
    }

    pub fn pay(&self) {
        for id in [1, 2] {
            self.ask("POST", "/v1/accounts", json!({"id": id, "allow_negative": true})).ok();
        }
        self.ask("POST", "/v1/transfers", transfer("first", 1, 2, 5)).ok();
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

#[test]
fn two_run_side_by_side_and_leave_nothing_behind_though_they_are_killed() {
    let temporary = tempfile::tempdir().unwrap();
    let left = || fs::read_dir(temporary.path()).unwrap().count();
    let [one, other] = [(); 2].map(|()| Dev::start(temporary.path(), &[]));
    one.pay();
    other.ask("GET", "/readyz", Value::Null).ok();
    other.ask("GET", "/v1/accounts/2", Value::Null).problem(404, "not_found");
    assert_eq!(left(), 2);
    drop((one, other));
    eventually(|| (left() == 0).then_some(()));
}

#[test]
fn it_resumes_from_its_dir_where_other_commands_find_it() {
    let dir = tempfile::tempdir().unwrap();
    let flags = ["--dir", dir.path().to_str().unwrap()];
    Dev::start(dir.path(), &flags).pay();
    let _again = Dev::start(dir.path(), &flags);
    let output =
        Command::new(TALLYDB).args(["balance", "2", "--json"]).args(flags).output().unwrap();
    let read: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(read["balances"][0]["balance"], "5");
}

#[test]
fn a_dir_leads_to_no_other_process_that_has_its_address() {
    let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let dev = Dev::start(original.path(), &["--dir", original.path().to_str().unwrap()]);
    dev.pay();
    fs::copy(original.path().join("lab.json"), copy.path().join("lab.json")).unwrap();
    let output = Command::new(TALLYDB).args(["balance", "2", "--dir"]).arg(copy.path()).output();
    assert_eq!(output.unwrap().status.code(), Some(4));
}

#[test]
fn a_first_start_that_is_cut_short_leaves_a_dir_that_serves() {
    let dir = tempfile::tempdir().unwrap();
    let flags = ["--dir", dir.path().to_str().unwrap()];
    let mut first = Command::new(TALLYDB);
    first.args(["dev", "--http", "127.0.0.1:0"]).args(flags).stdout(Stdio::null());
    let mut first = Dev { process: first.spawn().unwrap(), http: String::new() };
    while fs::read_dir(dir.path()).unwrap().next().is_none() {
        assert_eq!(first.process.try_wait().unwrap(), None);
    }
    drop(first);
    let data_dir = dir.path().join("dev-node");
    assert!(!data_dir.exists() || data_dir.join("store/seal").exists(), "it is half founded");
    Dev::start(dir.path(), &flags).pay();
}
