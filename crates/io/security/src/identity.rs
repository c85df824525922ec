//! A process's own certificate, and the TLS settings that follow from it.

use std::{fmt, io, path::Path, sync::Arc, time::SystemTime};

use anyhow::{Context, bail};
use parking_lot::RwLock;
use rustls::{
    ClientConfig, ServerConfig,
    client::Resumption,
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject},
    version::TLS13,
};
use tokio::net::TcpStream;

use crate::{
    IdentityFiles, Subject, Trust, TrustedStream,
    authority::{CA_FILE, CERT_FILE, KEY_FILE},
    hosts, pem,
    trust::Roots,
};

/// A node's or a time server's certificate and key, and the authorities that it trusts. Clones share
/// them, and see them renewed, so ask for TLS settings anew for each connection.
#[derive(Clone)]
pub struct Identity {
    me: Subject,
    trust: Trust,
    current: Arc<RwLock<Settings>>,
}

/// What follows from one set of files.
struct Settings {
    files: IdentityFiles,
    chain: Vec<CertificateDer<'static>>,
    roots: Roots,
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
        let trust = Trust::new(&files.ca);
        Ok(Self { me, trust, current: Arc::new(RwLock::new(Settings::new(files, me)?)) })
    }

    /// Takes `files` if they differ, and returns whether they did. It refuses those that would cut it off
    /// from members that are still as it was, which a step that was left out of a change of authority does,
    /// or from those who dial it.
    pub(crate) fn renew(
        &self,
        files: IdentityFiles,
        advertised: &[String],
    ) -> anyhow::Result<bool> {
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
            let dialled = match self.me {
                Subject::Node(_) => advertised.to_vec(),
                // It is not told by which of its names the nodes know it.
                Subject::TimeServer => hosts::listed(&old.chain[0]),
            };
            if let Some(host) = dialled.iter().find(|it| old.covers(it) && !new.covers(it)) {
                bail!("the new cert.pem must keep the host {host} of the cert.pem in use");
            }
        }
        self.trust.replace(&new.files.ca);
        *old = new;
        Ok(true)
    }

    /// The files that are in use, for a process that serves in this one's name.
    pub fn files(&self) -> IdentityFiles {
        self.current.read().files.clone()
    }

    /// The authorities that it trusts.
    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    /// Whether a client that dials `host` would take its certificate.
    pub fn covers(&self, host: &str) -> bool {
        self.current.read().covers(host)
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

    /// Makes a handshake on a port that only the holders of the cluster's certificates can open.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<TrustedStream> {
        let config = self.current.read().for_members.clone();
        TrustedStream::accept(config, &self.trust, socket).await
    }

    /// Makes a handshake with such a port, whose certificate must have this `name`.
    pub async fn connect(
        &self,
        name: ServerName<'static>,
        socket: TcpStream,
    ) -> io::Result<TrustedStream> {
        let config = self.current.read().to_members.clone();
        TrustedStream::connect(config, &self.trust, name, socket).await
    }
}

impl Settings {
    fn new(files: IdentityFiles, me: Subject) -> anyhow::Result<Self> {
        let (roots, provider) = (Roots::new(&files.ca).context(CA_FILE)?, Arc::new(provider()));
        let chain = pem::certificates(&files.cert).context(CERT_FILE)?;
        let key = PrivateKeyDer::from_pem_slice(files.key.as_bytes()).context(KEY_FILE)?;
        let expires = roots.expiry(&chain)?;

        let server = ServerConfig::builder_with_provider(provider.clone());
        let server = server.with_protocol_versions(&[&TLS13])?;
        let for_clients = server.clone().with_no_client_auth();
        let mut for_clients = for_clients.with_single_cert(chain.clone(), key.clone_key())?;
        for_clients.ignore_client_order = true;
        let for_members = server.with_client_cert_verifier(roots.clients.clone());
        let mut for_members = for_members.with_single_cert(chain.clone(), key.clone_key())?;
        let mut to_members = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_webpki_verifier(roots.servers.clone())
            .with_client_auth_cert(chain.clone(), key)?;
        // A session that is resumed shows no certificate, and so would outlast it.
        (for_clients.send_tls13_tickets, for_members.send_tls13_tickets) = (0, 0);
        to_members.resumption = Resumption::disabled();
        let (for_members, to_members) = (for_members.into(), to_members.into());
        let settings = Self { files, chain, roots, for_clients, for_members, to_members, expires };

        settings.check(&settings.chain, me)?;
        // A time server's own port needs no such use.
        if me != Subject::TimeServer {
            settings.roots.verify(&settings.chain, None).context(
                "nodes dial each other, so the certificate must be for clients' use too (clientAuth)",
            )?;
        }
        Ok(settings)
    }

    /// Fails unless these authorities vouch that `chain` is that of `subject`.
    fn check(&self, chain: &[CertificateDer], subject: Subject) -> Result<(), rustls::Error> {
        self.roots.verify(chain, Some(&subject.name()))
    }

    fn covers(&self, host: &str) -> bool {
        hosts::covers(&self.chain[0], host)
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Identity(..)")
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
