//! The bytes between two nodes: plain, or under TLS with a certificate at each end.
//!
//! A secure link fails as soon as the far end's certificate would fail a handshake, and is then dialled again.

use std::io;

use tally_security::{Identity, Subject, TrustedStream};
use tally_types::NodeId;
use tokio::net::TcpStream;
use tokio_util::either::Either;

use super::codec::invalid;

pub type Link = Either<TcpStream, TrustedStream>;

/// Fails unless the far end is the node `to`, as far as this node can tell.
pub async fn connect(socket: TcpStream, me: Option<&Identity>, to: NodeId) -> io::Result<Link> {
    let Some(me) = me else { return Ok(Either::Left(socket)) };
    me.connect(Subject::Node(to).name(), socket).await.map(Either::Right)
}

/// Lets in any holder of the cluster's certificates, who has yet to pass [`verify`].
pub async fn accept(socket: TcpStream, me: Option<&Identity>) -> io::Result<Link> {
    let Some(me) = me else { return Ok(Either::Left(socket)) };
    me.accept(socket).await.map(Either::Right)
}

/// Checks that the far end is the node that it claims to be.
pub fn verify(link: &Link, claimed: NodeId) -> io::Result<()> {
    match link {
        Either::Right(tls) if !tls.peer().is_of(Subject::Node(claimed)) => {
            Err(invalid(format!("its certificate is not that of node {claimed}")))
        }
        _ => Ok(()),
    }
}

pub fn socket(link: &mut Link) -> &mut TcpStream {
    match link {
        Either::Left(socket) => socket,
        Either::Right(tls) => tls.socket(),
    }
}
