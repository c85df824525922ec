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

use crate::budget::{Budget, Permit};

/// The budget for answers in transit, and the threads that wait for it.
pub struct Transit {
    budget: Arc<Budget>,
    waiting: Mutex<()>,
    relieved: Condvar,
}

/// Bytes that count against the budget until this is dropped.
pub struct InTransit {
    transit: Arc<Transit>,
    permit: Option<Permit>,
}

impl Transit {
    pub fn new(budget: Arc<Budget>) -> Arc<Self> {
        Arc::new(Self { budget, waiting: Mutex::new(()), relieved: Condvar::new() })
    }

    /// Counts bytes, whether or not there is room.
    pub fn charge(self: &Arc<Self>, bytes: usize) -> InTransit {
        InTransit { transit: self.clone(), permit: (bytes > 0).then(|| self.budget.charge(bytes)) }
    }

    /// Blocks until a query of this urgency may run. The caller must hold no charge.
    pub fn wait_for_room(&self, urgency: Urgency) {
        let is_full = |budget: &Budget| match urgency {
            Urgency::LookUp => budget.room() == 0,
            Urgency::Past | Urgency::Scan => budget.room() <= budget.held(),
            // The cluster's own queries are few, and sums are small.
            Urgency::Bulk | Urgency::Audit => false,
        };
        self.relieved.wait_while(&mut self.waiting.lock(), |()| is_full(&self.budget));
    }
}

impl Drop for InTransit {
    fn drop(&mut self) {
        if let Some(permit) = self.permit.take() {
            let _waiting = self.transit.waiting.lock();
            drop(permit);
            self.transit.relieved.notify_all();
        }
    }
}
