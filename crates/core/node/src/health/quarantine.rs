//! Clock quarantine: a node whose clock may be wrong does not use it until its peers vouch for it.
//!
//! ```text
//!                 the sources step, or most peers contradict the clock
//! in service ─────────────────────────────────────────────────────────▶ quarantined
//!            ◀─────────────────────────────────────────────────────────
//!              a majority agree at every heartbeat, for as long as a lease promise can last
//! ```
//!
//! A step shows that either the old interval or the new one is wrong, but not which. The node
//! cannot tell alone, so the way back is the same whether the sources took a lie back, the machine
//! was suspended, or every node's sources stepped together. CockroachDB makes the same two checks
//! (forward jumps, and offsets from a majority of peers), and stops the process instead.

use std::time::Duration;

use tally_range::timing;
use tally_types::{Timestamp, testhooks::reached};

/// How the node's clock compares with those of its peers, at one heartbeat.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Comparison {
    /// The clock's `latest`.
    pub latest: Timestamp,
    /// The nodes that share a range with this one, heard from or not. `None` if it has no range.
    pub peers: Option<usize>,
    /// Those whose interval lately overlapped the node's.
    pub agreeing: usize,
    /// Those whose interval lately did not.
    pub contradicting: usize,
}

/// How a quarantine ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Release {
    /// The node is back in service.
    Resumed,
    /// The node is back in service, but no majority had agreed with its clock before. So the
    /// reading that the node started on may have been wrong, and with it all that the node
    /// concluded from that reading.
    FirstAgreement,
}

#[derive(Debug)]
pub(crate) struct Quarantine {
    /// For how many heartbeats in a row a majority must agree. By then every lease that was
    /// promised on the old time has run out, and nodes that did not follow a step have been
    /// outvoted. Heartbeats are counted rather than timed, because a paused node wakes to old
    /// responses, which prove nothing.
    heartbeats_to_release: u32,
    has_majority: bool,
    /// `None` while the node is in service.
    heartbeats_left: Option<u32>,
    /// The clock's `latest` when a majority last agreed with it in service.
    last_agreed: Option<Timestamp>,
    /// Timestamps cannot go back, so after a step backwards the clock must first return to here.
    release_after: Timestamp,
}

impl Quarantine {
    pub fn new(epsilon_limit: Duration) -> Self {
        let heartbeats =
            timing::max_promise_ahead(epsilon_limit).div_duration_f64(timing::HEARTBEAT_INTERVAL);
        Self {
            heartbeats_to_release: heartbeats.ceil() as u32 + 1,
            has_majority: false,
            heartbeats_left: None,
            last_agreed: None,
            release_after: Timestamp::ZERO,
        }
    }

    pub fn is_active(&self) -> bool {
        self.heartbeats_left.is_some()
    }

    /// Whether a majority agreed with the clock at the last heartbeat.
    pub fn has_majority(&self) -> bool {
        self.has_majority
    }

    /// Whether a majority has agreed with the clock since the node started.
    pub fn was_ever_agreed(&self) -> bool {
        self.last_agreed.is_some()
    }

    /// The time sources have stepped outside what they said before.
    pub fn clock_stepped(&mut self) {
        reached("clock stepped");
        self.heartbeats_left = Some(self.heartbeats_to_release);
        // The node was in service for up to one more heartbeat interval, and a lease reaches
        // further than the node's clock.
        self.release_after = self.last_agreed.unwrap_or_default()
            + timing::HEARTBEAT_INTERVAL
            + timing::MAX_LEASE_DURATION;
    }

