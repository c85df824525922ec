//! The calls that one turn of a pool's task has gathered for each node.

use tally_types::{NodeId, PackedCalls};

use super::Transport;

pub(super) struct Links<T> {
    transport: T,
    /// By the node's id.
    gathered: Vec<PackedCalls>,
    /// The nodes that have any.
    used: Vec<NodeId>,
}

impl<T: Transport> Links<T> {
    pub fn new(transport: T) -> Self {
        Self { transport, gathered: Vec::new(), used: Vec::new() }
    }

    /// Has `push` add a call to the node's list.
    #[inline]
    pub fn add(
        &mut self,
        node: NodeId,
        push: impl FnOnce(&mut PackedCalls) -> Option<PackedCalls>,
    ) {
        let place = usize::from(node.0);
        if self.gathered.get(place).is_none_or(|calls| calls.count() == 0) {
            self.gathered.resize_with(self.gathered.len().max(place + 1), PackedCalls::default);
            self.used.push(node);
        }
        if let Some(full) = push(&mut self.gathered[place]) {
            self.transport.send(node, full);
        }
    }

    /// Gives the transport one message for each node.
    pub fn send(&mut self) {
        for node in self.used.drain(..) {
            self.transport.send(node, self.gathered[usize::from(node.0)].take());
        }
    }
}
