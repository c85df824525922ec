//! What other users of a node's machine, and web pages in a browser there, can get at.

use std::{
    fs,
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::Command,
};

use tally_lab::Lab;

use crate::{Cluster, eventually, transfer};

/// The status with which a port answers a request that has these headers.
fn status(port: SocketAddr, request: &str, headers: &[&str], body: &str) -> u16 {
    let (headers, length) = (headers.join("\r\n"), body.len());
    let mut socket = TcpStream::connect(port).unwrap();
    let text = format!("{request} HTTP/1.1\r\n{headers}\r\ncontent-length: {length}\r\n\r\n{body}");
    socket.write_all(text.as_bytes()).unwrap();
    let mut line = [0; "HTTP/1.1 200".len()];
    socket.read_exact(&mut line).unwrap();
    String::from_utf8_lossy(&line[line.len() - 3..]).parse().unwrap()
}

#[test]
fn a_node_without_tokens_takes_nothing_from_a_foreign_page() {
    let cluster = Cluster::start(1);
    let node = cluster.node(1);
    let (host, own_page) =
        (format!("host: {}", node.http), format!("origin: http://{}", node.http));
    let pay = |port, path: &str, headers: &[&str]| {
        status(port, &format!("POST {path}"), headers, &transfer("t", 2, 300, 1).to_string())
    };
    for origin in ["origin: https://example.com", "origin: http://127.0.0.1:1", "origin: null"] {
        let headers = [&host, origin, "content-type: text/plain"];
        assert_eq!(pay(node.http, "/v1/transfers", &headers), 403, "{origin}");
        assert_eq!(pay(node.grpc, "/tallydb.v1.Ledger/Transfer", &headers), 403, "{origin}");
    }
    let rebound = ["host: example.com:7402", "origin: http://example.com:7402"];
    assert_eq!(pay(node.http, "/v1/transfers", &rebound), 403);
    for path in ["/v1/accounts/2", "/v1/changes", "/console/overview", "/metrics", "/lab/faults"] {
        assert_eq!(status(node.http, &format!("GET {path}"), &rebound[..1], ""), 403, "{path}");
    }
    assert_eq!(cluster.balance(300), "0");

    eventually(|| (pay(node.http, "/v1/transfers", &[&host, &own_page]) == 200).then_some(()));
    assert_eq!(cluster.balance(300), "1");
}

/// The files and folders at and under `path` that anyone but their owner may use.
fn shared_files(path: &Path) -> Vec<PathBuf> {
    // A node replaces some of its files all the time.
    let Ok(metadata) = fs::metadata(path) else { return Vec::new() };
    let own = (metadata.permissions().mode() & 0o077 != 0).then(|| path.to_owned());
    let children = fs::read_dir(path).into_iter().flatten().flatten();
    own.into_iter().chain(children.flat_map(|child| shared_files(&child.path()))).collect()
}

/// Runs a command line as a shell with the usual umask would.
fn run_with_usual_umask(arguments: &[&str], dir: &Path) {
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"umask 022 && exec "$0" "$@""#, env!("CARGO_BIN_EXE_tallydb")]);
    let output = shell.args(arguments).arg("--dir").arg(dir).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn a_data_directory_and_a_backup_are_their_owners_alone() {
    let dir = tempfile::tempdir().unwrap();
    let lab = Lab::with_binary(dir.path(), env!("CARGO_BIN_EXE_tallydb")).unwrap();
    let cluster = Cluster { lab, dir };
    let lab = cluster.dir.path();
    run_with_usual_umask(&["lab", "up", "--nodes=1", "--zones=1", "--memory-mib=256"], lab);
    let data_dir = cluster.node(1).data_dir;
    let backups = lab.join("backups");
    run_with_usual_umask(&["backup", "--to", backups.to_str().unwrap()], lab);
    assert!(fs::read_dir(&backups).unwrap().count() > 0);
    assert_eq!([&backups, &data_dir].map(|it| shared_files(it)).concat(), [] as [PathBuf; 0]);

    // As 0.1.0 left it.
    run_with_usual_umask(&["lab", "down"], lab);
    fs::set_permissions(&data_dir, fs::Permissions::from_mode(0o755)).unwrap();
    run_with_usual_umask(&["lab", "up"], lab);
    assert_eq!(shared_files(&data_dir), [] as [PathBuf; 0]);
}
