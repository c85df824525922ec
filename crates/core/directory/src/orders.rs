//! Operators' orders, from when they are given until the range table shows them carried out.
//!
//! An *order* is an operator's request to split, merge or move a range, to transfer a lease, or to
//! change a node's duty. Each names an end state. A change of duty also has an id, so that a
//! retry cannot undo the opposite order.

use std::{collections::BTreeMap, time::Duration};

use tally_types::{
    DIRECTORY_PREFIX, Duty, Failure, MERGE_LIMIT, NodeId, Order, OrderId, Position, RangeId,
    Rejection, Response, Route, Span, Uptime,
};

use crate::{
    RegionLimits,
    node_table::{Node, NodeTable},
    placement::{ChangeKind, PlannedChange, Spread},
    range_table::{RangeEntry, RangeTable},
};

/// How long an order is pursued after it was last given.
const ORDER_TIMEOUT: Duration = Duration::from_secs(15);
/// The pause between tries, if the order is not seen to be done.
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// The longest that a split waits for a new cluster's ranges to [spread](Spread).
const SPREAD_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CALLERS: usize = 16_384;

/// The open orders. Equal orders with equal ids are one order with several callers.
#[derive(Debug)]
pub struct Orders<C> {
    open: Vec<Open<C>>,
    callers: usize,
}

#[derive(Debug)]
struct Open<C> {
    order: Order,
    id: Option<OrderId>,
    callers: Vec<C>,
    /// When the order was first given.
    given: Uptime,
    deadline: Uptime,
    stage: Stage,
    /// Whether the order was ever started, and so may have had an effect.
    attempted: bool,
}

#[derive(Debug, PartialEq)]
enum Stage {
    Waiting {
        until: Uptime,
    },
    Running,
    /// The order was carried out, and now that must show in a report.
    Confirmed {
        at: Uptime,
    },
    Refused(String),
}

