//! What a client brings to a secure cluster.

use std::{error::Error, fmt, io, iter, path::Path};

use anyhow::Context;
use rustls::{CertificateError, InvalidMessage};

use crate::{Token, Trust, pem};

/// What a client needs for a secure cluster. It has none for any other.
#[derive(Clone, Debug)]
pub struct Credentials {
    /// The certificate of the cluster's authority.
    pub ca: Trust,
    /// Sent with every request.
    pub token: Token,
}

impl Credentials {
    /// Reads the authority's certificate from a file, and [follows](Trust::follow) changes to it.
    pub fn new(ca: &Path, token: Token) -> anyhow::Result<Self> {
        let ca = Trust::follow(ca).with_context(|| format!("cannot read {}", ca.display()))?;
        Ok(Self { ca, token })
    }

    /// The authorities' certificates, as PEM of which a parser will pass over none.
    pub fn authorities(&self) -> Result<String, TlsMismatch> {
        self.ca.check().map(|()| pem::tidy(&self.ca.pem()))
    }
}

/// Why a client cannot trust a port. Unlike other failures to connect, no retry mends these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TlsMismatch {
    /// The client's certificate of the authority is not well-formed.
    Malformed,
    /// Another authority has signed the node's certificate.
    Authority,
    /// The node's certificate is for other hosts.
    Host,
    /// The port answered in the clear.
    NoTls,
}

impl TlsMismatch {
    /// The mismatch that has failed a handshake, if one has.
    pub fn behind(error: &(dyn Error + 'static)) -> Option<Self> {
        use CertificateError::{
            BadSignature, NotValidForName, NotValidForNameContext, UnknownIssuer,
        };
        // The `source` of an I/O error skips the error that it wraps.
        let mut causes = iter::successors(Some(error), |&error| error.source());
        match causes.find_map(|it| it.downcast_ref::<io::Error>()?.get_ref()?.downcast_ref())? {
            rustls::Error::InvalidCertificate(UnknownIssuer | BadSignature) => {
                Some(Self::Authority)
            }
            rustls::Error::InvalidCertificate(NotValidForName | NotValidForNameContext { .. }) => {
                Some(Self::Host)
            }
            rustls::Error::InvalidMessage(InvalidMessage::InvalidContentType) => Some(Self::NoTls),
            _ => None,
        }
    }
}

impl fmt::Display for TlsMismatch {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Malformed => {
                "the authority's certificate (--ca), or the host's name, is malformed"
            }
            Self::Authority => "the node's certificate is not from the given authority (--ca)",
            Self::Host => "the node's certificate is not for the host in its address",
            Self::NoTls => "the port does not speak TLS, so it takes no authority (--ca) or token",
        })
    }
}

impl Error for TlsMismatch {}
