//! The fence of a final backup: nothing commits behind its layer, and nothing of the present is told, whatever fails.

use std::{collections::BTreeSet, time::Duration};

use futures::{
    TryStreamExt,
    future::{RemoteHandle, join_all},
};
use tally_client::{
    Account, AccountId, Client, Cluster, Error, Leg, NewAccount, Start, Transfer, TransferId,
    Verification, Via, When,
    feed::ALL_ACCOUNTS,
    fence::{self, FenceStep},
};
use tally_ledger::keys;
use tally_sim::{BANK, Layout, Paid, Rng, Scene, SimClient, ms};
use tally_types::{
    Fence, FenceStage, Fenced, NodeId, Outcome, ScanKind, Scanned, Timestamp, testhooks,
};

const ALICE: u64 = 10;
const BOB: u64 = 20;
const CAROL: u64 = 30;
const ACCOUNTS: [u64; 3] = [ALICE, BOB, CAROL];
const RAISED: Fence = Fence { round: 0, stage: FenceStage::Raised };
const STOPPED: Error = Error::Fenced(Fenced { sealed_at: None });

/// Nodes 2, 3 and 4 serve Alice, Bob and Carol.
fn scene() -> Scene {
    Scene::new(&Layout::plain(5), &[(ALICE, 2), (BOB, 3), (CAROL, 4)])
}

fn sealed(at: Timestamp) -> Error {
    Error::Fenced(Fenced { sealed_at: Some(at) })
}

fn transfer(id: &str, from: u64, to: u64) -> Transfer {
    let legs = [Leg::new(AccountId(from), -1), Leg::new(AccountId(to), 1)];
    Transfer::new(TransferId::new(id).unwrap(), legs).unwrap()
}

fn attempt<T: 'static>(
    scene: &mut Scene,
    task: impl AsyncFnOnce(Client<SimClient>) -> Result<T, Error> + 'static,
) -> Result<T, Error> {
    let client = scene.client.raw.clone();
    scene.finish(async move { task(client).await })
}

fn balance(scene: &mut Scene, account: u64, when: When, via: Via) -> Result<i64, Error> {
    attempt(scene, async move |client| {
        let id = AccountId(account);
        let response = client.cluster().call(Account::request(id, when), via).await?;
        Ok(Account::from_response(id, response)?.value.expect("it is open").balance)
    })
}

/// What a layer would have.
#[derive(Debug)]
struct Layer {
    at: Timestamp,
    /// The timestamps of the transactions that have committed.
    commits: BTreeSet<Timestamp>,
}

async fn layer(client: &Client<SimClient>, floor: Timestamp) -> Result<Layer, Error> {
    let at = client.clock().await?.latest.max(floor.next());
    let pages = client.salvaging().pages(keys::span(), at, ScanKind::Records(Timestamp::ZERO));
    let mut commits = BTreeSet::new();
    for page in pages.try_collect::<Vec<_>>().await.map_err(Error::at_picked_timestamp)? {
        let Scanned::Records(records) = page else { panic!("{page:?}") };
        let committed = records.iter().filter(|(_, it)| it.outcome == Outcome::Committed);
        commits.extend(committed.map(|(_, it)| it.timestamp));
    }
    Ok(Layer { at, commits })
}

/// One run of the steps of `backup --final`. Returns the layer that the seal rests on.
async fn run_steps(client: &Client<SimClient>) -> Result<Layer, Error> {
    let fence = Fence::to_raise(fence::present(client).await?);
    let (seal, taken) = match fence.sealed_at() {
        Some(_) => (fence, None),
        None => {
            let FenceStep::Everywhere(high) = fence::advance(client, fence).await? else {
                return Err(Error::Unavailable);
            };
            let taken = layer(client, high).await?;
            assert!(taken.commits.last() <= Some(&high), "only a clock put a commit in the layer");
            (fence.at(FenceStage::Sealed(taken.at)), Some(taken))
        }
    };
    let FenceStep::Everywhere(_) = fence::advance(client, seal).await? else {
        return Err(Error::Unavailable);
    };
    let at = seal.sealed_at().expect("it is a seal");
    match taken {
        Some(taken) => Ok(taken),
        None => {
            let commits = layer(client, at).await?.commits.into_iter().filter(|it| *it <= at);
            Ok(Layer { at, commits: commits.collect() })
        }
    }
}

