//! The condition of a node's replicas, for its reports and its status. Nothing here changes anything.

use std::{sync::Arc, time::Duration};

use tally_range::{Host, Replica, timing};
use tally_types::{AdoptionStage, Contents, Descriptor, RangeId, RestorePurpose, Timestamp};

use super::table::ReplicaTable;

/// A replica with no leader for this long asks whether its range has moved on without it.
const STRAY_AFTER: Duration = Duration::from_secs(2);

/// Whether the replica is of a new cluster's first range, which can have no leader until every voter
/// has a replica.
pub(crate) fn is_gathering(replica: &Replica) -> bool {
    replica.descriptor().standing == AdoptionStage::Licensed && replica.leader().is_none()
}

/// Whether the replica is a *stray*: one that has long heard from no leader.
pub(crate) fn is_stray(replica: &Replica, host: &Host) -> bool {
    is_gathering(replica) || replica.leaderless_for(host) > STRAY_AFTER
}

/// Whether the replica's log is further ahead of the node's clock than honest clocks allow. Its range
/// then refuses to read the present.
pub(crate) fn is_ahead_of_clock(replica: &Replica, host: &Host) -> bool {
    host.clock.is_some_and(|clock| host.is_far_ahead(replica.state().high, clock))
}

impl ReplicaTable {
    /// The ranges that have a leader and are not committing, as far as this node's replicas know.
    pub fn stalled_ranges(&self, host: &Host) -> impl Iterator<Item = RangeId> {
        let stalled =
            self.led_replicas(host).filter(|it| it.stalled_for(host) > timing::STALL_WARNING);
        stalled.map(|replica| replica.descriptor().id)
    }

    /// The ranges that have a leader and have long been subsumed for a merge.
    pub fn stuck_merges(&self, host: &Host) -> impl Iterator<Item = RangeId> {
        let subsumed = self
            .led_replicas(host)
            .filter(|it| it.subsumed_for(host) > timing::STUCK_MERGE_WARNING);
        subsumed.map(|replica| replica.descriptor().id)
    }

    /// See [`Health::standby_lag`](tally_types::Health::standby_lag).
    pub fn standby_lag(&self, host: &Host) -> Option<Duration> {
        let stages = self.leaders().filter_map(|replica| replica.state().contents.stage());
        let following = stages.filter(|stage| stage.purpose == RestorePurpose::Following);
        let oldest = following.map(|stage| stage.checked.max(stage.began)).min()?;
        Some(host.clock?.latest - oldest)
    }

    /// The ranges whose replicas here cannot read all of their data.
    pub fn damaged_ranges(&self) -> impl Iterator<Item = RangeId> {
        self.iter().filter(|it| it.is_damaged()).map(|replica| replica.descriptor().id)
    }

    /// The replicas that lead, or hear from a leader. Any other may only be out of date.
    fn led_replicas(&self, host: &Host) -> impl Iterator<Item = &Replica> {
        self.iter().filter(|replica| replica.leaderless_for(host) < timing::MAX_ELECTION_TIMEOUT)
    }

    /// See [`Status::known_replicas`](crate::Status::known_replicas).
    pub fn of_known_lineage(&self) -> Vec<Arc<Descriptor>> {
        let known = self.iter().filter(|it| it.is_of_known_lineage() && it.diverged_in().is_none());
        let mut ranges =
            Vec::from_iter(known.filter(|it| it.is_whole()).map(Replica::descriptor).cloned());
        ranges.retain(|range| range.standing == AdoptionStage::Adopted);
        ranges.sort_by(|a, b| a.span.start.cmp(&b.span.start));
        ranges
    }

    pub fn is_unverified(&self) -> bool {
        self.iter().any(|it| it.descriptor().is_unverified())
    }

    /// The highest timestamp in the logs of those of the node's replicas that may have commits in stores' lanes.
    pub fn highest_logged(&self) -> Timestamp {
        let states = self.iter().map(Replica::state);
        let written = states
            .filter(|it| it.descriptor.id != RangeId::DIRECTORY && it.contents != Contents::Blank);
        written.map(|state| state.high).max().unwrap_or_default()
    }

    /// The strays that a newer range shows to be obsolete. A range's start never changes. So
    /// if a newer range contains a stray's start, the stray's range has been absorbed. If the
    /// stray's own range is newer and does not list this node, the range has moved away. If it
    /// does, a snapshot will come.
    pub fn left_behind<'a>(
        &'a self,
        newer: &'a Descriptor,
        host: &'a Host,
    ) -> impl Iterator<Item = &'a Replica> {
        let is_member = newer.members().any(|member| member == host.id);
        let older = self.layout().overlapping(newer).filter(move |here| {
            here.generation < newer.generation && newer.span.contains(&here.span.start)
        });
        older.filter_map(|here| self.replica(here.id)).filter(move |here| {
            let is_listed = is_member && here.descriptor().id == newer.id;
            is_stray(here, host) && !is_listed
        })
    }
}
