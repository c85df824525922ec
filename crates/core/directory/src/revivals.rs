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
//! | Ranges that serve, and hold all its keys | Is *abandoned*: every node drops its replica |
//! | Any other replica, or a merge that the range table remembers | Stays closed |
//!
//! A range that serves again takes a generation above all that were lost, so every cache believes it.
//! That rises with time too, so no replica from an earlier try at the same recovery can replace it.
//!
//! Nodes that the directory has forgotten cannot be asked, so `joins.rs` gives them no majority of any
//! range. An operator can defeat that, by going on from a disk that was declared gone. So every node also
//! lists its replicas when it starts, and a range that [is superseded](superseding) closes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tally_types::{
    Descriptor, Duty, NodeId, Position, RangeId, Resumption, RollCall, Route, Uptime,
};

use crate::{
    node_table::{Node, NodeTable, REPORT_TTL},
    range_table::{RangeEntry, RangeTable},
};

const WAY_OUT: &str =
    "Restore a backup into a new cluster: see \"A lost majority\" in the runbook.";

/// The revived ranges that have lately been reported.
#[derive(Debug, Default)]
pub struct Revivals {
    /// By the term of the leader that reported each. Two branches of one range can both be waiting.
    waiting: BTreeMap<(RangeId, u64), Revival>,
    /// Those that were found needless, each with the number of the roll call that showed it.
    abandoned: BTreeMap<(RangeId, u64), (Arc<Descriptor>, u64)>,
}

#[derive(Debug)]
pub struct Revival {
    /// The number of a roll call that began after its leader's first report, and when it began.
    roll_call: (u64, Uptime),
    heard: Uptime,
    /// When it was first found fit to serve.
    cleared: Option<Uptime>,
    /// The last reason that was logged.
    logged: Option<String>,
}

impl Revivals {
    pub fn are_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Takes a leader's report of its revived range. The first begins a roll call.
    pub fn hear(&mut self, now: Uptime, route: &Route, roll_call: &mut RollCall) -> &mut Revival {
        let revival = self.waiting.entry((route.descriptor.id, route.term)).or_insert_with(|| {
            roll_call.number += 1;
            Revival { roll_call: (roll_call.number, now), heard: now, cleared: None, logged: None }
        });
        revival.heard = now;
        revival
    }

    /// Gives up the branch of a range that has been heard of, if it was revived for nothing.
    pub fn abandon(&mut self, now: Uptime, route: &Route, ranges: &RangeTable) -> bool {
        let (range, key) = (&route.descriptor, (route.descriptor.id, route.term));
        let Some(roll_call) = self.waiting.get(&key).map(|it| it.roll_call.0) else { return false };
        let is_needless = is_needless(now, range, roll_call, ranges);
        if is_needless && self.abandoned.insert(key, (range.clone(), roll_call)).is_none() {
            let range = range.id;
            tracing::warn!(%range, "dropping replicas that went back in time, as newer ones serve");
        }
        is_needless
    }

    /// The ranges that nodes must drop, each with a term of its branch. The order holds only while the
    /// newer ranges serve, since a later revival can give its branch the same number.
    pub fn abandoned(
        &self,
        now: Uptime,
        ranges: &RangeTable,
    ) -> impl Iterator<Item = (&Descriptor, u64)> {
        self.abandoned.iter().filter_map(move |((_, term), (range, roll_call))| {
            is_needless(now, range, *roll_call, ranges).then_some((&**range, *term))
        })
    }