/// Runs those steps after a `delay`, and again until they succeed.
fn begin_fencing(scene: &Scene, delay: Duration) -> RemoteHandle<Layer> {
    let client = scene.client.raw.clone();
    scene.client.runtime().spawn(async move {
        client.cluster().sleep(delay).await;
        loop {
            match run_steps(&client).await {
                Ok(layer) => return layer,
                Err(error) => assert!(error.is_passing(), "{error}"),
            }
            client.cluster().sleep(ms(50)).await;
        }
    })
}

fn fence(scene: &mut Scene) -> Layer {
    let fencing = begin_fencing(scene, Duration::ZERO);
    scene.finish(fencing)
}

fn advance(scene: &mut Scene, next: Fence) -> FenceStep {
    attempt(scene, async move |client| fence::advance(&client, next).await).unwrap()
}

fn call_off(scene: &mut Scene) -> Option<Fence> {
    attempt(scene, async |client| fence::call_off(&client).await).unwrap()
}

/// Every range refuses new writes and reads of the present, and has committed just what the layer has.
#[track_caller]
fn assert_sealed(scene: &mut Scene, taken: &Layer, paid: &[Paid]) {
    let refusal = sealed(taken.at);
    for account in [BANK.0, ALICE, BOB, CAROL] {
        assert_eq!(balance(scene, account, When::Now, Via::Route), Err(refusal.clone()));
        let new = transfer("late", account, if account == BOB { ALICE } else { BOB });
        let paid = attempt(scene, async move |client| client.transfer(&new).await);
        assert_eq!(paid, Err(refusal.clone()));
    }
    scene.run_for(ms(2000));
    let later = attempt(scene, async |client| layer(&client, Timestamp::ZERO).await).unwrap();
    assert_eq!(later.commits, taken.commits);
    for receipt in paid.iter().filter_map(|paid| paid.result.as_ref().ok()) {
        assert!(taken.commits.contains(&receipt.timestamp), "{receipt:?} is not in the layer");
    }
}

fn restart_all(scene: &mut Scene) {
    scene.nodes().into_iter().for_each(|node| scene.cut_power(node));
    scene.nodes().into_iter().for_each(|node| scene.start(node));
    scene.settle();
}

#[test]
fn a_sealed_cluster_tells_only_the_past_even_after_a_power_cut() {
    let mut scene = scene();
    let first = scene.ask(async |client| client.transfer(&transfer("a", ALICE, BOB)).await);
    let taken = fence(&mut scene);
    restart_all(&mut scene);
    assert_sealed(&mut scene, &taken, &[]);

    let (at, refusal) = (taken.at, sealed(taken.at));
    assert_eq!(balance(&mut scene, BOB, When::At(at), Via::Route), Ok(Scene::FUNDS + 1));
    for node in scene.nodes() {
        for when in [When::At(at.next()), When::Within(ms(60_000))] {
            assert_eq!(balance(&mut scene, BOB, when, Via::Node(node)), Err(refusal.clone()));
        }
    }
    attempt(&mut scene, async move |client| {
        assert_eq!(client.transfer(&transfer("a", ALICE, BOB)).await, Ok(first));
        let new = transfer("b", ALICE, BOB);
        let found = client.find_transfer(AccountId(ALICE), new.id()).await;
        assert_eq!(found.err(), Some(refusal.clone()));
        let opened = client.open_account(NewAccount::new(AccountId(99))).await;
        assert_eq!(opened.err(), Some(refusal.clone()));
        assert_eq!(client.audit(None).await.err(), Some(refusal));
        client.audit(Some(at)).await?;
        client.actions(None, None, 10).await
    })
    .unwrap();
}

#[test]
fn a_transfer_that_only_a_recovery_can_decide_is_in_the_layer() {
    for delay in 0..12 {
        let mut scene = scene();
        let payment = scene.begin_paying(ALICE, BOB, 5);
        scene.run_for(Duration::from_micros(500) * delay);
        scene.cut_power(NodeId(2));
        let taken = fence(&mut scene);
        let paid = scene.finish(payment);
        scene.start(NodeId(2));
        assert_sealed(&mut scene, &taken, &[paid]);
    }
    assert!(testhooks::was_reached("recovery committed"), "no power cut left a staging record");
}

#[test]
fn a_leaseholder_that_never_heard_of_the_fence_neither_pays_nor_tells_the_present() {
    let (mut scene, deaf) = (scene(), NodeId(2));
    scene.network.cut(&[deaf], &[1, 3, 4, 5].map(NodeId));
    let taken = fence(&mut scene);
    assert!(balance(&mut scene, ALICE, When::Now, Via::Node(deaf)).is_err());
    let request = transfer("astray", ALICE, BOB).request();
    let runtime = scene.client.runtime().clone();
    assert!(scene.finish(async move { runtime.call(request, Via::Node(deaf)).await }).is_err());
    scene.network.heal();
    scene.settle();
    scene.hand_lease(ALICE, deaf);
    assert_sealed(&mut scene, &taken, &[]);
}

