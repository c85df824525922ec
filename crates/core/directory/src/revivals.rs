//! Decides whether a *revived* range may serve: one that an operator has made go on from the
//! survivors of a lost majority, and that may have forgotten splits, merges and moves.
//!
//! The range table alone cannot say. It may list ranges whose every replica is gone, and it may have
//! gone back in time itself. So the directory leader begins a roll call, and every node answers with
//! all its replicas.
//!
//! | Newer than the revived range, and overlapping it | The revived range |
//! |---|---|
//! | No replica | Serves all its keys |
//! | Ranges that serve, and hold all its keys from some position on | Gives those keys up, and serves the rest |
//! | Any other replica, or a merge that the range table remembers | Stays closed |
//!
//! A range that serves again takes a generation above all that were lost, so every cache believes it.
//!
//! Nodes that the directory has forgotten, and that are down, cannot be asked. So every node lists its
//! replicas when it starts, and a range that [is superseded](superseding) closes. Left out: it serves
//! for as long as its nodes cannot reach this directory.

use std::{collections::BTreeMap, sync::Arc};

use tally_types::{Descriptor, Duty, RangeId, Resumption, RollCall, Route, Uptime};

use crate::{
    node_table::{NodeTable, REPORT_TTL},
    range_table::{RangeEntry, RangeTable},
};

const WAY_OUT: &str =
    "Restore a backup into a new cluster: see \"A lost majority\" in the runbook.";

/// The revived ranges that have lately been reported.
#[derive(Debug, Default)]
pub struct Revivals(BTreeMap<RangeId, Revival>);

#[derive(Debug)]
pub struct Revival {
    /// The term of the leader that reported the range.
    term: u64,
    /// The number of a roll call that began after that leader's first report, and when it began.
    roll_call: (u64, Uptime),
    heard: Uptime,
    /// The last reason that was logged.
    logged: Option<String>,
}

impl Revivals {
    pub fn are_waiting(&self) -> bool {
        !self.0.is_empty()
    }

    /// Takes a leader's report of its revived range. The first begins a roll call.
    pub fn hear(&mut self, now: Uptime, route: &Route, roll_call: &mut RollCall) -> &mut Revival {
        let (id, term) = (route.descriptor.id, route.term);
        if self.0.get(&id).is_some_and(|known| known.term != term) {
            self.0.remove(&id);
        }
        let revival = self.0.entry(id).or_insert_with(|| {
            roll_call.number += 1;
            Revival { term, roll_call: (roll_call.number, now), heard: now, logged: None }
        });
        revival.heard = now;
        revival
    }

    pub fn expire(&mut self, now: Uptime) {
        self.0.retain(|_, revival| now - revival.heard <= REPORT_TTL);
    }
}

impl Revival {
    /// The range's leave to serve, or what to tell the operator.
    pub fn judge(
        &mut self,
        now: Uptime,
        range: &Arc<Descriptor>,
        nodes: &NodeTable,
        ranges: &RangeTable,
    ) -> Result<Resumption, String> {
        self.resumption(now, range, nodes, ranges).map_err(|obstacle| {
            let id = range.id;
            let reason = format!("Range {id} may have gone back in time, and {obstacle}");
            if now - self.roll_call.1 > REPORT_TTL && self.logged.as_ref() != Some(&reason) {
                tracing::warn!("{}", self.logged.insert(reason.clone()));
            }
            reason
        })
    }

    fn resumption(
        &self,
        now: Uptime,
        range: &Arc<Descriptor>,
        nodes: &NodeTable,
        ranges: &RangeTable,
    ) -> Result<Resumption, String> {
        // Two histories of one range can each have reached the same generation.
        let is_newer = |other: &Arc<Descriptor>| {
            other.generation >= range.generation
                && other.span.overlaps(&range.span)
                && other != range
        };
        let newer = || ranges.overlapping(&range.span).filter(|it| is_newer(it.descriptor()));
        let serving: Vec<_> = newer().filter(|entry| self.is_serving(now, entry)).collect();
        let neighbour = heir(range, &serving).cloned();
        let end = neighbour.as_ref().map_or(&range.span.end, |it| &it.span.start);

        for (id, node) in nodes.iter() {
            // The range has been made to do without its own members that are down.
            let is_dispensable =
                node.duty == Duty::Decommission || range.members().any(|member| member == id);
            let replicas = match (node.health(now), &node.replicas) {
                (Some(_), Some((answered, all))) if *answered >= self.roll_call.0 => all,
                (None, _) if is_dispensable && now - self.roll_call.1 > REPORT_TTL => continue,
                _ => {
                    return Err(format!(
                        "node {id} has not said which replicas it has. Start that node, or \
                         decommission it if its disk is gone for good."
                    ));
                }
            };
            // The directory's range serves already. A newer replica of it that reports here has
            // no majority, and holds little but hints.
            let is_in_the_way = |it: &&Arc<Descriptor>| {
                is_newer(it) && it.span.start < *end && it.id != RangeId::DIRECTORY
            };
            if let Some(other) = replicas.iter().find(is_in_the_way) {
                let other = other.id;
                return Err(format!("node {id} has a newer replica, of range {other}. {WAY_OUT}"));
            }
        }
        for entry in newer().filter(|entry| entry.descriptor().span.start < *end) {
            let Descriptor { id, span, .. } = &**entry.descriptor();
            if span.start < range.span.start || span.end > range.span.end {
                return Err(format!("has missed a merge, which made range {id}. {WAY_OUT}"));
            }
            if self.is_serving(now, entry) && *id != RangeId::DIRECTORY {
                return Err(format!("a newer range {id} serves some of its keys. {WAY_OUT}"));
            }
        }
        let known = ranges.overlapping(&range.span).map(RangeEntry::descriptor);
        let generations = known.map(|other| other.generation_after_revival());
        let generation = generations.fold(range.generation_after_revival(), u64::max);
        Ok(Resumption { range: range.clone(), generation, neighbour })
    }

    fn is_serving(&self, now: Uptime, entry: &RangeEntry) -> bool {
        entry.roll_call >= self.roll_call.0
            && entry.reported.is_some_and(|at| now - at <= REPORT_TTL)
    }
}

/// The first of the `serving` ranges, if it starts inside `range` and they hold all the rest of it.
fn heir<'a>(range: &Descriptor, serving: &[&'a RangeEntry]) -> Option<&'a Arc<Descriptor>> {
    let first = serving.first()?.descriptor();
    let mut spans = serving.iter().map(|entry| &entry.descriptor().span);
    let end = spans.try_fold(&first.span.start, |end, it| (it.start == *end).then_some(&it.end))?;
    (first.span.start > range.span.start && *end >= range.span.end).then_some(first)
}

/// The revived ranges that have taken back some keys of `range`. The directory's own is never closed.
pub fn superseding<'a>(
    range: &'a Descriptor,
    ranges: &'a RangeTable,
) -> impl Iterator<Item = &'a Arc<Descriptor>> {
    let others = ranges.overlapping(&range.span).map(RangeEntry::descriptor);
    others.filter(|other| other.id != RangeId::DIRECTORY && other.supersedes(range))
}

/// What to tell the operator if a leaseholder serves keys that a revived range has taken back.
pub fn clash(lease: &Route, ranges: &RangeTable) -> Option<String> {
    let range = &lease.descriptor;
    let other = superseding(range, ranges).next()?;
    Some(format!(
        "Range {} serves keys that range {} has taken back, so money can be spent twice. Keep \
         applications away. {WAY_OUT}",
        range.id, other.id
    ))
}
