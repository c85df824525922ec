//! What an authority issues, and what is taken for an identity.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::Path,
    thread,
    time::{Duration, SystemTime},
};

use rcgen::{CertificateParams, ExtendedKeyUsagePurpose, Issuer, KeyPair};
use tally_security::{
    Authority, CA_FILE, Credentials, Identity, Subject, TlsMismatch, Token, Trust,
};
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

/// Bug 462.
#[test]
fn files_that_were_joined_or_saved_with_a_mark_lose_no_certificate() {
    let dir = tempfile::tempdir().unwrap();
    let [ours, theirs, node] = ["ours", "theirs", "node"].map(|name| dir.path().join(name));
    Authority::create(&ours, HOUR).unwrap().issue(NODE, &[], HOUR, &node).unwrap();
    Authority::create(&theirs, HOUR).unwrap();
    let [ours, theirs] = [ours, theirs].map(|dir| fs::read_to_string(dir.join(CA_FILE)).unwrap());
    let authorities =
        |text: &str| Credentials { ca: Trust::new(text), token: Token::generate() }.authorities();
    for file in ["key.pem", "cert.pem"].map(|name| node.join(name)) {
        fs::write(&file, format!("\u{feff}{}", fs::read_to_string(&file).unwrap())).unwrap();
    }

    let clean = format!("{theirs}{ours}");
    for text in [
        format!("{}{ours}", theirs.trim()),
        format!("\u{feff}{theirs}\u{feff}{ours}"),
        clean.replace('\n', "\r\n"),
        clean.replace('\n', "\n  "),
    ] {
        assert_eq!(authorities(&text), Ok(clean.clone()));
        fs::write(node.join(CA_FILE), &text).unwrap();
        Identity::load(&node, NODE).unwrap();
    }
    for text in
        [String::new(), format!("{theirs}{}", &ours[1..]), format!("{theirs}{}", &ours[..200])]
    {
        assert_eq!(authorities(&text), Err(TlsMismatch::Malformed));
        fs::write(node.join(CA_FILE), &text).unwrap();
        let refusal = refusal(&node, NODE);
        assert!(refusal.contains("ca.pem: "), "{refusal}");
    }
    let token = Token::generate();
    assert_eq!(format!("\u{feff}{}\r\n", token.reveal()).parse(), Ok(token));
}

/// Bug 464.
#[test]
fn a_certificate_that_is_only_for_servers_suits_a_time_server_and_no_node() {
    let dir = tempfile::tempdir().unwrap();
    Authority::create(dir.path(), HOUR).unwrap();
    let read = |name| fs::read_to_string(dir.path().join(name)).unwrap();
    let key = KeyPair::from_pem(&read("ca.key")).unwrap();
    let issuer = Issuer::from_ca_cert_pem(&read(CA_FILE), key).unwrap();
    let names = [NODE, Subject::TimeServer].map(|subject| subject.to_string());
    let mut params = CertificateParams::new(names).unwrap();
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    let key = KeyPair::generate().unwrap();
    fs::write(dir.path().join("cert.pem"), params.signed_by(&key, &issuer).unwrap().pem()).unwrap();
    fs::write(dir.path().join("key.pem"), key.serialize_pem()).unwrap();
    assert!(refusal(dir.path(), NODE).contains("clientAuth"));
    Identity::load(dir.path(), Subject::TimeServer).unwrap();
}

/// Bug 465.
#[test]
fn an_authority_signs_only_under_the_certificate_of_its_key() {
    let dir = tempfile::tempdir().unwrap();
    let [ours, theirs, node] = ["ours", "theirs", "node"].map(|name| dir.path().join(name));
    let [own, other] = [&ours, &theirs].map(|dir| {
        Authority::create(dir, HOUR).unwrap();
        fs::read_to_string(dir.join(CA_FILE)).unwrap()
    });
    fs::write(ours.join(CA_FILE), &other).unwrap();
    let refusal = format!("{:#}", Authority::open(&ours).err().unwrap());
    assert!(refusal.ends_with("ca.pem has no certificate of ca.key"), "{refusal}");
    fs::write(ours.join(CA_FILE), other + &own).unwrap();
    Authority::open(&ours).unwrap().issue(NODE, &[], HOUR, &node).unwrap();
    Identity::load(&node, NODE).unwrap();
}

/// Bugs 458 and 463.
#[test]
fn new_files_are_taken_only_if_they_are_sound_and_leave_no_step_out() {
    let dir = tempfile::tempdir().unwrap();
    let [old, new] = [("old", HOUR), ("new", 9 * HOUR)].map(|(name, lifetime)| {
        let authority = Authority::create(&dir.path().join(format!("{name}-ca")), lifetime);
        authority.unwrap().issue(NODE, &[], lifetime, &dir.path().join(name)).unwrap();
        dir.path().join(name)
    });
    let identity = Identity::load(&old, NODE).unwrap();
    let (shared, first_expiry) = (identity.clone(), identity.expires());
    let staged = tempfile::tempdir().unwrap();
    let offer = |authorities: &[&Path], cert: &Path, key: &Path| {
        let read = |dir: &&Path| fs::read_to_string(dir.join(CA_FILE)).unwrap();
        fs::write(staged.path().join(CA_FILE), String::from_iter(authorities.iter().map(read)))
            .unwrap();
        fs::copy(cert.join("cert.pem"), staged.path().join("cert.pem")).unwrap();
        fs::copy(key.join("key.pem"), staged.path().join("key.pem")).unwrap();
        identity.renew_from(staged.path(), &[]).map_err(|error| format!("{error:#}"))
    };

    assert_eq!(offer(&[&old], &old, &old), Ok(false));
    assert!(offer(&[&old, &new], &new, &new).unwrap_err().contains("beforehand"));
    assert_eq!(offer(&[&old, &new], &old, &old), Ok(true));
    assert!(offer(&[&old, &new], &new, &old).unwrap_err().contains("KeyMismatch"));
    assert!(offer(&[&new], &new, &new).unwrap_err().contains("must keep"));
    assert_eq!(shared.expires(), first_expiry);
    assert_eq!(offer(&[&old, &new], &new, &new), Ok(true));
    assert_eq!(offer(&[&new], &new, &new), Ok(true));
    assert!(shared.expires() > first_expiry + HOUR);
}

/// Bugs 954 and 1154.
#[test]
fn new_files_must_keep_the_hosts_that_are_dialled() {
    let authority = Authority::create(tempfile::tempdir().unwrap().path(), HOUR).unwrap();
    let issue = |subject, hosts: &[&str]| {
        let (dir, hosts) = (tempfile::tempdir().unwrap(), hosts.iter().map(|it| it.to_string()));
        authority.issue(subject, &Vec::from_iter(hosts), HOUR, dir.path()).unwrap();
        dir
    };
    let advertised = ["::1".to_owned(), "never.example.com".to_owned()];
    for subject in [NODE, Subject::TimeServer] {
        let first = issue(subject, &["::1", "db1.example.com"]);
        let identity = Identity::load(first.path(), subject).unwrap();
        let offer = |hosts: &[&str]| {
            let renewed = identity.renew_from(issue(subject, hosts).path(), &advertised);
            renewed.map_err(|error| format!("{error:#}"))
        };
        assert!(offer(&["db1.example.com"]).unwrap_err().contains("must keep the host ::1"));
        assert!(identity.covers("::1") && !identity.covers("db2.example.com"));
        assert_eq!(offer(&["DB1.example.com", "db2.example.com", "::1"]), Ok(true));
        assert_eq!(offer(&["::1"]).is_ok(), subject == NODE);
    }
}
