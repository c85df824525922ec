//! A cluster of any size through one fixed story, counting what is sent in each second of it.
//!
//! ```text
//! cargo run --release -p tally-sim -- scale --nodes 400
//! ```
//!
//! The cluster is founded with all its ranges in place. Then clients with no routes start at full
//! rate, everything is killed and started at once, and at last a zone is lost and comes back.
//!
//! Simulated work takes no time, so no queue ever builds up. What would be an overload shows as a
//! count: calls for each request, or what the busiest node is sent. The clients' history is
//! checked, but not each step of each node, which would cost too much at this size.

mod load;
pub(crate) mod meter;
mod sets;

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use tally_directory::Policy;
use tally_routing::RELAY_ABOVE;
use tally_types::{NodeId, RangeId};

use self::{
    load::{OpenLoopLoad, Served},
    meter::Meter,
};
use crate::{Layout, RandomStalls, Rng, World, ms};

const ZONES: u16 = 5;
const SECOND: Duration = ms(1000);
const POLL: Duration = ms(100);
/// The longest that anything is waited for, in seconds.
const WAIT_TIMEOUT_SECONDS: u32 = 120;

/// Runs a large cluster through a cold start and the loss of a zone, and counts its messages
#[derive(Clone, Debug, clap::Args)]
pub struct Scale {
    /// How many nodes: a multiple of five
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u16).range(5..1000))]
    pub nodes: u16,
    /// How many ranges for each node
    #[arg(long, default_value_t = 50)]
    pub ranges: u64,
    /// How many clients for each node, each with its own routes
    #[arg(long, default_value_t = 1.0)]
    pub clients: f64,
    /// Transfers a second for each node, with 14 reads for every 3
    #[arg(long, default_value_t = 15.0)]
    pub rate: f64,
    /// Loses one node for good, in place of the other faults, and waits for its repair
    // Gains the time to rebuild a node's 250 replicas: 17, 12 and 32 s on 20, 80 and 400 nodes. Off
    // because it replaces the other faults. Turn it on after a change to placement or snapshots.
    // See journal/cells-or-random.md.
    #[arg(long)]
    pub repair: bool,
    /// Freezes each node for this share of the time, in place of the other faults, and counts what moves
    // Gains the counts in journal/holding-still.md. Off because it replaces the other faults. Turn it on
    // after a change to placement, verdicts or leases.
    #[arg(long, conflicts_with = "repair")]
    pub stalls: Option<f64>,
    /// Picks the layout and the requests
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// One second of the story.
#[derive(Clone, Debug, Default)]
pub struct Second {
    /// What was going on.
    pub label: &'static str,
    /// What the clients got.
    pub served: Served,
    /// What was sent.
    pub meter: Meter,
}

struct Story<'a> {
    scale: &'a Scale,
    world: World,
    rng: Rng,
    served: Rc<RefCell<Served>>,
    seconds: Vec<Second>,
}

impl Scale {
    /// Tells the story as it goes, and returns its seconds. A broken promise is a panic.
    pub fn run(&self) -> Vec<Second> {
        assert!(!self.repair || self.nodes > ZONES, "a repair needs a node to go to");
        let mut rng = Rng::new(self.seed);
        let ranges = sets::lay_out(self, &mut rng);
        sets::describe(&ranges, self.nodes, &mut rng);
        let mut layout = Layout { spares: self.nodes - ZONES, ..Layout::plain(ZONES) };
        layout.policy = Policy { repair_after: self.repair_after(), ..Policy::default() };

        layout.relays = usize::from(self.nodes) > RELAY_ABOVE;

        let mut world = World::with_ranges(&layout, rng.fork(), &ranges);
        world.invariants.disabled = true;
        let (served, seconds) = Default::default();
        let mut story = Story { scale: self, world, rng, served, seconds };

        story.begin();
        let load = story.gather();
        story.watch("cold clients", 3);
        story.watch("steady", 1);
        let load = match self.stalls {
            Some(share) => story.hold_still(load, share),
            None if self.repair => story.lose_a_node(load),
            None => story.lose_all(load),
        };
        drop(load);
        story.check();
        story.seconds
    }

    fn repair_after(&self) -> Duration {
        if self.repair { SECOND * 4 } else { Policy::default().repair_after }
    }
}

