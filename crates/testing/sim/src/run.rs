//! From a seed to a verdict.

use std::{
    collections::BTreeMap,
    panic::{self, AssertUnwindSafe},
    time::Duration,
};

use tally_checker::Counts;
use tally_types::testhooks::{self, Bug, Limit, Variants};

use crate::{
    Fault, Layout, Rng, Trace, Workload, World, feed, formats, general::GeneralTransactions,
    indexes, ms, nemesis::Nemesis, scans,
};

/// Half of all runs have these limits, so that a few holds on an account need an index, reads revoke votes, and rows are preloaded.
const SMALL_LIMITS: &[(Limit, usize)] = &[
    (Limit::ListedReservations, 1),
    (Limit::RepeatedReservations, 2),
    (Limit::CellVoters, 0),
    (Limit::AuditLookups, 1),
    (Limit::WatchedIntents, 1),
    (Limit::RevocationMillis, 8),
    (Limit::PreloadedRows, 1),
];

/// All that a seed decides before its run begins.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The cluster.
    pub layout: Layout,
    /// The traffic.
    pub workload: Workload,
    /// How many clients run general transactions beside it.
    pub transactors: usize,
    /// How many bytes are added to most of their values.
    pub padding: usize,
    /// The kinds of trouble. One that is listed twice is twice as likely.
    pub faults: Vec<Fault>,
    /// About how far apart faults come.
    pub gap: Duration,
    /// How long traffic and faults go on.
    pub length: Duration,
    /// How long the turns of the first founders take. Those of the other nodes take no time.
    pub turn_times: Vec<Duration>,
    /// A mistake for the nodes to make. Then only what clients saw is checked.
    pub bug: Option<Bug>,
    /// If the cluster is upgraded, the only variants that may be encoded until that is finalized.
    pub old_variants: Option<Variants>,
    /// How much to print.
    pub trace: Trace,
    rng: Rng,
    /// The generator of the client that scans under faults, if there is one.
    scanner: Option<Rng>,
    /// The same for the consumer of the change feed.
    follower: Option<Rng>,
    /// The same for the users of the ledger's indexes.
    indexer: Option<Rng>,
}

/// How a run went.
#[derive(Clone, Debug, PartialEq)]
pub struct Outcome {
    /// What was checked, or what was wrong.
    pub verdict: Result<Counts, String>,
    /// Differs between any two runs that went differently.
    pub fingerprint: u64,
    /// How often each rare path was taken.
    pub reached: BTreeMap<&'static str, u64>,
}

impl Plan {
    /// The plan of one seed.
    pub fn new(seed: u64) -> Self {
        let (mut rng, mut scanner) = (Rng::new(seed), Rng::new(seed ^ 1 << 63));
        let mut follower = Rng::new(seed ^ 1 << 62);
        let (layout, workload) = (Layout::draw(&mut rng.fork()), Workload::draw(&mut rng.fork()));
        let mut faults = Fault::draw(&mut rng.fork());
        if Rng::new(seed ^ 1 << 61).chance(0.25) {
            faults.extend([Fault::FullDisk].repeat(faults.len().div_ceil(6)));
        }
        let mut threads = Rng::new(seed ^ 1 << 59);
        let slow_threads = threads.pick(&[0, 0, 0, 0, 1, 5]);
        let turn_time = |_| Duration::from_micros(threads.pick(&[300, 1300, 1600, 2500]));
        Self {
            layout,
            workload,
            faults,
            gap: ms(rng.pick(&[400, 1000, 1000, 2500])),
            length: Duration::from_secs(rng.pick(&[10, 15, 25])),
            transactors: Rng::new(!seed).pick(&[0, 0, 2, 6]),
            padding: 0,
            turn_times: (0..slow_threads).map(turn_time).collect(),
            bug: None,
            old_variants: None,
            trace: Trace::Off,
            rng,
            scanner: scanner.chance(0.5).then_some(scanner),
            follower: follower.chance(0.5).then_some(follower),
            indexer: None,
        }
    }

