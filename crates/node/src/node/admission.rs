//! When the node holds new work back, and when it refuses it.
//!
//! A *busy* node has its driver leave clients' calls waiting outside. If it stays busy all the same
//! it is *swamped*, and refuses other nodes' prepares too. It never refuses a verdict.

use std::{slice, time::Duration};

use tally_types::{Request, Uptime};

use super::Node;
use crate::quota::Quota;

// As bytes pile up for the engine, the node gives up one thing after another.
pub(super) const BACKLOG_STOPS_LEASES: u64 = 16 << 20;
const BACKLOG_STOPS_CALLS: u64 = 32 << 20;
const BACKLOG_STOPS_COMMITS: u64 = 64 << 20;
pub(super) const BACKLOG_STOPS_ENTRIES: u64 = 128 << 20;

/// This many queries are a few milliseconds of work for the engine.
const BUSY_QUERIES: usize = 2048;
/// With this many prepares unanswered, more commits would only queue at other nodes, where they
/// hold locks and can no longer be refused cheaply. It is some 60 ms of a busy node's.
const MOST_UNANSWERED: usize = 2048;
/// A node that has been busy for longer than this is not just working through a burst.
const SWAMPED_AFTER: Duration = Duration::from_millis(300);
/// Bytes of users' keys and values a second, in the commits that a node takes.
const VALUE_RATE: u32 = 16 << 20;
const MOST_GATED: usize = 1 << 20;

#[derive(Debug)]
pub(super) struct Admission {
    /// Counted at each tick, and raised for each commit taken since.
    open_commits: usize,
    commit_quota: Quota,
    prepare_quota: Quota,
    busy_since: Option<Uptime>,
}

impl Admission {
    pub fn new() -> Self {
        Self {
            open_commits: 0,
            commit_quota: Quota::new(VALUE_RATE),
            // Refusing a prepare wastes more.
            prepare_quota: Quota::new(VALUE_RATE * 2),
            busy_since: None,
        }
    }
}

impl Node {
    /// Whether the node has room for a request. If so, that room is taken.
    pub(super) fn admit(&mut self, request: &Request) -> bool {
        let now = self.host.uptime;
        match request {
            Request::Commit(it) => {
                let fits = !self.is_overloaded() && self.admission.commit_quota.spend(&it.ops, now);
                self.admission.open_commits += usize::from(fits);
                fits
            }
            Request::Write(_) | Request::Restore(_) => !self.is_overloaded(),
            Request::Prepare { op, .. } => {
                !self.is_swamped() && self.admission.prepare_quota.spend(slice::from_ref(op), now)
            }
            _ => true,
        }
    }

    /// Whether the engine or other nodes are behind, so that the driver should hold clients' calls back.
    pub(super) fn note_busy(&mut self) -> bool {
        let now = self.host.uptime;
        let busy = self.queries.len() > BUSY_QUERIES || self.engine.backlog() > BACKLOG_STOPS_CALLS;
        self.admission.busy_since = self.admission.busy_since.or(Some(now)).filter(|_| busy);
        busy || self.router.under_way(now) > MOST_UNANSWERED
    }

    /// Whether other nodes' prepares alone keep it busy. Refusing them is how their clients learn.
    pub(super) fn is_swamped(&self) -> bool {
        self.admission.busy_since.is_some_and(|since| self.host.uptime - since > SWAMPED_AFTER)
    }

    /// New work is refused first. Prepares and verdicts finish work that was already taken.
    fn is_overloaded(&self) -> bool {
        self.admission.open_commits >= self.config.limits.open_commits
            || self.calls.gate.len() >= MOST_GATED
            || self.engine.backlog() > BACKLOG_STOPS_COMMITS
    }

    pub(super) fn count_open_commits(&mut self) {
        let tenures = self.replicas.iter().filter_map(|replica| replica.tenure());
        self.admission.open_commits = tenures.map(|(_, tenure)| tenure.open_commits()).sum();
    }
}
