//! A span frontier, as in CockroachDB's changefeeds: how far each part of a span has been read.
//!
//! Only this decides what the feed may give out. Pushes and scans may be late, repeated or from a deposed
//! node, since each counts only where it joins on to what has been read.

use std::collections::{BTreeMap, BTreeSet};

use tally_types::{NodeId, Position, Span, Timestamp};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Part {
    /// Every commit at or below this has been read.
    pub resolved: Timestamp,
    /// The node that last answered for it. That is only a hint.
    pub node: Option<NodeId>,
}

#[derive(Debug)]
pub(super) struct Frontier {
    pub span: Span,
    /// By where each begins. Each reaches to the next, and differs from it.
    parts: BTreeMap<Position, Part>,
    /// The same for each node, the furthest behind first. No set is empty.
    by_node: BTreeMap<Option<NodeId>, BTreeSet<(Timestamp, Position)>>,
}

impl Frontier {
    pub fn new(span: Span, resolved: Timestamp) -> Self {
        let start = span.start.clone();
        let mut frontier = Self { span, parts: BTreeMap::new(), by_node: BTreeMap::new() };
        frontier.insert(start, Part { resolved, node: None });
        frontier
    }

    /// How far the whole span has been read.
    pub fn resolved(&self) -> Timestamp {
        self.laggards().map(|(_, (resolved, _))| *resolved).min().expect("it has a part")
    }

    /// How far all of `span` has been read.
    pub fn resolved_in(&self, span: &Span) -> Timestamp {
        let later = self.parts.range(&span.start..&span.end).map(|(_, part)| part.resolved);
        later.fold(self.part_at(&span.start).resolved, Ord::min)
    }

    /// Each node's part that is furthest behind.
    pub fn laggards(&self) -> impl Iterator<Item = (Option<NodeId>, &(Timestamp, Position))> {
        self.by_node.iter().filter_map(|(node, parts)| Some((*node, parts.first()?)))
    }

    /// The parts of one node, or of none, the furthest behind first.
    pub fn parts_of(&self, node: Option<NodeId>) -> impl Iterator<Item = (Timestamp, Span)> {
        self.by_node.get(&node).into_iter().flatten().map(|(resolved, start)| {
            let end = self.parts.range(start..).nth(1).map_or(&self.span.end, |(next, _)| next);
            (*resolved, Span { start: start.clone(), end: end.clone() })
        })
    }

    /// The part with `position`, which must not lie before the span.
    pub fn part_at(&self, position: &Position) -> Part {
        *self.parts.range(..=position).next_back().expect("a part begins with the span").1
    }

    /// Applies `change` to all that lies in `span`.
    pub fn update(&mut self, span: &Span, change: impl Fn(&mut Part)) {
        let Some(Span { start, end }) = span.within(&self.span) else { return };
        for cut in [&start, &end] {
            if *cut < self.span.end && !self.parts.contains_key(cut) {
                self.insert(cut.clone(), self.part_at(cut));
            }
        }
        let mut previous = self.parts.range(..&start).next_back().map(|(_, part)| *part);
        for position in Vec::from_iter(self.parts.range(&start..=&end).map(|it| it.0.clone())) {
            let mut part = self.remove(&position);
            if position < end {
                change(&mut part);
            }
            if previous.replace(part) != Some(part) {
                self.insert(position, part);
            }
        }
    }

    fn insert(&mut self, start: Position, part: Part) {
        self.by_node.entry(part.node).or_default().insert((part.resolved, start.clone()));
        self.parts.insert(start, part);
    }

    fn remove(&mut self, start: &Position) -> Part {
        let (start, part) = self.parts.remove_entry(start).expect("a part begins there");
        let parts = self.by_node.get_mut(&part.node).expect("every part is listed");
        parts.remove(&(part.resolved, start));
        if parts.is_empty() {
            self.by_node.remove(&part.node);
        }
        part
    }
}
