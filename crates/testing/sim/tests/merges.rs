//! Merges that cannot finish, late copies of their requests, and answers from deposed leaders.

use std::sync::Arc;

use futures::future::{RemoteHandle, join_all};
use tally_client::{AccountId, Cluster, Leg, Transfer, TransferId, Via};
use tally_ledger::keys;
use tally_range::{MergeData, RangeState};
use tally_sim::{BANK, Layout, Scene, World, ms};
use tally_types::{
    Contents, Failure, NodeId, RangeId, RangeRequest, Request, Reshape, Response, Restore, Value,
    When, testhooks, wire,
};

const ALICE: u64 = 10;
const BOB: u64 = 20;

const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
const N3: NodeId = NodeId(3);
const N4: NodeId = NodeId(4);
const N5: NodeId = NodeId(5);
const N6: NodeId = NodeId(6);

type Answer = Result<Response, Failure>;

/// Alice's range is on nodes 4 to 6, led by 4. Bob's, to its right, is on 1 to 3, led by 2. The
/// merge data of Bob's range makes a large frame.
fn neighbours(layout: Layout) -> Scene {
    let mut scene = Scene::new(&Layout { spares: 3, ..layout }, &[(ALICE, 1), (BOB, 2)]);
    let left = scene.range_of(ALICE);
    for (from, to) in [(N1, N4), (N2, N5), (N3, N6)] {
        scene.ask(async move |client| client.raw.move_replica(left, from, to).await);
    }
    scene.ask(async move |client| client.raw.move_lease(left, N4).await);
    pay_with_metadata(&mut scene, "first");
    scene.run_for(ms(4000));
    scene
}

fn pay_with_metadata(scene: &mut Scene, id: &str) {
    let legs = [Leg::new(AccountId(BOB), -1), Leg::new(BANK, 1)];
    let transfer = Transfer::new(TransferId::new(id).unwrap(), legs).unwrap();
    let transfer = transfer.with_metadata("m".repeat(10_000)).unwrap();
    scene.ask(async move |client| client.transfer(&transfer).await);
}

fn send(scene: &Scene, request: Request, via: Via) -> RemoteHandle<Answer> {
    let runtime = scene.client.runtime().clone();
    scene.client.runtime().spawn(async move { runtime.call(request, via).await })
}

fn reshape(account: u64, change: Reshape) -> Request {
    Request::Reshape { position: keys::start_of(AccountId(account)), change: Box::new(change) }
}

/// Asks the range that starts at `account` to merge into its left neighbour.
fn begin_merging(scene: &Scene, account: u64) -> RemoteHandle<Answer> {
    let merge = Reshape::Merge { range: scene.range_of(account), ordered: true };
    send(scene, reshape(account, merge), Via::Route)
}

/// Waits until the state of Bob's range on node 2 passes `test`, and returns it.
fn await_bobs(scene: &mut Scene, test: fn(&RangeState) -> bool) -> RangeState {
    let range = scene.range_of(BOB);
    let holds = |world: &mut World| test(world.replica(N2, range).unwrap().state());
    assert!(scene.run_until(ms(1) / 10, ms(20_000), holds));
    scene.replica(N2, range).unwrap().state().clone()
}

/// A request to absorb a range with none of its data. Whoever obeyed it would lose Bob.
fn absorb(state: &RangeState) -> Request {
    let merge_data = MergeData { state: RangeState::clone(state), chunks: Vec::new() };
    reshape(BOB - 1, Reshape::Absorb(Arc::new(Value::new(&wire::encode(&merge_data)))))
}

#[test]
fn a_range_that_has_outgrown_its_estimate_is_not_merged() {
    let mut layout = Layout::plain(3);
    layout.limits.merge_data_bytes = 25_000;
    let mut scene = neighbours(layout);
    let range = scene.range_of(BOB);
    pay_with_metadata(&mut scene, "second");
    pay_with_metadata(&mut scene, "third");

    let merging = begin_merging(&scene, BOB);
    let refusal = Failure::Invalid("the range is too large to merge".into());
    assert_eq!(scene.finish(merging), Err(refusal));
    assert!(scene.pay(BOB, ALICE, 1).took < ms(100));
    assert_eq!(scene.range_of(BOB), range);
    scene.verify();
}

#[test]
fn a_range_whose_left_neighbour_has_no_majority_opens_again() {
    let mut scene = neighbours(Layout::plain(3));
    let range = scene.range_of(BOB);
    // The neighbour's leader still has its lease when it is asked.
    [N5, N6].into_iter().for_each(|node| scene.cut_power(node));
    let _merging = begin_merging(&scene, BOB);
    await_bobs(&mut scene, |state| state.subsumed);
    let payment = scene.pay(BOB, BANK.0, 1);
    assert!(payment.result.is_ok() && payment.took < ms(3000), "{payment:?}");

    [N5, N6].into_iter().for_each(|node| scene.start(node));
    scene.verify();
    assert_eq!(scene.range_of(BOB), range);
}

