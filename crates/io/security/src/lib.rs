//! Authentication: mutual TLS between the machines of a cluster, and bearer tokens for its clients.
//!
//! An [`Authority`] signs a certificate for each node and time server, which names its
//! [`Subject`]. A process loads its own as an [`Identity`], and gets its TLS settings from that.
//! It takes new files as they appear, for the connections that it makes from then on.
//!
//! Clients have no certificates, so nothing that a client holds can open a node's peer port. Their
//! [`Credentials`] are the authority's certificate, to know the cluster by, and a [`Token`]. The
//! cluster keeps only a token's [`TokenHash`], with a [`Role`], which has some [`Permission`]s.
//!
//! Left out: lists of revoked certificates, and TLS before 1.3. The server stores and checks
//! tokens, and the clock uses an identity to sign its datagrams.

mod authority;
mod credentials;
mod identity;
pub mod pem;
mod renewal;
mod role;
mod token;

pub use authority::{Authority, CA_FILE, Subject};
pub use credentials::{Credentials, TlsMismatch};
pub use identity::{Identity, provider};
pub use renewal::IdentityFiles;
pub use role::{Permission, Role};
pub use token::{Token, TokenHash};
