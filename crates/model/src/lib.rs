//! Small models of the protocols, which `cargo test -p tally-model` checks in every state.
//!
//! The simulator runs the real code through a sample of schedules. These models run a summary of
//! it through all of them, at a size where that is possible. There are two, and the second rests
//! on the first:
//!
//! - [`lease`] has replicas, terms, promises and uncertain clocks. It shows that a tenure has
//!   stopped acting before the next begins, and that the next starts above all that it served.
//! - [`commit`] takes that as given. It has a transfer between two rows, a client that retries,
//!   tenures that end at any moment, a split, and a network that repeats anything at any time.
//!
//! Each has *flaws* that can be switched on, to show that its properties can fail and that each
//! rule of the protocol is needed.
//!
//! Left out: Raft itself, changes of members, merges, old disks, commit wait, holds, scans, and
//! contention between transactions. The models are written by hand from `tally-range` and
//! `tally-txn`, and nothing but review keeps them true to that code.

pub mod commit;
pub mod lease;
