//! Every limit of admission control. Calls are counted by
//! [weight](tally_types::Request::weight), in which a plain transfer is one.

use std::time::Duration;

use tally_routing::RESEND_AFTER;

// Waiting.

/// A turn stops taking calls at this weight, which is a millisecond or two of work, unless its
/// window has grown.
pub const MAX_WEIGHT_PER_TURN: usize = 1024;
/// That window grows until a turn takes this long.
pub const TARGET_TURN_TIME: Duration = Duration::from_millis(8);
/// A call that has waited this long is refused.
pub const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);
/// The weight that may wait in one lane, and behind all bulkheads together. A node with little
/// memory lowers this, [`MAX_OPEN_COMMITS`] and [`MAX_ENGINE_READS`], through `Limits`.
pub const MAX_QUEUED: usize = 1 << 17;
/// In a standing queue, a call is refused once it has waited this long and missed a turn.
pub const STANDING_QUEUE_TIMEOUT: Duration = Duration::from_millis(20);
/// A queue no longer counts as standing once it has refused nothing for this long.
pub const STANDING_QUEUE_MEMORY: Duration = Duration::from_millis(200);
/// A node is overloaded once a call has waited this long for its own thread or engine.
pub const OVERLOADED_AFTER: Duration = Duration::from_millis(200);
/// It counts as overloaded for this long afterwards, which outlasts one report of its load.
pub const OVERLOAD_MEMORY: Duration = Duration::from_secs(2);

// Windows.

/// The windows on commits and prepares grow until a commit takes this long, and
/// [`ROUND_TRIPS_PER_COMMIT`] to the farthest peer. Commit wait does not count.
pub const TARGET_COMMIT_TIME: Duration = Duration::from_millis(60);
pub const ROUND_TRIPS_PER_COMMIT: u32 = 3;
/// No window grows to more than this many times its first size.
pub const MAX_WINDOW_GROWTH: usize = 8;

// Commits under way. The simulator shrinks the first three, through `Limits`.

/// The weight of the commits that a node coordinates at once. It bounds memory and not delay, since
/// it must leave room while some participant is dead.
pub const MAX_OPEN_COMMITS: usize = 1 << 16;
/// Prepares that a node has queued at other nodes, unless their window has grown.
pub const MAX_QUEUED_PREPARES: usize = 4096;
/// The weight of the unanswered commits that name one account, unless its window has grown.
pub const MAX_COMMITS_PER_ACCOUNT: usize = 2048;
/// A commit whose accounts have at most this much under way does not queue behind busier ones.
pub const MAX_SPARSE: u32 = 4;
/// One commit counts for at most this much against an account, so several payrolls fit.
pub const MAX_WEIGHT_AT_BULKHEAD: usize = MAX_COMMITS_PER_ACCOUNT / 8;
/// A commit stops counting against its accounts after this long. It is then waiting for a failover,
/// and a busy account's later commits should wait for that too, rather than be refused.
pub const BULKHEAD_TIMEOUT: Duration = Duration::from_millis(500);
/// The bytes of metadata and values in the commits that a node coordinates at once.
pub const MAX_PAYLOAD_BYTES: usize = 32 << 20;
/// This much of each commit's does not count, so plain transfers never wait for large ones.
pub const FREE_PAYLOAD_BYTES: usize = 256;
/// Replies in commit wait.
pub const MAX_IN_COMMIT_WAIT: usize = 1 << 20;
/// Bytes of users' keys and values a second, in the commits that a node takes.
pub const MAX_VALUE_RATE: u32 = 16 << 20;

// The storage engine.

/// This many queries are a few milliseconds of work for the engine.
pub const MAX_QUERIES: usize = 2048;
/// Clients' reads that wait for the engine.
pub const MAX_ENGINE_READS: usize = 1 << 16;
/// A node whose engine has been behind for longer than this is not just working through a burst.
pub const SATURATED_AFTER: Duration = Duration::from_millis(300);
/// The bytes that may pile up for the engine before the node takes no more Raft entries. A node with little
/// memory lowers this and [`MAX_PAYLOAD_BYTES`], through `Limits`.
pub const MAX_BACKLOG_BYTES: u64 = 128 << 20;
// It stops taking leases, then calls, then commits, and at last entries, at so many eighths of that.
pub const BACKLOG_STOPS_LEASES: u64 = 1;
pub const BACKLOG_STOPS_CALLS: u64 = 2;
pub const BACKLOG_STOPS_COMMITS: u64 = 4;
pub const BACKLOG_STOPS_ENTRIES: u64 = 8;

// Clients' scans. Audits' sums are counted apart from the rest.

/// The scans that are at the engine. This is several for each of its threads.
pub const MAX_RUNNING_SCANS: usize = 32;
pub const MAX_RUNNING_SCANS_PER_FLOW: usize = 8;
/// Beyond this many waiting scans, each flow may add only a few.
pub const MAX_QUEUED_SCANS: usize = 1 << 14;
pub const MAX_QUEUED_SCANS_PER_FLOW: usize = 1 << 11;
/// No router waits longer for one copy of a scan.
pub const SCAN_QUEUE_TIMEOUT: Duration = RESEND_AFTER.saturating_mul(5);

const _: () = {
    // A refusal must be back before the router sends a second copy, with time to spare for sockets.
    assert!(2 * QUEUE_TIMEOUT.as_millis() <= RESEND_AFTER.as_millis());
    // One account cannot use up what all accounts share.
    assert!(2 * MAX_COMMITS_PER_ACCOUNT <= MAX_QUEUED_PREPARES);
    assert!(4 * MAX_WINDOW_GROWTH * MAX_COMMITS_PER_ACCOUNT <= MAX_OPEN_COMMITS);
    assert!(MAX_QUEUED_PREPARES < MAX_OPEN_COMMITS);
    assert!(BACKLOG_STOPS_LEASES < BACKLOG_STOPS_CALLS);
    assert!(BACKLOG_STOPS_CALLS < BACKLOG_STOPS_COMMITS);
    assert!(BACKLOG_STOPS_COMMITS < BACKLOG_STOPS_ENTRIES);
};
