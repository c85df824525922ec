//! Random recoveries, in a cluster of two cells. Ranges split, merge and move under load while nodes fall
//! behind, and then some disks are lost, copied or rolled back.
//!
//! No node may panic, no two logs of one cluster may differ, and no two leases on an account may overlap.
//! The plan is refused only if some keys have no replica. Otherwise every transfer that was acknowledged
//! up to the cut is kept, and so is every later one if the plan says so. If the cluster opens, a
//! cross-check of all history finds nothing, and sending everything again pays each transfer once.
//!
//! `RECOVERIES=100..500` runs other seeds, and `RECOVERIES=7` prints the story of one.

mod cells;
mod leftovers;
mod lost_reads;
mod moves;
mod openings;
mod readers;
mod regions;
mod survivors;
mod torn;

use std::{cell::RefCell, collections::BTreeMap, env, ops::Range, panic, rc::Rc, time::Duration};

use tally_client::{
    AccountId, Client, Leg, NewAccount, Status, Transfer, TransferId, Verification, When,
    feed::{ALL_ACCOUNTS, MAX_CHANGES},
};
use tally_ledger::keys;
use tally_recovery::{Applied, Orders, Plan, Refusal};
use tally_sim::{BANK, Disk, Layout, Rng, Scene, SimClient, Trace, ms};
use tally_storage::Change;
use tally_types::{Key, NodeId, RangeId, Timestamp};

const ACCOUNTS: [u64; 4] = [100, 200, 300, 400];

const USUAL_SEEDS: Range<u64> = 0..16;

/// About one recovery in sixteen ends torn, so a sweep that needs more seeds than this has lost its tears.
const MAX_EXTRA_SEEDS: u64 = 240;

/// The endings of [`recover`] that a sweep must meet.
const ENDINGS: [&str; 3] = ["whole", "open", "torn"];

/// Every transfer that was sent, and its timestamp if it was acknowledged.
type Sent = Rc<RefCell<Vec<(Transfer, Option<Timestamp>)>>>;

struct Run {
    scene: Scene,
    rng: Rng,
    sent: Sent,
}

impl Run {
    fn new(seed: u64, trace: Trace, archive_after: Option<Duration>) -> Self {
        let mut scene = Scene::new(&Layout { spares: 5, archive_after, ..Layout::plain(5) }, &[]);
        scene.trace = trace;
        for account in ACCOUNTS {
            let account =
                NewAccount { allow_negative: true, ..NewAccount::new(AccountId(account)) };
            scene.ask(async move |client| client.raw.open_account(account).await);
        }
        scene.run_for(ms(3000));
        Self { scene, rng: Rng::new(seed), sent: Sent::default() }
    }

    /// Starts a transfer, and does not wait for it.
    fn pay(&mut self) {
        let [from, to, ..] = self.rng.shuffled(ACCOUNTS)[..] else { unreachable!() };
        let (sent, amount) = (self.sent.clone(), self.rng.between(1..=1_000_000) as i64);
        let place = sent.borrow().len();
        let legs = [Leg::new(AccountId(from), -amount), Leg::new(AccountId(to), amount)];
        let transfer = Transfer::new(TransferId::new(&place.to_string()).unwrap(), legs).unwrap();
        sent.borrow_mut().push((transfer.clone(), None));
        let client = self.scene.client.raw.clone();
        let payment = async move {
            sent.borrow_mut()[place].1 =
                client.transfer(&transfer).await.ok().map(|it| it.timestamp);
        };
        self.scene.client.runtime().spawn(payment).forget();
    }

