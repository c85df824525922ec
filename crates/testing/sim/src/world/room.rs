//! Disks that another program fills.
//!
//! A simulated disk has no size, and no write to it fails. Its node is told what a server would measure.

use tally_node::Input;
use tally_types::{NodeId, Room};

use super::{World, index};

const CAPACITY: u64 = 64 << 30;
const RESERVE: u64 = 8 << 20;

impl World {
    /// Leaves a node only this many percent of its reserve, through restarts too.
    pub fn fill_disk(&mut self, node: NodeId, percent: u64) {
        self.tell(format_args!("fill the disk of {node} to {percent}% of its reserve"));
        self.set_free_space(node, RESERVE * percent / 100);
    }

    /// Undoes [`Self::fill_disk`].
    pub fn make_room(&mut self, node: NodeId) {
        self.tell(format_args!("make room on the disk of {node}"));
        self.set_free_space(node, CAPACITY);
    }

    fn set_free_space(&mut self, node: NodeId, free: u64) {
        let (machine, room) =
            (&mut self.machines[index(node)], Room { capacity: CAPACITY, free, reserve: RESERVE });
        machine.room = Some(room);
        machine.deliver(Input::Room(room), &mut self.queue);
    }
}
