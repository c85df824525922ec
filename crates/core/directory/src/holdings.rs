//! What each node holds, kept up to date as ranges change, so that no question about a node reads every range.

use tally_types::NodeId;

use crate::range_table::RangeEntry;

/// Load is summed as an integer, in this many parts of an operation a second, so that no error builds up.
const LOAD_SCALE: f64 = 1024.0;

/// One node's totals, over the ranges that it is a member of.
#[derive(Clone, Copy, Debug, Default)]
pub struct Holding {
    pub replicas: u32,
    pub leases: u32,
    pub bytes: u64,
    scaled_load: u128,
}

impl Holding {
    /// The load on its leases.
    pub fn load(&self) -> f64 {
        self.scaled_load as f64 / LOAD_SCALE
    }
}

/// Every node's [`Holding`], by id. Remove a range's entry before changing it, and add it again afterwards.
#[derive(Debug, Default)]
pub struct Holdings(Vec<Holding>);

impl Holdings {
    pub fn of(&self, node: NodeId) -> Holding {
        self.0.get(usize::from(node.0)).copied().unwrap_or_default()
    }

    pub fn add(&mut self, entry: &RangeEntry) {
        self.for_each_member(entry, |total, part| {
            total.replicas += part.replicas;
            total.leases += part.leases;
            total.bytes = total.bytes.wrapping_add(part.bytes);
            total.scaled_load += part.scaled_load;
        });
    }

    pub fn remove(&mut self, entry: &RangeEntry) {
        self.for_each_member(entry, |total, part| {
            total.replicas -= part.replicas;
            total.leases -= part.leases;
            total.bytes = total.bytes.wrapping_sub(part.bytes);
            total.scaled_load -= part.scaled_load;
        });
    }

    /// Calls `change` with each member's totals, and the range's part in them.
    fn for_each_member(&mut self, entry: &RangeEntry, change: impl Fn(&mut Holding, Holding)) {
        for member in entry.descriptor().members() {
            let mut part = Holding { replicas: 1, bytes: entry.usage.bytes, ..Holding::default() };
            if entry.status.route.leader == Some(member) {
                part.leases = 1;
                part.scaled_load = ((entry.usage.latest * LOAD_SCALE) as u64).into();
            }
            let index = usize::from(member.0);
            self.0.resize(self.0.len().max(index + 1), Holding::default());
            change(&mut self.0[index], part);
        }
    }
}