#[test]
fn an_offered_range_waits_for_its_left_neighbour_and_is_reported() {
    let mut scene = neighbours(Layout::plain(3));
    let range = scene.range_of(BOB);
    let _merging = begin_merging(&scene, BOB);
    await_bobs(&mut scene, |state| state.offered);
    [N5, N6].into_iter().for_each(|node| scene.cut_power(node));
    scene.run_for(ms(30_000));

    // The merge data may be in node 4's log, and may yet commit.
    assert_eq!(scene.leaseholder(BOB), None);
    assert_eq!(scene.status(N2).unwrap().stuck_merges, 1);
    let nodes = scene.ask(async |client| client.raw.nodes().await);
    assert!(
        nodes
            .iter()
            .any(|node| node.health.as_ref().is_some_and(|it| it.stuck_merge == Some(range)))
    );

    [N5, N6].into_iter().for_each(|node| scene.start(node));
    scene.verify();
    assert_eq!(scene.status(N2).unwrap().stuck_merges, 0);
}

/// Orders Bob's range to merge, and returns the voters that it had when it was offered.
fn voters_at_an_ordered_merge(scene: &mut Scene) -> Vec<NodeId> {
    let (range, client) = (scene.range_of(BOB), scene.client.raw.clone());
    let merging = scene.client.runtime().spawn(async move { client.merge(range).await });
    let offered_by = |world: &mut World| {
        let mut states = (1..=6).filter_map(|id| Some(world.replica(NodeId(id), range)?.state()));
        states.find(|state| state.offered).map(|state| state.descriptor.voters.clone())
    };
    assert!(scene.run_until(ms(1) / 10, ms(10_000), |world| offered_by(world).is_some()));
    let voters = offered_by(scene).unwrap();
    scene.finish(merging).unwrap();
    voters
}

/// The neighbour then cannot lose its majority unless this range loses replicas too.
#[test]
fn an_ordered_merge_does_not_close_a_range_that_has_all_its_replicas() {
    let mut scene = neighbours(Layout::plain(3));
    assert_eq!(voters_at_an_ordered_merge(&mut scene), [N4, N5, N6]);
    scene.verify();
}

#[test]
fn an_ordered_merge_does_without_a_node_of_the_neighbour_that_is_down() {
    let mut scene = neighbours(Layout::plain(3));
    scene.cut_power(N5);
    assert_eq!(voters_at_an_ordered_merge(&mut scene), [N2, N4, N6]);
    scene.start(N5);
    scene.verify();
}

#[test]
fn the_data_of_an_aborted_merge_is_never_absorbed() {
    let mut scene = neighbours(Layout::plain(3));
    let range = scene.range_of(BOB);
    // The true merge data arrives too, long after the merge was given up.
    scene.network.large_frame_delays.insert(N2, ms(8000));
    let _merging = begin_merging(&scene, BOB);
    let late = absorb(&await_bobs(&mut scene, |state| state.offered));
    await_bobs(&mut scene, |state| !state.subsumed);
    scene.network.large_frame_delays.clear();
    scene.pay(BOB, ALICE, 5).result.unwrap();
    let assert_refused = |scene: &mut Scene| {
        let answer = send(scene, late.clone(), Via::Route);
        assert_eq!(scene.finish(answer), Ok(Response::MergeRefused));
    };
    assert_refused(&mut scene);
    scene.run_for(ms(11_000));

    // The boundary gets another leader, then goes to a new range, and then to an old one.
    scene.kill(N4);
    assert_refused(&mut scene);
    scene.start(N4);
    scene.settle();
    scene.ask(async |client| client.raw.split(AccountId(15)).await);
    assert_refused(&mut scene);
    scene.run_for(ms(3000));
    let merging = begin_merging(&scene, 15);
    scene.finish(merging).unwrap();
    assert_eq!(scene.range_of(15), scene.range_of(ALICE));
    assert_refused(&mut scene);
    assert_eq!(scene.range_of(BOB), range);

    // A second `Subsume` is not mistaken for the first, in either direction.
    scene.network.large_frame_delays.insert(N2, ms(1000));
    let merging = begin_merging(&scene, BOB);
    await_bobs(&mut scene, |state| state.offered);
    assert_refused(&mut scene);
    scene.finish(merging).unwrap();
    scene.network.large_frame_delays.clear();
    assert_eq!(scene.range_of(BOB), scene.range_of(ALICE));

    // Nor is a new range that starts at the same place.
    scene.ask(async |client| client.raw.split(AccountId(BOB)).await);
    let answer = send(&scene, late, Via::Route);
    assert!(matches!(scene.finish(answer), Ok(Response::Routes(_))));
    assert_eq!(scene.balance(BOB), Scene::FUNDS - 6);
    scene.verify();
}

