//! Follower reads: reads at or below the safe time. The MVCC versions that they ask for can no
//! longer change, so any replica may serve them, with no lease.

use std::time::Duration;

use tally_txn::{HistoricalRead, HistoricalRow, HistoricalScan};
use tally_types::{
    BLANK_FOR, Contents, DataRequest, Timestamp, When, is_collected,
    testhooks::{Bug, planted, reached},
};

use super::Replica;
use crate::{Host, quorum::Electorate, safe_time::SafePoint, timing::LEADER_SUSPICION_TIMEOUT};

impl Replica {
    /// The timestamp at and below which nothing in the range will change.
    pub fn safe_time(&self) -> Timestamp {
        self.safe.reached().time
    }

    /// The *resolved timestamp*: as much of the safe time as holds whatever any clock says. It comes with
    /// the log index that the engine must have applied first. `None` while a restore may change the past.
    pub fn resolved(&self, host: &Host) -> Option<(Timestamp, u64)> {
        let (safe, mut fence) = (self.safe.reached(), self.state.high);
        if let Some(leader) = self.leader.as_ref().filter(|it| it.tenure().is_some())
            && fence < safe.time
        {
            fence = fence.max(leader.lease.node_ceiling(Electorate::new(self.descriptor(), host)));
        }
        (!self.may_be_restored(host)).then_some((safe.time.min(fence), safe.index))
    }

    /// Whether a restore is writing into the range's past, or may be without this replica's knowledge.
    fn may_be_restored(&self, host: &Host) -> bool {
        let contents = self.state.contents;
        contents.is_shut()
            || (contents == Contents::Blank && !self.is_recent(self.safe_time(), BLANK_FOR, host))
    }

    fn is_recent(&self, at: Timestamp, age: Duration, host: &Host) -> bool {
        // A replica that has only just opened has a safe time of zero, which is no moment to pick.
        self.state.founded.is_some_and(|founded| at >= founded)
            && host.clock.is_some_and(|clock| clock.latest - at <= age)
    }

    /// If the safe time allows `request`, returns what to read, and the log index that the engine
    /// must have applied first.
    pub fn safe_read(&self, request: &DataRequest, host: &Host) -> Option<(HistoricalRead, u64)> {
        self.below_safe_time(request, host).filter(|(read, _)| self.is_fenced(read))
    }

    /// Whether a read is below the safe time, and lacks only its *fence*: a log entry from the
    /// leaseholder that records a timestamp at or above the read's.
    pub fn awaits_fence(&self, request: &DataRequest, host: &Host) -> bool {
        self.below_safe_time(request, host).is_some_and(|(read, _)| !self.is_fenced(&read))
    }

    /// The safe time rests on leases, and so on clocks. Audits, backups and the reads of
    /// transactions must not, so they also wait until the log has recorded their timestamp: every
    /// later tenure starts above that. A range that is being written to gets there by itself. For
    /// the ledger's rows, the log's ceiling will do.
    fn is_fenced(&self, read: &HistoricalRead) -> bool {
        match read {
            HistoricalRead::Row(row) if is_collected(&row.key) => row.at <= self.state.high,
            HistoricalRead::Row(row) => {
                row.at <= self.state.covered() || !self.descriptor().span.contains_key(&row.key)
            }
            // Each replica answers for itself, and nothing is built on the answer.
            HistoricalRead::Scan(scan) if scan.kind.is_checksum() => true,
            HistoricalRead::Scan(scan) => scan.at <= self.state.high || planted(Bug::UnfencedScan),
        }
    }

    fn below_safe_time(&self, request: &DataRequest, host: &Host) -> Option<(HistoricalRead, u64)> {
        let (SafePoint { time: safe, index }, span) =
            (self.safe.reached(), &self.state.descriptor.span);
        let covered = safe.min(self.state.covered());
        let is_leaderless = self.leaderless_for(host) > LEADER_SUSPICION_TIMEOUT;
        if self.may_be_restored(host) {
            return None;
        }
        let (key, when, limit, after) = match *request {
            DataRequest::Read { ref key, when } => (key, when, None, Timestamp::ZERO),
            DataRequest::History { ref key, when, limit } => {
                (key, when, Some(limit), Timestamp::ZERO)
            }
            DataRequest::HistoryAfter { ref key, at, after, limit } => {
                (key, When::At(at), Some(limit), after)
            }
            DataRequest::Scan { span: ref wanted, at, kind } if at <= safe => {
                let scan =
                    HistoricalScan { span: (**wanted).clone(), until: span.end.clone(), at, kind };
                return Some((HistoricalRead::Scan(Box::new(scan)), index));
            }
            _ => return None,
        };
        let at = match when {
            When::At(at) if at <= safe => at,
            // History that has split off behind its row is final, whatever the safe time. But until a
            // leader has vouched for the replica, it may be the history of a copy of the cluster.
            When::At(at) if !span.contains_key(key) && self.group.trust.is_vouched() => at,
            // With no leader to raise the ceiling, an older moment must do.
            When::Within(age) if is_leaderless && self.is_recent(covered, age, host) => covered,
            When::Within(age) if self.is_recent(safe, age, host) => safe,
            _ => return None,
        };
        // The caller could not read again at a moment that was picked in a gap.
        let is_in_gap = || self.descriptor().gaps.iter().any(|gap| gap.contains(at));
        if !span.contains_at(key, at) || (matches!(when, When::Within(_)) && is_in_gap()) {
            return None;
        }
        reached("read below the safe time");
        Some((
            HistoricalRead::Row(HistoricalRow { key: key.clone(), at, limit, after, needs: index }),
            index,
        ))
    }
}
