//! Making certificates.

use std::{
    fmt,
    fs::{self, OpenOptions},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::Path,
    time::Duration,
};

use anyhow::{Context, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::{CertificateDer, ServerName};
use tally_types::NodeId;
use time::OffsetDateTime;

use crate::pem;

/// The authority's certificate, in its own directory and in each identity's.
pub const CA_FILE: &str = "ca.pem";
const CA_KEY_FILE: &str = "ca.key";
pub(crate) const CERT_FILE: &str = "cert.pem";
pub(crate) const KEY_FILE: &str = "key.pem";

/// Subjects are named in this domain, which no host may be in.
const DOMAIN: &str = ".tallydb.internal";
/// A certificate is valid from this long ago, for machines whose wall clocks are behind.
const BACKDATING: Duration = Duration::from_secs(24 * 3600);

/// What a certificate says that its holder is. It is one of the certificate's DNS names, so any
/// authority can issue it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    /// `node3.tallydb.internal`, for node 3.
    Node(NodeId),
    /// `time.tallydb.internal`.
    TimeServer,
}

impl Subject {
    /// The name to ask for when dialling it.
    pub fn name(self) -> ServerName<'static> {
        self.to_string().try_into().expect("it is a DNS name")
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Node(id) => write!(f, "node{id}{DOMAIN}"),
            Self::TimeServer => write!(f, "time{DOMAIN}"),
        }
    }
}

/// Signs the certificates of one cluster. No node needs its key.
pub struct Authority {
    pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Makes a new authority in `dir`.
    pub fn create(dir: &Path, lifetime: Duration) -> anyhow::Result<Self> {
        let key = KeyPair::generate()?;
        // Distinct, so that an old and a new authority can be trusted side by side.
        let name = format!("TallyDB authority {:08x}", rand::random::<u32>());
        let mut params = params(name, Vec::new(), lifetime)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let pem = params.self_signed(&key)?.pem();
        write_new(dir, &[(CA_KEY_FILE, &key.serialize_pem(), SECRET), (CA_FILE, &pem, PUBLIC)])?;
        Ok(Self { pem, issuer: Issuer::new(params, key) })
    }

    /// The authority in `dir`.
    pub fn open(dir: &Path) -> anyhow::Result<Self> {
        let open = || {
            let pem = pem::read(&dir.join(CA_FILE))?;
            let key = KeyPair::from_pem(&pem::read(&dir.join(CA_KEY_FILE))?)?;
            // While an authority is being replaced, the file has several certificates.
            let is_own = |der: &CertificateDer| {
                x509_parser::parse_x509_certificate(der).is_ok_and(|(_, parsed)| {
                    parsed.public_key().subject_public_key.data == key.public_key_raw()
                })
            };
            let own = pem::certificates(&pem).context(CA_FILE)?.into_iter().find(is_own);
            let own =
                own.with_context(|| format!("{CA_FILE} has no certificate of {CA_KEY_FILE}"))?;
            anyhow::Ok(Self { issuer: Issuer::from_ca_cert_der(&own, key)?, pem })
        };
        open().with_context(|| format!("no authority in {}", dir.display()))
    }

    /// Writes an [`Identity`](crate::Identity) into `dir`. Clients must reach it by one of `hosts`,
    /// which are names or IP addresses.
    pub fn issue(
        &self,
        subject: Subject,
        hosts: &[String],
        lifetime: Duration,
        dir: &Path,
    ) -> anyhow::Result<()> {
        for host in hosts {
            ensure!(ServerName::try_from(&**host).is_ok(), "`{host}` is not a host's name");
            let reserved = host.to_lowercase().trim_end_matches('.').ends_with(DOMAIN);
            ensure!(!reserved, "names in {DOMAIN} say what a certificate is for, not where");
        }
        let names = [&[subject.to_string()], hosts].concat();
        let mut params = params(subject.to_string(), names, lifetime)?;
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate()?;
        let (pem, key) = (params.signed_by(&key, &self.issuer)?.pem(), key.serialize_pem());
        write_new(
            dir,
            &[(KEY_FILE, &key, SECRET), (CERT_FILE, &pem, PUBLIC), (CA_FILE, &self.pem, PUBLIC)],
        )
    }
}

fn params(
    name: String,
    names: Vec<String>,
    lifetime: Duration,
) -> anyhow::Result<CertificateParams> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    let now = OffsetDateTime::now_utc();
    params.not_before = now - BACKDATING;
    params.not_after = now.checked_add(lifetime.try_into()?).context("the lifetime is too long")?;
    Ok(params)
}

const SECRET: u32 = 0o600;
const PUBLIC: u32 = 0o644;

/// Writes files, given as name, contents and mode, unless one of them is there already.
fn write_new(dir: &Path, files: &[(&str, &str, u32)]) -> anyhow::Result<()> {
    for path in files.iter().map(|(name, ..)| dir.join(name)) {
        ensure!(!path.exists(), "{} exists already", path.display());
    }
    let write = |&(name, contents, mode): &(&str, &str, u32)| {
        fs::create_dir_all(dir)?;
        let mut file =
            OpenOptions::new().write(true).create_new(true).mode(mode).open(dir.join(name))?;
        file.write_all(contents.as_bytes())?;
        file.sync_all()
    };
    files.iter().try_for_each(write).with_context(|| format!("cannot write to {}", dir.display()))
}
