//! Divides the process's limit on open files.
//!
//! Whatever outsiders can open gets a fixed share, and so do the engine's tables. What is left, five
//! sixteenths, is for the log, the other nodes and the archive.

use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// A node does not start under a lower limit.
const MIN_LIMIT: usize = 1024;

/// A use of files that could otherwise take them all.
#[derive(Clone, Copy, Debug)]
pub enum Share {
    /// The connections on one of the two ports for clients.
    ClientPort,
    /// The connections to a port for members that have yet to show who they are.
    Handshakes,
    /// The tables that the storage engine keeps open.
    Tables,
}

impl Share {
    /// `wanted`, or as many files as this share has.
    pub fn at_most(self, wanted: usize) -> usize {
        let sixteenths = match self {
            Self::ClientPort => 4,
            Self::Handshakes => 1,
            Self::Tables => 2,
        };
        wanted.min(limit() / 16 * sixteenths)
    }
}

/// Raises the limit as far as the system allows, and fails if that is too low for a node.
pub fn raise_limit() -> io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // A refusal leaves the limit as it was, and that may be enough.
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    match limit() {
        MIN_LIMIT.. => Ok(()),
        limit => Err(io::Error::other(format!(
            "the limit on open files is {limit}, and a node needs {MIN_LIMIT}. Raise it with \
             `ulimit -n`, or LimitNOFILE in a systemd unit"
        ))),
    }
}

/// The process's limit.
pub fn limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}
