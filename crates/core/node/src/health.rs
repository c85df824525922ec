//! Whether this node's clock and disk are good enough to serve with, and to hold leases.
//!
//! Each heartbeat response brings a [`HealthSample`] of the peer, and the node judges itself by
//! comparison. A node whose disk is much slower than its peers', or whose clock is much less
//! certain, is *unfit*, and transfers its leases away. A node whose disk hangs, or whose clock is unusable or in
//! [`quarantine`], is *unable*, and does not serve.
//!
//! If most disks are slow, leases stay where they are. Every quorum then has a slow disk, so no other leader would
//! commit sooner, and an election takes several syncs.

pub(crate) mod engine_watch;
pub(crate) mod peer_timer;
pub(crate) mod quarantine;

use std::{collections::BTreeMap, time::Duration};

use tally_range::{Fitness, Renewal, timing::COMMIT_TIMEOUT};
use tally_types::{Interval, NodeId, Now, Timestamp, Uptime, testhooks::reached};

use crate::{
    health::quarantine::{Comparison, Quarantine, Release},
    net::frame::HealthSample,
};

/// A peer's sample counts for this long.
pub(crate) const PEER_HEALTH_TTL: Duration = Duration::from_millis(600);
/// A node is unfit once it has been worse than its peers for this long. A fault that hits every
/// node must have time to show on the others, or each node would think that it alone had the fault.
const UNFIT_AFTER: Duration = Duration::from_millis(500);
/// A node takes leases again only once it has been healthy for this long.
const UNFIT_COOLDOWN: Duration = Duration::from_secs(3);
/// A log sync that has taken this long makes the node slow, or unfit if its peers are faster.
const SLOW_SYNC: Duration = Duration::from_millis(400);
/// A log sync that has taken this long makes the node unable to serve, if its peers are faster. Otherwise that
/// takes [`COMMIT_TIMEOUT`], when its leaders would step down in any case.
const HUNG_SYNC: Duration = Duration::from_millis(1000);
/// A disk is slower than another if its syncs take this many times as long.
const SLOWER_BY: u32 = 4;

/// The sample that a node shows its peers, given its `own` and the slowest of its recent syncs.
///
/// A peer judges its disk by its slowest sync. An average rises only after several, so between two slow syncs this disk
/// would pass for a fast one.
pub(crate) fn shown_sample(own: HealthSample, slowest: Duration) -> HealthSample {
    let is_slow = slowest > SLOW_SYNC / SLOWER_BY;
    HealthSample {
        sync_time: if is_slow { slowest.max(own.sync_time) } else { own.sync_time },
        ..own
    }
}

#[derive(Debug)]
struct PeerHealth {
    sample: HealthSample,
    /// Whether the peer's interval and ours can both contain true time. `None` if either node had
    /// no reading.
    agrees: Option<bool>,
    heard: Uptime,
}

#[derive(Debug)]
pub(crate) struct HealthMonitor {
    /// The clock as it was last read, whatever the node thinks of it.
    reading: Option<Interval>,
    epsilon_limit: Duration,
    /// An earlier incarnation may have given out timestamps up to here.
    pub quiet_until: Timestamp,
    peers: BTreeMap<NodeId, PeerHealth>,
    /// The nodes that share a range with this one. `None` if it has no range.
    pub range_peers: Option<Vec<NodeId>>,
    pub quarantine: Quarantine,
    /// The furthest that this node's clock or a peer's has ever been, while it could stamp.
    furthest_in_service: Timestamp,
    hung: bool,
    pub engine: engine_watch::EngineWatch,
    pub peer_timer: peer_timer::PeerTimer,
    worse_since: Option<Uptime>,
    unfit_until: Uptime,
    slow_until: Uptime,
    /// When to test a disk that was slow, so that it does not seem healthy merely by being idle.
    retest_at: Option<Uptime>,
    pub draining: bool,
    /// The last [`Input::Hazard`](crate::Input::Hazard).
    pub hazard: Option<String>,
}

impl HealthMonitor {
    pub fn new(epsilon_limit: Duration, quiet_until: Timestamp) -> Self {
        let (peers, hung, worse_since, unfit_until, slow_until, draining) = Default::default();
        Self {
            reading: None,
            epsilon_limit,
            quiet_until,
            peers,
            range_peers: None,
            furthest_in_service: Timestamp::ZERO,
            quarantine: Quarantine::new(epsilon_limit),
            hung,
            engine: Default::default(),
            peer_timer: Default::default(),
            worse_since,
            unfit_until,
            slow_until,
            retest_at: None,
            draining,
            hazard: None,
        }
    }

    /// Takes a peer's sample, which was read between our heartbeat and our last clock reading.
    pub fn hear(&mut self, peer: NodeId, renewal: Renewal, sample: HealthSample, now: Uptime) {
        let agrees = sample
            .clock
            .zip(self.reading)
            .map(|(theirs, own)| theirs.latest >= renewal.asked && theirs.earliest <= own.latest);
        self.note_clock(sample);
        self.peers.insert(peer, PeerHealth { sample, agrees, heard: now });
    }

    /// Compares the node's clock with its peers'. Call it once in each heartbeat interval.
    pub fn review_clock(&mut self, now: Uptime) -> Option<Release> {
        self.peers.retain(|_, health| now - health.heard < PEER_HEALTH_TTL);
        let count = |agrees| {
            let heard = self.range_peers.iter().flatten().filter_map(|it| self.peers.get(it));
            heard.filter(|health| health.agrees == Some(agrees)).count()
        };
        let comparison = Comparison {
            latest: self.reading?.latest,
            peers: self.range_peers.as_ref().map(Vec::len),
            agreeing: count(true),
            contradicting: count(false),
        };
        self.quarantine.review(comparison)
    }

