//! What happens to a frame between two nodes.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tally_node::Frame;
use tally_types::{NodeId, Timestamp, wire};

use crate::Rng;

const LARGE_FRAME_BYTES: usize = 8000;

/// How badly the network treats frames. The default does nothing to them.
#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkFaults {
    /// The share that is lost.
    pub loss: f64,
    /// The share that arrives twice, the second time perhaps much later.
    pub duplicates: f64,
    /// The share that is held up, and so overtaken.
    pub stragglers: f64,
    /// How long a straggler or a duplicate may take.
    pub max_delay: Duration,
}

/// The links between nodes.
#[derive(Debug)]
pub struct Network {
    /// The least time that a frame takes.
    pub latency: Duration,
    /// The most that is added to it at random.
    pub jitter: Duration,
    /// What else happens to frames.
    pub faults: NetworkFaults,
    /// These nodes' large frames take this much longer, as on a path whose MTU is wrong. Heartbeats
    /// get through in time, and large entries do not.
    pub large_frame_delays: BTreeMap<NodeId, Duration>,
    /// Whether heartbeats travel in frames of their own, and so can pass the others.
    pub splits_off_heartbeats: bool,
    cut: BTreeSet<(NodeId, NodeId)>,
    broken: BTreeSet<(NodeId, NodeId)>,
    delays: BTreeMap<(NodeId, NodeId), Duration>,
    echoes: BTreeMap<(NodeId, NodeId), Duration>,
    /// For each slow link, its bytes a second, and when it will have sent what it has been given.
    slow_links: BTreeMap<(NodeId, NodeId), (u32, Timestamp)>,
}

impl Network {
    pub(crate) fn new(latency: Duration, jitter: Duration) -> Self {
        let (faults, large_frame_delays, cut, broken, delays) = Default::default();
        Self {
            latency,
            jitter,
            faults,
            large_frame_delays,
            splits_off_heartbeats: false,
            cut,
            broken,
            delays,
            echoes: BTreeMap::new(),
            slow_links: BTreeMap::new(),
        }
    }

    /// Loses what `from` sends to `to`, by whatever path, but not the answers.
    pub fn cut_one_way(&mut self, from: &[NodeId], to: &[NodeId]) {
        self.cut.extend(from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to))));
    }

    /// Loses everything between two sets of nodes.
    pub fn cut(&mut self, left: &[NodeId], right: &[NodeId]) {
        self.cut_one_way(left, right);
        self.cut_one_way(right, left);
    }

    /// Breaks the links from `from` to `to`, in that direction. Frames can go round by other nodes.
    pub fn break_links(&mut self, from: &[NodeId], to: &[NodeId]) {
        self.broken.extend(from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to))));
    }

    /// Holds up what `from` sends to `to` from now on, by this much. Zero ends that.
    pub fn delay_one_way(&mut self, from: NodeId, to: NodeId, delay: Duration) {
        self.delays.insert((from, to), delay);
    }

    /// Delivers what `from` sends to `to` from now on a second time, this long after it was sent.
    pub fn duplicate_one_way(&mut self, from: NodeId, to: NodeId, delay: Duration) {
        self.echoes.insert((from, to), delay);
    }

    /// Has the link from `from` to `to` carry only this many bytes a second. Its frames queue without
    /// bound, except that heartbeats which travel by themselves go first.
    pub fn limit_bandwidth(&mut self, from: NodeId, to: NodeId, bytes_per_second: u32) {
        self.slow_links.insert((from, to), (bytes_per_second, Timestamp::ZERO));
    }

    /// How long a frame that is sent `now` waits for its link, and how long it then takes to cross.
    pub(crate) fn queueing_delay(
        &mut self,
        link: (NodeId, NodeId),
        frame: &Frame,
        now: Timestamp,
    ) -> (Duration, Duration) {
        let Some((rate, free_at)) = self.slow_links.get_mut(&link) else {
            return Default::default();
        };
        if self.splits_off_heartbeats && frame.clone().take_heartbeats().is_some() {
            return Default::default();
        }
        let (begins, crossing) =
            (now.max(*free_at), Duration::from_secs(wire::size(frame) as u64) / *rate);
        *free_at = begins + crossing;
        (begins - now, crossing)
    }

    pub(crate) fn extra_delay(&self, from: NodeId, to: NodeId) -> Duration {
        self.delays.get(&(from, to)).copied().unwrap_or_default()
    }

    /// Heals every cut and broken link.
    pub fn heal(&mut self) {
        self.cut.clear();
        self.broken.clear();
    }

    pub(crate) fn is_cut(&self, from: NodeId, to: NodeId) -> bool {
        self.cut.contains(&(from, to)) || self.broken.contains(&(from, to))
    }

    /// Whether a frame is lost on its hop from `from` to `to`.
    pub(crate) fn stops(&self, from: NodeId, to: NodeId, frame: &Frame) -> bool {
        let ends = (frame.from, frame.destination().unwrap_or(to));
        self.is_cut(from, to) || self.cut.contains(&ends)
    }

    /// The time that one message takes when nothing goes wrong.
    pub(crate) fn trip(&self, rng: &mut Rng) -> Duration {
        self.latency + rng.up_to(self.jitter)
    }

    /// How long the network's faults delay a client's connection, which loses and reorders nothing.
    pub(crate) fn connection_delay(&self, rng: &mut Rng) -> Duration {
        let held = rng.chance(self.faults.stragglers / 4.0);
        if held { rng.any_scale(self.faults.max_delay) } else { Duration::ZERO }
    }

    /// How much longer a frame takes for its size.
    pub(crate) fn delay_for_size(&self, frame: &Frame) -> Duration {
        match self.large_frame_delays.get(&frame.from) {
            Some(delay) if wire::encode(frame).len() > LARGE_FRAME_BYTES => *delay,
            _ => Duration::ZERO,
        }
    }

    /// When a frame arrives, if it does, and when its duplicate does.
    pub(crate) fn delivery(
        &self,
        link: (NodeId, NodeId),
        rng: &mut Rng,
    ) -> Option<(Duration, Option<Duration>)> {
        let NetworkFaults { loss, duplicates, stragglers, max_delay } = self.faults;
        if rng.chance(loss) {
            return None;
        }
        let trip = self.trip(rng);
        let mut late = |share| rng.chance(share).then(|| trip + rng.any_scale(max_delay));
        Some((
            late(stragglers).unwrap_or(trip),
            late(duplicates).or(self.echoes.get(&link).copied()),
        ))
    }
}
