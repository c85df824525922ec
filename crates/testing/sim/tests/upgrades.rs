//! Raising the active format.

use tally_client::{Error, Via};
use tally_sim::{
    Layout, Plan, Scene,
    formats::{NEW_RELEASE, OLD_RELEASE},
    ms,
};
use tally_types::{ClusterFormat, Formats, NodeId, Order};

const NODES: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];
const N4: NodeId = NODES[3];
const N5: NodeId = NODES[4];
const OLD: u8 = OLD_RELEASE.newest;
const NEW: u8 = NEW_RELEASE.newest;

fn run_release(scene: &mut Scene, node: NodeId, release: Formats) {
    scene.stop(node);
    scene.machine(node).release = release;
    scene.start(node);
    scene.run_for(ms(2500));
}

fn finalize(scene: &mut Scene) -> Result<(), Error> {
    let client = scene.client(None).raw;
    scene.finish(async move { client.order(Order::Finalize(NEW), None).await })
}

fn format(scene: &mut Scene) -> (u8, u8) {
    let client = scene.client(None).raw;
    let read = scene.finish(async move { client.format(Via::RouteWithRetries).await });
    let ClusterFormat { active, target } = read.unwrap();
    (active, target)
}

fn users_of_new_format(scene: &mut Scene) -> usize {
    scene.nodes().into_iter().filter(|node| scene.machine(*node).allows(NEW)).count()
}

fn upgraded_but_for_node_5() -> Scene {
    let layout = Layout { release: OLD_RELEASE, ..Layout::plain(5) };
    let mut scene = Scene::new(&layout, &[(10, 2), (20, 3)]);
    NODES[..4].iter().for_each(|node| run_release(&mut scene, *node, NEW_RELEASE));
    scene
}

#[test]
fn nothing_is_finalized_while_a_node_is_old_or_silent() {
    let mut scene = upgraded_but_for_node_5();
    let refusal = finalize(&mut scene).unwrap_err().to_string();
    assert!(refusal.contains("node 5 runs a release that does not know"), "{refusal}");
    run_release(&mut scene, N5, NEW_RELEASE);
    scene.kill(N4);
    scene.run_for(ms(5000));
    let refusal = finalize(&mut scene).unwrap_err().to_string();
    assert!(refusal.contains("node 4 is not reporting"), "{refusal}");

    scene.start(N4);
    run_release(&mut scene, NODES[0], OLD_RELEASE);
    assert_eq!((format(&mut scene), users_of_new_format(&mut scene)), ((OLD, OLD), 0));
    scene.pay(10, 20, 5).result.unwrap();
    scene.verify();
}

#[test]
fn a_node_that_goes_back_just_as_the_order_comes_holds_the_format_down_until_it_returns() {
    let mut scene = upgraded_but_for_node_5();
    run_release(&mut scene, N5, NEW_RELEASE);
    scene.kill(N5);
    scene.machine(N5).release = OLD_RELEASE;
    finalize(&mut scene).unwrap();
    scene.start(N5);
    scene.run_for(ms(10_000));
    assert_eq!((format(&mut scene), users_of_new_format(&mut scene)), ((OLD, NEW), 0));

    run_release(&mut scene, N5, NEW_RELEASE);
    scene.run_for(ms(5000));
    assert_eq!((format(&mut scene), users_of_new_format(&mut scene)), ((NEW, NEW), 5));
    scene.verify();
}

#[test]
fn a_finalized_format_outlives_a_restart_of_all_nodes_and_reaches_an_empty_disk() {
    let mut scene = upgraded_but_for_node_5();
    run_release(&mut scene, N5, NEW_RELEASE);
    finalize(&mut scene).unwrap();
    scene.run_for(ms(4000));
    scene.nodes().into_iter().for_each(|node| scene.kill(node));
    NODES[..4].iter().for_each(|node| scene.start(*node));
    scene.run_for(ms(10_000));
    assert_eq!(users_of_new_format(&mut scene), 4);
    scene.swap_disk(N5, Default::default());
    scene.start(N5);
    scene.run_for(ms(5000));
    assert_eq!((finalize(&mut scene), users_of_new_format(&mut scene)), (Ok(()), 5));
    scene.verify();
}

#[test]
fn seeds_pass_with_the_format_raised_in_mid_run() {
    let outcomes = Vec::from_iter((0..8).map(|seed| Plan::new(seed).with_upgrade().run()));
    for (seed, outcome) in outcomes.iter().enumerate() {
        assert!(outcome.verdict.is_ok(), "seed {seed}: {:?}", outcome.verdict);
    }
    assert!(outcomes.iter().all(|it| it.reached.contains_key("format raised")));
}

/// One of these is only sent, and the other only stored.
#[test]
fn a_variant_that_the_active_format_lacks_fails_a_seed() {
    for (name, variant) in [("Request", "Report"), ("Fact", "Member")] {
        let mut plan = Plan::new(0).with_upgrade();
        let variants = plan.old_variants.as_mut().unwrap();
        assert!(variants.get_mut(name).unwrap().remove(variant));
        let verdict = plan.run().verdict;
        assert_eq!(verdict, Err(format!("{name}::{variant} is above the active format")));
    }
}
