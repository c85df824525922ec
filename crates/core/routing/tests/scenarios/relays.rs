//! Calls that go through a replica in the caller's zone.

use tally_routing::Relays;
use tally_types::*;

use crate::world::*;

/// Node 1 leads, each node is in the zone of its number, and the caller is in `zone`.
fn in_zone(zone: u16, above: usize) -> World {
    let (mut world, _) = World::warm(None);
    world.router.set_relays(Relays::new(zone, (1..=10).map(|id| (NodeId(id), id)), above));
    world
}

#[test]
fn only_a_large_cluster_relays_and_only_from_another_zone() {
    for (zone, above, first) in [(2, 9, 2), (2, 10, 1), (1, 9, 1), (7, 9, 1)] {
        let mut world = in_zone(zone, above);
        assert_eq!(world.ask(write(5)), Ok(Response::Done));
        assert_eq!((world.writes(), world.servers), (vec![first], vec![1]));
    }
}

#[test]
fn a_relay_that_fails_costs_one_call_a_little_time_and_the_next_none() {
    let busy = Mood::Rejecting(Rejection::Overloaded(Overload::NodeQueue));
    for (mood, within) in [(Mood::Dead, 5), (busy, 5), (Mood::Frozen, 320)] {
        let mut world = in_zone(2, 0);
        world.set([2], mood);
        let token = world.submit(write(5));
        let (took, answer) = world.finish(token);
        assert_eq!(answer, Ok(Response::Done));
        assert!(took <= within, "{took} ms");

        assert_eq!(world.ask(write(5)), Ok(Response::Done));
        assert_eq!(world.writes(), [2, 1, 3]);
        assert_eq!(world.router.counters().probes, 0);
    }
}

#[test]
fn a_refusal_that_a_relay_only_passes_on_costs_no_second_copy_and_the_relay_is_kept() {
    for reason in [Overload::Downstream, Overload::RangeIntents, Overload::OpenCommits] {
        let mut world = in_zone(2, 0);
        world.set([1, 2], Mood::Rejecting(Rejection::Overloaded(reason)));
        assert_eq!(world.ask(write(5)), Err(Failure::Overloaded));
        world.set([1, 2], Mood::Serving);
        assert_eq!(world.ask(write(5)), Ok(Response::Done));
        assert_eq!(world.writes(), [2, 2]);
    }
}

#[test]
fn a_relays_refusal_leaves_a_failure_definite() {
    let mut world = in_zone(2, 0);
    world.set([2], Mood::Rejecting(Rejection::Unavailable));
    world.set([1], Mood::Rejecting(Rejection::Overloaded(Overload::NodeQueue)));
    assert_eq!(world.ask(write(5)), Err(Failure::Overloaded));
}

#[test]
fn a_new_leader_is_nothing_that_a_relayed_caller_need_learn() {
    for zone in [1, 2] {
        let mut world = in_zone(zone, 0);
        world.publish(&led(&route(2, 1, 1..255, &[1, 2, 3]), 2, 3));
        assert_eq!(world.ask(write(5)), Ok(Response::Done));
        assert_eq!((world.calls.len(), world.servers), (1, vec![3]));
    }
}

#[test]
fn a_dead_leader_opens_no_search_while_there_is_a_relay() {
    let mut world = in_zone(2, 0);
    world.router.disconnected(world.uptime(), NodeId(1));
    world.publish(&led(&route(2, 1, 1..255, &[1, 2, 3]), 2, 3));
    let token = world.submit(write(5));
    assert_eq!(world.finish(token), (2, Ok(Response::Done)));
}

#[test]
fn a_cold_caller_waits_for_no_route_and_fetches_a_page_for_a_hundred_requests() {
    let mut world = World::new(None);
    world.router.set_relays(Relays::new(2, (1..=10).map(|id| (NodeId(id), id % 5)), 0));
    for key in 1..200 {
        world.tell(1..=10, &route(1 + u64::from(key), 1, key..key + 1, &[4, 5, 6]));
    }
    for key in 1..200 {
        let (start, token) = (world.now, world.submit(write(key)));
        assert_eq!(world.finish(token), (start + 2, Ok(Response::Done)));
    }
    assert!(world.calls.iter().all(|(to, _)| to % 5 == 2));
    assert_eq!((world.router.counters().probes, world.router.routes().len()), (1, 1));
}

/// Bug 973.
#[test]
fn a_relay_is_kept_while_it_is_the_leaseholder_that_is_slow_or_stuck() {
    for mood in [Mood::Slow(2100), Mood::StuckOn(5)] {
        let mut world = in_zone(2, 0);
        world.set([1, 2], mood);
        world.submit(write(5));
        world.run(2050);
        world.submit(write(6));
        world.run(1);
        let (to, _) = world.calls.iter().find(|(_, call)| call.request == write(6)).unwrap();
        assert_eq!(*to, 2);
    }
}

#[test]
fn a_relay_that_sits_on_a_call_which_the_leaseholder_answers_is_avoided() {
    for (delay, next) in [(10_000, 3), (2100, 2)] {
        let mut world = in_zone(2, 0);
        world.set([2], Mood::Slow(delay));
        assert_eq!(world.ask(write(5)), Ok(Response::Done));
        world.run(300);
        world.submit(write(5));
        world.run(1);
        assert_eq!(world.writes(), [2, 1, next]);
    }
}
