//! That a healthy node stays ready, since a load balancer sends nothing to one that is not.

use tally_client::AccountId;
use tally_sim::{Layout, Scene, ms};
use tally_types::NodeId;

/// The node's log is slow, so it hears from a new range's leader before it has applied the split.
#[test]
fn a_node_is_soon_ready_once_it_has_both_halves_of_a_split() {
    let (mut scene, node) = (Scene::new(&Layout::plain(5), &[(10, 2)]), NodeId(5));
    scene.machine(node).disk_latency.log = ms(200);
    scene.run_for(ms(2000));
    for account in 11..21 {
        let replicas = scene.status(node).unwrap().replicas;
        scene.ask(async move |client| client.raw.split(AccountId(account)).await);
        let has_split =
            scene.run_until(ms(1), ms(2000), |it| it.status(node).unwrap().replicas > replicas);
        assert!(has_split);
        let mut unready = 0;
        for _ in 0..1000 {
            unready += usize::from(!scene.status(node).unwrap().ready);
            scene.run_for(ms(1));
        }
        assert!(unready <= 50, "a split has left the node unready for {unready} ms");
    }
    scene.verify();
}
