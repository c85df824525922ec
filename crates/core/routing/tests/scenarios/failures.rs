//! Nodes that stop, stall or refuse, and what the caller is told.

use tally_types::*;

use crate::world::*;

const DONE: Answer = Ok(Response::Done);

#[test]
fn a_write_reaches_the_successor_of_a_frozen_or_killed_leader_soon_after_the_election() {
    for mood in [Mood::Frozen, Mood::Dead] {
        let (mut world, route) = World::warm(None);
        world.set([1], mood);
        let token = world.submit(write(5));
        // Until the election the followers go on naming the old leader.
        world.run(1200);
        world.tell([2, 3], &led(&route, 2, 3));
        let (at, outcome) = world.finish(token);
        assert_eq!((outcome, world.writes()), (DONE, vec![1, 3]));
        assert!(at <= 1320, "finished at {at} ms");
    }
}

#[test]
fn a_leader_that_is_cut_off_from_its_range_but_not_from_the_router_is_left() {
    let (mut world, route) = World::warm(None);
    world.set([1], Mood::Rejecting(Rejection::Unavailable));
    let token = world.submit(write(5));
    world.run(1200);
    world.tell([2, 3], &led(&route, 2, 3));
    let (at, outcome) = world.finish(token);
    assert_eq!((outcome, world.writes()), (DONE, vec![1, 3]));
    assert!(at <= 1700, "finished at {at} ms");
}

#[test]
fn a_long_commit_wait_is_not_taken_for_silence() {
    let (mut world, _) = World::warm(None);
    world.set([1], Mood::Slow(1500));
    assert_eq!(world.ask(write(5)), DONE);
    assert_eq!(world.writes(), [1]);
}

#[test]
fn the_answer_to_an_earlier_copy_still_counts() {
    let (mut world, _) = World::warm(None);
    world.set([1], Mood::Slow(3000));
    let token = world.submit(write(5));
    assert_eq!(world.finish(token), (3002, DONE));
    assert_eq!(world.writes(), [1, 1]);
}

#[test]
fn a_call_lost_on_a_working_link_is_sent_again() {
    let (mut world, _) = World::warm(None);
    let token = world.submit(write(5));
    assert_eq!(world.router.take_calls().count(), 1);
    assert_eq!(world.finish(token), (2002, DONE));
}

#[test]
fn a_router_that_was_paused_suspects_nobody_for_it() {
    let (mut world, _) = World::warm(None);
    world.set([1], Mood::Slow(1500));
    let token = world.submit(write(5));
    world.run(20);
    world.now += 1000;
    assert_eq!(world.finish(token).1, DONE);
    assert_eq!(world.writes(), [1]);
}

#[test]
fn a_suspect_gets_no_writes_so_later_failures_are_definite() {
    for mood in [Mood::Frozen, Mood::Dead] {
        let (mut world, _) = World::warm(None);
        world.set([1, 2], mood);
        assert_eq!(world.ask(write(5)), Err(Failure::OutcomeUnknown));
        assert_eq!(world.ask(write(5)), Err(Failure::Unavailable));
        assert_eq!(world.writes(), [1]);

        world.set([1, 2], Mood::Serving);
        assert_eq!(world.ask(write(5)), DONE);
    }
}

#[test]
fn each_rejection_becomes_its_failure_unless_an_earlier_copy_was_interrupted() {
    let cases = [
        (Rejection::Unavailable, Failure::Unavailable),
        (Rejection::Redirect(Vec::new()), Failure::Unavailable),
        (Rejection::ClockUncertain, Failure::ClockUncertain),
        (Rejection::Overloaded(Overload::NodeQueue), Failure::Overloaded),
        (Rejection::Contended, Failure::Overloaded),
        (Rejection::Invalid("no".into()), Failure::Invalid("no".into())),
        (Rejection::TooFarAhead, Failure::TooFarAhead),
        (Rejection::Denied(Denial::Forbidden), Failure::Denied(Denial::Forbidden)),
    ];
    for (rejection, failure) in cases {
        let (mut world, _) = World::warm(None);
        world.set(1..=3, Mood::Rejecting(rejection.clone()));
        assert_eq!(world.ask(write(5)), Err(failure.clone()));

        let (mut world, route) = World::warm(None);
        world.set([1], Mood::Rejecting(Rejection::Interrupted(vec![led(&route, 2, 2)])));
        world.set([2, 3], Mood::Rejecting(rejection));
        let (write, read) = (world.submit(write(5)), world.submit(read(5, When::Now)));
        assert_eq!(world.finish(write).1, Err(Failure::OutcomeUnknown));
        assert_eq!(world.finish(read).1, Err(failure));
    }
}

