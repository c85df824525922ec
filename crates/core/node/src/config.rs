//! What a node is told when it starts.

use std::{sync::Arc, time::Duration};

use tally_directory::Policy;
use tally_types::{
    MERGE_LIMIT, Member, NodeFormat, NodeId, Setup, TimestampLane,
    limits::{MAX_LOCK_BYTES, Sizes},
};

use crate::{
    BootToken,
    admission::limits::{
        MAX_BACKLOG_BYTES, MAX_COMMITS_PER_ACCOUNT, MAX_ENGINE_READS, MAX_OPEN_COMMITS,
        MAX_PAYLOAD_BYTES, MAX_QUEUED, MAX_QUEUED_PREPARES,
    },
};

/// A node's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// The cluster's name, to tell those who ask. The driver keeps other clusters' nodes away.
    pub cluster: String,
    /// This node.
    pub member: Member,
    /// What it reports of itself for comparison. The table of regions must list this node's zone.
    pub setup: Arc<Setup>,
    /// What the process knows of formats. The driver [pins](NodeFormat::to_pin) them.
    pub format: Arc<NodeFormat>,
    /// The zones of other nodes, as an earlier process last knew them. While one voter is silent, they are
    /// how a range knows that all its voters are in one region, and may move a vote out of it.
    pub known_zones: Vec<(NodeId, u16)>,
    /// Nodes to ask for the way to the directory.
    pub seeds: Vec<NodeId>,
    /// The node refuses to serve while its clock's uncertainty ε is above this limit, which must be
    /// the same on every node.
    pub epsilon_limit: Duration,
    /// The last [`Node::boot_token`](crate::Node::boot_token) that the driver stored, unless the
    /// machine has rebooted since. A store that it does not prove gets a new id.
    pub boot_token: Option<BootToken>,
    /// The store is known to be a copy, so it is blank until each range has admitted it.
    pub is_copy: bool,
    /// The store last ran at another address. It is then taken for a copy, unless its boot token proves it.
    pub has_moved: bool,
    /// A [`Node::synced_count`](crate::Node::synced_count) that was kept outside the log and the
    /// engine, or zero. A log that has not got so far is an old one.
    pub sealed: u64,
    /// How long rows that are garbage-collected keep their old versions.
    pub retention: Duration,
    /// If set, the ranges that this node leads move history of this age to the archive.
    // Off by default: likewise the server's `archive`. See journal/archive.md.
    pub archive_after: Option<Duration>,
    /// Frames and replies leave at most this often, so that each packet carries more.
    // Off by default: likewise the server's `send_every`. See journal/packets.md.
    pub send_every: Duration,
    /// In a cluster of more nodes than this, calls go through a replica in the caller's zone.
    pub relay_above: usize,
    /// The sizes of things.
    pub limits: Limits,
    /// How ranges are placed, while this node is the directory leader.
    pub policy: Policy,
    /// Seeds the jitter of timers.
    pub seed: u64,
}

impl Config {
    /// The usual settings.
    pub fn new(member: Member, seeds: Vec<NodeId>, seed: u64) -> Self {
        let epsilon_limit = Duration::from_millis(500);
        let (send_every, limits, policy) = Default::default();
        Self {
            cluster: String::new(),
            member,
            setup: Arc::default(),
            format: Arc::default(),
            known_zones: Vec::new(),
            seeds,
            epsilon_limit,
            boot_token: None,
            is_copy: false,
            has_moved: false,
            sealed: 0,
            retention: Duration::from_secs(3600),
            archive_after: None,
            send_every,
            relay_above: tally_routing::RELAY_ABOVE,
            limits,
            policy,
            seed,
        }
    }
}

/// Bounds on memory, disk and time. The simulator shrinks them, to reach the paths behind them.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Rows that the node's leaseholders keep in memory, together.
    pub cached_rows: usize,
    /// Reservations that their indexes have, together.
    pub indexed_reservations: usize,
    /// The weight of the commits that the node coordinates at once, not counting those in commit
    /// wait.
    pub open_commits: usize,
    /// The weight of the writes that wait in one lane of the admission queue, and behind all its
    /// bulkheads together.
    pub queued_writes: usize,
    /// How many other calls wait in one lane. They go by number, since a read is small while it
    /// waits, whatever the weight of its answer.
    pub queued_reads: usize,
    /// How many of clients' reads wait for the engine.
    pub engine_reads: usize,
    /// Prepares that the node has queued at other nodes. More commits would only queue there too,
    /// where they keep locks and can no longer be refused cheaply.
    pub queued_prepares: usize,
    /// The weight of the unanswered commits that name one account. More wait their turn.
    pub commits_per_account: usize,
    /// The bytes of metadata and values in the unanswered commits. More wait their turn.
    pub payload_bytes: usize,
    /// The bytes that may wait for the engine. The node takes less work from an eighth of this on. Half as much
    /// again may stay in memory of the entries that its followers lack.
    pub backlog_bytes: u64,
    /// Log kept for replicas that are behind, over all ranges. Beyond it they need snapshots.
    pub log_bytes: u64,
    /// The size of one piece of a snapshot.
    pub chunk_bytes: usize,
    /// How fast the node sends snapshots, and how fast it receives them, in bytes per second.
    pub snapshot_rate: u64,
    /// The same while the node is holding commits up.
    pub strained_snapshot_rate: u64,
    /// The engine is flushed after this much has been applied, which bounds the work of a restart.
    pub flush_bytes: u64,
    /// How large log entries and frames may be.
    pub sizes: Sizes,
    /// The most that a merge carries in its one command, counted exactly. A larger merge is undone.
    pub merge_data_bytes: usize,
    /// How long a merging range waits to be absorbed, before it asks its neighbour to refuse it.
    pub absorb_timeout: Duration,
    /// A range takes no new writes while its intents and staging records are larger than this. They
    /// are saved with its state ten times a second, and every new tenure decodes them.
    pub lock_bytes: usize,
    /// While all replicas' locks together are larger than this, a row with an intent in doubt takes no more.
    pub piled_up_bytes: usize,
    /// The bytes of rows and pages that replies may keep in commit wait. Large ones beyond it are shed.
    pub commit_wait_bytes: usize,
    /// How many lanes of timestamps a new cluster has for its stores.
    pub timestamp_lanes: u16,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            cached_rows: 4_000_000,
            indexed_reservations: 4_000_000,
            open_commits: MAX_OPEN_COMMITS,
            queued_writes: MAX_QUEUED,
            queued_reads: MAX_QUEUED,
            engine_reads: MAX_ENGINE_READS,
            queued_prepares: MAX_QUEUED_PREPARES,
            commits_per_account: MAX_COMMITS_PER_ACCOUNT,
            payload_bytes: MAX_PAYLOAD_BYTES,
            backlog_bytes: MAX_BACKLOG_BYTES,
            log_bytes: 2 << 30,
            chunk_bytes: 1 << 20,
            snapshot_rate: 512 << 20,
            strained_snapshot_rate: 32 << 20,
            flush_bytes: 128 << 20,
            sizes: Sizes::USUAL,
            // A range's size is an estimate, and it can grow until it is subsumed.
            merge_data_bytes: 2 * MERGE_LIMIT as usize,
            absorb_timeout: Duration::from_secs(5),
            lock_bytes: MAX_LOCK_BYTES,
            piled_up_bytes: 2 * MAX_LOCK_BYTES,
            commit_wait_bytes: 256 << 20,
            timestamp_lanes: TimestampLane::COUNT - 1,
        }
    }
}
