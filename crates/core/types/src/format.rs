//! Format versions, for rolling upgrades, in the manner of CockroachDB's cluster version.
//!
//! One number covers messages, disks and backups. A cluster has one *active* format, and nothing newer is
//! sent or stored, so releases that all know that format run side by side, and going back is free.
//! `tallydb upgrade finalize` raises it, in two steps:
//!
//! 1. The directory stores a *target*, if every node can read that. Each node *pins* the target: it marks its
//!    disk and its hellos with it, which keeps out the releases that cannot.
//! 2. Once every node has reported its pin, the directory makes the target active.
//!
//! The [encoder](crate::wire) knows nothing of this, since a retry is compared with its original by its bytes.
//! An old value keeps its bytes for good, and a newer format only adds variants at the ends of enums. Code asks
//! [`NodeFormat::allows`] before it *makes* such a value. A node that hears late only goes on making older ones.
//!
//! Formats 9 to 11 had no active format. Their disks and backups are still read, but all nodes stop for that step.

use std::{
    fmt,
    sync::atomic::{AtomicU8, Ordering::SeqCst},
};

use serde::{Deserialize, Serialize};

/// A span of formats that a release knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Formats {
    /// The first.
    pub oldest: u8,
    /// The last.
    pub newest: u8,
}

/// The formats that may be active while this release runs. It can keep to either, if there are two.
pub const FORMATS: Formats = Formats { oldest: 13, newest: 14 };

/// The formats of the disks and backups that this release opens. Formats 1 to 8 and 12 were never stored by a release.
pub const STORED_FORMATS: Formats = Formats { oldest: 9, ..FORMATS };

// A release runs beside its neighbours only.
const _: () = assert!(FORMATS.newest <= FORMATS.oldest + 1);

/// The first format that was ever active.
pub const FIRST_ACTIVE_FORMAT: u8 = 13;

/// Describes this release's formats, for people.
pub fn describe_formats() -> String {
    let (Formats { oldest, newest }, stored) = (FORMATS, STORED_FORMATS.oldest);
    format!(
        "messages and disks: format {newest}; runs in clusters from format {oldest}, and opens disks from format {stored}"
    )
}

impl Formats {
    /// Refuses a peer, a disk or a backup whose format is not among these.
    pub fn check(self, found: u8) -> Result<(), UnknownFormat> {
        let is_known = (self.oldest..=self.newest).contains(&found);
        if is_known { Ok(()) } else { Err(UnknownFormat { found, ours: self }) }
    }
}

impl fmt::Display for Formats {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match (self.oldest, self.newest) {
            (oldest, newest) if oldest == newest => write!(f, "format {newest}"),
            (oldest, newest) => write!(f, "formats {oldest} to {newest}"),
        }
    }
}

/// Something from a release that is too far from this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "format {found} is too {} for this release, which takes {ours}",
    if *found < ours.oldest { "old" } else { "new" }
)]
pub struct UnknownFormat {
    found: u8,
    ours: Formats,
}

/// The cluster's format, as the directory has stored it. Neither number ever falls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFormat {
    /// Nothing newer may be sent or stored.
    pub active: u8,
    /// What every node is to pin. It is above `active` only while an upgrade is being finalized.
    pub target: u8,
}

/// What a node reports of its formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormatStatus {
    /// The newest that its release knows.
    pub newest: u8,
    /// What its disk and its hellos are marked with.
    pub pinned: u8,
    /// The newest of which it makes values.
    pub active: u8,
    /// The newest that all its routing clients know, unless it has none.
    pub of_clients: Option<u8>,
}

impl Default for FormatStatus {
    fn default() -> Self {
        NodeFormat::default().status()
    }
}

/// What one process knows of formats. All its threads share this.
#[derive(Debug)]
pub struct NodeFormat {
    release: Formats,
    pinned: AtomicU8,
    /// These two are what the directory has said, and so may be beyond the release's. The target is zero until then.
    active: AtomicU8,
    target: AtomicU8,
    /// Zero if there are none.
    of_clients: AtomicU8,
}

