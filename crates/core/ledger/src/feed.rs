//! The change feed: change data capture, in one global order.
//!
//! Every commit has a timestamp, and each range has a safe time, at or below which nothing more will commit.
//! So the feed needs no log of its own. Ten times a second each node pushes its leases' new commits, with
//! the lowest of their safe times. The consumer's [`Streams`] merges those pushes. The lowest timestamp of all is the
//! *resolved timestamp*, as in CockroachDB's changefeeds, or a low watermark, as in Akidau et al.,
//! [MillWheel][millwheel], 2013. Spanner's and CockroachDB's feeds order the changes of each key
//! only. Ours waits for the slowest range, and so can order them all. To bound its memory, a consumer takes
//! only the commits in a *window* of time, and then moves on to the next window.
//!
//! ```text
//!              after          resolved        through
//!  ─────────────┼────────────────┼───────────────┼──────────────▶ time
//!    delivered  │ read ahead, in │  the window   │  not asked for yet
//!               │ the `Pager`   │ being filled  │
//! ```
//!
//! A consumer's [`Cursor`](crate::Cursor) is the timestamp `after`, and its history. It names no node, range or log index, so
//! no failover, split or restart affects it, and the cluster needs to keep nothing for a consumer.
//!
//! # Catching up
//!
//! A push is small, and leaves out the ranges that have too much. The consumer scans those for itself.
//! Stored history is sorted by key, in runs that each cover a span of time. A scan of a window
//! decodes every run that overlaps the window, however few commits it finds there. So a [`Pager`]
//! that is behind reads far ahead of its consumer: it makes each window as long as its memory
//! allows. If a [`Window`] turns out too long, it is shortened in mid-scan, and nothing is scanned
//! again.
//!
//! Nothing here sends anything. `tally-client` makes the calls.
//!
//! [millwheel]: https://doi.org/10.14778/2536222.2536229

mod entry;
mod event;
mod frontier;
mod pager;
mod streams;
mod window;

pub use entry::AccountEntry;
pub use event::{Event, Kind};
pub use pager::{Item, MAX_CHANGES, Page, Pager};
pub use streams::{CatchUp, Streams, Ticket};
pub use window::Window;
