//! Placement: a pure function from a view of the cluster to the next few changes.
//!
//! [`plan`] makes a *projection* of the cluster as it will be once the changes under way are done,
//! and lets each rule in turn propose more. A range takes one change at a time and a node only a
//! few, so the order of the rules is their priority.
//!
//! # Cells
//!
//! Nodes batch their traffic by peer, and a range loses its quorum with any three of its five
//! nodes. Both facts call for few distinct replica sets, or *copysets* (the crate's documentation
//! cites the paper). So nodes form *cells*, one node from each zone, and every range lives on a
//! cell. Nothing records the cells: they are inferred from the replicas each time.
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
//! have *guest* replicas on nodes outside the cell, chosen so as to keep the zones even.
//!
//! # Why it converges
//!
//! Each balancing move must lower a sum of squared imbalances, by a margin, and no move is
//! considered until something is further from even than the tolerance (hysteresis). While the
//! cluster's load is rising or falling, reports of different ages disagree, and the tolerance
//! widens to match. Two ranges that are brought together for a merge take no part in balancing, which
//! would otherwise move them apart again.
//!
//! Left out: disks are taken to be of one size. More than five zones in use are folded into five,
//! which keeps replicas apart but leaves the nodes of a folded zone emptier than the rest.

mod balance;
mod bounds;
mod cells;
mod leases;
mod projection;
mod replicas;
mod usage;
mod view;

pub use replicas::voters_for;
pub use usage::Usage;
pub use view::*;

use crate::Policy;
use cells::Cells;
use projection::Projection;

/// The changes to start now: at most one for each range, and none once the cluster is in shape.
pub fn plan(policy: &Policy, view: &View) -> Vec<PlannedChange> {
    let mut cluster = Projection::new(policy, view);
    let mut cells = Cells::find(&cluster);

    replicas::finish_moves(&mut cluster, &cells);
    replicas::repair(&mut cluster, &mut cells);
    leases::evacuate(&mut cluster);
    bounds::split(&mut cluster, &cells);
    bounds::gather(&mut cluster, &cells);
    replicas::follow_anchors(&mut cluster, &cells);
    replicas::spread(&mut cluster, &mut cells);
    balance::seek_larger_nodes(&mut cluster, &cells);
    balance::cells(&mut cluster, &cells);
    balance::guests(&mut cluster, &mut cells);
    leases::balance(&mut cluster, &cells);
    bounds::merge(&mut cluster, &cells);

    cluster.into_changes()
}
