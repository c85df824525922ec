//! Rejoining the cluster after a restart, perhaps on a disk that was emptied or rolled back.
//!
//! Raft assumes that a node never forgets what it synced. A node with such a disk has forgotten
//! votes and entries, and may not know it. So a store that cannot prove itself current gets a new id,
//! and its vote counts for less until a leader has caught it up, and its range has *admitted* that id.
//! Those rules are in `tally_range`. This module has the parts that concern the whole node:
//!
//! - [`boot_token`] is that proof, which lasts until the machine reboots.
//! - [`identity`] gives a new id to a store that may have forgotten something.
//! - [`witness`] lets peers show a disk that it has forgotten, and keeps clusters apart.
//! - [`recovery`] decides when the node has got back all the replicas that it should have.
//! - [`directory_membership`] covers the one range that the directory cannot vouch for: its own.
//! - [`rounds`] proves that a leader's word is newer than a restart, without trusting any clock.
//! - [`stop_note`] lets a recovery tell that copies of disks are from one stop of the cluster.
//! - [`stand_in`] decides whether a store that cannot be opened may be given up after a blackout.
//!
//! An *incarnation* is one run of a node's process. Every frame names its sender's incarnation with
//! a random number, which is how peers notice a restart.

pub(crate) mod boot_token;
pub(crate) mod directory_membership;
pub(crate) mod identity;
pub(crate) mod lacking;
pub(crate) mod recovery;
pub(crate) mod rounds;
pub(crate) mod stand_in;
pub(crate) mod stop_note;
pub(crate) mod survey;
pub(crate) mod witness;
