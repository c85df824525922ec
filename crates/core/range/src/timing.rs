//! The intervals of the protocol, together, so that the relations between them can be asserted.

use std::time::Duration;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// How often timers are looked at.
pub const TICK: Duration = ms(10);
/// On a busy node, work that nothing waits for is logged after about this long, unless other work comes first.
pub const MAX_REDO_DELAY: Duration = ms(20);
/// How often leases are renewed and safe times published.
pub const HEARTBEAT_INTERVAL: Duration = ms(100);
/// How far beyond its clock's `latest` a leader asks for its lease to reach, while its heartbeats
/// are answered promptly. This bounds the time to fail over.
pub const MIN_LEASE_DURATION: Duration = ms(350);
/// The shortest election timeout. A pause of a whole process that is a heartbeat shorter costs no lease.
const MIN_ELECTION_TIMEOUT: Duration = ms(300);
/// How far a lease may reach beyond the `latest` of a clock that is at the limit of uncertainty.
/// Restarted nodes rely on every release having kept to it.
const LEASE_AT_THE_LIMIT: Duration = ms(400);
/// The longest lease that a leader asks for, however late its heartbeats are answered. It is also
/// the longest silence that is excused because a node was busy.
pub const MAX_LEASE_DURATION: Duration = ms(1200);
/// How far beyond its clock's `earliest` a leaseholder logs the ceiling on reads. A restarted node
/// assumes promises that reach at least as far, so with honest clocks it never waits for a ceiling.
pub const CEILING_AHEAD: Duration = MAX_LEASE_DURATION;
/// The election timeout of the longest lease, and of a replica that has yet to hear from a leader.
pub const MAX_ELECTION_TIMEOUT: Duration = election_timeout(MAX_LEASE_DURATION);
/// When a silence is excused, the silent node has this long to be heard after all.
pub const GRACE_PERIOD: Duration = ms(150);
/// Voters campaign one after another, this far apart, so that votes seldom split.
pub const CAMPAIGN_STAGGER: Duration = ms(25);
/// A leader with no renewal expects an election from this long before its own election timeout. Its
/// followers' timers began a trip sooner than its own, and its entries take a trip to reach them.
pub const ELECTION_MARGIN: Duration = ms(50);
/// The longest that a campaign is given, after several terms have elected nobody.
pub const MAX_CAMPAIGN_TIMEOUT: Duration = ms(2400);
/// For this long after a split, the old leader's node campaigns for the new range without waiting
/// for an election timeout.
pub const SPLIT_CAMPAIGN_WINDOW: Duration = ms(1200);
/// How long a call waits at a replica for a leaseholder to appear.
pub const LEASE_WAIT_TIMEOUT: Duration = ms(400);
/// A follower that has not heard from its leader for this long queues routers' probes, and stops
/// redirecting them to that leader.
pub const LEADER_SUSPICION_TIMEOUT: Duration = ms(150);
/// How long a probe stays queued. One probe can see a whole election through.
pub const PROBE_WAIT_TIMEOUT: Duration = ms(1200);
/// How long a lease transfer may take before the old leader carries on.
pub const LEASE_TRANSFER_TIMEOUT: Duration = ms(400);
/// A node that was far behind takes no lease until it has kept up for this long.
pub const CATCH_UP_PERIOD: Duration = ms(500);
/// A learner that nobody has asked about for this long is removed.
pub const IDLE_LEARNER_TIMEOUT: Duration = ms(30_000);
/// A subsumed range that is not ready to be offered after this long aborts its merge. This outlasts
/// a failover of the left neighbour.
pub const SUBSUME_TIMEOUT: Duration = ms(2000);
/// After undoing a merge, a leader refuses another for this long.
pub const MERGE_BACKOFF: Duration = ms(10_000);
/// The back-off grows fourfold with each merge that the leader undoes, up to this.
pub const MAX_MERGE_BACKOFF: Duration = ms(3_600_000);
/// A range that has been subsumed for this long is reported to operators.
pub const STUCK_MERGE_WARNING: Duration = ms(10_000);
/// A range whose entries have waited this long with none committing is reported to operators.
pub const STALL_WARNING: Duration = ms(2000);
/// A leader whose entries have waited this long with none committing steps down. It is longer than
/// two syncs of the slowest disk that still counts as working.
pub const COMMIT_TIMEOUT: Duration = ms(3000);
/// A leader that stepped down for a stall does not campaign for this long, so that the other voters
/// get the first chance.
pub const CAMPAIGN_BACKOFF: Duration = ms(3000);

