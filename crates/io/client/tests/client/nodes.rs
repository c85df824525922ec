//! Stand-in nodes that know routes and nothing else: every account that they lead is absent.

use std::sync::Arc;

use parking_lot::Mutex;
use tally_routing::Routes;
use tally_types::*;

/// A range on nodes 1 to 3 whose term is its generation.
pub fn route(id: u64, generation: u64, start: Position, end: Position, leader: u16) -> Route {
    let descriptor = Descriptor {
        id: RangeId(id),
        generation,
        span: Span { start, end },
        voters: [1, 2, 3].map(NodeId).into(),
        outgoing: Vec::new(),
        learners: Vec::new(),
        pinned: false,
        retired: RangeId::FIRST_DATA,
        standing: AdoptionStage::Adopted,
        gaps: Vec::new(),
        lost_after: None,
    };
    Route { descriptor: descriptor.into(), term: generation, leader: Some(NodeId(leader)) }
}

pub fn status(route: Route) -> RangeStatus {
    RangeStatus {
        route,
        lease_expires: Timestamp::MAX,
        size: None,
        load: None,
        is_shut: false,
        fence: None,
    }
}

/// What all the nodes know.
#[derive(Clone)]
pub struct Nodes(pub Arc<Mutex<Routes>>);

impl Nodes {
    /// One range, which node 1 leads.
    pub fn new() -> Self {
        let nodes = Self(Arc::default());
        nodes.0.lock().learn(route(2, 1, Position::first(), Position::last(), 1));
        nodes
    }

    /// A read's timestamp is the id of the node that served it.
    pub fn answer(&self, node: NodeId, calls: Vec<Call>) -> Vec<Reply> {
        let routes = self.0.lock();
        let answer = |Call { id, request, .. }| {
            let (key, at) = Request::target(&request);
            let route = routes.find(key, at).expect("the routes leave no gap");
            let result = match request {
                Request::Ping => Ok(Response::Done),
                _ if route.leader != Some(node) => {
                    Err(Rejection::Redirect(routes.iter().cloned().collect()))
                }
                Request::Range(RangeRequest::Describe(_)) => {
                    Ok(Response::Ranges(vec![status(route.clone())]))
                }
                _ => Ok(Response::Row { at: Timestamp(node.0.into()), head: Head::default() }),
            };
            Reply { id, result }
        };
        calls.into_iter().map(answer).collect()
    }
}
