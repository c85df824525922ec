use tally_security::{Authority, Subject};
use tally_types::{Call, CallId, PackedCalls, Request};
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
};
use tokio_rustls::{
    TlsConnector,
    rustls::{
        self,
        pki_types::{CertificateDer, pem::PemObject},
    },
};

use super::{codec::Hello, *};
use crate::{Seed, inbox::Batch};

struct TestNode {
    peers: Arc<Peers>,
    seed: Seed,
}

impl TestNode {
    /// Each node is in a zone of its own.
    async fn start(cluster: &str, id: u16, seeds: &[&Seed]) -> Self {
        Self::start_as(cluster, id, seeds, None).await
    }

    async fn start_as(cluster: &str, id: u16, seeds: &[&Seed], identity: Option<Identity>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let config = Config {
            cluster: cluster.into(),
            id,
            zone: id,
            peer_listen: listener.local_addr().unwrap(),
            seeds: seeds.iter().copied().cloned().collect(),
            ..Config::default()
        };
        let inbox = Arc::new(Inbox::new());
        let sessions = Sessions::new(inbox.clone(), crate::budget::Budget::new(usize::MAX));
        let peers = Peers::new(
            &config,
            identity,
            Arc::default(),
            inbox,
            sessions,
            Handle::current(),
            Handle::current,
        );
        tokio::spawn(peers.clone().listen(listener));
        Self { peers, seed: Seed { id: NodeId(id), address: config.peer_listen.to_string() } }
    }

    /// Sends numbered calls over a connection of their own, and waits for the far end to close it.
    async fn call(&self, to: &Self, ids: &[u64]) -> io::Result<()> {
        let (mut incoming, outgoing) = self.peers.dial(to.seed.id, Purpose::Calls).await?;
        let calls = ids
            .iter()
            .map(|&id| Sent::now(PackedCalls::from(Call::new(CallId(id), Request::Ping))));
        outgoing.send_all(stream::iter(calls.collect::<Vec<_>>())).await?;
        incoming.next::<()>().await.unwrap_err();
        Ok(())
    }

    /// A list of members that has only this node.
    fn listed(&self) -> Vec<Member> {
        vec![self.peers.me.clone()]
    }

    fn received(&self) -> Vec<u64> {
        let mut batch = Batch::default();
        self.peers.inbox.take(&mut batch, Duration::ZERO);
        let ids = batch.inputs.into_iter().map(|input| match input {
            Input::Calls(arrival) => arrival.calls[0].id.0,
            other => panic!("{other:?}"),
        });
        ids.collect()
    }
}

#[tokio::test]
async fn a_newcomer_can_be_answered_before_the_directory_knows_it() {
    let old = TestNode::start("east", 1, &[]).await;
    let new = TestNode::start("east", 2, &[&old.seed]).await;
    assert_eq!(old.call(&new, &[1]).await.unwrap_err().kind(), io::ErrorKind::NotFound);
    new.call(&old, &[2]).await.unwrap();
    old.call(&new, &[3]).await.unwrap();
    assert_eq!([old.received(), new.received()], [[2], [3]]);
}

#[tokio::test]
async fn a_decommissioned_node_is_cut_off_and_told_why_until_it_is_recommissioned() {
    let member = TestNode::start("east", 1, &[]).await;
    let leaver = TestNode::start("east", 2, &[&member.seed]).await;
    let (mut incoming, outgoing) = leaver.peers.dial(member.seed.id, Purpose::Calls).await.unwrap();
    member.peers.refuse(Denylist { version: (1, 1), nodes: vec![leaver.seed.id] });

    let call = Sent::now(PackedCalls::from(Call::new(CallId(1), Request::Ping)));
    outgoing.send_all(stream::iter([call])).await.unwrap();
    incoming.next::<()>().await.unwrap_err();
    for refused in [leaver.call(&member, &[2]).await, member.call(&leaver, &[3]).await] {
        assert_eq!(refused.unwrap_err().to_string(), "node 2 is decommissioned");
    }
    assert!(leaver.peers.is_decommissioned() && !member.peers.is_decommissioned());

    member.peers.refuse(Denylist { version: (1, 2), nodes: Vec::new() });
    leaver.call(&member, &[4]).await.unwrap();
    assert_eq!([member.received(), leaver.received()], [vec![4], vec![]]);
}

