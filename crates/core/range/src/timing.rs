//! The intervals of the protocol, together, so that the relations between them can be asserted.

use std::time::Duration;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// How often timers are looked at.
pub const TICK: Duration = ms(10);
/// How often leases are renewed and safe times published.
pub const HEARTBEAT_INTERVAL: Duration = ms(100);
/// How far beyond its clock's `latest` a leader asks for its lease to reach. This bounds the time
/// to fail over.
pub const LEASE_DURATION: Duration = ms(1200);
/// A follower that has not heard from a leader for this long campaigns. A leader that has not heard
/// from a quorum for this long steps down (Raft's check-quorum).
pub const ELECTION_TIMEOUT: Duration = ms(900);
/// A follower that heard from its leader this recently ignores other candidates.
pub const LEADER_STICKINESS: Duration = ms(700);
/// Voters campaign one after another, this far apart, so that votes seldom split.
pub const CAMPAIGN_STAGGER: Duration = ms(50);
/// A campaign is first given up to this long, and longer after each term that elects nobody.
pub const CAMPAIGN_TIMEOUT: Duration = ms(400);
/// For this long after a split, the old leader's node campaigns for the new range without waiting
/// for an election timeout.
pub const SPLIT_CAMPAIGN_WINDOW: Duration = ms(1200);
/// How long a call waits at a replica for a leaseholder to appear.
pub const LEASE_WAIT_TIMEOUT: Duration = ms(400);
/// A follower that has not heard from its leader for this long queues routers' probes, and stops
/// redirecting them to that leader.
pub const LEADER_SUSPICION_TIMEOUT: Duration = ms(250);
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

/// How far beyond its clock's `earliest`, and so beyond true time, a leader may ask for its lease to
/// reach. A restarted node assumes that it promised this much, so this bounds the time to serve
/// again after a blackout. A clock at the limit still gets a lease of 400 ms.
pub fn max_lease_ahead(epsilon_limit: Duration) -> Duration {
    (epsilon_limit * 2 + ms(400)).max(LEASE_DURATION)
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
    LEADER_STICKINESS.as_millis() + HEARTBEAT_INTERVAL.as_millis() < ELECTION_TIMEOUT.as_millis()
);
// A leader's lease outlasts any silence that is too short to make it step down.
const _: () = assert!(
    ELECTION_TIMEOUT.as_millis() + HEARTBEAT_INTERVAL.as_millis() < LEASE_DURATION.as_millis()
);
// The other voters have time for a whole campaign before a stalled leader stands again.
const _: () = assert!(
    ELECTION_TIMEOUT.as_millis() + SPLIT_CAMPAIGN_WINDOW.as_millis() < CAMPAIGN_BACKOFF.as_millis()
);
