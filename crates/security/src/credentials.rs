//! What a client brings to a secure cluster.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, ensure};

use crate::Token;

/// What a client needs for a secure cluster. It has none for any other.
#[derive(Clone, Debug)]
pub struct Credentials {
    /// The certificate of the cluster's authority, as PEM.
    pub ca: Arc<str>,
    /// Sent with every request.
    pub token: Token,
}

impl Credentials {
    /// Reads the authority's certificate from a file.
    pub fn new(ca: &Path, token: Token) -> anyhow::Result<Self> {
        let pem =
            fs::read_to_string(ca).with_context(|| format!("cannot read {}", ca.display()))?;
        Ok(Self { ca: pem.into(), token })
    }
}

/// The flags that give a command its [`Credentials`].
#[derive(Clone, Debug, Default, clap::Args)]
#[command(about = None, long_about = None)]
pub struct CredentialArgs {
    /// For a secure cluster: its authority's certificate [default: the lab's]
    #[arg(long, global = true, env = "TALLYDB_CA", value_name = "FILE", help_heading = "Cluster")]
    pub ca: Option<PathBuf>,
    /// And a token. Prefer the environment, since others can see flags [default: the lab's admin]
    #[arg(long, global = true, env = "TALLYDB_TOKEN", hide_env_values = true)]
    #[arg(help_heading = "Cluster")]
    pub token: Option<Token>,
}

impl CredentialArgs {
    /// What the flags say, and for the rest a lab's credentials, if it has any.
    pub fn or(&self, lab: Option<Credentials>) -> anyhow::Result<Option<Credentials>> {
        let token = self.token.clone().or_else(|| Some(lab.as_ref()?.token.clone()));
        match (&self.ca, lab, token) {
            (Some(ca), _, token) => {
                Credentials::new(ca, token.context("--ca needs --token")?).map(Some)
            }
            (None, Some(lab), Some(token)) => Ok(Some(Credentials { token, ..lab })),
            (None, _, token) => {
                ensure!(token.is_none(), "a token is sent only over TLS, so --ca is needed");
                Ok(None)
            }
        }
    }
}
