//! What a replica keeps in memory only to save time, and gives up when its node has too much.

use tally_txn::Indexes;

use super::Replica;
use crate::Host;

impl Replica {
    /// The size of the log's entries that are in memory.
    pub fn cached_log_bytes(&self) -> u64 {
        self.group.log().cached_bytes()
    }

    /// Frees the entries that are in memory only for followers. Those are then read back from the disk.
    pub fn evict_applied_entries(&mut self) {
        self.group.evict_applied();
    }

    /// Its tenure's indexes of reservations, if it is serving.
    pub fn indexes<'a>(&'a mut self, host: &'a mut Host) -> Option<&'a mut Indexes> {
        Some(self.act(host)?.0.indexes())
    }
}
