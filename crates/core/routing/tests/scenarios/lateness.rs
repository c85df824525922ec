//! When every answer is late, timers add next to nothing. A node that is silent by itself is still left.

use tally_routing::Counters;
use tally_types::*;

use crate::world::*;

const DONE: Answer = Ok(Response::Done);

/// Bugs 970 and 972.
#[test]
fn no_call_is_sent_twice_because_all_answers_are_late() {
    for home in [None, Some(4)] {
        let (mut world, _) = World::warm(home);
        world.lag = if home.is_some() { 1500 } else { 2200 };
        for _ in 0..1000 {
            world.submit(write(5));
            world.run(10);
        }
        world.run(5000);
        assert!(world.results.iter().all(|result| matches!(result, Some((_, Ok(_))))));
        assert_eq!(world.writes(), [1; 1000]);
        assert!(world.calls.len() < 1050, "{} calls", world.calls.len());
    }
}

#[test]
fn a_caller_that_hears_nobody_sends_no_new_writes_and_few_pings() {
    let (mut world, _) = World::warm(None);
    world.set(1..=10, Mood::Frozen);
    assert_eq!(world.ask(write(5)), Err(Failure::OutcomeUnknown));
    assert_eq!(world.ask(write(5)), Err(Failure::Unavailable));
    assert_eq!(world.writes(), [1]);
    assert!(world.calls.len() < 40, "{} calls", world.calls.len());

    world.set(1..=10, Mood::Serving);
    assert_eq!(world.ask(write(5)), DONE);
}

#[test]
fn a_suspect_that_is_heard_after_all_gets_its_requests_with_no_more_probes() {
    let (mut world, _) = World::warm(None);
    world.router.disconnected(world.uptime(), NodeId(1));
    world.set([1], Mood::Frozen);
    let token = world.submit(write(5));
    world.run(100);
    let probes = world.router.counters().probes;
    world.set([1], Mood::Serving);
    world.router.heard(world.uptime(), NodeId(1));
    assert_eq!(world.finish(token), (112, DONE));
    assert_eq!(world.router.counters().probes, probes);
}

#[test]
fn a_probe_that_is_answered_after_its_deadline_ends_its_search() {
    let (mut world, route) = World::warm(None);
    world.set([1], Mood::Rejecting(Rejection::Redirect(vec![route])));
    let token = world.submit(write(5));
    world.run(2);
    world.set([1], Mood::Serving);
    world.lag = 2100;
    assert_eq!(world.finish(token).1, DONE);
}

#[test]
fn calls_that_later_ones_have_overtaken_are_sent_again_only_within_the_budget() {
    let (mut world, _) = World::warm(None);
    world.set([1], Mood::Slow(4500));
    for _ in 0..10_000 {
        world.submit(write(5));
        world.run(1);
    }
    let Counters { resends, .. } = world.router.counters();
    assert!((500..1200).contains(&resends), "{resends}");
}

#[test]
fn no_budget_holds_back_a_recovery() {
    let (mut world, _) = World::warm(None);
    world.set([1], Mood::Slow(10_000));
    for incarnation in 0..100 {
        let attempt = Attempt { began: Timestamp(1), incarnation };
        world.submit(ProtocolRequest::QueryIntent { key: Key::new(&[5]), attempt }.into());
    }
    world.run(2020);
    assert_eq!(world.router.counters().resends, 100);
}

/// The pings of a router that uses no other node show that the network is sound.
#[test]
fn a_frozen_node_is_given_up_in_600_ms_even_beside_another() {
    for frozen in [vec![1], vec![1, 2], vec![1, 3]] {
        let (mut world, _) = World::warm(None);
        world.set(frozen, Mood::Frozen);
        world.submit(write(5));
        world.run(599);
        assert_eq!(world.router.counters().resends, 0);
        world.run(1);
        assert_eq!(world.router.counters().resends, 1);
    }
}

#[test]
fn a_caller_that_hears_nobody_still_reads_the_past_at_home() {
    let (mut world, _) = World::warm(Some(3));
    world.set((1..=10).filter(|node| *node != 3), Mood::Frozen);
    assert_eq!(world.ask(read(5, When::At(Timestamp(9)))), DONE);
    assert_eq!(world.servers, [3]);
}

/// On a late network, connections time out too.
#[test]
fn nodes_that_are_down_are_pinged_within_the_budget_while_answers_are_late() {
    let (mut world, _) = World::warm(None);
    world.set(4..=10, Mood::Dead);
    let stale = When::At(Timestamp(9));
    world.router.learn(route(2, 2, 1..100, &[1, 2, 3]));
    world.router.learn(route(3, 2, 100..255, &[4, 5, 6, 7, 8]));
    world.run(10);
    assert_eq!(world.ask(write(5)), DONE);
    world.lag = 400;
    for _ in 0..200 {
        world.submit(write(5));
        world.submit(read(150, stale));
        world.run(50);
    }
    let Counters { pings, .. } = world.router.counters();
    assert!(pings < 100, "{pings}");
}

/// Bug 1282.
#[test]
fn every_call_that_a_short_cut_has_lost_is_sent_again() {
    for (cut, within) in [(250, 2400), (1000, 1900)] {
        let (mut world, _) = World::warm(None);
        world.set(1..=10, Mood::Frozen);
        let tokens = Vec::from_iter((0..500).map(|_| world.submit(write(5))));
        world.run(cut);
        world.set(1..=10, Mood::Serving);
        for token in tokens {
            let (at, answer) = world.finish(token);
            assert!(answer == DONE && at <= within, "{answer:?} at {at} ms");
        }
    }
}
