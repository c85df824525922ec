//! The shape and the settings of a cluster.

use std::time::Duration;

use tally_directory::Policy;
use tally_node::{Config, Limits};
use tally_routing::Relays;
use tally_types::{Formats, Member, NodeId, Regions, Setup, Timestamp, limits::Sizes};

use crate::{Rng, formats::NEW_RELEASE, ms};

const START_TIME: Timestamp = Timestamp(1_800_000_000_000_000_000);

/// What a [`World`](crate::World) is built from.
#[derive(Clone, Debug)]
pub struct Layout {
    /// The founding nodes, each in a zone of its own.
    pub voters: u16,
    /// Nodes that can join later.
    pub spares: u16,
    /// Zones that have only spares.
    pub new_zones: u16,
    /// The release that every node begins on.
    pub release: Formats,
    /// The table of regions, which must list every zone.
    pub regions: Regions,
    /// The uncertainty of a healthy clock.
    pub epsilon: Duration,
    /// The least time from one node to another.
    pub latency: Duration,
    /// The most that is added to it.
    pub jitter: Duration,
    /// How often a node sends, at most.
    pub send_every: Duration,
    /// How long users' keys keep their old versions.
    pub retention: Duration,
    /// The age at which history moves to the archive, if it does.
    pub archive_after: Option<Duration>,
    /// The true time at which the run begins.
    pub start: Timestamp,
    /// The time zone that the books are founded with.
    pub zone: tally_checker::Zone,
    /// Whether calls go through relays, as they do in a large cluster.
    pub relays: bool,
    /// Every node's limits.
    pub limits: Limits,
    /// The directory's thresholds.
    pub policy: Policy,
}

impl Layout {
    /// The calendar of its time zone.
    pub fn calendar(&self) -> tally_client::Calendar {
        if self.zone.0.is_empty() {
            return Default::default();
        }
        tally_client::Calendar::new("Simulated", self.zone.0.clone()).expect("a sound zone")
    }

    /// The name of the cluster that a world begins with.
    pub const CLUSTER: &str = "first";
    /// Sizes that a few plain transfers exceed.
    pub const TINY: Sizes = Sizes { entry_bytes: 200, frame_bytes: 600 };
    /// Sizes that one fat transfer exceeds.
    pub const SMALL: Sizes = Sizes { entry_bytes: 1500, frame_bytes: 4000 };

    /// The production settings, except that nothing moves unless it is told to.
    pub fn plain(voters: u16) -> Self {
        Self {
            voters,
            spares: 0,
            new_zones: 0,
            release: NEW_RELEASE,
            regions: Regions::default(),
            epsilon: ms(4),
            latency: ms(1),
            jitter: ms(1) / 10,
            // These three are off as on a small cluster of real nodes. A scenario turns one on to
            // reach its paths, a gain that was not measured. See journal/packets.md and
            // journal/archive.md.
            send_every: Duration::ZERO,
            retention: Duration::from_secs(3600),
            archive_after: None,
            start: START_TIME,
            zone: Default::default(),
            relays: false,
            limits: Limits::default(),
            // Placement would gain splits and moves, which was not measured here. It is off so that
            // ranges stay where a scenario puts them; turn it on to test it. See
            // journal/placement.md.
            policy: Policy { automatic: false, ..Policy::default() },
        }
    }

    /// Each limit is shrunk or not by itself, since one that bites can hide the path behind
    /// another.
    pub(crate) fn draw(rng: &mut Rng) -> Self {
        let usual = Limits::default();
        let cached_rows = rng.pick(&[0, 3, usual.cached_rows]);
        let limits = Limits {
            cached_rows,
            indexed_reservations: cached_rows,
            payload_bytes: if cached_rows == 3 { 2000 } else { usual.payload_bytes },
            backlog_bytes: usual.backlog_bytes,
            open_commits: rng.pick(&[6, usual.open_commits, usual.open_commits]),
            queued_writes: usual.queued_writes,
            queued_reads: usual.queued_reads,
            engine_reads: usual.engine_reads,
            queued_prepares: usual.queued_prepares,
            commits_per_account: if cached_rows == 3 { 8 } else { usual.commits_per_account },
            log_bytes: rng.pick(&[10_000, 100_000, usual.log_bytes]),
            chunk_bytes: rng.pick(&[300, 4000, usual.chunk_bytes]),
            snapshot_rate: rng.pick(&[200_000, usual.snapshot_rate]),
            strained_snapshot_rate: 100_000,
            flush_bytes: rng.pick(&[500, 10_000, usual.flush_bytes]),
            sizes: usual.sizes,
            merge_data_bytes: rng.pick(&[3000, usual.merge_data_bytes, usual.merge_data_bytes]),
            // So short that the request to refuse races with the merge data.
            absorb_timeout: rng.pick(&[Duration::ZERO, ms(20), usual.absorb_timeout]),
            lock_bytes: usual.lock_bytes,
            piled_up_bytes: if cached_rows == 3 { 500 } else { usual.piled_up_bytes },
            commit_wait_bytes: usual.commit_wait_bytes,
            timestamp_lanes: usual.timestamp_lanes,
        };
        let usual = Policy::default();
        let split_bytes = rng.pick(&[8000, 30_000, usual.split_bytes]);
        let policy = Policy {
            automatic: rng.chance(0.85),
            warm_up: ms(rng.pick(&[300, 1200])),
            repair_after: ms(rng.pick(&[1500, 4000, 30_000])),
            zone_repair_after: ms(rng.pick(&[1500, 8000, 900_000])),
            hold: ms(rng.pick(&[100, 2000])),
            rest: ms(rng.pick(&[300, 2000])),
            merge_after: ms(rng.pick(&[300, 1500, 120_000])),
            split_bytes,
            merge_bytes: usual.merge_bytes.min(split_bytes / 2),
            split_rate: rng.pick(&[5.0, 30.0, 1000.0]),
            ..usual
        };
        let mut layout = Self {
            voters: rng.pick(&[1, 3, 3, 3, 5, 5, 5, 5]),
            spares: rng.pick(&[0, 0, 1, 2, 3]),
            new_zones: 0,
            release: NEW_RELEASE,
            regions: Regions::default(),
            epsilon: rng.pick(&[Duration::from_micros(50), ms(4), ms(4), ms(30)]),
            latency: rng.pick(&[Duration::from_micros(50), ms(1), ms(1), ms(10)]),
            jitter: rng.pick(&[Duration::ZERO, ms(1) / 10, ms(3)]),
            send_every: ms(rng.pick(&[0, 0, 0, 4])),
            relays: rng.chance(0.4),
            limits,
            policy,
            retention: ms(rng.pick(&[1000, 1000, 3000, 3_600_000])),
            archive_after: None,
            start: START_TIME,
            zone: Default::default(),
        };
        if layout.voters == 1 {
            // A cluster of one never grows.
            layout.spares = 0;
        }
        layout.limits.sizes = rng.pick(&[Self::TINY, Self::SMALL, Sizes::USUAL, Sizes::USUAL]);
        // The workload's largest transaction must fit.
        layout.limits.lock_bytes = rng.pick(&[30_000, layout.limits.lock_bytes]);
        // So few that a blackout or two has lanes granted again.
        let scarce = 2 * (layout.voters + layout.spares);
        layout.limits.timestamp_lanes = rng.pick(&[scarce, layout.limits.timestamp_lanes]);
        layout.draw_regions(rng);
        layout
    }