    /// What to tell the operator if disks have been lost, and some keys have no range with a leader,
    /// although most of their voters are up.
    pub fn leaderless(
        &self,
        now: Uptime,
        nodes: &NodeTable,
        ranges: &RangeTable,
    ) -> Option<String> {
        let up = || nodes.iter().filter(|(_, node)| node.health(now).is_some());
        if !up().any(|(_, node)| node.is_recovering) {
            return None;
        }
        let is_up = |id: &NodeId| up().any(|(other, _)| other == *id);
        let mut entries = ranges.iter().peekable();
        let (name, start) = loop {
            let entry = entries.next()?;
            let Descriptor { id, span, voters, .. } = &**entry.descriptor();
            if now - entry.split_at <= 2 * REPORT_TTL {
                // Its other half may have yet to report.
                continue;
            }
            let is_led = self.waiting.keys().any(|(waiting, _)| waiting == id)
                || entry.heard.is_some_and(|at| now - at <= 2 * REPORT_TTL)
                || up().any(|(_, node)| node.health(now).unwrap().stuck_merge == Some(*id));
            if !is_led && 2 * voters.iter().filter(|id| is_up(id)).count() > voters.len() {
                break (format!("Range {id}"), &span.start);
            }
            let next = entries.peek().map(|next| next.descriptor().span.start.clone());
            if span.end < next.unwrap_or_else(Position::last) {
                break (format!("The range after range {id}"), &span.end);
            }
        };
        let holds = |node: &Node| node.strays.iter().any(|stray| stray.span.contains(start));
        let mut holders = up().filter(|(_, node)| holds(node));
        Some(match holders.find(|(_, node)| node.is_recovering) {
            Some((id, _)) => format!(
                "{name} has no leader, and node {id} has its replica on a new or restored disk. \
                 Start any node that is down. If most of the range's disks are gone, restore a \
                 backup, or accept the loss with `--trust-disk` on such nodes: see \"A lost \
                 majority\" in the runbook."
            ),
            None => format!(
                "{name} has no leader, and no node that lost its disk has been sent a copy of it. \
                 Start any node that is down, and wait a minute. If that does not help, too few of \
                 its replicas are left. {WAY_OUT}"
            ),
        })
    }

    /// Whether a range that is fit to serve may be told so now. The directory's own lets the others
    /// ask first, since it ends this directory leader, and its roll call would have to be repeated.
    pub fn is_turn_of(&mut self, now: Uptime, route: &Route) -> bool {
        let id = route.descriptor.id;
        let Some(revival) = self.waiting.get_mut(&(id, route.term)) else { return false };
        let cleared = *revival.cleared.get_or_insert(now);
        let has_asked = |other: &Revival| other.heard >= cleared || other.cleared.is_some();
        id != RangeId::DIRECTORY || self.waiting.values().all(has_asked)
    }

    pub fn expire(&mut self, now: Uptime) {
        self.waiting.retain(|_, revival| now - revival.heard <= REPORT_TTL);
    }
}

