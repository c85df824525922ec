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
    let busy = Mood::Rejecting(Rejection::Overloaded);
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
fn a_relays_refusal_leaves_a_failure_definite() {
    let mut world = in_zone(2, 0);
    world.set([2], Mood::Rejecting(Rejection::Unavailable));
    world.set([1], Mood::Rejecting(Rejection::Overloaded));
    assert_eq!(world.ask(write(5)), Err(Failure::Overloaded));
}
