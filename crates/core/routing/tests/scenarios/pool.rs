//! Routers that share a view of the nodes, and a budget.

use std::time::Duration;

use tally_routing::{Relays, RouterPool};
use tally_types::*;

use crate::world::*;

const ROUTERS: u16 = 1000;

fn at(millis: u64) -> Uptime {
    Uptime::ZERO + Duration::from_millis(millis)
}

/// Each router has been given a write, and knows this route if there is one.
fn busy_pool(route: Option<&Route>, relays: Relays) -> RouterPool<u16> {
    let mut pool = RouterPool::new(vec![NodeId(1), NodeId(2)], None);
    pool.set_relays(relays);
    for tag in 0..ROUTERS {
        pool.open(tag, tag.into());
        let mut router = pool.router(tag).unwrap();
        route.iter().for_each(|route| router.learn((*route).clone()));
        router.submit(at(0), write(5), at(5000), tag);
    }
    pool
}

fn take_calls(pool: &mut RouterPool<u16>) -> Vec<(NodeId, Call)> {
    let mut calls = Vec::new();
    pool.flush(|node, call| calls.push((node, call)), &mut Vec::new());
    calls
}

/// Bug 970.
#[test]
fn a_frozen_leader_is_pinged_and_asked_about_once_for_all_routers_and_all_leave_it() {
    let old = route(2, 1, 1..255, &[1, 2, 3]);
    let mut pool = busy_pool(Some(&old), Relays::default());
    let (mut pings, mut writes) = (0, Vec::new());
    for now in (0..=330).step_by(10) {
        pool.tick(at(now));
        for (node, Call { id, request, .. }) in take_calls(&mut pool) {
            let result = match request {
                Request::Ping => Ok(Response::Done),
                _ => Err(Rejection::Redirect(vec![led(&old, 2, 3)])),
            };
            pings += u32::from(result.is_ok());
            if request.may_write() {
                writes.push(node.0);
            } else if node != NodeId(1) {
                pool.router(id.tag()).unwrap().receive(at(now + 1), node, Reply { id, result });
            }
        }
    }
    assert!(pings <= 8, "{pings} pings");
    assert_eq!(writes, [[1; ROUTERS as usize], [3; ROUTERS as usize]].concat());
}

/// Bug 971.
#[test]
fn cold_routers_fetch_one_page_for_a_hundred_requests_between_them() {
    let relays = Relays::new(2, (1..=10).map(|id| (NodeId(id), id % 5)), 0);
    let calls = take_calls(&mut busy_pool(None, relays));
    let pages = calls.iter().filter(|(_, call)| call.request.is_describe()).count();
    assert_eq!((calls.len() - pages, pages), (1000, 10));
}

#[test]
fn a_router_that_has_gone_leaves_no_node_in_debt() {
    let mut pool = RouterPool::new(vec![NodeId(1)], None);
    (0..2).for_each(|tag| pool.open(tag, 7));
    pool.router(0).unwrap().submit(at(0), write(5), at(10), 0);
    pool.tick(at(10));
    assert_eq!(pool.router(1).unwrap().under_way(at(10)), 1, "its probe is still out");
    pool.close(0);
    assert_eq!(pool.flush(|_, _| {}, &mut Vec::new()), [0]);
    assert_eq!(pool.router(1).unwrap().under_way(at(10)), 0);
}
