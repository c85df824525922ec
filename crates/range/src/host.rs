//! What a node shares with its replicas, and what they ask of it.

use std::{sync::Arc, time::Duration};

use rand::rngs::SmallRng;
use tally_storage::{Log, LogWrite};
use tally_txn::{Caller, Effect, Stamper};
use tally_types::{
    Descriptor, Interval, NodeId, RangeId, Rejection, Request, Response, Timestamp, Uptime,
};

use crate::{Child, Disk, Fetch, RaftMessage, Writes, timing::CAUGHT_UP};

/// The node, as a replica sees it.
pub struct Host {
    /// The node's id.
    pub id: NodeId,
    /// For timers.
    pub uptime: Uptime,
    /// The clock, as read after the present input arrived; `None` if it is not to be acted on.
    pub clock: Option<Interval>,
    /// Whether the node may campaign and renew leases at all.
    pub able: bool,
    /// Whether it should: an unfit node leads only for want of a better one.
    pub fit: bool,
    /// When it was last found far behind, on any range or in its engine.
    pub behind: Uptime,
    /// The clock's `latest` when the node started.
    pub started: Timestamp,
    /// What the node could tell about its disk.
    pub disk: Disk,
    /// An operator vouches for the disk.
    pub trust_disk: bool,
    /// How long collected rows keep their old versions.
    pub retention: Duration,
    /// The highest timestamp that the node may ever have promised, for any range.
    pub promised: Timestamp,
    /// The number that the log batch now being filled will get.
    pub log_batch: u64,
    /// How badly the node needs to truncate its log.
    pub log_pressure: LogPressure,
    /// The last engine batch that queries can see.
    pub written: u64,
    /// The last engine batch that would survive a crash.
    pub flushed: u64,
    /// For entries that have left memory.
    pub log: Arc<dyn Log>,
    /// The node's source of timestamps.
    pub stamper: Stamper,
    /// For jitter.
    pub rng: SmallRng,
    /// What replicas want done.
    pub out: Actions,
}

impl Host {
    /// Whether the node wants more leases. One that is catching up on other ranges would serve a
    /// new one slowly, however current that one is.
    pub fn wants_leases(&self) -> bool {
        self.fit && self.uptime - self.behind > CAUGHT_UP
    }
}

/// Whose needs the log is kept for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogPressure {
    /// Every member's.
    Low,
    /// Those of members that answer.
    High,
    /// Only this node's.
    Critical,
}

/// Names a tenure, so that answers meant for one never reach the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TenureId {
    /// Its range.
    pub range: RangeId,
    /// The index of its `Open`.
    pub opened: u64,
}

/// What replicas want done. The node drains it.
#[derive(Debug, Default)]
pub struct Actions {
    /// To send.
    pub messages: Vec<(NodeId, RaftMessage)>,
    /// For the log batch being filled.
    pub log: Vec<(RangeId, LogWrite)>,
    /// Whether that batch must be synced.
    pub sync: bool,
    /// Reads of the log.
    pub fetches: Vec<Fetch>,
    /// For the engine.
    pub engine: Writes,
    /// Effects whose log entries have committed.
    pub effects: Vec<(TenureId, Effect)>,
    /// Calls that waited at a replica, to be dispatched afresh.
    pub retries: Vec<(Caller, Request)>,
    /// What happened to the replica just called, in order.
    pub events: Vec<Event>,
}

impl Actions {
    pub(crate) fn reply(
        &mut self,
        range: RangeId,
        caller: Caller,
        result: Result<Response, Rejection>,
    ) {
        let reply = Effect::Reply(caller, result, Timestamp::ZERO);
        self.effects.push((TenureId { range, opened: 0 }, reply));
    }
}

/// Something about a replica that concerns its node.
#[derive(Debug)]
pub enum Event {
    /// It won an election, and should ask for a lease now.
    Elected,
    /// It began to serve.
    Opened,
    /// It stopped serving against its will.
    LeaseLost,
    /// Its descriptor changed.
    Reshaped,
    /// It split, and this is the right half.
    Split(Box<Child>),
    /// It took over this range's keys. Any replica of them here is obsolete.
    Absorbed(Arc<Descriptor>),
    /// It has no future here, and should be destroyed.
    Obsolete,
    /// It cannot apply a merge, since the keys are newer here. A snapshot must take its place.
    Overtaken,
    /// This member cannot be caught up from the log.
    NeedsSnapshot(NodeId),
}
