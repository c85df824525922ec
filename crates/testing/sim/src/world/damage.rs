//! Damaging what a node has stored, and mending it.

use tally_storage::{Engine, Query};
use tally_types::{NodeId, RangeId};

use super::{World, index};

impl World {
    /// Flushes a node's engine, and damages one of the blocks that `query` reads there. Returns
    /// false if it reads none.
    pub fn damage_block(&mut self, node: NodeId, query: &Query) -> bool {
        self.tell(format_args!("damage a block of {node}"));
        let (disk, rng) = (&mut self.machines[index(node)].disk, &mut self.rng);
        disk.was_damaged = true;
        disk.engine.flush().expect("a flush reads no old block");
        disk.engine.damage_block(query, |count| rng.between(0..=count as u64 - 1) as usize)
    }

    /// Has a node's engine do the compactions that are due. Each flush does one.
    pub fn compact(&mut self, node: NodeId) {
        let engine = &self.machine(node).disk.engine;
        (0..20).for_each(|_| engine.flush().expect("a flush reads no old block"));
    }

    /// Makes an entry of a node's log unreadable.
    pub fn damage_entry(&mut self, node: NodeId, range: RangeId, index: u64) {
        self.tell(format_args!("damage entry {index} of range {range} at {node}"));
        self.machine(node).disk.log.damage_entry(range, index);
    }

    /// Makes a node's damaged blocks and entries readable again.
    pub fn mend_blocks(&mut self, node: NodeId) {
        self.machine(node).disk.log.mend_entries();
        self.machine(node).disk.engine.mend_blocks();
    }

    /// Whether a node's engine can answer `query`. If it cannot, the engine has now noticed.
    pub fn can_answer(&self, node: NodeId, query: &Query) -> bool {
        self.machines[index(node)].disk.engine.query(query).is_ok()
    }
}
