//! A process's own certificate, and the TLS settings that follow from it.

use std::{fmt, path::Path, sync::Arc, time::SystemTime};

use anyhow::Context;
use parking_lot::RwLock;
use rustls::{
    ClientConfig, CommonState, RootCertStore, ServerConfig,
    client::{Resumption, WebPkiServerVerifier, danger::ServerCertVerifier, verify_server_name},
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject},
    server::{ParsedCertificate, WebPkiClientVerifier},
    version::TLS13,
};

use crate::{
    IdentityFiles, Subject,
    authority::{CA_FILE, CERT_FILE, KEY_FILE},
    pem,
};

/// A node's or a time server's certificate and key, and the authorities that it trusts. Clones share
/// them, and see them renewed, so ask for TLS settings anew for each connection.
#[derive(Clone)]
pub struct Identity {
    me: Subject,
    current: Arc<RwLock<Settings>>,
}

/// What follows from one set of files.
struct Settings {
    files: IdentityFiles,
    chain: Vec<CertificateDer<'static>>,
    servers: Arc<WebPkiServerVerifier>,
    for_clients: ServerConfig,
    for_members: Arc<ServerConfig>,
    to_members: Arc<ClientConfig>,
    expires: SystemTime,
}

impl Identity {
    /// Reads `ca.pem`, `cert.pem` and `key.pem`, and checks that others will take this for `me`.
    pub fn load(dir: &Path, me: Subject) -> anyhow::Result<Self> {
        let identity = IdentityFiles::read(dir).and_then(|files| Self::new(files, me));
        identity.with_context(|| format!("{} holds no identity of {me}", dir.display()))
    }

    /// The same, from files that have been read.
    pub fn new(files: IdentityFiles, me: Subject) -> anyhow::Result<Self> {
        Ok(Self { me, current: Arc::new(RwLock::new(Settings::new(files, me)?)) })
    }

    /// Takes `files` if they differ, and returns whether they did. It refuses those that would cut it off
    /// from members that are still as it was, which a step that was left out of a change of authority does.
    pub(crate) fn renew(&self, files: IdentityFiles) -> anyhow::Result<bool> {
        if self.current.read().files == files {
            return Ok(false);
        }
        let (new, mut old) = (Settings::new(files, self.me)?, self.current.write());
        // Nobody takes a certificate that has expired, so there is then nothing to lose.
        if SystemTime::now() < old.expires {
            old.check(&new.chain, self.me)
                .context("the authority of the new cert.pem must be in ca.pem beforehand")?;
            new.check(&old.chain, self.me)
                .context("the new ca.pem must keep the authority of the cert.pem in use")?;
        }
        *old = new;
        Ok(true)
    }

    /// The files that are in use, for a process that serves in this one's name.
    pub fn files(&self) -> IdentityFiles {
        self.current.read().files.clone()
    }

    /// When others will stop taking its certificate, which may be when its authority expires.
    pub fn expires(&self) -> SystemTime {
        self.current.read().expires
    }

    /// Whether that time has come.
    pub fn has_expired(&self) -> bool {
        self.expires() < SystemTime::now()
    }

    /// For a port of clients, which speaks these protocols. It asks for no certificate.
    pub fn for_clients(&self, alpn: &[&str]) -> Arc<ServerConfig> {
        let mut config = self.current.read().for_clients.clone();
        config.alpn_protocols = alpn.iter().map(|name| name.as_bytes().to_vec()).collect();
        Arc::new(config)
    }

    /// For a port that only the holders of the cluster's certificates can open. Which of them has,
    /// [`Subject::is_at`] says.
    pub fn for_members(&self) -> Arc<ServerConfig> {
        self.current.read().for_members.clone()
    }

    /// For dialling such a port, by its [`Subject::name`].
    pub fn to_members(&self) -> Arc<ClientConfig> {
        self.current.read().to_members.clone()
    }
}

