//! Partial partitions: some links are broken, but every node can still reach every other somehow.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use tally_client::AccountId;
use tally_sim::{Layout, Scene, ms};
use tally_types::{NodeId, When};

/// The latency that the system aims for, broken links or not.
const LIMIT: Duration = Duration::from_millis(50);

/// Links that lose everything from the first node to the second.
type Links = Vec<(u16, u16)>;

fn both_ways(left: &[u16], right: &[u16]) -> Links {
    let pairs = left.iter().flat_map(|a| right.iter().map(move |b| (*a, *b)));
    pairs.flat_map(|(a, b)| [(a, b), (b, a)]).collect()
}

/// The account that a node serves.
fn account_of(node: u16) -> u64 {
    u64::from(node) * 10
}

/// Five nodes, each of which serves an account.
fn one_cell(relays: bool) -> Scene {
    let accounts = Vec::from_iter((1..=5).map(|node| (account_of(node), node)));
    Scene::new(&Layout { relays, ..Layout::plain(5) }, &accounts)
}

/// Ten nodes, each of which serves an account. Nodes 6 to 10 share no range with the others.
fn two_cells(relays: bool) -> Scene {
    let accounts = Vec::from_iter((1..=10).map(|node| (account_of(node), (node - 1) % 5 + 1)));
    let mut scene = Scene::new(&Layout { relays, spares: 5, ..Layout::plain(5) }, &accounts);
    for node in 6..=10 {
        let range = scene.range_of(account_of(node));
        scene.ask(async move |client| {
            for from in 1..=5 {
                client.raw.move_replica(range, NodeId(from), NodeId(from + 5)).await?;
            }
            client.raw.move_lease(range, NodeId(node)).await
        });
    }
    scene
}

/// Breaks `links` while a gateway on each node pays between all accounts and reads them. Nothing may
/// fail, and from two seconds on nothing may take longer than [`LIMIT`].
#[track_caller]
fn is_routed_round(mut scene: Scene, links: &Links) -> Scene {
    let nodes = scene.nodes();
    let gateways = Vec::from_iter(nodes.iter().map(|node| scene.client(Some(*node))));
    let (mut payments, mut reads, count) = (Vec::new(), Vec::new(), nodes.len());
    let (cut_at, settled_at) = (100, 1100);
    for step in 0..2000 {
        for (from, to) in links.iter().filter(|_| step == cut_at) {
            scene.network.break_links(&[NodeId(*from)], &[NodeId(*to)]);
        }
        // Every gateway, payer and payee meet within a fraction of a second.
        let from = step / count % count;
        let to = (from + 1 + (step + step / count / count) % (count - 1)) % count;
        let (from, to) = (account_of(nodes[from].0), account_of(nodes[to].0));
        scene.client = gateways[step % count].clone();
        payments.push(scene.begin_paying(from, to, 1));
        let client = scene.client.clone();
        reads.push(scene.client.runtime().spawn(async move {
            let start = client.runtime().time();
            client.read(&[AccountId(from), AccountId(to)], When::Now).await.unwrap();
            client.runtime().time() - start
        }));
        scene.run_for(ms(2));
    }
    let (payments, reads) = (scene.finish(join_all(payments)), scene.finish(join_all(reads)));
    payments.iter().for_each(|paid| assert!(paid.result.is_ok(), "{paid:?}"));
    let took = Vec::from_iter(payments.iter().zip(reads).map(|(paid, read)| paid.took.max(read)));
    let slowest = |took: &[Duration]| took.iter().copied().max().unwrap();
    let (overall, settled) = (slowest(&took), slowest(&took[settled_at..]));
    println!("the slowest took {overall:?}, and {settled:?} once the detours had settled");
    assert!(settled <= LIMIT, "{settled:?}");
    scene
}

/// The broken links that the nodes name, each with its lower end first.
fn named(scene: &Scene) -> BTreeSet<(u16, u16)> {
    let links = scene.nodes().into_iter().flat_map(|node| {
        let peers = scene.status(node).unwrap().broken_links.into_iter();
        peers.map(move |peer| (node.0.min(peer.0), node.0.max(peer.0)))
    });
    links.collect()
}

