//! Random runs of the runbook's "Go on from the survivors", in a cluster of two cells. Ranges split,
//! merge and move while nodes 4 and 5 are down, and then nodes 1, 2 and 3 lose their disks.
//!
//! No node may panic, no two logs of one history may differ, and no two leases on an account may
//! overlap. In the end the cluster is whole, or `status` says why not.
//!
//! `RECOVERIES=100..500` runs other seeds, and `RECOVERIES=7` prints the story of one.

use std::{env, ops::Range, panic};

use tally_client::{AccountId, NewAccount};
use tally_sim::{BANK, Disk, Layout, Rng, Scene, Trace, ms};
use tally_types::{NodeId, RangeId};

const ACCOUNTS: [u64; 4] = [100, 200, 300, 400];

/// Where the second cell is while the operator goes on. It comes back afterwards.
#[derive(Clone, Copy, Debug, PartialEq)]
enum SecondCell {
    Up,
    Down,
    CutOff,
    /// Cut off, and it joined after the survivors had stopped.
    Unknown,
}

fn nodes(ids: Range<u16>) -> Vec<NodeId> {
    ids.map(NodeId).collect()
}

/// One order or payment, which may well be refused.
fn change(scene: &mut Scene, rng: &mut Rng) {
    let account = rng.pick(&ACCOUNTS);
    let range = if rng.chance(0.3) { RangeId::DIRECTORY } else { scene.range_of(account) };
    let (client, node) = (scene.client.raw.clone(), NodeId(rng.between(1..=10) as u16));
    let (count, kind) = (rng.between(1..=5) as usize, rng.between(0..=6));
    let (from, to) = if rng.chance(0.8) { (0, 5) } else { (5, 0) };
    let zones = [rng.shuffled([4, 5]), rng.shuffled([1, 2, 3])].concat();
    match kind {
        0 | 1 => _ = scene.finish(async move { client.split(AccountId(account)).await }),
        2 => _ = scene.finish(async move { client.merge(range).await }),
        3 => _ = scene.finish(async move { client.move_lease(range, node).await }),
        4 => _ = scene.pay(BANK.0, account, 1),
        _ => scene.finish(async move {
            for zone in &zones[..count] {
                _ = client.move_replica(range, NodeId(zone + from), NodeId(zone + to)).await;
            }
        }),
    }
}

fn is_whole(scene: &Scene) -> bool {
    let is_ready = |node| scene.status(node).is_some_and(|status| status.ready);
    let is_served = |account| scene.leaseholder(account).is_some();
    scene.nodes().into_iter().all(is_ready) && ACCOUNTS.into_iter().chain([BANK.0]).all(is_served)
}

fn lose_a_majority(second: SecondCell, rng: &mut Rng, trace: Trace) -> Scene {
    let absent = if second == SecondCell::Unknown { nodes(6..11) } else { Vec::new() };
    let mut scene = Scene::without(&Layout { spares: 5, ..Layout::plain(5) }, &[], &absent);
    scene.trace = trace;
    for account in ACCOUNTS {
        scene.ask(async move |client| client.open(NewAccount::new(AccountId(account))).await);
    }
    for survivor in nodes(4..6) {
        (0..rng.between(0..=2)).for_each(|_| change(&mut scene, rng));
        scene.run_for(rng.any_scale(ms(3000)));
        scene.kill(survivor);
    }
    absent.into_iter().for_each(|node| scene.start(node));
    scene.run_for(ms(3000));
    (0..rng.between(1..=6)).for_each(|_| change(&mut scene, rng));
    scene.run_for(rng.any_scale(ms(3000)));
    nodes(1..4).into_iter().for_each(|node| scene.swap_disk(node, Disk::default()));
    scene
}

fn trust(scene: &mut Scene, node: NodeId) {
    scene.kill(node);
    scene.machine(node).config.trust_disk = true;
    scene.start(node);
    scene.machine(node).config.trust_disk = false;
}