impl NodeFormat {
    /// For a `release` that starts on a disk whose mark is `pinned`. It keeps to its oldest format until it hears better.
    pub fn new(release: Formats, pinned: u8) -> Self {
        let [pinned, active, target, of_clients] =
            [pinned, release.oldest, 0, 0].map(AtomicU8::new);
        Self { release, pinned, active, target, of_clients }
    }

    /// Whether a value that is new in this `format` may be made.
    #[inline]
    pub fn allows(&self, format: u8) -> bool {
        format <= self.active()
    }

    fn active(&self) -> u8 {
        self.active.load(SeqCst).min(self.pinned())
    }

    /// See [`FormatStatus::pinned`].
    pub fn pinned(&self) -> u8 {
        self.pinned.load(SeqCst)
    }

    /// What to report.
    pub fn status(&self) -> FormatStatus {
        let of_clients = Some(self.of_clients.load(SeqCst)).filter(|format| *format > 0);
        let (newest, pinned, active) = (self.release.newest, self.pinned(), self.active());
        FormatStatus { newest, pinned, active, of_clients }
    }

    /// Takes the directory's word.
    pub fn hear(&self, ClusterFormat { active, target }: ClusterFormat) {
        // Whoever sees this target must see the active format that came with it.
        self.active.fetch_max(active, SeqCst);
        self.target.fetch_max(target, SeqCst);
    }

    /// Whether the directory has said that `format` is active, even if this node has yet to pin it.
    pub fn is_active_in_cluster(&self, format: u8) -> bool {
        format <= self.active.load(SeqCst)
    }

    /// Whether the directory has told this process the cluster's format.
    pub fn has_heard(&self) -> bool {
        self.target.load(SeqCst) > 0
    }

    /// The format that the driver should mark the disk with, and then [pin](Self::pin). It fails if the cluster has
    /// left this release behind.
    pub fn to_pin(&self) -> Result<Option<u8>, UnknownFormat> {
        self.release.check(self.active.load(SeqCst))?;
        let target = self.target.load(SeqCst);
        Ok(Some(target).filter(|target| self.pinned() < *target && *target <= self.release.newest))
    }

    /// Notes that the disk is durably marked with `format`.
    pub fn pin(&self, format: u8) {
        self.pinned.fetch_max(format, SeqCst);
    }

    /// See [`FormatStatus::of_clients`].
    pub fn set_clients(&self, format: Option<u8>) {
        self.of_clients.store(format.unwrap_or(0), SeqCst);
    }
}

impl Default for NodeFormat {
    fn default() -> Self {
        Self::new(FORMATS, FORMATS.oldest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOTH: Formats = Formats { oldest: 13, newest: 14 };

    #[test]
    fn a_newer_value_needs_both_the_directorys_word_and_the_disks_mark() {
        let new_disk = NodeFormat::new(BOTH, 13);
        new_disk.hear(ClusterFormat { active: 14, target: 14 });
        assert_eq!((new_disk.allows(14), new_disk.to_pin()), (false, Ok(Some(14))));
        new_disk.pin(14);
        // A deposed directory leader may answer late.
        new_disk.hear(ClusterFormat { active: 13, target: 13 });
        assert_eq!((new_disk.allows(14), new_disk.to_pin()), (true, Ok(None)));

        let restarted = NodeFormat::new(BOTH, 14);
        restarted.hear(ClusterFormat { active: 13, target: 14 });
        assert!(restarted.allows(13) && !restarted.allows(14));
    }

    #[test]
    fn a_release_pins_no_format_that_it_does_not_know_and_gives_up_once_that_is_active() {
        let old = NodeFormat::new(Formats { newest: 13, ..BOTH }, 13);
        old.hear(ClusterFormat { active: 13, target: 14 });
        assert_eq!(old.to_pin(), Ok(None));
        old.hear(ClusterFormat { active: 14, target: 14 });
        let refusal = old.to_pin().unwrap_err().to_string();
        assert_eq!(refusal, "format 14 is too new for this release, which takes format 13");
    }
}
