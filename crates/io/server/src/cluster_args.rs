//! How a command finds its cluster: by addresses, or by a folder whose `lab.json` describes it.
//!
//! The lab writes `lab.json`. Only the few fields that a client needs are read here, so that
//! operators' commands do not depend on the lab's code.

use std::{
    collections::BTreeMap,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use serde::Deserialize;
use tally_client::{
    Client, Credentials, Denial, Error, Expected, GatePass, Invalid, Settings, Token,
    grpc::check_address,
};
use tally_security::Role;

use crate::Config;

/// The flags with which every command finds its cluster.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(about = None, long_about = None)]
pub struct ClusterArgs {
    /// Use the lab in this directory
    #[arg(long, global = true, env = "TALLYDB_DIR", help_heading = "Cluster")]
    pub dir: Option<PathBuf>,
    /// Or the cluster with these gRPC addresses, of which one must be up [default, except
    /// for bench: 127.0.0.1:7401]
    #[arg(long, global = true, env = "TALLYDB_ADDRESS", help_heading = "Cluster")]
    #[arg(value_name = "HOST:PORT", value_delimiter = ',')]
    pub address: Vec<String>,
    /// For a secure cluster: its authority's certificate [default: the lab's]
    // TLS gains encryption, and lets a token be sent. It is off because a cluster has none until it
    // is given certificates; turn it on for every cluster that has them. Neither its gain nor its
    // cost to a client was measured. See journal/security.md.
    #[arg(long, global = true, env = "TALLYDB_CA", value_name = "FILE", help_heading = "Cluster")]
    pub ca: Option<PathBuf>,
    /// And a token. Prefer the environment, since others can see flags [default: the lab's admin]
    #[arg(long, global = true, env = "TALLYDB_TOKEN", hide_env_values = true)]
    #[arg(help_heading = "Cluster")]
    pub token: Option<Token>,
    /// Fail unless the books have this history, which `status` shows. It lets a moment lie in the
    /// gap that a restore or a recovery has left
    #[arg(id = "history_id", long = "history-id", global = true)]
    #[arg(env = "TALLYDB_HISTORY", value_name = "ID")]
    #[arg(help_heading = "Cluster")]
    pub history: Option<String>,
}

impl ClusterArgs {
    /// Reads the description in `--dir`, if that flag was given.
    pub fn description(&self) -> anyhow::Result<Option<ClusterDescription>> {
        // Either flag may be left over in the environment, and a guess could load a real cluster.
        let both = "give --dir or --address, not both; is TALLYDB_DIR or TALLYDB_ADDRESS set?";
        ensure!(self.dir.is_none() || self.address.is_empty(), Invalid::new("cluster", both));
        self.dir.as_deref().map(ClusterDescription::read).transpose()
    }

    /// The gRPC addresses of some of the cluster's nodes.
    pub fn addresses(&self) -> anyhow::Result<Vec<String>> {
        Ok(match self.description()? {
            Some(lab) => lab.addresses(),
            None if self.address.is_empty() => vec![Config::default().grpc_listen.to_string()],
            None => {
                let listed = self.address.iter().map(|it| it.trim()).filter(|it| !it.is_empty());
                let checked = listed.map(|it| check_address(it).map(|()| it.to_owned()));
                let all: Result<_, _> = checked.collect();
                all.map_err(|error| Invalid::new("--address", error.to_string()))?
            }
        })
    }

    /// What the flags say, and for the rest the lab's credentials, if it has any.
    pub fn credentials(&self) -> anyhow::Result<Option<Credentials>> {
        let lab = self.description()?.map_or(Ok(None), |lab| lab.credentials())?;
        let token = self.token.clone().or_else(|| Some(lab.as_ref()?.token.clone()));
        match (&self.ca, lab, token) {
            (Some(ca), _, token) => {
                let token = token.ok_or(Error::Denied(Denial::Unauthenticated));
                let credentials = Credentials::new(ca, token.context("--ca needs --token")?);
                Ok(Some(credentials.map_err(|error| Invalid::new("--ca", format!("{error:#}")))?))
            }
            (None, Some(lab), Some(token)) => Ok(Some(Credentials { token, ..lab })),
            (None, _, token) => {
                ensure!(
                    token.is_none(),
                    Invalid::new("--ca", "is needed, since a token is sent only over TLS")
                );
                Ok(None)
            }
        }
    }

    /// The same flags, but with the lab's root token if they name a secure lab, and no token.
    pub fn with_labs_root_token(mut self) -> anyhow::Result<Self> {
        let root = self.description()?.and_then(|lab| lab.root_token);
        self.token = self.token.or(root);
        Ok(self)
    }

    /// A client of the cluster.
    pub async fn connect(&self) -> anyhow::Result<Client> {
        self.connect_with(GatePass::None).await
    }

    /// The same, for a command that has this `pass`.
    pub async fn connect_with(&self, pass: GatePass) -> anyhow::Result<Client> {
        let settings = Settings { credentials: self.credentials()?, pass, ..Settings::default() };
        let client = Client::connect_with(self.addresses()?, settings).await?;
        let client = client.expecting(self.history.as_deref().map(|id| Expected::Named(id.into())));
        if self.history.is_some() {
            client.history().await?;
        }
        Ok(client)
    }
}

/// The part of `lab.json` that tells a client how to reach the cluster.
#[derive(Debug, Deserialize)]
pub struct ClusterDescription {
    nodes: Vec<NodeAddress>,
    /// The folder that the file was in when it was written.
    dir: PathBuf,
    /// The certificate of the cluster's authority, if the cluster is secure.
    ca: Option<PathBuf>,
    #[serde(default)]
    tokens: BTreeMap<Role, Token>,
    root_token: Option<Token>,
    /// The process that wrote the file holds a lock on it. Once that is gone, another may have its ports.
    #[serde(default)]
    locked_while_running: bool,
    /// The URL of the cluster's archive, if it has one outside its own folder.
    pub archive: Option<String>,
}

#[derive(Debug, Deserialize)]
struct NodeAddress {
    grpc: SocketAddr,
}

impl ClusterDescription {
    /// The name of the file.
    pub const FILE: &str = "lab.json";

    fn read(dir: &Path) -> anyhow::Result<Self> {
        let path = dir.join(Self::FILE);
        let bytes = fs::read(&path).map_err(|error| {
            Invalid::new(format!("no lab in {}", dir.display()), error.to_string())
        })?;
        let mut description: Self = serde_json::from_slice(&bytes)
            .with_context(|| format!("{} is damaged", path.display()))?;
        if description.locked_while_running && fs::File::open(&path)?.try_lock_shared().is_ok() {
            return Err(Error::Unavailable).context(format!("nothing runs in {}", dir.display()));
        }
        // The folder may have been moved or copied since, and the certificate with it.
        if let Some(ca) = &mut description.ca
            && let Ok(within) = ca.strip_prefix(&description.dir)
        {
            *ca = dir.canonicalize()?.join(within);
        }
        Ok(description)
    }

    fn addresses(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.grpc.to_string()).collect()
    }

    /// The admin's credentials, if the cluster is secure.
    fn credentials(&self) -> anyhow::Result<Option<Credentials>> {
        let Some(ca) = &self.ca else { return Ok(None) };
        let token = self.tokens.get(&Role::Admin).context("the lab has yet to come up")?;
        Credentials::new(ca, token.clone()).map(Some)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn args_for(dir: &Path, description: &serde_json::Value) -> ClusterArgs {
        fs::write(dir.join(ClusterDescription::FILE), description.to_string()).unwrap();
        ClusterArgs { dir: Some(dir.to_owned()), ..ClusterArgs::default() }
    }

    #[test]
    fn a_folder_gives_addresses_and_cannot_be_combined_with_others() {
        let dir = tempfile::tempdir().unwrap();
        let nodes = json!([{"id": 1, "grpc": "127.0.0.1:9"}]);
        let mut args = args_for(dir.path(), &json!({"nodes": nodes, "dir": dir.path()}));
        assert_eq!(args.addresses().unwrap(), ["127.0.0.1:9"]);
        assert!(args.credentials().unwrap().is_none());
        args.address.push("127.0.0.1:10".into());
        assert!(args.addresses().unwrap_err().to_string().contains("not both"));
    }

    /// Bug 461.
    #[test]
    fn spaces_around_addresses_are_dropped_and_a_malformed_one_is_refused() {
        let addresses = |list: &str| {
            let address = list.split(',').map(Into::into).collect();
            ClusterArgs { address, ..ClusterArgs::default() }.addresses()
        };
        assert_eq!(addresses("a:1, https://b ,\tc:3,").unwrap(), ["a:1", "https://b", "c:3"]);
        for list in ["a:1,b:2 c:3", "a:1,b:2;c:3", "a:1,b:74010", "a:1,b:port"] {
            let error = addresses(list).unwrap_err();
            assert!(error.is::<Invalid>() && error.to_string().contains("host:port"), "{error}");
        }
    }

    #[test]
    fn a_secure_lab_that_was_moved_finds_its_certificate_in_the_new_place() {
        let (dir, admin) = (tempfile::tempdir().unwrap(), Token::generate());
        fs::write(dir.path().join("ca.pem"), "the certificate").unwrap();
        let tokens = json!({"admin": admin, "app": Token::generate()});
        let moved = json!({"nodes": [], "dir": "/old", "ca": "/old/ca.pem", "tokens": tokens});
        let credentials = args_for(dir.path(), &moved).credentials().unwrap().unwrap();
        assert_eq!((&*credentials.ca.pem(), credentials.token), ("the certificate", admin));
    }
}
