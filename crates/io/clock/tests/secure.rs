//! Signed time, and what an impostor or a meddler can do about it.

use std::{
    io,
    net::{SocketAddr, TcpListener, TcpStream, UdpSocket},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use tally_clock::{Clock, Config, Reference, Source, TimeServer};
use tally_security::{Authority, Identity, Subject};
use tally_types::NodeId;

const NODE: NodeId = NodeId(1);
const HOUR: Duration = Duration::from_secs(3600);
/// How long a clock that should get no time is given to.
const A_WHILE: Duration = Duration::from_millis(700);

struct Cluster(Authority);

impl Cluster {
    fn new() -> Self {
        Self(Authority::create(tempfile::tempdir().unwrap().path(), HOUR).unwrap())
    }

    fn identity(&self, subject: Subject, host: &str) -> Identity {
        let dir = tempfile::tempdir().unwrap();
        self.0.issue(subject, &[host.into()], HOUR, dir.path()).unwrap();
        Identity::load(dir.path(), subject).unwrap()
    }

    fn clock(&self, server: SocketAddr) -> Clock {
        let identity = self.identity(Subject::Node(NODE), "127.0.0.1");
        Clock::start_as(NODE, &config(server), Some(&identity)).unwrap()
    }
}

fn config(server: SocketAddr) -> Config {
    Config { servers: vec![server.to_string()], ..Config::default() }
}

/// Tries ports until one is free for TCP as well.
fn on_a_port<T>(mut bind: impl FnMut(UdpSocket) -> io::Result<T>) -> (SocketAddr, T) {
    let mut sockets = (0..100).map(|_| UdpSocket::bind("127.0.0.1:0").unwrap());
    sockets.find_map(|socket| Some((socket.local_addr().unwrap(), bind(socket).ok()?))).unwrap()
}

fn serve(identity: Option<Identity>) -> SocketAddr {
    let (address, server) = on_a_port(|socket| {
        let source = Source::Reference(Reference::from_wall_clock());
        let server = TimeServer::new(socket, source, Duration::from_millis(1));
        identity.iter().try_fold(server, TimeServer::secured)
    });
    thread::spawn(move || server.serve());
    address
}

#[test]
fn time_flows_only_from_a_certified_server_to_a_certified_client() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    let server = serve(Some(ours.identity(Subject::TimeServer, "127.0.0.1")));
    let fooled = [
        ("an asker without a key", Clock::start(NODE, &config(server)).unwrap()),
        ("another cluster's asker", theirs.clock(server)),
        ("a server that does not sign", ours.clock(serve(None))),
        (
            "a node as a server",
            ours.clock(serve(Some(ours.identity(Subject::Node(NODE), "127.0.0.1")))),
        ),
        (
            "another host's server",
            ours.clock(serve(Some(ours.identity(Subject::TimeServer, "far")))),
        ),
    ];
    assert!(ours.clock(server).wait(HOUR / 60).interval.is_some());
    thread::sleep(A_WHILE);
    for (case, clock) in fooled {
        assert_eq!(clock.now().interval, None, "{case}");
    }
}

/// Bug 1151.
#[test]
fn a_key_ends_when_either_end_drops_the_others_authority() {
    for is_dropped_by_server in [false, true] {
        let (ours, theirs) = (Cluster::new(), Cluster::new());
        let server = ours.identity(Subject::TimeServer, "127.0.0.1");
        let node = ours.identity(Subject::Node(NODE), "127.0.0.1");
        let clock =
            Clock::start_as(NODE, &config(serve(Some(server.clone()))), Some(&node)).unwrap();
        let becomes = |is_answering| {
            (0..6000).any(|_| {
                thread::sleep(Duration::from_millis(10));
                clock.sources()[0].1 == is_answering
            })
        };
        assert!(becomes(true));

        let trust = if is_dropped_by_server { server.trust() } else { node.trust() };
        let before = trust.pem();
        trust.replace(&theirs.identity(Subject::TimeServer, "far").trust().pem());
        thread::sleep(A_WHILE);
        assert!(becomes(false));
        thread::sleep(A_WHILE);
        assert!(!clock.sources()[0].1);
        trust.replace(&before);
        assert!(becomes(true));
    }
}

#[test]
fn an_answer_that_is_altered_on_its_way_is_ignored() {
    let cluster = Cluster::new();
    let server = serve(Some(cluster.identity(Subject::TimeServer, "127.0.0.1")));
    let (meddler, (listener, socket)) =
        on_a_port(|udp| Ok((TcpListener::bind(udp.local_addr()?)?, udp)));
    thread::spawn(move || {
        for near in listener.incoming().flatten().map(Arc::new) {
            let far = Arc::new(TcpStream::connect(server).unwrap());
            for (from, to) in [(near.clone(), far.clone()), (far, near)] {
                thread::spawn(move || io::copy(&mut &*from, &mut &*to));
            }
        }
    });
    let honest = Arc::new(AtomicBool::new(false));
    let (altered, alterations) = std::sync::mpsc::channel();
    thread::spawn({
        let (honest, mut bytes, mut client) = (honest.clone(), [0; 256], server);
        move || {
            while let Ok((length, from)) = socket.recv_from(&mut bytes) {
                if from != server {
                    client = from;
                } else if !honest.load(SeqCst) {
                    // The last byte of `latest`.
                    bytes[31] ^= 1;
                    let _ = altered.send(());
                }
                let _ =
                    socket.send_to(&bytes[..length], if from == server { client } else { server });
            }
        }
    });

    let clock = cluster.clock(meddler);
    (0..3).for_each(|_| alterations.recv_timeout(HOUR / 60).unwrap());
    assert_eq!(clock.now().interval, None);
    honest.store(true, SeqCst);
    assert!(clock.wait(HOUR / 60).interval.is_some());
}