    /// The same plan, but history soon moves to the archive, which fails now and then.
    pub fn with_archive(mut self) -> Self {
        self.layout.archive_after = Some(ms(self.rng.pick(&[0, 300, 1000, 3000])));
        self.faults.extend([Fault::FailingArchive].repeat(self.faults.len().div_ceil(4)));
        let more = [Fault::DamagedArchive, Fault::PrivateArchive];
        self.faults.extend(more.repeat(self.faults.len().div_ceil(10)));
        self
    }

    /// The same plan, but stores are also lost in part, moved back, and initialised again, and
    /// processes come back after they have been replaced.
    pub fn with_store_faults(mut self) -> Self {
        self.faults.extend(Fault::OF_STORES.repeat(self.faults.len().div_ceil(8)));
        self
    }

    /// The same plan, but with blackouts amid changes of members. Every zone has a spare, and no clock lies.
    pub fn with_cold_starts(mut self) -> Self {
        self.layout.voters = self.layout.voters.max(3);
        (self.layout.spares, self.layout.policy.automatic) = (self.layout.voters, true);
        self.layout.limits.timestamp_lanes =
            self.layout.limits.timestamp_lanes.max(4 * self.layout.voters);
        self.faults.retain(|fault| !Fault::LIES.contains(fault));
        self.faults.extend([Fault::ColdStart].repeat(self.faults.len().div_ceil(2)));
        self
    }

    /// The same plan, but the cluster is upgraded node by node, and its format raised in mid-run.
    pub fn with_upgrade(mut self) -> Self {
        self.layout.release = formats::OLD_RELEASE;
        self.old_variants = Some(formats::old_variants());
        self.faults.extend([Fault::Upgrade].repeat(self.faults.len()));
        self
    }

    /// The same plan, but with general transactions whose values are too large for a leaseholder to keep.
    pub fn with_large_values(mut self) -> Self {
        (self.transactors, self.padding) = (self.transactors.max(2), 1100);
        self
    }

    /// The same plan, but clients also use the ledger's indexes.
    pub fn with_indexes(mut self) -> Self {
        (self.indexer, self.workload.has_tags) = (Some(self.rng.fork()), true);
        self
    }

    /// The same plan, but many requests are a card issuer's. Those multiply amounts, so none is huge.
    pub fn with_cards(mut self) -> Self {
        self.workload.cards = self.rng.pick(&[0.3, 0.6, 0.9]);
        self.workload.largest = self.workload.largest.min(1000);
        self
    }

    /// The same plan, but accounts have limits, which keep changing. Those are narrow numbers, so no amount is huge.
    pub fn with_limits(mut self) -> Self {
        self.workload.limits = self.rng.pick(&[0.03, 0.1, 0.2]);
        self.workload.account_ops = self.workload.account_ops.max(0.2);
        self.workload.largest = self.workload.largest.min(1000);
        self
    }

    /// The same plan, but many requests have business dates or read by them, and a day ends during the run.
    /// Most such runs have a time zone, whose offset may change at that very midnight.
    pub fn with_dates(mut self) -> Self {
        let today = tally_client::Day::of(self.layout.start);
        let hour = |hours: i64| (i64::from(today.number()) * 24 + hours) * 3600;
        let zones: [&[(i64, i32)]; 6] = [
            &[],
            &[(0, 9 * 3600)],
            &[(0, -5 * 3600), (hour(-41), -4 * 3600)],
            &[(0, 5 * 3600 + 2700), (hour(-20), 4 * 3600 + 2700)],
            // Midnight is skipped, or the hour before it comes twice.
            &[(0, -5 * 3600), (hour(29), -4 * 3600)],
            &[(0, -2 * 3600), (hour(26), -3 * 3600)],
        ];
        self.layout.zone = tally_checker::Zone(self.rng.pick(&zones).to_vec());
        let midnight = self.layout.calendar().end_of(today).next();
        (self.layout.start, self.workload.dates_around) =
            (midnight - Duration::from_secs(7), Some((today, midnight)));
        self.workload.payments = self.workload.payments.max(0.3);
        self.workload.largest = self.workload.largest.min(1000);
        self
    }

