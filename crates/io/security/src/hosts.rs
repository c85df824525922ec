//! The hosts that a certificate is for.

use std::net::IpAddr;

use rustls::{
    client::verify_server_name,
    pki_types::{CertificateDer, ServerName},
    server::ParsedCertificate,
};
use x509_parser::extensions::GeneralName;

/// The host in `host:port`.
pub fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

/// Its subject alternative names, of which some may be wildcards.
pub(crate) fn listed(certificate: &CertificateDer) -> Vec<String> {
    let Ok((_, parsed)) = x509_parser::parse_x509_certificate(certificate) else {
        return Vec::new();
    };
    let Ok(Some(names)) = parsed.subject_alternative_name() else { return Vec::new() };
    let text = |name: &GeneralName| match *name {
        GeneralName::DNSName(name) => Some(name.to_owned()),
        GeneralName::IPAddress(bytes) => {
            let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            let address = v4.or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from));
            address.ok().map(|it| it.to_string())
        }
        _ => None,
    };
    names.value.general_names.iter().filter_map(text).collect()
}

/// Whether a client that dials `host` would take it. A wildcard must itself be listed.
pub(crate) fn covers(certificate: &CertificateDer, host: &str) -> bool {
    match (ServerName::try_from(host), ParsedCertificate::try_from(certificate)) {
        (Ok(name), Ok(parsed)) => verify_server_name(&parsed, &name).is_ok(),
        _ => listed(certificate).iter().any(|it| it == host),
    }
}
