//! The change feed, while a commit is under way.

use tally_client::{AccountId, Cluster, Via};
use tally_ledger::keys;
use tally_sim::{Layout, Scene, ms};
use tally_types::{
    NodeId, Position, RangeId, Request, Reshape,
    testhooks::{self, Bug},
};

const ALICE: u64 = 10;
const BOB: u64 = 20;

/// Keeps the records of Alice's transfers.
const COORDINATOR: NodeId = NodeId(2);
/// Serves both accounts' rows.
const PARTICIPANT: NodeId = NodeId(3);

/// A split parts Alice's records from her row, so her coordinator has no intent that would hold its
/// safe time back. The feed is read while that coordinator waits for slow votes.
fn the_feed_is_read_between_a_commits_timestamp_and_its_record() {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2), (BOB, 3)]);
    let (rows, position) = (RangeId(9001), Position::of(keys::account(AccountId(ALICE))));
    let change = Box::new(Reshape::Split { id: rows, pinned: true });
    let split = Request::Reshape { position, change };
    scene.ask(async |client| Ok(client.runtime().call(split, Via::Route).await)).unwrap();
    scene.settle();
    scene.run_for(ms(3000));
    scene.ask(async move |client| client.raw.move_lease(rows, PARTICIPANT).await);
    scene.run_for(ms(3000));
    scene.pay(ALICE, BOB, 1).result.unwrap();
    scene.ask(async |client| client.read_feed().await);

    scene.network.delay_one_way(PARTICIPANT, COORDINATOR, ms(190));
    let payment = scene.begin_paying(ALICE, BOB, 5);
    scene.run_for(ms(3));
    scene.ask(async |client| client.read_feed().await);
    assert!(scene.finish(payment).took > ms(190), "the votes were not held up");
    scene.network.delay_one_way(PARTICIPANT, COORDINATOR, ms(0));
    scene.verify();
}

#[test]
fn no_page_of_the_feed_passes_a_commit_that_has_no_record_yet() {
    the_feed_is_read_between_a_commits_timestamp_and_its_record();
}

#[test]
#[should_panic(expected = "the feed's page through")]
fn a_safe_time_that_passes_open_commits_is_caught_by_the_feed() {
    testhooks::plant(Some(Bug::SafeTimePassesOpenCommits));
    the_feed_is_read_between_a_commits_timestamp_and_its_record();
}
