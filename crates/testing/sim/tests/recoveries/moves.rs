//! A cluster is stopped, and made anew from copies of all its disks.

use std::ops::RangeInclusive;

use tally_client::{Ending, Verification};
use tally_sim::{Disk, Layout, Scene, ms};
use tally_types::{NodeId, Timestamp};

use super::cells::*;

/// Writes a key on the strength of one that it has read.
fn read_and_write(scene: &mut Scene, read: &'static str, key: &'static str) -> Timestamp {
    scene.ask(async move |client| {
        let transaction = client.raw.begin();
        transaction.get(read).await?;
        transaction.put(key, "paid")?;
        match client.raw.commit(&transaction.finish(key.as_bytes())?.unwrap()).await? {
            Ending::Committed(at) => Ok(at),
            ending => panic!("{ending:?}"),
        }
    })
}

#[test]
fn copies_from_one_clean_stop_open_though_keys_were_read_until_then() {
    for count in [1, 3, 5] {
        let mut scene = cluster_of(&Layout::plain(count), &[]);
        split(&mut scene, BOB);
        scene.run_for(ms(3000));
        let nodes = scene.nodes();
        let (spare, majority) = nodes.split_at(nodes.len() / 2);
        spare.iter().for_each(|node| scene.stop(*node));
        let last = read_and_write(&mut scene, "price", "order");
        majority.iter().for_each(|node| scene.stop(*node));
        for node in &nodes {
            let mut copy = scene.copy_disk(*node);
            copy.is_known_copy = true;
            scene.swap_disk(*node, copy);
        }

        let (plan, verification) = scene.recover(&[]).unwrap();
        assert!(matches!(verification, Verification::Open(..)), "{count}: {verification:?}");
        assert!(plan.lost_after() >= Some(last), "{count} nodes");
    }
}

/// The copy has a farewell, and the cluster went on without it.
#[test]
fn a_farewell_vouches_for_nothing_that_a_later_leaseholder_committed() {
    let mut scene = cluster_of(&Layout::plain(5), &[]);
    let old = scene.leaseholder(ALICE).unwrap();
    let others = Vec::from_iter(scene.nodes().into_iter().filter(|node| *node != old));
    others.iter().for_each(|node| scene.kill(*node));
    while scene.status(old).unwrap().leases > 0 {
        scene.run_for(ms(10));
    }
    scene.run_for(ms(20));
    scene.kill(old);
    assert!(scene.inspect(old).replicas.iter().any(|it| it.farewell.is_some()));
    others.iter().for_each(|node| scene.start(*node));
    let lost = scene.pay(ALICE, BOB, 1).result.unwrap().timestamp;

    let (plan, _) = scene.recover(&Vec::from_iter(others.iter().map(|node| node.0))).unwrap();
    assert!(plan.ranges.last().unwrap().lost_after.is_some_and(|it| it < lost));
}

/// Users' keys from "q" to "s" are in a range on the second cell. All else is on the first.
fn keys_on_two_cells() -> Scene {
    let mut scene = cluster();
    scene.ask(async |client| client.raw.split_at_key(b"q").await);
    let range = scene.ask(async |client| client.raw.ranges().await).last().unwrap().id;
    scene.ask(async |client| client.raw.split_at_key(b"s").await);
    move_over(&mut scene, range, 1..=5);
    scene.run_for(ms(3000));
    scene
}

fn stop_and_copy(scene: &mut Scene, cell: RangeInclusive<u16>) -> Vec<(NodeId, Disk)> {
    let copy = |node| {
        scene.stop(node);
        let mut copy = scene.copy_disk(node);
        copy.is_known_copy = true;
        (node, copy)
    };
    nodes(cell).map(copy).collect()
}

#[test]
fn copies_of_two_cells_open_though_one_went_on_reading_keys_after_the_other_had_stopped() {
    let mut scene = keys_on_two_cells();
    let mut copies = stop_and_copy(&mut scene, 6..=10);
    scene.run_for(ms(5000));
    read_and_write(&mut scene, "price", "order");
    copies.extend(stop_and_copy(&mut scene, 1..=5));
    copies.into_iter().for_each(|(node, copy)| scene.swap_disk(node, copy));

    let (_, verification) = scene.recover(&[]).unwrap();
    assert!(matches!(verification, Verification::Open(..)), "{verification:?}");
    assert!(scene.ask(async |client| client.raw.begin().get("order").await).is_some());
}

/// The first cell may have restarted since it heard the second run again.
#[test]
fn copies_from_two_stops_stay_shut_if_a_transaction_read_what_one_lacks() {
    for restarts in [false, true] {
        let mut scene = keys_on_two_cells();
        let mut copies = stop_and_copy(&mut scene, 6..=10);
        nodes(6..=10).for_each(|node| scene.start(node));
        scene.settle();
        read_and_write(&mut scene, "rate", "rate");
        let reader = read_and_write(&mut scene, "rate", "order");
        nodes(6..=10).for_each(|node| scene.stop(node));
        for node in nodes(1..=5).filter(|_| restarts) {
            scene.stop(node);
            scene.start(node);
            scene.run_for(ms(2000));
        }
        copies.extend(stop_and_copy(&mut scene, 1..=5));
        copies.into_iter().for_each(|(node, copy)| scene.swap_disk(node, copy));

        let (_, verification) = scene.recover(&[]).unwrap();
        let Verification::Shut(_, findings) = verification else { panic!("{verification:?}") };
        assert_eq!(findings.certain_through, Some(reader.previous()));
    }
}
