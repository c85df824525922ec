//! The latest orders on ranges that were carried out, so that a late copy of one changes nothing.
//!
//! A node's orders are remembered with the node (`node_table.rs`). A range cannot do that, since it may be
//! gone when the copy comes. So these are in one ring of rows, and their ids belong to the whole cluster.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tally_types::{Order, OrderConflict, OrderId};

use crate::store::Slot;

/// How many rows the ring has.
const MAX_DONE_ORDERS: u64 = 1024;

/// An order that was carried out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DoneOrder {
    /// How many came before it.
    number: u64,
    id: OrderId,
    order: Order,
}

impl DoneOrder {
    pub fn slot(&self) -> Slot {
        Slot::DoneOrder(self.number % MAX_DONE_ORDERS)
    }
}

#[derive(Debug, Default)]
pub struct DoneOrders {
    ring: BTreeMap<Slot, DoneOrder>,
    count: u64,
}

impl DoneOrders {
    /// Takes one that a predecessor stored.
    pub fn restore(&mut self, done: DoneOrder) {
        self.count = self.count.max(done.number + 1);
        self.ring.insert(done.slot(), done);
    }

    /// Adds an order, in place of the oldest. Returns what to store.
    pub fn add(&mut self, id: OrderId, order: Order) -> DoneOrder {
        let done = DoneOrder { number: self.count, id, order };
        self.restore(done.clone());
        done
    }

    /// The row of the order that this is a copy of, if it is one.
    pub fn find(&self, id: &OrderId, order: &Order) -> Result<Option<Slot>, OrderConflict> {
        let mut namesakes = self.ring.values().filter(|done| done.id == *id).peekable();
        // Different orders can be sent at the same moment.
        let is_taken = namesakes.peek().is_some() && matches!(id, OrderId::Given(_));
        match namesakes.find(|done| done.order == *order) {
            None if is_taken => Err(OrderConflict::IdInUse),
            found => Ok(found.map(DoneOrder::slot)),
        }
    }
}
