//! Machines that have been decommissioned or replaced, and come back.

use std::{
    fs,
    net::TcpListener,
    process::{Child, Command, Stdio},
};

use serde_json::{Value, json};
use tally_lab::State;
use tally_security::Role;
use tally_server::Config;
use tally_types::NodeId;

use crate::{Cluster, eventually, security::Secure, transfer};

const LEAVER: u16 = 4;

#[test]
fn nothing_can_be_done_through_a_decommissioned_node_until_it_is_recommissioned() {
    let secure = Secure::up("--secure --nodes 4 --zones 3", "info");
    let (lab, admin) = (&secure.0.lab, secure.token(Role::Admin));
    let ask = |node, route, body: Value| secure.ask_once(node, &admin, route, &body);
    let insist = |node, route, body: Value| {
        eventually(|| Some(ask(node, route, body.clone())).filter(|it| it.status == 200)).json
    };
    for id in [1, 2] {
        insist(LEAVER, "POST /v1/accounts", json!({"id": id, "allow_negative": true}));
    }
    let assert_shut_out = |id| {
        let says_so = || ask(LEAVER, "GET /readyz", Value::Null).text.contains("decommissioned");
        eventually(|| says_so().then_some(()));
        let token = json!({"name": id, "role": "admin"});
        assert_ne!(ask(LEAVER, "POST /v1/transfers", transfer(id, 1, 2, 5)).status, 200);
        assert_ne!(ask(LEAVER, "POST /v1/admin/tokens", token).status, 200);
    };
    let has_heard = |node: u16| {
        let file = secure.0.node(node).data_dir.join("decommissioned");
        fs::read_to_string(file).is_ok_and(|text| text.contains(&format!("\n{LEAVER}\n")))
    };

    insist(1, "POST /v1/admin/decommission", json!({"node": LEAVER}));
    eventually(|| (1..LEAVER).all(has_heard).then_some(()));
    assert_shut_out("while-running");

    // Node 1 alone has no directory to ask.
    (1..=LEAVER).for_each(|node| lab.kill(NodeId(node)).unwrap());
    [1, LEAVER].into_iter().for_each(|node| lab.start(NodeId(node)).unwrap());
    assert_shut_out("with-no-directory");
    [2, 3].into_iter().for_each(|node| lab.start(NodeId(node)).unwrap());
    insist(1, "GET /v1/accounts/2", Value::Null);
    assert_shut_out("after-a-restart");
    assert_eq!(insist(1, "GET /v1/accounts/2", Value::Null)["balance"], "0");

    // Node 3 misses the order, and comes back to a directory that only node 4 can tell it of.
    lab.kill(NodeId(3)).unwrap();
    insist(1, "POST /v1/admin/recommission", json!({"node": LEAVER}));
    insist(LEAVER, "POST /v1/transfers", transfer("back", 1, 2, 5));
    let directory = tally_types::RangeId::DIRECTORY.0;
    insist(1, "POST /v1/admin/move", json!({"range": directory, "from": 1, "to": LEAVER}));
    insist(1, "POST /v1/admin/lease", json!({"range": directory, "to": LEAVER}));
    lab.start(NodeId(3)).unwrap();
    eventually(|| (!has_heard(3)).then_some(()));
    assert_eq!(insist(3, "GET /v1/accounts/2", Value::Null)["balance"], "5");
}

/// Bug 630.
#[test]
fn a_decommissioned_node_on_an_empty_disk_logs_why_it_finds_no_cluster() {
    let secure = Secure::up("--secure --nodes 4 --zones 3", "info");
    let (lab, admin) = (&secure.0.lab, secure.token(Role::Admin));
    let ask = |node, route, body: Value| secure.ask_once(node, &admin, route, &body);
    let order = || ask(1, "POST /v1/admin/decommission", json!({"node": LEAVER}));
    eventually(|| (order().status == 200).then_some(()));
    let has_left = || ask(LEAVER, "GET /readyz", Value::Null).text.contains("decommissioned");
    eventually(|| has_left().then_some(()));

    lab.kill(NodeId(LEAVER)).unwrap();
    fs::remove_dir_all(secure.0.node(LEAVER).data_dir).unwrap();
    lab.start(NodeId(LEAVER)).unwrap();
    let log = || fs::read_to_string(secure.0.dir.path().join("logs/node4.log")).unwrap();
    eventually(|| log().contains("the node is decommissioned").then_some(()));
}

