//! Whether a node has every replica that it should, and how one that started on an empty or restored
//! disk earns the right to call it its own.

use std::time::Duration;

use tally_types::Uptime;

use crate::Disk;

/// Leaders ask after their ranges at every beat, so this long without a miss means none is missing.
const NONE_MISSING_AFTER: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(crate) struct Recovery {
    found: Disk,
    lacks_ranges: bool,
    /// When a leader last asked after a voter that the node does not have.
    missed: Uptime,
    earned: bool,
}

impl Recovery {
    pub fn new(found: Disk, now: Uptime) -> Self {
        Self { found, lacks_ranges: found != Disk::Own, missed: now, earned: false }
    }

    /// Whether the node may have ranges still to get back. One with no leader does not ask after the
    /// node, so only the directory can say that it has none.
    pub fn lacks_ranges(&self) -> bool {
        self.lacks_ranges
    }

    /// Notes that the node holds, confirmed, every range that the directory expects of it.
    pub fn has_all_ranges(&mut self) {
        self.lacks_ranges = false;
    }

    /// Notes that a leader has asked after a voter that the node does not have.
    pub fn missed(&mut self, now: Uptime) {
        self.missed = now;
    }

    /// Whether, as far as the node can tell, it has a replica of every range that it votes in.
    pub fn is_complete(&self, now: Uptime) -> bool {
        !self.lacks_ranges && now - self.missed > NONE_MISSING_AFTER
    }

    /// Whether [`Self::review`] can make a difference.
    pub fn is_on_probation(&self) -> bool {
        self.found != Disk::Own
    }

    /// A node can be ready without a range that the directory had stale news of. If a doubted copy
    /// of that arrives the right lapses, or a restart would pass the copy off as the node's own past.
    pub fn review(&mut self, ready: bool, unconfirmed: usize) {
        self.earned = ready || (self.earned && unconfirmed == 0);
    }

    /// What the next start may take the disk for.
    pub fn disk(&self) -> Disk {
        if self.earned { Disk::Own } else { self.found }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_disk_loses_its_new_seal_when_a_doubted_copy_arrives() {
        use Disk::{Blank, Own};
        let (mut lost, mut own) =
            (Recovery::new(Blank, Uptime::ZERO), Recovery::new(Own, Uptime::ZERO));
        for (ready, unconfirmed, disk) in
            [(false, 0, Blank), (true, 0, Own), (false, 0, Own), (false, 1, Blank)]
        {
            [&mut lost, &mut own].into_iter().for_each(|it| it.review(ready, unconfirmed));
            assert_eq!((lost.disk(), own.disk()), (disk, Own));
        }
    }
}
