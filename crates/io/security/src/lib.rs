//! Authentication: mutual TLS between the machines of a cluster, and bearer tokens for its clients.
//!
//! An [`Authority`] signs a certificate for each node and time server, which names its
//! [`Subject`]. A process loads its own as an [`Identity`], and gets its TLS settings from that.
//! It takes new files as they appear. Nothing outlasts the [`Trust`] that it rests on: a
//! [`TrustedStream`] ends when the far end's certificate expires or its authority is dropped, and
//! no TLS session is resumed.
//!
//! Clients have no certificates, so nothing that a client holds can open a node's peer port. Their
//! [`Credentials`] are the authority's certificate, to know the cluster by, and a [`Token`]. The
//! cluster keeps only a token's [`TokenHash`], with a [`Role`], which has some [`Permission`]s.
//!
//! Left out: lists of revoked certificates, and TLS before 1.3. The server stores and checks
//! tokens, and the clock uses an identity to sign its datagrams.

mod authority;
mod credentials;
mod hosts;
mod identity;
pub mod pem;
mod renewal;
mod role;
mod stream;
mod token;
mod trust;

pub use authority::{Authority, CA_FILE, Subject};
pub use credentials::{Credentials, TlsMismatch};
pub use hosts::host_of;
pub use identity::{Identity, provider};
pub use renewal::IdentityFiles;
pub use role::{AUDIT_HEADER, Permission, Role};
pub use rustls::pki_types::ServerName;
pub use stream::{PeerCertificate, TrustedStream};
pub use token::{Token, TokenHash};
pub use trust::Trust;