impl Settings {
    fn new(files: IdentityFiles, me: Subject) -> anyhow::Result<Self> {
        let authorities = pem::certificates(&files.ca).context(CA_FILE)?;
        let mut roots = RootCertStore::empty();
        authorities.iter().try_for_each(|root| roots.add(root.clone()))?;
        let (roots, provider) = (Arc::new(roots), Arc::new(provider()));
        let chain = pem::certificates(&files.cert).context(CERT_FILE)?;
        let key = PrivateKeyDer::from_pem_slice(files.key.as_bytes()).context(KEY_FILE)?;
        let expires = first_expiry(&chain, &authorities)?;

        let servers = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone());
        let servers = servers.build()?;
        let diallers = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let diallers = diallers.build()?;

        let server = ServerConfig::builder_with_provider(provider.clone());
        let server = server.with_protocol_versions(&[&TLS13])?;
        let for_clients = server.clone().with_no_client_auth();
        let mut for_clients = for_clients.with_single_cert(chain.clone(), key.clone_key())?;
        for_clients.ignore_client_order = true;
        let for_members = server.with_client_cert_verifier(diallers.clone());
        let mut for_members = for_members.with_single_cert(chain.clone(), key.clone_key())?;
        let mut to_members = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_webpki_verifier(servers.clone())
            .with_client_auth_cert(chain.clone(), key)?;
        // Members show their certificates on every connection, so that expiry is noticed.
        (for_members.send_tls13_tickets, to_members.resumption) = (0, Resumption::disabled());
        let (for_members, to_members) = (for_members.into(), to_members.into());
        let settings =
            Self { files, chain, servers, for_clients, for_members, to_members, expires };

        let chain = &settings.chain;
        settings.check(chain, me)?;
        // A time server's own port needs no such use.
        if me != Subject::TimeServer {
            diallers.verify_client_cert(&chain[0], &chain[1..], UnixTime::now()).context(
                "nodes dial each other, so the certificate must be for clients' use too (clientAuth)",
            )?;
        }
        Ok(settings)
    }

    /// Fails unless these authorities vouch that `chain` is that of `subject`.
    fn check(&self, chain: &[CertificateDer], subject: Subject) -> anyhow::Result<()> {
        self.servers.verify_server_cert(
            &chain[0],
            &chain[1..],
            &subject.name(),
            &[],
            UnixTime::now(),
        )?;
        Ok(())
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Identity(..)")
    }
}

impl Subject {
    /// Whether the far end of a connection has proved to be this subject.
    pub fn is_at(self, connection: &CommonState) -> bool {
        let certificate = connection.peer_certificates().and_then(<[_]>::first);
        let parsed = certificate.and_then(|der| ParsedCertificate::try_from(der).ok());
        parsed.is_some_and(|parsed| verify_server_name(&parsed, &self.name()).is_ok())
    }
}

/// The cryptography for all of TallyDB. It prefers the cipher that costs least on processors with
/// AES instructions.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but is far smaller to build")]
pub fn provider() -> CryptoProvider {
    let mut provider = ring::default_provider();
    let cheapest = ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
    provider.cipher_suites.sort_by_key(|suite| *suite != cheapest);
    provider
}

/// When the first of a chain's certificates expires, or the authority that it leads to.
fn first_expiry(chain: &[CertificateDer], roots: &[CertificateDer]) -> anyhow::Result<SystemTime> {
    let parse = |der| x509_parser::parse_x509_certificate(der).map(|(_, parsed)| parsed);
    let chain = chain.iter().map(|der| parse(der)).collect::<Result<Vec<_>, _>>()?;
    let roots = roots.iter().map(|der| parse(der)).collect::<Result<Vec<_>, _>>()?;
    // While an authority is being replaced there are several roots, and only the chain's own counts.
    let own = roots.iter().filter(|root| chain.iter().any(|it| it.issuer() == root.subject()));
    let authority = own.map(|root| root.validity().not_after).max();
    let first = chain.iter().map(|it| it.validity().not_after).chain(authority).min();
    Ok(first.context("no certificate")?.to_datetime().into())
}