    /// Whether a peer's heartbeat response counts towards a lease. A node that started on a wrong
    /// clock while it was cut off could otherwise serve between its first responses and its next
    /// review of the clock.
    pub fn may_count_on(&self, peer: NodeId) -> bool {
        self.quarantine.was_ever_agreed()
            || self.peers.get(&peer).is_none_or(|health| health.agrees != Some(false))
    }

    /// The furthest timestamp that the cluster may have given out, as far as this node has seen:
    /// from a clock that was in service, or from one that a peer shows now.
    pub fn furthest_clock(&self) -> Timestamp {
        let shown = self.peers.values().filter_map(|health| Some(health.sample.clock?.latest));
        shown.fold(self.furthest_in_service, Timestamp::max)
    }

    fn note_clock(&mut self, sample: HealthSample) {
        if sample.may_stamp
            && let Some(clock) = sample.clock
        {
            self.furthest_in_service = self.furthest_in_service.max(clock.latest);
        }
    }

    /// Compares the node's disk and ε with its peers'. `stalled` is the age of the node's oldest
    /// unfinished sync.
    pub fn review(&mut self, own: HealthSample, stalled: Duration, now: Uptime) {
        self.note_clock(own);
        let slower = self.is_slower(own.sync_time);
        self.hung = stalled > if slower || self.hung { HUNG_SYNC } else { COMMIT_TIMEOUT };

        let epsilon = |sample: HealthSample| sample.clock.map_or(Duration::MAX, Interval::epsilon);
        let more_certain = self.count_better(epsilon(own), epsilon, 2, Duration::from_millis(8));
        if slower || (more_certain > 0 && more_certain * 2 >= self.peers.len()) {
            self.worse_since.get_or_insert(now);
        } else {
            self.worse_since = None;
        }
        let lasting = self.worse_since.is_some_and(|since| now - since > UNFIT_AFTER);
        if lasting || (slower && stalled > SLOW_SYNC) {
            reached("node unfit");
            self.unfit_until = now + UNFIT_COOLDOWN;
        }
    }

    /// Takes the duration of the slowest sync since the last call. Returns whether to sync now, as
    /// a test of the disk.
    pub fn review_disk(&mut self, slowest: Duration, now: Uptime) -> bool {
        // Hysteresis: a disk that is near the limit must not flap between fit and unfit.
        let was_slow = now < self.unfit_until.max(self.slow_until);
        if slowest > if was_slow { SLOW_SYNC / 2 } else { SLOW_SYNC } {
            self.slow_until = now + UNFIT_COOLDOWN;
            if self.is_slower(slowest) {
                self.unfit_until = self.slow_until;
            }
            self.retest_at = Some(now + UNFIT_COOLDOWN / 2);
        }
        self.retest_at.take_if(|at| now >= *at).is_some()
    }

    /// Whether the peers whose disks are much faster could make a quorum by themselves.
    fn is_slower(&self, sync_time: Duration) -> bool {
        let slack = Duration::from_millis(20);
        self.count_better(sync_time, |it| it.sync_time, SLOWER_BY, slack) * 2 > self.peers.len()
    }

    /// The peers whose `measure` is well below the node's `own`.
    fn count_better(
        &self,
        own: Duration,
        measure: impl Fn(HealthSample) -> Duration,
        factor: u32,
        slack: Duration,
    ) -> usize {
        let bar = |health: &PeerHealth| {
            measure(health.sample).saturating_mul(factor).saturating_add(slack)
        };
        self.peers.values().filter(|health| own > bar(health)).count()
    }

    pub fn read(&mut self, reading: Option<Interval>) {
        self.reading = reading;
    }

    pub fn reading(&self) -> Option<Interval> {
        self.reading
    }

    /// The reading, unless the clock is in quarantine.
    pub fn believed(&self) -> Option<Interval> {
        if self.quarantine.is_active() { None } else { self.reading }
    }

    /// A reading, if it is good enough to serve with.
    pub fn usable(&self, reading: Option<Interval>) -> Option<Interval> {
        reading
            .filter(|clock| !self.quarantine.is_active() && clock.epsilon() <= self.epsilon_limit)
    }

    pub fn disk_works(&self) -> bool {
        !self.hung
    }

    pub fn fitness(&self, now: Now) -> Fitness {
        if self.hung || self.usable(now.interval).is_none_or(|it| it.latest <= self.quiet_until) {
            Fitness::Unable
        } else if self.draining || self.engine.is_stuck || now.uptime < self.unfit_until {
            Fitness::Unfit
        } else if now.uptime < self.slow_until {
            Fitness::Slow
        } else {
            Fitness::Fit
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_has_just_started_counts_on_no_peer_that_contradicts_its_clock() {
        let clock = |seconds| {
            Interval::around(Timestamp::ZERO + Duration::from_secs(seconds), Duration::ZERO)
        };
        let mut monitor = HealthMonitor::new(Duration::from_millis(500), Timestamp::ZERO);
        monitor.read(Some(clock(10)));
        let renewal = Renewal { asked: clock(10).earliest, ..Renewal::default() };
        for (peer, seconds, counts) in [(2, 9, false), (3, 10, true), (4, 11, false)] {
            let sample = HealthSample {
                clock: Some(clock(seconds)),
                may_stamp: true,
                sync_time: Duration::ZERO,
            };
            monitor.hear(NodeId(peer), renewal, sample, Uptime::ZERO);
            assert_eq!(monitor.may_count_on(NodeId(peer)), counts);
        }
    }
}
