//! Connections that are open when the trust in their far end is withdrawn.

use std::{fs, io, time::Duration};

use tally_security::{
    Authority, CA_FILE, Identity, PeerCertificate, Subject, Trust, TrustedStream,
};
use tally_types::NodeId;
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::sleep,
};
use tokio_rustls::TlsAcceptor;

const HOUR: Duration = Duration::from_secs(3600);
const NODE: Subject = Subject::Node(NodeId(1));

/// A node's files from an authority of their own, and that authority's certificate.
fn issue(lifetime: Duration) -> (TempDir, String) {
    let dir = tempfile::tempdir().unwrap();
    let authority = Authority::create(&dir.path().join("ca"), HOUR).unwrap();
    authority.issue(NODE, &[], lifetime, dir.path()).unwrap();
    let ca = fs::read_to_string(dir.path().join(CA_FILE)).unwrap();
    (dir, ca)
}

fn trusting(dir: &TempDir, authorities: &[&str]) -> Identity {
    fs::write(dir.path().join(CA_FILE), authorities.concat()).unwrap();
    Identity::load(dir.path(), NODE).unwrap()
}

async fn sockets() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (near, listener.accept().await.unwrap().0)
}

async fn link(from: &Identity, to: &Identity) -> (TrustedStream, TrustedStream) {
    let (near, far) = sockets().await;
    tokio::try_join!(from.connect(NODE.name(), near), to.accept(far)).unwrap()
}

async fn pass(from: &mut TrustedStream, to: &mut TrustedStream) -> io::Result<()> {
    from.write_u8(7).await?;
    from.flush().await?;
    to.read_u8().await.map(drop)
}

/// Bug 950.
#[tokio::test]
async fn a_link_ends_when_its_far_ends_authority_is_dropped_whoever_dialled() {
    let [(old_dir, old), (new_dir, new)] = [HOUR; 2].map(issue);
    let [thief, node, peer] = [&old_dir, &new_dir, &new_dir].map(|it| trusting(it, &[&old, &new]));
    let (mut kept, mut far) = link(&node, &peer).await;
    let (theirs, ours) = link(&thief, &node).await;
    let mut links = [link(&node, &thief).await, (ours, theirs)];
    for (ours, theirs) in &mut links {
        pass(theirs, ours).await.unwrap();
    }

    fs::write(new_dir.path().join(CA_FILE), &new).unwrap();
    assert!(node.renew_from(new_dir.path(), &[]).unwrap());
    for (ours, theirs) in &mut links {
        assert!(pass(theirs, ours).await.unwrap_err().to_string().contains("UnknownIssuer"));
        assert!(ours.write_u8(7).await.is_err());
    }
    pass(&mut kept, &mut far).await.unwrap();
    pass(&mut far, &mut kept).await.unwrap();
}

/// Bug 1150.
#[tokio::test]
async fn a_link_ends_when_its_far_ends_certificate_expires() {
    let [(long_dir, long), (brief_dir, brief)] = [HOUR, Duration::from_secs(6)].map(issue);
    let [node, expiring] = [&long_dir, &brief_dir].map(|it| trusting(it, &[&long, &brief]));
    let (mut theirs, mut ours) = link(&expiring, &node).await;
    while !expiring.has_expired() {
        sleep(Duration::from_millis(100)).await;
    }
    assert!(PeerCertificate::is_expiry(&pass(&mut theirs, &mut ours).await.unwrap_err()));
}

/// Bug 1152.
#[tokio::test]
async fn a_clients_connection_follows_its_file_of_authorities() {
    let [(old_dir, old), (new_dir, new)] = [HOUR; 2].map(issue);
    let [thief, node] = [trusting(&old_dir, &[&old]), trusting(&new_dir, &[&new])];
    let file = old_dir.path().join(CA_FILE);
    let trust = Trust::follow(&file).unwrap();
    let connect = async |to: &Identity| {
        let (near, far) = sockets().await;
        let accept = TlsAcceptor::from(to.for_clients(&["h2"])).accept(far);
        tokio::try_join!(trust.connect(NODE.name(), "h2", near), accept)
    };
    let (mut ours, _theirs) = connect(&thief).await.unwrap();
    assert!(connect(&node).await.is_err());
    assert!(!trust.replace(&new[..100]));
    ours.write_u8(7).await.unwrap();

    fs::write(&file, &new).unwrap();
    while trust.version() == 0 {
        sleep(Duration::from_millis(100)).await;
    }
    assert!(ours.write_u8(7).await.is_err());
    assert!(connect(&thief).await.is_err() && connect(&node).await.is_ok());
    assert_eq!(
        node.for_clients(&[]).send_tls13_tickets,
        0,
        "a resumed session shows no certificate"
    );
}