/// A follower campaigns this long after it promised a lease of this duration, so that the election
/// ends about when the lease does. A leader with no renewal for this long steps down (Raft's
/// check-quorum).
pub const fn election_timeout(lease_duration: Duration) -> Duration {
    let timeout = ms(lease_duration.as_millis() as u64 * 3 / 4);
    if timeout.as_millis() > MIN_ELECTION_TIMEOUT.as_millis() {
        timeout
    } else {
        MIN_ELECTION_TIMEOUT
    }
}

/// The lease that has this [`election_timeout`], if that is over the shortest.
pub fn lease_duration(election_timeout: Duration) -> Duration {
    election_timeout * 4 / 3
}

/// How often a range that is neither read nor written logs a ceiling. After a lost majority, users'
/// keys must still have their versions from the last one on.
pub fn idle_ceiling_interval(retention: Duration) -> Duration {
    (retention / 16).max(ms(5000))
}

/// A follower that heard from its leader this recently ignores other candidates.
pub const fn leader_stickiness(election_timeout: Duration) -> Duration {
    ms(election_timeout.as_millis() as u64 * 5 / 8)
}

/// How far beyond its clock's `earliest`, and so beyond true time, a leader may ask for its lease to
/// reach. A restarted node assumes that it promised this much, so this bounds the time to serve
/// again after a blackout. It must not depend on the lease durations that are in use, which a
/// restarted node cannot know. A clock at the limit still gets the shortest lease.
pub fn max_lease_ahead(epsilon_limit: Duration) -> Duration {
    (epsilon_limit * 2 + LEASE_AT_THE_LIMIT).max(MAX_LEASE_DURATION)
}

/// How far beyond true time a follower's promise can reach if the leader's clock lies. A follower
/// promises up to [`max_lease_ahead`] beyond its own `latest`, which an honest leader never exceeds.
pub fn max_promise_ahead(epsilon_limit: Duration) -> Duration {
    max_lease_ahead(epsilon_limit) + epsilon_limit * 2
}

/// How far beyond its clock's `latest` at a restart a node's earlier incarnation may have given out
/// timestamps.
pub fn max_stamp_ahead(epsilon_limit: Duration) -> Duration {
    epsilon_limit * 2 + HEARTBEAT_INTERVAL
}

// By the time that one follower campaigns, the others' leader stickiness has run out.
const _: () = assert!(
    leader_stickiness(election_timeout(MIN_LEASE_DURATION)).as_millis()
        + HEARTBEAT_INTERVAL.as_millis()
        < election_timeout(MIN_LEASE_DURATION).as_millis()
);
// A busy node is heard from once in each heartbeat interval, which must keep its excuse good.
const _: () = assert!(HEARTBEAT_INTERVAL.as_millis() < GRACE_PERIOD.as_millis());
// The other voters have time for a whole campaign before a stalled leader stands again.
const _: () = assert!(
    MAX_ELECTION_TIMEOUT.as_millis() + SPLIT_CAMPAIGN_WINDOW.as_millis()
        < CAMPAIGN_BACKOFF.as_millis()
);

/// A busy range logs its closed timestamp this often, and an idle one logs none.
pub const CLOSED_TIMESTAMP_INTERVAL: Duration = Duration::from_secs(1);
