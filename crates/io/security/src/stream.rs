//! TLS connections that last no longer than the trust in their far end.
//!
//! TLS checks a certificate once, at the handshake, and a busy connection may then live for years. So
//! each read and write here first asks whether that handshake would still pass. Usually that costs one
//! atomic load and a reading of the wall clock. The chain is verified again only when the authorities change.

use std::{
    io::{self, ErrorKind, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::SystemTime,
};

use rustls::{
    CertificateError, ClientConfig, ServerConfig,
    client::verify_server_name,
    pki_types::{CertificateDer, ServerName},
    server::ParsedCertificate,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::{Subject, Trust};

/// What the far end of a handshake showed. Whatever outlasts the connection, such as a key that came over it,
/// must keep this and [check](Self::check) it before each use.
#[derive(Clone, Debug)]
pub struct PeerCertificate {
    trust: Trust,
    chain: Arc<[CertificateDer<'static>]>,
    /// The name that was dialled, if the far end is the server.
    name: Option<ServerName<'static>>,
    /// The version of the authorities that last vouched for it, and until when.
    verified: Option<(u64, SystemTime)>,
}

impl PeerCertificate {
    /// Fails if it has expired, or its authority is trusted no longer. Returns when it expires.
    pub fn check(&mut self) -> io::Result<SystemTime> {
        let version = self.trust.version();
        let expires = match self.verified {
            Some((verified, expires)) if verified == version => expires,
            _ => {
                let roots = self.trust.roots().map_err(io::Error::other)?;
                roots.verify(&self.chain, self.name.as_ref()).map_err(refusal)?;
                let expires = roots.expiry(&self.chain).map_err(io::Error::other)?;
                self.verified = Some((version, expires));
                expires
            }
        };
        if expires < SystemTime::now() {
            return Err(refusal(CertificateError::Expired.into()));
        }
        Ok(expires)
    }

    /// Whether it is that of `subject`.
    pub fn is_of(&self, subject: Subject) -> bool {
        let parsed = self.chain.first().and_then(|der| ParsedCertificate::try_from(der).ok());
        parsed.is_some_and(|parsed| verify_server_name(&parsed, &subject.name()).is_ok())
    }

    /// Whether a handshake or a connection has failed because the far end's certificate has expired.
    pub fn is_expiry(error: &io::Error) -> bool {
        use CertificateError::{Expired, ExpiredContext};
        let cause = error.get_ref().and_then(|cause| cause.downcast_ref::<rustls::Error>());
        matches!(cause, Some(rustls::Error::InvalidCertificate(Expired | ExpiredContext { .. })))
    }
}

/// The error with which a handshake would fail.
fn refusal(error: rustls::Error) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}

/// A TLS connection on which nothing passes once the far end's certificate fails its [check](PeerCertificate::check).
#[derive(Debug)]
pub struct TrustedStream {
    tls: Box<TlsStream<TcpStream>>,
    peer: PeerCertificate,
}

impl TrustedStream {
    pub(crate) async fn connect(
        config: Arc<ClientConfig>,
        trust: &Trust,
        name: ServerName<'static>,
        socket: TcpStream,
    ) -> io::Result<Self> {
        let tls = TlsConnector::from(config).connect(name.clone(), socket).await?;
        Self::new(tls.into(), trust, Some(name))
    }

    pub(crate) async fn accept(
        config: Arc<ServerConfig>,
        trust: &Trust,
        socket: TcpStream,
    ) -> io::Result<Self> {
        Self::new(TlsAcceptor::from(config).accept(socket).await?.into(), trust, None)
    }

    fn new(
        tls: TlsStream<TcpStream>,
        trust: &Trust,
        name: Option<ServerName<'static>>,
    ) -> io::Result<Self> {
        let chain = tls.get_ref().1.peer_certificates().unwrap_or_default().into();
        let mut peer = PeerCertificate { trust: trust.clone(), chain, name, verified: None };
        // The far end can draw a handshake out, past a change of the authorities.
        peer.check()?;
        Ok(Self { tls: Box::new(tls), peer })
    }

    /// What the far end showed.
    pub fn peer(&self) -> &PeerCertificate {
        &self.peer
    }

    /// The socket underneath, for its options.
    pub fn socket(&mut self) -> &mut TcpStream {
        self.tls.get_mut().0
    }

    fn checked(&mut self) -> io::Result<Pin<&mut TlsStream<TcpStream>>> {
        self.peer.check()?;
        Ok(Pin::new(&mut *self.tls))
    }
}

impl AsyncRead for TrustedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.get_mut().checked()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for TrustedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().checked()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().checked()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.tls.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.tls).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.tls).poll_shutdown(context)
    }
}
