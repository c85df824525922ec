//! The authorities that a process trusts, which can change while it runs.

use std::{
    fmt, fs, io,
    path::{self, Path},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::{Duration, SystemTime},
};

use anyhow::Context;
use parking_lot::RwLock;
use rustls::{
    ClientConfig, RootCertStore,
    client::{Resumption, WebPkiServerVerifier, danger::ServerCertVerifier},
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
};
use tokio::net::TcpStream;

use crate::{TlsMismatch, TrustedStream, pem, provider};

/// The pause between looks at a file of certificates.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// The certificates of the trusted authorities. Clones share them, and see them change.
#[derive(Clone)]
pub struct Trust(Arc<Shared>);

struct Shared {
    version: AtomicU64,
    current: RwLock<Current>,
}

struct Current {
    pem: Arc<str>,
    /// `None` if the text is malformed.
    roots: Option<Arc<Roots>>,
}

impl Trust {
    /// Trusts the authorities in a PEM text. If that is malformed, every connection fails with
    /// [`TlsMismatch::Malformed`].
    pub fn new(pem: &str) -> Self {
        Self(Arc::new(Shared { version: 0.into(), current: RwLock::new(Current::new(pem)) }))
    }

    /// Trusts whichever authorities a file has, for as long as this or a clone lives. While the file is
    /// missing or malformed, they stay as they were.
    pub fn follow(file: &Path) -> io::Result<Self> {
        let trust = Self::new(&fs::read_to_string(file)?);
        // A pipe can be read only once.
        if !file.is_file() {
            return Ok(trust);
        }
        let (shared, file) = (Arc::downgrade(&trust.0), path::absolute(file)?);
        let follow = move || {
            loop {
                thread::sleep(POLL_INTERVAL);
                let Some(trust) = shared.upgrade().map(Self) else { return };
                if fs::read_to_string(&file).is_ok_and(|pem| trust.replace(&pem)) {
                    tracing::info!(file = %file.display(), "took new authorities");
                }
            }
        };
        thread::Builder::new().name("tally-trust".into()).spawn(follow)?;
        Ok(trust)
    }

    /// Trusts these authorities instead, unless the text is malformed. Returns whether anything changed.
    pub fn replace(&self, pem: &str) -> bool {
        if *self.pem() == *pem {
            return false;
        }
        let new = Current::new(pem);
        if new.roots.is_none() {
            return false;
        }
        *self.0.current.write() = new;
        self.0.version.fetch_add(1, SeqCst);
        true
    }

    /// The certificates, as they were given.
    pub fn pem(&self) -> Arc<str> {
        self.0.current.read().pem.clone()
    }

    /// Fails if they are malformed.
    pub fn check(&self) -> Result<(), TlsMismatch> {
        self.roots().map(drop)
    }

    /// Counts the changes. Whatever is checked after this is read is checked against this version, or a later one.
    pub fn version(&self) -> u64 {
        self.0.version.load(SeqCst)
    }

    /// Makes a handshake with `host`, as a client of the protocol `alpn` that has no certificate.
    pub async fn connect(
        &self,
        host: ServerName<'static>,
        alpn: &str,
        socket: TcpStream,
    ) -> io::Result<TrustedStream> {
        let mut config = ClientConfig::builder_with_provider(provider().into())
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_webpki_verifier(self.roots().map_err(io::Error::other)?.servers.clone())
            .with_no_client_auth();
        (config.alpn_protocols, config.resumption) = (vec![alpn.into()], Resumption::disabled());
        TrustedStream::connect(config.into(), self, host, socket).await
    }

    pub(crate) fn roots(&self) -> Result<Arc<Roots>, TlsMismatch> {
        self.0.current.read().roots.clone().ok_or(TlsMismatch::Malformed)
    }
}

impl fmt::Debug for Trust {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Trust(..)")
    }
}

impl Current {
    fn new(pem: &str) -> Self {
        Self { pem: pem.into(), roots: Roots::new(&pem::tidy(pem)).ok().map(Arc::new) }
    }
}

/// One set of authorities.
pub(crate) struct Roots {
    certificates: Vec<CertificateDer<'static>>,
    pub servers: Arc<WebPkiServerVerifier>,
    pub clients: Arc<dyn ClientCertVerifier>,
}

impl Roots {
    pub fn new(tidy_pem: &str) -> anyhow::Result<Self> {
        let certificates = pem::certificates(tidy_pem)?;
        let mut store = RootCertStore::empty();
        certificates.iter().try_for_each(|root| store.add(root.clone()))?;
        let (store, provider) = (Arc::new(store), Arc::new(provider()));
        let servers = WebPkiServerVerifier::builder_with_provider(store.clone(), provider.clone());
        let clients = WebPkiClientVerifier::builder_with_provider(store, provider);
        Ok(Self { certificates, servers: servers.build()?, clients: clients.build()? })
    }

    /// Fails unless they vouch for `chain` now: as that of the server `name`, or else of a client.
    pub fn verify(
        &self,
        chain: &[CertificateDer],
        name: Option<&ServerName>,
    ) -> Result<(), rustls::Error> {
        let (first, rest) = chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
        let now = UnixTime::now();
        match name {
            Some(name) => self.servers.verify_server_cert(first, rest, name, &[], now).map(drop),
            None => self.clients.verify_client_cert(first, rest, now).map(drop),
        }
    }

    /// When the first of a chain's certificates expires, or the authority that it leads to.
    pub fn expiry(&self, chain: &[CertificateDer]) -> anyhow::Result<SystemTime> {
        let parse = |der| x509_parser::parse_x509_certificate(der).map(|(_, parsed)| parsed);
        let chain = chain.iter().map(|der| parse(der)).collect::<Result<Vec<_>, _>>()?;
        let roots = self.certificates.iter().map(|der| parse(der));
        let roots = roots.collect::<Result<Vec<_>, _>>()?;
        // While an authority is being replaced there are several roots, and only the chain's own counts.
        let own = roots.iter().filter(|root| chain.iter().any(|it| it.issuer() == root.subject()));
        let authority = own.map(|root| root.validity().not_after).max();
        let first = chain.iter().map(|it| it.validity().not_after).chain(authority).min();
        Ok(first.context("no certificate")?.to_datetime().into())
    }
}