impl Revival {
    /// The range's leave to serve, or what to tell the operator. The nodes come with those that are
    /// [gone](crate::joins::Joins::gone).
    pub fn judge(
        &mut self,
        now: Uptime,
        range: &Arc<Descriptor>,
        nodes: (&NodeTable, &BTreeSet<NodeId>),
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
        (nodes, gone): (&NodeTable, &BTreeSet<NodeId>),
        ranges: &RangeTable,
    ) -> Result<Resumption, String> {
        // Two histories of one range can each have reached the same generation.
        let is_newer = |other: &Arc<Descriptor>| {
            other.generation >= range.generation
                && other.span.overlaps(&range.span)
                && other != range
        };
        let newer = || ranges.overlapping(&range.span).filter(|it| is_newer(it.descriptor()));
        let serving: Vec<_> =
            newer().filter(|entry| is_serving(now, entry, self.roll_call.0)).collect();
        let neighbour = first_of_rest(range, &serving);
        let neighbour = neighbour.filter(|first| first.span.start > range.span.start).cloned();
        let end = neighbour.as_ref().map_or(&range.span.end, |it| &it.span.start);
        let missed_merge = |id| format!("has missed a merge, which made range {id}. {WAY_OUT}");
        // No answer to the roll call could change this.
        if let Some(first) = newer().next().map(RangeEntry::descriptor)
            && first.revivals() == range.revivals()
            && first.span.start <= range.span.start
            && (first.span.start < range.span.start || first.span.end > range.span.end)
        {
            return Err(missed_merge(first.id));
        }

        for (id, node) in nodes.iter() {
            // Even a member of the range may be serving a newer one, with nodes that are forgotten.
            let is_dispensable = node.duty == Duty::Decommission && gone.contains(&id);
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
            // A newer replica of the directory holds little but hints, and matters only if it can lead.
            let is_in_the_way = |it: &&Arc<Descriptor>| {
                is_newer(it)
                    && it.span.start < *end
                    && (it.id != RangeId::DIRECTORY
                        || 2 * holders(it, nodes, &is_newer).count() > it.voters.len())
            };
            if let Some(other) = replicas.iter().find(is_in_the_way) {
                if other.id == RangeId::DIRECTORY {
                    let holders = holders(other, nodes, &is_newer).map(|id| id.to_string());
                    return Err(format!(
                        "most voters of a newer directory have their replicas. Start any node that \
                         is down, and wait a minute. If it still has no leader, and their disks are \
                         the ones that they stopped with, restart nodes {} with `--trust-disk`. \
                         Otherwise: {WAY_OUT}",
                        Vec::from_iter(holders).join(", ")
                    ));
                }
                let other = other.id;
                return Err(format!("node {id} has a newer replica, of range {other}. {WAY_OUT}"));
            }
        }
        for entry in newer().filter(|entry| entry.descriptor().span.start < *end) {
            let Descriptor { id, span, .. } = &**entry.descriptor();
            if span.start < range.span.start || span.end > range.span.end {
                return Err(missed_merge(*id));
            }
            if is_serving(now, entry, self.roll_call.0) {
                return Err(format!("a newer range {id} serves some of its keys. {WAY_OUT}"));
            }
        }
        let known = ranges.overlapping(&range.span).map(RangeEntry::descriptor);
        let generations = known.map(|other| other.generation_after_revival());
        let generation = generations.fold(range.generation_after_revival(), u64::max);
        Ok(Resumption { range: range.clone(), generation, neighbour })
    }
}

/// Whether a leaseholder has lately reported the range, and has answered this roll call.
fn is_serving(now: Uptime, entry: &RangeEntry, roll_call: u64) -> bool {
    entry.roll_call >= roll_call && entry.reported.is_some_and(|at| now - at <= REPORT_TTL)
}

/// Whether a range was revived for nothing, since newer ranges that never went back serve all of its keys.
fn is_needless(now: Uptime, range: &Descriptor, roll_call: u64, ranges: &RangeTable) -> bool {
    let is_successor = |entry: &&RangeEntry| {
        let other = entry.descriptor();
        other.generation > range.generation
            && other.revivals() == range.revivals()
            && is_serving(now, entry, roll_call)
    };
    let serving: Vec<_> = ranges.overlapping(&range.span).filter(is_successor).collect();
    first_of_rest(range, &serving).is_some_and(|first| first.span.start <= range.span.start)
}

/// The voters of `range` that have a newer replica, on a disk that has lost nothing.
fn holders(
    range: &Descriptor,
    nodes: &NodeTable,
    is_newer: &impl Fn(&Arc<Descriptor>) -> bool,
) -> impl Iterator<Item = NodeId> {
    let has_it = move |node: &Node| {
        !node.is_recovering && node.replicas.iter().any(|(_, all)| all.iter().any(is_newer))
    };
    range.voters.iter().copied().filter(move |id| nodes.get(*id).is_some_and(has_it))
}

/// The first of the `serving` ranges, if they hold all of `range` from where that one starts.
fn first_of_rest<'a>(
    range: &Descriptor,
    serving: &[&'a RangeEntry],
) -> Option<&'a Arc<Descriptor>> {
    let first = serving.first()?.descriptor();
    let mut spans = serving.iter().map(|entry| &entry.descriptor().span);
    let end = spans.try_fold(&first.span.start, |end, it| (it.start == *end).then_some(&it.end))?;
    (*end >= range.span.end).then_some(first)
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
