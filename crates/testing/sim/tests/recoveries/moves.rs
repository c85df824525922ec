//! A cluster is stopped, and made anew from copies of all its disks.

use tally_client::{Ending, Verification};
use tally_sim::{Layout, Scene, ms};
use tally_types::Timestamp;

use super::cells::*;

/// Writes a key on the strength of one that it does not write.
fn read_and_write(scene: &mut Scene, key: &'static str) -> Timestamp {
    scene.ask(async move |client| {
        let transaction = client.raw.begin();
        transaction.get("price").await?;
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
        let last = read_and_write(&mut scene, "order");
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
