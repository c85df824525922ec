//! Clients that vanish, or stay idle, give their places up.

use std::{
    io::{Read, Write},
    net::TcpStream,
    time::Duration,
};

use super::*;

/// Logs in with these `options`, and sends `query`.
fn session(cluster: &Cluster, options: &str, query: &str) -> TcpStream {
    let framed = |body: String| [&(body.len() as u32 + 4).to_be_bytes(), body.as_bytes()].concat();
    let startup = framed(format!("\0\x03\0\0user\0auditor\0options\0{options}\0\0"));
    let mut socket = TcpStream::connect(cluster.node(1).pg).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    socket.write_all(&[startup, b"Q".into(), framed(format!("{query}\0"))].concat()).unwrap();
    socket
}

#[test]
fn the_kernel_probes_a_silent_client_within_the_clients_timeout() {
    let flags = vec!["--client-timeout=100s".into()];
    let cluster = Cluster::empty(1, Options { flags, ..Options::default() });
    let socket = session(&cluster, "", "");
    let [ours, theirs] = [socket.local_addr(), socket.peer_addr()].map(|it| it.unwrap().port());
    let ends = format!("0100007F:{theirs:04X} 0100007F:{ours:04X}");
    // The socket's timer is its kind, which is 2 for keepalive, and the hundredths of a second that are left.
    let left = eventually(|| {
        let table = fs::read_to_string("/proc/net/tcp").unwrap();
        let timer = table.lines().find(|line| line.contains(&ends))?.split_whitespace().nth(5)?;
        u64::from_str_radix(timer.strip_prefix("02:")?, 16).ok()
    });
    assert!(left <= 100 * 100, "{left}");
}

#[test]
fn an_idle_session_ends_at_the_timeout_that_it_chose() {
    let cluster = Cluster::empty(1, Options::default());
    let both = "-c idle_session_timeout=1h -c idle_in_transaction_session_timeout=1h";
    for (query, code) in [
        ("SET idle_session_timeout = 1", "57P05"),
        (
            "SET idle_session_timeout = 1; SET idle_in_transaction_session_timeout = '1s'; BEGIN",
            "25P03",
        ),
    ] {
        let mut answers = Vec::new();
        session(&cluster, both, query).read_to_end(&mut answers).unwrap();
        let answers = String::from_utf8_lossy(&answers);
        assert!(answers.contains("FATAL") && answers.contains(code), "{answers:?}");
    }
    // A session that waits for its answer is not idle.
    let busy = "SET idle_session_timeout = 1; SELECT count(*) FROM accounts";
    assert_eq!(cluster.sql(busy), "0");
    cluster.refuses("SET idle_session_timeout = 'soon'", "22023");
}
