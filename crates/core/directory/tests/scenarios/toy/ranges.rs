//! The toy's ranges, which also check what they are asked to do.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tally_types::{
    AdoptionStage, DIRECTORY_PREFIX, Descriptor, Failure, NodeId, Position, RangeId, Reshape,
    Response, Route, Span, Uptime,
};

use super::{Node, seconds};

type Nodes = BTreeMap<NodeId, Node>;

#[derive(Clone)]
pub struct Range {
    pub route: Route,
    /// When it last got a new leader or new bounds.
    pub since: Uptime,
    /// When it last got a learner.
    learning_since: Uptime,
}

impl Range {
    pub fn descriptor(&self) -> &Descriptor {
        &self.route.descriptor
    }

    pub fn leader(&self) -> NodeId {
        self.route.leader.unwrap()
    }

    pub fn add_learner(&mut self, now: Uptime, node: NodeId) {
        self.edit().learners = vec![node];
        self.learning_since = now;
    }

    fn edit(&mut self) -> &mut Descriptor {
        let descriptor = Arc::make_mut(&mut self.route.descriptor);
        descriptor.generation += 1;
        descriptor
    }

    fn elect(&mut self, now: Uptime, leader: NodeId) {
        (self.route.term, self.route.leader, self.since) = (self.route.term + 1, Some(leader), now);
    }

    /// Gives the lease to some voter that is up and fit, if it is not with one.
    fn find_leader(&mut self, now: Uptime, nodes: &Nodes) {
        let Descriptor { id, voters, .. } = self.descriptor();
        let good: Vec<_> = voters.iter().filter(|id| nodes[id].up && nodes[id].fit).collect();
        if !good.is_empty() && !good.contains(&&self.leader()) {
            let leader = *good[id.0 as usize % good.len()];
            self.elect(now, leader);
        }
    }
}

#[derive(Default)]
pub struct Ranges {
    by_start: BTreeMap<Position, Range>,
    by_leader: BTreeMap<NodeId, BTreeSet<Position>>,
    changed_leaders: BTreeSet<NodeId>,
    used_ids: BTreeSet<RangeId>,
}

impl Ranges {
    pub fn found(voters: Vec<NodeId>) -> Self {
        let mut ranges = Self::default();
        let border = Span::of_prefix(DIRECTORY_PREFIX).end;
        ranges.create(RangeId::DIRECTORY, Position::first(), border.clone(), voters.clone());
        ranges.create(RangeId::FIRST_DATA, border, Position::last(), voters);
        ranges
    }

    /// Makes a range, or remakes the one that starts there. Its first voter leads it.
    pub fn create(&mut self, id: RangeId, start: Position, end: Position, mut voters: Vec<NodeId>) {
        let (span, leader) = (Span { start, end }, Some(voters[0]));
        let (outgoing, learners, pinned) = Default::default();
        voters.sort();
        let descriptor = Descriptor {
            id,
            generation: 1,
            span,
            voters,
            outgoing,
            learners,
            pinned,
            retired: RangeId::FIRST_DATA,
            standing: AdoptionStage::Adopted,
            gaps: Vec::new(),
            lost_after: None,
        };
        let route = Route { descriptor: descriptor.into(), term: 1, leader };
        self.used_ids.insert(id);
        self.put(Range { route, since: Uptime::ZERO, learning_since: Uptime::ZERO });
    }

    pub fn iter(&self) -> impl Iterator<Item = &Range> {
        self.by_start.values()
    }

    pub fn find(&self, position: &Position) -> &Range {
        self.by_start.range(..=position).next_back().unwrap().1
    }

    pub fn led_by(&self, node: NodeId) -> impl Iterator<Item = &Range> {
        self.by_leader.get(&node).into_iter().flatten().map(|start| &self.by_start[start])
    }