    /// What other programs read in the archive, if there is one, must be what statements show.
    fn assert_files_have_the_books(&mut self) {
        let (written, scene) = (self.scene.time(), &mut self.scene);
        if scene.machine(NodeId(1)).config.archive_after.is_none() {
            return;
        }
        let client = scene.client(None).raw;
        let ask = |scene: &mut Scene| {
            let client = client.clone();
            scene.finish(async move { client.archived_through().await }).unwrap()
        };
        while ask(scene) < written {
            assert!(scene.time() < written + ms(60_000), "the archive never caught up");
            scene.run_for(ms(500));
        }
        let history = scene.archive.history();
        for account in ACCOUNTS.map(AccountId) {
            let is_its = |key: &Key| *key == keys::account(account);
            let mut in_files = Vec::from_iter(history.iter().filter_map(|change| match change {
                Change::Version(key, it) if is_its(key) && it.delta != 0 => {
                    Some((it.head.written, it.delta))
                }
                _ => None,
            }));
            in_files.sort_by(|a, b| b.cmp(a));
            let client = client.clone();
            let statement = scene
                .finish(async move { client.statement(account, 1000, None).await })
                .unwrap()
                .unwrap();
            let entries = statement
                .entries
                .iter()
                .filter(|entry| entry.amount != 0)
                .map(|entry| (entry.timestamp, entry.amount));
            assert_eq!(in_files, Vec::from_iter(entries));
        }
    }

    /// Starts one order, which may well be refused.
    fn order(&mut self) {
        let Self { scene, rng, .. } = self;
        let account = rng.pick(&ACCOUNTS);
        let range = if rng.chance(0.2) { RangeId::DIRECTORY } else { scene.range_of(account) };
        let (client, node) = (scene.client.raw.clone(), NodeId(rng.between(1..=10) as u16));
        let (count, kind) = (rng.between(1..=5) as usize, rng.between(0..=6));
        let (from, to) = if rng.chance(0.8) { (0, 5) } else { (5, 0) };
        let zones = [rng.shuffled([4, 5]), rng.shuffled([1, 2, 3])].concat();
        let order = async move {
            match kind {
                0 | 1 => _ = client.split(AccountId(account)).await,
                2 | 3 => _ = client.merge(range).await,
                4 => _ = client.move_lease(range, node).await,
                _ => {
                    for zone in &zones[..count] {
                        _ = client
                            .move_replica(range, NodeId(zone + from), NodeId(zone + to))
                            .await;
                    }
                }
            }
        };
        scene.client.runtime().spawn(order).forget();
    }

    /// Gives some orders, and after each pays while some time passes.
    fn changes(&mut self, most: u64) {
        for _ in 0..self.rng.between(0..=most) {
            self.order();
            for _ in 0..self.rng.between(1..=4) {
                self.pay();
                let pause = self.rng.any_scale(ms(1500));
                self.scene.run_for(pause);
            }
        }
    }

    /// Returns the nodes whose disks are gone. Every node is left stopped.
    fn suffer(&mut self) -> Orders {
        let nodes = match self.rng.chance(0.6) {
            true => [self.rng.shuffled([4, 5]), vec![1, 2, 3]].concat(),
            false => self.rng.shuffled(1..=10),
        };
        let nodes = Vec::from_iter(nodes.into_iter().map(NodeId));
        let mut copies = Vec::new();
        self.changes(20);
        for &survivor in &nodes[..2] {
            match self.rng.between(0..=3) {
                0 => {}
                1 => copies.push((survivor, self.scene.copy_disk(survivor))),
                _ => self.scene.kill(survivor),
            }
            self.changes(4);
        }
        self.changes(20);
        // They stop one after another, so some logs end in entries that never committed.
        self.order();
        self.pay();
        let pause = self.rng.any_scale(ms(300));
        self.scene.run_for(pause);
        let pause = self.rng.pick(&[ms(0), ms(5), ms(1000)]);
        for node in self.rng.shuffled(self.scene.nodes()) {
            self.scene.kill(node);
            let pause = self.rng.up_to(pause);
            self.scene.run_for(pause);
        }
        for (node, mut copy) in copies {
            copy.is_known_copy = true;
            self.scene.swap_disk(node, copy);
        }
        if self.rng.chance(0.15) {
            for &node in &nodes[2..5] {
                let log = self.scene.copy_disk(node);
                self.scene.swap_disk(node, Disk::default().with_log_of(log));
            }
        }
        // Every request has its answer, or has given up, before another cluster could take it.
        self.scene.run_for(ms(200_000));
        let count = self.rng.pick(&[0, 2, 3, 3, 3, 3, 5]).min(nodes.len() - 2);
        Orders { lost: nodes[2..2 + count].iter().copied().collect(), ..Orders::default() }
    }

