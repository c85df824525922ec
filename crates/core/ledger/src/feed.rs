//! The change feed: change data capture, in one global order.
//!
//! Every commit has a timestamp, and a scan at a timestamp waits until nothing at or below it can
//! change. So the feed needs no log of its own. It scans all ranges for the commits in a *window* of
//! time, sorts them, and moves on to the next window. The end of the last complete window is the
//! *resolved timestamp*, as in CockroachDB's changefeeds, or a low watermark, as in Akidau et al.,
//! [MillWheel][millwheel], 2013. Spanner's and CockroachDB's feeds order the changes of each key
//! only. Ours waits for the slowest range, and so can order them all.
//!
//! ```text
//!              after          resolved        through
//!  ─────────────┼────────────────┼───────────────┼──────────────▶ time
//!    delivered  │ read ahead, in │  the window   │  not asked for yet
//!               │ the `Cursor`   │ being scanned │
//! ```
//!
//! A consumer's whole position is the timestamp `after`. It names no node, range or log index, so
//! no failover, split or restart affects it, and the cluster keeps nothing for a consumer.
//!
//! # Catching up
//!
//! Stored history is sorted by key, in runs that each cover a span of time. A scan of a window
//! decodes every run that overlaps the window, however few commits it finds there. So a [`Cursor`]
//! that is behind reads far ahead of its consumer: it makes each window as long as its memory
//! allows. If a [`Window`] turns out too long, it is shortened in mid-scan, and nothing is scanned
//! again.
//!
//! Nothing here sends anything. `tally-client` runs the scans.
//!
//! [millwheel]: https://doi.org/10.14778/2536222.2536229

mod cursor;
mod event;
mod window;

pub use cursor::{Cursor, MAX_CHANGES, Page};
pub use event::{Event, Kind};
pub use window::Window;