#[test]
fn a_refused_token_ends_a_search_for_routes() {
    let mut world = World::new(None);
    world.set(1..=5, Mood::Rejecting(Rejection::Denied(Denial::Unauthenticated)));
    assert_eq!(world.ask(write(5)), Err(Failure::Denied(Denial::Unauthenticated)));
}

#[test]
fn overload_fails_at_once_unless_the_outcome_is_in_doubt() {
    let (mut world, route) = World::warm(None);
    world.set([1, 2], Mood::Rejecting(Rejection::Overloaded(Overload::NodeQueue)));
    let token = world.submit(write(5));
    assert_eq!(world.finish(token), (2, Err(Failure::Overloaded)));

    world.set([1], Mood::Rejecting(Rejection::Interrupted(vec![led(&route, 2, 2)])));
    world.tell([2, 3], &led(&route, 2, 2));
    let token = world.submit(write(5));
    world.run(1000);
    world.set([2], Mood::Serving);
    assert_eq!(world.finish(token).1, DONE);
}

#[test]
fn a_request_of_a_call_that_is_in_doubt_outlasts_overloads() {
    for request in [write(5), read(5, When::Now)] {
        for overload in [Overload::NodeQueue, Overload::CrowdedAccount] {
            let (mut world, _) = World::warm(None);
            world.set([1], Mood::Rejecting(Rejection::Overloaded(overload)));
            let token = world.submit_in_doubt(request.clone());
            world.run(3000);
            world.set([1], Mood::Serving);
            assert_eq!(world.finish(token).1, DONE);
        }
    }
}

#[test]
fn a_conflict_says_whether_another_copy_was_lost() {
    let in_doubt = Response::Stopped { at: None, has_lost_copy: true };
    for (wait, answer) in [(100, Response::Conflict), (2500, in_doubt)] {
        let (mut world, _) = World::warm(None);
        world.set([1], Mood::Slow(10_000));
        let token = world.submit(write(5));
        world.run(wait);
        let (_, call) = world.calls.iter().rfind(|(_, call)| call.request.may_write()).unwrap();
        let reply = Reply { id: call.id, result: Ok(Response::Conflict) };
        world.router.receive(world.uptime(), NodeId(1), reply);
        assert_eq!(world.finish(token).1, Ok(answer));
    }
}

#[test]
fn a_poor_clock_on_one_node_only_delays() {
    let (mut world, route) = World::warm(None);
    world.set([1], Mood::Rejecting(Rejection::ClockUncertain));
    let token = world.submit(write(5));
    world.run(500);
    world.tell([2, 3], &led(&route, 2, 2));
    assert_eq!(world.finish(token).1, DONE);
}

#[test]
fn requests_that_only_ever_waited_are_told_of_the_clocks_too() {
    let mut world = World::new(Some(1));
    world.set(1..=10, Mood::Rejecting(Rejection::ClockUncertain));
    assert_eq!(world.ask(write(5)), Err(Failure::ClockUncertain));
}

#[test]
fn a_repeated_rejection_does_not_speak_for_a_later_copy() {
    let (mut world, _) = World::warm(None);
    world.set([1], Mood::StuckOn(5));
    let token = world.submit(write(5));
    world.run(5);
    world.set([1], Mood::Slow(10_000));
    world.run(50);
    assert_eq!(world.writes(), [1, 1]);

    let echo =
        Reply { id: world.calls[0].1.id, result: Err(Rejection::Overloaded(Overload::NodeQueue)) };
    world.router.receive(world.uptime(), NodeId(1), echo);
    assert_eq!(world.finish(token).1, Err(Failure::OutcomeUnknown));
}

#[test]
fn a_frozen_leader_is_left_as_soon_as_it_has_a_successor() {
    let (mut world, route) = World::warm(None);
    world.set([1], Mood::Frozen);
    let token = world.submit(write(5));
    world.run(250);
    world.tell([2, 3], &led(&route, 2, 3));
    let (at, outcome) = world.finish(token);
    assert_eq!((outcome, world.writes()), (DONE, vec![1, 3]));
    assert!(at <= 320, "finished at {at} ms");
}

