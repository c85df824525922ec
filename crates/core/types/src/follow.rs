//! The messages between a consumer of the change feed and one node.

use serde::{Deserialize, Serialize};

use crate::{Committed, NodeId, Position, Span, Timestamp};

/// Asks a node for the next commits of all its leases. The node answers as soon as its resolved timestamp
/// has passed `after`. So each request is the credit for one push, and a node keeps nothing between two.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Follow {
    /// The request goes to the leaseholder of this position, which lies in `span`.
    pub position: Position,
    /// What the consumer follows.
    pub span: Span,
    /// The consumer has every commit at or below this.
    pub after: Timestamp,
    /// It wants none above this. If that leaves no time, the node only says which leases it has.
    pub until: Timestamp,
    /// The most bytes of commits that the answer may have.
    pub max_bytes: u32,
    /// As for [`Request::Salvage`](crate::Request::Salvage).
    pub is_salvage: bool,
}

impl Follow {
    /// The highest `max_bytes`.
    pub const MAX_BYTES: u32 = 4 << 20;
}

/// The answer to a [`Follow`]. Its spans are the node's leases, as far as the consumer follows them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Followed {
    /// Who answers.
    pub node: NodeId,
    /// The *resolved timestamp*: nothing more will commit at or below it, in any of the spans.
    pub through: Timestamp,
    /// The spans for which `commits` has everything above the request's `after`, and up to `through`.
    pub complete: Vec<Span>,
    /// The spans that the consumer must scan for itself, since they have too much or are slow to read.
    pub unscanned: Vec<Span>,
    /// In no particular order.
    pub commits: Vec<Committed>,
}

impl Followed {
    /// Keeps only the timestamp, and leaves all the spans for the consumer to scan.
    pub fn leave_unscanned(&mut self) {
        self.unscanned.append(&mut self.complete);
        self.commits.clear();
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let commits: usize = self.commits.iter().map(Committed::bytes).sum();
        commits + size_of_val(&self.complete[..]) + size_of_val(&self.unscanned[..])
    }
}