/// A process that is killed when this is dropped.
struct Machine(Child);

impl Drop for Machine {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

impl Cluster {
    fn config(&self, id: u16) -> Config {
        let file = self.dir.path().join(format!("config/node{id}.toml"));
        toml::from_str(&fs::read_to_string(file).unwrap()).unwrap()
    }

    /// Starts a node that the lab does not know of.
    fn boot(&self, config: &Config) -> Machine {
        let file = config.data_dir.with_extension("toml");
        fs::write(&file, config.to_toml()).unwrap();
        let mut start = Command::new(env!("CARGO_BIN_EXE_tallydb"));
        Machine(start.args(["start", "--config"]).arg(file).stderr(Stdio::null()).spawn().unwrap())
    }
}

impl Machine {
    fn exit_code(mut self) -> Option<i32> {
        eventually(|| self.0.try_wait().unwrap()).code()
    }
}

#[test]
fn a_replaced_machine_does_not_take_its_id_back_while_its_replacement_is_down() {
    let cluster = Cluster::start(3);
    let old = cluster.config(3);
    let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.9:0").unwrap());
    let [peer_listen, grpc_listen, http_listen] = listeners.map(|it| it.local_addr().unwrap());
    let data_dir = cluster.dir.path().join("replacement");
    let new =
        Config { peer_listen, grpc_listen, http_listen, pg_listen: None, data_dir, ..old.clone() };
    let is_ready = || ureq::get(format!("http://{http_listen}/readyz")).call().ok();

    // A replacement that is started too soon can be started again.
    assert_eq!(cluster.boot(&new).exit_code(), Some(7));
    cluster.lab.kill(NodeId(3)).unwrap();
    let replacement = cluster.boot(&new);
    eventually(is_ready);

    assert_eq!(cluster.boot(&old).exit_code(), Some(7));
    drop(replacement);
    assert_eq!(cluster.boot(&old).exit_code(), Some(7));
    let replacement = cluster.boot(&new);
    eventually(is_ready);

    // The operator can still go back.
    drop(replacement);
    fs::remove_file(old.data_dir.join("replaced")).unwrap();
    cluster.lab.start(NodeId(3)).unwrap();
    eventually(|| cluster.node(3).is_ready().then_some(()));
    assert_eq!(cluster.node(3).process.state(), State::Running);
}

#[test]
fn token_commands_go_to_the_address_given_and_on_from_a_node_that_cannot_serve() {
    let secure = Secure::start(3);
    let (lab, admin) = (&secure.0.lab, secure.token(Role::Admin));
    let ca = lab.manifest().unwrap().security.unwrap().ca;
    let succeeds = |words: &str, nodes: &[u16]| {
        let addresses = Vec::from_iter(nodes.iter().map(|it| secure.0.node(*it).grpc.to_string()));
        let mut command = secure.command(&format!("{words} --address {}", addresses.join(",")));
        command.env_remove("TALLYDB_DIR").env("TALLYDB_CA", &ca).env("TALLYDB_TOKEN", &admin);
        eventually(|| command.output().unwrap().status.success().then_some(()));
    };
    secure.create("stolen", Role::App);
    succeeds("token revoke stolen --id once", &[3]);
    let log = || fs::read_to_string(secure.0.dir.path().join("logs/node3.log")).unwrap();
    eventually(|| log().contains("revoking a token").then_some(()));

    assert!(secure.command("lab partition 1").output().unwrap().status.success());
    succeeds("token list", &[1, 2]);
}
