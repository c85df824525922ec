//! Bug 144, at random. A recovery is rehearsed on copies of the disks, and the rehearsal goes on to pay,
//! split, merge, move and restart. Some of its disks then turn up in the real cluster, which has gone on
//! too, with or without a recovery of its own.
//!
//! The real nodes must keep their replicas, take none of the rehearsal's, and serve while each cell has
//! a majority of them. Once the leftovers are gone, the real history must be whole.
//!
//! `LEFTOVERS=100..500` runs other seeds, and `LEFTOVERS=7` prints the story of one.

use tally_client::AccountId;
use tally_sim::{BANK, Disk, Layout, Rng, Scene, Trace, ms};
use tally_types::{NodeId, RangeId};

use super::{cells::*, sweep};

const ACCOUNTS: [u64; 3] = [ALICE, BOB, CAROL];

type Disks = Vec<(NodeId, Disk)>;

fn stop(scene: &mut Scene) -> Disks {
    scene.run_for(ms(3000));
    nodes(1..=10).for_each(|node| scene.kill(node));
    scene.run_for(ms(3000));
    nodes(1..=10).map(|node| (node, scene.copy_disk(node))).collect()
}

fn put_in(scene: &mut Scene, disks: Disks, cluster: &str) {
    for (node, disk) in disks {
        scene.swap_disk(node, disk);
        scene.rename(node, cluster);
    }
}

fn start_all(scene: &mut Scene) {
    nodes(1..=10).for_each(|node| scene.start(node));
    scene.client = scene.client(None);
    scene.settle();
}

/// Only the real cluster's payments are recorded, for the checker.
fn live(scene: &mut Scene, rng: &mut Rng, is_real: bool) {
    scene.client = scene.client(None);
    for _ in 0..rng.between(0..=12) {
        let (account, client) = (rng.pick(&ACCOUNTS), scene.client.raw.clone());
        let range = if rng.chance(0.2) { RangeId::DIRECTORY } else { scene.range_of(account) };
        let (zone, id) = (rng.between(1..=5) as u16, rng.seed().to_string());
        let [from, to] = rng.pick(&[[0, 5], [5, 0]]).map(|cell| NodeId(zone + cell));
        match rng.between(0..=5) {
            0 => _ = scene.finish(async move { client.split(AccountId(account)).await }),
            1 => _ = scene.finish(async move { client.merge(range).await }),
            2 => _ = scene.finish(async move { client.move_replica(range, from, to).await }),
            3 => {
                nodes(1..=10).for_each(|node| scene.kill(node));
                start_all(scene);
            }
            _ if is_real => _ = scene.pay(BANK.0, account, 1).result.unwrap(),
            _ => {
                _ = scene
                    .finish(async move { client.transfer(&transfer(&id, BANK.0, account)).await })
            }
        }
    }
    scene.settle();
}

/// The replicas of these nodes, by range and generation.
fn replicas(scene: &mut Scene, nodes: &[NodeId]) -> Vec<(NodeId, RangeId, u64)> {
    let mut all = Vec::new();
    for &id in nodes {
        let descriptors = scene.machine(id).node().unwrap().replicas().map(|it| it.descriptor());
        all.extend(descriptors.map(|range| (id, range.id, range.generation)));
    }
    all.sort();
    all
}

fn meet_leftovers(seed: u64, trace: Trace) -> &'static str {
    let (mut scene, rng) = (cluster(), &mut Rng::new(seed));
    scene.trace = trace;
    live(&mut scene, rng, true);
    // Each history begins with the same disks, and either may be the later.
    scene.ignore_invariants();
    let copies = [(); 2].map(|()| stop(&mut scene));
    let (is_recovered, mut ends) = (rng.chance(0.5), Vec::new());
    for (is_real, disks) in rng.shuffled([false, true]).into_iter().zip(copies) {
        put_in(&mut scene, disks, Layout::CLUSTER);
        let name = if is_real && !is_recovered {
            start_all(&mut scene);
            Layout::CLUSTER.into()
        } else {
            go_on_without(&mut scene, rng.pick(&[&[][..], &[1, 2, 3]])).cluster
        };
        live(&mut scene, rng, is_real);
        ends.push((is_real, name, stop(&mut scene)));
    }
    ends.sort_by_key(|(is_real, ..)| *is_real);
    let [(_, rehearsal, mut leftovers), (_, real, disks)] = ends.try_into().unwrap();
    put_in(&mut scene, disks, &real);
    start_all(&mut scene);

    let count = rng.pick(&[1, 1, 2, 2, 4, 9]);
    let order = rng.shuffled(nodes(1..=10));
    let (swapped, kept) = order.split_at(count);
    leftovers.retain(|(node, _)| swapped.contains(node));
    let before = replicas(&mut scene, kept);
    swapped.iter().for_each(|node| scene.kill(*node));
    let set_aside = Vec::from_iter(swapped.iter().map(|node| (*node, scene.copy_disk(*node))));
    // A server would not even start on a disk that has another name than its file.
    put_in(&mut scene, leftovers, rng.pick(&[&rehearsal, &real]));
    swapped.iter().for_each(|node| scene.start(*node));
    scene.run_for(ms(40_000));
    assert_eq!(replicas(&mut scene, kept), before, "a real replica has come, gone or changed");
    if count <= 2 {
        scene.pay(BANK.0, CAROL, 1).result.expect("a minority of leftovers has stopped a range");
    }

    let is_emptied = count <= 2 && rng.chance(0.5);
    let disks =
        set_aside.into_iter().map(|(id, it)| (id, if is_emptied { Disk::default() } else { it }));
    put_in(&mut scene, disks.collect(), &real);
    start_all(&mut scene);
    scene.verify();
    if count <= 2 { "served" } else { "outnumbered" }
}

/// Node 2 is empty, and of its cell hears only the leftover. The other cell is down.
#[test]
fn an_empty_disk_takes_no_range_from_a_rehearsal() {
    let mut scene = cluster();
    scene.ignore_invariants();
    let real = stop(&mut scene);
    let rehearsal = go_on_without(&mut scene, &[1, 2, 3]).cluster;
    let leftover = stop(&mut scene).swap_remove(0);
    put_in(&mut scene, real, Layout::CLUSTER);
    put_in(&mut scene, vec![leftover], &rehearsal);
    scene.swap_disk(NodeId(2), Disk::default());
    scene.network.cut(&[NodeId(2)], &Vec::from_iter(nodes(3..=5)));
    nodes(1..=5).for_each(|node| scene.start(node));
    scene.run_for(ms(20_000));
    assert_eq!(replicas(&mut scene, &[NodeId(2)]), [], "the rehearsal's ranges have spread");

    scene.network.heal();
    put_in(&mut scene, vec![(NodeId(1), Disk::default())], Layout::CLUSTER);
    start_all(&mut scene);
    scene.verify();
}

#[test]
fn no_disk_of_a_rehearsal_harms_the_real_cluster() {
    sweep("LEFTOVERS", &[], meet_leftovers);
}