    /// Applies the plan on some disks, or on all and starts some nodes, and then plans anew.
    fn begin_again(&mut self, plan: Plan, orders: &Orders) -> Plan {
        let nodes = self.rng.shuffled(plan.stores.keys().copied());
        let some = &nodes[..self.rng.between(1..=nodes.len() as u64) as usize];
        if self.rng.chance(0.5) {
            self.scene.apply_plan(&plan);
            some.iter().chain(&orders.lost).for_each(|node| self.scene.start(*node));
            let pause = self.rng.any_scale(ms(10_000));
            self.scene.run_for(pause);
            return self.scene.plan_recovery(&Orders::default()).unwrap();
        }
        for &node in some {
            assert_eq!(self.scene.apply_plan_on(node, &plan), Applied::Done);
        }
        // As a server does, for a disk that has not run since.
        let inspect = |node| tally_recovery::Inspection {
            cluster: plan.parent.clone(),
            founded: None,
            ..self.scene.inspect(node)
        };
        Plan::new("second".into(), &Vec::from_iter(nodes.into_iter().map(inspect)), orders).unwrap()
    }

    /// Starts every node, and meanwhile restarts some.
    fn start(&mut self) {
        for node in self.rng.shuffled(self.scene.nodes()) {
            self.scene.start(node);
            let pause = self.rng.any_scale(ms(500));
            self.scene.run_for(pause);
        }
        for _ in 0..self.rng.between(0..=3) {
            let node = self.rng.pick(&self.scene.nodes());
            self.scene.kill(node);
            self.scene.start(node);
            let pause = self.rng.any_scale(ms(2000));
            self.scene.run_for(pause);
        }
    }

    /// Every acknowledged transfer up to `cut` must be in the feed, with the same timestamp.
    fn assert_kept_through(&mut self, cut: Timestamp) {
        let client = self.scene.client(None).raw.salvaging();
        let kept = self.scene.finish(timestamps_in_feed(client));
        for (transfer, at) in self.sent.borrow().iter() {
            let is_kept = at.is_none_or(|at| at > cut || kept.contains(&at));
            assert!(is_kept, "{transfer:?} was acknowledged at {at:?}, and lost; the cut is {cut}");
        }
    }

    fn assert_resending_pays_once(&mut self) {
        let (client, sent) = (self.scene.client(None).raw, self.sent.take());
        let mut expected = BTreeMap::from(ACCOUNTS.map(|account| (AccountId(account), 0)));
        for leg in sent.iter().flat_map(|(transfer, _)| transfer.legs()) {
            *expected.get_mut(&leg.account).unwrap() += leg.amount;
        }
        self.scene.finish(async move {
            assert_eq!(client.cross_check(1 << 20).await.unwrap().earliest, []);
            for (transfer, _) in &sent {
                assert_eq!(client.transfer(transfer).await.unwrap().status, Status::Committed);
            }
            let found = client.balances(&ACCOUNTS.map(AccountId), When::Now).await.unwrap().value;
            let found = found.into_iter().map(|account| account.unwrap().balance);
            assert_eq!(Vec::from_iter(found), Vec::from_iter(expected.into_values()));
            assert!(client.compare_replicas().await.unwrap().iter().all(|it| !it.diverge()));
        });
    }

    fn assert_serves_nobody(&mut self) {
        let client = self.scene.client(None).raw;
        let transfer = self.sent.borrow()[0].0.clone();
        self.scene.finish(async move {
            assert!(client.transfer(&transfer).await.is_err());
            assert!(client.balances(&[BANK], When::Now).await.is_err());
        });
    }
}

async fn timestamps_in_feed(client: Client<SimClient>) -> Vec<Timestamp> {
    let (mut feed, mut found) = (client.feed(ALL_ACCOUNTS, None).unwrap(), Vec::new());
    let end = client.clock().await.unwrap().latest;
    loop {
        let page = feed.next(MAX_CHANGES, ms(0)).await.unwrap();
        found.extend(page.events.iter().map(|event| event.timestamp));
        if page.through >= end {
            return found;
        }
    }
}

