//! Refusals are counted once each, with their reason.

use std::{io::Write, net::TcpStream};

use crate::{Cluster, eventually, send_once};

impl Cluster {
    /// The refusals that all nodes have counted for the reasons that start with `reason`.
    pub fn overloads(&self, reason: &str) -> usize {
        let series = format!("tallydb_overloads_total{{reason=\"{reason}");
        let mut total = 0;
        for node in self.lab.manifest().unwrap().nodes {
            let page = send_once(&node, "GET", "/metrics", "").text;
            for line in page.lines().filter(|line| line.starts_with(&series)) {
                total += line.rsplit(' ').next().unwrap().parse::<usize>().unwrap();
            }
        }
        total
    }
}

/// Whether the kernel holds nothing more of what was sent on a connection within this machine.
fn has_been_read(stream: &TcpStream) -> bool {
    let ours = stream.local_addr().unwrap();
    let sockets = procfs::net::tcp().unwrap();
    let mut ends =
        sockets.iter().filter(|it| [it.local_address, it.remote_address].contains(&ours));
    ends.all(|end| end.tx_queue == 0 && end.rx_queue == 0)
}

#[test]
fn bodies_that_find_no_room_are_counted_once_each_and_logged() {
    let cluster = Cluster::start(1);
    let node = cluster.node(1);
    // Two bodies that never end take nearly all the room that a small node has for large ones.
    let size = 16 << 20;
    let head =
        format!("POST /v1/audits HTTP/1.1\r\nhost: localhost\r\ncontent-length: {size}\r\n\r\n");
    let unfinished = [(); 2].map(|()| {
        let mut stream = TcpStream::connect(node.http).unwrap();
        stream.write_all(head.as_bytes()).unwrap();
        stream.write_all(&vec![b' '; size - 1]).unwrap();
        stream
    });
    // Another body that came before the node had read them could get one of them refused instead.
    eventually(|| unfinished.iter().all(has_been_read).then_some(()));
    let large = format!("{}{{\"accounts\": [1]}}", " ".repeat(1 << 20));
    let send = || send_once(&node, "POST", "/v1/balances", &large);
    eventually(|| (send().status == 429).then_some(()));

    let before = cluster.overloads("");
    let refused = (0..5).filter(|_| send().status == 429).count();
    assert!(refused > 0);
    assert_eq!(cluster.overloads(""), before + refused);
    assert_eq!(cluster.overloads("request_bodies"), before + refused);
    eventually(|| cluster.logs().contains("reason=\"request_bodies\"").then_some(()));
}