impl<C> Orders<C> {
    pub fn new() -> Self {
        Self { open: Vec::new(), callers: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// Takes an order, or hands its caller back if there are too many.
    pub fn give(
        &mut self,
        now: Uptime,
        caller: C,
        order: Order,
        id: Option<OrderId>,
    ) -> Result<(), C> {
        if self.callers >= MAX_CALLERS {
            return Err(caller);
        }
        self.callers += 1;
        let deadline = now + ORDER_TIMEOUT;
        if let Some(open) = self.open.iter_mut().find(|open| open.order == order && open.id == id) {
            open.callers.push(caller);
            open.deadline = deadline;
        } else {
            let stage = Stage::Waiting { until: now };
            self.open.push(Open {
                order,
                id,
                callers: vec![caller],
                given: now,
                deadline,
                stage,
                attempted: false,
            });
        }
        Ok(())
    }

    /// Refuses the orders that are invalid, and returns the changes that the others now need: at
    /// most one for each range.
    pub fn due(
        &mut self,
        now: Uptime,
        range_table: &RangeTable,
        node_table: &NodeTable,
        regions: &RegionLimits,
        spread: Spread,
    ) -> Vec<(Order, PlannedChange)> {
        let mut queues = BTreeMap::<RangeId, Vec<(&Order, ChangeKind)>>::new();
        for open in self.open.iter_mut().filter(|open| open.is_due(now)) {
            match check(now, open, range_table, node_table, regions) {
                Ok(Some(_))
                    if matches!(open.order, Order::Split(_))
                        && !spread.allows_splits(range_table.len())
                        && now - open.given < SPREAD_TIMEOUT => {}
                Ok(Some(PlannedChange { range, kind })) => {
                    queues.entry(range).or_default().push((&open.order, kind));
                }
                Ok(None) => {}
                Err(reason) => open.stage = Stage::Refused(reason),
            }
        }
        let next = |(range, mut queue): (_, Vec<(&Order, ChangeKind)>)| {
            // Splitting at the median first lets the halves work through the rest side by side.
            let mut index = 0;
            if queue.iter().all(|(order, _)| split_position(order).is_some()) {
                queue.sort_by_key(|(order, _)| split_position(order));
                index = queue.len() / 2;
            }
            let (order, kind) = queue.swap_remove(index);
            (order.clone(), PlannedChange { range, kind })
        };
        queues.into_iter().map(next).collect()
    }

    /// Returns the duties to record now. Those of one node are recorded one after another.
    pub fn due_duties(
        &mut self,
        now: Uptime,
        node_table: &NodeTable,
    ) -> Vec<(NodeId, Duty, Option<OrderId>)> {
        let mut firsts = BTreeMap::new();
        for open in &mut self.open {
            if let Order::Assign(node, duty) = open.order {
                firsts.entry(node).or_insert((duty, open));
            }
        }
        firsts.retain(|node, (_, open)| open.is_due(now) && node_table.get(*node).is_some());
        firsts.into_iter().map(|(node, (duty, open))| (node, duty, open.id.clone())).collect()
    }

    /// The nodes whose new duty is being recorded.
    pub fn running_duties(&self) -> Vec<(NodeId, Duty)> {
        let duty = |open: &Open<C>| match (&open.order, &open.stage) {
            (Order::Assign(node, duty), Stage::Running) => Some((*node, *duty)),
            _ => None,
        };
        self.open.iter().filter_map(duty).collect()
    }

    pub fn started(&mut self, order: &Order) {
        if let Some(open) = self.open.iter_mut().find(|open| open.order == *order) {
            (open.stage, open.attempted) = (Stage::Running, true);
        }
    }

    /// Takes the end of a change that only prepares for the order, which is then due again.
    pub fn stepped(&mut self, now: Uptime, order: &Order) {
        if let Some(open) = self.open.iter_mut().find(|open| open.order == *order) {
            open.stage = Stage::Waiting { until: now };
        }
    }

    pub fn finished(&mut self, now: Uptime, order: &Order, failure: Option<Failure>) {
        if let Some(open) = self.open.iter_mut().find(|open| open.order == *order) {
            open.stage = match failure {
                None => Stage::Confirmed { at: now },
                Some(Failure::Invalid(reason)) => Stage::Refused(reason),
                Some(_) => Stage::Waiting { until: now + RETRY_DELAY },
            };
        }
    }

    /// Answers the orders that are over, one way or another. Returns those that were done.
    pub fn close(
        &mut self,
        now: Uptime,
        range_table: &RangeTable,
        replies: &mut Vec<(C, Result<Response, Rejection>)>,
    ) -> Vec<Order> {
        let mut done = Vec::new();
        self.open.retain_mut(|open| {
            let Some(result) = open.result(now, range_table) else { return true };
            done.extend(result.is_ok().then(|| open.order.clone()));
            self.callers -= open.callers.len();
            let result = result.map(Response::Routes);
            replies.extend(open.callers.drain(..).map(|caller| (caller, result.clone())));
            false
        });
        done
    }

    pub fn into_callers(self) -> impl Iterator<Item = C> {
        self.open.into_iter().flat_map(|open| open.callers)
    }
}

impl<C> Open<C> {
    fn is_due(&self, now: Uptime) -> bool {
        match self.stage {
            Stage::Waiting { until } => now >= until,
            // No report has shown the change, so something undid it.
            Stage::Confirmed { at } => now >= at + crate::node_table::REPORT_TTL,
            Stage::Running | Stage::Refused(_) => false,
        }
    }

    fn result(
        &self,
        now: Uptime,
        range_table: &RangeTable,
    ) -> Option<Result<Vec<Route>, Rejection>> {
        // Only another order undoes a pin. Anything else that the range table shows may be out of
        // date.
        let is_confirmed = matches!(self.stage, Stage::Confirmed { .. });
        let shown = match &self.order {
            Order::Split(at) => range_table.find(at).filter(|entry| is_pinned_at(entry, at)),
            Order::Presplit(at) => range_table.find(at).filter(|entry| starts_at(entry, at)),
            // Only the range that absorbed it can have pushed it out of the range table.
            Order::Merge(range) if self.attempted && range_table.get(*range).is_none() => {
                return Some(Ok(Vec::new()));
            }
            Order::Merge(_) => None,
            _ if !is_confirmed => None,
            Order::Move { range, from, to } => range_table.get(*range).filter(|entry| {
                let descriptor = entry.descriptor();
                descriptor.voters.contains(to) && descriptor.members().all(|node| node != *from)
            }),
            Order::Lease { range, to } => {
                range_table.get(*range).filter(|entry| entry.status.route.leader == Some(*to))
            }
            Order::Assign(..) | Order::Finalize(_) => return Some(Ok(Vec::new())),
        };
        match (shown.filter(|entry| entry.reported.is_some()), &self.stage) {
            (Some(entry), _) => Some(Ok(vec![entry.status.route.clone()])),
            (None, Stage::Refused(reason)) => Some(Err(Rejection::Invalid(reason.clone()))),
            _ if now < self.deadline => None,
            _ if self.attempted => Some(Err(Rejection::Interrupted(Vec::new()))),
            _ => Some(Err(Rejection::Unavailable)),
        }
    }
}

fn split_position(order: &Order) -> Option<&Position> {
    match order {
        Order::Split(at) | Order::Presplit(at) => Some(at),
        _ => None,
    }
}

fn is_pinned_at(entry: &RangeEntry, at: &Position) -> bool {
    entry.descriptor().pinned && starts_at(entry, at)
}

fn starts_at(entry: &RangeEntry, at: &Position) -> bool {
    entry.descriptor().span.start == *at
}

/// The change that an order asks of a range, if there is one to make yet, or why it is invalid.
fn check<C>(
    now: Uptime,
    Open { order, given, .. }: &Open<C>,
    range_table: &RangeTable,
    node_table: &NodeTable,
    regions: &RegionLimits,
) -> Result<Option<PlannedChange>, String> {
    let voters = |range: RangeId| match range_table.get(range) {
        Some(entry) => Ok(&entry.descriptor().voters),
        None => Err(format!("range: there is no range {range}")),
    };
    let duty = |field: &str, node: NodeId| match node_table.get(node) {
        Some(known) => Ok(known.duty),
        None => Err(format!("{field}: there is no node {node}")),
    };
    match *order {
        Order::Split(ref at) => {
            if *at < Span::of_prefix(DIRECTORY_PREFIX).end || *at >= Position::last() {
                return Err("a range can start only among the keys that hold data".into());
            }
            let entry = range_table.find(at).filter(|entry| !is_pinned_at(entry, at));
            let kind = ChangeKind::Split { at: at.clone(), pinned: true };
            Ok(entry.map(|entry| PlannedChange { range: entry.descriptor().id, kind }))
        }
        Order::Presplit(ref at) => {
            // The report that shows the range shut may be still to come.
            let entry = range_table.find(at).filter(|it| it.status.is_shut && !starts_at(it, at));
            let kind = ChangeKind::Split { at: at.clone(), pinned: false };
            Ok(entry.map(|entry| PlannedChange { range: entry.descriptor().id, kind }))
        }
        Order::Move { range, from, to } => {
            let (voters, _, duty) = (voters(range)?, duty("from", from)?, duty("to", to)?);
            match (voters.contains(&from), voters.contains(&to)) {
                _ if from == to => Err(format!("to: node {to} is both source and target")),
                (true, true) => Err(format!("to: node {to} already holds range {range}")),
                (false, false) => Err(format!("from: node {from} does not hold range {range}")),
                (true, false) if duty == Duty::Decommission => {
                    Err(format!("to: node {to} is being decommissioned"))
                }
                (true, false) if node_table.get(to).is_some_and(Node::is_full) => {
                    Err(format!("to: the disk of node {to} is full"))
                }
                _ => match checked_move(voters, Some(from), to, node_table, regions) {
                    Ok(kind) => Ok(Some(PlannedChange { range, kind })),
                    Err(reason) => Err(format!("to: {reason}")),
                },
            }
        }
        Order::Lease { range, to } => match (voters(range)?, duty("to", to)?) {
            (voters, _) if voters.contains(&to) => {
                Ok(Some(PlannedChange { range, kind: ChangeKind::Lease(to) }))
            }
            _ => Err(format!("to: node {to} is not a voter of range {range}")),
        },
        Order::Merge(range) => match range_table.get(range) {
            Some(entry)
                if entry.descriptor().span.start > Span::of_prefix(DIRECTORY_PREFIX).end =>
            {
                let kind = step_to_merge(now, *given, entry, range_table, node_table, regions)?;
                Ok(kind.map(|kind| PlannedChange { range, kind }))
            }
            Some(_) => Err(format!("range: no range of data comes before range {range}")),
            None => Err(format!("range: there is no range {range}")),
        },
        Order::Assign(node, _) => duty("node", node).map(|_| None),
        Order::Finalize(_) => unreachable!("it is answered as it comes"),
    }
}

/// A move, unless it would give a region too many votes.
fn checked_move(
    voters: &[NodeId],
    from: Option<NodeId>,
    to: NodeId,
    node_table: &NodeTable,
    regions: &RegionLimits,
) -> Result<ChangeKind, String> {
    let zone = |node: NodeId| node_table.zone_of(node);
    let changes_zones = !voters.contains(&to) && from.map(zone) != Some(zone(to));
    if changes_zones {
        if let Some(objection) = regions.objection_to(zone(to)) {
            return Err(objection.into());
        }
        let zones = voters.iter().copied().map(zone);
        if let Some(region) = regions.overfilled_by(zones, from.map(zone), zone(to)) {
            let region = regions.describe(region);
            return Err(format!("node {to} would give {region} too many of the range's votes"));
        }
    }
    Ok(ChangeKind::Move { from, to: Some(to) })
}

/// The next change for a range that is to merge. Like placement's merges, it first moves to the nodes
/// of its left neighbour. It does without those that cannot take it, if they are a minority.
fn step_to_merge(
    now: Uptime,
    given: Uptime,
    right: &RangeEntry,
    range_table: &RangeTable,
    node_table: &NodeTable,
    regions: &RegionLimits,
) -> Result<Option<ChangeKind>, String> {
    let Some(left) = range_table.ending_at(&right.descriptor().span.start) else { return Ok(None) };
    let [own, others] = [right, left].map(|entry| &entry.descriptor().voters);
    let zone = |node: NodeId| node_table.zone_of(node);
    let region = |node: NodeId| regions.of(zone(node));
    let sources = own.iter().copied().filter(|node| !others.contains(node));
    let source_for = |to| {
        sources.clone().min_by_key(|&from| (zone(from) != zone(to), region(from) != region(to)))
    };
    let missing = others.iter().copied().filter(|node| !own.contains(node));
    let targets = missing.clone().filter(|to| node_table.takes_replicas(now, *to));
    let Some(to) = targets.min_by_key(|&to| source_for(to).map(zone) != Some(zone(to))) else {
        return Ok((2 * missing.count() < others.len()).then_some(ChangeKind::Merge));
    };
    // A node that has just died looks well until its report expires.
    let has_reported = node_table.get(to).is_some_and(|it| it.worked_at > Some(given));
    match &right.status.size {
        Some(size) if size.bytes > MERGE_LIMIT => Err("the range is too large to merge".into()),
        Some(_) if has_reported => {
            checked_move(own, source_for(to), to, node_table, regions).map(Some)
        }
        _ => Ok(None),
    }
}
