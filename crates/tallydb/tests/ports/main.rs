//! A node's three ports and its process, tested from outside on a lab.

mod account_limits;
mod actions;
#[cfg(feature = "sql")]
mod agreement;
mod archive;
mod backup;
mod cards;
mod changes;
mod commands;
mod costly_calls;
mod dates;
mod day_zone;
mod deploy;
mod dev;
mod forgery;
mod grpc;
mod holds;
mod http;
mod keys;
mod leavers;
mod leg_order;
mod limits;
mod metadata;
mod moments;
mod moving_in;
mod names;
mod neighbours;
mod orders;
mod outages;
mod overloads;
mod payments;
mod places;
mod printing;
mod process;
mod ranges;
mod renewal;
mod request_context;
mod security;
mod shared_ids;
mod slow_clients;
#[cfg(feature = "sql")]
mod sql;
mod statements;
mod stream;
mod surroundings;
mod tags;
mod tenants;
mod token_lives;
mod trial_balance;
#[cfg(feature = "sql")]
mod tutorial;

use std::{
    fs,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use tally_lab::{Lab, Node, Options};
use tally_types::NodeId;
use tempfile::TempDir;
use ureq::{config::ConfigBuilder, typestate::AgentScope};

/// A lab in which account 1 has paid 1000 to account 2, and account 300 is empty.
struct Cluster {
    lab: Lab,
    dir: TempDir,
}

struct Answer {
    status: u16,
    kind: String,
    text: String,
    json: Value,
}

impl Cluster {
    fn empty(nodes: u16, options: Options) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let lab = Lab::with_binary(dir.path(), env!("CARGO_BIN_EXE_tallydb")).unwrap();
        let cluster = Self { lab, dir };
        let options = Options { nodes: Some(nodes), memory_mib: Some(256), ..options };
        cluster.lab.up(options).unwrap();
        cluster
    }

    fn start(nodes: u16) -> Self {
        let cluster = Self::empty(nodes, Options::default());
        for id in [1, 2, 300] {
            cluster.post("/v1/accounts", json!({"id": id, "allow_negative": id == 1})).ok();
        }
        cluster.post("/v1/transfers", transfer("funding", 1, 2, 1000)).ok();
        cluster
    }

    fn node(&self, id: u16) -> Node {
        self.lab.manifest().unwrap().node(NodeId(id)).unwrap().clone()
    }

    fn get(&self, path: &str) -> Answer {
        self.send("GET", path, "")
    }

    fn post(&self, path: &str, body: Value) -> Answer {
        self.send("POST", path, &body.to_string())
    }

    /// Asks node 1, and again while the answer says to, as it may on a busy machine.
    fn send(&self, method: &str, path: &str, body: &str) -> Answer {
        eventually(|| {
            let answer = send_once(&self.node(1), method, path, body);
            (![429, 503, 504].contains(&answer.status)).then_some(answer)
        })
    }

    /// What a command line printed as JSON, or else its exit code and its complaint.
    fn run(&self, line: &str) -> Result<Value, (i32, String)> {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tallydb"));
        command.args(line.split(' ')).arg("--json").arg("--dir").arg(self.dir.path());
        let output = command.output().unwrap();
        match output.status.code().unwrap() {
            0 => Ok(serde_json::from_slice(&output.stdout).unwrap()),
            code => Err((code, String::from_utf8_lossy(&output.stderr).into())),
        }
    }

    /// All that its processes have logged.
    fn logs(&self) -> String {
        let logs = fs::read_dir(self.dir.path().join("logs")).unwrap();
        logs.map(|log| fs::read_to_string(log.unwrap().path()).unwrap()).collect()
    }

    fn balance(&self, account: u64) -> Value {
        self.get(&format!("/v1/accounts/{account}")).ok()["balance"].take()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if thread::panicking() {
            for log in fs::read_dir(self.dir.path().join("logs")).into_iter().flatten().flatten() {
                let text = fs::read_to_string(log.path()).unwrap_or_default();
                eprintln!("--- {}\n{text}", log.file_name().display());
            }
        }
        let _ = self.lab.down();
    }
}

impl Answer {
    #[track_caller]
    fn expect(self, status: u16) -> Value {
        assert_eq!(self.status, status, "{}", self.text);
        self.json
    }

    #[track_caller]
    fn ok(self) -> Value {
        self.expect(200)
    }

    /// Checks that this is a problem document, and returns the field that it blames.
    #[track_caller]
    fn problem(self, status: u16, code: &str) -> Value {
        assert_eq!(self.kind, "application/problem+json", "{}", self.text);
        let mut problem = self.expect(status);
        assert_eq!((&problem["status"], &problem["code"]), (&json!(status), &json!(code)));
        problem["field"].take()
    }
}

fn send_once(node: &Node, method: &str, path: &str, body: &str) -> Answer {
    exchange(tally_lab::http_client(None), method, &node.url(path), body)
}

fn exchange(client: ConfigBuilder<AgentScope>, method: &str, url: &str, body: &str) -> Answer {
    let request = ureq::http::Request::builder().method(method).uri(url).body(body).unwrap();
    let mut response = client.http_status_as_error(false).build().new_agent().run(request).unwrap();
    let kind = response.headers()["content-type"].to_str().unwrap().to_owned();
    let text = response.body_mut().read_to_string().unwrap();
    let json = serde_json::from_str(&text).unwrap_or_default();
    Answer { status: response.status().as_u16(), kind, text, json }
}

fn transfer(id: &str, from: u64, to: u64, amount: i64) -> Value {
    let legs = json!([{"account": from, "amount": -amount}, {"account": to, "amount": amount}]);
    json!({"id": id, "legs": legs})
}

#[track_caller]
fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        if let Some(result) = attempt() {
            return result;
        }
        assert!(Instant::now() < deadline, "it never came true");
        thread::sleep(Duration::from_millis(50));
    }
}
