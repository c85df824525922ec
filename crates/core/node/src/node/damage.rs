//! Repairing damage to the engine, one replica at a time.
//!
//! A page that cannot be read costs the replica that it belongs to, and no more. That replica keeps
//! its log, and goes on voting and acknowledging entries, so its range loses nothing that a quorum
//! rests on (Alagappan and others, "Protocol-Aware Recovery for Consensus-Based Storage", 2018):
//!
//! 1. The query fails, and its caller is sent elsewhere. The replica is marked as *damaged*.
//! 2. If it leads, it transfers its lease to a sound replica.
//! 3. Its heartbeat responses ask the leader for a snapshot, and it keeps its log meanwhile.
//! 4. Once all of the snapshot is on its disk, that takes the place of its data. It then applies
//!    its log again from there.
//!
//! A replica that cannot read an entry which it has yet to apply is repaired in the same way.
//!
//! Nothing is given up before its replacement has arrived, so any number of nodes can do this at
//! once. If every replica of a range is damaged, they all stay, and take turns to lead. A
//! follower then fills the gaps in its leader's snapshot from its own data.

use tally_range::Replica;
use tally_storage::Write;
use tally_types::{Position, Span, testhooks::reached};

use super::Node;

impl Node {
    /// The engine cannot read all that it has at these positions.
    pub(super) fn found_damage(&mut self, mut positions: Vec<Position>) {
        while let Some(position) = positions.pop() {
            match self.replicas.layout().find(&position.key, position.at) {
                Some(range) => _ = self.with(range, Replica::mark_damaged),
                None => {
                    let Some(gap) = self.gap_around(&position) else { continue };
                    // Nothing there is needed, but compactions would go on reading it.
                    reached("damage outside every replica");
                    positions.retain(|other| !gap.contains(other));
                    self.host.out.engine.push(Write::Clear(gap));
                }
            }
        }
    }

    /// The widest span round `position` that no replica has or is about to have, if there is one.
    fn gap_around(&self, position: &Position) -> Option<Span> {
        let all = Span { start: Position::first(), end: Position::last() };
        let held = self.replicas.iter().map(Replica::descriptor);
        let mut gap = all.clone();
        for span in held.chain(self.stopped.installing_in(&all)).map(|range| &range.span) {
            if span.contains(position) {
                return None;
            } else if span.end <= *position {
                gap.start = gap.start.max(span.end.clone());
            } else {
                gap.end = gap.end.min(span.start.clone());
            }
        }
        Some(gap)
    }
}