/// Returns how the run ended.
fn recover(mut run: Run) -> &'static str {
    let orders = run.suffer();
    let mut plan = match run.scene.plan_recovery(&orders) {
        Err(Refusal::NoReplica(holes)) => {
            for node in run.scene.nodes().into_iter().filter(|node| !orders.lost.contains(node)) {
                let replicas = run.scene.inspect(node).replicas;
                let mut spans = replicas.iter().map(|it| &it.state.descriptor.span);
                assert!(spans.all(|span| holes.iter().all(|hole| !hole.overlaps(span))));
            }
            return "no replica";
        }
        plan => plan.unwrap(),
    };
    if run.rng.chance(0.25) {
        plan = run.begin_again(plan, &orders);
    }
    run.scene.apply_plan(&plan);
    run.start();
    let verification = run.scene.verify_recovery();
    run.assert_kept_through(plan.lost_after().unwrap_or(Timestamp::MAX));
    match verification {
        Verification::Open(..) => {
            run.scene.settle();
            run.assert_resending_pays_once();
            run.assert_files_have_the_books();
            if plan.lost_after().is_none() { "whole" } else { "open" }
        }
        Verification::Shut(gap, findings) => {
            assert_eq!(Some(gap.intact_through), plan.lost_after());
            let client = run.scene.client(None).raw.salvaging();
            let all = run.scene.finish(async move { client.cross_check(1 << 20).await }).unwrap();
            assert_eq!(all.earliest, findings.earliest, "something before the cut is torn");
            run.assert_serves_nobody();
            // Not even after a second recovery, which loses nothing.
            assert!(matches!(run.scene.recover(&[]), Ok((_, Verification::Shut(..)))));
            "torn"
        }
        Verification::NotRecovered => panic!("the cluster has forgotten its recovery"),
    }
}

/// Runs the seeds that the variable `name` gives. By default it runs the [`USUAL_SEEDS`], and then goes on
/// until it has met each of the `endings`, since any change to the protocol gives a seed another run.
fn sweep(name: &str, endings: &[&str], run: fn(u64, Trace) -> &'static str) {
    let number = |text: &str| text.parse::<u64>().expect("a seed, or a range of them");
    // More seeds gain rarer failures. Off to keep the tests short. Set the variable after a change to
    // recovery. See journal/recovery.md.
    let (seeds, mut unmet) = match env::var(name) {
        Err(_) => (USUAL_SEEDS, endings.to_vec()),
        Ok(seeds) => match seeds.split_once("..") {
            Some((first, end)) => (number(first)..number(end), Vec::new()),
            None => return println!("{}", run(number(&seeds), Trace::Story)),
        },
    };
    let (mut seed, mut failed) = (seeds.start, Vec::new());
    while seed < seeds.end || !unmet.is_empty() && failed.is_empty() {
        assert!(seed < seeds.end + MAX_EXTRA_SEEDS, "no seed ends in these ways: {unmet:?}");
        let ending = panic::catch_unwind(|| run(seed, Trace::Off));
        println!("seed {seed}: {}", ending.as_deref().unwrap_or("FAILED"));
        match ending {
            Ok(ending) => unmet.retain(|other| *other != ending),
            Err(_) => failed.push(seed),
        }
        seed += 1;
    }
    assert_eq!(failed, [0; 0], "these seeds failed");
}

#[test]
fn a_recovery_keeps_all_that_it_says_and_opens_only_if_nothing_is_torn() {
    sweep("RECOVERIES", &ENDINGS, |seed, trace| recover(Run::new(seed, trace, None)));
}

#[test]
fn a_recovery_inherits_files_that_have_each_of_its_transfers_once() {
    sweep("ARCHIVED_RECOVERIES", &ENDINGS, |seed, trace| {
        recover(Run::new(seed, trace, Some(ms(300))))
    });
}
