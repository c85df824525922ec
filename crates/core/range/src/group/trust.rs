//! How far a replica's memory of its own past can be trusted, given that its disk may have been
//! wiped or rolled back while the node was down.
//!
//! ```text
//! Doubted ──(a leader vouches)──▶ Vouched ──(applies that leader's log)──▶ Confirmed
//! ```
//!
//! A doubted replica takes no entries. A vouched replica takes entries, and counts in full towards
//! a lease. A replica that wins an election becomes vouched too. A replica on a new store is
//! confirmed only once the range has admitted that store (see `store_table.rs`). Its vote counts in
//! full from that admission on, through any restarts that keep the store's id.

use tally_types::testhooks::reached;

use crate::{Disk, Heartbeat, quorum::VoteTrust};

/// What a replica has shown about its disk since the node started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaTrust {
    /// The replica may have forgotten a newer term, so it must not help an old leader commit. It
    /// waits for a leader that a quorum still followed after the leader had heard from this
    /// incarnation of the node.
    Doubted,
    /// The replica's term is current, but it may have forgotten entries up to the end of this
    /// leader's log.
    Vouched {
        /// The term of the leader that vouched for it.
        term: u64,
        /// The end of that leader's log.
        index: u64,
    },
    /// The replica holds every entry that it ever acknowledged and that could still matter.
    Confirmed,
}

impl ReplicaTrust {
    pub(crate) fn is_vouched(self) -> bool {
        self != Self::Doubted
    }

    pub(crate) fn is_confirmed(self) -> bool {
        self == Self::Confirmed
    }

    /// What the replica's vote is worth, which rests on its remembering its log.
    pub(crate) fn vote_trust(self, disk: Disk) -> VoteTrust {
        match (self, disk) {
            (Self::Confirmed, Disk::Own) => VoteTrust::Trusted,
            _ => VoteTrust::Doubted(disk),
        }
    }

    /// What the replica's promise of a lease is worth, which rests only on its knowing the term.
    pub(crate) fn lease_trust(self, disk: Disk) -> VoteTrust {
        if self.is_vouched() { VoteTrust::Trusted } else { VoteTrust::Doubted(disk) }
    }

    pub(crate) fn heard_heartbeat(&mut self, heartbeat: &Heartbeat) {
        let vouched = Self::Vouched { term: heartbeat.term, index: heartbeat.last_index };
        *self = match *self {
            Self::Doubted if heartbeat.vouches => vouched,
            // Entries that a later leader lacks can never commit. But a shorter log in the same
            // term only shows an old heartbeat, which may predate the forgotten entries.
            Self::Vouched { term, index }
                if heartbeat.term > term && heartbeat.last_index < index =>
            {
                vouched
            }
            unchanged => unchanged,
        };
    }

    /// Notes that a safe quorum has elected the replica, whose log ends at `index`.
    pub(crate) fn elected(&mut self, term: u64, index: u64) {
        if !self.is_confirmed() {
            *self = Self::Vouched { term, index };
        }
    }

    pub(crate) fn applied(&mut self, applied: u64) {
        if matches!(*self, Self::Vouched { index, .. } if applied >= index) {
            reached("replica confirmed");
            *self = Self::Confirmed;
        }
    }
}
