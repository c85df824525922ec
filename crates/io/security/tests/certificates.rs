//! What an authority issues, and what is taken for an identity.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::Path,
    thread,
    time::{Duration, SystemTime},
};

use tally_security::{Authority, CA_FILE, Identity, Subject, Token};
use tally_types::NodeId;

const HOUR: Duration = Duration::from_secs(3600);
const NODE: Subject = Subject::Node(NodeId(1));

fn refusal(dir: &Path, subject: Subject) -> String {
    format!("{:#}", Identity::load(dir, subject).unwrap_err())
}

#[test]
fn a_certificate_serves_only_its_subject_and_its_authority() {
    let dir = tempfile::tempdir().unwrap();
    let [ours, theirs, node] = ["ours", "theirs", "node"].map(|name| dir.path().join(name));
    Authority::create(&ours, HOUR).unwrap();
    Authority::open(&ours).unwrap().issue(NODE, &["::1".into()], HOUR, &node).unwrap();
    Identity::load(&node, NODE).unwrap();
    assert!(refusal(&node, Subject::Node(NodeId(11))).contains("not valid for name"));
    assert!(refusal(&node, Subject::TimeServer).contains("not valid for name"));

    Authority::create(&theirs, HOUR).unwrap();
    let [ours, theirs] = [ours, theirs].map(|dir| fs::read_to_string(dir.join(CA_FILE)).unwrap());
    fs::write(node.join(CA_FILE), &theirs).unwrap();
    assert!(refusal(&node, NODE).contains("UnknownIssuer"));
    fs::write(node.join(CA_FILE), theirs + &ours).unwrap();
    Identity::load(&node, NODE).expect("two authorities can be trusted at once");
}

#[test]
fn an_expired_certificate_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let (authority, node) = (Authority::create(dir.path(), HOUR).unwrap(), dir.path().join("node"));
    authority.issue(NODE, &[], Duration::ZERO, &node).unwrap();
    thread::sleep(Duration::from_millis(1100));
    assert!(refusal(&node, NODE).contains("expired"));
}

#[test]
fn a_host_cannot_smuggle_in_a_second_subject() {
    let dir = tempfile::tempdir().unwrap();
    let authority = Authority::create(dir.path(), HOUR).unwrap();
    for host in ["node2.tallydb.internal", "NODE2.TallyDB.internal.", "*.tallydb.internal"] {
        let issued =
            authority.issue(Subject::TimeServer, &[host.into()], HOUR, &dir.path().join("t"));
        assert!(issued.is_err(), "{host}");
    }
}

#[test]
fn secrets_are_private_and_never_overwritten() {
    let dir = tempfile::tempdir().unwrap();
    let authority = Authority::create(dir.path(), HOUR).unwrap();
    authority.issue(NODE, &[], HOUR, &dir.path().join("node")).unwrap();
    for key in ["ca.key", "node/key.pem"] {
        assert_eq!(fs::metadata(dir.path().join(key)).unwrap().permissions().mode() & 0o077, 0);
    }
    assert!(Authority::create(dir.path(), HOUR).is_err());
    assert!(authority.issue(NODE, &[], HOUR, &dir.path().join("node")).is_err());
    assert_eq!(format!("{:?}", Token::generate()), "Token(..)");
}

#[test]
fn an_identity_expires_with_its_own_authority_if_that_comes_first() {
    let dir = tempfile::tempdir().unwrap();
    let [old, ours, node] = ["old", "ours", "node"].map(|name| dir.path().join(name));
    Authority::create(&old, HOUR).unwrap();
    Authority::create(&ours, 10 * HOUR).unwrap().issue(NODE, &[], 100 * HOUR, &node).unwrap();
    let both = [old, ours].map(|dir| fs::read_to_string(dir.join(CA_FILE)).unwrap());
    fs::write(node.join(CA_FILE), both.concat()).unwrap();
    let left = Identity::load(&node, NODE).unwrap().expires().duration_since(SystemTime::now());
    assert!((9 * HOUR..=10 * HOUR).contains(left.as_ref().unwrap()), "{left:?}");
}
