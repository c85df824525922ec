//! Route look-ups: answering calls about positions that the node has no replica for.
//!
//! Clients far outnumber nodes, so nodes act as the directory's cache. When a client probes a node
//! for a route, the node first confirms that route with the leaseholder, and then gives the client
//! a page of the routes around it.
//!
//! A node that starts prefetches every route. So that a whole cluster can start at once, only a few
//! nodes fetch the routes from the directory, and each of the rest from its parent in a tree.

use std::time::Duration;

use tally_routing::LOOKUP_LIMIT;
use tally_txn::{Caller, Origin};
use tally_types::{
    DirectoryRequest, Member, NodeId, Position, RangeId, RangeRequest, Rejection, Request,
    Timestamp, Uptime,
};

use super::{Node, effects::RequestPurpose};

/// Routes in the answer to a probe.
const ROUTES_PER_PAGE: usize = 64;
/// How long the node tries to find a route that it lacks.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the node tries to confirm a route that it has, before it gives that route as it is.
const CONFIRM_TIMEOUT: Duration = Duration::from_millis(50);
/// With this many requests of its own under way, the node says only what it knows.
const MAX_PENDING: usize = 1 << 16;

/// How many nodes fetch their routes from each parent, and from the directory.
const FAN_OUT: usize = 16;
/// A parent that had no more routes to give is asked again this soon.
const PREFETCH_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// After this long without progress, the node asks the directory instead of its parent.
const PARENT_TIMEOUT: Duration = Duration::from_secs(2);

/// How far the node has got in fetching every route.
#[derive(Debug)]
pub(super) struct RoutePrefetch {
    /// The node has every route up to this position, and has had them since this time.
    reached: (Position, Uptime),
    /// The node to fetch from, or `None` for the directory.
    parent: Option<NodeId>,
    /// When to ask for more, unless it is asking or has them all.
    due: Option<Uptime>,
}

impl Node {
    pub(super) fn answer_without_replica(&mut self, caller: Caller, request: Request) {
        if let (Origin::Node(_), Request::Directory(request)) = (caller.origin, &request)
            && let DirectoryRequest::Lookup { from, limit } = &**request
        {
            let size = (*limit).clamp(1, LOOKUP_LIMIT) as usize;
            return self.redirect_with_routes(caller, &from.key, from.at, size);
        }
        let Request::Range(RangeRequest::Describe(position)) = request else {
            let (key, at) = request.target();
            return self.redirect_with_routes(caller, key, at, 1);
        };
        // A node that asks must find out for itself, or two nodes could wait for each other.
        if matches!(caller.origin, Origin::Client(_)) && self.router.pending() < MAX_PENDING {
            let has_route = self.router.routes().find(&position.key, position.at).is_some();
            let timeout = if has_route { CONFIRM_TIMEOUT } else { LOOKUP_TIMEOUT };
            let purpose = RequestPurpose::RouteLookup(Box::new((caller, position.clone())));
            self.send(RangeRequest::Describe(position).into(), timeout, purpose);
        } else {
            self.redirect_with_routes(caller, &position.key, position.at, ROUTES_PER_PAGE);
        }
    }

    /// Begins to fetch every route, which saves finding each one while a request waits.
    pub(super) fn start_route_prefetch(&mut self, members: &[Member]) {
        let now = self.host.uptime;
        // The directory's replicas leave look-ups to its leaseholder.
        let directory = self.router.routes().get(RangeId::DIRECTORY);
        let is_in_directory =
            |node| directory.is_some_and(|it| it.descriptor.members().any(|it| it == node));
        let tree: Vec<_> =
            members.iter().map(|it| it.id).filter(|node| !is_in_directory(*node)).collect();
        let index = tree.iter().position(|node| *node == self.host.id);
        let parent = index.and_then(|index| Some(tree[(index / FAN_OUT).checked_sub(1)?]));
        let prefetch = RoutePrefetch { reached: (Position::first(), now), parent, due: Some(now) };
        self.prefetch.get_or_insert(prefetch);
        self.fetch_routes();
    }

    /// Asks for the next page, if that is due.
    pub(super) fn fetch_routes(&mut self) {
        let (now, Some(prefetch)) = (self.host.uptime, &mut self.prefetch) else { return };
        if prefetch.due.take_if(|due| now >= *due).is_none() {
            return;
        }
        let (from, since) = prefetch.reached.clone();
        let request =
            Request::Directory(DirectoryRequest::Lookup { from, limit: LOOKUP_LIMIT }.into());
        if now - since > PARENT_TIMEOUT {
            prefetch.parent = None;
        }
        match prefetch.parent {
            Some(node) => self.router.submit_to(
                now,
                node,
                request,
                now + LOOKUP_TIMEOUT,
                RequestPurpose::RoutePrefetch,
            ),
            None => self.router.submit(
                now,
                request,
                now + LOOKUP_TIMEOUT,
                RequestPurpose::RoutePrefetch,
            ),
        }
    }

    /// Follows up a page, whose routes the router has already learned. A parent that has just
    /// started may lack some.
    pub(super) fn fetched_routes(&mut self) {
        let (now, Some(prefetch)) = (self.host.uptime, &mut self.prefetch) else { return };
        let reached = self.router.routes().known_from(&prefetch.reached.0);
        if *reached == prefetch.reached.0 {
            prefetch.due = Some(now + PREFETCH_RETRY_INTERVAL);
        } else if *reached < Position::last() {
            (prefetch.reached, prefetch.due) = ((reached.clone(), now), Some(now));
            self.fetch_routes();
        }
    }

    /// Answers a client's probe, now that the node has found out what it could.
    pub(super) fn finish_route_lookup(&mut self, caller: Caller, Position { key, at }: &Position) {
        match self.router.routes().find(key, *at) {
            Some(_) => self.redirect_with_routes(caller, key, *at, ROUTES_PER_PAGE),
            // A redirect with no route would send every client to the directory.
            None => self.reject(caller, Rejection::Unavailable),
        }
    }

    /// Redirects with a page of routes around a position, and with the directory's.
    fn redirect_with_routes(&mut self, caller: Caller, key: &[u8], at: Timestamp, size: usize) {
        let known = self.router.routes();
        let routes = known.page(key, at, size).iter().chain(known.get(RangeId::DIRECTORY));
        self.reject(caller, Rejection::Redirect(routes.cloned().collect()));
    }
}
