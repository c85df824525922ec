//! Tells the operator of keys whose range seems to have lost its majority.

use tally_types::{Descriptor, NodeId, Position, Uptime};

use crate::{
    node_table::{NodeTable, REPORT_TTL},
    range_table::RangeTable,
};

/// What to say if disks have been lost, and some keys have no range with a leader, although most of
/// their voters are up.
pub fn advice(now: Uptime, nodes: &NodeTable, ranges: &RangeTable) -> Option<String> {
    let up = || nodes.iter().filter(|(_, node)| node.health(now).is_some());
    if !up().any(|(_, node)| node.is_recovering) {
        return None;
    }
    let is_up = |id: &NodeId| up().any(|(other, _)| other == *id);
    let mut entries = ranges.iter().peekable();
    let name = loop {
        let entry = entries.next()?;
        let Descriptor { id, span, voters, .. } = &**entry.descriptor();
        if now - entry.split_at <= 2 * REPORT_TTL {
            // Its other half may have yet to report.
            continue;
        }
        let is_led = entry.heard.is_some_and(|at| now - at <= 2 * REPORT_TTL)
            || up().any(|(_, node)| node.health(now).unwrap().stuck_merge == Some(*id));
        if !is_led && 2 * voters.iter().filter(|id| is_up(id)).count() > voters.len() {
            break format!("Range {id}");
        }
        let next = entries.peek().map(|next| next.descriptor().span.start.clone());
        if span.end < next.unwrap_or_else(Position::last) {
            break format!("The range after range {id}");
        }
    };
    Some(format!(
        "{name} has no leader. Start any node that is down, and wait until the empty ones have \
         copied the range. If most of its disks are gone, see \"A lost majority\" in the runbook."
    ))
}
