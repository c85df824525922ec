//! Certificates that are renewed, or expire, while a node runs.

use std::{fs, path::PathBuf, process::Command, time::Duration};

use serde_json::Value;
use tally_security::{Authority, Role, Subject};
use tally_types::NodeId;

use crate::{eventually, security::Secure};

const HOUR: Duration = Duration::from_secs(3600);

impl Secure {
    fn certs(&self, name: &str) -> PathBuf {
        self.0.dir.path().join("certs").join(name)
    }

    /// Issues a node's certificate into a new directory and swaps that in, as the runbook says.
    fn swap_in(&self, node: u16, authority: &Authority, lifetime: Duration) {
        let [new, old, used] = ["new", "old", &format!("node{node}")].map(|name| self.certs(name));
        let hosts = [self.0.node(node).http.ip().to_string()];
        authority.issue(Subject::Node(NodeId(node)), &hosts, lifetime, &new).unwrap();
        fs::rename(&used, &old).unwrap();
        fs::rename(new, used).unwrap();
        fs::remove_dir_all(old).unwrap();
    }

    /// What `/readyz` tells a probe that checks no certificate.
    fn probe(&self, node: u16) -> String {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--insecure", "--noproxy", "*", &self.0.node(node).url("/readyz")]);
        String::from_utf8(curl.output().unwrap().stdout).unwrap()
    }
}

/// Bug 458.
#[test]
fn an_expired_certificate_shows_until_a_new_one_is_taken_without_a_restart() {
    let secure = Secure::start(3);
    let authority = Authority::open(&secure.certs("ca")).unwrap();
    eventually(|| {
        let is_taken = secure.0.logs().contains("took new certificates");
        if !is_taken {
            secure.swap_in(3, &authority, Duration::from_secs(5));
        }
        is_taken.then_some(())
    });
    eventually(|| secure.probe(3).contains("certificate has expired").then_some(()));
    eventually(|| {
        let status = secure.command("status").output().unwrap();
        let says_so = String::from_utf8_lossy(&status.stdout).contains("certificate has expired");
        (says_so && !status.status.success()).then_some(())
    });

    secure.swap_in(3, &authority, HOUR);
    eventually(|| secure.command("status").output().unwrap().status.success().then_some(()));
    secure.ask(3, &secure.token(Role::Admin), "GET /v1/clock", Value::Null).ok();
}

/// Bug 463.
#[cfg(feature = "sql")]
#[test]
fn sql_serves_with_the_certificates_that_its_node_has_and_not_with_those_it_refused() {
    let secure = Secure::start(1);
    secure.swap_in(1, &Authority::create(&secure.certs("stranger"), HOUR).unwrap(), HOUR);
    eventually(|| secure.0.logs().contains("must be in ca.pem beforehand").then_some(()));

    let (pg, ca) = (secure.0.node(1).pg, secure.certs("ca/ca.pem"));
    let (host, port, ca) = (pg.ip(), pg.port(), ca.display());
    let mut psql = Command::new("psql");
    psql.arg(format!(
        "host={host} port={port} dbname=tallydb sslmode=verify-full sslrootcert={ca}"
    ));
    psql.args(["--command", "SELECT 1"]).env("PGPASSWORD", secure.token(Role::Auditor));
    eventually(|| psql.output().unwrap().status.success().then_some(()));
}
