//! Nothing outside a node can hang it or end it: not the reader of its log, nor idle or hasty clients.

use std::{
    fs,
    io::{self, PipeReader, PipeWriter, Read, Write},
    net::{TcpListener, TcpStream},
    process::Command,
    time::Duration,
};

use rustix::{
    fs::{OFlags, fcntl_setfl},
    process::{Pid, Signal, kill_process},
};
use tally_system::open_files;

use crate::{Cluster, dev::Dev, eventually};

const TALLYDB: &str = env!("CARGO_BIN_EXE_tallydb");

fn full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, mut writer) = io::pipe().unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    while writer.write(b"\n").is_ok() {}
    fcntl_setfl(&writer, OFlags::empty()).unwrap();
    (reader, writer)
}

/// Bug 451.
#[test]
fn a_node_serves_and_stops_though_nothing_reads_its_log() {
    let (temporary, (_unread, log)) = (tempfile::tempdir().unwrap(), full_pipe());
    let mut command = Command::new(TALLYDB);
    command.env("TALLYDB_LOG", "info").stderr(log);
    let mut dev = Dev::start_by(command, temporary.path(), &[]);
    dev.pay();
    kill_process(Pid::from_child(&dev.process), Signal::TERM).unwrap();
    assert!(eventually(|| dev.process.try_wait().unwrap()).success());
}

/// Bug 451.
#[test]
fn a_node_that_cannot_start_exits_though_nothing_reads_why() {
    let (temporary, (_unread, log)) = (tempfile::tempdir().unwrap(), full_pipe());
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut command = Command::new(TALLYDB);
    command.args(["dev", "--http", &taken.local_addr().unwrap().to_string()]);
    let mut process = command.env("TMPDIR", temporary.path()).stderr(log).spawn().unwrap();
    assert!(!eventually(|| process.try_wait().unwrap()).success());
}

fn with_open_files(limit: usize) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", &format!("ulimit -n {limit} && exec \"$@\""), "sh", TALLYDB]);
    command
}

/// Bug 452.
#[test]
fn idle_connections_leave_the_store_its_files() {
    open_files::raise_limit().unwrap();
    let temporary = tempfile::tempdir().unwrap();
    let dev = Dev::start_by(with_open_files(1024), temporary.path(), &[]);
    let connect = || {
        let mut socket = TcpStream::connect(&dev.http).unwrap();
        socket.write_all(b"GET /healthz HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n").unwrap();
        socket
    };
    let mut pool: Vec<_> = (0..1100).map(|_| connect()).collect();
    // Each is answered in its turn, once the earlier ones have been closed.
    while !pool.is_empty() {
        let mut answered = pool.drain(..pool.len().min(200)).collect::<Vec<_>>();
        answered.iter_mut().for_each(|socket| socket.read_exact(&mut [0]).unwrap());
        let open = fs::read_dir(format!("/proc/{}/fd", dev.process.id())).unwrap().count();
        assert!(open < 512, "{open} files are open");
    }
    dev.pay();
}

/// Bug 452.
#[test]
fn a_node_refuses_a_limit_on_open_files_that_is_too_low() {
    let temporary = tempfile::tempdir().unwrap();
    let mut command = with_open_files(256);
    command.args(["dev", "--http", "127.0.0.1:0"]).env("TMPDIR", temporary.path());
    let output = command.output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && complaint.contains("open files is 256"), "{complaint}");
}

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&[0, 0, payload.len() as u8, kind, flags][..], &stream.to_be_bytes(), payload].concat()
}

/// Reads up to a frame of this `kind`, and fails if the node ends the connection.
fn await_frame(socket: &mut TcpStream, kind: u8) {
    loop {
        let mut head = [0; 9];
        socket.read_exact(&mut head).unwrap();
        let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
        socket.read_exact(&mut payload).unwrap();
        assert_ne!(head[3], GOAWAY, "{}", String::from_utf8_lossy(&payload));
        if head[3] == kind {
            return;
        }
    }
}

/// Checks that a connection to the gRPC port outlives `frames`. They are written by hand so that they arrive together, as they do
/// after a pause. The client has no room for answers.
fn connection_outlives(frames: &[u8]) {
    const NO_WINDOW: [u8; 6] = [0, 4, 0, 0, 0, 0];
    let cluster = Cluster::start(1);
    let mut socket = TcpStream::connect(cluster.node(1).grpc).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    socket.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").unwrap();
    socket.write_all(&frame(SETTINGS, 0, 0, &NO_WINDOW)).unwrap();
    await_frame(&mut socket, WINDOW_UPDATE);
    let (ack, ping) = (frame(SETTINGS, ACK, 0, &[]), frame(PING, 0, 0, b"still up"));
    socket.write_all(&[&ack, frames, &ping].concat()).unwrap();
    await_frame(&mut socket, PING);
}

/// Bug 455.
#[test]
fn calls_that_are_cancelled_before_they_are_read_do_not_end_their_connection() {
    const POST_HTTP_ROOT: [u8; 3] = [0x83, 0x86, 0x84];
    const CANCEL: [u8; 4] = [0, 0, 0, 8];
    let mut frames = Vec::new();
    for stream in (1..4000).step_by(2) {
        frames.extend(frame(HEADERS, END_HEADERS, stream, &POST_HTTP_ROOT));
        frames.extend(frame(RST_STREAM, 0, stream, &CANCEL));
    }
    connection_outlives(&frames);
}

/// Bug 456. The messages nearly fill the smallest window that a node has.
#[test]
fn a_stream_of_small_messages_whose_answers_are_not_read_keeps_its_connection() {
    const POST_HTTP: &[u8] = &[0x83, 0x86];
    /// A message with one read of account 2.
    const READ: &[u8] = b"\0\0\0\0\x08\x0a\x06\x08\x01\x1a\x02\x08\x02";
    let field = |name: &[u8], value: &str| [name, &[value.len() as u8], value.as_bytes()].concat();
    let authority = field(&[0x01], "127.0.0.1");
    let path = field(&[0x04], "/tallydb.v1.LedgerStream/Exchange");
    let content_type = field(&[0x0f, 0x10], "application/grpc");
    let head = [POST_HTTP, &authority, &path, &content_type].concat();
    let messages = frame(DATA, 0, 1, READ).repeat(40_000);
    connection_outlives(&[frame(HEADERS, END_HEADERS, 1, &head), messages].concat());
}
