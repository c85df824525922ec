//! The directory: which ranges exist, where they are, and where they ought to be.
//!
//! The directory is the cluster's metadata service and its rebalancer. Its rows live in one range,
//! replicated like any other. Whichever node holds that range's lease runs a [`DirectoryLeader`],
//! and drops it with the lease. The directory leader does no I/O and has no privileges. It is a
//! client of the cluster, which writes its rows and asks leaseholders to change their ranges.
//!
//! # Techniques
//!
//! - **Range metadata kept in the store itself**, as in Bigtable's `METADATA` table (Chang et al.,
//!   [Bigtable: A Distributed Storage System for Structured Data][bigtable], 2006). Ours has one
//!   level, and is only a cache of what each range's own log decides. See `range_table.rs`.
//! - **A placement driver**, as in Spanner (Corbett et al., [Spanner: Google's Globally-Distributed
//!   Database][spanner], 2012): one process that moves data to repair and balance the cluster. Ours
//!   also splits ranges by size and load, merges them, and transfers leases. It is a pure function
//!   from the nodes' reports to the next changes. See [`placement`].
//! - **Copysets** (Cidon et al., [Copysets: Reducing the Frequency of Data Loss in Cloud
//!   Storage][copysets], 2013): with few distinct replica sets, simultaneous failures seldom hit a
//!   range's quorum. Our *cells* are disjoint copysets with one node from each zone. They are not
//!   drawn at random or stored, but inferred from where the replicas are.
//! - **Outlier detection**: leases are kept off nodes that their peers find slow or far away. See
//!   `suitability.rs`.
//!
//! "Directory" does not have Spanner's meaning here, which is a set of keys with a common prefix.
//!
//! # Three rules
//!
//! **The directory is never the authority on a range.** Each range agrees on its descriptor in its
//! own Raft log, and its leaseholder reports the descriptor afterwards. The directory leader
//! believes whichever report is newest, so a late or lost report makes a route stale and nothing
//! worse. Routes are stored only so that the next directory leader knows of ranges that have no
//! leaseholder to report them.
//!
//! **The directory stores no plans.** Every change is one idempotent request that names an end
//! state, and [`placement`] works out the next changes afresh from the reports. A directory leader
//! that dies in the middle of a move leaves a range half moved, and its successor finishes the
//! move. Only the choices that reports cannot show are stored: which zone anchors the cells, which
//! nodes were given up, and how long a zone has been waited for.
//!
//! **Two directory leaders may overlap,** since the requests of a deposed leader can arrive late.
//! Rows are therefore written by compare-and-set, and range ids are reserved in blocks the same
//! way.
//!
//! # Example: a range grows too large
//!
//! 1. The leaseholder of range 7 reports a size of 600 MiB, and the range's middle key
//!    ([`DirectoryLeader::take_report`]).
//! 2. That is over [`Policy::split_bytes`], so the next [`PlacementRound`], which another thread
//!    runs, proposes a [`PlannedChange`](placement::PlannedChange): split range 7 there.
//! 3. The directory leader takes an unused range id, 12, and sends a `Reshape::Split` request.
//! 4. The leaseholder (in `tally_range`) queues the request as an `AdminRequest`, closes the range
//!    and logs `Command::Split`. Each replica that applies the command creates range 12.
//! 5. The new routes come back in the reply and in the next reports. The directory leader updates
//!    its range table, and then writes the routes to its rows.
//!
//! If the directory leader dies after step 3, its successor learns of range 12 from the reports.
//!
//! # Roll calls
//!
//! A node that has lost its disk must learn which ranges count on it, from reports that are newer
//! than the loss. So the directory leader begins a numbered *roll call*, and nodes repeat the
//! number in later reports. The recovering node is told its ranges once every range has answered.
//! No clock is involved. A node that the directory has never heard of needs no roll call.
//!
//! The answers also bound the timestamps that have committed, which lets a lane of timestamps be granted
//! again. The grants themselves are in the state of the directory's range (`tally_range::LaneTable`).
//!
//! # Left out
//!
//! A decommissioned node stays on the list of members. The directory's range never splits: it holds
//! only a small row or two for each range and node.
//!
//! [bigtable]: https://research.google.com/archive/bigtable-osdi06.pdf
//! [spanner]: https://www.usenix.org/conference/osdi12/technical-sessions/presentation/corbett
//! [copysets]: https://www.usenix.org/conference/atc13/technical-sessions/presentation/cidon

mod absences;
mod change_queue;
mod directory_leader;
mod done_orders;
mod holdings;
mod ids;
mod leaderless;
mod node_table;
mod orders;
pub mod placement;
mod policy;
mod range_table;
mod regions;
mod round;
mod store;
mod suitability;

pub use directory_leader::{DirectoryLeader, Task};
pub use policy::Policy;
pub use regions::RegionLimits;
pub use round::{Placed, PlacementRound};
pub use store::{key_of_format, row_of_decommissioned};
