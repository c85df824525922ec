//! The cache of routes.

use tally_types::{Map, NodeId, Position, RangeId, Route, Timestamp, count_through, rank};

/// Routes that do not overlap, each the newest that was heard of. There may be gaps.
#[derive(Clone, Debug, Default)]
pub struct Routes {
    /// In key order.
    routes: Vec<Route>,
    /// The first bytes of each route's start, so that a search rarely follows a pointer.
    prefixes: Vec<u128>,
    /// The same for each route's end.
    end_prefixes: Vec<u128>,
    starts: Map<RangeId, Position>,
}

impl Routes {
    /// An empty cache.
    pub fn new() -> Self {
        Self::default()
    }

    /// Takes whatever is news in `route`, and says whether anything was: a newer generation than
    /// every route that it overlaps, which it evicts; a newer term; or a leader where none was known.
    pub fn learn(&mut self, route: Route) -> bool {
        let (id, span) = (route.descriptor.id, &route.descriptor.span);
        if span.start >= span.end {
            return false;
        }
        let first = self.first_after(&span.start);
        let overlaps = |old: &&Route| old.descriptor.span.start < span.end;
        let end = first + self.routes[first..].iter().take_while(overlaps).count();
        let overlapped = &mut self.routes[first..end];
        let newest =
            overlapped.iter().all(|old| old.descriptor.generation < route.descriptor.generation);
        let same = overlapped.iter_mut().find(|old| old.descriptor.id == id);
        if !newest {
            return same.is_some_and(|old| take_leader(old, &route));
        }

        let mut route = route;
        if let Some(old) = same {
            take_leader(&mut route, old);
        }
        let start = route.descriptor.span.start.clone();
        self.prefixes.splice(first..end, [start.key.rank()]);
        self.end_prefixes.splice(first..end, [route.descriptor.span.end.key.rank()]);
        for old in self.routes.splice(first..end, [route]) {
            self.starts.remove(&old.descriptor.id);
        }
        self.starts.insert(id, start);
        true
    }

    /// Learns each of `routes`. Those that fill one gap in order go in together, or filling a cache
    /// would take time in the square of its size.
    pub fn learn_all(&mut self, mut routes: &[Route]) -> bool {
        let mut news = false;
        while let [route, rest @ ..] = routes {
            let state = self.first_after(&route.descriptor.span.start);
            let next = self.routes.get(state).map(|next| &next.descriptor.span.start);
            let mut reached = &route.descriptor.span.start;
            let fitting = routes.iter().map(|route| &route.descriptor.span).take_while(|span| {
                let follows = *std::mem::replace(&mut reached, &span.end) <= span.start;
                follows && span.start < span.end && next.is_none_or(|next| span.end <= *next)
            });
            let (run, after) = routes.split_at(fitting.count());
            let starts = run.iter().map(|it| (it.descriptor.id, it.descriptor.span.start.clone()));
            self.prefixes.splice(state..state, starts.clone().map(|(_, start)| start.key.rank()));
            let ends = run.iter().map(|it| it.descriptor.span.end.key.rank());
            self.end_prefixes.splice(state..state, ends);
            self.routes.splice(state..state, run.iter().cloned());
            self.starts.extend(starts);
            news |= !run.is_empty() || self.learn(route.clone());
            routes = if run.is_empty() { rest } else { after };
        }
        news
    }

    /// The index of the first route that ends after a position.
    fn first_after(&self, position: &Position) -> usize {
        let rank = self.rank(&position.key, position.at);
        let reaches = |floor: &Route| floor.descriptor.span.end > *position;
        rank - usize::from(self.routes[..rank].last().is_some_and(reaches))
    }

    /// Believes a node that has just answered as a range's leaseholder, whatever the terms say. A
    /// replica that is cut off can show a term that the rest of its range never reaches.
    pub(crate) fn confirm_leader(&mut self, id: RangeId, leader: NodeId) {
        if let Some(index) = self.index_of(id) {
            self.routes[index].leader = Some(leader);
        }
    }

    /// How many routes start at or before a position.
    #[inline]
    fn rank(&self, key: &[u8], at: Timestamp) -> usize {
        count_through(&self.routes, &self.prefixes, |route| &route.descriptor.span.start, key, at)
    }

    /// The last route that starts at or before a position, whether or not it reaches that far.
    pub(crate) fn floor(&self, key: &[u8], at: Timestamp) -> Option<&Route> {
        self.routes[..self.rank(key, at)].last()
    }

    /// The route that holds `key` at the timestamp `at`.
    #[inline]
    pub fn find(&self, key: &[u8], at: Timestamp) -> Option<&Route> {
        let index = self.rank(key, at).checked_sub(1)?;
        let route = &self.routes[index];
        let is_inside = rank(key) < self.end_prefixes[index]
            || route.descriptor.span.end.cmp_to(key, at).is_gt();
        is_inside.then_some(route)
    }

    fn index_of(&self, id: RangeId) -> Option<usize> {
        let start = self.starts.get(&id)?;
        let index = self.rank(&start.key, start.at).checked_sub(1)?;
        (self.routes[index].descriptor.id == id).then_some(index)
    }

    /// The route of a range.
    pub fn get(&self, id: RangeId) -> Option<&Route> {
        self.index_of(id).map(|index| &self.routes[index])
    }

    /// Every route, in key order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Route> {
        self.routes.iter()
    }

    /// The route that holds a position, with those around it. Pages begin at multiples of `size`,
    /// so that a cache which is filled from them has no scraps left to ask for.
    pub fn page(&self, key: &[u8], at: Timestamp, size: usize) -> &[Route] {
        if self.find(key, at).is_none() {
            return &[];
        }
        let first = (self.rank(key, at) - 1) / size * size;
        &self.routes[first..self.routes.len().min(first + size)]
    }

    /// Where the first gap at or after a position begins.
    pub fn known_from<'a>(&'a self, position: &'a Position) -> &'a Position {
        let mut reached = position;
        for span in self.routes[self.first_after(position)..].iter().map(|it| &it.descriptor.span) {
            if span.start > *reached {
                break;
            }
            reached = &span.end;
        }
        reached
    }

    /// How many routes there are.
    pub fn len(&self) -> usize {
        self.routes.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.routes.is_empty()
    }
}

/// Gives `route` the leader of `other`, a route of the same range, if `other` knows better.
fn take_leader(route: &mut Route, other: &Route) -> bool {
    let leader = other.leader.filter(|leader| route.descriptor.members().any(|n| n == *leader));
    let better = (other.term, leader.is_some()) > (route.term, route.leader.is_some());
    if better {
        (route.term, route.leader) = (other.term, leader);
    }
    better
}