#[track_caller]
fn one_cell_survives(links: &Links) {
    for relays in [false, true] {
        let mut scene = is_routed_round(one_cell(relays), links);
        assert_eq!(named(&scene), links.iter().map(|&(a, b)| (a.min(b), a.max(b))).collect());
        assert!(scene.nodes().iter().all(|node| scene.status(*node).unwrap().leaderless == 0));

        scene.network.heal();
        scene.run_for(ms(1500));
        assert_eq!(named(&scene), BTreeSet::new());
        scene.verify();
    }
}

#[test]
fn one_broken_link() {
    one_cell_survives(&both_ways(&[2], &[3]));
}

#[test]
fn a_link_that_is_broken_in_one_direction() {
    one_cell_survives(&vec![(2, 3)]);
}

#[test]
fn a_bridge_between_two_sides() {
    one_cell_survives(&both_ways(&[1, 2], &[4, 5]));
}

#[test]
fn a_star_in_which_only_the_hub_has_a_majority() {
    let links = [both_ways(&[1], &[2, 3, 4]), both_ways(&[2], &[3, 4]), both_ways(&[3], &[4])];
    one_cell_survives(&links.concat());
}

#[test]
fn a_chain() {
    let links = [both_ways(&[1], &[3, 4, 5]), both_ways(&[2], &[4, 5]), both_ways(&[3], &[5])];
    one_cell_survives(&links.concat());
}

#[test]
fn a_node_that_hears_only_one_other() {
    one_cell_survives(&vec![(1, 2), (3, 2), (4, 2)]);
}

#[test]
fn two_zones_that_are_cut_from_each_other() {
    for relays in [false, true] {
        let mut scene = is_routed_round(two_cells(relays), &both_ways(&[2, 7], &[3, 8]));
        assert!(named(&scene).is_superset(&[(2, 3), (7, 8)].into()));
        scene.network.heal();
        scene.verify();
    }
}

#[test]
fn a_link_between_cells_that_is_broken_in_one_direction() {
    let mut scene = is_routed_round(two_cells(false), &vec![(2, 8)]);
    assert_eq!(named(&scene), [(2, 8)].into());
    scene.network.heal();
    scene.verify();
}

#[test]
fn a_detour_outlives_the_node_that_it_goes_through() {
    let mut scene = is_routed_round(one_cell(false), &both_ways(&[2], &[3]));
    scene.client = scene.client(Some(NodeId(2)));
    scene.cut_power(NodeId(1));
    let payments = scene.keep_paying(account_of(2), account_of(3), 300, ms(10));
    assert!(payments.iter().all(|paid| paid.result.is_ok()));
    assert!(payments[200..].iter().all(|paid| paid.took <= LIMIT));
    assert_eq!(scene.status(NodeId(2)).unwrap().broken_links, [NodeId(3)], "node 1 is only dead");
}

/// Node 2 has prepares with node 3 when it dies, and so asks other nodes whether they can reach it.
#[test]
fn no_node_finds_a_detour_to_a_dead_node_through_itself() {
    let mut scene = one_cell(false);
    scene.pay(account_of(2), account_of(3), 1).result.unwrap();
    scene.kill(NodeId(3));
    let payments = scene.keep_paying(account_of(2), account_of(3), 300, ms(10));
    assert!(payments.iter().all(|paid| paid.result.is_ok()));
    for node in [1, 2, 4, 5] {
        assert_eq!(scene.status(NodeId(node)).unwrap().broken_links, [], "at node {node}");
    }
}

/// Node 2 last said that it does not hear node 1, and the others pass that on.
#[test]
fn a_dead_nodes_news_of_broken_links_expires() {
    let mut scene = one_cell(false);
    for node in [1, 2] {
        scene.kill(NodeId(node));
        scene.run_for(ms(3000));
    }
    for node in [3, 4, 5] {
        assert_eq!(scene.status(NodeId(node)).unwrap().broken_links, [], "at node {node}");
    }
}
