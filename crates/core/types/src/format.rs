//! Format versions, for rolling upgrades. What [`wire`](crate::wire) encodes has two: one for
//! messages, between nodes and with routing clients, and one for disks and backups. Stored data
//! also travels in messages, so a change to stored data raises both.
//!
//! A change of format takes two releases. The first learns to read the new format, and the second
//! writes it. Each release can then run beside the release before, and can be rolled back to it. So
//! a cluster is upgraded one node at a time, with nothing to agree on. A release must go on reading
//! whatever an earlier release may have stored, since history is never rewritten.
//!
//! The step to format 13, from stored format 9, 10 or 11, is the exception: it takes one release, and
//! all nodes stop for it.

use std::fmt;

/// Which formats a release writes and reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Formats {
    /// The format that the release writes.
    pub writes: u8,
    /// The oldest format that the release reads.
    pub oldest: u8,
    /// The newest format that the release reads.
    pub newest: u8,
}

/// This release's formats for messages.
pub const FORMATS: Formats = Formats { writes: 13, oldest: 13, newest: 13 };

/// This release's formats for disks and backups. Formats 1 to 8 and 12 were never released.
pub const STORED_FORMATS: Formats = Formats { writes: 13, oldest: 9, newest: 13 };

const _: () = assert!(FORMATS.reads(FORMATS.writes) && STORED_FORMATS.reads(STORED_FORMATS.writes));

/// Describes this release's formats, for people.
pub fn describe_formats() -> String {
    format!("messages: {FORMATS}; disks: {STORED_FORMATS}")
}

impl Formats {
    /// Refuses a peer, a client or a disk whose format this release cannot read.
    pub fn check(self, found: u8) -> Result<(), UnknownFormat> {
        if self.reads(found) { Ok(()) } else { Err(UnknownFormat { found, ours: self }) }
    }

    const fn reads(self, format: u8) -> bool {
        self.oldest <= format && format <= self.newest
    }
}

impl fmt::Display for Formats {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "writes format {}, and reads {} to {}", self.writes, self.oldest, self.newest)
    }
}

/// Something from a release that is too far from this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "format {found} is too {} for this release, which {ours}",
    if *found < ours.oldest { "old" } else { "new" }
)]
pub struct UnknownFormat {
    found: u8,
    ours: Formats,
}
