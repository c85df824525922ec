//! A range serves with one node down, and another on an old image of its volume.

use tally_sim::{Layout, Scene, ms};
use tally_types::NodeId;

const ALICE: u64 = 10;
const BOB: u64 = 20;

/// Node 2 has the payment, and every node that is up has heard from node 1 since its image.
#[test]
#[should_panic(expected = "four nodes of five serve nothing")]
fn known_issue_129_four_nodes_serve_though_one_was_put_back_and_another_has_restarted() {
    let [old, restarted, down, fourth, fifth] = [1, 2, 3, 4, 5].map(NodeId);
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 3), (BOB, 3)]);
    let image = scene.copy_disk(old);
    scene.run_for(ms(2000));
    scene.network.cut(&[old, restarted, down], &[fourth, fifth]);
    scene.pay(ALICE, BOB, 5).result.unwrap();
    [old, restarted, down].into_iter().for_each(|node| scene.cut_power(node));
    scene.swap_disk(old, image);
    scene.run_for(ms(100));
    scene.network.heal();
    [old, restarted].into_iter().for_each(|node| scene.start(node));
    scene.run_for(ms(30_000));
    let has_served = scene.leaseholder(BOB).is_some();

    scene.start(down);
    scene.verify();
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
    assert!(has_served, "four nodes of five serve nothing");
}
