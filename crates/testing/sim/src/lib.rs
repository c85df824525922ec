//! Deterministic simulation testing: whole clusters run on one thread, under faults, and the same
//! way every time. The technique is FoundationDB's (Zhou et al., [FoundationDB: A Distributed
//! Unbundled Transactional Key Value Store](https://doi.org/10.1145/3448016.3457559), 2021).
//!
//! The nodes, the directory, the routers and the client are the production code. Only what lies
//! around them is made up: the clocks, the disks, the network, and the order in which things
//! happen. All of those come from one seed, so a failure can be replayed and traced on the same
//! commit:
//!
//! ```text
//! cargo run --release -p tally-sim -- --seeds 0..100000
//! cargo run --release -p tally-sim -- --seed 4711 --trace
//! ```
//!
//! A [`World`] is a cluster that can be tampered with, and a [`Scene`] scripts one race on a world.
//! A [`Plan`] draws a [`Layout`], a [`Workload`] and some kinds of [`Fault`] from a seed, and runs
//! them. Tasks reach the cluster through a [`SimClient`], which a [`RecordingClient`] wraps to
//! record the history. [`Scale`] counts what a cluster of hundreds of nodes sends, and [`Traffic`]
//! times the protocol under loads that fight over scarce money.
//!
//! # What is checked
//!
//! - After every step of a node: no reply shows a commit whose timestamp has yet to pass (commit
//!   wait); no two leases of a key overlap; and replicas that have applied as much of a log agree.
//!   No log entry or frame is over its limit, which half of the seeds scale down to a few hundred
//!   or thousand bytes. If a scenario names regions, none has half of a range's votes.
//! - Once the faults stop (liveness): every node gets ready, the ranges tile the key space, and no
//!   lock, stray replica, snapshot or half-made move is left. Every request is then answered.
//! - At the end: [`tally_checker`] finds the clients' history strictly serializable, and replicas
//!   have equal checksums.
//! - A closing scan of all versions and records, which is what SQL and backups read, is part of
//!   that history. Half of the seeds also scan under faults, and must find their part of the same.
//! - Half of the seeds also run general transactions. Those show none of Adya's anomalies to
//!   [`tally_workload::transactions`], and leave no old version behind once the retention window
//!   has gone by.
//! - In a quarter of the seeds clocks lie, by up to a month either way, or stop with their
//!   machines. Real-time order is then not checked until the lie has ended and what it stamped has
//!   passed, but everything else is.
//!
//! # What is left out
//!
//! The server's threads and sockets, the real stores, and the time service. A store in memory
//! never fills up, and only blocks and entries are ever damaged. In random runs at most one disk at a time is old or empty:
//! only scenarios lose several.

mod clock;
mod closing;
mod disk;
mod event_queue;
mod executor;
mod feed;
pub mod formats;
mod general;
mod indexes;
mod invariants;
mod layout;
mod lies;
mod machine;
mod nemesis;
mod network;
mod recording_client;
mod recovery;
mod rng;
mod run;
mod scale;
mod scans;
mod scene;
mod sim_client;
mod stalls;
mod traffic;
mod workload;
mod world;

use std::time::Duration;

pub use clock::Clock;
pub use disk::{Disk, DiskLatency, DiskPart};
pub use layout::Layout;
pub use machine::Machine;
pub use nemesis::Fault;
pub use network::{Network, NetworkFaults};
pub use recording_client::RecordingClient;
pub use rng::Rng;
pub use run::{Outcome, Plan};
pub use scale::{Scale, Second};
pub use scene::{Paid, Scene};
pub use sim_client::{ClientLink, LinkQueue, SimClient};
pub use stalls::RandomStalls;
pub use traffic::{Latencies, Mix, MixLatencies, Shape, Traffic};
pub use workload::{BANK, Workload};
pub use world::{Trace, World};

/// This many milliseconds.
pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}
