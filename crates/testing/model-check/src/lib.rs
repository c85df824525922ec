//! Explicit-state model checking of the lease and commit protocols, and of the rules for lost disks.
//!
//! The simulator runs the real code through a sample of schedules. A model is a summary of the
//! code, and the [`stateright`] checker runs it through *every* schedule, at a size where that is
//! possible. This is what TLC does for TLA+, but the models are Rust, and
//! `cargo test -p tally-model-check` checks them. There are six:
//!
//! - [`lease`] has replicas, terms, lease promises and uncertain clocks. It shows that a *tenure*,
//!   one unbroken spell of holding a range's lease, has stopped acting before the next begins. It
//!   also shows that the next tenure starts above every timestamp served before.
//! - [`leader_checks`] has a suspended leader, and answers that name no range or term. It shows that
//!   the leader serves no strong read which arrived after its successor was elected.
//! - [`commit`] is two-phase commit with parallel commits. It has a transfer between two rows, a
//!   client that retries, tenures that end at any moment, a split, and a network that repeats
//!   anything at any time. With honest clocks it takes the first model's result as given. With any
//!   clocks it assumes only that a deposed tenure's log commits nothing more, and shows that every
//!   promise but the one about reads still holds.
//! - [`disks`] has a Raft log, boot tokens, the quorum rule, and the successors of replaced stores. It
//!   shows that no committed entry is lost while only a minority has forgotten.
//! - [`lanes`] has the directory's real table of lanes of timestamps, stores that are replaced and run
//!   on, and requests that come at any time. It shows that no timestamp commits twice.
//! - [`licence`] has a new cluster's range, whose voters start empty. It shows that the range cannot
//!   begin again once it has served, and that no blackout stops its founding.
//!
//! The properties are safety invariants, and a few rare states that the search must reach. Each
//! model has *flaws* that can be switched on, to show that its properties can fail and that each
//! rule of the protocol is needed.
//!
//! Left out: liveness, Raft's messages, membership changes, merges, the vote check, commit wait,
//! holds, scans, and contention beyond one rival withdrawal, so also two transfers with one
//! timestamp. The models are written by hand from `tally-range` and `tally-txn`, and nothing but
//! review keeps them true to that code.

pub mod commit;
pub mod disks;
pub mod lanes;
pub mod leader_checks;
pub mod lease;
pub mod licence;