#[test]
fn a_refusal_that_comes_after_the_merge_data_ends_the_range() {
    let mut layout = Layout::plain(3);
    layout.limits.absorb_timeout = ms(100);
    let mut scene = neighbours(layout);
    let range = scene.range_of(BOB);
    let _merging = begin_merging(&scene, BOB);
    await_bobs(&mut scene, |state| state.offered);
    testhooks::take_reached();
    scene.network.cut_one_way(&[N4, N5, N6], &[N2]);
    scene.run_for(ms(300));
    scene.network.heal();

    assert!(scene.run_until(ms(10), ms(5000), |world| world.replica(N2, range).is_none()));
    assert!(testhooks::take_reached().contains_key("left neighbour asked to refuse a merge"));
    assert_eq!(scene.range_of(BOB), scene.range_of(ALICE));
    scene.verify();
}

#[test]
fn a_deposed_leaseholder_whose_clock_lies_answers_no_order() {
    let mut still_serving = 0;
    for phase in [97_500, 98_000, 98_500, 99_000, 99_500] {
        let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2)]);
        let left = scene.range_of(ALICE);
        let lease_end = |world: &World| world.replica(N2, left).unwrap().lease_end();
        // Node 2 is paused with a renewal on its way, so on waking it seems just to have been
        // backed.
        let before = lease_end(&scene);
        assert!(scene.run_until(ms(1) / 10, ms(200), |world| lease_end(world) != before));
        scene.run_for(ms(phase) / 1000);
        let paused = scene.time();
        scene.pause(N2);
        scene.run_for(ms(3));
        scene.network.cut(&[N2], &[N1, N3, N4, N5]);
        scene.run_for(ms(2000));

        // It misses a split, so to it the new range seems to have been absorbed.
        let right = RangeId(9001);
        let successor = Via::Node(scene.leaseholder(ALICE).unwrap());
        let split =
            send(&scene, reshape(BOB, Reshape::Split { id: right, pinned: false }), successor);
        scene.finish(split).unwrap();
        scene.run_for(ms(200));
        let state = scene.replica(N1, right).unwrap().state().clone();
        let lie = scene.time() - paused;
        scene.machine(N2).clock.skew_percent = -((lie.as_micros() * 100 / 4000) as i64);
        scene.resume(N2);

        let advance = Restore::Advance(keys::start_of(AccountId(BOB)), Contents::Written);
        let orders = [
            absorb(&state),
            reshape(ALICE, Reshape::Refuse(state.descriptor)),
            reshape(ALICE, Reshape::Confirm),
            reshape(BOB, Reshape::Merge { range: right, ordered: true }),
            reshape(ALICE, Reshape::Lease { range: left, to: N2 }),
            reshape(ALICE, Reshape::Move { range: left, from: Some(N6), to: Some(N2) }),
            reshape(BOB, Reshape::Move { range: right, from: Some(N1), to: Some(N6) }),
            RangeRequest::Restore(Arc::new(advance)).into(),
        ];
        let answers = orders.map(|order| send(&scene, order, Via::Node(N2)));
        scene.run_for(ms(50));
        still_serving += usize::from(scene.replica(N2, left).unwrap().tenure().is_some());
        scene.run_for(ms(1500));
        scene.machine(N2).clock.skew_percent = 0;
        scene.network.heal();
        for answer in scene.finish(join_all(answers)) {
            assert!(!matches!(answer, Ok(_) | Err(Failure::Invalid(_))), "{answer:?}");
        }
        scene.verify();
    }
    assert!(still_serving > 0, "the node never believed in its lease");
}

#[test]
fn a_range_whose_merges_keep_failing_is_subsumed_ever_more_seldom() {
    let mut layout = Layout::plain(3);
    layout.limits.merge_data_bytes = 1000;
    let mut scene = neighbours(layout);
    testhooks::take_reached();
    for _ in 0..24 {
        let merging = begin_merging(&scene, BOB);
        assert!(scene.finish(merging).is_err());
        scene.run_for(ms(5000));
    }
    // At the start, and after 10 and 40 seconds more.
    assert_eq!(testhooks::take_reached()["range too large to merge after all"], 3);
    scene.verify();
}

/// The merge data fills more entries than a range may have unapplied, and a tick can see that just
/// before they are all applied.
#[test]
fn a_range_that_has_absorbed_its_neighbour_is_not_overloaded_by_the_entries_that_it_has_applied() {
    for moment in 0..10 {
        let mut layout = Layout { latency: ms(1) / 20, ..Layout::plain(3) };
        layout.limits.sizes = Layout::TINY;
        let mut scene = Scene::new(&layout, &[(ALICE, 1), (BOB, 2)]);
        (0..25).for_each(|number| pay_with_metadata(&mut scene, &number.to_string()));
        scene.run_for(ms(1000 + moment));

        let (merge, client) = (begin_merging(&scene, BOB), scene.client.raw.clone());
        let (runtime, end) = (scene.client.runtime().clone(), scene.time() + ms(500));
        scene.finish(async move {
            while runtime.time() < end {
                let read = client.balance(AccountId(ALICE), When::Now).await;
                assert_eq!(read.err(), None);
            }
        });
        scene.finish(merge).unwrap();
    }
}
