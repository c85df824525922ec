//! Strong reads and plain commits that pass the node as lists. See `journal/sessions-and-lists.md`.

use futures::future::{RemoteHandle, join_all};
use tally_client::{AccountId, NewAccount};
use tally_sim::{Layout, Scene, ms};
use tally_types::{NodeId, When};

const ALICE: u64 = 10;
/// In Alice's range at first.
const CAROL: u64 = 15;
const BOB: u64 = 20;
/// Serves Alice at first.
const LEADER: NodeId = NodeId(2);

fn begin_reading(scene: &Scene, account: u64) -> RemoteHandle<Option<i64>> {
    let client = scene.client.clone();
    let read = async move { client.read(&[AccountId(account)], When::Now).await.unwrap()[0] };
    scene.client.runtime().spawn(read)
}

#[test]
fn a_read_that_was_sorted_before_a_split_is_not_served_by_the_wrong_half() {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2), (BOB, 3)]);
    scene.ask(async |client| client.open(NewAccount::new(AccountId(CAROL))).await);
    scene.machine(LEADER).keep_layout();
    scene.ask(async |client| client.raw.split(AccountId(CAROL)).await);
    for paid in 1..=3 {
        scene.pay(BOB, CAROL, 1).result.unwrap();
        assert_eq!((scene.balance(CAROL), scene.leaseholder(CAROL)), (paid, Some(LEADER)));
    }
    scene.verify();
}

#[test]
fn a_lease_that_is_handed_on_while_its_tenure_is_lent_leaves_no_read_unanswered() {
    for phase in 0..4 {
        let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2), (BOB, 3)]);
        scene.run_for(ms(5000 + 25 * phase));
        scene.machine(LEADER).keep_batches(true);
        let (mut reads, began) = (Vec::new(), scene.time());
        for _ in 0..10 {
            reads.extend((0..3).map(|_| begin_reading(&scene, ALICE)));
            scene.run_for(ms(1));
        }
        scene.hand_lease(ALICE, NodeId(4));
        assert!(scene.finish(join_all(reads)).iter().all(|it| *it == Some(Scene::FUNDS)));
        assert!(scene.time() - began < ms(500), "some read waited to be sent again");
        scene.machine(LEADER).keep_batches(false);
        scene.verify();
    }
}

#[test]
fn a_commit_that_was_sorted_before_a_split_is_not_coordinated_by_the_wrong_half() {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2), (BOB, 3)]);
    scene.ask(async |client| client.open(NewAccount::new(AccountId(CAROL))).await);
    scene.pay(BOB, CAROL, 3).result.unwrap();
    scene.machine(LEADER).keep_layout();
    scene.ask(async |client| client.raw.split(AccountId(CAROL)).await);
    for left in (0..3).rev() {
        scene.pay(CAROL, BOB, 1).result.unwrap();
        assert_eq!((scene.balance(CAROL), scene.leaseholder(CAROL)), (left, Some(LEADER)));
    }
    scene.verify();
}

#[test]
fn a_lease_that_is_handed_on_while_its_tenure_is_lent_leaves_no_commit_unanswered() {
    for phase in 0..4 {
        let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2), (BOB, 3)]);
        scene.run_for(ms(5000 + 25 * phase));
        scene.machine(LEADER).keep_batches(true);
        let (mut payments, began) = (Vec::new(), scene.time());
        for _ in 0..10 {
            payments.extend((0..3).map(|_| scene.begin_paying(ALICE, BOB, 1)));
            scene.run_for(ms(1));
        }
        scene.hand_lease(ALICE, NodeId(4));
        assert!(scene.finish(join_all(payments)).iter().all(|it| it.result.is_ok()));
        assert!(scene.time() - began < ms(500), "some commit waited to be sent again");
        scene.machine(LEADER).keep_batches(false);
        assert_eq!(scene.balance(ALICE), Scene::FUNDS - 30);
        scene.verify();
    }
}
