//! Flow control for answers in transit, from the storage engine through the node to their sessions.
//!
//! Nobody knows how large an answer is until the engine has read it. So each is charged by its real
//! size from then on, and the threads that read wait while too much is charged. The queries that they
//! have yet to run are small.
//!
//! No wait here can last: a charge is passed on by the node's thread and ended by the task that
//! delivers replies, and neither waits for the engine or for a client. Clients' historical reads and
//! scans stop at half of the budget, which leaves the rest for the look-ups that commits need.

use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use tally_storage::Urgency;

/// The budget for answers in transit.
pub struct Transit {
    limit: usize,
    held: Mutex<usize>,
    relieved: Condvar,
}

/// Bytes that count against the budget until this is dropped.
pub struct InTransit {
    transit: Arc<Transit>,
    bytes: usize,
}

impl Transit {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, held: Mutex::new(0), relieved: Condvar::new() })
    }

    /// Counts bytes, whether or not there is room.
    pub fn charge(self: &Arc<Self>, bytes: usize) -> InTransit {
        *self.held.lock() += bytes;
        InTransit { transit: self.clone(), bytes }
    }

    /// Blocks until a query of this urgency may run. The caller must hold no charge.
    pub fn wait_for_room(&self, urgency: Urgency) {
        let limit = match urgency {
            Urgency::LookUp => self.limit,
            Urgency::Past | Urgency::Scan => self.limit / 2,
            // The cluster's own queries are few, and sums are small.
            Urgency::Bulk | Urgency::Audit => return,
        };
        self.relieved.wait_while(&mut self.held.lock(), |held| *held >= limit);
    }
}

impl Drop for InTransit {
    fn drop(&mut self) {
        if self.bytes > 0 {
            *self.transit.held.lock() -= self.bytes;
            self.transit.relieved.notify_all();
        }
    }
}
