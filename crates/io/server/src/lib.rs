//! Runs a node on a real machine: its threads, its disk and its ports.
//!
//! [`tally_node::Node`] is a state machine that does no I/O (the sans-IO pattern). This crate gives
//! the node its inputs and carries out its outputs, as the simulator does in tests.
//!
//! ```text
//! HTTP, gRPC ─▶ api ─▶ gateway ─┬─▶ other nodes' sessions
//!                               ▼
//! routing clients ─────────▶ sessions ─┐        ┌─▶ replies ─▶ sessions
//! other nodes' gateways ───────┘       ▼        │
//! other nodes' frames ─────────────▶ inbox ─▶ NODE ─▶ frames ─▶ peers
//!                                      ▲        │
//!                                      └────────┴─ threads for the log, the engine and queries
//! ```
//!
//! - A *call* is one copy of a request. A *session* is one caller's stream of calls and replies.
//! - A *frame* is all that one node has to say to one peer, as one message.
//! - A *routing client* is a [`tally_client`] outside the cluster, which calls leaseholders itself.
//! - The *gateway* is the same client inside each node. It serves HTTP and gRPC, so those requests
//!   are routed, retried and timed out just as a Rust program's are. The messages of [`proto`]
//!   serve both interfaces.
//!
//! # Threads
//!
//! One thread runs the node (`driver`), and after recovery waits only for its `inbox`, and for the
//! threads that share its tenures' work under load (`driver/tenure_threads.rs`). Other threads write
//! the log, with group commit, and read and write the engine (`driver/workers.rs`).
//! Frames are encoded and decoded on one tokio runtime and clients are served on another, so that
//! no load of calls delays an election or a lease renewal.
//!
//! # Backpressure and load shedding
//!
//! A full inbox makes its senders wait, and a session stops reading from a client that does not read
//! its replies. `transit` bounds the bytes of answers on their way from the engine, `unsent` those of
//! answers that wait for clients, and `connections` those of their connections and open requests. Which calls wait for
//! the node, and which are refused, is decided inside the node, where the simulator runs it too.
//! `overloads` counts every refusal.
//!
//! # Stopping
//!
//! On a signal the node transfers its leases and finishes its requests. The stores are crash-only:
//! they have no orderly shutdown, only the recovery that a crash needs anyway. A store found
//! damaged keeps all that can be read (`store`), and the node's peers make up the rest.
//!
//! # The rest
//!
//! With `certs`, every port speaks TLS and `access` checks each request's token. `sql` leaves the
//! Postgres port to a child process. `health`, `metrics`, `console` and `logging` show what the
//! node is doing, and `lab` lets a test inject `faults`. [`ClusterArgs`] is how commands find a
//! cluster.
//!
//! Left out: any system but Linux, and changing settings or certificates without a restart.

mod access;
pub mod advice;
mod api;
pub mod assessment;
mod backups;
mod body;
mod boot_token;
mod budget;
mod cluster_args;
mod config;
mod connections;
mod console;
mod data_dir;
mod day_zone;
mod drains;
mod driver;
mod earlier_gaps;
mod faults;
mod founding;
mod gateway;
mod grpc;
mod health;
mod history;
mod http;
mod idle_times;
mod inbox;
mod lab;
mod logging;
mod metrics;
mod overloads;
mod packing;
mod peer;
mod port;
mod process;
pub mod proto;
pub mod recover;
mod replaced;
mod request_context;
mod room;
mod sent;
mod server;
mod session_threads;
mod sessions;
mod slots;
mod slow_log;
mod sql;
mod store;
mod stream_threads;
mod transit;
mod unsent;
mod upgrade;

pub use api::{cursors::refusal_of_after, digest::write_json_line};
pub use cluster_args::{ClusterArgs, ClusterDescription};
pub use config::{Config, ConfigArgs, RegionsSetting, Seed, release};
pub use data_dir::readdress;
pub use day_zone::calendar_of;
pub use faults::{DiskFaults, Faults, NetworkFaults, ZoneDelay};
pub use founding::{init, mint};
pub use lab::{Act, Acts, RunningAct};
pub use logging::LogFormat;
pub use peer::{PRESUME_LOST_TIMEOUT, presume_lost_at};
pub use process::outlive_hangups;
pub use replaced::IdInUse;
pub use server::run;
pub use tally_archive::place;
