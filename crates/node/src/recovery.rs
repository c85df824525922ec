//! How a node that started on an empty or restored disk earns the right to call it its own.

use crate::Disk;

#[derive(Debug)]
pub(crate) struct Recovery {
    found: Disk,
    lacks_ranges: bool,
    earned: bool,
}

impl Recovery {
    pub fn new(found: Disk) -> Self {
        Self { found, lacks_ranges: found != Disk::Own, earned: false }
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
        let (mut lost, mut own) = (Recovery::new(Blank), Recovery::new(Own));
        for (ready, unconfirmed, disk) in
            [(false, 0, Blank), (true, 0, Own), (false, 0, Own), (false, 1, Blank)]
        {
            [&mut lost, &mut own].into_iter().for_each(|it| it.review(ready, unconfirmed));
            assert_eq!((lost.disk(), own.disk()), (disk, Own));
        }
    }
}
