//! Admission control's reasons for refusing work as overloaded, and a count for each.
//!
//! A refusal cannot be made without an [`Overload`]. The places that refuse count nothing: a
//! refusal is counted where its reply leaves the node or the session, so a new limit cannot go
//! uncounted.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

macro_rules! reasons {
    ($($(#[$doc:meta])* $reason:ident = $label:literal,)*) => {
        /// The limit that a request met.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub enum Overload {
            $($(#[$doc])* $reason,)*
            /// A request made on this one's behalf was refused. That refusal has been counted
            /// already, so this one is not.
            Downstream,
        }

        /// The label of each reason that is counted, in the order of the variants.
        const LABELS: &[&str] = &[$($label),*];
    };
}

reasons! {
    /// The gateway has too many requests under way, or too many bytes of their answers.
    GatewayRequests = "gateway_requests",
    /// The large bodies being read take too much memory.
    RequestBodies = "request_bodies",
    /// Too many streaming calls are open.
    OpenStreams = "open_streams",
    /// The gateway serves too many consumers of the change feed.
    FeedConsumers = "feed_consumers",
    /// A batch ran out of time before an item could start.
    BatchTimeout = "batch_timeout",
    /// Too many health checks are under way.
    HealthChecks = "health_checks",
    /// Too many captures, voids and changes to accounts are being checked.
    PremiseChecks = "premise_checks",
    /// A call found the node's admission queue full, or waited there too long.
    NodeQueue = "node_queue",
    /// A request found too many others ahead of it for one of its accounts.
    CrowdedAccount = "crowded_account",
    /// The node has too many commits under way.
    OpenCommits = "open_commits",
    /// Too many replies are in commit wait, or too many bytes of rows.
    CommitWait = "commit_wait",
    /// The storage engine is behind, with writes or with queries.
    EngineBacklog = "engine_backlog",
    /// Users' keys and values, or an auditor's named cursors, are being written too fast.
    WriteRate = "write_rate",
    /// Too many reads wait for their timestamps to come.
    EarlyReads = "early_reads",
    /// Too many reads wait for the storage engine.
    EngineReads = "engine_reads",
    /// Too many rows and records wait in replies to another node.
    RelayedReads = "relayed_reads",
    /// Too many bytes of answers wait for one session, or for one client's connection.
    UnreadReplies = "unread_replies",
    /// A range has too much in its log that is not committed.
    RangeLog = "range_log",
    /// A range has too many intents.
    RangeIntents = "range_intents",
    /// Too many requests wait for a range's rows, or for one transaction.
    RangeWaiters = "range_waiters",
    /// Too many changes to ranges are waiting.
    RangeChanges = "range_changes",
    /// Too many look-ups wait for the directory.
    DirectoryLookups = "directory_lookups",
    /// A token's connections and open requests take too much memory.
    OpenRequests = "open_requests",
    /// The rows that a gateway's reads have gathered take too much memory.
    GatheredReads = "gathered_reads",
    /// A token has too many scans under way at one gateway.
    GatewayScans = "gateway_scans",
    /// Too many reads wait for the archive.
    ArchiveReads = "archive_reads",
    /// The replicas of a range that have room on their disks are too few to commit.
    DiskFull = "disk_full",
}

/// How many refusals there have been for each reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OverloadCounts([u64; LABELS.len()]);

impl OverloadCounts {
    /// No refusals.
    pub const ZERO: Self = Self([0; LABELS.len()]);

    /// Counts one refusal, unless it is [`Overload::Downstream`].
    pub fn count(&mut self, reason: Overload) {
        if reason != Overload::Downstream {
            self.0[reason as usize] += 1;
        }
    }

    /// Each reason's label and count.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> {
        LABELS.iter().copied().zip(self.0)
    }
}

impl Default for OverloadCounts {
    fn default() -> Self {
        Self::ZERO
    }
}

impl AddAssign for OverloadCounts {
    fn add_assign(&mut self, more: Self) {
        for (count, more) in self.0.iter_mut().zip(more.0) {
            *count += more;
        }
    }
}
