//! What a replica gives up, or refuses, when its node has too much in memory.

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

    /// How many intents its tenure has, if it is serving.
    pub fn intents(&mut self, host: &mut Host) -> usize {
        self.act(host).map_or(0, |(tenure, _)| tenure.intents())
    }

    /// See [`Tenure::set_spare_intents`](tally_txn::Tenure::set_spare_intents).
    pub fn set_spare_intents(&mut self, spare: usize, host: &mut Host) {
        if let Some((tenure, _)) = self.act(host) {
            tenure.set_spare_intents(spare);
        }
    }

    /// See [`Tenure::preload`](tally_txn::Tenure::preload).
    pub fn preload_rows(&mut self, room: usize, host: &mut Host) -> usize {
        self.act(host).map_or(0, |(tenure, _)| tenure.preload(room))
    }

    /// Its tenure's indexes of reservations, if it is serving.
    pub fn indexes<'a>(&'a mut self, host: &'a mut Host) -> Option<&'a mut Indexes> {
        Some(self.act(host)?.0.indexes())
    }
}