    pub fn take_changed_leaders(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.changed_leaders)
    }

    pub fn put(&mut self, range: Range) {
        let start = range.descriptor().span.start.clone();
        self.remove(&start);
        self.changed_leaders.insert(range.leader());
        self.by_leader.entry(range.leader()).or_default().insert(start.clone());
        self.by_start.insert(start, range);
    }

    /// Elects leaders, and drops forgotten learners.
    pub fn look_after_themselves(&mut self, now: Uptime, nodes: &Nodes) {
        let is_forgotten = |range: &Range| {
            !range.descriptor().learners.is_empty() && now >= range.learning_since + seconds(30)
        };
        let is_astray = |range: &Range| !(nodes[&range.leader()].up && nodes[&range.leader()].fit);
        let needy = self.iter().filter(|range| is_astray(range) || is_forgotten(range));
        for mut range in needy.cloned().collect::<Vec<_>>() {
            range.find_leader(now, nodes);
            if is_forgotten(&range) {
                range.edit().learners.clear();
            }
            self.put(range);
        }
    }

    /// `None` if the change is half done.
    pub fn reshape(
        &mut self,
        now: Uptime,
        position: &Position,
        change: &Reshape,
        nodes: &Nodes,
    ) -> Result<Option<Response>, Failure> {
        let mut range = self.find(position).clone();
        let old = range.route.descriptor.clone();
        let mut right = None;
        match *change {
            _ if !nodes[&range.leader()].up => return Err(Failure::Unavailable),
            Reshape::Merge { range: id, .. }
            | Reshape::Move { range: id, .. }
            | Reshape::Grow { range: id, .. }
            | Reshape::Lease { range: id, .. }
                if id != old.id =>
            {
                return Err(Failure::Invalid("no such range".into()));
            }
            Reshape::Split { pinned, .. } if old.span.start == *position => {
                range.edit().pinned |= pinned;
            }
            Reshape::Split { id, pinned } => {
                assert!(old.id != RangeId::DIRECTORY && self.used_ids.insert(id));
                range.since = now;
                let new = right.insert(range.clone()).edit();
                (new.id, new.pinned, new.span.start) = (id, pinned, position.clone());
                range.edit().span.end = position.clone();
            }
            Reshape::Merge { ordered, .. } => {
                assert!(ordered || !old.pinned);
                self.remove(position);
                range = self.find(position).clone();
                range.since = now;
                let left = range.edit();
                assert_ne!(left.id, RangeId::DIRECTORY);
                left.generation = left.generation.max(old.generation + 1);
                left.span.end = old.span.end.clone();
            }
            Reshape::Absorb(_) | Reshape::Refuse(_) | Reshape::Confirm => {
                panic!("only a merging range asks for that")
            }
            Reshape::Move { to: Some(to), .. } if !old.members().any(|node| node == to) => {
                range.add_learner(now, to);
                self.put(range);
                return Ok(None);
            }
            Reshape::Move { to: Some(to), .. } if !nodes[&to].up => {
                return Err(Failure::OutcomeUnknown);
            }
            Reshape::Move { from, to, .. } => {
                let new = range.edit();
                new.learners.clear();
                new.voters.retain(|&voter| Some(voter) != from && Some(voter) != to);
                new.voters.extend(to);
                new.voters.sort();
                assert!(new.voters.len() >= old.voters.len().min(5), "{change:?} on {old:?}");
                range.find_leader(now, nodes);
            }
            Reshape::Grow { to, .. } if to.iter().all(|it| old.voters.contains(it)) => {}
            Reshape::Grow { to, .. } if !to.iter().all(|it| old.learners.contains(it)) => {
                (range.edit().learners, range.learning_since) = (to.into(), now);
                self.put(range);
                return Ok(None);
            }
            Reshape::Grow { to, .. } if !to.iter().all(|it| nodes[it].up) => {
                return Err(Failure::OutcomeUnknown);
            }
            Reshape::Grow { to, .. } => {
                let new = range.edit();
                new.learners.clear();
                new.voters.extend(to);
                new.voters.sort();
                assert_eq!(new.voters.len(), 5, "{change:?} on {old:?}");
            }
            Reshape::Lease { to, .. } if nodes[&to].up && nodes[&to].fit => {
                assert!(old.voters.contains(&to));
                range.elect(now, to);
            }
            Reshape::Lease { .. } => return Err(Failure::Unavailable),
        }
        let changed: Vec<_> = [range].into_iter().chain(right).collect();
        let routes = changed.iter().map(|range| range.route.clone()).collect();
        changed.into_iter().for_each(|range| self.put(range));
        Ok(Some(Response::Routes(routes)))
    }

    fn remove(&mut self, start: &Position) {
        if let Some(old) = self.by_start.remove(start) {
            self.by_leader.entry(old.leader()).or_default().remove(start);
        }
    }
}
