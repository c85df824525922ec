//! Read-only SQL for auditors, over the Postgres wire protocol.
//!
//! ```text
//! psql ─▶ connection ─▶ session ─▶ DataFusion ─▶ tables ─▶ client ─▶ any replica of each range
//!         messages      snapshot   plans, joins   bounds,
//!         and portals   settings   and sums       pages
//! ```
//!
//! This runs in a process of its own, which a node starts when someone connects, and which leaves
//! when nobody has been connected for a minute. It has the lowest priority and a ceiling on its
//! memory, so the worst that a query can do is to end the other queries.
//!
//! To the cluster it is an ordinary client, one per session, with no rights but those of the token
//! that the user gave as a password. It holds no data. A table is a scan at the session's
//! timestamp, cut down to the accounts that the filters allow, and read a page at a time.
//!
//! DataFusion moves the rows, but `dialect` computes the values, so that they are PostgreSQL's.
//! `optimizer` lets it rearrange a query only in a few ways.
//!
//! Left out: writes, and cursors that go back or outlive their block.

mod bounds;
mod catalog;
mod codec;
mod connection;
mod copy;
mod dialect;
mod engine;
mod error;
mod extended;
mod isolation;
mod login;
mod optimizer;
mod planning;
mod portal;
mod process;
mod query;
mod server;
mod session;
mod settings;
mod size;
mod spill;
mod statement;
mod table;
mod tables;
mod tokens;

use std::{
    io,
    os::{fd::AsFd, unix::net::UnixStream},
    path::PathBuf,
    time::Duration,
};

/// What a node tells its SQL process.
#[derive(Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub struct Args {
    /// The node's process, which this one must not outlive.
    #[arg(long)]
    parent: i32,
    /// The node's id.
    #[arg(long)]
    id: u16,
    /// Each connection comes with the node's identity, and clients need TLS and a token.
    // Off unless the node has `certs`, which says what it gains, why it is off and when to turn it
    // on (crates/io/server/src/config.rs). See journal/security.md.
    #[arg(long)]
    secure: bool,
    /// The most sockets, whether logged in or not.
    #[arg(long)]
    max_connections: usize,
    /// How long a client may take to log in, and may be silent before TCP probes it.
    #[arg(long, value_parser = humantime::parse_duration)]
    client_timeout: Duration,
    /// The node's gRPC address.
    #[arg(long)]
    node: String,
    /// The memory that running queries may hold together.
    #[arg(long)]
    memory_mib: usize,
    /// Where sorts and groups put what does not fit in memory. It is emptied first.
    #[arg(long)]
    spill_dir: PathBuf,
    /// The most that they may put there together.
    #[arg(long)]
    spill_mib: u64,
    /// How many threads run queries.
    #[arg(long)]
    threads: usize,
}

/// Serves the connections that come through standard input, until it has been idle for a while.
/// Call it before the process has other threads or files.
pub fn run(args: Args) -> anyhow::Result<()> {
    let runtime = process::confine(&args)?;
    let node = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    runtime.block_on(server::serve(node, args))
}
