//! The data model and the messages that every other crate shares.
//!
//! The core of TallyDB is an ordered key-value store with multi-version concurrency control (MVCC).
//! It stores two kinds of thing:
//!
//! - A [`Row`] is a value and a bounded counter. Every change adds a [`Version`], and the newest
//!   version is the row's [`Head`]. Versions are kept, so a row can be read at any past timestamp,
//!   unless it [`is_collected`].
//! - A [`Record`] is the outcome of a [`Transaction`], written once under the transaction's id and
//!   kept for good. The record makes retries idempotent, and it is also the commit protocol's
//!   decision.
//!
//! The key space is cut into *ranges*, each replicated by its own Raft group. The bounds are
//! [`Position`]s: a key, and a moment in that key's history. Every [`Request`] names one position,
//! so routing never has to take a request apart.
//!
//! Time is an [`Interval`] that contains true time, as in Spanner's TrueTime (Corbett et al.,
//! [Spanner: Google's Globally-Distributed Database][spanner], 2012). Unlike in Spanner, a
//! transaction is *one-shot*: it arrives whole, as a condition and an action for each row.
//!
//! # A transfer, in these types
//!
//! Alice has 100, and pays 30 to Bob, who has 5. The transaction commits at timestamp 20.
//!
//! ```text
//! Transaction { id: alice/rent, ops: [alice: Add(-30), bob: Add(30)] }
//!
//! key          timestamp  stored
//! alice        20         Version { total: 70, delta: -30, cause: alice/rent }    the head
//! alice        10         Version { total: 100, .. }
//! alice/rent              Record { timestamp: 20, outcome: Committed }
//! ──────────── a range may end here, or even between Alice's two versions ────────────
//! bob          20         Version { total: 35, delta: 30, cause: alice/rent }     the head
//! bob          12         Version { total: 5, .. }
//! ```
//!
//! A read of both rows at timestamp 15 sees 100 and 5. Sending the transaction again returns the
//! record, and moves no money.
//!
//! # Left out
//!
//! The protocols that use these types, which are in `tally-txn` and `tally-range`, and any notion
//! of an account, which is in `tally-ledger`.
//!
//! [spanner]: https://research.google/pubs/pub39966/

mod action;
mod bytes;
mod call_id;
mod cluster;
mod committed;
mod days;
mod failure;
mod fence;
mod follow;
mod format;
pub mod format9;
mod hash_index;
mod history;
mod key;
mod lane;
pub mod limits;
mod order_history;
mod overload;
mod packed;
mod packed_calls;
mod prefetch;
mod range;
mod regions;
mod request;
mod reservation;
mod restore;
mod restraints;
mod room;
mod row;
mod scan;
mod slab_map;
mod steps;
mod subtotals;
pub mod testhooks;
mod time;
mod timings;
mod transaction;
mod turn;
pub mod versioned;
pub mod wire;

pub use action::*;
pub use bytes::{SmallBytes, rank};
pub use call_id::*;
pub use cluster::*;
pub use committed::*;
pub use days::*;
pub use failure::*;
pub use fence::*;
pub use foldhash::fast::FixedState;
pub use follow::*;
pub use format::*;
pub use hash_index::*;
pub use history::*;
pub use key::*;
pub use lane::*;
pub use order_history::*;
pub use overload::*;
pub use packed::*;
pub use packed_calls::{PackedCalls, PackedRequest, PackedRequests};
pub use prefetch::*;
pub use range::*;
pub use regions::*;
pub use request::*;
pub use reservation::*;
pub use restore::*;
pub use restraints::*;
pub use room::*;
pub use row::*;
pub use scan::*;
pub use slab_map::*;
pub use steps::*;
pub use subtotals::*;
pub use time::*;
pub use timings::*;
pub use transaction::*;
pub use turn::*;

/// A hash map whose iteration order is the same in every run, so that simulations replay.
pub type Map<K, V> = std::collections::HashMap<K, V, FixedState>;

/// A hash set whose iteration order is the same in every run.
pub type Set<K> = std::collections::HashSet<K, FixedState>;

/// A hash that is the same in every release (FNV-1a), and so can be stored.
pub fn stable_hash(text: &str) -> u64 {
    let step = |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
    text.bytes().fold(0xcbf2_9ce4_8422_2325, step)
}
