//! The *farewell*: what a leaseholder leaves in its own log when it stops, or loses its quorum.
//!
//! A copy of a disk cannot prove that it is the latest. So a recovery takes a range to be complete only
//! up to its closed timestamp, which is logged once a second. The last leaseholder knows better, but by
//! then nothing can commit. It appends an empty entry, sends it to nobody, and steps down. The farewell
//! is that entry's context, which never leaves the node. Only a [replay](crate::replay()) reads it.
//!
//! It rests on the lease, as the leaseholder's own reads did: any later tenure starts above the lease's end.

use serde::{Deserialize, Serialize};
use tally_types::Timestamp;

/// How complete the log is, before the entry that has this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Farewell {
    /// The generation of the range that it speaks of.
    pub generation: u64,
    /// The safe time: every transaction at or below it is decided, in entries that have committed.
    pub closed: Timestamp,
    /// The log has the version or the intent of every write that can ever commit at or below this. It is
    /// zero if no tenure was running, since nobody waits for the lease of one that has logged `Close`.
    pub lease_end: Timestamp,
}