#[tokio::test]
async fn a_node_learns_of_a_recommission_from_the_hello_of_a_peer_of_its_own_cluster() {
    let stale = TestNode::start("east", 1, &[]).await;
    let returner = TestNode::start("east", 2, &[&stale.seed]).await;
    stale.peers.refuse(Denylist { version: (5, 1), nodes: vec![returner.seed.id] });
    for (id, cluster, tenure, is_back) in
        [(3, "east", 4, false), (4, "west", 6, false), (5, "east", 6, true)]
    {
        let peer = TestNode::start(cluster, id, &[&stale.seed]).await;
        peer.peers.refuse(Denylist { version: (tenure, 9), nodes: Vec::new() });
        assert_eq!(peer.call(&stale, &[1]).await.is_ok(), cluster == "east");
        assert_eq!(returner.call(&stale, &[2]).await.is_ok(), is_back);
    }
}

#[tokio::test]
async fn a_node_that_restarts_with_no_seed_finds_its_peers_unless_it_is_a_clone() {
    let home = tempfile::tempdir().unwrap();
    let dir = Arc::new(DataDir::open(home.path(), "east", 2).unwrap());
    let peer = TestNode::start("east", 3, &[]).await;
    let first = TestNode::start("east", 2, &[]).await;
    first.peers.keep_addresses(&dir).unwrap();
    first.peers.list(peer.listed());
    while dir.addresses().unwrap().is_empty() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }

    let clone = TestNode::start("east", 2, &[]).await;
    clone.peers.keep_addresses(&dir).unwrap();
    assert_eq!(clone.call(&peer, &[1]).await.unwrap_err().kind(), io::ErrorKind::NotFound);

    // The first process has lost its memory, and another node has joined meanwhile.
    *first.peers.book.write() = AddressBook::new(&[]);
    first.peers.keep_addresses(&dir).unwrap();
    let newcomer = TestNode::start("east", 4, &[&peer.seed]).await;
    newcomer.call(&peer, &[]).await.unwrap();
    first.call(&newcomer, &[2]).await.unwrap();
    assert_eq!(newcomer.received(), [2]);
}

#[tokio::test]
async fn a_recorded_address_outlasts_a_run_that_never_hears_from_the_directory() {
    let [me, peer] = [TestNode::start("east", 1, &[]).await, TestNode::start("east", 2, &[]).await];
    let record = vec![me.seed.clone(), peer.seed.clone()];
    me.peers.book.write().recall(&me.peers.me, record.clone());
    assert_eq!(me.peers.book.read().record(&me.peers.me), record);
    me.call(&peer, &[1]).await.unwrap();
    assert_eq!(peer.received(), [1]);
}

#[tokio::test]
async fn two_nodes_that_know_only_a_seed_find_each_other() {
    let seed = TestNode::start("east", 1, &[]).await;
    let directory_leader = TestNode::start("east", 2, &[&seed.seed]).await;
    let newcomer = TestNode::start("east", 3, &[&seed.seed]).await;
    directory_leader.call(&seed, &[]).await.unwrap();
    newcomer.call(&directory_leader, &[1]).await.unwrap();
    assert_eq!(directory_leader.received(), [1]);
}

