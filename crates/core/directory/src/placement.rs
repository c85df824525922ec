//! Placement: a pure function from a view of the cluster to the next few changes.
//!
//! [`plan`] makes a *projection* of the cluster as it will be once the changes under way are done,
//! and lets each rule in turn propose more. A range takes one change at a time and a node only a
//! few, so the order of the rules is their priority. The rules that move replicas then run again,
//! to give each node a queue of moves for when those have ended.
//!
//! # Cells
//!
//! Nodes batch their traffic by peer, and a range loses its quorum with any three of its five
//! nodes. Both facts call for few distinct replica sets, or *copysets* (the crate's documentation
//! cites the paper). So nodes form *cells*, one node from each zone, and every range lives on a
//! cell. The cells are inferred from the replicas each time.
//!
//! ```text
//!            zone 1   zone 2   zone 3   zone 4   zone 5
//!   cell       1        2        3        4        5
//!   cell       6        7        8        9       10
//!   cell      11       12        ·       14       15
//! ```
//!
//! The largest zone holds the *anchors*, one node for each cell, and a range's *home* is the cell
//! of the anchor that has its replica. To change cells a range moves just that replica. Its other
//! replicas are then found to be away from home, and follow. Where a cell has a hole, its ranges
//! have *guest* replicas on nodes outside the cell, chosen so as to keep the zones even. Which zone has
//! the anchors is the one choice that is carried from each plan to the next.
//!
//! # Why it converges
//!
//! Each balancing move must lower a sum of squared imbalances, by a margin, and no move is
//! considered until something is further from even than the tolerance (hysteresis). While the
//! cluster's load is rising or falling, reports of different ages disagree, and the tolerance
//! widens to match. Two ranges that are brought together for a merge take no part in balancing, which
//! would otherwise move them apart again.
//!
//! # What is worth a move
//!
//! A range that changes cells costs five snapshots, and its rows go cold. Uneven bytes cost nothing until a
//! disk fills. So cells are held to even bytes only while nodes join or leave, and otherwise a gap must
//! also be large beside the disks. A lease that an election moved is cold already, so it goes back before
//! any other moves.
//!
//! Left out: a larger disk gets no more ranges until the others are low. More than five zones in use
//! are folded into five, which keeps replicas apart but leaves the nodes of a folded zone emptier than the rest.

mod balance;
mod bounds;
mod cause;
mod cells;
mod leases;
mod projection;
mod replicas;
mod room;
mod usage;
mod view;

pub use cause::{Cause, CauseCounts};
pub(crate) use projection::VOTERS;
pub use replicas::voters_for;
pub use usage::Usage;
pub use view::*;

use crate::Policy;
use cells::Cells;
use projection::Projection;

/// How many moves are planned for a node beyond those that it can make at once. They keep it busy
/// until the next round.
const MAX_QUEUED_MOVES: u32 = 32;
/// Moves that repair nothing are better chosen from fresh reports. So a node has only one of those queued
/// for this many ranges in the cluster, since it is their number that sets rounds apart.
const RANGES_PER_QUEUED_MOVE: usize = 100;
/// With fewer ranges than this for each cell, the cluster is still [spreading](Spread).
const FEW_RANGES_PER_CELL: usize = 3;

/// Decides the next changes.
pub fn plan(policy: &Policy, view: &View) -> Plan {
    let mut cluster = Projection::new(policy, view);
    let mut cells = Cells::find(&cluster, view.anchor_zone);
    let anchor_zone = cells.all.iter().find_map(|cell| cluster.nodes[cell.anchor()].zone_number);

    replicas::finish_moves(&mut cluster, &cells);
    replicas::repair(&mut cluster, &mut cells);
    replicas::spread_over_regions(&mut cluster, &mut cells);
    leases::evacuate(&mut cluster);
    bounds::split(&mut cluster, &cells);
    bounds::gather(&mut cluster, &cells);
    replicas::follow_anchors(&mut cluster, &cells);
    replicas::spread(&mut cluster, &mut cells);
    room::make_room(&mut cluster, &cells);
    balance::seek_larger_nodes(&mut cluster, &cells);
    balance::cells(&mut cluster, &cells);
    balance::guests(&mut cluster, &mut cells);
    leases::send_back(&mut cluster);
    leases::balance(&mut cluster, &cells);
    bounds::merge(&mut cluster, &cells);
    let spread = spread_of(&cluster, &cells);
    if cluster.has_moves() {
        queue_moves(&mut cluster, anchor_zone);
    }
    Plan { changes: cluster.into_changes(), anchor_zone, spread }
}

/// Whether a cluster with few ranges has moved them all as far as it will.
fn spread_of(cluster: &Projection, cells: &Cells) -> Spread {
    if cells.all.len() < 2 || cluster.ranges.len() >= cells.all.len() * FEW_RANGES_PER_CELL {
        return Spread::Done;
    }
    // The halves of a split cannot move until they have been reported.
    let is_new = |range: &projection::Range| {
        range.view.freedom == Freedom::Stuck && range.view.age < cluster.policy.rest
    };
    if cluster.has_moves() || cluster.ranges.iter().any(is_new) {
        Spread::Moving
    } else {
        Spread::AtRest(cluster.ranges.len())
    }
}

/// Plans the moves that are to follow. This comes last, so that a move which has to wait keeps its range
/// from no split or lease transfer.
fn queue_moves(cluster: &mut Projection, anchor_zone: Option<u16>) {
    let (at_once, mut cells) = (cluster.moves_per_node, Cells::find(cluster, anchor_zone));
    cluster.moves_per_node = at_once.saturating_add(MAX_QUEUED_MOVES);
    replicas::repair(cluster, &mut cells);

    let queued = MAX_QUEUED_MOVES.min((cluster.ranges.len() / RANGES_PER_QUEUED_MOVE) as u32);
    if queued == 0 {
        return;
    }
    cluster.moves_per_node = at_once.saturating_add(queued);
    replicas::follow_anchors(cluster, &cells);
    replicas::spread(cluster, &mut cells);
    balance::distant_cells(cluster, &cells);
    balance::guests(cluster, &mut cells);
}
