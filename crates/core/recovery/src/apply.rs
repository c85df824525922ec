//! Carries out one store's part of a plan.

use tally_ledger::actions;
use tally_node::{ClusterId, Config, relabel};
use tally_range::{RangeState, Replayed};
use tally_storage::{Change, Changes, Engine, Log, Result, Write};
use tally_types::{Descriptor, Head, NodeId, RangeId, Row, Span, Version};

use crate::{Inspection, Plan, PlannedRange, orphan};

/// How [`apply`] has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Applied {
    /// The store is of the new cluster.
    Done,
    /// The store is not as it was when it was inspected. Nothing was written.
    Changed,
}

/// Gives a store to the plan's cluster. If this is interrupted, it must be called again before a node
/// starts on the store. It must not be called once one has.
pub fn apply(plan: &Plan, config: &Config, log: &dyn Log, engine: &dyn Engine) -> Result<Applied> {
    let mut writes = Vec::new();
    let store = Inspection::replaying(config, log, engine, &mut |write| writes.push(write))?;
    if store.founded == Some(ClusterId::of(&plan.cluster)) && store.runs == 0 {
        // The engine has the batch, and the log may have yet to be emptied.
        writes.clear();
    } else if plan.is_for(&store) {
        for replica in orphan::extend(store.replicas, &plan.orphans, &mut |it| writes.push(it))? {
            writes.extend(convert(plan, store.node, replica));
        }
        writes.extend(found_directory(plan, store.node));
    } else {
        return Ok(Applied::Changed);
    }
    relabel(&plan.cluster, writes, log, engine).map(|()| Applied::Done)
}

/// What becomes of one replica.
fn convert(plan: &Plan, node: NodeId, mut replica: Replayed) -> Vec<Write> {
    let state = &mut replica.state;
    let (id, span) = (state.descriptor.id, state.descriptor.span.clone());
    if id == RangeId::DIRECTORY {
        let actions = actions::cluster_span();
        let cleared = match plan.directory_holders.contains(&node) {
            true => vec![
                Span { start: span.start, end: actions.start },
                Span { start: actions.end, end: span.end },
            ],
            false => vec![span],
        };
        return cleared.into_iter().map(Write::Clear).chain([Write::State(id, None)]).collect();
    }
    state.archive.inherit(&plan.parent, &span);
    let first = plan.ranges.partition_point(|range| range.span.end <= span.start);
    let overlapping = plan.ranges[first..].iter().take_while(|it| it.span.start < span.end);
    let is_taken = |it: &&PlannedRange| it.source.0 == id && it.holders.contains(&node);
    let mut taken = overlapping.filter(is_taken).peekable();
    if taken.peek().is_none() {
        // It stays until a snapshot replaces it, in case the chosen replicas are lost before then.
        return vec![replica.outdated().save()];
    }
    let (mut writes, mut start) = (vec![Write::State(id, None)], span.start);
    let unless_empty = |span: Span| (span.start < span.end).then_some(Write::Clear(span));
    for range in taken {
        writes.extend(unless_empty(Span { start, end: range.span.start.clone() }));
        let mut part = state.clone();
        let loss = if range.is_estimated { Descriptor::ESTIMATED_LOSS } else { range.lost_after };
        part.adopt(&plan.adoption, (range.id, range.span.clone()), &range.voters, loss);
        if let Some(lost_after) = range.lost_after.map(|it| it.min(range.intact_through)) {
            part.archive.note_loss(&plan.parent, lost_after, &plan.inheritance);
        }
        writes.push(part.save());
        start = range.span.end.clone();
    }
    writes.extend(unless_empty(Span { start, end: span.end }));
    writes
}

/// The old directory may have gone back in time, with its routes, its grants and its tokens. The new one
/// has none, and learns of the nodes and ranges from their reports. It keeps only its rows of the action log,
/// and is told which nodes are decommissioned.
fn found_directory(plan: &Plan, node: NodeId) -> Vec<Write> {
    if !plan.directory_holders.contains(&node) {
        return Vec::new();
    }
    let [mut state, _] = RangeState::founding(&plan.directory);
    let span = state.descriptor.span.clone();
    state.adopt(&plan.adoption, (RangeId::DIRECTORY, span), &plan.directory, None);
    let rows = plan.decommissioned.iter().map(|node| {
        let (key, value) = tally_directory::row_of_decommissioned(*node);
        let head = Head { written: state.high, row: Some(Row::new(value, 0, 0)) };
        Write::Changes(Changes::encode([Change::Version(key, Version::new(head, 0, None))]))
    });
    rows.chain([state.save()]).collect()
}
