//! Taking a peer's Raft messages to their replicas.

use tally_range::{RaftBlock, RaftMessage, Sender};

use super::Node;
use crate::admission::limits::BACKLOG_STOPS_ENTRIES;

impl Node {
    pub(super) fn take_raft(&mut self, from: Sender, block: RaftBlock) {
        let backed_up = self.engine.is_backlog_over(BACKLOG_STOPS_ENTRIES);
        let messages = block.into_messages().filter(|it| !(backed_up && it.has_entries()));
        let take = |node: &mut Self, message: RaftMessage| {
            if node.replicas.get(message.range).is_none() {
                // A new range's first campaign comes in the same frame as the commit of its split.
                node.advance_replicas();
            }
            let Some(log) = node.stopped.get(message.range) else {
                let range = message.range;
                if node.replicas.touch_if(range, |it| it.receive(from, message, &mut node.host)) {
                    // That handles its events.
                    node.with(range, |_, _| {});
                }
                return;
            };
            if let Some(farewell) = message.farewell(log) {
                node.outbox.raft(from.node, &farewell);
            }
        };
        let prefetch = |node: &Self, group: &[RaftMessage]| {
            node.replicas.prefetch_groups(group.iter().map(|message| message.range));
        };
        self.take_in_groups(&mut messages.collect(), prefetch, take);
        if self.host.has_acknowledged() {
            self.log.hurry();
        }
    }
}
