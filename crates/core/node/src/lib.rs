//! One database node, as a state machine with no I/O.
//!
//! A node hosts replicas of many ranges, each range a Raft group of its own (multi-Raft). The
//! server and the simulator drive the same [`Node`]. This *driver* passes each [`Input`] to
//! [`Node::handle`], and carries out the [`Output`] of [`Node::poll`]. One pass of that loop is a
//! *turn*.
//!
//! Packets and syncs cost far more than bytes do, so the node's main job is to share them among its
//! ranges. All ranges write to one log batch and one engine batch, and all that the node has to say
//! to a peer travels in one message, a [`Frame`]. The node sends its own requests to other ranges
//! through the same router that clients use.
//!
//! # Techniques
//!
//! - **Commit wait** (`commit_wait.rs`), on an interval clock like Spanner's TrueTime: Corbett et
//!   al., [Spanner: Google's Globally-Distributed Database][spanner], 2012. Spanner keeps a
//!   transaction's locks until its timestamp has passed. We release the locks early, and delay
//!   every reply that would reveal the timestamp.
//! - **Follower reads** (`store/historical_reads.rs`): any replica answers a read at or below its
//!   *safe time*, the timestamp below which nothing will change. Safe time is Spanner's term, and
//!   CockroachDB says closed timestamp.
//! - **Coalesced heartbeats** (`node/heartbeat.rs`): one message to each peer carries the
//!   heartbeats of all the ranges that the two share. See Taft et al., [CockroachDB: The Resilient
//!   Geo-Distributed SQL Database][cockroach], 2020. Ours also renew the leases and compare the
//!   nodes' clocks, and a list of ranges that has not changed is not sent again.
//! - **Admission control** (`admission.rs`) tells a burst from a standing queue, as CoDel does:
//!   Nichols and Jacobson, [Controlling Queue Delay][codel], 2012. It takes only the work that
//!   it can finish soon, and gives each account a bulkhead.
//! - **Group commit** (`store/proposals.rs`), across ranges as well as transactions. A busy node
//!   lets work gather until it fills a batch, or until the end of a time slot that all nodes share.
//!   That spends the time which commit wait would waste (`cadence.rs`).
//! - **Actors** (`executor.rs`): inputs are queued at their tenures, and each queue is run as an
//!   independent batch. The driver's [`Executor`] may do that on other threads, while the node goes on.
//! - **Lists of reads** (`sorting.rs`): the driver sorts strong reads by range, and their answers by
//!   client. The node decides once for each list.
//! - **Recovery by nonce** (`rejoin.rs`), for a node that may have lost its disk: Liskov and
//!   Cowling, [Viewstamped Replication Revisited][vr], 2012. Our nonces are answered by the
//!   ordinary heartbeats, with no recovery messages of their own.
//!
//! # Example: one commit
//!
//! A client commits a transfer within one range, which this node leads. The clock reads `[96, 104]`
//! ms.
//!
//! 1. The driver gives the node [`Input::Calls`]. The call passes the admission queue and reaches
//!    the range's replica, which stamps the transaction with the clock's `latest`, 104.
//! 2. Once the engine has answered that the transaction's id is new, the range proposes a Raft
//!    entry. [`Output::log`] has that entry beside those of other ranges, and [`Output::frames`]
//!    has one frame for each follower's node.
//! 3. The driver reports the sync with [`Input::Logged`], and the followers' acknowledgements come
//!    in [`Input::Frame`]. With a majority the entry commits, and the replica replies. Say that the
//!    clock now reads `[101, 109]`.
//! 4. True time may still be before 104, so the reply enters commit wait, and [`Output::wake_at`]
//!    asks for a poll within 3 ms or so. Once `earliest` is beyond 104, the reply appears in
//!    [`Output::replies`].
//!
//! Replication ran during the 8 ms that commit wait needed anyway, so it added no latency.
//!
//! # What waits for what
//!
//! The driver reads the clock *after* its inputs have arrived, hands them over in any order, polls,
//! and starts on all of the output at once. The node itself keeps every order that matters:
//!
//! | This | Waits until | Where |
//! |---|---|---|
//! | A vote or an acknowledgement | Its log batch is synced | `group`, in `tally_range` |
//! | Entries, to be sent | The block of their timestamps is synced | `store_guard::timestamps` |
//! | A strong read | A quorum has answered a later check | `leader_checks`, in `tally_range` |
//! | A read's answer | A ceiling above it is applied | `leader::ceiling`, in `tally_range` |
//! | An effect of a transaction | Its entry is applied | `deferred`, in `tally_range` |
//! | Anything else in the node | The last replica's events are handled | `Node::with` |
//! | Any use of a tenure | Its batch has run, or is cancelled | `leader::batch`, in `tally_range` |
//! | A historical read | The engine has its entries | `store::queries` |
//! | Opening a snapshot, emptying a log | The engine is flushed | `replicas::stopped` |
//! | *Every* reply | The timestamps that it reveals have passed | `commit_wait` |
//!
//! Every `impl Node` is under `node`. The other modules are parts, which cannot see the [`Node`]
//! and borrow only what they need.
//!
//! # Left out
//!
//! Threads, sockets and authentication. The driver checks that a client may make a call.
//!
//! [spanner]: https://research.google.com/archive/spanner-osdi2012.pdf
//! [cockroach]: https://doi.org/10.1145/3318464.3386134
//! [codel]: https://queue.acm.org/detail.cfm?id=2209336
//! [vr]: https://pmg.csail.mit.edu/papers/vr-revisited.pdf

mod admission;
mod archiver;
mod cadence;
mod commit_wait;
mod config;
mod denylist;
mod executor;
mod founding;
mod health;
mod io;
mod metrics;
mod net;
mod node;
mod pushes;
mod rejoin;
mod renewals;
mod replicas;
mod reporter;
mod room;
mod sorting;
mod store;
mod store_guard;
mod timers;

pub use archiver::archive_cutoff;
pub use config::*;
pub use denylist::DenylistKeeper;
pub use executor::{Batch, Executor, Serial};
pub use founding::{found, mint, relabel};
pub use io::*;
pub use metrics::Timings;
pub use net::frame::Frame;
pub use net::parcel::OpenParcel;
pub use net::splitter::Splitter;
pub use node::Node;
pub use rejoin::{
    boot_token::BootToken,
    identity::{ClusterId, STORE_RECORD},
    stand_in::may_stand_in,
    stop_note::StopNote,
    survey::Survey,
};
pub use sorting::{CallList, CallSorter, CommitList, ReadList, SortingPlan};
