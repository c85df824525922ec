//! Counts of what is sent.

use std::{collections::BTreeMap, fmt, time::Duration};

use tally_node::{ClientId, Output};
use tally_types::{Call, NodeId, RangeRequest, Rejection, Reply, Request, Response};

use super::Second;

/// What was sent in some span of time, leaving out calls to the caller itself and to dead nodes.
#[derive(Clone, Debug, Default)]
pub struct Meter {
    /// Clients' calls, with the probes and pings among them.
    pub client_calls: u64,
    /// Nodes' calls to each other, likewise.
    pub node_calls: u64,
    /// Probes and pings, of both.
    pub probes: u64,
    /// Raft's messages.
    pub raft: u64,
    /// Frames, which carry all that passes between nodes.
    pub frames: u64,
    /// Batches for the log that needed a sync.
    pub syncs: u64,
    /// Reports, look-ups and orders.
    pub directory_calls: u64,
    /// Routes that the directory gave out for look-ups.
    pub directory_routes: u64,
    /// Routes that any node gave out with a redirect.
    pub redirect_routes: u64,
    /// Calls that each node was sent.
    taken: BTreeMap<NodeId, u64>,
}

impl Meter {
    pub(crate) fn sent_by_node(
        &mut self,
        output: &Output,
        replies: &[(ClientId, Vec<Reply>)],
        is_up: impl Fn(NodeId) -> bool,
    ) {
        self.syncs += u64::from(output.log.as_ref().is_some_and(|batch| batch.sync));
        for (to, frame) in output.frames.iter().filter(|(to, _)| is_up(*to)) {
            let (raft, calls, replies) = frame.contents();
            self.frames += 1;
            self.raft += raft.iter().flat_map(|block| block.clone().into_messages()).count() as u64;
            for calls in [calls, &frame.packed_calls()] {
                self.node_calls += calls.len() as u64;
                self.calls(*to, calls);
            }
            self.replies(replies);
        }
        replies.iter().for_each(|(_, replies)| self.replies(replies));
    }

    pub(crate) fn sent_by_client(&mut self, to: NodeId, calls: &[Call]) {
        self.client_calls += calls.len() as u64;
        self.calls(to, calls);
    }

    /// The most calls that any one node was sent.
    pub fn busiest(&self) -> u64 {
        self.taken.values().copied().max().unwrap_or(0)
    }

    fn calls(&mut self, to: NodeId, calls: &[Call]) {
        for call in calls {
            *self.taken.entry(to).or_default() += 1;
            match call.request {
                Request::Range(RangeRequest::Describe(_)) | Request::Ping => self.probes += 1,
                Request::Directory(_) | Request::Report(_) => self.directory_calls += 1,
                _ => {}
            }
        }
    }

    fn replies(&mut self, replies: &[Reply]) {
        for reply in replies {
            match &reply.result {
                Ok(Response::Routes(routes)) => self.directory_routes += routes.len() as u64,
                Err(Rejection::Redirect(routes)) => self.redirect_routes += routes.len() as u64,
                _ => {}
            }
        }
    }
}

impl Second {
    /// Two lines of names for the columns.
    pub(super) fn heading() -> String {
        let names =
            Self::default().columns().map(|(name, _)| name.split_once(' ').unwrap_or(("", name)));
        let [upper, lower] = [names.map(|it| it.0), names.map(|it| it.1)]
            .map(|line| line.map(|word| format!("{word:>10}")).concat());
        format!("{:16}{upper}\n{:16}{lower}", "", "")
    }

    fn columns(&self) -> [(&'static str, u64); 13] {
        let Self { served, meter, .. } = self;
        [
            ("commits", served.commits.len() as u64),
            ("p99 ms", self.p99().as_millis() as u64),
            ("failed", served.failed),
            ("clients' calls", meter.client_calls),
            ("nodes' calls", meter.node_calls),
            ("probes, pings", meter.probes),
            ("raft messages", meter.raft),
            ("frames", meter.frames),
            ("syncs", meter.syncs),
            ("busiest node", meter.busiest()),
            ("directory calls", meter.directory_calls),
            ("directory routes", meter.directory_routes),
            ("redirect routes", meter.redirect_routes),
        ]
    }

    /// The 99th percentile of the time that commits took.
    pub fn p99(&self) -> Duration {
        let mut times = self.served.commits.clone();
        times.sort_unstable();
        times.get(times.len() * 99 / 100).copied().unwrap_or_default()
    }
}

impl fmt::Display for Second {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:<16}", self.label)?;
        self.columns().iter().try_for_each(|(_, count)| write!(f, "{count:>10}"))
    }
}
