//! Rejoining the cluster after a restart, perhaps on a disk that was emptied or rolled back.
//!
//! Raft assumes that a node never forgets what it synced. A node with such a disk has forgotten
//! votes and entries, and may not know it. So every replica starts *doubted*, which makes its vote
//! count for less, until a leader has *confirmed* that it holds all that it may have acknowledged.
//! Those rules are in `tally_range`. This module has the parts that concern the whole node:
//!
//! - [`identity`] gives a disk that is known to have forgotten a new identity.
//! - [`witness`] lets peers show a disk that it has forgotten, and keeps clusters apart.
//! - [`seeds`] keeps a founder from starting a cluster that another seed could rule out.
//! - [`recovery`] decides when the node has got back all the replicas that it should have.
//! - [`directory_membership`] covers the one range that the directory cannot vouch for: its own.
//! - [`rounds`] proves that a leader's word is newer than a restart, without trusting any clock.
//!
//! An *incarnation* is one run of a node's process. Every frame names its sender's incarnation with
//! a random number, which is how peers notice a restart.

pub(crate) mod directory_membership;
pub(crate) mod identity;
pub(crate) mod lacking;
pub(crate) mod recovery;
pub(crate) mod rounds;
pub(crate) mod seeds;
pub(crate) mod witness;
