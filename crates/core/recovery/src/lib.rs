//! Disaster recovery: makes a new cluster of the disks that a lost majority has left.
//!
//! A range that has lost most of its replicas may have lost commits, so it never serves again under its
//! cluster's name. Instead every node is stopped, and the survivors are *relabelled* as a new cluster,
//! as etcd does when it restores a snapshot. The old cluster's disks and processes then have another
//! name, which keeps them out. The three steps are those of CockroachDB's loss-of-quorum recovery:
//!
//! | Step | Where | What it does |
//! |---|---|---|
//! | [`Inspection::of`] | On each store | Lists its replicas, as of the ends of their logs |
//! | [`Plan::new`] | Anywhere | Chooses, for every key, the replica with its newest history |
//! | [`apply()`] | On each store | Makes the chosen replicas the new cluster's first ranges |
//!
//! The new cluster is *shut*: its ranges may have gone back by different amounts, and so hold parts
//! of transactions. `tally_client`'s `verify_recovery` opens it if none is torn.
//!
//! The same steps grow a cluster of one, and make a cluster of copies of stopped disks.
//!
//! # Left out
//!
//! Files. The driver must also see to it that a plan is applied to one copy of each store at most,
//! since two clusters could otherwise have its name.

mod apply;
mod inspection;
mod orphan;
mod plan;

pub use apply::{Applied, apply};
pub use inspection::Inspection;
pub use orphan::{OrphanEntry, OrphanLog};
pub use plan::{Basis, EarlierPlan, Orders, Plan, PlannedRange, Refusal};
