//! The node's contract with whatever drives it: the server, or the simulator.

use std::{sync::Arc, time::Duration};

use tally_directory::placement::CauseCounts;
pub use tally_directory::{Placed, PlacementRound};
pub use tally_range::{Fetch, LogBatch};
use tally_storage::{Answer, Entry, Query, Write};
use tally_types::{
    Call, Denylist, Descriptor, Fullness, Member, NodeId, OverloadCounts, PeerTiming, Position,
    ReplyBatch, Room, Suitability, Uptime,
};

use crate::{CommitList, Frame, OpenParcel, ReadList, SortingPlan, Timings};

/// Names a connection of a client or a gateway. The driver chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// Who is behind a session. Scans take turns by owner, and then by connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Requester {
    /// The same for all sessions of one token.
    pub owner: u64,
    /// The same for all sessions of one connection.
    pub connection: u64,
}

/// Calls that came together.
#[derive(Debug)]
pub struct Arrival {
    /// Who gets the replies.
    pub client: ClientId,
    /// Already checked against what that client may ask.
    pub calls: Vec<Call>,
    /// When they reached the driver.
    pub at: Uptime,
}

/// Something that happened.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "most inputs are frames")]
pub enum Input {
    /// A frame from another node. Frames may be lost, repeated, delayed and reordered.
    Frame(Frame),
    /// Calls from a client. Give them after the turn's other inputs, which finish older work.
    Calls(Arrival),
    /// Plain commits that a [`CallSorter`](crate::CallSorter) has taken out of arrivals.
    Commits(CommitList),
    /// Strong reads, which it has taken out likewise.
    Reads(ReadList),
    /// Calls to relay, which it has taken out likewise.
    Parcel(OpenParcel),
    /// Every [`LogBatch`] up to this number is written, and synced if it asked to be.
    Logged(u64),
    /// Every [`EngineBatch`] up to this number is visible to queries.
    Written(u64),
    /// Every [`EngineBatch`] up to this number would survive a crash.
    Flushed(u64),
    /// Answers to queries, by number.
    Answers(Vec<(u64, Answer)>),
    /// What [`Fetch::read`] returned.
    Fetched(Fetch, Vec<Entry>),
    /// What [`PlacementRound::run`] returned.
    Placed(Box<Placed>),
    /// The connection to a node broke or was refused. Only a hint.
    Disconnected(NodeId),
    /// More of a frame from this node has arrived, and the rest has yet to. Give it every
    /// [`RECEIVING_EVERY`] while one frame takes that long, so that a slow link is not taken for a dead one.
    Receiving(NodeId),
    /// Transfer every lease away and take no more, so that the process can stop gracefully.
    Drain,
    /// An operator's order that ranges need not wait for these nodes after a blackout. It is ignored if any of them
    /// answers. Give it only as the operator does, and never again to a later process. See [`tally_range::PresumedLost`].
    PresumeLost {
        /// The nodes that it names.
        lost: Vec<NodeId>,
        /// Those that the operator's node has just reached, if only outside the protocol. Earlier orders about them end.
        answering: Vec<NodeId>,
    },
    /// What only an operator can mend, outside the protocol, if anything. The node reports it to the directory.
    Hazard(Option<String>),
    /// The room on the node's disk. Give it at the start, once a second, and within a tenth of a second of
    /// the disk's [filling](Room::is_full).
    Room(Room),
    /// Give up the leases that are left. The process ends once the log has synced.
    Stop,
    /// The time sources stepped. It must come no later than the first reading from after the step.
    ClockStepped,
    /// What [`Engine::damage`](tally_storage::Engine::damage) returns. Unless that is nothing, give
    /// it after each write to the engine, and before each [`Answer::Damaged`].
    Damaged(Vec<Position>),
    /// A session has begun. Give it before the session's calls, and for every session or for none.
    SessionOpened(ClientId, Requester),
    /// A session has ended, so nobody waits for its scans.
    SessionClosed(ClientId),
}