    /// Runs it on the calling thread.
    pub fn run(&self) -> Outcome {
        testhooks::plant(self.bug);
        testhooks::set_limits(if self.rng.clone().chance(0.5) { SMALL_LIMITS } else { &[] });
        testhooks::take_reached();
        testhooks::allow_only(self.old_variants.clone());
        let mut rng = self.rng.clone();
        let mut world = World::new(&self.layout, rng.fork());
        (world.trace, world.invariants.disabled) = (self.trace, self.bug.is_some());
        let verdict = panic::catch_unwind(AssertUnwindSafe(|| self.play(&mut world, &mut rng)));
        let verdict = verdict.map_err(|panic| match panic.downcast::<String>() {
            Ok(message) => *message,
            Err(panic) => panic.downcast_ref::<&str>().copied().unwrap_or("a panic").into(),
        });
        testhooks::plant(None);
        testhooks::set_limits(&[]);
        testhooks::allow_only(None);
        Outcome { verdict, fingerprint: world.fingerprint(), reached: testhooks::take_reached() }
    }

    pub(crate) fn play(&self, world: &mut World, rng: &mut Rng) -> Counts {
        let end = world.time() + self.length;
        if self.layout.are_confined(&self.layout.founders()) {
            // No write is taken until a spare has a vote.
            world.nodes().into_iter().for_each(|node| world.start(node));
        }
        for (node, turn_time) in self.layout.founders().into_iter().zip(&self.turn_times) {
            world.machine(node).turn_time = *turn_time;
        }
        world.network.splits_off_heartbeats = rng.chance(0.5);
        let places = [None, Some(rng.pick(&world.nodes())), Some(rng.pick(&world.nodes()))];
        let places = places.into_iter().chain([None; 16]);
        let clients: Vec<_> = places.map(|beside| world.client(beside)).collect();
        let runtime = clients[0].runtime().clone();
        let general =
            (self.transactors > 0).then(|| GeneralTransactions::start(self, &clients, end));
        let scan = |rng| runtime.spawn(scans::keep_scanning(clients.clone(), rng, end));
        let scanner = self.scanner.clone().map(scan);
        let accounts = self.workload.accounts;
        let follow = |rng| runtime.spawn(feed::keep_following(clients.clone(), accounts, rng, end));
        let follower = self.follower.clone().map(follow);
        let use_indexes = |rng| runtime.spawn(indexes::keep_using(clients.clone(), rng, end));
        let indexer = self.indexer.clone().map(use_indexes);
        let traffic = runtime.spawn(self.workload.clone().run(clients, rng.fork(), end));
        let nemesis = Nemesis::new(world, &self.layout, self.workload.accounts, rng.fork());
        nemesis.run(&self.faults, self.gap, end);
        world.finish(traffic);
        scanner.into_iter().chain(follower).for_each(|reader| world.finish(reader));
        if let Some(indexer) = indexer {
            let doubtful = world.finish(indexer);
            world.settle();
            let client = world.client(None);
            world.finish(indexes::settle(client, doubtful));
        }
        if let Some(general) = general {
            general.verify(world);
        }
        if self.old_variants.is_some() {
            world.finish_upgrade();
        }
        let counts = world.verify();
        let were_honest = world.history.borrow().lies.is_none();
        let tied = testhooks::was_reached("timestamps tied");
        assert!(!(were_honest && tied), "two writes of a row tied, though no clock lied");
        // So little memory that it takes several windows.
        let raw = world.client(None).raw;
        let findings = world.finish(async move { raw.cross_check(128 << 10).await });
        let torn = findings.expect("a healed cluster answers").earliest;
        assert!(torn.is_empty(), "transactions are torn: {torn:?}");
        counts
    }
}
