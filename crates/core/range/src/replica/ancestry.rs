//! Whether a newer range can have descended from a replica, and so may take its place.
//!
//! Generations order the descriptors of one history only. Copies of a cluster's disks that have run,
//! as in a rehearsed recovery, have a history of their own, whose generations may be higher. So a
//! replica's data is not given up for a higher generation alone. A descriptor also has the range's
//! [`Ancestry`], which the replica must fit. In one history with no revival, it always does.
//! Its [`VersionVector`] shows whether the range has every write of the replica's.

use tally_types::{Ancestry, Descriptor, RangeId, VersionVector};

use super::Replica;
use crate::{Disk, Host, RangeState};

impl Replica {
    /// Whether the range knows this store's lineage, or an operator vouches for it. Any other store
    /// may have been found to have another past than its node's.
    pub fn is_of_known_lineage(&self, host: &Host) -> bool {
        matches!(self.disk(), Disk::Own | Disk::Restored) || host.incarnation.trust_disk
    }

    /// Whether the replica has writes that `newer` did not inherit, as the real one has beside a rehearsal.
    pub fn has_outlived(&self, newer: &Descriptor) -> bool {
        let own = self.descriptor();
        if own.id != RangeId::DIRECTORY {
            return newer.generation > own.generation && self.is_ahead_of(&newer.ancestry.writes);
        }
        // A recovery gives up a minority of a newer directory, so that must also have served since.
        own.revivals() < newer.ancestry.revivals
            && Descriptor::generation_of_revival_at(self.state.high) > newer.generation
            && self.state.high > newer.ancestry.high
    }

    /// Whether `snapshot` lacks some of the replica's writes, and the log would not bring them back. Its
    /// descriptor shows that only once it has changed.
    pub fn would_lose_writes(&self, snapshot: &RangeState) -> bool {
        self.descriptor().id != RangeId::DIRECTORY
            && !self.holds(snapshot.applied)
            && self.is_ahead_of(&snapshot.writes)
    }

    fn is_ahead_of(&self, writes: &VersionVector) -> bool {
        !writes.includes(&self.state.writes)
    }

    /// Whether `newer`, which holds the replica's first key, may lack what the replica has applied.
    pub fn is_left_out_of(&self, newer: &Descriptor) -> bool {
        let (own, &Ancestry { high, retired, revivals, .. }) = (self.descriptor(), &newer.ancestry);
        if newer.generation <= own.generation {
            return false;
        }
        if own.id != RangeId::DIRECTORY {
            // Nothing shows whether a revival was the cluster's own, or a rehearsal.
            let was_given_up =
                own.revivals() < revivals && !newer.ancestry.had_survivors_passed(own);
            let was_never_absorbed = own.id != newer.id && own.id > retired;
            return was_given_up
                || was_never_absorbed
                || self.state.high > high
                || self.has_outlived(newer);
        }
        // A recovery gives up a minority of a newer directory, and a directory that was revived for
        // nothing (`tally_directory`'s `revivals.rs`). Neither holds any money.
        if newer.supersedes(own) {
            Descriptor::generation_of_revival_at(self.state.high) > newer.generation
        } else {
            !self.is_revived() && self.state.high > high
        }
    }
}
