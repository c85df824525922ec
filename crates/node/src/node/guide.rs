//! Answering calls about positions that the node has no replica for.
//!
//! Clients far outnumber nodes, so nodes are the directory's cache. One that a client probes gives
//! it a page of routes, once it has asked the leaseholder for the one that is wanted.

use std::time::Duration;

use tally_routing::LOOKUP_LIMIT;
use tally_txn::{Caller, Origin};
use tally_types::{
    DirectoryRequest, Failure, Position, RangeId, Rejection, Request, Response, Timestamp,
};

use super::{Node, calls::Errand};

/// Routes in the answer to a probe.
const PAGE: usize = 32;
/// How long the node tries to find a route that it lacks.
const FIND_WITHIN: Duration = Duration::from_secs(1);
/// And to confirm one that it has, which may do as it is.
const CONFIRM_WITHIN: Duration = Duration::from_millis(50);
/// With this many requests of its own under way, the node says only what it knows.
const MOST_PENDING: usize = 1 << 16;

impl Node {
    pub(super) fn show_the_way(&mut self, caller: Caller, request: Request) {
        let Request::Describe(position) = request else {
            let (key, at) = request.target();
            return self.give_routes(caller, key, at, 1);
        };
        // Another node finds out for itself, or two could wait for each other.
        if matches!(caller.origin, Origin::Client(_)) && self.router.pending() < MOST_PENDING {
            let has_route = self.router.routes().find(&position.key, position.at).is_some();
            let within = if has_route { CONFIRM_WITHIN } else { FIND_WITHIN };
            let errand = Errand::Guide(caller, position.clone());
            self.send(Request::Describe(position), within, errand);
        } else {
            self.give_routes(caller, &position.key, position.at, PAGE);
        }
    }

    /// Fetches every route from here on, a page at a time. It saves a node that has just started
    /// from finding each one while a request waits.
    pub(super) fn fetch_routes(&mut self, from: Position) {
        let lookup = DirectoryRequest::Lookup { from: from.clone(), limit: LOOKUP_LIMIT };
        self.send(Request::Directory(Box::new(lookup)), FIND_WITHIN, Errand::Routes(from));
    }

    /// The router has learned them already. A directory that has just started may lack some.
    pub(super) fn fetched_routes(&mut self, from: Position, result: Result<Response, Failure>) {
        let routes = if let Ok(Response::Routes(routes)) = result { routes } else { Vec::new() };
        let spans = routes.iter().map(|route| &route.descriptor.span);
        let reached = spans.fold(&from, |at, span| if span.contains(at) { &span.end } else { at });
        if *reached == from {
            self.directory.unfetched = Some(from);
        } else if *reached < Position::last() {
            self.fetch_routes(reached.clone());
        }
    }

    /// Answers a client's probe, now that the node has found out what it could.
    pub(super) fn guide(&mut self, caller: Caller, Position { key, at }: &Position) {
        match self.router.routes().find(key, *at) {
            Some(_) => self.give_routes(caller, key, *at, PAGE),
            // To say that it does not know would send every client to the directory.
            None => self.reject(caller, Rejection::Unavailable),
        }
    }

    /// Redirects with a page of routes around a position, and with the directory's.
    fn give_routes(&mut self, caller: Caller, key: &[u8], at: Timestamp, size: usize) {
        let known = self.router.routes();
        let routes = known.page(key, at, size).iter().chain(known.get(RangeId::DIRECTORY));
        self.reject(caller, Rejection::Redirect(routes.cloned().collect()));
    }
}