/// Changes to the engine. Write batches in order, each in a call of its own.
#[derive(Debug)]
pub struct EngineBatch {
    /// Comes back in [`Input::Written`].
    pub number: u64,
    /// The changes.
    pub writes: Vec<Write>,
    /// Whether to flush afterwards and report [`Input::Flushed`]. Later batches need not wait.
    pub flush: bool,
}

/// What the driver must do. All of it may start at once and in any order: the node itself holds
/// back whatever must wait for the disk, and stops taking work when the disk falls behind.
#[derive(Debug, Default)]
pub struct Output {
    /// Frames for other nodes, to be sent through a [`Splitter`](crate::Splitter). Drop them if the
    /// node cannot be reached or its queue is full.
    pub frames: Vec<(NodeId, Frame)>,
    /// Replies for clients. No client is listed twice.
    pub replies: Vec<(ClientId, ReplyBatch)>,
    /// The bytes that those replies have [read](tally_types::Reply::bytes_read).
    pub reply_bytes: usize,
    /// The same for the replies that wait for a later send round. They leave within milliseconds,
    /// whatever the engine does. The driver must hold queries back while these two are too large.
    pub paced_bytes: usize,
    /// For the log. See also [`Node::boot_token`](crate::Node::boot_token).
    pub log: Option<LogBatch>,
    /// Reads of the log.
    pub fetches: Vec<Fetch>,
    /// For the engine.
    pub engine: Vec<EngineBatch>,
    /// Queries for the engine, by number. If one is answered with [`Answer::NeedsArchive`], pass
    /// that on, and then what [`query_archive`](tally_storage::Engine::query_archive) answers.
    pub queries: Vec<(u64, Query)>,
    /// To be run on another thread, and answered with [`Input::Placed`].
    pub placement: Option<Box<PlacementRound>>,
    /// The cluster's members, when they have changed.
    pub members: Option<Vec<Member>>,
    /// For the [`DenylistKeeper`](crate::DenylistKeeper), whenever the directory has answered.
    pub denylist: Option<Denylist>,
    /// For the [`CallSorter`](crate::CallSorter), when it has changed.
    pub plan: Option<Arc<SortingPlan>>,
    /// The calls that the node has refused as overloaded since the last poll.
    pub overloads: OverloadCounts,
    /// When to poll again if nothing happens first.
    pub wake_at: Uptime,
    /// Until this time, let inputs gather and do not poll, whatever `wake_at` says. It is at most
    /// about three milliseconds away. A driver that ignores it loses only efficiency.
    pub gather_until: Uptime,
}

/// See [`Input::Receiving`].
pub const RECEIVING_EVERY: Duration = Duration::from_millis(500);

/// Why a node has stopped for good, and what its driver must do. In every case the next start must
/// have [`Config::is_copy`](crate::Config::is_copy) set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Halt {
    /// A peer has heard from the node since the moment that its store is from. Start again.
    Forgotten,
    /// Another process has taken the node's place while this one ran. Do not start again.
    Replaced,
    /// The node had gone on with another store before it was started on this one. Start again.
    Superseded,
}

