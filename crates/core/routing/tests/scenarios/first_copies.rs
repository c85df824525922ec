//! A request that is packed must fare exactly as one that is not.

use tally_routing::Relays;
use tally_types::*;

use crate::world::*;

fn prepare(number: u64) -> ProtocolRequest {
    let key = Key::new(&[4 + number as u8 % 3]);
    let op = Op { key, expect: Expect::Anything, action: Action::Add(1) };
    let attempt = Attempt { began: Timestamp(number), incarnation: 0 };
    ProtocolRequest::Prepare { id: Key::default(), attempt, ranked: op.into() }
}

fn submit_prepare(world: &mut World, number: u64) {
    let prepare = prepare(number);
    _ = if world.packs { world.submit_step(&prepare) } else { world.submit(prepare.into()) };
}

fn submit_commit_and_read(world: &mut World, number: u64) {
    let key = 4 + number as u8 % 3;
    let op = Op { key: Key::new(&[key]), expect: Expect::Anything, action: Action::Add(1) };
    let (id, memo) = (op.key.clone(), Value::new(&number.to_le_bytes()));
    world.submit(
        DataRequest::Commit(Transaction { id, memo, ops: vec![op], scanned: None }.into()).into(),
    );
    world.submit(read(key, When::Now));
}

/// Each millisecond's requests are submitted by one of these. It uses the relay in this zone, if any.
type Sender = (fn(&mut World, u64), Option<u16>);

/// Sends requests in each millisecond. The leader takes on `mood` among them, and may get a successor later. Returns when
/// and how each request ended, where the copies went, and how many were under way after each.
fn run(
    (submit, relay): Sender,
    mood: &Mood,
    has_successor: bool,
    is_packed: bool,
) -> impl PartialEq + std::fmt::Debug + use<> {
    let (mut world, route) = World::warm(None);
    world.packs = is_packed;
    if let Some(zone) = relay {
        world.router.set_relays(Relays::new(zone, (1..=3).map(|it| (NodeId(it), it)), 0));
    }
    let mut under_way = Vec::new();
    for number in 0..300 {
        if number == 100 {
            world.set([1], mood.clone());
        }
        submit(&mut world, number);
        world.run(1);
        under_way.push((world.router.pending(), world.router.under_way(world.uptime())));
    }
    world.run(900);
    if has_successor {
        world.tell([2, 3], &led(&route, 2, 3));
    }
    world.run(5000);
    assert_eq!(world.router.pending(), 0);
    assert!(matches!(world.results[0], Some((_, Ok(Response::Vote(_) | Response::Record(_))))));
    (world.writes(), world.results, under_way, world.router.counters())
}

#[test]
fn packing_a_request_changes_neither_its_copies_nor_its_result_whatever_the_leader_does() {
    let rejections = [
        Rejection::Unavailable,
        Rejection::Interrupted(Vec::new()),
        Rejection::Overloaded(Overload::RangeLog),
    ];
    let silent = [Mood::Frozen, Mood::Dead, Mood::Unreachable, Mood::StuckOn(5)];
    let serving = [Mood::Serving, Mood::Slow(50), Mood::Slow(500), Mood::Slow(3000)];
    let senders: [Sender; _] = [
        (submit_prepare, None),
        (submit_commit_and_read, None),
        (submit_commit_and_read, Some(1)),
        (submit_commit_and_read, Some(2)),
    ];
    for mood in rejections.map(Mood::Rejecting).iter().chain(&silent).chain(&serving) {
        for has_successor in [false, true] {
            for it in senders {
                assert_eq!(run(it, mood, has_successor, true), run(it, mood, has_successor, false));
            }
        }
    }
}