#[tokio::test]
async fn the_wrong_cluster_or_node_is_refused_at_both_ends() {
    let east = TestNode::start("east", 1, &[]).await;
    let west = TestNode::start("west", 2, &[&east.seed]).await;
    assert!(west.call(&east, &[1]).await.unwrap_err().to_string().contains("cluster \"east\""));

    // One that carries on regardless.
    let mut socket = TcpStream::connect(&east.seed.address).await.unwrap();
    let mut bytes = west.peers.hello(Purpose::Calls).encode(tally_types::FORMATS.oldest);
    codec::append(&PackedCalls::from(Call::new(CallId(2), Request::Ping)), &mut bytes).unwrap();
    socket.write_all(&bytes).await.unwrap();
    let _ = tokio::io::copy(&mut socket, &mut tokio::io::sink()).await;
    assert!(east.received().is_empty());

    let misled = TestNode::start("east", 3, &[&Seed { id: NodeId(4), ..east.seed }]).await;
    let error = misled.peers.dial(NodeId(4), Purpose::Frames).await.err().unwrap();
    assert!(error.to_string().ends_with("is node 1"));
}

#[tokio::test]
async fn a_second_process_with_a_live_id_is_refused_until_the_first_is_gone() {
    let seed = TestNode::start("east", 1, &[]).await;
    let first = TestNode::start("east", 2, &[&seed.seed]).await;
    let second = TestNode::start("east", 2, &[&seed.seed]).await;
    let address_of_two = || seed.peers.members()[1].peer.clone();
    let connection = first.peers.dial(NodeId(1), Purpose::Calls).await.unwrap();

    let refusal = second.call(&seed, &[1]).await.unwrap_err().to_string();
    assert_eq!(refusal, format!("node 2 is already running, at {}", first.seed.address));
    assert_eq!((seed.received(), address_of_two()), (vec![], first.seed.address.clone()));

    drop(connection);
    while second.call(&seed, &[2]).await.is_err() {
        tokio::time::sleep(REDIAL_PAUSE).await;
    }
    assert_eq!((seed.received(), address_of_two()), (vec![2], second.seed.address.clone()));

    // A process that has gone again does not outweigh the directory in what clients are told.
    seed.peers.list(first.listed());
    let deadline = Instant::now() + Duration::from_secs(30);
    while address_of_two() != first.seed.address {
        assert!(Instant::now() < deadline, "clients are still sent to the process that left");
        tokio::time::sleep(REDIAL_PAUSE).await;
    }
}

#[tokio::test]
async fn a_connection_to_a_silent_process_ends_once_another_has_its_id() {
    let frozen = TestNode::start("east", 2, &[]).await;
    let seed = TestNode::start("east", 1, &[&frozen.seed]).await;
    let (_unread, outgoing) = seed.peers.dial(NodeId(2), Purpose::Calls).await.unwrap();
    let replacement = TestNode::start("east", 2, &[&seed.seed]).await;
    while replacement.call(&seed, &[1]).await.is_err() {
        tokio::time::sleep(REDIAL_PAUSE).await;
    }
    let ping = Sent::now(PackedCalls::from(Call::new(CallId(2), Request::Ping)));
    let error = outgoing.send_all(stream::iter([ping])).await.unwrap_err();
    assert_eq!(error.to_string(), "another process has taken its id");
}

#[tokio::test]
async fn clusters_of_one_name_refuse_each_other_even_on_a_connection_from_before_they_knew() {
    let old = TestNode::start("east", 1, &[]).await;
    let new = TestNode::start("east", 2, &[&old.seed]).await;
    old.peers.join(Some(ClusterId(1)));
    let (_incoming, outgoing) = new.peers.dial(NodeId(1), Purpose::Calls).await.unwrap();
    new.peers.join(Some(ClusterId(2)));
    let ping = Sent::now(PackedCalls::from(Call::new(CallId(1), Request::Ping)));
    outgoing.send_all(stream::iter([ping])).await.unwrap_err();
    let refusal = new.call(&old, &[2]).await.unwrap_err().to_string();
    assert!(refusal.starts_with("it belongs to another cluster"), "{refusal}");
    assert!(old.received().is_empty());
}

