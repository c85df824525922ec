//! That a healthy node stays ready, since a load balancer sends nothing to one that is not. And that one
//! which cannot serve says so, to the load balancer and to the directory.

use tally_client::AccountId;
use tally_sim::{Layout, Scene, ms};
use tally_types::{Health, NodeId, RangeId};

/// What the directory has heard from a node.
fn reported(scene: &mut Scene, node: NodeId) -> Health {
    let nodes = scene.ask(async |client| client.raw.nodes().await);
    nodes.into_iter().find(|it| it.member.id == node).unwrap().health.unwrap()
}

fn stays_ready(scene: &mut Scene, node: NodeId) -> bool {
    !scene.run_until(ms(10), ms(15_000), |world| !world.status(node).unwrap().ready)
}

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
        assert_eq!(reported(&mut scene, node).catching_up, None);
        assert!(unready <= 50, "a split has left the node unready for {unready} ms");
    }
    scene.verify();
}

#[test]
fn a_node_on_an_empty_disk_reports_that_it_is_catching_up_until_it_is_ready() {
    let (mut scene, node) = (Scene::new(&Layout::plain(5), &[(10, 2), (20, 3)]), NodeId(5));
    scene.swap_disk(node, Default::default());
    scene.start(node);
    scene.hang_part_of_disk(node, tally_sim::DiskPart::Queries);
    scene.run_for(ms(1500));
    assert_eq!(reported(&mut scene, node).catching_up, Some(0));
    scene.free_disk(node);
    assert!(scene.run_until(ms(1), ms(20_000), |world| world.status(node).unwrap().ready));
    scene.run_for(ms(200));
    assert_eq!(reported(&mut scene, node).catching_up, None);
    scene.verify();
}

/// The clocks go back to before the last commit, or else only into a time at which the nodes were idle.
#[test]
fn no_node_is_ready_after_a_restart_on_clocks_that_were_set_back() {
    for (idle, set_back) in [(ms(0), ms(60_000)), (ms(40_000), ms(30_000))] {
        let mut scene = Scene::new(&Layout::plain(5), &[(10, 2), (20, 3)]);
        scene.run_for(ms(3000) + idle);
        for node in scene.nodes() {
            scene.kill(node);
            scene.falsify_clock(node, -(set_back.as_nanos() as i64));
            scene.start(node);
        }
        scene.run_for(ms(8000));
        assert!(scene.pay(10, 20, 5).result.is_err());
        for node in scene.nodes() {
            let status = scene.status(node).unwrap();
            assert!(!status.ready && status.clock_behind, "{status:?}");
        }
        scene.heal_clocks();
        scene.verify();
    }
}

#[test]
fn a_node_with_no_replica_is_ready_only_while_it_reaches_a_leaseholder() {
    let mut scene = Scene::new(&Layout { spares: 2, ..Layout::plain(5) }, &[]);
    let (node, others) = (NodeId(7), [1, 2, 3, 4, 5, 6].map(NodeId));
    assert_eq!(scene.status(node).unwrap().replicas, 0);
    scene.network.cut(&[node], &others);
    scene.run_for(ms(6000));
    assert!(!scene.status(node).unwrap().ready);
    scene.network.heal();
    assert!(scene.run_until(ms(10), ms(5000), |world| world.status(node).unwrap().ready));

    // Only the directory loses its majority.
    scene.ask(async |client| {
        client.raw.move_replica(RangeId::DIRECTORY, NodeId(3), NodeId(6)).await
    });
    let lost = [4, 5, 6].map(NodeId);
    lost.into_iter().for_each(|node| scene.kill(node));
    assert!(stays_ready(&mut scene, node));
    assert_eq!(scene.status(node).unwrap().replicas, 0);
    lost.into_iter().for_each(|node| scene.start(node));
    scene.verify();
}