#[test]
fn calls_take_a_detour_while_a_link_is_broken_or_until_the_relay_fails() {
    let (mut world, _) = World::warm(None);
    world.set([1], Mood::Unreachable);
    assert_eq!(world.ask(write(5)), DONE);
    let relay = world.writes()[1];
    let (start, token) = (world.now, world.submit(write(5)));
    assert_eq!(world.finish(token), (start + 4, DONE));

    world.set([relay], Mood::Dead);
    assert_eq!(world.ask(write(5)), DONE);
    world.set([1], Mood::Serving);
    world.run(600);
    assert_eq!(world.ask(write(5)), DONE);
    assert_eq!(world.writes(), [1, relay, relay, relay, 5 - relay, 1]);
    assert_eq!(world.servers, [1; 4]);
}

/// Has node 1 keep a write until a second copy has been sent, and then rejects both copies.
fn reject_both_copies(first: Rejection, order: [usize; 2]) -> Answer {
    let (mut world, _) = World::warm(None);
    world.set([1], Mood::Slow(10_000));
    let token = world.submit(write(5));
    world.run(2500);
    let writes = world.calls.iter().filter(|(_, call)| call.request.may_write());
    let ids = Vec::from_iter(writes.map(|(_, call)| call.id));
    let rejections = [first, Rejection::Overloaded(Overload::NodeQueue)];
    for copy in order {
        let reply = Reply { id: ids[copy], result: Err(rejections[copy].clone()) };
        world.router.receive(world.uptime(), NodeId(1), reply);
    }
    world.finish(token).1
}

#[test]
fn a_late_rejection_ends_the_doubt_about_its_copy_unless_it_is_an_interruption() {
    for order in [[0, 1], [1, 0]] {
        let refusal = Rejection::Overloaded(Overload::NodeQueue);
        assert_eq!(reject_both_copies(refusal, order), Err(Failure::Overloaded));
        let interruption = Rejection::Interrupted(Vec::new());
        assert_eq!(reject_both_copies(interruption, order), Err(Failure::OutcomeUnknown));
    }
}

#[test]
fn a_write_is_not_sent_again_when_its_answer_would_come_too_late() {
    let (mut world, _) = World::warm(None);
    world.set([1], Mood::Slow(10_000));
    let token = world.submit(write(5));
    for _ in 0..3 {
        world.run(1500);
        let (_, call) = world.calls.iter().rfind(|(_, call)| call.request.may_write()).unwrap();
        let reply = Reply { id: call.id, result: Err(Rejection::Unavailable) };
        world.router.receive(world.uptime(), NodeId(1), reply);
    }
    assert_eq!(world.finish(token).1, Err(Failure::Unavailable));
}

/// The second copy only joined the first, so its own wait says nothing of how long a third would take.
#[test]
fn a_write_whose_copies_were_rejected_together_is_judged_by_the_wait_of_the_first() {
    for order in [[0, 1], [1, 0]] {
        let (mut world, _) = World::warm(None);
        world.set([1], Mood::Slow(10_000));
        let token = world.submit(write(5));
        world.run(3200);
        let writes = world.calls.iter().filter(|(_, call)| call.request.may_write());
        let ids = Vec::from_iter(writes.map(|(_, call)| call.id));
        assert_eq!(Vec::from_iter(ids.iter().map(|id| id.is_in_doubt())), [false, true]);
        for copy in order {
            let reply = Reply { id: ids[copy], result: Err(Rejection::Unavailable) };
            world.router.receive(world.uptime(), NodeId(1), reply);
        }
        assert_eq!(world.finish(token).1, Err(Failure::Unavailable));
    }
}

#[test]
fn a_write_that_was_held_up_is_not_sent_with_less_time_left_than_writes_are_taking() {
    let (mut world, _) = World::warm(None);
    world.set([1], Mood::Slow(1000));
    assert_eq!(world.ask(write(5)), DONE);

    world.set([1], Mood::StuckOn(5));
    let token = world.submit(write(5));
    world.run(4500);
    world.set([1], Mood::Slow(1000));
    assert_eq!(world.finish(token).1, Err(Failure::Unavailable));
}
