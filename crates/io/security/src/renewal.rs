//! An identity's files, and how a running process takes new ones.

use std::{path::Path, thread};

use anyhow::Context;

use crate::{
    Identity, Subject,
    authority::{CA_FILE, CERT_FILE, KEY_FILE},
    pem,
    trust::POLL_INTERVAL,
};

/// What an identity's directory holds. It has the secret key.
#[derive(Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct IdentityFiles {
    pub(crate) ca: String,
    pub(crate) cert: String,
    pub(crate) key: String,
}

impl IdentityFiles {
    pub(crate) fn read(dir: &Path) -> anyhow::Result<Self> {
        let read = |name| pem::read(&dir.join(name));
        Ok(Self { ca: read(CA_FILE)?, cert: read(CERT_FILE)?, key: read(KEY_FILE)? })
    }
}

impl Identity {
    /// Takes the files in `dir` if they have changed, and returns whether they had. `advertised` are the hosts
    /// at which a node tells clients to find it.
    pub fn renew_from(&self, dir: &Path, advertised: &[String]) -> anyhow::Result<bool> {
        self.renew(IdentityFiles::read(dir)?, advertised).context(dir.display().to_string())
    }

    /// [Loads](Self::load) an identity, and starts a thread that renews it for as long as the process runs.
    pub fn watch(dir: &Path, me: Subject, advertised: Vec<String>) -> anyhow::Result<Self> {
        let loaded = Self::load(dir, me)?;
        let (identity, dir) = (loaded.clone(), dir.to_owned());
        let (mut last_refusal, mut had_expired) = (None, false);
        let watch = move || {
            loop {
                thread::sleep(POLL_INTERVAL);
                let renewed =
                    identity.renew_from(&dir, &advertised).map_err(|error| format!("{error:#}"));
                match &renewed {
                    Ok(true) => tracing::info!("took new certificates"),
                    Err(error) if last_refusal.as_ref() != Some(error) => {
                        tracing::warn!(error, "keeping the old certificates");
                    }
                    _ => {}
                }
                last_refusal = renewed.err();
                let has_expired = identity.has_expired();
                if has_expired && !had_expired {
                    tracing::error!("the certificate has expired, so others refuse this process");
                }
                had_expired = has_expired;
            }
        };
        thread::Builder::new().name("tally-certs".into()).spawn(watch)?;
        Ok(loaded)
    }
}