impl Story<'_> {
    fn begin(&mut self) {
        let took = self.world.time();
        assert!(
            self.world
                .run_until(POLL, SECOND * WAIT_TIMEOUT_SECONDS, |world| world.is_all_served())
        );
        println!("Every range had a leaseholder {:.1?} after founding", self.world.time() - took);
        let opening = load::open_accounts(self.world.client(None), self.scale.accounts());
        self.world.finish(opening);
        self.world.run_for(SECOND * 2);
        self.world.meter = Some(Meter::default());
        println!("\n{}", Second::heading());
        self.watch("idle", 1);
    }

    fn gather(&mut self) -> OpenLoopLoad {
        let count = (self.scale.clients * f64::from(self.scale.nodes)).max(1.0) as usize;
        let zones = (1..=ZONES).cycle().map(NodeId).take(count);
        let clients = zones.map(|node| self.world.client_in_zone_of(node, None)).collect();
        OpenLoopLoad::start(self.scale, clients, self.rng.fork(), self.served.clone())
    }

    fn lose_all(&mut self, load: OpenLoopLoad) -> OpenLoopLoad {
        drop(load);
        let nodes = self.world.nodes();
        nodes.iter().for_each(|&node| self.world.cut_power(node));
        nodes.iter().for_each(|&node| self.world.start(node));
        let load = self.gather();
        self.watch_until("everything cold", 6, |it| it.is_all_served() && it.is_all_ready());
        self.watch_until("leases spread", 0, World::has_even_leases);

        let directory_leader = self.directory_leader();
        let zone: Vec<_> =
            nodes.iter().filter(|node| node.0 % ZONES == directory_leader.0 % ZONES).collect();
        zone.iter().for_each(|&&node| self.world.kill(node));
        self.watch_until("a zone lost", 3, World::is_all_served);
        for &node in zone {
            // Connections that were tried meanwhile would have been refused.
            self.world.break_connections(node);
            self.world.start(node);
        }
        self.watch_until("and back", 6, World::is_all_ready);
        self.watch_until("leases spread", 0, World::has_even_leases);
        load
    }

    fn lose_a_node(&mut self, load: OpenLoopLoad) -> OpenLoopLoad {
        let victim = NodeId(self.directory_leader().0 % self.scale.nodes + 1);
        let held = self.world.status(victim).map_or(0, |it| it.replicas);
        self.world.kill(victim);
        self.watch("a node lost", self.scale.repair_after().as_secs() as u32);
        self.watch_until("repair", 0, |world| {
            let keeps = |(_, it): (_, &tally_range::Replica)| {
                it.descriptor().members().any(|node| node == victim)
            };
            world.is_all_served() && !world.leaseholders().into_iter().any(keeps)
        });
        let statuses = || self.world.nodes().into_iter().filter_map(|node| self.world.status(node));
        println!(
            "{held} replicas were rebuilt, by {} senders and {} receivers",
            statuses().filter(|it| it.counters.snapshot_bytes > 0).count(),
            statuses().filter(|it| it.counters.snapshots > 0).count(),
        );
        load
    }

    fn hold_still(&mut self, load: OpenLoopLoad, share: f64) -> OpenLoopLoad {
        let mut stalls = RandomStalls::new(share, self.rng.fork());
        for (label, seconds) in [("the first minute", 60), ("the next five", 300)] {
            let before = self.changes();
            for _ in 0..seconds * SECOND.as_millis() / RandomStalls::STEP.as_millis() {
                stalls.step(&mut self.world);
                self.world.run_for(RandomStalls::STEP);
            }
            self.record(label);
            let changes = self.changes().into_iter().map(|(name, it)| (name, it - before[name]));
            let changes = BTreeMap::from_iter(changes.filter(|(_, count)| *count > 0));
            println!("{label}: {} ranges, {changes:?}", self.world.leaseholders().len());
        }
        stalls.end(&mut self.world);
        load
    }

    /// The changes that the directory has asked for, by cause, and what the nodes have counted of them.
    fn changes(&self) -> BTreeMap<&'static str, u64> {
        let mut sums = BTreeMap::new();
        for status in self.world.nodes().into_iter().filter_map(|node| self.world.status(node)) {
            let counters = status.counters;
            let effects = [
                ("tenures", counters.leases_opened),
                ("leases_lost", counters.leases_lost),
                ("snapshots", counters.snapshots),
            ];
            for (name, count) in counters.changes.iter().chain(effects) {
                *sums.entry(name).or_default() += count;
            }
        }
        sums
    }

    fn check(&mut self) {
        self.world.run_for(SECOND);
        let client = self.world.client(None);
        self.world.finish(async move { client.audit(None).await }).expect("the books can be read");
        let report =
            tally_checker::check(std::mem::take(&mut self.world.history.borrow_mut().events));
        assert!(report.passed(), "the history is wrong: {report}");
        println!("\n{report}");
    }

    fn directory_leader(&self) -> NodeId {
        let (node, replica) = self.world.leaseholders()[0];
        assert_eq!(replica.descriptor().id, RangeId::DIRECTORY);
        node
    }

    fn watch(&mut self, label: &'static str, seconds: u32) {
        for _ in 0..seconds {
            self.world.run_for(SECOND);
            self.record(label);
        }
    }

    /// Watches for at least `seconds` and until `done`, and says how long that took.
    fn watch_until(&mut self, label: &'static str, seconds: u32, done: impl Fn(&World) -> bool) {
        let (began, mut took) = (self.world.time(), None);
        if seconds == 0 && done(&self.world) {
            return println!("{label}: settled already");
        }
        for second in 1..=WAIT_TIMEOUT_SECONDS {
            for _ in 0..10 {
                self.world.run_for(POLL);

                took = took.or_else(|| done(&self.world).then(|| self.world.time() - began));
            }
            self.record(label);
            if let Some(took) = took
                && second >= seconds
            {
                let nodes = self.world.nodes().into_iter();
                let mut leases: Vec<_> =
                    nodes.filter_map(|it| Some(self.world.status(it)?.leases)).collect();
                leases.sort_unstable();
                let [least, few, most] =
                    [0, leases.len() / 20, leases.len() - 1].map(|at| leases[at]);
                return println!(
                    "{label}: settled in {took:.1?}; {least} to {most} leases a node, and 95% have {few}"
                );
            }
        }
        panic!("{label}: the cluster never settled");
    }

    fn record(&mut self, label: &'static str) {
        let meter = self.world.meter.replace(Meter::default()).unwrap_or_default();
        let second = Second { label, served: self.served.take(), meter };
        println!("{second}");
        self.seconds.push(second);
    }
}

impl World {
    fn is_all_served(&self) -> bool {
        self.tiling().is_ok()
    }

    fn is_all_ready(&self) -> bool {
        self.nodes().into_iter().all(|node| self.status(node).is_some_and(|status| status.ready))
    }

    /// Whether every node has at least three quarters of its share of the leases.
    fn has_even_leases(&self) -> bool {
        let (nodes, leases) = (self.nodes(), self.leaseholders());
        let least = leases.len() / nodes.len() * 3 / 4;
        nodes.iter().all(|&node| self.status(node).is_some_and(|it| it.leases >= least))
    }
}