/// Empties, one at a time, the nodes that keep replicas which the recovery left out. Returns whether
/// the cluster has then settled.
fn empty_keepers(scene: &mut Scene) -> bool {
    let accounts = ACCOUNTS.into_iter().chain([BANK.0]);
    let served = Vec::from_iter(accounts.filter(|it| scene.leaseholder(*it).is_some()));
    for node in scene.nodes() {
        let client = scene.client(None).raw;
        let listed = scene.finish(async move { client.nodes().await }).unwrap_or_default();
        let health = listed.into_iter().find(|it| it.member.id == node).and_then(|it| it.health);
        if health.is_some_and(|it| it.keeps_strays) {
            println!("emptying node {node}");
            scene.swap_disk(node, Disk::default());
            scene.start(node);
            scene.run_for(ms(20_000));
        }
    }
    for account in served {
        assert!(scene.leaseholder(account).is_some(), "emptying nodes stopped account {account}");
    }
    scene.is_settled()
}

/// Returns how the run ended.
fn recover(seed: u64, trace: Trace) -> String {
    use SecondCell::*;
    let rng = &mut Rng::new(seed);
    let second = [Up, Down, CutOff, Unknown][seed as usize % 4];
    let mut scene = lose_a_majority(second, rng, trace);
    match second {
        Up => {}
        Down => nodes(6..11).into_iter().for_each(|node| scene.kill(node)),
        CutOff | Unknown => scene.network.cut(&nodes(1..6), &nodes(6..11)),
    }
    scene.run_for(ms(5000));
    scene.forget_logs();
    scene.allow_two_directories();
    nodes(1..6).into_iter().for_each(|node| scene.start(node));
    scene.run_for(ms(10_000));
    for node in rng.shuffled(nodes(1..4)).into_iter().take(rng.pick(&[1, 3])) {
        trust(&mut scene, node);
        scene.run_for(rng.pick(&[ms(0), ms(10_000)]));
    }
    scene.run_for(ms(10_000));
    scene.network.heal();
    nodes(6..11).into_iter().for_each(|node| scene.start(node));
    scene.run_for(ms(10_000));
    for node in nodes(1..4) {
        if !scene.run_until(ms(1000), ms(10_000), |world| world.is_settled()) && rng.chance(0.7) {
            trust(&mut scene, node);
        }
    }
    if scene.run_until(ms(1000), ms(20_000), |world| world.is_settled())
        || empty_keepers(&mut scene)
    {
        assert!(is_whole(&scene));
        ACCOUNTS.into_iter().for_each(|account| _ = scene.pay(BANK.0, account, 1).result.unwrap());
        return "whole".into();
    }
    let client = scene.client(None).raw;
    let Ok(listed) = scene.finish(async move { client.nodes().await }) else {
        // Then `status` fails, and points to `/readyz`, which says what to do.
        let is_unadmitted = |node| scene.status(node).is_some_and(|it| it.unadmitted > 0);
        assert!(scene.nodes().into_iter().any(is_unadmitted), "{}", scene.unsettled());
        return "no directory".into();
    };
    let reason = listed.into_iter().find_map(|node| node.health?.hazard);
    reason.unwrap_or_else(|| panic!("`status` gives no reason: {}", scene.unsettled()))
}

#[test]
fn a_recovery_from_survivors_ends_in_a_whole_cluster_or_says_why_not() {
    // More seeds gain rarer failures: 16 of 120 runs once failed. Off to keep the tests short. Set
    // it after a change to recovery. See journal/bug-17-two-ranges-serve-one-account.md.
    let seeds = env::var("RECOVERIES").unwrap_or("0..16".into());
    let number = |text: &str| text.parse::<u64>().expect("RECOVERIES is a seed, or a range");
    let Some((first, end)) = seeds.split_once("..") else {
        return println!("{}", recover(number(&seeds), Trace::Story));
    };
    let failed = (number(first)..number(end)).filter(|&seed| {
        let end = panic::catch_unwind(|| recover(seed, Trace::Off));
        println!("seed {seed}: {}", end.as_deref().unwrap_or("FAILED"));
        end.is_err()
    });
    assert_eq!(Vec::from_iter(failed), [0; 0], "these seeds failed");
}
