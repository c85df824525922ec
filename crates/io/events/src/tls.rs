//! The TLS settings of connections to a sink.

use std::path::PathBuf;

use anyhow::Context;
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{PrivateKeyDer, pem::PemObject},
};
use tally_client::Invalid;
use tally_security::pem;

#[derive(Clone, Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub(crate) struct TlsArgs {
    /// The authority that has signed the sink's certificate [default: the system's]
    #[arg(long, value_name = "FILE", requires = "to")]
    sink_ca: Option<PathBuf>,
    /// A certificate to show the sink, if it asks for one
    #[arg(long, value_name = "FILE", requires = "sink_key", requires = "to")]
    sink_cert: Option<PathBuf>,
    /// That certificate's key
    #[arg(long, value_name = "FILE", requires = "sink_cert")]
    sink_key: Option<PathBuf>,
}

impl TlsArgs {
    /// The settings, if the sink's address asks for TLS.
    pub fn config(&self, is_wanted: bool) -> Result<Option<ClientConfig>, Invalid> {
        if !is_wanted {
            let has_flags = self.sink_ca.is_some() || self.sink_cert.is_some();
            let problem = "must be https:// or kafka+tls://, to go with --sink-ca or --sink-cert";
            return if has_flags { Err(Invalid::new("--to", problem)) } else { Ok(None) };
        }
        let blame = |flag| move |error| Invalid::new(flag, format!("{error:#}"));
        let roots = self.roots().map_err(blame("--sink-ca"))?;
        self.with_identity(roots).map(Some).map_err(blame("--sink-cert"))
    }

    fn roots(&self) -> anyhow::Result<RootCertStore> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(match &self.sink_ca {
            Some(path) => pem::certificates(&pem::read(path)?)?,
            None => rustls_native_certs::load_native_certs().certs,
        });
        anyhow::ensure!(!roots.is_empty(), "no authority was found to trust");
        Ok(roots)
    }

    fn with_identity(&self, roots: RootCertStore) -> anyhow::Result<ClientConfig> {
        let builder = ClientConfig::builder_with_provider(tally_security::provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots);
        let Some((cert, key)) = self.sink_cert.as_ref().zip(self.sink_key.as_ref()) else {
            return Ok(builder.with_no_client_auth());
        };
        // The parser's error may quote the file.
        let parsed = PrivateKeyDer::from_pem_slice(pem::read(key)?.as_bytes()).ok();
        let key = parsed.with_context(|| format!("{} has no private key", key.display()))?;
        Ok(builder.with_client_auth_cert(pem::certificates(&pem::read(cert)?)?, key)?)
    }
}
