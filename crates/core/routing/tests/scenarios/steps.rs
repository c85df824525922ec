//! A prepare that is packed must fare exactly as one that is not.

use tally_types::*;

use crate::world::*;

fn prepare(number: u64) -> ProtocolRequest {
    let key = Key::new(&[4 + number as u8 % 3]);
    let op = Op { key, expect: Expect::Anything, action: Action::Add(1) };
    let attempt = Attempt { began: Timestamp(number), incarnation: 0 };
    ProtocolRequest::Prepare { id: Key::default(), attempt, ranked: op.into() }
}

/// Sends a prepare in each millisecond. The leader takes on `mood` among them, and may get a successor later. Returns when
/// and how each prepare ended, where the copies went, and how many were under way after each.
fn run(
    mood: &Mood,
    has_successor: bool,
    is_packed: bool,
) -> impl PartialEq + std::fmt::Debug + use<> {
    let (mut world, route) = World::warm(None);
    let mut under_way = Vec::new();
    for number in 0..300 {
        if number == 100 {
            world.set([1], mood.clone());
        }
        let prepare = prepare(number);
        _ = if is_packed { world.submit_step(&prepare) } else { world.submit(prepare.into()) };
        world.run(1);
        under_way.push((world.router.pending(), world.router.under_way(world.uptime())));
    }
    world.run(900);
    if has_successor {
        world.tell([2, 3], &led(&route, 2, 3));
    }
    world.run(5000);
    assert_eq!(world.router.pending(), 0);
    assert_eq!(world.results[0], Some((2, Ok(Response::Vote(Vote::Prepared(Timestamp(0)))))));
    (world.writes(), world.results, under_way)
}

#[test]
fn packing_a_prepare_changes_neither_its_copies_nor_its_result_whatever_the_leader_does() {
    let rejections = [
        Rejection::Unavailable,
        Rejection::Interrupted(Vec::new()),
        Rejection::Overloaded(Overload::RangeLog),
    ];
    let silent = [Mood::Frozen, Mood::Dead, Mood::Unreachable, Mood::StuckOn(5)];
    let serving = [Mood::Serving, Mood::Slow(50), Mood::Slow(500), Mood::Slow(3000)];
    for mood in rejections.map(Mood::Rejecting).iter().chain(&silent).chain(&serving) {
        for has_successor in [false, true] {
            assert_eq!(run(mood, has_successor, true), run(mood, has_successor, false));
        }
    }
}
