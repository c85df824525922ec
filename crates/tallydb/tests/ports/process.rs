//! How a node starts and stops, and meets garbage and a bad disk.

use std::{
    fs,
    io::{Read, Write},
    net::{Shutdown, TcpListener, TcpStream, UdpSocket},
    path::Path,
    process::Stdio,
    time::Duration,
};

use rand::{Rng, SeedableRng, rngs::StdRng};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tally_lab::{DiskFaults, Options, State};
use tally_types::NodeId;

use crate::{Cluster, eventually, send_once, transfer};

impl Cluster {
    fn await_death(&self, id: u16) {
        eventually(|| (self.node(id).process.state() == State::Dead).then_some(()));
    }

    fn await_repair(&self, id: u16) {
        eventually(|| self.node(id).is_ready().then_some(()));
        let agree = || self.post("/v1/admin/checksums", json!({})).ok()["agree"] == true;
        eventually(|| agree().then_some(()));
    }
}

#[test]
fn garbage_on_any_port_closes_only_its_connection() {
    let cluster = Cluster::start(1);
    let node = cluster.node(1);
    let hello = [&b"tallydb"[..], &[tally_types::FORMATS.newest, 0x20, 0, 0, 0]].concat();
    let openings: [&[u8]; 6] = [
        b"",
        &hello[..8],
        &hello,
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
        b"POST /v1/transfers HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n",
        b"POST /v1/transfers HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n",
    ];
    let (mut random, mut silent) = (StdRng::seed_from_u64(1), Vec::new());
    for port in [node.peer, node.grpc, node.http] {
        silent.push(TcpStream::connect(port).unwrap());
        for (opening, length) in openings.iter().flat_map(|it| [(it, 3), (it, 100), (it, 1 << 20)])
        {
            let mut noise = vec![0; length];
            random.fill_bytes(&mut noise);
            let mut socket = TcpStream::connect(port).unwrap();
            socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
            // The node may hang up at any point.
            let _ = socket.write_all(&[opening, &noise[..]].concat());
            let _ = socket.shutdown(Shutdown::Write);
            let ending = socket.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
            assert_ne!(ending, Err(std::io::ErrorKind::WouldBlock), "{port} never hung up");
        }
    }
    cluster.post("/v1/transfers", transfer("after", 2, 300, 1)).ok();
    assert_eq!(cluster.balance(2), "999");
}

#[test]
fn a_node_told_to_stop_transfers_its_lease_first() {
    let cluster = Cluster::start(3);
    let range = cluster.get("/v1/ranges?account=2").ok()["ranges"][0]["id"].take();
    cluster.post("/v1/admin/lease", json!({"range": range, "to": 3})).ok();
    let fit = || cluster.get("/v1/nodes").ok()["nodes"][0]["fit"] == true;
    eventually(|| fit().then_some(()));
    cluster.lab.stop(NodeId(3)).unwrap();
    let log = fs::read_to_string(cluster.lab.manifest().unwrap().log(NodeId(3))).unwrap();
    assert!(log.contains("stopped") && !log.contains("will run out"), "{log}");
    cluster.post("/v1/transfers", transfer("after", 2, 300, 1)).ok();
}

#[test]
fn a_node_that_drains_is_not_ready_but_serves_until_a_second_signal() {
    let cluster =
        Cluster::empty(3, Options { flags: vec!["--drain-wait=1h".into()], ..Options::default() });
    let node = cluster.node(1);
    let terminate =
        || kill_process(Pid::from_raw(node.process.pid.unwrap() as i32).unwrap(), Signal::TERM);
    terminate().unwrap();
    eventually(|| send_once(&node, "GET", "/readyz", "").text.contains("draining").then_some(()));
    eventually(|| (node.metric("tallydb_leases").ok() == Some(0.0)).then_some(()));
    // Without the wait, the ports would have closed by now.
    std::thread::sleep(Duration::from_secs(1));
    for id in [1, 2] {
        cluster.post("/v1/accounts", json!({"id": id, "allow_negative": true})).ok();
    }
    cluster.post("/v1/transfers", transfer("meanwhile", 1, 2, 1)).ok();
    terminate().unwrap();
    cluster.await_death(1);
    // The lab would wait for the others to drain.
    [2, 3].into_iter().for_each(|id| cluster.lab.kill(NodeId(id)).unwrap());
}

