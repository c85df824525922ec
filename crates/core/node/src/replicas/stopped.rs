//! What a node remembers of ranges that have no running replica on it: mainly their Raft logs.

use std::{collections::VecDeque, sync::Arc};

use tally_range::{Host, RangeState, Replica, ReplicaTrust};
use tally_storage::{LogPoint, LogWrite, StoredLog};
use tally_types::{Descriptor, Map, NodeId, RangeId, Span};

const MAX_CONFIRMED: usize = 1024;

/// A stopped replica's log may belong to a split that is about to be applied again, or to a member
/// that waits for a snapshot. Other members may count on its entries, so the log is emptied only
/// when its replica is known to have no future. Even then the log keeps its vote and its last
/// position, as a tombstone, in case the range comes back.
#[derive(Debug)]
pub(crate) struct StoppedReplicas {
    logs: Map<RangeId, StoredLog>,
    /// Logs to empty once the engine batch that forgets their replica is flushed.
    pending_resets: Vec<(u64, RangeId)>,
    /// Until this log batch is done, the disk may lack entries that one of `logs` lists.
    complete_after: u64,
    /// The last few confirmed replicas that were stopped.
    confirmed: VecDeque<Arc<Descriptor>>,
    installing: Vec<Installing>,
}

/// A snapshot that the engine is swapping in. Its replica opens once that is flushed, since the
/// old log must last until the new state can stand without it.
#[derive(Debug)]
pub(crate) struct Installing {
    pub state: RangeState,
    pub batch: u64,
    /// The log batch that must be done too, if the replica is to keep the entries of the old log.
    pub logged: u64,
    /// The trust of the replica that the snapshot replaces, since the node has forgotten nothing.
    pub trust: Option<ReplicaTrust>,
}

impl StoppedReplicas {
    pub fn new(logs: Vec<(RangeId, StoredLog)>) -> Self {
        let (pending_resets, complete_after, confirmed, installing) = Default::default();
        Self {
            logs: logs.into_iter().collect(),
            pending_resets,
            complete_after,
            confirmed,
            installing,
        }
    }

    /// Stops a replica, and touches nothing on disk.
    pub fn put(&mut self, replica: Replica, host: &mut Host) {
        if replica.is_confirmed() {
            self.confirmed.truncate(MAX_CONFIRMED);
            self.confirmed.push_front(replica.descriptor().clone());
        }
        self.logs.insert(replica.descriptor().id, replica.close(host));
        self.complete_after = host.out.log.number - u64::from(host.out.log.writes.is_empty());
    }

    /// The log for a replica that is about to open.
    pub fn take(&mut self, range: RangeId) -> StoredLog {
        self.cancel_log_reset(range);
        self.logs.remove(&range).unwrap_or_default()
    }

    pub fn get(&self, range: RangeId) -> Option<&StoredLog> {
        self.logs.get(&range)
    }

    /// Keeps a range's replica from opening, and empties its log once this engine batch is flushed.
    pub fn schedule_log_reset(&mut self, range: RangeId, batch: u64) {
        self.installing.retain(|installing| installing.state.descriptor.id != range);
        self.pending_resets.push((batch, range));
    }

    /// Undoes [`Self::schedule_log_reset`], so that the log keeps its entries.
    pub fn cancel_log_reset(&mut self, range: RangeId) {
        self.pending_resets.retain(|(_, pending)| *pending != range);
    }

    /// Opens this replica once its engine batch is flushed.
    pub fn install(&mut self, installing: Installing) {
        self.installing.push(installing);
    }

    /// Whether a replica that is about to open would give `node` a vote.
    pub fn is_installing_voter(&self, node: NodeId) -> bool {
        self.installing.iter().any(|it| !it.state.descriptor.learners.contains(&node))
    }

    /// Whether the engine has no replica of the range on its way in or out.
    pub fn is_stable(&self, range: RangeId) -> bool {
        self.installing.iter().all(|installing| installing.state.descriptor.id != range)
            && self.pending_resets.iter().all(|(_, pending)| *pending != range)
    }

    /// Leaves the empty log that the node would have, had it left the range at `point`. No older
    /// snapshot [covers](Self::is_covered_by) that log, so none is accepted. Returns the number of
    /// the log batch that saves it.
    pub fn mark_outside(&mut self, range: RangeId, point: LogPoint, host: &mut Host) -> u64 {
        assert!(self.is_stable(range), "a replica on disk needs its log");
        let log = self.logs.entry(range).or_default();
        if (log.last().term, log.last_index) < (point.term, point.index) {
            (log.base, log.terms, log.last_index) = (point, Vec::new(), point.index);
            host.out.log.writes.push((range, LogWrite::Reset(point)));
        }
        host.out.log.sync = true;
        host.out.log.number
    }

    /// The replicas that are about to open on part of `span`.
    pub fn installing_in<'a>(
        &'a self,
        span: &'a Span,
    ) -> impl Iterator<Item = &'a Arc<Descriptor>> {
        let all = self.installing.iter().map(|installing| &installing.state.descriptor);
        all.filter(|descriptor| descriptor.span.overlaps(span))
    }

    /// Does what waited for the engine to be flushed, and returns the replicas that it opened.
    /// The log is written up to the batch `logged`.
    pub fn flushed(&mut self, logged: u64, host: &mut Host) -> Vec<Replica> {
        let flushed = host.stores.flushed;
        let is_due = |next: &mut Installing| next.batch <= flushed && next.logged <= logged;
        let due: Vec<_> = self.installing.extract_if(.., is_due).collect();
        let opened = due.into_iter().map(|installing| self.open(installing, host)).collect();
        for (_, range) in self.pending_resets.extract_if(.., |(batch, _)| *batch <= flushed) {
            if let Some(log) = self.logs.get_mut(&range) {
                *log = log.emptied();
                host.out.log.writes.push((range, LogWrite::Reset(log.base)));
                // After a crash, nothing would tell that this log has no future.
                host.out.log.sync = true;
            }
        }
        opened
    }

    fn open(&mut self, Installing { state, trust, .. }: Installing, host: &mut Host) -> Replica {
        let inherited = self.confirms(&state.descriptor).then_some(ReplicaTrust::Confirmed);
        let trust = trust.or(inherited).unwrap_or(ReplicaTrust::Doubted);
        let log = self.take(state.descriptor.id);
        Replica::open(state, log, trust, host)
    }

    /// Whether `new` continues, or split from, a replica that was confirmed here. The node then
    /// remembers all that it ever acknowledged for that range.
    fn confirms(&self, new: &Descriptor) -> bool {
        self.confirmed
            .iter()
            .any(|old| old.generation <= new.generation && old.span.contains(&new.span.start))
    }

    /// Whether a replica that opened at `point` would have all that the node ever acknowledged,
    /// with the log written up to the batch `logged`.
    pub fn is_covered_by(&self, range: RangeId, point: LogPoint, logged: u64) -> bool {
        self.complete_after <= logged
            && self.logs.get(&range).is_none_or(|log| {
                let last = log.last();
                (point.term, point.index) >= (last.term, last.index)
                    || log.term_at(point.index) == Some(point.term)
            })
    }
}