/// Bug 139. Whichever cluster calls, and whichever has the lower id, neither takes the other's calls.
#[tokio::test]
async fn a_second_cluster_whose_seeds_name_a_node_of_the_first_does_not_stop_it() {
    for (name, ids) in [("east", [1, 2]), ("east", [2, 1]), ("west", [1, 2])] {
        let first = TestNode::start("east", 1, &[]).await;
        let second = TestNode::start(name, 2, &[&first.seed]).await;
        let member = TestNode::start("east", 3, &[&first.seed]).await;
        for (node, id) in [(&first, ids[0]), (&second, ids[1]), (&member, ids[0])] {
            node.peers.join(Some(ClusterId(id)));
        }
        assert!(second.peers.dial(NodeId(1), Purpose::Frames).await.is_err());
        second.call(&first, &[1]).await.unwrap_err();
        assert!(first.peers.prove_unwanted().now_or_never().is_none(), "the first is stopped");
        member.call(&first, &[2]).await.unwrap();
    }
}

/// A data dir whose copy guard matches.
fn sealed_dir() -> (tempfile::TempDir, Arc<DataDir>) {
    let home = tempfile::tempdir().unwrap();
    let dir = DataDir::open(home.path(), "east", 1).unwrap();
    std::fs::create_dir_all(home.path().join("store")).unwrap();
    dir.renew_copy_guard(&Default::default()).unwrap();
    (home, Arc::new(dir))
}

#[tokio::test]
async fn a_cluster_of_one_takes_no_peer_and_stops_once_one_shows_that_it_had_grown() {
    let lone = TestNode::start("east", 1, &[]).await;
    lone.peers.join(Some(ClusterId(1)));
    let (_home, dir) = sealed_dir();
    assert!(lone.peers.stay_alone(ClusterId(1), dir.clone()));
    for (id, cluster) in [(2, None), (3, Some(ClusterId(1)))] {
        let other = TestNode::start("east", id, &[&lone.seed]).await;
        other.peers.join(cluster);
        let refusal = other.call(&lone, &[1]).await.unwrap_err().to_string();
        assert!(refusal.contains("never grows"), "{refusal}");
        assert_eq!(other.peers.prove_unwanted().now_or_never().is_some(), cluster.is_none());
        assert_eq!(lone.peers.prove_unwanted().now_or_never().is_some(), cluster.is_some());
        assert_eq!(dir.copy_guard_matches().unwrap(), cluster.is_none());
    }
    assert!(lone.received().is_empty());
}

/// Bug 1. Peers dial twenty times a second, so this is the usual order.
#[tokio::test]
async fn a_lone_store_never_serves_if_a_peer_showed_that_it_had_grown_before_it_was_open() {
    let lone = TestNode::start("east", 1, &[]).await;
    let other = TestNode::start("east", 2, &[&lone.seed]).await;
    other.peers.join(Some(ClusterId(1)));
    other.call(&lone, &[]).await.unwrap();
    let (_home, dir) = sealed_dir();
    assert!(!lone.peers.stay_alone(ClusterId(1), dir.clone()));
    assert!(!dir.copy_guard_matches().unwrap());
}

#[tokio::test]
async fn a_lab_delays_messages_in_order_and_drops_them_at_either_end() {
    let far = TestNode::start("east", 1, &[]).await;
    let near = TestNode::start("east", 2, &[&far.seed]).await;
    let zone_delay = Duration::from_millis(50);
    near.peers.set_faults(NetworkFaults { zone_delay, ..NetworkFaults::default() });
    let (start, ids) = (Instant::now(), Vec::from_iter(0..500));
    near.call(&far, &ids).await.unwrap();
    assert!(start.elapsed() >= zone_delay);
    assert_eq!(far.received(), ids);

    near.peers.set_faults(NetworkFaults { drop_to: vec![NodeId(1)], ..NetworkFaults::default() });
    near.call(&far, &[1]).await.unwrap();
    near.peers.set_faults(NetworkFaults::default());
    far.peers.set_faults(NetworkFaults { drop_from: vec![NodeId(2)], ..NetworkFaults::default() });
    near.call(&far, &[2]).await.unwrap();
    far.call(&near, &[3]).await.unwrap();
    assert_eq!([far.received(), near.received()], [vec![], vec![3]]);
}