    /// Takes one heartbeat's comparison. Returns `Some` if that ends the quarantine.
    pub fn review(&mut self, comparison: Comparison) -> Option<Release> {
        let Comparison { latest, peers, agreeing, contradicting } = comparison;
        // Silent peers count against, so that a zone which is cut off cannot vouch for itself.
        let has_majority = (agreeing + 1) * 2 > peers.unwrap_or(0) + 1;
        // A node that has just started does not know its peers yet, and so none has agreed with it.
        self.has_majority = has_majority && peers.is_some();
        let Some(heartbeats_left) = self.heartbeats_left else {
            // A clock that no majority has agreed with yet has no vote of its own.
            let own_vote = usize::from(self.was_ever_agreed());
            if contradicting > agreeing + own_vote {
                reached("clock outvoted by peers");
                self.heartbeats_left = Some(self.heartbeats_to_release);
            } else if self.has_majority {
                self.last_agreed = Some(latest);
            }
            return None;
        };
        let heartbeats_left = if has_majority {
            heartbeats_left.saturating_sub(1)
        } else {
            self.heartbeats_to_release
        };
        if heartbeats_left > 0 || latest < self.release_after {
            self.heartbeats_left = Some(heartbeats_left);
            return None;
        }
        reached("clock released from quarantine");
        self.heartbeats_left = None;
        Some(if self.was_ever_agreed() { Release::Resumed } else { Release::FirstAgreement })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Duration = Duration::from_millis(500);
    const STEPPED: Timestamp = Timestamp(1_000_000_000);
    const NOW: Timestamp = Timestamp(9_000_000_000);

    fn among(peers: usize, agreeing: usize, contradicting: usize) -> Comparison {
        Comparison { latest: NOW, peers: Some(peers), agreeing, contradicting }
    }

    /// A node whose four peers have agreed with it.
    fn in_service() -> Quarantine {
        let mut quarantine = Quarantine::new(LIMIT);
        quarantine.review(Comparison { latest: STEPPED, ..among(4, 4, 0) });
        quarantine
    }

    fn stepped() -> Quarantine {
        let mut quarantine = in_service();
        quarantine.clock_stepped();
        assert!(quarantine.is_active());
        quarantine
    }

    /// How long a release takes, if one comes within a thousand such heartbeats.
    fn release(quarantine: &mut Quarantine, comparison: Comparison) -> Option<(Duration, Release)> {
        (0..1000).find_map(|heartbeat| {
            Some((timing::HEARTBEAT_INTERVAL * heartbeat, quarantine.review(comparison)?))
        })
    }

    #[test]
    fn a_majority_releases_a_node_once_every_old_promise_has_run_out() {
        let mut quarantine = stepped();
        let expected = (timing::max_promise_ahead(LIMIT), Release::Resumed);
        assert_eq!(release(&mut quarantine, among(4, 2, 2)), Some(expected));
        assert!(!quarantine.is_active());
    }

    #[test]
    fn a_minority_cannot_release_itself_even_if_nobody_contradicts_it() {
        for comparison in [among(4, 1, 3), among(4, 1, 0), among(4, 0, 0), among(1, 0, 0)] {
            assert_eq!(release(&mut stepped(), comparison), None, "{comparison:?}");
        }
    }

    #[test]
    fn agreement_must_be_unbroken() {
        let mut quarantine = stepped();
        for heartbeat in 0..1000 {
            let comparison = if heartbeat % 20 == 0 { among(4, 0, 4) } else { among(4, 4, 0) };
            assert_eq!(quarantine.review(comparison), None);
        }
    }

    #[test]
    fn a_cluster_of_one_node_follows_its_sources() {
        assert!(release(&mut stepped(), among(0, 0, 0)).is_some());
    }

    #[test]
    fn after_a_step_back_the_clock_must_return_to_where_it_was() {
        let mut quarantine = stepped();
        let behind = Comparison { latest: STEPPED, ..among(4, 4, 0) };
        assert_eq!(release(&mut quarantine, behind), None);
        assert_eq!(quarantine.review(among(4, 4, 0)), Some(Release::Resumed));
    }

    #[test]
    fn a_lie_that_was_never_used_need_not_come_true() {
        let mut quarantine = stepped();
        quarantine.review(Comparison { latest: Timestamp::MAX, ..among(4, 4, 0) });
        quarantine.clock_stepped();
        assert!(release(&mut quarantine, among(4, 4, 0)).is_some());
    }

    #[test]
    fn one_peer_outvotes_only_a_clock_that_nobody_has_agreed_with() {
        let (mut proven, mut started) = (in_service(), Quarantine::new(LIMIT));
        proven.review(among(2, 0, 1));
        started.review(among(2, 0, 1));
        assert_eq!((proven.is_active(), started.is_active()), (false, true));
        let released = release(&mut started, among(2, 1, 0));
        assert_eq!(released.map(|(_, release)| release), Some(Release::FirstAgreement));
    }
}