#[test]
fn splits_merges_and_moves_keep_the_seal() {
    let layout = Layout { spares: 5, ..Layout::plain(5) };
    let mut scene = Scene::new(&layout, &[(ALICE, 2), (CAROL, 4)]);
    scene.ask(async |client| client.open(NewAccount::new(AccountId(BOB))).await);
    let taken = fence(&mut scene);
    scene.ask(async |client| client.raw.split(AccountId(BOB)).await);
    let carols = scene.range_of(CAROL);
    scene.ask(async move |client| client.raw.merge(carols).await);
    let bobs = scene.range_of(BOB);
    for from in 1..=5 {
        let (from, to) = (NodeId(from), NodeId(from + 5));
        scene.ask(async move |client| client.raw.move_replica(bobs, from, to).await);
    }
    assert_sealed(&mut scene, &taken, &[]);
}

#[test]
fn a_recovery_gives_every_range_the_seal_that_any_survivor_knows_of() {
    let layout = Layout { spares: 5, ..Layout::plain(5) };
    let mut scene = Scene::new(&layout, &[(ALICE, 1), (BOB, 1), (CAROL, 1)]);
    let carols = scene.range_of(CAROL);
    for from in 1..=5 {
        let (from, to) = (NodeId(from), NodeId(from + 5));
        scene.ask(async move |client| client.raw.move_replica(carols, from, to).await);
    }
    // The only survivors of all the other ranges miss the fence.
    scene.run_for(ms(3000));
    [4, 5].into_iter().for_each(|node| scene.kill(NodeId(node)));
    let taken = fence(&mut scene);
    let (_, verification) = scene.recover(&[1, 2, 3]).unwrap();
    assert!(matches!(verification, Verification::Open(..)), "{verification:?}");
    scene.settle();
    assert_sealed(&mut scene, &taken, &[]);
}

#[test]
fn a_fence_that_is_called_off_cannot_be_sealed_or_raised_by_a_late_step() {
    let mut scene = scene();
    assert_eq!(call_off(&mut scene), None);
    let FenceStep::Everywhere(high) = advance(&mut scene, RAISED) else { panic!() };
    assert_eq!(scene.pay(ALICE, BOB, 1).result, Err(STOPPED));
    assert_eq!(scene.balance(BOB), Scene::FUNDS);

    let called_off = Some(RAISED.at(FenceStage::CalledOff));
    assert_eq!(call_off(&mut scene), called_off);
    for late in [RAISED, RAISED.at(FenceStage::Sealed(high))] {
        assert_eq!(advance(&mut scene, late), FenceStep::Blocked(called_off));
    }
    scene.pay(ALICE, BOB, 1).result.unwrap();

    // The first command's layer lacks that payment, so its seal must not fit the next round either.
    let second = Fence::to_raise(called_off);
    assert!(matches!(advance(&mut scene, second), FenceStep::Everywhere(_)));
    let late = advance(&mut scene, RAISED.at(FenceStage::Sealed(high)));
    assert_eq!(late, FenceStep::Blocked(Some(second)));
    call_off(&mut scene);
    scene.verify();
}

#[test]
fn of_a_seal_and_a_call_off_that_race_one_has_every_range() {
    let mut were_sealed = BTreeSet::new();
    for lead in 0..12 {
        let mut scene = scene();
        let FenceStep::Everywhere(high) = advance(&mut scene, RAISED) else { panic!() };
        let taken = attempt(&mut scene, async move |client| layer(&client, high).await).unwrap();
        let (seal, client) = (RAISED.at(FenceStage::Sealed(taken.at)), scene.client.raw.clone());
        let sealing = scene.client.runtime().spawn(async move {
            client.cluster().sleep(ms(4 * lead)).await;
            fence::advance(&client, seal).await
        });
        let is_sealed = call_off(&mut scene) == Some(seal);
        assert_eq!(matches!(scene.finish(sealing), Ok(FenceStep::Everywhere(_))), is_sealed);
        if is_sealed {
            assert_sealed(&mut scene, &taken, &[]);
        } else {
            ACCOUNTS.iter().for_each(|it| _ = scene.pay(*it, BANK.0, 1).result.unwrap());
        }
        were_sealed.insert(is_sealed);
    }
    assert_eq!(were_sealed.len(), 2);
}

