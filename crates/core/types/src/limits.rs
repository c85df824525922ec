//! The sizes of log entries and messages, and the weight of a request.
//!
//! Whoever makes a command or a message may make it as large as it likes. It is cut to size on its
//! one way out, by what it really takes when encoded:
//!
//! | What | Is cut by | Into pieces of at most |
//! |---|---|---|
//! | A command for a range's log | `fragment`, in `tally_range` | [`Sizes::entry_bytes`] |
//! | A frame for a peer | `Splitter`, in `tally_node` | [`Sizes::frame_bytes`] |
//! | The calls or replies of a session | [`PackedCalls`](crate::PackedCalls), [`wire::batches`] | [`MAX_BATCH_BYTES`], or one item |
//!
//! That makes everything sendable. What keeps it from piling up is admission control, which counts
//! each request by its [weight](Request::weight).

use std::time::Duration;

use crate::{Call, DataRequest, RangeRequest, Request, Restore, ScanKind, Transaction, wire};

/// The largest message that a node reads from a peer, or a client from a node.
pub const MAX_MESSAGE_BYTES: usize = 32 << 20;
/// The largest request of a routing client. The ledger checks, as it compiles, that its largest transaction
/// fits. A restore must be able to send any record too, and format 10 could store one of a little over 4 MiB.
pub const MAX_REQUEST_BYTES: usize = (7 << 20) - MAX_HEADER_BYTES;
/// The largest message that a node reads from a routing client: a batch that ends with such a request.
pub const MAX_CALLS_BYTES: usize = MAX_BATCH_BYTES + MAX_REQUEST_BYTES + MAX_HEADER_BYTES;
/// The most operations in a transaction, or items in any other list of a client's, that a node decodes.
pub const MAX_LIST_ITEMS: usize = 1 << 16;
/// The most fields that a node decodes of one call of a client's. The largest batch has under a quarter of that.
pub const MAX_FIELDS: usize = 1 << 19;
/// The most levels of a type that contains itself. No release makes more than two.
pub const MAX_DEPTH: usize = 1000;
/// A session's calls or replies are sent in batches of this size. A larger item goes alone.
pub const MAX_BATCH_BYTES: usize = 1 << 20;
/// The largest reply. No page or record comes near it.
pub const MAX_REPLY_BYTES: usize = 16 << 20;
/// The most that a frame takes beyond its one item and its list of meetings, or a Raft message beyond its entries' data.
pub const MAX_HEADER_BYTES: usize = 192;
/// A range takes no new writes while its intents and staging records are larger than this.
pub const MAX_LOCK_BYTES: usize = 32 << 20;
/// A read of a timestamp further ahead of the clock than this is refused. Any other waits for it.
pub const MAX_READ_AHEAD: Duration = Duration::from_millis(1500);

const _: () = {
    assert!(Sizes::USUAL.is_consistent() && Sizes::USUAL.frame_bytes <= MAX_MESSAGE_BYTES);
    assert!(MAX_BATCH_BYTES <= MAX_REPLY_BYTES);
    assert!(MAX_REPLY_BYTES + MAX_HEADER_BYTES <= MAX_MESSAGE_BYTES);
    // A gateway sends its peers what a routing client would send them.
    assert!(MAX_BATCH_BYTES < MAX_CALLS_BYTES && MAX_CALLS_BYTES <= MAX_MESSAGE_BYTES);
};

/// The sizes that the simulator scales down, so that small traffic reaches them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sizes {
    /// The most data in one log entry.
    pub entry_bytes: usize,
    /// The largest encoded frame. A heartbeat can pass between any two.
    pub frame_bytes: usize,
}

impl Sizes {
    /// The sizes on a real node.
    pub const USUAL: Self = Self { entry_bytes: 256 << 10, frame_bytes: 2 << 20 };

    /// Whether an entry has room for a change of members, which is never cut, and a frame has room
    /// for an entry.
    pub const fn is_consistent(self) -> bool {
        self.entry_bytes >= MAX_HEADER_BYTES
            && self.entry_bytes + 2 * MAX_HEADER_BYTES <= self.frame_bytes
    }

    /// Raft puts several entries in one message while together they take less than this.
    pub const fn append_bytes(self) -> usize {
        self.entry_bytes / 2
    }
}

/// This many bytes weigh as much as a plain transfer.
const BYTES_PER_WEIGHT: usize = 1 << 10;
/// This many operations weigh as much as a plain transfer.
const OPS_PER_WEIGHT: usize = 2;
/// About what a row or a version takes in a reply.
pub(crate) const ITEM_BYTES: usize = 100;
/// A page is weighed as at most this many items, since a node ends it early if it grows large.
const MAX_WEIGHED_ITEMS: u32 = 2560;

/// The weight of a transaction with this many operations, and this many bytes of memo and values.
pub fn transaction_weight(ops: usize, bytes: usize) -> usize {
    (ops / OPS_PER_WEIGHT).max(1) + bytes / BYTES_PER_WEIGHT
}

impl Transaction {
    /// See [`Request::weight`].
    pub fn weight(&self) -> usize {
        let members = self.first_lead().map_or(0, |lead| usize::from(lead.0) + 1);
        transaction_weight(self.ops.len().max(members * OPS_PER_WEIGHT), self.payload_bytes())
    }

    /// The bytes of its memo and of its values.
    pub fn payload_bytes(&self) -> usize {
        // The legs of a transfer come before any operation with a value, so a payroll is weighed as
        // quickly as a plain transfer.
        let after_legs = self.ops.iter().rev().take_while(|op| op.action.delta() == 0);
        self.memo.len() + after_legs.map(|op| op.action.value_bytes()).sum::<usize>()
    }
}

impl Request {
    /// How much work and memory the request takes, in plain transfers: one for every two
    /// operations, and one for each KiB that it brings or that it asks for. A weight is at least
    /// one.
    #[inline]
    pub fn weight(&self) -> usize {
        match self {
            Self::Data(DataRequest::Read { .. }) => 1,
            Self::Data(DataRequest::Commit(transaction)) => transaction.weight(),
            _ => 1 + self.weighed_bytes() / BYTES_PER_WEIGHT,
        }
    }

    fn weighed_bytes(&self) -> usize {
        let page = |items: u32| items.min(MAX_WEIGHED_ITEMS) as usize * ITEM_BYTES;
        match self {
            Self::Data(DataRequest::Write(op)) => op.action.value_bytes(),
            Self::Data(
                DataRequest::History { limit, .. } | DataRequest::HistoryAfter { limit, .. },
            ) => page(*limit),
            Self::Data(DataRequest::Scan { kind: ScanKind::Rows(limit), .. }) => page(*limit),
            Self::Data(DataRequest::Scan {
                kind:
                    ScanKind::Versions(_)
                    | ScanKind::Records(_)
                    | ScanKind::History(_)
                    | ScanKind::Commits(_)
                    | ScanKind::Subtotals(_)
                    | ScanKind::Digest(_),
                ..
            }) => page(MAX_WEIGHED_ITEMS),
            // Its answer lists the node's leases too.
            Self::Follow(it) => (it.max_bytes as usize).clamp(page(160), page(MAX_WEIGHED_ITEMS)),
            Self::Salvage(_) => page(MAX_WEIGHED_ITEMS),
            Self::Range(RangeRequest::Restore(step)) => wire::size::<Restore>(step),
            _ => 0,
        }
    }
}

/// The [weight](Request::weight) of these calls together.
pub fn weight_of(calls: &[Call]) -> usize {
    calls.iter().map(|call| call.request.weight()).sum()
}