    /// The same layout, with one region for each list of zones.
    pub fn in_regions(self, regions: &[&[u16]]) -> Self {
        let regions = Regions::new(regions.iter().map(|zones| zones.to_vec()).collect());
        Self { regions: regions.expect("it is a table of regions"), ..self }
    }

    /// Most clusters get several regions. Often one has most of the founders, and sometimes all.
    fn draw_regions(&mut self, rng: &mut Rng) {
        if self.voters == 1 || rng.chance(0.3) {
            return;
        }
        let may_spread = self.spares >= 2 && self.policy.automatic;
        let tables: &[&[&[u16]]] = match (self.voters, may_spread && rng.chance(0.5)) {
            (3, false) => &[&[&[1], &[2], &[3]], &[&[1, 2], &[3], &[4]]],
            (3, true) => &[&[&[1, 2, 3], &[4], &[5]]],
            (_, false) => &[
                &[&[1, 2], &[3, 4], &[5]],
                &[&[1, 2, 3], &[4], &[5]],
                &[&[1, 2, 3, 4], &[5], &[6]],
                &[&[1, 2, 3], &[4, 5]],
            ],
            (_, true) => &[&[&[1, 2, 3, 4, 5], &[6], &[7]]],
        };
        let regions = rng.pick(tables);
        self.new_zones = regions.concat().len() as u16 - self.voters;
        *self = self.clone().in_regions(regions);
    }

    /// Whether these nodes are all in one region, of three or more.
    pub(crate) fn are_confined(&self, nodes: &[NodeId]) -> bool {
        let region = |node: &NodeId| self.regions.of(self.zone(*node));
        self.regions.commit_in_two() && nodes.iter().all(|it| region(it) == region(&nodes[0]))
    }

    pub(crate) fn founders(&self) -> Vec<NodeId> {
        (1..=self.voters).map(NodeId).collect()
    }

    pub(crate) fn nodes(&self) -> Vec<NodeId> {
        (1..=self.voters + self.spares).map(NodeId).collect()
    }

    pub(crate) fn zone(&self, id: NodeId) -> u16 {
        (id.0 - 1) % (self.voters + self.new_zones) + 1
    }

    fn relay_above(&self) -> usize {
        if self.relays { 0 } else { usize::MAX }
    }

    /// For a client in the zone of `node`.
    pub(crate) fn relays_beside(&self, node: NodeId) -> Relays {
        let zones = self.nodes().into_iter().map(|id| (id, self.zone(id)));
        Relays::new(self.zone(node), zones, self.relay_above())
    }

    pub(crate) fn config(&self, id: NodeId) -> Config {
        let (zone, [peer, grpc, http]) = (self.zone(id), Default::default());
        let member = Member { id, zone, cores: 1, peer, grpc, http };
        // A test may add nodes to a layout that was drawn with few lanes.
        let timestamp_lanes = self.limits.timestamp_lanes.max(self.voters + self.spares);
        let (limits, policy) = (Limits { timestamp_lanes, ..self.limits }, self.policy.clone());
        Config {
            cluster: Self::CLUSTER.into(),
            setup: Setup { regions: self.regions.clone(), ..Setup::default() }.into(),
            send_every: self.send_every,
            retention: self.retention,
            archive_after: self.archive_after,
            relay_above: self.relay_above(),
            limits,
            policy,
            ..Config::new(member, self.nodes(), 0)
        }
    }
}