#[test]
fn the_feed_gives_every_change_and_then_says_that_the_books_have_ended() {
    let mut scene = scene();
    let since = scene.time();
    let begin = |scene: &Scene| {
        let client = scene.client.raw.clone();
        scene.client.runtime().spawn(async move {
            let mut feed = client.feed(ALL_ACCOUNTS, Some(Start::Since(since))).unwrap();
            let mut seen = Vec::new();
            loop {
                match feed.next(3, ms(500)).await {
                    Ok(page) => seen.extend(page.events.iter().map(|event| event.timestamp)),
                    Err(error) => return (seen, error),
                }
            }
        })
    };
    let (early, fencing) = (begin(&scene), begin_fencing(&scene, ms(300)));
    scene.keep_paying(ALICE, BOB, 50, ms(10));
    let taken = scene.finish(fencing);
    let expected = Vec::from_iter(taken.commits.range(since..).copied());
    assert!(expected.len() > 10);
    for feed in [early, begin(&scene)] {
        assert_eq!(scene.finish(feed), (expected.clone(), sealed(taken.at)));
    }
}

/// One fault, which the next undoes if it must.
fn upset(scene: &mut Scene, rng: &mut Rng, orders: &mut Vec<RemoteHandle<()>>) {
    let (account, nodes) = (rng.pick(&ACCOUNTS), scene.nodes());
    let node = scene.leaseholder(account).unwrap_or(rng.pick(&nodes));
    let (client, range, to) = (scene.client.raw.clone(), scene.range_of(account), rng.pick(&nodes));
    let length = rng.any_scale(ms(900));
    match rng.between(0..=5) {
        0 => {
            scene.cut_power(node);
            scene.run_for(length);
            scene.start(node);
        }
        1 => {
            let others = Vec::from_iter(nodes.into_iter().filter(|it| *it != node));
            scene.network.cut(&[node], &others);
            scene.run_for(length);
            scene.network.heal();
        }
        2 => {
            scene.pause(node);
            scene.run_for(length);
            scene.resume(node);
        }
        kind => orders.push(scene.client.runtime().spawn(async move {
            // Any of these may be refused.
            _ = match kind {
                3 => client.split(AccountId(account + 1)).await,
                4 => client.merge(range).await,
                _ => client.move_lease(range, to).await,
            };
        })),
    }
    scene.run_for(rng.up_to(ms(150)));
}

#[test]
fn under_faults_the_layer_has_every_commit_and_no_refused_transfer_commits() {
    let (mut committed, mut refused) = (0, 0);
    let mut rng = Rng::for_scenario();
    for _ in 0..16 {
        let mut scene = scene();
        let payments = Vec::from_iter((0..150).map(|number| {
            let [from, to] = rng.shuffled(ACCOUNTS)[..2] else { unreachable!() };
            let (client, sent) = (scene.client.clone(), transfer(&format!("p{number}"), from, to));
            scene.client.runtime().spawn(async move {
                client.runtime().sleep(ms(10) * number).await;
                (client.raw.transfer(&sent).await, sent)
            })
        }));
        // The first command is killed at some point, and two more then run side by side.
        let mut killed = Some(begin_fencing(&scene, rng.up_to(ms(800))));
        let (mut orders, mut rivals) = (Vec::new(), Vec::new());
        for step in 0..8 {
            upset(&mut scene, &mut rng, &mut orders);
            if step == 3 {
                drop(killed.take());
                rivals.extend([0, 1].map(|_| begin_fencing(&scene, rng.up_to(ms(100)))));
            }
        }
        let [taken, rival] = &scene.finish(join_all(rivals))[..] else { unreachable!() };
        assert_eq!((taken.at, &taken.commits), (rival.at, &rival.commits));
        scene.finish(join_all(orders));
        let answers = scene.finish(join_all(payments));
        scene.settle();
        assert_sealed(&mut scene, taken, &[]);
        for (answer, sent) in answers {
            let again = attempt(&mut scene, async move |client| client.transfer(&sent).await);
            match &again {
                Ok(receipt) => assert!(taken.commits.contains(&receipt.timestamp)),
                Err(error) => assert_eq!(*error, sealed(taken.at)),
            }
            match answer {
                Ok(_) => assert_eq!(again, answer),
                Err(error) => assert!(error.is_in_doubt() || again.is_err(), "{error}"),
            }
            *(if again.is_ok() { &mut committed } else { &mut refused }) += 1;
        }
    }
    assert!(committed > 100 && refused > 100, "{committed} committed, and {refused} were refused");
}
