//! Whether this node's clock and disk are good enough to serve with, and to hold leases.

use std::{collections::BTreeMap, time::Duration};

use tally_range::{Fitness, Renewal};
use tally_types::{Interval, NodeId, Now, Timestamp, Uptime, probe::reached};

use crate::frame::Vitals;

/// What a peer said counts for this long.
const FRESH: Duration = Duration::from_millis(600);
/// A fault that hits every node must have time to show on the others, or each would think it alone.
const WORSE_FOR: Duration = Duration::from_millis(500);
/// A node takes leases again only once it has been well for this long.
const CONVALESCENCE: Duration = Duration::from_secs(3);
/// A log sync that has taken this long makes the node unfit, and this long makes it stop.
const SLOW_SYNC: Duration = Duration::from_millis(400);
const HUNG_SYNC: Duration = Duration::from_millis(1000);

#[derive(Debug)]
struct Opinion {
    vitals: Vitals,
    /// Its interval and ours cannot both hold true time.
    disjoint: bool,
    heard: Uptime,
}

#[derive(Debug)]
pub(crate) struct Monitor {
    /// The clock as it was last read, whatever the node thinks of it.
    reading: Option<Interval>,
    epsilon_limit: Duration,
    /// An earlier run may have given out timestamps up to here.
    quiet_until: Timestamp,
    peers: BTreeMap<NodeId, Opinion>,
    outvoted: bool,
    hung: bool,
    worse_since: Option<Uptime>,
    unfit_until: Uptime,
    /// When to try a disk that was slow, so that it is not thought well merely for being idle.
    retest_at: Option<Uptime>,
    pub draining: bool,
}

impl Monitor {
    pub fn new(epsilon_limit: Duration, quiet_until: Timestamp) -> Self {
        let (peers, outvoted, hung, worse_since, unfit_until, draining) = Default::default();
        Self {
            reading: None,
            epsilon_limit,
            quiet_until,
            peers,
            outvoted,
            hung,
            worse_since,
            unfit_until,
            retest_at: None,
            draining,
        }
    }

    /// Takes a peer's vitals, read at some moment between our asking and our last reading.
    pub fn hear(&mut self, peer: NodeId, renewal: Renewal, vitals: Vitals, now: Uptime) {
        let disjoint = vitals.clock.zip(self.reading).is_some_and(|(theirs, own)| {
            theirs.latest < renewal.asked || theirs.earliest > own.latest
        });
        self.peers.insert(peer, Opinion { vitals, disjoint, heard: now });
    }

    /// Compares the node with its peers. `stalled` is the age of its oldest unfinished sync.
    pub fn review(&mut self, own: Vitals, stalled: Duration, now: Uptime) {
        self.peers.retain(|_, opinion| now - opinion.heard < FRESH);
        if !self.peers.is_empty() {
            // The node agrees with itself, so one peer alone cannot outvote it.
            let against = self.peers.values().filter(|opinion| opinion.disjoint).count();
            self.outvoted = against * 2 > self.peers.len() + 1;
        }
        if self.outvoted {
            reached("clock outvoted by peers");
        }
        self.hung = stalled > HUNG_SYNC;

        let epsilon = |vitals: Vitals| vitals.clock.map_or(Duration::MAX, Interval::epsilon);
        // When every disk stalls, as a shared one does, moving leases only adds to the trouble.
        let slower = self.is_worse(own, |vitals| vitals.sync_time, 4, Duration::from_millis(20));
        let worse = slower || self.is_worse(own, epsilon, 2, Duration::from_millis(8));
        self.worse_since = self.worse_since.or(Some(now)).filter(|_| worse);
        let lasting = self.worse_since.is_some_and(|since| now - since > WORSE_FOR);
        if lasting || (slower && stalled > SLOW_SYNC) {
            reached("node unfit");
            self.unfit_until = now + CONVALESCENCE;
        }
    }

    /// Takes the time that the slowest sync since the last call took. Returns whether to make one.
    pub fn review_disk(&mut self, slowest: Duration, now: Uptime) -> bool {
        // A disk that is near the limit must not be well and ill by turns.
        let limit = if now < self.unfit_until { SLOW_SYNC / 2 } else { SLOW_SYNC };
        if slowest > limit {
            self.unfit_until = now + CONVALESCENCE;
            self.retest_at = Some(now + CONVALESCENCE / 2);
        }
        self.retest_at.take_if(|at| now >= *at).is_some()
    }

    /// Whether a measure is well above that of the better half of the peers.
    fn is_worse(
        &self,
        own: Vitals,
        measure: impl Fn(Vitals) -> Duration,
        factor: u32,
        slack: Duration,
    ) -> bool {
        let bar = |opinion: &Opinion| {
            measure(opinion.vitals).saturating_mul(factor).saturating_add(slack)
        };
        let better = self.peers.values().filter(|opinion| measure(own) > bar(opinion)).count();
        better > 0 && better * 2 >= self.peers.len()
    }

    pub fn read(&mut self, reading: Option<Interval>) {
        self.reading = reading;
    }

    pub fn reading(&self) -> Option<Interval> {
        self.reading
    }

    /// The reading, unless the peers have shown that the clock is wrong.
    pub fn believed(&self) -> Option<Interval> {
        self.reading.filter(|_| !self.outvoted)
    }

    /// A reading, if it is good enough to serve with.
    pub fn usable(&self, reading: Option<Interval>) -> Option<Interval> {
        reading.filter(|clock| !self.outvoted && clock.epsilon() <= self.epsilon_limit)
    }

    pub fn disk_works(&self) -> bool {
        !self.hung
    }

    pub fn fitness(&self, now: Now) -> Fitness {
        if self.hung || self.usable(now.interval).is_none_or(|it| it.latest <= self.quiet_until) {
            Fitness::Unable
        } else if self.draining || now.uptime < self.unfit_until {
            Fitness::Unfit
        } else {
            Fitness::Fit
        }
    }
}
