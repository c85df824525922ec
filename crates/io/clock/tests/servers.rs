//! Clocks fed by real time servers, and by a real chronyd.

use std::{
    fs,
    net::UdpSocket,
    os::unix::fs::PermissionsExt,
    path::Path,
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use tally_clock::{Chrony, Clock, Config, Fault, Faults, Reference, Source, TimeServer};
use tally_types::{Interval, NodeId};

const EPSILON: Duration = Duration::from_millis(4);

fn socket() -> (UdpSocket, String) {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap().to_string();
    (socket, address)
}

fn serve(source: Source, uncertainty: Duration) -> String {
    let (socket, address) = socket();
    thread::spawn(move || TimeServer::new(socket, source, uncertainty).serve());
    address
}

fn clock(node: u16, servers: &[String]) -> Clock {
    Clock::start(NodeId(node), &Config { servers: servers.to_vec(), ..Config::default() }).unwrap()
}

#[track_caller]
fn eventually(clock: &Clock, wanted: impl Fn(Interval) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(90);
    while !clock.now().interval.is_some_and(&wanted) {
        assert!(Instant::now() < deadline, "the clock stays at {:?}", clock.now());
        thread::sleep(Duration::from_millis(10));
    }
}

#[track_caller]
fn assert_follows(clock: &Clock, truth: Reference) {
    assert_follows_one_of(clock, || [truth, truth]);
}

/// Every reading must hold the time on some scale between the two that `truths` gives.
#[track_caller]
fn assert_follows_one_of(clock: &Clock, mut truths: impl FnMut() -> [Reference; 2]) {
    eventually(clock, |interval| interval.epsilon() < EPSILON * 2);
    for _ in 0..100 {
        let now = clock.now();
        let interval = now.interval.unwrap();
        let [low, high] = truths().map(|truth| truth.boot + Duration::from_nanos(now.uptime.0));
        assert!(interval.earliest <= high && low <= interval.latest, "{interval:?} misses {low}");
        assert!(interval.epsilon() >= EPSILON);
        thread::sleep(Duration::from_millis(2));
    }
}

/// Not the wall clock's time, so that a clock that read the wall would fail.
fn reference(seconds_ahead: u64) -> Reference {
    Reference { boot: Reference::from_wall_clock().boot + Duration::from_secs(seconds_ahead) }
}

#[test]
fn a_liar_and_a_dead_server_are_outvoted() {
    let truth = reference(100);
    let mut servers = [truth, truth, truth, reference(0)]
        .map(|reference| serve(Source::Reference(reference), EPSILON))
        .to_vec();
    let (_mute, address) = socket();
    servers.push(address);
    assert_follows(&clock(1, &servers), truth);
}

#[test]
fn servers_on_other_hosts_can_follow_one_reference() {
    let truth = reference(100);
    let upstream = [serve(Source::Reference(truth), Duration::ZERO)];
    let followers = [(); 3].map(|()| serve(Source::Clock(clock(0, &upstream)), EPSILON));
    assert_follows(&clock(1, &followers), truth);
}

#[test]
fn an_answer_to_another_request_is_ignored() {
    let real = serve(Source::Reference(reference(0)), EPSILON);
    let ((proxy, address), (upstream, _)) = (socket(), socket());
    let clock = clock(1, &[address]);
    let (mut request, mut answer) = ([0; 32], [0; 32]);
    // Each request gets the genuine answer to the one before.
    for _ in 0..3 {
        let (_, client) = proxy.recv_from(&mut request).unwrap();
        proxy.send_to(&answer, client).unwrap();
        upstream.send_to(&request, &real).unwrap();
        upstream.recv(&mut answer).unwrap();
    }
    assert_eq!(clock.now().interval, None);
}

#[test]
fn garbage_does_not_stop_a_server() {
    let truth = reference(0);
    let address = serve(Source::Reference(truth), EPSILON);
    for length in [0, 1, 31, 32, 33, 9000] {
        socket().0.send_to(&vec![0xff; length], &address).unwrap();
    }
    assert_follows(&clock(1, &[address]), truth);
}

#[test]
fn a_fault_reaches_its_node_and_no_other() {
    let (truth, dir) = (reference(0), tempfile::tempdir().unwrap());
    let path = dir.path().join("faults.json");
    let set = |fault| {
        let draft = path.with_extension("new");
        fs::write(&draft, serde_json::to_vec(&Faults::from([(NodeId(2), fault)])).unwrap())
            .unwrap();
        fs::rename(draft, &path).unwrap();
    };
    set(Fault { stall: true, ..Fault::default() });
    let (socket, address) = socket();
    let server = TimeServer::new(socket, Source::Reference(truth), EPSILON);
    let server = server.with_faults(path.clone()).unwrap();
    thread::spawn(|| server.serve());
    let [sound, faulty] = [1, 2].map(|node| clock(node, std::slice::from_ref(&address)));

    assert_follows(&sound, truth);
    assert_eq!(faulty.now().interval, None);
    set(Fault::none(Duration::from_millis(250)));
    eventually(&faulty, |interval| interval.epsilon() >= Duration::from_millis(250));
    assert_follows(&sound, truth);
}

/// A chronyd that leaves the machine's clock alone.
struct Chronyd(Child);

impl Chronyd {
    fn start(dir: &Path, name: &str, directives: &[&str]) -> (Self, Chrony) {
        let file = |extension| format!("{}/{name}.{extension}", dir.display());
        let user = Command::new("id").arg("-un").output().unwrap().stdout;
        let child = Command::new("chronyd")
            .args(["-x", "-d", "-U", "-t", "300", "-u", String::from_utf8(user).unwrap().trim()])
            .args([format!("pidfile {}", file("pid")), format!("bindcmdaddress {}", file("sock"))])
            .arg("cmdport 0")
            .args(directives)
            .stderr(Stdio::null())
            .spawn()
            .expect("chronyd must be on the PATH, as it is under `make test`");
        (Self(child), Chrony { host: Some(file("sock")) })
    }
}

impl Drop for Chronyd {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn chrony_gives_its_own_time_and_none_until_it_is_synchronised() {
    let dir = private_dir();
    let (reserved, _) = socket();
    let port = reserved.local_addr().unwrap().port();
    // The offset makes this chronyd believe that the wall clock is three seconds slow.
    let server = format!("server 127.0.0.1 port {port} minpoll -4 maxpoll -4 offset 3");
    let (_client, chrony) = Chronyd::start(dir.path(), "client", &[&server, "port 0"]);
    let source = chrony.follow().unwrap();
    assert_eq!(source.wait(Duration::from_millis(1500)).interval, None);

    let port = format!("port {port}");
    let upstream =
        [&port, "bindaddress 127.0.0.1", "bindaddress ::1", "allow 127.0.0.1", "local stratum 1"];
    let mut seen = [reference(3); 2];
    drop(reserved);
    let _upstream = Chronyd::start(dir.path(), "upstream", &upstream);
    // The upstream's time is this machine's wall clock, which some hypervisors keep stepping.
    assert_follows_one_of(&clock(1, &[serve(Source::Clock(source), EPSILON)]), || {
        let wall = reference(3);
        seen = [seen[0].min(wall), seen[1].max(wall)];
        assert!(
            seen[1].boot - seen[0].boot < Duration::from_secs(1),
            "the steps could hide the offset"
        );
        seen
    });
}

/// A directory for chronyd's socket, which it wants to itself.
fn private_dir() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    fs::set_permissions(dir.path(), fs::Permissions::from_mode(0o700)).unwrap();
    dir
}

#[test]
fn a_chrony_that_only_repeats_the_machines_clock_gives_no_time() {
    let dir = private_dir();
    let (_chronyd, chrony) = Chronyd::start(dir.path(), "local", &["port 0", "local stratum 10"]);
    let mut chronyc = Command::new("chronyc");
    chronyc.args(["-c", "-n", "-h", chrony.host.as_ref().unwrap(), "tracking"]);
    let claims_to_be_synchronised = (0..600).any(|_| {
        thread::sleep(Duration::from_millis(100));
        chronyc.output().unwrap().stdout.ends_with(b",Normal\n")
    });
    assert!(claims_to_be_synchronised);
    assert_eq!(chrony.follow().unwrap().wait(Duration::from_millis(1500)).interval, None);
}

#[test]
fn the_bound_widens_by_the_full_drift_once_chrony_has_lost_its_source() {
    const SILENCE: Duration = Duration::from_secs(5);
    let dir = private_dir();
    let port = socket().0.local_addr().unwrap().port();
    let directives = [&format!("port {port}"), "bindaddress 127.0.0.1", "bindaddress ::1"];
    let directives = [&directives[..], &["allow 127.0.0.1", "local stratum 1"]].concat();
    let upstream = Chronyd::start(dir.path(), "upstream", &directives);
    let server = format!("server 127.0.0.1 port {port} minpoll -4 maxpoll -4");
    let (_client, chrony) = Chronyd::start(dir.path(), "client", &[&server, "port 0"]);
    assert!(chrony.clone().follow().unwrap().wait(Duration::from_secs(60)).interval.is_some());
    // Chrony's own bound grows quickly until it has learned the oscillator's frequency.
    thread::sleep(SILENCE);

    drop(upstream);
    thread::sleep(SILENCE);
    let interval = chrony.follow().unwrap().wait(Duration::from_secs(60)).interval.unwrap();
    assert!(interval.epsilon() >= SILENCE * 200 / 1_000_000, "{:?}", interval.epsilon());
}
