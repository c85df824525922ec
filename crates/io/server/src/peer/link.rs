//! The bytes between two nodes: plain, or under TLS with a certificate at each end.

use std::io;

use tally_security::{Identity, Subject};
use tally_types::NodeId;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::either::Either;

use super::codec::invalid;

pub type Link = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// Fails unless the far end is the node `to`, as far as this node can tell.
pub async fn connect(socket: TcpStream, me: Option<&Identity>, to: NodeId) -> io::Result<Link> {
    let Some(me) = me else { return Ok(Either::Left(socket)) };
    let tls = TlsConnector::from(me.to_members()).connect(Subject::Node(to).name(), socket).await?;
    Ok(Either::Right(Box::new(tls.into())))
}

/// Lets in any holder of the cluster's certificates, who has yet to pass [`verify`].
pub async fn accept(socket: TcpStream, me: Option<&Identity>) -> io::Result<Link> {
    let Some(me) = me else { return Ok(Either::Left(socket)) };
    Ok(Either::Right(Box::new(TlsAcceptor::from(me.for_members()).accept(socket).await?.into())))
}

/// Checks that the far end is the node that it claims to be.
pub fn verify(link: &Link, claimed: NodeId) -> io::Result<()> {
    match link {
        Either::Right(tls) if !Subject::Node(claimed).is_at(tls.get_ref().1) => {
            Err(invalid(format!("its certificate is not that of node {claimed}")))
        }
        _ => Ok(()),
    }
}

pub fn socket(link: &mut Link) -> &mut TcpStream {
    match link {
        Either::Left(socket) => socket,
        Either::Right(tls) => tls.get_mut().0,
    }
}