/// How a node is doing.
#[derive(Clone, Debug, Default)]
pub struct Status {
    /// Its clock is usable, it is in touch with the cluster, and all its replicas have caught up.
    pub ready: bool,
    /// It has no replica, and no directory has answered it since it started.
    pub seeks_cluster: bool,
    /// The voters of a new cluster's first ranges that it has not heard from. Those ranges need them all.
    pub awaited_voters: Vec<NodeId>,
    /// Whether it would take a lease.
    pub fit: bool,
    /// It takes no writes until the directory has granted its store a lane of timestamps.
    pub lacks_lane: bool,
    /// How many lanes have no holder, as the directory last said.
    pub free_lanes: Option<u16>,
    /// Its clock stepped or its peers contradicted it, and they have not yet vouched for it again.
    pub clock_quarantined: bool,
    /// Its clock has yet to pass timestamps that are in use, so it refuses some requests or all.
    pub clock_behind: bool,
    /// It has no replica, and no leaseholder has answered it for a while.
    pub is_cut_off: bool,
    /// Its engine has left a read or a write unfinished for seconds.
    pub engine_stuck: bool,
    /// The room on its disk, once it has been told.
    pub room: Option<Room>,
    /// How far it has got into its reserve.
    pub fullness: Fullness,
    /// Ranges that it leads, and that refuse new writes for want of room.
    pub full_ranges: usize,
    /// How many replicas it holds.
    pub replicas: usize,
    /// Its undamaged replicas of adopted ranges that know its store's lineage, in key order. Their votes are not blank.
    pub known_replicas: Vec<Arc<Descriptor>>,
    /// Replicas that no leader has confirmed since the node started.
    pub unconfirmed: usize,
    /// Replicas that hear from no leader, on a store that their range has yet to admit.
    pub unadmitted: usize,
    /// Replicas that hear from no leader.
    pub leaderless: usize,
    /// The voters of those ranges that it has not heard from for a while.
    pub silent_voters: Vec<NodeId>,
    /// The nodes that it [presumes lost](Input::PresumeLost).
    pub presumed_lost: Vec<NodeId>,
    /// It has a replica of a recovered range, which waits to be verified.
    pub is_unverified: bool,
    /// It has a replica with another history than its leader's.
    pub has_diverged: bool,
    /// Replicas that have a leader, and entries that have long waited with none committing.
    pub stalled: usize,
    /// Replicas that have a leader, and have long been subsumed for a merge.
    pub stuck_merges: usize,
    /// See [`Health::standby_lag`](tally_types::Health::standby_lag).
    pub standby_lag: Option<Duration>,
    /// Replicas that cannot read all of their data, and wait for a snapshot.
    pub damaged: usize,
    /// The nodes that are up, but that it reaches or hears only through other nodes.
    pub broken_links: Vec<NodeId>,
    /// How the nodes that share its ranges answer its heartbeats.
    pub peers: Vec<PeerTiming>,
    /// How good a place for leases the directory last judged it to be.
    pub suitability: Suitability,
    /// How far ahead it asks for its leases to reach.
    pub lease_duration: Duration,
    /// How many ranges it leads.
    pub leases: usize,
    /// Ranges that it leads and that are changing their members.
    pub moving: usize,
    /// The weight of the calls in the admission queue.
    pub waiting: usize,
    /// Replies in commit wait.
    pub in_commit_wait: usize,
    /// The age of its oldest safe time.
    pub safe_time_lag: Duration,
    /// The age of its oldest unfinished write to the log.
    pub log_stalled: Duration,
    /// Whether the log has finished every batch.
    pub is_log_idle: bool,
    /// Bytes that wait for the engine.
    pub engine_backlog: u64,
    /// For how long history of the ranges that it leads has been due to go to the archive.
    pub archive_lag: Duration,
    /// Files in the archive that keep the ranges it leads from archiving, since their logs do not name them.
    pub unnamed_files: usize,
    /// What it has done since it started.
    pub counters: Counters,
    /// How long that took.
    pub timings: Timings,
}

/// Running totals.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    /// Commit requests taken.
    pub commits: u64,
    /// Outcomes given out, to first callers, duplicates and look-ups alike.
    pub outcomes: u64,
    /// Those of them that were commits, and not refusals.
    pub committed: u64,
    /// Read requests taken.
    pub reads: u64,
    /// Calls sent elsewhere.
    pub redirects: u64,
    /// Calls passed on to a leaseholder.
    pub relayed: u64,
    /// Look-ups answered as the directory.
    pub lookups: u64,
    /// Changes that it has asked of ranges, as the directory.
    pub changes: CauseCounts,
    /// Tenures begun.
    pub leases_opened: u64,
    /// Leases that ended without a lease transfer.
    pub leases_lost: u64,
    /// Splits applied.
    pub splits: u64,
    /// Merges applied.
    pub merges: u64,
    /// Snapshots installed.
    pub snapshots: u64,
    /// Bytes sent in snapshots.
    pub snapshot_bytes: u64,
    /// Bytes of files that it has uploaded to the archive, and verified.
    pub uploaded_bytes: u64,
    /// Times that it failed to upload, publish or verify a file.
    pub failed_uploads: u64,
    /// Missing or damaged files of the archive that it has uploaded again.
    pub repaired_files: u64,
    /// Times that it was told of a step of its time sources.
    pub clock_steps: u64,
}