#[tokio::test]
async fn only_a_nodes_own_certificate_opens_a_secure_peer_port() {
    const HOUR: Duration = Duration::from_secs(3600);
    let [ours, theirs] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let authorities = [&ours, &theirs].map(|dir| Authority::create(dir.path(), HOUR).unwrap());
    // One that is not wary trusts both, so that it is the port that refuses, and not the dialler.
    let identity = |authority: usize, subject, wary: bool| {
        let dir = tempfile::tempdir().unwrap();
        authorities[authority].issue(subject, &[], HOUR, dir.path()).unwrap();
        if !wary {
            let both = [&ours, &theirs].map(|it| std::fs::read(it.path().join("ca.pem")).unwrap());
            std::fs::write(dir.path().join("ca.pem"), both.concat()).unwrap();
        }
        Some(Identity::load(dir.path(), subject).unwrap())
    };
    let node = |id| Subject::Node(NodeId(id));
    let one = TestNode::start_as("east", 1, &[], identity(0, node(1), true)).await;
    for (case, identity) in [
        ("no TLS", None),
        ("another authority's", identity(1, node(2), false)),
        ("another node's", identity(0, node(3), false)),
        ("a time server's", identity(0, Subject::TimeServer, false)),
    ] {
        let impostor = TestNode::start_as("east", 2, &[&one.seed], identity).await;
        assert!(impostor.call(&one, &[1]).await.is_err(), "{case}");
    }

    // What a client has: the authority's certificate, and none of its own.
    let two = TestNode::start_as("east", 2, &[&one.seed], identity(0, node(2), true)).await;
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(ours.path().join("ca.pem")).unwrap()).unwrap();
    let client = rustls::ClientConfig::builder_with_provider(tally_security::provider().into());
    let client =
        client.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let socket = TcpStream::connect(&one.seed.address).await.unwrap();
    let client = TlsConnector::from(Arc::new(client.with_no_client_auth()));
    let mut socket = client.connect(node(1).name(), socket).await.unwrap();
    let _ = socket
        .write_all(&two.peers.hello(Purpose::Calls).encode(tally_types::FORMATS.oldest))
        .await;
    assert!(Hello::read(&mut socket).await.is_err());

    two.call(&one, &[2]).await.unwrap();
    assert_eq!(one.received(), [2]);

    // Nor is a node that answers at another's address taken for it.
    let posing = TestNode::start_as("east", 4, &[], identity(0, node(5), true)).await;
    let misled = TestNode::start_as("east", 3, &[&posing.seed], identity(0, node(3), true)).await;
    assert!(
        misled.call(&posing, &[3]).await.unwrap_err().to_string().contains("not valid for name")
    );
}

#[tokio::test]
async fn an_idle_connection_is_closed_with_no_alarm_and_made_again_for_the_next_frame() {
    for (from, to) in [(1, 2), (2, 1)] {
        let receiver = TestNode::start("east", to, &[]).await;
        let sender = TestNode::start("east", from, &[&receiver.seed]).await;
        let inputs = |node: &TestNode| {
            let mut batch = Batch::default();
            node.peers.inbox.take(&mut batch, Duration::ZERO);
            batch.inputs
        };
        let is_connected =
            || [&sender, &receiver].iter().any(|it| it.peers.book.read().hears_anyone());
        for _ in 0..2 {
            sender.peers.send(vec![(NodeId(to), Frame::specimen(true, Vec::new()))]);
            while !matches!(inputs(&receiver)[..], [Input::Frame(_)]) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            assert!(is_connected());

            tokio::time::pause();
            tokio::time::sleep(2 * IDLE_TIMEOUT).await;
            tokio::time::resume();
            let deadline = Instant::now() + Duration::from_secs(30);
            while is_connected() {
                assert!(Instant::now() < deadline, "the connection is still open");
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            assert!(inputs(&sender).is_empty() && inputs(&receiver).is_empty());
        }
    }
}