#[test]
fn a_node_and_a_time_server_go_on_after_sighup() {
    let cluster = Cluster::start(1);
    let manifest = cluster.lab.manifest().unwrap();
    let time_servers = manifest.time_servers.iter().map(|server| server.process);
    let processes: Vec<_> = time_servers.chain([cluster.node(1).process]).collect();
    for process in &processes {
        let pid = Pid::from_raw(process.pid.unwrap() as i32).unwrap();
        kill_process(pid, Signal::HUP).unwrap();
    }
    let noticed = || cluster.logs().matches("ignoring SIGHUP").count();
    eventually(|| {
        assert!(processes.iter().all(|process| process.state() != State::Dead));
        (noticed() == processes.len()).then_some(())
    });
    cluster.post("/v1/transfers", transfer("after", 2, 300, 1)).ok();
}

#[test]
fn a_full_disk_stops_a_node_but_does_not_condemn_its_store() {
    let cluster = Cluster::start(3);
    // The node may die before it has answered.
    let _ = cluster.lab.disk(NodeId(3), DiskFaults { full: true, ..DiskFaults::default() });
    cluster.post("/v1/transfers", transfer("one", 2, 300, 1)).ok();
    cluster.await_death(3);
    cluster.lab.disk(NodeId(3), DiskFaults::default()).unwrap();
    cluster.lab.start(NodeId(3)).unwrap();
    cluster.await_repair(3);
    assert!(!cluster.node(3).data_dir.join("damaged-1").exists());
}

#[test]
fn a_corrupt_store_is_set_aside_and_repaired_from_peers() {
    let cluster = Cluster::start(3);
    let dir = cluster.node(3).data_dir;
    cluster.lab.kill(NodeId(3)).unwrap();
    damage_tables(&dir.join("store/engine"));
    cluster.post("/v1/transfers", transfer("one", 2, 300, 1)).ok();
    cluster.lab.start(NodeId(3)).unwrap();
    cluster.await_repair(3);
    assert!(dir.join("damaged-1/engine").exists());
}

fn damage_tables(dir: &Path) {
    // A start would repair them from their second copies.
    fs::remove_dir_all(dir.join("spare")).unwrap();
    let files = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let tables = files.filter(|it| it.extension().is_some_and(|it| it == "sst"));
    // A kill during a flush leaves one that is empty, and no part of the store.
    let tables: Vec<_> = tables.filter(|it| it.metadata().unwrap().len() > 0).collect();
    assert!(!tables.is_empty());
    for table in tables {
        let mut bytes = fs::read(&table).unwrap();
        bytes[10] ^= 1;
        fs::write(table, bytes).unwrap();
    }
}

#[test]
fn a_node_with_no_clock_and_no_lab_listens_refuses_and_hides_its_fault_controls() {
    let cluster = Cluster::start(1);
    cluster.lab.down().unwrap();
    // A time server that never answers. It also keeps other labs off these ports.
    let _mute = UdpSocket::bind(cluster.lab.manifest().unwrap().time_servers[0].address).unwrap();
    let file = cluster.dir.path().join("config/node1.toml");
    let mut config: tally_server::Config =
        toml::from_str(&fs::read_to_string(&file).unwrap()).unwrap();
    (config.lab, config.faults) = Default::default();
    fs::write(&file, config.to_toml()).unwrap();

    struct Child(std::process::Child);
    impl Drop for Child {
        fn drop(&mut self) {
            let _ = (self.0.kill(), self.0.wait());
        }
    }
    let mut start = std::process::Command::new(env!("CARGO_BIN_EXE_tallydb"));
    let _child =
        Child(start.args(["start", "--config"]).arg(file).stderr(Stdio::null()).spawn().unwrap());
    let node = cluster.node(1);
    eventually(|| TcpStream::connect(node.http).ok());
    send_once(&node, "GET", "/healthz", "").ok();
    send_once(&node, "GET", "/v1/clock", "").problem(503, "clock_uncertain");
    send_once(&node, "GET", "/v1/accounts/2", "").problem(503, "clock_uncertain");
    send_once(&node, "PUT", DiskFaults::PATH, "{}").problem(404, "not_found");
}

#[test]
fn a_node_starts_while_its_sql_port_is_still_held_and_takes_it_later() {
    let cluster = Cluster::start(1);
    cluster.lab.kill(NodeId(1)).unwrap();
    let held = eventually(|| TcpListener::bind(cluster.node(1).pg).ok());
    cluster.lab.start(NodeId(1)).unwrap();
    assert_eq!(cluster.balance(2), "1000");
    drop(held);
    eventually(|| TcpStream::connect(cluster.node(1).pg).ok());
}

#[test]
fn the_metric_of_readiness_agrees_with_readyz() {
    let cluster = Cluster::start(3);
    let ready = || cluster.node(1).metric("tallydb_ready").unwrap();
    eventually(|| (ready() == 1.0).then_some(()));
    cluster.post("/v1/admin/drain", json!({})).ok();
    assert_eq!((cluster.node(1).is_ready(), ready()), (false, 0.0));
}
