//! A secure lab's certificates and tokens.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tally_security::{Authority, CA_FILE, Credentials, Role, Subject, Token};
use tally_server::proto::CreatedToken;

use crate::{Manifest, State, retry};

const LIFETIME: Duration = Duration::from_secs(10 * 365 * 24 * 3600);
const TOKEN_TIMEOUT: Duration = Duration::from_secs(60);

/// What a secure lab adds to `lab.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Security {
    /// The certificate of the lab's authority.
    pub ca: PathBuf,
    /// One for each role, and named after it.
    pub tokens: BTreeMap<Role, Token>,
    /// The lab's own, with which it ends a fault even while no node can read the list of tokens.
    pub root_token: Token,
}

impl Manifest {
    /// The admin's credentials, if the lab is secure.
    pub fn credentials(&self) -> anyhow::Result<Option<Credentials>> {
        self.security.as_ref().map(|_| self.credentials_of(Role::Admin)).transpose()
    }

    /// The credentials of one role in a secure lab.
    pub fn credentials_of(&self, role: Role) -> anyhow::Result<Credentials> {
        let Security { ca, tokens, .. } =
            self.security.as_ref().context("the lab is not secure")?;
        Credentials::new(ca, tokens.get(&role).context("the lab has yet to come up")?.clone())
    }

    /// The directory that holds a process's certificate and key, if the lab is secure.
    pub fn certs(&self, subject: Subject) -> Option<PathBuf> {
        let name = match subject {
            Subject::Node(id) => format!("certs/node{id}"),
            Subject::TimeServer => "certs/time".into(),
        };
        self.security.as_ref().map(|_| self.dir.join(name))
    }

    pub(crate) fn authority_dir(&self) -> PathBuf {
        self.dir.join("certs/ca")
    }

    pub(crate) fn make_secure(&mut self) -> anyhow::Result<()> {
        let is_down = self.processes().all(|process| process.state() == State::Dead);
        ensure!(is_down, "a lab can be made secure only while it is down");
        let dir = self.authority_dir();
        if is_missing(&dir)? {
            Authority::create(&dir, LIFETIME)?;
        }
        let (tokens, root_token) = (BTreeMap::new(), Token::generate());
        self.security = Some(Security { ca: dir.join(CA_FILE), tokens, root_token });
        self.share_root()
    }

    /// Lets each node be asked by itself, without the manifest.
    pub(crate) fn share_root(&mut self) -> anyhow::Result<()> {
        let Some(Security { ca, root_token, .. }) = &self.security else { return Ok(()) };
        let root = Credentials::new(ca, root_token.clone())?;
        self.nodes.iter_mut().for_each(|node| node.root = Some(root.clone()));
        Ok(())
    }

    /// Gives a certificate to each process that needs one and has none.
    pub(crate) fn certify(&self) -> anyhow::Result<()> {
        let hosts = ["127.0.0.1", "localhost"].map(String::from);
        let nodes = self.nodes.iter().map(|node| Subject::Node(node.id));
        for subject in nodes.chain([Subject::TimeServer]) {
            if let Some(dir) = self.certs(subject)
                && is_missing(&dir)?
            {
                Authority::open(&self.authority_dir())?.issue(subject, &hosts, LIFETIME, &dir)?;
            }
        }
        Ok(())
    }

    /// Has the cluster make the tokens that the lab lacks.
    pub(crate) fn make_tokens(&mut self) -> anyhow::Result<()> {
        let Some(Security { tokens, .. }) = &mut self.security else { return Ok(()) };
        for role in [Role::Admin, Role::Treasurer, Role::App, Role::Auditor] {
            if tokens.contains_key(&role) {
                continue;
            }
            let created: CreatedToken = retry(TOKEN_TIMEOUT, || {
                // The first node may be decommissioned. None is ready before a recovery is verified.
                let gateway = self.nodes.iter().find(|it| it.is_ready()).unwrap_or(&self.nodes[0]);
                // An earlier try may have taken the name, and its answer been lost.
                let id = || format!("{:032x}", rand::random::<u128>());
                let _ = gateway.post("/v1/admin/tokens/revoke", json!({"name": role, "id": id()}));
                let request = json!({"name": role, "role": role, "id": id()});
                Ok(gateway.post("/v1/admin/tokens", request)?.read_json()?)
            })?;
            tokens.insert(role, created.token.parse()?);
        }
        self.save()
    }
}

/// Whether `dir` lacks the file that is written last. If so, it clears away any others.
fn is_missing(dir: &Path) -> anyhow::Result<bool> {
    let is_missing = !dir.join(CA_FILE).exists();
    if is_missing && dir.exists() {
        fs::remove_dir_all(dir)?;
    }
    Ok(is_missing)
}
